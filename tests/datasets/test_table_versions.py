"""Commits of one Delta table with replicas: one version of one log gives the snapshot."""

import json
import shutil
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from deltalake.transaction import AddAction

from fewround.blocks.split import split_block
from fewround.model.design.column_types import convert_to_type
from tests.support.blocks import expand_column
from tests.support.delta_logs import append_actions, create_protocol_action, get_log_path

CONFLICT, MISSING, UNFINISHED = {"table_conflict"}, {"missing_blocks"}, {"unfinished_delivery"}


def commit_version_2(workers, first_names="ab"):
    """Leave `b` at version 1, which no commit has seen."""
    workers.write_month(1)
    workers.copy_directory("a", "b")
    assert workers.commit_files(first_names) == [1]
    workers.write_month(2)
    workers.copy_directory("a", "b")
    workers.update_month(2, 5)
    assert workers.commit_files(table_versions={"": 2}) == [1, 5]


@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_every_operation_commits_without_an_option(workers, is_vacuumed):
    operations = [
        (lambda: workers.write_month(1), [1]),
        (lambda: workers.write_month(1, 2), [1, 2]),
        (lambda: workers.open_table().optimize.compact(), [1, 2]),
        (lambda: workers.write_month(3), [1, 2, 3]),
        (lambda: workers.update_month(3, 4), [1, 2, 4]),
        (lambda: workers.open_table().delete("month = 1"), [4]),
        (lambda: workers.write_month(7, mode="overwrite"), [7]),
    ]
    for index, (change_table, expected) in enumerate(operations):
        change_table()
        if is_vacuumed:
            workers.vacuum_table()
        assert not index or workers.find_uncommitted("ab")
        assert workers.commit_files("ab") == expected
        version = workers.open_table().version()
        assert workers.outcome.table_versions == {workers.get_table_id(): version}
        assert not workers.find_uncommitted("ab")
        workers.copy_directory("a", "b")


@pytest.mark.parametrize("first_names", ["ab", "a"], ids=["member", "new worker"])
@pytest.mark.parametrize("is_expired", [False, True])
def test_lagging_replica_is_only_a_holder(workers, first_names, is_expired):
    commit_version_2(workers, first_names)
    if is_expired:
        workers.expire_versions()
    assert workers.commit_files("ab") == [1, 5]
    assert not (workers.find_uncommitted("ab") or workers.find_uncommitted("b"))
    for options in ({}, {"expect_rows": 2}):
        assert workers.commit_files("b", **options) == UNFINISHED
    assert workers.commit_files("b", table_versions={"": 2}) == [1, 5]
    workers.write_month(3)
    workers.copy_directory("a", "b")
    for options in ({}, {"expect_rows": 3}):  # `a` may have a later version
        assert workers.commit_files("b", **options) == {"silent_members"}
    assert workers.commit_files("b", table_versions={"": 3}) == [1, 3, 5]


@pytest.mark.parametrize("part", ["log", "data", "truncated log", "no log", "nothing"])
def test_unfinished_copy_refuses_no_stated_commit(workers, part):
    workers.write_month(1)
    workers.copy_directory("a", "b")
    workers.commit_files("ab")
    workers.update_month(1, 2)
    workers.copy_directory("a", "b")
    replica = workers.data["b"]
    if part == "log":
        (replica.directory / next(iter(workers.list_hashes()))).unlink()
    elif part == "data":
        get_log_path(replica, 1).unlink()
    elif part == "truncated log":
        get_log_path(replica, 1).write_text("{")
    elif part == "no log":
        workers.remove_log("b")
    else:
        workers.clear_directory("b")
    assert workers.commit_files("b") == (MISSING if part == "log" else UNFINISHED)
    assert workers.commit_files("b", table_versions={"": 1}) & {*MISSING, "unreadable_files"}
    assert workers.commit_files("ab", table_versions={"": 1}) == [2]
    expected = {"truncated log": UNFINISHED, "nothing": {"silent_members"}}.get(part, [2])
    assert workers.commit_files("ab") == expected


def test_files_of_a_version_may_be_on_different_copies(workers):
    workers.write_month(1)
    workers.write_month(2)
    workers.copy_directory("a", "b")
    workers.write_month(3)
    shutil.rmtree(workers.data["a"].directory / "month=2")
    assert workers.commit_files() == MISSING
    assert workers.commit_files("ab") == [1, 2, 3]


