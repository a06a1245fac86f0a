"""The sum of the rows x of a design, each weighted by the variance x'C x of its predictor."""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray

# Of a row's predictor. Beyond it, as for a claim-free outlier, the Laplace term is unbounded below.
_MAXIMUM_VARIANCE = 100.0


@define_kernel
def add_variance_products(
    columns: FloatArray,
    products: FloatArray,
    indices: NDArray[np.uint32],
    values: FloatArray,
    inverse: FloatArray,
    border: FloatArray,
    weights: FloatArray,
    variances: FloatArray,
    start: int,
    term_count: int,
    sums: FloatArray,
) -> None:
    """Add the rows from `start` on to `sums`, times `weights` and their variances.

    A row has a dense part in `columns`, and an entry of `indices` and `values` for each term with
    factors. `products` has each dense part times its block of C, and is overwritten. `border` is
    twice the dense columns of C, which is `inverse`. `sums` ends with the dense parameters.
    Entries beyond the first `term_count` are levels of wide factors, which have no column in C.
    Each row's variance starts at its entry of `variances`.
    """
    width, dense_sums = np.uint64(products.shape[1]), sums[len(inverse) :]
    for position in range(len(products)):
        row, product = np.uint64(start + position), products[position]
        variance = variances[row]
        for term in range(len(indices)):
            index, value = indices[term, row], values[term, row]
            covariances = border[index]
            for column in range(width):
                product[column] += value * covariances[column]
            value *= 1 + (term >= term_count)
            for other in range(term_count):
                variance += value * values[other, row] * inverse[index, indices[other, row]]
        other_sum = 0.0  # two sums in turn halve the latency of the additions
        for column in range(width):
            entry = columns[column, position]
            variance, other_sum = other_sum, variance + entry * product[column]
            product[column] = entry
        variance += other_sum
        weight = 0.0 if variance > _MAXIMUM_VARIANCE else weights[row] * variance
        for column in range(width):
            dense_sums[column] += weight * product[column]
        for term in range(len(indices)):
            sums[indices[term, row]] += weight * values[term, row]


def compile_variance_products() -> None:
    matrix, indices = np.zeros((1, 1)), np.zeros((1, 1), np.uint32)
    add_variance_products(
        matrix, matrix, indices, matrix, matrix, matrix, np.zeros(1), np.zeros(1), 0, 1, np.zeros(2)
    )
