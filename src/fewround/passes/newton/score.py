"""The score of all rows, with the Hessian of the sample."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from fewround.kernels.sums import SumsAccumulator, compute_sums
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import are_finite
from fewround.passes.pilot.sampling import Sample, SampleRequest
from fewround.protocol.aggregate import FloatArray


@dataclass(slots=True)
class ScoreResult:
    gradient: FloatArray
    hessian: FloatArray  # a packed triangle
    overflow_count: int = 0  # if it is positive, the other fields are incomplete


class ScoreRequest(SampleRequest[ScoreResult], frozen=True):
    estimate: FloatArray
    reads_all_rows: ClassVar[bool] = True

    def create_result(self) -> ScoreResult:
        size = len(self.estimate)
        return ScoreResult(np.zeros(size), np.zeros(get_triangle_shape(size)))

    @contextmanager
    def accumulate_seeded(
        self, result: ScoreResult, row_count: int
    ) -> Iterator[Callable[[EncodedBatch, int], None]]:
        family = get_family(self.design.specification)
        sums = SumsAccumulator(self.design, family, self.estimate, row_count, with_hessian=False)
        yield lambda batch, _: sums.add_batch(batch)
        result.gradient = sums.compute_gradient()

    def add_sample(
        self, result: ScoreResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        family = get_family(self.design.specification)
        batches = [subsample.batch for subsample in sample.subsamples if subsample]
        hessian = compute_sums(self.design, family, self.estimate, batches).hessian
        if are_finite([result.gradient, hessian]):
            result.hessian = pack_triangle(hessian)
        else:
            result.gradient, result.overflow_count = np.zeros_like(self.estimate), 1