def test_stated_versions_commit_a_backlog_in_order(workers):
    workers.write_month(1)
    workers.update_month(1, 2)
    workers.write_month(3)
    workers.open_table().delete("month = 1")
    for version, expected in enumerate([[1], [2], [2, 3], [3]]):
        assert workers.commit_files(table_versions={"": version}) == expected
        assert bool(workers.find_uncommitted()) == (version < 3)
    assert workers.commit_files(table_versions={"": 4}) == MISSING
    assert workers.commit_files(table_versions={"other": 3}) == {"invalid_change"}
    assert workers.commit_files(table_versions={"": 1}) == CONFLICT
    assert f"--table {workers.get_table_id()}=a" in workers.get_message()
    assert workers.commit_files(table_versions={"": 1}, tables={"": "a"}) == [2]
    assert workers.commit_files(expect_rows=1) == [3]


def test_stated_version_needs_its_files(workers):
    workers.write_month(1)
    workers.update_month(1, 2)
    workers.vacuum_table()
    assert workers.commit_files(table_versions={"": 0}) == MISSING
    assert "VACUUM" in workers.get_message()
    workers.expire_versions()
    assert workers.commit_files(table_versions={"": 0}) == {"unreadable_files"}


def test_stated_version_commits_before_an_unsupported_one(workers):
    workers.write_month(1)
    workers.commit_files()
    workers.write_month(2)
    workers.scan_workers("a")
    append_actions(workers.data["a"], create_protocol_action("future"))
    assert "unreadable_files" in workers.commit_files()
    assert "future" in workers.get_message()
    assert workers.find_uncommitted() == ["."]
    assert workers.commit_files(table_versions={"": 0}) == [1]


def test_data_file_without_its_version_needs_the_log_or_a_version(workers):
    workers.write_month(1)
    workers.commit_files()
    workers.update_month(1, 2)
    get_log_path(workers.data["a"], 1).unlink()
    assert workers.commit_files(expect_rows=1) == UNFINISHED
    assert not workers.find_uncommitted()
    assert workers.commit_files(table_versions={"": 0}) == [1]
    assert workers.commit_files() == [1]


@pytest.mark.parametrize("later_count", [0, 1, 2])
def test_old_copy_replaces_the_committed_version_only_by_name(workers, later_count):
    commit_version_2(workers)
    workers.copy_directory("a", "c")  # a replica that misses the rollback
    workers.copy_directory("b", "a")
    for index in range(later_count):
        workers.write_month(6 + index)
    expected = [1, 2, *range(6, 6 + later_count)]
    assert workers.commit_files(expect_rows=len(expected)) & (CONFLICT | UNFINISHED)
    assert "--table " in workers.get_message()
    assert workers.commit_files(tables={"": "a"}) == expected
    assert workers.commit_files("abc") == expected
    assert not workers.find_uncommitted("abc")
    workers.write_month(9)
    assert workers.commit_files("abc") == [*expected, 9]
    workers.write_month(10, name="c")
    assert workers.commit_files("abc") == CONFLICT


def test_undone_versions_need_a_decision_if_they_return(workers):
    commit_version_2(workers)
    assert workers.commit_files("ab", tables={"": "b"}) == [1, 2]
    assert workers.commit_files("ab") == [1, 2]
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == CONFLICT
    assert workers.commit_files("ab", tables={"": "b"}) == [1, 5]
    assert workers.commit_files("ab") == [1, 5]


@pytest.mark.parametrize("name", ["", "claims"])
@pytest.mark.parametrize("is_seen_late", [False, True])
def test_diverged_copies_need_one_decision(workers, name, is_seen_late):
    workers.write_month(1)
    workers.copy_directory("a", "b")
    workers.commit_files("ab")
    workers.write_month(2)
    workers.write_month(2, 20, name="b")  # a retried append
    assert not is_seen_late or workers.commit_files(table_versions={"": 1}) == [1, 2]
    assert workers.commit_files("ab", expect_rows=2) == CONFLICT
    assert workers.find_uncommitted("ab")
    assert workers.commit_files("ab", tables={name: "b"}) == [1, 20]
    assert not workers.find_uncommitted("ab")
    workers.write_month(3, name="b")
    assert workers.commit_files("ab") == [1, 3, 20]
    assert list(workers.outcome.table_versions) == [name or workers.get_table_id()]


