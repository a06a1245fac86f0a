"""The two passes that compare each row's prediction with a baseline.

The first finds the ranges that fix the histograms of the second. A rate is a mean per unit of the
evaluated model's exposure.
"""

import math
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from msgspec import Struct

from fewround.columns.operations import get_float_values
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.selection import MAXIMUM_MAGNITUDE
from fewround.model.families.families import get_family
from fewround.model.families.links import LINKS
from fewround.passes.contract import DesignRequest
from fewround.passes.group_totals import (
    CHUNK_ROW_COUNT,
    GroupTotals,
    GroupTotalsRequest,
    compute_deviance,
    read_rows,
)
from fewround.passes.histograms import SCORE_BIN_COUNT, add_columns, find_score_bins
from fewround.passes.review.impact_loops import (
    CAP_SIDES,
    CHANGE_EDGES,
    add_totals,
    create_totals,
    fill_rows,
)
from fewround.passes.review.score_ranges import ScoreRanges
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.impact import BaselineUnit
from fewround.protocol.rows import Column

_MINIMUM_LOG_RATE = -math.log(MAXIMUM_MAGNITUDE)  # a lower rate counts as zero


class Baseline(Struct, frozen=True, kw_only=True):
    """A model or a column. Each index is that of a variable of the request's design."""

    design: Design | None = None  # with the factors and variables of the request's design
    estimate: FloatArray | None = None
    link: str = "identity"
    offset_index: int | None = None  # of a column: its own
    exposure_index: int | None = None
    unit: BaselineUnit
    is_like_prediction: bool = False  # it is a model with the evaluated one's exposure and unit

    def compute_scores(self, batch: EncodedBatch) -> tuple[FloatArray, FloatArray]:
        """Return the score that ranks each row for the Gini, and the logarithm of its rate."""
        offset = None if self.offset_index is None else batch.variables[self.offset_index]
        if self.design and self.estimate is not None:
            rows = replace(batch, exposure=None, offset=offset)
            predictor = compute_predictor(self.design, self.estimate, rows)
        else:
            assert offset is not None
            predictor = get_float_values(offset)
        if self.is_like_prediction:
            return predictor, _compute_log_rates(self.link, predictor, batch.exposure)
        if self.exposure_index is not None:
            predictor = predictor + np.log(get_float_values(batch.variables[self.exposure_index]))
        rates = LINKS[self.link].invert(predictor)
        divisors = {"row": (batch.weights, batch.exposure), "weight": (batch.exposure,)}
        for column in filter(None, divisors.get(self.unit, ())):
            rates = rates / get_float_values(column)
        log_rates = np.log(rates)
        return log_rates, log_rates


@dataclass(slots=True)
class ImpactRanges:
    """If a row's prediction or baseline is not positive, only the two counts are complete."""

    scores: ScoreRanges = field(default_factory=ScoreRanges)
    baseline_scores: ScoreRanges = field(default_factory=ScoreRanges)
    log_ratios: ScoreRanges = field(default_factory=ScoreRanges)  # of prediction to baseline
    probabilities: Range = field(default_factory=Range)  # the baselines of a binomial model
    expected: float = 0.0  # with `baseline`, only if the request `has_totals`
    baseline: float = 0.0
    invalid_prediction_count: int = 0
    invalid_baseline_count: int = 0


class ImpactRangeRequest(DesignRequest[ImpactRanges], frozen=True):
    estimate: FloatArray
    link: str
    baseline: Baseline
    has_totals: bool

    def create_result(self) -> ImpactRanges:
        return ImpactRanges()

    def add_batch(self, result: ImpactRanges, batch: EncodedBatch) -> None:
        scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
        log_rates = _compute_log_rates(self.link, scores, batch.exposure)
        baseline_scores, baseline_log_rates = self.baseline.compute_scores(batch)
        result.invalid_prediction_count += _count_invalid_rates(log_rates)
        result.invalid_baseline_count += _count_invalid_rates(baseline_log_rates)
        if result.invalid_prediction_count or result.invalid_baseline_count:
            return
        result.scores.add_roles(self.design, batch)
        if self.design.specification.family == "binomial":
            means = _compute_means(baseline_log_rates, batch.exposure)
            result.probabilities.extend(means.min(), means.max())
        for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            result.scores.add_scores(scores[rows])
            result.baseline_scores.add_scores(baseline_scores[rows])
            result.log_ratios.add_scores(log_rates[rows] - baseline_log_rates[rows])
            if self.has_totals:
                exposure, _ = _read_weighted_rows(batch, rows)
                result.expected += float(exposure @ np.exp(log_rates[rows]))
                result.baseline += float(exposure @ np.exp(baseline_log_rates[rows]))


