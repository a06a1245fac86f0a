"""Emitting the `Value` and the `Codes` of a vector of slots.

operator     settings
constant     the operand of a float
load         the operand of an array by slot, and the name of its dtype
lookup       the operand of an array of float64, and the `Codes` that index it
spline       the operands of the origins and of the coefficients; the numbers of origins, of
             powers and of columns; and the column. See `inputs.py`.
any other    none; it is a key of `FUNCTIONS`
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba.core import cgutils

from fewround.kernels.fused.function import FLOATS, INDEX, SLOPES, KernelFunction
from fewround.kernels.fused.shape import Codes, Shape, Value, pad_width
from fewround.kernels.tracing import Traced
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    broadcast_scalar,
    build_vector,
    load_index,
    load_scalar,
    load_vector,
    multiply_add,
    shuffle_vectors,
    store_vector,
    transpose_vectors,
)
from fewround.segments.format import LANE_COUNT

LANES = range(REGISTER_WIDTH)
_SMALLEST_NORMAL = float(np.finfo(np.float64).tiny)


def _trace_logarithm(value: Any) -> Any:
    """Unlike the logarithm of a row function, it accepts a subnormal number."""
    is_subnormal = value < _SMALLEST_NORMAL
    shift = is_subnormal.select(64 * np.log(2.0), 0.0)
    return np.log(is_subnormal.select(value * 2.0**64, value)) - shift


def _call_intrinsic(name: str, value: Traced) -> Traced:
    builder, signature = value.builder, ir.FunctionType(FLOATS, [FLOATS])
    full_name = f"llvm.{name}.v{REGISTER_WIDTH}f64"
    function = cgutils.get_or_insert_function(builder.module, signature, full_name)
    return Traced(builder, builder.call(function, [value.value]))


def _define_arithmetic(instruction: str) -> Callable[..., Traced]:
    """Without a fused multiply-add, the result is the one that NumPy computes for the bounds."""
    return lambda left, right: Traced(
        left.builder, getattr(left.builder, instruction)(left.value, right.value)
    )


# The operators of `expressions.operators` that are smooth in their operands.
FUNCTIONS: dict[str, Callable[..., Any]] = {
    "add": _define_arithmetic("fadd"),
    "subtract": _define_arithmetic("fsub"),
    "multiply": _define_arithmetic("fmul"),
    "divide": _define_arithmetic("fdiv"),
    "negative": lambda value: 0.0 - value,
    "abs": lambda value: _call_intrinsic("fabs", value),
    "sqrt": lambda value: _call_intrinsic("sqrt", value),
    "minimum": np.minimum,
    "maximum": np.maximum,
    "log": _trace_logarithm,
}


def list_blocks(width: int) -> list[tuple[int, int]]:
    """Return the start and the length of each vector in a row of `pad_width` floats."""
    starts = range(0, width, REGISTER_WIDTH)
    return [(start, min(width - start, REGISTER_WIDTH)) for start in starts]


def convert_to_rows(builder: Any, columns: Sequence[Any]) -> list[Any]:
    """Return for each lane its element of each of `columns`, whose number is a power of two."""
    size, squares = len(columns), transpose_vectors(builder, columns)
    if size == REGISTER_WIDTH:
        return list(squares)
    return [
        shuffle_vectors(builder, square, square, range(lane - lane % size, REGISTER_WIDTH)[:size])
        for lane, square in zip(LANES, list(squares) * REGISTER_WIDTH, strict=False)
    ]


def convert_to_columns(builder: Any, rows: Sequence[Any]) -> Sequence[Any]:
    """The inverse of `convert_to_rows`."""
    size, squares = rows[0].type.count, []
    for first in range(size):
        parts = list(rows[first::size])
        while len(parts) > 1:
            lanes = range(2 * parts[0].type.count)
            pairs = zip(parts[::2], parts[1::2], strict=True)
            parts = [shuffle_vectors(builder, left, right, lanes) for left, right in pairs]
        squares += parts
    return transpose_vectors(builder, squares)


class ValueEmitter:
    """Emits each value once, for a vector of cells or of slots."""

    def __init__(
        self,
        shape: Shape,
        function: KernelFunction,
        lane_codes: Any,
        slot: Any = None,
        known: Mapping[Value, Traced] | None = None,
    ) -> None:
        """`lane_codes` points to the first lane's code in the first inner group."""
        self._shape, self._function, self._builder = shape, function, function.builder
        self._lane_codes, self._slot = lane_codes, slot
        self._values: dict[Value, Traced] = dict(known or {})
        self._splines: dict[Value, list[Any]] = {}

    def enter_step(self, slot: Any) -> "ValueEmitter":
        return ValueEmitter(self._shape, self._function, self._lane_codes, slot)

    def load_slope(self, variable: int) -> Traced:
        """Return that of the partition."""
        function, stride = self._function, len(self._shape.variables) + 2
        slopes = function.advance_pointer(function.load_buffer(SLOPES), function.partition, stride)
        return self.broadcast(load_scalar(self._builder, slopes, variable))

    def load_integer(self, operand: int) -> Any:
        return load_scalar(self._builder, self._function.operands, operand)

    def load_pointer(self, operand: int, element: Any = FLOAT) -> Any:
        return self._builder.inttoptr(self.load_integer(operand), element.as_pointer())

    def load_constant(self, operand: int) -> Traced:
        return self.broadcast(self._builder.bitcast(self.load_integer(operand), FLOAT))

    def broadcast(self, scalar: Any) -> Traced:
        return Traced(self._builder, broadcast_scalar(self._builder, scalar, REGISTER_WIDTH))

    def load_codes(self, codes: Codes) -> list[Any]:
        """Return a scalar for each lane."""
        builder = self._builder
        if codes.level == "outer":
            return [self._function.partition] * REGISTER_WIDTH
        if codes.level == "inner":
            first = builder.gep(self._lane_codes, [INDEX(LANE_COUNT * codes.index_or_size)])
        else:
            array = self.load_pointer(codes.array, ir.IntType(8 * codes.index_or_size))
            first = builder.gep(array, [self._slot])
        return [load_index(builder, first, lane) for lane in LANES]

    def gather_floats(self, table: Any, indices: Sequence[Any]) -> Traced:
        """Scalar loads beat most gather instructions."""
        builder = self._builder
        scalars = [builder.load(builder.gep(table, [index])) for index in indices]
        return Traced(builder, build_vector(builder, scalars))

    def get_value(self, value: Value) -> Any:
        if value not in self._values:
            self._values[value] = self._emit_value(value)
        return self._values[value]

    def _emit_value(self, value: Value) -> Any:
        settings = value.settings
        match value.operator:
            case "constant":
                return self.load_constant(*settings)
            case "load":
                return self._load_numbers(*settings)
            case "lookup":
                table = self.load_pointer(settings[0])
                return self.gather_floats(table, self.load_codes(settings[1]))
            case "spline":
                key = value._replace(settings=settings[:-1])
                if key not in self._splines:
                    argument = self.get_value(value.arguments[0])
                    self._splines[key] = self._emit_splines(argument, *key.settings)
                return Traced(self._builder, self._splines[key][settings[-1]])
        return FUNCTIONS[value.operator](*map(self.get_value, value.arguments))

    def _load_numbers(self, operand: int, dtype_name: str) -> Traced:
        builder, dtype = self._builder, np.dtype(dtype_name)
        floats = {4: ir.FloatType(), 8: FLOAT}
        element = floats[dtype.itemsize] if dtype.kind == "f" else ir.IntType(8 * dtype.itemsize)
        pointer = builder.gep(self.load_pointer(operand, element), [self._slot])
        vector = load_vector(builder, pointer, element, REGISTER_WIDTH)
        convert = {"f": builder.fpext, "i": builder.sitofp, "u": builder.uitofp}[dtype.kind]
        return Traced(builder, convert(vector, FLOATS))

    def _emit_splines(
        self,
        argument: Any,
        origins: int,
        coefficients: int,
        origin_count: int,
        power_count: int,
        column_count: int,
    ) -> list[Any]:
        """Evaluate all columns of one slot in a vector, from the coefficients of its interval."""
        builder, width, starts = self._builder, pad_width(column_count), self.load_pointer(origins)
        origin, offset = self.broadcast(builder.load(starts)), 0.0
        for index in range(1, origin_count):
            knot = self.broadcast(load_scalar(builder, starts, index))
            is_below = argument < knot
            origin = is_below.select(origin, knot)
            offset = is_below.select(offset, index * power_count * width)
        integers = ir.VectorType(ir.IntType(32), REGISTER_WIDTH)
        offsets = self.spill_vector(builder.fptosi(argument.convert(offset), integers))
        distances = self.spill_vector((argument - origin).value)
        table = self.load_pointer(coefficients)
        intervals = [builder.gep(table, [builder.zext(offset, INDEX)]) for offset in offsets]
        columns: list[Any] = []
        for start, size in list_blocks(width):
            rows = []
            for interval, distance in zip(intervals, distances, strict=True):
                *others, row = (
                    load_vector(builder, builder.gep(interval, [INDEX(position)]), FLOAT, size)
                    for position in range(start, power_count * width, width)
                )
                distances_vector = broadcast_scalar(builder, distance, size)
                for coefficient in reversed(others):
                    row = multiply_add(builder, row, distances_vector, coefficient)
                rows.append(row)
            columns += convert_to_columns(builder, rows)
        return columns

    def spill_vector(self, vector: Any) -> list[Any]:
        """Return its lanes through memory. Unlike extractions, loads need no vector unit."""
        builder = self._builder
        memory = cgutils.alloca_once(builder, vector.type)
        first = builder.bitcast(memory, vector.type.element.as_pointer())
        store_vector(builder, first, vector)
        # LLVM would forward the store to each load at a constant offset.
        first = builder.gep(first, [builder.lshr(self._function.partition, INDEX(63))])
        return [load_scalar(builder, first, lane) for lane in LANES]
