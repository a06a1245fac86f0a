"""Vector operations on the columns of a tile, for use in kernels.

A function that takes `count` also processes the rows up to the end of its last vector.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from fewround.kernels.intrinsics import define_intrinsic
from fewround.kernels.tile import COLUMN_STRIDE
from fewround.kernels.vector_ir import (
    FLOAT,
    LANE_COUNT,
    add_lanes,
    add_to_memory,
    broadcast_scalar,
    emit_cases,
    emit_loop,
    has_cpu_feature,
    load_index,
    load_scalar,
    load_vector,
    multiply_add,
    prefetch_address,
    store_vector,
    transpose_vectors,
)

# A square block of sums and its operands must stay in registers.
BLOCK_SIZE, _REGISTER_WIDTH = (5, 8) if has_cpu_feature("avx512f") else (3, 4)
RUN_LIMIT = 4  # the most tables of an unrolled loop
STEP_ROW_COUNT = 2 * LANE_COUNT  # the rows of one call of an operation on a run of tables
_CODE_STRIDE = 4 * COLUMN_STRIDE  # in uint16 values
_OFFSET_STRIDE = 2 * COLUMN_STRIDE  # in uint32 values
_WIDE = 4 * LANE_COUNT  # the rows of one iteration of a short loop
_COLUMN = types.CPointer(types.float64)
_QUEUE = types.Tuple((types.CPointer(types.int64), types.intp))
_CODES = types.CPointer(types.uint16)
_OFFSETS = types.CPointer(types.uint32)
_MEMBERS = types.CPointer(types.intp)


def _define_operation(signature: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Turn `emit(builder, *arguments)` into a function of `signature` that kernels call."""

    def define(emit: Callable[..., Any]) -> Callable[..., Any]:
        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
            result = emit(builder, *arguments)
            if isinstance(result, list):
                return context.make_tuple(builder, signature.return_type, result)
            return result

        return define_intrinsic(functools.wraps(emit)(lambda *_: (signature, generate)))

    return define


def _iterate_rows(builder: Any, count: Any, width: int) -> Any:
    return emit_loop(builder, count.type(0), count, width)


def _load_rows(builder: Any, column: Any, row: Any, width: int = _WIDE) -> Any:
    return load_vector(builder, builder.gep(column, [row]), column.type.pointee, width)


@_define_operation(types.void(_COLUMN, types.intp, types.float64))
def fill_column(builder: Any, output: Any, count: Any, value: Any) -> None:
    with _iterate_rows(builder, count, _WIDE) as row:
        store_vector(builder, builder.gep(output, [row]), broadcast_scalar(builder, value, _WIDE))


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _COLUMN, _COLUMN, types.intp))
def combine_columns(
    builder: Any, output: Any, count: Any, addends: Any, first: Any, slopes: Any, column_count: Any
) -> None:
    """Write `addends` plus each of `column_count` consecutive columns times its slope."""
    with _iterate_rows(builder, count, _WIDE) as row:
        total = cgutils.alloca_once_value(builder, _load_rows(builder, addends, row))
        with _iterate_rows(builder, column_count, 1) as index:
            offset = builder.add(row, builder.mul(index, index.type(COLUMN_STRIDE)))
            slope = broadcast_scalar(builder, builder.load(builder.gep(slopes, [index])), _WIDE)
            values = _load_rows(builder, first, offset)
            builder.store(multiply_add(builder, values, slope, builder.load(total)), total)
        store_vector(builder, builder.gep(output, [row]), builder.load(total))


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _COLUMN))
def add_column_products(builder: Any, output: Any, count: Any, left: Any, right: Any) -> None:
    with _iterate_rows(builder, count, _WIDE) as row:
        total = multiply_add(builder, *(_load_rows(builder, c, row) for c in (left, right, output)))
        store_vector(builder, builder.gep(output, [row]), total)


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _COLUMN))
def multiply_columns(builder: Any, output: Any, count: Any, left: Any, right: Any) -> None:
    with _iterate_rows(builder, count, _WIDE) as row:
        product = builder.fmul(_load_rows(builder, left, row), _load_rows(builder, right, row))
        store_vector(builder, builder.gep(output, [row]), product)


@_define_operation(types.boolean(_CODES, types.intp, types.uint16))
def check_codes(builder: Any, codes: Any, count: Any, cell_count: Any) -> Any:
    """Return whether every code is less than `cell_count`."""
    limits = broadcast_scalar(builder, cell_count, _WIDE)
    maxima = cgutils.alloca_once_value(builder, limits.type(0))
    with _iterate_rows(builder, count, _WIDE) as row:
        cells, previous = _load_rows(builder, codes, row), builder.load(maxima)
        is_larger = builder.icmp_unsigned(">", cells, previous)
        builder.store(builder.select(is_larger, cells, previous), maxima)
    is_invalid = builder.icmp_unsigned(">=", builder.load(maxima), limits)
    return cgutils.is_null(builder, builder.bitcast(is_invalid, ir.IntType(_WIDE)))


