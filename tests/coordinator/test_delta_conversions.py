"""Commits of directories that become Delta tables: by conversion, or from an empty table."""

import os
import shutil
import time

import pyarrow as pa
import pytest
from deltalake import DeltaTable, Field, Schema, convert_to_deltalake

from fewround.storage.scanner import Scanner, scan_directory
from fewround.storage.split import split_block
from tests.coordinator.test_scanned_commits import Workers, expire_versions, vacuum_table
from tests.support.blocks import DATASET, DataDirectory
from tests.support.cluster import wait_until


def list_hashes(workers):
    return {file.path: file.block_id for file in scan_directory(workers.data["a"].directory).files}


def convert_directory(workers, partition_type, name="a"):
    schema = Schema([Field("month", partition_type)])
    convert_to_deltalake(
        workers.data[name].directory, partition_by=schema, partition_strategy="hive"
    )


def wait_for_later_log_time(dataset):
    commit_time = dataset.open_repository().datasets["claims"].get_commit_time("a")
    wait_until(lambda: time.time() > commit_time + 0.001)  # a log's times are in milliseconds


def convert_months(workers, months, partition_type, **options):
    """Return the hashes that were committed before the conversion."""
    for month in months:
        workers.data["a"].write_file(f"month={month}/part.parquet", {"x": [int(month)]})
    assert workers.commit_files(**options) == len(months)
    hashes = list_hashes(workers)
    convert_directory(workers, partition_type)
    return hashes


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
def test_integer_partition_does_not_relabel_padded_text(dataset, tmp_path, column_types):
    workers = Workers(dataset, tmp_path / "workers")
    convert_months(workers, ["01", "12"], "long", column_types=column_types)
    assert workers.commit_files(files=list_hashes(workers)) == {"column_type"}
    assert workers.commit_files(files=list_hashes(workers), column_types={"month": "number"}) == 2
    workers.write_month(2)
    assert workers.commit_files() == 3


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
@pytest.mark.parametrize(("first_month", "partition_type"), [("01", "string"), ("1", "long")])
def test_conversion_that_keeps_the_labels_commits(
    dataset, tmp_path, first_month, partition_type, column_types
):
    workers = Workers(dataset, tmp_path / "workers")
    convert_months(workers, [first_month, "12"], partition_type, column_types=column_types)
    workers.write_month("02" if partition_type == "string" else 2)
    assert workers.commit_files() == 3


@pytest.mark.parametrize("is_vacuumed", [False, True])
@pytest.mark.parametrize("holders", ["ab", "b", ""])
def test_replica_without_the_log_keeps_no_deleted_file(dataset, tmp_path, holders, is_vacuumed):
    workers = Workers(dataset, tmp_path / "workers")
    for month in (1, 2):
        workers.data["a"].write_file(f"month={month}/part.parquet", {"x": [month]})
    workers.copy_directory("a", "b")
    assert not holders or workers.commit_files(holders) == 2
    convert_directory(workers, "long")
    assert workers.commit_files("ab", dry_run=True) == 2
    workers.open_table().delete("month = 1")
    if is_vacuumed:
        workers.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
    workers.write_month(3, 3)
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    assert workers.commit_files("ab", expect_rows=2, remove=("month=1/*",), dry_run=True) == (
        2 if holders else {"mixed_table_versions", "unexpected_row_count"}
    )
    assert workers.commit_files("ab", expect_rows=3) == 3
    workers.write_month(4, 4)
    assert workers.commit_files("ab") == 4


