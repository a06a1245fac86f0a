"""The records that later rows may still merge into.

Rows in a stable order are compared with one predicted record. Only the others need the hash table,
which is brought up to date when they arrive.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import prefetch_entry
from fewround.jit import define_inline, define_kernel
from fewround.segments.histories import Trie, extend_history, find_last_entries, start_history
from fewround.segments.records import (
    HISTORY_WORD_COUNT,
    TILE_ROW_COUNT,
    TILE_STRIDE,
    Words,
    create_tile,
    define_record_kernel,
    gather_records,
)
from fewround.segments.row_order import RowLog
from fewround.segments.scratch import Scratch, allocate_untouched

_INDEX_BITS = 26  # a cell of the hash table has a record's index plus 1, and 6 bits of its hash
MAXIMUM_RECORD_COUNT = 2**_INDEX_BITS - 1
_INDEX_MASK = np.uint32(MAXIMUM_RECORD_COUNT)
_MAXIMUM_LOAD = 0.6
_PREFETCH_DISTANCE = 24
_MULTIPLIER = 0x9E3779B97F4A7C15


class MergeTable:
    def __init__(self, capacity: int, word_count: int, scratch: Scratch) -> None:
        self.record_count = 0
        self.trie = Trie()
        self._scratch = scratch
        self._records = self._allocate_records(capacity, word_count)
        self.log = RowLog(capacity, scratch)
        self._index = np.zeros(0, np.uint32)
        self._indexed_count = 0
        self._hashes = np.zeros(TILE_ROW_COUNT + 2 * _PREFETCH_DISTANCE, np.uint64)

    @property
    def records(self) -> Words:
        return self._records[: self.record_count]

    @property
    def capacity(self) -> int:
        return len(self._records)

    def widen_records(self, capacity: int, word_count: int) -> None:
        """Add words of zero, in place if the buffer is large enough."""
        old_records, records = self._records, self._allocate_records(capacity, word_count)
        for start in reversed(range(0, self.record_count, TILE_ROW_COUNT)):
            rows = slice(start, min(start + TILE_ROW_COUNT, self.record_count))
            padding = (0, 0), (0, word_count - old_records.shape[1])
            records[rows] = np.pad(old_records[rows], padding)
        self._records = records

    def log_rows(self, tile: Words, count: int) -> bool:
        """Return whether the first `count` rows of `tile` repeat earlier ones enough to merge."""
        _hash_keys(tile, self._hashes[:count])
        self.log.add_rows(self._hashes[:count])
        return self.log.repetition != "none"

    def merge_rows(self, tile: Words, nodes: Words) -> None:
        """Add the rows that were logged last, for each of which there must be room.

        Each of `nodes` has one entry and its irregular bit.
        """
        count, log = len(nodes), self.log
        self.trie.reserve_nodes(count)
        rows = tile.reshape(-1), nodes, log.records[log.row_count - count :]
        table = self._records.reshape(-1), self.record_count, self.trie.arrays
        if log.repetition == "ordered":
            arguments = *rows, *table, log.candidates, log.records
            self.record_count = _merge_ordered_rows(len(tile), arguments)
        else:
            self._update_index(count)
            self.record_count = _merge_unordered_rows(
                len(tile), (*rows, *table, self._hashes, self._index)
            )
            self._indexed_count = self.record_count

    def append_rows(self, tile: Words, count: int, distance: int) -> None:
        """Add rows from `distance` before the log's end, whose nodes are the first of `tile`."""
        start, log_start = self.record_count, self.log.row_count - distance
        self.record_count += count
        _append_rows(
            len(tile), (tile.reshape(-1), tile[0, :count], self.records.reshape(-1), start)
        )
        if log_start >= 0:
            self.log.records[log_start : log_start + count] = np.arange(start, self.record_count)

    def add_records(self, tile: Words, count: int) -> None:
        """Append the first `count` rows of `tile`, which has their histories too."""
        start, self.record_count = self.record_count, self.record_count + count
        self._records[start : self.record_count] = tile[:, :count].T
        self.log_rows(tile, count)
        self.log.records[: self.log.row_count][-count:] = np.arange(start, self.record_count)

    def select_records(self, entry_limit: int, minimum_count: int) -> Words:
        """Return the ascending indices of the records without an entry from `entry_limit`.

        If they are fewer than `minimum_count`, a period exceeds the table. Then the newest records
        are added, so that the others still merge.
        """
        indices = self._get_indices("selected")
        find_last_entries(self.trie.nodes, self.records, indices)
        return indices[: _select_records(indices, entry_limit, minimum_count)]

    def remove_records(self, indices: Words) -> None:
        if not len(indices):
            return
        if len(indices) < self.record_count:
            new_indices = self._get_indices("renumbered")
            _remove_records(
                self._records.shape[1], (self.records.reshape(-1), indices, new_indices)
            )
            self.log.renumber_records(new_indices)
        self.record_count -= len(indices)
        self.release_index()

    def release_index(self) -> None:
        self._index, self._indexed_count = np.zeros(0, np.uint32), 0

    def _get_indices(self, name: str) -> Words:
        return self._scratch.get_array(name, self.capacity, np.uint32)[: self.record_count]

    def _allocate_records(self, capacity: int, word_count: int) -> Words:
        """They get the same buffer for any `word_count`, so that they are widened in place."""
        length = capacity * word_count
        words = self._scratch.get_array("records", 1 << length.bit_length(), np.uint32)
        return words[:length].reshape(capacity, word_count)

    def _update_index(self, added_count: int) -> None:
        count = self.record_count + added_count
        if count > _MAXIMUM_LOAD * len(self._index):
            self.release_index()
            size = int(min(2 * count, self.capacity) / _MAXIMUM_LOAD) + 1
            self._index = allocate_untouched(size, np.uint32)
        if self._indexed_count == self.record_count:
            return
        tile, hashes = create_tile(self._records.shape[1]), np.zeros_like(self._hashes)
        words = self._records.reshape(-1)
        for start in range(self._indexed_count, self.record_count, TILE_ROW_COUNT):
            stop = min(start + TILE_ROW_COUNT, self.record_count)
            gather_records(self._records, np.arange(start, stop, dtype=np.uint32), tile)
            _hash_keys(tile, hashes[: stop - start])
            _index_records(len(tile), tile.reshape(-1), hashes, self._index, words, start, stop)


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


