"""Newton iterations of many related models, whose rounds share passes over the rows.

A submodel has the design of a fit, with some coefficients fixed at zero, without the rows of one
fold, or at another penalty. Each has the certificate of a fit (docs/method.md).
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from fewround.model.design.design import Design
from fewround.model.design.penalty import Penalty
from fewround.model.matrices import Decomposition
from fewround.passes.newton.shared_rounds import SharedRoundsRequest
from fewround.programs.newton.certificate import Certificate, certify_score
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.curvature import certify_within_range
from fewround.programs.newton.line_search import SAFE_CHANGE
from fewround.programs.newton.penalized_step import (
    certify_penalized_step,
    create_quadratic_model,
    solve_penalized_step,
)
from fewround.programs.newton.round_sums import RoundSums, convert_round
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

ROUND_LIMIT = 60
# Limits on the rounds of one exchange, which bound a worker's memory and the size of its reply.
_EXCHANGE_ROUND_COUNT = 100
_EXCHANGE_BYTES = 2**24
_BACKTRACKING_FACTOR = 0.25
# A submodel uses the round of another whose estimate is within this share of its own step.
_SHARED_STEP_SHARE = 0.2


@dataclass(frozen=True, slots=True)
class SubmodelStep:
    """The minimum of the quadratic model of `sums` among the estimates of a submodel."""

    sums: RoundSums
    estimate: FloatArray
    inverse_root: FloatArray  # of the information in the submodel's directions
    certificate: Certificate | None
    coefficients: FloatArray | None = None  # with a penalty: the user's, with exact zeros

    def compute_squared_length(self) -> float:
        step = self.estimate - self.sums.estimate
        return max(float(step @ self.sums.hessian @ step), 0.0)

    def predict_deviance(self, sums: RoundSums) -> tuple[float, float]:
        """Return the deviance of the rows of `sums` at the exact estimate, and an error bound.

        They may be other rows than those of `self.sums`, within the same predictor bounds.
        """
        assert self.certificate is not None
        step, root = self.estimate - sums.estimate, self.inverse_root
        distance, score_change = self.certificate.distance, sums.hessian @ step
        deviance = sums.deviance - float((2 * sums.gradient - score_change) @ step)
        # The remaining distance to the exact estimate, in the norm of `sums.hessian`.
        remainder = distance * math.sqrt(np.linalg.norm(root.T @ sums.hessian @ root))
        length = math.sqrt(max(float(step @ score_change), 0.0)) + remainder
        change = self.certificate.log_weight_change
        error = 2 * distance * float(np.linalg.norm((sums.gradient - score_change) @ root))
        return max(deviance, 0.0), error + remainder**2 + length**2 * change * math.exp(change) / 3


class Descent:
    """The Newton iteration of one submodel. The caller supplies the sums at each `estimate`."""

    def __init__(
        self,
        context: FitContext,
        solve: Callable[[RoundSums], SubmodelStep],
        estimate: FloatArray,
        compute_penalty: Callable[[FloatArray], float] = lambda _: 0.0,
    ) -> None:
        self.estimate = estimate
        self.step: SubmodelStep | None = None  # of the last sums that lowered the objective
        self.compute_penalty = compute_penalty
        self._context, self._solve = context, solve
        self._objective = math.inf

    def add_sums(self, sums: RoundSums | None) -> SubmodelStep | None:
        """Return the step from `sums`, or None after backtracking. None stands for an overflow."""
        objective = sums.deviance + 2 * self.compute_penalty(sums.estimate) if sums else math.inf
        origin = np.zeros_like(self.estimate) if self.step is None else self.step.sums.estimate
        if sums is None or (objective > self._objective and self._is_far(sums.estimate - origin)):
            self.estimate = origin + _BACKTRACKING_FACTOR * (self.estimate - origin)
            return None
        self.step, self._objective = self._solve(sums), objective * (1 + 1e-10)
        self.estimate = self.step.estimate
        return self.step

    def _is_far(self, change: FloatArray) -> bool:
        context = self._context
        return context.family.curvature_rate * context.bounds.bound_magnitude(change) > SAFE_CHANGE


def create_descent(context: FitContext, penalty: Penalty | None, estimate: FloatArray) -> Descent:
    """Return the iteration of all parameters at `penalty`, which replaces the context's."""
    if penalty is None:
        return Descent(
            context, partial(solve_in_subspace, context, np.eye(len(estimate))), estimate
        )
    solve = partial(_solve_with_penalty, context, penalty)
    return Descent(context, solve, estimate, penalty.compute_value)


