"""Compiling NumPy expressions to vector instructions.

A function without branches that is called with `Traced` values emits LLVM IR instead of computing.
A value of `TRACED_LANE_COUNT` floats spans several registers, whose independent instructions hide
each other's latency.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba.core import cgutils
from numpy.lib.mixins import NDArrayOperatorsMixin

from fewround.kernels.vector_ir import REGISTER_WIDTH, call_intrinsic, map_registers
from fewround.model.families.row_math import evaluate_polynomial, multiply_lazily

TRACED_LANE_COUNT = 16
FLOATS = ir.VectorType(ir.DoubleType(), TRACED_LANE_COUNT)

_ARITHMETIC = {np.add: "fadd", np.subtract: "fsub", np.multiply: "fmul", np.divide: "fdiv"}
_COMPARISONS = {np.less: "<", np.greater: ">", np.not_equal: "!="}

_LOG2_HIGH = float(np.float32(math.log(2.0)))  # its product with an exponent is exact
_LOG2_LOW = -1.904654299957768e-09  # log(2) - _LOG2_HIGH
_MANTISSA_BITS = 52
_BIAS = 1023
# Adding this rounds to an integer, and leaves that integer plus `_BIAS` in the low bits of the sum.
_ROUNDER = 2.0**_MANTISSA_BITS + _BIAS
_EXP_SERIES = [1.0 / math.factorial(degree) for degree in range(13)]
_LOG_SERIES = [2.0 / degree for degree in range(1, 21, 2)]


def _get_bits(value: float) -> int:
    return int(np.float64(value).view(np.int64))


class Traced(NDArrayOperatorsMixin):
    """A vector of floats, or the booleans of a comparison, in a function being compiled.

    Arithmetic with a literal 0 or 1 emits nothing, so a literal zero response removes its terms.
    """

    def __init__(self, builder: Any, value: Any) -> None:
        self.builder = builder
        self.value = value

    def convert(self, operand: Any) -> Any:
        """Return the IR vector of a traced value or a number."""
        if isinstance(operand, Traced):
            return operand.value
        return create_splat(ir.DoubleType(), self.value.type.count, float(operand))

    def select(self, if_true: Any, if_false: Any) -> "Traced":
        operands = map(self.convert, (if_true, if_false))
        return Traced(self.builder, self.builder.select(self.value, *operands))

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if (folded := _fold_literal(ufunc, inputs)) is not None:
            return folded
        builder, operands = self.builder, [self.convert(operand) for operand in inputs]
        if ufunc in _ARITHMETIC:
            emit = getattr(builder, _ARITHMETIC[ufunc])
            return Traced(builder, emit(*operands, flags=["contract"]))  # allows multiply-add
        if ufunc in _COMPARISONS:
            compare = builder.fcmp_unordered if ufunc is np.not_equal else builder.fcmp_ordered
            return Traced(builder, compare(_COMPARISONS[ufunc], *operands))
        if ufunc is np.bitwise_and:
            return Traced(builder, builder.and_(*operands))
        if ufunc is np.maximum:  # NaN in the first operand propagates
            return np.less(*inputs).select(inputs[1], inputs[0])
        if ufunc is np.minimum:
            return np.greater(*inputs).select(inputs[1], inputs[0])
        if ufunc is np.exp:
            return _trace_exp(self)
        return _trace_log(self) if ufunc is np.log else NotImplemented


def _fold_literal(ufunc: np.ufunc, inputs: tuple[Any, ...]) -> Any:
    """Return the result of arithmetic with a literal 0 or 1, or None if it needs an instruction."""
    if ufunc not in _ARITHMETIC:
        return None
    left, right = inputs
    if ufunc in (np.add, np.multiply) and not isinstance(left, Traced):
        left, right = right, left
    if isinstance(right, Traced):
        return 0.0 if ufunc is np.divide and not isinstance(left, Traced) and left == 0 else None
    if ufunc is np.multiply and right == 0:
        return 0.0
    return left if right == (0 if ufunc in (np.add, np.subtract) else 1) else None


@functools.lru_cache(maxsize=1024)
def create_splat(element: Any, lane_count: int, value: float) -> Any:
    """Return a vector of equal constants. A cached one is formatted only once."""
    return ir.VectorType(element, lane_count)(value)


@multiply_lazily.register(Traced)
def _trace_lazy_product(factor: Traced, compute: Callable[[], Any]) -> Traced:
    builder = factor.builder
    product = cgutils.alloca_once_value(builder, factor.convert(0.0))
    is_nonzero = builder.bitcast((factor != 0.0).value, ir.IntType(factor.value.type.count))
    with builder.if_then(cgutils.is_not_null(builder, is_nonzero)):
        builder.store(factor.convert(factor * compute()), product)
    return Traced(builder, builder.load(product))


def _trace_exp(argument: Traced) -> Any:
    """The relative error is below 1e-15. The result may be infinite above 709.4, and is never 0."""
    builder = argument.builder
    value: Any = argument
    value = np.minimum(np.maximum(value, -708.0), 710.0)
    if REGISTER_WIDTH == 8:
        return _trace_tabulated_exp(value)
    rounded = value * (1.0 / math.log(2.0)) + _ROUNDER
    exponent = rounded - _ROUNDER
    remainder = (value - exponent * _LOG2_HIGH) - exponent * _LOG2_LOW  # at most log(2) / 2
    shift = create_splat(ir.IntType(64), argument.value.type.count, _MANTISSA_BITS)
    bits = builder.shl(builder.bitcast(rounded.value, shift.type), shift)
    power = Traced(builder, builder.bitcast(bits, argument.value.type))
    return evaluate_polynomial(_EXP_SERIES, remainder) * power


def _trace_tabulated_exp(value: Any) -> Any:
    """exp(x) = 2 ** (k / 16) * exp(r). AVX-512 looks up 16 floats, and scales, in one step each."""
    builder, rounder = value.builder, 1.5 * 2.0 ** (_MANTISSA_BITS - 4)
    rounded = value * (1.0 / math.log(2.0)) + rounder  # its lowest 4 bits are k modulo 16
    exponent = rounded - rounder
    remainder = (value - exponent * _LOG2_HIGH) - exponent * _LOG2_LOW  # at most log(2) / 32
    floats, integers = ir.VectorType(ir.DoubleType(), 8), ir.VectorType(ir.IntType(64), 8)
    low, high = (floats([2.0 ** (k / 16) for k in range(i, i + 8)]) for i in (0, 8))

    def look_up(bits: Any) -> Any:
        arguments = low, builder.bitcast(bits, integers), high
        return call_intrinsic(builder, "x86.avx512.vpermi2var.pd.512", floats, arguments)

    def scale(mantissa: Any, power: Any) -> Any:
        arguments = mantissa, power, mantissa, ir.IntType(8)(-1), ir.IntType(32)(4)  # no mask
        return call_intrinsic(builder, "x86.avx512.mask.scalef.pd.512", floats, arguments)

    power = Traced(builder, map_registers(builder, look_up, rounded.value))
    series = evaluate_polynomial(_EXP_SERIES[:8], remainder)
    return Traced(builder, map_registers(builder, scale, (series * power).value, exponent.value))


def _trace_log(argument: Traced) -> Any:
    """The argument must be positive, finite and normal. The relative error is below 1e-15."""
    builder, floats = argument.builder, argument.value.type
    create_integers = functools.partial(create_splat, ir.IntType(64), floats.count)
    shift = create_integers(_MANTISSA_BITS)
    bits = builder.bitcast(argument.value, shift.type)
    root_distance = create_integers(_get_bits(1.0) - _get_bits(math.sqrt(0.5)))
    biased = builder.lshr(builder.add(bits, root_distance), shift)
    rounded = builder.or_(biased, create_integers(_get_bits(2.0**_MANTISSA_BITS)))
    exponent = Traced(builder, builder.bitcast(rounded, floats)) - _ROUNDER
    reduced = builder.sub(bits, builder.shl(builder.sub(biased, create_integers(_BIAS)), shift))
    mantissa = Traced(builder, builder.bitcast(reduced, floats))  # in [sqrt(1/2), sqrt(2))
    x = (mantissa - 1.0) / (mantissa + 1.0)  # log(mantissa) is 2 atanh(x)
    return exponent * math.log(2.0) + x * evaluate_polynomial(_LOG_SERIES, x * x)
