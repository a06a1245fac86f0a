"""The outer products of the scores of rows, for robust errors."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from fewround.kernels.scores import compute_scores
from fewround.kernels.sums import SumsAccumulator
from fewround.model.design import EncodedBatch
from fewround.model.families import FAMILIES_BY_NAME
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.contract import DesignRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column


class ScoreProductsRequest(DesignRequest[FloatArray], frozen=True):
    """The packed triangle of Σ score² x x'."""

    estimate: FloatArray

    def create_result(self) -> FloatArray:
        return np.zeros(get_triangle_shape(len(self.estimate)))

    @contextmanager
    def accumulate(
        self, result: FloatArray, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        zeros = np.zeros_like(self.estimate)
        products = SumsAccumulator(self.design, FAMILIES_BY_NAME["gaussian"], zeros, row_count)

        def add_batch(batch: EncodedBatch) -> None:
            scores = compute_scores(self.design, self.estimate, batch)
            weights = Column("float", np.square(scores, out=scores))
            products.add_batch(replace(batch, weights=weights, exposure=None, offset=None))

        yield add_batch
        result += pack_triangle(products.compute_sums().hessian)
