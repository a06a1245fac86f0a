"""The assignment of a job's first exchange, updated for what has changed since the last job."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from fewround.coordinator.core.balancing import assign_evenly
from fewround.coordinator.core.block_locations import NO_COPIES, BlockLocations, Copies
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.row_coverage import RowSet
from fewround.coordinator.core.scheduler import Owners, Schedule
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import count_rows


@dataclass(frozen=True, slots=True)
class AssignmentPlan:
    """`parts`, each with its worker, and `unassigned_rows` tile a snapshot."""

    parts: list[tuple[str, Part]]
    unassigned_rows: RowSet

    def select_blocks(self, block_ids: frozenset[str]) -> "AssignmentPlan":
        """Return the plan that tiles only `block_ids`, with the same worker for each row."""
        parts = [
            (worker, selected)
            for worker, part in self.parts
            if (selected := Part(rows for rows in part if rows[0] in block_ids))
        ]
        unassigned_rows = RowSet({})
        unassigned_rows.add(rows for rows in self.unassigned_rows if rows[0] in block_ids)
        return AssignmentPlan(parts, unassigned_rows)


@dataclass(slots=True)
class _DatasetSchedule:
    snapshot: Snapshot
    copies: dict[str, Copies] = field(default_factory=dict)  # of the workers that were ready
    schedule: Schedule = field(default_factory=Schedule)
    unassigned_rows: RowSet = field(default_factory=lambda: RowSet({}))


class AssignmentPlanner:
    def __init__(self, registry: WorkerRegistry) -> None:
        self.owners: Owners = {}
        self._registry = registry
        self._schedules: dict[str, _DatasetSchedule] = {}  # by dataset

    def create_plan(self, snapshot: Snapshot, locations: BlockLocations) -> AssignmentPlan:
        """Assign the rows that have a ready holder."""
        ready = self._registry.list_plannable_workers()
        copies = {name: locations.copies[name] for name in ready if name in locations.copies}
        empty = Snapshot(snapshot.dataset, "", ())
        saved = self._schedules.pop(snapshot.dataset, None) or _DatasetSchedule(empty)
        saved.schedule.row_limits = self._registry.row_limits
        if saved.snapshot is snapshot and saved.copies == copies:
            saved.schedule.rebalance_rows(self._registry.speeds, self.owners)
        else:
            self._update_schedule(saved, snapshot, locations, copies)
        parts = saved.schedule.list_parts()
        # The unassigned rows are those that no part has, so an overlap would exceed the total.
        row_count = sum(part.row_count for _, part in parts) + count_rows(saved.unassigned_rows)
        if row_count != snapshot.row_count:
            raise AssertionError(f"a plan has {row_count} of {snapshot.row_count} rows")
        self._schedules[snapshot.dataset] = saved
        return AssignmentPlan(parts, saved.unassigned_rows)

    def create_commit_plan(
        self, snapshot: Snapshot, locations: BlockLocations, holder_index: int | None
    ) -> AssignmentPlan:
        """Assign rows that no worker has cached, and leave the dataset's schedule as it is."""
        ready = set(self._registry.list_workers(Liveness.READY))
        holders, unassigned_rows = {}, RowSet({})
        for rows, all_holders in locations.find_holders(RowSet(snapshot.ranges_by_block)):
            if not (names := sorted(ready.intersection(all_holders))):
                unassigned_rows.add([rows])
            else:
                holders[rows] = (
                    names if holder_index is None else [names[holder_index % len(names)]]
                )
        parts = [(name, Part(ranges)) for name, ranges in assign_evenly(holders).items()]
        return AssignmentPlan(parts, unassigned_rows)

    def prepare_plan(self, snapshot: Snapshot, locations: BlockLocations) -> None:
        """Compute the plan for `snapshot` in advance, unless a worker with copies is not ready."""
        if locations.copies.keys() <= set(self._registry.list_plannable_workers()):
            for name, part in self.create_plan(snapshot, locations).parts:
                part.pack_ranges(locations.inventories[name], locations.versions[name])
                part.compute_coverage(snapshot)
                locations.has_only_blocks_of(name, snapshot)

    def prune_owners(self, dropped_ids: set[str]) -> None:
        """Take `dropped_ids` out of `owners` and clear it, once it has a quarter of that size."""
        if 4 * len(dropped_ids) > len(self.owners):
            self.owners = {
                key: owner for key, owner in self.owners.items() if key[0] not in dropped_ids
            }
            dropped_ids.clear()

    def _update_schedule(
        self,
        saved: _DatasetSchedule,
        snapshot: Snapshot,
        locations: BlockLocations,
        copies: dict[str, Copies],
    ) -> None:
        ranges, ready = snapshot.ranges_by_block, set(copies)
        changed_ids = _find_changed_blocks(saved.copies, copies)
        if saved.snapshot is not snapshot:
            changed_ids |= saved.snapshot.ranges_by_block.keys() ^ ranges.keys()
        saved.schedule.remove_rows(changed_ids, saved.copies.keys() - ready)
        changed_rows = RowSet({key: ranges[key] for key in ranges if key in changed_ids})
        candidates = [
            (row_range, holders)
            for row_range, all_holders in locations.find_holders(changed_rows)
            if (holders := [name for name in all_holders if name in ready])
        ]
        saved.schedule.add_rows(candidates, self._registry.speeds, self.owners)
        rows = RowSet(ranges).copy()
        for _, part in saved.schedule.list_parts():
            rows.remove(part)
        saved.snapshot, saved.copies, saved.unassigned_rows = snapshot, copies, rows.copy()


def _find_changed_blocks(old: Mapping[str, Copies], new: Mapping[str, Copies]) -> set[str]:
    """Return the blocks of which some worker has gained or lost a copy."""
    block_ids: set[str] = set()
    for name in old.keys() | new.keys():
        before, after = old.get(name, NO_COPIES), new.get(name, NO_COPIES)
        if before is not after:
            block_ids.update(before[0] ^ after[0], (key for key, _, _ in before[1] ^ after[1]))
    return block_ids
