"""The first exchange after the levels: it draws the sample and returns its cross products."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.aliases import create_indicator_design
from fewround.model.design.design import Design
from fewround.model.design.penalty import create_penalty, is_penalized, select_free_terms
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.families.families import Family, get_family
from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.binding.levels import RowTotals
from fewround.passes.newton.diagnosis import DiagnosisRequest
from fewround.passes.pilot.anchor import compute_anchor
from fewround.passes.pilot.local_fits import PilotResult
from fewround.passes.pilot.sample_sums import OFFSET_LIMIT, SampleSums
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.settings import Settings
from fewround.passes.pilot.summary import SummaryRequest
from fewround.programs.newton.curvature import bind_offset_range
from fewround.programs.newton.diagnosis import diagnose_design
from fewround.programs.newton.objective import Objective, ResponseTotals, create_objective
from fewround.programs.newton.rounds import Doubts
from fewround.protocol.aggregate import FloatArray, pack_result, unpack_result
from fewround.protocol.exchange import QUORUM_SHARE, Steps, run_exchange

# In events: the start of the search for an estimated credibility.
_INITIAL_CREDIBILITY = 30.0


@dataclass(kw_only=True)
class Summary(SampleSums):
    """The pooled sums, scaled to all rows if only a quorum has replied."""

    sampling: Sampling
    covered_share: float  # of the rows
    segment_share: float  # of the covered rows, whose score is always exact
    offset_center: float
    fits: PilotResult | None  # around each task's own anchor
    unfitted_weights: FloatArray  # see `SummaryResult`
    is_abridged: bool = False  # True if `gram` is right only in its product with the constant

    def compute_anchor(self, objective: Objective, ridge: FloatArray | None = None) -> FloatArray:
        assert not self.is_abridged
        return compute_anchor(objective.design, objective.bounds, self, self.offset_center, ridge)

    def measure_variance(self, bounds: PredictorBounds, estimate: FloatArray) -> float:
        """Return the variance of the predictor over the rows, or at least over the events."""
        gram, total = self.gram, self.weight_total
        if self.is_abridged:
            gram, total = self.event_gram, self.class_counts.min()
        scores = gram @ estimate / total
        return float(estimate @ scores - (bounds.constant @ scores) ** 2)

    def measure_sampling_share(self, bounds: PredictorBounds) -> float:
        """Return the share of the sample's variance that the tasks' exact scores have left."""
        total = float(self.interval_sums @ bounds.constant)
        return 1 - self.removed_interval_total / total if self.removed_interval_total else 1.0

    def measure_interval(self, bounds: PredictorBounds) -> int:
        """Return the mean interval, which segments or a task's memory may have raised."""
        interval = int(1 + self.interval_sums @ bounds.constant / self.weight_total)
        return max(self.sampling.interval, interval)

    def describe_responses(self, family: Family, totals: RowTotals) -> ResponseTotals:
        mean = self.response_total / self.prior_weight_total
        if not min(self.class_counts) > 0:  # possible without an intercept, or with a penalty
            mean = abs(mean - 1 / (1 + totals.row_count))
        return ResponseTotals(
            observation_count=totals.row_count,
            saturated_log_likelihood=totals.saturated_log_likelihood,
            weight_total=self.prior_weight_total,
            mean_response=mean,
            null_intercept=self.compute_null_intercept(family, self.offset_center),
            class_counts=tuple(self.class_counts.tolist()),
        )


