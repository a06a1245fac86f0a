"""The rows of rare levels, which a sparse sample keeps whole.

A rare level has the largest standard error, so its sampling error would dominate the certificate.
"""

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import RowIndices, get_values
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.model.design import Design, EncodedBatch
from fewround.protocol.rows import Column

# A denser sample has enough rows of a rare level.
_MINIMUM_INTERVAL = 16
# The most rare rows per sampled row: in one factor, and in all factors.
_FACTOR_LIMIT = 1 / 3
_TOTAL_LIMIT = 2 / 3
# Levels are counted in this many runs of adjacent rows, which share a cache line.
_RUN_COUNT, _RUN_LENGTH = 2048, 4
_NO_INDICES = np.zeros(0, np.uint32)


class RareRowFinder:
    """Counts levels in part of one batch, and again when a later batch contradicts the counts."""

    def __init__(self, design: Design, interval: int) -> None:
        self._level_counts = [len(factor.levels) for factor in design.factors]
        self._interval = interval
        self._rare_levels: dict[int, NDArray[np.bool_]] | None = None  # by factor index

    def find_rows(self, batch: EncodedBatch) -> RowIndices:
        """Return the rows with a rare level, or no rows if they exceed the limit."""
        if self._interval < _MINIMUM_INTERVAL:
            return _NO_INDICES
        limit = _TOTAL_LIMIT * batch.row_count / self._interval
        if self._rare_levels is not None:
            indices = _find_level_rows(batch, self._rare_levels)
            if len(indices) <= limit:
                return indices
        self._rare_levels = self._find_rare_levels(batch)
        indices = _find_level_rows(batch, self._rare_levels)
        return indices if len(indices) <= limit else _NO_INDICES

    def _find_rare_levels(self, batch: EncodedBatch) -> dict[int, NDArray[np.bool_]]:
        rare_levels, run_count = {}, batch.row_count // _RUN_LENGTH
        for index, column in enumerate(batch.factors):
            runs = column.values[: run_count * _RUN_LENGTH].view(
                f"V{_RUN_LENGTH * column.values.itemsize}"
            )
            values = runs[:: run_count // _RUN_COUNT | 1].copy().view(column.values.dtype)
            levels = get_values(Column(column.kind, values, column.dictionary))
            counts = np.bincount(levels, minlength=self._level_counts[index])
            limit = _FACTOR_LIMIT * len(values) / self._interval
            is_rare = counts <= limit
            if is_rare.any() and counts[is_rare].sum() <= limit:
                rare_levels[index] = is_rare
        return rare_levels


def _find_level_rows(batch: EncodedBatch, levels: dict[int, NDArray[np.bool_]]) -> RowIndices:
    """Return the rows that have one of the marked `levels` in any factor."""
    is_found = None
    for index, is_marked in levels.items():
        rows = _mark_level_rows(batch.factors[index], is_marked)
        if rows is not None:
            is_found = rows if is_found is None else np.logical_or(is_found, rows, out=rows)
    return _NO_INDICES if is_found is None else find_true_indices(is_found)


def _mark_level_rows(column: Column, is_marked: NDArray[np.bool_]) -> NDArray[np.bool_] | None:
    """Return None if no entry of `column` stands for a marked level."""
    if column.dictionary is not None:
        is_marked = is_marked[column.dictionary]
    entries = np.flatnonzero(is_marked).tolist()
    if len(entries) == 1:
        return np.asarray(column.values == entries[0])
    return gather_entries(is_marked, column.values) if entries else None
