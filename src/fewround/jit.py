"""The decorators that compile code with Numba, and the cache of that code on disk.

Numba's own cache checks only the file that defines a function, mixes up the specializations of
processes that compile at the same time, and raises if a file is damaged or the disk is full. Here
each specialization is one file with a checksum, and a file that cannot be used is a cache miss.
"""

import functools
import os
import pickle
import re
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar, cast

import llvmlite
import numba
import numpy as np
import xxhash
from llvmlite import ir
from numba.core import caching, cgutils, serialize
from numba.core.ccallback import CFunc
from numba.core.compiler import CompileResult
from numba.core.registry import cpu_target
from numba.extending import intrinsic, register_jitable

from fewround.cache_files import read_cache_file, write_cache_file

Function = TypeVar("Function", bound=Callable[..., Any])

# Kernels neither allocate nor raise, so they need no reference counts and no checks for zero.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False}
_COMPILER_IMPORT = re.compile(rb"^(from|import) (fewround\.jit|numba|llvmlite)\b", re.MULTILINE)
# These import no compiler, but compiled code contains their constants or traces their functions.
_INLINED_SOURCES = (
    "kernels/fused/lanes.py",
    "kernels/fused/shape.py",
    "kernels/pass_plan.py",
    "model/families/binomial_links.py",
    "model/families/families.py",
    "model/families/row_math.py",
)


def read_compiled_sources() -> dict[str, bytes]:
    """Return the modules that compiled code is built from, by their path in the package."""
    root = Path(__file__).parent
    sources = {path.relative_to(root).as_posix(): path.read_bytes() for path in root.rglob("*.py")}
    return {
        name: source
        for name, source in sorted(sources.items())
        if name in _INLINED_SOURCES or _COMPILER_IMPORT.search(source)
    }


_SOURCE_DIGEST = xxhash.xxh3_128_hexdigest(b"".join(read_compiled_sources().values()))


@functools.cache
def get_cache_directory() -> Path:
    """Return the directory for this source, these compilers and this processor."""
    user_cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111
    versions = (sys.version, numba.__version__, llvmlite.__version__, np.__version__)
    processor = cpu_target.target_context.codegen().magic_tuple()
    digest = xxhash.xxh3_64_hexdigest(repr((_SOURCE_DIGEST, versions, processor)).encode())
    return Path(os.environ.get("NUMBA_CACHE_DIR") or user_cache, "fewround", digest)


def read_cache_entry(name: str) -> bytes | None:
    """Return None if the entry is missing, unreadable or damaged."""
    payload = read_cache_file(get_cache_directory() / name, name)
    return None if payload is None else bytes(payload)


def write_cache_entry(name: str, content: bytes) -> bool:
    """Return whether the entry was written. It has no data, so other users may read it."""
    with suppress(OSError):
        get_cache_directory().mkdir(parents=True, exist_ok=True)
        return write_cache_file(get_cache_directory() / name, name, content, 0o666)
    return False


class _FunctionCache(caching.NullCache):  # type: ignore[misc]
    def __init__(self, function: Callable[..., Any]) -> None:
        self._name = f"{function.__module__}.{function.__qualname__}"

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        content = read_cache_entry(self._get_entry_name(signature))
        return content and CompileResult._rebuild(target_context, *pickle.loads(content))

    def save_overload(self, signature: Any, result: Any) -> None:
        if not result.library.has_dynamic_globals:  # addresses are valid in this process only
            write_cache_entry(self._get_entry_name(signature), serialize.dumps(result._reduce()))

    def _get_entry_name(self, signature: Any) -> str:
        return f"{self._name}-{xxhash.xxh3_64_hexdigest(repr(signature).encode())}.nbc"


def _create_dispatcher(function: Function, **options: Any) -> Function:
    dispatcher = numba.njit(no_cfunc_wrapper=True, **_OPTIONS | options)(function)
    dispatcher._cache = _FunctionCache(function)
    return cast(Function, dispatcher)


def define_kernel(function: Function) -> Function:
    """Compile a function that Python calls, on first use. It releases the GIL."""
    return _create_dispatcher(function, nogil=True)


def define_allocating_kernel(function: Function) -> Function:
    """Like `define_kernel`, with the reference counts that new arrays need."""
    return _create_dispatcher(function, nogil=True, _nrt=True)


def define_subroutine(function: Function) -> Function:
    """Make a function callable from compiled code. A call from Python interprets it."""
    return cast(Function, register_jitable(**_OPTIONS, no_cfunc_wrapper=True)(function))


def define_inline(function: Function) -> Function:
    """Like `define_subroutine`, but every caller inlines it."""
    options = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(Function, register_jitable(**_OPTIONS, **options)(function))


def compile_callback(function: Callable[..., Any], name: str, signature: Any) -> Any:
    """Compile a function that kernels call through its `address`. `name` identifies its code."""
    function.__qualname__ = name
    callback: Any = CFunc(function, (signature.args, signature.return_type), {}, dict(_OPTIONS))
    callback._cache = _FunctionCache(function)
    callback.compile()
    return callback


def prefetch_address(builder: Any, address: Any) -> None:
    """Start loading a cache line. Any address is allowed."""
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    pointer = builder.inttoptr(address, cgutils.voidptr_t)
    builder.call(function, [pointer, cgutils.int32_t(0), cgutils.int32_t(3), cgutils.int32_t(1)])


@intrinsic  # type: ignore[untyped-decorator]
def cast_pointer(_: Any, address: Any, scalar_class: Any) -> Any:
    """Return an integer address, or a pointer, as a pointer to a NumPy scalar type."""
    result = numba.types.CPointer(scalar_class.instance_type)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        convert = builder.bitcast if isinstance(address, numba.types.CPointer) else builder.inttoptr
        return convert(arguments[0], context.get_value_type(result))

    return result(address, scalar_class), generate
