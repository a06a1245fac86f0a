"""Emitting the `Value` and the `Codes` of a vector of slots.

operator     settings
constant     the operand of a float
load         the operand of an array by slot, and the name of its dtype
lookup       the operand of an array of float64, and the `Codes` that index it
spline       the operands of the origins and of the coefficients; the numbers of origins, of
             powers and of columns; and the column. See `inputs.py`.
any other    none; it is a key of `FUNCTIONS`
"""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from llvmlite import ir

from fewround.kernels.fused.function import FLOATS, INDEX, SLOPES, KernelFunction
from fewround.kernels.fused.shape import Codes, Shape, Value
from fewround.kernels.fused.splines import emit_splines
from fewround.kernels.tracing import Traced
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    call_intrinsic,
    load_index,
    load_scalar,
    load_vector,
)
from fewround.segments.format import LANE_COUNT

_PREFETCH_SLOT_COUNT = 1024
LANES = range(REGISTER_WIDTH)
_SMALLEST_NORMAL = float(np.finfo(np.float64).tiny)


def _trace_logarithm(value: Any) -> Any:
    """Unlike the logarithm of a row function, it accepts a subnormal number."""
    is_subnormal = value < _SMALLEST_NORMAL
    shift = is_subnormal.select(64 * np.log(2.0), 0.0)
    return np.log(is_subnormal.select(value * 2.0**64, value)) - shift


def _call_intrinsic(name: str, value: Traced) -> Traced:
    full_name = f"{name}.v{REGISTER_WIDTH}f64"
    return Traced(value.builder, call_intrinsic(value.builder, full_name, FLOATS, [value.value]))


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
    "negative": lambda value: Traced(value.builder, value.builder.fneg(value.value)),
    "abs": lambda value: _call_intrinsic("fabs", value),
    "sqrt": lambda value: _call_intrinsic("sqrt", value),
    "minimum": np.minimum,
    "maximum": np.maximum,
    "log": _trace_logarithm,
}
# Their results can differ from the `Encoder`'s in the last bits, and `log` is finite at 0 and at
# infinity. All other operators give the same bits for the same operands.
_APPROXIMATE_OPERATORS = ("log", "spline")
# They keep such an error small, and are not finite for an infinite operand, which binding refuses.
TOLERANT_OPERATORS = ("add", "subtract", "multiply", "negative", "abs")


def is_exact(value: Value) -> bool:
    """Return whether the kernel computes the bits that the `Encoder` and `predict` compute."""
    return value.operator not in _APPROXIMATE_OPERATORS and all(map(is_exact, value.arguments))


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
        self._splines: dict[Any, list[Any]] = {}

    def enter_step(self, slot: Any) -> "ValueEmitter":
        return ValueEmitter(self._shape, self._function, self._lane_codes, slot)

    def load_slope(self, variable: int, width: int = REGISTER_WIDTH) -> Traced:
        """Return that of the partition."""
        function, stride = self._function, len(self._shape.variables) + 2
        slopes = function.advance_pointer(function.load_buffer(SLOPES), function.partition, stride)
        return self._function.broadcast(load_scalar(self._builder, slopes, variable), width)

    def load_codes(self, codes: Codes) -> list[Any]:
        """Return a scalar for each lane."""
        builder = self._builder
        if codes.level == "outer":
            return [self._function.partition] * REGISTER_WIDTH
        if codes.level == "inner":
            first = builder.gep(self._lane_codes, [INDEX(LANE_COUNT * codes.index_or_size)])
        else:
            array = self._function.load_pointer(codes.array, ir.IntType(8 * codes.index_or_size))
            first = builder.gep(array, [self._slot])
            self._function.prefetch_element(first, _PREFETCH_SLOT_COUNT)
        return [load_index(builder, first, lane) for lane in LANES]

    def get_value(self, value: Value) -> Any:
        if value not in self._values:
            self._values[value] = self._emit_value(value)
        return self._values[value]

    def _emit_value(self, value: Value) -> Any:
        settings = value.settings
        match value.operator:
            case "constant":
                return self._function.load_constant(*settings)
            case "load":
                return self._load_numbers(*settings)
            case "lookup":
                table = self._function.load_pointer(settings[0])
                return self._function.gather_floats(table, self.load_codes(settings[1]))
            case "spline":
                if (key := (*value.arguments, settings[0])) not in self._splines:
                    argument = self.get_value(*value.arguments)
                    self._splines[key] = emit_splines(self._function, settings[0], argument)
                return self._splines[key][settings[1]]
        return FUNCTIONS[value.operator](*map(self.get_value, value.arguments))

    def _load_numbers(self, operand: int, dtype_name: str) -> Traced:
        builder, dtype = self._builder, np.dtype(dtype_name)
        floats = {4: ir.FloatType(), 8: FLOAT}
        element = floats[dtype.itemsize] if dtype.kind == "f" else ir.IntType(8 * dtype.itemsize)
        pointer = builder.gep(self._function.load_pointer(operand, element), [self._slot])
        self._function.prefetch_element(pointer, _PREFETCH_SLOT_COUNT)
        vector = load_vector(builder, pointer, element, REGISTER_WIDTH)
        convert = {"f": builder.fpext, "i": builder.sitofp, "u": builder.uitofp}[dtype.kind]
        return Traced(builder, convert(vector, FLOATS))
