"""Predicts which earlier row a row repeats, if files list their policies in a stable order.

A log has a short hash and the record of each recent row. A cursor follows the previous period in
it, and a short search ahead absorbs the policies that have left. One key in `_ANCHOR_INTERVAL` is
an *anchor*, whose last position is known however far back it is. Anchors set the cursor, and tell
whether rows repeat at all, and in which order.
"""

from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import gather_entries
from fewround.jit import define_kernel
from fewround.segments.records import TILE_ROW_COUNT, Words
from fewround.segments.scratch import Scratch

Repetition = Literal["none", "ordered", "unordered"]

_ANCHOR_INTERVAL = 128
_ANCHOR_BITS = 19  # of the position in the table of anchors
_WINDOW_SIZE = 32
_MAXIMUM_MISS_COUNT = 32  # in a row; then the cursor waits for an anchor
_MINIMUM_ANCHOR_COUNT = 64  # for a decision
_MINIMUM_REPEATED_SHARE = 0.3
_MAXIMUM_UNEXPECTED_SHARE = 0.02  # of the repeated anchors; each may cost an interval's merges
_INITIAL_LOG_SIZE = 2**21
# The items of `RowLog._state`
_CURSOR, _MISSES, _ANCHORS, _REPEATED, _UNEXPECTED, _DISTANCE, _DISTANCE_SUM = range(7)


class RowLog:
    """A prediction may be wrong or outdated, so its user compares the keys."""

    def __init__(self, capacity: int, scratch: Scratch) -> None:
        self.repetition: Repetition = "unordered"
        self.records: Words = scratch.get_array("log records", capacity + TILE_ROW_COUNT, np.uint32)
        self.row_count = 0
        self.mean_distance = 0  # in rows, of the latest rows that repeated
        self._former_distance = 0
        self.candidates = np.zeros(TILE_ROW_COUNT + _WINDOW_SIZE, np.uint32)  # positions in the log
        self._hashes = scratch.get_array("log hashes", len(self.records) + _WINDOW_SIZE, np.uint16)
        self._capacity = capacity
        self._size_limit = min(_INITIAL_LOG_SIZE, capacity)
        self._dropped_count = 0
        self._anchors = np.zeros((2**_ANCHOR_BITS, 2), np.uint32)  # a fingerprint and a position
        self._state = np.zeros(7, np.int64)

    @property
    def maximum_distance(self) -> int:
        """The most rows between two with equal keys, of late. It is 0 until a row repeats."""
        return max(self._former_distance, int(self._state[_DISTANCE]))

    def add_rows(self, hashes: NDArray[np.uint64]) -> None:
        """Set `candidates` and `repetition`. The caller writes the `records` that rows get."""
        if self.row_count >= self._size_limit:
            self._drop_old_rows()
        start, state = self.row_count, self._state
        self.row_count += len(hashes)
        self._hashes[start : self.row_count] = hashes.view(np.uint16)[1::4]
        _predict_rows(
            hashes, self._hashes, start, self._dropped_count, self._anchors, state, self.candidates
        )
        anchor_count, repeated_count, unexpected_count = state[_ANCHORS : _UNEXPECTED + 1].tolist()
        if anchor_count >= _MINIMUM_ANCHOR_COUNT:
            is_ordered = unexpected_count <= 1 + _MAXIMUM_UNEXPECTED_SHARE * repeated_count
            self.repetition = "ordered" if is_ordered else "unordered"
            if repeated_count < _MINIMUM_REPEATED_SHARE * anchor_count:
                self.repetition = "none"
            else:
                self.mean_distance = int(state[_DISTANCE_SUM]) // repeated_count
            state[[_ANCHORS, _REPEATED, _UNEXPECTED, _DISTANCE_SUM]] = 0

    def renumber_records(self, new_indices: Words) -> None:
        for start in range(0, self.row_count, TILE_ROW_COUNT):
            records = self.records[start : min(start + TILE_ROW_COUNT, self.row_count)]
            records[:] = gather_entries(new_indices, np.minimum(records, len(new_indices) - 1))

    def _drop_rows(self, count: int) -> None:
        """Forget the first `count` rows of the log."""
        if not count:
            return
        self.row_count -= count
        self._dropped_count += count
        for array in (self.records, self._hashes):
            array[: self.row_count] = array[count : count + self.row_count]
        self._state[_CURSOR] = max(self._state[_CURSOR] - count, 0)

    def _drop_old_rows(self) -> None:
        """Keep a little more than the longest recent distance, or all rows if none has repeated."""
        if self._state[_DISTANCE]:
            self._former_distance, self._state[_DISTANCE] = int(self._state[_DISTANCE]), 0
        kept_count = self._former_distance * 9 // 8 or self.row_count
        if self.repetition == "none":
            kept_count = max(kept_count, self.row_count)
        kept_count = min(kept_count, self.row_count, self._capacity * 3 // 4)
        self._size_limit = min(max(self._size_limit, 2 * kept_count), self._capacity)
        self._drop_rows(self.row_count - kept_count)


@define_kernel
def _predict_rows(
    hashes: NDArray[np.uint64],
    log: NDArray[np.uint16],
    start: int,
    dropped_count: int,
    anchors: Words,
    state: Any,
    candidates: Words,
) -> None:
    cursor, miss_count = np.uintp(state[_CURSOR]), state[_MISSES]
    for row in range(len(hashes)):
        position, candidate = np.uintp(start + row), np.uintp(0)
        if miss_count < _MAXIMUM_MISS_COUNT:
            value, offset = log[position], np.uint16(0)
            if log[cursor] != value:
                offset = np.uint16(_WINDOW_SIZE)
                for index in range(_WINDOW_SIZE):
                    is_match = log[cursor + np.uintp(index)] == value
                    offset = min(offset, np.uint16(index if is_match else _WINDOW_SIZE))
            miss_count += 1
            if offset < _WINDOW_SIZE and cursor + offset < position:
                candidate, miss_count = cursor + offset, 0
                cursor = candidate + np.uintp(1)
        if hashes[row] & np.uint64(_ANCHOR_INTERVAL - 1) == 0:
            anchor = anchors[hashes[row] >> np.uint64(64 - _ANCHOR_BITS)]
            fingerprint, number = (
                np.uint32(hashes[row] >> np.uint64(8)),
                start + row + dropped_count,
            )
            state[_ANCHORS] += 1
            if anchor[0] == fingerprint:
                distance = np.intp(np.uint32(number - anchor[1]))
                state[_REPEATED] += 1
                state[_DISTANCE_SUM] += distance
                state[_DISTANCE] = max(state[_DISTANCE], distance)
                if candidate != start + row - distance:
                    state[_UNEXPECTED] += 1
                    if distance <= start + row:
                        candidate, miss_count = np.uintp(start + row - distance), 0
                        cursor = candidate + np.uintp(1)
            anchor[0], anchor[1] = fingerprint, number
        candidates[row] = candidate
    state[_CURSOR], state[_MISSES] = cursor, miss_count
