"""Saves a worker as a dataset's member as soon as any scan finds the dataset's files on it."""

import asyncio
from collections.abc import Callable, Set
from contextlib import suppress

from fewround.datasets.copies import get_file_identity, is_active
from fewround.protocol.datasets import Inventory
from fewround.store.interface import StoreFullError
from fewround.store.repository import Repository


class MemberRecorder:
    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._examined: dict[tuple[str, str], Inventory] = {}  # by dataset and worker

    def is_candidate(self, name: str, worker: str, inventory: Inventory) -> bool:
        """Return whether `record_inventory` may add `worker` to the dataset's committed members."""
        dataset = self._repository.datasets.get(name)
        return (
            dataset is not None
            and not dataset.shared  # its members are those of the last commit
            and not inventory.is_share  # of a deleted dataset with this name
            and (
                worker not in dataset.members
                or (
                    bool(dataset.latest_snapshot)
                    and worker not in (dataset.committed_members or ())
                )
            )
            and worker not in dataset.retired_members
            and self._examined.get((name, worker)) is not inventory
        )

    async def record_targets(self, name: str, workers: Set[str]) -> None:
        """Record the targets of listed copies, which may stop before any scan has found those."""
        with suppress(StoreFullError):  # a repair must be possible without a write
            await self._repository.add_holders(name, workers)

    async def record_inventory(self, name: str, worker: str, inventory: Inventory) -> None:
        """Add `worker` to the members, or to the other holders if no commit can add its files."""
        if not self.is_candidate(name, worker, inventory):
            return
        repository = self._repository
        committed_ids = await repository.load_committed_ids(name)
        blocks = await repository.load_blocks(repository.datasets[name])

        async def has_block(predicate: Callable[[str], bool]) -> bool:
            keys = map(get_file_identity, filter(is_active, inventory.files))
            return await asyncio.to_thread(any, map(predicate, keys))

        is_holder = len(blocks) > 0 and await has_block(lambda key: key in blocks)
        if not is_holder and worker in repository.datasets[name].members:
            self._examined[name, worker] = inventory
            return
        has_files = (
            is_holder
            or bool(inventory.temporary_paths)
            or await has_block(lambda key: key not in committed_ids)
        )
        with suppress(StoreFullError):  # a full store also rejects every commit
            if not has_files:
                if inventory.files:
                    await repository.add_holders(name, {worker})
                self._examined[name, worker] = inventory
            elif self.is_candidate(name, worker, inventory):
                await repository.add_members(
                    name, {worker}, is_new=True, has_committed_files=is_holder
                )