def solve_in_subspace(context: FitContext, basis: FloatArray, sums: RoundSums) -> SubmodelStep:
    """`basis` is orthonormal. The certificate is valid if its span has `sums.estimate`."""
    origin = basis @ (sums.estimate @ basis)
    if not basis.shape[1]:
        return SubmodelStep(sums, origin, basis, Certificate(0.0, 0.0, 0.0))
    score = (sums.gradient + sums.hessian @ (sums.estimate - origin)) @ basis
    decomposition = Decomposition(basis.T @ sums.hessian @ basis)
    step, root = basis @ decomposition.solve(score), basis @ decomposition.inverse_root
    certificate = None
    if decomposition.is_well_conditioned:
        arguments = (sums.estimate, sums.hessian, root, step)
        certificate = certify_within_range(context.family, context.bounds, *arguments)
    return SubmodelStep(sums, origin + step, root, certificate)


def correct_step(context: FitContext, step: SubmodelStep, score: FloatArray) -> SubmodelStep:
    """Return an unpenalized `step`, corrected by the exact `score` at its end and its Hessian.

    Along the correction each row's information is within a factor exp(`change`) of that in the
    Hessian, so the remaining score is at most the correction's norm times exp(`change`) - 1.
    """
    root, rate = step.inverse_root, context.family.curvature_rate
    correction, first = root @ (score @ root), step.estimate - step.sums.estimate
    parts = (first, correction, first + correction)
    change = min(rate * max(map(context.bounds.bound_magnitude, parts)), 50.0)
    score_norm = float(np.linalg.norm(score @ root)) * math.expm1(change)
    certificate = (
        certify_score(context.bounds, rate, root, change, score_norm) if change < 50 else None
    )
    return SubmodelStep(step.sums, step.estimate + correction, root, certificate)


def _solve_with_penalty(context: FitContext, penalty: Penalty, sums: RoundSums) -> SubmodelStep:
    model = create_quadratic_model(penalty, sums.estimate, sums.gradient, sums.hessian)
    step = solve_penalized_step(penalty, model)
    if step is None:
        return SubmodelStep(sums, sums.estimate, Decomposition(sums.hessian).inverse_root, None)
    family, bounds = context.family, context.bounds
    certificate, decomposition = certify_penalized_step(family, bounds, sums.hessian, step)
    coefficients = penalty.compute_coefficients(context.transform, step.point)
    estimate = sums.estimate + step.step
    return SubmodelStep(sums, estimate, decomposition.inverse_root, certificate, coefficients)


def share_estimates(
    descents: Sequence[Descent], radii: Sequence[float] | None = None
) -> list[FloatArray]:
    """Return each one's estimate, or the next one's if that is near: neighbours along a path.

    A radius is in the norm of the information. Without `radii`, it is a share of the last step.
    """
    points: list[FloatArray] = []
    for index, descent in reversed(list(enumerate(descents))):
        point = descent.estimate
        if points and descent.step is not None:
            sums = descent.step.sums
            step, change = point - sums.estimate, points[-1] - point
            limit = (
                radii[index] ** 2 if radii else _SHARED_STEP_SHARE**2 * step @ sums.hessian @ step
            )
            point = points[-1] if change @ sums.hessian @ change <= limit else point
        points.append(point)
    return points[::-1]


@dataclass(frozen=True, slots=True)
class SharedSums:
    rounds: list[RoundSums | None]  # None if a sum overflows
    row_counts: FloatArray  # by fold
    weight_totals: FloatArray


def run_shared_rounds(
    name: str,
    design: Design,
    estimates: Sequence[FloatArray],
    folds: Sequence[tuple[int, ...]] | None = None,
    fold_count: int = 1,
    score_count: int = 0,
) -> Steps[SharedSums]:
    """Return the sums at each estimate, over its entry of `folds` or else over all rows.

    An estimate that is repeated as the same object, with the same folds, is computed once.
    The first `score_count` are distinct, and of their sums only the gradient is valid.
    """
    keys = list(zip(map(id, estimates), folds or [(0,)] * len(estimates), strict=True))
    distinct = list(dict(zip(keys, estimates, strict=True)).items())
    size = max(min(_EXCHANGE_BYTES // (8 * len(estimates[0]) ** 2), _EXCHANGE_ROUND_COUNT), 1)
    sums: dict[object, RoundSums | None] = {}
    for start in range(0, len(distinct), size):
        part, points = zip(*distinct[start : start + size], strict=True)
        members = tuple(subset for _, subset in part)
        request = SharedRoundsRequest(
            design, np.array(points), members, fold_count, score_count - start
        )
        result = yield from run_exchange(name, request)
        sums.update(zip(part, map(convert_round, points, result.rounds), strict=True))
    return SharedSums([sums[key] for key in keys], result.row_counts, result.weight_totals)
