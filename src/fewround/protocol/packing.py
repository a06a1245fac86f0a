"""The short form of a task's ranges: one bit for each of the worker's files, in order of key.

Unlike the order of paths, that order is one that a coordinator can update without the files.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.protocol.block_table import hash_row_prefix
from fewround.protocol.datasets import FileEntry, Inventory, RowRange

RangeKeys = NDArray[np.uint64]  # values of `hash_range` in ascending order, with duplicates
NO_KEYS: RangeKeys = np.zeros(0, np.uint64)


class PackedRanges(Struct, frozen=True, array_like=True):
    version: str  # of the inventory
    file_bits: bytes  # set for each file whose rows are one of the ranges
    other_ranges: tuple[RowRange, ...]
    # These replace `Task.borrowed_block_ids`. The bits are empty, or a subset of `file_bits`.
    borrowed_bits: bytes = b""
    other_borrowed_ids: tuple[str, ...] = ()


def hash_range(rows: RowRange) -> int:
    """The hashes of ranges that tile a block add up to that of the block, modulo 2**64."""
    block_id, start, stop = rows
    key = hash_row_prefix(block_id, stop)
    return (key - hash_row_prefix(block_id, start)) % 2**64 if start else key


def get_file_range(file: FileEntry) -> RowRange:
    if file.piece:
        return file.block_id, file.piece.start, file.piece.stop
    return file.block_id, 0, file.row_count


def hash_ranges(ranges: Iterable[RowRange]) -> NDArray[np.uint64]:
    return np.array(list(map(hash_range, ranges)), np.uint64)


def find_keys(keys: RangeKeys, known: RangeKeys) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the index in `known` of each of `keys`, and whether `known` has it there."""
    indices = known.searchsorted(keys)
    if not len(known):
        return indices, np.zeros(len(keys), np.bool_)
    return indices, known.take(indices, mode="clip") == keys


class RangeUnpacker:
    """A worker's side. It hashes the files once for each inventory."""

    def __init__(self, inventory: Inventory) -> None:
        self.inventory = inventory
        self._ranges = list(map(get_file_range, inventory.files))
        self._file_indices = np.argsort(hash_ranges(self._ranges), kind="stable")
        self._latest: tuple[PackedRanges, tuple[RowRange, ...]] | None = None

    def unpack_ranges(self, packed: PackedRanges) -> tuple[RowRange, ...]:
        """Return the ranges in file order. `packed` must name the version of `inventory`."""
        if self._latest is None or self._latest[0] != packed:  # most tasks have the same ranges
            self._latest = packed, (*self._select_ranges(packed.file_bits), *packed.other_ranges)
        return self._latest[1]

    def unpack_borrowed_ids(self, packed: PackedRanges) -> tuple[str, ...]:
        ranges = self._select_ranges(packed.borrowed_bits) if packed.borrowed_bits else ()
        return (*(rows[0] for rows in ranges), *packed.other_borrowed_ids)

    def _select_ranges(self, file_bits: bytes) -> Iterable[RowRange]:
        bits = np.unpackbits(np.frombuffer(file_bits, np.uint8), count=len(self._ranges))
        indices = np.sort(self._file_indices[bits.view(np.bool_)]).tolist()
        return map(self._ranges.__getitem__, indices)
