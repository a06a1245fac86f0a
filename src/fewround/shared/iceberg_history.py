"""Whether a version of an Iceberg table continues the committed one."""

from collections.abc import Iterator

from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.snapshots import Snapshot

from fewround.locations.objects import StorageError
from fewround.protocol.sources import PERMANENT_CAUSES, TableVersion
from fewround.shared.iceberg_io import MetadataLoader


def get_table_id(metadata: TableMetadata) -> str:
    """Format 1 needs no UUID, and pyiceberg then draws a new one for each read."""
    has_uuid = "table_uuid" in metadata.model_fields_set
    return str(metadata.table_uuid) if has_uuid else metadata.location


def describe_version(
    metadata: TableMetadata, snapshot: Snapshot | None, schema_id: int
) -> TableVersion:
    if snapshot is None:
        return TableVersion(get_table_id(metadata), 0, schema_id=schema_id)
    sequence, timestamp = _get_order(snapshot)
    return TableVersion(
        get_table_id(metadata), snapshot.snapshot_id, sequence, timestamp, schema_id
    )


def find_rollback(
    metadata: TableMetadata,
    table: TableVersion,
    committed: TableVersion | None,
    loader: MetadataLoader,
) -> str:
    """Return why `table` does not continue `committed`, or "" if the metadata shows it does."""
    if not (committed and committed.version) or committed.table_id != table.table_id:
        return ""  # the leader compares the ids
    if not table.version:
        return f"The empty table does not descend from the committed snapshot {committed.version}"
    if not _has_ancestor(metadata, table.version, committed, loader):
        return (
            f"The table's metadata does not show that snapshot {table.version} descends from the "
            f"committed snapshot {committed.version}"
        )
    if _has_earlier_schema(metadata, table, committed):
        return (
            f"Snapshot {table.version} has the schema {table.schema_id}, and the later schema "
            f"{committed.schema_id} is committed, which a commit without --table-version keeps"
        )
    return ""


def _has_earlier_schema(
    metadata: TableMetadata, table: TableVersion, committed: TableVersion
) -> bool:
    """A writer may have begun before the change. A schema that returns has its former id."""
    if committed.schema_id is None or table.schema_id in (None, metadata.current_schema_id):
        return False
    return (table.schema_id or 0) < committed.schema_id


def _has_ancestor(
    metadata: TableMetadata, snapshot_id: int, committed: TableVersion, loader: MetadataLoader
) -> bool:
    """An expiry removes snapshots and the links to them, which earlier metadata files keep."""
    committed_order = committed.sequence, committed.checksum or 0
    is_seen = False  # whether a later metadata file has had `snapshot_id`
    for earlier in _iterate_metadata(metadata, loader):
        snapshots = {item.snapshot_id: item for item in earlier.snapshots}
        if is_seen and snapshot_id not in snapshots:  # it was written without a parent
            return False
        oldest = None
        while snapshot_id != committed.version and (snapshot := snapshots.pop(snapshot_id, None)):
            oldest, is_seen = snapshot, snapshot.parent_snapshot_id in (None, -1)
            snapshot_id = snapshot_id if is_seen else snapshot.parent_snapshot_id or 0
        if snapshot_id == committed.version:
            return True
        if oldest and _get_order(oldest) < committed_order:
            return False
    return False


def _iterate_metadata(metadata: TableMetadata, loader: MetadataLoader) -> Iterator[TableMetadata]:
    """Yield `metadata`, and then the earlier files that exist, latest first.

    A `metadata_log` has a maximum length, so that of the oldest file read continues it.
    """
    yield metadata
    visited_uris = set[str]()
    while entries := [x for x in metadata.metadata_log if x.metadata_file not in visited_uris]:
        for entry in reversed(entries):
            visited_uris.add(entry.metadata_file)
            try:
                metadata = loader.load_file(entry.metadata_file)
            except StorageError as error:
                if error.cause not in PERMANENT_CAUSES:
                    raise
            else:
                yield metadata


def _get_order(snapshot: Snapshot) -> tuple[int, int]:
    return snapshot.sequence_number or 0, snapshot.timestamp_ms
