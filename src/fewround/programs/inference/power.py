"""The maximum likelihood power of a Tweedie model, alternating with rounds at a fixed power.

The search is in the logit of power - 1, at fixed means and at the best dispersion of each power.
The density has no closed form, so the derivatives are central differences (journal/power.md).
"""

import math
from dataclasses import replace

from scipy.special import expit, logit

from fewround.errors import RefusalError
from fewround.model.families.families import get_family
from fewround.passes.inference.power import PowerRequest, replace_power
from fewround.programs.inference.likelihood import profile_dispersion
from fewround.programs.newton.credibility_dispersion import add_saturated_likelihoods
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.rounds import Convergence, Doubts
from fewround.programs.newton.shape import alternate_with_rounds, create_parameter_refusal
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import ShapeEstimate

POWER_RANGE = (1.01, 1.99)
_STEP_COUNT_LIMIT, _STEP_LIMIT = 40, 1.0
# The spacing of the differences is about a standard error, which balances truncation and rounding.
_MINIMUM_SPACING, _MAXIMUM_SPACING = 1e-4, 1e-2
_ROUNDING = 1e-13  # of a log-likelihood
_ROUGH_STEP = 0.2  # at the means of a pilot, a shorter step is the last


def estimate_power(
    objective: Objective, estimate: FloatArray, tolerance: float, doubts: Doubts
) -> Steps[tuple[Convergence, ShapeEstimate]]:
    """Iterate from `estimate` and the power of `objective`. The result's design has the power."""
    maximize = _PowerSearch(tolerance).maximize_likelihood
    convergence, result = yield from alternate_with_rounds(
        objective, estimate, tolerance, doubts, maximize
    )
    if result is not None:
        return convergence, result
    end, family, cause = POWER_RANGE[0], "poisson", "counts or other multiples of one amount"
    if convergence.objective.family.parameter > 1.5:
        end, family, cause = POWER_RANGE[1], "gamma", "responses without zeros"
    message = (
        f"The likelihood still rises at the power {end}, as it does for {cause}. Use the {family}"
        " family, or give the power as a number."
    )
    raise RefusalError("not_converged", message, ["power"])


def approximate_power(objective: Objective, estimate: FloatArray) -> Steps[Objective]:
    """Return `objective` with a rough power, from the means of a pilot's `estimate`."""
    return (yield from _PowerSearch(1.0).maximize_likelihood(objective, estimate, 0))[0]


class _PowerSearch:
    def __init__(self, tolerance: float) -> None:
        self._tolerance, self._spacing = tolerance, _MAXIMUM_SPACING

    def maximize_likelihood(
        self, objective: Objective, estimate: FloatArray, alternation_index: int
    ) -> Steps[tuple[Objective, ShapeEstimate | None]]:
        """Take Newton steps at fixed means. None means that the power is at a limit, or rough."""
        power, result = objective.family.parameter, None
        lower, upper = -math.inf, math.inf  # the slope is positive at `lower`, negative at `upper`
        for _ in range(_STEP_COUNT_LIMIT):
            position = float(logit(power - 1))
            derivatives = yield from self._differentiate(objective, estimate, position)
            if derivatives is None and not alternation_index:  # the rounds replace a distant start
                break
            if derivatives is None:
                raise create_parameter_refusal(_replace_power(objective, power).family)
            slope, information, slope_error = derivatives
            step = math.copysign(_STEP_LIMIT, slope)
            if information > 0:
                step, error = (
                    min(max(slope / information, -_STEP_LIMIT), _STEP_LIMIT),
                    information**-0.5,
                )
                self._spacing = min(max(error, _MINIMUM_SPACING), _MAXIMUM_SPACING)
                if abs(slope) <= max(self._tolerance / error, slope_error):
                    standard_error = error * (power - 1) * (2 - power)
                    result = ShapeEstimate(
                        standard_error=standard_error, estimated_drift=abs(slope) * error
                    )
                    break
            if power == POWER_RANGE[slope > 0]:
                break
            lower, upper = (position, upper) if slope > 0 else (lower, position)
            position = position + step if lower < position + step < upper else (lower + upper) / 2
            power = min(max(1 + float(expit(position)), POWER_RANGE[0]), POWER_RANGE[1])
            if not alternation_index and abs(step) < _ROUGH_STEP:
                break
        else:
            raise create_parameter_refusal(_replace_power(objective, power).family)
        if power != objective.design.specification.power:
            objective = yield from add_saturated_likelihoods(_replace_power(objective, power))
        return objective, result

    def _differentiate(
        self, objective: Objective, estimate: FloatArray, position: float
    ) -> Steps[tuple[float, float, float] | None]:
        """Return the slope, the information and the slope's error, or None without a likelihood."""
        values, error, spacing = [], 0.0, self._spacing
        powers = tuple(1 + float(expit(position + offset)) for offset in (-spacing, 0, spacing))
        sums = yield from run_exchange("power", PowerRequest(objective.design, estimate, powers))
        if sums.overflow_count:
            return None
        for power, deviance in zip(powers, sums.deviances.tolist(), strict=True):
            figures = yield from profile_dispersion(_replace_power(objective, power), deviance)
            if (value := figures.log_likelihood) is None:
                return None
            values.append(value)
            error = max(error, (figures.log_likelihood_error or 0.0) + _ROUNDING * abs(value))
        left, middle, right = values
        return (
            (right - left) / (2 * spacing),
            (2 * middle - left - right) / spacing**2,
            error / spacing,
        )


def _replace_power(objective: Objective, power: float) -> Objective:
    design = replace_power(objective.design, power)
    return replace(objective, design=design, family=get_family(design.specification))