def _sum_products(
    builder: Any, outputs: list[Any], lengths: list[int], count: Any, list_pairs: Callable[..., Any]
) -> None:
    """Add, for all rows, the products of the pairs that `list_pairs(row)` returns.

    Each of `outputs` receives as many consecutive sums as its entry of `lengths`.
    """
    zero = ir.VectorType(FLOAT, _REGISTER_WIDTH)(0.0)
    sums = [[cgutils.alloca_once_value(builder, zero) for _ in range(length)] for length in lengths]
    with _iterate_rows(builder, count, _REGISTER_WIDTH) as row:
        for (x, y), total in zip(list_pairs(row), itertools.chain(*sums), strict=True):
            builder.store(multiply_add(builder, x, y, builder.load(total)), total)
    for output, totals in zip(outputs, sums, strict=True):
        add_to_memory(builder, output, add_lanes(builder, [builder.load(t) for t in totals]))


def _list_matrix_rows(builder: Any, first: Any, stride: Any, count: int) -> list[Any]:
    return [builder.gep(first, [builder.mul(stride, stride.type(index))]) for index in range(count)]


# The operations on a block take `size` consecutive columns from `left` on, at most `BLOCK_SIZE`.


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, types.intp, _COLUMN))
def add_score_products(
    builder: Any, output: Any, count: Any, left: Any, size: Any, scores: Any
) -> None:
    """Add the inner product of column i with `scores` to `output[i]`."""

    def list_pairs(column_count: int, row: Any) -> list[Any]:
        score = _load_rows(builder, scores, row, _REGISTER_WIDTH)
        return [
            (x, score) for x in _load_columns(builder, left, row, column_count, _REGISTER_WIDTH)
        ]

    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        _sum_products(
            builder, [output], [column_count], count, functools.partial(list_pairs, column_count)
        )


@_define_operation(types.void(_COLUMN, types.intp, types.intp, _COLUMN, types.intp, _COLUMN))
def add_triangle_products(
    builder: Any, output: Any, stride: Any, count: Any, left: Any, size: Any, weights: Any
) -> None:
    """Add the weighted inner product of columns i and j <= i to `output[i * stride + j]`."""

    def list_pairs(column_count: int, row: Any) -> list[Any]:
        weight = _load_rows(builder, weights, row, _REGISTER_WIDTH)
        xs = _load_columns(builder, left, row, column_count, _REGISTER_WIDTH)
        weighted = [builder.fmul(x, weight) for x in xs]
        return [(x, y) for index, x in enumerate(xs) for y in weighted[: index + 1]]

    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        outputs = _list_matrix_rows(builder, output, stride, column_count)
        lengths = list(range(1, column_count + 1))
        _sum_products(builder, outputs, lengths, count, functools.partial(list_pairs, column_count))


@_define_operation(types.void(_COLUMN, types.intp, types.intp, _COLUMN, types.intp, _COLUMN))
def add_block_products(
    builder: Any, output: Any, stride: Any, count: Any, left: Any, size: Any, right: Any
) -> None:
    """Add to `output[i * stride + j]`, for `BLOCK_SIZE` columns j from `right` on."""

    def list_pairs(column_count: int, row: Any) -> list[Any]:
        ys = _load_columns(builder, right, row, BLOCK_SIZE, _REGISTER_WIDTH)
        xs = _load_columns(builder, left, row, column_count, _REGISTER_WIDTH)
        return list(itertools.product(xs, ys))

    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        outputs = _list_matrix_rows(builder, output, stride, column_count)
        lengths = [BLOCK_SIZE] * column_count
        _sum_products(builder, outputs, lengths, count, functools.partial(list_pairs, column_count))


@_define_operation(types.void(_OFFSETS, types.intp, types.uint32, _CODES, _MEMBERS, types.intp))
def locate_cells(
    builder: Any, output: Any, count: Any, start: Any, codes: Any, members: Any, member_count: Any
) -> None:
    """Write `start` plus, for each member `(index, stride)`, that column of codes times stride."""
    width = 8 * _REGISTER_WIDTH
    starts = broadcast_scalar(builder, start, width)
    with _iterate_rows(builder, count, width) as row:
        total = cgutils.alloca_once_value(builder, starts)
        with _iterate_rows(builder, builder.add(member_count, member_count), 2) as position:
            index, stride = (
                load_scalar(builder, builder.gep(members, [position]), i) for i in (0, 1)
            )
            offset = builder.add(row, builder.mul(index, index.type(_CODE_STRIDE)))
            cells = builder.zext(_load_rows(builder, codes, offset, width), starts.type)
            strides = broadcast_scalar(builder, builder.trunc(stride, start.type), width)
            builder.store(builder.add(builder.load(total), builder.mul(cells, strides)), total)
        store_vector(builder, builder.gep(output, [row]), builder.load(total))


