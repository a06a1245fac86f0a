"""The order of incremental deliveries, from real file times through a scan to the commit."""

import os
import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.coordinator.datasets import commit_dataset
from fewround.protocol.api import CommitRequest
from fewround.storage.scanner import Scanner


class Disk:
    """One worker. Each delivery is a directory with a file `part`."""

    def __init__(self, directory, dataset):
        self.directory, self.root, self.dataset = directory, directory / "data/claims", dataset
        self.restart_scanner()

    def restart_scanner(self):
        self.scanner = Scanner(self.directory / "data", self.directory / "state")

    def write_parts(self, *names, row_count=1):
        for name in names:
            (self.root / name).mkdir(parents=True)
            pq.write_table(pa.table({"x": [name] * row_count}), self.root / name / "part")
            time.sleep(0.05)  # the next change must have a later time

    def commit_list(self, *names, incremental=True, **options):
        """Return the obstacles' codes."""
        inventory, paths = self.scanner.scan_dataset("claims"), [f"{x}/part" for x in names]
        files = {x.path: x.block_id for x in inventory.files if x.path in paths}
        request = CommitRequest(files=files, incremental=incremental, **options)
        commit = commit_dataset(self.dataset.open_repository(), "claims", request, {"a": inventory})
        return [obstacle.code for obstacle in self.dataset.run(commit).obstacles]


@pytest.fixture
def disk(tmp_path, dataset):
    dataset.create(1)
    disk = Disk(tmp_path, dataset)
    disk.write_parts("m1")
    assert not disk.commit_list("m1", incremental=False)
    return disk


@pytest.mark.parametrize("restarts", [False, True])
def test_chmod_does_not_hide_an_interrupted_copy(disk, restarts):
    disk.write_parts(".tmp", "m3")
    disk.scanner.scan_dataset("claims")
    for path in [disk.root, *disk.root.rglob("*")]:
        path.chmod(0o750)
    disk.scanner.scan_dataset("claims")
    if restarts:
        disk.restart_scanner()
    time.sleep(0.05)
    for path in (".tmp", ".tmp/part"):
        (disk.root / path).chmod(0o755)
    assert disk.commit_list("m3") == ["skipped_files"]


def test_abandoned_file_does_not_hide_an_interrupted_copy_in_its_directory(disk):
    disk.write_parts(".tmp/abandoned", "m2")
    assert not disk.commit_list("m2", expect_rows=2)
    disk.write_parts("m3")
    assert not disk.commit_list("m3")
    disk.write_parts(".tmp/m4", "m5")
    assert disk.commit_list("m5") == ["skipped_files"]


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize("second_name", ["m2", "../m2"], ids=["written", "moved"])
@pytest.mark.parametrize("scans_after_staging", [False, True])
def test_moved_backfill_follows_the_earlier_night(
    disk, second_name, has_marker, scans_after_staging
):
    disk.write_parts("../backfill", row_count=3)
    disk.write_parts("../m2")
    if scans_after_staging:
        disk.scanner.scan_dataset("claims")
    if second_name == "m2":
        disk.write_parts("m2")
    else:
        (disk.root / second_name).rename(disk.root / "m2")
    time.sleep(0.2)
    (disk.root / "../backfill").rename(disk.root / "backfill")
    if has_marker:
        (disk.root / "backfill/_SUCCESS").touch()
    assert disk.commit_list("backfill") == ["skipped_files"]
    assert not disk.commit_list("m2", expect_rows=2)
    assert not disk.commit_list("backfill")


def copy_backlog(disk):
    """Imitate `rsync -a`, which copies in the order of the names."""
    disk.write_parts("m10", row_count=3)
    disk.write_parts("m9")
    for month in (10, 9):
        os.utime(disk.root / f"m{month}/part", (month, month))
        time.sleep(0.05)


def test_row_count_orders_a_backlog_whose_times_disagree(disk):
    copy_backlog(disk)
    assert disk.commit_list("m10") == ["skipped_files"]
    assert "skipped_files" in disk.commit_list("m10", expect_rows=5)
    assert not disk.commit_list("m9", expect_rows=2)
    assert not disk.commit_list("m10", expect_rows=5)


EQUAL_SIZES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Both orders have this row count."
)


