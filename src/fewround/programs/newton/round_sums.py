"""A round: the sums over all rows at one estimate."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.model.matrices import unpack_triangle
from fewround.passes.newton.round import RoundRequest, RoundResult
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.steps import get_variance_power, solve_shift
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ROUND_NAME, Steps, run_exchange


@dataclass(frozen=True, slots=True)
class RoundSums:
    """Pooled sums at `estimate`, in working parameters and at unit dispersion."""

    estimate: FloatArray
    gradient: FloatArray
    hessian: FloatArray
    expected_hessian: FloatArray
    deviance: float
    pearson: float
    # The largest terms of which `deviance` and `pearson` are differences; it sets their precision.
    magnitude: float


@dataclass(frozen=True, slots=True)
class NullSums:
    """Pooled sums of the model with the offset and an intercept alone."""

    intercept: float
    gradient: float
    hessian: float
    deviance: float


def evaluate_estimate(
    context: FitContext, estimate: FloatArray, null_intercept: float | None
) -> Steps[tuple[RoundSums | None, NullSums | None]]:
    """Run one round. The evaluation is None if a sum overflows at `estimate`."""
    request = RoundRequest(context.design, estimate, null_intercept)
    details = {"estimate": (context.transform @ estimate).tolist()}
    sums = yield from run_exchange(ROUND_NAME, request, details=details)
    null = None
    if null_intercept is not None:
        null = NullSums(null_intercept, *sums.null_sums)
    return convert_round(estimate, sums), null


def convert_round(estimate: FloatArray, result: RoundResult) -> RoundSums | None:
    """Return None if a sum overflows at `estimate`."""
    if result.overflow_count:
        return None
    matrices = [unpack_triangle(triangle) for triangle in result.hessians]
    deviance, pearson = result.deviance, result.pearson
    return RoundSums(
        estimate, result.gradient, matrices[0], matrices[-1], deviance, pearson, deviance
    )


def compute_deviance_change(upper: float, lower: float, power: float, shift: float) -> float:
    """Return the change of the deviance when every predictor moves by `shift`.

    `upper` is Σ w y μ^(1 - power) and `lower` is Σ w μ^(2 - power), before the shift.
    """

    def integrate(rate: float) -> float:
        return math.expm1(rate * shift) / rate if rate else shift

    return 2 * (lower * integrate(2 - power) - upper * integrate(1 - power))


def correct_intercept(context: FitContext, sums: RoundSums) -> RoundSums:
    """Return the exact sums after the best shift of all predictors, without another pass.

    For a power variance, every sum is a combination of terms that the shift multiplies by a
    constant. Other families are returned unchanged.
    """
    power, constant = get_variance_power(context.family), context.bounds.constant
    lowers = sums.expected_hessian @ constant
    uppers = sums.gradient + lowers
    upper, lower = float(uppers @ constant), float(lowers @ constant)
    if power is None or not lower > 0:
        return sums
    newton_shift = (sums.gradient @ constant) / (constant @ sums.hessian @ constant)
    shift = float(np.clip(solve_shift(np.array(newton_shift), power - 1), -25.0, 25.0))
    square_change, upper_change, lower_change = (
        math.expm1((order - power) * shift) for order in range(3)
    )
    lower_hessian = (2 - power) * sums.expected_hessian
    pearson_change = (
        sums.pearson * square_change
        + 2 * upper * (square_change - upper_change)
        + lower * (lower_change - square_change)
    )
    return RoundSums(
        sums.estimate + shift * constant,
        sums.gradient + uppers * upper_change - lowers * lower_change,
        (sums.hessian - lower_hessian) * (1 + upper_change) + lower_hessian * (1 + lower_change),
        sums.expected_hessian * (1 + lower_change),
        sums.deviance + compute_deviance_change(upper, lower, power, shift),
        sums.pearson + pearson_change,
        sums.magnitude + (upper + lower) * abs(shift) * math.exp(2 * abs(shift)),
    )
