"""Reading and updating the cell of each row of a tile in a *run* of tables, for use in kernels.

The tables of a run share a loop over rows, because an update waits for the last one to the same
cell and the other tables fill that time. An operation takes the run's `table_count`, the `starts`
of its tables and its consecutive columns of `offsets`. It also prefetches a step of `queue` for
every `LANE_COUNT` rows, and returns the rest of the queue.

Offsets are uint16. A table that needs more is alone in its run, whose offsets are uint32.
"""

import functools
from collections.abc import Callable, Iterable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from fewround.kernels.intrinsics import Pointer, define_operation
from fewround.kernels.prefetching import QUEUE, emit_prefetches
from fewround.kernels.tile import COLUMN, COLUMN_STRIDE, iterate_rows, load_columns, load_rows
from fewround.kernels.vector_ir import (
    LANE_COUNT,
    REGISTER_WIDTH,
    add_to_memory,
    broadcast_scalar,
    emit_cases,
    load_index,
    load_scalar,
    store_vector,
    transpose_vectors,
)

RUN_LIMIT = 4  # the most tables of a run
OFFSET_LIMIT = 2**16  # of a table that shares its run

Run = tuple[int, Pointer, Pointer]  # `table_count`, `starts` and `offsets`
_INTEGERS = types.CPointer(types.intp)
_RUN = types.Tuple((types.intp, _INTEGERS, COLUMN))
_CODE = ir.IntType(16)
_CODE_STRIDE = 4 * COLUMN_STRIDE  # in uint16 values


def _get_offset_type(table_count: int) -> Any:
    return ir.IntType(32) if table_count == 1 else _CODE


@define_operation(types.void(COLUMN, types.intp, types.intp, COLUMN, _INTEGERS, types.intp))
def locate_cells(
    builder: Any,
    output: Any,
    count: Any,
    table_count: Any,
    codes: Any,
    members: Any,
    member_count: Any,
) -> None:
    """Write a table's offsets: for each member `(index, stride)`, add that column times stride."""
    codes = builder.bitcast(codes, _CODE.as_pointer())
    is_shared = builder.icmp_signed(">", table_count, table_count.type(1))
    for case in emit_cases(builder, builder.zext(is_shared, count.type), range(2)):
        element = _get_offset_type(1 + case)
        width = 4 * REGISTER_WIDTH * 64 // element.width
        vector_type, offsets = (
            ir.VectorType(element, width),
            builder.bitcast(output, element.as_pointer()),
        )
        with iterate_rows(builder, count, width) as row:
            total = cgutils.alloca_once_value(builder, vector_type(0))
            with iterate_rows(builder, builder.add(member_count, member_count), 2) as position:
                member = builder.gep(members, [position])
                index, stride = (load_scalar(builder, member, field) for field in range(2))
                first = builder.add(row, builder.mul(index, index.type(_CODE_STRIDE)))
                cells = builder.zext(load_rows(builder, codes, first, width), vector_type)
                strides = broadcast_scalar(builder, builder.trunc(stride, element), width)
                builder.store(builder.add(builder.load(total), builder.mul(cells, strides)), total)
            store_vector(builder, builder.gep(offsets, [row]), builder.load(total))


def _emit_run(
    builder: Any,
    array: Any,
    run: Any,
    count: Any,
    queue: Any,
    sizes: tuple[int, int],
    emit_rows: Callable[..., None],
) -> list[Any]:
    """Call `emit_rows(row, cells)` in a loop over every `LANE_COUNT` rows, for each table count.

    `cells` yields, for each of those rows, a pointer into `array` for every table. `sizes` are the
    bytes per unit of a start and of an offset.
    """
    selector, starts, offsets = cgutils.unpack_tuple(builder, run)
    first_step, share = cgutils.unpack_tuple(builder, queue)
    step = cgutils.alloca_once_value(builder, first_step)
    start_type, offset_type = (ir.ArrayType(ir.IntType(8), size).as_pointer() for size in sizes)

    def list_cells(tables: list[Any], columns: list[Any], lane: int) -> list[Any]:
        indices = [load_index(builder, column, lane) for column in columns]
        cells = (builder.gep(table, [index]) for table, index in zip(tables, indices, strict=True))
        return [builder.bitcast(cell, array.type) for cell in cells]

    for table_count in emit_cases(builder, selector, range(1, RUN_LIMIT + 1)):
        tables, columns = [], []
        for index in range(table_count):
            start = load_scalar(builder, starts, index)
            table = builder.gep(builder.bitcast(array, start_type), [start])
            tables.append(builder.bitcast(table, offset_type))
            column = builder.gep(offsets, [count.type(index * COLUMN_STRIDE)])
            columns.append(builder.bitcast(column, _get_offset_type(table_count).as_pointer()))
        with iterate_rows(builder, count, LANE_COUNT) as row:
            rows = [builder.gep(column, [row]) for column in columns]
            emit_rows(row, map(functools.partial(list_cells, tables, rows), range(LANE_COUNT)))
            builder.store(emit_prefetches(builder, builder.load(step), share), step)
    return [builder.load(step), share]


