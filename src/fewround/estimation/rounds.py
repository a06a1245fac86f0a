"""Newton rounds over all rows, until the stop rule is met or the fit is refused."""

import math
from collections.abc import Generator
from dataclasses import dataclass

from fewround.errors import RefusalError
from fewround.estimation.accuracy import Solution, assess_step
from fewround.estimation.anchor import compute_null_intercept
from fewround.estimation.diagnosis import create_conditioning_refusal, create_separation_refusal
from fewround.estimation.evaluation import Evaluation, correct_intercept, evaluate_estimate
from fewround.estimation.matrices import Decomposition, decompose_matrix
from fewround.estimation.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.estimation.problem import Problem
from fewround.estimation.steps import adjust_step, shorten_step
from fewround.limits import MAXIMUM_ROUND_COUNT
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.exchange import Exchange

# A start is abandoned for the null model if its deviance is this many times the null deviance.
_START_DEVIANCE_RATIO = 1.5
# A Newton step that moves no predictor by more than this lowers the deviance.
_SAFE_CHANGE = 0.5


@dataclass(frozen=True, slots=True)
class RoundOutcome:
    estimate: FloatArray  # after the round's step, in working parameters
    drift_bound: float | None  # None if the step has no certificate


@dataclass(frozen=True, slots=True)
class Convergence:
    solution: Solution
    null_deviance: float
    rounds: list[RoundOutcome]


@dataclass(frozen=True, slots=True)
class _NewtonStep:
    sums: Evaluation
    decomposition: Decomposition
    step: FloatArray


def run_rounds(
    problem: Problem, estimate: FloatArray, tolerance: float
) -> Generator[Exchange, Aggregate, Convergence]:
    """Iterate from any `estimate`, in working parameters, to a certified solution."""
    null_fit = NullFit(compute_null_intercept(problem), math.inf, is_accurate=False)
    accepted: _NewtonStep | None = None
    solution: Solution | None = None
    rounds: list[RoundOutcome] = []
    while len(rounds) < MAXIMUM_ROUND_COUNT:
        sums, null_sums = yield from evaluate_estimate(problem, estimate, null_fit.intercept)
        null_fit = update_null_fit(problem, null_fit, null_sums)
        sums = sums and correct_intercept(problem, sums)
        origin = _find_retreat_origin(problem, sums, accepted, null_fit)
        if origin is not None:
            estimate = origin + shorten_step(problem.geometry, origin, estimate - origin)
            rounds.append(RoundOutcome(estimate, None))
            continue
        assert sums is not None
        decomposition = decompose_matrix(sums.hessian)
        accepted = _NewtonStep(sums, decomposition, decomposition.solve(sums.gradient))
        solution = assess_step(problem, sums, decomposition, accepted.step)
        if solution is not None and solution.is_accurate(tolerance):
            rounds.append(RoundOutcome(solution.estimate, solution.drift_bound))
            null_fit = yield from complete_null_fit(problem, null_fit)
            return Convergence(solution, null_fit.deviance, rounds)
        if not decomposition.is_well_conditioned and _is_stationary(problem, accepted):
            break
        estimate = sums.estimate + adjust_step(problem, sums.hessian, accepted.step)
        is_bounded = solution is not None and math.isfinite(solution.drift_bound)
        rounds.append(
            RoundOutcome(estimate, solution.drift_bound if solution and is_bounded else None)
        )
    raise _explain_failure(problem, accepted, solution, tolerance)


def _find_retreat_origin(
    problem: Problem, sums: Evaluation | None, accepted: _NewtonStep | None, null_fit: NullFit
) -> FloatArray | None:
    """Return the last good estimate if `sums` shows that the move from it went too far."""
    geometry = problem.geometry
    if accepted is None:
        origin = geometry.constant * null_fit.intercept
        limit = _START_DEVIANCE_RATIO * null_fit.deviance if geometry.has_constant else math.inf
    else:
        origin, limit = accepted.sums.estimate, accepted.sums.deviance * (1 + 1e-10)
    if sums is None:
        return origin
    change = problem.family.curvature_rate * geometry.bound_magnitude(sums.estimate - origin)
    return origin if sums.deviance > limit and change > _SAFE_CHANGE else None


def _is_stationary(problem: Problem, newton: _NewtonStep) -> bool:
    """Return whether the step lowers the deviance by a small part of one claim's contribution."""
    decrease = float(newton.sums.gradient @ newton.step)
    return problem.family.curvature_rate == 0 or decrease < 1e-3 * problem.claim_information


def _explain_failure(
    problem: Problem, newton: _NewtonStep | None, solution: Solution | None, tolerance: float
) -> RefusalError:
    if newton is not None and solution is None:
        # Under separation the deviance settles while the predictor keeps moving by 1 per round.
        is_moving = problem.geometry.bound_magnitude(newton.step) > _SAFE_CHANGE
        decrease = float(newton.sums.gradient @ newton.step)
        if problem.can_be_separated and is_moving and decrease < 100 * problem.claim_information:
            return create_separation_refusal(problem.design, problem.geometry, newton.step)
        if not newton.decomposition.is_well_conditioned:
            return create_conditioning_refusal(problem.design, newton.decomposition)
    if solution is not None and math.isfinite(solution.drift_bound):
        return RefusalError(
            "not_converged",
            f"After {MAXIMUM_ROUND_COUNT} rounds the drift bound is {solution.drift_bound:.2g}"
            f" standard errors and the tolerance is {tolerance:g}. Raise the tolerance, or centre a"
            " response that is far larger than its residuals.",
        )
    return RefusalError(
        "not_converged",
        f"The fit did not converge in {MAXIMUM_ROUND_COUNT} rounds. Cap outlying numeric columns"
        " with clip() or take their logarithm, and check that the offset is on the scale of the"
        " linear predictor.",
    )
