"""Expands a segment into ordinary batches, for the passes that have no kernel for its slots."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_entries, select_rows
from fewround.columns.row_loops import find_true_indices, gather_entries, view_bits
from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import MERGED_ID_PREFIX, Batch, Column
from fewround.segments.codes import join_columns, repeat_row
from fewround.segments.format import LANE_COUNT, Histories, Part, Segment, SparseChunk

_BLOCK_ID = MERGED_ID_PREFIX + "segment"
_BATCH_SLOT_COUNT = 2**17
_MAXIMUM_EXPANDED_COUNT = 2**20

Indices = NDArray[np.uint32]


def iterate_merged_batches(
    segment: Segment, is_selected: NDArray[np.bool_], names: Sequence[str]
) -> Iterator[tuple[Batch, FloatArray]]:
    """Yield the columns `names` of the selected sources' slots, and each row's multiplicity.

    A slot yields separate rows where the named entry columns change. Sparse columns are zero or
    null; `iterate_sparse_batches` has the rows in which they are not.
    """
    return iterate_entry_rows(segment, segment.select_entries(is_selected), names)


def iterate_entry_rows(
    segment: Segment, is_entry_selected: NDArray[np.bool_], names: Sequence[str]
) -> Iterator[tuple[Batch, FloatArray]]:
    """Like `iterate_merged_batches`, for the rows of any selected entries."""
    for part in segment.parts:
        multiplicities = part.histories.sum_by_node(is_entry_selected.astype(np.float64))
        if not multiplicities.any():
            continue
        entry_names = [n for n in names if segment.roles[n] == "entry" and not part.has_column(n)]
        entry_columns = {name: segment.entries.columns[name] for name in entry_names}
        classes = classify_entries(list(entry_columns.values()), is_entry_selected)
        for slices in iterate_slice_ranges(part):
            counts = part.histories.sum_by_slot(multiplicities, slices.first_slot, slices.stop_slot)
            for slots, entries, weights in split_slots(
                part.histories, slices.first_slot, counts, classes if entry_names else None
            ):
                columns = {}
                for name in names:
                    if name in entry_columns:
                        columns[name] = select_rows(entry_columns[name], entries)
                    elif name in segment.fill_columns:
                        columns[name] = repeat_row(segment.fill_columns[name], len(slots))
                    else:
                        columns[name] = slices.read_column(name, slots)
                yield Batch(_BLOCK_ID, 0, len(slots), columns, segment.column_names), weights


def iterate_sparse_batches(
    segment: Segment,
    is_selected: NDArray[np.bool_],
    names: Sequence[str],
    nonzero_names: Sequence[str],
) -> Iterator[Batch]:
    """Yield the selected sources' rows in which a sparse column of `nonzero_names` is not zero."""
    for chunk in segment.sparse_chunks:
        if len(rows := find_sparse_rows(chunk, is_selected, nonzero_names)):
            columns = {name: read_sparse_column(segment, chunk, name, rows) for name in names}
            yield Batch(_BLOCK_ID, 0, len(rows), columns, segment.column_names)


def find_sparse_rows(
    chunk: SparseChunk, is_selected: NDArray[np.bool_], nonzero_names: Sequence[str]
) -> Indices:
    """Return the ascending indices of the rows that `iterate_sparse_batches` yields."""
    items = filter(None, map(chunk.sparse_columns.get, dict.fromkeys(nonzero_names)))
    lists = [item.row_indices for item in items]
    if len(lists) == 1:
        rows = lists[0]
    else:
        is_nonzero = np.zeros(len(chunk.row_offsets), np.bool_)
        for indices in lists:
            is_nonzero[indices] = True
        rows = find_true_indices(is_nonzero)
    return rows if is_selected.all() else rows[is_selected[chunk.source_indices[rows]]]


def read_sparse_column(segment: Segment, chunk: SparseChunk, name: str, rows: Indices) -> Column:
    """Return any column of the distinct, ascending `rows` of `chunk`, without a copy if it can."""
    if column := chunk.columns.get(name):
        return column if len(rows) == len(column.values) else select_rows(column, rows)
    if (item := chunk.sparse_columns.get(name)) is None:
        return repeat_row(segment.fill_columns[name], len(rows))
    if np.array_equal(rows, item.row_indices):
        return item.column
    positions = np.full(len(chunk.row_offsets), len(item.row_indices), np.uint32)
    positions[item.row_indices] = np.arange(len(item.row_indices))
    return select_rows(join_columns([item.column, segment.fill_columns[name]]), positions[rows])


