"""The few rows in which a nearly constant column, such as one of claims, has another value."""

import weakref
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from fewround.columns.row_loops import view_bits
from fewround.jit import define_kernel

_LINE_WORD_COUNT = 8
_EXAMINED_ROW_COUNT = 4096
_MAXIMUM_RARE_SHARE = 1 / 64


class RareRows(NamedTuple):
    common_index: int
    rows: NDArray[np.uint32]  # ascending
    indices: NDArray[Any]  # of `rows`


_RESULTS: dict[int, tuple[object, RareRows]] = {}  # by the id of an array, with a weak reference


def find_rare_rows(indices: NDArray[Any]) -> RareRows | None:
    """Return None unless nearly all `indices`, which must never change, are equal.

    The result is kept while `indices` exists. The decoder computes it while they are in the
    processor's cache, so that the row hashes and the sparse table need no further pass.
    """
    if item := _RESULTS.get(key := id(indices)):
        return item[1]
    head = indices[:_EXAMINED_ROW_COUNT]
    if len(head) < _EXAMINED_ROW_COUNT or not indices.flags.c_contiguous:
        return None
    if np.count_nonzero(head != (common_index := head[-1])) >= _MAXIMUM_RARE_SHARE * len(head):
        return None
    rows = np.empty(len(indices) + 1, np.uint32)
    if (count := list_other_rows(indices, int(common_index), rows)) > len(indices) // 16:
        return None
    result = RareRows(int(common_index), rows[:count].copy(), indices[rows[:count]])
    _RESULTS[key] = weakref.ref(indices, partial(_RESULTS.pop, key)), result
    return result


def shorten_indices(indices: NDArray[Any]) -> NDArray[Any]:
    """Return an array with the same set of values."""
    rare = find_rare_rows(indices)
    return np.append(rare.indices, indices.dtype.type(rare.common_index)) if rare else indices


def list_other_rows(values: NDArray[Any], bits: int, rows: NDArray[np.uint32]) -> int:
    """Set the first of `rows` to the indices of the `values` without these `bits`."""
    unsigned = view_bits(values)
    word_count = len(values) * values.itemsize // 8
    words = unsigned[: word_count * 8 // values.itemsize].view(np.uint64)
    pattern = np.uint64(bits * ((2**64 - 1) // (2 ** (8 * values.itemsize) - 1)))
    return _list_other_rows(unsigned, words, pattern, rows)


@define_kernel
def _list_other_rows(
    values: NDArray[Any], words: NDArray[Any], pattern: Any, rows: NDArray[np.uint32]
) -> int:
    """`words` are the bytes of `values`. A cache line of `pattern` is skipped at once."""
    word_size, count = 8 // values.itemsize, np.uintp(0)
    value = pattern >> np.uint64(64 - 8 * values.itemsize)
    line_count = len(words) // _LINE_WORD_COUNT
    for line in range(line_count):
        mask = np.uint8(0)
        for word in range(_LINE_WORD_COUNT):
            is_other = words[np.uintp(line * _LINE_WORD_COUNT + word)] != pattern
            mask = np.uint8(mask | is_other << word)
        while mask:
            first_row = (line * _LINE_WORD_COUNT + trailing_zeros(mask)) * word_size
            for row in range(first_row, first_row + word_size):
                rows[count] = row
                count += np.uintp(values[np.uintp(row)] != value)
            mask = np.uint8(mask & mask - 1)
    for row in range(line_count * _LINE_WORD_COUNT * word_size, len(values)):
        rows[count] = row
        count += np.uintp(values[row] != value)
    return int(count)
