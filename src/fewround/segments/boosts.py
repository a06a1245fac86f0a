"""The rows that a sample draws more often: those with a rare value or in a heavy tail.

A row's *boost* is the base-2 logarithm of the factor on its sampling rate. Without it, the sampling
error of a rare level, or of a column's few extreme rows, would dominate the certificate.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import (
    NUMERIC_KINDS,
    expand_entries,
    get_entries,
    get_float_values,
    index_column,
)
from fewround.columns.row_loops import find_true_indices
from fewround.protocol.rows import Column

Boosts = NDArray[np.uint8]

_MAXIMUM_BOOST = 30
_TARGET_SHARE = 1 / 256  # of the sample, for each value that is rarer
_ADDED_SHARE = 1 / 4  # the most that the rare values of one column add to the sample
_UNSEEN_COUNT = 1 / 16  # the count that is assumed for a value that the sample lacks
_MAXIMUM_VALUE_COUNT = 2**12  # a column with more has no value that is rarer than the others
# In standard deviations. A column has a heavy tail if a value is beyond the first, and the rate is
# proportional to the square of a distance beyond the second.
_HEAVY_TAIL_EXTENT, _TAIL_START = 8.0, 2.0


@dataclass(frozen=True, slots=True)
class BoostRule:
    by_value: dict[Any, int]  # of the values that are seen, if any is rare
    unseen_boost: int
    tail: tuple[float, float] | None  # the mean and the standard deviation

    def compute_boosts(self, column: Column) -> Boosts | None:
        """Return the boost of each row, or None if all are zero."""
        if self.by_value:
            column = index_column(column)
        entries = get_entries(column)
        boosts = np.zeros(len(entries), np.uint8)
        if self.by_value:
            boosts[:] = [self.by_value.get(value, self.unseen_boost) for value in entries.tolist()]
        if self.tail:
            center, distance = self.tail[0], _TAIL_START * self.tail[1]
            limits = np.float64(center - 2 * distance), np.float64(center + 2 * distance)
            rows = find_true_indices((entries < limits[0]) | (entries > limits[1]))
            ratios = np.square((entries[rows].astype(np.float64) - center) / distance)
            boosts[rows] = np.maximum(boosts[rows], _convert_ratios(ratios))
        return expand_entries(column, boosts) if boosts.any() else None


def create_boost_rule(sample: Column, values: Column, is_complete: bool) -> BoostRule | None:
    """Return the rule for a column with the uniform `sample`, or None if no row needs a boost.

    `values` and `is_complete` are the fields of its `ColumnValues`.
    """
    by_value: dict[Any, int] = {}
    unseen_boost = 0
    if is_complete and len(values.values) <= _MAXIMUM_VALUE_COUNT:
        by_value, unseen_boost = _boost_rare_values(index_column(sample), len(values.values))
    tail = _find_tail(sample, values) if sample.kind in NUMERIC_KINDS else None
    return BoostRule(by_value, unseen_boost, tail) if by_value or tail else None


def _boost_rare_values(sample: Column, value_count: int) -> tuple[dict[Any, int], int]:
    entries, row_count = get_entries(sample), len(sample.values)
    counts = np.bincount(sample.values, minlength=len(entries))
    rare_count = value_count - int(np.count_nonzero(counts >= _TARGET_SHARE * row_count))
    target_count = row_count * min(_TARGET_SHARE, _ADDED_SHARE / max(rare_count, 1))
    boosts = _convert_ratios(target_count / np.maximum(np.append(counts, 0), _UNSEEN_COUNT))
    has_unseen_value = np.count_nonzero(counts) + (sample.nulls is not None) < value_count
    if not (boosts[:-1][counts > 0].any() or (has_unseen_value and boosts[-1])):
        return {}, 0
    return dict(zip(entries.tolist(), boosts.tolist(), strict=False)), int(boosts[-1])


def _find_tail(sample: Column, values: Column) -> tuple[float, float] | None:
    numbers, extremes = get_float_values(sample), get_float_values(values)
    numbers, extremes = numbers[np.isfinite(numbers)], extremes[np.isfinite(extremes)]
    if not len(numbers):
        return None
    extremes = np.append(extremes, [numbers.min(), numbers.max()])  # a NaN hides both extremes
    center, extent = float(numbers.mean()), float(np.abs(extremes - numbers.mean()).max())
    scale = max(float(numbers.std()), extent * 2.0**-_MAXIMUM_BOOST)
    return (center, scale) if extent > _HEAVY_TAIL_EXTENT * scale else None


def _convert_ratios(ratios: NDArray[np.float64]) -> Boosts:
    """Return the boost that is nearest to each factor on the sampling rate."""
    return np.rint(np.log2(np.clip(ratios, 1.0, 2.0**_MAXIMUM_BOOST))).astype(np.uint8)
