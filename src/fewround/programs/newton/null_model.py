"""The null deviance: the fit of an intercept and the offset, from sums that each round carries."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fewround.errors import RefusalError
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import compute_deviance_change
from fewround.programs.newton.steps import get_variance_power, solve_shift
from fewround.protocol.exchange import Steps, run_exchange

_RELATIVE_ERROR = 1e-7
# Per unit of weight. Below it, all rows confirm a sample whose responses are at one boundary.
_NEGLIGIBLE_DEVIANCE = 1e-12
_EXCHANGE_LIMIT = 60


@dataclass(frozen=True, slots=True)
class NullFit:
    intercept: float
    deviance: float = math.inf
    is_accurate: bool = False
    # The optimum is within these limits, because the score decreases in the intercept.
    lower_limit: float = -math.inf
    upper_limit: float = math.inf


def update_null_fit(objective: Objective, fit: NullFit, sums: Sequence[float]) -> NullFit:
    """Take a step from `sums`: the gradient, the Hessian and the deviance at `fit.intercept`."""
    gradient, hessian, initial_deviance = sums
    if (
        not objective.totals.has_events
        and initial_deviance < _NEGLIGIBLE_DEVIANCE * objective.totals.weight_total
    ):
        return NullFit(fit.intercept, 0.0, is_accurate=True)  # the limit at an infinite intercept
    family, power = objective.family, get_variance_power(objective.family)
    lower_limit = fit.intercept if gradient > 0 else fit.lower_limit
    upper_limit = fit.intercept if gradient < 0 else fit.upper_limit
    shift = gradient / max(hessian, 1e-300)
    if power is not None:
        shift = float(solve_shift(np.array(shift), power - 1))
        lower = hessian - (power - 1) * gradient
        change = compute_deviance_change(lower + gradient, lower, power, shift)
        error = 0.0 if abs(shift) < 5 else math.inf
    else:
        change = -gradient * shift
        # The terms beyond the second order of the deviance, as |f'''| <= curvature_rate * f''.
        size = family.curvature_rate * abs(shift)
        error = -change * size if size < 0.5 else math.inf
        if size > 0.5:
            shift = math.copysign(min(math.log1p(size) + 0.5, 10.0), shift)
    intercept = fit.intercept + shift
    if not lower_limit <= intercept <= upper_limit:
        intercept = (lower_limit + upper_limit) / 2
    deviance = max(initial_deviance + change, 0.0)
    is_stationary = abs(shift) <= 1e-14 * (abs(intercept) + family.curvature_rate)
    is_accurate = is_stationary or error + 1e-13 * initial_deviance <= _RELATIVE_ERROR * deviance
    return NullFit(intercept, deviance, is_accurate, lower_limit, upper_limit)


def complete_null_fit(objective: Objective, fit: NullFit) -> Steps[NullFit]:
    """Continue a null fit that the rounds left inaccurate, reading no predictor column."""
    design = create_null_design(objective.design)
    for _ in range(_EXCHANGE_LIMIT):
        if fit.is_accurate:
            return fit
        query = Query(np.array([fit.intercept]), null_intercept=fit.intercept)
        (sums,) = (
            yield from run_exchange("null_model", SumsRequest(design, None, (query,)))
        ).queries
        fit = update_null_fit(objective, fit, sums.null_sums)
    raise RefusalError(
        "not_converged",
        f"The null model did not converge in {_EXCHANGE_LIMIT} steps. Check that the offset is on"
        " the scale of the linear predictor.",
    )
