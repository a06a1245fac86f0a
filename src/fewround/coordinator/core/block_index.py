"""A dense integer index for each block of a dataset, and the arrays that it subscripts."""

from collections.abc import Iterable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fewround.coordinator.core.worker_sets import WorkerSets
from fewround.protocol.datasets import RowRange
from fewround.protocol.packing import NO_KEYS, find_keys, hash_range

Indices = NDArray[np.int32]
TextIds = NDArray[np.bytes_]
RowCounts = NDArray[np.int64]
Records = NDArray[np.void]

TEXT_ID = np.dtype("S32")
RANGE_RECORD = np.dtype([("id", TEXT_ID), ("start", "i8"), ("stop", "i8"), ("key", "u8")])
NO_INDICES: Indices = np.zeros(0, np.int32)
_MULTIPLIER, _SHIFT = np.uint64(0x9E3779B97F4A7C15), np.uint64(29)

_Array = TypeVar("_Array", bound=NDArray[Any])


class BlockIndex:
    """Numbers whole blocks, and the few other ranges. Index 0 is the range of any empty file.

    Indices are only appended, and a record never changes once it has rows. So a `Part` can refer to
    `records`, also from another thread.
    """

    def __init__(self) -> None:
        self.size = 1
        self.workers = WorkerSets()
        self.records: Records = np.zeros(1, RANGE_RECORD)  # `key` is the value of `hash_range`
        self.holders = np.zeros(1, np.int32)  # the set of the workers with a whole copy
        self.owners = np.zeros(1, np.int32)  # the worker that has the rows cached
        self.reporters = np.zeros(1, np.int32)  # the set of the workers that claim that
        self.is_changed = np.zeros(1, np.bool_)  # since the planner last assigned the block
        # The ascending hashes of the block ids, and the index of the block with each.
        self._hashes, self._hashed_indices = NO_KEYS, NO_INDICES
        self._other_indices: dict[RowRange, int] = {}  # parts of blocks, and colliding blocks

    def find_ids(self, ids: TextIds) -> Indices:
        """Return the index of each block, or 0. After a collision, it is that of another block."""
        if not len(self._hashes):
            return np.zeros(len(ids), np.int32)
        positions, is_found = find_keys(_hash_ids(ids), self._hashes)
        indices: Indices = self._hashed_indices.take(positions, mode="clip") * is_found
        return indices

    def find_range(self, rows: RowRange) -> int:
        """Return the index of a range that `find_ids` does not find, or 0."""
        return self._other_indices.get(rows, 0)

    def add_ids(self, ids: TextIds) -> Indices:
        """Return `find_ids(ids)`, after adding the unknown ones without a row count."""
        hashes = _hash_ids(ids)
        order = hashes.argsort()  # a search in order misses the processor's cache less often
        hashes = hashes[order]
        positions, is_found = find_keys(hashes, self._hashes)
        if not is_found.all():
            is_first = ~is_found
            is_first[1:] &= hashes[1:] != hashes[:-1]
            is_new = np.zeros(len(ids), np.bool_)
            is_new[order[is_first]] = True
            first_index = self._append_records(int(np.count_nonzero(is_new)))
            self.records["id"][first_index : self.size] = ids[is_new]
            new_indices = (is_new.cumsum(dtype=np.int32) + (first_index - 1))[order[is_first]]
            self._hashes = np.insert(self._hashes, positions[is_first], hashes[is_first])
            self._hashed_indices = np.insert(self._hashed_indices, positions[is_first], new_indices)
            positions += is_first.cumsum() - ~is_found
        indices = np.empty(len(ids), np.int32)
        indices[order] = self._hashed_indices[positions]
        return indices

    def add_blocks(self, ids: TextIds, row_counts: RowCounts) -> Indices:
        """Return the index of each whole block, which is 0 for one without rows."""
        indices = self.add_ids(ids)
        indices[row_counts == 0] = 0
        found = self.records.take(indices)
        if (is_unset := (found["stop"] == 0) & (indices != 0)).any():
            unset, positions = np.unique(indices[is_unset], return_index=True)
            counts = row_counts[is_unset][positions]
            self.records["key"][unset] = _hash_prefixes(self.records["id"][unset], counts)
            self.records["stop"][unset] = counts
            found["stop"] = self.records["stop"][indices]
        is_other = (found["stop"] != row_counts) | (found["id"] != ids)
        for position in np.flatnonzero(is_other & (indices != 0)).tolist():
            indices[position] = self._add_other(
                (ids[position].decode(), 0, int(row_counts[position]))
            )
        return indices

    def add_range(self, rows: RowRange, block_index: int) -> int:
        """Return the index of some rows of the block at `block_index`."""
        is_whole = not rows[1] and self.records["stop"][block_index] == rows[2]
        return block_index if is_whole else self._add_other(rows)

    def add_starts(self, ranges: Iterable[RowRange]) -> tuple[Indices, Indices]:
        """Return the indices of the ranges' blocks, and the indices that have the ranges' owners.

        An owner belongs to a block id and a start row, since a later plan may move the stop row.
        """
        ranges = list(ranges)
        blocks = self.add_ids(pack_text_ids([rows[0] for rows in ranges]))
        starts = blocks.copy()
        for position in [position for position, rows in enumerate(ranges) if rows[1]]:
            block_id, start, _ = ranges[position]
            starts[position] = self._add_other((block_id, start, start))
        return blocks, starts

    def list_ranges(self, indices: Indices) -> list[RowRange]:
        return unpack_records(self.records.take(indices))

    def count_rows(self, indices: Indices) -> RowCounts:
        counts: RowCounts = self.records["stop"][indices] - self.records["start"][indices]
        return counts

    def retain_blocks(self, is_kept: NDArray[np.bool_]) -> tuple["BlockIndex", Indices]:
        """Return an index of the blocks with `is_kept`, and the new index of each old one, or 0."""
        others = np.fromiter(self._other_indices.values(), np.int32)
        is_kept, blocks = is_kept[: self.size].copy(), self.find_ids(self.records["id"][others])
        is_kept[blocks[is_kept[others]]] = True
        is_kept[others], is_kept[0] = is_kept[blocks], True
        kept, renumbered = np.flatnonzero(is_kept), (is_kept.cumsum(dtype=np.int32) - 1) * is_kept
        index = BlockIndex()
        index.size, index.records, index.owners = len(kept), self.records[kept], self.owners[kept]
        index.is_changed = self.is_changed[kept]
        index.workers, sets = self.workers.retain_sets(
            np.r_[self.holders[kept], self.reporters[kept]]
        )
        index.holders, index.reporters = np.split(sets, 2)
        is_hashed = is_kept[self._hashed_indices]
        index._hashes = self._hashes[is_hashed]
        index._hashed_indices = renumbered[self._hashed_indices[is_hashed]]
        index._other_indices = {
            rows: int(renumbered[old]) for rows, old in self._other_indices.items() if is_kept[old]
        }
        return index, renumbered

    def _add_other(self, rows: RowRange) -> int:
        if (index := self._other_indices.get(rows)) is None:
            index = self._other_indices[rows] = self._append_records(1)
            self.records[index] = *rows, hash_range(rows)
        return index

    def _append_records(self, count: int) -> int:
        """Return the first new index."""
        first_index, self.size = self.size, self.size + count
        if self.size > len(self.records):
            capacity = self.size + self.size // 2
            for name in ("records", "holders", "owners", "reporters", "is_changed"):
                setattr(self, name, extend_array(getattr(self, name)[:first_index], capacity))
        return first_index


