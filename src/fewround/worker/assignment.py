"""Which child process reads which rows. Rows stay with the child that has them in its cache."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from itertools import pairwise

import xxhash

from fewround.lru import LruCache
from fewround.passes.stored_results import SMALL_ROW_COUNT, split_ranges
from fewround.protocol.messages import RowRange, count_rows

Ranges = tuple[RowRange, ...]
_Interval = tuple[int, int, int | None]  # start, stop and the index of the child, if there is one

_MINIMUM_PART_ROW_COUNT = 250_000  # for fewer rows, a task's fixed cost in a child dominates
_DECODING_COST = 8  # the time to decode a row, divided by that of one pass over it
_TOLERANCE = 32  # a part may differ from an equal `share` by `share // _TOLERANCE` rows
_SAVED_DIVISION_COUNT = 64
_STRIPE_ROW_COUNT = 1_000_000


class RowAssignment:
    """Divides the tasks of one dataset.

    Unassigned rows go to the children with the fewest rows of the task. Assigned rows move once
    `_excess_row_count` reaches `_DECODING_COST` times the number of rows that would move.
    """

    def __init__(self, child_count: int, list_boundaries: Callable[[str], Sequence[int]]) -> None:
        """`list_boundaries` returns the rows of a block at which a cut repeats no decoding."""
        self._child_count = child_count
        self._list_boundaries = list_boundaries
        self._intervals: dict[str, list[_Interval]] = {}  # by block id, sorted and disjoint
        self._row_counts = [0] * child_count  # of `_intervals`
        self._excess_row_count = 0  # largest part minus equal share, summed since the last move
        self._divisions = LruCache[Ranges, list[Ranges]](_SAVED_DIVISION_COUNT)

    def divide_ranges(self, ranges: Ranges) -> list[Ranges]:
        """Return the part of each child, which may be empty."""
        return self._divisions.get_value(ranges) or self._create_division(ranges)

    def balance_ranges(self, ranges: Ranges) -> None:
        """Assign a whole task's `ranges`, and add their imbalance to `_excess_row_count`."""
        parts = self.divide_ranges(ranges)
        row_counts = list(map(count_rows, parts))
        share = self._compute_share(sum(row_counts))
        if (excess := max(row_counts) - share) > 2 * (share // _TOLERANCE) + 1:
            self._excess_row_count += excess
            moved_row_count = sum(max(count - share, 0) for count in row_counts)
            if self._excess_row_count >= _DECODING_COST * min(
                moved_row_count, share - min(row_counts)
            ):
                self._excess_row_count = 0
                for part in parts:
                    self._release_rows(part, share)
                self._create_division(ranges)

    def retain_blocks(self, block_ids: Set[str]) -> None:
        for block_id in self._intervals.keys() - block_ids:
            self._set_child((block_id, 0, self._intervals[block_id][-1][1]), None)

    def _compute_share(self, row_count: int) -> int:
        part_count = max(min(self._child_count, row_count // _MINIMUM_PART_ROW_COUNT), 1)
        return -(-row_count // part_count)

    def _create_division(self, ranges: Ranges) -> list[Ranges]:
        parts = self._group_ranges(ranges)
        if new_ranges := parts.pop(None):
            row_counts = [count_rows(part) for part in parts.values()]
            self._assign_rows(new_ranges, row_counts, self._compute_share(count_rows(ranges)))
            parts = self._group_ranges(ranges)
        division = [tuple(parts[child]) for child in range(self._child_count)]
        self._divisions.put_value(ranges, division)
        return division

    def _group_ranges(self, ranges: Ranges) -> dict[int | None, list[RowRange]]:
        parts: dict[int | None, list[RowRange]] = {c: [] for c in (*range(self._child_count), None)}
        for block_id, start, stop in ranges:
            for low, high, child in _clip_intervals(self._intervals.get(block_id, ()), start, stop):
                parts[child].append((block_id, low, high))
        return parts

    def _assign_rows(self, ranges: list[RowRange], row_counts: list[int], share: int) -> None:
        """Assign `ranges` so that the children's `row_counts` for the task become about equal."""
        remaining = count_rows(ranges)
        children = sorted(
            range(self._child_count), key=lambda child: (row_counts[child], self._row_counts[child])
        )
        # A small task uses one child for each `share` rows.
        del children[-(-(remaining + sum(row_counts)) // share) :]
        total = remaining + sum(row_counts[child] for child in children)
        while row_counts[children[-1]] * len(children) >= total:
            total -= row_counts[children.pop()]
        slack, capacity = share // _TOLERANCE, 0
        limit = total // len(children) + slack
        pending = self._assign_stripes(ranges, row_counts, children, limit)[::-1]
        children.sort(key=row_counts.__getitem__, reverse=True)  # the last one takes the rest
        for child in children:
            capacity += -(-total // len(children)) - row_counts[child]
            while pending and (capacity > slack or child == children[-1]):
                block_id, start, stop = pending.pop()
                if stop - start > capacity + slack and child != children[-1]:
                    cut = self._find_cut(block_id, start + capacity, slack)
                    pending.append((block_id, cut, stop))
                    stop = cut
                self._set_child((block_id, start, stop), child)
                capacity -= stop - start

    def _assign_stripes(
        self, ranges: list[RowRange], row_counts: list[int], children: list[int], limit: int
    ) -> list[RowRange]:
        """Alternate between `children`, so that each step of a task also occupies them all.

        Return the rows that would take a child beyond `limit`.
        """
        remainder, child, run_row_count = [], children[0], 0
        for rows in ranges:
            for block_id, start, stop in self._cut_stripes(rows):
                if run_row_count >= _MINIMUM_PART_ROW_COUNT:  # small files are read together
                    child, run_row_count = min(children, key=row_counts.__getitem__), 0
                run_row_count += stop - start
                if row_counts[child] + stop - start > limit:
                    remainder.append((block_id, start, stop))
                else:
                    row_counts[child] += stop - start
                    self._set_child((block_id, start, stop), child)
        return remainder

    def _cut_stripes(self, rows: RowRange) -> Iterator[RowRange]:
        """Cut about one stripe for each child, since every stripe parses the footer again."""
        block_id, start, stop = rows
        size = max((stop - start) // self._child_count, _STRIPE_ROW_COUNT)
        while 2 * (stop - start) > 3 * size:
            yield block_id, start, (start := self._find_cut(block_id, start + size, size // 3))
        yield block_id, start, stop

    def _find_cut(self, block_id: str, row: int, slack: int) -> int:
        boundaries = self._list_boundaries(block_id)
        index = bisect_left(boundaries, row)
        nearby = [
            cut for cut in boundaries[max(index - 1, 0) : index + 1] if abs(cut - row) <= slack
        ]
        return min(nearby, key=lambda cut: abs(cut - row), default=row)

    def _release_rows(self, part: Ranges, kept_row_count: int) -> None:
        for block_id, start, stop in part:
            if stop - start > kept_row_count:
                self._set_child((block_id, start + max(kept_row_count, 0), stop), None)
            kept_row_count -= stop - start

    def _set_child(self, rows: RowRange, child: int | None) -> None:
        block_id, start, stop = rows
        old = self._intervals.pop(block_id, [])
        before = [(low, min(high, start), owner) for low, high, owner in old if low < start]
        after = [(max(low, stop), high, owner) for low, high, owner in old if high > stop]
        new: list[_Interval] = []
        for low, high, owner in (*before, (start, stop, child), *after):
            if new and new[-1][1:] == (low, owner):
                new[-1] = (new[-1][0], high, owner)
            elif owner is not None:
                new.append((low, high, owner))
        for sign, intervals in ((-1, old), (1, new)):
            for low, high, owner in intervals:
                self._row_counts[owner or 0] += sign * (high - low)
        if new:
            self._intervals[block_id] = new
        self._divisions.clear_values()


def group_segments(
    ranges: Ranges, group_count: int, list_boundaries: Callable[[str], Sequence[int]]
) -> list[Ranges]:
    """Cut `ranges` only at boundaries, into about `group_count` groups."""
    size = capacity = count_rows(ranges) // group_count + 1
    groups: list[dict[int, RowRange]] = [{}]  # by index in `ranges`
    for index, (block_id, start, stop) in enumerate(ranges):
        cuts = [row for row in list_boundaries(block_id) if start < row < stop]
        for low, high in pairwise((start, *cuts, stop)):
            if capacity <= 0:
                groups.append({})
                capacity = size
            groups[-1][index] = (block_id, groups[-1].get(index, (block_id, low))[1], high)
            capacity -= high - low
    return [tuple(group.values()) for group in groups]


def divide_segments(
    assignment: RowAssignment, ranges: Ranges, list_boundaries: Callable[[str], Sequence[int]]
) -> list[Ranges]:
    """Give each segment, uncut, to the child that will read most of it in later tasks."""
    segments = [
        group[0] for group in group_segments(ranges, count_rows(ranges) + 1, list_boundaries)
    ]
    return _align_parts(assignment.divide_ranges(ranges), segments)


def divide_stored_ranges(assignment: RowAssignment, ranges: Ranges) -> list[Ranges]:
    """Divide a stored request's task without cutting an entry.

    Small ranges share entries, so their child depends only on their block, even after a restart.
    """
    entries = list(split_ranges(ranges))
    large = tuple(rows for rows in entries if rows[2] - rows[1] >= SMALL_ROW_COUNT)
    parts = list(map(list, _align_parts(assignment.divide_ranges(large), large)))
    for rows in entries:
        if rows[2] - rows[1] < SMALL_ROW_COUNT:
            parts[xxhash.xxh3_64_intdigest(rows[0].encode()) % len(parts)].append(rows)
    return list(map(tuple, parts))


def _align_parts(parts: Sequence[Ranges], ranges: Iterable[RowRange]) -> list[Ranges]:
    """Give each of `ranges`, uncut, to the child whose part has its middle row."""
    intervals: dict[str, list[tuple[int, int, int]]] = {}
    for child, part in enumerate(parts):
        for block_id, low, high in part:
            intervals.setdefault(block_id, []).append((low, high, child))
    aligned: list[list[RowRange]] = [[] for _ in parts]
    for block_id, start, stop in ranges:
        middle = (start + stop) // 2
        child = next(index for low, high, index in intervals[block_id] if low <= middle < high)
        aligned[child].append((block_id, start, stop))
    return list(map(tuple, aligned))


def _clip_intervals(intervals: Iterable[_Interval], start: int, stop: int) -> Iterator[_Interval]:
    """Yield intervals that tile `start` to `stop`. The gaps of `intervals` have no child."""
    for low, high, child in intervals:
        if high > start and low < stop:
            if low > start:
                yield start, low, None
            yield max(low, start), (start := min(high, stop)), child
    if start < stop:
        yield start, stop, None
