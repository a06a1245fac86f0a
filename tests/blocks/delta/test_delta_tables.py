"""Scans of Delta tables. A test appends log entries for what `deltalake` does not write."""

import shutil
import subprocess
import sys
from datetime import UTC, date, datetime
from decimal import Decimal

import deltalake
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround.blocks.delta import delta_log
from fewround.blocks.scanning.scanner import Scanner, scan_directory
from fewround.blocks.split import split_block
from fewround.model.design.column_types import convert_to_type
from fewround.protocol.datasets import UNCONVERTED_PREFIX
from fewround.protocol.schema import decode_schema, format_type
from tests.support.blocks import DATASET, DataDirectory, expand_column
from tests.support.delta_logs import (
    ROWS,
    append_actions,
    append_rows,
    create_add_action,
    create_protocol_action,
    list_live_files,
    read_live_values,
)

INSTANT = datetime(2030, 1, 2, 3, 4, 5, 6, UTC)
MICROSECONDS = 1893553445000006


def test_only_files_of_the_latest_version_are_live(data):
    append_rows(data, configuration={"delta.enableChangeDataFeed": "true"})
    (first,) = list_live_files(data)
    DeltaTable(data.directory).delete("x = 2")
    data.write_file("uncommitted.parquet", {"x": [9]})
    data.write_file("_temporary/a", {"x": [9]})
    (data.directory / "truncated.parquet").write_bytes(b"PAR1")
    inventory = data.scanner.scan_dataset(DATASET)
    assert (inventory.problems, inventory.temporary_paths) == ((), ())
    assert read_live_values(data) == [1, 3]
    assert data.read_values(first, "x") == [1, 2, 3]
    assert list(scan_directory(data.directory).files) == list_live_files(data)
    assert [file.path for file in data.scanner.list_current_files()] == [
        file.path for file in list_live_files(data)
    ]
    DeltaTable(data.directory).vacuum(0, dry_run=False, enforce_retention_duration=False)
    assert first.path not in data.scan_files()


@pytest.mark.parametrize(
    ("value", "expected_type", "expected"),
    [
        *[(text, "text", text) for text in ("a/b %41é+=", "7", "01", "1.10", "2030-01-02")],
        *[(number, "number", number) for number in (-7, 2**63 - 1, 0.1, 1e20)],
        (Decimal("1.100000000000000000"), "number", 1.1),
        (True, "boolean", 1),
        (date(1970, 1, 3), "date", 2),
        (INSTANT, "timestamp:UTC", MICROSECONDS),
        (INSTANT.replace(tzinfo=None), "timestamp", MICROSECONDS),
    ],
)
def test_partition_column_has_the_type_of_the_table(data, tmp_path, value, expected_type, expected):
    append_rows(data, pa.table({"x": [1, 2], "_key": [value, None]}), partition_by=["_key"])
    files = sorted(list_live_files(data), key=lambda file: data.read_values(file, "x"))
    schemas = data.scanner.scan_dataset(DATASET).schemas
    column_type = decode_schema(schemas[files[0].schema_index])["_key"].type
    assert format_type(column_type) == expected_type
    columns = [next(data.iterate_batches(file, ["_key"])).columns["_key"] for file in files]
    assert [expand_column(convert_to_type(x, column_type)) for x in columns] == [[expected], [None]]
    (piece,) = split_block(data.directory / files[0].path, 1, tmp_path / "pieces")
    assert piece.block_id == files[0].block_id

    DeltaTable(data.directory).delete()
    removed = Scanner(data.directory.parent, tmp_path / "empty-state").scan_dataset(DATASET).files
    assert {x.is_live for x in removed} == {False}
    block_ids = {x.block_id for x in removed if not x.path.startswith(UNCONVERTED_PREFIX)}
    assert block_ids == {x.block_id for x in files}


@pytest.mark.parametrize("path", ["Xy/a", "key=other/a", "_hidden/a"])
def test_partition_values_are_those_of_the_log(data, path):
    append_rows(data, pa.table({"x": [1], "key": ["first"]}), partition_by=["key"])
    size = data.write_file(path, ROWS).stat().st_size
    data.scan_files()
    append_actions(data, create_add_action(path, size, partitionValues={"key": "second"}))
    assert read_live_values(data, "key") == ["first", "second", "second", "second"]


def test_removed_file_keeps_values_that_its_path_lacks(data):
    append_rows(data, pa.table({"x": [1], "key": ["first"]}), partition_by=["key"])
    file = data.write_file("Xy/a", ROWS)
    action = create_add_action("Xy/a", file.stat().st_size, partitionValues={"key": "second"})
    append_actions(data, action)
    entry = data.scan_files()["Xy/a"]
    DeltaTable(data.directory).delete()
    file.touch()
    restarted = DataDirectory(data.root)
    assert restarted.scan_files()["Xy/a"].is_live is False
    assert restarted.read_values(entry, "key") == ["second"] * 3


