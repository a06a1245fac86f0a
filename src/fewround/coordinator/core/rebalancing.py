"""Moves cached rows from overloaded workers to other holders. See journal/assignment.md."""

import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, compress

import numpy as np

from fewround.coordinator.core import owners
from fewround.coordinator.core.assignment_table import AssignmentTable
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.lending import Masks, count_borrowed_rows
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.protocol.file_series import group_series
from fewround.protocol.messages import RowRange
from fewround.protocol.packing import get_file_range

# A range leaves the worker that has it cached only for one with less than this share of its time,
_REBALANCE_RATIO = 0.75
# and only if that time exceeds the mean by this factor, since the others delay no exchange.
_OVERLOAD_RATIO = 1.1
# Decoding a moved row costs more than a fit's passes over it, so a worker stops receiving at
# this share of the median load, except from a straggler.
_MOVE_SHARE = 0.01
_STRAGGLER_RATIO = 1.5  # to the median load
# The ranges of a worker whose holders are examined first. The next job examines others.
_SAMPLED_RANGE_COUNT = 64
_MAXIMUM_SORTED_COUNT = 1024  # of a worker's ranges. With more, their order is arbitrary


class Rebalancer:
    """One pass over the overloaded workers of `table`. The ranges of the others are not visited."""

    def __init__(
        self,
        table: AssignmentTable,
        locations: BlockLocations,
        speeds: Mapping[str, float],
        row_limits: Mapping[str, float],
        masks: Masks,
    ) -> None:
        """`row_limits` has the rows that each worker can keep cached.

        The borrowed rows of `masks` do not move. They add to a worker's load only as a target.
        """
        self._masks, borrowed = masks, count_borrowed_rows(table, masks)
        self._borrowed_loads = {x: count / speeds.get(x, 1.0) for x, count in borrowed.items()}
        self._table, self._locations = table, locations
        self._speeds, self._row_limits = speeds, row_limits
        self._row_counts = table.row_counts.copy()
        self._loads = {
            name: (count - borrowed.get(name, 0)) / speeds.get(name, 1.0)
            for name, count in self._row_counts.items()
        }
        self._first_loads, loads = self._loads.copy(), list(self._loads.values()) or [0.0]
        self._overload = max(
            min(loads) / _REBALANCE_RATIO, statistics.fmean(loads) * _OVERLOAD_RATIO
        )
        self._median_load = statistics.median(loads)

    def move_ranges(self, budget: WorkBudget, turn: int) -> dict[RowRange, str]:
        """Update the table and the owners, and return the moves. `turn` counts the passes."""
        table, loads = self._table, self._loads
        moves, indices = dict[RowRange, str](), list[int]()
        for owner in sorted(loads, key=loads.__getitem__, reverse=True):
            part = table.parts.get(owner)
            if not (part and loads[owner] > self._overload and self._may_move(owner, part, turn)):
                continue
            ranges = dict(zip(part, part.indices.tolist(), strict=True))
            if owner in self._masks:
                ranges = dict(compress(ranges.items(), ~self._masks[owner]))
            for rows, holders in self._locations.find_holders(self._sort_ranges(owner, ranges)):
                if rows not in ranges or not (
                    target := self._choose_target(owner, rows[2] - rows[1], holders)
                ):
                    continue
                if not budget.reserve_blocks(1):
                    break
                moves[rows] = target
                indices.append(ranges[rows])
                for name, row_count in ((owner, rows[1] - rows[2]), (target, rows[2] - rows[1])):
                    self._row_counts[name] += row_count
                    loads[name] += row_count / self._speeds.get(name, 1.0)
            if not budget.reserve_blocks(len(part) // 4):
                break
        if moves:
            owners.set_owners(table.index, moves)
            numbers = np.fromiter(map(table.index.workers.number_worker, moves.values()), np.int32)
            table.assign_ranges(np.array(indices, np.int32), numbers)
            table.update_parts(self._locations)
        return moves

    def _may_move(self, owner: str, part: Part, turn: int) -> bool:
        """Return whether a sample of the part's groups has one that another holder would take."""
        index, step = self._table.index, -(-len(part) // _SAMPLED_RANGE_COUNT)
        sample = part.indices[turn % step :: step]
        if not self._table.partial_indices.isdisjoint(sample.tolist()):
            return True
        sizes: dict[int, int] = {}  # by set of holders, its smallest range
        counts = index.count_rows(sample).tolist()
        for group, row_count in zip(index.holders[sample].tolist(), counts, strict=True):
            sizes[group] = min(row_count, sizes.get(group, row_count))
        sets = index.workers.sets
        return any(self._choose_target(owner, size, sets[group]) for group, size in sizes.items())

    def _sort_ranges(self, owner: str, ranges: Iterable[RowRange]) -> list[RowRange]:
        """Return the ranges of the last series first, so that the other series stay whole."""
        others = dict.fromkeys(ranges, True)
        files = (
            self._locations.inventories[owner].files if len(others) <= _MAXIMUM_SORTED_COUNT else ()
        )
        files = [file for file in files if others.pop(get_file_range(file), False)]
        order = chain.from_iterable(group_series([file.path for file in files]))
        return [*(get_file_range(files[position]) for position in order), *others][::-1]

    def _choose_target(self, owner: str, row_count: int, holders: Sequence[str]) -> str | None:
        loads = self._loads
        totals = {x: loads[x] + self._borrowed_loads.get(x, 0.0) for x in holders if x in loads}
        if not (target := min(totals, key=totals.__getitem__, default=None)):
            return None
        target_load = totals[target] + row_count / self._speeds.get(target, 1.0)
        threshold = max(self._overload, totals[target] / _REBALANCE_RATIO, target_load)
        if loads[target] >= self._first_loads[target] + _MOVE_SHARE * self._median_load:
            threshold = max(threshold, _STRAGGLER_RATIO * self._median_load)
        if loads[owner] <= threshold:
            return None
        # Rows that fit in the cache of `owner` must not exceed that of `target`.
        room = {
            name: self._row_limits.get(name, math.inf) - self._row_counts[name]
            for name in (target, owner)
        }
        return None if room[owner] >= 0 and room[target] < row_count else target
