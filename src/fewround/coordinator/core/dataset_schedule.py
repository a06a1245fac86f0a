"""A snapshot's assignment to its holders, updated for the blocks that have changed."""

from collections import Counter, deque
from collections.abc import Iterator, Mapping, Sequence, Set
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from fewround.block_ids import convert_to_text
from fewround.coordinator.core import owners, work_budget
from fewround.coordinator.core.assignment_table import AssignmentTable
from fewround.coordinator.core.block_index import (
    Indices,
    RowCounts,
    TextIds,
    extend_array,
    pack_text_ids,
)
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.row_coverage import RowSet
from fewround.coordinator.core.scheduler import (
    Candidate,
    assign_ranges,
    choose_least_loaded,
    get_split_limit,
    split_large_ranges,
)
from fewround.protocol.datasets import Snapshot

_COMPARED_ENTRIES_PER_BLOCK = 8  # they take as long as the assignment of one block
_BUNDLES_PER_WORKER = 128  # a worker's share of the rows is balanced to about one of these
# The state of a block of the snapshot. Any other index has 0.
_ASSIGNED, _UNDECIDED, _IRREGULAR, _UNREACHABLE = 1, 2, 3, 4

# Blocks that enter the snapshot or leave it, whether each enters, and the cost of finding them.
_SnapshotChange = tuple[TextIds, RowCounts, NDArray[np.bool_] | bool, int]


