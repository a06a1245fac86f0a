"""From a gradient, a Hessian and a penalty to a step (see docs/penalties.md).

The functions are pure. Gradients and Hessians are those of the log-likelihood at unit dispersion,
in working parameters, as a round returns them.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from fewround.model.design.penalty import Mask, Penalty
from fewround.model.matrices import (
    Decomposition,
    compute_column_norms,
    multiply_nearly_diagonal,
)
from fewround.programs.newton.active_set import minimize_kinked_quadratic
from fewround.programs.newton.monotonic_curves import minimize_over_curves
from fewround.programs.newton.quadratic_model import SUM_INFLATION_LIMIT, QuadraticModel
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

# A coordinate whose removal changes its score by less than this share of its kink is a zero.
_NEGLIGIBLE_SHARE = 1e-10
# If the rows nest levels with credibility in another factor, a strength alone determines some
# directions, so the condition number grows with the rows. Below this one, the certificate's bound
# on rounding decides whether the sums are accurate enough.
_MAXIMUM_CREDIBILITY_CONDITION = 1e12


class SubspaceDecomposition(Decomposition):
    """The penalized information of some coordinates, with its inverse in working parameters."""

    def __init__(self, penalty: Penalty, model: QuadraticModel, is_included: Mask) -> None:
        self.is_included, self.indices = is_included, np.flatnonzero(is_included)
        # A curve's differences can be nearly dependent although its coefficients are not.
        if has_curves := penalty.is_curve.any() and is_included[penalty.is_curve].all():
            is_block = np.outer(penalty.is_curve, penalty.is_curve)
            differences = np.where(is_block, penalty.differences, np.eye(len(is_included)))
            model = replace(model, basis=model.basis @ differences)
            penalty = replace(
                penalty,
                to_parameters=penalty.to_parameters @ differences,
                accumulation=penalty.accumulation @ differences,
            )
        matrix = (model.information + penalty.matrix)[np.ix_(self.indices, self.indices)]
        super().__init__(matrix if len(matrix) else np.ones((1, 1)))
        self.coordinate_root = np.zeros((len(is_included), len(self.indices)))
        self.coordinate_root[self.indices] = self.inverse_root[: len(self.indices)]
        needs_roots = penalty.groups and not self.condition_bound < SUM_INFLATION_LIMIT
        if needs_roots and (inverse := model.invert_information(penalty, is_included)):
            # Errors of the sums matter only as far as a direction changes the predictors.
            root = multiply_nearly_diagonal(model.basis, inverse[0])
            root *= compute_column_norms(model.hessian)[:, None]
            condition = math.prod(np.linalg.eigvalsh(x)[-1] for x in (self._matrix, root.T @ root))
            self.condition_limit = _MAXIMUM_CREDIBILITY_CONDITION
            if (condition := min(condition, self.condition_bound)) <= self.condition_limit:
                self.coordinate_root, self.condition_bound = inverse[0], max(float(condition), 1.0)
        self.inverse_root = multiply_nearly_diagonal(penalty.to_parameters, self.coordinate_root)
        self._basis, self._basis_root = model.basis, self.coordinate_root
        if has_curves:
            self.coordinate_root = multiply_nearly_diagonal(differences, self.coordinate_root)

    def compute_independent_root(self) -> FloatArray:
        """Return `inverse_root` in the parameters of the independent columns."""
        return multiply_nearly_diagonal(self._basis, self._basis_root)

    def compute_condition_number(self) -> float:
        return min(super().compute_condition_number(), self.condition_bound)

    def find_dependent_columns(self, condition_limit: float) -> list[int]:
        return [int(self.indices[i]) for i in super().find_dependent_columns(condition_limit)]


@dataclass(frozen=True)
class PenalizedStep:
    """The minimum of a quadratic model of half the deviance plus `penalty`."""

    penalty: Penalty
    model: QuadraticModel
    point: FloatArray  # the minimum, in the penalty's coordinates, with exact zeros
    curve_score: FloatArray | float = 0.0  # the score that the constraints of curves balance
    curve_error: float = 0.0  # see `minimize_over_curves`

    @cached_property
    def step(self) -> FloatArray:
        """In working parameters."""
        return self.penalty.to_parameters @ (self.point - self.model.origin)

    @cached_property
    def independent_step(self) -> FloatArray:
        """The parameters of the independent columns that change the predictors as `step` does."""
        return self.model.basis @ (self.point - self.model.origin)

    @cached_property
    def is_active(self) -> Mask:
        return self.penalty.kinks.find_free_coordinates(self.point)

    @cached_property
    def decomposition(self) -> SubspaceDecomposition:
        return SubspaceDecomposition(self.penalty, self.model, self.is_active)

    @cached_property
    def smooth_score(self) -> FloatArray:
        """The score of the model and of the quadratic penalty at `point`."""
        return self.model.compute_score(self.penalty, self.point)

    @property
    def deviance_decrease(self) -> float:
        """By the model. It is negative if the step mainly lowers the penalty."""
        change = self.point - self.model.origin
        return float((2 * self.model.score - self.model.multiply_information(change)) @ change)

    @property
    def initial_slope(self) -> float:
        """A lower bound on the rate at which the objective falls as the step begins."""
        change = self.point - self.model.origin
        return float(
            change @ (self.model.multiply_information(change) + self.penalty.matrix @ change)
        )

    @cached_property
    def degrees_of_freedom(self) -> FloatArray:
        """Of each coordinate: the diagonal of (H + S)⁻¹H over the active ones, otherwise zero."""
        root = self.decomposition.coordinate_root
        shrinkage = np.sum(root * multiply_nearly_diagonal(self.penalty.matrix, root), axis=1)
        return np.asarray(self.is_active - shrinkage)


def solve_penalized_step(
    penalty: Penalty, model: QuadraticModel, start: FloatArray | None = None
) -> PenalizedStep | None:
    """Return None if the information is indefinite. `start` is a `point` near the minimum."""
    is_smooth = penalty.groups and not penalty.has_kink.any()
    if is_smooth and (inverse := model.invert_information(penalty, ~penalty.has_kink)):
        root = inverse[0]
        point = model.find_minimum(penalty, lambda score: root @ (score @ root))
        return PenalizedStep(penalty, model, point)
    if start is None:
        start = model.origin * (model.find_nonzero_coordinates() | ~penalty.has_kink)
    minimum = minimize_kinked_quadratic(
        model.information + penalty.matrix,
        model.score - penalty.matrix @ model.origin,
        model.origin,
        penalty.kinks,
        start,
    )
    if minimum is None:
        return None
    point = minimum
    curve_score: FloatArray | float = 0.0
    curve_error = 0.0
    if penalty.is_curve.any():
        point, curve_score, curve_error = minimize_over_curves(penalty, model, point)
    scores = np.abs(point) * (model.information.diagonal() + penalty.matrix.diagonal())
    point[scores < _NEGLIGIBLE_SHARE * penalty.lasso_weights] = 0.0
    point = np.clip(point, penalty.lower_bounds, penalty.upper_bounds)
    return PenalizedStep(penalty, model, point, curve_score, curve_error)
