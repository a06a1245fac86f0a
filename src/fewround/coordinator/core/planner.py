"""The assignment of a job's first exchange, updated for what has changed since the last job."""

from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass
from itertools import chain, count, islice
from typing import NamedTuple

from fewround.coordinator.core import lending, owners, work_budget
from fewround.coordinator.core.balancing import Capacities, Shares, assign_evenly
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.dataset_schedule import DatasetSchedule
from fewround.coordinator.core.lending import find_borrowed_ranges, mark_borrowed_ranges
from fewround.coordinator.core.parts import Part, create_parts
from fewround.coordinator.core.rebalancing import Rebalancer
from fewround.coordinator.core.row_coverage import RowSet
from fewround.coordinator.core.scheduler import INCREMENT_SHARE
from fewround.coordinator.core.series_owners import SeriesOwners
from fewround.coordinator.core.speeds import adjust_speeds
from fewround.coordinator.core.work_budget import Work, WorkBudget
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.packing import hash_range

_RESTATED_ROW_COST = 0.8  # in a night, relative to a new row, which the round must sum too


@dataclass(frozen=True, slots=True)
class AssignmentPlan:
    """`parts`, each with its worker, and `unassigned_rows` tile a snapshot."""

    parts: list[tuple[str, Part]]
    unassigned_rows: RowSet
    # Of a commit: it adds few rows to a planned dataset, so they keep their owners in a takeover.
    is_increment: bool = False

    def select_blocks(
        self, block_ids: Set[str], snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, "AssignmentPlan"]:
        """Return the plan that tiles only `block_ids`, with the same worker for each row."""
        selected, unassigned = yield from self.find_ranges(block_ids, snapshot, locations)
        filled = {position: ranges for position, ranges in enumerate(selected) if ranges}
        parts = [
            (self.parts[position][0], part.inherit_marks(self.parts[position][1]))
            for position, part in create_parts(filled)
        ]
        yield sum(map(len, selected)) // 8
        unassigned_rows = RowSet({})
        unassigned_rows.add(sorted(unassigned))
        return AssignmentPlan(parts, unassigned_rows)

    def find_ranges(
        self, block_ids: Set[str], snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, tuple[list[list[RowRange]], list[RowRange]]]:
        """Return the ranges of `block_ids` in each of `parts`, and the unassigned ones."""
        positions: dict[str, list[int]] = {}  # by worker, those of its parts
        for position, (worker, _) in enumerate(self.parts if block_ids else ()):
            positions.setdefault(worker, []).append(position)
        selected: list[list[RowRange]] = [[] for _ in self.parts]
        unassigned: list[RowRange] = []
        for block, holders in _iterate_holders(block_ids, snapshot, locations):
            likely = [position for name in holders for position in positions.get(name, ())]
            whole = block.id, 0, block.row_count
            if found := [
                position for position in likely if self.parts[position][1].has_range(whole)
            ]:
                selected[found[0]].append(whole)
                yield 1
                continue
            unassigned += (ranges := self.unassigned_rows.get_ranges(block.id))
            row_count, cost = block.row_count - count_rows(ranges), 1
            for position in (
                dict.fromkeys(chain(likely, range(len(self.parts)))) if row_count else ()
            ):
                part = self.parts[position][1]  # the holders may have changed
                selected[position] += (ranges := part.find_ranges(block.id))
                cost += 1 + len(part) // 256
                if not (row_count := row_count - count_rows(ranges)):
                    break
            yield cost
        return selected, unassigned


class _FoundRanges(NamedTuple):
    block_ids: Set[str]
    parts: list[tuple[str, Part]]  # they compare by identity
    ranges: Sequence[Sequence[RowRange]]


