"""The two passes that compare each row's prediction with a baseline.

The first finds the totals and the ranges that fix the histograms of the second.
"""

from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from msgspec import Struct

from fewround.columns.operations import get_float_values, get_range
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.families.links import LINKS
from fewround.passes.contract import DesignRequest
from fewround.passes.group_totals import (
    CHUNK_ROW_COUNT,
    GroupTotals,
    GroupTotalsRequest,
    compute_deviance,
)
from fewround.passes.histograms import (
    SCORE_BIN_COUNT,
    TOTAL_NAMES,
    Indices,
    add_rows,
    find_bands,
    find_score_bins,
)
from fewround.passes.review.score_ranges import ScoreRanges
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.impact import BaselineUnit
from fewround.protocol.rows import Column

IMPACT_NAMES = (*TOTAL_NAMES, "row_count", "baseline", "capped", "capped_exposure")
# The edges of the bands of changes. None is 0, where rounding would decide an unchanged row's band.
CHANGE_EDGES = (
    np.array([-50, -30, -20, -15, -10, -5, -1, 1, 5, 10, 15, 20, 30, 50, 100], np.float64) / 100
)
CAP_SIDES = ("decreases", "unlimited", "increases")


class Baseline(Struct, frozen=True, kw_only=True):
    """A model or a column. Each index is that of a variable of the request's design."""

    design: Design | None = None  # with the factors and variables of the request's design
    estimate: FloatArray | None = None
    link: str = "identity"
    offset_index: int | None = None  # of a column: its own
    exposure_index: int | None = None
    unit: BaselineUnit
    # False ranks rows by the logarithm of the baseline per unit of the evaluation's exposure.
    ranks_by_predictor: bool = False

    def compute_means(self, batch: EncodedBatch) -> tuple[FloatArray, FloatArray]:
        """Return each row's baseline in the unit of the response, and the score that ranks it."""
        offset = None if self.offset_index is None else batch.variables[self.offset_index]
        if self.design and self.estimate is not None:
            rows = replace(batch, exposure=None, offset=offset)
            predictor = compute_predictor(self.design, self.estimate, rows)
        else:
            assert offset is not None
            predictor = get_float_values(offset)
        exposure = None if self.exposure_index is None else batch.variables[self.exposure_index]
        means = _compute_means(self.link, predictor, exposure)
        if self.unit == "row" and batch.weights:
            means = means / get_float_values(batch.weights)
        elif self.unit == "exposure" and batch.exposure:
            means = means * get_float_values(batch.exposure)
        if self.ranks_by_predictor:
            return means, predictor
        return means, np.log(means / get_float_values(batch.exposure) if batch.exposure else means)


@dataclass(slots=True)
class ImpactRanges:
    """If a row's prediction or baseline is not positive, only the two counts are complete."""

    scores: ScoreRanges = field(default_factory=ScoreRanges)
    baseline_scores: ScoreRanges = field(default_factory=ScoreRanges)
    log_ratios: ScoreRanges = field(default_factory=ScoreRanges)  # of prediction to baseline
    baselines: Range = field(default_factory=Range)
    expected: float = 0.0
    baseline: float = 0.0
    invalid_prediction_count: int = 0
    invalid_baseline_count: int = 0


class ImpactRangeRequest(DesignRequest[ImpactRanges], frozen=True):
    estimate: FloatArray
    link: str
    baseline: Baseline

    def create_result(self) -> ImpactRanges:
        return ImpactRanges()

    def add_batch(self, result: ImpactRanges, batch: EncodedBatch) -> None:
        scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
        means = _compute_means(self.link, scores, batch.exposure)
        baselines, baseline_scores = self.baseline.compute_means(batch)
        if not (means.min() > 0 and baselines.min() > 0):
            result.invalid_prediction_count += int(np.count_nonzero(~(means > 0)))
            result.invalid_baseline_count += int(np.count_nonzero(~(baselines > 0)))
            return
        result.scores.add_scores(scores)
        result.scores.responses.extend(*get_range(batch.response))
        result.baseline_scores.add_scores(baseline_scores)
        result.log_ratios.add_scores(np.log(means / baselines))
        result.baselines.extend(baselines.min(), baselines.max())
        weights = get_float_values(batch.weights) if batch.weights else None
        result.expected += float(means.sum() if weights is None else weights @ means)
        result.baseline += float(baselines.sum() if weights is None else weights @ baselines)


