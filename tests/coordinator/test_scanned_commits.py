"""Commits of real directories: Delta tables, job markers, links and reserved names."""

import json
import math
import shutil
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, convert_to_deltalake, write_deltalake
from deltalake.transaction import AddAction

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.file_check import FileCheck
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.coordinator.datasets import commit_dataset
from fewround.model.design.column_types import convert_to_type
from fewround.protocol.api import CommitRequest
from fewround.protocol.messages import ScanReply
from fewround.storage.scanner import Scanner
from fewround.storage.split import split_block
from tests.support.blocks import DATASET, DataDirectory, expand_column


class Workers:
    """Each scan is a worker's first, so that no result depends on what a worker remembers."""

    def __init__(self, dataset, root):
        self.dataset, self.root = dataset, root
        self.data = {name: DataDirectory(root / name) for name in "ab"}
        dataset.create(1)

    def scan_workers(self, names):
        shutil.rmtree(self.root / "state", ignore_errors=True)
        return {
            x: Scanner(self.data[x].directory.parent, self.root / "state" / x).scan_dataset(DATASET)
            for x in names
        }

    def commit_files(self, names="a", **options):
        """Return the row count of an accepted commit, or else the codes of its obstacles."""
        arguments = "claims", CommitRequest(**options), self.scan_workers(names)
        outcome = self.dataset.run(commit_dataset(self.dataset.open_repository(), *arguments))
        return {obstacle.code for obstacle in outcome.obstacles} or outcome.row_count

    def has_uncommitted_changes(self, names="a", cutoff=math.inf):
        repository, run = self.dataset.open_repository(), self.dataset.run
        record, locations = repository.datasets["claims"], BlockLocations()
        snapshot = run(repository.load_snapshot("claims", record.latest_snapshot))
        committed_ids = run(repository.load_committed_ids("claims"))
        check = FileCheck(snapshot, locations, record.table_versions, record.worker_local_paths)
        for name, inventory in self.scan_workers(names).items():
            locations.record_scan(name, ScanReply(1, "claims", None, 0.0, "v", inventory))
            check.add_inventory(
                name, inventory, committed_ids, record.get_commit_time(name), cutoff
            )
        assert check.run_checks(WorkBudget())
        return bool(check.uncommitted_paths)

    def write_month(self, month, value=0, mode="append", name="a"):
        rows = pa.table({"x": [value], "month": [month]})
        write_deltalake(self.data[name].directory, rows, mode=mode, partition_by=["month"])

    def open_table(self, name="a"):
        return DeltaTable(self.data[name].directory)

    def copy_directory(self, source, target):
        shutil.rmtree(self.data[target].directory)
        shutil.copytree(self.data[source].directory, self.data[target].directory)


@pytest.fixture
def workers(dataset, tmp_path):
    return Workers(dataset, tmp_path / "workers")


def commit_version_2(workers, first_names):
    """Leave `b` at version 1, which no commit has seen."""
    workers.write_month(1)
    workers.copy_directory("a", "b")
    assert workers.commit_files(first_names) == 1
    workers.write_month(2)
    workers.copy_directory("a", "b")
    workers.open_table().update({"x": "5"}, predicate="month = 2")
    assert workers.commit_files(expect_rows=2) == 2


@pytest.mark.parametrize("first_names", ["ab", "a"], ids=["member", "new worker"])
def test_lagging_replica_is_left_out_beside_a_current_one_and_refused_alone(workers, first_names):
    commit_version_2(workers, first_names)
    assert "outdated_table" in workers.commit_files("b", expect_rows=2, remove=("*",))
    assert workers.commit_files("ab") == 2
    assert not workers.has_uncommitted_changes("ab")
    assert "outdated_table" in workers.commit_files("b", expect_rows=2, remove=("*",))
    workers.write_month(3)
    workers.copy_directory("a", "b")
    assert workers.commit_files("b", expect_rows=3) == 3


