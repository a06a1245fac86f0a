"""What Newton's method minimizes: half the deviance of a design, plus any penalty."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.penalty import Penalty
from fewround.model.design.predictor_bounds import PredictorBounds, create_predictor_bounds
from fewround.model.families.families import Family
from fewround.passes.pilot.sample_sums import compute_event_information
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True, slots=True, kw_only=True)
class ResponseTotals:
    """The first two fields are exact. The others only set scales, and may come from a sample."""

    observation_count: int
    saturated_log_likelihood: float  # at unit dispersion
    weight_total: float
    mean_response: float  # weighted, not divided by exposure, and off the family's boundaries
    null_intercept: float  # of the model that has the offset and no other term
    class_counts: tuple[float, ...]  # the rows in each of `find_response_classes`
    saturated_log_likelihoods: FloatArray | None = None  # see `credibility_dispersion`

    @property
    def has_events(self) -> bool:
        """False if every response is at one boundary."""
        return min(self.class_counts) > 0

    @property
    def event_count(self) -> float:
        """The number of rows of the rarer response class, and at least 1."""
        return max(min(self.class_counts), 1.0)


@dataclass(frozen=True)
class LaplaceTerm:
    """The gradient of log|H + S| in the working parameters; see `laplace_term`."""

    gradient: FloatArray
    degrees_of_freedom: FloatArray  # of each parameter, at the strengths of that sum


@dataclass(frozen=True)
class Objective:
    """Estimates are in the working parameters of `design`."""

    design: Design
    family: Family
    bounds: PredictorBounds
    transform: FloatArray  # coefficients = transform @ working parameters
    totals: ResponseTotals
    penalty: Penalty | None = None
    subspace: FloatArray | None = None  # an orthonormal basis of the allowed estimates
    laplace_term: LaplaceTerm | None = None

    @property
    def has_estimated_dispersion(self) -> bool:
        return not self.family.has_fixed_dispersion

    @cached_property
    def has_free_constant(self) -> bool:
        """Whether a shift of all predictors is in the model, at no penalty."""
        constant = self.bounds.constant
        return (
            self.bounds.has_constant
            and (self.penalty is None or self.penalty.is_constant_along(constant))
            and (self.subspace is None or np.allclose(self.project_estimate(constant), constant))
        )

    @cached_property
    def event_information(self) -> float:
        """The information per row of the rarer class: about 1 for Poisson claims of unit weight."""
        weight = self.totals.weight_total / self.totals.event_count
        return compute_event_information(self.family, self.totals.mean_response, weight)

    def estimate_dispersion(self, pearson: float, parameter_count: float) -> float:
        """Return the Pearson dispersion of a fit with so many effective parameters, or 1."""
        if not self.has_estimated_dispersion:
            return 1.0
        return pearson / max(self.totals.observation_count - parameter_count, 1e-9)

    def compute_coefficients(self, estimate: FloatArray) -> FloatArray:
        return self.transform @ estimate

    def compute_penalty(self, estimate: FloatArray) -> float:
        return 0.0 if self.penalty is None else self.penalty.compute_value(estimate)

    def bound_change(self, step: FloatArray) -> float:
        """Bound the change of any row's log information under `step`."""
        return self.family.curvature_rate * self.bounds.bound_magnitude(step)

    def estimate_bias(self, spread: float) -> float:
        """Return the error of linear models of the score, in standard errors of the overall level.

        `spread` is Σ d'H d over the models, where d leads from a model's origin to the estimate.
        Half of it is the second-order term of the score of the intercept.
        """
        unit = self.event_information * math.sqrt(self.totals.event_count)
        return self.family.curvature_rate * abs(spread) / (2 * unit)

    def project_estimate(self, estimate: FloatArray) -> FloatArray:
        """Return the nearest estimate in `subspace` that meets the constraints of `penalty`."""
        if self.subspace is not None:
            estimate = self.subspace @ (estimate @ self.subspace)
        return estimate if self.penalty is None else self.penalty.project_estimate(estimate)

    def compute_null_estimate(self) -> FloatArray:
        return self.project_estimate(self.bounds.constant * self.totals.null_intercept)

    def replace_centers(self, design: Design) -> "Objective":
        """Return the same objective in the working parameters of `design`."""
        bounds, transform = create_predictor_bounds(design), get_coefficient_transform(design)
        penalty = self.penalty and self.penalty.replace_transform(transform)
        return replace(
            self,
            design=design,
            bounds=bounds,
            transform=transform,
            penalty=penalty,
            laplace_term=None,
        )

    def convert_estimate(self, source: "Objective", estimate: FloatArray) -> FloatArray:
        """Return an `estimate` of `source`, which may have other centres, in these parameters."""
        if source.transform is self.transform:
            return estimate
        return np.asarray(np.linalg.solve(self.transform, source.transform @ estimate))


def create_objective(design: Design, family: Family, totals: ResponseTotals) -> Objective:
    bounds, transform = create_predictor_bounds(design), get_coefficient_transform(design)
    return Objective(design, family, bounds, transform, totals)
