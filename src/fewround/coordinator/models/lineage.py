"""Reads a dataset's history to tell which delivery added a block, and which blocks are held."""

import asyncio

from fewround.coordinator.models.decisions import (
    is_same_night,
    list_held_deliveries,
    list_open_holds,
)
from fewround.coordinator.models.holds import HoldTrace, Step, select_largest_blocks
from fewround.coordinator.models.records import find_run, list_dataset_results
from fewround.lru import LruCache
from fewround.protocol.api import JobStatus
from fewround.protocol.datasets import Snapshot
from fewround.protocol.models import Hold, ModelResult
from fewround.protocol.results import HeldDelivery
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository

_CACHED_BLOCK_COUNT = 2**20
_CACHED_TRACE_COUNT = 1024
_BLOCK_ID_BYTES = 16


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
        self._steps = LruCache[tuple[str, str], Step](_CACHED_BLOCK_COUNT, _count_blocks)
        self._traces = LruCache[tuple[object, ...], HoldTrace](_CACHED_TRACE_COUNT)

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
        backlog_ids: set[str] = set()
        earlier_ids: set[str] = set()
        for delivery, key in deliveries.items():
            record = dataset.deliveries.get(delivery)
            if record and record.is_superseded:
                digests = record.added_ids.hex(" ", _BLOCK_ID_BYTES).split()
                groups[delivery] = frozenset(digests)
                backlog_ids.update(digests)
            else:
                async with self._lock:
                    step = await self._load_step(dataset, key)
                groups[delivery], backlog_ids = frozenset(step.added.keys() - backlog_ids), set()
                row_count = sum(step.removed[key] for key in earlier_ids & step.removed.keys())
                if row_count and row_count < sum(step.added.values()):
                    largest = select_largest_blocks(step.added, row_count)
                    groups[f"{delivery}/largest files"] = frozenset(largest)
                earlier_ids.update(step.added)
        return groups

    async def list_present_deliveries(
        self, name: str, previous: str, snapshot_id: str
    ) -> dict[str, str]:
        """Return `list_new_deliveries` without those of several that have no block left."""
        deliveries = list_new_deliveries(self._repository.datasets[name], previous, snapshot_id)
        if not (groups := await self.group_new_blocks(name, previous, snapshot_id)):
            return deliveries
        snapshot = await self._repository.load_snapshot(name, snapshot_id)
        return await asyncio.to_thread(
            lambda: {
                delivery: key
                for delivery, key in deliveries.items()
                if any(map(snapshot.has_block, groups[delivery]))
            }
        )

    async def list_holders(self, name: str, snapshot: str) -> list[ModelResult]:
        """Return the results, of any model, whose held blocks are in `snapshot`."""
        dataset = self._repository.datasets[name]
        sequence = dataset.snapshots[snapshot].sequence
        holders = list_open_holds(list_dataset_results(self._repository, name), sequence)
        return [
            holder
            for holder in holders
            if holder.hold and await self._is_held(dataset, holder.hold, sequence)
        ]

    async def list_held_deliveries(self, job: JobStatus) -> list[HeldDelivery] | None:
        """Return the holds in the job's snapshot, except one that this job judges again."""
        holders = await self.list_holders(job.dataset, job.snapshot)
        run = find_run(self._repository, job.request_id) if job.model else None
        others = (
            holder
            for holder in holders
            if not (run and holder.model == job.model and is_same_night(holder, run.target))
        )
        return list_held_deliveries(others) or None

    async def _is_held(self, dataset: DatasetRecord, hold: Hold, sequence: int) -> bool:
        snapshots = set(hold.deliveries.values())
        first = min(dataset.snapshots[snapshot].sequence for snapshot in snapshots)
        key = dataset.name, first, *sorted(snapshots)
        async with self._lock:
            if (trace := self._traces.get_value(key)) is None:
                self._traces.put_value(key, trace := HoldTrace(snapshots, first - 1))
            for snapshot, record in list(dataset.snapshots.items()):
                if trace.end_sequence is None and trace.sequence < record.sequence <= sequence:
                    step = await self._load_step(dataset, snapshot)
                    trace.apply_step(snapshot, record.sequence, step)
        return trace.covers_snapshot(sequence)

    async def _load_step(self, dataset: DatasetRecord, snapshot_id: str) -> Step:
        if step := self._steps.get_value((dataset.name, snapshot_id)):
            return step
        ids = list(dataset.snapshots)
        parent = Snapshot(dataset.name, "", ())
        if index := ids.index(snapshot_id):
            parent = await self._repository.load_snapshot(dataset.name, ids[index - 1])
        snapshot = await self._repository.load_snapshot(dataset.name, snapshot_id)
        step = await asyncio.to_thread(_compare_snapshots, parent, snapshot)
        self._steps.put_value((dataset.name, snapshot_id), step)
        return step


def _compare_snapshots(parent: Snapshot, snapshot: Snapshot) -> Step:
    """Return the difference without renamed blocks, and without those that have no rows."""
    removed, added = (
        {block.id: block.row_count for block in blocks if block.row_count}
        for blocks in snapshot.compare_blocks(parent)
    )
    for renamed_id in added.keys() & removed.keys():
        del added[renamed_id], removed[renamed_id]
    return Step(added, removed)


def _count_blocks(step: Step) -> int:
    return 1 + len(step.added) + len(step.removed)
