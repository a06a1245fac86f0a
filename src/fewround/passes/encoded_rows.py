"""Simple statistics of encoded rows, which several passes share."""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import can_be_zero, get_values
from fewround.kernels.sums import Sums, compute_gradient, compute_sums
from fewround.model.design.design import Design, EncodedBatch, Term
from fewround.model.families.families import FAMILIES_BY_NAME, Family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column


def create_null_design(design: Design) -> Design:
    """Return the design with an intercept alone, which reads no predictor column."""
    intercept = Term(
        name="Intercept", factor_indices=(), variable_index=None, parameter_indices=(0,)
    )
    return structs.replace(
        design, factors=(), variables=(), terms=(intercept,), parameter_names=("Intercept",)
    )


def find_informative_rows(batch: EncodedBatch) -> NDArray[np.bool_]:
    """Return which rows add to the sums: those without a zero exposure or weight."""
    is_informative = np.ones(batch.row_count, dtype=np.bool_)
    for column in (batch.exposure, batch.weights):
        if column is not None:
            is_informative &= get_values(column) != 0  # a sample can have negative weights
    return is_informative


def count_informative_rows(batch: EncodedBatch) -> int:
    if can_be_zero(batch.weights):
        return int(np.count_nonzero(find_informative_rows(batch)))
    if batch.exposure is not None and can_be_zero(batch.exposure):
        return int(np.count_nonzero(get_values(batch.exposure)))
    return batch.row_count


def sum_informative_weights(batch: EncodedBatch) -> float:
    """Return the total of the prior weights, per unit of which `alpha` is given."""
    if batch.weights is None:
        return count_informative_rows(batch)
    return float(
        get_values(batch.weights).sum(dtype=np.float64, where=find_informative_rows(batch))
    )


def count_response_classes(family: Family) -> int:
    return 1 if family.upper_boundary is None else 2


def find_response_classes(family: Family, batch: EncodedBatch) -> list[NDArray[np.bool_]]:
    """Return which rows are above the lower boundary and, if there is one, below the upper.

    Rows in the first class stop a coefficient from falling without limit, and rows in the second
    stop it from rising. Without a lower boundary, the first class has every informative row.
    """
    is_informative, response = find_informative_rows(batch), get_values(batch.response)
    lower, upper = family.lower_boundary, family.upper_boundary
    classes = [is_informative if lower is None else is_informative & (response > lower)]
    return classes if upper is None else [*classes, is_informative & (response < upper)]


def compute_cross_products(
    design: Design,
    batch: EncodedBatch,
    weights: FloatArray,
    response: FloatArray,
    row_count: int | None = None,
) -> Sums:
    """Return X'WX as `hessian` and X'Wy as `gradient`, for the given weights and response.

    `row_count` selects the pass plan. Reusing that of another pass saves planning one.
    """
    rows = replace(
        batch,
        response=Column("float", response),
        weights=Column("float", weights),
        exposure=None,
        offset=None,
    )
    estimate = np.zeros(len(design.parameter_names))
    batches, row_count = iter([rows] if rows.row_count else []), row_count or rows.row_count
    return compute_sums(
        design, FAMILIES_BY_NAME["gaussian"], estimate, batches, row_count=row_count
    )


def compute_column_sums(design: Design, batch: EncodedBatch, values: FloatArray) -> FloatArray:
    """Return X'`values`."""
    rows = replace(
        batch, response=Column("float", values), weights=None, exposure=None, offset=None
    )
    estimate = np.zeros(len(design.parameter_names))
    return compute_gradient(design, FAMILIES_BY_NAME["gaussian"], estimate, [rows])


def are_finite(arrays: Iterable[FloatArray]) -> bool:
    """Return whether `arrays` are small enough that a sum over all workers is finite."""
    return all(array.min() > -1e300 and array.max() < 1e300 for array in arrays)
