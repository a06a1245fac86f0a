"""Actual against expected in a delivery: its sampling noise, its usual value and its files.

journal/delivery-limits.md has the measurements behind the constants.
"""

import math
import statistics
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.model.families.families import Family, get_family
from fewround.passes.refit.deliveries import BlockTotals, DeliveryRequest
from fewround.passes.refit.rate_changes import FittedModel
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.limits import RATIO_RANGE, compute_delivery_ratio
from fewround.protocol.results import DeliveryStatistics, FileTotals, FitResult, NewBlocks
from fewround.protocol.specification import ModelSpecification

NOISE_DEVIATION_COUNT = 3.5
_NIGHT_COUNT = 30  # of `recent_deliveries`
# Restated months have more of their claims than a new day, so only nights of similar size compare.
_SIMILAR_SIZE_FACTOR = 4.0
_SIMILAR_NIGHT_COUNT = 5  # the latest; with more, a lasting change breaks the limit for weeks
_MAXIMUM_NOISE_FACTOR = 4.0  # upper over lower; a noisier night says little about the usual ratio
_BISECTION_COUNT = 30
_MAXIMUM_SQUARED_ERROR = 1e4  # its exponential is finite
_MAXIMUM_EXAMINED_FILE_COUNT = 2048  # every worker receives and returns a few values for each
_LISTED_FILE_COUNT = 10
_LISTED_SHARE = 0.1  # of the largest deviation of a file


def score_delivery(
    earlier: FittedModel,
    fit: FitResult,
    blocks: Sequence[Block],
    recent: Sequence[DeliveryStatistics],
    poisson_totals: tuple[int, float, float] | None,
    sums: BlockTotals | None = None,
) -> Steps[NewBlocks]:
    """A round may give `poisson_totals`: the fitted rows, actual and expected of `blocks`.

    Otherwise `sums`, which must cover exactly `blocks`, replace the exchange.
    """
    fitted_row_count, actual, expected = poisson_totals or (0, 0.0, 0.0)
    variance, error_variance = expected, 0.0
    if blocks and (poisson_totals is None or earlier.sparse_periods):
        if sums is None:
            block_ids = frozenset(block.id for block in blocks)
            request = DeliveryRequest(earlier, variance_model=fit.model)  # as `fit.dispersion`
            sums = yield from run_exchange("new_blocks", request, block_ids=block_ids)
        actual, expected = float(sums.actual.sum()), float(sums.expected.sum())
        variance, fitted_row_count = float(sums.variance.sum()), sums.row_count
        shares = sums.period_expected.sum(axis=0, keepdims=True) / (expected or 1)
        error_variance = earlier.compute_error_variance(shares).item()
    result = NewBlocks(
        block_count=len(blocks),
        row_count=sum(block.row_count for block in blocks),
        fitted_row_count=fitted_row_count,
        actual=actual,
        expected=expected,
        ratio=actual / expected if expected > 0 else None,
    )
    if result.ratio is None:
        return result
    ratios = np.array([result.ratio])
    limit = NOISE_DEVIATION_COUNT**2 * fit.dispersion * variance / expected / expected
    bounds = bound_ratios(fit.model, ratios, np.array([limit]))
    lower, upper = widen_ratios(bounds, np.array([NOISE_DEVIATION_COUNT**2 * error_variance]))
    usual_ratio = compute_usual_ratio(recent, result.row_count, result.ratio)
    return replace(result, lower=lower.item(), upper=upper.item(), usual_ratio=usual_ratio)


def widen_ratios(bounds: FloatArray, squared_errors: FloatArray) -> FloatArray:
    """Return the `bounds` of ratios, widened by the relative errors of their denominators."""
    errors = np.sqrt(np.minimum(squared_errors, _MAXIMUM_SQUARED_ERROR))
    return np.clip(bounds * np.exp([-errors, errors]), *RATIO_RANGE)


def compute_usual_ratio(
    recent: Sequence[DeliveryStatistics], row_count: int, ratio: float | None = None
) -> float:
    """Return the median of 1 and the similar nights' ratios, which one odd night cannot set.

    A median of an even count is between two ratios. It moves towards tonight's `ratio`, as far as
    the one that is nearer to 1, since the other may be an accepted anomaly.
    """
    smallest, largest = row_count / _SIMILAR_SIZE_FACTOR, row_count * _SIMILAR_SIZE_FACTOR
    logarithms = [math.log(x.ratio) for x in recent if smallest <= x.row_count <= largest]
    logarithms = [0.0, *logarithms[-_SIMILAR_NIGHT_COUNT:]]
    median = math.exp(statistics.median(logarithms))
    middle = statistics.median_low(logarithms), statistics.median_high(logarithms)
    lower, upper = sorted([median, math.exp(min(middle, key=abs))])
    return median if ratio is None else min(max(ratio, lower), upper)


