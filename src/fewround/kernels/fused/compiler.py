"""Compiling the kernel of a `Shape`, once for each machine."""

import functools
import threading
from collections import deque
from contextlib import suppress
from typing import Any, NamedTuple

import llvmlite.binding as llvm
import xxhash
from numba.core.registry import cpu_target

from fewround.jit import read_cache_entry, write_cache_entry
from fewround.kernels.fused.emitter import emit_module
from fewround.kernels.fused.function import FUNCTION_NAME
from fewround.kernels.fused.shape import Shape

_LOCK = threading.Lock()  # a target machine is not thread-safe
# The shapes of the rounds that will probably follow a score; see `compile_expected_kernels`.
EXPECTED_SHAPES = deque[Shape](maxlen=8)


class Kernel(NamedTuple):
    address: int
    engine: Any  # owns the code at `address`


@functools.lru_cache(maxsize=256)
def get_kernel(shape: Shape) -> Kernel:
    """Return the kernel of a shape with numbered operands, from the cache on disk if possible."""
    name = f"fused-{xxhash.xxh3_128_hexdigest(repr(shape).encode())}.o"
    with _LOCK:
        if (code := read_cache_entry(name)) is None:
            write_cache_entry(name, code := compile_shape(shape))
        engine = llvm.create_mcjit_compiler(
            llvm.parse_assembly("", llvm.create_context()), _create_target_machine()
        )
        engine.add_object_file(llvm.ObjectFileRef.from_data(code))
        engine.finalize_object()
        return Kernel(engine.get_function_address(FUNCTION_NAME), engine)


def compile_expected_kernels() -> None:
    """A worker calls it after its reply, while the exchange waits for the other workers."""
    with suppress(IndexError):  # another thread may take the last one
        while True:
            get_kernel(EXPECTED_SHAPES.popleft())


def compile_shape(shape: Shape) -> bytes:
    """Return an object file. The loop is already vectorized, so few passes can improve it."""
    machine = _create_target_machine()
    module = llvm.parse_assembly(str(emit_module(shape)), llvm.create_context())
    module.triple = machine.triple
    passes = llvm.create_new_module_pass_manager()
    passes.add_sroa_pass()
    passes.add_aggressive_dce_pass()
    passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    return bytes(machine.emit_object(module))


def _create_target_machine() -> Any:
    """It has the processor of Numba's settings, which also select the directory of the cache."""
    triple, cpu_name, features = cpu_target.target_context.codegen().magic_tuple()
    return llvm.Target.from_triple(triple).create_target_machine(cpu_name, features, 2, jit=True)
