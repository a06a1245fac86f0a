"""Newton rounds over all rows, until the stop rule is met or the fit is refused."""

import math
from collections.abc import Generator
from dataclasses import dataclass

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_ROUND_COUNT
from fewround.passes.sampling import Sampling
from fewround.programs.accuracy import Solution
from fewround.programs.anchor import compute_null_intercept
from fewround.programs.centering import convert_estimate, recenter_context
from fewround.programs.context import FitContext
from fewround.programs.diagnosis import (
    create_conditioning_refusal,
    create_separation_refusal,
    diagnose_design,
)
from fewround.programs.newton_step import NewtonStep, compute_newton_step
from fewround.programs.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.round_sums import RoundSums, correct_intercept, evaluate_estimate
from fewround.programs.score_round import run_score_round
from fewround.programs.steps import adjust_step, shorten_step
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
    context: FitContext  # its design has the working parameters of `solution`
    solution: Solution
    null_deviance: float
    rounds: list[RoundOutcome]


def run_rounds(
    context: FitContext, estimate: FloatArray, tolerance: float, sampling: Sampling | None = None
) -> Generator[Exchange, Aggregate, Convergence]:
    """Iterate from any `estimate`, in working parameters, to a certified solution.

    With `sampling`, the first round takes its Hessian from that sample.
    """
    null_fit = NullFit(compute_null_intercept(context), math.inf, is_accurate=False)
    newton: NewtonStep | None = None
    rounds: list[RoundOutcome] = []
    if sampling is not None:
        estimate = yield from run_score_round(context, sampling, estimate)
        rounds.append(RoundOutcome(context.transform @ estimate, None))
    while len(rounds) < MAXIMUM_ROUND_COUNT:
        null_intercept = None if null_fit.is_accurate else null_fit.intercept
        sums, null_sums = yield from evaluate_estimate(context, estimate, null_intercept)
        if null_sums is not None:
            null_fit = update_null_fit(context, null_fit, null_sums)
        sums = sums and correct_intercept(context, sums)
        origin, deviance_limit = _get_backtrack_origin(context, newton, null_fit)
        if sums is None or _is_overshoot(context, sums, origin, deviance_limit):
            estimate = origin + shorten_step(context.bounds, origin, estimate - origin)
            rounds.append(RoundOutcome(context.transform @ estimate, None))
            continue
        newton = compute_newton_step(context, sums)
        if newton.solution is not None and newton.solution.is_accurate(tolerance):
            coefficients = context.transform @ newton.solution.estimate
            rounds.append(RoundOutcome(coefficients, newton.drift_bound))
            null_fit = yield from complete_null_fit(context, null_fit)
            return Convergence(context, newton.solution, null_fit.deviance, rounds)
        context = recenter_context(context, sums.hessian)
        if context is newton.context and _is_degenerate(newton):
            break
        estimate = sums.estimate + adjust_step(newton.context, sums.hessian, newton.step)
        estimate = convert_estimate(estimate, newton.context, context)
        rounds.append(RoundOutcome(context.transform @ estimate, newton.drift_bound))
    if context.is_diagnosis_deferred:
        yield from diagnose_design(context.design)
    raise _explain_failure(newton, tolerance)


def _get_backtrack_origin(
    context: FitContext, newton: NewtonStep | None, null_fit: NullFit
) -> tuple[FloatArray, float]:
    """Return the last good estimate, and the deviance above which a move from it is undone."""
    if newton is not None:
        origin = convert_estimate(newton.sums.estimate, newton.context, context)
        return origin, newton.sums.deviance * (1 + 1e-10)
    bounds = context.bounds
    limit = _START_DEVIANCE_RATIO * null_fit.deviance if bounds.has_constant else math.inf
    return bounds.constant * null_fit.intercept, limit


def _is_overshoot(
    context: FitContext, sums: RoundSums, origin: FloatArray, deviance_limit: float
) -> bool:
    change = context.bounds.bound_magnitude(sums.estimate - origin)
    return sums.deviance > deviance_limit and context.family.curvature_rate * change > _SAFE_CHANGE


def _is_degenerate(newton: NewtonStep) -> bool:
    """Return whether the deviance has settled at an estimate with ill-conditioned information."""
    is_settled = (
        newton.context.family.curvature_rate == 0
        or newton.decrease < 1e-3 * newton.context.claim_information
    )
    return is_settled and not newton.decomposition.is_well_conditioned


def _explain_failure(newton: NewtonStep | None, tolerance: float) -> RefusalError:
    if newton is not None and newton.solution is None:
        context = newton.context
        # Under separation the deviance settles while a predictor keeps moving by 1 per round.
        is_moving = context.bounds.bound_magnitude(newton.step) > _SAFE_CHANGE
        if (
            context.can_be_separated
            and is_moving
            and newton.decrease < 100 * context.claim_information
        ):
            return create_separation_refusal(context.design, context.bounds, newton.step)
        if not newton.decomposition.is_well_conditioned:
            return create_conditioning_refusal(context.design, newton.decomposition)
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
