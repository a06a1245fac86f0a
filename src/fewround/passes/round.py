"""A round: the sums over all rows at one estimate."""

from collections.abc import Iterator, Mapping

import numpy as np

from fewround.kernels.sums import compute_sums
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import DesignRequest, replace_overflow
from fewround.passes.sampling import discard_sample
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.rows import RowSource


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
