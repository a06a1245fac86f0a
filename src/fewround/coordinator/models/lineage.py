"""Reads a dataset's history to tell which delivery added a block, and which blocks are held."""

import asyncio
from collections.abc import Iterable, Set

from fewround.coordinator.models import decisions
from fewround.coordinator.models.holds import (
    Change,
    ChangeTrace,
    OpenHold,
    Step,
    list_open_holds,
    select_largest_blocks,
)
from fewround.coordinator.models.records import (
    find_run,
    get_model,
    list_dataset_results,
    list_results,
)
from fewround.lru import LruCache
from fewround.protocol.api import JobStatus
from fewround.protocol.datasets import Snapshot
from fewround.protocol.limits import list_broken_deliveries
from fewround.protocol.models import ModelRecord
from fewround.protocol.results import HeldDelivery, RefitChanges
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_CACHED_BLOCK_COUNT = 2**20
_CACHED_TRACE_COUNT = 1024
_BLOCK_ID_BYTES = 16
_LARGEST_SUFFIX = "/largest files"  # no delivery's name has a slash


def list_new_deliveries(dataset: DatasetRecord, previous: str, snapshot: str) -> dict[str, str]:
    """Return the snapshot of each delivery that changed the dataset from `previous` to `snapshot`.

    A commit without a name counts under its snapshot's id. If the dataset lacks `previous`, only
    the last commit counts.
    """
    last = dataset.snapshots[snapshot].sequence
    first = dataset.snapshots[previous].sequence + 1 if previous in dataset.snapshots else last
    names: dict[str, list[str]] = {
        key: [] for key, record in dataset.snapshots.items() if first <= record.sequence <= last
    }
    complete = set()
    for delivery in sorted(dataset.deliveries.values(), key=lambda item: item.sequence):
        if delivery.snapshot in names and delivery.snapshot not in complete:
            names[delivery.snapshot].append(delivery.name)
            if not delivery.is_superseded:
                complete.add(delivery.snapshot)
    return {name: key for key, deliveries in names.items() for name in deliveries or [key]}


