import os
import re
import shutil
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pytest
import xxhash

from fewround.blocks import records
from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.scanning import scan_records
from fewround.blocks.scanning.scanner import scan_directory
from fewround.protocol.datasets import Inventory
from tests.support.blocks import DATASET, DataDirectory, expand_column

ROWS = {"x": [1, 2, 3]}


def test_identity_is_the_hash_of_the_bytes_and_the_partition_values(data):
    file = data.write_file("plain.bin", ROWS)
    for path in ("copy/b", "r=A/y=1/c", "y=1/batch/r=%41/d", "r=B/y=1/c"):
        data.write_file(path, ROWS)
    ids = {path: entry.block_id for path, entry in data.scan_files().items()}
    assert list(ids) == sorted(ids)
    assert ids["plain.bin"] == ids["copy/b"] == xxhash.xxh3_128_hexdigest(file.read_bytes())
    assert ids["r=A/y=1/c"] == ids["y=1/batch/r=%41/d"]
    assert len(set(ids.values())) == 3


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        *[("7", 7), ("-7", -7), ("0", 0), ("a%2Fb%20%C3%A9+", "a/b é+")],
        *[(text, text) for text in ("01", "+1", "-0", "1.0", "", "a=b", "9" * 20, "٣")],
        ("__HIVE_DEFAULT_PARTITION__", None),
    ],
)
def test_partition_values(data, text, expected):
    data.write_file(f"the%20key={text}/a", ROWS)
    (entry,) = data.scan_files().values()
    (batch,) = data.iterate_batches(entry, ["the key"])
    assert list(batch.column_names) == ["x", "the key"]
    assert batch.columns["the key"].is_partition
    assert expand_column(batch.columns["the key"]) == [expected] * 3


def test_partition_column_that_is_also_stored_must_agree(data):
    data.write_file("month=01/a", {"month": [1, 1]})
    data.write_file("month=02/a", {"month": [2, 3]})
    files = data.scan_files()
    assert data.read_values(files["month=01/a"], "month") == [1, 1]
    with pytest.raises(BlockUnavailableError, match="differs from the partition value"):
        data.read_values(files["month=02/a"], "month")


def test_empty_file_is_a_block(data):
    data.write_file("empty", {"x": pa.array([], pa.int8())})
    assert {path: entry.row_count for path, entry in data.scan_files().items()} == {"empty": 0}


def test_temporary_files_of_writers_are_reported(data):
    temporary = [
        ".a.parquet",
        ".a.parquet.Xa81Zq",
        ".a.parquet.abcdef",
        ".a.parquet.tmp",
        ".part-0-1.inprogress.9f2c",
        ".spark-staging-9f2c/a",
        ".~tmp~/a",
        "month=1/_temporary/0/a",
    ]
    skipped = ["_SUCCESS", "._SUCCESS.crc", ".DS_Store", ".a.backup", "_a.parquet", "._a.parquet"]
    for path in (*temporary, *skipped, ".a.parquet.crc"):
        data.write_file(path, ROWS)
    reported = scan_directory(data.directory).temporary_paths
    assert reported == tuple(re.sub("(/0)?/a$", "", path) for path in temporary)


@pytest.mark.parametrize(
    "marker", ["_delta_log/0.json", "metadata/0.metadata.json", ".hoodie/a", "_spark_metadata/0"]
)
@pytest.mark.parametrize("target", ["", "data", "data/year=1", "data/year=1/a"])
def test_link_into_a_table_is_a_problem(data, tmp_path, marker, target):
    content = data.write_file("good", ROWS).read_bytes()
    for path in (tmp_path / "table" / marker, tmp_path / "table/data/year=1/a"):
        path.parent.mkdir(parents=True)
        path.write_bytes(content)
    (data.directory / "link").symlink_to(tmp_path / "table" / target)
    assert "Export the table's current rows" in data.scan_problems()["link"]
    assert list(data.scan_files()) == ["good"]


def test_everything_that_could_hide_rows_is_a_problem(data):
    content = data.write_file("good", ROWS).read_bytes()
    directory = data.directory
    (directory / "table.csv").write_text("x\n1\n")
    (directory / "zero").touch()
    (directory / "truncated").write_bytes(content[:-20])
    (directory / "footer").write_bytes(content[:-300] + b"\xff" * 292 + content[-8:])
    (directory / "footer_size").write_bytes(content[:-8] + b"\xff\xff\xff\xffPAR1")
    (directory / "broken").symlink_to("absent")
    (directory / "cycle").symlink_to(".")
    (directory / "loop").symlink_to("loop")
    os.mkfifo(directory / "fifo")
    for path in ("k=1/k=2/a", "k=%FF/a"):
        data.write_file(path, ROWS)
    (directory / os.fsdecode(b"latin\xe9")).write_bytes(content)
    expected = {
        "table.csv": "not an unencrypted Parquet file",
        "zero": "not an unencrypted Parquet file",
        "truncated": "truncated",
        "footer": "footer is invalid",
        "footer_size": "footer is invalid",
        "broken": "broken symbolic link",
        "cycle": "directory that contains it",
        "loop": "cannot be read",
        "fifo": "neither a regular file nor a directory",
        "k=1/k=2/a": "two values for partition column 'k'",
        "k=%FF/a": "utf-8",
        "latin\\xe9": "not UTF-8",
    }
    problems = data.scan_problems()
    assert problems.keys() == expected.keys()
    assert all(expected[path] in message for path, message in problems.items()), problems
    assert list(data.scan_files()) == ["good"]


