"""Time the predictor's look-ups as AVX-512 permutations of six tables of 32 effects.

    python experiments/kernel_permutations.py

Within a pass this was 3% faster than scalar look-ups, too little for a second path that serves only
small groups on one instruction set. See journal/kernel.md.
"""

import timeit

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from fewround.kernels.intrinsics import define_operation, get_pointer
from fewround.kernels.tile import COLUMN, TILE_ROW_COUNT, iterate_rows, load_rows
from fewround.kernels.vector_ir import FLOAT, store_vector

GROUP_COUNT, CELL_COUNT, REPEAT_COUNT = 6, 32, 1_000
FLOATS, INDICES = ir.VectorType(FLOAT, 8), ir.VectorType(ir.IntType(64), 8)


@define_operation(types.void(COLUMN, COLUMN, types.CPointer(types.uint16)))
def sum_effects(builder, output, effects, codes):
    permute = cgutils.get_or_insert_function(
        builder.module,
        ir.FunctionType(FLOATS, [FLOATS, INDICES, FLOATS]),
        "llvm.x86.avx512.vpermi2var.pd.512",
    )
    starts = range(0, GROUP_COUNT * CELL_COUNT, 8)
    parts = [load_rows(builder, effects, cgutils.intp_t(start), 8) for start in starts]
    with iterate_rows(builder, cgutils.intp_t(TILE_ROW_COUNT), 8) as row:
        total = FLOATS(0.0)
        for group in range(GROUP_COUNT):
            first = builder.add(row, row.type(group * TILE_ROW_COUNT))
            cells = builder.zext(load_rows(builder, codes, first, 8), INDICES)
            low, high = (
                builder.call(permute, [parts[index], cells, parts[index + 1]])
                for index in (4 * group, 4 * group + 2)
            )
            is_low = builder.icmp_signed("<", cells, INDICES(16))
            total = builder.fadd(total, builder.select(is_low, low, high))
        store_vector(builder, builder.gep(output, [row]), total)


@numba.njit
def repeat_look_ups(output, effects, codes):
    for _ in range(REPEAT_COUNT):
        sum_effects(get_pointer(output), get_pointer(effects), get_pointer(codes))


def main():
    generator = np.random.default_rng(0)
    effects, output = generator.random((GROUP_COUNT, CELL_COUNT)), np.zeros(TILE_ROW_COUNT)
    codes = generator.integers(CELL_COUNT, size=(GROUP_COUNT, TILE_ROW_COUNT), dtype=np.uint16)
    times = timeit.repeat(lambda: repeat_look_ups(output, effects, codes), number=1, repeat=100)
    np.testing.assert_allclose(output, np.take_along_axis(effects, codes, 1).sum(axis=0))
    print(f"{min(times) / REPEAT_COUNT / TILE_ROW_COUNT * 1e9:.2f} ns/row")


if __name__ == "__main__":
    main()
