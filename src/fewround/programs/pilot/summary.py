"""The first exchange after the levels: it draws the sample and returns its cross products."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.design import Design
from fewround.model.design.penalty import create_penalty, is_penalized, select_free_terms
from fewround.model.families.families import Family, get_family
from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.binding.levels import RowTotals
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.summary import OFFSET_LIMIT, SummaryRequest
from fewround.programs.newton.curvature import bind_offset_range
from fewround.programs.newton.diagnosis import diagnose_design
from fewround.programs.newton.objective import Objective, ResponseTotals, create_objective
from fewround.programs.newton.rounds import Doubts
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# In events: the start of the search for an estimated credibility.
_INITIAL_CREDIBILITY = 30.0


@dataclass(frozen=True)
class Summary:
    """Pooled statistics. They estimate the sums over all rows, even if only a quorum has replied.

    With a log link, a row's base is exposure * exp(offset - offset_center), its response is
    divided by the base and its weight is multiplied by it. With another link the base is 1.
    """

    sampling: Sampling
    covered_share: float  # of the rows
    offset_center: float
    gram: FloatArray  # X'WX
    response_sums: FloatArray  # X'Wy
    offset_sums: FloatArray  # X'W(offset + log(exposure)); zero with a log link
    interval_sums: FloatArray  # X'W(k - 1), where a sampled row stands for k rows
    weight_total: float
    response_total: float
    offset_total: float
    prior_weight_total: float  # without the base
    # Unweighted X'X and row count for each of `find_response_classes`; for Poisson, of the claims.
    class_grams: tuple[FloatArray, ...]
    class_counts: tuple[float, ...]

    @property
    def event_gram(self) -> FloatArray:
        """The entry of `class_grams` for the class with fewer rows."""
        return self.class_grams[self.class_counts.index(min(self.class_counts))]

    @cached_property
    def event_decomposition(self) -> Decomposition:
        """Of `event_gram`, which is roughly the information in units of standard errors."""
        return Decomposition(self.event_gram)

    def compute_mean(self, family: Family) -> float:
        """Return the weighted mean response per unit of base, strictly inside its domain."""
        mean = self.response_total / self.weight_total
        if family.link == "identity":
            return mean
        return float(np.clip(mean, 1e-300, family.maximum * (1 - 1e-15)))

    def describe_responses(self, family: Family, totals: RowTotals) -> ResponseTotals:
        mean = self.response_total / self.prior_weight_total
        if not min(self.class_counts) > 0:  # possible without an intercept, or with a penalty
            mean = abs(mean - 1 / (1 + totals.row_count))
        offset = self.offset_total / self.weight_total + self.offset_center
        return ResponseTotals(
            observation_count=totals.row_count,
            saturated_log_likelihood=totals.saturated_log_likelihood,
            weight_total=self.prior_weight_total,
            mean_response=mean,
            null_intercept=float(family.apply_link(self.compute_mean(family)) - offset),
            class_counts=self.class_counts,
        )


def bind_objective(
    design: Design, totals: RowTotals, sampling: Sampling
) -> Steps[tuple[Objective, Summary, Doubts]]:
    """Run the summary, and refuse a model that it shows to have no estimate."""
    # An estimated credibility depends on the summary, and must not depend on which workers reply.
    summary = yield from summarize_rows(design, sampling, not is_penalized(design))
    if summary.covered_share < 1 and not summary.event_decomposition.is_well_conditioned:
        summary = yield from summarize_rows(design, sampling)  # a late worker may have a level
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
        penalty = create_penalty(design, objective.transform, totals.weight_total, strength)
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
        family.upper_boundary is not None or not summary.event_decomposition.is_well_conditioned
    )
    return objective, summary, Doubts(can_be_separated, is_deferred)


def summarize_rows(
    design: Design, sampling: Sampling, accepts_quorum: bool = False
) -> Steps[Summary]:
    request = SummaryRequest(design, sampling)
    sums = yield from run_exchange("summary", request, accepts_quorum=accepts_quorum)
    if sums.offsets and abs(sums.offsets.maximum) > OFFSET_LIMIT / 2:
        request = structs.replace(request, offset_center=sums.offsets.maximum)
        sums = yield from run_exchange("summary", request, accepts_quorum=accepts_quorum)
    scale = sampling.pooled_row_count / sums.row_count if sums.row_count else 1.0
    return Summary(
        sampling=sampling,
        covered_share=sums.row_count / sampling.pooled_row_count,
        offset_center=request.offset_center,
        gram=scale * unpack_triangle(sums.gram),
        response_sums=scale * sums.response_sums,
        offset_sums=scale * sums.offset_sums,
        interval_sums=scale * sums.interval_sums,
        weight_total=scale * sums.weight_total,
        response_total=scale * sums.response_total,
        offset_total=scale * sums.offset_total,
        prior_weight_total=scale * sums.prior_weight_total,
        class_grams=tuple(map(unpack_triangle, scale * sums.class_grams)),
        class_counts=tuple((scale * sums.class_counts).tolist()),
    )
