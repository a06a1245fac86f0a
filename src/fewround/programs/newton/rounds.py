"""Newton rounds over all rows, until the stop rule is met or the fit is refused.

A well-behaved fit takes plain steps. A step that raises the deviance, and a round that gains too
little, are followed by a line search, which makes the iteration converge from any start.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_ROUND_COUNT
from fewround.model.design.design import get_coefficient_transform
from fewround.model.design.penalty import select_free_terms
from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.model.matrices import Decomposition
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.accuracy import Solution
from fewround.programs.newton.centering import recenter_design
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.diagnosis import create_conditioning_refusal, diagnose_design
from fewround.programs.newton.initial_estimate import compute_null_intercept
from fewround.programs.newton.line_search import SAFE_CHANGE, search_line
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.newton.refinement import correct_step
from fewround.programs.newton.round_sums import RoundSums, correct_intercept, evaluate_estimate
from fewround.programs.newton.score_round import run_score_round
from fewround.programs.newton.separation import check_separation
from fewround.programs.newton.steps import adjust_penalized_step, adjust_step
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

# A start is replaced by the null model if its deviance is this many times the null deviance.
_START_DEVIANCE_RATIO = 1.5
# A round is slow if it leaves more than this share of the predicted decrease of the deviance.
_SLOW_DECREASE_RATIO = 0.1
# A step that changes a predictor by more than this can leave too large an error for a certificate.
_CORRECTED_CHANGE = 0.5
# A separating step reaches at least this length in a line search.
_SEPARATION_LENGTH = 2.0
# The change of a predictor from which its row is presumed separated: by a step, and since the
# null model.
_STEP_MARGIN = 0.01
_SATURATION_MARGIN = 10.0
# In events: a predicted decrease below which the estimate has stopped changing, and one below
# which the score is rounding error.
_STATIONARY_DECREASE = 1e-3
_ROUNDING_DECREASE = 1e-22
# The fit is refused after this many consecutive stalled rounds.
_STALLED_ROUND_LIMIT = 8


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
    context: FitContext,
    estimate: FloatArray,
    tolerance: float,
    sampling: Sampling | None = None,
    tail_sampling: Sampling | None = None,
) -> Steps[Convergence]:
    """Iterate from any `estimate`, in working parameters, to a certified solution.

    With `sampling`, the first round takes its Hessian from that sample. With
    `tail_sampling`, that sample corrects a long step of the first round.
    """
    null_fit = NullFit(
        compute_null_intercept(context.family, context.summary), math.inf, is_accurate=False
    )
    newton: NewtonStep | None = None  # of the last round that did not raise the deviance
    rounds: list[RoundOutcome] = []
    stalled_count, is_trial = 0, True  # a trial estimate may have raised the deviance
    if context.penalty is not None:
        estimate = context.penalty.project_estimate(estimate)
    if sampling is not None:
        estimate = yield from run_score_round(context, sampling, estimate)
        rounds.append(RoundOutcome(context.transform @ estimate, None))
    while len(rounds) < MAXIMUM_ROUND_COUNT and stalled_count < _STALLED_ROUND_LIMIT:
        null_intercept = None if null_fit.is_accurate else null_fit.intercept
        sums, null_sums = yield from evaluate_estimate(context, estimate, null_intercept)
        if null_sums is not None:
            null_fit = update_null_fit(context, null_fit, null_sums)
        if sums is not None and context.has_free_constant:
            sums = correct_intercept(context, sums)
        if sums is None or (is_trial and _is_overshoot(context, sums, newton, null_fit)):
            if newton is None:
                estimate = context.bounds.constant * null_fit.intercept
            elif is_trial:
                context, estimate = newton.context, (yield from _search_step(newton))
            else:  # the deviance is lower, but another sum overflows
                estimate = (estimate + _convert_origin(newton, context)) / 2
            rounds.append(RoundOutcome(context.transform @ estimate, None))
            is_trial = False
            continue

        slow_decrease = math.inf if newton is None else _SLOW_DECREASE_RATIO * newton.decrease
        newton = compute_newton_step(context, sums)
        context = newton.context
        if newton.solution is not None and newton.solution.is_accurate(tolerance):
            rounds.append(RoundOutcome(newton.solution.coefficients, newton.drift_bound))
            null_fit = yield from complete_null_fit(context, null_fit)
            return Convergence(context, newton.solution, null_fit.deviance, rounds)

        is_trial = newton.decrease < slow_decrease
        if is_trial:
            estimate = _take_trial_step(newton)
            change = context.family.curvature_rate * context.bounds.bound_magnitude(newton.step)
            if tail_sampling is not None and not rounds and change > _CORRECTED_CHANGE:
                estimate = yield from correct_step(context.design, tail_sampling, sums, estimate)
        else:
            estimate = yield from _search_step(newton)
        stalled_count = stalled_count + 1 if _is_stalled(newton) else 0
        rounds.append(RoundOutcome(context.transform @ estimate, newton.drift_bound))
        context, estimate = _recenter_context(context, sums.hessian, estimate)
    if context.is_diagnosis_deferred:
        yield from diagnose_design(select_free_terms(context.design)[0])
    if newton is not None:
        yield from _check_separation(newton)
    raise _explain_failure(newton, len(rounds), tolerance)


def _is_overshoot(
    context: FitContext, sums: RoundSums, newton: NewtonStep | None, null_fit: NullFit
) -> bool:
    """Return whether `sums` are worse than those of `newton` or, at the start, the null model."""
    bounds = context.bounds
    if newton is None:
        origin = bounds.constant * null_fit.intercept
        limit = _START_DEVIANCE_RATIO * null_fit.deviance
        if not bounds.has_constant:  # the minimum can be above the null deviance
            decrease = float(sums.gradient @ Decomposition(sums.hessian).solve(sums.gradient))
            limit = limit if decrease > 0.1 * sums.deviance else math.inf
    else:
        origin, limit = _convert_origin(newton, context), newton.sums.deviance * (1 + 1e-10)
        if (penalty := context.penalty) is not None:
            limit += 2 * (penalty.compute_value(origin) - penalty.compute_value(sums.estimate))
    change = context.family.curvature_rate * bounds.bound_magnitude(sums.estimate - origin)
    return sums.deviance > limit and change > SAFE_CHANGE


def _is_stalled(newton: NewtonStep) -> bool:
    """Return whether only rounding or conditioning can be what prevents an accurate solution."""
    decrease = newton.decrease / newton.context.event_information
    if newton.solution is None and newton.decomposition.is_well_conditioned:
        return decrease < _ROUNDING_DECREASE
    return newton.context.family.curvature_rate == 0 or decrease < _STATIONARY_DECREASE


def _take_trial_step(newton: NewtonStep) -> FloatArray:
    context, sums = newton.context, newton.sums
    if context.penalty is not None:
        return adjust_penalized_step(
            context.family,
            context.mean_response,
            context.bounds,
            context.penalty,
            sums.hessian,
            sums.estimate,
            newton.step,
        )
    return sums.estimate + adjust_step(
        context.family, context.mean_response, context.bounds, sums.hessian, newton.step
    )


def _search_step(newton: NewtonStep) -> Steps[FloatArray]:
    """Return the best estimate along the Newton step, unless the rows prove to be separated."""
    context, origin = newton.context, newton.sums.estimate
    change = context.family.curvature_rate * context.bounds.bound_magnitude(newton.step)
    length = yield from search_line(
        context.design, origin, newton.step, newton.decrease, change, context.penalty
    )
    is_extended = length >= (_SEPARATION_LENGTH if context.penalty is None else 1.0)
    if is_extended or not newton.decomposition.is_well_conditioned:
        yield from _check_separation(newton)
    return origin + length * newton.step


def _check_separation(newton: NewtonStep) -> Steps[None]:
    """Under separation the step moves the separated rows, or the estimate has saturated them."""
    context = newton.context
    if context.can_be_separated and newton.solution is None:
        yield from check_separation(
            context.design, context.bounds, newton.step, _STEP_MARGIN, context.penalty
        )
        if not newton.decomposition.is_well_conditioned:
            null_estimate = context.bounds.constant * compute_null_intercept(
                context.family, context.summary
            )
            displacement = newton.sums.estimate - null_estimate
            yield from check_separation(
                context.design, context.bounds, displacement, _SATURATION_MARGIN, context.penalty
            )


def _recenter_context(
    context: FitContext, hessian: FloatArray, estimate: FloatArray
) -> tuple[FitContext, FloatArray]:
    """Return the context with new centres, if it needs any, and `estimate` in its parameters.

    The summary keeps the old working parameters, so the new context is for rounds only.
    """
    design = recenter_design(context.design, context.bounds.constant, hessian)
    if design.variables == context.design.variables:
        return context, estimate
    bounds, transform = create_predictor_bounds(design), get_coefficient_transform(design)
    penalty = context.penalty and context.penalty.replace_transform(transform)
    recentered = replace(
        context, design=design, bounds=bounds, transform=transform, penalty=penalty
    )
    return recentered, np.asarray(np.linalg.solve(transform, context.transform @ estimate))


def _convert_origin(newton: NewtonStep, context: FitContext) -> FloatArray:
    """Return the estimate from which `newton` steps, in the working parameters of `context`."""
    if context is newton.context:
        return newton.sums.estimate
    coefficients = newton.context.transform @ newton.sums.estimate
    return np.asarray(np.linalg.solve(context.transform, coefficients))


def _explain_failure(newton: NewtonStep | None, round_count: int, tolerance: float) -> RefusalError:
    if newton is not None and not newton.decomposition.is_well_conditioned:
        return create_conditioning_refusal(newton.context.design, newton.decomposition)
    if newton is not None and (newton.drift_bound or 0.0) > tolerance:
        return RefusalError(
            "not_converged",
            f"After {round_count} rounds the drift bound is {newton.drift_bound:.2g}"
            f" standard errors and the tolerance is {tolerance:g}. Raise the tolerance, or centre a"
            " response that is far larger than its residuals.",
        )
    return RefusalError(
        "not_converged",
        f"The fit has no certificate after {round_count} rounds. Cap outlying numeric columns"
        " with clip() or take their logarithm, and check that the offset is on the scale of the"
        " linear predictor.",
    )