@pytest.mark.parametrize("later_count", [0, 1, 2])
def test_restored_copy_needs_reinstate_even_after_further_appends(workers, later_count):
    commit_version_2(workers, "a")
    workers.copy_directory("b", "a")
    for index in range(later_count):
        workers.write_month(3 + index)
    row_count = 2 + later_count
    assert "outdated_table" in workers.commit_files(expect_rows=row_count)
    assert workers.commit_files(expect_rows=row_count, reinstate=("*",)) == row_count
    workers.write_month(9)
    assert workers.commit_files() == row_count + 1


def test_table_may_be_replaced_by_a_later_one_only(workers):
    commit_version_2(workers, "a")
    shutil.rmtree(workers.data["a"].directory)
    workers.write_month(7)
    assert workers.commit_files(expect_rows=1, remove=("*",)) == 1
    workers.copy_directory("b", "a")
    assert "outdated_table" in workers.commit_files(expect_rows=1, remove=("*",))


def test_copies_of_an_empty_table_may_diverge(workers):
    workers.write_month(0)
    workers.open_table().delete()
    workers.copy_directory("a", "b")
    for month, name in enumerate("aabbab", 1):
        workers.write_month(month, name=name)
        if month == 3:  # the first load of the second copy
            assert workers.commit_files("ab") == {"mixed_table_versions"}
            assert workers.commit_files("ab", expect_rows=month) == month
        assert workers.commit_files("ab") == month


def expire_versions(workers):
    workers.open_table().create_checkpoint()
    for path in sorted(workers.data["a"].directory.glob("_delta_log/*.json"))[:-1]:
        path.unlink()


def vacuum_table(workers):
    workers.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)


@pytest.mark.parametrize("is_vacuumed", [False, True])
@pytest.mark.parametrize("options", [{}, {"expect_rows": 2}])
def test_commit_before_a_replica_has_a_delete_does_not_hide_it(workers, is_vacuumed, options):
    for month in (1, 2):
        workers.write_month(month)
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == 2
    workers.open_table().delete("month = 1")
    if is_vacuumed:
        vacuum_table(workers)
    for _ in range(2):
        assert workers.commit_files("ab", **options) == 2
        assert workers.has_uncommitted_changes("ab")
    workers.copy_directory("a", "b")
    assert all(map(workers.has_uncommitted_changes, ["a", "b", "ab"]))
    assert workers.commit_files("ab", expect_rows=1) == 1
    assert not workers.has_uncommitted_changes("ab")


def test_emptied_copy_on_a_new_worker_refuses_no_fit(workers):
    workers.write_month(1)
    assert workers.commit_files() == 1
    workers.copy_directory("a", "b")
    workers.open_table("b").delete()
    for _ in range(2):
        assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (1, False)
    workers.write_month(2, name="b")
    assert workers.commit_files("ab", expect_rows=2) == 2
    workers.write_month(3)
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (3, False)


def test_overwritten_copy_does_not_hide_its_original(workers):
    workers.write_month(1)
    assert workers.commit_files() == 1
    workers.copy_directory("a", "b")
    workers.write_month(2, mode="overwrite", name="b")
    assert workers.commit_files("ab", expect_rows=2) == 2
    for month, name in enumerate("bba", 3):
        workers.write_month(month, name=name)
        assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (month, False)


@pytest.mark.parametrize("is_expired", [False, True])
def test_new_copy_of_an_empty_table_adds_its_rows(workers, is_expired):
    workers.write_month(0)
    workers.open_table().delete()
    workers.copy_directory("a", "b")
    for month in (1, 2, 3):
        workers.write_month(month)
    if is_expired:
        expire_versions(workers)
    assert workers.commit_files() == 3
    workers.write_month(4, name="b")
    assert workers.has_uncommitted_changes("ab")
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    assert workers.commit_files("ab", expect_rows=4) == 4
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (4, False)


def test_copy_that_may_be_an_expired_version_needs_reinstate(workers):
    workers.write_month(0)
    workers.open_table().delete()
    workers.copy_directory("a", "b")
    for month, name in enumerate("baa", 1):
        workers.write_month(month, name=name)
    expire_versions(workers)
    assert workers.commit_files() == 2
    assert workers.commit_files("ab") == {"outdated_table"}
    assert workers.commit_files("ab", reinstate=("*",)) == workers.commit_files("ab") == 3