class Lineage:
    """Its caches spare the models of a run from comparing the same snapshots again."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._lock = asyncio.Lock()
        self._steps = LruCache[tuple[str, str, str], Step](_CACHED_BLOCK_COUNT, _count_blocks)
        self._traces = LruCache[tuple[object, ...], ChangeTrace](_CACHED_TRACE_COUNT)

    async def group_new_blocks(
        self, name: str, previous: str, snapshot: str
    ) -> dict[str, frozenset[str]]:
        """Return the block ids that each delivery since `previous` added, if there are several.

        A delivery that replaces blocks of an earlier one may have compacted them beside its new
        rows, so its largest blocks are a group too.
        """
        dataset = self._repository.datasets[name]
        if snapshot not in dataset.snapshots:  # a candidate, which directly follows `previous`
            return {}
        deliveries = list_new_deliveries(dataset, previous, snapshot)
        if len(deliveries) < 2:
            return {}
        groups: dict[str, frozenset[str]] = {}
        earlier_ids: set[str] = set()
        for delivery, key in deliveries.items():
            async with self._lock:
                step = await self._load_step(dataset, key)
            groups[delivery] = _select_additions(dataset, delivery, key, step)
            row_count = sum(step.removed[item] for item in earlier_ids & step.removed.keys())
            if row_count and row_count < sum(step.added.values()):
                largest = select_largest_blocks(step.added, row_count)
                groups[f"{delivery}{_LARGEST_SUFFIX}"] = frozenset(largest)
            earlier_ids.update(groups[delivery])
        return groups

    async def find_causes(
        self, name: str, previous: str, snapshot_id: str, changes: RefitChanges
    ) -> dict[str, str]:
        """Return the snapshot of each delivery since `previous` that may have broken a limit.

        That is every one, unless each broken limit applies to single deliveries or files.
        """
        dataset = self._repository.datasets[name]
        deliveries = list_new_deliveries(dataset, previous, snapshot_id)
        blamed = {item.removesuffix(_LARGEST_SUFFIX) for item in list_broken_deliveries(changes)}
        if paths := decisions.list_blamed_paths(changes):
            snapshot = await self._repository.load_snapshot(name, snapshot_id)
            for delivery, ids in (await self.group_new_blocks(name, previous, snapshot_id)).items():
                if await asyncio.to_thread(_has_any_path, snapshot, ids, paths):
                    blamed.add(delivery)
        if decisions.has_broken_rate(changes) or blamed.isdisjoint(deliveries):
            blamed = set(deliveries)
        includes_removals = not decisions.is_cause_in_additions(changes)
        sequence = dataset.snapshots[snapshot_id].sequence
        return {
            delivery: key
            for delivery, key in deliveries.items()
            if delivery in blamed
            and await self._has_change(
                dataset, Change(delivery, key, previous, includes_removals), sequence
            )
        }

    async def find_reinstatements(
        self, model: ModelRecord, previous: str, snapshot: str
    ) -> dict[str, str]:
        """Return the snapshot of each delivery since `previous` that redoes an undone hold."""
        dataset, found = self._repository.datasets[model.dataset], {}
        sequence = dataset.snapshots[snapshot].sequence
        traces = [
            await self._follow_change(dataset, hold.change, sequence)
            for hold in list_open_holds(list_results(self._repository, model.name))
        ]
        if all(trace.covers_snapshot(sequence) for trace in traces):
            return {}
        for delivery, key in list_new_deliveries(dataset, previous, snapshot).items():
            async with self._lock:
                step = await self._load_step(dataset, key)
            is_redone = any(x.is_redone_by(dataset.snapshots[key].sequence, step) for x in traces)
            change = Change(delivery, key, previous, includes_removals=False)
            if is_redone and await self._has_change(dataset, change, sequence):
                found[delivery] = key
        return found

    async def list_holds(self, name: str, snapshot: str) -> list[OpenHold]:
        """Return the holds, of any model, whose changes `snapshot` may have."""
        dataset = self._repository.datasets[name]
        sequence = dataset.snapshots[snapshot].sequence
        results = decisions.sort_results(
            item
            for item in list_dataset_results(self._repository, name)
            if item.hold or item.accepted_deliveries
        )
        return [
            hold
            for hold in list_open_holds(results)
            if await self._has_change(dataset, hold.change, sequence)
        ]

    async def list_held_deliveries(self, job: JobStatus) -> list[HeldDelivery] | None:
        """Return the holds on the job's snapshot, except those that this job judges again."""
        holds = await self.list_holds(job.dataset, job.snapshot)
        run = find_run(self._repository, job.request_id) if job.model else None
        return [
            hold.describe()
            for hold in holds
            if not (
                run
                and hold.holder.model == job.model
                and decisions.is_judged_again(
                    hold, get_model(self._repository, job.model), run.target
                )
            )
        ] or None

    async def _has_change(self, dataset: DatasetRecord, change: Change, sequence: int) -> bool:
        """Return whether `change` lasts until the snapshot with `sequence`."""
        if sequence < dataset.snapshots[change.snapshot].sequence:
            return False
        return (await self._follow_change(dataset, change, sequence)).covers_snapshot(sequence)

    async def _follow_change(
        self, dataset: DatasetRecord, change: Change, sequence: int
    ) -> ChangeTrace:
        """Return the trace of `change`, at least as far as `sequence` or its end."""
        key = dataset.name, dataset.snapshots[change.snapshot].sequence, change
        async with self._lock:
            if (trace := self._traces.get_value(key)) is None:
                trace = await self._begin_trace(dataset, change)
                self._traces.put_value(key, trace)
            is_behind = trace.end_sequence is None and trace.sequence < sequence
            for later, record in list(dataset.snapshots.items()) if is_behind else ():
                if trace.end_sequence is None and trace.sequence < record.sequence <= sequence:
                    trace.apply_step(record.sequence, await self._load_step(dataset, later))
        return trace

    async def _begin_trace(self, dataset: DatasetRecord, change: Change) -> ChangeTrace:
        """A return to the published blocks is no change, so that a revert is never held."""
        step = await self._load_step(dataset, change.snapshot)
        total = await self._load_step(dataset, change.snapshot, change.previous_snapshot)
        additions = _select_additions(dataset, change.delivery, change.snapshot, step)
        added_ids = additions.intersection(total.added)
        has_removals = step.removed and (change.includes_removals or not additions)
        return ChangeTrace(
            dataset.snapshots[change.snapshot].sequence,
            added_ids,
            missing_ids=set(total.removed if has_removals else ()),
            former_ids={*step.removed, *total.removed},
        )

    async def _load_step(self, dataset: DatasetRecord, snapshot_id: str, since: str = "") -> Step:
        """Return the difference from the snapshot `since`, or else from the preceding one."""
        if since not in dataset.snapshots:
            ids = ["", *dataset.snapshots]
            since = ids[ids.index(snapshot_id) - 1]
        if step := self._steps.get_value(key := (dataset.name, snapshot_id, since)):
            return step
        parent = Snapshot(dataset.name, "", ())
        if since:
            parent = await self._repository.load_snapshot(dataset.name, since)
        snapshot = await self._repository.load_snapshot(dataset.name, snapshot_id)
        step = await asyncio.to_thread(_compare_snapshots, parent, snapshot)
        self._steps.put_value(key, step)
        return step


def _select_additions(
    dataset: DatasetRecord, delivery: str, snapshot: str, step: Step
) -> frozenset[str]:
    """Return the additions of `step`, which made `snapshot`, that are those of `delivery`."""
    backlog = {
        record.name: record.added_ids.hex(" ", _BLOCK_ID_BYTES).split()
        for record in dataset.deliveries.values()
        if record.is_superseded and record.snapshot == snapshot
    }
    if delivery in backlog:
        return frozenset(step.added.keys() & backlog[delivery])
    return frozenset(step.added).difference(*backlog.values())


def _has_any_path(snapshot: Snapshot, block_ids: Iterable[str], paths: Set[str]) -> bool:
    return any(block and block.path in paths for block in map(snapshot.get_block, block_ids))


def _compare_snapshots(parent: Snapshot, snapshot: Snapshot) -> Step:
    """Return the difference without renamed blocks, and without those that have no rows."""
    removed, added = (
        {block.id: block.row_count for block in blocks if block.row_count}
        for blocks in snapshot.compare_blocks(parent)
    )
    for renamed_id in added.keys() & removed.keys():
        del added[renamed_id], removed[renamed_id]
    entries = parent.table.entries.create_view(HeldBlock)
    return Step(added, removed, any(entries[block_id].table for block_id in removed))


def _count_blocks(step: Step) -> int:
    return 1 + len(step.added) + len(step.removed)