@pytest.mark.parametrize("is_expired", [False, True])
@pytest.mark.parametrize("first_names", ["ab", "b"])
def test_each_copy_may_run_its_own_vacuum(workers, is_expired, first_names):
    workers.write_month(1)
    workers.update_month(1, 2)
    workers.copy_directory("a", "b")
    workers.vacuum_table("b")
    if is_expired:
        workers.expire_versions("b")
    assert workers.commit_files(first_names) == [2]
    workers.write_month(3)
    if is_expired and first_names == "b":  # no commit has seen a version that both logs have
        assert workers.commit_files("ab") == CONFLICT
        workers.commit_files("ab", tables={"": "a"})
    assert workers.commit_files("ab") == [2, 3]
    assert not workers.find_uncommitted("ab")


@pytest.mark.parametrize("has_snapshot", [False, True])
@pytest.mark.parametrize("is_named", [False, True])
def test_own_vacuum_of_a_replica_is_not_the_stated_version(workers, has_snapshot, is_named):
    workers.write_month(1)
    workers.copy_directory("a", "b")
    if has_snapshot:
        assert workers.commit_files("ab") == [1]
    else:  # a refused commit records the members too
        assert workers.commit_files("ab", expect_rows=9) == {"unexpected_row_count"}
    workers.update_month(1, 2)
    workers.copy_directory("a", "b")
    workers.vacuum_table("b")
    workers.write_month(3)
    versions = {"": 2}
    assert workers.commit_files("b", table_versions=versions) == {"silent_members"}
    if is_named:
        assert workers.commit_files("b", table_versions=versions, tables={"": "b"}) == [2]
    else:
        assert workers.commit_files("ab", table_versions=versions) == [2, 3]


@pytest.mark.parametrize(
    "remedy", [{"tables": {"": "a"}}, {"table_versions": {"": 2}}, {"reinstate": ("*",)}]
)
def test_restore_needs_a_statement(workers, remedy):
    workers.write_month(1)
    workers.commit_files()
    workers.update_month(1, 2)
    workers.commit_files()
    workers.open_table().restore(0)
    assert workers.find_uncommitted()
    assert workers.commit_files(expect_rows=1) == CONFLICT
    assert workers.commit_files(**remedy) == [1]
    workers.write_month(3)
    assert workers.commit_files() == [1, 3]


def test_log_that_has_lost_the_committed_version_needs_a_name(workers):
    workers.write_month(1)
    workers.commit_files()
    workers.write_month(2)
    workers.write_month(3)
    workers.expire_versions()
    assert workers.commit_files(expect_rows=3) == CONFLICT
    assert workers.commit_files(tables={"": "a"}) == [1, 2, 3]


def test_more_than_256_versions_continue_the_committed_one(workers):
    workers.write_month(1)
    workers.commit_files()
    for version in range(1, 301):
        get_log_path(workers.data["a"], version).write_text(json.dumps({"commitInfo": {}}))
    workers.write_month(2)
    assert workers.commit_files() == [1, 2]


@pytest.mark.parametrize("name", ["", "claims"])
@pytest.mark.parametrize("has_replica", [False, True])
def test_rebuilt_table_replaces_its_original_by_name(workers, name, has_replica):
    workers.write_month(1)
    workers.copy_directory("a", "bc" if has_replica else "c")
    workers.commit_files("ab")
    original = workers.get_table_id()
    workers.clear_directory("a")
    workers.write_month(1, 2)
    assert workers.find_uncommitted("ab")
    assert workers.commit_files("ab", expect_rows=2) == CONFLICT
    options = {"tables": {name: "a"}}
    if name and has_replica:  # the new name may stand for a further shard
        assert workers.commit_files("ab", **options) == CONFLICT
        assert f"--remove-table {original}" in workers.get_message()
        options["remove_tables"] = (original,)
    assert workers.commit_files("ab", **options) == [2]
    workers.write_month(3)
    assert workers.commit_files("abc") == [2, 3]  # `c` is an old disk
    assert not workers.find_uncommitted("abc")


