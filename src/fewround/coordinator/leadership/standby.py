"""What a coordinator computes before it is needed, so that a new leader's first night is short.

All of it is a cache. A standby only reads the store and the workers, and decides nothing.
"""

import asyncio
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Set
from pathlib import Path
from typing import NoReturn

import structlog
from msgspec.structs import replace

from fewround.coordinator.commits.hashing.collector import HashSampleCollector, create_hash_settings
from fewround.coordinator.commits.hashing.index_cache import HashIndexCache
from fewround.coordinator.connections.connection import WorkerConnection
from fewround.coordinator.connections.queries import WorkerQueries
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.planner import AssignmentPlanner
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.coordinator.driver import Driver
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.coordinator.leadership.checkpoints import Checkpoints
from fewround.coordinator.manifests.assignments import LogHead, prepare_log
from fewround.datasets.difference import compute_difference
from fewround.datasets.schema_rule import SchemaChange
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Inventory, Snapshot
from fewround.protocol.messages import OwnRanges, ScanReply
from fewround.protocol.schema import Schema
from fewround.store.fenced_store import read_head
from fewround.store.interface import Store, StoreError
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository

_INDEX_DIRECTORY_NAME = "hash-indexes"
_CHECKPOINT_DIRECTORY_NAME = "checkpoints"
_CHECKPOINT_POLL_SECONDS = 2.0
_POLL_SECONDS = 1.0
# A standby waits for a poll without a write, since its requests would delay the night's refit.
_MAXIMUM_POSTPONED_POLLS = 30
_MAXIMUM_RETRY_POLLS = 1024  # between requests for samples that no worker had

logger = structlog.get_logger()


class StandbyPlans:
    """The leader's block locations and assignments, from the workers' scans and reports."""

    def __init__(self) -> None:
        self.locations: defaultdict[str, BlockLocations] = defaultdict(BlockLocations)
        self.planner = AssignmentPlanner(WorkerRegistry(), WorkBudget())
        self.logs: dict[str, tuple[str, LogHead]] = {}  # by dataset, with the id of the snapshot
        self.report_count = 0

    def record_own_ranges(self, worker: str, report: OwnRanges) -> None:
        self.report_count += 1
        self.locations[report.dataset].record_own_ranges(worker, report, overrides=True)

    def record_scan(self, worker: str, reply: ScanReply) -> None:
        self.locations[reply.dataset].record_scan(worker, replace(reply, scan_id=0))

    async def update_plan(self, snapshot: Snapshot, workers: Set[str]) -> None:
        """Assign what has changed, and prepare the checkpoint that a first result needs."""
        name = snapshot.dataset
        for _ in self.planner.follow_plan(snapshot, self.locations[name], workers):
            await asyncio.sleep(0)
        _, plan = self.planner.prepared_plans[name]
        logged = self.logs[name][1].parts.values() if name in self.logs else ()
        is_logged = set(map(id, logged)) == {id(part) for _, part in plan.parts}
        if plan.parts and not (plan.unassigned_rows or is_logged):
            head = await asyncio.to_thread(prepare_log, plan.parts, snapshot)
            self.logs[name] = snapshot.id, head
            logger.info("plan_followed", snapshot=snapshot.id)


