"""Assignment of row ranges to their holders."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain, islice
from operator import itemgetter

from fewround.coordinator.core.balancing import assign_evenly
from fewround.coordinator.core.owners import Owners
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.protocol.messages import RowRange, count_rows

# Below this size, a second holder's cost of opening the file outweighs the shorter range.
_MINIMUM_PART_ROWS = 100_000
# A range leaves the worker that has it cached only for one with less than this share of its time,
_REBALANCE_RATIO = 0.75
# and only if that time exceeds the mean by this factor, since the others delay no exchange.
_OVERLOAD_RATIO = 1.1
# Decoding a moved row costs more than a fit's passes over it, so a worker stops receiving at
# this share of the median load, except from a straggler. See journal/assignment.md.
_MOVE_SHARE = 0.01
_STRAGGLER_RATIO = 1.5  # to the median load
# Below this share of the assigned rows, reading the new blocks takes longer than any imbalance.
_INCREMENT_SHARE = 0.1
# A worker keeps its other ranges once this many in a row could not move. The next job tries others.
_MAXIMUM_KEPT_COUNT = 64
_MAXIMUM_SORTED_COUNT = 256  # of a worker's ranges, all of which are then tried in each job
_BUCKET_STRIDE = 11  # between the first buckets that two successive jobs try
_NO_ROWS = Part()

Candidate = tuple[RowRange, Sequence[str]]  # a range and the workers that may take it


class Schedule:
    """Balances rows per unit of speed, prefers `owners`, and records its choices in `owners`.

    A change takes time for the ranges that it adds, removes or moves.
    """

    def __init__(self) -> None:
        self._row_counts: dict[str, int] = {}  # also of the holders that have no rows
        self._parts: dict[str, Part] = {}
        # By worker, the changes that its part lacks: True adds a range, and False removes it.
        self._changes: defaultdict[str, dict[RowRange, bool]] = defaultdict(dict)
        self._rebalance_count = 0
        self.row_limits: Mapping[str, float] = {}  # the rows that each worker can keep cached

    def get_row_count(self, worker: str) -> int:
        return self._row_counts.get(worker, 0)

    def get_part(self, worker: str) -> Part | None:
        self._apply_change(worker)
        return self._parts.get(worker)

    def add_worker(self, worker: str) -> None:
        """Let it receive rows from others."""
        self._row_counts.setdefault(worker, 0)

    def extend_part(self, worker: str, ranges: Sequence[RowRange]) -> None:
        """Assign `ranges`, which no worker has, to their owner."""
        known = self.get_part(worker) or _NO_ROWS
        part = self._parts[worker] = known.apply_changes((), ranges)
        self._row_counts[worker] += part.row_count - known.row_count

    def remove_worker(self, worker: str) -> Part | None:
        """Return its rows."""
        self._apply_change(worker)
        self._row_counts.pop(worker, None)
        return self._parts.pop(worker, None)

    def remove_block(self, block_id: str, workers: Iterable[str]) -> None:
        """Take the block's rows from `workers`, which must be distinct. `apply_changes` first."""
        for name in workers:
            if (part := self._parts.get(name)) is not None:
                for rows in part.find_ranges(block_id):
                    self._change_range(name, rows, is_added=False)

    def add_rows(
        self,
        candidates: Sequence[Candidate],
        speeds: Mapping[str, float],
        owners: Owners,
        may_be_increment: bool = True,
        total_row_count: int | None = None,
    ) -> None:
        """`may_be_increment` is False for one of several calls that add many rows.

        `total_row_count` is the schedule's after the last call; by default, that of `candidates`.
        """
        row_counts = self._row_counts
        for name in sorted(set(chain.from_iterable(map(itemgetter(1), candidates)))):
            self.add_worker(name)
        total_row_count = total_row_count or count_rows(map(itemgetter(0), candidates))
        share = total_row_count / max(len(row_counts), 1)
        unowned = self._assign_to_owners(_split_large_ranges(candidates, share), owners)
        if may_be_increment:
            new = [candidate for candidate, owner in unowned if not owner]
            if count_rows(map(itemgetter(0), new)) < _INCREMENT_SHARE * sum(row_counts.values()):
                self._choose_owners(new, speeds, owners)
                unowned = self._assign_to_owners([candidate for candidate, _ in unowned], owners)
        unowned.sort(key=lambda item: item[0][0][1] - item[0][0][2])  # largest first
        chosen: dict[RowRange, str] = {}
        for (rows, holders), absent_owner in unowned:
            row_count, lowest_load, owner = rows[2] - rows[1], math.inf, ""
            for name in holders:
                load = (row_counts[name] + row_count) / speeds.get(name, 1.0)
                if load < lowest_load or (load == lowest_load and name < owner):
                    lowest_load, owner = load, name
            if not absent_owner:  # it gets its rows back
                chosen[rows] = owner
            self._change_range(owner, rows, is_added=True)
        owners.set_owners(chosen)

    def rebalance_rows(
        self,
        list_holders: Callable[[RowRange], Iterable[str]],
        speeds: Mapping[str, float],
        owners: Owners,
        budget: WorkBudget,
        sort_ranges: Callable[[str, Part], Iterable[RowRange]] = lambda _, part: part,
    ) -> None:
        """Move ranges from overloaded workers. The ranges of the others are not visited.

        A worker loses its last ranges first. A layout costs as much for some of its ranges as
        for all, and these share one.
        """
        loads = {name: count / speeds.get(name, 1.0) for name, count in self._row_counts.items()}
        if not loads:
            return
        overload = max(
            min(loads.values()) / _REBALANCE_RATIO,
            statistics.fmean(loads.values()) * _OVERLOAD_RATIO,
        )
        median_load = statistics.median(loads.values())
        move_limits = {name: load + _MOVE_SHARE * median_load for name, load in loads.items()}
        self._rebalance_count += 1
        for owner in sorted(loads, key=loads.__getitem__, reverse=True):
            if loads[owner] <= overload:
                continue
            self._apply_change(owner)
            part, kept_count = self._parts[owner], 0
            ranges = part.iterate_ranges(_BUCKET_STRIDE * self._rebalance_count)
            is_sorted = len(part) <= _MAXIMUM_SORTED_COUNT
            for rows in sort_ranges(owner, part) if is_sorted else ranges:
                block_id, start, stop = rows
                target = min(filter(loads.__contains__, list_holders(rows)), key=loads.__getitem__)
                target_load = loads[target] + (stop - start) / speeds.get(target, 1.0)
                threshold = max(overload, loads[target] / _REBALANCE_RATIO, target_load)
                if loads[target] >= move_limits[target]:
                    threshold = max(threshold, _STRAGGLER_RATIO * median_load)
                if loads[owner] <= threshold or self._is_overfilled(target, stop - start, owner):
                    if (kept_count := kept_count + 1) == _MAXIMUM_KEPT_COUNT and not is_sorted:
                        break
                    continue
                if not budget.reserve_blocks(1):
                    return
                kept_count = 0
                owners.set_owner(block_id, start, target)
                for name, sign in ((owner, -1), (target, 1)):
                    self._change_range(name, rows, is_added=sign > 0)
                    loads[name] += sign * (stop - start) / speeds.get(name, 1.0)

    def apply_changes(self, worker_count: int | None = None) -> bool:
        """Update the parts of the workers that changed first. Return whether none remains."""
        for worker in list(islice(self._changes, worker_count)):
            self._apply_change(worker)
        return not self._changes

    def list_parts(self) -> list[tuple[str, Part]]:
        """Return each worker's rows: the same object for as long as they do not change."""
        self.apply_changes()
        return list(self._parts.items())

    def _change_range(self, worker: str, rows: RowRange, is_added: bool) -> None:
        changes = self._changes[worker]
        if changes.pop(rows, None) is None:  # otherwise it undoes that change
            changes[rows] = is_added
        self._row_counts[worker] += rows[2] - rows[1] if is_added else rows[1] - rows[2]

    def _apply_change(self, worker: str) -> None:
        if not (changes := self._changes.pop(worker, None)):
            return
        removed = [rows for rows, is_added in changes.items() if not is_added]
        added = [rows for rows, is_added in changes.items() if is_added]
        part = self._parts[worker] = self._parts.get(worker, _NO_ROWS).apply_changes(removed, added)
        if not part:
            del self._parts[worker]

    def _is_overfilled(self, target: str, row_count: int, owner: str) -> bool:
        """Return whether rows that fit in the cache of `owner` would exceed that of `target`."""
        room = {
            name: self.row_limits.get(name, math.inf) - self._row_counts[name]
            for name in (target, owner)
        }
        return room[owner] >= 0 and room[target] < row_count

    def _choose_owners(
        self, candidates: Sequence[Candidate], speeds: Mapping[str, float], owners: Owners
    ) -> None:
        """Balance the rows of `candidates` alone, since only they must be decoded."""

        def get_load(name: str) -> tuple[float, str]:
            return self._row_counts[name] / speeds.get(name, 1.0), name

        holders = {rows: sorted(names, key=get_load) for rows, names in candidates}
        for name, ranges in assign_evenly(holders).items():
            for block_id, start, _ in ranges:
                owners.set_owner(block_id, start, name)

    def _assign_to_owners(
        self, candidates: Sequence[Candidate], owners: Owners
    ) -> list[tuple[Candidate, str | None]]:
        """Return the candidates with several holders and no owner among them, with any owner."""
        unowned: list[tuple[Candidate, str | None]] = []
        known = owners.list_owners(list(map(itemgetter(0), candidates)))
        for candidate, owner in zip(candidates, known, strict=True):
            rows, holders = candidate
            if len(holders) == 1:
                self._change_range(holders[0], rows, is_added=True)
            elif owner and owner in holders:
                self._change_range(owner, rows, is_added=True)
            else:
                unowned.append((candidate, owner))
        return unowned


def _split_large_ranges(candidates: Sequence[Candidate], share: float) -> list[Candidate]:
    """Divide each range that exceeds `share`, one worker's rows, equally among its holders."""
    limit, divided = max(share, 2 * _MINIMUM_PART_ROWS), []
    for candidate in candidates:
        (block_id, start, stop), holders = candidate
        if (row_count := stop - start) <= limit:
            divided.append(candidate)
            continue
        part_count = min(len(holders), row_count // _MINIMUM_PART_ROWS)
        for index in range(part_count):
            low = start + row_count * index // part_count
            high = start + row_count * (index + 1) // part_count
            divided.append(((block_id, low, high), holders))
    return divided