@pytest.mark.parametrize(("function_name", "path"), [("listdir", "b"), ("open", "b/a")])
def test_unreadable_path_is_a_problem_until_it_is_readable(data, monkeypatch, function_name, path):
    data.write_file("b/a", ROWS)
    function = getattr(os, function_name)

    def deny_access(target, *arguments):  # file modes do not restrict root
        if Path(target) == data.directory / path:
            raise PermissionError(13, "Permission denied")
        return function(target, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, function_name, deny_access)
        assert "Permission denied" in data.scan_problems()[path]
    assert list(data.scan_files()) == ["b/a"]


@pytest.mark.parametrize(
    ("table", "marker", "name"),
    [
        ("nested", "_delta_log/0.json", "Delta"),
        *[(table, "metadata/v1.metadata.json", "Iceberg") for table in (".", "nested")],
        *[(table, ".hoodie/a", "Hudi") for table in (".", "nested")],
    ],
)
def test_table_formats_are_refused_by_name(data, table, marker, name):
    data.write_file(f"{table}/data/a.parquet", ROWS)
    data.write_file(f"{table}/{marker}", ROWS)
    assert name in data.scan_problems()[table]
    assert data.scan_files() == {}


def test_links_to_other_volumes_are_followed(data, tmp_path):
    data.write_file("../../volume/a", ROWS)
    (data.directory / "r=A").symlink_to(tmp_path / "volume")
    assert data.read_values(data.scan_files()["r=A/a"], "r") == ["A"] * 3


def test_dataset_names(data, tmp_path):
    (tmp_path / "data/.hidden").mkdir()
    (tmp_path / "data/claims.toml").touch()
    (tmp_path / "data/unmounted").symlink_to("absent")
    assert data.scanner.list_datasets() == [DATASET]
    assert data.scanner.scan_dataset("absent") == Inventory()
    assert "broken" in data.scanner.scan_dataset("unmounted").problems[0].message
    for name in ("..", "../state", "/etc", "", "claims/..", "claims\n"):
        with pytest.raises(ValueError, match="not a valid dataset name"):
            data.scanner.scan_dataset(name)


def test_only_changed_files_are_hashed_even_after_a_restart(data, inspected_paths):
    data.write_file("a", ROWS)
    data.write_file("b", {"x": [4]})
    first = data.scanner.scan_dataset(DATASET)
    assert data.scanner.scan_dataset(DATASET) is first
    assert DataDirectory(data.root).scanner.scan_dataset(DATASET) == first
    assert sorted(inspected_paths) == ["a", "b"]
    data.write_file("b", {"x": [4, 5]})
    assert data.scan_files()["b"].row_count == 2
    assert inspected_paths[2:] == ["b"]
    assert sorted(path.name for path in data.directory.rglob("*")) == ["a", "b"]


def test_saved_hashes_are_synced(data, monkeypatch):
    data.write_file("a", ROWS)
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    data.scan_files()
    saved = data.root / "state/hashes" / DATASET
    assert synced_inodes >= {saved.stat().st_ino, saved.parent.stat().st_ino}


def test_damaged_or_unwritable_state_is_bypassed(data, inspected_paths):
    data.write_file("a", ROWS)
    expected = data.scan_files()
    saved = data.root / "state/hashes" / DATASET
    saved.write_bytes(saved.read_bytes().replace(expected["a"].block_id.encode(), b"0" * 32))
    assert DataDirectory(data.root).scan_files() == expected
    shutil.rmtree(data.root / "state")
    (data.root / "state").touch()
    assert DataDirectory(data.root).scan_files() == expected
    assert inspected_paths == ["a"] * 3


def test_rewrite_that_keeps_size_and_modification_time_is_detected(data):
    file = data.write_file("a", {"x": [1.0]}, compression="none")
    status, before = file.stat(), data.scan_files()["a"]
    data.write_file("a", {"x": [2.0]}, compression="none")
    os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert file.stat().st_size == status.st_size
    assert data.scan_files()["a"].block_id != before.block_id


def test_file_hashed_within_the_timestamp_resolution_is_hashed_again(
    data, inspected_paths, monkeypatch
):
    changed_at = data.write_file("a", ROWS).stat().st_ctime_ns
    monkeypatch.setattr(scan_records, "is_timestamp_recent", records.is_timestamp_recent)
    for age_ns, expected_count in ((10**6, 1), (10**10, 2), (10**11, 2)):
        clock = SimpleNamespace(time_ns=lambda age_ns=age_ns: changed_at + age_ns)
        monkeypatch.setattr(records, "time", clock)
        data.scan_files()
        assert len(inspected_paths) == expected_count