@EQUAL_SIZES
def test_row_count_orders_a_backlog_of_equal_sizes(disk):
    disk.write_parts("m10", "m9")
    for month in (10, 9):
        os.utime(disk.root / f"m{month}/part", (month, month))
        time.sleep(0.05)
    assert not disk.commit_list("m9", expect_rows=2)
    assert not disk.commit_list("m10", expect_rows=3)


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize("second_name", ["m2", "../m2"], ids=["written", "moved"])
@pytest.mark.parametrize("commits_in_order", [False, pytest.param(True, marks=EQUAL_SIZES)])
def test_moved_backfill_of_equal_size_follows_the_earlier_night(
    disk, second_name, has_marker, commits_in_order
):
    disk.write_parts("../backfill", "../m2")
    disk.scanner.scan_dataset("claims")
    if second_name == "m2":
        disk.write_parts("m2")
    else:
        (disk.root / second_name).rename(disk.root / "m2")
    time.sleep(0.2)
    (disk.root / "../backfill").rename(disk.root / "backfill")
    if has_marker:
        (disk.root / "backfill/_SUCCESS").touch()
    assert disk.commit_list("backfill") == ["skipped_files"]
    if commits_in_order:
        assert not disk.commit_list("m2", expect_rows=2)
        assert not disk.commit_list("backfill")


def test_only_a_whole_list_omits_a_file_that_is_earlier_by_both_times(disk):
    disk.write_parts("m3", "m2")
    assert disk.commit_list("m2", expect_rows=2) == ["skipped_files"]
    assert not disk.commit_list("m1", "m2", incremental=False)
    assert not disk.commit_list("m3")


@pytest.mark.parametrize("incremental", [False, True])
def test_stated_result_commits_beside_unfinished_and_removed_files(disk, incremental):
    disk.write_parts("removed")
    assert not disk.commit_list("removed")
    assert not disk.commit_list(remove=("removed/*",))
    os.utime(disk.root / "removed/part")
    (disk.root / "truncated").write_bytes(b"PAR1")
    disk.write_parts(".tmp", "m2")
    assert disk.commit_list("m2") == ["skipped_files"]
    if incremental:
        assert not disk.commit_list("m2", expect_rows=2)
    else:
        assert not disk.commit_list("m1", "m2", incremental=False)


@pytest.mark.xfail(strict=True, reason="An earlier copy has the same times after a chmod.")
def test_later_temporary_file_with_an_old_modification_time_is_ignored(disk):
    disk.write_parts("m2", ".~tmp~")
    os.utime(disk.root / ".~tmp~/part", (1, 1))
    assert not disk.commit_list("m2")


def delete_state_after_rsync(disk):
    os.utime(disk.root / "year", (1, 1))
    shutil.rmtree(disk.directory / "state")
    disk.restart_scanner()


def test_lost_state_does_not_hide_an_interrupted_correction(disk):
    disk.write_parts("year/m2")
    assert not disk.commit_list("year/m2")
    (disk.root / "year/m2/.part.Xa81Zq").write_bytes(b"PAR1")
    disk.write_parts("year/m3")
    delete_state_after_rsync(disk)
    assert disk.commit_list("year/m3") == ["skipped_files"]


def test_backfill_follows_the_earlier_night_without_state(disk):
    disk.write_parts("year/m2", "year/backfill")
    os.utime(disk.root / "year/backfill/part", (1, 1))
    delete_state_after_rsync(disk)
    assert disk.commit_list("year/backfill") == ["skipped_files"]


def test_row_count_does_not_skip_an_earlier_correction_whose_times_disagree(disk):
    disk.write_parts("m10", "m1-corrected")
    os.utime(disk.root / "m1-corrected/part", (1, 1))  # written first, but copied last
    assert disk.commit_list("m10", expect_rows=2) == ["skipped_files"]
    assert not disk.commit_list("m1", "m10", incremental=False)


def test_row_count_does_not_skip_a_compaction_beside_other_unlisted_files(disk):
    disk.write_parts("m2", row_count=2)
    assert not disk.commit_list("m2")
    disk.write_parts("compacted", row_count=3)
    disk.write_parts("m3", row_count=7)
    disk.write_parts("backfill", row_count=20)
    os.utime(disk.root / "backfill/part", (1, 1))
    assert disk.commit_list("backfill", expect_rows=23) == ["skipped_files"]


