"""The step of a round whose penalty has estimated strengths, of credibility or of smooth terms."""

import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from fewround.model.design.penalty import Penalty
from fewround.programs.newton.bordered_information import BorderedInformation
from fewround.programs.newton.marginal_likelihood import MarginalLikelihood
from fewround.programs.newton.penalized_step import PenalizedStep, solve_penalized_step
from fewround.programs.newton.quadratic_model import QuadraticModel
from fewround.protocol.aggregate import FloatArray

# Of a log strength between rounds. A standard error changes by at most half as much.
_STATIONARY_LOG_CHANGE = 2e-3
# A smooth term has few degrees of freedom, so it moves by a small share of a standard error.
_STATIONARY_SMOOTH_LOG_CHANGE = 2e-2
# The active coordinates and the dispersion depend on the strengths, and the reverse.
_ALTERNATION_LIMIT = 20
_FIRST_LOG_CHANGE_LIMIT = 16.0  # after a reversal; a number's unit can put a strength anywhere
# The limit doubles at these values of `limited_round_count`. They are finite, so cycles still end.
_LIMIT_GROWTH_COUNTS = range(48, 72, 4)
_MAXIMUM_GROWN_LIMIT = 1.0
_LOG_DISPERSION_TOLERANCE, _GLOBAL_LOG_DISPERSION_CHANGE = 1e-3, 0.05


def solve_with_strengths(
    penalty: Penalty,
    model: QuadraticModel,
    get_dispersion: Callable[[PenalizedStep], float],
    determinant_gradient: FloatArray | None,
    is_exact: bool,
) -> PenalizedStep | None:
    """Return the step with estimated strengths. `penalty` has those of the last round.

    If `model` `is_exact`, as for a Gaussian response, no later round searches again.
    """
    if not penalty.has_estimated_strength:
        return solve_penalized_step(penalty, model)
    information = None
    if not penalty.has_kink.any():
        information = BorderedInformation(penalty, model, ~penalty.has_kink)

    def solve_step(penalty: Penalty, start: FloatArray | None = None) -> PenalizedStep | None:
        is_quadratic = not penalty.has_kink.any()
        if information and is_quadratic and (inverse := information.invert(penalty.ridge_weights)):
            return PenalizedStep(penalty, model, model.find_minimum(penalty, inverse.solve))
        return solve_penalized_step(penalty, model, start)

    step = solve_step(penalty)
    dispersion, previous_residual, damping = 0.0, 0.0, 1.0
    searched_log = math.inf  # of the dispersion at the last search from several starts
    for index in range(_ALTERNATION_LIMIT):
        if step is None or not (target := get_dispersion(step)) > 0:
            break
        dispersion = dispersion or target
        residual = math.log(target / dispersion)
        # Lower strengths can raise the dispersion so steeply that plain alternation cycles.
        if residual * previous_residual < 0:
            damping *= previous_residual / (previous_residual - residual)
        dispersion, previous_residual = dispersion * math.exp(damping * residual), residual
        if information is None or not np.array_equal(information.is_active, step.is_active):
            information = BorderedInformation(penalty, model, step.is_active)
        likelihood = MarginalLikelihood(
            step, information, dispersion, penalty, determinant_gradient
        )
        # The dispersion decides which maximum is the highest, and the first may be far too large.
        is_moved = abs(math.log(dispersion) - searched_log) > _GLOBAL_LOG_DISPERSION_CHANGE
        is_global = index == 0 or (is_exact and is_moved)
        searched_log = math.log(dispersion) if is_global else searched_log
        if (strengths := likelihood.find_strengths(is_global)) is not None:
            step = solve_step(penalty.replace_strengths(strengths), step.point)
        elif abs(residual) < _LOG_DISPERSION_TOLERANCE:
            break
    return step


def record_strength_changes(previous: Penalty, penalty: Penalty) -> Penalty:
    """Halve the limit on the change of each strength that reverses, so that no cycle persists.

    Reversals under a stale Laplace term can bracket no maximum, so a limit can also grow again.
    """
    groups = []
    for old, new in zip(previous.groups, penalty.groups, strict=True):
        change = math.log(new.strength / old.strength)
        limit, limited_count = old.log_change_limit, old.limited_round_count
        if change * old.log_change < 0:
            limit = min(limit / 2, _FIRST_LOG_CHANGE_LIMIT)
        elif new.is_smooth and abs(change) > 0.99 * limit > 0:
            limited_count += 1
            if limited_count in _LIMIT_GROWTH_COUNTS and 2 * limit <= _MAXIMUM_GROWN_LIMIT:
                limit *= 2
        if new.is_smooth and limit < _STATIONARY_SMOOTH_LOG_CHANGE:  # reversals bracket the maximum
            limit = 0.0
        group = replace(new, log_change=change or old.log_change, log_change_limit=limit)
        groups.append(replace(group, limited_round_count=limited_count))
    return replace(penalty, groups=tuple(groups))


def detect_smooth_strength_change(previous: Penalty, penalty: Penalty) -> bool:
    """Return whether a smooth term's log strength has changed by over `_STATIONARY_LOG_CHANGE`."""
    return any(
        new.is_smooth and abs(math.log(new.strength / old.strength)) > _STATIONARY_LOG_CHANGE
        for old, new in zip(previous.groups, penalty.groups, strict=True)
    )


def are_strengths_stationary(previous: Penalty, step: PenalizedStep, weight_change: float) -> bool:
    """Return whether sums at the end of `step` would give its strengths again.

    They do if the last round has kept them, or if the step changes each row's log information
    by so little, `weight_change`, that even a strongly shrunk term does not notice.
    """
    for old, new in zip(previous.groups, step.penalty.groups, strict=True):
        limit = _STATIONARY_SMOOTH_LOG_CHANGE if new.is_smooth else _STATIONARY_LOG_CHANGE
        if abs(math.log(new.strength / old.strength)) > limit:
            credibility = max(float(step.degrees_of_freedom[new.indices].mean()), 1e-5)
            if weight_change > _STATIONARY_LOG_CHANGE * credibility:
                return False
    return True
