"""Computes bands, lift groups and the Gini coefficient from the workers' histograms.

`totals` has one row per bin, in ascending order, and the columns `TOTAL_NAMES`. A further column
has the variance of the actual total at unit dispersion, unless that is the expected total.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from fewround.passes.histograms import EDGE_COUNT
from fewround.programs.review.ratio_intervals import RatioIntervals
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import Group, Histogram, TwoWayCell

BAND_COUNT = 12
LIFT_GROUP_COUNT = 10
_LINEAR_EDGE_COUNT = 100
_DECADE_COUNT = 10
_MANTISSAS = (1, 1.5, 2, 3, 4, 5, 7)


def describe_group(
    label: Label,
    totals: FloatArray,
    intervals: RatioIntervals | None = None,
    lower: float | None = None,
) -> Group:
    return Group(label=label, lower=lower, **_describe_totals(totals, intervals))


def describe_cell(
    labels: Sequence[Label], totals: FloatArray, intervals: RatioIntervals | None
) -> TwoWayCell:
    return TwoWayCell(labels=list(labels), **_describe_totals(totals, intervals))


def _describe_totals(totals: FloatArray, intervals: RatioIntervals | None) -> dict[str, Any]:
    row_count, exposure, actual, expected, *variance = totals.tolist()
    ends = intervals and intervals.compute_interval(actual, expected, *variance or [expected])
    return {
        "row_count": round(row_count),
        "exposure": exposure,
        "actual": actual,
        "expected": expected,
        "ratio": actual / expected if expected else None,
        "ratio_lower": ends and ends[0],
        "ratio_upper": ends and ends[1],
    }


def choose_edges(minimum: float, maximum: float, is_integer: bool) -> FloatArray:
    """Return `EDGE_COUNT` round numbers: evenly spaced ones, and geometric ones for skewed values.

    A short range of integers has every integer. The last edge is `maximum`, repeated as necessary.
    """
    if is_integer and maximum - minimum <= EDGE_COUNT:
        return np.minimum(minimum + np.arange(1.0, EDGE_COUNT + 1), maximum)
    least_step = max(maximum / _LINEAR_EDGE_COUNT - minimum / _LINEAR_EDGE_COUNT, 1e-290)
    least_step = max(least_step, float(is_integer), 1e-13 * abs(maximum))
    exponent = math.floor(math.log10(least_step))
    digit = next(digit for digit in (1, 2, 5, 10) if digit * 10.0**exponent >= least_step)
    first, last = (math.floor(value / (digit * 10.0**exponent)) for value in (minimum, maximum))
    edges = {float(f"{index * digit}e{exponent}") for index in range(first, last + 2)}
    edges |= {
        float(f"{sign * mantissa}e{power}")
        for sign in (-1, 1)
        for mantissa in _MANTISSAS
        for power in range(exponent + 2 - _DECADE_COUNT, exponent + 2)
    }
    inner = [x for x in sorted(edges) if minimum < x < maximum and (not is_integer or x % 1 == 0)]
    inner.append(maximum)
    return np.pad(np.array(inner, np.float64), (0, EDGE_COUNT - len(inner)), mode="edge")


def merge_bands(
    totals: FloatArray, edges: FloatArray, minimum: float, intervals: RatioIntervals | None = None
) -> list[Group]:
    """Return up to `BAND_COUNT` bands of similar exposure, and then the null rows, the last bin."""
    starts, sums = merge_bins(totals[:-1], BAND_COUNT)
    lower_edges = [minimum, *(float(edges[start - 1]) for start in starts[1:])]
    limits = ["-inf", *(f"{edge:.15g}" for edge in lower_edges[1:]), "inf"]
    groups = [
        describe_group(
            f"[{limits[index]}, {limits[index + 1]})", row, intervals, lower_edges[index]
        )
        for index, row in enumerate(sums)
    ]
    return groups + ([describe_group("(null)", totals[-1], intervals)] if totals[-1, 0] else [])


def describe_histogram(
    totals: FloatArray, edges: FloatArray, minimum: float, is_integer: bool
) -> Histogram:
    """Return the exposure of each bin. Responses are left out, since a bin may have one row."""
    values, indices = np.unique([minimum, *edges], return_inverse=True)
    exposures = np.bincount(indices, totals[:-1, 1])
    widths = np.diff(values, append=np.inf)
    is_kept = (exposures > 0) | (widths >= (values[-1] - minimum) / EDGE_COUNT)
    is_kept[0] = True
    return Histogram(
        values=values[is_kept].tolist(),
        exposures=exposures[is_kept].tolist(),
        is_discrete=is_integer and bool(np.all(widths[:-1] == 1)),
    )


def compute_lift(totals: FloatArray, intervals: RatioIntervals | None) -> list[Group]:
    """Return up to `LIFT_GROUP_COUNT` groups of similar exposure, from the lowest score up."""
    _, sums = merge_bins(totals, LIFT_GROUP_COUNT)
    return [describe_group(number, row, intervals) for number, row in enumerate(sums, 1)]


def compute_gini(totals: FloatArray) -> tuple[float, float]:
    """Return the Gini coefficient with each bin as a tie, and a bound on the error from that.

    It is one minus twice the area under the curve of cumulative response against cumulative
    exposure. Within a bin the curve rises monotonically, so it stays in a rectangle whose area is
    the product of the bin's two shares, and a tie takes exactly half of that area.
    """
    exposure, actual = (totals[:, column] / totals[:, column].sum() for column in (1, 2))
    return float(1 - exposure @ (2 * actual.cumsum() - actual)), float(exposure @ actual)


def compute_auc(outcomes: FloatArray) -> tuple[float | None, float | None]:
    """Return the AUC with each bin as a tie, and a bound on the error from that.

    `outcomes` has the successes and the failures of each bin. Both are None if one never occurs.
    """
    if not (totals := outcomes.sum(axis=0)).all():
        return None, None
    successes, failures = (outcomes / totals).T
    return float(successes @ (failures.cumsum() - failures / 2)), float(successes @ failures / 2)


def merge_bins(totals: FloatArray, group_count: int) -> tuple[list[int], FloatArray]:
    """Return the index of each group's first occupied bin, and its totals."""
    occupied = np.flatnonzero(totals[:, 0])
    exposure = totals[occupied, 1]
    midpoints = (exposure.cumsum() - exposure / 2) / (exposure.sum() or 1.0)
    numbers = np.minimum((midpoints * group_count).astype(int), group_count - 1)
    starts = occupied[np.flatnonzero(np.diff(numbers, prepend=-1))]
    return starts.tolist(), np.add.reduceat(totals, starts)
