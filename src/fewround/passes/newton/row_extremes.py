"""The pass that measures what `PredictorBounds` only bounds: the extremes of the actual rows."""

from dataclasses import dataclass, field, replace

import numpy as np

from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import EncodedBatch
from fewround.passes.contract import DesignRequest
from fewround.protocol.aggregate import FloatArray, Range


@dataclass(slots=True)
class RowExtremes:
    predictors: Range = field(default_factory=Range)  # without offset and exposure
    squared_norms: Range = field(default_factory=Range)  # of a row times `inverse_root`


class RowExtremesRequest(DesignRequest[RowExtremes], frozen=True):
    estimate: FloatArray
    inverse_root: FloatArray

    def create_result(self) -> RowExtremes:
        return RowExtremes()

    def add_batch(self, result: RowExtremes, batch: EncodedBatch) -> None:
        batch = replace(batch, exposure=None, offset=None)
        predictors = compute_predictor(self.design, self.estimate, batch)
        result.predictors.extend(predictors.min(), predictors.max())
        squares = np.zeros(batch.row_count)
        for column in self.inverse_root.T:
            squares += compute_predictor(self.design, np.ascontiguousarray(column), batch) ** 2
        result.squared_norms.extend(squares.min(), squares.max())