def test_conversion_to_an_integer_partition_keeps_earlier_blocks(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    hashes = convert_months(workers, ["01", "12"], "long")
    assert set(hashes.values()) <= {file.block_id for file in workers.scan_workers("a")["a"].files}
    assert [file.path for file in scan_directory(workers.data["a"].directory).files] == list(hashes)
    scanner = Scanner(workers.data["a"].directory.parent, tmp_path / "state")
    scanner.scan_dataset(DATASET)
    (file,) = scanner.find_files(DATASET, hashes["month=01/part.parquet"])
    assert file.partitions == (("month", "01"),)
    workers.open_table().delete("month = 1")
    assert workers.has_uncommitted_changes()


def test_conversion_of_overlapping_directories_commits(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    for name, index in [("a", 1), ("a", 2), ("b", 2), ("b", 3)]:
        workers.data[name].write_file(f"part-{index}.parquet", {"x": [index]})
    assert workers.commit_files("ab") == 3
    for name in "ab":
        convert_to_deltalake(workers.data[name].directory)
    assert workers.commit_files("ab") == 3


@pytest.mark.parametrize("operation", ["convert", "delete"])
@pytest.mark.parametrize(("primary", "replica"), [("a", "b"), ("b", "a")])
def test_either_of_two_equal_copies_may_advance(dataset, tmp_path, operation, primary, replica):
    workers = Workers(dataset, tmp_path / "workers")
    for month in (1, 2, 3):
        workers.data["a"].write_file(f"month={month}/part.parquet", {"x": [month]})
    if operation == "delete":
        convert_directory(workers, "long")
        workers.write_month(9)
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == (4 if operation == "delete" else 3)
    for name in "ab":
        if operation == "delete":
            workers.open_table(name).delete("month = 9")
        else:
            convert_directory(workers, "long", name)
    assert workers.commit_files("ab", expect_rows=3) == 3
    assert not workers.has_uncommitted_changes("ab")
    workers.open_table(primary).delete("month = 1")
    workers.write_month(4, 4, name=primary)
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    workers.copy_directory(primary, replica)
    assert workers.has_uncommitted_changes("ab")
    assert workers.commit_files("ab", expect_rows=3) == 3
    assert not workers.has_uncommitted_changes("ab")


FAILED_PRIMARY = pytest.mark.xfail(strict=True, reason="a failed primary's first load has that log")


@pytest.mark.parametrize("is_recreated", [pytest.param(False, marks=FAILED_PRIMARY), True])
def test_empty_shard_keeps_its_own_version(dataset, tmp_path, is_recreated):
    workers = Workers(dataset, tmp_path / "workers")
    workers.data["c"] = DataDirectory(tmp_path / "c")
    schema = pa.schema({"x": pa.int64(), "month": pa.int64()})
    DeltaTable.create(workers.data["a"].directory, schema, partition_by=["month"])
    workers.copy_directory("a", "b")
    workers.write_month(3, name="c")
    assert workers.commit_files("abc") == 1
    if is_recreated:
        shutil.rmtree(workers.data["a"].directory)
    workers.write_month(1)
    assert workers.commit_files("abc" if is_recreated else "ac", expect_rows=2) == 2
    workers.write_month(2, name="b")
    assert workers.commit_files("abc") == 3


@pytest.mark.parametrize("is_expired", [False, True])
def test_new_shard_with_a_replaced_id_needs_its_origin_or_reinstate(dataset, tmp_path, is_expired):
    workers = Workers(dataset, tmp_path / "workers")
    schema = pa.schema({"x": pa.int64(), "month": pa.int64()})
    DeltaTable.create(workers.data["a"].directory, schema, partition_by=["month"])
    workers.copy_directory("a", "b")
    workers.write_month(1)
    assert workers.commit_files() == 1
    shutil.rmtree(workers.data["a"].directory)
    workers.write_month(2)
    assert workers.commit_files(expect_rows=1) == 1
    workers.write_month(3, name="b")
    if is_expired:
        workers.open_table("b").create_checkpoint()
        (workers.data["b"].directory / f"_delta_log/{0:020}.json").unlink()
    assert workers.commit_files("ab") == {
        "outdated_table" if is_expired else "mixed_table_versions"
    }
    assert workers.commit_files("ab", expect_rows=2) == ({"outdated_table"} if is_expired else 2)
    assert workers.commit_files("ab", expect_rows=2, reinstate=("*",)) == 2
    workers.write_month(4, name="b")
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (3, False)


def copy_empty_table(dataset, tmp_path, is_emptied=False):
    """Return workers `a` and `b` with copies of one table without rows."""
    workers = Workers(dataset, tmp_path / "workers")
    schema = pa.schema({"x": pa.int64(), "month": pa.int64()})
    DeltaTable.create(workers.data["a"].directory, schema, partition_by=["month"])
    if is_emptied:
        workers.write_month(0)
        workers.open_table().delete()
    workers.copy_directory("a", "b")
    return workers


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("first_names", ["ab", "a", ""])
def test_second_first_load_is_refused_until_the_copy_is_finished(
    dataset, tmp_path, first_names, is_emptied
):
    workers = copy_empty_table(dataset, tmp_path, is_emptied)
    workers.write_month(1)
    assert not first_names or workers.commit_files(first_names) == 1
    workers.write_month(1, 5, name="b")
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    if first_names:
        files = {x.path: x.block_id for x in scan_directory(workers.data["b"].directory).files}
        for names in ("ab", "b"):
            codes = workers.commit_files(names, files=files, incremental=True)
            assert codes & {"mixed_table_versions", "outdated_table"}
    assert workers.commit_files("ab", files=list_hashes(workers)) == 1
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    workers.copy_directory("a", "b")
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (1, False)


def test_first_load_of_a_shard_commits_with_a_key(dataset, tmp_path):
    workers = copy_empty_table(dataset, tmp_path)
    dataset.create(1, key_columns=("x",))
    for month, name in enumerate("ab", 1):
        workers.write_month(month, month, name=name)
        assert workers.commit_files("ab") == month


@pytest.mark.parametrize("event", ["upgrade", "delete"])
def test_committed_shard_needs_no_second_confirmation(dataset, tmp_path, monkeypatch, event):
    workers = copy_empty_table(dataset, tmp_path)
    for month, name in enumerate("ab", 1):
        workers.write_month(month, name=name)
    with monkeypatch.context() as patch:
        if event == "upgrade":  # release 0.4.0 saved no versions
            patch.setattr("fewround.coordinator.datasets.compute_table_versions", lambda _: {})
        assert workers.commit_files("ab", expect_rows=2) == 2
    if event == "delete":
        workers.open_table("b").delete()
        assert workers.commit_files("ab", expect_rows=1) == 1
    workers.write_month(3, name="b")
    assert workers.commit_files("ab") == (3 if event == "upgrade" else 2)


@pytest.mark.parametrize("modified_ns", [10**18, 10**18 + 1000], ids=["equal", "truncated"])
def test_respelled_partition_is_no_other_version_of_its_file(dataset, tmp_path, modified_ns):
    workers = Workers(dataset, tmp_path / "workers")
    path = workers.data["a"].write_file("month=1.50/part.parquet", {"x": [1]})
    os.utime(path, ns=(modified_ns, modified_ns))
    assert workers.commit_files() == 1
    wait_for_later_log_time(dataset)
    convert_directory(workers, "double")
    assert (workers.commit_files(), workers.has_uncommitted_changes()) == (1, False)


@pytest.mark.parametrize("has_local_paths", [False, True])
@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_file_committed_without_a_log_leaves_with_its_delete(
    dataset, tmp_path, is_vacuumed, has_local_paths
):
    workers = Workers(dataset, tmp_path / "workers")
    dataset.create(1, worker_local_paths=has_local_paths)
    workers.data["source"] = DataDirectory(tmp_path / "source")
    for month, name in enumerate("ab", 1):
        workers.write_month(month, month, name="source")
        workers.copy_directory("source", name)
    shutil.rmtree(workers.data["b"].directory / "_delta_log")
    assert workers.commit_files("ab", expect_rows=2) == 2
    workers.copy_directory("source", "a")
    workers.open_table().update({"x": "5"}, predicate="month = 2")
    if is_vacuumed:
        vacuum_table(workers)
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab", expect_rows=2) == 2


@pytest.mark.parametrize("converted", ["a", "ab"])
def test_removed_local_path_is_unrelated_to_another_workers_file(dataset, tmp_path, converted):
    workers = Workers(dataset, tmp_path / "workers")
    dataset.create(1, worker_local_paths=True)
    for value, name in enumerate("ab"):
        workers.data[name].write_file("month=1/part.parquet", {"x": [value]})
    for name in converted:
        convert_directory(workers, "long", name)
    workers.open_table().update({"x": "5"})
    if converted == "a":
        assert workers.commit_files("ab") == {"mixed_table_versions"}
        assert workers.commit_files("ab", expect_rows=2) == 2
    assert workers.commit_files("ab") == 2
    vacuum_table(workers)
    workers.write_month(2, 2)
    assert workers.commit_files("ab") == 3


@pytest.mark.parametrize("operation", ["update", "rebuild"])
def test_overlapping_table_keeps_no_file_that_another_has_replaced(dataset, tmp_path, operation):
    workers = Workers(dataset, tmp_path / "workers")
    for name, month in [("a", 1), ("a", 2), ("b", 2), ("b", 3)]:
        workers.data[name].write_file(f"month={month}/part.parquet", {"x": [month]})
    for name in "ab":
        convert_directory(workers, "long", name)
    assert workers.commit_files("ab") == 3
    workers.open_table().update({"x": "5"}, predicate="month = 2")
    if operation == "rebuild":
        vacuum_table(workers)
        shutil.rmtree(workers.data["a"].directory / "_delta_log")
        convert_directory(workers, "long")
    assert workers.commit_files("ab") == {"incomplete_rewrite", "mixed_table_versions"}
    workers.open_table("b").delete("month = 2")
    assert workers.commit_files("ab", expect_rows=3) == 3


def convert_equal_copies(workers, order):
    for name in order:
        for month in (1, 2):
            workers.data[name].write_file(f"month={month}/part.parquet", {"x": [month]})
        convert_directory(workers, "long", name)
    assert workers.commit_files("ab") == 2


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_pending_delete_of_a_separately_converted_copy_refuses_fits(dataset, tmp_path, order):
    workers = Workers(dataset, tmp_path / "workers")
    convert_equal_copies(workers, order)
    workers.open_table().delete("month = 1")
    vacuum_table(workers)
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (2, True)
    workers.write_month(3, 3, name="b")
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab", expect_rows=1) == 1


@pytest.mark.parametrize("names", ["ab", "a"])
@pytest.mark.parametrize("operation", ["append", "delete", "rebuild"])
def test_lagging_converted_copy_refuses_fits_only_if_it_changes(
    dataset, tmp_path, names, operation
):
    workers = Workers(dataset, tmp_path / "workers")
    convert_equal_copies(workers, "ab")
    for month in (3, 4):
        workers.write_month(month, month)
        assert workers.commit_files(names, expect_rows=month) == month
        assert not workers.has_uncommitted_changes("ab")
    if operation == "append":
        workers.write_month(3, 5, name="b")
        assert workers.commit_files("ab") == {"outdated_table"}
    elif operation == "delete":
        workers.open_table("b").delete("month = 1")
        workers.open_table("b").vacuum(0, dry_run=False, enforce_retention_duration=False)
    else:
        shutil.rmtree(workers.data["b"].directory / "_delta_log")
        convert_directory(workers, "long", "b")
    for _ in range(2):
        assert workers.has_uncommitted_changes("ab")
        workers.commit_files("ab")


def test_conversion_to_double_does_not_relabel_text(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    convert_months(workers, ["1"], "double", column_types={"month": "text"})
    assert workers.commit_files() != 1
    assert workers.commit_files(column_types={"month": "number"}) == 1


@pytest.mark.parametrize("path", ["part.parquet", "renamed.parquet"])
@pytest.mark.parametrize(
    ("month", "partition_type", "column_types", "remedy"),
    [
        ("20240103", "float", {}, "reinstate"),
        ("20240103", "float", {}, "files"),
        ("1", "double", {"month": "text"}, "column_types"),
        ("20240103", "double", {}, None),
        ("1.50", "double", {}, None),
    ],
)
def test_conversion_of_a_later_copy_needs_a_confirmation_only_if_values_change(
    dataset, tmp_path, path, month, partition_type, column_types, remedy
):
    workers = Workers(dataset, tmp_path / "workers")
    original = workers.data["a"].write_file(f"month={month}/part.parquet", {"x": [1]})
    os.utime(original, (10**9, 10**9))
    assert workers.commit_files(column_types=column_types) == 1
    original.rename(original.with_name(path)).touch()
    convert_directory(workers, partition_type)
    options = {"expect_rows": 1}
    if remedy:
        assert workers.commit_files(**options) == {"changed_table_files"}
        options[remedy] = {
            "reinstate": ("*",),
            "files": list_hashes(workers),
            "column_types": {"month": "number"},
        }[remedy]
    assert workers.commit_files(**options) == 1
    workers.write_month(2.5, 2)
    assert (workers.commit_files(), workers.has_uncommitted_changes()) == (2, False)


@pytest.mark.parametrize(
    "is_expired",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="no common change is left")),
    ],
)
def test_vacuum_of_a_replica_does_not_outdate_its_primary(dataset, tmp_path, is_expired):
    workers = Workers(dataset, tmp_path / "workers")
    for month in (1, 2):
        workers.write_month(month, mode="overwrite")
    if is_expired:
        workers.open_table().alter.set_table_description("claims")
        expire_versions(workers)
    workers.copy_directory("a", "b")
    workers.open_table("b").vacuum(0, dry_run=False, enforce_retention_duration=False)
    assert workers.commit_files("ab") == 1
    workers.write_month(3)
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == 2


