"""A round: the sums over all rows at one estimate."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.kernels.sums import SumsAccumulator
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import are_finite
from fewround.protocol.aggregate import FloatArray


@dataclass(slots=True)
class RoundResult:
    gradient: FloatArray
    hessians: FloatArray  # packed triangles: the observed information, then any other expected one
    deviance: float = 0.0
    pearson: float = 0.0
    overflow_count: int = 0  # if it is positive, the fields above are incomplete
    null_sums: tuple[float, float, float] = (0.0, 0.0, 0.0)  # gradient, Hessian and deviance


class RoundRequest(DesignRequest[RoundResult], frozen=True):
    estimate: FloatArray
    null_intercept: float | None  # None omits the null model, which is a sixth of a pass

    def create_result(self) -> RoundResult:
        size = len(self.estimate)
        matrix_count = 1 if get_family(self.design.specification).is_canonical else 2
        return RoundResult(np.zeros(size), np.zeros((matrix_count, *get_triangle_shape(size))))

    @contextmanager
    def accumulate(
        self, result: RoundResult, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        family = get_family(self.design.specification)
        accumulator = SumsAccumulator(
            self.design,
            family,
            self.estimate,
            row_count,
            with_expected=not family.is_canonical,
            null_intercept=self.null_intercept,
        )
        yield accumulator.add_batch
        sums = accumulator.compute_sums()
        matrices = [m for m in (sums.hessian, sums.expected_hessian) if m is not None]
        hessians = np.array([pack_triangle(matrix) for matrix in matrices])
        if are_finite([sums.gradient, hessians, np.array([sums.deviance, sums.pearson])]):
            result.gradient, result.hessians = sums.gradient, hessians
            result.deviance, result.pearson = sums.deviance, sums.pearson
        else:
            result.overflow_count = 1
        result.null_sums = sums.null or result.null_sums
