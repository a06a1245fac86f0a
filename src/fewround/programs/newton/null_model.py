"""The null deviance: the fit of an intercept and the offset, from sums that each round carries."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.errors import RefusalError
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.newton.round import RoundRequest
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.round_sums import NullSums, compute_deviance_change
from fewround.programs.newton.steps import get_variance_power, solve_shift
from fewround.protocol.exchange import Steps, run_exchange

_RELATIVE_ERROR = 1e-7
# Per unit of weight. Below it, all rows confirm a sample whose responses are at one boundary.
_NEGLIGIBLE_DEVIANCE = 1e-12
_EXCHANGE_LIMIT = 60


@dataclass(frozen=True, slots=True)
class NullFit:
    intercept: float
    deviance: float
    is_accurate: bool
    # The optimum is within these limits, because the score decreases in the intercept.
    lower_limit: float = -math.inf
    upper_limit: float = math.inf


def update_null_fit(context: FitContext, fit: NullFit, sums: NullSums) -> NullFit:
    """Return the fit after a step from `sums`, which were evaluated at `fit.intercept`."""
    if (
        not context.has_events
        and sums.deviance < _NEGLIGIBLE_DEVIANCE * context.summary.prior_weight_total
    ):
        return NullFit(sums.intercept, 0.0, is_accurate=True)  # the limit at an infinite intercept
    family, power = context.family, get_variance_power(context.family)
    lower_limit = sums.intercept if sums.gradient > 0 else fit.lower_limit
    upper_limit = sums.intercept if sums.gradient < 0 else fit.upper_limit
    shift = sums.gradient / max(sums.hessian, 1e-300)
    if power is not None:
        shift = float(solve_shift(np.array(shift), power - 1))
        lower = sums.hessian - (power - 1) * sums.gradient
        change = compute_deviance_change(lower + sums.gradient, lower, power, shift)
        error = 0.0 if abs(shift) < 5 else math.inf
    else:
        change = -sums.gradient * shift
        # The terms beyond the second order of the deviance, as |f'''| <= curvature_rate * f''.
        size = family.curvature_rate * abs(shift)
        error = -change * size if size < 0.5 else math.inf
        if size > 0.5:
            shift = math.copysign(min(math.log1p(size) + 0.5, 10.0), shift)
    intercept = sums.intercept + shift
    if not lower_limit <= intercept <= upper_limit:
        intercept = (lower_limit + upper_limit) / 2
    deviance = max(sums.deviance + change, 0.0)
    is_stationary = abs(shift) <= 1e-14 * (abs(intercept) + family.curvature_rate)
    is_accurate = is_stationary or error + 1e-13 * sums.deviance <= _RELATIVE_ERROR * deviance
    return NullFit(intercept, deviance, is_accurate, lower_limit, upper_limit)


def complete_null_fit(context: FitContext, fit: NullFit) -> Steps[NullFit]:
    """Continue a null fit that the rounds left inaccurate, reading no predictor column."""
    design = create_null_design(context.design)
    for _ in range(_EXCHANGE_LIMIT):
        if fit.is_accurate:
            return fit
        request = RoundRequest(design, np.array([fit.intercept]), fit.intercept)
        sums = (yield from run_exchange("null_model", request)).null_sums
        fit = update_null_fit(context, fit, NullSums(fit.intercept, *sums))
    raise RefusalError(
        "not_converged",
        f"The null model did not converge in {_EXCHANGE_LIMIT} steps. Check that the offset is on"
        " the scale of the linear predictor.",
    )
