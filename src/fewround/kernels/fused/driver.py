"""The loop that calls a fused kernel for each partition, and empties its tables in between.

No sum gets more than twice the plain kernel's addends, in all of its levels together. The sums of
the outer group start at zero in each *call*, which has at most `_CALL_STEP_COUNT` steps, and the
other tables after `_ADDEND_COUNT` addends. `MAXIMUM_SLOT_COUNT` limits the second level.
A row of the table of both inner groups gets few addends in a call, so it has a count of its own.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel
from fewround.kernels.fused.domains import Terms, create_empty_terms
from fewround.kernels.intrinsics import (
    Pointer,
    advance_pointer,
    call_address,
    get_pointer,
)
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import LANE_COUNT, MAXIMUM_HEIGHT

_CALL_STEP_COUNT = 1536
_ADDEND_COUNT = 26624
MAXIMUM_SLOT_COUNT = 2**25  # of a part
# The columns of `Tables.crossings`.
SOURCE, STRIDE, CODE_COUNT, VARIABLE, OUTPUT, IS_LAST = CROSSING_COLUMNS = range(6)


class Tables(NamedTuple):
    partials: FloatArray  # the tables of the groups, those of the pairs, and `cross_sums`
    totals: FloatArray
    lane_sums: FloatArray  # by outer moment and lane
    outer_sums: FloatArray  # by partition and outer moment
    # A *crossing* is a moment of a group's table, which the outer terms of `VARIABLE` multiply.
    # The last crossing of a moment moves it to the last row of `cross_sums`.
    crossings: NDArray[np.intp]
    cross_sums: FloatArray  # by parameter of `outer_terms`, then by crossing and code
    outer_terms: Terms
    buffer: FloatArray  # for the codes of one crossing
    has_slot_tables: bool  # whether a slot, and not only a cell, is an addend of a table
    cell_table: tuple[int, int]  # the range in `partials` of the pair of inner groups, if any
    addend_counts: NDArray[np.int64]  # of the other tables, and of `cell_table`


@define_kernel
def add_slices(
    address: int,
    operands: NDArray[np.int64],
    buffers: NDArray[np.int64],
    tables: Tables,
    slice_starts: NDArray[np.int64],
    heights: NDArray[np.uint8],
    first_slice: int,
    stop_slice: int,
    step: int,
) -> None:
    partition = 0
    while first_slice < stop_slice:
        while slice_starts[partition + 1] <= first_slice:
            partition += 1
        stop, first_step = first_slice, step
        limit = min(stop_slice, slice_starts[partition + 1])
        piece_count = 1  # of one cell: all but one of its pieces have the maximum height
        while stop < limit and step <= first_step + _CALL_STEP_COUNT - MAXIMUM_HEIGHT:
            piece_count += LANE_COUNT * (heights[stop] == MAXIMUM_HEIGHT)
            step, stop = step + heights[stop], stop + 1
        count = LANE_COUNT * (step - first_step if tables.has_slot_tables else stop - first_slice)
        if _count_addends(tables, 0, count):
            _move_sums(tables, 0, tables.cell_table[0])
            _move_sums(tables, tables.cell_table[1], len(tables.partials))
        if _count_addends(tables, 1, piece_count):
            _move_sums(tables, tables.cell_table[0], tables.cell_table[1])
        arguments = get_pointer(operands), get_pointer(buffers), partition
        call_address(address, (*arguments, first_slice, stop, first_step))
        _end_call(tables, partition)
        first_slice = stop


@define_inline
def _count_addends(tables: Tables, index: int, count: int) -> bool:
    """Return whether the tables of `addend_counts[index]` must be emptied before these addends."""
    is_full = tables.addend_counts[index] + count > _ADDEND_COUNT
    tables.addend_counts[index] = count if is_full else tables.addend_counts[index] + count
    return bool(is_full)


@define_inline
def _move_sums(tables: Tables, start: int, stop: int) -> None:
    partials = advance_pointer(get_pointer(tables.partials), start)
    totals = advance_pointer(get_pointer(tables.totals), start)
    for index in range(stop - start):
        totals[index] += partials[index]
        partials[index] = 0.0


@define_inline
def add_multiple(output: Pointer, factor: float, values: Pointer, count: int) -> None:
    for index in range(count):
        output[index] += factor * values[index]


@define_inline
def _end_call(tables: Tables, partition: int) -> None:
    lanes, (moment_count, lane_count) = get_pointer(tables.lane_sums), tables.lane_sums.shape
    for moment in range(moment_count):
        total = 0.0
        for index in range(moment * lane_count, (moment + 1) * lane_count):
            total += lanes[index]
            lanes[index] = 0.0
        tables.outer_sums[partition, moment] += total
    terms, buffer = tables.outer_terms, get_pointer(tables.buffer)
    for crossing in tables.crossings:
        source = advance_pointer(get_pointer(tables.partials), crossing[SOURCE])
        count, stride = crossing[CODE_COUNT], crossing[STRIDE]
        for code in range(count):
            buffer[code] = source[code * stride]
        if crossing[IS_LAST]:
            for code in range(count):
                source[code * stride] = 0.0
            row = get_pointer(tables.cross_sums[len(tables.cross_sums) - 1])
            add_multiple(advance_pointer(row, crossing[OUTPUT]), 1.0, buffer, count)
        for term in range(len(terms.variables)):
            value = terms.values[partition, term]
            if value != 0.0 and terms.variables[term] == crossing[VARIABLE]:
                row = get_pointer(tables.cross_sums[terms.parameters[partition, term]])
                add_multiple(advance_pointer(row, crossing[OUTPUT]), value, buffer, count)


def compile_driver() -> None:
    vector, matrix, indices = np.zeros(0), np.zeros((0, 0)), np.zeros((0, 0), np.intp)
    terms, words = create_empty_terms(), np.zeros(0, np.int64)
    arrays = vector, vector, matrix, matrix, indices, matrix, terms, vector
    tables = Tables(*arrays, False, (0, 0), words)
    starts, heights = freeze_array(words), freeze_array(words.view(np.uint8))
    add_slices(0, words, words, tables, starts, heights, 0, 0, 0)


def freeze_array(array: NDArray[Any]) -> NDArray[Any]:
    """Return a read-only view, so that mapped and allocated parts share their compiled code."""
    view = array.view()
    view.flags.writeable = False
    return view
