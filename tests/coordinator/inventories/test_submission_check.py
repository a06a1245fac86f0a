"""The check for a forgotten commit of plain files."""

import os
import shutil

import pytest

from fewround.coordinator.inventories import uncommitted


def test_new_file_refuses_a_job_only_on_an_answering_worker(workers):
    workers.write_plain_month(1)
    workers.commit_files()
    path = workers.write_plain_month(2, name="b")
    os.utime(path, (2**32, 2**32))
    assert workers.find_uncommitted("ab") == ["month=2/part-2.parquet"]
    assert not workers.find_uncommitted("a")
    workers.dataset.create(1, require_deliveries=True)
    assert not workers.find_uncommitted("ab")


@pytest.mark.parametrize("event", ["chmod", "marker", "move", "copy"])
def test_removed_file_refuses_no_job(workers, event):
    path = workers.write_plain_month(1)
    workers.write_plain_month(2)
    workers.commit_files()
    assert workers.commit_files(remove=("month=1/*",), expect_rows=1) == [2]
    if event == "chmod":
        path.chmod(0o600)
    elif event == "marker":
        path.with_name("_SUCCESS").touch()
    elif event == "move":
        (workers.data["a"].directory / "old").mkdir()
        path.parent.rename(workers.data["a"].directory / "old/month=1")
    else:
        workers.copy_directory("a", "b")
    assert not workers.find_uncommitted("ab")
    assert workers.commit_files("ab") == {"ambiguous_changes"}
    assert workers.commit_files("ab", expect_rows=1) == [2]


@pytest.mark.parametrize(
    "path", ["_retained/night/a", "_temporary/a", ".a.parquet", "_tmp_month=2/a"]
)
def test_hidden_or_staged_file_refuses_no_job(workers, path):
    workers.write_plain_month(1)
    workers.commit_files()
    workers.data["b"].write_file(path, {"x": [2]})
    assert not workers.find_uncommitted("ab")


@pytest.mark.parametrize("search_count", [0, 32])
@pytest.mark.parametrize("has_local_paths", [False, True])
def test_unreadable_file_refuses_a_job_only_at_a_new_path(
    workers, monkeypatch, search_count, has_local_paths
):
    monkeypatch.setattr(uncommitted, "_MAXIMUM_PATH_SEARCH_COUNT", search_count)
    workers.dataset.create(1, worker_local_paths=has_local_paths)
    path = workers.data["a"].write_file("part-10", {"x": [1]})
    workers.commit_files("ab")
    path.write_bytes(b"PAR1")
    assert not workers.find_uncommitted("ab")  # a damaged copy
    shutil.copy(path, workers.data["b"].directory)
    assert workers.find_uncommitted("ab") == ["part-10"] * has_local_paths
    path.rename(path.with_name("part-1"))
    assert workers.find_uncommitted("a") == ["part-1"]
