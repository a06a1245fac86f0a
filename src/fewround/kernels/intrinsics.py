"""Pointers and short vectors for Numba.

The generated LLVM IR names no instruction set: LLVM splits each vector into the registers of the
machine at hand. Pointers index without bounds checks or negative wraparound, so loops vectorize.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, register_model

Pointer = Any

LANE_COUNT = 8  # float64 values in a vector: one cache line
BYTE_LANE_COUNT = 32

_VECTOR = ir.VectorType(ir.DoubleType(), LANE_COUNT)
_BYTES = ir.VectorType(ir.IntType(8), BYTE_LANE_COUNT)
_INT32 = ir.IntType(32)

define_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


class _VectorType(types.Type):  # type: ignore[misc]
    """`LANE_COUNT` float64 values."""


_vector = _VectorType("fewround.vector")


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, numba_type: Any) -> None:
        super().__init__(manager, numba_type, _VECTOR)


def _load(builder: Any, pointer: Any, vector_type: Any = _VECTOR) -> Any:
    return builder.load(builder.bitcast(pointer, vector_type.as_pointer()), align=1)


def _store(builder: Any, pointer: Any, value: Any) -> None:
    builder.store(value, builder.bitcast(pointer, value.type.as_pointer()), align=1)


def _shuffle(builder: Any, left: Any, right: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(left, right, ir.VectorType(_INT32, len(lanes))(lanes))


@define_intrinsic
def get_pointer(_: Any, array: Any) -> Any:
    """Return a pointer to the first element of a contiguous array."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return context.make_array(array)(context, builder, arguments[0]).data

    return types.CPointer(array.dtype)(array), generate


@define_intrinsic
def cast_pointer(_: Any, address: Any, scalar_class: Any) -> Any:
    """Return an integer address, or a pointer, as a pointer to a NumPy scalar type."""
    result = types.CPointer(scalar_class.instance_type)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        convert = builder.bitcast if isinstance(address, types.CPointer) else builder.inttoptr
        return convert(arguments[0], context.get_value_type(result))

    return result(address, scalar_class), generate


@define_intrinsic
def advance_pointer(_: Any, pointer: Any, _element_count: Any) -> Any:
    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return builder.gep(arguments[0], [arguments[1]], inbounds=True)

    return pointer(pointer, types.intp), generate


@define_intrinsic
def prefetch_address(_: Any, _address: Any) -> Any:
    """Start loading a cache line into the second-level cache. Any address is allowed."""

    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[_INT32] * 3])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        pointer = builder.inttoptr(arguments[0], cgutils.voidptr_t)
        builder.call(function, [pointer, _INT32(0), _INT32(2), _INT32(1)])

    return types.void(types.intp), generate


CALLBACK_SIGNATURE = types.void(types.CPointer(types.float64), types.intp, types.float64)


@define_intrinsic
def call_callback(_: Any, _address: Any, _pointer: Any, _count: Any, _parameter: Any) -> Any:
    """Call the function of `CALLBACK_SIGNATURE` at an address."""

    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [value.type for value in arguments[1:]])
        builder.call(builder.inttoptr(arguments[0], function_type.as_pointer()), arguments[1:])

    return types.void(types.intp, *CALLBACK_SIGNATURE.args), generate


@define_intrinsic
def look_up_bytes(_: Any, table: Any, indices: Any, output: Any) -> Any:
    """Set `output[i] = table[indices[i]]` for `BYTE_LANE_COUNT` bytes and as many entries.

    LLVM turns the element-wise form into byte permutations (pshufb, vpermb, tbl).
    """

    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        entries, keys = (_load(builder, pointer, _BYTES) for pointer in arguments[:2])
        result = _BYTES(ir.Undefined)
        for lane in map(_INT32, range(BYTE_LANE_COUNT)):
            entry = builder.extract_element(entries, builder.extract_element(keys, lane))
            result = builder.insert_element(result, entry, lane)
        _store(builder, arguments[2], result)

    return types.void(table, indices, output), generate


@define_intrinsic
def load_transposed(_: Any, pointer: Any, _stride: Any) -> Any:
    """Return the vectors v of a square block, where v[i][j] is `pointer[j * stride + i]`."""
    result = types.UniTuple(_vector, LANE_COUNT)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        start, stride = arguments
        offsets = [builder.mul(stride, stride.type(index)) for index in range(LANE_COUNT)]
        vectors = [_load(builder, builder.gep(start, [offset])) for offset in offsets]
        lanes = range(LANE_COUNT)
        for bit in (1, 2, 4):  # exchange this bit of the vector index and of the lane index
            low = [LANE_COUNT + (lane ^ bit) if lane & bit else lane for lane in lanes]
            high = [index + bit for index in low]
            vectors = [
                _shuffle(builder, vectors[i & ~bit], vectors[i | bit], high if i & bit else low)
                for i in lanes
            ]
        return context.make_tuple(builder, result, vectors)

    return result(pointer, types.intp), generate


@define_intrinsic
def scale_vectors(_: Any, vectors: Any, multipliers: Any) -> Any:
    """Return `vectors[i] * multipliers[i]` for each i."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        scalars = _load(builder, arguments[1])
        products = [
            builder.fmul(vector, _shuffle(builder, scalars, scalars, [index] * LANE_COUNT))
            for index, vector in enumerate(cgutils.unpack_tuple(builder, arguments[0]))
        ]
        return context.make_tuple(builder, vectors, products)

    return vectors(vectors, multipliers), generate


@define_intrinsic
def locate_rows(_: Any, table: Any, _stride: Any, indices: Any) -> Any:
    """Return `table + indices[i] * stride` for `LANE_COUNT` unsigned indices."""
    result = types.UniTuple(table, LANE_COUNT)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        start, stride, pointer = arguments
        offsets = [builder.mul(index, stride) for index in _load_indices(builder, pointer)]
        rows = [builder.gep(start, [offset], inbounds=True) for offset in offsets]
        return context.make_tuple(builder, result, rows)

    return result(table, types.intp, indices), generate


def _load_scalar(builder: Any, pointer: Any, index: int) -> Any:
    return builder.load(builder.gep(pointer, [cgutils.intp_t(index)], inbounds=True))


def _load_indices(builder: Any, pointer: Any) -> Any:
    for index in range(LANE_COUNT):
        yield builder.zext(_load_scalar(builder, pointer, index), cgutils.intp_t)


@define_intrinsic
def add_vectors(_: Any, rows: Any, vectors: Any) -> Any:
    """Add `vectors[i]` to the values at `rows[i]`, for each i in turn."""

    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        pointers, values = (cgutils.unpack_tuple(builder, argument) for argument in arguments)
        for pointer, value in zip(pointers, values, strict=True):
            _store(builder, pointer, builder.fadd(_load(builder, pointer), value))

    return types.void(rows, vectors), generate


@define_intrinsic
def add_first_lanes(_: Any, rows: Any, vectors: Any, indices: Any, multipliers: Any) -> Any:
    """Add `vectors[i][0] * multipliers[i]` to `rows[i][indices[i]]`, for each i in turn.

    `multipliers` may be None.
    """

    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        pointers, values = (cgutils.unpack_tuple(builder, argument) for argument in arguments[:2])
        for lane, index in enumerate(_load_indices(builder, arguments[2])):
            value = builder.extract_element(values[lane], _INT32(0))
            if multipliers != types.none:
                value = builder.fmul(value, _load_scalar(builder, arguments[3], lane))
            pointer = builder.gep(pointers[lane], [index], inbounds=True)
            builder.store(builder.fadd(builder.load(pointer), value), pointer)

    return types.void(rows, vectors, indices, multipliers), generate
