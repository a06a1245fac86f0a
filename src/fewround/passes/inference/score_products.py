"""The sums of a sandwich that need no buckets: products of scores, and reweighted information."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import xxhash

from fewround.columns.operations import get_values
from fewround.kernels.scores import compute_scores
from fewround.kernels.sums import SumsAccumulator
from fewround.model.design.design import EncodedBatch
from fewround.model.design.encoding import Encoder, limit_batch_rows
from fewround.model.families.families import FAMILIES_BY_NAME, get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.contract import DesignRequest
from fewround.passes.inference.clusters import HASH_BITS, ClusterRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column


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
        products = SumsAccumulator(
            self.design, FAMILIES_BY_NAME["gaussian"], zeros, row_count, is_precise=True
        )

        def add_batch(batch: EncodedBatch) -> None:
            scores = compute_scores(self.design, self.estimate, batch)
            weights = Column("float", np.square(scores, out=scores))
            products.add_batch(replace(batch, weights=weights, exposure=None, offset=None))

        yield add_batch
        result += pack_triangle(products.compute_sums().hessian)


class RandomInformationRequest(ClusterRequest[FloatArray], frozen=True):
    """The packed information, with the weights multiplied by 1, by u and by u².

    Each cluster, or each row if there is no cluster column, has its own u, uniform on 0 to 1.
    """

    estimate: FloatArray

    def create_result(self) -> FloatArray:
        return np.zeros((3, *get_triangle_shape(len(self.estimate))))

    @contextmanager
    def accumulate(self, result: FloatArray, row_count: int) -> Iterator[Callable[[Batch], None]]:
        design, encoder = self.design, Encoder(self.design, checks_values=False)
        family = get_family(design.specification)
        accumulators = [
            SumsAccumulator(design, family, self.estimate, row_count, is_precise=True)
            for _ in result
        ]

        def add_batch(batch: Batch) -> None:
            if not (rows := encoder.encode_valid_batch(batch)).row_count:
                return
            if design.specification.cluster is None:
                seed = xxhash.xxh3_64_intdigest(f"{batch.block_id} {batch.start}".encode())
                multipliers = np.random.default_rng(seed).random(rows.row_count)
            else:
                multipliers = self.hash_clusters(batch, 0) / 2**HASH_BITS
            weights = get_values(rows.weights) if rows.weights else 1.0
            for exponent, accumulator in enumerate(accumulators):
                column = Column("float", weights * multipliers**exponent)
                accumulator.add_batch(replace(rows, weights=column))

        yield limit_batch_rows(add_batch, encoder)
        result += [pack_triangle(item.compute_sums().hessian) for item in accumulators]
