"""Pooled sums at one estimate, and their exact change under a shift of all predictors."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fewround.model.matrices import unpack_triangle
from fewround.passes.newton.row_extremes import RowExtremes, RowExtremesRequest
from fewround.passes.newton.sums import Query, QueryResult
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.steps import get_variance_power, solve_shift
from fewround.protocol.aggregate import FloatArray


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
    is_sampled: bool = False  # True if they are estimates, which give no certificate
    is_precise: bool = False  # see `Query`
    is_merged: bool = False  # True if they include segments
    row_extremes: tuple[RowExtremesRequest, RowExtremes] | None = None


@dataclass(frozen=True, slots=True)
class Score:
    """The exact gradient at the end of an iteration's last step, without the other sums."""

    gradient: FloatArray


def convert_sums(query: Query, result: QueryResult) -> RoundSums | None:
    """Return None if a sum overflows at the estimate of `query`."""
    if result.overflow_count:
        return None
    matrices = [unpack_triangle(triangle) for triangle in result.hessians]
    scalars = result.deviance, result.pearson, result.deviance
    flags = query.rows == "sample", query.is_precise, result.segment_count > 0
    return RoundSums(query.estimate, result.gradient, matrices[0], matrices[-1], *scalars, *flags)


def add_sums(first: RoundSums | None, second: RoundSums | None) -> RoundSums | None:
    """Return the sums of disjoint rows at one estimate, or None if one part overflows."""
    if first is None or second is None:
        return None
    names = ("gradient", "hessian", "expected_hessian", "deviance", "pearson", "magnitude")
    sums = {name: getattr(first, name) + getattr(second, name) for name in names}
    return replace(first, is_merged=first.is_merged or second.is_merged, **sums)


def compute_deviance_change(upper: float, lower: float, power: float, shift: float) -> float:
    """Return the change of the deviance when every predictor moves by `shift`.

    `upper` is Σ w y μ^(1 - power) and `lower` is Σ w μ^(2 - power), before the shift.
    """

    def integrate(rate: float) -> float:
        return math.expm1(rate * shift) / rate if rate else shift

    return 2 * (lower * integrate(2 - power) - upper * integrate(1 - power))


def correct_intercept(objective: Objective, sums: RoundSums | None) -> RoundSums | None:
    """Return the exact sums after the best shift of all predictors, without another pass.

    For a power variance, every sum is a combination of terms that the shift multiplies by a
    constant. The sums of another family, or of a model without such a shift, stay as they are.
    """
    if sums is None or not objective.has_free_constant:
        return sums
    power, constant = get_variance_power(objective.family), objective.bounds.constant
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
        is_precise=sums.is_precise,
        is_merged=sums.is_merged,
    )