class DatasetCaches:
    """The caches that persist across leaderships. Only `plans` moves to the next leadership."""

    def __init__(self, state_directory: Path, connections: Mapping[str, WorkerConnection]) -> None:
        self.queries = WorkerQueries(connections)
        self.replicas = ReplicaCache()
        indexes = HashIndexCache(state_directory / _INDEX_DIRECTORY_NAME)
        self.hash_samples = HashSampleCollector(indexes, self.queries)
        self.repository: Repository | None = None  # the last one, for its block tables
        self.plans = StandbyPlans()
        self.checkpoints = Checkpoints(state_directory / _CHECKPOINT_DIRECTORY_NAME)
        self.checkpoints.load_checkpoints()

    async def open_repository(self, store: Store) -> Repository:
        """Begin a leadership, with the tables that this process has loaded or saved."""
        self.repository = await Repository.open(store, self.repository, self.checkpoints.tables)
        self.checkpoints.tables = {}
        return self.repository

    async def update_checkpoints(self, is_idle: Callable[[], bool]) -> NoReturn:
        while True:
            await asyncio.sleep(_CHECKPOINT_POLL_SECONDS)
            if self.repository and is_idle():
                await self.checkpoints.save_checkpoints(self.repository)

    def take_plans(self, repository: Repository) -> StandbyPlans:
        """Return `plans` for the leadership of `repository`, whose history may be another."""
        plans, self.plans = self.plans, StandbyPlans()
        for name, known in plans.locations.items():
            dataset = repository.datasets.get(name)
            members = dataset.members if dataset else ()
            known.retired_workers = known.inventories.keys() - {*members, *self.queries.connections}
            # A snapshot's id is a digest of its blocks.
            if name in plans.logs and not (dataset and plans.logs[name][0] in dataset.snapshots):
                del plans.logs[name]
        return plans

    async def prepare_commit(
        self,
        repository: Repository,
        dataset: DatasetRecord,
        inventories: Mapping[str, Inventory],
        driver: Driver | None = None,
    ) -> asyncio.Task[bool]:
        """Load and index what a commit compares. Return the task that completes the hash index."""
        changes = await self.replicas.compare_disks(repository, dataset.name, inventories)
        blocks = changes.blocks
        await self.replicas.index_paths(dataset.name, blocks)

        def infer_schema() -> Schema:
            difference = compute_difference(
                dataset, CommitRequest(), changes.replicas, changes.committed_ids, blocks, blocks
            )
            return SchemaChange(difference).schema

        schema = dataset.get_schema(dataset.latest_snapshot) or await asyncio.to_thread(
            infer_schema
        )
        settings = create_hash_settings(repository.store_revision.store_id, dataset, schema)
        return self.hash_samples.prepare_index(dataset.name, settings, blocks, driver)

    async def follow_store(self, store: Store) -> None:
        """Update the caches after each change of a dataset or of the connected workers."""
        # By dataset: its state when it was last followed, the poll of a retry, and its delay.
        followed: dict[str, tuple[object, float, int]] = {}
        observed: object = None
        read_head_record, quiet_poll = None, 0
        for poll in itertools.count():
            await asyncio.sleep(_POLL_SECONDS)
            try:
                head, workers = await read_head(store), {*self.queries.connections.values()}
                current = head, workers, self.plans.report_count
                is_changing, observed = observed != current, current
                if not head or (is_changing and poll < quiet_poll + _MAXIMUM_POSTPONED_POLLS):
                    continue
                quiet_poll = poll
                if head != read_head_record or not self.repository:
                    saved = self.checkpoints.tables
                    self.repository = await Repository.read(store, self.repository, saved)
                    self.checkpoints.tables = {}
                    read_head_record = head
                for name, dataset in self.repository.datasets.items():
                    if not dataset.latest_snapshot:
                        continue
                    snapshot = await self.repository.load_snapshot(name, dataset.latest_snapshot)
                    state = head.store_id, dataset.sequence, dataset.key_columns, workers
                    known, retry_poll, delay = followed.get(name, (None, 0, 0))
                    if state != known or poll >= retry_poll:
                        is_complete = await self._follow_dataset(self.repository, snapshot)
                        delay = min(2 * delay, _MAXIMUM_RETRY_POLLS) if state == known else 4
                        followed[name] = state, math.inf if is_complete else poll + delay, delay
                    await self.plans.update_plan(snapshot, {worker.name for worker in workers})
            except StoreError as error:
                logger.info("store_not_followed", error=str(error))

    async def _follow_dataset(self, repository: Repository, snapshot: Snapshot) -> bool:
        """Return whether the hash index is complete."""
        dataset, locations = (
            repository.datasets[snapshot.dataset],
            self.plans.locations[snapshot.dataset],
        )
        replies = await self.queries.scan_dataset(dataset.name, locations.versions)
        workers = list(replies)
        for worker in workers:
            self.plans.record_scan(worker, replies.pop(worker))
            await asyncio.sleep(0)
        inventories = {x: locations.inventories[x] for x in workers if x in locations.inventories}
        indexing = await self.prepare_commit(repository, dataset, inventories)
        await asyncio.wait([indexing])
        is_complete = not indexing.cancelled() and indexing.result()
        logger.info("dataset_followed", snapshot=snapshot.id, is_complete=is_complete)
        return is_complete
