"""The cross products of the sample."""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.columns.row_loops import find_true_indices
from fewround.kernels.selection import select_rows
from fewround.model.families.families import Family, get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import (
    compute_column_sums,
    compute_cross_products,
    count_response_classes,
    find_response_classes,
)
from fewround.passes.pilot.sampling import (
    Sample,
    SampleRequest,
    Sampling,
    Subsample,
)
from fewround.protocol.aggregate import FloatArray, Range

# exp(offset - offset_center) is formed only within this range, where its products are finite.
OFFSET_LIMIT = 200.0


@dataclass(slots=True)
class SummaryResult:
    """See `programs.newton.summary.Summary`. Matrices are packed triangles."""

    gram: FloatArray
    response_sums: FloatArray
    offset_sums: FloatArray
    interval_sums: FloatArray
    class_grams: FloatArray
    class_counts: FloatArray
    row_count: int = 0  # of `Sample`
    weight_total: float = 0.0
    response_total: float = 0.0
    offset_total: float = 0.0
    prior_weight_total: float = 0.0
    offsets: Range = field(default_factory=Range)  # of the sample, with a log link


class SummaryRequest(SampleRequest[SummaryResult], frozen=True):
    sampling: Sampling
    offset_center: float = 0.0

    @property
    def is_warming(self) -> bool:
        return True

    def create_result(self) -> SummaryResult:
        size = len(self.design.parameter_names)
        class_count = count_response_classes(get_family(self.design.specification))
        grams, vectors = np.zeros((1 + class_count, *get_triangle_shape(size))), np.zeros((3, size))
        return SummaryResult(
            grams[0], vectors[0], vectors[1], vectors[2], grams[1:], np.zeros(class_count)
        )

    def add_sample(
        self, result: SummaryResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        family = get_family(self.design.specification)
        result.row_count = sample.row_count
        for subsample in filter(None, sample.subsamples):
            check_interrupt()
            self._add_responses(result, family, subsample)
            self._add_classes(result, family, subsample)

    def _add_responses(self, result: SummaryResult, family: Family, subsample: Subsample) -> None:
        batch = subsample.batch
        response = get_float_values(batch.response)
        offset = None if batch.offset is None else get_float_values(batch.offset)
        base, weights = (
            np.ones(batch.row_count) if column is None else get_float_values(column)
            for column in (batch.exposure, batch.weights)
        )
        if not base.all():
            weights, base = weights * (base > 0), np.where(base > 0, base, 1.0)
        result.prior_weight_total += weights.sum()
        if family.link == "log":
            if offset is not None:
                result.offsets.extend(offset.min(), offset.max())
                offset = np.clip(offset - self.offset_center, -OFFSET_LIMIT, OFFSET_LIMIT)
                base = base * np.exp(offset)
            response, weights, offset = response / base, weights * base, None
        elif batch.exposure is not None:
            offset = np.log(base) + (0.0 if offset is None else offset)
        sums = compute_cross_products(self.design, batch, weights, response)
        result.gram += pack_triangle(sums.hessian)
        result.response_sums += sums.gradient
        result.interval_sums += compute_column_sums(
            self.design, batch, weights * (subsample.intervals - 1)
        )
        result.weight_total += weights.sum()
        result.response_total += float(weights @ response)
        if offset is not None:
            result.offset_sums += compute_column_sums(self.design, batch, weights * offset)
            result.offset_total += float(weights @ offset)

    def _add_classes(self, result: SummaryResult, family: Family, subsample: Subsample) -> None:
        for index, is_in_class in enumerate(find_response_classes(family, subsample.batch)):
            indices = find_true_indices(is_in_class)
            rows, weights = select_rows(subsample.batch, indices), subsample.intervals[indices]
            sums = compute_cross_products(self.design, rows, weights, weights, len(is_in_class))
            result.class_grams[index] += pack_triangle(sums.hessian)
            result.class_counts[index] += weights.sum()
