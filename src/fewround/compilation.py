"""Compilation by Numba, with a cache on disk where one can be written."""

import uuid
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from llvmlite import ir
from numba.core import caching, cgutils

Function = TypeVar("Function", bound=Callable[..., Any])


class _CacheFile(caching.IndexDataCacheFile):  # type: ignore[misc]
    """Gives the code of each specialization a file name that no other process chooses.

    Numba numbers these files without a lock. Processes that compile at the same time can take the
    same number, and the index then refers to the code of another signature or an older source.
    """

    def _data_name(self, number: int) -> str:
        return str(super()._data_name(uuid.uuid4().int))


def compile_with_cache(
    function: Callable[..., Any], create_decorator: Callable[..., Any], **options: Any
) -> Any:
    """Apply `numba.njit` or `numba.cfunc`. Without a cache, each process compiles again."""
    original, caching.IndexDataCacheFile = caching.IndexDataCacheFile, _CacheFile
    try:
        return create_decorator(cache=True, **options)(function)
    except RuntimeError:  # the package, the home directory and NUMBA_CACHE_DIR are not writable
        return create_decorator(**options)(function)
    finally:
        caching.IndexDataCacheFile = original


def compile_loop(function: Function) -> Function:
    """Compile a function that neither raises nor needs the GIL, on first use."""
    return cast(Function, compile_with_cache(function, numba.njit, nogil=True, error_model="numpy"))


def compile_function(function: Function) -> Function:
    """Compile without reference counting, which would cost two atomic operations per call."""
    return cast(Function, compile_with_cache(function, numba.njit, nogil=True, _nrt=False))


def prefetch_address(builder: Any, address: Any) -> None:
    """Start loading a cache line. Any address is allowed."""
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    pointer = builder.inttoptr(address, cgutils.voidptr_t)
    builder.call(function, [pointer, cgutils.int32_t(0), cgutils.int32_t(3), cgutils.int32_t(1)])