def extend_array(array: _Array, size: int) -> _Array:
    """Return `array` with zeros appended, up to `size` items."""
    if len(array) >= size:
        return array
    extended: Any = np.zeros(size, array.dtype)
    extended[: len(array)].view(np.uint8)[:] = array.view(np.uint8)
    return extended  # type: ignore[no-any-return]


def pack_text_ids(block_ids: Iterable[str]) -> TextIds:
    return np.fromiter(block_ids, TEXT_ID)


def create_records(ranges: Iterable[RowRange]) -> Records:
    ranges = list(ranges)
    records = np.empty(len(ranges), RANGE_RECORD)
    if ranges:
        records["id"], records["start"], records["stop"] = zip(*ranges, strict=True)
        records["key"] = _hash_prefixes(records["id"], records["stop"])
        for position in np.flatnonzero(records["start"] | (records["stop"] == 0)).tolist():
            records["key"][position] = hash_range(ranges[position])
    return records


def unpack_records(records: Records) -> list[RowRange]:
    return [(block_id.decode(), start, stop) for block_id, start, stop, _ in records.tolist()]


def _hash_prefixes(ids: TextIds, row_counts: RowCounts) -> NDArray[np.uint64]:
    """Return `hash_row_prefix` of each id and positive row count."""
    keys = map(xxh3_64_intdigest, ids.tolist(), row_counts.tolist())
    return np.fromiter(keys, np.uint64, len(ids))


def _hash_ids(ids: TextIds) -> NDArray[np.uint64]:
    hashes = np.zeros(len(ids), np.uint64)
    for words in np.ascontiguousarray(ids).view(np.uint64).reshape(-1, 4).T:
        hashes ^= words
        hashes *= _MULTIPLIER
        hashes ^= hashes >> _SHIFT
    return hashes
