"""The listing of an Iceberg table's snapshot. Only a worker that lists one imports pyiceberg."""

from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import pyarrow as pa
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.refs import SnapshotRefType
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import NestedField, TimestamptzNanoType, TimestamptzType

from fewround.blocks.partitions import format_value
from fewround.columns.definitions import TABLE_INSTANTS, describe_field
from fewround.errors import abbreviate_names
from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import Listing, ListingQuery, pack_sources
from fewround.protocol.sources import Source, TableColumn, TableSchema, TableVersion
from fewround.shared.iceberg_history import describe_version, find_rollback, get_table_id
from fewround.shared.iceberg_io import MetadataLoader
from fewround.shared.iceberg_manifests import ManifestReader
from fewround.uris import normalize_uri


class IcebergTableReader:
    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._loader, self._manifests = MetadataLoader(storage), ManifestReader(storage)
        self._metadata: tuple[object, TableMetadata] | None = None  # with its file's version
        self._files: tuple[object, tuple[str, bytes]] | None = None  # with what they depend on

    def list_files(self, query: ListingQuery) -> Listing:
        metadata = self._load_metadata(query)
        snapshot, iceberg_schema = _select_snapshot(metadata, query.version, query.committed)
        schema = _convert_schema(metadata, iceberg_schema)
        inputs = schema, metadata.location, snapshot and snapshot.manifest_list
        if self._files is None or self._files[0] != inputs:
            sources = (
                self._list_sources(metadata, snapshot, iceberg_schema, schema) if snapshot else []
            )
            self._files = inputs, pack_sources(sources)
        table = describe_version(metadata, snapshot, iceberg_schema.schema_id)
        return Listing(
            format="iceberg",
            digest=self._files[1][0],
            sources=self._files[1][1],
            schema=schema,
            table=table,
            rollback_cause=find_rollback(metadata, table, query.committed, self._loader),
        )

    def _load_metadata(self, query: ListingQuery) -> TableMetadata:
        if query.iceberg_table:
            return self._loader.load_table(query.iceberg_table)[1]
        info = self._storage.get_info(query.uri)
        if self._metadata is None or self._metadata[0] != info:
            self._metadata = info, self._loader.load_file(query.uri)
        return self._metadata[1]

    def _list_sources(
        self,
        metadata: TableMetadata,
        snapshot: Snapshot,
        iceberg_schema: Schema,
        schema: TableSchema,
    ) -> list[Source]:
        parent = metadata.snapshot_by_id(snapshot.parent_snapshot_id or -1)
        entries = self._manifests.list_entries(schema.table_id, snapshot, parent)
        fields = {field.field_id: field for field in iceberg_schema.fields}
        identities = {  # by spec, the column of each value that a file need not store
            spec_id: {
                index: fields[item.source_id]
                for index, item in enumerate(spec.fields)
                if isinstance(item.transform, IdentityTransform) and item.source_id in fields
            }
            for spec_id, spec in metadata.specs().items()
        }
        root, schema_key, sources = "", schema.compute_key(), dict[str, Source]()
        with suppress(ValueError):
            root = f"{normalize_uri(metadata.location)}/"
        partitions: dict[object, tuple[tuple[str, str | None], ...]] = {}
        for entry, deletions in self._manifests.match_deletes(entries):
            uri, (spec_id, values) = self._storage.check_uri(entry.path), entry.partition
            if entry.partition not in partitions:
                partitions[entry.partition] = _format_partitions(identities[spec_id], values)
            path_start = len(root) if root and uri.startswith(root) else 0
            if uri in sources:
                raise StorageError("invalid", f"The table lists {uri} twice. Rewrite that file.")
            sources[uri] = Source(
                uri,
                path_start,
                entry.size,
                schema_key=schema_key,
                partitions=partitions[entry.partition],
                deletions=deletions,
                stored_row_count=entry.row_count,
                sequence=entry.sequence or entry.snapshot_id,
            )
        return list(sources.values())


def _select_snapshot(
    metadata: TableMetadata, version: int | str | None, committed: TableVersion | None
) -> tuple[Snapshot | None, Schema]:
    """A branch has the table's current schema. A snapshot or a tag has the one of its time.

    The `committed` snapshot keeps its schema, since a later change of that makes no snapshot.
    """
    if version is None:
        return metadata.current_snapshot(), metadata.schema()
    reference = metadata.refs.get(str(version))
    snapshot = metadata.snapshot_by_id(version) if isinstance(version, int) else None
    if snapshot is None and reference:
        snapshot = metadata.snapshot_by_id(reference.snapshot_id)
        if snapshot and reference.snapshot_ref_type == SnapshotRefType.BRANCH:
            return snapshot, metadata.schema()
    if snapshot is None:
        raise StorageError(
            "missing",
            f"The Iceberg table has no snapshot, tag or branch {version}, or it has expired. Its "
            f"tags and branches are: {abbreviate_names(sorted(metadata.refs)) or 'none'}.",
        )
    schema_id = snapshot.schema_id
    if committed and committed.version == snapshot.snapshot_id and committed.schema_id is not None:
        schema_id = committed.schema_id
    schema = None if schema_id is None else metadata.schema_by_id(schema_id)
    return snapshot, schema or metadata.schema()


def _convert_schema(metadata: TableMetadata, schema: Schema) -> TableSchema:
    mapping = metadata.name_mapping()
    names = {item.field_id: tuple(item.names) for item in (mapping.root if mapping else ())}
    columns = []
    for field in schema.fields:
        definition = describe_field(pa.field(field.name, _get_arrow_type(field)))
        has_instants = isinstance(field.field_type, TimestamptzType | TimestamptzNanoType)
        columns.append(
            TableColumn(
                field.name,
                field.field_id,
                names.get(field.field_id, ()),
                definition.type if definition else None,
                _format_value(field, field.initial_default),
                TABLE_INSTANTS if has_instants else "",  # an imported file may store no zone
            )
        )
    return TableSchema(get_table_id(metadata), "iceberg", tuple(columns))


def _get_arrow_type(field: NestedField) -> pa.DataType:
    return schema_to_pyarrow(field.field_type) if field.field_type.is_primitive else pa.struct([])


def _format_partitions(
    fields: Mapping[int, NestedField], values: tuple[Any, ...]
) -> tuple[tuple[str, str | None], ...]:
    texts = {field.name: _format_value(field, values[index]) for index, field in fields.items()}
    return tuple(sorted(texts.items()))


def _format_value(field: NestedField, value: object) -> str | None:
    """Unlike Delta, Iceberg keeps empty text, and stores a time as a number."""
    if isinstance(value, bytes):
        return value.decode(errors="backslashreplace")
    if value is None or isinstance(value, str):
        return value
    arrow_type = _get_arrow_type(field)
    if pa.types.is_temporal(arrow_type):
        value = pa.scalar(value, arrow_type).as_py()
    return format_value(value)
