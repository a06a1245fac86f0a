"""Draws the sample and returns its cross products."""

from collections.abc import Iterator, Mapping

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.columns.row_loops import find_true_indices
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.selection import select_rows
from fewround.model.design import EncodedBatch
from fewround.model.families import Family, get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import (
    DesignRequest,
    compute_column_sums,
    compute_cross_products,
    count_informative_rows,
    count_observations,
    count_sides,
    find_sides,
)
from fewround.passes.sampling import (
    Sample,
    Sampling,
    Subsample,
    compute_minimum_interval,
    draw_sample,
)
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.rows import RowSource

# exp(offset - offset_center) is formed only within this range, where its products are finite.
OFFSET_LIMIT = 200.0


class SummaryRequest(DesignRequest, frozen=True):
    sampling: Sampling
    offset_center: float = 0.0

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        size = len(self.design.parameter_names)
        side_count = count_sides(get_family(self.design.specification))
        return {
            "exact": (3,),
            "gram": get_triangle_shape(size),
            "vectors": (3, size),
            "totals": (4,),
            "side_grams": (side_count, *get_triangle_shape(size)),
            "side_counts": (side_count,),
        }

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        family = get_family(self.design.specification)
        sums = {name: np.zeros(shape) for name, shape in self.get_sum_shapes().items()}

        def observe_batches() -> Iterator[EncodedBatch]:
            for batch in batches:
                sums["exact"][0] += count_informative_rows(batch)
                sums["exact"][1] += count_observations(batch)
                if not family.has_dispersion_parameter:
                    sums["exact"][2] += compute_saturated_log_likelihood(family, 1.0, [batch])
                yield batch

        sample = draw_sample(self.design, self.sampling, source, observe_batches())
        interval = compute_minimum_interval(self.design, self.sampling, source)
        exact = Aggregate(sums=sums, maxima={"minimum_interval": float(interval)})
        return merge_aggregates([exact, self.summarize_sample(sample, source)])

    def summarize_sample(self, sample: Sample, source: RowSource) -> Aggregate:
        family, parts = get_family(self.design.specification), []
        for leaf in filter(None, sample.leaves):
            source.check_interrupt()
            parts += [self._sum_responses(family, leaf), self._sum_sides(family, leaf)]
        return merge_aggregates(parts)

    def _sum_responses(self, family: Family, leaf: Subsample) -> Aggregate:
        batch = leaf.batch
        response = get_float_values(batch.response)
        offset = None if batch.offset is None else get_float_values(batch.offset)
        base, weights = (
            np.ones(batch.row_count) if column is None else get_float_values(column)
            for column in (batch.exposure, batch.weights)
        )
        if not base.all():
            weights, base = weights * (base > 0), np.where(base > 0, base, 1.0)
        prior_weight_total, maxima = weights.sum(), {}
        if family.link == "log":
            if offset is not None:
                maxima["offset"] = float(offset.max())
                offset = np.clip(offset - self.offset_center, -OFFSET_LIMIT, OFFSET_LIMIT)
                base = base * np.exp(offset)
            response, weights, offset = response / base, weights * base, None
        elif batch.exposure is not None:
            offset = np.log(base) + (0.0 if offset is None else offset)
        sums = compute_cross_products(self.design, batch, weights, response)
        interval_sums = compute_column_sums(self.design, batch, weights * (leaf.intervals - 1))
        vectors = np.array([sums.gradient, sums.gradient * 0.0, interval_sums])
        totals = [weights.sum(), weights @ response, 0.0, prior_weight_total]
        if offset is not None:
            vectors[1] = compute_column_sums(self.design, batch, weights * offset)
            totals[2] = weights @ offset
        return Aggregate(
            sums={
                "gram": pack_triangle(sums.hessian),
                "vectors": vectors,
                "totals": np.array(totals),
            },
            maxima=maxima,
        )

    def _sum_sides(self, family: Family, leaf: Subsample) -> Aggregate:
        grams, counts = [], []
        for is_on_side in find_sides(family, leaf.batch):
            indices = find_true_indices(is_on_side)
            rows, weights = select_rows(leaf.batch, indices), leaf.intervals[indices]
            sums = compute_cross_products(self.design, rows, weights, weights, len(is_on_side))
            grams.append(pack_triangle(sums.hessian))
            counts.append(weights.sum())
        return Aggregate(sums={"side_grams": np.array(grams), "side_counts": np.array(counts)})
