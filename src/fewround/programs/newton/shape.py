"""The maximum likelihood shape of a negative binomial, alternating with rounds at a fixed shape.

The likelihood is not concave in the shape, so its distance from the maximum is a Newton estimate.
The coefficients are certified at the reported shape.
"""

import math
from collections.abc import Callable
from dataclasses import replace

from msgspec import structs

from fewround.errors import RefusalError
from fewround.model.families.families import Family, get_family
from fewround.passes.newton.shape import ShapeRequest
from fewround.programs.newton.driver import RoundOutcome
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.rounds import Convergence, Doubts, run_rounds
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import ShapeEstimate

ALTERNATION_LIMIT = 20
_STEP_COUNT_LIMIT = 60
_STEP_LIMIT = 2.0  # of the logarithm of the shape
_MINIMUM_MOMENT_STEP = 1e-6
# The deviance changes by a smaller share than the shape, and must be within a relative 1e-5.
_PRECISE_STEP = 5e-6
_PRECISE_ITERATION_LIMIT = 8  # after it, the remaining steps are rounding errors
# Relative to a mean response of at least 1. Beyond it, the variance is Poisson's within 0.01%.
_MAXIMUM_SHAPE = 1e4

# From an objective, the estimate of the means and the number of earlier calls.
ParameterSearch = Callable[
    [Objective, FloatArray, int], Steps[tuple[Objective, ShapeEstimate | None]]
]


def estimate_shape(
    objective: Objective, estimate: FloatArray, tolerance: float, doubts: Doubts
) -> Steps[tuple[Convergence, ShapeEstimate]]:
    """Iterate from `estimate` and the shape of `objective`. The result's design has the shape."""

    def maximize_likelihood(
        objective: Objective, estimate: FloatArray, index: int
    ) -> Steps[tuple[Objective, ShapeEstimate | None]]:
        is_precise = 0 < index < _PRECISE_ITERATION_LIMIT
        return maximize_shape_likelihood(
            objective, estimate, tolerance, is_first=not index, is_precise=is_precise
        )

    convergence, result = yield from alternate_with_rounds(
        objective, estimate, tolerance, doubts, maximize_likelihood
    )
    if result is None:
        message = (
            "The responses vary no more than Poisson counts, so the likelihood has no maximum at a"
            " finite shape. Use the poisson family."
        )
        raise RefusalError("not_converged", message, ["shape"])
    return convergence, result


def alternate_with_rounds(
    objective: Objective,
    estimate: FloatArray,
    tolerance: float,
    doubts: Doubts,
    maximize_likelihood: ParameterSearch,
) -> Steps[tuple[Convergence, ShapeEstimate | None]]:
    """Run rounds until `maximize_likelihood` keeps the family's parameter at their estimate."""
    if not objective.totals.has_events:
        name = str(objective.family.parameter_name)
        message = (
            f"Every response is 0, so the {name} has no estimate. Give the {name} as a number."
        )
        raise RefusalError("not_converged", message, [name])
    rounds: list[RoundOutcome] = []
    convergence = None
    for index in range(ALTERNATION_LIMIT):
        parameter = objective.family.parameter
        objective, result = yield from maximize_likelihood(objective, estimate, index)
        if convergence is not None and objective.family.parameter == parameter:
            return replace(convergence, objective=objective, rounds=rounds), result
        convergence = yield from run_rounds(objective, estimate, tolerance, doubts)
        objective, estimate = convergence.objective, convergence.solution.estimate
        rounds += convergence.rounds
    raise create_parameter_refusal(objective.family)


def maximize_shape_likelihood(
    objective: Objective,
    estimate: FloatArray,
    tolerance: float,
    *,
    is_first: bool,
    is_precise: bool = False,
    folds: tuple[int, ...] | None = None,
) -> Steps[tuple[Objective, ShapeEstimate | None]]:
    """Take Newton steps in log(shape) at fixed means. None means that the shape is at its limit."""
    shape, limit = (
        objective.family.parameter,
        _MAXIMUM_SHAPE * max(objective.totals.mean_response, 1.0),
    )
    lower, upper = 0.0, math.inf  # the slope is positive at `lower` and negative at `upper`
    for index in range(_STEP_COUNT_LIMIT):
        specification = structs.replace(objective.design.specification, shape=shape)
        design = structs.replace(objective.design, specification=specification)
        request = ShapeRequest(design, estimate, is_first and index == 0, folds)
        sums = yield from run_exchange("shape", request)
        totals = replace(objective.totals, saturated_log_likelihood=sums.saturated_log_likelihood)
        objective = replace(
            objective, design=design, family=get_family(specification), totals=totals
        )
        if request.with_moments and sums.mean_total == 0:  # a distant start; the rounds replace it
            return objective, None
        slope = shape * sums.slope
        information = -(shape * shape * sums.curvature + slope)
        if shape >= limit and slope > 0:
            return objective, None
        step = math.copysign(_STEP_LIMIT, slope)
        # Where the likelihood is not concave in log(shape), it is nearly quadratic in 1 / shape.
        if information <= 0 < information - slope:
            step = max(-math.log1p(-slope / (information - slope)), -_STEP_LIMIT)
        elif information > 0:
            step = min(max(slope / information, -_STEP_LIMIT), _STEP_LIMIT)
            drift = abs(slope) / math.sqrt(information)
            is_refined = is_precise and index < _PRECISE_ITERATION_LIMIT
            step_limit = min(tolerance, _PRECISE_STEP) if is_refined else tolerance
            if drift <= tolerance and abs(step) <= step_limit and sums.curvature < 0:
                error = 1 / math.sqrt(-sums.curvature)
                return objective, ShapeEstimate(standard_error=error, estimated_drift=drift)
        if sums.excess_total > 0:
            moment_step = math.log(sums.mean_total / sums.excess_total / shape)
            # One outlying mean makes the moment estimate 1, which is also the initial shape.
            if moment_step * slope > 0 and abs(moment_step) > _MINIMUM_MOMENT_STEP:
                step = min(max(moment_step, -20.0), 20.0)
        lower, upper = (shape, upper) if slope > 0 else (lower, shape)
        shape *= math.exp(step)
        shape = min(shape if lower < shape < upper else math.sqrt(lower * upper), limit)
    raise create_parameter_refusal(objective.family)


def create_parameter_refusal(family: Family) -> RefusalError:
    name = str(family.parameter_name)
    message = (
        f"The {name} did not converge, and was last {family.parameter:.6g}. Give the {name} as a"
        " number."
    )
    return RefusalError("not_converged", message, [name])