@pytest.mark.parametrize("parent", ["", "year/"])
@pytest.mark.parametrize("later_name", ["m2/late", "m4"])
def test_later_delivery_does_not_hide_the_move_of_a_backfill(disk, parent, later_name):
    disk.write_parts("../backfill", f"{parent}m2")
    time.sleep(0.2)
    (disk.root / "../backfill").rename(disk.root / f"{parent}backfill")
    time.sleep(0.2)
    disk.write_parts(parent + later_name, "m5")
    assert disk.commit_list(f"{parent}backfill") == ["skipped_files"]


def test_staged_backfill_follows_an_interrupted_copy(disk):
    disk.write_parts("../backfill", ".tmp")
    (disk.root / "../backfill").rename(disk.root / "backfill")
    assert disk.commit_list("backfill") == ["skipped_files"]


def test_backlog_with_markers_in_a_shared_new_directory_commits_in_order(disk):
    names = "year/m2", "m1/late", "year/m4", "m5"
    for name in names:
        disk.write_parts(name)
        for directory in (disk.root / name, (disk.root / name).parent, disk.root):
            (directory / "_SUCCESS").unlink(missing_ok=True)
            (directory / "_SUCCESS").touch()
    for name in names:
        assert not disk.commit_list(name)


@pytest.mark.parametrize("loses_state", [False, True])
@pytest.mark.parametrize("returns", [False, True])
def test_removed_directory_with_a_marker_is_redelivered_only_if_it_returns(
    disk, returns, loses_state
):
    disk.write_parts("m2")
    if not returns:
        (disk.root / "m2/_SUCCESS").touch()
    assert not disk.commit_list("m2")
    assert not disk.commit_list(remove=("m2/*",))
    time.sleep(0.05)
    if returns:
        directory = (disk.root / "m2").rename(disk.root / "../m2").rename(disk.root / "m2")
        (directory / "_SUCCESS").touch()
    disk.write_parts("m3")
    if loses_state:
        shutil.rmtree(disk.directory / "state")
    disk.restart_scanner()
    assert disk.commit_list("m3") == ["skipped_files"] * returns


def test_returned_directory_is_found_without_any_other_change(disk):
    disk.write_parts("m2")
    assert not disk.commit_list("m2")
    archive = (disk.root / "m2").rename(disk.root / "../m2")
    assert not disk.commit_list(remove=("m2/*",))
    (archive.rename(disk.root / "m2") / "_SUCCESS").touch()
    shutil.rmtree(disk.directory / "state")
    disk.restart_scanner()
    assert disk.commit_list() == ["skipped_files"]


@pytest.mark.xfail(strict=True, reason="A directory that was written in place has the same times.")
def test_moved_backfill_that_gains_a_later_file_follows_the_earlier_night(disk):
    disk.write_parts("../backfill", "m2")
    (disk.root / "../backfill").rename(disk.root / "backfill")
    time.sleep(0.05)
    disk.write_parts("backfill/late", "m5")
    assert disk.commit_list("backfill") == ["skipped_files"]


def test_row_count_does_not_skip_a_rewrite_that_one_rsync_copies_with_a_backfill(disk):
    disk.write_parts("a-backfill", "m1-corrected", "z-backfill")
    for name in ("a-backfill", "z-backfill"):
        os.utime(disk.root / name / "part", (1, 1))
        time.sleep(0.05)
        if name == "a-backfill":
            os.utime(disk.root / "m1-corrected/part")
            time.sleep(0.05)
    assert disk.commit_list("a-backfill", "z-backfill", expect_rows=3) == ["skipped_files"]


UNDATED_SWAP = pytest.mark.xfail(strict=True, reason="A running worker uses the file's own time.")


@pytest.mark.parametrize("restarts", [True, pytest.param(False, marks=UNDATED_SWAP)])
def test_earlier_copy_of_a_removed_directory_is_redelivered(disk, restarts):
    disk.write_parts("m2")
    assert not disk.commit_list("m2")
    (staging := disk.directory / "staging").mkdir()
    shutil.copy(disk.root / "m2/part", staging)
    time.sleep(0.05)
    disk.write_parts("m3")
    assert not disk.commit_list("m3", remove=("m2/*",))
    time.sleep(0.05)
    shutil.rmtree(disk.root / "m2")
    staging.rename(disk.root / "m2")
    time.sleep(0.05)
    disk.write_parts("m4")
    if restarts:
        disk.restart_scanner()
    assert disk.commit_list("m4") == ["skipped_files"]