def test_copy_without_a_log_adds_no_file(workers):
    workers.write_month(1)
    workers.commit_files()
    workers.write_month(2)
    workers.open_table().delete("month = 2")
    workers.copy_directory("a", "b")
    workers.remove_log("b")
    workers.vacuum_table()
    workers.expire_versions()
    assert workers.commit_files("ab") == [1]
    assert not workers.find_uncommitted("ab")
    assert workers.commit_files("ab", expect_rows=2) == {"unexpected_row_count"}


def test_table_becomes_plain_files_only_with_its_removal(workers):
    workers.write_month(1)
    workers.commit_files()
    name = workers.get_table_id()
    workers.remove_log("a")
    assert workers.commit_files(expect_rows=1) == CONFLICT
    assert f"--remove-table {name}" in workers.get_message()
    assert workers.commit_files(remove_tables=(name,), reinstate=("*",), expect_rows=1) == [1]
    workers.write_plain_month(2)
    assert workers.commit_files() == [1, 2]


@pytest.mark.parametrize("has_replica", [False, True])
def test_live_file_with_other_bytes_is_no_correction(workers, has_replica):
    workers.write_month(1)
    workers.copy_directory("a", "b")
    workers.commit_files("ab")
    (path,) = workers.data["a"].directory.glob("month=1/*")
    path.write_bytes(path.read_bytes().replace(b"delta-rs", b"DELTA-RS"))
    workers.write_month(2)
    if has_replica:
        assert workers.commit_files("ab") == [1, 2]
        assert [change.kind for change in workers.outcome.changes] == ["added"]
    else:
        assert workers.commit_files(expect_rows=2) == CONFLICT
        assert workers.commit_files(tables={"": "a"}) == [1, 2]


def test_retried_append_with_equal_bytes_is_refused_until_it_is_undone(workers):
    workers.write_month(1)
    workers.commit_files()
    workers.write_month(1)
    assert workers.commit_files(expect_rows=2) == {"invalid_change"}
    workers.open_table().restore(0)
    assert workers.commit_files() == [1]


def test_removed_bytes_return_with_a_statement(workers):
    workers.write_month(1)
    workers.write_month(2)
    workers.commit_files()
    workers.open_table().delete("month = 2")
    workers.commit_files()
    workers.vacuum_table()
    workers.write_month(2)
    assert workers.find_uncommitted()
    assert workers.commit_files() == {"invalid_change"}
    assert workers.commit_files(expect_rows=2) == [1, 2]
    workers.open_table().delete("month = 2")
    workers.write_month(2)  # the same block at another path
    assert workers.commit_files() == [1, 2]
    assert not workers.find_uncommitted()


def test_remove_does_not_take_a_live_file(workers):
    workers.write_month(1)
    workers.write_month(2)
    workers.commit_files()
    assert workers.commit_files(remove=("month=1/*",), expect_rows=1) == CONFLICT
    workers.open_table().delete("month = 1")
    assert workers.commit_files(remove=("month=1/*",), expect_rows=1) == [2]


def test_list_of_a_version_commits_that_version(workers):
    workers.write_month(1)
    workers.write_month(2)
    workers.commit_files(files=workers.list_hashes())
    workers.open_table().delete("month = 1")
    workers.copy_directory("a", "b")
    workers.write_month(3)
    assert workers.commit_files("ab", files=workers.list_hashes()) == [2, 3]
    assert not workers.find_uncommitted("ab")
    assert workers.commit_files("b", expect_rows=1) == UNFINISHED


def test_pieces_leave_with_their_deleted_file(workers):
    workers.write_month(1)
    workers.write_month(2)
    split_block(next(workers.data["a"].directory.glob("month=1/*")), 1, workers.data["b"].directory)
    assert workers.commit_files("ab") == [1, 2]
    workers.open_table().delete("month = 1")
    workers.vacuum_table()
    assert workers.commit_files("ab") == [2]
    assert not workers.find_uncommitted("ab")


def test_file_without_rows_follows_the_log(workers):
    workers.write_month(1)
    table = workers.open_table()
    for path in ("month=2/a", "month=2/b"):
        size = workers.data["a"].write_file(path, {"x": pa.array([], pa.int64())}).stat().st_size
        action = AddAction(path, size, {"month": "2"}, 0, True, '{"numRecords": 0}')
        table.create_write_transaction([action], "append", table.schema(), ["month"])
        table = workers.open_table()
    assert (workers.commit_files(), workers.outcome.block_count) == ([1], 3)
    table.delete("month = 2")
    assert (workers.commit_files(), workers.outcome.block_count) == ([1], 1)


