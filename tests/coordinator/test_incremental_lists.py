"""`--files` with `--incremental`: the list states only the difference from the parent."""

import asyncio

import pytest
from msgspec.structs import replace

from fewround.protocol.api import CommitRequest
from fewround.store.sqlite import SqliteStore
from tests.support.commits import RESTATED_X, Dataset, X, Y, Z, list_changes
from tests.support.stores import create_file

W = replace(create_file("w"), changed_at=1.0, modified_at=1.0)  # of a later delivery


@pytest.fixture(params=["", "a:"], ids=["shared paths", "worker-local paths"])
def prefix(request):
    return request.param


@pytest.fixture
def dataset(tmp_path, prefix):
    with asyncio.Runner() as runner:
        dataset = Dataset(runner, SqliteStore(tmp_path))
        dataset.create(2, worker_local_paths=bool(prefix))
        dataset.commit({"a": [X, Y], "b": [Y]}, expect_rows=11)
        yield dataset
        runner.run(dataset.store.close())


def test_listed_files_are_added_or_replaced_and_the_others_stay(dataset, prefix):
    disks, files = {"a": [W, RESTATED_X, Y, Z], "b": [Y]}, [f"{prefix}x", f"{prefix}z"]
    outcome = dataset.commit(disks, files=files, incremental=True)
    assert list_changes(outcome) == [("replaced", "x"), ("added", "z")]
    assert outcome.uncommitted == ["w"]
    dataset.commit(disks, "unchanged", files=files, incremental=True)
    dataset.expect_blocks(RESTATED_X, Y, Z)


def test_list_states_the_result_while_a_member_is_silent(dataset, prefix):
    dataset.expect_refusal("silent_members", {"a": [X, Y, Z]})
    options = {"files": {f"{prefix}z": Z.block_id}, "incremental": True}
    # With one replica, the silent member may have the only copy of an earlier delivery.
    obstacle = dataset.expect_refusal("silent_members", {"a": [X, Y, Z]}, **options)
    assert "--expect-rows" in obstacle.message
    dataset.commit({"a": [X, Y, Z]}, files=[f"{prefix}z"], incremental=True, expect_rows=111)
    dataset.expect_blocks(X, Y, Z)


def test_list_alone_states_the_result_while_one_of_two_replicas_is_silent(tmp_path):
    with asyncio.Runner() as runner:
        dataset = Dataset(runner, SqliteStore(tmp_path))
        dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
        dataset.expect_refusal("silent_members", {"a": [X, Y, Z]})
        dataset.commit({"a": [X, Y, Z]}, files=["z"], incremental=True)
        dataset.expect_blocks(X, Y, Z)
        runner.run(dataset.store.close())


@pytest.mark.parametrize(
    ("files", "cause"),
    [([Y], "--remove does not match it"), ([RESTATED_X, Y], "the incremental list lacks it")],
)
def test_unstated_change_of_a_committed_file_is_refused(dataset, files, cause):
    outcome = dataset.commit({"a": files, "b": [Y]}, "refused", files=[], incremental=True)
    assert any(cause in obstacle.message for obstacle in outcome.obstacles)


@pytest.mark.parametrize("files", [[Y], [X, Y]], ids=["deleted", "still held"])
def test_remove_states_the_files_that_leave(dataset, files):
    dataset.commit({"a": files, "b": [Y]}, files=[], incremental=True, remove=("x",))
    dataset.expect_blocks(Y)


def test_listed_file_that_has_not_arrived_is_refused(dataset, prefix):
    disks = {"a": [X, Y], "b": [Y]}
    dataset.expect_refusal("missing_listed_files", disks, files=[f"{prefix}z"], incremental=True)


def test_incremental_requires_a_list():
    with pytest.raises(ValueError, match="requires `files`"):
        CommitRequest(incremental=True)