@define_inline
def _get_position(index: Words, hash_value: Any) -> Any:
    return (hash_value >> np.uint64(32)) * np.uint64(len(index)) >> np.uint64(32)


@define_inline
def _get_tag(hash_value: Any) -> Any:
    return np.uint32(np.uint32(hash_value) & ~_INDEX_MASK)


@define_inline
def _has_key(word_count: int, words: Words, record: Any, tile: Words, row: int) -> Any:
    difference = np.uint32(0)
    for word in range(HISTORY_WORD_COUNT, word_count):
        value = tile[np.uintp(word * TILE_STRIDE + row)]
        difference |= np.uint32(words[np.uintp(record * word_count + word)] ^ value)
    return difference == 0


@define_inline
def _find_key(
    word_count: int, index: Words, words: Words, tile: Words, row: int, hash_value: Any
) -> Any:
    """Return the position in `index` of the row's key, or else an empty one for it."""
    position, tag = _get_position(index, hash_value), _get_tag(hash_value)
    while index[position]:
        record = np.intp(index[position] & _INDEX_MASK) - 1
        if _get_tag(index[position]) == tag and _has_key(word_count, words, record, tile, row):
            break
        position += np.uint64(1)
        if position == np.uint64(len(index)):
            position = np.uint64(0)
    return position


