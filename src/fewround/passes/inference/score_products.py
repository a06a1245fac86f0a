"""The sums of a sandwich that need no buckets: products of scores, and reweighted information."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

import numpy as np
import xxhash
from msgspec import structs

from fewround.columns.operations import get_values
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_constant, create_product
from fewround.kernels.fused.accumulator import SegmentAccumulator, can_sum_segment
from fewround.kernels.scores import compute_scores
from fewround.kernels.sums import SumsAccumulator, SumsOptions
from fewround.model.design.design import Design, EncodedBatch, Input
from fewround.model.design.encoding import Encoder, limit_batch_rows
from fewround.model.families.families import FAMILIES_BY_NAME, get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.contract import DesignRequest, SegmentSelection
from fewround.passes.inference.clusters import HASH_BITS, ClusterRequest
from fewround.passes.merged_rows import has_sparse_input, iterate_encoded_rows
from fewround.passes.segment_hints import create_design_hints
from fewround.passes.sparse_rows import (
    clear_sparse_columns,
    has_sparse_response,
    iterate_sparse_rows,
    list_role_names,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column
from fewround.segments.format import SPARSE_ROLES, SegmentHints


class ScoreProductsRequest(DesignRequest[FloatArray], frozen=True):
    """The packed triangle of Σ score² x x'."""

    estimate: FloatArray
    is_precise: bool = True  # False allows segments

    def create_result(self) -> FloatArray:
        return np.zeros(get_triangle_shape(len(self.estimate)))

    @contextmanager
    def accumulate(
        self, result: FloatArray, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        products = self._create_products(row_count)
        yield partial(self._add_products, products)
        result += pack_triangle(products.compute_sums().hessian)

    def get_segment_hints(self) -> SegmentHints | None:
        if self.is_precise or not _get_score_power(self.design):
            return super().get_segment_hints()
        return create_design_hints(self.design)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        segment, design = selection.segment, self.design
        if self.is_precise or not (_get_score_power(design) and can_sum_segment(design, segment)):
            return False
        return has_sparse_response(segment, design.roles) and not has_sparse_input(segment, design)

    def add_segments(
        self,
        result: FloatArray,
        selections: Sequence[SegmentSelection],
        check_interrupt: Callable[[], None],
    ) -> None:
        """Without a claim, a squared score is a Poisson mean, so the fused kernel sums those."""
        exponent, names = 2 * _get_score_power(self.design), Encoder(self.design).column_names
        arguments = FAMILIES_BY_NAME["poisson"], exponent * self.estimate, SumsOptions()
        zeros = SegmentAccumulator(_raise_roles(self.design, exponent), *arguments)
        added, subtracted = self._create_products(None), self._create_products(None)
        for selection in selections:
            zeros.add_segment(segment := selection.segment, selection.is_selected, check_interrupt)
            sparse_names = list_role_names(segment, names, *SPARSE_ROLES)
            for batch in iterate_sparse_rows(selection, sparse_names, names, check_interrupt):
                cleared = clear_sparse_columns(segment, batch)
                for products, item in ((added, batch), (subtracted, cleared)):
                    for _, rows, _ in iterate_encoded_rows(self.design, [(item, None)]):
                        self._add_products(products, rows)
        removed = subtracted.compute_sums().hessian
        total = zeros.compute_sums().hessian + added.compute_sums().hessian - removed
        if not (np.isfinite(total).all() and (removed.diagonal() <= total.diagonal()).all()):
            raise RefusalError("invalid_value", "The sparse rows dominate the sums.")
        result += pack_triangle(total)

    def _create_products(self, row_count: int | None) -> SumsAccumulator:
        family, zeros = FAMILIES_BY_NAME["gaussian"], np.zeros_like(self.estimate)
        return SumsAccumulator(self.design, family, zeros, row_count, is_precise=self.is_precise)

    def _add_products(self, products: SumsAccumulator, batch: EncodedBatch) -> None:
        scores = compute_scores(self.design, self.estimate, batch)
        weights = Column("float", np.square(scores, out=scores))
        products.add_batch(replace(batch, weights=weights, exposure=None, offset=None))


def _get_score_power(design: Design) -> float:
    """Return the power of the mean that is the score of a zero response, or 0 if there is none."""
    family = get_family(design.specification)
    return {"poisson": 1.0, "tweedie": 2.0 - family.parameter}.get(family.name, 0.0)


def _raise_roles(design: Design, exponent: float) -> Design:
    """Return a design without a response, with squared weights and the mean to `exponent`.

    The exposure joins the offset, since its power can underflow or exceed the predictor's limit.
    """
    roles, weights, offset = design.roles, None, None
    if roles.weights:
        weights = Input(roles.weights.name, create_product([roles.weights.expression] * 2))
    terms = [roles.offset.expression] if roles.offset else []
    terms += [Expression("log", (roles.exposure.expression,))] if roles.exposure else []
    if products := tuple(create_product([item, create_constant(exponent)]) for item in terms):
        offset = Input("offset", Expression("add", products) if products[1:] else products[0])
    replacements = {} if roles.weights == roles.exposure else {roles.weights: weights}
    multipliers = tuple(replacements.get(item) or item for item in roles.multipliers)
    roles = structs.replace(
        roles, response=None, exposure=None, offset=offset, weights=weights, multipliers=multipliers
    )
    return structs.replace(design, roles=roles)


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
