"""The answer to `block vacuum`: whether a kept snapshot needs a block."""

import asyncio
from collections.abc import Sequence, Set

from fewround.coordinator.catalog import get_dataset
from fewround.coordinator.history.expiry import load_needed_ids
from fewround.protocol.history import BlockState
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository


class BlockStates:
    """Keeps the ids of the last dataset, since each of its machines sends the same question."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._lock = asyncio.Lock()
        self._version: object = None
        self._needed_ids: Set[str] = frozenset()

    async def load_needed_ids(self, dataset: DatasetRecord) -> Set[str]:
        """Return the id of each block of a snapshot that has not expired."""
        async with self._lock:
            expiry = dataset.expired_sequence, dataset.kept_snapshots
            if (version := (dataset.name, dataset.sequence, expiry)) != self._version:
                self._needed_ids = await load_needed_ids(self._repository, dataset)
                self._version = version
            return self._needed_ids

    async def classify_blocks(
        self, name: str, block_ids: Sequence[str], commit_lock: asyncio.Lock
    ) -> list[BlockState]:
        """Return the state of each block after every commit that has begun before this call."""
        async with commit_lock:
            dataset = get_dataset(self._repository, name)
            committed_ids = await self._repository.load_committed_ids(name)
        needed_ids = await self.load_needed_ids(dataset)

        def get_state(block_id: str) -> BlockState:
            if block_id in needed_ids:
                return "needed"
            return "expired" if block_id in committed_ids else "unknown"

        return await asyncio.to_thread(list, map(get_state, block_ids))