def _update_cells(builder: Any, cells: Iterable[list[Any]], vectors: Iterable[Any]) -> None:
    for pointers, vector in zip(cells, vectors, strict=True):
        for pointer in pointers:
            add_to_memory(builder, pointer, vector)


def _add_weights(builder: Any, weights: Any, row: Any, cells: Iterable[list[Any]]) -> None:
    rows = builder.gep(weights, [row])
    _update_cells(
        builder, cells, (load_rows(builder, rows, row.type(i), 1) for i in range(LANE_COUNT))
    )


# A table of lanes has offsets of 8 per cell. An address may scale an offset by 1 or 8 at no cost,
# so they serve both for an array of one value per cell and for one of a vector per cell.


@define_operation(QUEUE(COLUMN, _RUN, types.intp, QUEUE, COLUMN))
def sum_effects(
    builder: Any, effects: Any, run: Any, count: Any, queue: Any, output: Any
) -> list[Any]:
    """Write each row's sum of `effects` over tables of lanes."""

    def emit_rows(row: Any, cells: Iterable[list[Any]]) -> None:
        rows = builder.gep(output, [row])
        for lane, pointers in enumerate(cells):
            total = functools.reduce(builder.fadd, map(builder.load, pointers))
            builder.store(total, builder.gep(rows, [row.type(lane)]))

    return _emit_run(builder, effects, run, count, queue, (8, 1), emit_rows)


@define_operation(QUEUE(COLUMN, _RUN, types.intp, QUEUE, COLUMN))
def add_scores(builder: Any, sums: Any, run: Any, count: Any, queue: Any, scores: Any) -> list[Any]:
    """Add each row's score to `sums`, which has one value per cell of the tables of lanes."""
    emit_rows = functools.partial(_add_weights, builder, scores)
    return _emit_run(builder, sums, run, count, queue, (8, 1), emit_rows)


@define_operation(QUEUE(COLUMN, _RUN, types.intp, QUEUE, COLUMN, COLUMN, COLUMN))
def add_lane_vectors(
    builder: Any,
    plane: Any,
    run: Any,
    count: Any,
    queue: Any,
    lanes: Any,
    first_weights: Any,
    weights: Any,
) -> list[Any]:
    """Add each row's weighted values in `LANE_COUNT` consecutive columns to tables of lanes.

    `first_weights` multiply the first column, and `weights` the others.
    """

    def emit_rows(row: Any, cells: Iterable[list[Any]]) -> None:
        first, other = (load_rows(builder, c, row, LANE_COUNT) for c in (first_weights, weights))
        columns = load_columns(builder, lanes, row, LANE_COUNT, LANE_COUNT)
        columns = [builder.fmul(x, other if index else first) for index, x in enumerate(columns)]
        _update_cells(builder, cells, transpose_vectors(builder, columns))

    return _emit_run(builder, plane, run, count, queue, (8 * LANE_COUNT, 8), emit_rows)


@define_operation(QUEUE(COLUMN, _RUN, types.intp, QUEUE, COLUMN))
def add_pair_weights(
    builder: Any, tables: Any, run: Any, count: Any, queue: Any, weights: Any
) -> list[Any]:
    """Add each row's weight to tables of pairs, whose offsets are 1 per cell."""
    emit_rows = functools.partial(_add_weights, builder, weights)
    return _emit_run(builder, tables, run, count, queue, (8, 8), emit_rows)