def bind_objective(
    design: Design,
    totals: RowTotals,
    sampling: Sampling,
    settings: Settings | None = None,
    quorum_share: float = QUORUM_SHARE,
) -> Steps[tuple[Objective, Summary, Doubts]]:
    """Run the summary, and refuse a model that it shows to have no estimate.

    With `settings`, the same exchange has the local fits.
    """
    # An estimated credibility depends on the summary, and must not depend on which workers reply.
    options = {"accepts_quorum": not is_penalized(design), "quorum_share": quorum_share}
    summary = yield from summarize_rows(design, sampling, settings, **options)
    if summary.covered_share < 1 and not summary.event_decomposition.is_well_conditioned:
        summary = yield from summarize_rows(design, sampling, settings)  # for a late level
    if min(summary.class_counts) == 0 and sampling.interval > 1:
        summary = yield from summarize_rows(design, structs.replace(sampling, interval=1))
    family = yield from bind_offset_range(design, get_family(design.specification))
    free_design, free_indices = select_free_terms(design)
    grams = [x[np.ix_(free_indices, free_indices)] for x in summary.class_grams if free_indices]
    is_singular = not all(Decomposition(gram).is_well_conditioned for gram in grams)
    # A uniform sample often lacks a rare level. Without a boundary there is no separation, and
    # the rounds reveal aliasing, so the diagnosis can wait until they fail.
    is_deferred = is_singular and family.lower_boundary is None and summary.sampling.interval > 1
    if is_singular and not is_deferred:
        yield from diagnose_design(free_design)
    if summary.prior_weight_total == 0:
        raise RefusalError(
            "limit_exceeded",
            "So few rows have a positive weight that the largest sample has none of them. Select"
            " those rows with a row filter.",
        )
    objective = create_objective(design, family, summary.describe_responses(family, totals))
    if is_penalized(design):
        strength = _INITIAL_CREDIBILITY * objective.event_information
        counts = None
        if indicators := create_indicator_design(design):
            diagnosis = yield from run_exchange("cells", DiagnosisRequest(indicators))
            counts = unpack_triangle(diagnosis.gram)
        penalty = create_penalty(design, objective.transform, totals.weight_total, strength, counts)
        objective = replace(objective, penalty=penalty)
    if objective.has_estimated_dispersion and totals.row_count <= len(free_indices):
        raise RefusalError(
            "invalid_model",
            f"The dispersion needs more rows than parameters, but the model's parameter count is"
            f" {len(design.parameter_names)} and the number of rows with positive exposure and"
            f" weight is {totals.row_count}. Remove terms or add rows.",
        )
    # With one boundary, the rows whose response is not at it can prove that the estimate exists.
    can_be_separated = family.lower_boundary is not None and (
        family.upper_boundary is not None or not _is_identified_by_events(objective, summary)
    )
    return objective, summary, Doubts(can_be_separated, is_deferred)


def _is_identified_by_events(objective: Objective, summary: Summary) -> bool:
    """Return whether the events determine every direction that no penalty shrinks."""
    if summary.subtracted_event_count:
        return False
    if (penalty := objective.penalty) is None:
        return summary.event_decomposition.is_well_conditioned
    basis = penalty.to_parameters[:, ~penalty.is_shrunk]
    return not basis.size or Decomposition(basis.T @ summary.event_gram @ basis).is_well_conditioned


def summarize_rows(
    design: Design, sampling: Sampling, settings: Settings | None = None, **options: Any
) -> Steps[Summary]:
    """`options` are fields of `Exchange`."""
    request = SummaryRequest(design, sampling, settings=settings)
    result = yield from run_exchange("summary", request, **options)
    if (offsets := result.sums.offsets) and abs(offsets.maximum) > OFFSET_LIMIT / 2:
        request = structs.replace(request, offset_center=offsets.maximum)
        result = yield from run_exchange("summary", request, **options)
    share, packed = result.row_count / sampling.pooled_row_count, pack_result(result.sums)
    packed.sums /= share or 1.0
    return Summary(
        **vars(unpack_result(packed, result.sums)),
        sampling=sampling,
        covered_share=share,
        segment_share=result.segment_row_count / (result.row_count or 1),
        offset_center=request.offset_center,
        fits=result.fits,
        unfitted_weights=result.unfitted_weights / (share or 1.0),
        is_abridged=result.abridged_count > 0,
    )
