"""The parts of Delta and Iceberg tables that their libraries do not write, as specified."""

import json
import struct
import uuid
import zlib
from pathlib import Path

import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
    data_file_with_partition,
    manifest_entry_schema_with_data_file,
    write_manifest_list,
)
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate

from tests.support.shared_clusters import encode_parquet

_Z85 = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
PATH_FIELD_ID = 2147483546


def encode_z85(content):
    content += bytes(-len(content) % 4)
    numbers = struct.unpack(f">{len(content) // 4}I", content)
    return "".join(
        _Z85[number // 85**power % 85] for number in numbers for power in range(4, -1, -1)
    )


def encode_vector(positions):
    """Return the magic number and a portable 64-bit roaring bitmap, without run containers."""
    containers = {}
    for position in sorted(map(int, set(positions))):
        containers.setdefault(position >> 16, []).append(position & 0xFFFF)
    header = struct.pack("<II", 12346, len(containers))
    header += b"".join(struct.pack("<HH", key, len(low) - 1) for key, low in containers.items())
    body, offset = b"", len(header) + 4 * len(containers)
    for low in containers.values():
        header += struct.pack("<I", offset + len(body))
        if len(low) <= 4096:
            body += struct.pack(f"<{len(low)}H", *low)
        else:
            body += sum(1 << value for value in low).to_bytes(8192, "little")
    return struct.pack("<IQI", 1681511377, 1, 0) + header + body


def frame_vector(content):
    return struct.pack(">I", len(content)) + content + struct.pack(">I", zlib.crc32(content))


class LocalStore:
    """The object methods of `ObjectStore` for file:// alone."""

    def read_object(self, uri):
        return Path(uri.removeprefix("file://")).read_bytes()

    def write_object(self, uri, content):
        path = Path(uri.removeprefix("file://"))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def edit_local_table(directory):
    return DeltaEditor(LocalStore(), f"file://{directory}", DeltaTable(directory))


class DeltaEditor:
    """Appends versions to the log of the table at `uri`, through `store`'s object methods."""

    def __init__(self, store, uri, table):
        self._store, self._uri, self.table = store, uri, table

    def list_actions(self, kind):
        self.table.update_incremental()
        paths = (f"{self._uri}/_delta_log/{n:020}.json" for n in range(self.table.version() + 1))
        lines = (line for path in paths for line in self._store.read_object(path).splitlines())
        return [action[kind] for action in map(json.loads, lines) if kind in action]

    def list_live_actions(self):
        latest = {action["path"]: action for action in self.list_actions("add")}
        paths = pa.table(self.table.get_add_actions())["path"].to_pylist()
        return [latest[path] for path in sorted(paths)]

    def append_version(self, *actions):
        self.table.update_incremental()
        lines = map(json.dumps, [{"commitInfo": {"operation": "TEST"}}, *actions])
        path = f"{self._uri}/_delta_log/{self.table.version() + 1:020}.json"
        self._store.write_object(path, "\n".join(lines).encode())
        self.table.update_incremental()

    def delete_rows(self, action, positions, storage_type="u", **overrides):
        """Give the live file `action` a vector with all of its deleted `positions`."""
        content, name = encode_vector(positions), uuid.uuid4()
        vector = {"sizeInBytes": len(content), "cardinality": len(set(positions))}
        if storage_type == "i":
            vector["pathOrInlineDv"] = encode_z85(content)
        else:
            other = frame_vector(encode_vector([0]))  # one file may have several vectors
            uri = f"{self._uri}/ab/deletion_vector_{name}.bin"
            self._store.write_object(uri, b"\1" + other + frame_vector(content))
            path = uri if storage_type == "p" else "ab" + encode_z85(name.bytes)
            vector |= {"pathOrInlineDv": path, "offset": 1 + len(other)}
        vector |= {"storageType": storage_type} | overrides
        removal = {"path": action["path"], "dataChange": True, "deletionTimestamp": 1}
        if action.get("deletionVector"):
            removal["deletionVector"] = action["deletionVector"]
        self.append_version({"remove": removal}, {"add": action | {"deletionVector": vector}})

    def rename_columns(self, names):
        metadata = self.list_actions("metaData")[-1]
        schema = json.loads(metadata["schemaString"])
        for field in schema["fields"]:
            field["name"] = names.get(field["name"], field["name"])
        partitions = [names.get(name, name) for name in metadata["partitionColumns"]]
        changes = {"schemaString": json.dumps(schema), "partitionColumns": partitions}
        self.append_version({"metaData": metadata | changes})


def read_delta_rows(table):
    """Return the rows as `deltalake` reads them, with its deletion vectors and column mapping."""
    table.update_incremental()
    query = QueryBuilder().register("rows", table).execute("select * from rows")
    rows = pa.table(query.read_all())
    fields = (x.with_type(pa.string()) if x.type == pa.string_view() else x for x in rows.schema)
    return rows.cast(pa.schema(fields))


def create_catalog(directory, warehouse, store):
    """Return an SQLite catalog, and the variables that configure it as `lake` on a worker."""
    uri = f"sqlite:///{directory}/catalog.db"
    catalog = SqlCatalog("lake", uri=uri, warehouse=warehouse, **store.iceberg_properties)
    catalog.create_namespace("motor")
    return catalog, {"PYICEBERG_CATALOG__LAKE__URI": uri}


def list_data_files(table):
    return sorted((task.file for task in table.scan().plan_files()), key=lambda x: x.file_path)


def add_position_deletes(store, table, positions_by_file, has_bounds=True):
    """Commit one position delete file for data files of one partition."""
    pairs = sorted(
        (file.file_path, int(n)) for file, rows in positions_by_file.items() for n in rows
    )
    schema = pa.schema(
        [
            pa.field("file_path", pa.string(), False, {"PARQUET:field_id": str(PATH_FIELD_ID)}),
            pa.field("pos", pa.int64(), False, {"PARQUET:field_id": str(PATH_FIELD_ID - 1)}),
        ]
    )
    content = encode_parquet(pa.table(list(zip(*pairs, strict=True)), schema=schema))
    bounds = {
        "lower_bounds": {PATH_FIELD_ID: pairs[0][0].encode()},
        "upper_bounds": {PATH_FIELD_ID: pairs[-1][0].encode()},
    }
    fields = {"record_count": len(pairs)} | (bounds if has_bounds else {})
    return add_delete_file(store, table, next(iter(positions_by_file)), content, **fields)


def add_deletion_vector(store, table, data_file, positions):
    """Commit a Puffin file as format version 3 has it. Readers do not need its footer."""
    blob = frame_vector(encode_vector(positions))
    footer = json.dumps({"blobs": []}).encode()
    content = b"PFA1" + blob + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"
    fields = {
        "file_format": FileFormat.PUFFIN,
        "record_count": len(set(positions)),
        "referenced_data_file": data_file.file_path,
        "content_offset": 4,
        "content_size_in_bytes": len(blob),
    }
    return add_delete_file(store, table, data_file, content, 3, **fields)


def add_delete_file(store, table, data_file, file_content, format_version=2, **fields):
    """Commit a snapshot with one delete file in the partition of `data_file`. Return its URI."""
    name, parent = uuid.uuid4(), table.current_snapshot()
    snapshot_id, sequence = name.int >> 66, table.metadata.next_sequence_number()
    uri = f"{table.location()}/data/{name}-deletes"
    store.write_object(uri, file_content)
    defaults = {
        "content": DataFileContent.POSITION_DELETES,
        "file_path": uri,
        "file_format": FileFormat.PARQUET,
        "partition": data_file.partition,
        "file_size_in_bytes": len(file_content),
    }
    file = DataFile.from_args(format_version, **defaults | fields)
    entry = ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, data_file=file)
    partition_type = table.specs()[data_file.spec_id].partition_type(table.schema())
    file_type = data_file_with_partition(partition_type, format_version)
    schema = manifest_entry_schema_with_data_file(format_version, file_type)
    output = table.io.new_output(f"{table.location()}/metadata/{name}-m0.avro")
    with AvroOutputFile(
        output, schema, "manifest_entry", metadata={"content": "deletes"}
    ) as writer:
        writer.write_block([entry])
    manifest = ManifestFile.from_args(
        manifest_path=output.location,
        manifest_length=len(output),
        partition_spec_id=data_file.spec_id,
        content=ManifestContent.DELETES,
        sequence_number=sequence,
        min_sequence_number=sequence,
        added_snapshot_id=snapshot_id,
        added_files_count=1,
        existing_files_count=0,
        deleted_files_count=0,
        added_rows_count=file.record_count,
        existing_rows_count=0,
        deleted_rows_count=0,
    )
    list_output = table.io.new_output(f"{table.location()}/metadata/snap-{name}.avro")
    arguments = list_output, snapshot_id, parent.snapshot_id, sequence, "deflate"
    with write_manifest_list(2, *arguments) as writer:
        writer.add_manifests([manifest, *parent.manifests(table.io)])
    snapshot = Snapshot(
        snapshot_id=snapshot_id,
        parent_snapshot_id=parent.snapshot_id,
        sequence_number=sequence,
        manifest_list=list_output.location,
        summary=Summary(Operation.DELETE, **parent.summary.additional_properties),
        schema_id=table.schema().schema_id,
    )
    reference = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot_id)
    table.catalog.commit_table(table, (), (AddSnapshotUpdate(snapshot=snapshot), reference))
    table.refresh()
    return uri
