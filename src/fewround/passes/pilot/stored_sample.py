"""Thinned rows on disk, so that only the round decodes rows that exceed the column cache.

They are stored columns, so they serve every formula over those. They only select the estimate of
the first round. See journal/one-decode.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Any, cast

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.columns.memory import allocate_array
from fewround.columns.operations import RowIndices, get_values, select_rows
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.errors import RefusalError
from fewround.kernels.selection import select_rows as select_encoded_rows
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.design.selection import ColumnPlan, Selection, restrict_column_types
from fewround.model.families.families import get_family
from fewround.passes.pilot.drawn_rows import SEGMENT_COUNT, compute_seed, draw_indices, mark_events
from fewround.passes.pilot.sampling import (
    Sampler,
    WeightedBatch,
    choose_rare_factors,
    find_rare_rows,
)
from fewround.passes.pilot.thinning import draw_runs, has_similar_neighbors
from fewround.passes.shared_cache import compute_key
from fewround.passes.stored_results import BlockSource
from fewround.protocol.aggregate import DataError
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column, RowSource
from fewround.storage.disk_cache import DiskCache

# The sample is drawn from about one in this many rows, which are stored apart from the others.
HEAD_INTERVAL = 32
_RARE_INTERVAL = 128  # rare rows are limited as in a sample with this interval
_MAXIMUM_LEVEL_COUNT = 2**12  # a column with more is not searched for rare rows
_MAXIMUM_WHOLE_SHARE = 0.25  # rows with more events are not worth storing
_MAXIMUM_TAIL_WEIGHT = 32.0
_VARIANCE_SLACK = 1.35  # by which the score's variance may exceed the conservative forecast


class _Head(Struct):
    """A batch's events and rare rows, and then one in `HEAD_INTERVAL` of its other rows."""

    seed: int
    row_count: int  # of the selected rows
    whole_count: int
    columns: dict[str, Column]


class _Tail(Struct):
    """A share of all rows of a batch, for the partial score."""

    weight: float  # the inverse of that share
    has_whole_row: NDArray[np.bool_]  # for each event and rare row of the head
    columns: dict[str, Column]


class StoredPart:
    """The rows of one batch of a task, and their entries in `disk_cache`."""

    def __init__(
        self,
        source: BlockSource,
        ranges: Sequence[RowRange],
        next_range: RowRange | None,
        disk_cache: DiskCache,
    ) -> None:
        self.rows = source.select_ranges(ranges, next_range)
        self.start_read = source.start_read
        self.disk_cache, self.block_id, self.key = disk_cache, ranges[0][0], compute_key(ranges)


def iterate_parts(rows: RowSource, disk_cache: DiskCache) -> Iterator[StoredPart]:
    """Listing the batches checks that their files are unchanged, and reads no column."""
    source = cast(BlockSource, rows)
    pending = list(reversed(source.ranges))
    for batch in source.iterate_batches([], True):
        ranges, row_count = [], batch.row_count
        while row_count:
            block_id, start, stop = pending.pop()
            if stop - start > row_count:
                pending.append((block_id, start + row_count, stop))
                stop = start + row_count
            ranges.append((block_id, start, stop))
            row_count -= stop - start
        yield StoredPart(source, ranges, pending[-1] if pending else None, disk_cache)


def choose_tail_weight(design: Design, row_count: int) -> float:
    """Return the weight at which a typical frequency model is certified in one round."""
    if get_family(design.specification).lower_boundary is None:
        return _MAXIMUM_TAIL_WEIGHT  # without events, no share of the rows has an accurate score
    return min(max(1 + math.sqrt(row_count) / 4500, 2), _MAXIMUM_TAIL_WEIGHT)


