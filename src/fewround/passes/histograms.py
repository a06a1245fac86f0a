"""Compiled loops that assign rows to bins and add up their totals."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_allocating_kernel
from fewround.protocol.aggregate import FloatArray

TOTAL_NAMES = ("row_count", "exposure", "actual", "expected")
EDGE_COUNT = 255  # the most edges of `find_bands`, whose binary search has 8 steps
SCORE_BIN_COUNT = 2047  # odd, so that equal scores at the center are far from an edge

Indices = NDArray[np.uint32]


@define_allocating_kernel
def add_rows(totals: FloatArray, indices: Indices, rows: FloatArray) -> None:
    """Add row `i` of `rows` to row `indices[i]` of `totals`. Both have four columns."""
    target, source = totals.reshape(-1), rows.reshape(-1)
    for row in range(len(indices)):
        start, index = np.uint64(4 * row), np.uint64(4) * indices[row]
        one, two, three = np.uint64(1), np.uint64(2), np.uint64(3)  # unsigned: no wraparound test
        exposure = target[index + one] + source[start + one]
        actual = target[index + two] + source[start + two]
        expected = target[index + three] + source[start + three]
        target[index] += 1.0
        target[index + one], target[index + two], target[index + three] = exposure, actual, expected


@define_allocating_kernel
def add_columns(totals: FloatArray, indices: Indices, rows: FloatArray) -> None:
    """Add row `i` of `rows` to row `indices[i]` of `totals`, for any number of columns."""
    for column in range(rows.shape[1]):
        for row in range(len(indices)):
            totals[indices[row], column] += rows[row, column]


@define_allocating_kernel
def find_bands(edges: FloatArray, values: FloatArray) -> Indices:
    """Return the number of ascending `edges` at or below each value, or for NaN, all plus one."""
    padded = np.full(EDGE_COUNT, np.nan)  # NaN is at or below no value
    for index in range(len(edges)):
        padded[index] = edges[index]
    indices = np.zeros(len(values), np.uint32)
    for shift in range(7, -1, -1):  # one step for all rows at a time: their loads are independent
        step = np.uint64(1 << shift)
        middles = padded[step - np.uint64(1) :]
        for row in range(len(values)):
            indices[row] += step * np.uint64(middles[indices[row]] <= values[row])
    for row in range(len(values)):
        indices[row] = len(edges) + 1 if np.isnan(values[row]) else indices[row]
    return indices


@define_allocating_kernel
def find_score_bins(scores: FloatArray, center: float, scale: float) -> Indices:
    """Return each score's bin. Half of the ascending bins are within `scale` of `center`."""
    indices = np.empty(len(scores), np.uint32)
    for row in range(len(scores)):
        distance = scores[row] - center
        position = (1.0 + distance / (scale + abs(distance))) * (SCORE_BIN_COUNT / 2)
        indices[row] = position if position < SCORE_BIN_COUNT else SCORE_BIN_COUNT - 1
    return indices


def list_score_edges(center: float, scale: float) -> FloatArray:
    """Return the edges of the bins of `find_score_bins`. The first and the last are infinite."""
    positions = np.linspace(-1, 1, SCORE_BIN_COUNT + 1)[1:-1]
    return np.concatenate([[-np.inf], center + scale * positions / (1 - abs(positions)), [np.inf]])


def compile_histograms() -> None:
    values: Any = np.zeros(EDGE_COUNT)
    add_columns(
        np.zeros((SCORE_BIN_COUNT, 1)), find_score_bins(values, 0.0, 1.0), values[:, None].copy()
    )
    add_rows(np.zeros((EDGE_COUNT + 2, 4)), find_bands(values, values), np.zeros((EDGE_COUNT, 4)))
