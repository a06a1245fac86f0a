"""Scans of Delta tables whose log is compacted, truncated, damaged or behind its data files."""

import json
import shutil
import uuid
from datetime import date
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround.blocks.delta.delta_log import read_delta_log
from fewround.protocol.schema import decode_schema
from tests.support.blocks import DATASET, DataDirectory
from tests.support.delta_logs import (
    ROWS,
    append_actions,
    append_months,
    append_rows,
    create_add_action,
    create_protocol_action,
    get_log_path,
    read_actions,
    read_live_values,
    write_actions,
)


def test_compaction_file_is_ignored(data):
    for month in (1, 2):
        append_months(data, month)
    DeltaTable(data.directory).delete("month = 1")
    append_months(data, 3)
    write_actions(
        get_log_path(data, 1, f".{3:020}.compacted.json"), read_actions(get_log_path(data, 1))[1:]
    )
    assert (data.scan_problems(), read_live_values(data)) == ({}, [2, 3])


@pytest.mark.parametrize(
    "writer", ["deltalake", "spark", "numTargetFilesAdded", "numAddedFiles", "trailing commitInfo"]
)
def test_version_that_is_truncated_after_a_line_is_a_problem(data, writer):
    for version, months in enumerate([(1,), (2, 3)]):
        append_months(data, *months)
        info, *actions = read_actions(path := get_log_path(data, version))
        if writer == "spark":  # with an empty file that the log omits
            counts = {"numFiles": str(len(months) + 1), "numOutputRows": str(len(months))}
            info["commitInfo"]["operationMetrics"] = counts
        elif writer.startswith("num"):  # Spark's MERGE, and its UPDATE and DELETE
            info["commitInfo"]["operationMetrics"] = {writer: str(len(months))}
        actions.insert(len(actions) if writer == "trailing commitInfo" else 0, info)
        write_actions(path, actions)
    assert (data.scan_problems(), read_live_values(data)) == ({}, [1, 2, 3])
    for line_count in (1, 2):
        write_actions(path, actions[:line_count])
        assert "truncated" in data.scan_problems()["."]


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize(
    ("value", "new_type", "expected"),
    [
        (Decimal("250.50"), "decimal(9,4)", "250.5"),
        (250, "decimal(22,2)", "250"),
        (date(2030, 1, 1), "timestamp_ntz", "2030-01-01 00:00:00"),
    ],
)
def test_widened_partition_column_keeps_its_values(data, value, new_type, expected, has_checkpoint):
    append_rows(data, pa.table({"x": [1, 2], "band": [value, None]}), partition_by=["band"])
    [metadata] = (x["metaData"] for x in read_actions(get_log_path(data, 0)) if "metaData" in x)
    if has_checkpoint:
        DeltaTable(data.directory).create_checkpoint()
    schema = json.loads(metadata["schemaString"])
    change = {"fromType": schema["fields"][1]["type"], "toType": new_type}
    schema["fields"][1] |= {"type": new_type, "metadata": {"delta.typeChanges": [change]}}
    protocol = create_protocol_action("typeWidening")
    for key in ("readerFeatures", "writerFeatures"):
        protocol["protocol"][key].append("timestampNtz")
    append_actions(data, protocol, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    assert (data.scan_problems(), read_live_values(data)) == ({}, [1, 2])
    files = read_delta_log(data.directory).live_files.values()
    assert {dict(file.partitions)["band"] for file in files} == {expected, None}


def test_file_count_of_the_checksum_file_must_match(data):
    append_months(data, 1, 2)
    for count in (2, 3):
        get_log_path(data, 0, ".crc").write_text(json.dumps({"numFiles": count}))
        assert bool(data.scan_problems()) == (count == 3)


def test_truncated_json_checkpoint_is_a_problem(data):
    append_months(data, 1, 2)
    append_actions(data, protocol := create_protocol_action("v2Checkpoint"))
    actions = [{"checkpointMetadata": {"version": 1}}, protocol]
    actions += [x for x in read_actions(get_log_path(data, 0)) if "add" in x or "metaData" in x]
    hint = {"version": 1, "size": len(actions), "numOfAddFiles": 2}
    (data.directory / "_delta_log/_last_checkpoint").write_text(json.dumps(hint))
    get_log_path(data, 0).unlink()
    write_actions(path := get_log_path(data, 1, f".checkpoint.{uuid.UUID(int=1)}.json"), actions)
    assert read_live_values(data) == [1, 2]
    write_actions(path, actions[:-1])
    assert "1 of 2 files" in data.scan_problems()["."]


@pytest.mark.parametrize("has_expired", [False, True])
def test_damaged_partition_value_in_a_checkpoint_is_a_problem(data, has_expired):
    for month in (1, 2):
        append_months(data, month)
    DeltaTable(data.directory).create_checkpoint()
    if has_expired:
        get_log_path(data, 0).unlink()
    assert read_live_values(data, "month") == [1, 2]
    checkpoint = pq.read_table(path := get_log_path(data, 1, ".checkpoint.parquet"))
    rows = checkpoint.to_pylist()
    (action,) = (x["add"] for x in rows if x["add"] and x["add"]["path"].startswith("month=1"))
    action["partitionValues"] = [("month", "3")]
    pq.write_table(pa.Table.from_pylist(rows, checkpoint.schema), path)
    assert "checkpoint" in data.scan_problems()["."]


def test_data_file_that_the_log_lacks_is_counted(data):
    for month in (1, 2):
        append_months(data, month)
    assert data.scanner.scan_dataset(DATASET).table_log.unlisted_count == 0
    get_log_path(data, 1).unlink()
    inventory = data.scanner.scan_dataset(DATASET)
    assert (inventory.table_log.unlisted_count, read_live_values(data)) == (1, [1])


def test_file_that_only_a_checkpoint_removes_is_not_unlisted(data):
    append_months(data, 1)
    DeltaTable(data.directory).delete()
    append_months(data, 2)
    DeltaTable(data.directory).create_checkpoint()
    for version in range(2):
        get_log_path(data, version).unlink()
    assert data.scanner.scan_dataset(DATASET).table_log.unlisted_count == 0


@pytest.mark.parametrize("lost", ["state", "versions"])
@pytest.mark.parametrize(("month", "columns"), [("01", ["month"]), (1, ["month", "region"])])
def test_removed_file_keeps_its_identity_after_repartitioning(data, lost, month, columns):
    rows = {"x": [1], "month": ["01"], "region": ["north"]}
    write_deltalake(data.directory, pa.table(rows), partition_by=["month", "region"])
    (file,) = data.scan_files().values()
    options = {"mode": "overwrite", "schema_mode": "overwrite", "partition_by": columns}
    write_deltalake(data.directory, pa.table(rows | {"x": [2], "month": [month]}), **options)
    if lost == "state":
        shutil.rmtree(data.scanner._records_directory)
    else:
        DeltaTable(data.directory).create_checkpoint()
        get_log_path(data, 0).unlink()
    for _ in range(2):
        assert DataDirectory(data.root).scan_files()[file.path].block_id == file.block_id


def test_file_has_only_the_columns_of_its_table(data):
    append_rows(data)
    size = data.write_file("a", {"x": [4], "_row-id-col-1": [7]}).stat().st_size
    append_actions(data, create_add_action("a", size))
    for directory in (data, DataDirectory(data.root)):
        file = directory.scan_files()["a"]
        schema = directory.scanner.scan_dataset(DATASET).schemas[file.schema_index]
        batch = next(directory.iterate_batches(file, ["x", "_row-id-col-1"]))
        assert (
            list(decode_schema(schema)) == list(batch.columns) == list(batch.column_names) == ["x"]
        )


@pytest.mark.parametrize("lost", ["state", "versions"])
def test_removed_file_keeps_its_values_after_a_scan_without_the_volume(data, tmp_path, lost):
    append_months(data, 1)
    size = data.write_file("Xy/a", ROWS).stat().st_size
    append_actions(data, create_add_action("Xy/a", size, partitionValues={"month": "2"}))
    block_id = data.scan_files()["Xy/a"].block_id
    DeltaTable(data.directory).delete()
    append_months(data, 3)
    DeltaTable(data.directory).create_checkpoint()
    data.scan_files()
    if lost == "state":
        shutil.rmtree(data.scanner._records_directory)
    for version in range(3) if lost == "versions" else ():
        get_log_path(data, version).unlink()
    volume = data.directory.rename(tmp_path / "volume")
    assert data.scan_files() == {}
    volume.rename(data.directory)
    assert data.scan_files()["Xy/a"].block_id == block_id


VECTOR_TYPE = {
    "type": "udt",
    "class": "org.apache.spark.ml.linalg.VectorUDT",
    "sqlType": {"type": "array", "elementType": "double", "containsNull": False},
}


def declare_type(data, table_type, feature=None):
    """Give the column `other` a type that `deltalake` cannot write, in version 0."""
    actions = read_actions(path := get_log_path(data, 0))
    (metadata,) = (action["metaData"] for action in actions if "metaData" in action)
    schema = json.loads(metadata["schemaString"])
    next(field for field in schema["fields"] if field["name"] == "other")["type"] = table_type
    metadata["schemaString"] = json.dumps(schema)
    if feature:
        actions = [item for item in actions if "protocol" not in item]
        actions.append(create_protocol_action(feature))
    write_actions(path, actions)
    return metadata


def get_table_type(data, name):
    inventory = data.scanner.scan_dataset(DATASET)
    return decode_schema(inventory.schemas[inventory.files[0].schema_index])[name].table_type


@pytest.mark.parametrize(
    ("table_type", "feature"),
    [
        (VECTOR_TYPE, None),
        ({"type": "array", "elementType": VECTOR_TYPE, "containsNull": True}, None),
        ("geometry(OGC:CRS84)", "geospatial"),
        *[(name, None) for name in ("time(6)", "interval", "interval day to second", "future")],
    ],
)
@pytest.mark.parametrize("has_expired", [False, True])
def test_column_of_any_type_refuses_no_table(data, table_type, feature, has_expired):
    append_rows(
        data, pa.table({"x": [1, 2], "month": [1, 2], "other": [3, 4]}), partition_by="month"
    )
    DeltaTable(data.directory).delete("month = 1")
    block_ids = {path: file.block_id for path, file in data.scan_files().items()}
    if has_expired:
        DeltaTable(data.directory).create_checkpoint()
    metadata = declare_type(data, table_type, feature)
    if has_expired:
        checkpoint = pq.read_table(path := get_log_path(data, 1, ".checkpoint.parquet"))
        rows = checkpoint.to_pylist()
        next(filter(None, (row["metaData"] for row in rows)))["schemaString"] = metadata[
            "schemaString"
        ]
        pq.write_table(pa.Table.from_pylist(rows, checkpoint.schema), path)
        get_log_path(data, 0).unlink()
    assert (data.scan_problems(), read_live_values(data, "month")) == ({}, [2])
    assert {path: file.block_id for path, file in data.scan_files().items()} == block_ids
    assert data.scanner.scan_dataset(DATASET).table_log.version == 1
    assert get_table_type(data, "other") == (table_type if isinstance(table_type, str) else "")


@pytest.mark.parametrize("table_type", ["char(3)", "time(6)"])
def test_partition_column_of_another_type_has_its_text(data, table_type):
    append_rows(data, pa.table({"x": [1], "other": ["010"]}), partition_by="other")
    declare_type(data, table_type)
    assert read_live_values(data, "other") == ["010"]
    assert get_table_type(data, "other")


@pytest.mark.parametrize("feature", ["catalogManaged", "redirectReaderWriter-preview", "future"])
def test_feature_that_deltalake_cannot_open_is_named_with_its_remedy(data, feature):
    append_rows(data)
    append_actions(data, create_protocol_action(feature))
    (problem,) = data.scanner.scan_dataset(DATASET).problems
    assert problem.message == (
        f"It is a Delta table with the reader feature {feature}, which fewround does not read. "
        "Write its rows to a table without it."
    )
    assert problem.is_content_invalid


def test_earlier_version_has_its_own_live_files(data):
    append_months(data, 1, 2)
    DeltaTable(data.directory).delete("month = 1")
    append_months(data, 3)
    DeltaTable(data.directory).create_checkpoint()
    data.scan_files()

    def list_months(version):
        listed = data.scanner.list_version_files(DATASET, version)
        assert (listed.log.version, listed.problems) == (version, ())
        return [data.read_values(file, "month")[0] for file in listed.files]

    assert list(map(list_months, range(3))) == [[1, 2], [2], [2, 3]]
    assert "ends at version 2" in data.scanner.list_version_files(DATASET, 3).problems[0].message
    DeltaTable(data.directory).vacuum(0, dry_run=False, enforce_retention_duration=False)
    data.scan_files()
    assert "VACUUM" in data.scanner.list_version_files(DATASET, 0).problems[0].message
    get_log_path(data, 0).unlink()
    assert "expired" in data.scanner.list_version_files(DATASET, 1).problems[0].message
