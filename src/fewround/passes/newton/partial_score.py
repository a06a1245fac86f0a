"""An estimate of the score from two runs of adjacent rows in each batch, with the sample's Hessian.

A run needs no gathering, so it can be far denser than the sample. The rows that the sample keeps
whole, which are the claims and the rare levels, count exactly once whether or not a run has them.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from fewround.columns.row_loops import find_true_indices
from fewround.kernels.selection import select_rows, slice_rows
from fewround.kernels.sums import SumsAccumulator, compute_gradient, compute_sums
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.encoded_rows import are_finite
from fewround.passes.pilot.drawn_rows import SEGMENT_COUNT, draw_first_segment, list_segment_ranges
from fewround.passes.pilot.sampling import Sample, SampleRequest, Subsample
from fewround.protocol.aggregate import FloatArray

# The runs are half a batch apart, so that sorted rows make them differ.
RUN_DISTANCE = SEGMENT_COUNT // 2


@dataclass(slots=True)
class PartialScoreResult:
    gradients: FloatArray  # an unbiased estimate from each run
    hessian: FloatArray  # a packed triangle
    overflow_count: int = 0  # if it is positive, the other fields are incomplete


class PartialScoreRequest(SampleRequest[PartialScoreResult], frozen=True):
    estimate: FloatArray
    run_length: int  # in segments; at most `RUN_DISTANCE`
    reads_all_rows: ClassVar[bool] = True

    def create_result(self) -> PartialScoreResult:
        size = len(self.estimate)
        return PartialScoreResult(np.zeros((2, size)), np.zeros(get_triangle_shape(size)))

    @contextmanager
    def accumulate_seeded(
        self, result: PartialScoreResult, row_count: int
    ) -> Iterator[Callable[[EncodedBatch, int], None]]:
        family = get_family(self.design.specification)
        runs = {
            start: SumsAccumulator(
                self.design, family, self.estimate, row_count, with_hessian=False
            )
            for start in (0, RUN_DISTANCE)
        }

        def add_batch(batch: EncodedBatch, seed: int) -> None:
            first = draw_first_segment(seed)
            for start, sums in runs.items():
                ranges = list_segment_ranges(batch.row_count, first, start, start + self.run_length)
                for start_row, stop_row in ranges:
                    sums.add_batch(slice_rows(batch, start_row, stop_row - start_row))

        yield add_batch
        for gradient, sums in zip(result.gradients, runs.values(), strict=True):
            gradient += SEGMENT_COUNT / self.run_length * sums.compute_gradient()

    def add_sample(
        self, result: PartialScoreResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        family, subsamples = (
            get_family(self.design.specification),
            list(filter(None, sample.subsamples)),
        )
        for subsample in subsamples:
            self._add_whole_rows(result.gradients, subsample)
        batches = [subsample.batch for subsample in subsamples]
        hessian = compute_sums(self.design, family, self.estimate, batches).hessian
        if are_finite([result.gradients, hessian]):
            result.hessian = pack_triangle(hessian)
        else:
            result.gradients, result.overflow_count = np.zeros_like(result.gradients), 1

    def _add_whole_rows(self, gradients: FloatArray, subsample: Subsample) -> None:
        """Replace each run's estimate for the rows that the sample keeps whole by their score."""
        family = get_family(self.design.specification)

        def sum_rows(batch: EncodedBatch) -> FloatArray:
            batches = [batch] if batch.row_count else []
            return compute_gradient(self.design, family, self.estimate, iter(batches), row_count)

        indices, row_count = find_true_indices(subsample.intervals == 1), subsample.batch.row_count
        rows, segments = select_rows(subsample.batch, indices), subsample.segments[indices]
        gradients += sum_rows(rows)
        for gradient, start in zip(gradients, (0, RUN_DISTANCE), strict=True):
            indices = find_true_indices(segments - np.uint8(start) < self.run_length)
            gradient -= SEGMENT_COUNT / self.run_length * sum_rows(select_rows(rows, indices))
