"""The rows of rare levels, which a sparse sample keeps whole.

A rare level has the largest standard error, so its sampling error would dominate the certificate.
Each factor's rows are found alone, so that models with other factors can share them.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import RowIndices, get_values
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.model.design.design import EncodedBatch
from fewround.protocol.rows import Column

# A denser sample has enough rows of a rare level.
MINIMUM_INTERVAL = 16
# The most rare rows per sampled row: in one factor, and in all factors.
_FACTOR_LIMIT = 1 / 3
_TOTAL_LIMIT = 2 / 3
# Levels are counted in this many runs of adjacent rows, which share a cache line.
_RUN_COUNT, _RUN_LENGTH = 2048, 4
_NO_INDICES = np.zeros(0, np.uint32)


def find_rare_rows(
    batch: EncodedBatch, factor_index: int, level_count: int, interval: int
) -> RowIndices:
    """Return the rows with a rare level of one factor, or no rows if they exceed the limit."""
    column, run_count = batch.factors[factor_index], batch.row_count // _RUN_LENGTH
    runs = column.values[: run_count * _RUN_LENGTH].view(f"V{_RUN_LENGTH * column.values.itemsize}")
    values = runs[:: run_count // _RUN_COUNT | 1].copy().view(column.values.dtype)
    levels = get_values(Column(column.kind, values, column.dictionary))
    counts = np.bincount(levels, minlength=level_count)
    limit = _FACTOR_LIMIT * len(values) / interval
    is_rare = counts <= limit
    if not is_rare.any() or counts[is_rare].sum() > limit:
        return _NO_INDICES
    indices = _find_level_rows(column, is_rare)
    return indices if len(indices) <= _TOTAL_LIMIT * batch.row_count / interval else _NO_INDICES


def choose_rare_factors(
    rows_by_factor: Mapping[bytes, RowIndices], row_count: int, interval: int
) -> tuple[bytes, ...]:
    """Return the keys of the factors whose rare rows are kept, those with the fewest first."""
    keys, allowance = [], _TOTAL_LIMIT * row_count / interval
    for count, key in sorted((len(rows), key) for key, rows in rows_by_factor.items()):
        if 0 < count <= allowance:
            keys.append(key)
            allowance -= count
    return tuple(keys)


def _find_level_rows(column: Column, is_marked: NDArray[np.bool_]) -> RowIndices:
    if column.dictionary is not None:
        is_marked = is_marked[column.dictionary]
    entries = np.flatnonzero(is_marked).tolist()
    if len(entries) == 1:
        return find_true_indices(np.asarray(column.values == entries[0]))
    return find_true_indices(gather_entries(is_marked, column.values)) if entries else _NO_INDICES
