"""The records that later rows may still merge into.

A sample of all keys' hashes shows whether rows repeat, however far apart. While they do not, they
are appended without a look-up, and the hash table is brought up to date only when they start to.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import prefetch_entry
from fewround.jit import define_inline, define_kernel
from fewround.segments.histories import Trie, extend_history, find_last_entries
from fewround.segments.records import (
    HISTORY_WORD_COUNT,
    TILE_ROW_COUNT,
    Words,
    create_tile,
    gather_records,
)
from fewround.segments.scratch import allocate_untouched

_INDEX_BITS = 26  # a cell of the hash table has a record's index plus 1, and 6 bits of its hash
MAXIMUM_RECORD_COUNT = 2**_INDEX_BITS - 1
_INDEX_MASK = np.uint32(MAXIMUM_RECORD_COUNT)
_MAXIMUM_LOAD = 0.6
_SAMPLE_INTERVAL = 128
_SAMPLE_BITS = 20
_MINIMUM_SAMPLE_COUNT = 64  # for a decision
_MINIMUM_REPEATED_SHARE = 0.3
_PREFETCH_DISTANCE = 32
_MULTIPLIER = 0x9E3779B97F4A7C15


class MergeTable:
    def __init__(self) -> None:
        self.record_count = 0
        self.is_merging = True
        self.trie = Trie()
        self._records = np.empty((0, 0), np.uint32)
        self._index = np.zeros(0, np.uint32)
        self._indexed_count = 0
        self._hashes = np.zeros(TILE_ROW_COUNT + 2 * _PREFETCH_DISTANCE, np.uint64)
        self._sample = np.zeros(2**_SAMPLE_BITS, np.uint32)
        self._sample_counts = np.zeros(2, np.int64)  # since the last decision: all, and repeated

    @property
    def records(self) -> Words:
        return self._records[: self.record_count]

    @property
    def capacity(self) -> int:
        return len(self._records)

    def resize_records(self, capacity: int, word_count: int) -> None:
        records = allocate_untouched(capacity * word_count, np.uint32).reshape(capacity, word_count)
        records[: self.record_count, : self._records.shape[1]] = self.records
        self._records = records

    def add_rows(self, tile: Words, entries: Words) -> None:
        """Add one source row for each of `entries`. There must be room for as many records."""
        _hash_keys(tile, self._hashes[: len(entries)])
        _sample_hashes(self._hashes[: len(entries)], self._sample, self._sample_counts)
        sample_count, repeated_count = self._sample_counts.tolist()
        if sample_count >= _MINIMUM_SAMPLE_COUNT:
            self.is_merging = repeated_count >= _MINIMUM_REPEATED_SHARE * sample_count
            self._sample_counts[:] = 0
        self.trie.reserve_nodes(len(entries))
        trie = self.trie.nodes, self.trie.children, self.trie.counts
        if self.is_merging:
            self._update_index(len(entries))
            table = self._index, self._records, self.record_count
            self.record_count = _merge_rows(tile, self._hashes, entries, *table, *trie)
            self._indexed_count = self.record_count
        else:
            _append_rows(tile, entries, self._records[self.record_count :], *trie)
            self.record_count += len(entries)

    def add_records(self, tile: Words, rows: NDArray[np.intp]) -> None:
        """Append these `rows` of `tile`, which has their histories too."""
        self._records[self.record_count : self.record_count + len(rows)] = tile.T[rows]
        self.record_count += len(rows)

    def select_oldest(self, count: int) -> Words:
        """Return the ascending indices of the `count` records whose last entries are earliest."""
        if count == self.record_count:
            return np.arange(count, dtype=np.uint32)
        entry_indices = np.empty(self.record_count, np.uint32)
        find_last_entries(self.trie.nodes, self.records, entry_indices)
        _select_smallest(entry_indices, np.zeros(int(entry_indices.max()) + 1, np.int64), count)
        return entry_indices[:count]

    def remove_records(self, indices: Words) -> None:
        if len(indices) < self.record_count:
            _remove_records(self.records, indices)
        else:
            self.trie = Trie()
        self.record_count -= len(indices)
        if self._indexed_count:
            self._index[:], self._indexed_count = 0, 0

    def release_index(self) -> None:
        self._index, self._indexed_count = np.zeros(0, np.uint32), 0

    def _update_index(self, added_count: int) -> None:
        count = self.record_count + added_count
        if count > _MAXIMUM_LOAD * len(self._index):
            self.release_index()
            size = int(min(2 * count, self.capacity) / _MAXIMUM_LOAD) + 1
            self._index = allocate_untouched(size, np.uint32)
        if self._indexed_count == self.record_count:
            return
        tile, hashes = create_tile(self._records.shape[1]), np.zeros_like(self._hashes)
        for start in range(self._indexed_count, self.record_count, TILE_ROW_COUNT):
            stop = min(start + TILE_ROW_COUNT, self.record_count)
            gather_records(self._records, np.arange(start, stop, dtype=np.uint32), tile)
            _hash_keys(tile, hashes[: stop - start])
            _index_records(tile, hashes, self._index, self._records, start, stop)


@define_kernel
def _hash_keys(tile: Words, hashes: NDArray[np.uint64]) -> None:
    """A word of zero changes no hash, so hashes stay valid when records are widened."""
    hashes[:] = 0
    multiplier = np.uint64(1)
    for word in range(HISTORY_WORD_COUNT, len(tile)):
        words, multiplier = tile[word], multiplier * np.uint64(_MULTIPLIER)
        for row in range(len(hashes)):
            hashes[row] += np.uint64(words[row]) * multiplier
    for row in range(len(hashes)):
        state = (hashes[row] ^ hashes[row] >> np.uint64(32)) * np.uint64(_MULTIPLIER)
        hashes[row] = state ^ state >> np.uint64(32)


@define_kernel
def _sample_hashes(hashes: NDArray[np.uint64], sample: Words, counts: NDArray[np.int64]) -> None:
    for value in hashes:
        if value & np.uint64(_SAMPLE_INTERVAL - 1) == 0:
            position, fingerprint = value >> np.uint64(64 - _SAMPLE_BITS), np.uint32(value)
            counts[0] += 1
            counts[1] += sample[position] == fingerprint
            sample[position] = fingerprint


@define_inline
def _get_position(index: Words, hash_value: Any) -> Any:
    return (hash_value >> np.uint64(32)) * np.uint64(len(index)) >> np.uint64(32)


@define_inline
def _get_tag(hash_value: Any) -> Any:
    return np.uint32(np.uint32(hash_value) & ~_INDEX_MASK)


@define_inline
def _has_key(records: Words, record: Any, tile: Words, row: int) -> bool:
    word = np.uintp(HISTORY_WORD_COUNT)
    while word < np.uintp(len(tile)):
        if records[record, word] != tile[word, np.uintp(row)]:
            return False
        word += np.uintp(1)
    return True


@define_inline
def _find_key(index: Words, records: Words, tile: Words, row: int, hash_value: Any) -> Any:
    """Return the position in `index` of the row's key, or else an empty one for it."""
    position, tag = _get_position(index, hash_value), _get_tag(hash_value)
    while index[position]:
        record = np.uint32((index[position] & _INDEX_MASK) - 1)
        if _get_tag(index[position]) == tag and _has_key(records, record, tile, row):
            break
        position += np.uint64(1)
        if position == np.uint64(len(index)):
            position = np.uint64(0)
    return position