def test_copy_without_a_log_adds_no_file_of_a_replaced_table(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    workers.write_month(1)
    workers.copy_directory("a", "b")
    shutil.rmtree(workers.data["b"].directory / "_delta_log")
    shutil.rmtree(workers.data["a"].directory)
    workers.write_month(1, 5)
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == 1


def test_committed_copy_without_a_log_adds_no_file_that_the_log_has_forgotten(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    for month in (1, 2):
        workers.write_month(month, month)
        workers.copy_directory("a", "b")
        shutil.rmtree(workers.data["b"].directory / "_delta_log")
        assert month == 2 or workers.commit_files("ab") == 1
    retention = {"delta.deletedFileRetentionDuration": "interval 0 seconds"}
    workers.open_table().update({"x": "5"}, predicate="month = 2")
    vacuum_table(workers)
    workers.open_table().alter.set_table_properties(retention)
    expire_versions(workers)
    assert not workers.scan_workers("a")["a"].removed_path_hashes
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    workers.copy_directory("a", "b")
    shutil.rmtree(workers.data["b"].directory / "_delta_log")
    assert workers.commit_files("ab") == 2


@pytest.mark.parametrize("is_committed_first", [False, True])
def test_plain_shard_beside_a_table_needs_at_most_one_stated_result(
    dataset, tmp_path, is_committed_first
):
    workers = Workers(dataset, tmp_path / "workers")
    workers.data["c"] = DataDirectory(tmp_path / "c")
    workers.data["b"].write_file("month=2/part.parquet", {"x": [2]})
    assert not is_committed_first or workers.commit_files("b") == 1
    workers.write_month(1)
    assert workers.commit_files("ab", expect_rows=None if is_committed_first else 2) == 2
    workers.data["b"].write_file("month=2/part.parquet", {"x": [3, 4]})
    assert workers.commit_files("ab") == 3
    workers.data["b"].write_file("month=3/part.parquet", {"x": [5]})
    shutil.copytree(
        workers.data["b"].directory / "month=3", workers.data["c"].directory / "month=3"
    )
    assert (workers.commit_files("abc"), workers.has_uncommitted_changes("abc")) == (4, False)


def test_first_append_of_a_shard_that_was_silent_commits_with_reinstate(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    workers.data["c"] = DataDirectory(tmp_path / "c")
    schema = pa.schema({"x": pa.int64(), "month": pa.int64()})
    DeltaTable.create(workers.data["a"].directory, schema, partition_by=["month"])
    workers.copy_directory("a", "b")
    workers.write_month(3, name="c")
    assert workers.commit_files("abc") == 1
    workers.write_month(1)
    assert workers.commit_files("ac", expect_rows=2) == 2
    workers.write_month(2, name="b")
    assert workers.commit_files("abc") == {"outdated_table"}
    assert workers.commit_files("abc", expect_rows=3, reinstate=("*",)) == 3
    workers.write_month(4, name="b")
    assert workers.commit_files("abc") == 4


SILENT_MEMBER = pytest.mark.xfail(strict=True, reason="its new rows could offset the old copy's")


@pytest.mark.parametrize("names", ["abcd", pytest.param("abc", marks=SILENT_MEMBER)])
def test_row_count_confirms_a_new_table_while_an_unrelated_replica_is_silent(
    dataset, tmp_path, names
):
    workers = Workers(dataset, tmp_path / "workers")
    workers.data |= {name: DataDirectory(tmp_path / name) for name in "cd"}
    for month, (primary, replica) in enumerate(("ab", "cd")):
        workers.write_month(month, name=primary)
        workers.copy_directory(primary, replica)
    assert workers.commit_files("abcd") == 2
    shutil.rmtree(workers.data["b"].directory)
    workers.write_month(2, name="b")
    assert workers.commit_files(names, expect_rows=3) == 3


MIDNIGHT = "2024-01-01 00%3A00%3A00"
LOCAL_TIMESTAMP = "timestamp:America/New_York"


def commit_partition(workers, month, column_type=None):
    """Commit two files whose modification times are whole seconds, and return their paths."""
    paths = [workers.data["a"].write_file(f"month={month}/{x}.parquet", {"x": [x]}) for x in (1, 2)]
    for path in paths:
        os.utime(path, (10**9, 10**9))
    assert workers.commit_files(column_types={"month": column_type} if column_type else {}) == 2
    wait_for_later_log_time(workers.dataset)
    return paths


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize(
    ("month", "column_type", "partition_type", "is_lossless"),
    [
        ("True", None, "boolean", False),  # inferred as text
        ("True", "boolean", "boolean", True),
        ("True", "text", "boolean", False),
        (MIDNIGHT, None, "timestamp", True),
        (MIDNIGHT, "timestamp", "timestamp", True),
        (MIDNIGHT, "timestamp:UTC", "timestamp", True),
        (MIDNIGHT, "text", "timestamp", False),
        (MIDNIGHT, LOCAL_TIMESTAMP, "timestamp", False),
        (MIDNIGHT + "%2B01%3A00", LOCAL_TIMESTAMP, "timestamp", True),
    ],
)
def test_conversion_of_booleans_and_times_commits_only_if_it_is_lossless(
    dataset, tmp_path, month, column_type, partition_type, is_lossless, is_copied
):
    workers = Workers(dataset, tmp_path / "workers")
    for path in commit_partition(workers, month, column_type):
        if is_copied:
            path.touch()
    convert_directory(workers, partition_type)
    if month == MIDNIGHT:
        assert workers.commit_files(column_types={"month": LOCAL_TIMESTAMP}) != 2
    assert (workers.commit_files(expect_rows=2) == 2) == is_lossless


LOSSY_CONVERSIONS = [("20240103", None, "float"), (MIDNIGHT, LOCAL_TIMESTAMP, "timestamp")]


@pytest.mark.parametrize(("month", "column_type", "partition_type"), LOSSY_CONVERSIONS)
@pytest.mark.parametrize("is_damaged", [False, True])
def test_reinstate_accepts_a_conversion_with_equal_times_and_bytes(
    dataset, tmp_path, month, column_type, partition_type, is_damaged
):
    workers = Workers(dataset, tmp_path / "workers")
    commit_partition(workers, month, column_type)
    if is_damaged:
        path = workers.data["a"].write_file(f"month={month}/1.parquet", {"x": [7]})
        os.utime(path, (10**9, 10**9))
    convert_directory(workers, partition_type)
    assert "changed_table_files" in workers.commit_files(reinstate=("*/1.parquet",))
    expected = {"changed_table_files", "damaged_files"} if is_damaged else 2
    assert workers.commit_files(reinstate=("*",)) == expected


VACUUMED = pytest.mark.xfail(strict=True, reason="no file has the values before the conversion")


@pytest.mark.parametrize(
    ("month", "column_type", "partition_type", "is_vacuumed"),
    [
        *((*conversion, False) for conversion in LOSSY_CONVERSIONS),
        ("1", "text", "double", False),
        pytest.param(*LOSSY_CONVERSIONS[0], True, marks=VACUUMED),
    ],
)
def test_compaction_does_not_hide_a_lossy_conversion(
    dataset, tmp_path, month, column_type, partition_type, is_vacuumed
):
    workers = Workers(dataset, tmp_path / "workers")
    commit_partition(workers, month, column_type)
    convert_directory(workers, partition_type)
    workers.open_table().optimize.compact()
    if is_vacuumed:
        vacuum_table(workers)
    assert workers.commit_files(expect_rows=2) == {"changed_table_files"}
    assert workers.commit_files(files=list_hashes(workers), expect_rows=2, dry_run=True) == 2
    assert workers.commit_files(expect_rows=2, reinstate=("*",)) == 2
    assert (workers.commit_files(), workers.has_uncommitted_changes()) == (2, False)


@pytest.mark.parametrize(("month", "partition_type"), [("1.50", "double"), (MIDNIGHT, "timestamp")])
def test_compaction_commits_after_a_lossless_conversion(dataset, tmp_path, month, partition_type):
    workers = Workers(dataset, tmp_path / "workers")
    commit_partition(workers, month)
    convert_directory(workers, partition_type)
    workers.open_table().optimize.compact()
    assert workers.commit_files(expect_rows=2) == 2


@pytest.mark.parametrize(
    ("partition_type", "expected"), [("float", {"changed_table_files"}), ("long", 2)]
)
def test_second_conversion_keeps_partition_values(dataset, tmp_path, partition_type, expected):
    workers = Workers(dataset, tmp_path / "workers")
    path = workers.data["a"].write_file("month=20240103/part.parquet", {"x": [1, 2]})
    os.utime(path, (10**9, 10**9))
    convert_directory(workers, "double")
    assert workers.commit_files() == 2
    shutil.rmtree(workers.data["a"].directory / "_delta_log")
    path.touch()
    convert_directory(workers, partition_type)
    assert workers.commit_files(expect_rows=2) == expected
    assert workers.commit_files(expect_rows=2, reinstate=("*",)) == 2


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_pieces_add_no_file_of_a_replaced_table(dataset, tmp_path, is_rebuilt):
    workers = Workers(dataset, tmp_path / "workers")
    workers.write_month(1)
    split_block(next(workers.data["a"].directory.glob("month=1/*")), 1, workers.data["b"].directory)
    if is_rebuilt:
        shutil.rmtree(workers.data["a"].directory)
        workers.write_month(1, 5)
    assert workers.commit_files("ab") == ({"mixed_table_versions"} if is_rebuilt else 1)
    assert workers.commit_files("ab", expect_rows=1 + is_rebuilt) == 1 + is_rebuilt
    workers.write_month(2, 2)
    assert workers.commit_files("ab") == 2 + is_rebuilt


@pytest.mark.xfail(strict=True, reason="a new shard's first load leaves the same disks")
def test_retried_first_load_counts_once_on_a_separately_created_table(dataset, tmp_path):
    workers = copy_empty_table(dataset, tmp_path)
    shutil.rmtree(workers.data["b"].directory)
    schema = workers.open_table().schema()
    DeltaTable.create(workers.data["b"].directory, schema, partition_by=["month"])
    workers.write_month(1)
    assert workers.commit_files("ab", expect_rows=1) == 1
    workers.write_month(1, 5, name="b")
    assert workers.commit_files("ab") != 2


@pytest.mark.xfail(strict=True, reason="a plain shard's new file leaves the same disks")
def test_copy_without_a_log_on_a_plain_shard_adds_no_file_of_a_replaced_table(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    workers.data["b"].write_file("month=2/part.parquet", {"x": [2]})
    assert workers.commit_files("ab") == 1
    workers.write_month(1)
    shutil.move(workers.data["a"].directory / "month=1", workers.data["b"].directory)
    shutil.rmtree(workers.data["a"].directory)
    workers.write_month(1, 5)
    assert workers.commit_files("ab") != 3


@pytest.mark.xfail(strict=True, reason="no commit has saved the lagging worker's own table")
@pytest.mark.parametrize("is_replacement", [False, True])
def test_lagging_converted_copy_without_a_saved_version_allows_fits(
    dataset, tmp_path, is_replacement
):
    workers = Workers(dataset, tmp_path / "workers")
    workers.data["c"] = DataDirectory(tmp_path / "c")
    workers.data["a"].write_file("month=1/part.parquet", {"x": [1]})
    workers.copy_directory("a", "b")
    assert workers.commit_files("abc") == 1
    for name in "ab":
        convert_directory(workers, "long", name)
    assert not is_replacement or workers.commit_files("abc") == 1
    workers.write_month(2, 2)
    assert workers.commit_files("abc", expect_rows=2) == 2
    if is_replacement:
        workers.copy_directory("b", "c")
    assert workers.commit_files("abc", expect_rows=2) == 2
    assert not workers.has_uncommitted_changes("abc")


@pytest.mark.parametrize("column_type", [None, "text"])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_integer_partition_does_not_relabel_text_that_is_all_padded(
    dataset, tmp_path, column_type, is_compacted
):
    workers = Workers(dataset, tmp_path / "workers")
    commit_partition(workers, "01", column_type)
    convert_directory(workers, "long")
    if is_compacted:
        workers.open_table().optimize.compact()
    for files in (None, list_hashes(workers)):
        assert workers.commit_files(files=files, expect_rows=2) == {"column_type"}
    assert workers.commit_files(expect_rows=2, column_types={"month": "number"}) == 2
    workers.write_month(2)
    assert workers.commit_files() == 3


@pytest.mark.parametrize("is_plain", [False, True])
@pytest.mark.parametrize("is_listed", [True, pytest.param(False, marks=SILENT_MEMBER)])
def test_first_load_of_a_shard_commits_beside_a_silent_member(
    dataset, tmp_path, is_plain, is_listed
):
    workers = copy_empty_table(dataset, tmp_path)
    workers.data["c"] = DataDirectory(tmp_path / "c")
    if is_plain:
        shutil.rmtree(workers.data["b"].directory / "_delta_log")
    workers.write_month(1)
    workers.copy_directory("a", "c")
    assert workers.commit_files("abc", expect_rows=1) == 1
    if is_plain:
        workers.data["b"].write_file("month=2/part.parquet", {"x": [2]})
    else:
        workers.write_month(2, 2, name="b")
    inventories = workers.scan_workers("ab").values()
    files = {x.path: x.block_id for inventory in inventories for x in inventory.files}
    assert workers.commit_files("ab", expect_rows=2, files=files if is_listed else None) == 2
