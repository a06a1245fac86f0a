"""Pointers and function addresses for Numba.

Pointers have no reference counts, bounds checks or negative wraparound.
"""

import functools
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

Pointer = Any

define_intrinsic: Callable[..., Callable[..., Any]] = intrinsic


def define_operation(signature: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Turn `emit(builder, *arguments)` into a function of `signature` that kernels call."""

    def define(emit: Callable[..., Any]) -> Callable[..., Any]:
        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
            result = emit(builder, *arguments)
            if isinstance(result, list):
                return context.make_tuple(builder, signature.return_type, result)
            return result

        return define_intrinsic(functools.wraps(emit)(lambda *_: (signature, generate)))

    return define


@define_intrinsic
def get_pointer(_: Any, array: Any) -> Any:
    """Return a pointer to the first element of a contiguous array."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return context.make_array(array)(context, builder, arguments[0]).data

    return types.CPointer(array.dtype)(array), generate


@define_intrinsic
def advance_pointer(_: Any, pointer: Any, _element_count: Any) -> Any:
    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return builder.gep(arguments[0], [arguments[1]])

    return pointer(pointer, types.intp), generate


@define_intrinsic
def call_address(_: Any, _address: Any, values: Any) -> Any:
    """Call a compiled callback with a tuple of values, whose types must be its signature's."""

    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        operands = cgutils.unpack_tuple(builder, arguments[1])
        function_type = ir.FunctionType(ir.VoidType(), [operand.type for operand in operands])
        builder.call(builder.inttoptr(arguments[0], function_type.as_pointer()), operands)

    return types.void(types.intp, values), generate
