"""The pass for the gradient of log|H + S| of a model with wide factors."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.kernels.level_sums import Levels
from fewround.model.design.design import EncodedBatch
from fewround.passes.newton.determinant_gradient import DeterminantGradient, VarianceWeighting
from fewround.passes.wide.level_sums import EffectsRequest
from fewround.protocol.aggregate import FloatArray

_CHUNK_ROW_COUNT = 1024


class WideDeterminantRequest(EffectsRequest[DeterminantGradient], frozen=True):
    """The gradient has the dense parameters, and then the effects of each factor's levels."""

    # Of those with the dense parameters. A level adds half its variance to the intercept's column.
    covariances: FloatArray
    # Of two factors: a row for each level. The product of two rows is twice their covariance.
    cross_roots: FloatArray | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        size = len(self.estimate)
        if self.covariances.shape != (size + sum(map(len, self.effects)), size):
            raise ValueError("`covariances` does not have a row for each parameter and level")

    def count_matrix_entries(self) -> int:
        return self.covariances.size + (0 if self.cross_roots is None else self.cross_roots.size)

    def create_result(self) -> DeterminantGradient:
        return DeterminantGradient(np.zeros(len(self.covariances)))

    @contextmanager
    def accumulate(
        self, result: DeterminantGradient, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        weighting = VarianceWeighting(self.get_dense_design(), self.covariances)

        def add_batch(batch: EncodedBatch) -> None:
            rows, levels, predictors = self.compute_predictors(weighting.design, batch)
            for indices in levels[1:]:
                indices += len(self.effects[0])
            with np.errstate(all="ignore"):
                if batch.exposure is not None:
                    predictors += np.log(get_float_values(batch.exposure))
                variances = self._compute_cross_variances(levels)
                result.add_sum(weighting.sum_rows(rows, predictors, levels, variances))

        yield add_batch

    def _compute_cross_variances(self, levels: list[Levels]) -> FloatArray | None:
        if self.cross_roots is None:
            return None
        variances = np.empty(len(levels[0]))
        for start in range(0, len(variances), _CHUNK_ROW_COUNT):
            rows = slice(start, start + _CHUNK_ROW_COUNT)
            first, second = (self.cross_roots.take(indices[rows], axis=0) for indices in levels)
            variances[rows] = np.einsum("ij,ij->i", first, second)
        return variances
