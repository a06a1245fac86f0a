"""The files to restore on a worker, from inventories."""

import pytest
from msgspec.structs import replace

from fewround.coordinator.history.expiry import vacuum_dataset
from fewround.coordinator.inventories.descriptions import find_missing_files
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.protocol.history import VacuumRequest
from tests.support.commits import RESTATED_X, X, Y, Z, create_inventories
from tests.support.stores import create_file, create_piece

FIRST_PIECE, SECOND_PIECE = create_piece("p0", Y, 0, 4), create_piece("p1", Y, 4, Y.row_count)


def list_missing(dataset, worker, disks, field="files"):
    arguments = (dataset.open_repository(), "claims", worker, create_inventories(disks))
    files = getattr(dataset.run(find_missing_files(*arguments, ReplicaCache())), field)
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
    outcome = dataset.commit(disks | {"c": [X]}, "unchanged", expect_rows=11)
    assert outcome.under_replicated_count == 0
    assert list_missing(dataset, "b", disks | {"c": [X, Z]}) == []


def test_no_listed_file_overwrites_a_committed_block(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    moved = create_file("x", "y", row_count=10)
    assert list_missing(dataset, "b", {"a": [X], "b": [moved]}) == []


def test_uncommitted_correction_is_reported_and_not_overwritten(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    inventories = create_inventories({"a": [X], "b": [RESTATED_X]})
    arguments = (dataset.open_repository(), "claims", "b", inventories, ReplicaCache())
    missing = dataset.run(find_missing_files(*arguments))
    assert (missing.files, [file.path for file in missing.blocked]) == ([], [X.path])


def test_missed_rotation_lists_the_renamed_block_too(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    rotated = [replace(X, path="archive"), RESTATED_X]
    dataset.commit({"a": rotated}, files={file.path: file.block_id for file in rotated})
    assert list_missing(dataset, "b", {"a": rotated, "b": [X]}) == [("a", "archive"), ("a", X.path)]


def test_missed_file_is_listed_for_the_peer_of_its_holder(dataset):
    disks = {"a": [X], "b": [X], "c": [Y], "d": [Y]}
    dataset.create_and_commit(disks, replica_count=2)
    dataset.commit({"a": [X], "c": [Y, Z]}, files={x.path: x.block_id for x in (X, Y, Z)})
    assert list_missing(dataset, "b", disks | {"c": [Y, Z]}) == []
    assert list_missing(dataset, "d", disks | {"c": [Y, Z]}) == [("c", Z.path)]


def test_files_of_a_retired_worker_are_listed_for_its_replacement(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    dataset.run(dataset.open_repository().retire_worker("claims", "b"))
    assert list_missing(dataset, "new", {"a": [X], "new": []}) == [("a", X.path)]


def test_missed_correction_is_listed_for_a_worker_that_shares_no_other_file(dataset):
    disks = {"a": [X, Y], "b": [X, Z], "c": [Y, Z]}
    dataset.create_and_commit(disks, replica_count=2)
    corrected = {"a": [RESTATED_X, Y], "c": [Y, Z]}
    dataset.commit(corrected, files={x.path: x.block_id for x in (RESTATED_X, Y, Z)})
    assert list_missing(dataset, "b", disks | corrected, "blocked") == [("a", X.path)]
    corrected["a"].append(replace(X, path="_retained/tue/x", is_live=False))
    assert list_missing(dataset, "b", disks | corrected) == [("a", X.path)]


def test_outdated_copy_is_overwritten_only_once_its_snapshot_has_expired(dataset):
    dataset.create_and_commit({"a": [X], "b": [X], "c": [X]}, replica_count=3)
    dataset.commit({"a": [RESTATED_X]}, files={X.path: RESTATED_X.block_id})
    disks = {"a": [RESTATED_X], "b": [X], "c": [X]}
    assert list_missing(dataset, "b", disks) == list_missing(dataset, "c", disks) == []
    assert list_missing(dataset, "b", {"a": [RESTATED_X]}, "blocked") == [("a", X.path)]
    dataset.run(vacuum_dataset(dataset.open_repository(), "claims", VacuumRequest(keep=1)))
    assert list_missing(dataset, "b", disks) == [("a", X.path)]


def test_lost_piece_is_listed_after_a_later_commit(dataset):
    dataset.create_and_commit({"a": [Y], "b": [Y]}, replica_count=2)
    disks = {"a": [FIRST_PIECE], "b": [FIRST_PIECE], "c": [SECOND_PIECE], "d": [SECOND_PIECE]}
    dataset.commit(disks, "unchanged")
    assert list_missing(dataset, "new", disks | {"new": []}) == []
    disks |= {"a": [FIRST_PIECE, X], "b": [FIRST_PIECE, X], "d": []}
    assert list_missing(dataset, "new", disks | {"new": []}) == []
    dataset.commit(disks, expect_rows=Y.row_count + X.row_count)
    assert list_missing(dataset, "d", disks) == [("c", SECOND_PIECE.path)]


def test_retained_copy_is_a_source_and_counts_as_a_replica(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    retained = replace(X, path="_retained/tue/x", is_live=False)
    assert list_missing(dataset, "b", {"a": [retained], "b": []}) == [("a", retained.path)]
    assert list_missing(dataset, "b", {"a": [X], "b": [retained]}) == []


def restore_local_files(dataset, worker, disks):
    """Copy the listed files to `worker`, and return its files by path."""
    arguments = (dataset.open_repository(), "claims", worker, create_inventories(disks))
    missing = dataset.run(find_missing_files(*arguments, ReplicaCache()))
    assert not (missing.files or missing.blocked)
    files = {file.path: file for file in disks[worker]}
    for item in missing.renamed:
        assert item.target_path not in files
        [source] = (file for file in disks[item.holder] if file.path == item.path)
        files[item.target_path] = replace(source, path=item.target_path)
    disks[worker] = list(files.values())
    return files


def test_worker_local_file_is_restored_under_its_id_by_its_last_holder(dataset):
    first, second = (create_file("run-1/month=1/x/part", content) for content in "12")
    disks = {"a": [first], "b": [first], "c": [second], "d": [second]}
    dataset.create_and_commit(disks, replica_count=2, worker_local_paths=True)
    disks |= {"b": [], "d": []}
    dataset.commit(disks, "unchanged", expect_rows=200)
    assert list(restore_local_files(dataset, "b", disks)) == [f"month=1/{first.block_id}.parquet"]
    restore_local_files(dataset, "d", disks)
    assert dataset.commit(disks, "unchanged").under_replicated_count == 0


@pytest.mark.parametrize("is_split", [False, True], ids=["renamed file", "piece"])
def test_worker_local_restore_keeps_two_files_that_their_holders_have_at_one_path(
    dataset, is_split
):
    disks = {"a": [X, Y], "b": [X], "c": [Y]}
    dataset.create_and_commit(disks, replica_count=2, worker_local_paths=True)
    moved = (
        [replace(FIRST_PIECE, path=X.path), SECOND_PIECE] if is_split else [replace(Y, path=X.path)]
    )
    disks |= {"a": [], "c": moved}
    assert len(restore_local_files(dataset, "a", disks)) == 1 + len(moved)
    assert dataset.describe(disks).under_replicated == []
    assert dataset.commit(disks, "dry_run", dry_run=True).row_count == 11


def test_worker_local_restore_follows_a_missed_rotation(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2, worker_local_paths=True)
    disks = {"a": [replace(X, path="archive"), RESTATED_X]}
    dataset.commit(disks, expect_rows=2)
    disks["b"] = [X]
    files = restore_local_files(dataset, "b", disks)
    assert files.keys() == {X.path, f"{RESTATED_X.block_id}.parquet"}
    assert dataset.commit(disks, "unchanged").under_replicated_count == 0
