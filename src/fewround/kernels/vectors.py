"""Vector operations on the columns of a tile, for use in kernels.

A function that takes `count` also processes the rows up to the end of its last vector.
"""

import functools
import itertools
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from fewround.kernels.intrinsics import define_operation
from fewround.kernels.tile import (
    COLUMN,
    COLUMN_STRIDE,
    LOOP_WIDTH,
    iterate_rows,
    load_columns,
    load_rows,
)
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    add_lanes,
    add_to_memory,
    broadcast_scalar,
    emit_cases,
    multiply_add,
    store_vector,
)

BLOCK_SIZE = 5 if REGISTER_WIDTH == 8 else 3  # a square of sums and its operands fit in registers


@define_operation(types.void(COLUMN, types.intp, types.float64))
def fill_column(builder: Any, output: Any, count: Any, value: Any) -> None:
    with iterate_rows(builder, count, LOOP_WIDTH) as row:
        store_vector(
            builder, builder.gep(output, [row]), broadcast_scalar(builder, value, LOOP_WIDTH)
        )


@define_operation(types.void(COLUMN, types.intp, COLUMN, COLUMN, COLUMN, types.intp))
def combine_columns(
    builder: Any, output: Any, count: Any, addends: Any, first: Any, slopes: Any, column_count: Any
) -> None:
    """Write `addends` plus each of `column_count` consecutive columns times its slope."""
    with iterate_rows(builder, count, LOOP_WIDTH) as row:
        total = cgutils.alloca_once_value(builder, load_rows(builder, addends, row))
        with iterate_rows(builder, column_count, 1) as index:
            offset = builder.add(row, builder.mul(index, index.type(COLUMN_STRIDE)))
            slope = broadcast_scalar(
                builder, builder.load(builder.gep(slopes, [index])), LOOP_WIDTH
            )
            values = load_rows(builder, first, offset)
            builder.store(multiply_add(builder, values, slope, builder.load(total)), total)
        store_vector(builder, builder.gep(output, [row]), builder.load(total))


@define_operation(types.void(COLUMN, types.intp, COLUMN, COLUMN))
def add_column_products(builder: Any, output: Any, count: Any, left: Any, right: Any) -> None:
    with iterate_rows(builder, count, LOOP_WIDTH) as row:
        total = multiply_add(builder, *(load_rows(builder, c, row) for c in (left, right, output)))
        store_vector(builder, builder.gep(output, [row]), total)


@define_operation(types.void(COLUMN, types.intp, COLUMN, COLUMN))
def multiply_columns(builder: Any, output: Any, count: Any, left: Any, right: Any) -> None:
    with iterate_rows(builder, count, LOOP_WIDTH) as row:
        product = builder.fmul(load_rows(builder, left, row), load_rows(builder, right, row))
        store_vector(builder, builder.gep(output, [row]), product)


@define_operation(types.boolean(types.CPointer(types.uint16), types.intp, types.uint16))
def check_codes(builder: Any, codes: Any, count: Any, cell_count: Any) -> Any:
    """Return whether every code is less than `cell_count`."""
    limits = broadcast_scalar(builder, cell_count, LOOP_WIDTH)
    maxima = cgutils.alloca_once_value(builder, limits.type(0))
    with iterate_rows(builder, count, LOOP_WIDTH) as row:
        cells, previous = load_rows(builder, codes, row), builder.load(maxima)
        is_larger = builder.icmp_unsigned(">", cells, previous)
        builder.store(builder.select(is_larger, cells, previous), maxima)
    is_invalid = builder.icmp_unsigned(">=", builder.load(maxima), limits)
    return cgutils.is_null(builder, builder.bitcast(is_invalid, ir.IntType(LOOP_WIDTH)))


def _sum_products(
    builder: Any, outputs: list[Any], lengths: list[int], count: Any, list_pairs: Callable[..., Any]
) -> None:
    """Add, for all rows, the products of the pairs that `list_pairs(row)` returns.

    Each of `outputs` receives as many consecutive sums as its entry of `lengths`.
    """
    zero = ir.VectorType(FLOAT, REGISTER_WIDTH)(0.0)
    sums = [[cgutils.alloca_once_value(builder, zero) for _ in range(length)] for length in lengths]
    with iterate_rows(builder, count, REGISTER_WIDTH) as row:
        for (x, y), total in zip(list_pairs(row), itertools.chain(*sums), strict=True):
            builder.store(multiply_add(builder, x, y, builder.load(total)), total)
    for output, totals in zip(outputs, sums, strict=True):
        add_to_memory(builder, output, add_lanes(builder, [builder.load(t) for t in totals]))


def _list_matrix_rows(builder: Any, first: Any, stride: Any, count: int) -> list[Any]:
    return [builder.gep(first, [builder.mul(stride, stride.type(index))]) for index in range(count)]


# The operations on a block take `size` consecutive columns from `left` on, at most `BLOCK_SIZE`.


@define_operation(types.void(COLUMN, types.intp, COLUMN, types.intp, COLUMN))
def add_score_products(
    builder: Any, output: Any, count: Any, left: Any, size: Any, scores: Any
) -> None:
    """Add the inner product of column i with `scores` to `output[i]`."""

    def list_pairs(column_count: int, row: Any) -> list[Any]:
        score = load_rows(builder, scores, row, REGISTER_WIDTH)
        return [(x, score) for x in load_columns(builder, left, row, column_count, REGISTER_WIDTH)]

    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        _sum_products(
            builder, [output], [column_count], count, functools.partial(list_pairs, column_count)
        )


@define_operation(types.void(COLUMN, types.intp, types.intp, COLUMN, types.intp, COLUMN))
def add_triangle_products(
    builder: Any, output: Any, stride: Any, count: Any, left: Any, size: Any, weights: Any
) -> None:
    """Add the weighted inner product of columns i and j <= i to `output[i * stride + j]`."""

    def list_pairs(column_count: int, row: Any) -> list[Any]:
        weight = load_rows(builder, weights, row, REGISTER_WIDTH)
        xs = load_columns(builder, left, row, column_count, REGISTER_WIDTH)
        weighted = [builder.fmul(x, weight) for x in xs]
        return [(x, y) for index, x in enumerate(xs) for y in weighted[: index + 1]]

    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        outputs = _list_matrix_rows(builder, output, stride, column_count)
        lengths = list(range(1, column_count + 1))
        _sum_products(builder, outputs, lengths, count, functools.partial(list_pairs, column_count))


@define_operation(types.void(COLUMN, types.intp, types.intp, COLUMN, types.intp, COLUMN))
def add_block_products(
    builder: Any, output: Any, stride: Any, count: Any, left: Any, size: Any, right: Any
) -> None:
    """Add to `output[i * stride + j]`, for `BLOCK_SIZE` columns j from `right` on."""

    def list_pairs(column_count: int, row: Any) -> list[Any]:
        ys = load_columns(builder, right, row, BLOCK_SIZE, REGISTER_WIDTH)
        xs = load_columns(builder, left, row, column_count, REGISTER_WIDTH)
        return list(itertools.product(xs, ys))

    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        outputs = _list_matrix_rows(builder, output, stride, column_count)
        lengths = [BLOCK_SIZE] * column_count
        _sum_products(builder, outputs, lengths, count, functools.partial(list_pairs, column_count))
