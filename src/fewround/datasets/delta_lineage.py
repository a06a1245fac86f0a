"""Tells the shards of one empty Delta table apart, and records the tables that were replaced."""

from collections import defaultdict
from collections.abc import Mapping
from itertools import zip_longest

from msgspec.structs import replace

from fewround.protocol.datasets import TableVersion

_MAXIMUM_REPLACED_COUNT = 8  # of `TableVersion.replaced_ids`, which is saved for each worker


def is_initial_version(table: TableVersion) -> bool:
    """Return whether the table has never had a file."""
    return not table.paths_digest and (not table.version or table.last_deletion_version == -1)


def is_other_shard(table: TableVersion, saved: TableVersion) -> bool:
    """Return whether `table` has the id of `saved` or of a predecessor, but another origin."""
    lineages = _get_lineage(saved), *_list_replaced_lineages(saved)
    origins = {origin for id_hash, origin in lineages if id_hash == table.id_hash}
    return bool(table.origin_checksum and origins) and not origins & {0, table.origin_checksum}


def add_replaced_ids(
    versions: Mapping[str, TableVersion], committed: Mapping[str, TableVersion]
) -> dict[str, TableVersion]:
    """All `versions` with one table id get the same ids, so that equal ones stay equal.

    A `committed` table that continues on another worker is not replaced.
    """
    changed = {
        worker
        for worker in versions.keys() & committed.keys()
        if versions[worker].table_id != committed[worker].table_id
        or is_other_shard(versions[worker], committed[worker])
    }
    continued = {
        (x.table_id, x.paths_digest)
        for worker, x in committed.items()
        if worker in versions and worker not in changed and not versions[worker].is_rolled_back
    }
    lineages: defaultdict[str, dict[tuple[int, int], None]] = defaultdict(dict)
    for worker, version in versions.items():
        if previous := committed.get(worker):
            is_continued = (previous.table_id, previous.paths_digest) in continued
            if worker in changed and not (is_continued or is_initial_version(previous)):
                lineages[version.table_id][_get_lineage(previous)] = None
            lineages[version.table_id] |= dict.fromkeys(_list_replaced_lineages(previous))
    latest = {table_id: list(x)[:_MAXIMUM_REPLACED_COUNT] for table_id, x in lineages.items()}
    return {
        worker: replace(
            x,
            replaced_ids=tuple(id_hash for id_hash, _ in latest.get(x.table_id, ())),
            replaced_origins=tuple(origin for _, origin in latest.get(x.table_id, ())),
        )
        for worker, x in versions.items()
    }


def _get_lineage(table: TableVersion) -> tuple[int, int]:
    return table.id_hash, table.origin_checksum


def _list_replaced_lineages(saved: TableVersion) -> list[tuple[int, int]]:
    return list(zip_longest(saved.replaced_ids, saved.replaced_origins, fillvalue=0))