def list_usual_ratios(recent: Sequence[DeliveryStatistics]) -> list[float]:
    """Return those of nights of any size. A part of a delivery may resemble any of them."""
    return [1.0, *(compute_usual_ratio(recent, night.row_count) for night in recent)]


def append_delivery(
    recent: Sequence[DeliveryStatistics], blocks: NewBlocks | None
) -> list[DeliveryStatistics]:
    """A night that breaks a limit is included too: to refit its result is to accept it."""
    if blocks and blocks.ratio and blocks.lower and blocks.upper:
        is_precise = blocks.upper <= _MAXIMUM_NOISE_FACTOR * blocks.lower
        if is_precise and blocks.ratio > 0:
            night = DeliveryStatistics(
                row_count=blocks.row_count,
                ratio=blocks.ratio,
                part_ratio=blocks.part_ratio or 1.0,
                small_part_ratio=blocks.small_part_ratio or 1.0,
                file_magnitudes=blocks.file_magnitudes,
                column_scales=blocks.column_scales,
            )
            recent = [*recent, night]
    return list(recent[-_NIGHT_COUNT:])


def list_deviating_files(
    earlier: FittedModel, blocks: Sequence[Block], totals: NewBlocks
) -> Steps[list[FileTotals]]:
    """Return the files that add most to the delivery's deviation from its usual ratio."""
    blocks = sorted(blocks, key=lambda block: -block.row_count)[:_MAXIMUM_EXAMINED_FILE_COUNT]
    request = DeliveryRequest(earlier, tuple(block.id for block in blocks))
    sums = yield from run_exchange("new_files", request, block_ids=frozenset(x.id for x in blocks))
    usual_ratio = totals.usual_ratio or 1.0
    sign = math.copysign(1.0, totals.actual - usual_ratio * totals.expected)
    deviations = sign * (sums.actual - usual_ratio * sums.expected)
    whole = replace(totals, part_ratio=None, small_part_ratio=None)
    if compute_delivery_ratio(totals) != compute_delivery_ratio(whole):
        deviations = np.abs(deviations)  # a part decides, whose sign the total does not show
    return [
        FileTotals(
            path=blocks[index].path,
            actual=float(sums.actual[index]),
            expected=float(sums.expected[index]),
        )
        for index in np.argsort(-deviations, kind="stable")[:_LISTED_FILE_COUNT]
        if deviations[index] > max(_LISTED_SHARE * deviations.max(), 0.0)
    ]


def _get_noise_family(model: ModelSpecification) -> Family:
    """Return the family whose deviance describes a total. That of counts is Poisson's."""
    family = get_family(model)
    is_count = family.name in ("binomial", "negative_binomial")
    return get_family(ModelSpecification(formula=model.formula)) if is_count else family


def are_ratios_plausible(
    model: ModelSpecification, ratios: FloatArray, limits: FloatArray, true_ratios: FloatArray
) -> NDArray[np.bool_]:
    """Return which intervals of `bound_ratios` contain their entry of `true_ratios`."""
    family = _get_noise_family(model)
    return np.asarray(family.evaluate_rows(ratios, family.apply_link(true_ratios))[3] <= limits)


def bound_ratios(model: ModelSpecification, ratios: FloatArray, limits: FloatArray) -> FloatArray:
    """Return the lower and the upper ends of the true ratios whose deviances are within `limits`.

    These likelihood intervals also hold for few claims or none.
    """
    family, count = _get_noise_family(model), len(ratios)
    ratios, limits = np.tile(ratios, 2), np.tile(limits, 2)
    inside, outside = np.clip(ratios, *RATIO_RANGE), np.repeat(RATIO_RANGE, count)
    for _ in range(_BISECTION_COUNT):
        middle = np.sqrt(inside * outside)
        is_inside = family.evaluate_rows(ratios, family.apply_link(middle))[3] <= limits
        inside, outside = np.where(is_inside, middle, inside), np.where(is_inside, outside, middle)
    return inside.reshape(2, count)
