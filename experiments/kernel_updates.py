"""Time the table updates of a pass alone, for several ways to merge the main model's factors.

    python experiments/kernel_updates.py

Addresses are precomputed and nothing else runs, so this is the floor of a pass that makes one
update per table. See journal/kernel.md.
"""

import math
import time

import numba
import numpy as np
from numba import types

from fewround.kernels.intrinsics import advance_pointer, define_intrinsic, get_pointer
from fewround.kernels.tile import allocate_aligned
from fewround.kernels.vector_ir import load_index, load_vector, store_vector

ROW_COUNT = 25_600
FOUR_GROUPS = ((12, 8), (10, 5, 2), (7, 4, 4), (6, 5, 3))
# For each design: the level counts of its groups, and the groups of each vector and scalar table.
DESIGNS = (
    (((12, 8, 5), (10, 7, 6), (5, 4, 4, 3, 2)), "0 1 2", "01 02 12"),
    (FOUR_GROUPS, "0 1 2 3", "01 02 03 12 13 23"),
    (((12, 3), (10, 4), (8, 5), (7, 6), (5, 4, 2)), "0 1 2 3 4", "01 02 03 04 12 13 14 23 24 34"),
    (FOUR_GROUPS, "01 23", "02 03 12 13"),
    (((12,), (7, 4), (10, 2), (5, 5), (8, 3), (6, 4)), "01 23 45", "024 035 125 134"),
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


def draw_offsets(grouping, vector_tables, scalar_tables):
    """Return each row's offset in every table, for Zipf levels, and the tables' total size."""
    generator, groups = np.random.default_rng(0), []
    for shape in grouping:
        shares = [generator.permutation(1 / np.arange(1, count + 1)) for count in shape]
        levels = [generator.choice(len(p), ROW_COUNT, p=p / p.sum()) for p in shares]
        groups.append((np.ravel_multi_index(levels, shape), math.prod(shape)))
    tables = []
    for width, names in ((8, vector_tables), (1, scalar_tables)):
        for name in names:
            codes, shape = zip(*(groups[int(digit)] for digit in name), strict=True)
            tables.append((width * np.ravel_multi_index(codes, shape), width * math.prod(shape)))
    starts = np.cumsum([0, *(size for _, size in tables)])
    return (np.column_stack([codes for codes, _ in tables]) + starts[:-1]).astype("u4"), starts[-1]


def main():
    for grouping, *names in DESIGNS:
        vector_tables, scalar_tables = (text.split() for text in names)
        offsets, size = draw_offsets(grouping, vector_tables, scalar_tables)
        update_rows = compile_updates(len(vector_tables), len(scalar_tables))
        table, times = allocate_aligned(size), []
        for _ in range(500):
            start = time.thread_time()
            update_rows(table, offsets)
            times.append((time.thread_time() - start) / ROW_COUNT * 1e9)
        label = f"{len(vector_tables)} vector and {len(scalar_tables)} scalar updates"
        print(f"{label}: {min(times):.1f} ns/row, median {np.median(times):.1f}")


if __name__ == "__main__":
    main()