@define_inline
def _write_record(records: Words, record: Any, tile: Words, row: int) -> None:
    for word in range(HISTORY_WORD_COUNT):
        records[record, word] = 0
    for word in range(HISTORY_WORD_COUNT, len(tile)):
        records[record, np.uintp(word)] = tile[np.uintp(word), np.uintp(row)]


@define_kernel
def _append_rows(
    tile: Words, entries: Words, records: Words, nodes: Words, children: Words, counts: Any
) -> None:
    for row in range(len(entries)):
        _write_record(records, row, tile, row)
        extend_history(nodes, children, counts, records, row, entries[row])


@define_kernel
def _index_records(
    tile: Words, hashes: NDArray[np.uint64], index: Words, records: Words, start: int, stop: int
) -> None:
    for row in range(stop - start):
        prefetch_entry(index, _get_position(index, hashes[row + _PREFETCH_DISTANCE]))
        position = _find_key(index, records, tile, row, hashes[row])
        index[position] = _get_tag(hashes[row]) | np.uint32(start + row + 1)


@define_kernel
def _merge_rows(
    tile: Words,
    hashes: NDArray[np.uint64],
    entries: Words,
    index: Words,
    records: Words,
    record_count: int,
    nodes: Words,
    children: Words,
    counts: Any,
) -> int:
    """Return the new `record_count`."""
    words, word_count = records.reshape(-1), len(tile)
    for row in range(len(entries)):
        prefetch_entry(index, _get_position(index, hashes[row + 2 * _PREFETCH_DISTANCE]))
        later = hashes[row + _PREFETCH_DISTANCE]
        position = _get_position(index, later)
        cell = index[position]
        following = index[min(position + np.uint64(1), np.uint64(len(index) - 1))]
        cell = cell if _get_tag(cell) == _get_tag(later) else following
        prefetch_entry(words, np.intp(cell & _INDEX_MASK) * word_count - 1)
        position = _find_key(index, records, tile, row, hashes[row])
        cell, entry = index[position], entries[row]
        record = np.uint32((cell & _INDEX_MASK) - 1)
        if not (cell and extend_history(nodes, children, counts, records, record, entry)):
            record = np.uint32(record_count)
            record_count += 1
            index[position] = _get_tag(hashes[row]) | np.uint32(record_count)
            _write_record(records, record, tile, row)
            extend_history(nodes, children, counts, records, record, entry)
    return record_count


@define_kernel
def _select_smallest(values: Words, counts: NDArray[np.int64], count: int) -> None:
    """Replace the first `count` `values` with the ascending indices of the smallest ones."""
    for value in values:
        counts[value] += 1
    limit, tie_count = 0, count
    while tie_count > counts[limit]:
        tie_count -= counts[limit]
        limit += 1
    size = np.uintp(0)
    for position in range(len(values)):
        is_tie = (values[position] == limit) & (tie_count > 0)
        is_selected = (values[position] < limit) | is_tie
        values[size] = position
        tie_count -= is_tie
        size += np.uintp(is_selected)


@define_kernel
def _remove_records(records: Words, indices: Words) -> None:
    kept_count, position = np.uintp(0), np.uintp(0)
    for record in range(len(records)):
        if position < len(indices) and indices[position] == record:
            position += np.uintp(1)
        else:
            for word in range(records.shape[1]):
                records[kept_count, word] = records[record, word]
            kept_count += np.uintp(1)