def test_live_file_may_have_any_name(workers):
    rows = pa.table({"x": [1], "_temp_band": ["a.tmp"]})
    write_deltalake(workers.data["a"].directory, rows, partition_by=["_temp_band"])
    assert workers.commit_files() == [1]


@pytest.mark.parametrize(("table_zone", "hour"), [("UTC", 0), (None, -1)])
def test_declared_zone_reads_int96_by_the_type_of_the_table(workers, table_zone, hour):
    data = workers.data["a"]
    rows = pa.table({"x": [1], "t": pa.array([0], pa.timestamp("us", table_zone))})
    table, path = DeltaTable.create(data.directory, rows.schema), data.directory / "a"
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    action = AddAction("a", path.stat().st_size, {}, 0, True, '{"numRecords": 1}')
    table.create_write_transaction([action], "append", table.schema())
    assert workers.commit_files(column_types={"t": "timestamp:Europe/Paris"}) == [1]
    record = workers.get_record()
    column = next(data.iterate_batches(data.scan_files()["a"], ["t"])).columns["t"]
    column = convert_to_type(column, record.get_schema(record.latest_snapshot)["t"].type)
    assert expand_column(column) == [hour * 3600 * 10**6]


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
def test_decimal_partitions_that_are_one_float_are_refused(workers, column_types):
    for digit in (1, 2):
        workers.write_month(Decimal(f"0.10000000000000000{digit}"), digit)
    assert workers.commit_files(column_types=column_types) == {"column_type"}
    workers.clear_directory("a")
    for digit in (1, 2):
        workers.write_month(f"0.10000000000000000{digit}", digit)
    assert workers.commit_files(column_types={"month": "text"}) == [1, 2]


def test_vacuum_of_a_replica_is_not_the_stated_version_of_a_silent_primary(workers):
    workers.write_month(1)
    workers.update_month(1, 2)
    workers.copy_directory("a", "b")
    workers.commit_files("ab")
    workers.vacuum_table("b")
    workers.write_month(3)
    assert workers.commit_files("b", table_versions={"": 2}) == {"silent_members"}
    assert workers.commit_files("b", table_versions={"": 1}) == [2]
    assert workers.commit_files("ab", table_versions={"": 2}) == [2, 3]


@pytest.mark.parametrize("is_stated", [False, True])
def test_joined_log_removes_no_file_long_after_its_divergence(workers, is_stated):
    """Only `b` answers, and the recorded checksums no longer reach the version that differs."""
    workers.write_month(1)
    workers.write_month(2)
    workers.open_table().delete("month = 2")
    workers.copy_directory("a", "b")
    workers.vacuum_table("b")
    own_versions = {
        path: path.read_bytes() for path in workers.data["b"].directory.glob("_delta_log/*.json")
    }
    for month in range(3, 43):
        workers.write_month(month)
    version = workers.open_table().version()
    assert workers.commit_files("a", table_versions={"": version}) == [1, *range(3, 43)]
    workers.write_month(43)
    options = {"table_versions": {"": workers.open_table().version()}} if is_stated else {}
    workers.write_month(44)
    workers.copy_directory("a", "b")
    for path, content in own_versions.items():
        path.write_bytes(content)
    assert workers.commit_files("b", **options) == CONFLICT
    workers.copy_directory("a", "b")
    names = "b" if is_stated else "ab"
    assert workers.commit_files(names, **options) == [1, *range(3, 45 - is_stated)]


@pytest.mark.parametrize("is_vacuum", [False, True])
def test_only_a_vacuum_waits_for_a_silent_copy(workers, is_vacuum):
    workers.write_month(1)
    workers.update_month(1, 2)
    workers.copy_directory("a", "b")
    workers.commit_files("ab")
    if is_vacuum:
        workers.vacuum_table()
    else:
        workers.open_table().alter.set_table_properties({"delta.appendOnly": "false"})
    result = workers.commit_files("a", table_versions={"": 2})
    assert result == ({"silent_members"} if is_vacuum else [2])
