"""The derivatives of the negative binomial log-likelihood in its shape, at fixed means."""

from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import get_entries, get_float_values, index_column, select_rows
from fewround.columns.row_loops import find_true_indices
from fewround.kernels import selection
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.newton.sums import find_folds
from fewround.protocol.aggregate import FloatArray

_CHUNK_ROW_COUNT = 2**15  # keeps the temporary arrays in the CPU cache
_MAXIMUM_PREDICTOR, _MINIMUM_MEAN = 100.0, 1e-100


@dataclass(slots=True)
class ShapeSums:
    slope: float = 0.0  # in the shape
    curvature: float = 0.0
    saturated_log_likelihood: float = 0.0
    # The ratio of the next two fields is a moment estimate of the shape.
    mean_total: float = 0.0
    excess_total: float = 0.0  # Σ weight * ((response - mean)**2 - response) / mean


class ShapeRequest(DesignRequest[ShapeSums], frozen=True):
    """The sums at the shape of `design`."""

    estimate: FloatArray
    with_moments: bool
    folds: tuple[int, ...] | None = None  # selects their rows, as `SumsRequest` does

    def create_result(self) -> ShapeSums:
        return ShapeSums()

    def add_batch(self, result: ShapeSums, batch: EncodedBatch) -> None:
        from scipy.special import digamma, zeta

        if self.folds is not None:
            folds = find_folds(batch, self.design.specification.folds or 1)
            if not len(indices := find_true_indices(np.isin(folds, self.folds))):
                return
            batch = selection.select_rows(batch, indices)
        family = get_family(self.design.specification)
        shape, response = family.parameter, get_float_values(batch.response)
        result.saturated_log_likelihood += compute_saturated_log_likelihood(family, 1.0, [batch])
        predictors = compute_predictor(self.design, self.estimate, batch)
        weights = None if batch.weights is None else get_float_values(batch.weights)
        for start in range(0, batch.row_count, _CHUNK_ROW_COUNT):
            rows = slice(start, start + _CHUNK_ROW_COUNT)
            means = np.exp(np.minimum(predictors[rows], _MAXIMUM_PREDICTOR))
            reciprocals = 1 / (means + shape)
            slopes = (means - response[rows]) * reciprocals
            curvatures = (means / shape - slopes) * reciprocals
            slopes -= np.log1p(means / shape)
            if weights is not None:
                slopes, curvatures = slopes * weights[rows], curvatures * weights[rows]
            if self.with_moments:
                factors = np.ones(len(means)) if weights is None else weights[rows]
                excess = (response[rows] - means) ** 2 - response[rows]
                result.mean_total += float(factors @ means)
                result.excess_total += float(factors @ (excess / (means + _MINIMUM_MEAN)))
            result.slope += slopes.sum()
            result.curvature += curvatures.sum()
        # The gamma functions cancel at a response of zero, and counts have few other values.
        nonzero = find_true_indices(response > 0)
        if len(nonzero):
            column = index_column(select_rows(batch.response, nonzero))
            totals = np.bincount(column.values, None if weights is None else weights[nonzero])
            used = np.flatnonzero(totals)
            arguments = get_entries(column)[used].astype(np.float64) + shape
            result.slope += totals[used] @ (digamma(arguments) - digamma(shape))
            result.curvature += totals[used] @ (zeta(2, arguments) - zeta(2, shape))
