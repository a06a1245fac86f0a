"""The part of the log-likelihood that depends on the dispersion."""

import math
from dataclasses import dataclass

from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.model.design import EncodedBatch
from fewround.model.families import get_family
from fewround.passes.contract import DesignRequest


@dataclass(slots=True)
class LikelihoodResult:
    saturated_log_likelihood: float = 0.0
    overflow_count: int = 0  # the batches whose sum is not finite


class LikelihoodRequest(DesignRequest[LikelihoodResult], frozen=True):
    dispersion: float

    def create_result(self) -> LikelihoodResult:
        return LikelihoodResult()

    def add_batch(self, result: LikelihoodResult, batch: EncodedBatch) -> None:
        family = get_family(self.design.specification)
        total = compute_saturated_log_likelihood(family, self.dispersion, [batch])
        if math.isfinite(total):
            result.saturated_log_likelihood += total
        else:
            result.overflow_count += 1