@define_inline
def _write_record(
    word_count: int, words: Words, record: int, tile: Words, row: int, node: Any
) -> None:
    start_history(words, record * word_count, node)
    for word in range(HISTORY_WORD_COUNT, word_count):
        words[np.uintp(record * word_count + word)] = tile[np.uintp(word * TILE_STRIDE + row)]


@define_record_kernel
def _append_rows(word_count: int, arguments: Any) -> int:
    tile, nodes, words, record_count = arguments
    for row in range(len(nodes)):
        _write_record(word_count, words, record_count + row, tile, row, nodes[row])
    return 0


@define_record_kernel
def _merge_ordered_rows(word_count: int, arguments: Any) -> int:
    """Return the new `record_count`."""
    tile, nodes, row_records, words, record_count, trie, candidates, log = arguments
    for row in range(len(nodes)):
        prefetch_entry(words, np.intp(log[candidates[row + _PREFETCH_DISTANCE]]) * word_count)
        record = np.intp(log[candidates[row]])
        if not (
            record < record_count
            and _has_key(word_count, words, record, tile, row)
            and extend_history(trie, words, record * word_count, nodes[row])
        ):
            record = record_count
            record_count += 1
            _write_record(word_count, words, record, tile, row, nodes[row])
        row_records[row] = record
    return int(record_count)


@define_record_kernel
def _merge_unordered_rows(word_count: int, arguments: Any) -> int:
    tile, nodes, row_records, words, record_count, trie, hashes, index = arguments
    for row in range(len(nodes)):
        prefetch_entry(index, _get_position(index, hashes[row + 2 * _PREFETCH_DISTANCE]))
        later = hashes[row + _PREFETCH_DISTANCE]
        position = _get_position(index, later)
        cell = index[position]
        following = index[min(position + np.uint64(1), np.uint64(len(index) - 1))]
        cell = cell if _get_tag(cell) == _get_tag(later) else following
        prefetch_entry(words, np.intp(cell & _INDEX_MASK) * word_count - 1)
        position = _find_key(word_count, index, words, tile, row, hashes[row])
        record = np.intp(index[position] & _INDEX_MASK) - 1
        if not (record >= 0 and extend_history(trie, words, record * word_count, nodes[row])):
            record = record_count
            record_count += 1
            index[position] = _get_tag(hashes[row]) | np.uint32(record_count)
            _write_record(word_count, words, record, tile, row, nodes[row])
        row_records[row] = record
    return int(record_count)


@define_kernel
def _index_records(
    word_count: int, tile: Words, hashes: Any, index: Words, words: Words, start: int, stop: int
) -> None:
    for row in range(stop - start):
        prefetch_entry(index, _get_position(index, hashes[row + _PREFETCH_DISTANCE]))
        position = _find_key(word_count, index, words, tile, row, hashes[row])
        index[position] = _get_tag(hashes[row]) | np.uint32(start + row + 1)


@define_kernel
def _select_records(last_entries: Words, entry_limit: int, minimum_count: int) -> int:
    """Overwrite `last_entries` with the result of `select_records`, and return its length."""
    old_count = 0
    for entry in last_entries:
        old_count += entry < entry_limit
    skipped_count = len(last_entries) - max(old_count, minimum_count)  # of the others
    size = np.uintp(0)
    for record in range(len(last_entries)):
        is_old = last_entries[record] < entry_limit
        last_entries[size] = record
        size += np.uintp(is_old | (skipped_count <= 0))
        skipped_count -= not is_old
    return int(size)


@define_record_kernel
def _remove_records(word_count: int, arguments: Any) -> int:
    words, indices, new_indices = arguments
    new_indices[:] = 1
    for record in indices:
        new_indices[record] = 0
    kept_count = 0
    for record in range(len(new_indices)):
        for word in range(word_count):
            value = words[np.uintp(record * word_count + word)]
            words[np.uintp(kept_count * word_count + word)] = value
        new_indices[record], kept_count = kept_count, kept_count + new_indices[record]
    return kept_count
