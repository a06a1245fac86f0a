"""Vector operations on the columns of a tile, for use in kernels.

A function that takes `count` also processes the rows up to the end of its last vector.
"""

import functools
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import models, register_model

from fewround.kernels.intrinsics import define_intrinsic
from fewround.kernels.tile import COLUMN_STRIDE
from fewround.kernels.vector_ir import (
    FLOAT,
    LANE_COUNT,
    add_lanes,
    broadcast_scalar,
    build_vector,
    emit_cases,
    emit_loop,
    gather_vector,
    get_lane,
    has_cpu_feature,
    load_index,
    load_scalar,
    load_vector,
    multiply_add,
    prefetch_address,
    store_vector,
    transpose_vectors,
)

BLOCK_SIZE = 3  # 3 x 3 sums and their operands need 13 vectors
LEADING_LIMIT = 5  # the most groups of an unrolled loop, whose code grows with their square
_CODE_STRIDE = 4 * COLUMN_STRIDE  # in uint16 values
_WIDE = 4 * LANE_COUNT  # the rows of one iteration of a short loop
_COLUMN = types.CPointer(types.float64)
_QUEUE = types.Tuple((types.CPointer(types.int64), types.intp))
_CODES = types.CPointer(types.uint16)


class _VectorType(types.Type):  # type: ignore[misc]
    """`LANE_COUNT` float64 values."""


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, numba_type: Any) -> None:
        super().__init__(manager, numba_type, ir.VectorType(FLOAT, LANE_COUNT))


_VECTORS = types.UniTuple(_VectorType("fewround.vector"), LANE_COUNT)
_SCALARS = types.UniTuple(types.float64, LANE_COUNT)
_ROWS = types.UniTuple(_COLUMN, LANE_COUNT)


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
def multiply_columns(builder: Any, output: Any, count: Any, left: Any, right: Any) -> None:
    with _iterate_rows(builder, count, _WIDE) as row:
        product = builder.fmul(_load_rows(builder, left, row), _load_rows(builder, right, row))
        store_vector(builder, builder.gep(output, [row]), product)


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _CODES, _COLUMN))
def add_entries(builder: Any, output: Any, count: Any, table: Any, codes: Any, values: Any) -> None:
    """Add `table[codes] * values`."""
    with _iterate_rows(builder, count, LANE_COUNT) as row:
        entries = gather_vector(builder, table, builder.gep(codes, [row]))
        vector, addend = (_load_rows(builder, c, row, LANE_COUNT) for c in (values, output))
        result = multiply_add(builder, entries, vector, addend)
        store_vector(builder, builder.gep(output, [row]), result)


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _CODES, types.intp))
def add_leading_entries(
    builder: Any, output: Any, count: Any, table: Any, codes: Any, column_count: Any
) -> None:
    """Add `table[codes]` for each of `column_count` consecutive columns of codes."""
    for group_count in emit_cases(builder, column_count, range(1, LEADING_LIMIT + 1)):
        with _iterate_rows(builder, count, 4) as first:
            for lane in range(4):
                row = builder.add(first, first.type(lane))
                target, row_codes = builder.gep(output, [row]), builder.gep(codes, [row])
                indices = (
                    load_index(builder, row_codes, g * _CODE_STRIDE) for g in range(group_count)
                )
                entries = [builder.load(builder.gep(table, [index])) for index in indices]
                builder.store(functools.reduce(builder.fadd, entries, builder.load(target)), target)


@_define_operation(types.void(_CODES, types.intp, types.uint16))
def fill_codes(builder: Any, codes: Any, count: Any, value: Any) -> None:
    with _iterate_rows(builder, count, _WIDE) as row:
        store_vector(builder, builder.gep(codes, [row]), broadcast_scalar(builder, value, _WIDE))


@_define_operation(types.boolean(_CODES, types.intp, types.uint16, types.uint16))
def check_codes(builder: Any, codes: Any, count: Any, first: Any, cell_count: Any) -> Any:
    """Return whether every code is in `range(first, first + cell_count)`."""
    firsts, limits = (broadcast_scalar(builder, value, _WIDE) for value in (first, cell_count))
    maxima = cgutils.alloca_once_value(builder, firsts.type(0))
    with _iterate_rows(builder, count, _WIDE) as row:
        cells, previous = builder.sub(_load_rows(builder, codes, row), firsts), builder.load(maxima)
        is_larger = builder.icmp_unsigned(">", cells, previous)
        builder.store(builder.select(is_larger, cells, previous), maxima)
    is_invalid = builder.icmp_unsigned(">=", builder.load(maxima), limits)
    return cgutils.is_null(builder, builder.bitcast(is_invalid, ir.IntType(_WIDE)))


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _COLUMN, types.intp))
def add_inner_products(
    builder: Any, output: Any, count: Any, left: Any, right: Any, stride: Any
) -> None:
    """Add to `output[i * stride + j]` for `BLOCK_SIZE` consecutive columns i and j of each side."""
    width = 8 if has_cpu_feature("avx512f") else 4  # the sums must stay in registers
    indices, zero = range(BLOCK_SIZE), ir.VectorType(FLOAT, width)(0.0)
    sums = [[cgutils.alloca_once_value(builder, zero) for _ in indices] for _ in indices]
    with _iterate_rows(builder, count, width) as row:
        rows = [builder.add(row, row.type(index * COLUMN_STRIDE)) for index in indices]
        ys = [_load_rows(builder, right, offset, width) for offset in rows]
        for offset, totals in zip(rows, sums, strict=True):
            x = _load_rows(builder, left, offset, width)
            for y, total in zip(ys, totals, strict=True):
                builder.store(multiply_add(builder, x, y, builder.load(total)), total)
    for index, totals in enumerate(sums):
        target = builder.gep(output, [builder.mul(stride, stride.type(index))])
        vector = build_vector(builder, [add_lanes(builder, builder.load(t)) for t in totals])
        previous = load_vector(builder, target, FLOAT, BLOCK_SIZE)
        store_vector(builder, target, builder.fadd(previous, vector))