def test_replica_at_an_expired_version_is_left_out(workers):
    commit_version_2(workers, "a")
    vacuum_table(workers)
    expire_versions(workers)
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (2, False)


def test_replica_of_a_replaced_table_is_no_uncommitted_change(workers):
    for month in (1, 2):
        workers.write_month(month)
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == 2
    shutil.rmtree(workers.data["a"].directory)
    workers.write_month(3)
    files = {x.path: x.block_id for x in workers.scan_workers("a")["a"].files}
    assert workers.commit_files(files=files, remove=("*",)) == 1
    assert not workers.has_uncommitted_changes("ab")


def test_replica_that_missed_a_rollback_is_left_out(workers):
    for month in (1, 2):
        workers.write_month(month)
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab") == 2
    shutil.rmtree(workers.data["a"].directory / "month=2")
    (workers.data["a"].directory / f"_delta_log/{1:020}.json").unlink()
    files = {x.path: x.block_id for x in workers.scan_workers("a")["a"].files}
    assert workers.commit_files(files=files, remove=("*",), reinstate=("*",)) == 1
    assert (workers.has_uncommitted_changes("ab"), workers.commit_files("ab")) == (False, 1)
    workers.write_month(3)
    assert (workers.commit_files("ab"), workers.has_uncommitted_changes("ab")) == (2, False)
    workers.open_table().delete("month = 1")
    workers.copy_directory("a", "b")
    assert workers.commit_files("ab", expect_rows=1) == 1


def test_new_table_may_reuse_a_path(workers):
    for row_count in (1, 2):
        shutil.rmtree(workers.data["a"].directory)
        workers.data["a"].write_file("part-0.parquet", {"x": list(range(row_count))})
        convert_to_deltalake(workers.data["a"].directory)
        assert workers.commit_files(expect_rows=row_count) == row_count


@pytest.mark.parametrize("name", "ab")
def test_copy_without_its_log_adds_no_deleted_file(workers, name):
    for month in (1, 2):
        workers.write_month(month)
    workers.open_table().delete("month = 2")
    assert workers.commit_files() == 1
    workers.copy_directory("a", "b")
    shutil.rmtree(workers.data[name].directory / "_delta_log")
    assert workers.commit_files("ab") == {"outdated_table"}
    assert workers.commit_files("ab", reinstate=("*",)) == {"mixed_table_versions"}
    assert workers.commit_files("ab", reinstate=("*",), expect_rows=2) == 2
    workers.data[name].write_file("month=3/plain", {"x": [3]})
    assert workers.commit_files("ab") == 3


def test_live_file_with_other_bytes_is_damaged(workers):
    workers.write_month(1)
    assert workers.commit_files() == 1
    (path,) = workers.data["a"].directory.glob("month=1/*")
    path.write_bytes(path.read_bytes().replace(b"delta-rs", b"delta-rS"))
    assert "changed_table_files" in workers.commit_files(expect_rows=1)
    (file,) = workers.scan_workers("a")["a"].files
    assert workers.commit_files(files={file.path: file.block_id}) == 1


def test_uncommitted_delete_is_found_without_the_workers_state(workers):
    for month in (1, 2):
        workers.write_month(month)
    assert (workers.commit_files(), workers.has_uncommitted_changes()) == (2, False)
    workers.open_table().delete("month = 2")
    assert workers.has_uncommitted_changes()
    assert (workers.commit_files(expect_rows=1), workers.has_uncommitted_changes()) == (1, False)


def test_repeated_append_is_new_after_a_commit_has_left_it_out(workers):
    for month in (1, 2):
        workers.write_month(month)
    workers.commit_files()
    workers.open_table().delete("month = 2")
    assert workers.commit_files(expect_rows=1) == 1
    files = {x.path: x.block_id for x in workers.scan_workers("a")["a"].files if x.is_live}
    workers.write_month(2)
    assert (workers.commit_files(files=files), workers.has_uncommitted_changes()) == (1, True)
    assert workers.commit_files() == 2


