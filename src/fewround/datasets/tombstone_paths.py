"""The paths that a Delta table's tombstones had. See journal/delta-tables.md.

A writer gives each new file a new path, whereas a restore or an old disk repeats a committed one.
Each path is saved as a key among the dataset's committed identities. So is each partition that has
lost a block, in any kind of dataset.
"""

from collections.abc import Container, Iterable, Set

import xxhash

from fewround.datasets.copies import get_file_identity
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.block_table import get_identity
from fewround.protocol.datasets import FileEntry
from fewround.store.records import HeldBlock

_MARKER_PATH = ""  # its key shows that a tombstone's paths are saved, unlike a plain directory's


def compute_path_keys(dropped: Iterable[HeldBlock], replicas: ReplicaIndex) -> set[str]:
    """Return the keys to save for the partitions of `dropped`, and for its Delta files."""
    dropped = list(dropped)
    table_workers = {
        worker for worker, inventory in replicas.inventories.items() if inventory.table
    }
    table_workers.update(replicas.dataset.table_versions)
    return compute_partition_keys(dropped) | {
        _compute_key(get_identity(block.id, block.path, block.row_count), path)
        for block in dropped
        if not table_workers.isdisjoint(block.holders)
        for path in (
            _MARKER_PATH,
            *map(replicas.get_path, (*block.get_locations(), *block.former_locations)),
        )
    }


def compute_partition_key(directory: str) -> str:
    """Return the key which records that a commit has dropped a block below `NAME=VALUE`."""
    return xxhash.xxh3_128_hexdigest(f"partition\0{directory}".encode())


def compute_partition_keys(dropped: Iterable[HeldBlock]) -> set[str]:
    directories = {name for block in dropped for name in block.path.split("/")[:-1] if "=" in name}
    return set(map(compute_partition_key, directories))


def find_rewritten(
    tombstones: Iterable[str], replicas: ReplicaIndex, committed_ids: Set[str]
) -> set[str]:
    """Return those that are live in a table, at a path they never had.

    They are new files: a delete that undoes a merge can write the bytes of an earlier one.
    """
    return {
        identity
        for identity in tombstones
        if _compute_key(identity, _MARKER_PATH) in committed_ids
        for worker, file in replicas.iterate_files(identity)
        if is_rewritten(file, committed_ids)
    }


def is_rewritten(file: FileEntry, committed_ids: Container[str]) -> bool:
    """Return whether `file`, which has a tombstone's bytes, is a new file of its table."""
    identity = get_file_identity(file)
    return (
        bool(file.is_live)
        and _compute_key(identity, _MARKER_PATH) in committed_ids
        and _compute_key(identity, file.path) not in committed_ids
    )


def _compute_key(identity: str, path: str) -> str:
    return xxhash.xxh3_128_hexdigest(f"tombstone\0{identity}\0{path}".encode())
