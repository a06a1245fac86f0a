"""Compiled loops for the row operations that cost several nanoseconds per row in NumPy."""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

_ROWS_PER_EXIT_TEST = 2048


def _view_bits(array: NDArray[Any]) -> NDArray[Any]:
    """Return a read-only unsigned view, so that a loop is compiled once for each item size."""
    view = array.view(f"u{array.itemsize}")
    view.flags.writeable = False
    return view


def gather_entries(entries: NDArray[Any], indices: NDArray[Any]) -> NDArray[Any]:
    """Return `entries[indices]` for numeric `entries` and valid, unsigned `indices`."""
    output = np.empty(len(indices), entries.dtype)
    _gather(_view_bits(entries), _view_bits(indices), output.view(f"u{entries.itemsize}"))
    return output


def find_used_entries(indices: NDArray[Any], entry_count: int) -> NDArray[np.bool_]:
    is_used = np.zeros(entry_count, np.bool_)
    _mark_entries(_view_bits(indices), is_used)
    return is_used


def compute_hashes(bits: NDArray[np.uint64], seed: int) -> NDArray[np.uint32]:
    """Return the upper half of SplitMix64's output number `seed` from each state in `bits`."""
    hashes = np.empty(len(bits), np.uint32)
    _mix_bits(_view_bits(bits), np.uint64(0x9E3779B97F4A7C15 * (seed + 1) % 2**64), hashes)
    return hashes


def compile_row_loops() -> None:
    for index_type in (np.uint8, np.uint16, np.uint32):
        indices = np.zeros(1, index_type)
        find_used_entries(indices, 1)
        for entry_type in (np.uint8, np.uint16, np.uint32, np.uint64):
            gather_entries(np.zeros(1, entry_type), indices)
    compute_hashes(np.zeros(1, np.uint64), 0)


@numba.njit(nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _gather(entries: NDArray[Any], indices: NDArray[Any], output: NDArray[Any]) -> None:
    for row in range(len(indices)):
        output[row] = entries[indices[row]]


@numba.njit(nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _mark_entries(indices: NDArray[Any], is_used: NDArray[np.bool_]) -> None:
    used_count = 0  # of the leading entries
    for start in range(0, len(indices), _ROWS_PER_EXIT_TEST):
        for index in indices[start : start + _ROWS_PER_EXIT_TEST]:
            is_used[index] = True
        while used_count < len(is_used) and is_used[used_count]:
            used_count += 1
        if used_count == len(is_used):
            return


@numba.njit(nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _mix_bits(bits: NDArray[np.uint64], increment: np.uint64, hashes: NDArray[np.uint32]) -> None:
    for row in range(len(bits)):
        state = bits[row] + increment
        state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        hashes[row] = (state ^ (state >> np.uint64(31))) >> np.uint64(32)
