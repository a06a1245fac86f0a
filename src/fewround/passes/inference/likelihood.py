"""The sums that follow the last round: the likelihood by dispersion, and the fitted total."""

from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import get_float_values
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import EncodedBatch
from fewround.model.families.dispersion_grid import sum_on_grid
from fewround.model.families.families import Family, get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import find_response_classes
from fewround.protocol.aggregate import FloatArray

# An outlier's mean can overflow at the estimate; actual over expected is then zero to rounding.
MAXIMUM_MEAN = 1e250


@dataclass(slots=True)
class LikelihoodResult:
    saturated_log_likelihoods: FloatArray  # at each dispersion of the grid
    interpolation_errors: FloatArray
    overflow_count: int = 0  # the batches whose log-likelihoods are not all finite
    actual: float = 0.0  # Σ weight * response
    expected: float = 0.0  # Σ weight * mean


class LikelihoodRequest(DesignRequest[LikelihoodResult], frozen=True):
    grid_start: int  # the first index on the grid of `families.dispersion_grid`
    grid_length: int  # 0 omits the log-likelihoods
    estimate: FloatArray | None  # None omits the totals

    def create_result(self) -> LikelihoodResult:
        return LikelihoodResult(np.zeros(self.grid_length), np.zeros(self.grid_length))

    def add_batch(self, result: LikelihoodResult, batch: EncodedBatch) -> None:
        family, response = get_family(self.design.specification), get_float_values(batch.response)
        weights = None if batch.weights is None else get_float_values(batch.weights)
        if self.estimate is not None:
            means = family.compute_mean(compute_predictor(self.design, self.estimate, batch))
            means = np.minimum(means, MAXIMUM_MEAN)
            if weights is None:
                result.actual += float(response.sum())
                result.expected += float(means.sum())
            else:
                result.actual += float((weights * response).sum())
                result.expected += float((weights * means).sum())
        if self.grid_length:
            # A response at the lower boundary has probability 1 in the saturated model.
            is_counted = find_response_classes(family, batch)[0]
            if not is_counted.all():
                rows = np.flatnonzero(is_counted)
                response, weights = response[rows], None if weights is None else weights[rows]
            if len(response):
                self._add_likelihoods(result, family, response, weights)

    def _add_likelihoods(
        self,
        result: LikelihoodResult,
        family: Family,
        response: FloatArray,
        weights: FloatArray | None,
    ) -> None:
        indices = range(self.grid_start, self.grid_start + self.grid_length)
        sums, errors = sum_on_grid(family, response, weights, indices)
        if np.isfinite(sums + errors).all():
            result.saturated_log_likelihoods += sums
            result.interpolation_errors += errors
        else:
            result.overflow_count += 1
