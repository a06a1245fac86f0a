"""Sums without their blocks of zeros, and the addition of many such sums.

Two levels of one factor share no row, so most of a wide model's information matrix is zero.
"""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.limits import MAXIMUM_MESSAGE_BYTES

FloatArray = NDArray[np.float64]

BLOCK_LENGTH = 8  # one cache line; see journal/wide-replies.md
MAXIMUM_SUM_COUNT = MAXIMUM_MESSAGE_BYTES // 8
_BLOCK_TYPE = np.dtype(f"V{8 * BLOCK_LENGTH}")
_MINIMUM_SPARSE_BYTES = 2**14
_MAXIMUM_KEPT_SHARE = 0.8  # of the blocks
_SEQUENTIAL_ADDEND_LIMIT = 16


class BlockPattern(Struct, frozen=True, array_like=True, gc=False):
    """The blocks that are kept of `size` sums. Zeros complete the last block."""

    size: int
    bits: bytes  # one for each block

    def check_values(self, values: FloatArray) -> None:
        """Raise `ValueError` unless `values` has exactly the kept blocks."""
        block_count = _count_blocks(self.size)
        if not 0 < self.size <= MAXIMUM_SUM_COUNT or len(self.bits) != -(-block_count // 8):
            raise ValueError(f"a pattern of {len(self.bits)} bytes cannot have size {self.size}")
        expected = BLOCK_LENGTH * np.count_nonzero(self._unpack_bits())
        if values.shape != (expected,):
            raise ValueError(f"the pattern has {expected} values, not the shape {values.shape}")

    def find_blocks(self) -> NDArray[np.intp]:
        return np.flatnonzero(self._unpack_bits())

    def _unpack_bits(self) -> NDArray[np.bool_]:
        bits = np.frombuffer(self.bits, np.uint8)
        return np.unpackbits(bits, count=_count_blocks(self.size)).view(np.bool_)


def drop_zero_blocks(sums: FloatArray) -> tuple[FloatArray, BlockPattern | None]:
    """Return the other blocks and their pattern, or `sums` and None if that saves little."""
    if sums.nbytes < _MINIMUM_SPARSE_BYTES or sums.size > MAXIMUM_SUM_COUNT:
        return sums, None
    whole_count, padding = sums.size // BLOCK_LENGTH, -sums.size % BLOCK_LENGTH
    is_kept = np.append(sums != 0, np.zeros(padding, np.bool_)).view(f"u{BLOCK_LENGTH}") != 0
    if np.count_nonzero(is_kept) > _MAXIMUM_KEPT_SHARE * len(is_kept):
        return sums, None
    whole, rest = np.split(np.ascontiguousarray(sums), [BLOCK_LENGTH * whole_count])  # no copy
    values = whole.view(_BLOCK_TYPE)[is_kept[:whole_count]].view(np.float64)
    if padding and is_kept[-1]:
        values = np.concatenate((values, rest, np.zeros(padding)))
    return values, BlockPattern(sums.size, np.packbits(is_kept).tobytes())


class RunningSum:
    """Adds in a tree, so that both its memory and its rounding error grow logarithmically."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._count = 0
        self._totals: list[FloatArray] = []  # of each level of the tree, from the leaves

    def add_sums(self, values: FloatArray, pattern: BlockPattern | None = None) -> None:
        level, count = 0, self._count
        while count and not count % _SEQUENTIAL_ADDEND_LIMIT:
            parent = self._get_total(level + 1)
            parent += self._totals[level]
            self._totals[level].fill(0.0)
            level, count = level + 1, count // _SEQUENTIAL_ADDEND_LIMIT
        self._count += 1
        total = self._get_total(0)
        if pattern is None:
            total[: self._size] += values
            return
        blocks, indices = total.view(_BLOCK_TYPE), pattern.find_blocks()
        selected = blocks.take(indices).view(np.float64)
        selected += values
        blocks.put(indices, selected.view(_BLOCK_TYPE))

    def compute_total(self) -> FloatArray:
        """Return the sum in the memory of the tree, which is then empty."""
        total = self._get_total(0)
        for addend in self._totals[1:]:
            total += addend
        self._totals, self._count = [], 0
        return total[: self._size]

    def _get_total(self, level: int) -> FloatArray:
        if level == len(self._totals):
            self._totals.append(np.zeros(BLOCK_LENGTH * _count_blocks(self._size)))
        return self._totals[level]


def add_sparse_sums(
    size: int, addends: Sequence[tuple[FloatArray, BlockPattern | None]]
) -> FloatArray:
    """Return the total of a `RunningSum`. Values with one common pattern are expanded only once."""
    if addends and (common := addends[0][1]) and all(x == common for _, x in addends):
        kept = add_sparse_sums(addends[0][0].size, [(values, None) for values, _ in addends])
        addends = [(kept, common)]
    total = RunningSum(size)
    for values, pattern in addends:
        total.add_sums(values, pattern)
    return total.compute_total()


def _count_blocks(size: int) -> int:
    return -(-size // BLOCK_LENGTH)
