"""The score of all rows, with the Hessian of the sample."""

from collections.abc import Iterator, Mapping

from fewround.kernels.sums import compute_gradient, compute_sums
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.model.matrices import (
    get_triangle_shape,
    pack_triangle,
)
from fewround.passes.encoded_rows import DesignRequest, replace_overflow
from fewround.passes.sampling import Sampling, get_stored_sample
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.rows import RowSource


class ScoreRequest(DesignRequest, frozen=True):
    """A task that does not have the pilot's sample of its rows returns their exact Hessian."""

    sampling: Sampling
    estimate: FloatArray

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        size = len(self.estimate)
        return {"gradient": (size,), "hessian": get_triangle_shape(size), "overflow_count": (1,)}

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        model = (self.design, get_family(self.design.specification), self.estimate)
        sample = get_stored_sample(source, self.sampling)
        if sample is None:
            exact = compute_sums(*model, batches, row_count=source.row_count)
            gradient, hessian = exact.gradient, exact.hessian
        else:
            hessian = compute_sums(*model, [leaf.batch for leaf in sample.leaves if leaf]).hessian
            gradient = compute_gradient(*model, batches, row_count=source.row_count)
        sums = {"gradient": gradient, "hessian": pack_triangle(hessian)}
        return Aggregate(sums=replace_overflow(sums))