@dataclass(slots=True)
class PairedTotals:
    """The totals of some groups: the first four of `IMPACT_NAMES`, and the other four."""

    fit: FloatArray
    baseline: FloatArray

    def add_rows(self, indices: Indices, rows: "PairedTotals") -> None:
        add_rows(self.fit, indices, rows.fit)
        add_rows(self.baseline, indices, rows.baseline)

    def join_columns(self) -> FloatArray:
        return np.hstack([self.fit, self.baseline])


@dataclass(slots=True)
class ImpactTotals:
    evaluation: GroupTotals
    baseline_tables: tuple[FloatArray, ...]  # the other columns of `evaluation.tables`
    baseline_scores: FloatArray  # `TOTAL_NAMES`, by bin of the baseline's score
    ratios: PairedTotals  # by bin of the logarithm of prediction / baseline, before any rebasing
    bands: PairedTotals  # by band of `CHANGE_EDGES`
    cap_sides: PairedTotals  # by each of `CAP_SIDES`
    baseline_deviance: float = 0.0


class ImpactRequest(GroupTotalsRequest, frozen=True, kw_only=True):
    """The pass of an evaluation, which also sums the baseline. It needs `scoring`."""

    baseline: Baseline
    baseline_bins: tuple[float, float]  # the center and the scale of `find_score_bins`
    ratio_bins: tuple[float, float]
    rebase_factor: float = 1.0
    cap: float | None = None
    has_deviance: bool = True

    def create_result(self) -> Any:
        evaluation = super().create_result()
        ratios, bands, cap_sides = (
            PairedTotals(*np.zeros((2, count, len(TOTAL_NAMES))))
            for count in (SCORE_BIN_COUNT, len(CHANGE_EDGES) + 2, len(CAP_SIDES))
        )
        tables = tuple(map(np.zeros_like, evaluation.tables))
        scores = np.zeros_like(evaluation.scores)
        return ImpactTotals(evaluation, tables, scores, ratios, bands, cap_sides)

    def add_batch(self, result: Any, batch: EncodedBatch) -> None:
        assert isinstance(result, ImpactTotals) and self.scoring
        evaluation, scoring = result.evaluation, self.scoring
        scores = self._score_rows(evaluation, batch, scoring)
        baselines, baseline_scores = self.baseline.compute_means(batch)
        if self.has_deviance:
            predictor = get_family(self.design.specification).apply_link(
                self.rebase_factor * baselines
            )
            rows_without_exposure = replace(batch, exposure=None)
            result.baseline_deviance += compute_deviance(
                self.design, rows_without_exposure, predictor
            )
        if batch.weights:
            baselines = baselines * get_float_values(batch.weights)
        for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            own = self._compute_row_totals(batch, rows, scores[rows])
            ratios = own[:, 3] / baselines[rows]
            changes = ratios / self.rebase_factor - 1
            totals = PairedTotals(own, np.zeros_like(own))
            np.multiply(baselines[rows], self.rebase_factor, out=totals.baseline[:, 1])
            if self.cap is not None:
                result.cap_sides.add_rows(_apply_cap(totals, changes, self.cap), totals)
            bins = find_score_bins(scores[rows], scoring.center, scoring.scale)
            add_rows(evaluation.scores, bins, own)
            bins = find_score_bins(baseline_scores[rows], *self.baseline_bins)
            add_rows(result.baseline_scores, bins, own)
            result.ratios.add_rows(find_score_bins(np.log(ratios), *self.ratio_bins), totals)
            result.bands.add_rows(find_bands(CHANGE_EDGES.copy(), changes), totals)
            for index, cells in enumerate(self._iterate_cells(batch, rows, len(own))):
                add_rows(evaluation.tables[index], cells, own)
                add_rows(result.baseline_tables[index], cells, totals.baseline)


def _apply_cap(totals: PairedTotals, changes: FloatArray, cap: float) -> Indices:
    """Fill the last two columns of the rows' `totals`, and return their indices in `CAP_SIDES`."""
    is_above, is_below = changes > cap, changes < -cap
    limited = totals.baseline[:, 1] * (1 + np.clip(changes, -cap, cap))
    is_capped = is_above | is_below
    totals.baseline[:, 2] = np.where(is_capped, limited, totals.fit[:, 3])
    np.multiply(totals.fit[:, 1], is_capped, out=totals.baseline[:, 3])
    sides: Indices = np.add(is_above, ~is_below, dtype=np.uint32)
    return sides


def _compute_means(link: str, predictor: FloatArray, exposure: Column | None) -> FloatArray:
    invert = LINKS[link].invert
    if exposure is None:
        return np.asarray(invert(predictor))
    values = get_float_values(exposure)
    return np.asarray(
        invert(predictor) * values if link == "log" else invert(predictor + np.log(values))
    )
