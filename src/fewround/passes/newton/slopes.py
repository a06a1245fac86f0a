"""The slope of the log-likelihood at several points of a line."""

from dataclasses import dataclass

import numpy as np

from fewround.kernels.sums import compute_gradient
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest
from fewround.protocol.aggregate import FloatArray

# The slope at a point whose sums overflow, which is beyond the minimum of the deviance.
_OVERFLOW_SLOPE = -1e290


@dataclass(slots=True)
class SlopesResult:
    slopes: FloatArray


class SlopesRequest(DesignRequest[SlopesResult], frozen=True):
    """The score times `step`, at `origin + length * step` for each of `lengths`."""

    origin: FloatArray
    step: FloatArray
    lengths: FloatArray

    def create_result(self) -> SlopesResult:
        return SlopesResult(np.zeros(len(self.lengths)))

    def add_batch(self, result: SlopesResult, batch: EncodedBatch) -> None:
        family = get_family(self.design.specification)
        for index, length in enumerate(self.lengths):
            estimate = self.origin + length * self.step
            slope = compute_gradient(self.design, family, estimate, [batch]) @ self.step
            result.slopes[index] += slope if abs(slope) < -_OVERFLOW_SLOPE else _OVERFLOW_SLOPE
