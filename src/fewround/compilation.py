"""Compilation by Numba, with a cache on disk where one can be written."""

import uuid
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.core import caching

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
