"""The files to restore on a worker, from inventories."""

from msgspec.structs import replace

from fewround.coordinator.datasets import ReplicaCache
from fewround.coordinator.descriptions import find_missing_files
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


def test_uncommitted_correction_is_reported_and_not_overwritten(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    inventories = create_inventories({"a": [X], "b": [replace(RESTATED_X, modified_at=1e10)]})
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
    assert list_missing(dataset, "b", disks | corrected) == [("a", X.path)]


def test_lost_piece_is_listed_after_a_later_commit(dataset):
    dataset.create_and_commit({"a": [Y], "b": [Y]}, replica_count=2)
    disks = {"a": [FIRST_PIECE], "b": [FIRST_PIECE], "c": [SECOND_PIECE], "d": [SECOND_PIECE]}
    dataset.commit(disks, "unchanged")
    assert list_missing(dataset, "new", disks | {"new": []}) == []
    disks |= {"a": [FIRST_PIECE, X], "b": [FIRST_PIECE, X], "d": []}
    assert list_missing(dataset, "new", disks | {"new": []}) == []
    dataset.commit(disks, expect_rows=Y.row_count + X.row_count)
    assert list_missing(dataset, "d", disks) == [("c", SECOND_PIECE.path)]


def test_holder_of_a_piece_gets_no_worker_local_path_of_another_worker(dataset):
    other = create_file(Y.path, "other")
    disks = {"a": [Y], "b": [FIRST_PIECE], "c": [SECOND_PIECE, other], "d": [other]}
    dataset.create_and_commit(disks, replica_count=2, worker_local_paths=True)
    disks["c"] = []
    assert list_missing(dataset, "c", disks) == [("d", Y.path)]
    assert list_missing(dataset, "c", disks, "path_mismatches") == [("a", Y.path)]
    disks["a"] = [FIRST_PIECE, SECOND_PIECE]
    assert list_missing(dataset, "c", disks) == [("a", SECOND_PIECE.path), ("d", Y.path)]


def test_source_has_the_worker_local_path_of_the_lost_copy(dataset):
    copy = replace(X, path="replica/x")
    disks = {"a": [X], "b": [copy], "c": [copy]}
    dataset.create_and_commit({x: [Y] for x in disks}, replica_count=3, worker_local_paths=True)
    dataset.commit(disks, files={f"a:{X.path}": X.block_id})
    assert list_missing(dataset, "a", disks | {"a": []}) == []
    assert list_missing(dataset, "b", disks | {"b": []}) == [("c", copy.path)]
    assert list_missing(dataset, "c", disks | {"c": []}) == [("b", copy.path)]


def test_worker_local_path_follows_a_missed_rename(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2, worker_local_paths=True)
    disks = {"a": [replace(X, path="archive"), Y]}
    assert list_missing(dataset, "b", disks) == [("a", "archive")]
    dataset.commit(disks, files={f"a:{file.path}": file.block_id for file in disks["a"]})
    assert list_missing(dataset, "b", disks) == [("a", "archive")]
