"""Loops over a sparse factorization L D Lᵀ, which the coordinator runs for wide factors.

L has a unit diagonal that is not stored, and is given by columns: `starts`, `rows` and `values`.
The rows of a column ascend. A *supernode* is a run of columns, each of which has the next one and
its rows. So their entries align, and only the rows of its last column need a search.
"""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel
from fewround.protocol.aggregate import FloatArray

Indices = NDArray[np.uint32]


@define_inline
def _add_multiple(target: FloatArray, factor: float, source: FloatArray) -> None:
    for index in range(len(target)):
        target[index] += factor * source[index]


@define_inline
def _find_entry(rows: Indices, start: np.int64, stop: np.int64, row: int) -> np.int64:
    """Return the index of `row`, which is from `start` to `stop`, and is often the first."""
    while rows[start] != row:
        middle = (start + stop) // 2
        if rows[middle] < row:
            start = middle + 1
        else:
            start, stop = start + 1, middle + 1
    return start


@define_kernel
def factorize_matrix(
    starts: Indices,
    rows: Indices,
    values: FloatArray,
    pivots: FloatArray,
    supernodes: Indices,
    scratch: FloatArray,
) -> None:
    """Replace a matrix's lower triangle in `values`, and its diagonal in `pivots`, by L and D.

    `supernodes` has the first column of each, and the size. `scratch` can hold any column.
    """
    for node in range(len(supernodes) - 1):
        first, stop = np.int64(supernodes[node]), np.int64(supernodes[node + 1])
        for column in range(first, stop):
            target = values[starts[column] : starts[column + 1]]
            for earlier in range(first, column):
                entry = np.int64(starts[earlier]) + column - earlier - 1
                factor = -values[entry] * pivots[earlier]
                pivots[column] += factor * values[entry]
                _add_multiple(target, factor, values[entry + 1 :])
            for index in range(len(target)):
                target[index] /= pivots[column]
        below = rows[starts[stop - 1] : starts[stop]]
        for position in range(len(below)):
            count, row = len(below) - position, np.int64(below[position])
            update = scratch[:count]
            update[:] = 0.0
            for column in range(first, stop):
                source = values[np.int64(starts[column + 1]) - count :]
                _add_multiple(update, source[0] * pivots[column], source)
            pivots[row] -= update[0]
            entry, end = np.int64(starts[row]) - 1, np.int64(starts[row + 1])
            for index in range(1, count):
                entry = _find_entry(rows, entry + 1, end, below[position + index])
                values[entry] -= update[index]


@define_kernel
def solve_factorization(
    starts: Indices,
    rows: Indices,
    values: FloatArray,
    pivots: FloatArray,
    order: Indices,
    matrix: FloatArray,
) -> None:
    """Replace each column of `matrix` by the solution for it. Row i of L is its row `order[i]`."""
    for column in range(len(pivots)):
        source = matrix[order[column]]
        for entry in range(starts[column], starts[column + 1]):
            _add_multiple(matrix[order[rows[entry]]], -values[entry], source)
    for column in range(len(pivots) - 1, -1, -1):
        target, reciprocal = matrix[order[column]], 1 / pivots[column]
        for index in range(len(target)):
            target[index] *= reciprocal
        for entry in range(starts[column], starts[column + 1]):
            _add_multiple(target, -values[entry], matrix[order[rows[entry]]])


@define_kernel
def invert_selected_entries(
    starts: Indices,
    rows: Indices,
    values: FloatArray,
    pivots: FloatArray,
    supernodes: Indices,
    diagonal: FloatArray,
    entries: FloatArray,
    scratch: FloatArray,
) -> None:
    """Write the inverse's `diagonal`, and its `entries` where L has one, by Takahashi's recursion.

    `scratch` can hold the square of the longest column with its diagonal.
    """
    for node in range(len(supernodes) - 2, -1, -1):
        first, stop = np.int64(supernodes[node]), np.int64(supernodes[node + 1])
        below, width = rows[starts[stop - 1] : starts[stop]], stop - first
        size = width + len(below)  # of the block of the inverse in `scratch`
        for position in range(width, size):
            row = np.int64(below[position - width])
            scratch[position * size + position] = diagonal[row]
            entry, end = np.int64(starts[row]) - 1, np.int64(starts[row + 1])
            for other in range(position + 1, size):
                entry = _find_entry(rows, entry + 1, end, below[other - width])
                scratch[position * size + other] = scratch[other * size + position] = entries[entry]
        for position in range(width - 1, -1, -1):
            start, count = np.int64(starts[first + position]), size - position - 1
            corner, total = position * size + position, 1 / pivots[first + position]
            target = scratch[corner + 1 : corner + 1 + count]
            target[:] = 0.0
            for index in range(count):
                source = scratch[corner + 1 + (index + 1) * size :]
                _add_multiple(target, -values[start + index], source)
            for index in range(count):
                entries[start + index] = scratch[corner + (index + 1) * size] = target[index]
                total -= target[index] * values[start + index]
            diagonal[first + position] = scratch[corner] = total


def compile_sparse_factors() -> None:
    factors = np.zeros(2, np.uint32), np.zeros(0, np.uint32), np.zeros(0), np.ones(1)
    supernodes = np.arange(2, dtype=np.uint32)
    factorize_matrix(*factors, supernodes, np.zeros(1))
    solve_factorization(*factors, supernodes[:1], np.ones((1, 1)))
    invert_selected_entries(*factors, supernodes, np.ones(1), np.zeros(0), np.zeros(1))
