"""Emitting LLVM IR for short vectors.

LLVM splits each vector into the registers of the machine at hand.
"""

import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.registry import cpu_target

LANE_COUNT = 8  # float64 values in a cache line
FLOAT = ir.DoubleType()
_INT32 = ir.IntType(32)


def has_cpu_feature(name: str) -> bool:
    """Return whether the target CPU has this LLVM feature. Numba's cache key includes them."""
    _, _, features = cpu_target.target_context.codegen().magic_tuple()
    return f"+{name}" in features.split(",")


REGISTER_WIDTH = 8 if has_cpu_feature("avx512f") else 4  # in float64 values


@contextmanager
def emit_loop(builder: Any, start: Any, stop: Any, step: int) -> Iterator[Any]:
    """Yield the index of a loop that LLVM neither unrolls nor vectorizes again."""
    with cgutils.for_range_slice(builder, start, stop, stop.type(step)) as (index, _):
        yield index
        last_block = builder.block
    module = builder.module
    option = module.add_metadata([ir.MetaDataString(module, "llvm.loop.disable_nonforced")])
    loop = module.add_metadata([ir.MetaDataString(module, f"loop {len(module.metadata)}")])
    loop.operands = (loop, option)  # a loop's metadata starts with a reference to itself
    last_block.terminator.set_metadata("llvm.loop", loop)


def emit_cases(builder: Any, selector: Any, values: range) -> Iterator[int]:
    """Yield each value with `builder` in the block that runs if `selector` equals it."""
    end = builder.append_basic_block()
    switch = builder.switch(selector, end)
    for value in values:
        block = builder.append_basic_block()
        switch.add_case(value, block)
        builder.position_at_end(block)
        yield value
        builder.branch(end)
    builder.position_at_end(end)


def load_scalar(builder: Any, pointer: Any, index: int) -> Any:
    return builder.load(builder.gep(pointer, [cgutils.intp_t(index)], inbounds=True))


def load_index(builder: Any, pointer: Any, index: int) -> Any:
    """Load an unsigned integer, widened for address arithmetic."""
    return builder.zext(load_scalar(builder, pointer, index), cgutils.intp_t)


def load_vector(builder: Any, pointer: Any, element: Any = FLOAT, width: int = LANE_COUNT) -> Any:
    vector_type = ir.VectorType(element, width)
    return builder.load(builder.bitcast(pointer, vector_type.as_pointer()), align=1)


def store_vector(builder: Any, pointer: Any, vector: Any) -> None:
    builder.store(vector, builder.bitcast(pointer, vector.type.as_pointer()), align=1)


def build_vector(builder: Any, scalars: Sequence[Any]) -> Any:
    vector = ir.VectorType(scalars[0].type, len(scalars))(ir.Undefined)
    for lane, scalar in enumerate(scalars):
        vector = builder.insert_element(vector, scalar, _INT32(lane))
    return vector


def shuffle_vectors(builder: Any, left: Any, right: Any, lanes: Sequence[int]) -> Any:
    """Select `lanes` of the concatenation of two vectors."""
    return builder.shuffle_vector(left, right, _create_mask(tuple(lanes)))


@functools.cache
def _create_mask(lanes: tuple[int, ...]) -> Any:
    return ir.VectorType(_INT32, len(lanes))(list(lanes))


def call_intrinsic(builder: Any, name: str, result_type: Any, arguments: Sequence[Any]) -> Any:
    signature = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, signature, f"llvm.{name}")
    return builder.call(function, arguments)


def map_registers(builder: Any, function: Callable[..., Any], *vectors: Any) -> Any:
    """Apply `function` to each `REGISTER_WIDTH` lanes of `vectors`, and join the results."""
    if (count := vectors[0].type.count) == REGISTER_WIDTH:
        return function(*vectors)
    low, high = (
        map_registers(builder, function, *(shuffle_vectors(builder, x, x, lanes) for x in vectors))
        for lanes in (range(count // 2), range(count // 2, count))
    )
    return shuffle_vectors(builder, low, high, range(count))


def broadcast_scalar(builder: Any, scalar: Any, width: int = LANE_COUNT) -> Any:
    vector = build_vector(builder, [scalar])
    return shuffle_vectors(builder, vector, vector, [0] * width)


def gather_vector(builder: Any, table: Any, indices: Any, width: int = LANE_COUNT) -> Any:
    """Return `table[indices[i]]` for each lane. Scalar loads beat most gather instructions."""
    offsets = (load_index(builder, indices, lane) for lane in range(width))
    return build_vector(builder, [builder.load(builder.gep(table, [offset])) for offset in offsets])


def permute_bytes(builder: Any, table: Any, indices: Any) -> Any:
    """Return `table[indices[i]]` for two vectors of 32 bytes. The CPU must have AVX2.

    The instruction looks up 16 entries, so it runs once for each half of the table.
    """
    function_type = ir.FunctionType(table.type, [table.type] * 2)
    function = cgutils.get_or_insert_function(
        builder.module, function_type, "llvm.x86.avx2.pshuf.b"
    )
    halves = (shuffle_vectors(builder, table, table, [*range(i, i + 16)] * 2) for i in (0, 16))
    low, high = (builder.call(function, [half, indices]) for half in halves)
    return builder.select(builder.icmp_signed("<", indices, indices.type(16)), low, high)


def multiply_add(builder: Any, left: Any, right: Any, addend: Any) -> Any:
    return builder.fadd(builder.fmul(left, right, flags=["contract"]), addend, flags=["contract"])


def add_lanes(builder: Any, vectors: Sequence[Any]) -> Any:
    """Return the sum of each vector. There may be twice as many vectors as each has lanes."""
    count, width = len(vectors), vectors[0].type.count
    even, odd = range(0, 2 * width, 2), range(1, 2 * width, 2)
    for _ in range(width.bit_length() - 1):  # each step adds neighbouring lanes
        pairs = itertools.zip_longest(vectors[::2], vectors[1::2], fillvalue=vectors[-1])
        vectors = [
            builder.fadd(
                shuffle_vectors(builder, *pair, even), shuffle_vectors(builder, *pair, odd)
            )
            for pair in pairs
        ]
    return shuffle_vectors(builder, vectors[0], vectors[-1], range(count))


def add_to_memory(builder: Any, pointer: Any, vector: Any) -> None:
    previous = load_vector(builder, pointer, FLOAT, vector.type.count)
    store_vector(builder, pointer, builder.fadd(previous, vector))


def transpose_vectors(builder: Any, vectors: Sequence[Any]) -> Sequence[Any]:
    """Transpose each square of `len(vectors)` lanes, which must be a power of two.

    Each step exchanges one bit of the vector's index with that bit of the lane's.
    """
    width, indices = vectors[0].type.count, range(len(vectors))
    for bit in (2**exponent for exponent in range(len(vectors).bit_length() - 1)):
        low = [width + (lane ^ bit) if lane & bit else lane for lane in range(width)]
        high = [lane + bit for lane in low]
        vectors = [
            shuffle_vectors(builder, vectors[i & ~bit], vectors[i | bit], high if i & bit else low)
            for i in indices
        ]
    return vectors
