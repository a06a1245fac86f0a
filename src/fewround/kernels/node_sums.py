"""Sums of several columns for each node of the rows' histories."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.kernels.intrinsics import advance_pointer, define_operation, get_pointer
from fewround.kernels.vector_ir import (
    LANE_COUNT,
    add_to_memory,
    emit_loop,
    load_index,
    load_vector,
    transpose_vectors,
)
from fewround.protocol.aggregate import FloatArray

_TILE_ROW_COUNT = 4096 + LANE_COUNT  # a power of two would put all columns in one set of the cache
_FLOATS = types.CPointer(types.float64)


class NodeSums:
    def __init__(self, node_count: int, column_count: int) -> None:
        width = column_count + -column_count % LANE_COUNT
        self._column_count = column_count
        # Most rows have the empty node 0. Each lane has its own copy of it, so that none waits.
        self._sums = np.zeros((LANE_COUNT + node_count, width))
        self._tile = np.zeros((width, _TILE_ROW_COUNT))

    def add_rows(self, nodes: Sequence[NDArray[Any]], columns: Sequence[NDArray[Any]]) -> None:
        """Add each row of `columns` to its node in each array of `nodes`."""
        node_tile = np.empty((len(nodes), _TILE_ROW_COUNT), np.uint32)
        for start in range(0, len(nodes[0]), _TILE_ROW_COUNT):
            count = min(len(nodes[0]) - start, _TILE_ROW_COUNT)
            for output, array in zip(node_tile, nodes, strict=True):
                output[:count] = array[start : start + count]
            for index, column in enumerate(columns):
                self._tile[index, :count] = column[start : start + count]
            node_tile[:, count:] = 0
            _add_tile(node_tile, self._tile, count, self._sums)

    def get_totals(self) -> FloatArray:
        """Return a copy of the sums by node and column. Those of node 0 are arbitrary."""
        return self._sums[LANE_COUNT:, : self._column_count].copy()


@define_operation(
    types.void(types.CPointer(types.uint32), types.intp, _FLOATS, _FLOATS, types.intp)
)
def _add_block(builder: Any, nodes: Any, node_count: Any, tile: Any, sums: Any, width: Any) -> None:
    """Add `LANE_COUNT` rows of as many columns."""
    index = width.type
    pointers = (builder.gep(tile, [index(lane * _TILE_ROW_COUNT)]) for lane in range(LANE_COUNT))
    rows = transpose_vectors(builder, [load_vector(builder, pointer) for pointer in pointers])
    stop = builder.mul(node_count, index(_TILE_ROW_COUNT))
    with emit_loop(builder, index(0), stop, _TILE_ROW_COUNT) as offset:
        for lane, row in enumerate(rows):
            node = load_index(builder, builder.gep(nodes, [offset]), lane)
            is_empty = builder.icmp_unsigned("==", node, index(0))
            position = builder.select(is_empty, index(lane), builder.add(node, index(LANE_COUNT)))
            add_to_memory(builder, builder.gep(sums, [builder.mul(position, width)]), row)


@define_kernel
def _add_tile(nodes: NDArray[np.uint32], tile: FloatArray, count: int, sums: FloatArray) -> None:
    for column in range(0, len(tile), LANE_COUNT):
        outputs = advance_pointer(get_pointer(sums), column)
        for row in range(0, count, LANE_COUNT):
            values = advance_pointer(get_pointer(tile), column * _TILE_ROW_COUNT + row)
            _add_block(
                advance_pointer(get_pointer(nodes), row), len(nodes), values, outputs, len(tile)
            )
