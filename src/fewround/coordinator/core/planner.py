"""The assignment of a job's first exchange, updated for what has changed since the last job."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from itertools import chain, islice

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.balancing import Shares, assign_evenly
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.owners import Owners
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.row_coverage import RowSet
from fewround.coordinator.core.scheduler import Candidate, Schedule
from fewround.coordinator.core.work_budget import Work, WorkBudget
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.messages import RowRange, count_rows

# A block whose assignment may be outdated, and a former holder that may still have its rows.
_Change = tuple[str, str | None]
# In one step of a first plan. A part's update has a fixed cost, so it waits for more ranges.
_UPDATED_PART_COUNT = 16
_SLICED_PART_COUNT = 256  # in one step of changes that need several
_OWNED_BLOCKS_PER_BLOCK = 2  # in a first plan, they take as long as one block without an owner
_PACKED_RANGES_PER_BLOCK = 32  # while a computing thread takes the interpreter lock from NumPy
_LARGE_PART_RANGE_COUNT = 256  # smaller parts need no step of their own for that


@dataclass(frozen=True, slots=True)
class AssignmentPlan:
    """`parts`, each with its worker, and `unassigned_rows` tile a snapshot."""

    parts: list[tuple[str, Part]]
    unassigned_rows: RowSet

    def select_blocks(
        self, block_ids: Set[str], snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, "AssignmentPlan"]:
        """Return the plan that tiles only `block_ids`, with the same worker for each row."""
        selected, unassigned = yield from self.find_ranges(block_ids, snapshot, locations)
        parts = []
        for (worker, _), ranges in zip(self.parts, selected, strict=True):
            if ranges:
                parts.append((worker, Part(sorted(ranges))))
                yield len(ranges) // 2
        unassigned_rows = RowSet({})
        unassigned_rows.add(sorted(unassigned))
        return AssignmentPlan(parts, unassigned_rows)

    def find_ranges(
        self, block_ids: Set[str], snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, tuple[list[list[RowRange]], list[RowRange]]]:
        """Return the ranges of `block_ids` in each of `parts`, and the unassigned ones."""
        indices: dict[str, list[int]] = {}  # by worker
        for index, (worker, _) in enumerate(self.parts if block_ids else ()):
            indices.setdefault(worker, []).append(index)
        selected: list[list[RowRange]] = [[] for _ in self.parts]
        unassigned: list[RowRange] = []
        for block_id in block_ids:
            if not (block := snapshot.get_block(block_id)):
                continue
            unassigned += (ranges := self.unassigned_rows.get_ranges(block_id))
            row_count = block.row_count - count_rows(ranges)
            likely = (i for x in locations.list_holders(block_id) for i in indices.get(x, ()))
            visited = set()
            for index in chain(likely, range(len(self.parts))):  # the holders may have changed
                if not row_count:
                    break
                if index not in visited:
                    visited.add(index)
                    selected[index] += (ranges := self.parts[index][1].find_ranges(block_id))
                    row_count -= count_rows(ranges)
            yield 1 + len(visited) // 8
        return selected, unassigned


class _DatasetSchedule:
    """Once `is_complete`, the assignment of the snapshot to the workers of `record_changes`."""

    def __init__(self, snapshot: Snapshot, workers: Set[str], locations: BlockLocations) -> None:
        self.schedule = Schedule()
        self.unassigned_rows = RowSet({})
        # The rest of the first snapshot, which is assigned before any change.
        self._first_blocks: Iterator[Block] | None = snapshot.table.iterate_blocks()
        self._owned_ranges: defaultdict[str, list[RowRange]] = defaultdict(list)  # for the parts
        self._change_count = 0  # about that of `_changes`
        self._changes: deque[Iterator[_Change]] = deque()
        self._snapshot, self._workers, self._locations = snapshot, workers, locations
        self._is_sliced = False  # the changes have needed more than one call of `apply_changes`
        self._is_applied = True  # the parts have the changes so far
        locations.changed_ids.clear()

    @property
    def is_complete(self) -> bool:
        return self._first_blocks is None and not self._changes and self._is_applied

    @property
    def is_obsolete(self) -> bool:
        """Whether a first plan would be faster than the changes."""
        return self._change_count > max(len(self._snapshot.table), work_budget.BLOCKS_PER_TICK)

    def record_changes(self, snapshot: Snapshot, workers: Set[str]) -> None:
        """Append to `_changes` what differs from the previous call. It visits no block."""
        if snapshot is not self._snapshot:
            entries = snapshot.table.entries.compare_entries(self._snapshot.table.entries)
            self._changes.append((block_id, None) for block_id, _, _ in entries)
        for name in sorted(self._workers - workers):
            self._apply_owned_ranges(name)
            self._add_changes(name, _iterate_block_ids(self.schedule.remove_worker(name)))
        changed_ids = self._locations.changed_ids
        for name in sorted(workers - self._workers):
            changed_ids[name] = None
        for name, block_ids in changed_ids.items():
            if name in workers and block_ids is None:
                self._apply_owned_ranges(name)
                self._add_changes(name, _iterate_block_ids(self.schedule.get_part(name)))
                files = self._locations.inventories[name].files
                self._add_changes(name, (file.block_id for file in files))
                self._change_count += len(files)
            elif name in workers and block_ids:
                self._add_changes(name, block_ids)
                self._change_count += len(block_ids)
        changed_ids.clear()
        self._snapshot, self._workers = snapshot, workers

    def apply_changes(self, speeds: dict[str, float], owners: Owners) -> int:
        """Assign up to `BLOCKS_PER_TICK` blocks, and return their count."""
        remaining_count = limit = work_budget.BLOCKS_PER_TICK
        if self._first_blocks is not None:
            blocks = list(islice(self._first_blocks, work_budget.get_slice_size()))
            return self._assign_first_blocks(blocks, speeds, owners)
        if not self._is_applied:
            self._is_applied = self.schedule.apply_changes(_SLICED_PART_COUNT)
            return limit
        if self._is_sliced:
            remaining_count = work_budget.get_slice_size()
        former_holders: dict[str, tuple[str | None, ...]] = {}  # by block
        while self._changes and remaining_count:
            for block_id, name in islice(self._changes[0], remaining_count):
                former_holders[block_id] = (*former_holders.get(block_id, ()), name)
                remaining_count -= 1
            if remaining_count:
                self._changes.popleft()
        if self._changes:
            later = list(former_holders)[work_budget.get_slice_size() :]
            self._changes.appendleft(iter([(x, y) for x in later for y in former_holders.pop(x)]))
        for block_id, names in former_holders.items():
            holders = filter(None, (*self._locations.list_holders(block_id), *names))
            self.schedule.remove_block(block_id, dict.fromkeys(holders))
            self.unassigned_rows.remove_block(block_id)
        blocks = list(filter(None, map(self._snapshot.get_block, former_holders)))
        is_single = not (self._changes or self._is_sliced)
        self._assign_blocks(blocks, speeds, owners, is_single)
        self._is_sliced = bool(self._changes)
        self._change_count = max(self._change_count - len(former_holders), 0) * self._is_sliced
        self._is_applied = self.schedule.apply_changes(None if is_single else _UPDATED_PART_COUNT)
        return limit - remaining_count if is_single else limit

    def list_holders(self, rows: RowRange) -> Sequence[str]:
        """`rows` must be assigned, so that no piece of a ready worker begins or ends inside it."""
        return next(self._locations.find_holders([rows]))[1]

    def _assign_first_blocks(
        self, blocks: list[Block], speeds: dict[str, float], owners: Owners
    ) -> int:
        """A block that stays whole with its owner skips the general steps, as nearly all do."""
        limit, workers, owned = work_budget.get_slice_size(), self._workers, self._owned_ranges
        share, others = self._snapshot.row_count / (len(workers) or 1), []
        block_ids = [block.id for block in blocks]
        all_holders = self._locations.list_whole_holders(block_ids)
        known = owners.list_block_owners(block_ids)
        for block, holders, owner in zip(blocks, all_holders, known, strict=True):
            if holders and block.row_count <= share:
                owner = holders[0] if len(holders) == 1 else owner
                if owner and owner in holders and owner in workers:
                    owned[owner].append((block.id, 0, block.row_count))
                    continue
            others.append(block)
        for name in sorted(workers & set(chain.from_iterable(filter(None, set(all_holders))))):
            self.schedule.add_worker(name)
        part_count = None if len(self._snapshot.table) < limit else _UPDATED_PART_COUNT
        for name in list(islice(owned, part_count)):
            self._apply_owned_ranges(name)
        self._assign_blocks(others, speeds, owners, may_be_increment=False)
        is_applied = self.schedule.apply_changes(part_count) and not owned
        if is_applied and len(blocks) < limit:
            self._first_blocks = None
        cost = 2 * len(others) + (len(blocks) - len(others)) // _OWNED_BLOCKS_PER_BLOCK
        return cost if is_applied else max(cost, limit // 8)

    def _apply_owned_ranges(self, worker: str) -> None:
        if ranges := self._owned_ranges.pop(worker, None):
            self.schedule.extend_part(worker, ranges)

    def _assign_blocks(
        self, blocks: list[Block], speeds: dict[str, float], owners: Owners, may_be_increment: bool
    ) -> None:
        candidates, workers = list[Candidate](), set(self._workers)
        ranges = [(block.id, 0, block.row_count) for block in blocks if block.row_count]
        for rows, holders in self._locations.find_holders(ranges):
            if holders and workers.issuperset(holders):
                candidates.append((rows, holders))
            elif ready_holders := [name for name in holders if name in workers]:
                candidates.append((rows, ready_holders))
            else:
                self.unassigned_rows.add([rows])
        self.schedule.add_rows(
            candidates, speeds, owners, may_be_increment, self._snapshot.row_count
        )

    def _add_changes(self, worker: str, block_ids: Iterable[str]) -> None:
        self._changes.append((block_id, worker) for block_id in block_ids)


class AssignmentPlanner:
    def __init__(self, registry: WorkerRegistry, budget: WorkBudget) -> None:
        self.owners = Owners()
        self.prepared_plans: dict[str, tuple[Snapshot, AssignmentPlan]] = {}  # by dataset
        self._registry = registry
        self._budget = budget
        self._schedules: dict[str, _DatasetSchedule] = {}  # by dataset
        # By dataset, each worker's rows in the commit's exchanges since the last plan.
        self._hashed: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._shares: defaultdict[str, Shares] = defaultdict(Shares)  # of the same rows

    def inherit_plans(self, standby: "AssignmentPlanner") -> None:
        """Continue from the state of `standby`, whose `BlockLocations` must be used from now on."""
        self.owners, self._schedules = standby.owners, standby._schedules

    def change_owners(
        self, dataset: str, workers: Mapping[RowRange, str], locations: BlockLocations
    ) -> None:
        """Give each range to its worker in the dataset's next plan."""
        changed: defaultdict[str, list[RowRange]] = defaultdict(list)  # by the new owner
        known = self.owners.list_owners(list(workers))
        for (rows, name), owner in zip(workers.items(), known, strict=True):
            if name != owner:
                changed[name].append(rows)
        for name, ranges in changed.items():
            self.owners.set_owners(dict.fromkeys(ranges, name))
            if saved := self._schedules.get(dataset):
                moved = (saved.schedule.get_part(name) or Part()).list_missing_ranges(ranges)
                locations.record_changed_blocks(name, (rows[0] for rows in moved))

    def follow_plan(self, snapshot: Snapshot, locations: BlockLocations, workers: Set[str]) -> Work:
        """Update `prepared_plans` for a standby, which moves no rows from their owners."""
        saved, _ = yield from self._update_schedule(snapshot, locations, lambda: workers)
        self._schedules[snapshot.dataset] = saved
        plan = AssignmentPlan(saved.schedule.list_parts(), saved.unassigned_rows.copy())
        yield from _pack_new_parts(plan.parts, locations)
        self.prepared_plans[snapshot.dataset] = snapshot, plan

    def create_plan(
        self, snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, AssignmentPlan]:
        """Assign rows to `list_owning_workers`, in steps between which anything may change."""
        speeds, list_workers = self._registry.speeds, self._registry.list_owning_workers
        saved, block_count = yield from self._update_schedule(snapshot, locations, list_workers)
        self._hashed.pop(snapshot.dataset, None)
        self._shares.pop(snapshot.dataset, None)
        saved.schedule.row_limits = self._registry.row_limits
        saved.schedule.rebalance_rows(
            saved.list_holders, speeds, self.owners, self._budget, locations.sort_ranges
        )
        self._budget.reserve_blocks(block_count)
        parts = saved.schedule.list_parts()
        row_count = sum(part.row_count for _, part in parts) + count_rows(saved.unassigned_rows)
        if row_count != snapshot.row_count:  # the next job starts without `saved`
            raise AssertionError(f"a plan has {row_count} of {snapshot.row_count} rows")
        self._schedules[snapshot.dataset] = saved
        plan = AssignmentPlan(parts, saved.unassigned_rows.copy())
        yield from _pack_new_parts(parts, locations)
        return plan

    def create_commit_plan(
        self, snapshot: Snapshot, locations: BlockLocations
    ) -> Generator[int, None, AssignmentPlan]:
        """Assign rows that no worker has cached. Each then owns them, since it has decoded them."""
        saved, speeds = self._schedules.get(snapshot.dataset), self._registry.speeds
        schedule, hashed = saved.schedule if saved else Schedule(), self._hashed[snapshot.dataset]
        loads = {
            name: ((schedule.get_row_count(name) + hashed[name]) / speeds.get(name, 1.0), name)
            for name in self._registry.list_workers(Liveness.READY)
        }
        holders, unassigned_rows, draining = {}, RowSet({}), self._registry.draining_workers
        ranges = [(block.id, 0, block.row_count) for block in snapshot.blocks if block.row_count]
        for rows, all_holders in locations.find_holders(ranges):
            if not (
                names := sorted(filter(loads.__contains__, all_holders), key=loads.__getitem__)
            ):
                unassigned_rows.add([rows])
            else:
                holders[rows] = [name for name in names if name not in draining] or names
        assignment = assign_evenly(holders, self._shares[snapshot.dataset])
        yield len(holders) // 2
        parts = [(name, Part(ranges)) for name, ranges in assignment.items()]
        for name, ranges in assignment.items():
            hashed[name] += count_rows(ranges)
            self.owners.add_ranges(name, [rows for rows in ranges if len(holders[rows]) > 1])
        return AssignmentPlan(parts, unassigned_rows)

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
        plan = yield from self.create_plan(snapshot, locations)
        self.prepared_plans[snapshot.dataset] = snapshot, plan
        for name, part in plan.parts:
            part.pack_ranges(locations.file_keys[name], locations.versions[name])
        yield work_budget.NEXT_TICK  # a job that follows its own commit needs no more
        for name in list(locations.inventories):
            yield locations.list_other_files(name, snapshot)[1] // work_budget.FILES_PER_BLOCK

    def _update_schedule(
        self,
        snapshot: Snapshot,
        locations: BlockLocations,
        list_workers: Callable[[], Iterable[str]],
    ) -> Generator[int, None, tuple[_DatasetSchedule, int]]:
        """Take the complete schedule out of `_schedules`. Return it, with its last step's size."""
        while True:
            workers = locations.inventories.keys() & list_workers()
            if saved := self._schedules.pop(snapshot.dataset, None):
                saved.record_changes(snapshot, workers)
            if not saved or saved.is_obsolete:
                saved = _DatasetSchedule(snapshot, workers, locations)
            block_count = saved.apply_changes(self._registry.speeds, self.owners)
            if saved.is_complete:
                return saved, block_count
            self._schedules[snapshot.dataset] = saved
            yield block_count


def _pack_new_parts(parts: Iterable[tuple[str, Part]], locations: BlockLocations) -> Work:
    """An exchange packs all parts in one event, so a large one must already have a packing."""
    for name, part in parts:
        if not part.has_packing and len(part) >= _LARGE_PART_RANGE_COUNT:
            part.pack_ranges(locations.file_keys[name], locations.versions[name])
            yield len(part) // _PACKED_RANGES_PER_BLOCK


def _iterate_block_ids(part: Part | None) -> Iterator[str]:
    for block_id, _, _ in part.iterate_ranges(0) if part else ():
        yield block_id