def test_unchanged_table_is_neither_loaded_nor_hashed(data, inspected_paths, monkeypatch):
    monkeypatch.setattr(delta_log, "is_timestamp_recent", lambda status: False)
    append_rows(data)
    inventory = data.scanner.scan_dataset(DATASET)
    with monkeypatch.context() as patch:
        patch.setattr(deltalake, "DeltaTable", None)
        assert data.scanner.scan_dataset(DATASET) is inventory
    append_rows(data, pa.table({"x": [4]}))
    assert inventory.files[0] in list_live_files(data)
    assert DataDirectory(data.root).scan_files() == data.scan_files()
    assert len(inspected_paths) == 2


def test_checkpoint_replaces_the_expired_log(data):
    for value in range(4):
        append_rows(data, pa.table({"x": [value]}))
    table = DeltaTable(data.directory)
    table.delete("x = 1")
    table.create_checkpoint()
    for path in sorted((data.directory / "_delta_log").glob("*.json"))[:-1]:
        path.unlink()
    assert read_live_values(data) == [0, 2, 3]
    assert len(data.scan_files()) == 4


def test_incomplete_copy_is_a_problem_until_it_is_complete(data, tmp_path):
    for value in range(3):
        append_rows(data, pa.table({"x": [value]}))
    path = list_live_files(data)[0].path
    shutil.copytree(data.directory, tmp_path / "source")
    for damage, problem_path, message in [
        ((data.directory / path).unlink, path, "does not exist"),
        (lambda: (data.directory / path).write_bytes(b"PAR1"), path, "truncated"),
        (lambda: data.write_file(path, {"x": range(100)}), path, "but the Delta log lists"),
        ((data.directory / f"_delta_log/{1:020}.json").unlink, ".", "log cannot be read"),
        (lambda: append_actions(data, {"add": 1}), ".", "log cannot be read"),
    ]:
        damage()
        assert list(data.scan_problems()) == [problem_path]
        assert message in data.scan_problems()[problem_path]
        assert not data.scan_files().get(path) or not list_live_files(data)
        shutil.rmtree(data.directory)
        shutil.copytree(tmp_path / "source", data.directory)
        assert (data.scan_problems(), read_live_values(data)) == ({}, [0, 1, 2])


@pytest.mark.parametrize(
    ("actions", "name"),
    [
        ([create_protocol_action("futureFeature")], "futureFeature"),
        ([create_protocol_action("catalogManaged")], "catalogManaged"),
        *[
            ([create_add_action(path, 1)], "shallow clone")
            for path in ("file:///source/a", "/source/a", "../a", "b/%2E%2E/%2E%2E/a")
        ],
    ],
)
def test_unsupported_feature_is_refused_by_name(data, actions, name):
    append_rows(data)
    (earlier,) = list_live_files(data)
    append_actions(data, *actions)
    assert name in data.scan_problems()["."]
    assert list_live_files(data) == []
    assert data.read_values(earlier, "x") == [1, 2, 3]


@pytest.mark.parametrize("feature", ["deletionVectors", "columnMapping", "typeWidening"])
def test_feature_that_changes_no_row_is_read(data, feature):
    append_rows(data)
    append_actions(data, create_protocol_action(feature))
    assert (data.scan_problems(), read_live_values(data)) == ({}, [1, 2, 3])


def test_dataset_can_be_a_link_to_a_table(data, tmp_path):
    write_deltalake(tmp_path / "table", ROWS)
    data.directory.rmdir()
    data.directory.symlink_to((tmp_path / "table").rename(tmp_path / "a %41#é"))
    assert read_live_values(data) == [1, 2, 3]


def test_missing_package_is_a_problem_that_names_the_extra(data, monkeypatch):
    append_rows(data)
    monkeypatch.setitem(sys.modules, "deltalake", None)
    assert "fewround[delta]" in data.scan_problems()["."]
    assert list_live_files(data) == []


def test_scan_of_plain_files_does_not_import_deltalake(data):
    data.write_file("a", ROWS)
    code = (
        "import sys, pathlib, fewround.blocks.scanning.scanner as scanner\n"
        "assert scanner.scan_directory(pathlib.Path(sys.argv[1])).files\n"
        "assert 'deltalake' not in sys.modules"
    )
    assert subprocess.run([sys.executable, "-c", code, data.directory]).returncode == 0
