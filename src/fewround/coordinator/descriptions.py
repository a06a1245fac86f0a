"""What the workers have and lack of a dataset's latest snapshot. Nothing here writes."""

import asyncio
from collections.abc import Mapping, Set

from fewround.coordinator.datasets import ReplicaCache
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.replication import (
    iterate_under_replicated,
)
from fewround.datasets.restoration import list_missing_files
from fewround.datasets.truncation import truncate_locations
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import (
    BlockLocation,
    DatasetDescription,
    MissingFiles,
)
from fewround.protocol.datasets import Inventory
from fewround.protocol.schema import format_definition
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository


async def describe_dataset(
    repository: Repository,
    name: str,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache | None = None,
) -> DatasetDescription:
    dataset = repository.datasets[name]
    blocks = await repository.load_blocks(dataset)
    committed_ids = await repository.load_committed_ids(name)
    replicas = await (cache or ReplicaCache()).index_replicas(dataset, blocks, inventories)
    return await asyncio.to_thread(_create_description, blocks, committed_ids, replicas)


async def find_missing_files(
    repository: Repository,
    name: str,
    worker: str,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache,
) -> MissingFiles:
    dataset = repository.datasets[name]
    blocks = await repository.load_blocks(dataset)
    replicas = await cache.index_replicas(dataset, blocks, inventories)
    settled = await cache.settle_blocks(repository, replicas)
    return await asyncio.to_thread(list_missing_files, worker, blocks, replicas, settled)


def _create_description(
    blocks: PackedBlocks[HeldBlock], committed_ids: Set[str], replicas: ReplicaIndex
) -> DatasetDescription:
    dataset = replicas.dataset
    schema = dataset.get_schema(dataset.latest_snapshot) or {}
    lists = {
        name: truncate_locations()
        for name in ("missing", "under_replicated", "uncommitted", "tombstoned")
    }

    def add_block(name: str, committed: HeldBlock | None, held: HeldBlock | None) -> None:
        block = committed or held
        assert block
        workers, last_workers = held.holders if held else (), committed.holders if committed else ()
        lists[name].add_item(
            BlockLocation(block.path, block.id, block.row_count, workers, last_workers)
        )

    has_commits = bool(committed_ids)
    for key, block, held in replicas.blocks.compare_entries(blocks.entries):
        if not block:
            is_committed = has_commits and key in committed_ids
            add_block("tombstoned" if is_committed else "uncommitted", None, held)
        elif not held:
            add_block("missing", block, None)
    for key in iterate_under_replicated(blocks, replicas):
        name = "under_replicated" if replicas.count_replicas(key) else "missing"
        add_block(name, blocks[key], replicas.blocks[key])
    return DatasetDescription(
        name=dataset.name,
        worker_count=dataset.worker_count,
        replica_count=dataset.replica_count,
        worker_local_paths=dataset.worker_local_paths,
        key_columns=list(dataset.key_columns),
        row_identity=dataset.row_identity,
        require_deliveries=dataset.require_deliveries,
        column_types={name: format_definition(item) for name, item in schema.items()},
        members=list(dataset.members),
        silent_workers=replicas.silent_workers,
        snapshot=dataset.latest_snapshot,
        block_count=len(blocks),
        row_count=blocks.row_count,
        snapshots=[record.summary for record in reversed(dataset.snapshots.values())],
        missing=lists["missing"].list_items(),
        under_replicated=lists["under_replicated"].list_items(),
        uncommitted=lists["uncommitted"].list_items(),
        tombstoned=lists["tombstoned"].list_items(),
        omitted_counts={name: x.omitted_count for name, x in lists.items() if x.omitted_count},
        unreadable=replicas.unreadable + replicas.stalled,
    )
