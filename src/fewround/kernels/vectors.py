"""Vector operations on the columns of a tile, for use in kernels.

A function that takes `count` also processes the rows up to the end of its last vector.
"""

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
    load_rows,
)
from fewround.kernels.vector_ir import (
    broadcast_scalar,
    multiply_add,
    store_vector,
)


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
