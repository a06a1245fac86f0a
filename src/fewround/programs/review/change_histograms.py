"""Figures of an impact analysis from its totals, whose columns are `IMPACT_NAMES`."""

import bisect
import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from fewround.passes.histograms import list_score_edges
from fewround.passes.review.impact_loops import CHANGE_EDGES
from fewround.programs.review.metric_groups import LIFT_GROUP_COUNT, merge_bins
from fewround.protocol.aggregate import FloatArray, Label, Range
from fewround.protocol.impact import CapEffect, CapSide, ChangeQuantile, ImpactGroup

QUANTILE_SHARES = (0.01, 0.05, 0.25, 0.5, 0.75, 0.95, 0.99)
_ROW_COUNT, _EXPOSURE, _ACTUAL, _EXPECTED, _BASELINE, _CAPPED, _CAPPED_EXPOSURE = range(7)
_GRID_SIZE = 2**52  # of the bisection in `_find_root`
_ROUNDING = 1e-12  # relative; it covers the rounding of a bin's edges and sums


@dataclass(frozen=True, slots=True)
class RatioHistogram:
    """The occupied bins of prediction / baseline, in ascending order."""

    totals: FloatArray
    lower: FloatArray  # the least ratio that each bin can hold
    upper: FloatArray

    @property
    def ratios(self) -> FloatArray:
        """The ratio of each bin's totals."""
        means = self.totals[:, _EXPECTED] / self.totals[:, _BASELINE]
        return np.asarray(np.clip(means, self.lower, self.upper))


def create_ratio_histogram(
    totals: FloatArray, bins: tuple[float, float], log_ratios: Range, rebase_factor: float
) -> RatioHistogram:
    """Return the bins of `totals`. `bins` and `log_ratios` are without the `rebase_factor`."""
    edges = np.clip(list_score_edges(*bins), log_ratios.minimum, log_ratios.maximum)
    edges, occupied = np.exp(edges) / rebase_factor, np.flatnonzero(totals[:, _ROW_COUNT])
    return RatioHistogram(totals[occupied], edges[occupied], edges[occupied + 1])


def describe_impact_group(
    labels: Sequence[Label], totals: FloatArray, has_cap: bool, lower: float | None = None
) -> ImpactGroup:
    values = totals.tolist()
    return ImpactGroup(
        labels=list(labels),
        row_count=round(values[_ROW_COUNT]),
        exposure=values[_EXPOSURE],
        actual=values[_ACTUAL],
        expected=values[_EXPECTED],
        baseline=values[_BASELINE],
        change=values[_EXPECTED] / values[_BASELINE] - 1,
        lower=lower,
        capped=values[_CAPPED] if has_cap else None,
        capped_exposure=values[_CAPPED_EXPOSURE] if has_cap else None,
    )


def list_change_bands(totals: FloatArray, has_cap: bool) -> list[ImpactGroup]:
    """Return the bands of `CHANGE_EDGES` that have rows."""
    edges = [-1.0, *CHANGE_EDGES]
    labels = [f"{low:+.0%} to {high:+.0%}" for low, high in itertools.pairwise(edges)]
    labels.append(f"{edges[-1]:+.0%} or more")
    return [
        describe_impact_group([label], row, has_cap, edge)
        for label, edge, row in zip(labels, edges, totals, strict=True)
        if row[_ROW_COUNT]
    ]


def compute_double_lift(histogram: RatioHistogram, has_cap: bool) -> list[ImpactGroup]:
    """Return up to `LIFT_GROUP_COUNT` groups of similar exposure, from the lowest change up."""
    starts, sums = merge_bins(histogram.totals, LIFT_GROUP_COUNT)
    return [
        describe_impact_group([number], row, has_cap, float(histogram.lower[start]) - 1)
        for number, (start, row) in enumerate(zip(starts, sums, strict=True), 1)
    ]


