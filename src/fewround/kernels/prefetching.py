"""Loading later tiles from memory while the current one is computed.

A pass reads many columns in short bursts, which hardware prefetchers do not follow. A burst of
prefetch instructions blocks like a burst of loads, so each step of the accumulation issues a few.
"""

from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from fewround.jit import define_inline, prefetch_address
from fewround.kernels.columns import ITEM_SIZE, VALUES, get_descriptor
from fewround.kernels.intrinsics import Pointer, advance_pointer, get_pointer
from fewround.kernels.tile import TILE_ROW_COUNT
from fewround.kernels.vector_ir import load_scalar

Queue = tuple[Pointer, int]  # the addresses of the next step, and how many each step has
QUEUE = types.Tuple((types.CPointer(types.int64), types.intp))

_LINE_BYTES = 64
_UNROLL_COUNT = 2  # a step has a positive multiple of this many addresses


def allocate_queue(column_count: int, step_count: int) -> NDArray[np.int64]:
    """Return room for an address and an increment per cache line of a tile of 8-byte columns."""
    line_count = column_count * 8 * TILE_ROW_COUNT // _LINE_BYTES
    return np.empty((2, line_count + _UNROLL_COUNT * step_count), np.int64)


@define_inline
def fill_queue(
    queue: NDArray[np.int64],
    descriptors: Pointer,
    column_count: int,
    row_count: int,
    step_count: int,
) -> Queue:
    """List the cache lines of `row_count` rows, in equal shares for `step_count` steps."""
    if not step_count:
        return get_pointer(queue), 0
    line_count = 0
    for index in range(column_count):
        line_count += get_descriptor(descriptors, index)[ITEM_SIZE] * row_count // _LINE_BYTES
    share = -(-line_count // (_UNROLL_COUNT * step_count)) * _UNROLL_COUNT
    for slot in range(share * step_count):  # a spare slot has a line that is always loaded
        queue[0, slot], queue[1, slot] = queue.ctypes.data, 0
    position, spacing = 0.0, share * step_count / line_count
    for index in range(column_count):
        descriptor = get_descriptor(descriptors, index)
        size = descriptor[ITEM_SIZE]
        # Two tiles ahead: an unaligned column ends a tile in the first line of the next one.
        first_line = descriptor[VALUES] + 2 * size * row_count
        for offset in range(0, size * row_count, _LINE_BYTES):
            queue[0, int(position)] = first_line + offset
            queue[1, int(position)] = size * row_count
            position += spacing
    return get_pointer(queue), share


@define_inline
def advance_queue(queue: NDArray[np.int64], first_step: Queue, step_count: int) -> None:
    """Move every address to the next tile."""
    addresses = get_pointer(queue)
    increments = advance_pointer(addresses, queue.shape[1])
    for slot in range(first_step[1] * step_count):
        addresses[slot] += increments[slot]


def emit_prefetches(builder: Any, addresses: Any, share: Any) -> Any:
    """Prefetch `share` addresses, and return a pointer to those of the next step."""
    stop, entry, body = builder.gep(addresses, [share]), builder.block, builder.append_basic_block()
    builder.branch(body)
    builder.position_at_end(body)  # a loop without a test before its first iteration
    current = builder.phi(addresses.type)
    for index in range(_UNROLL_COUNT):
        prefetch_address(builder, load_scalar(builder, current, index))
    following = builder.gep(current, [share.type(_UNROLL_COUNT)])
    current.add_incoming(addresses, entry)
    current.add_incoming(following, body)
    end = builder.append_basic_block()
    builder.cbranch(builder.icmp_unsigned("<", following, stop), body, end)
    builder.position_at_end(end)
    return stop
