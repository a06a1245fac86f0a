"""The scratch memory of a pass: columns of `TILE_ROW_COUNT` rows that stay in the CPU's cache."""

import numpy as np

from fewround.kernels.intrinsics import Pointer, advance_pointer, cast_pointer
from fewround.kernels.jit import define_inline
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.protocol.aggregate import FloatArray

TILE_ROW_COUNT = 256
# One extra cache line keeps the same row of different columns out of the same cache set.
COLUMN_STRIDE = TILE_ROW_COUNT + LANE_COUNT

# The indices of the columns that every design has. `Layout` numbers the others.
ROLE_COUNT = 4
RESPONSE, EXPOSURE, OFFSET, WEIGHTS = range(ROLE_COUNT)
PREDICTOR, SCORE, OBSERVED, EXPECTED = range(ROLE_COUNT, 8)
FIRST_VARIABLE = 8  # the constant 1


def allocate_aligned(length: int) -> FloatArray:
    """Return zeros that start on a cache line, so that no vector access spans two."""
    array = np.zeros(length + LANE_COUNT)
    start = -(array.ctypes.data // array.itemsize) % LANE_COUNT
    return array[start : start + length]


def create_tile(column_count: int) -> FloatArray:
    tile = allocate_aligned(column_count * COLUMN_STRIDE)
    tile[FIRST_VARIABLE * COLUMN_STRIDE : (FIRST_VARIABLE + 1) * COLUMN_STRIDE] = 1.0
    return tile


@define_inline
def get_column(tile: Pointer, index: int) -> Pointer:
    return advance_pointer(tile, index * COLUMN_STRIDE)


@define_inline
def get_codes(tile: Pointer, index: int) -> Pointer:
    """Return a column that holds uint16 cell codes."""
    return cast_pointer(get_column(cast_pointer(tile, np.float64), index), np.uint16)
