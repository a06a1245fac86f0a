"""Compilation by Numba, with a cache on disk where one can be written."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_with_cache(
    function: Callable[..., Any], create_decorator: Callable[..., Any], **options: Any
) -> Any:
    """Apply `numba.njit` or `numba.cfunc`. Without a cache, each process compiles again."""
    try:
        return create_decorator(cache=True, **options)(function)
    except RuntimeError:  # the package, the home directory and NUMBA_CACHE_DIR are not writable
        return create_decorator(**options)(function)


def compile_loop(function: Function) -> Function:
    """Compile a function that neither raises nor needs the GIL, on first use."""
    return cast(Function, compile_with_cache(function, numba.njit, nogil=True, error_model="numpy"))
