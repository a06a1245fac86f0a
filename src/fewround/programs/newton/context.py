"""What the coordinator knows about a fit once the summary is in."""

from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.penalty import Penalty, create_penalty, is_penalized, select_free_terms
from fewround.model.design.predictor_bounds import PredictorBounds, create_predictor_bounds
from fewround.model.families.families import Family, get_family
from fewround.model.matrices import Decomposition
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.curvature import bind_offset_range
from fewround.programs.newton.diagnosis import diagnose_design
from fewround.programs.newton.summary import Summary, summarize_rows
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

# In events: the start of the search for an estimated credibility.
_INITIAL_CREDIBILITY = 30.0


@dataclass(frozen=True, slots=True)
class FitContext:
    design: Design
    family: Family
    bounds: PredictorBounds
    transform: FloatArray  # coefficients = transform @ working parameters
    sampling: Sampling
    summary: Summary
    # Of X'X over the rows of the rarer class: the information, roughly, in standard error units.
    event_decomposition: Decomposition
    is_diagnosis_deferred: bool
    penalty: Penalty | None = None
    saturated_log_likelihoods: FloatArray | None = None  # see `credibility_dispersion`

    @property
    def residual_degrees_of_freedom(self) -> int:
        return self.summary.informative_row_count - len(self.design.parameter_names)

    @property
    def has_free_constant(self) -> bool:
        """Whether a shift of all predictors is in the model, at no penalty."""
        constant, penalty = self.bounds.constant, self.penalty
        return self.bounds.has_constant and (penalty is None or penalty.is_constant_along(constant))

    @property
    def has_estimated_dispersion(self) -> bool:
        return not self.family.has_fixed_dispersion

    @property
    def can_be_separated(self) -> bool:
        """False if the rows whose response is at no boundary prove that the estimate exists."""
        if self.family.lower_boundary is None:
            return False
        has_two_boundaries = self.family.upper_boundary is not None
        return has_two_boundaries or not self.event_decomposition.is_well_conditioned

    @property
    def has_events(self) -> bool:
        """False if every response is at one boundary."""
        return min(self.summary.class_counts) > 0

    @property
    def event_count(self) -> float:
        """The number of rows of the rarer response class, and at least 1."""
        return max(min(self.summary.class_counts), 1.0)

    @property
    def mean_response(self) -> float:
        """The weighted mean of the response, not divided by exposure, off its boundaries."""
        mean = self.summary.response_total / self.summary.prior_weight_total
        if not self.has_events:  # possible without an intercept, or with a penalty
            return abs(mean - 1 / (1 + self.summary.informative_row_count))
        return mean

    @property
    def event_information(self) -> float:
        """The information per row of the rarer class: about 1 for Poisson claims of unit weight."""
        predictor = self.family.apply_link(self.mean_response)
        information = self.family.evaluate_rows(self.mean_response, predictor)[2]
        return float(information * self.summary.prior_weight_total / self.event_count)


def create_fit_context(design: Design, sampling: Sampling) -> Steps[FitContext]:
    """Run the summary, and refuse a model that it shows to have no estimate."""
    summary = yield from summarize_rows(design, sampling)
    if min(summary.class_counts) == 0 and sampling.interval > 1:
        sampling = structs.replace(sampling, interval=1)
        summary = yield from summarize_rows(design, sampling)
    decompositions = [Decomposition(gram) for gram in summary.class_grams]
    family = yield from bind_offset_range(design, get_family(design.specification))
    free_design, free_indices = select_free_terms(design)
    free_decompositions = decompositions
    if free_design is not design:
        selection = np.ix_(free_indices, free_indices)
        free_decompositions = [
            Decomposition(x[selection]) for x in summary.class_grams if free_indices
        ]
    has_singular_gram = not all(item.is_well_conditioned for item in free_decompositions)
    # A uniform sample often lacks a rare level. Without a boundary there is no separation, and
    # the rounds reveal aliasing, so the diagnosis can wait until they fail.
    is_deferred = has_singular_gram and family.lower_boundary is None and sampling.interval > 1
    if has_singular_gram and not is_deferred:
        yield from diagnose_design(free_design)
    if summary.prior_weight_total == 0:
        raise RefusalError(
            "limit_exceeded",
            "So few rows have a positive weight that the largest sample has none of them. Select"
            " those rows with a row filter.",
        )
    context = FitContext(
        design,
        family,
        create_predictor_bounds(design),
        get_coefficient_transform(design),
        sampling,
        summary,
        decompositions[summary.class_counts.index(min(summary.class_counts))],
        is_deferred,
    )
    if is_penalized(design):
        strength = _INITIAL_CREDIBILITY * context.event_information
        penalty = create_penalty(design, context.transform, summary.exact_weight_total, strength)
        context = replace(context, penalty=penalty)
    has_residuals = summary.informative_row_count > len(free_indices)
    if context.has_estimated_dispersion and not has_residuals:
        raise RefusalError(
            "invalid_model",
            f"The dispersion needs more rows than parameters, but the model's parameter count is"
            f" {len(design.parameter_names)} and the number of rows with positive exposure and"
            f" weight is {summary.informative_row_count}. Remove terms or add rows.",
        )
    return context
