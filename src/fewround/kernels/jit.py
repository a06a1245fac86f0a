"""The decorators that compile kernels."""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

import numba
from numba.extending import register_jitable

from fewround.compilation import Function, compile_with_cache
from fewround.model import families

# Kernels neither allocate nor raise, so they need no reference counts and no checks for zero.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False}


def _hash_sources() -> str:
    paths = [Path(families.__file__), *sorted(Path(__file__).parent.glob("*.py"))]
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()[:12]


_SOURCE_DIGEST = _hash_sources()


def _set_cache_name(function: Callable[..., Any], name: str) -> None:
    """Numba checks only the file that defines a function, but kernels inline other files."""
    function.__qualname__ = f"{name}_{_SOURCE_DIGEST}"


def define_kernel(function: Function) -> Function:
    """Compile a function that Python calls, on first use, and cache it on disk."""
    _set_cache_name(function, function.__name__)
    return cast(Function, compile_with_cache(function, numba.njit, nogil=True, **_OPTIONS))


def compile_callback(function: Callable[..., Any], name: str, signature: Any) -> Any:
    """Compile a function that kernels call through its `address`, and cache it on disk."""
    _set_cache_name(function, name)
    return compile_with_cache(function, numba.cfunc, sig=signature, **_OPTIONS)


def define_inline(function: Function) -> Function:
    """Make a function callable from kernels, which inline it."""
    options = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(Function, register_jitable(**_OPTIONS, **options)(function))