class SliceRange:
    """The slices `start` to `stop` of a part, whose slots begin at `first_slot`."""

    def __init__(self, part: Part, start: int, stop: int, first_slot: int, stop_slot: int) -> None:
        self.first_slot, self.stop_slot = first_slot, stop_slot
        self._part = part
        self._slices = slice(start, stop)
        self._group_codes: dict[int, NDArray[Any]] = {}  # by slot

    def read_column(self, name: str, slots: Indices) -> Column:
        """Return a column that the part has, for `slots` that count from `first_slot`."""
        part = self._part
        if column := part.columns.get(name):
            return select_rows(column, slots + np.uint32(self.first_slot))
        groups = (part.outer_group, *part.inner_groups)
        index = next(index for index, group in enumerate(groups) if name in group)
        if index not in self._group_codes:
            self._group_codes[index] = self._expand_codes(index)
        return select_rows(groups[index][name], gather_entries(self._group_codes[index], slots))

    def _expand_codes(self, group_index: int) -> NDArray[Any]:
        part, slices = self._part, self._slices
        heights = part.heights[slices]
        if group_index:
            return np.repeat(part.lane_codes[slices, group_index - 1], heights, axis=0).reshape(-1)
        limits = np.clip(part.step_starts * LANE_COUNT, self.first_slot, self.stop_slot)
        return np.repeat(part.partition_codes, np.diff(limits))


def iterate_slice_ranges(part: Part) -> Iterator[SliceRange]:
    stop_slots = np.cumsum(part.heights, dtype=np.int64) * LANE_COUNT
    start, first_slot = 0, 0
    while start < len(stop_slots):
        stop = int(np.searchsorted(stop_slots, first_slot + _BATCH_SLOT_COUNT, "right"))
        yield SliceRange(part, start, stop, first_slot, int(stop_slots[stop - 1]))
        start, first_slot = stop, int(stop_slots[stop - 1])


def classify_entries(columns: Sequence[Column], is_selected: NDArray[np.bool_]) -> NDArray[Any]:
    """Return for each entry the first with its values in `columns`, or -1 if it is not selected."""
    classes = first_entries = np.zeros(len(is_selected), np.int64)
    for column in columns:
        codes = column.values.astype(np.int64) + 1  # entry columns have dictionaries
        codes = codes if column.nulls is None else np.where(column.nulls, 0, codes)
        keys = classes * (len(get_entries(column)) + 1) + codes
        _, first_entries, classes = np.unique(keys, return_index=True, return_inverse=True)
    return np.where(is_selected, first_entries[classes], -1)


def split_slots(
    histories: Histories, first_slot: int, counts: FloatArray, classes: NDArray[np.int64] | None
) -> Iterator[tuple[Indices, Indices, FloatArray]]:
    """Yield slots, an entry of their class, and multiplicities. `counts` has each slot's rows."""
    slots = find_true_indices(counts > 0)
    if classes is None:
        if len(slots):
            yield slots, slots[:0], gather_entries(counts, slots)
        return
    totals = np.cumsum(counts[slots], dtype=np.int64)
    codes = np.column_stack([item[first_slot:][slots] for item in histories.codes]).astype("u4")
    trie = view_bits(histories.parents), view_bits(histories.entry_indices)
    start, done_count = 0, 0
    while start < len(slots):
        limit = max(done_count + _MAXIMUM_EXPANDED_COUNT, totals[start])
        stop = int(np.searchsorted(totals, limit, "right"))
        output = np.empty((3, totals[stop - 1] - done_count), np.uint32)
        count = _list_classes(slots[start:stop], codes[start:stop], *trie, classes, output)
        yield output[0, :count], output[1, :count], output[2, :count].astype(np.float64)
        start, done_count = stop, totals[stop - 1]


@define_kernel
def _list_classes(
    slots: Indices,
    codes: Indices,
    parents: Indices,
    entry_indices: Indices,
    classes: NDArray[np.int64],
    output: Indices,
) -> int:
    """Write a slot, a class and a count for each run of one class, and return their number."""
    size = 0
    for row in range(len(slots)):
        previous = -1
        for first_node in codes[row]:
            node = first_node
            while node:
                entry = classes[entry_indices[node]]
                if entry >= 0:
                    if entry != previous:
                        output[0, size], output[1, size], output[2, size] = slots[row], entry, 0
                        size, previous = size + 1, entry
                    output[2, size - 1] += 1
                node = parents[node]
    return size