def test_repeated_append_is_new_after_the_table_was_vacuumed(workers):
    workers.write_month(1)
    workers.write_month(2, name="b")
    workers.commit_files("ab")
    workers.open_table().delete()
    workers.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
    assert workers.commit_files("ab", expect_rows=1) == 1
    workers.write_month(1)
    assert workers.commit_files("ab", expect_rows=2) == 2


@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_pieces_leave_with_their_deleted_file(workers, is_vacuumed):
    for month in (1, 2):
        workers.write_month(month)
    workers.commit_files()
    split_block(next(workers.data["a"].directory.glob("month=2/*")), 1, workers.data["b"].directory)
    workers.data["b"].write_file("month=3/plain", {"x": [3]})
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    assert workers.commit_files("ab", expect_rows=3) == 3
    workers.open_table().delete("month = 2")
    if is_vacuumed:
        workers.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
    assert workers.has_uncommitted_changes("ab")
    assert workers.commit_files("ab") == {"missing_blocks"}
    assert workers.commit_files("ab", expect_rows=2) == workers.commit_files("ab") == 2
    assert not workers.has_uncommitted_changes("ab")


@pytest.mark.parametrize(("table_zone", "expected"), [("UTC", 0), (None, -3600 * 10**6)])
def test_declared_zone_reads_int96_by_the_type_of_the_table(workers, table_zone, expected):
    data, rows = workers.data["a"], pa.table({"t": pa.array([0], pa.timestamp("us", table_zone))})
    table, path = DeltaTable.create(data.directory, rows.schema), data.directory / "a"
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    action = AddAction("a", path.stat().st_size, {}, 0, True, '{"numRecords": 1}')
    table.create_write_transaction([action], "append", table.schema())
    assert workers.commit_files(column_types={"t": "timestamp:Europe/Paris"}) == 1
    record = workers.dataset.open_repository().datasets["claims"]
    column = next(data.iterate_batches(data.scan_files()["a"], ["t"])).columns["t"]
    column = convert_to_type(column, record.get_schema(record.latest_snapshot)["t"].type)
    assert expand_column(column) == [expected]


@pytest.mark.parametrize("name", "ab")
def test_long_decimal_partitions_never_merge(workers, name):
    workers.write_month(Decimal("0.100000000000000001"))
    assert workers.commit_files() == 1
    workers.write_month(Decimal("0.100000000000000002"), 1, name=name)
    assert workers.commit_files("ab", expect_rows=2) == {"column_type"}


@pytest.mark.xfail(strict=True, reason="a block's identity has the rounded partition value")
def test_long_decimal_partitions_commit_as_text(workers):
    for digit in (1, 2):
        workers.write_month(Decimal(f"0.10000000000000000{digit}"), digit)
    assert workers.commit_files(column_types={"month": "text"}) == 2


@pytest.mark.parametrize("operation", ["restore", "delete", "rollback"])
def test_list_recreates_an_earlier_snapshot_only_from_a_later_version(workers, operation):
    workers.write_month(1)
    assert workers.commit_files() == 1
    files = {file.path: file.block_id for file in workers.scan_workers("a")["a"].files}
    workers.copy_directory("a", "b")
    workers.write_month(2)
    assert workers.commit_files() == 2
    assert workers.commit_files(files=files) == {"unlisted_files"}
    if operation == "restore":
        workers.open_table().restore(0)
    elif operation == "delete":
        workers.open_table().delete("month = 2")
    else:
        workers.copy_directory("b", "a")
    expected = {"outdated_table"} if operation == "rollback" else 1
    assert workers.commit_files(files=files) == expected


def write_marker(data, job_id, added, removed=()):
    path = data.directory / f"_committed_{job_id}"
    path.write_text(json.dumps({"added": added, "removed": removed}))
    return path


def test_each_part_of_a_new_job_must_be_on_some_worker(workers):
    names = [f"part-0000{index}-tid-1-a.parquet" for index in range(2)]
    workers.data["a"].write_file(names[0], {"x": [0]})
    write_marker(workers.data["a"], 1, names)
    assert workers.commit_files("ab") == {"missing_parts"}
    assert workers.commit_files("ab", expect_rows=1, dry_run=True) == 1
    path = workers.data["b"].write_file(names[1], {"x": [1]})
    assert workers.commit_files("ab") == 2
    path.unlink()
    assert workers.commit_files("ab", remove=(names[1],)) == 1
    assert workers.commit_files("ab") == 1


