"""The indexes that a coordinator keeps of each dataset, so that a commit follows its change."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Set

from fewround.coordinator.foreground import run_in_foreground
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.path_index import PathIndex
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.reverted_blocks import RevertedBlocks
from fewround.lru import LruCache
from fewround.placement.zones import SingleZoneBlocks, Zones, has_zones
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.datasets import Inventory
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_CACHED_REVERT_BLOCK_COUNT = 2**18


class ReplicaCache:
    """Each result is a function of the call's arguments. The last one only saves time."""

    def __init__(self) -> None:
        self._changes: dict[str, DiskChanges] = {}
        self._paths: dict[str, PathIndex] = {}
        self._single_zone: dict[str, SingleZoneBlocks] = {}
        # By dataset and by the snapshot of a revert.
        self.reverted_blocks = LruCache[tuple[str, str], RevertedBlocks](
            _CACHED_REVERT_BLOCK_COUNT, lambda item: 1 + len(item.dropped) + len(item.restored)
        )
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def compare_disks(
        self, repository: Repository, name: str, inventories: Mapping[str, Inventory]
    ) -> DiskChanges:
        """Return how `inventories` differ from the latest snapshot of dataset `name`."""
        async with self._locks[name]:
            dataset = None
            while dataset is not repository.datasets[name]:  # a commit may end during the loads
                dataset = repository.datasets[name]
                latest = await repository.load_blocks(dataset)
                committed_ids = await repository.load_committed_ids(name)
            previous = self._changes.get(name)
            known = previous.replicas if previous else None
            assert dataset
            replicas = await run_in_foreground(
                ReplicaIndex, dataset, inventories, known, latest.entries
            )
            changes = await run_in_foreground(
                DiskChanges, replicas, latest, committed_ids, previous
            )
            self._changes[name] = changes
            return changes

    async def find_single_zone_blocks(
        self, changes: DiskChanges, zones: Zones, dataset: DatasetRecord | None = None
    ) -> Set[str] | None:
        """Return the snapshot's blocks in fewer than two zones, or None if no member has a zone.

        A commit passes the `dataset` that it has saved, whose members `changes` may lack.
        """
        dataset = dataset or changes.replicas.dataset
        if not has_zones(dataset, zones):
            self._single_zone.pop(dataset.name, None)
            return None
        previous = self._single_zone.get(dataset.name)
        blocks = await run_in_foreground(SingleZoneBlocks, changes, zones, previous)
        self._single_zone[dataset.name] = blocks
        return blocks.keys

    async def index_paths(self, name: str, blocks: PackedBlocks[HeldBlock]) -> PathIndex:
        paths = self._paths.get(name)
        if paths is None or paths.blocks is not blocks:
            paths = self._paths[name] = await run_in_foreground(PathIndex, blocks, paths)
        return paths

    def record_commit(self, name: str, changes: DiskChanges, paths: PathIndex) -> None:
        """Keep the indexes of a snapshot that has been saved."""
        self._changes[name], self._paths[name] = changes, paths
