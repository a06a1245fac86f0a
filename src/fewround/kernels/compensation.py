"""The second level of a sum, whose rounding error does not grow with the number of rows.

A kernel adds rows to *partial* sums. Before one of them has more than `addend_limit` addends, all
are flushed to totals that keep the rounding error of each addition in a second float64.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_subroutine
from fewround.kernels.intrinsics import get_pointer
from fewround.kernels.tile import allocate_aligned
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.protocol.aggregate import FloatArray

_CHUNK_LENGTH = 8 * LANE_COUNT  # a flush skips a chunk of zeros


class CompensatedSums(NamedTuple):
    partials: FloatArray
    totals: FloatArray
    errors: FloatArray
    addend_counts: NDArray[np.int64]  # since the last flush, and before it
    addend_limit: int

    def collect_totals(self) -> None:
        """Move the whole sums to `partials`, where the arrays of `allocate_sums` show them."""
        if self.addend_counts[1]:
            with np.errstate(invalid="ignore", over="ignore"):
                np.add(self.partials, self.errors, self.partials)
                np.add(self.totals, self.partials, self.partials)
            self.totals[:] = self.errors[:] = 0.0
            self.addend_counts[:] = self.addend_limit, 0


def allocate_sums(
    shapes: list[tuple[int, ...]], addend_limit: int
) -> tuple[CompensatedSums, list[FloatArray]]:
    """Return sums of zero, and an aligned view of their partial sums for each of `shapes`."""
    sizes = list(map(math.prod, shapes))
    starts = [0, *itertools.accumulate(size + -size % _CHUNK_LENGTH for size in sizes)]
    partials, (totals, errors) = allocate_aligned(starts[-1]), np.zeros((2, starts[-1]))
    views = [
        partials[start : start + size].reshape(shape)
        for start, size, shape in zip(starts, sizes, shapes, strict=False)
    ]
    return CompensatedSums(partials, totals, errors, np.zeros(2, np.int64), addend_limit), views


@define_inline
def needs_flush(sums: CompensatedSums, addend_count: int) -> bool:
    return bool(sums.addend_counts[0] + addend_count > sums.addend_limit)


@define_subroutine
def flush_partials(sums: CompensatedSums) -> None:
    """Add the partial sums to the totals by Knuth's error-free addition, and clear them."""
    partials, totals = get_pointer(sums.partials), get_pointer(sums.totals)
    errors = get_pointer(sums.errors)
    for start in range(0, len(sums.partials), _CHUNK_LENGTH):
        nonzero_count = 0
        for offset in range(_CHUNK_LENGTH):
            nonzero_count += partials[start + offset] != 0.0
        if nonzero_count:
            for offset in range(_CHUNK_LENGTH):
                index = start + offset
                previous, addend = totals[index], partials[index]
                total = previous + addend
                added = total - previous
                errors[index] += (previous - (total - added)) + (addend - added)
                totals[index], partials[index] = total, 0.0
    sums.addend_counts[1] += sums.addend_counts[0]
    sums.addend_counts[0] = 0