def compute_quantiles(histogram: RatioHistogram) -> list[ChangeQuantile]:
    """Return the change of the bin in which the cumulative exposure reaches each share."""
    cumulative = histogram.totals[:, _EXPOSURE].cumsum()
    quantiles = []
    for share in QUANTILE_SHARES:
        # If a bin ends at the share, rounding decides whether the quantile is in the next one.
        targets = share * cumulative[-1] * (1 + np.array([-_ROUNDING, _ROUNDING]))
        first, last = np.searchsorted(cumulative, targets)
        ratio, low, high = histogram.ratios[first], histogram.lower[first], histogram.upper[last]
        bound = float(max(ratio - low, high - ratio) + _ROUNDING * high)
        quantiles.append(ChangeQuantile(share=share, change=float(ratio) - 1, error_bound=bound))
    return quantiles


def describe_cap(share: float, sides: FloatArray, histogram: RatioHistogram) -> CapEffect:
    """Return the effect of the cap `share`. `sides` has the totals of each of `CAP_SIDES`."""
    decreases, _, increases = (
        CapSide(
            row_count=round(row[_ROW_COUNT]),
            exposure=row[_EXPOSURE],
            adjustment=row[_CAPPED] - row[_EXPECTED],
        )
        for row in sides.tolist()
    )
    expected, baseline, capped = sides.sum(axis=0)[[_EXPECTED, _BASELINE, _CAPPED]].tolist()
    factor, error_bound = 1.0, 0.0
    if decreases.row_count or increases.row_count:
        factor, error_bound = _find_balancing_factor(histogram, 1 - share, 1 + share)
    return CapEffect(
        share=share,
        increases=increases,
        decreases=decreases,
        capped=capped,
        change=capped / baseline - 1,
        off_balance_factor=expected / capped,
        balancing_factor=None if math.isnan(factor) else factor,
        balancing_factor_error_bound=None if math.isnan(factor) else error_bound,
    )


def _find_balancing_factor(
    histogram: RatioHistogram, floor: float, ceiling: float
) -> tuple[float, float]:
    """Return k with Σ baseline × clip(k × ratio) = Σ expected, and its error bound, or NaN twice.

    The clipped ratio is `floor` + max(k × ratio - `floor`, 0) - max(k × ratio - `ceiling`, 0). Both
    maxima are convex, so the mean of each in a bin is at least its value at the bin's mean ratio,
    and at most that of its chord between the bin's edges. The roots of the two resulting bounds of
    the total enclose every solution.
    """
    shares = histogram.totals[:, _BASELINE] / histogram.totals[:, _BASELINE].sum()
    ratios, lower, upper = histogram.ratios, histogram.lower, histogram.upper
    target = float(shares @ ratios)
    if not floor * (1 + 2 * _ROUNDING) < target < ceiling * (1 - 2 * _ROUNDING):
        return math.nan, math.nan
    positions = np.divide(ratios - lower, upper - lower, np.zeros_like(ratios), where=upper > lower)

    def compute_total(factor: float) -> float:
        return float(shares @ np.clip(factor * ratios, floor, ceiling))

    def compute_gap(factor: float, limit: float) -> float:
        """Return the chords' excess over the means, which only a bin that holds `limit` has."""
        mean, low, high = (factor * item - limit for item in (ratios, lower, upper))
        gaps = np.where((low < 0) & (high > 0), positions * high - np.maximum(mean, 0), 0)
        return float(shares @ gaps)

    interval = floor / float(upper[-1]), ceiling / float(lower[0])
    least = _find_root(
        lambda k: compute_total(k) + compute_gap(k, floor) - target * (1 - _ROUNDING), *interval
    )
    greatest = _find_root(
        lambda k: compute_total(k) - compute_gap(k, ceiling) - target * (1 + _ROUNDING), *interval
    )
    return (least + greatest) / 2, abs(greatest - least) / 2


def _find_root(function: Callable[[float], float], low: float, high: float) -> float:
    """Return a root of `function`, which is negative at `low` > 0 and positive at `high`."""

    def get_point(index: int) -> float:
        return float(low * (high / low) ** (index / _GRID_SIZE))

    # Importing `scipy.optimize` would take longer than a small evaluation.
    return get_point(bisect.bisect(range(_GRID_SIZE), 0.0, key=lambda i: function(get_point(i))))
