"""The paths that a Delta table's tombstones had. See journal/delta-tables.md.

A writer gives each new file a new path, whereas a restore or an old disk repeats a committed one.
Each path is saved as a key among the dataset's committed identities.
"""

from collections.abc import Iterable, Set
from functools import cache

import xxhash

from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.block_table import get_identity
from fewround.store.records import HeldBlock

_MARKER_PATH = ""  # its key shows that a tombstone's paths are saved, unlike a plain directory's


def compute_path_keys(dropped: Iterable[HeldBlock], replicas: ReplicaIndex) -> set[str]:
    """Return the keys to save for those `dropped` blocks that a Delta table had."""

    @cache
    def has_table(worker: str) -> bool:
        file = next(iter(replicas.copies.files.get(worker, ())), None)
        return file is not None and file.is_live is not None

    return {
        _compute_key(get_identity(block.id, block.path, block.row_count), path)
        for block in dropped
        if any(map(has_table, block.holders))
        for path in (
            _MARKER_PATH,
            *map(replicas.get_path, (*block.get_locations(), *block.former_locations)),
        )
    }


def find_rewritten(
    tombstones: Iterable[str], replicas: ReplicaIndex, committed_ids: Set[str]
) -> set[str]:
    """Return those that have entered a table since the last commit, at a path they never had.

    They are new files: a delete that undoes a merge can write the bytes of an earlier one.
    """
    return {
        identity
        for identity in tombstones
        if _compute_key(identity, _MARKER_PATH) in committed_ids
        for worker, file in replicas.iterate_files(identity)
        if file.is_live
        and file.changed_at > replicas.dataset.get_commit_time(worker)
        and _compute_key(identity, file.path) not in committed_ids
    }


def _compute_key(identity: str, path: str) -> str:
    return xxhash.xxh3_128_hexdigest(f"tombstone\0{identity}\0{path}".encode())
