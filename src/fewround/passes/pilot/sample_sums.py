"""The cross products of a sample, which give the anchor, the rank checks and the forecasts."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.kernels.selection import select_rows, slice_rows
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import Family, get_family
from fewround.model.matrices import (
    Decomposition,
    get_triangle_shape,
    pack_triangle,
    unpack_triangle,
)
from fewround.passes.encoded_rows import (
    compute_column_sums,
    compute_cross_products,
    count_response_classes,
    find_response_classes,
)
from fewround.passes.pilot.sampling import Subsample
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray, Range

# exp(offset - offset_center) is formed only within this range, where its products are finite.
OFFSET_LIMIT = 200.0


@dataclass
class SampleSums:
    """Weighted so that they estimate the sums over all rows.

    With a log link, a row's base is exposure * exp(offset - offset_center), its response is
    divided by the base and its weight is multiplied by it. With another link the base is 1.
    """

    packed_gram: FloatArray  # X'WX
    response_sums: FloatArray  # X'Wy
    offset_sums: FloatArray  # X'W(offset + log(exposure)); zero with a log link
    interval_sums: FloatArray  # X'W(k - 1), where a sampled row stands for k rows
    # Unweighted X'X and row count for each of `find_response_classes`; for Poisson, of the claims.
    packed_class_grams: FloatArray
    class_counts: FloatArray
    weight_total: float = 0.0
    response_total: float = 0.0
    offset_total: float = 0.0
    prior_weight_total: float = 0.0  # without the base
    # If it is positive, `class_grams[0]` may include rows that do not exist; see `segment_sample`.
    subtracted_event_count: int = 0
    removed_interval_total: float = 0.0  # of W(k - 1), whose noise an exact score has removed
    offsets: Range = field(default_factory=Range)  # of the sample, with a log link

    @cached_property
    def gram(self) -> FloatArray:
        return unpack_triangle(self.packed_gram)

    @cached_property
    def class_grams(self) -> tuple[FloatArray, ...]:
        return tuple(map(unpack_triangle, self.packed_class_grams))

    @property
    def event_gram(self) -> FloatArray:
        """The entry of `class_grams` for the class with fewer rows."""
        return self.class_grams[int(self.class_counts.argmin())]

    @cached_property
    def event_decomposition(self) -> Decomposition:
        """Of `event_gram`, which is roughly the information in units of standard errors."""
        return Decomposition(self.event_gram)

    def compute_mean(self, family: Family) -> float:
        """Return the weighted mean response per unit of base, strictly inside its domain."""
        mean = self.response_total / self.weight_total
        if family.link == "identity":
            return mean
        return float(np.clip(mean, 1e-300, family.maximum * (1 - 1e-15)))

    def compute_null_intercept(self, family: Family, offset_center: float) -> float:
        offset = self.offset_total / self.weight_total + offset_center
        return float(family.apply_link(self.compute_mean(family)) - offset)


def create_sample_sums(design: Design) -> SampleSums:
    size = len(design.parameter_names)
    class_count = count_response_classes(get_family(design.specification))
    grams, vectors = np.zeros((1 + class_count, *get_triangle_shape(size))), np.zeros((3, size))
    return SampleSums(
        grams[0], vectors[0], vectors[1], vectors[2], grams[1:], np.zeros(class_count)
    )


def compute_event_information(family: Family, mean: float, weight_per_event: float) -> float:
    """Return the information per row of the rarer class: about 1 for Poisson claims."""
    return float(family.evaluate_rows(mean, family.apply_link(mean))[2] * weight_per_event)


def sum_subsample(design: Design, subsample: Subsample | None, offset_center: float) -> SampleSums:
    result, family = create_sample_sums(design), get_family(design.specification)
    if subsample is None:
        return result
    batch, intervals = subsample.batch, subsample.intervals
    assert batch.weights is not None
    weights = get_float_values(batch.weights)
    offset = None if batch.offset is None else get_float_values(batch.offset)
    base = None if batch.exposure is None else get_float_values(batch.exposure)
    if base is not None and not base.all():
        weights, base = weights * (base > 0), np.where(base > 0, base, 1.0)
    prior_weights, result.prior_weight_total = weights, weights.sum()
    if family.link == "log":
        if offset is not None:
            result.offsets.extend(offset.min(), offset.max())
            weights = weights * np.exp(np.clip(offset - offset_center, -OFFSET_LIMIT, OFFSET_LIMIT))
        weights, offset = weights if base is None else weights * base, None
    elif base is not None:
        offset = np.log(base) + (0.0 if offset is None else offset)
    sums = compute_cross_products(design, batch, weights, np.abs(intervals) - 1)
    result.packed_gram, result.interval_sums = pack_triangle(sums.hessian), sums.gradient
    result.weight_total = weights.sum()
    if offset is not None:
        result.offset_sums = compute_column_sums(design, batch, weights * offset)
        result.offset_total = float(weights @ offset)
    for index, is_in_class in enumerate(find_response_classes(family, batch)):
        rows, counts, responses = _select_class(batch, intervals, prior_weights, is_in_class)
        responses = responses * get_float_values(rows.response)
        sums = compute_cross_products(design, rows, counts, responses / counts, batch.row_count)
        result.packed_class_grams[index] = pack_triangle(sums.hessian)
        result.class_counts[index] = counts.sum()
        if index == 0:  # every other row has a zero response or weight
            result.response_sums, result.response_total = sums.gradient, responses.sum()
            result.subtracted_event_count = int(np.count_nonzero(counts < 0))
    return result


def _select_class(
    batch: EncodedBatch, intervals: FloatArray, weights: FloatArray, is_in_class: NDArray[np.bool_]
) -> tuple[EncodedBatch, FloatArray, FloatArray]:
    """Return views if the class has only the last rows, as the events of a `Sampler` usually do."""
    start = batch.row_count - int(np.count_nonzero(is_in_class))
    if is_in_class[start:].all():
        return slice_rows(batch, start, batch.row_count), intervals[start:], weights[start:]
    indices = find_true_indices(is_in_class)
    rows = select_rows(batch, indices)
    return rows, gather_entries(intervals, indices), gather_entries(weights, indices)
