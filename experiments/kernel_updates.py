"""Time the table updates of a pass alone, for several ways to merge the main model's factors.

    python experiments/kernel_updates.py

Addresses are precomputed and nothing else runs, so this is the floor of a pass that makes one
vector update per group and one scalar update per pair of groups. See journal/kernel.md.
"""

import itertools
import math
import time

import numba
import numpy as np
from numba import types

from fewround.kernels.intrinsics import advance_pointer, define_intrinsic, get_pointer
from fewround.kernels.tile import allocate_aligned
from fewround.kernels.vector_ir import load_index, load_vector, store_vector

ROW_COUNT = 25_600
GROUPINGS = (
    ((12, 8, 5), (10, 7, 6), (5, 4, 4, 3, 2)),
    ((12, 8), (10, 5, 2), (7, 4, 4), (6, 5, 3)),
    ((12, 3), (10, 4), (8, 5), (7, 6), (5, 4, 2)),
)


def compile_updates(vector_count, scalar_count):
    @define_intrinsic
    def update_row(_, table, offsets):
        def generate(_context, builder, _, arguments):
            for index in range(vector_count + scalar_count):
                target = builder.gep(arguments[0], [load_index(builder, arguments[1], index)])
                value = load_vector(builder, target, width=8 if index < vector_count else 1)
                store_vector(builder, target, builder.fadd(value, value.type(1.0)))

        return types.void(table, offsets), generate

    @numba.njit
    def update_rows(table, offsets):
        for row in range(len(offsets)):
            first = advance_pointer(get_pointer(offsets), row * offsets.shape[1])
            update_row(get_pointer(table), first)

    return update_rows


def draw_offsets(grouping):
    """Return each row's offset in every table, for Zipf levels, and the tables' total size."""
    generator, groups = np.random.default_rng(0), []
    for shape in grouping:
        shares = [generator.permutation(1 / np.arange(1, count + 1)) for count in shape]
        levels = [generator.choice(len(p), ROW_COUNT, p=p / p.sum()) for p in shares]
        groups.append((np.ravel_multi_index(levels, shape), math.prod(shape)))
    tables = [(8 * codes, 8 * size) for codes, size in groups]
    tables += [(a * n + b, m * n) for (a, m), (b, n) in itertools.combinations(groups, 2)]
    starts = np.cumsum([0, *(size for _, size in tables)])
    return (np.column_stack([codes for codes, _ in tables]) + starts[:-1]).astype("u4"), starts[-1]


def main():
    for grouping in GROUPINGS:
        offsets, size = draw_offsets(grouping)
        update_rows = compile_updates(len(grouping), math.comb(len(grouping), 2))
        table, times = allocate_aligned(size), []
        for _ in range(500):
            start = time.thread_time()
            update_rows(table, offsets)
            times.append((time.thread_time() - start) / ROW_COUNT * 1e9)
        print(f"{len(grouping)} groups: {min(times):.1f} ns/row, median {np.median(times):.1f}")


if __name__ == "__main__":
    main()
