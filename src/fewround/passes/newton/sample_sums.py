"""The score, the information and the deviance of the sample at each of a few estimates."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from fewround.kernels.sums import compute_sums
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import are_finite
from fewround.passes.pilot.sampling import Sample, SampleRequest
from fewround.protocol.aggregate import FloatArray


@dataclass(slots=True)
class SampleSumsResult:
    """Each array has an entry for each estimate."""

    gradients: FloatArray
    hessians: FloatArray  # packed triangles
    deviances: FloatArray
    overflow_counts: FloatArray  # where it is positive, the other entries are incomplete
    sample_row_count: int = 0


class SampleSumsRequest(SampleRequest[SampleSumsResult], frozen=True):
    estimates: FloatArray  # a row for each estimate
    reads_all_rows: ClassVar[bool] = False

    def create_result(self) -> SampleSumsResult:
        count, size = self.estimates.shape
        hessians = np.zeros((count, *get_triangle_shape(size)))
        return SampleSumsResult(np.zeros((count, size)), hessians, np.zeros(count), np.zeros(count))

    def add_sample(
        self, result: SampleSumsResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        family = get_family(self.design.specification)
        batches = [subsample.batch for subsample in sample.subsamples if subsample]
        result.sample_row_count = sum(batch.row_count for batch in batches)
        for index, estimate in enumerate(self.estimates):
            check_interrupt()
            sums = compute_sums(self.design, family, estimate, batches)
            if are_finite([sums.gradient, sums.hessian, np.array(sums.deviance)]):
                result.gradients[index], result.deviances[index] = sums.gradient, sums.deviance
                result.hessians[index] = pack_triangle(sums.hessian)
            else:
                result.overflow_counts[index] = 1
