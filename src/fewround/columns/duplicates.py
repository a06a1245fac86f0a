"""Merging rows whose bits are equal in every column."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array, fault_in_pages
from fewround.columns.row_loops import find_true_indices, prefetch_entry, view_bits
from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray

_TILE_ROW_COUNT = 2**15  # keeps the hashes in the CPU cache
_PREFETCH_DISTANCE = 24  # in rows


def merge_duplicates(
    arrays: Sequence[NDArray[Any]], weights: FloatArray, check_interrupt: Callable[[], None]
) -> NDArray[np.uint32]:
    """Move each row's weight to an earlier equal row, and return the rows that retain a weight.

    Rows are compared in full, so a hash collision only leaves equal rows unmerged.
    """
    columns = list(map(view_bits, arrays))
    slot_count = len(weights) * 3 // 2 + 1
    fault_in_pages(8 * slot_count, check_interrupt)
    table = allocate_array(slot_count, np.uint64)
    table.fill(0)
    for start in range(0, len(weights), _TILE_ROW_COUNT):
        check_interrupt()
        hashes = np.ones(min(_TILE_ROW_COUNT, len(weights) - start), np.uint64)
        first_rows = np.empty(len(hashes), np.uint32)
        for values in columns:
            _update_hashes(values[start:], hashes)
        if _find_first_rows(hashes, start, table, first_rows):
            for values in columns:
                _reject_unequal_rows(values, start, first_rows)
            _move_weights(weights, start, first_rows)
    return find_true_indices(weights != 0)


def compile_duplicates() -> None:
    merge_duplicates([np.zeros(2, f"u{size}") for size in (1, 2, 4, 8)], np.ones(2), lambda: None)


@define_kernel
def _update_hashes(values: NDArray[Any], hashes: NDArray[np.uint64]) -> None:
    for row in range(len(hashes)):
        product = (hashes[row] ^ np.uint64(values[row])) * np.uint64(0x9E3779B97F4A7C15)
        hashes[row] = product ^ (product >> np.uint64(32))


@define_kernel
def _find_first_rows(
    hashes: NDArray[np.uint64], start: int, table: NDArray[np.uint64], first_rows: NDArray[Any]
) -> bool:
    """Return whether any hash has occurred before. A slot has 32 bits of a hash, then a row."""
    shift, size, has_duplicate = np.uint64(32), np.uint64(len(table)), False
    for index in range(len(hashes)):
        later = hashes[min(index + _PREFETCH_DISTANCE, len(hashes) - 1)]
        prefetch_entry(table, np.int64((later >> shift) * size >> shift))
        slot = np.int64((hashes[index] >> shift) * size >> shift)
        tag = np.uint64(np.uint32(hashes[index])) | np.uint64(1)
        while table[slot] and table[slot] >> shift != tag:
            slot = slot + 1 if slot + 1 < len(table) else np.int64(0)
        if table[slot]:
            has_duplicate = True
        else:
            table[slot] = tag << shift | np.uint64(start + index)
        first_rows[index] = np.uint32(table[slot])
    return has_duplicate


@define_kernel
def _reject_unequal_rows(values: NDArray[Any], start: int, first_rows: NDArray[Any]) -> None:
    for index in range(len(first_rows)):
        if values[first_rows[index]] != values[np.uint64(start + index)]:
            first_rows[index] = start + index


@define_kernel
def _move_weights(weights: FloatArray, start: int, first_rows: NDArray[Any]) -> None:
    for index in range(len(first_rows)):
        row = np.uint64(start + index)
        weight, weights[row] = weights[row], 0.0
        weights[first_rows[index]] += weight
