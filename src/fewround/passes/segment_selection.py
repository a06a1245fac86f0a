"""Divides a task's rows between segments and files, so that each row is in exactly one."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.messages import RowRange


class RemainingRows:
    """The rows of a task that no segment has taken yet."""

    def __init__(self, ranges: Iterable[RowRange]) -> None:
        self._ranges = list(ranges)
        # By block id: disjoint (start, stop) pairs, of which no two are adjacent.
        self._intervals: defaultdict[str, list[tuple[int, int]]] = defaultdict(list)
        for block_id, start, stop in sorted(self._ranges):
            intervals = self._intervals[block_id]
            if intervals and intervals[-1][1] >= start:
                start, stop = intervals[-1][0], max(intervals.pop()[1], stop)
            intervals.append((start, stop))

    def select_sources(self, sources: Sequence[RowRange]) -> NDArray[np.bool_]:
        """Return which of a segment's disjoint `sources` remain whole."""
        is_selected = np.zeros(len(sources), np.bool_)
        for index, (block_id, start, stop) in enumerate(sources):
            for low, high in self._intervals.get(block_id, ()):
                if low <= start and stop <= high:
                    is_selected[index] = True
        return is_selected

    def find_range(self, block_id: str, row: int) -> RowRange | None:
        """Return the longest range of remaining rows that has `row`."""
        intervals = self._intervals[block_id]
        return next(((block_id, low, high) for low, high in intervals if low <= row < high), None)

    def remove_ranges(self, ranges: Iterable[RowRange]) -> None:
        for block_id, start, stop in ranges:
            self._intervals[block_id] = [
                (first, last)
                for low, high in self._intervals[block_id]
                for first, last in ((low, min(high, start)), (max(low, stop), high))
                if first < last
            ]

    def list_ranges(self) -> tuple[RowRange, ...]:
        """Return the remaining parts of the task's ranges, in their order."""
        return tuple(
            (block_id, max(low, start), min(high, stop))
            for block_id, start, stop in self._ranges
            for low, high in self._intervals[block_id]
            if low < stop and start < high
        )
