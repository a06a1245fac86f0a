"""Assignment of ranges that must be read, so that no holder reads much more than necessary.

A greedy choice gives some workers two of a night's files, even if there is one for each worker.
It also leaves to one worker all the files that it shares with another, which must then decode them
all when that worker fails.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence
from itertools import chain

from fewround.protocol.messages import RowRange, count_rows

_REDUCTION_RATIO = 0.9  # a smaller reduction of the highest row count is not searched for
# Of the mean row count: the imbalance that is accepted to divide the files that holders share.
_IMBALANCE_SHARE = 0.05
_MINIMUM_GROUP_SIZE = 4  # dividing fewer files costs more in balance than it saves in a takeover

Holders = Mapping[RowRange, Sequence[str]]  # at least one for each range, the preferred first


def assign_evenly(holders: Holders) -> dict[str, list[RowRange]]:
    """Return the ranges of each worker that gets any."""
    mean = count_rows(holders) / (len(set(chain.from_iterable(holders.values()))) or 1)
    assignment = _Assignment(holders, _IMBALANCE_SHARE * mean)
    row_counts = assignment.row_counts
    while row_counts and (limit := _REDUCTION_RATIO * max(row_counts.values())) >= mean > 0:
        overloaded = [name for name, count in row_counts.most_common() if count > limit]
        if not all(assignment.reduce_rows(name, limit) for name in overloaded):
            break
    return {name: ranges for name, ranges in assignment.ranges.items() if ranges}


class _Assignment:
    def __init__(self, holders: Holders, tolerance: float) -> None:
        self.ranges: defaultdict[str, list[RowRange]] = defaultdict(list)
        self.row_counts: Counter[str] = Counter()
        self._holders = holders
        groups: defaultdict[frozenset[str], list[RowRange]] = defaultdict(list)  # by holders
        for rows, names in holders.items():
            groups[frozenset(names)].append(rows)
        # Until it is assigned, a range of a large group counts for each holder in part.
        expected: defaultdict[str, float] = defaultdict(float)
        shares: dict[RowRange, dict[str, int]] = {}  # each holder's rows of the range's group
        for group, ranges in groups.items():
            if len(ranges) >= _MINIMUM_GROUP_SIZE:
                shares |= dict.fromkeys(ranges, dict.fromkeys(group, 0))
                for name in group:
                    expected[name] += count_rows(ranges) / len(group)
        for rows in sorted(holders, key=_count_rows, reverse=True):
            names, row_count = holders[rows], rows[2] - rows[1]
            worker = min(names, key=expected.__getitem__)
            if share := shares.get(rows):
                limit = expected[worker] + tolerance
                for name in names:
                    if share[name] < share[worker] and expected[name] <= limit:
                        worker = name
                    expected[name] -= row_count / len(names)
                share[worker] += row_count
            expected[worker] += row_count
            self._add_range(worker, rows)

    def reduce_rows(self, worker: str, limit: float) -> bool:
        """Return whether `worker` could get down to `limit` rows, without another exceeding it."""
        while self.row_counts[worker] > limit:
            if not (path := self._find_path(worker, limit)):
                return False
            for source, rows, target in path:
                self.ranges[source].remove(rows)
                self.row_counts[source] -= _count_rows(rows)
                self._add_range(target, rows)
        return True

    def _find_path(self, worker: str, limit: float) -> list[tuple[str, RowRange, str]]:
        """Search breadth first for an augmenting path, as (source, range, target) of each move."""
        moves: dict[str, tuple[str, RowRange, str]] = {}  # by target
        queue = deque([(worker, 1.0)])  # with the rows that each must give up
        while queue:
            source, required_count = queue.popleft()
            for rows in self.ranges[source]:
                for target in self._holders[rows] if _count_rows(rows) >= required_count else ():
                    if target == worker or target in moves:
                        continue
                    moves[target] = source, rows, target
                    if (excess := self.row_counts[target] + _count_rows(rows) - limit) > 0:
                        queue.append((target, excess))
                        continue
                    path = [moves[target]]
                    while path[-1][0] != worker:
                        path.append(moves[path[-1][0]])
                    return path
        return []

    def _add_range(self, worker: str, rows: RowRange) -> None:
        self.ranges[worker].append(rows)
        self.row_counts[worker] += _count_rows(rows)


def _count_rows(rows: RowRange) -> int:
    return rows[2] - rows[1]
