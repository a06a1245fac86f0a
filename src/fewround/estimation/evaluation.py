"""A round: the sums over all rows at one estimate."""

import math
from collections.abc import Generator, Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from fewround.estimation.matrices import get_triangle_shape, pack_triangle, unpack_triangle
from fewround.estimation.passes import DesignRequest, replace_overflow
from fewround.estimation.problem import Problem
from fewround.estimation.sampling import discard_sample
from fewround.estimation.steps import get_variance_power, solve_shift
from fewround.kernels.sums import compute_sums
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.exchange import Exchange
from fewround.protocol.rows import RowSource


@dataclass(frozen=True, slots=True)
class Evaluation:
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
class NullEvaluation:
    """Pooled sums of the model with the offset and an intercept alone."""

    intercept: float
    gradient: float
    hessian: float
    deviance: float


class RoundRequest(DesignRequest, frozen=True):
    estimate: FloatArray
    null_intercept: float | None  # None omits the null model, which is a sixth of a pass

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        size = len(self.estimate)
        matrix_count = 1 if get_family(self.design.specification).is_canonical else 2
        return {
            "gradient": (size,),
            "hessians": (matrix_count, *get_triangle_shape(size)),  # observed, then expected
            "statistics": (2,),
            "null": (3,),
            "overflow_count": (1,),
        }

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        discard_sample(source)
        family = get_family(self.design.specification)
        result = compute_sums(
            self.design,
            family,
            self.estimate,
            batches,
            row_count=source.row_count,
            with_expected=not family.is_canonical,
            null_intercept=self.null_intercept,
        )
        matrices = [m for m in (result.hessian, result.expected_hessian) if m is not None]
        sums = {
            "gradient": result.gradient,
            "hessians": np.array([pack_triangle(matrix) for matrix in matrices]),
            "statistics": np.array([result.deviance, result.pearson]),
        }
        null = np.array(result.null or (0.0, 0.0, 0.0))
        return Aggregate(sums=replace_overflow(sums) | {"null": null})


def evaluate_estimate(
    problem: Problem, estimate: FloatArray, null_intercept: float | None
) -> Generator[Exchange, Aggregate, tuple[Evaluation | None, NullEvaluation | None]]:
    """Run one round. The evaluation is None if a sum overflows at `estimate`."""
    request = RoundRequest(problem.design, estimate, null_intercept)
    details = {"estimate": (problem.transform @ estimate).tolist()}
    sums = (yield Exchange("round", request, details=details)).sums
    null = None
    if null_intercept is not None:
        null = NullEvaluation(null_intercept, *sums["null"].tolist())
    if sums["overflow_count"][0]:
        return None, null
    matrices = [unpack_triangle(triangle) for triangle in sums["hessians"]]
    deviance, pearson = sums["statistics"].tolist()
    evaluation = Evaluation(
        estimate, sums["gradient"], matrices[0], matrices[-1], deviance, pearson, deviance
    )
    return evaluation, null


def compute_deviance_change(upper: float, lower: float, power: float, shift: float) -> float:
    """Return the change of the deviance when every predictor moves by `shift`.

    `upper` is Σ w y μ^(1 - power) and `lower` is Σ w μ^(2 - power), before the shift.
    """

    def integrate(rate: float) -> float:
        return math.expm1(rate * shift) / rate if rate else shift

    return 2 * (lower * integrate(2 - power) - upper * integrate(1 - power))


def correct_intercept(problem: Problem, sums: Evaluation) -> Evaluation:
    """Return the exact sums after the best shift of all predictors, without another pass.

    For a power variance, every sum is a combination of terms that the shift multiplies by a
    constant. Other families are returned unchanged.
    """
    power, constant = get_variance_power(problem.family), problem.geometry.constant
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
    return Evaluation(
        sums.estimate + shift * constant,
        sums.gradient + uppers * upper_change - lowers * lower_change,
        (sums.hessian - lower_hessian) * (1 + upper_change) + lower_hessian * (1 + lower_change),
        sums.expected_hessian * (1 + lower_change),
        sums.deviance + compute_deviance_change(upper, lower, power, shift),
        sums.pearson + pearson_change,
        sums.magnitude + (upper + lower) * abs(shift) * math.exp(2 * abs(shift)),
    )
