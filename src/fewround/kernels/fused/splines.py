"""The columns of all splines of one argument, as polynomials in the distance from an *origin*.

The origins are the starts of the pieces of all columns. The first is repeated, for the values
below it. The value of the operator `spline` has the settings of `SplineTable`, and its column.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba.core import cgutils

from fewround.expressions.splines import get_pieces
from fewround.kernels.fused.function import FLOATS, INDEX, KernelFunction
from fewround.kernels.fused.lanes import convert_to_columns, list_blocks
from fewround.kernels.fused.shape import Argument, Operand, pad_width
from fewround.kernels.lowering import expand_spline
from fewround.kernels.tracing import Traced, create_splat
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    broadcast_scalar,
    load_scalar,
    load_vector,
    multiply_add,
)
from fewround.model.design.design import Variable

_MAXIMUM_ORIGIN_COUNT = 64
_MAXIMUM_MAGNITUDE = 1e20  # of an origin, so that powers stay finite
# AVX-512 looks up this many floats in registers, which saves a fifth of a pass with two splines.
_PERMUTED_COUNT = 16 if REGISTER_WIDTH == 8 else 0


class SplineTable(NamedTuple):
    origins: Operand
    # By column, power and origin if those are permuted, and otherwise by origin, power and column.
    coefficients: Operand
    origin_count: int
    power_count: int
    column_count: int


def create_spline_table(variables: Sequence[Variable]) -> SplineTable | None:
    """Return the table of the working columns of `variables`, or None if it is unsuitable."""
    pieces = [get_pieces(variable.expression) for variable in variables]
    starts = np.unique(np.concatenate([item[:, 0] for item in pieces]))
    if len(starts) >= _MAXIMUM_ORIGIN_COUNT or np.abs(starts).max() > _MAXIMUM_MAGNITUDE:
        return None
    origins, degree = np.append(starts[0], starts), max(item.shape[1] for item in pieces) - 2
    table = np.array([expand_spline(variable, origins, degree) for variable in variables])
    table, length = (
        (table, _PERMUTED_COUNT)
        if len(origins) <= _PERMUTED_COUNT
        else (table.T, pad_width(len(table)))
    )
    padded = np.zeros((*table.shape[:2], length))
    padded[:, :, : table.shape[2]] = table
    operands = Argument(np.append(origins, np.zeros(_PERMUTED_COUNT))), Argument(padded)
    return SplineTable(*operands, len(origins), degree + 1, len(variables))


def emit_splines(function: KernelFunction, table: SplineTable, argument: Any) -> list[Any]:
    """Return a `Traced` value for each column."""
    builder, origins = function.builder, function.load_pointer(table.origins)
    indices = create_splat(INDEX, REGISTER_WIDTH, 0)
    for index in range(1, table.origin_count):
        is_below = argument < function.broadcast(load_scalar(builder, origins, index))
        indices = builder.select(
            is_below.value, indices, create_splat(INDEX, REGISTER_WIDTH, index)
        )
    emit = _emit_by_column if table.origin_count <= _PERMUTED_COUNT else _emit_by_slot
    return emit(function, table, argument, indices)


def _emit_by_column(
    function: KernelFunction, table: SplineTable, argument: Any, indices: Any
) -> list[Any]:
    builder, coefficients = function.builder, function.load_pointer(table.coefficients)

    def look_up(array: Any, row: int) -> Any:
        first, *others = (
            load_vector(builder, function.advance_pointer(array, row * _PERMUTED_COUNT + start))
            for start in range(0, table.origin_count, REGISTER_WIDTH)
        )
        name = f"llvm.x86.avx512.{'vpermi2var.pd' if others else 'permvar.df'}.512"
        operands = [first, indices, *others]
        signature = ir.FunctionType(FLOATS, [operand.type for operand in operands])
        intrinsic = cgutils.get_or_insert_function(builder.module, signature, name)
        return Traced(builder, builder.call(intrinsic, operands))

    distance, columns = argument - look_up(function.load_pointer(table.origins), 0), []
    for column in range(table.column_count):
        total: Any = 0.0
        for power in reversed(range(table.power_count)):
            total = total * distance + look_up(coefficients, column * table.power_count + power)
        columns.append(total)
    return columns


def _emit_by_slot(
    function: KernelFunction, table: SplineTable, argument: Any, indices: Any
) -> list[Any]:
    """Evaluate all columns of one slot in a vector, and transpose those vectors."""
    builder, width, lanes = (
        function.builder,
        pad_width(table.column_count),
        function.spill_vector(indices),
    )
    origins = function.gather_floats(function.load_pointer(table.origins), lanes)
    distances = function.spill_vector((argument - origins).value)
    coefficients, stride = function.load_pointer(table.coefficients), table.power_count * width
    intervals = [function.advance_pointer(coefficients, index, stride) for index in lanes]
    columns: list[Any] = []
    for start, size in list_blocks(width):
        rows = []
        for interval, distance in zip(intervals, distances, strict=True):
            *others, row = (
                load_vector(builder, function.advance_pointer(interval, offset), FLOAT, size)
                for offset in range(start, stride, width)
            )
            factor = broadcast_scalar(builder, distance, size)
            for coefficient in reversed(others):
                row = multiply_add(builder, row, factor, coefficient)
            rows.append(row)
        columns += convert_to_columns(builder, rows)
    return [Traced(builder, column) for column in columns]