@_define_operation(types.void(_COLUMN, types.intp, _COLUMN, _CODES, types.uint32))
def locate_rows(builder: Any, output: Any, count: Any, table: Any, codes: Any, stride: Any) -> None:
    """Write the addresses of `table[codes * stride]`."""
    address, size = builder.ptrtoint(table, cgutils.intp_t), builder.mul(stride, stride.type(8))
    size = builder.zext(size, address.type)
    addresses, sizes = (broadcast_scalar(builder, value, _WIDE) for value in (address, size))
    with _iterate_rows(builder, count, _WIDE) as row:
        offsets = builder.mul(builder.zext(_load_rows(builder, codes, row), sizes.type), sizes)
        store_vector(builder, builder.gep(output, [row]), builder.add(addresses, offsets))


@_define_operation(_ROWS(_COLUMN))
def load_addresses(builder: Any, column: Any) -> list[Any]:
    """Return `LANE_COUNT` of the addresses that `locate_rows` wrote."""
    addresses = builder.bitcast(column, column.type.as_pointer())
    return [load_scalar(builder, addresses, lane) for lane in range(LANE_COUNT)]


@_define_operation(_SCALARS(_COLUMN))
def load_scalars(builder: Any, column: Any) -> list[Any]:
    return [load_scalar(builder, column, lane) for lane in range(LANE_COUNT)]


@_define_operation(_VECTORS(_COLUMN))
def load_transposed(builder: Any, first: Any) -> list[Any]:
    """Return, for each of `LANE_COUNT` rows, its values in as many consecutive columns."""
    offsets = (cgutils.intp_t(index * COLUMN_STRIDE) for index in range(LANE_COUNT))
    columns = [_load_rows(builder, first, offset, LANE_COUNT) for offset in offsets]
    return list(transpose_vectors(builder, columns))


@_define_operation(_VECTORS(_VECTORS, _COLUMN))
def scale_vectors(builder: Any, vectors: Any, values: Any) -> list[Any]:
    """Return `vectors[i] * values[i]` for each i."""
    return [
        builder.fmul(vector, broadcast_scalar(builder, load_scalar(builder, values, index)))
        for index, vector in enumerate(cgutils.unpack_tuple(builder, vectors))
    ]


@_define_operation(types.void(_ROWS, types.intp, _VECTORS))
def add_vectors(builder: Any, rows: Any, offset: Any, vectors: Any) -> None:
    """Add `vectors[i]` to the values from `rows[i][offset]` on, for each i in turn."""
    for index in range(LANE_COUNT):
        target = builder.gep(builder.extract_value(rows, index), [offset])
        vector = builder.extract_value(vectors, index)
        store_vector(builder, target, builder.fadd(load_vector(builder, target), vector))


@_define_operation(types.void(_ROWS, _CODES, _SCALARS))
def add_scalars(builder: Any, rows: Any, codes: Any, scalars: Any) -> None:
    """Add `scalars[i]` to `rows[i][codes[i]]`, for each i in turn."""
    for index in range(LANE_COUNT):
        target = builder.gep(
            builder.extract_value(rows, index), [load_index(builder, codes, index)]
        )
        scalar = builder.extract_value(scalars, index)
        builder.store(builder.fadd(builder.load(target), scalar), target)


@_define_operation(types.void(_ROWS, _CODES, _SCALARS, _COLUMN))
def add_products(builder: Any, rows: Any, codes: Any, scalars: Any, values: Any) -> None:
    """Add `scalars[i] * values[i]` to `rows[i][codes[i]]`, for each i in turn."""
    for index in range(LANE_COUNT):
        target = builder.gep(
            builder.extract_value(rows, index), [load_index(builder, codes, index)]
        )
        scalar, value = builder.extract_value(scalars, index), load_scalar(builder, values, index)
        builder.store(multiply_add(builder, scalar, value, builder.load(target)), target)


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


@_define_operation(types.void(_COLUMN, _CODES, _VECTORS, types.intp))
def add_leading_groups(builder: Any, addresses: Any, codes: Any, vectors: Any, count: Any) -> None:
    """Do `add_vectors` and `add_scalars` for the first `count` groups, one row at a time.

    Consecutive updates then go to different tables, so none waits for the one before it.
    """
    addresses = builder.bitcast(addresses, addresses.type.as_pointer())
    for group_count in emit_cases(builder, count, range(1, LEADING_LIMIT + 1)):
        for row, vector in enumerate(cgutils.unpack_tuple(builder, vectors)):
            groups, weight = range(group_count), get_lane(builder, vector, 0)
            cells = [load_scalar(builder, addresses, g * COLUMN_STRIDE + row) for g in groups]
            columns = [load_index(builder, codes, g * _CODE_STRIDE + row) for g in groups]
            for group, cell in enumerate(cells):
                store_vector(builder, cell, builder.fadd(load_vector(builder, cell), vector))
                for column in columns[:group]:
                    target = builder.gep(cell, [column])
                    builder.store(builder.fadd(builder.load(target), weight), target)
