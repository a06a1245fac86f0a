"""The part of the log-likelihood that does not depend on the estimate."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from fewround.kernels.columns import decode_column
from fewround.model.design import EncodedBatch
from fewround.model.families import Family


def compute_saturated_log_likelihood(
    family: Family, dispersion: float, batches: Iterable[EncodedBatch]
) -> float:
    """Return the log-likelihood of the model whose means equal the responses."""
    total = 0.0
    for batch in batches:
        response = decode_column(batch.response)
        # A response at a boundary has probability 1 in the saturated model.
        is_counted = np.ones(batch.row_count, np.bool_)
        for boundary in (family.lower_boundary, family.upper_boundary):
            if boundary is not None:
                is_counted &= response != boundary
        for column in (batch.exposure, batch.weights):
            if column is not None:
                is_counted &= decode_column(column) > 0
        weights: Any = 1.0
        if batch.weights is not None:
            weights = decode_column(batch.weights)[is_counted].astype(np.float64)
        values = response[is_counted].astype(np.float64)
        total += float(
            family.saturated_function(values, weights, dispersion, family.parameter).sum()
        )
    return total
