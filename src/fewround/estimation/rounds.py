"""Newton rounds over all rows, until the stop rule is met or the fit is refused."""

import math
from collections.abc import Generator
from dataclasses import dataclass

from fewround.errors import RefusalError
from fewround.estimation.accuracy import Solution, assess_step
from fewround.estimation.anchor import compute_null_intercept
from fewround.estimation.centering import convert_estimate, recenter_problem
from fewround.estimation.diagnosis import (
    create_conditioning_refusal,
    create_separation_refusal,
    diagnose_design,
)
from fewround.estimation.evaluation import Evaluation, correct_intercept, evaluate_estimate
from fewround.estimation.matrices import Decomposition
from fewround.estimation.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.estimation.problem import Problem
from fewround.estimation.sampling import Sampling
from fewround.estimation.score_round import run_score_round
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
    coefficients: FloatArray  # after the round's step
    drift_bound: float | None  # None if the step has no certificate


@dataclass(frozen=True, slots=True)
class Convergence:
    problem: Problem  # its design has the working parameters of `solution`
    solution: Solution
    null_deviance: float
    rounds: list[RoundOutcome]


@dataclass(frozen=True, slots=True)
class _NewtonStep:
    """The last estimate that did not raise the deviance, and the Newton step from it."""

    problem: Problem
    sums: Evaluation
    decomposition: Decomposition
    step: FloatArray
    solution: Solution | None

    @property
    def drift_bound(self) -> float | None:
        if self.solution is None or math.isinf(self.solution.drift_bound):
            return None
        return self.solution.drift_bound

    @property
    def claim_decrease(self) -> float:
        """The fall of the deviance that the step predicts, in units of one claim."""
        return float(self.sums.gradient @ self.step) / self.problem.claim_information


def run_rounds(
    problem: Problem, estimate: FloatArray, tolerance: float, sampling: Sampling | None = None
) -> Generator[Exchange, Aggregate, Convergence]:
    """Iterate from any `estimate`, in working parameters, to a certified solution.

    With `sampling`, the first round takes its Hessian from that sample.
    """
    null_fit = NullFit(compute_null_intercept(problem), math.inf, is_accurate=False)
    newton: _NewtonStep | None = None
    rounds: list[RoundOutcome] = []
    if sampling is not None:
        estimate = yield from run_score_round(problem, sampling, estimate)
        rounds.append(RoundOutcome(problem.transform @ estimate, None))
    while len(rounds) < MAXIMUM_ROUND_COUNT:
        null_intercept = None if null_fit.is_accurate else null_fit.intercept
        sums, null_sums = yield from evaluate_estimate(problem, estimate, null_intercept)
        if null_sums is not None:
            null_fit = update_null_fit(problem, null_fit, null_sums)
        sums = sums and correct_intercept(problem, sums)
        origin, deviance_limit = _get_backtrack_origin(problem, newton, null_fit)
        if sums is None or _is_overshoot(problem, sums, origin, deviance_limit):
            estimate = origin + shorten_step(problem.geometry, origin, estimate - origin)
            rounds.append(RoundOutcome(problem.transform @ estimate, None))
            continue
        newton = _compute_newton_step(problem, sums)
        if newton.solution is not None and newton.solution.is_accurate(tolerance):
            coefficients = problem.transform @ newton.solution.estimate
            rounds.append(RoundOutcome(coefficients, newton.drift_bound))
            null_fit = yield from complete_null_fit(problem, null_fit)
            return Convergence(problem, newton.solution, null_fit.deviance, rounds)
        problem = recenter_problem(problem, sums.hessian)
        if problem is newton.problem and _is_degenerate(newton):
            break
        estimate = sums.estimate + adjust_step(newton.problem, sums.hessian, newton.step)
        estimate = convert_estimate(estimate, newton.problem, problem)
        rounds.append(RoundOutcome(problem.transform @ estimate, newton.drift_bound))
    if problem.is_diagnosis_deferred:
        yield from diagnose_design(problem.design)
    raise _explain_failure(newton, tolerance)


def _compute_newton_step(problem: Problem, sums: Evaluation) -> _NewtonStep:
    decomposition = Decomposition(sums.hessian)
    step = decomposition.solve(sums.gradient)
    solution = assess_step(problem, sums, decomposition, step)
    return _NewtonStep(problem, sums, decomposition, step, solution)


def _get_backtrack_origin(
    problem: Problem, newton: _NewtonStep | None, null_fit: NullFit
) -> tuple[FloatArray, float]:
    """Return the last good estimate, and the deviance above which a move from it is undone."""
    if newton is not None:
        origin = convert_estimate(newton.sums.estimate, newton.problem, problem)
        return origin, newton.sums.deviance * (1 + 1e-10)
    geometry = problem.geometry
    limit = _START_DEVIANCE_RATIO * null_fit.deviance if geometry.has_constant else math.inf
    return geometry.constant * null_fit.intercept, limit


def _is_overshoot(
    problem: Problem, sums: Evaluation, origin: FloatArray, deviance_limit: float
) -> bool:
    change = problem.geometry.bound_magnitude(sums.estimate - origin)
    return sums.deviance > deviance_limit and problem.family.curvature_rate * change > _SAFE_CHANGE


def _is_degenerate(newton: _NewtonStep) -> bool:
    """Return whether the deviance has settled at an estimate with ill-conditioned information."""
    is_settled = newton.problem.family.curvature_rate == 0 or newton.claim_decrease < 1e-3
    return is_settled and not newton.decomposition.is_well_conditioned


def _explain_failure(newton: _NewtonStep | None, tolerance: float) -> RefusalError:
    if newton is not None and newton.solution is None:
        problem = newton.problem
        # Under separation the deviance settles while a predictor keeps moving by 1 per round.
        is_moving = problem.geometry.bound_magnitude(newton.step) > _SAFE_CHANGE
        if problem.can_be_separated and is_moving and newton.claim_decrease < 100:
            return create_separation_refusal(problem.design, problem.geometry, newton.step)
        if not newton.decomposition.is_well_conditioned:
            return create_conditioning_refusal(problem.design, newton.decomposition)
    if newton is not None and (newton.drift_bound or 0.0) > tolerance:
        return RefusalError(
            "not_converged",
            f"After {MAXIMUM_ROUND_COUNT} rounds the drift bound is {newton.drift_bound:.2g}"
            f" standard errors and the tolerance is {tolerance:g}. Raise the tolerance, or centre a"
            " response that is far larger than its residuals.",
        )
    return RefusalError(
        "not_converged",
        f"The fit did not converge in {MAXIMUM_ROUND_COUNT} rounds. Cap outlying numeric columns"
        " with clip() or take their logarithm, and check that the offset is on the scale of the"
        " linear predictor.",
    )
