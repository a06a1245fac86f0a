"""Assignment of row ranges to their holders."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from itertools import chain
from operator import itemgetter

from fewround.coordinator.core.balancing import assign_evenly
from fewround.coordinator.core.parts import Part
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

Candidate = tuple[RowRange, Sequence[str]]  # a range and the workers that may take it
Owners = dict[tuple[str, int], str]  # by block id and start row, the worker that has it cached


class Schedule:
    """Balances rows per unit of speed, prefers `owners`, and records its choices in `owners`."""

    def __init__(self) -> None:
        self._assigned: defaultdict[str, list[Candidate]] = defaultdict(list)
        self._row_counts: dict[str, int] = {}  # also of the holders that have no rows
        self._parts: dict[str, Part] = {}
        self.row_limits: Mapping[str, float] = {}  # the rows that each worker can keep cached

    def remove_rows(self, block_ids: Set[str], workers: Iterable[str]) -> None:
        """`block_ids` must have every block that one of `workers` holds."""
        for name, candidates in self._assigned.items():
            part = self._parts.get(name) or [row_range for row_range, _ in candidates]
            if not block_ids.isdisjoint(map(itemgetter(0), part)):
                candidates[:] = [each for each in candidates if each[0][0] not in block_ids]
                self._row_counts[name] -= count_rows(each for each in part if each[0] in block_ids)
                self._parts.pop(name, None)
        for name in workers:
            self._row_counts.pop(name, None)

    def add_rows(
        self, candidates: Sequence[Candidate], speeds: Mapping[str, float], owners: Owners
    ) -> None:
        for name in sorted(set(chain.from_iterable(map(itemgetter(1), candidates)))):
            self._row_counts.setdefault(name, 0)
            self._parts.pop(name, None)
        unowned = self._assign_to_owners(_split_large_ranges(candidates, self._row_counts), owners)
        new = [each for each in unowned if each[0][:2] not in owners]
        if count_rows(map(itemgetter(0), new)) < _INCREMENT_SHARE * sum(self._row_counts.values()):
            self._choose_owners(new, speeds, owners)
            unowned = self._assign_to_owners(iter(unowned), owners)
        unowned.sort(key=lambda candidate: candidate[0][1] - candidate[0][2])  # largest first
        for candidate in unowned:
            (block_id, start, stop), holders = candidate
            _, owner = min(
                ((self._row_counts[name] + stop - start) / speeds.get(name, 1.0), name)
                for name in holders
            )
            owners.setdefault((block_id, start), owner)  # an absent owner gets its rows back
            self._assigned[owner].append(candidate)
            self._row_counts[owner] += stop - start
        self.rebalance_rows(speeds, owners)

    def rebalance_rows(self, speeds: Mapping[str, float], owners: Owners) -> None:
        """Move ranges from overloaded workers. The ranges of the others are not visited."""
        loads = {name: count / speeds.get(name, 1.0) for name, count in self._row_counts.items()}
        if not loads:
            return
        overload = max(
            min(loads.values()) / _REBALANCE_RATIO,
            statistics.fmean(loads.values()) * _OVERLOAD_RATIO,
        )
        median_load = statistics.median(loads.values())
        move_limits = {name: load + _MOVE_SHARE * median_load for name, load in loads.items()}
        for owner in sorted(loads, key=loads.__getitem__, reverse=True):
            if loads[owner] <= overload:
                continue
            kept = []
            for candidate in self._assigned[owner]:
                (block_id, start, stop), holders = candidate
                target = min(holders, key=loads.__getitem__)
                target_load = loads[target] + (stop - start) / speeds.get(target, 1.0)
                threshold = max(overload, loads[target] / _REBALANCE_RATIO, target_load)
                if loads[target] >= move_limits[target]:
                    threshold = max(threshold, _STRAGGLER_RATIO * median_load)
                if loads[owner] <= threshold or self._is_overfilled(target, stop - start, owner):
                    kept.append(candidate)
                    continue
                owners[block_id, start] = target
                self._assigned[target].append(candidate)
                for name, change in ((owner, start - stop), (target, stop - start)):
                    self._row_counts[name] += change
                    loads[name] += change / speeds.get(name, 1.0)
                    self._parts.pop(name, None)
            self._assigned[owner] = kept

    def list_parts(self) -> list[tuple[str, Part]]:
        """Return each worker's rows: the same object for as long as they do not change."""
        for name, candidates in self._assigned.items():
            if candidates and name not in self._parts:
                self._parts[name] = Part(map(itemgetter(0), candidates))
        return list(self._parts.items())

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
            owners.update(((block_id, start), name) for block_id, start, _ in ranges)

    def _assign_to_owners(self, candidates: Iterator[Candidate], owners: Owners) -> list[Candidate]:
        """Return the candidates that have several holders and no owner among them."""
        assigned, row_counts, unowned = self._assigned, self._row_counts, []
        for candidate in candidates:
            (block_id, start, stop), holders = candidate
            owner = holders[0] if len(holders) == 1 else owners.get((block_id, start), "")
            if owner in holders:
                assigned[owner].append(candidate)
                row_counts[owner] += stop - start
            else:
                unowned.append(candidate)
        return unowned


def _split_large_ranges(
    candidates: Sequence[Candidate], assigned_counts: Mapping[str, int]
) -> Iterator[Candidate]:
    """Divide each range that exceeds one worker's share equally among its holders."""
    row_counts = [stop - start for (_, start, stop), _ in candidates]
    total_row_count = sum(row_counts) + sum(assigned_counts.values())
    share = max(total_row_count / max(len(assigned_counts), 1), 2 * _MINIMUM_PART_ROWS)
    for candidate, row_count in zip(candidates, row_counts, strict=True):
        if row_count <= share:
            yield candidate
            continue
        (block_id, start, _), holders = candidate
        part_count = min(len(holders), row_count // _MINIMUM_PART_ROWS)
        for index in range(part_count):
            low = start + row_count * index // part_count
            high = start + row_count * (index + 1) // part_count
            yield (block_id, low, high), holders
