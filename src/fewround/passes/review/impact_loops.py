"""Compiled loops that build and add up the totals of an impact analysis."""

from typing import Any

import numpy as np
from numba import types

from fewround.jit import define_allocating_kernel, define_kernel
from fewround.kernels.intrinsics import advance_pointer, define_operation, get_pointer
from fewround.kernels.tile import COLUMN
from fewround.kernels.vector_ir import LANE_COUNT, add_to_memory, load_vector
from fewround.passes.histograms import TOTAL_NAMES, Indices
from fewround.protocol.aggregate import FloatArray

IMPACT_NAMES = (*TOTAL_NAMES, "baseline", "capped", "capped_exposure")  # padded to one vector
# The edges of the bands of changes. None is 0, where rounding would decide an unchanged row's band.
CHANGE_EDGES = tuple(
    percent / 100 for percent in (-50, -30, -20, -15, -10, -5, -1, 1, 5, 10, 15, 20, 30, 50, 100)
)
CAP_SIDES = ("decreases", "unlimited", "increases")
_SIDE_COUNT = len(CAP_SIDES)
_EDGES = np.array(CHANGE_EDGES)  # a loop that indexes a tuple is not vectorized


def create_totals(row_count: int) -> FloatArray:
    """Return zeros with a column for each of `IMPACT_NAMES`, and a cache line for each row."""
    values = np.zeros((row_count + 1) * LANE_COUNT)
    start = -values.ctypes.data // values.itemsize % LANE_COUNT
    return values[start : start + row_count * LANE_COUNT].reshape(row_count, LANE_COUNT)


@define_allocating_kernel
def fill_rows(
    rows: FloatArray,
    exposure: FloatArray,
    actual: FloatArray,
    rates: FloatArray,
    baseline_rates: FloatArray,
    cap: float,
) -> Indices:
    """Write each row's totals, and return its cell by `CHANGE_EDGES` and `CAP_SIDES`."""
    cells = np.empty(len(rates), np.uint32)
    for row in range(len(rates)):  # a loop of its own is vectorized
        change = rates[row] / baseline_rates[row] - 1.0
        cell = (change >= -cap) + (change > cap)
        for index in range(len(_EDGES)):
            cell += _SIDE_COUNT * (change >= _EDGES[index])
        cells[row] = cell
    for row in range(len(rates)):
        size, rate, baseline_rate = exposure[row], rates[row], baseline_rates[row]
        capped_rate = min(max(rate, baseline_rate * (1.0 - cap)), baseline_rate * (1.0 + cap))
        totals = advance_pointer(get_pointer(rows), LANE_COUNT * row)
        totals[0], totals[1], totals[2], totals[3] = 1.0, size, actual[row], size * rate
        totals[4], totals[5] = size * baseline_rate, size * capped_rate
        totals[6] = size * np.float64(capped_rate != rate)
    return cells


@define_operation(types.void(COLUMN, COLUMN))
def _add_vector(builder: Any, target: Any, source: Any) -> None:
    add_to_memory(builder, target, load_vector(builder, source))


@define_kernel
def add_totals(totals: FloatArray, indices: Indices, rows: FloatArray) -> None:
    """Add row `i` of `rows` to row `indices[i]` of `totals`. Both come from `create_totals`."""
    target, source = get_pointer(totals), get_pointer(rows)
    for row in range(len(indices)):
        start = LANE_COUNT * np.int64(indices[row])
        _add_vector(advance_pointer(target, start), advance_pointer(source, LANE_COUNT * row))


def compile_impact_loops() -> None:
    rows, ones = create_totals(1), np.ones(1)
    cells = fill_rows(rows, ones, ones, ones, ones, 0.5)
    add_totals(create_totals(int(cells[0]) + 1), cells, rows)
