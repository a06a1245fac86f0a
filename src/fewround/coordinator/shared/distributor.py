"""Keeps each block that one shared dataset needs on a responsive worker."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from fewround.coordinator.core.events import UnreachableRows
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.shared.links import ShareLink
from fewround.coordinator.shared.plans import NeededSources, PlanInputs, SharePlan, create_plan
from fewround.coordinator.shared.workers import ConcurrentChecks, ListedFiles, SharedWorkers
from fewround.errors import abbreviate_names, create_reason
from fewround.protocol.datasets import Inventory, RowRange, Snapshot
from fewround.protocol.messages import ShareReport
from fewround.protocol.shares import Failure, ShareItem
from fewround.protocol.sources import Source, TableSchema, decode_pinned_source, decode_source
from fewround.store.interface import StoreFullError
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_POLL_SECONDS = 0.025
_LISTED_ITEM, _RETAINED_ITEM = ShareItem(is_listed=True), ShareItem(is_listed=False)

Items = dict[bytes, ShareItem]  # by encoded source


def list_snapshot_items(blocks: Iterable[HeldBlock]) -> Items:
    pairs = ((block.id, decode_pinned_source(block.source)) for block in blocks if block.source)
    return {pin.source: ShareItem(True, block_id, pin.version_id) for block_id, pin in pairs}


class Distributor:
    """It needs the latest snapshot, the last commit's listing, and the snapshots of recent jobs."""

    def __init__(
        self, name: str, repository: Repository, driver: Driver, workers: SharedWorkers
    ) -> None:
        self.name = name
        self.links: dict[str, ShareLink] = {}  # by worker
        self.plan = SharePlan()
        self.sources: Mapping[bytes, Source] = {}  # of `plan`
        self.committed: Items = {}  # of the latest snapshot, as of `plan`
        self.last_listing: ListedFiles | None = None  # for its digest; any request may have made it
        self.checks = ConcurrentChecks()
        self.is_committing = False  # a commit is waiting for its files
        self._repository, self._driver, self._workers = repository, driver, workers
        self._listed: ListedFiles | None = None  # the one whose files the workers hold
        self._snapshots: dict[str, Snapshot] = {}  # earlier ones, until the next commit
        self._snapshot_items: dict[str, Items] = {}
        self._needed = NeededSources()
        self._schemas: dict[str, TableSchema] = {}  # by key
        self._reported_keys: set[bytes] = set()  # since the last plan
        self._planned_setting: object = None  # while it is the same, a plan follows the changes
        self._sequence = -1  # the dataset's, as of `committed`
        self._source_inputs: object = None
        self._planned_inputs: object = None
        self._planned_workers: set[str] = set()
        self._change_count = 0  # of the inputs that `_describe_inputs` does not list
        self._retrying_workers: set[str] = set()
        self._failed_blocks: dict[str, tuple[str, Failure]] = {}  # by id, with the path
        self._needs_scan = self._is_scanning = False
        self._changed, self._planned = asyncio.Event(), asyncio.Event()

    @property
    def is_current(self) -> bool:
        """Whether `plan` reflects all inputs, and every responsive worker has applied it."""
        is_applied = not (self.plan.changes or self._retrying_workers)
        return is_applied and self._planned_inputs == self._describe_inputs()

    def record_report(self, worker: str, report: ShareReport) -> None:
        if link := self.links.get(worker):
            link.record_report(report)
            self._reported_keys.update(report.states)
            self._needs_scan |= any(
                not x or x.block_id or x.failure for x in report.states.values()
            )
            self._record_change()

    def remove_worker(self, worker: str) -> None:
        self.links.pop(worker, None)
        self._retrying_workers.discard(worker)
        self._record_change()

    async def load_committed_items(self, dataset: DatasetRecord) -> Items:
        """Return the sources of `dataset`'s latest snapshot."""
        if dataset.sequence == self._sequence:
            return self.committed
        blocks = await self._repository.load_blocks(dataset)
        return await asyncio.to_thread(list_snapshot_items, blocks.iterate_blocks())

    async def scan_workers(self) -> dict[str, Inventory]:
        """Return fresh inventories, which also give the core the new holders."""
        self._needs_scan = False
        return await self._driver.scan_dataset(self.name)

    def require_files(self, listed: ListedFiles) -> None:
        self._listed = listed
        if schema := listed.listing.schema:
            self._schemas[schema.compute_key()] = schema
        self.retry_failures()

    def require_snapshot(self, snapshot: Snapshot) -> None:
        if snapshot.id not in self._snapshots:
            self._snapshots[snapshot.id] = snapshot
            if snapshot.id != self.get_dataset().latest_snapshot:
                self._record_change()

    def release_files(self) -> None:
        """Have the workers drop all that only expired snapshots or the last listing have.

        The caller holds the dataset's commit lock.
        """
        dataset = self.get_dataset()
        kept_ids = {snapshot.id for snapshot in self._list_open_snapshots()}  # see `ReplacedBlocks`
        kept_ids.update(dataset.snapshots)
        kept_ids -= {key for key in dataset.snapshots if dataset.is_expired(key)}
        self._snapshots = {key: x for key, x in self._snapshots.items() if key in kept_ids}
        self._listed = None
        self._record_change()

    def retry_failures(self) -> None:
        """Have the failed loads repeated, so that no request is refused for an outdated cause."""
        if self.plan.failures:
            self._retrying_workers = self.links.keys() & self._planned_workers
            self._failed_blocks = {}
        if self.plan.failures or self.is_committing:
            self._record_change()

    async def wait_for_plan(self) -> None:
        """Return after the next plan, or after a short time."""
        self._planned.clear()
        await _wait_for_event(self._planned)

    def explain_rows(self, ranges: Sequence[RowRange]) -> UnreachableRows | None:
        """Return why no worker has `ranges`, or None if the placement shows no cause."""
        block_ids = {rows[0] for rows in ranges} if self._failed_blocks else set()
        if failed := [self._failed_blocks[key] for key in block_ids & self._failed_blocks.keys()]:
            paths = sorted(path for path, _ in failed)
            failure = max((item for _, item in failed), key=lambda x: (x.is_permanent, x.message))
            message = f"No worker can read {abbreviate_names(paths, 3)}. {failure.message}"
            if not failure.is_permanent:
                return UnreachableRows(create_reason("unreachable_blocks", message, paths))
            message += " Restore it, or commit the present files and pass `--snapshot latest`."
            reason = create_reason("unreadable_block", message, paths)
            return UnreachableRows(reason, is_final=not self._list_awaited_workers())
        is_busy = self.plan.is_loading or self._needs_scan or self._is_scanning
        return UnreachableRows(None) if is_busy or not self.is_current else None

    async def run(self) -> NoReturn:
        """After an error, another call repeats an interrupted scan, and plans all sources."""
        self._planned_setting = None
        self._needs_scan, self._is_scanning = self._needs_scan or self._is_scanning, False
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._changed.clear()
                if not self.get_dataset().shared:  # it was deleted
                    await asyncio.Future()
                self._open_links()
                if (inputs := self._describe_inputs()) != self._planned_inputs and self._can_plan():
                    await self._update_plan()
                    self._planned_inputs = inputs
                    self._planned.set()
                if self._needs_scan and not (self._is_scanning or self.is_committing):
                    self._needs_scan, self._is_scanning = False, True
                    tasks.create_task(self._report_holders())
                await _wait_for_event(self._changed)

    def get_dataset(self) -> DatasetRecord:
        return self._repository.datasets[self.name]

    def _record_change(self) -> None:
        self._change_count += 1
        self._changed.set()

    def _describe_inputs(self) -> object:
        dataset, registry = self.get_dataset(), self._workers.registry
        workers = frozenset(worker.name for worker in self._workers.list_responsive())
        is_in_use = self._is_in_use() and (self.plan.has_surplus or self.is_committing)
        state = dataset.sequence, dataset.shared and dataset.shared.copy_count, is_in_use
        leaving = registry.draining_workers, dataset.retired_members
        return self._change_count, workers, leaving, state

    def _list_open_snapshots(self) -> list[Snapshot]:
        jobs = (run.job for run in self._driver.core.jobs.values())
        return [job.snapshot for job in jobs if job.snapshot.dataset == self.name]

    def _is_in_use(self) -> bool:
        return self.is_committing or bool(self._list_open_snapshots())

    def _open_links(self) -> None:
        for name, worker in self._workers.candidates.items():
            if worker.allowed_locations and name not in self.links:
                self.links[name] = ShareLink(self.name, partial(self._workers.send_message, name))

    def _list_awaited_workers(self) -> set[str]:
        """Return the absent workers that may soon be back with their copies."""
        present = {worker.name for worker in self._workers.list_responsive()}
        absent = self._planned_workers.union(self.get_dataset().members) - present
        return set(filter(self._workers.registry.is_recently_heard, absent))

    def _can_plan(self) -> bool:
        """A brief absence moves no object, unless a job or a commit would wait for it."""
        links = (self.links.get(worker.name) for worker in self._workers.list_responsive())
        if not all(link and link.is_acknowledged for link in links):
            return False
        if self._is_in_use():
            return not self._workers.is_awaiting_reconnection(self.get_dataset().members)
        return not self._list_awaited_workers()

    async def _update_plan(self) -> None:
        responsive, dataset = self._workers.list_responsive(), self.get_dataset()
        assert dataset.shared
        links = {worker.name: self.links[worker.name] for worker in responsive}
        states = {name: link.states for name, link in links.items()}
        leaving = self._workers.registry.draining_workers.union(dataset.retired_members)
        workers = [worker for worker in responsive if worker.name not in leaving] or responsive
        self._retrying_workers &= links.keys()
        retrying, reported_keys = set(self._retrying_workers), self._reported_keys
        self._reported_keys, setting = set(), (links, workers, dataset.shared.copy_count)
        changed_keys = reported_keys | await self._update_sources(dataset)
        inputs = PlanInputs(
            self._needed,
            workers,
            states,
            {worker.name for worker in workers} - self._planned_workers,
            dataset.shared.copy_count,
            self._is_in_use(),
            changed_keys if setting == self._planned_setting else None,
        )
        plan = await asyncio.to_thread(create_plan, inputs, self.plan)
        if receivers := {name for name, x in plan.changes.items() if x} - {*dataset.other_holders}:
            with suppress(StoreFullError):  # jobs must run in a full store
                await self._repository.add_holders(self.name, receivers)  # for erasures
        for name, link in links.items():
            if (name in plan.changes or name in retrying) and self.links.get(name) is link:
                link.send_changes(plan.changes.get(name, {}), self._schemas, name in retrying)
        if retrying:  # the plan has outdated failures, so the acknowledgements must replace it
            self._retrying_workers -= retrying
            self._record_change()
        elif not self._retrying_workers:
            items, sources = self._needed.items, self._needed.sources
            other_keys = items.keys() - plan.failures.keys() if plan.failures else ()
            available_ids = {items[key].block_id for key in other_keys}  # as of a moved file
            self._failed_blocks = {
                items[key].block_id: (sources[key].path, failure)
                for key, failure in plan.failures.items()
                if items[key].block_id not in available_ids
            }
        self.plan, self.sources, self._planned_setting = plan, self._needed.sources, setting
        self._planned_workers = {worker.name for worker in workers}

    async def _update_sources(self, dataset: DatasetRecord) -> set[bytes]:
        """Bring `committed` and `_needed` up to date. Return the sources whose item has changed."""
        if dataset.sequence != self._sequence:
            self.committed = await self.load_committed_items(dataset)
            used_ids = {snapshot.id for snapshot in self._list_open_snapshots()}
            if self._sequence >= 0:
                self._snapshots = {key: x for key, x in self._snapshots.items() if key in used_ids}
            self._sequence = dataset.sequence
            self._schemas |= dataset.shared.schemas if dataset.shared else {}
        earlier = {key: x for key, x in self._snapshots.items() if key != dataset.latest_snapshot}
        listed = self._listed
        keys = listed and (listed.keys, listed.retained_keys)
        if (inputs := (dataset.sequence, keys, set(earlier))) == self._source_inputs:
            return set()
        self._needed, changed_keys = await asyncio.to_thread(self._merge_items, listed, earlier)
        self._source_inputs = inputs
        return changed_keys

    def _merge_items(
        self, listed: ListedFiles | None, snapshots: Mapping[str, Snapshot]
    ) -> tuple[NeededSources, set[bytes]]:
        self._snapshot_items = {
            key: self._snapshot_items.get(key) or _list_earlier_items(snapshot)
            for key, snapshot in snapshots.items()
        }
        items = dict.fromkeys(listed.retained_keys if listed else (), _RETAINED_ITEM)
        for earlier in self._snapshot_items.values():
            items |= earlier
        items |= self.committed
        current = self.committed.keys() if listed is None else listed.keys
        items |= {key: replace(items[key], is_listed=False) for key in items.keys() - current}
        items |= dict.fromkeys(current - items.keys(), _LISTED_ITEM)
        known = self._needed
        changed_keys = {key for key, _ in items.items() ^ known.items.items()}
        sources = {key: known.sources.get(key) or decode_source(key) for key in items}
        uris = {source.uri for source in sources.values()}
        return NeededSources(items, sources, uris), changed_keys

    async def _report_holders(self) -> None:
        with suppress(ApiError):  # the leadership has ended
            await self._driver.scan_dataset(self.name, waits_for_late_workers=False)
        self._is_scanning = False
        self._changed.set()


def _list_earlier_items(snapshot: Snapshot) -> Items:
    entries = snapshot.table.entries.create_view(HeldBlock)
    return list_snapshot_items(block for _, block in entries.iterate_items())


async def _wait_for_event(event: asyncio.Event) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(_POLL_SECONDS):
            await event.wait()
