"""From a gradient, a Hessian and a penalty to a certified step (see docs/penalties.md).

The functions are pure. Gradients and Hessians are those of the log-likelihood at unit dispersion,
in working parameters, as a round returns them.
"""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fewround.model.design.penalty import Mask, Penalty
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.families.families import Family
from fewround.model.matrices import Decomposition, multiply_nearly_diagonal, transform_symmetric
from fewround.programs.newton.active_set import minimize_kinked_quadratic
from fewround.programs.newton.certificate import Certificate
from fewround.programs.newton.curvature import certify_within_range
from fewround.protocol.aggregate import FloatArray

# In standard deviations of its score: a zero with less slack is presumed able to leave zero.
_INITIAL_SLACK = 1e-7
_SLACK_ATTEMPT_LIMIT = 3


class SubspaceDecomposition(Decomposition):
    """The penalized information of some coordinates, with its inverse in working parameters."""

    def __init__(self, penalty: Penalty, information: FloatArray, is_included: Mask) -> None:
        """`information` is unpenalized, and in the coordinates of `penalty`."""
        self.is_included, self.indices = is_included, np.flatnonzero(is_included)
        matrix = (information + penalty.matrix)[np.ix_(self.indices, self.indices)]
        super().__init__(matrix if len(matrix) else np.ones((1, 1)))
        self.coordinate_root = np.zeros((len(is_included), len(self.indices)))
        self.coordinate_root[self.indices] = self.inverse_root[: len(self.indices)]
        self.inverse_root = multiply_nearly_diagonal(penalty.to_parameters, self.coordinate_root)

    def find_dependent_columns(self, condition_limit: float) -> list[int]:
        return [int(self.indices[i]) for i in super().find_dependent_columns(condition_limit)]


@dataclass(frozen=True)
class QuadraticModel:
    """The log-likelihood to second order around `origin`, in the coordinates of a penalty."""

    origin: FloatArray
    score: FloatArray
    information: FloatArray

    def find_nonzero_coordinates(self) -> Mask:
        """Ignore the rounding errors that the change of coordinates gave the zeros of `origin`."""
        sizes = np.abs(self.origin) * np.sqrt(np.maximum(self.information.diagonal(), 0.0))
        return np.asarray(sizes > 1e-12 * sizes.max())


@dataclass(frozen=True)
class PenalizedStep:
    """The minimum of a quadratic model of half the deviance plus `penalty`."""

    penalty: Penalty
    model: QuadraticModel
    point: FloatArray  # the minimum, in the penalty's coordinates, with exact zeros

    @cached_property
    def step(self) -> FloatArray:
        """In working parameters."""
        return self.penalty.to_parameters @ (self.point - self.model.origin)

    @cached_property
    def is_active(self) -> Mask:
        return np.asarray(~self.penalty.has_kink | (self.point != 0))

    @cached_property
    def decomposition(self) -> SubspaceDecomposition:
        return SubspaceDecomposition(self.penalty, self.model.information, self.is_active)

    @cached_property
    def smooth_score(self) -> FloatArray:
        """The score of the model and of the quadratic penalty at `point`."""
        model = self.model
        change = model.information @ (self.point - model.origin)
        return np.asarray(model.score - change - self.penalty.matrix @ self.point)

    @property
    def deviance_decrease(self) -> float:
        """By the model. It is negative if the step mainly lowers the penalty."""
        change = self.point - self.model.origin
        return float((2 * self.model.score - self.model.information @ change) @ change)

    @property
    def initial_slope(self) -> float:
        """A lower bound on the rate at which the objective falls as the step begins."""
        change = self.point - self.model.origin
        return float(change @ (self.model.information + self.penalty.matrix) @ change)

    @cached_property
    def degrees_of_freedom(self) -> FloatArray:
        """Of each coordinate: the diagonal of (H + S)⁻¹H over the active ones, otherwise zero."""
        root = self.decomposition.coordinate_root
        shrinkage = np.sum(root * multiply_nearly_diagonal(self.penalty.matrix, root), axis=1)
        return np.asarray(self.is_active - shrinkage)


def create_quadratic_model(
    penalty: Penalty, estimate: FloatArray, gradient: FloatArray, hessian: FloatArray
) -> QuadraticModel:
    """The model serves every `alpha` and credibility strength of `penalty`."""
    basis = penalty.to_parameters
    return QuadraticModel(
        penalty.to_coordinates @ estimate, gradient @ basis, transform_symmetric(hessian, basis)
    )


def solve_penalized_step(
    penalty: Penalty, model: QuadraticModel, start: FloatArray | None = None
) -> PenalizedStep | None:
    """Return None if the information is indefinite. `start` is a `point` near the minimum."""
    if start is None:
        start = model.origin * (model.find_nonzero_coordinates() | ~penalty.has_kink)
    point = minimize_kinked_quadratic(
        model.information + penalty.matrix,
        model.score - penalty.matrix @ model.origin,
        model.origin,
        penalty.positive_slopes,
        penalty.negative_slopes,
        start,
    )
    return None if point is None else PenalizedStep(penalty, model, point)


def certify_penalized_step(
    family: Family, bounds: PredictorBounds, hessian: FloatArray, step: PenalizedStep
) -> tuple[Certificate | None, SubspaceDecomposition]:
    """Bound the distance to the pooled penalized fit, in the norm of the returned decomposition.

    The certificate is that of the problem in which zeros with enough slack are fixed. It holds for
    the whole problem because no score can change by its slack within the certified distance.
    """
    penalty, score = step.penalty, step.smooth_score
    estimate = penalty.to_parameters @ step.model.origin
    upper = np.where(step.point < 0, -penalty.negative_slopes, penalty.positive_slopes)
    lower = np.where(step.point > 0, penalty.positive_slopes, -penalty.negative_slopes)
    residual = score - np.clip(score, lower, upper)  # the solver's rounding error
    slack = np.minimum(upper - score, score - lower)
    deviations = np.sqrt(np.maximum(step.model.information.diagonal(), 0.0))
    couplings = np.sqrt(penalty.matrix.diagonal()) * (penalty.directions != 0)
    required = _INITIAL_SLACK * deviations
    for _ in range(_SLACK_ATTEMPT_LIMIT):
        is_free = step.is_active | (slack <= required)
        decomposition = step.decomposition
        if (is_free != step.is_active).any():
            decomposition = SubspaceDecomposition(penalty, step.model.information, is_free)
        if not decomposition.is_well_conditioned:
            break
        root = decomposition.inverse_root
        error = float(np.linalg.norm(residual @ decomposition.coordinate_root))
        certificate = certify_within_range(
            family, bounds, estimate, hessian, root, step.step, error
        )
        if certificate is None:
            break
        growth = math.exp(certificate.log_weight_change)
        change = (certificate.score_norm + growth * certificate.distance) * deviations
        change += certificate.distance * couplings
        if (is_free | (slack >= change)).all():
            return certificate, decomposition
        required = 2 * change
    return None, decomposition