def test_pieces_leave_with_a_part_that_a_marker_removes(workers):
    data, names = workers.data["a"], [f"part-00000-tid-{x}-a.parquet" for x in (1, 2)]
    split_block(data.write_file(names[0], {"x": [1]}), 1, workers.data["b"].directory)
    assert workers.commit_files("ab") == 1
    data.write_file(names[1], {"x": [2, 3]})
    write_marker(data, 2, names[1:], names[:1])
    assert workers.commit_files("ab") == {"missing_blocks"}
    assert workers.commit_files("ab", expect_rows=2) == 2


def test_pieces_in_another_tables_directory_hold_their_block(workers):
    workers.write_month(1)
    workers.write_month(2, name="b")
    workers.commit_files("ab")
    split_block(next(workers.data["a"].directory.glob("month=1/*")), 1, workers.data["b"].directory)
    workers.dataset.retire("a")
    assert workers.commit_files("b") == 2
    workers.write_month(3, name="b")
    assert (workers.commit_files("b"), workers.has_uncommitted_changes("b")) == (3, False)


def test_local_path_of_another_worker_hides_no_uncommitted_file(workers):
    workers.dataset.create(1, worker_local_paths=True)
    path = workers.data["a"].write_file("part-0", {"x": [1]})
    assert workers.commit_files("ab") == 1
    path.write_bytes(b"PAR1")
    assert not workers.has_uncommitted_changes("ab")  # a damaged copy
    shutil.copy(path, workers.data["b"].directory)
    assert workers.has_uncommitted_changes("ab")


def test_truncated_marker_refuses_the_commit(workers):
    data, names = workers.data["a"], [f"part-00000-tid-{x}-a.parquet" for x in (1, 2)]
    for index, name in enumerate(names):
        data.write_file(name, {"x": [index]})
        path = write_marker(data, index + 1, [name], names[:index])
    assert workers.commit_files() == 1
    path.write_text(path.read_text()[:30])
    assert "temporary_files" in workers.commit_files()


def test_link_to_a_partition_does_not_count_its_rows_twice(workers):
    workers.data["a"].write_file("month=1/a", {"x": [1]})
    (workers.data["a"].directory / "latest").symlink_to("month=1")
    assert "linked_files" in workers.commit_files()
    assert workers.commit_files(files={"month=1/a": None}) == 1
    assert "linked_files" in workers.commit_files()
    assert workers.commit_files(allow_repeats=("latest/*",)) == 2


@pytest.mark.parametrize("name", ["_month", "__month", "_old_month"])
def test_hidden_partition_does_not_return_as_a_new_column(workers, name):
    directory = workers.data["a"].write_file("month=1/a", {"x": [1]}).parent
    workers.data["b"].write_file("month=2/a", {"x": [2]})
    assert workers.commit_files("ab") == 2
    directory.rename(directory.with_name(f"{name}=1"))
    assert "hidden_partitions" in workers.commit_files("ab", remove=("month=1/*",))


def test_partition_column_with_an_underscore_commits_if_it_is_known_or_declared(workers):
    for batch in (1, 2):
        workers.data["a"].write_file(f"_batch={batch}/a", {"x": [batch]})
        assert workers.commit_files() == batch
    workers.data["a"].write_file("_batch=3/_run=1/a", {"x": [3]})
    assert workers.commit_files() == {"hidden_partitions"}
    assert workers.commit_files(column_types={"_run": "number"}) == 3


@pytest.mark.parametrize("name", ["_temp_band", "_tmp_band"])
def test_partition_column_with_a_temporary_prefix_commits_once_it_is_declared(workers, name):
    workers.data["a"].write_file(f"{name}=1/a", {"x": [1]})
    assert workers.commit_files() == {"temporary_files"}
    assert workers.commit_files(column_types={name: "number"}) == 1
    workers.data["a"].write_file(f"{name}=2/a", {"x": [2]})
    assert workers.has_uncommitted_changes()
    assert workers.commit_files() == 2
    workers.data["a"].write_file(f"{name}=3.tmp/a", {"x": [3]})
    assert workers.commit_files() == {"temporary_files"}


