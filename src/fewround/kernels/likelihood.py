"""The part of the log-likelihood that does not depend on the estimate."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from fewround.columns.operations import (
    can_be_zero,
    find_nonzero_rows,
    get_float_values,
    select_rows,
)
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column


def compute_saturated_log_likelihood(
    family: Family, dispersion: float, batches: Iterable[EncodedBatch]
) -> float:
    """Return the log-likelihood of the model whose means equal the responses."""
    return sum(sum_saturated_terms(family, dispersion, batch) for batch in batches)


def sum_saturated_terms(
    family: Family, dispersion: float, batch: EncodedBatch, row_counts: FloatArray | None = None
) -> float:
    """Each row counts once, or as many times as `row_counts` says."""
    # A response at a boundary has probability 1 in the saturated model, and most rows are at zero.
    rows = find_nonzero_rows(batch.response) if family.lower_boundary == 0 else None
    if row_counts is not None and rows is not None:
        row_counts = row_counts[rows]

    def read_rows(column: Column) -> FloatArray:
        return get_float_values(column if rows is None else select_rows(column, rows))

    dictionary, has_zero_exposure = batch.response.dictionary, can_be_zero(batch.exposure)
    if dictionary is not None and batch.weights is None and not has_zero_exposure:
        indices = batch.response.values if rows is None else batch.response.values.take(rows)
        counts = np.bincount(indices, row_counts, len(dictionary))
        response = dictionary[counts > 0].astype(np.float64)
        terms = family.saturated_function(response, 1.0, dispersion, family.parameter)
        return float(counts[counts > 0] @ terms)
    response = read_rows(batch.response)
    is_counted = np.ones(len(response), np.bool_)
    if batch.exposure is not None and has_zero_exposure:
        is_counted &= read_rows(batch.exposure) > 0
    weights: Any = 1.0
    if batch.weights is not None:
        weights = read_rows(batch.weights)
        is_counted &= weights > 0
        weights = weights[is_counted]
    terms = family.saturated_function(response[is_counted], weights, dispersion, family.parameter)
    return float(terms.sum() if row_counts is None else row_counts[is_counted] @ terms)