@dataclass(slots=True)
class ImpactTotals:
    """Each array has a row for each group, and the columns `IMPACT_NAMES`."""

    evaluation: GroupTotals
    baseline_scores: FloatArray  # by bin of the baseline's score
    ratios: FloatArray  # by bin of the logarithm of prediction / baseline, before any rebasing
    changes: FloatArray  # by band of `CHANGE_EDGES`, and within it by each of `CAP_SIDES`
    baseline_deviance: float = 0.0


class ImpactRequest(GroupTotalsRequest, frozen=True, kw_only=True):
    """The pass of an evaluation, which also sums the baseline. It needs `scoring`."""

    link: str
    baseline: Baseline
    baseline_bins: tuple[float, float]  # the center and the scale of `find_score_bins`
    ratio_bins: tuple[float, float]
    rebase_factor: float = 1.0
    cap: float | None = None
    has_deviance: bool = True

    def create_result(self) -> Any:
        sums = super().create_result()
        tables = tuple(create_totals(len(table)) for table in sums.tables)
        scores, baseline_scores, ratios = (create_totals(SCORE_BIN_COUNT) for _ in range(3))
        changes = create_totals((len(CHANGE_EDGES) + 1) * len(CAP_SIDES))
        return ImpactTotals(
            replace(sums, tables=tables, scores=scores), baseline_scores, ratios, changes
        )

    def add_batch(self, result: Any, batch: EncodedBatch) -> None:
        assert isinstance(result, ImpactTotals) and self.scoring
        evaluation, score_bins = result.evaluation, (self.scoring.center, self.scoring.scale)
        scores = self._score_rows(evaluation, batch, self.scoring)
        log_rates = _compute_log_rates(self.link, scores, batch.exposure)
        baseline_scores, baseline_log_rates = self.baseline.compute_scores(batch)
        if self.has_deviance:
            result.baseline_deviance += self._compute_baseline_deviance(batch, baseline_log_rates)
        costs = self._compute_costs(batch)
        totals = create_totals(min(batch.row_count, CHUNK_ROW_COUNT))
        for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            rates = np.exp(log_rates[rows]), self.rebase_factor * np.exp(baseline_log_rates[rows])
            cells = fill_rows(totals, *_read_weighted_rows(batch, rows), *rates, self.cap or 0.0)
            add_totals(result.changes, cells, totals)
            add_totals(
                evaluation.scores, bins := find_score_bins(scores[rows], *score_bins), totals
            )
            extras = self._add_extras(
                evaluation, batch, rows, totals[: len(cells)], scores[rows], costs[rows], bins
            )
            for table, values, location in (
                (result.baseline_scores, baseline_scores[rows], self.baseline_bins),
                (result.ratios, log_rates[rows] - baseline_log_rates[rows], self.ratio_bins),
            ):
                add_totals(table, find_score_bins(values, *location), totals)
            for index, indices in enumerate(self._iterate_cells(batch, rows, len(cells))):
                add_totals(evaluation.tables[index], indices, totals)
                if extras is not None:
                    add_columns(evaluation.extras[index], indices, extras)

    def _compute_baseline_deviance(self, batch: EncodedBatch, log_rates: FloatArray) -> float:
        if self.rebase_factor != 1:
            log_rates = log_rates + math.log(self.rebase_factor)
        if self.link == "log":
            return compute_deviance(self.design, batch, log_rates)
        means = _compute_means(log_rates, batch.exposure)
        predictor = get_family(self.design.specification).apply_link(means)
        return compute_deviance(self.design, replace(batch, exposure=None), predictor)


def _compute_log_rates(link: str, scores: FloatArray, exposure: Column | None) -> FloatArray:
    """Return the logarithm of each rate, from the predictor at an exposure of 1."""
    if link == "log":
        return scores
    log_exposure = np.log(get_float_values(exposure)) if exposure else 0.0
    return np.asarray(np.log(LINKS[link].invert(scores + log_exposure)) - log_exposure)


def _compute_means(log_rates: FloatArray, exposure: Column | None) -> FloatArray:
    return np.asarray(np.exp(log_rates) * (get_float_values(exposure) if exposure else 1.0))


def _count_invalid_rates(log_rates: FloatArray) -> int:
    return len(log_rates) - int(np.count_nonzero(log_rates > _MINIMUM_LOG_RATE))


def _read_weighted_rows(batch: EncodedBatch, rows: slice) -> tuple[FloatArray, FloatArray]:
    """Return the weighted exposure and response. Both are new arrays, as `fill_rows` expects."""
    response = read_rows(batch.response, rows)
    weights = read_rows(batch.weights, rows) if batch.weights else np.ones(len(response))
    exposure = read_rows(batch.exposure, rows) if batch.exposure else 1.0
    return weights * exposure, weights * response