class AssignmentPlanner:
    def __init__(self, registry: WorkerRegistry, budget: WorkBudget) -> None:
        self.cached_block_ids: dict[str, Sequence[str]] = {}  # by worker, from its registration
        self.prepared_plans: dict[str, tuple[Snapshot, AssignmentPlan]] = {}  # by dataset
        self._registry = registry
        self._budget = budget
        self._schedules: dict[str, DatasetSchedule] = {}  # by dataset
        self._series: defaultdict[str, SeriesOwners] = defaultdict(SeriesOwners)  # by dataset
        # By dataset, each worker's rows in the commit's exchanges since the last plan.
        self._hashed: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._shares: defaultdict[str, Shares] = defaultdict(Shares)  # of the same rows
        self._turns = count()
        self._found_ranges: dict[str, _FoundRanges] = {}  # by dataset; see `find_new_ranges`

    def inherit_plans(self, standby: "AssignmentPlanner") -> None:
        """Continue from the state of `standby`, whose `BlockLocations` must be used from now on."""
        self._schedules = standby._schedules

    def follow_plan(self, snapshot: Snapshot, locations: BlockLocations, workers: Set[str]) -> Work:
        """Update `prepared_plans` for a standby, which moves no rows from their owners."""
        saved, _ = yield from self._update_schedule(snapshot, locations, lambda: workers)
        self._schedules[snapshot.dataset] = saved
        self.prepared_plans[snapshot.dataset] = snapshot, _extract_plan(saved)

    def create_plan(
        self,
        snapshot: Snapshot,
        locations: BlockLocations,
        members: Sequence[str] | None = (),
        may_move: bool = True,
    ) -> Generator[int, None, AssignmentPlan]:
        """Assign rows to `list_owning_workers`, in steps between which anything may change.

        The rows of absent `members` are lent, and keep their owners. No row changes its owner if
        `members` is None, which means that they are unknown, or without `may_move`.
        """
        registry, dataset = self._registry, snapshot.dataset
        list_workers = registry.list_owning_workers
        self._budget.reserve_blocks(self._series[dataset].return_files(snapshot, locations))
        saved, block_count = yield from self._update_schedule(snapshot, locations, list_workers)
        self._hashed.pop(dataset, None)
        self._shares.pop(dataset, None)
        masks = self._find_lent_ranges(saved, locations, members) if members else {}
        rebalancer = Rebalancer(saved.table, locations, registry.speeds, registry.row_limits, masks)
        may_move = may_move and members is not None
        if may_move and (moves := rebalancer.move_ranges(self._budget, next(self._turns))):
            blocks = filter(None, (snapshot.get_block(rows[0]) for rows in moves))
            self._series[dataset].record_owners(blocks, moves, locations)
            masks = self._find_lent_ranges(saved, locations, members) if members and masks else {}
        self._budget.reserve_blocks(block_count)
        plan = _extract_plan(saved)
        _check_plan(plan, snapshot)  # after an error, the next job starts without `saved`
        self._schedules[dataset] = saved
        if masks:
            plan.parts[:] = yield from mark_borrowed_ranges(plan.parts, masks)
        return plan

    def create_commit_plan(
        self, snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, AssignmentPlan]:
        """Assign rows that no worker has cached. Each then owns them, since it has decoded them."""
        dataset, speeds = snapshot.dataset, self._registry.speeds
        saved, hashed, series = (
            self._schedules.get(dataset),
            self._hashed[dataset],
            self._series[dataset],
        )
        row_counts = saved.table.row_counts if saved else {}
        loads = {
            name: ((row_counts.get(name, 0) + hashed[name]) / speeds.get(name, 1.0), name)
            for name in self._registry.list_workers(Liveness.READY)
        }
        holders, unassigned_rows = dict[RowRange, list[str]](), RowSet({})
        draining, ordered = self._registry.draining_workers, dict[Sequence[str], list[str]]()
        ranges = [(block.id, 0, block.row_count) for block in snapshot.blocks if block.row_count]
        for rows, all_holders in locations.find_holders(ranges):
            if (names := ordered.get(all_holders)) is None:
                names = sorted(filter(loads.__contains__, all_holders), key=loads.__getitem__)
                names = ordered[all_holders] = [
                    name for name in names if name not in draining
                ] or names
            if names:
                holders[rows] = names
            else:
                unassigned_rows.add([rows])
        contested = {rows for rows, names in holders.items() if len(names) > 1}
        new_row_count = hashed.total() + count_rows(holders)
        if is_increment := new_row_count < INCREMENT_SHARE * sum(row_counts.values()):
            scanned = Counter[str]()
            for rows, names in holders.items():
                scanned.update(dict.fromkeys(names, rows[2] - rows[1]))
            speeds = dict(adjust_speeds(speeds, scanned, locations.scan_seconds))
        groups, restated = series.group_ranges(snapshot.blocks, holders, loads, locations)
        fixed_loads = defaultdict[str, float](float)
        for rows, name in restated.items():
            fixed_loads[name] += _RESTATED_ROW_COST * (rows[2] - rows[1])
            del holders[rows]
        capacities = Capacities(fixed_loads, speeds)
        assignment = assign_evenly(holders, self._shares[dataset], groups, capacities)
        for rows, name in restated.items():
            assignment.setdefault(name, []).append(rows)
        yield len(ranges) // 2
        workers = {
            rows: name for name, group in assignment.items() for rows in group if rows in contested
        }
        owners.add_owners(locations.update_index(), workers)
        series.record_owners(snapshot.blocks if groups else (), workers, locations)
        parts = create_parts(assignment)
        hashed.update({name: part.row_count for name, part in parts})
        return AssignmentPlan(parts, unassigned_rows, is_increment)

    def find_new_ranges(
        self,
        plan: AssignmentPlan,
        block_ids: Set[str],
        snapshot: Snapshot,
        locations: BlockLocations,
    ) -> Generator[int, None, Sequence[Sequence[RowRange]]]:
        """Return the ranges of `block_ids` in each of `plan.parts`.

        The last result is cached, since all refits of a run have equal `block_ids` and parts.
        """
        if not block_ids:
            return [()] * len(plan.parts)
        found = self._found_ranges.get(snapshot.dataset)
        if not (found and found.parts == plan.parts and found.block_ids == block_ids):
            ranges, _ = yield from plan.find_ranges(block_ids, snapshot, locations)
            found = _FoundRanges(block_ids, plan.parts, ranges)
            self._found_ranges[snapshot.dataset] = found
        return found.ranges

    def prepare_plan(self, snapshot: Snapshot, locations: BlockLocations) -> Work:
        """Compute in advance what a job on `snapshot` needs, unless a worker may yet return."""
        registry = self._registry
        while not locations.inventories or any(
            map(
                registry.is_recently_heard,
                locations.inventories.keys()
                - registry.draining_workers
                - {*registry.list_plannable_workers()},
            )
        ):
            yield work_budget.NEXT_TICK
        plan = yield from self.create_plan(snapshot, locations, None)
        self.prepared_plans[snapshot.dataset] = snapshot, plan
        for name, part in plan.parts:
            part.pack_ranges(locations.get_files(name).keys, locations.versions[name])
        if not (series := self._series[snapshot.dataset]).is_complete:
            yield from series.read_snapshot(snapshot, locations)

    def _find_lent_ranges(
        self, saved: DatasetSchedule, locations: BlockLocations, members: Sequence[str]
    ) -> lending.Masks:
        """The rows of a long absence stay lent only if their replicas have no room for them."""
        registry, table = self._registry, saved.table
        absent = registry.list_lending_workers(members)
        if unscanned := set(members) - locations.inventories.keys():
            absent |= unscanned & registry.list_owning_workers()
        masks = find_borrowed_ranges(table, absent, not absent.isdisjoint(unscanned))
        recent = {x for x in absent if registry.is_recently_heard(x, lending.LENDING_SECONDS)}
        if recent != absent and (locations.is_shared or lending.can_take_ranges(table, masks)):
            return find_borrowed_ranges(table, recent, not recent.isdisjoint(unscanned))
        return masks

    def _update_schedule(
        self,
        snapshot: Snapshot,
        locations: BlockLocations,
        list_workers: Callable[[], Iterable[str]],
    ) -> Generator[int, None, tuple[DatasetSchedule, int]]:
        """Take the complete schedule out of `_schedules`. Return it, with its last step's size."""
        while True:
            saved, index = self._schedules.pop(snapshot.dataset, None), locations.update_index()
            if not (saved and saved.index is index):
                saved = DatasetSchedule(snapshot, locations)
            workers = locations.inventories.keys() & list_workers()
            saved.record_changes(snapshot, workers, self.cached_block_ids)
            block_count, is_complete = saved.apply_changes(self._registry.speeds)
            if is_complete:
                return saved, block_count
            self._schedules[snapshot.dataset] = saved
            yield block_count


def _extract_plan(schedule: DatasetSchedule) -> AssignmentPlan:
    return AssignmentPlan(list(schedule.table.parts.items()), schedule.unassigned_rows.copy())


def _check_plan(plan: AssignmentPlan, snapshot: Snapshot) -> None:
    """Raise `AssertionError` unless the plan has the snapshot's row count and digest."""
    row_count = sum(part.row_count for _, part in plan.parts) + count_rows(plan.unassigned_rows)
    digests = chain((part.digest for _, part in plan.parts), map(hash_range, plan.unassigned_rows))
    if (row_count, sum(digests) % 2**64) != (snapshot.row_count, snapshot.table.row_digest):
        raise AssertionError(f"a plan of {row_count} rows does not tile snapshot {snapshot.id}")


def _iterate_holders(
    block_ids: Iterable[str], snapshot: Snapshot, locations: BlockLocations
) -> Iterator[tuple[Block, Sequence[str]]]:
    blocks = filter(None, map(snapshot.get_block, block_ids))
    while batch := list(islice(blocks, work_budget.BLOCKS_PER_TICK)):
        yield from zip(batch, locations.list_holders([block.id for block in batch]), strict=True)
