"""Keeps the files of one series on one worker, which can then merge their rows.

See `protocol.file_series`. All of this affects only the speed of jobs.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from itertools import islice
from operator import or_

import numpy as np

from fewround.coordinator.core import owners, work_budget
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.work_budget import Work
from fewround.protocol.datasets import Block, RowRange, Snapshot
from fewround.protocol.file_series import (
    MINIMUM_SERIES_ROW_COUNT,
    compute_series_key,
    count_months,
    group_series,
)

# A series' owner gets its next file unless its load exceeds another holder's by this factor.
_MAXIMUM_LOAD_RATIO = 1.25
_MONTH_BIT_COUNT = 240  # months that are this far apart share a bit

_Series = tuple[str, Sequence[str]]  # its key, and all its holders


class SeriesOwners:
    """The workers that own some files of each series of a dataset."""

    def __init__(self) -> None:
        self.is_complete = False  # `read_snapshot` has ended
        # For each owner, the `_compute_month_bit` of its files.
        self._owners: defaultdict[_Series, dict[str, int]] = defaultdict(dict)

    def read_snapshot(self, snapshot: Snapshot, locations: BlockLocations) -> Work:
        """Record the owners of the blocks that another leader has assigned."""
        blocks = snapshot.table.entries.iterate_large_blocks(MINIMUM_SERIES_ROW_COUNT)
        while batch := list(islice(blocks, work_budget.BLOCKS_PER_TICK)):
            ranges = [(block.id, 0, block.row_count) for block in batch]
            names = owners.list_owners(locations.update_index(), ranges)
            known = {rows: name for rows, name in zip(ranges, names, strict=True) if name}
            self.record_owners(batch, known, locations)
            yield len(batch) // 2
        self.is_complete = True

    def record_owners(
        self, blocks: Iterable[Block], workers: Mapping[RowRange, str], locations: BlockLocations
    ) -> None:
        for series, members in _find_series(blocks, locations).items():
            months, added = self._owners[series], defaultdict[str, int](int)
            for block in members:
                if owner := workers.get((block.id, 0, block.row_count)):
                    added[owner] |= _compute_month_bit(block.path)
            moved = reduce(or_, added.values(), 0)
            for name in months.keys() | added.keys():
                months[name] = months.get(name, 0) & ~moved | added[name]

    def return_files(self, snapshot: Snapshot, locations: BlockLocations) -> int:
        """Give a series' owner the files that it has received while absent. Return the cost.

        Their commit saw one holder, and so left them without an owner.
        """
        index = locations.update_index()
        changed = np.flatnonzero(index.is_changed if self._owners else ()).astype(np.int32)
        changed = changed[index.owners[changed] == 0]
        changed = changed[index.count_rows(changed) >= MINIMUM_SERIES_ROW_COUNT]
        ranges = index.list_ranges(changed[: work_budget.BLOCKS_PER_TICK])
        blocks = filter(None, (snapshot.get_block(rows[0]) for rows in ranges))
        workers = {
            (block.id, 0, block.row_count): self._choose_owner(series, block)
            for series, members in _find_series(blocks, locations).items()
            if self._owners.get(series)
            for block in members
        }
        owners.add_owners(index, workers)
        return len(ranges) // 2

    def group_ranges(
        self,
        blocks: Iterable[Block],
        holders: dict[RowRange, list[str]],
        loads: Mapping[str, tuple[float, str]],
        locations: BlockLocations,
    ) -> tuple[list[list[RowRange]], dict[RowRange, str]]:
        """Return the series among `blocks`, and limit the `holders` of known ones to the owners.

        Also return the owner of each file that restates a month, whose segment has that month.
        """
        groups, restated = [], {}
        for series, all_members in _find_series(blocks, locations).items():
            members = [block for block in all_members if (block.id, 0, block.row_count) in holders]
            ranges = [(block.id, 0, block.row_count) for block in members]
            names = holders[ranges[0]] if ranges else []
            known = self._owners.get(series, {})
            if preferred := [
                name
                for name in names
                if name in known
                and loads[name][0]
                <= _MAXIMUM_LOAD_RATIO * loads[names[0]][0] + len(ranges) * ranges[0][2]
            ]:
                holders |= dict.fromkeys(ranges, preferred)
            for block, rows in zip(members, ranges, strict=True) if known else ():
                bit = _compute_month_bit(block.path)
                if len(month_owners := [name for name in names if known.get(name, 0) & bit]) == 1:
                    restated[rows] = month_owners[0]
            for positions in group_series([block.path for block in members]):
                groups.append([ranges[x] for x in positions if ranges[x] not in restated])
        return groups, restated

    def _choose_owner(self, series: _Series, block: Block) -> str:
        """Return the owner of the block's month, or else any owner of the series."""
        months, bit = self._owners[series], _compute_month_bit(block.path)
        return min(months, key=lambda name: (not months[name] & bit, name))


def _compute_month_bit(path: str) -> int:
    return 1 << count_months(path) % _MONTH_BIT_COUNT


def _find_series(blocks: Iterable[Block], locations: BlockLocations) -> dict[_Series, list[Block]]:
    """Return those blocks of a series that have several holders."""
    large = [block for block in blocks if block.row_count >= MINIMUM_SERIES_ROW_COUNT]
    series: defaultdict[_Series, list[Block]] = defaultdict(list)
    for block, holders in zip(
        large, locations.list_holders([item.id for item in large]), strict=True
    ):
        if len(holders) > 1 and (key := compute_series_key(block.path)):
            series[key, holders].append(block)
    return series
