"""What the workers have and lack of a dataset's latest snapshot. Nothing here writes."""

import asyncio
from collections.abc import Mapping

from fewround.coordinator.replica_cache import ReplicaCache
from fewround.coordinator.restoration import list_missing_files
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.outcome import locate_block
from fewround.protocol.commit import BlockLocation, DatasetDescription, MissingFiles
from fewround.protocol.datasets import Inventory
from fewround.protocol.schema import format_definition
from fewround.protocol.truncation import truncate_locations
from fewround.store.repository import Repository


async def describe_dataset(
    repository: Repository,
    name: str,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache | None = None,
) -> DatasetDescription:
    changes = await (cache or ReplicaCache()).compare_disks(repository, name, inventories)
    return await asyncio.to_thread(_create_description, changes)


async def find_missing_files(
    repository: Repository,
    name: str,
    worker: str,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache,
) -> MissingFiles:
    changes = await cache.compare_disks(repository, name, inventories)
    return await asyncio.to_thread(list_missing_files, worker, changes)


def _create_description(changes: DiskChanges) -> DatasetDescription:
    replicas, blocks, dataset = changes.replicas, changes.blocks, changes.replicas.dataset
    schema = dataset.get_schema(dataset.latest_snapshot) or {}
    lists = {
        "missing": truncate_locations(),
        "under_replicated": truncate_locations(),
        "uncommitted": truncate_locations(map(locate_block, changes.iterate_held("new"))),
        "tombstoned": truncate_locations(map(locate_block, changes.iterate_held("removed"))),
    }
    for key, block in changes.iterate_committed("degraded"):
        if (replica_count := replicas.blocks.count_replicas(key)) < dataset.replica_count:
            workers = held.holders if (held := replicas.blocks.get(key)) else ()
            lists["under_replicated" if replica_count else "missing"].add_item(
                BlockLocation(block.path, block.id, block.row_count, workers, block.holders)
            )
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
