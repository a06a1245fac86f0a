"""Assignment of ranges that must be read, so that no holder reads much more than necessary.

A greedy choice gives some workers two of a night's files, even if there is one for each worker.
It also leaves to one worker all the files that it shares with another, which must then decode them
all when that worker fails.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain

from fewround.protocol.messages import RowRange, count_rows

_REDUCTION_RATIO = 0.9  # a smaller reduction of the highest row count is not searched for
_SHARED_ROW_WEIGHT = 3  # of a holder's rows among the files with the same holders, against its load
_MINIMUM_DIVIDED_COUNT = 4  # ranges for each worker; with fewer, only the load counts
_MAXIMUM_SHARE_COUNT = 2**18  # with more sets of holders, each has too few files to divide

Holders = Mapping[RowRange, Sequence[str]]  # at least one for each range, the preferred first
Shares = Counter[tuple[int, str]]  # a worker's rows, by the hash of their set of holders


@dataclass(frozen=True)
class Capacities:
    """What else decides when a worker has read its ranges."""

    fixed_loads: Mapping[str, float] = field(default_factory=dict)  # in rows, of other ranges
    speeds: Mapping[str, float] = field(default_factory=dict)  # 1 by default


def assign_evenly(
    holders: Holders,
    shares: Shares | None = None,
    groups: Sequence[Sequence[RowRange]] = (),
    capacities: Capacities | None = None,
) -> dict[str, list[RowRange]]:
    """Return the ranges of each worker that gets any. A commit's batches update one `shares`.

    Each of `groups` has equal holders. It goes to one of them, unless the balance needs a cut.
    """
    capacities, names = capacities or Capacities(), set(chain.from_iterable(holders.values()))
    fixed_loads = {name: capacities.fixed_loads.get(name, 0.0) for name in names}
    speeds = {name: capacities.speeds.get(name, 1.0) for name in names}
    mean = (count_rows(holders) + sum(fixed_loads.values())) / (sum(speeds.values()) or 1)
    shares = Shares() if shares is None else shares
    if len(shares) > _MAXIMUM_SHARE_COUNT:
        shares.clear()
    # A range with a negative start stands for a group.
    members = {(group[0][0], -count_rows(group), 0): group for group in groups if len(group) > 1}
    grouped = set(chain.from_iterable(members.values()))
    units = {rows: names for rows, names in holders.items() if rows not in grouped}
    units |= {rows: holders[group[0]] for rows, group in members.items()}
    divides_shared_rows = len(units) >= _MINIMUM_DIVIDED_COUNT * len(names)
    assignment = _Assignment(units, shares, divides_shared_rows, Capacities(fixed_loads, speeds))
    assignment.reduce_maximum(mean)
    if members:
        assignment.expand_groups(members, holders)
        assignment.reduce_maximum(mean)
    return {name: ranges for name, ranges in assignment.ranges.items() if ranges}


class _Assignment:
    def __init__(
        self, holders: Holders, shares: Shares, divides_shared_rows: bool, capacities: Capacities
    ) -> None:
        self.ranges: defaultdict[str, list[RowRange]] = defaultdict(list)
        self.row_counts: Counter[str] = Counter()
        self._holders, self._shares = holders, shares
        self._fixed_loads, self._speeds = capacities.fixed_loads, capacities.speeds
        expected = dict(capacities.fixed_loads)
        by_holders: defaultdict[Sequence[str], list[RowRange]] = defaultdict(list)
        for rows, names in holders.items():
            by_holders[tuple(names)].append(rows)
        keys = {names: hash(frozenset(names)) for names in by_holders}
        for names, ranges in by_holders.items() if divides_shared_rows else ():
            share = count_rows(ranges) / len(names)  # until they are assigned, they count for each
            for name in names:
                expected[name] += share
        for rows in sorted(holders, key=_count_rows, reverse=True):
            names, row_count = tuple(holders[rows]), rows[2] - rows[1]
            key, lowest_cost, worker = keys[names], math.inf, ""
            for name in names:
                cost = expected[name]
                if divides_shared_rows:
                    expected[name] = cost - row_count / len(names)
                    cost += _SHARED_ROW_WEIGHT * shares.get((key, name), 0)
                if (cost := (cost + row_count) / self._speeds[name]) < lowest_cost:
                    lowest_cost, worker = cost, name
            expected[worker] += row_count
            self.ranges[worker].append(rows)
            shares[key, worker] = shares.get((key, worker), 0) + row_count
        self.row_counts.update({name: count_rows(ranges) for name, ranges in self.ranges.items()})

    def expand_groups(
        self, members: Mapping[RowRange, Sequence[RowRange]], holders: Holders
    ) -> None:
        """Replace each key of `members` by its ranges, which can then move one by one."""
        self._holders = holders
        for name, units in self.ranges.items():
            self.ranges[name] = [rows for unit in units for rows in members.get(unit, [unit])]

    def reduce_maximum(self, mean: float) -> None:
        """Shorten the longest time of a worker that has ranges. A time is in rows at speed 1."""
        while mean > 0:
            times = {
                name: (count + self._fixed_loads[name]) / self._speeds[name]
                for name, count in self.row_counts.items()
                if count
            }
            if (limit := _REDUCTION_RATIO * max(times.values(), default=0.0)) < mean:
                break
            overloaded = sorted((x for x in times if times[x] > limit), key=lambda x: -times[x])
            if not all(self._reduce_rows(name, limit) for name in overloaded):
                break

    def _count_allowed_rows(self, worker: str, limit: float) -> float:
        return max(limit * self._speeds[worker] - self._fixed_loads[worker], 0.0)

    def _reduce_rows(self, worker: str, limit: float) -> bool:
        """Return whether `worker` could get down to the time `limit`, with no other above it."""
        while self.row_counts[worker] > self._count_allowed_rows(worker, limit):
            if not (path := self._find_path(worker, limit)):
                return False
            for source, rows, target in path:
                self.ranges[source].remove(rows)
                self.row_counts[source] -= _count_rows(rows)
                self._shares[hash(frozenset(self._holders[rows])), source] -= _count_rows(rows)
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
                    allowed_count = self._count_allowed_rows(target, limit)
                    if (excess := self.row_counts[target] + _count_rows(rows) - allowed_count) > 0:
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
        self._shares[hash(frozenset(self._holders[rows])), worker] += _count_rows(rows)


def _count_rows(rows: RowRange) -> int:
    return rows[2] - rows[1]
