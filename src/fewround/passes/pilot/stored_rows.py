"""The thinned rows of a batch as the disk cache keeps them: a small head, and a larger tail.

They are stored columns, so they serve every formula over those. See journal/one-decode.md.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.operations import (
    NUMERIC_KINDS,
    RowIndices,
    get_values,
    mark_other_rows,
    select_rows,
)
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.model.design.design import Design, Input
from fewround.model.families.families import get_family
from fewround.passes.pilot.drawn_rows import SEGMENT_COUNT, compute_seed
from fewround.passes.pilot.sampling import choose_rare_factors, find_rare_rows
from fewround.passes.pilot.thinning import draw_runs, has_similar_neighbors
from fewround.passes.shared_cache import compute_key
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column
from fewround.segments.sampling import draw_indices

HEAD_INTERVAL = 32  # a head has one random row in this many
HEADS, TAILS = "heads ", "tails "  # the names of a commit's entries; a model appends its key
_MAXIMUM_TAIL_WEIGHT = 32.0
_RARE_INTERVAL = 128  # rare rows are limited as in a sample with this interval
_MAXIMUM_LEVEL_COUNT = 2**12  # a column with more is not searched for rare rows
_MAXIMUM_SPARSE_SHARE = 1 / 8  # of the rows, for the nonzero rows of all sparse columns
_SUBSAMPLE_STRIDE = 257
_DRAWN, _WHOLE, _OTHER = 1, 2, 4

Mask = NDArray[np.bool_]


class StoredHead(Struct):
    """The rows that a sample is drawn from. It has every nonzero row of `sparse_names`."""

    seed: int
    row_count: int  # of the batch
    columns: dict[str, Column]
    is_drawn: Mask  # one in `HEAD_INTERVAL` rows of the batch
    is_whole: Mask  # the rare rows, and the events of a model that has stored this head
    sparse_names: list[str] = []


class StoredTail(Struct):
    """A share of all rows of a batch, for the partial score."""

    weight: float  # the inverse of that share
    has_head_row: Mask
    columns: dict[str, Column]


def choose_tail_weight(row_count: int, has_events: bool) -> float:
    """Return the weight at which a typical frequency model is certified in one round."""
    if not has_events:
        return _MAXIMUM_TAIL_WEIGHT  # no share of the rows has an accurate score
    return min(max(1 + math.sqrt(row_count) / 4500, 2), _MAXIMUM_TAIL_WEIGHT)


def get_entry_keys(ranges: Sequence[RowRange], name: str) -> tuple[str, str]:
    return ranges[0][0], f"{compute_key(ranges).hex()} {name}"


def get_column_name(item: Input | None) -> str:
    """Return an empty string unless `item` is a plain column."""
    return (
        str(item.expression.constants[0]) if item and item.expression.operator == "column" else ""
    )


def has_events(sparse_names: Sequence[str], design: Design) -> bool:
    """Return whether the head of a commit has all events of `design`."""
    has_boundary = get_family(design.specification).lower_boundary is not None
    return not has_boundary or get_column_name(design.roles.response) in sparse_names


def thin_committed_batch(batch: Batch, snapshot_row_count: int) -> tuple[StoredHead, StoredTail]:
    """No model is known, so any sparse column may become the response."""
    sparse_rows = _find_sparse_rows(batch)
    weight = choose_tail_weight(snapshot_row_count, bool(sparse_rows))
    head, tail = thin_batch(batch, weight, [*sparse_rows], [], [*sparse_rows.values()])
    head.sparse_names = [*sparse_rows]
    return head, tail


def thin_batch(
    batch: Batch,
    tail_weight: float,
    role_names: Sequence[str],
    whole_sets: Sequence[RowIndices],
    other_sets: Sequence[RowIndices] = (),
) -> tuple[StoredHead, StoredTail]:
    """The head includes the rows of both kinds of set, and marks `whole_sets` as whole."""
    seed = compute_seed(batch) % 2**63
    drawn = draw_indices(batch.row_count, HEAD_INTERVAL, np.random.default_rng(seed))
    flags = np.zeros(batch.row_count, np.uint8)
    flags[drawn] = _DRAWN
    whole_sets = [*whole_sets, *list_rare_rows(batch.columns, batch.row_count)]
    for flag, row_sets in ((_WHOLE, whole_sets), (_OTHER, other_sets)):
        for rows in row_sets:
            flags[rows] |= flag
    indices = find_true_indices(flags != 0)
    flags = gather_entries(flags, indices)
    columns = _gather_rows(batch.columns, indices)
    head = StoredHead(seed, batch.row_count, columns, flags & _DRAWN > 0, flags & _WHOLE > 0)
    return head, _draw_tail(batch, role_names, tail_weight, indices, seed + 1)


def _draw_tail(
    batch: Batch, role_names: Sequence[str], weight: float, head_rows: RowIndices, seed: int
) -> StoredTail:
    """Draw runs or, if adjacent rows are similar, one random row of every few."""
    row_count = batch.row_count
    if any(has_similar_neighbors(x, name in role_names) for name, x in batch.columns.items()):
        interval = round(weight)
        indices = draw_indices(row_count, interval, np.random.default_rng(seed))
        has_head_row = np.append(indices, np.uint32(row_count))[head_rows // interval] == head_rows
        return StoredTail(float(interval), has_head_row, _gather_rows(batch.columns, indices))
    runs = draw_runs(row_count, 1 / weight, seed)
    columns = {name: _copy_ranges(column, runs.ranges) for name, column in batch.columns.items()}
    segments = head_rows.astype(np.int64) * SEGMENT_COUNT // row_count
    return StoredTail(runs.weight, runs.has_segment[segments], columns)


def _find_sparse_rows(batch: Batch) -> dict[str, RowIndices]:
    """Return the nonzero rows of the sparsest columns."""
    row_sets, allowance = {}, _MAXIMUM_SPARSE_SHARE * batch.row_count
    for name, column in batch.columns.items():
        if column.kind in NUMERIC_KINDS:
            subsample = replace(column, values=column.values[::_SUBSAMPLE_STRIDE].copy())
            if mark_other_rows(subsample, 0).mean() < 2 * _MAXIMUM_SPARSE_SHARE:
                row_sets[name] = find_true_indices(mark_other_rows(column, 0))
    is_included, chosen = np.zeros(batch.row_count, np.bool_), {}
    for name, rows in sorted(row_sets.items(), key=lambda item: len(item[1])):
        allowance -= np.count_nonzero(~gather_entries(is_included, rows))
        if allowance >= 0:
            is_included[rows], chosen[name] = True, rows
    return chosen


def list_rare_rows(columns: Mapping[str, Column], row_count: int) -> list[RowIndices]:
    """Any column with few distinct values may become a factor."""
    row_sets = {
        name: find_rare_rows(Column("integer", x.values), len(x.dictionary), _RARE_INTERVAL)
        for name, x in columns.items()
        if x.dictionary is not None and len(x.dictionary) <= _MAXIMUM_LEVEL_COUNT
    }
    return [row_sets[x] for x in choose_rare_factors(row_sets, row_count, _RARE_INTERVAL)]


def _copy_ranges(column: Column, ranges: list[list[int]]) -> Column:
    def copy_rows(array: NDArray[Any]) -> NDArray[Any]:
        parts = [array[start:stop] for start, stop in ranges]
        return np.concatenate(parts, out=allocate_array(sum(map(len, parts)), array.dtype))

    nulls = None if column.nulls is None else copy_rows(column.nulls)
    nulls = nulls if nulls is not None and nulls.any() else None
    values = copy_rows(column.values)
    column = replace(column, values=values, nulls=nulls, is_dictionary_exact=False, bounds=None)
    return _drop_large_dictionary(column)


def _gather_rows(columns: Mapping[str, Column], indices: RowIndices) -> dict[str, Column]:
    return {name: _drop_large_dictionary(select_rows(x, indices)) for name, x in columns.items()}


def _drop_large_dictionary(column: Column) -> Column:
    entry_count = 0 if column.dictionary is None else len(column.dictionary)
    if column.kind != "string" and entry_count > max(len(column.values), 256):
        return replace(column, values=get_values(column), dictionary=None)
    return column