def test_first_staged_partition_of_a_worker_refuses_no_fit(workers):
    workers.data["a"].write_file("month=1/a", {"x": [1]})
    assert workers.commit_files("ab") == 1
    workers.data["b"].write_file("_tmp_month=2/a", {"x": [2]})
    assert not workers.has_uncommitted_changes("ab")
    assert "temporary_files" in workers.commit_files("ab", expect_rows=2)


def test_staging_directory_of_a_partition_is_temporary(workers):
    workers.data["a"].write_file("band=1/a", {"x": [1]})
    workers.data["a"].write_file("_temp_band=2/a", {"x": [2]})
    assert workers.commit_files() == {"temporary_files"}


@pytest.mark.parametrize("suffix", ["part", "partial", "temp", "filepart", "tmp"])
def test_directory_with_a_temporary_suffix_needs_hashes_once(workers, suffix):
    workers.data["a"].write_file(f"m=3.{suffix}/a", {"x": [1]})
    assert workers.commit_files(expect_rows=1) == {"temporary_files"}
    (file,) = workers.scan_workers("a")["a"].files
    assert workers.commit_files(files={file.path: file.block_id}) == 1
    workers.data["a"].write_file(f"m=3.{suffix}/b", {"x": [2]})
    assert workers.commit_files() == 2
    workers.data["a"].write_file(f"m=3.{suffix}/c.{suffix}", {"x": [3]})
    assert workers.commit_files() == {"temporary_files"}


def test_live_file_is_never_temporary(workers):
    workers.write_month("legacy.tmp")
    assert workers.commit_files() == 1


def test_hidden_checksum_file_is_skipped(workers):
    workers.data["a"].write_file("a", {"x": [1]}).with_name(".manifest.sha256").touch()
    assert workers.commit_files() == 1


@pytest.mark.parametrize(
    "name", ["base_0000003", "delta_0000001_0000001_0000", "delete_delta_0000002_0000002_v0000017"]
)
def test_transactional_hive_table_is_refused(workers, name):
    workers.data["a"].write_file("delta_20300101_20300131/a", {"x": [1]})
    assert workers.commit_files() == 1
    workers.data["a"].write_file(f"{name}/000000_0", {"x": [2]})
    assert workers.commit_files() == {"unreadable_files"}


@pytest.mark.parametrize("holder", ["a", "b"])
@pytest.mark.parametrize("correction", [None, "pending", "committed"])
def test_extended_value_of_a_corrected_partition_needs_a_stated_result(workers, holder, correction):
    workers.data["a"].write_file("region=north/part.parquet", {"x": [1]})
    workers.data["b"].write_file("region=south/part.parquet", {"x": [2]})
    assert workers.commit_files("ab") == 2
    if correction:
        workers.data["a"].write_file("region=north/part.parquet", {"x": [3]})
    if correction == "committed":
        assert workers.commit_files("ab") == 2
    workers.data[holder].write_file("region=north_before_fix/part.parquet", {"x": [1]})
    assert workers.commit_files("ab") == ({"ambiguous_partitions"} if correction else 3)
    assert workers.commit_files("ab", expect_rows=3) == 3
    workers.data[holder].write_file("region=north_before_fix/later.parquet", {"x": [4]})
    assert workers.commit_files("ab") == 4


@pytest.mark.xfail(strict=True, reason="That worker's own new file leaves the same disks.")
def test_list_counts_one_version_if_only_an_unrecorded_replica_is_corrected(workers, dataset):
    dataset.create(1, worker_local_paths=True)
    workers.data["a"].write_file("part.parquet", {"x": [1]})
    assert workers.commit_files("a") == 1
    for value in (1, 2):
        workers.data["b"].write_file("part.parquet", {"x": [value]})
    assert workers.commit_files("ab", files={"part.parquet": None}) != 2
