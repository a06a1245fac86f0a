"""The tables of a dataset, from the versions that format 4 saved for each worker."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from msgspec import Struct

from fewround.protocol.tables import Revision, TableLog, TableRecord, TableState


class WorkerTableVersion(Struct, frozen=True, array_like=True):
    """The leading fields of format 4's record. Each replica has the committed version in it."""

    table_id: str
    created_at: float
    version: int
    checksums: tuple[int, ...] = ()
    paths_digest: int = 0
    dropped_columns: tuple[str, ...] = ()
    is_partial: bool = False  # the snapshot lacks a delete of this version
    is_rolled_back: bool = False  # a commit has undone this version
    current_worker: str = ""  # with `is_rolled_back`, a worker whose version replaces it
    last_deletion_version: int | None = None
    replaced_ids: tuple[int, ...] = ()
    last_change: Revision | None = None
    origin_checksum: int = 0


def migrate_table_versions(
    versions: Mapping[str, WorkerTableVersion], has_local_paths: bool
) -> TableState:
    """Return one table for each set of workers that had the same live files."""
    groups: defaultdict[tuple[str, int], list[str]] = defaultdict(list)
    for worker in sorted(versions, key=lambda name: (versions[name].is_rolled_back, name)):
        version = versions[worker]
        if version.is_rolled_back:
            version = versions.get(version.current_worker, version)
        # Copies that were converted separately have the same paths, and other ids.
        is_id_needed = has_local_paths or not version.paths_digest
        groups[version.table_id if is_id_needed else "", version.paths_digest].append(worker)
    heads = [versions[workers[0]] for workers in groups.values()]
    id_counts = Counter(head.table_id for head in heads)
    tables, superseded = {}, []
    for head, workers in zip(heads, groups.values(), strict=True):
        log = _create_log(head)
        if head.is_partial or head.is_rolled_back:  # no copy continues it, so --table must name one
            log = TableLog(table_id=head.table_id, version=-1, paths_digest=-1)
        name = head.table_id if id_counts[head.table_id] == 1 else workers[0]
        tables[name] = TableRecord(log=log, workers=tuple(sorted(workers)))
        superseded += [
            _create_log(version)
            for version in map(versions.__getitem__, workers[1:])
            if version.is_rolled_back or not _create_log(version).has_same_origin(log)
        ]
    return TableState(tables=tables, superseded=tuple(dict.fromkeys(superseded)))


def _create_log(version: WorkerTableVersion) -> TableLog:
    return TableLog(
        table_id=version.table_id,
        version=version.version,
        dropped_columns=version.dropped_columns,
        checksums=version.checksums[-1:],
        paths_digest=version.paths_digest,
        last_change=version.last_change,
        origin_checksum=version.origin_checksum,
    )
