"""The time at which a file has entered a dataset's directory."""

import itertools
import os
import time
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.storage import scanner as scanner_module
from fewround.storage.scanner import Scanner


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("moved", "has_arrived"), [("claims/month=2", True), ("claims", False)])
def test_directory_that_is_moved_back_has_arrived(
    tmp_path, monkeypatch, moved, has_arrived, restarts
):
    """The return of a whole volume is no delivery."""
    for month in (1, 2):
        (directory := tmp_path / f"data/claims/month={month}").mkdir(parents=True)
        pq.write_table(pa.table({"x": [month]}), directory / "part")
    clock = itertools.count(time.time() + 1)
    monkeypatch.setattr(scanner_module, "time", SimpleNamespace(time=clock.__next__), raising=False)
    arguments = tmp_path / "data", tmp_path / "state"
    scanner = Scanner(*arguments)

    def list_change_times():
        inventory = (Scanner(*arguments) if restarts else scanner).scan_dataset("claims")
        return [file.changed_at for file in inventory.files]

    commit_time = max(list_change_times())
    archive = (tmp_path / "data" / moved).rename(tmp_path / "archive")
    list_change_times()
    archive.rename(tmp_path / "data" / moved)
    for _ in range(2):
        assert [x > commit_time for x in list_change_times()] == [False, has_arrived]


def write_part(directory):
    directory.mkdir(parents=True)
    pq.write_table(pa.table({"x": [1]}), directory / "part")
    time.sleep(0.05)  # the next change must have a later time


@pytest.mark.parametrize("state", ["running", "state", "lost"])
def test_only_directory_that_is_moved_back_has_arrived(tmp_path, state):
    write_part(directory := tmp_path / "data/claims/month=1")
    scanner = Scanner(tmp_path / "data", tmp_path / "state")
    (committed,) = scanner.scan_dataset("claims").files
    archive = directory.rename(tmp_path / "archive")
    scanner.scan_dataset("claims")
    archive.rename(directory)
    scanner = scanner if state == "running" else Scanner(tmp_path / "data", tmp_path / state)
    for _ in range(2):
        assert scanner.scan_dataset("claims").files[0].changed_at > committed.changed_at


@pytest.mark.parametrize("change", ["mount", "chmod"])
def test_mount_or_chmod_is_no_arrival(tmp_path, change):
    """Replacing the root imitates a mount, which changes no time of the mounted directory."""
    root = tmp_path / "data/claims"
    write_part(root / "volume")
    scanner = Scanner(tmp_path / "data", tmp_path / "state")
    expected = scanner.scan_dataset("claims").files
    if change == "mount":
        mounted = root.rename(tmp_path / "mounted")
        write_part(root / "other")
        (root / "volume").mkdir()
        scanner.scan_dataset("claims")
        root.rename(tmp_path / "unmounted")
        mounted.rename(root)
    else:
        (root / "volume/part").chmod(0o640)
    assert scanner.scan_dataset("claims").files == expected


def test_directory_that_changes_after_its_return_has_arrived_without_state(tmp_path):
    write_part(directory := tmp_path / "data/claims/month=1")
    (committed,) = Scanner(tmp_path / "data", tmp_path / "state").scan_dataset("claims").files
    directory.rename(tmp_path / "archive").rename(directory)
    (directory / "_SUCCESS").touch()
    (returned,) = Scanner(tmp_path / "data", tmp_path / "lost").scan_dataset("claims").files
    assert returned.latest_arrival_time > committed.latest_arrival_time


def test_only_directory_that_returns_with_a_new_file_has_arrived(tmp_path):
    write_part(directory := tmp_path / "data/claims/month=1")
    scanner = Scanner(tmp_path / "data", tmp_path / "state")
    (committed,) = scanner.scan_dataset("claims").files
    archive = directory.rename(tmp_path / "archive")
    scanner.scan_dataset("claims")
    write_part(archive.rename(directory) / "late")
    assert all(x.changed_at > committed.changed_at for x in scanner.scan_dataset("claims").files)


def test_arrival_during_a_restart_is_later_than_the_reported_rename_time(tmp_path):
    root = tmp_path / "data/claims"
    write_part(tmp_path / "archive")
    write_part(root / "month=2")
    scanner = Scanner(tmp_path / "data", tmp_path / "state")
    scanner.scan_dataset("claims")
    os.utime(root / "month=2", (1, 1))
    time.sleep(0.05)
    commit_time = scanner.scan_dataset("claims").latest_rename_time
    ((tmp_path / "archive").rename(root / "month=1") / "_SUCCESS").touch()
    inventory = Scanner(tmp_path / "data", tmp_path / "state").scan_dataset("claims")
    assert inventory.files[0].changed_at > commit_time


EQUAL_TIMES = pytest.mark.xfail(strict=True, reason="A redelivery changes the same times.")


@pytest.mark.parametrize(
    "change", [*(pytest.param(x, marks=EQUAL_TIMES) for x in ("chmod", "rename")), "rsync"]
)
def test_file_that_stays_on_a_stopped_worker_has_not_arrived(tmp_path, change):
    """Otherwise a removed file counts as delivered again. With rsync, the state is lost."""
    write_part(directory := tmp_path / "data/claims/year=2024/month=1")
    (committed,) = Scanner(tmp_path / "data", tmp_path / "state").scan_dataset("claims").files
    if change == "chmod":
        (directory / "part").chmod(0o640)
    elif change == "rename":
        directory.rename(tmp_path / "archive").rename(directory)
    else:
        write_part(directory.with_name("month=2"))
        os.utime(directory.parent, (1, 1))
    scanner = Scanner(tmp_path / "data", tmp_path / ("lost" if change == "rsync" else "state"))
    assert scanner.scan_dataset("claims").files[0] == committed


def test_resumed_copy_was_created_before_its_last_write(tmp_path):
    write_part(directory := tmp_path / "data/claims")
    resumed_at = time.time()
    time.sleep(0.05)
    pq.write_table(pa.table({"x": [1, 2]}), directory / "part")
    (file,) = Scanner(tmp_path / "data", tmp_path / "state").scan_dataset("claims").files
    assert file.created_at < resumed_at < file.changed_at


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A later file has the same times.")
def test_resumed_copy_without_a_birth_time_precedes_a_marker(tmp_path, monkeypatch):
    """Otherwise a fit that was submitted at `resumed_at` passes over the file."""
    monkeypatch.setattr(scanner_module, "read_birth_time", lambda path: None)
    write_part(directory := tmp_path / "data/claims")
    resumed_at = time.time()
    time.sleep(0.05)
    pq.write_table(pa.table({"x": [1, 2]}), directory / "part")
    (directory / "_SUCCESS").touch()
    (file,) = Scanner(tmp_path / "data", tmp_path / "state").scan_dataset("claims").files
    assert (file.created_at or file.modified_at) < resumed_at
