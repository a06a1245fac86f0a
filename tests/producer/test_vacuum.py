"""`block vacuum` loses no file if it is interrupted."""

from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround import vacuum_directory

PATH = "_retained/n2/month=1/a.parquet"


@pytest.fixture
def directory(tmp_path):
    for path in (PATH, "month=1/a.parquet"):
        (tmp_path / path).parent.mkdir(parents=True)
        pq.write_table(pa.table({"claims": [1]}), tmp_path / path)
    return tmp_path


def run_vacuum(directory, *states):
    """The coordinator gives all blocks the next of `states`, and then fails."""
    remaining = iter(states)
    client = SimpleNamespace(classify_blocks=lambda _, ids: dict.fromkeys(ids, next(remaining)))
    return vacuum_directory(directory, "claims", client)


def test_only_retained_files_and_their_empty_directories_are_deleted(directory):
    assert run_vacuum(directory, "expired", "expired").deleted == [PATH]
    assert list((directory / "_retained").iterdir()) == []
    assert (directory / "month=1/a.parquet").exists()


def test_a_lost_connection_restores_the_files(directory):
    with pytest.raises(StopIteration):
        run_vacuum(directory, "expired")
    assert (directory / PATH).exists()


def test_the_next_call_restores_the_files_of_a_killed_one(directory):
    hidden = directory / "_retained/.vacuum/_deliveries" / PATH
    hidden.parent.mkdir(parents=True)
    (directory / PATH).rename(hidden)
    assert run_vacuum(directory, "needed", "needed").needed_count == 1
    assert (directory / PATH).exists() and not (directory / "_retained/.vacuum").exists()


def test_a_linked_directory_is_not_followed(directory):
    (directory / "_retained/n3").symlink_to(directory)
    assert run_vacuum(directory, "expired", "expired").deleted == [PATH]