class DatasetSchedule:
    """Once `apply_changes` returns None, the assignment of the snapshot to the workers.

    A changed block is evaluated against the present state, so anything may change between two
    steps. A block that has an available owner, or only one available holder, takes no Python code.
    """

    def __init__(self, snapshot: Snapshot, locations: BlockLocations) -> None:
        self.index = locations.update_index()
        self.table = AssignmentTable(self.index)
        self.unassigned_rows = RowSet({})
        self._snapshot, self._locations = snapshot, locations
        self._workers: Set[str] = frozenset()
        self._snapshot_changes = deque([_iterate_all_blocks(snapshot)])
        self._states = np.zeros(0, np.uint8)
        self._has_open_choices = False  # some state may be `_UNDECIDED` or `_IRREGULAR`
        self._partial_indices: dict[int, list[int]] = {}  # by block index, those of its ranges

    def record_changes(
        self, snapshot: Snapshot, workers: Set[str], cached_ids: Mapping[str, Sequence[str]]
    ) -> None:
        """Mark the blocks that the differences from the previous call affect."""
        index = self.index
        if snapshot is not self._snapshot:
            self._snapshot_changes.append(_iterate_differences(self._snapshot, snapshot))
        if absent := self._workers - workers:
            lost = np.flatnonzero(index.workers.mark_workers(absent)[self.table.get_workers()])
            index.is_changed[lost] = True
            if partial := self.table.partial_indices:
                lost = lost[np.isin(lost, list(partial))]
                index.is_changed[index.find_ids(index.records["id"][lost])] = True
        for name in sorted(workers - self._workers):
            index.is_changed[self._locations.get_files(name).indices] = True
            if block_ids := cached_ids.get(name):
                owners.add_cached_blocks(index, name, block_ids)
        if workers - self._workers:
            index.is_changed[self._find_split_blocks()] = True
        self._snapshot, self._workers = snapshot, workers

    def apply_changes(self, speeds: Mapping[str, float]) -> tuple[int, bool]:
        """Do one step. Return its cost in blocks, and whether the assignment is complete."""
        cost, limit = 0, work_budget.BLOCKS_PER_TICK
        while self._snapshot_changes and cost < limit:
            if (change := next(self._snapshot_changes[0], None)) is None:
                self._snapshot_changes.popleft()
            else:
                cost += self._apply_snapshot_change(*change)
        while cost < limit and len(changed := np.flatnonzero(self.index.is_changed)):
            cost += self._assign_changed(
                changed[: limit * work_budget.ARRAY_ITEMS_PER_BLOCK].astype(np.int32)
            )
        while cost < limit and self._has_open_choices:
            cost += self._make_choices(speeds)
        if cost >= limit:
            return cost, False
        for name in self.table.row_counts.keys() - self._workers:
            del self.table.row_counts[name]
        self.table.update_parts(self._locations)
        return cost, True

    @property
    def _share(self) -> float:
        return self._snapshot.row_count / (len(self._workers) or 1)

    def _get_states(self) -> NDArray[np.uint8]:
        self._states = extend_array(self._states, len(self.index.records))
        return self._states

    def _find_split_blocks(self) -> Indices:
        return self.index.find_ids(pack_text_ids(self._locations.list_split_ids()))

    def _apply_snapshot_change(
        self, ids: TextIds, row_counts: RowCounts, is_added: NDArray[np.bool_] | bool, cost: int
    ) -> int:
        blocks = self.index.add_blocks(ids, row_counts)
        self._release_ranges(blocks)
        self._states[blocks] = _ASSIGNED * (is_added & (blocks != 0))
        self.index.is_changed[blocks] = True
        return cost

    def _release_ranges(self, blocks: Indices) -> None:
        """Take the blocks' partial ranges from their workers, and their unassigned rows."""
        states = self._get_states()
        unreachable = blocks[states[blocks] == _UNREACHABLE]
        for block_id in self.index.records["id"][unreachable].tolist():
            self.unassigned_rows.remove_block(block_id.decode())
        states[unreachable] = _ASSIGNED
        if self._partial_indices:
            divided = blocks[np.isin(blocks, list(self._partial_indices))].tolist()
            partial = [index for block in divided for index in self._partial_indices.pop(block, ())]
            self.table.partial_indices.difference_update(partial)
            self.table.assign_ranges(np.array(partial, np.int32), 0)

    def _assign_changed(self, changed: Indices) -> int:
        """Assign those blocks that leave no choice, and return the cost."""
        index, table = self.index, self.table
        index.is_changed[changed] = False
        self._release_ranges(changed)
        is_member = self._states[changed] != 0
        blocks, others = changed[is_member], changed[~is_member]
        if table.partial_indices:
            others = others[~np.isin(others, list(table.partial_indices))]
        table.assign_ranges(others, 0)
        is_available = index.workers.mark_workers(self._workers)
        positions, holders = index.workers.expand_sets(index.holders[blocks])
        positions, holders = positions[is_available[holders]], holders[is_available[holders]]
        for number in np.flatnonzero(np.bincount(holders)).tolist():
            table.row_counts.setdefault(index.workers.names[number], 0)  # it may receive rows
        counts = np.bincount(positions, minlength=len(blocks))
        is_fixed = (counts[positions] == 1) | (holders == index.owners[blocks][positions])
        workers = np.zeros(len(blocks), np.int32)
        workers[positions[is_fixed]] = holders[is_fixed]
        states = np.where(workers, _ASSIGNED, np.where(counts, _UNDECIDED, _UNREACHABLE))
        is_irregular = (counts > 1) & (index.records["stop"][blocks] > get_split_limit(self._share))
        if len(split := self._find_split_blocks()):
            is_irregular |= np.isin(blocks, split)
        states[is_irregular], workers[is_irregular] = _IRREGULAR, 0
        self._states[blocks] = states
        table.assign_ranges(blocks, workers)
        self.unassigned_rows.add(unreachable := index.list_ranges(blocks[states == _UNREACHABLE]))
        self._has_open_choices |= bool(np.isin(states, (_UNDECIDED, _IRREGULAR)).any())
        return (len(changed) + 4 * len(unreachable)) // work_budget.ARRAY_ITEMS_PER_BLOCK

    def _make_choices(self, speeds: Mapping[str, float]) -> int:
        """Assign some of the blocks that `_assign_changed` has left, and return the cost."""
        states, limit = self._get_states(), work_budget.BLOCKS_PER_TICK
        undecided = np.flatnonzero(states == _UNDECIDED).astype(np.int32)
        if len(undecided) > limit:
            # Every step takes some blocks of each group, so that all loads grow together.
            group_count = min(len(undecided), len(self.index.workers.sets))
            stride = max(
                len(undecided) // (limit * work_budget.ARRAY_ITEMS_PER_BLOCK // 2),
                group_count // (4 * limit),
            )
            return self._assign_groups(undecided[:: stride + 1], speeds)
        irregular = np.flatnonzero(states == _IRREGULAR).astype(np.int32)
        self._has_open_choices = len(irregular) > limit
        blocks = np.concatenate((undecided, irregular[:limit]))
        self._assign_singly(blocks, speeds)
        return len(blocks)

    def _assign_groups(self, blocks: Indices, speeds: Mapping[str, float]) -> int:
        """Cut each group of blocks with equal holders into bundles, and assign those."""
        index = self.index
        blocks = blocks[index.holders[blocks].argsort(kind="stable")]
        groups, row_counts = index.holders[blocks], index.count_rows(blocks)
        is_first = np.r_[True, groups[1:] != groups[:-1]]
        offsets = row_counts.cumsum() - row_counts
        offsets -= np.maximum.accumulate(offsets * is_first)  # now within the group
        ranks = offsets // max(int(self._share) // _BUNDLES_PER_WORKER, 1)
        starts = np.flatnonzero(is_first | np.r_[True, ranks[1:] != ranks[:-1]])
        order = ranks[starts].argsort(kind="stable")  # the groups take turns
        available = {
            group: [name for name in index.workers.sets[group] if name in self._workers]
            for group in groups[is_first].tolist()
        }
        sizes = np.add.reduceat(row_counts, starts)[order].tolist()
        items = zip(sizes, map(available.__getitem__, groups[starts][order].tolist()), strict=True)
        names = choose_least_loaded(items, Counter(self.table.row_counts), speeds)
        workers = np.empty(len(starts), np.int32)
        workers[order] = list(map(index.workers.number_worker, names))
        workers = np.repeat(workers, np.diff(starts, append=len(blocks)))
        self.table.assign_ranges(blocks, workers)
        # An absent owner gets its rows back.
        index.owners[blocks] = np.where(index.owners[blocks], index.owners[blocks], workers)
        self._states[blocks] = _ASSIGNED
        return len(blocks) // work_budget.ARRAY_ITEMS_PER_BLOCK + len(starts) // 4 + 1

    def _assign_singly(self, blocks: Indices, speeds: Mapping[str, float]) -> None:
        index, table, candidates = self.index, self.table, list[Candidate]()
        blocks = blocks[index.records["key"][blocks].argsort()]  # so that all loads grow together
        whole = dict(zip(index.list_ranges(blocks), blocks.tolist(), strict=True))
        block_indices = {rows[0]: block for rows, block in whole.items()}
        self._states[blocks] = _ASSIGNED
        for rows, holders in self._locations.find_holders(whole):
            if available := [name for name in holders if name in self._workers]:
                candidates.append((rows, available))
                table.row_counts |= dict.fromkeys(set(available).difference(table.row_counts), 0)
            else:
                self.unassigned_rows.add([rows])
                self._states[block_indices[rows[0]]] = _UNREACHABLE
        candidates = split_large_ranges(candidates, self._share)
        known = owners.list_owners(index, [rows for rows, _ in candidates])
        names = assign_ranges(candidates, known, table.row_counts, speeds)
        indices, chosen = [], {}
        for (rows, holders), owner, name in zip(candidates, known, names, strict=True):
            if (range_index := whole.get(rows)) is None:
                range_index = index.add_range(rows, block_indices[rows[0]])
                self._partial_indices.setdefault(block_indices[rows[0]], []).append(range_index)
                table.partial_indices.add(range_index)
            indices.append(range_index)
            if len(holders) > 1 and not owner:  # an absent owner gets its rows back
                chosen[rows] = name
        owners.set_owners(index, chosen)
        numbers = np.fromiter(map(index.workers.number_worker, names), np.int32)
        table.assign_ranges(np.array(indices, np.int32), numbers)


