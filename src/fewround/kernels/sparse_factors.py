"""Loops over a sparse factorization L D Lᵀ, which the coordinator runs for wide factors.

L has a unit diagonal that is not stored, and is given by columns: `starts`, `rows` and `values`.
"""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray

Indices = NDArray[np.uint32]


@define_kernel
def solve_factorization(
    starts: Indices, rows: Indices, values: FloatArray, pivots: FloatArray, matrix: FloatArray
) -> None:
    """Replace each column of `matrix` by the solution for it."""
    width = matrix.shape[1]
    for column in range(len(pivots)):
        source = matrix[column]
        for entry in range(starts[column], starts[column + 1]):
            target, value = matrix[rows[entry]], values[entry]
            for index in range(width):
                target[index] -= value * source[index]
    for column in range(len(pivots) - 1, -1, -1):
        target, reciprocal = matrix[column], 1 / pivots[column]
        for index in range(width):
            target[index] *= reciprocal
        for entry in range(starts[column], starts[column + 1]):
            source, value = matrix[rows[entry]], values[entry]
            for index in range(width):
                target[index] -= value * source[index]


@define_kernel
def invert_selected_entries(
    starts: Indices,
    rows: Indices,
    values: FloatArray,
    pivots: FloatArray,
    diagonal: FloatArray,
    entries: FloatArray,
    scratch: FloatArray,
) -> None:
    """Write the inverse's `diagonal`, and its `entries` where L has one, by Takahashi's recursion.

    `scratch` has two zeros for each row: for one column of L, and for the inverse times it.
    """
    for column in range(len(pivots) - 1, -1, -1):
        start, stop = starts[column], starts[column + 1]
        for entry in range(start, stop):
            scratch[rows[entry], 0], scratch[rows[entry], 1] = values[entry], 0.0
        for entry in range(start, stop):
            row, value = rows[entry], values[entry]
            total = diagonal[row] * value
            for other in range(starts[row], starts[row + np.uint32(1)]):
                total += entries[other] * scratch[rows[other], 0]
                scratch[rows[other], 1] += entries[other] * value
            scratch[row, 1] += total
        diagonal[column] = 1 / pivots[column]
        for entry in range(start, stop):
            entries[entry] = -scratch[rows[entry], 1]
            diagonal[column] -= entries[entry] * values[entry]
            scratch[rows[entry], 0] = 0.0


def compile_sparse_factors() -> None:
    starts, rows, values = np.zeros(2, np.uint32), np.zeros(0, np.uint32), np.zeros(0)
    solve_factorization(starts, rows, values, np.ones(1), np.ones((1, 1)))
    invert_selected_entries(starts, rows, values, np.ones(1), np.ones(1), values, np.zeros((1, 2)))
