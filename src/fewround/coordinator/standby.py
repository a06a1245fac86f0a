"""What a coordinator computes before it is needed, so that a new leader's first night is short.

All of it is a cache. A standby only reads the store and the workers, and decides nothing.
"""

import asyncio
import itertools
import math
from collections.abc import Mapping
from pathlib import Path

import structlog
from msgspec.structs import replace

from fewround.coordinator.connection import WorkerConnection
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.datasets import ReplicaCache
from fewround.coordinator.driver import Driver
from fewround.coordinator.hashing.collector import HashSampleCollector, create_hash_settings
from fewround.coordinator.hashing.index_cache import HashIndexCache
from fewround.coordinator.queries import WorkerQueries
from fewround.datasets.difference import compute_difference
from fewround.datasets.schema_rule import SchemaChange
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Inventory
from fewround.protocol.schema import Schema
from fewround.store.fenced_store import read_head
from fewround.store.interface import Store, StoreError
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository

_INDEX_DIRECTORY_NAME = "hash-indexes"
_POLL_SECONDS = 1.0
# A standby waits for a poll without a write, since its requests would delay the night's refit.
_MAXIMUM_POSTPONED_POLLS = 30
_MAXIMUM_RETRY_POLLS = 1024  # between requests for samples that no worker had

logger = structlog.get_logger()


class DatasetCaches:
    """They outlive leaderships."""

    def __init__(self, state_directory: Path, connections: Mapping[str, WorkerConnection]) -> None:
        self.queries = WorkerQueries(connections)
        self.replicas = ReplicaCache()
        indexes = HashIndexCache(state_directory / _INDEX_DIRECTORY_NAME)
        self.hash_samples = HashSampleCollector(indexes, self.queries)
        self.repository: Repository | None = None  # the last one, for its block tables
        self._locations: dict[str, BlockLocations] = {}

    def take_locations(self, repository: Repository) -> dict[str, BlockLocations]:
        """Return what the standby has scanned, for the leadership of `repository`."""
        locations, self._locations = self._locations, {}
        for name, known in locations.items():
            members = repository.datasets[name].members if name in repository.datasets else ()
            known.retired_workers = known.inventories.keys() - {*members, *self.queries.connections}
        return locations

    async def prepare_commit(
        self,
        repository: Repository,
        dataset: DatasetRecord,
        inventories: Mapping[str, Inventory],
        driver: Driver | None = None,
    ) -> asyncio.Task[bool]:
        """Load and index what a commit compares. Return the task that completes the hash index."""
        blocks = await repository.load_blocks(dataset)
        committed_ids = await repository.load_committed_ids(dataset.name)
        replicas = await self.replicas.index_replicas(dataset, blocks, inventories)

        def infer_schema() -> Schema:
            request = CommitRequest()
            difference = compute_difference(dataset, blocks, committed_ids, request, replicas)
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
                is_changing, observed = observed != (head, workers), (head, workers)
                if not head or (is_changing and poll < quiet_poll + _MAXIMUM_POSTPONED_POLLS):
                    continue
                quiet_poll = poll
                if head != read_head_record or not self.repository:
                    self.repository = await Repository.read(store, self.repository)
                    read_head_record = head
                for name, dataset in self.repository.datasets.items():
                    state = head.store_id, dataset.sequence, dataset.key_columns, workers
                    known, retry_poll, delay = followed.get(name, (None, 0, 0))
                    if dataset.latest_snapshot and (state != known or poll >= retry_poll):
                        is_complete = await self._follow_dataset(self.repository, dataset)
                        delay = min(2 * delay, _MAXIMUM_RETRY_POLLS) if state == known else 4
                        followed[name] = state, math.inf if is_complete else poll + delay, delay
            except StoreError as error:
                logger.info("store_not_followed", error=str(error))

    async def _follow_dataset(self, repository: Repository, dataset: DatasetRecord) -> bool:
        """Return whether the hash index is complete."""
        locations = self._locations.setdefault(dataset.name, BlockLocations())
        snapshot = await repository.load_snapshot(dataset.name, dataset.latest_snapshot or "")
        replies = await self.queries.scan_dataset(dataset.name, locations.versions)
        workers = list(replies)
        for worker in workers:
            locations.record_scan(worker, replace(replies.pop(worker), scan_id=0))
            if worker in locations.inventories:
                locations.list_other_files(worker, snapshot)  # cached for the first job
            await asyncio.sleep(0)
        inventories = {x: locations.inventories[x] for x in workers if x in locations.inventories}
        indexing = await self.prepare_commit(repository, dataset, inventories)
        await asyncio.wait([indexing])
        is_complete = not indexing.cancelled() and indexing.result()
        logger.info("dataset_followed", snapshot=snapshot.id, is_complete=is_complete)
        return is_complete