class ThinnedPart:
    """The thinned rows of `part` for the roles of `design`, with at least the columns `names`."""

    def __init__(self, part: StoredPart, design: Design, names: Iterable[str]) -> None:
        self._part, self.design = part, design
        family = get_family(design.specification)
        self._key = (part.key + compute_key(restrict_column_types(design.roles), family.name)).hex()
        part.start_read()
        self.heads = part.disk_cache.load_value(part.block_id, self._key, list[_Head])
        # New entries keep the stored columns, so that alternating formulas do not replace them.
        stored = {name for head in self.heads or () for name in head.columns}
        self.names = sorted(stored.union(names))
        if self.heads and not all(x.columns.keys() >= {*names} for x in self.heads):
            self.heads = None

    def load_heads(self, pooled_row_count: int) -> list[_Head]:
        if self.heads is not None:
            return self.heads
        weight = choose_tail_weight(self.design, pooled_row_count)
        return [head for head, _ in self._read_rows(weight)]

    def load_rows(self, share: float) -> list[tuple[_Head, _Tail]]:
        """Return rows whose score is about as accurate as that of `share` of the rows."""
        part, weight = self._part, max(1 / share, 2.0)
        if self.heads is not None:
            tails = part.disk_cache.load_value(part.block_id, f"{self._key} tail", list[_Tail])
            pairs = list(zip(self.heads, tails or (), strict=False))
            # The variance of the score is proportional to the weight less 1.
            if len(pairs) == len(self.heads) and all(
                tail.weight - 1 <= _VARIANCE_SLACK * (weight - 1)
                and (len(tail.has_whole_row), {*tail.columns})
                == (head.whole_count, {*head.columns})
                for head, tail in pairs
            ):
                return pairs
        return self._read_rows(weight)

    def save_rows(self, batches: Iterable[Batch], weight: float) -> list[tuple[_Head, _Tail]]:
        pairs = [pair for batch in batches if (pair := _thin_batch(batch, self.design, weight))]
        heads, part = [head for head, _ in pairs], self._part
        if sum(head.whole_count for head in heads) <= _MAXIMUM_WHOLE_SHARE * part.rows.row_count:
            part.disk_cache.save_value(part.block_id, self._key, heads)
            part.disk_cache.save_value(part.block_id, f"{self._key} tail", [x for _, x in pairs])
        return pairs

    def _read_rows(self, weight: float) -> list[tuple[_Head, _Tail]]:
        return self.save_rows(self._part.rows.iterate_batches(self.names, True), weight)


def add_stored_rows(
    sampler: Sampler, parts: Iterable[StoredPart], design: Design, pooled_row_count: int
) -> None:
    encoder = Encoder(design, checks_values=False)
    for part in parts:
        for head in ThinnedPart(part, design, encoder.column_names).load_heads(pooled_row_count):
            rows = _encode_columns(encoder, head.columns)
            counts = head.row_count, head.whole_count
            sampler.add_thinned_batch(rows, head.seed, *counts, HEAD_INTERVAL)


def iterate_stored_rows(
    parts: Iterable[StoredPart], design: Design, share: float
) -> Iterator[WeightedBatch]:
    """Yield each tail, and then the parts that give each whole row a total weight of 1."""
    encoder = Encoder(design, checks_values=False)
    for part in parts:
        for head, tail in ThinnedPart(part, design, encoder.column_names).load_rows(share):
            if rows := _encode_columns(encoder, tail.columns):
                yield rows, tail.weight
            whole = {name: slice_column(x, 0, head.whole_count) for name, x in head.columns.items()}
            if rows := _encode_columns(encoder, whole):
                for mask, weight in (
                    (~tail.has_whole_row, 1),
                    (tail.has_whole_row, 1 - tail.weight),
                ):
                    if mask.any():
                        yield select_encoded_rows(rows, find_true_indices(mask)), weight


