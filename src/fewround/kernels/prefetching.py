"""Loading later tiles from memory while the current one is computed.

A pass reads many columns in short bursts, which hardware prefetchers do not follow. A burst of
prefetch instructions blocks like a burst of loads, so each step of the accumulation issues a few.
"""

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.columns import ITEM_SIZE, VALUES, get_descriptor
from fewround.kernels.intrinsics import Pointer, get_pointer
from fewround.kernels.jit import define_inline
from fewround.kernels.tile import TILE_ROW_COUNT

Queue = tuple[Pointer, int]  # the entries of the next step, and how many each step has

_LINE_BYTES = 64
# A column that does not start on a cache line ends each tile in the first line of the next one.
_DISTANCE = 2 * TILE_ROW_COUNT


def allocate_queue(column_count: int, step_count: int) -> NDArray[np.int64]:
    """Return room for an address and an increment per cache line of a tile of 8-byte columns."""
    return np.empty(2 * (column_count * 8 * TILE_ROW_COUNT // _LINE_BYTES + step_count), np.int64)


@define_inline
def fill_queue(
    queue_array: NDArray[np.int64], descriptors: Pointer, column_count: int, step_count: int
) -> Queue:
    """List the cache lines of a tile, in equal shares for `step_count` steps."""
    queue = get_pointer(queue_array)
    line_count = 0
    for index in range(column_count):
        descriptor = get_descriptor(descriptors, index)
        size = descriptor[ITEM_SIZE]
        for offset in range(0, size * TILE_ROW_COUNT, _LINE_BYTES):
            queue[2 * line_count] = descriptor[VALUES] + size * _DISTANCE + offset
            queue[2 * line_count + 1] = size * TILE_ROW_COUNT
            line_count += 1
    share = -(-line_count // step_count)
    for line in range(line_count, share * step_count):  # repeat a line that is already loaded
        queue[2 * line], queue[2 * line + 1] = descriptors[VALUES], 0
    return queue, share