def _iterate_all_blocks(snapshot: Snapshot) -> Iterator[_SnapshotChange]:
    size = work_budget.BLOCKS_PER_TICK * work_budget.ARRAY_ITEMS_PER_BLOCK
    columns, positions, recent = snapshot.table.entries.divide_entries()
    if columns is not None and positions is not None:
        for start in range(0, len(positions), size):
            batch = positions[start : start + size]
            ids = convert_to_text(columns.ids[batch])
            yield (
                ids,
                columns.row_counts[batch],
                True,
                len(ids) // work_budget.ARRAY_ITEMS_PER_BLOCK,
            )
    row_counts = np.array([block.row_count for block in recent.values()], np.int64)
    yield pack_text_ids(recent), row_counts, True, len(recent) // work_budget.ARRAY_ITEMS_PER_BLOCK


def _iterate_differences(previous: Snapshot, snapshot: Snapshot) -> Iterator[_SnapshotChange]:
    entries = snapshot.table.entries.compare_original_entries(previous.table.entries)
    while batch := list(islice(entries, work_budget.BLOCKS_PER_TICK * _COMPARED_ENTRIES_PER_BLOCK)):
        cost = len(batch) // _COMPARED_ENTRIES_PER_BLOCK
        removed = [
            old for _, old, new in batch if old and not (new and new.row_count == old.row_count)
        ]
        added = [
            new for _, old, new in batch if new and not (old and new.row_count == old.row_count)
        ]
        blocks = removed + added
        row_counts = np.array([block.row_count for block in blocks], np.int64)
        is_added = np.arange(len(blocks)) >= len(removed)
        yield pack_text_ids([block.id for block in blocks]), row_counts, is_added, cost