def _thin_batch(batch: Batch, design: Design, weight: float) -> tuple[_Head, _Tail] | None:
    family = get_family(design.specification)
    selection = Selection(batch, ColumnPlan(design.roles, ()), checks_values=False)
    if not selection.row_count and not selection.errors:
        return None
    response, *roles = selection.evaluate_roles(design.roles, family)
    check_data_errors(selection.errors)
    assert response is not None
    rows, selected = (
        EncodedBatch(selection.row_count, (), (), response, *roles),
        selection.row_indices,
    )
    is_rare = _mark_rare_rows(batch)
    is_whole = mark_events(family, rows) | (is_rare if selected is None else is_rare[selected])
    seed, whole = compute_seed(batch) % 2**63, find_true_indices(is_whole)
    drawn = draw_indices(rows.row_count, HEAD_INTERVAL, np.random.default_rng(seed))
    indices = np.concatenate([whole, drawn[~gather_entries(is_whole, drawn)]])
    indices = indices if selected is None else selected[indices]
    columns = {name: _gather_rows(column, indices) for name, column in batch.columns.items()}
    head = _Head(seed, rows.row_count, len(whole), columns)
    return head, _draw_tail(batch, design, weight, indices[: len(whole)], seed + 1)


def _draw_tail(batch: Batch, design: Design, weight: float, whole: RowIndices, seed: int) -> _Tail:
    """Draw runs or, if adjacent rows are similar, one random row of every few."""
    role_names, row_count = ColumnPlan(design.roles, ()).value_names, batch.row_count
    if any(has_similar_neighbors(x, name in role_names) for name, x in batch.columns.items()):
        interval = round(weight)
        indices = draw_indices(row_count, interval, np.random.default_rng(seed))
        has_whole_row = np.append(indices, np.uint32(row_count))[whole // interval] == whole
        columns = {name: _gather_rows(column, indices) for name, column in batch.columns.items()}
        return _Tail(float(interval), has_whole_row, columns)
    runs = draw_runs(row_count, 1 / weight, seed)
    columns = {name: _copy_ranges(column, runs.ranges) for name, column in batch.columns.items()}
    segments = whole.astype(np.int64) * SEGMENT_COUNT // row_count
    return _Tail(runs.weight, runs.has_segment[segments], columns)


def _mark_rare_rows(batch: Batch) -> NDArray[np.bool_]:
    """Any column with few distinct values may become a factor."""
    row_sets = {
        name: find_rare_rows(Column("integer", x.values), len(x.dictionary), _RARE_INTERVAL)
        for name, x in batch.columns.items()
        if x.dictionary is not None and len(x.dictionary) <= _MAXIMUM_LEVEL_COUNT
    }
    is_rare = np.zeros(batch.row_count, np.bool_)
    for name in choose_rare_factors(row_sets, batch.row_count, _RARE_INTERVAL):
        is_rare[row_sets[name]] = True
    return is_rare


def _copy_ranges(column: Column, ranges: list[list[int]]) -> Column:
    def copy_rows(array: NDArray[Any]) -> NDArray[Any]:
        parts = [array[start:stop] for start, stop in ranges]
        return np.concatenate(parts, out=allocate_array(sum(map(len, parts)), array.dtype))

    nulls = None if column.nulls is None else copy_rows(column.nulls)
    nulls = nulls if nulls is not None and nulls.any() else None
    values = copy_rows(column.values)
    column = replace(column, values=values, nulls=nulls, is_dictionary_exact=False, bounds=None)
    return _drop_large_dictionary(column)


def _gather_rows(column: Column, indices: RowIndices) -> Column:
    return _drop_large_dictionary(select_rows(column, indices))


def _drop_large_dictionary(column: Column) -> Column:
    entry_count = 0 if column.dictionary is None else len(column.dictionary)
    if column.kind != "string" and entry_count > max(len(column.values), 256):
        return replace(column, values=get_values(column), dictionary=None)
    return column


def _encode_columns(encoder: Encoder, columns: dict[str, Column]) -> EncodedBatch | None:
    if not (row_count := len(next(iter(columns.values())).values)):
        return None
    rows, errors = encoder.encode_batch(Batch("", 0, row_count, columns, list(columns)))
    check_data_errors(errors)
    return rows if rows.row_count else None


def check_data_errors(errors: Sequence[DataError]) -> None:
    if errors:
        raise RefusalError(errors[0].code, errors[0].problem, [errors[0].column])
