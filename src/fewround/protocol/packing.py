"""The short form of a task's ranges: one bit for each of the worker's files, in order of key.

Unlike the order of paths, that order is one that a coordinator can update without the files.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.protocol.block_table import hash_row_prefix
from fewround.protocol.datasets import FileEntry, Inventory, RowRange

RangeKeys = NDArray[np.uint64]  # values of `hash_range` in ascending order, with duplicates
NO_KEYS: RangeKeys = np.zeros(0, np.uint64)
# Outside these limits, `pack_ranges` is faster than `Packing.extend`.
_MINIMUM_EXTENDED_COUNT, _MAXIMUM_INSERTION_COUNT = 400, 12


class PackedRanges(Struct, frozen=True, array_like=True):
    version: str  # of the inventory
    file_bits: bytes  # set for each file whose rows are one of the ranges
    other_ranges: tuple[RowRange, ...]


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


def update_keys(
    keys: RangeKeys, removed: Sequence[RowRange], added: Sequence[RowRange]
) -> RangeKeys:
    """`keys` must have an occurrence for each of `removed`."""
    if removed:
        removed_keys = np.sort(hash_ranges(removed))
        ranks = np.arange(len(removed)) - removed_keys.searchsorted(removed_keys)  # among equals
        keys = np.delete(keys, keys.searchsorted(removed_keys) + ranks)
    if added:
        keys = np.concatenate((keys, hash_ranges(added)))
        keys.sort(kind="stable")  # it takes linear time for a sorted run and a few more keys
    return keys


def find_keys(keys: RangeKeys, known: RangeKeys) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the index in `known` of each of `keys`, and whether `known` has it there."""
    indices = known.searchsorted(keys)
    if not len(known):
        return indices, np.zeros(len(keys), np.bool_)
    return indices, known.take(indices, mode="clip") == keys


def pack_ranges(
    ranges: Iterable[RowRange], keys: RangeKeys, file_keys: RangeKeys, version: str
) -> PackedRanges:
    """`keys` are those of `ranges`, which are visited only if one of them is not a file."""
    indices, is_found = find_keys(keys, file_keys)
    is_selected = np.zeros(len(file_keys), np.bool_)
    is_selected[indices[is_found]] = True
    missing = set(keys[~is_found].tolist())
    others = tuple(rows for rows in ranges if hash_range(rows) in missing) if missing else ()
    return PackedRanges(version, np.packbits(is_selected).tobytes(), others)


class Packing(NamedTuple):
    """A result of `pack_ranges`, with its arguments."""

    ranges: PackedRanges
    keys: RangeKeys
    file_keys: RangeKeys

    def extend(self, keys: RangeKeys, file_keys: RangeKeys, version: str) -> PackedRanges | None:
        """Pack without a search for each key, or return None unless a few files were added."""
        if len(keys) < _MINIMUM_EXTENDED_COUNT or self.ranges.other_ranges:
            return None
        new_files = _find_insertions(self.file_keys, file_keys)
        if new_files is None or (new_keys := _find_insertions(self.keys, keys)) is None:
            return None
        bits = np.frombuffer(self.ranges.file_bits, np.uint8)
        is_selected, known = (
            bytearray(np.unpackbits(bits, count=len(self.file_keys))),
            file_keys.data,
        )
        for index in new_files:
            is_selected.insert(index, 0)
        for key in map(keys.item, new_keys):
            if (index := bisect_left(known, key)) == len(known) or known[index] != key:
                return None
            is_selected[index] = 1
        return PackedRanges(
            version, np.packbits(np.frombuffer(is_selected, np.uint8)).tobytes(), ()
        )


def _find_insertions(old: RangeKeys, new: RangeKeys) -> list[int] | None:
    """Return the indices in `new` of a few keys without which it is `old`, or None."""
    indices, start, count = list[int](), 0, len(new) - len(old)
    for shift in range(count + 1 if count <= _MAXIMUM_INSERTION_COUNT else 0):
        offset = (old[start:] != new[start + shift : len(old) + shift]).tobytes().find(1)
        if offset < 0:
            return [*indices, *range(len(old) + shift, len(new))]
        start += offset
        indices.append(start + shift)
    return None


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
            bits = np.unpackbits(np.frombuffer(packed.file_bits, np.uint8), count=len(self._ranges))
            indices = np.sort(self._file_indices[bits.view(np.bool_)]).tolist()
            self._latest = packed, (*map(self._ranges.__getitem__, indices), *packed.other_ranges)
        return self._latest[1]
