"""What the workers have and lack of a dataset's latest snapshot. Nothing here writes."""

import asyncio
from collections.abc import Container, Iterable, Mapping, Set

from fewround.coordinator.history.block_states import BlockStates
from fewround.coordinator.history.expiry import load_earlier_blocks
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.outcome import locate_block
from fewround.placement.needed_copies import iterate_earlier_keys
from fewround.placement.restoration import list_missing_files
from fewround.placement.zones import NO_ZONES, Zones
from fewround.protocol.block_map import BlockMap
from fewround.protocol.commit import BlockLocation, DatasetDescription, MissingFiles
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.schema import format_definition
from fewround.protocol.truncation import truncate_locations
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository


async def describe_dataset(
    repository: Repository,
    name: str,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache | None = None,
    zones: Zones = NO_ZONES,
) -> DatasetDescription:
    cache = cache or ReplicaCache()
    changes = await cache.compare_disks(repository, name, inventories)
    single_zone_keys = await cache.find_single_zone_blocks(changes, zones)
    return await asyncio.to_thread(_create_description, changes, single_zone_keys or set())


async def find_missing_files(
    repository: Repository,
    name: str,
    worker: str,
    inventories: Mapping[str, Inventory],
    cache: ReplicaCache,
    block_states: BlockStates | None = None,
    draining_workers: Set[str] = frozenset(),
    last_inventory: Inventory | None = None,
) -> MissingFiles:
    """`last_inventory` is that of the worker's last scan, which counts if it is silent."""
    changes = await cache.compare_disks(repository, name, inventories)
    dataset = changes.replicas.dataset
    needed_ids: Container[str] = ()
    earlier = BlockMap(HeldBlock)
    last_files: Iterable[FileEntry] = ()
    if worker not in changes.replicas.workers:
        last_files = last_inventory.files if last_inventory else ()
        earlier = await load_earlier_blocks(repository, dataset)
    if len(earlier) or await asyncio.to_thread(any, iterate_earlier_keys(changes)):
        needed_ids = await (block_states or BlockStates(repository)).load_all_needed_ids(dataset)
    leaving = {*draining_workers, *dataset.retired_members}
    blocks = (block for _, block in earlier.iterate_items())
    arguments = worker, changes, needed_ids, leaving, blocks, last_files
    return await asyncio.to_thread(list_missing_files, *arguments)


def _create_description(changes: DiskChanges, single_zone_keys: Set[str]) -> DatasetDescription:
    replicas, blocks, dataset = changes.replicas, changes.blocks, changes.replicas.dataset
    schema = dataset.get_schema(dataset.latest_snapshot) or {}
    lists = {
        "missing": truncate_locations(),
        "under_replicated": truncate_locations(),
        "single_zone": truncate_locations(_locate_committed(changes, x) for x in single_zone_keys),
        "uncommitted": truncate_locations(map(locate_block, changes.iterate_held("new"))),
        "tombstoned": truncate_locations(map(locate_block, changes.iterate_held("removed"))),
    }
    for key in changes.get_keys("degraded"):
        if (replica_count := replicas.blocks.count_replicas(key)) < dataset.replica_count:
            lists["under_replicated" if replica_count else "missing"].add_item(
                _locate_committed(changes, key)
            )
    shared = dataset.shared
    return DatasetDescription(
        name=dataset.name,
        worker_count=len(dataset.members) if shared else dataset.worker_count,
        replica_count=shared.copy_count if shared else dataset.replica_count,
        location=(shared.uri or None) if shared else None,
        iceberg_table=(shared.iceberg_table or None) if shared else None,
        table_version=shared.table.version if shared and shared.table else None,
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
        single_zone=lists["single_zone"].list_items(),
        uncommitted=lists["uncommitted"].list_items(),
        tombstoned=lists["tombstoned"].list_items(),
        omitted_counts={name: x.omitted_count for name, x in lists.items() if x.omitted_count},
        unreadable=replicas.unreadable + replicas.stalled,
    )


def _locate_committed(changes: DiskChanges, key: str) -> BlockLocation:
    block, held = changes.blocks[key], changes.replicas.blocks.get(key)
    workers = held.holders if held else ()
    return BlockLocation(block.path, block.id, block.row_count, workers, block.holders)
