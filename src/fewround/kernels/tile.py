"""The scratch memory of a pass: columns of `TILE_ROW_COUNT` rows that stay in the CPU's cache."""

from typing import Any

import numpy as np
from numba import types

from fewround.jit import cast_pointer, define_inline
from fewround.kernels.intrinsics import Pointer, advance_pointer
from fewround.kernels.vector_ir import LANE_COUNT, emit_loop, load_vector
from fewround.protocol.aggregate import FloatArray

TILE_ROW_COUNT = 512  # a design with many variables uses fewer
# One extra cache line keeps the same row of different columns out of the same cache set.
COLUMN_STRIDE = TILE_ROW_COUNT + LANE_COUNT
LOOP_WIDTH = 4 * LANE_COUNT  # the rows of one iteration of a short loop
COLUMN = types.CPointer(types.float64)

# The indices of the columns that every design has. `PassPlan` numbers the others.
ROLE_COUNT = 4
RESPONSE, EXPOSURE, OFFSET, WEIGHTS = range(ROLE_COUNT)
PREDICTOR, OBSERVED, EXPECTED, SCORE, ONES = range(ROLE_COUNT, 9)
# The columns from `SCORE` on are the *lanes*: the score, the constant 1, then each variable.
SCORE_LANE, CONSTANT_LANE, FIRST_VARIABLE_LANE = range(3)


def allocate_aligned(length: int) -> FloatArray:
    """Return zeros that start on a cache line, so that no vector access spans two."""
    array = np.zeros(length + LANE_COUNT)
    start = -(array.ctypes.data // array.itemsize) % LANE_COUNT
    return array[start : start + length]


def create_tile(column_count: int) -> FloatArray:
    tile = allocate_aligned(column_count * COLUMN_STRIDE)
    tile[ONES * COLUMN_STRIDE : (ONES + 1) * COLUMN_STRIDE] = 1.0
    return tile


@define_inline
def get_column(tile: Pointer, index: int) -> Pointer:
    return advance_pointer(tile, index * COLUMN_STRIDE)


@define_inline
def get_lane_column(tile: Pointer, lane: int) -> Pointer:
    return get_column(tile, SCORE + lane)


@define_inline
def get_codes(tile: Pointer, index: int) -> Pointer:
    """Return a column that holds each row's cell in a group."""
    return cast_pointer(get_column(tile, index), np.uint16)


@define_inline
def load_loss_inputs(
    tile: Pointer,
    start: int,
    count: int,
    predictors: FloatArray,
    response: FloatArray,
    exposure: FloatArray,
    weights: FloatArray,
) -> None:
    """Copy `count` rows from `start` into `tile`. An empty `exposure` or `weights` is all ones."""
    for row in range(count):
        index = np.uint64(start + row)
        get_column(tile, PREDICTOR)[row] = predictors[index]
        get_column(tile, RESPONSE)[row] = response[index]
        get_column(tile, EXPOSURE)[row] = exposure[index] if len(exposure) else 1.0
        get_column(tile, WEIGHTS)[row] = weights[index] if len(weights) else 1.0


def iterate_rows(builder: Any, count: Any, width: int) -> Any:
    return emit_loop(builder, count.type(0), count, width)


def load_rows(builder: Any, column: Any, row: Any, width: int = LOOP_WIDTH) -> Any:
    return load_vector(builder, builder.gep(column, [row]), column.type.pointee, width)


def load_columns(builder: Any, first: Any, row: Any, column_count: int, width: int) -> list[Any]:
    """Load `width` rows from `row` on, of each of `column_count` consecutive columns."""
    offsets = (builder.add(row, row.type(index * COLUMN_STRIDE)) for index in range(column_count))
    return [load_rows(builder, first, offset, width) for offset in offsets]
