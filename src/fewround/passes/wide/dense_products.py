"""The pass of a wide fit's recomputation, which shares no kernel with the fit."""

from dataclasses import dataclass

import numpy as np

from fewround.model.design.design import EncodedBatch
from fewround.passes.contract import DesignRequest
from fewround.passes.inference.dense_sums import CHUNK_ROW_COUNT, evaluate_chunk
from fewround.protocol.aggregate import FloatArray

_CHUNK_ROW_COUNT = 8 * CHUNK_ROW_COUNT  # each chunk builds the table of each wide term


@dataclass(slots=True)
class DenseProducts:
    products: FloatArray  # the last entry of each row is of the cells without a parameter
    observation_count: int = 0
    deviance: float = 0.0
    pearson: float = 0.0


class DenseProductsRequest(DesignRequest[DenseProducts], frozen=True):
    """The score at `estimate`, or the information there times each row of `directions`."""

    estimate: FloatArray
    directions: FloatArray | None = None
    is_expected: bool = False  # the information is otherwise the observed one

    @property
    def uses_column_cache(self) -> bool:
        return self.directions is not None  # the score must come from the files

    def create_result(self) -> DenseProducts:
        count = 1 if self.directions is None else len(self.directions)
        return DenseProducts(np.zeros((count, len(self.estimate) + 1)))

    def add_batch(self, result: DenseProducts, batch: EncodedBatch) -> None:
        for start in range(0, batch.row_count, _CHUNK_ROW_COUNT):
            rows = slice(start, min(start + _CHUNK_ROW_COUNT, batch.row_count))
            entries, weights, terms = evaluate_chunk(self.design, self.estimate, batch, rows)
            scores, observed, expected, deviance, pearson = terms
            result.observation_count += int(np.count_nonzero(weights))
            result.deviance += weights @ deviance
            result.pearson += weights @ pearson
            for index, product in enumerate(result.products):
                addends = scores
                if self.directions is not None:
                    padded = np.append(self.directions[index], 0.0)
                    changes = sum(padded.take(key) * value for key, value in entries)
                    addends = (expected if self.is_expected else observed) * changes
                addends = addends * weights
                for columns, value in entries:
                    if np.ndim(columns):
                        product += np.bincount(columns, addends * value, len(product))
                    else:
                        product[columns] += np.sum(addends * value)