@_define_operation(_QUEUE(_QUEUE))
def prefetch_lines(builder: Any, queue: Any) -> list[Any]:
    """Prefetch and increment the addresses of one step of a queue. Return the rest of it."""
    entries, count = cgutils.unpack_tuple(builder, queue)
    length = builder.add(count, count)
    with _iterate_rows(builder, length, 2) as index:
        entry = builder.gep(entries, [index])
        address, increment = (load_scalar(builder, entry, field) for field in range(2))
        prefetch_address(builder, address)
        builder.store(builder.add(address, increment), entry)
    return [builder.gep(entries, [length]), count]


def _iterate_run(builder: Any, table_count: Any) -> Iterator[tuple[Any, int]]:
    """Yield the first of `LANE_COUNT` rows of a step, in a loop for each value of `table_count`."""
    for count in emit_cases(builder, table_count, range(1, RUN_LIMIT + 1)):
        with _iterate_rows(builder, table_count.type(STEP_ROW_COUNT), LANE_COUNT) as row:
            yield row, count


def _load_offsets(builder: Any, offsets: Any, row: Any, lane: int, table_count: int) -> list[Any]:
    first = builder.gep(offsets, [row])
    return [load_index(builder, first, i * _OFFSET_STRIDE + lane) for i in range(table_count)]


def _update_cells(
    builder: Any, tables: Any, offsets: Any, row: Any, table_count: int, values: Iterable[Any]
) -> None:
    """Add each row's vector of `values` to its cell in every table.

    The inner loop runs over tables: an update waits for the last one to the same cell, and the
    other tables fill that time.
    """
    for lane, value in enumerate(values):
        for offset in _load_offsets(builder, offsets, row, lane, table_count):
            add_to_memory(builder, builder.gep(tables, [offset]), value)


def _load_columns(builder: Any, first: Any, row: Any, column_count: int, width: int) -> list[Any]:
    offsets = (builder.add(row, row.type(index * COLUMN_STRIDE)) for index in range(column_count))
    return [_load_rows(builder, first, offset, width) for offset in offsets]


# The operations on a run take its `table_count` consecutive columns of `offsets`.


@_define_operation(types.void(_COLUMN, _OFFSETS, types.intp, _COLUMN))
def sum_effects(builder: Any, effects: Any, offsets: Any, table_count: Any, output: Any) -> None:
    """Write the sum of `effects[offset / 8]` over the tables."""
    effect_bytes = builder.bitcast(effects, cgutils.voidptr_t)
    for row, count in _iterate_run(builder, table_count):
        for lane in range(LANE_COUNT):
            entries = [
                builder.load(builder.bitcast(builder.gep(effect_bytes, [offset]), effects.type))
                for offset in _load_offsets(builder, offsets, row, lane, count)
            ]
            target = builder.gep(builder.gep(output, [row]), [row.type(lane)])
            builder.store(functools.reduce(builder.fadd, entries), target)


@_define_operation(types.void(_COLUMN, _OFFSETS, types.intp, _COLUMN, _COLUMN, _COLUMN))
def add_lane_vectors(
    builder: Any,
    tables: Any,
    offsets: Any,
    table_count: Any,
    lanes: Any,
    first_weights: Any,
    weights: Any,
) -> None:
    """Add each row's weighted values in `LANE_COUNT` consecutive columns to `tables[offset:]`.

    `first_weights` multiply the first column, and `weights` the others.
    """
    for row, count in _iterate_run(builder, table_count):
        first, other = (_load_rows(builder, c, row, LANE_COUNT) for c in (first_weights, weights))
        columns = _load_columns(builder, lanes, row, LANE_COUNT, LANE_COUNT)
        columns = [builder.fmul(x, other if index else first) for index, x in enumerate(columns)]
        _update_cells(builder, tables, offsets, row, count, transpose_vectors(builder, columns))


@_define_operation(types.void(_COLUMN, _OFFSETS, types.intp, _COLUMN))
def add_weights(builder: Any, tables: Any, offsets: Any, table_count: Any, weights: Any) -> None:
    """Add each row's weight to `tables[offset / 8]`."""
    tables = builder.bitcast(tables, cgutils.voidptr_t)
    for row, count in _iterate_run(builder, table_count):
        rows = (builder.add(row, row.type(lane)) for lane in range(LANE_COUNT))
        values = (_load_rows(builder, weights, index, 1) for index in rows)
        _update_cells(builder, tables, offsets, row, count, values)
