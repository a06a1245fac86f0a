"""Whether a kept snapshot needs a block."""

import asyncio
from collections.abc import Container, Mapping, Sequence, Set
from dataclasses import dataclass

from fewround.coordinator.catalog import get_dataset
from fewround.coordinator.history.expiry import load_needed_ids
from fewround.protocol.history import BlockState
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository


@dataclass(frozen=True, slots=True)
class _IdUnion:
    sets: Sequence[Set[str]]

    def __contains__(self, block_id: object) -> bool:
        return any(block_id in ids for ids in self.sets)


class BlockStates:
    """Keeps the ids of each dataset, since each of its machines sends the same question."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._lock = asyncio.Lock()
        self._needed_ids: dict[str, tuple[object, Set[str]]] = {}  # with their version, by dataset

    async def load_needed_ids(self, dataset: DatasetRecord) -> Set[str]:
        """Return the id of each block of a snapshot that has not expired."""
        async with self._lock:
            for name in self._needed_ids.keys() - self._repository.datasets.keys():
                del self._needed_ids[name]
            version = dataset.latest_snapshot, dataset.expired_sequence, dataset.kept_snapshots
            known = self._needed_ids.get(dataset.name)
            if not known or known[0] != version:
                known = version, await load_needed_ids(self._repository, dataset)
                self._needed_ids[dataset.name] = known
            return known[1]

    async def load_all_needed_ids(self, dataset: DatasetRecord) -> Container[str]:
        """Return those of `dataset` and of all others, since links can give two the same files."""
        datasets = {**self._repository.datasets, dataset.name: dataset}
        return _IdUnion([await self.load_needed_ids(item) for item in datasets.values()])

    async def classify_blocks(
        self, name: str, block_ids: Sequence[str], commit_locks: Mapping[str, asyncio.Lock]
    ) -> list[BlockState]:
        """Return the state of each block after every commit that has begun before this call."""
        for other in [key for key in self._repository.datasets if key != name]:
            async with commit_locks[other]:
                pass
        async with commit_locks[name]:
            dataset = get_dataset(self._repository, name)
            committed_ids = await self._repository.load_committed_ids(name)
        own_ids = await self.load_needed_ids(dataset)
        needed_ids = await self.load_all_needed_ids(dataset)

        def get_state(block_id: str) -> BlockState:
            if block_id not in committed_ids:  # those have the paths of blocks without rows
                return "needed" if block_id in own_ids else "unknown"
            return "needed" if block_id in needed_ids else "expired"

        return await asyncio.to_thread(list, map(get_state, block_ids))
