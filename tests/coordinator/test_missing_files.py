"""The files to restore on a worker, from inventories."""

from fewround.coordinator.datasets import ReplicaCache
from fewround.coordinator.descriptions import find_missing_files
from tests.support.commits import RESTATED_X, X, Y, Z, create_inventories
from tests.support.stores import create_file


def list_missing(dataset, worker, disks):
    arguments = (dataset.open_repository(), "claims", worker, create_inventories(disks))
    files = dataset.run(find_missing_files(*arguments, ReplicaCache())).files
    return [(file.holder, file.path) for file in files]


def test_each_of_two_lost_workers_gets_its_own_files(dataset):
    dataset.create_and_commit({"a": [X], "b": [X], "c": [Y], "d": [Y]}, replica_count=2)
    disks = {"a": [X], "c": [Y]}
    assert list_missing(dataset, "b", disks) == [("a", X.path)]
    assert list_missing(dataset, "d", disks) == [("c", Y.path)]
    assert list_missing(dataset, "b", disks | {"new": [X]}) == []


def test_tombstones_and_uncommitted_files_are_neither_counted_nor_listed(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y], "c": [X]}, replica_count=2)
    disks = {"a": [RESTATED_X, Y], "b": [RESTATED_X, Y]}
    assert (
        dataset.commit(
            disks, files={"x": RESTATED_X.block_id, "y": Y.block_id}
        ).under_replicated_count
        == 0
    )
    assert dataset.commit(disks | {"c": [X]}, "unchanged").under_replicated_count == 0
    assert list_missing(dataset, "b", disks | {"c": [X, Z]}) == []


def test_a_worker_local_path_is_restored_only_on_its_last_holder(dataset):
    other = create_file("x", "other")
    disks = {"a": [X], "b": [X], "c": [other], "d": [other]}
    dataset.create_and_commit(disks, replica_count=2, worker_local_paths=True)
    assert list_missing(dataset, "b", disks | {"b": [], "d": []}) == [("a", X.path)]
    dataset.commit(disks | {"d": []}, "unchanged")
    assert list_missing(dataset, "b", disks | {"b": [], "d": []}) == [("a", X.path)]


def test_no_listed_file_overwrites_a_committed_block(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    moved = create_file("x", "y", row_count=10)
    assert list_missing(dataset, "b", {"a": [X], "b": [moved]}) == []
