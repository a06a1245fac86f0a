"""One test for each rule of `dataset commit`, through the repository."""

import msgspec
import pytest
from msgspec.structs import replace

from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import FileProblem
from fewround.store.interface import ConflictError
from tests.support.commits import (
    COPY_OF_X,
    RESTATED_X,
    STALLED,
    TRUNCATED,
    X,
    Y,
    Z,
    list_changes,
)
from tests.support.stores import create_file, create_piece

SHORT_Z = create_file("z", "short", row_count=5)


def test_new_files_and_new_bytes_are_ordinary(dataset):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    outcome = dataset.commit({"a": [RESTATED_X], "b": [Y, Z]})
    assert list_changes(outcome) == [("replaced", "x"), ("added", "z")]
    assert outcome.changes[0].previous_id == X.block_id
    assert (outcome.previous_row_count, outcome.row_count, outcome.block_count) == (11, 111, 3)
    dataset.expect_blocks(RESTATED_X, Y, Z)


def test_dry_run_changes_nothing(dataset):
    dataset.create_and_commit({"a": [X]})
    assert list_changes(dataset.commit({"a": [X, Y]}, "dry_run", dry_run=True)) == [("added", "y")]
    dataset.expect_refusal("missing_blocks", {"a": []}, dry_run=True)


@pytest.mark.parametrize(
    "options", [{"remove": ("*",)}, {"expect_rows": 101}, {"files": ["x", "z"]}], ids=str
)
def test_retried_commit_is_harmless(dataset, options):
    dataset.create_and_commit({"a": [X, Y]})
    first = dataset.commit({"a": [RESTATED_X, Z]}, **options)
    assert dataset.commit({"a": [RESTATED_X, Z]}, "unchanged", **options).snapshot == first.snapshot


@pytest.mark.parametrize("options", [{"expect_rows": 111}, {"files": ["x", "y", "z"]}], ids=str)
def test_silent_member(dataset, options):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    assert dataset.expect_refusal("silent_members", {"a": [X, Y, Z]}).workers == ("b",)
    assert dataset.commit({"a": [X, Y, Z]}, **options).silent_workers == ["b"]


def test_silent_member_with_the_only_copy_fails_the_expected_row_count(dataset):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    outcome = dataset.commit({"a": [X]}, "refused", expect_rows=11)
    codes = [obstacle.code for obstacle in outcome.obstacles]
    assert codes == ["silent_members", "missing_blocks", "unexpected_row_count"]


@pytest.mark.parametrize("options", [{"expect_rows": 1}, {"files": ["x"]}], ids=str)
def test_first_commit_with_too_few_workers(dataset, options):
    dataset.create(2)
    assert dataset.expect_refusal("too_few_workers", {"a": [X], "b": []}).workers == ("b",)
    dataset.commit({"a": [X], "b": []}, **options)
    assert dataset.describe({}).members == ["a"]


def test_retired_worker_is_not_awaited_and_its_return_doubles_nothing(dataset):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    dataset.retire("a")
    with pytest.raises(KeyError, match="not a member"):
        dataset.retire("a")
    assert list_changes(dataset.commit({"b": [COPY_OF_X, Y]})) == [("renamed", "restored/x")]
    dataset.commit({"a": [X], "b": [COPY_OF_X, Y]}, "unchanged")
    dataset.expect_blocks(COPY_OF_X, Y)


@pytest.mark.parametrize(
    "options",
    [
        {"remove": ("[y]*",)},
        {"remove": ("y",), "expect_rows": 1},
        {"remove": ("y",), "files": ["x"]},
    ],
    ids=str,
)
def test_empty_disk_needs_a_confirmation(dataset, options):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    obstacle = dataset.expect_refusal("missing_blocks", {"a": [X], "b": []}, remove=("other",))
    assert (obstacle.paths, obstacle.workers) == (("y",), ("b",))
    assert "--expect-rows" not in obstacle.message
    dataset.expect_refusal("missing_blocks", {"a": [X], "b": []}, expect_rows=1)
    dataset.expect_refusal("unlisted_files", {"a": [X], "b": []}, files=["x"])
    assert list_changes(dataset.commit({"a": [X], "b": []}, **options)) == [("removed", "y")]


def test_empty_disk_with_a_replica_changes_nothing(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    dataset.commit({"a": [X], "b": []}, "unchanged")


def test_delivery_in_progress(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    disks = {"a": [X, Y], "b": [X]}
    assert dataset.expect_refusal("under_replicated", disks, expect_rows=11).paths == ("y",)
    dataset.commit(disks, files=["x", "y"])


def test_stalled_worker_is_a_silent_member_with_a_reason(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    disks = {"a": [X, Y], "b": STALLED}
    assert dataset.expect_refusal("stalled_scans", disks).workers == ("b",)
    description = dataset.describe(disks)
    assert description.silent_workers == ["b"]
    assert [(file.worker, file.message) for file in description.unreadable] == [
        ("b", "No progress.")
    ]
    assert dataset.commit(disks, expect_rows=11).silent_workers == ["b"]
    assert dataset.describe({}).missing[0].last_workers == ("a", "b")
    dataset.retire("b")
    dataset.commit(disks, "unchanged")


def test_damaged_copy_at_a_committed_path(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    damaged = FileProblem("x", "The Parquet footer is missing.")
    dataset.expect_refusal("unreadable_files", {"a": [damaged, Y, Z], "b": [X, Y, Z]})
    dataset.commit({"a": [damaged, Y], "b": [X, Y]}, "unchanged", expect_rows=11)


def test_remove_keeps_and_reports_files_that_all_holders_have(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    assert dataset.commit({"a": [X]}, remove=("*",)).retained == ["x"]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"files": {"x": RESTATED_X.block_id}},
        {"expect_rows": 2},
        {"expect_rows": 1, "remove": ("x",)},
        {"remove": ("x",)},
    ],
    ids=str,
)
def test_path_with_different_bytes_on_two_workers(dataset, options):
    dataset.create_and_commit({"a": [X], "b": [X]})
    disks = {"a": [RESTATED_X], "b": [X]}
    obstacle = dataset.expect_refusal("conflicting_versions", disks, **options)
    assert X.block_id in obstacle.message and obstacle.workers == ("a", "b")
    assert dataset.commit(disks, "refused", expect_rows=1).obstacles[0] == obstacle


def test_new_identity_with_two_paths(dataset):
    dataset.create(2)
    disks = {"a": [X], "b": [COPY_OF_X]}
    assert dataset.expect_refusal("duplicate_files", disks).paths == ("restored/x", "x")
    dataset.expect_refusal("duplicate_files", disks, files=["x", "restored/x"])
    dataset.commit(disks, files=["restored/x"])
    dataset.commit(disks, "unchanged")
    dataset.expect_blocks(COPY_OF_X)


def test_empty_files_may_have_equal_bytes(dataset):
    first, second, emptied = (create_file(path, "empty", 0) for path in ("e1", "e2", "x"))
    dataset.create_and_commit({"a": [first, second, X]})
    dataset.expect_blocks(first, second, X)
    dataset.expect_refusal("fewer_rows", {"a": [first, emptied]})
    outcome = dataset.commit({"a": [first, emptied]}, expect_rows=0, remove=("x",))
    assert list_changes(outcome) == [("removed", "e2"), ("replaced", "x")]
    dataset.commit({"a": [first, RESTATED_X]})
    dataset.expect_refusal("tombstoned_versions", {"a": [first, emptied]})


def test_tombstoned_copies_are_reported_and_left_out(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]})
    dataset.commit({"a": [RESTATED_X], "b": [RESTATED_X]}, remove=("y",))
    outcome = dataset.commit({"a": [RESTATED_X], "b": [X, Y]}, "unchanged")
    assert [(block.path, block.workers) for block in outcome.tombstoned] == [
        ("x", ("b",)),
        ("y", ("b",)),
    ]
    outcome = dataset.commit({"a": [RESTATED_X], "b": [X, Y]}, reinstate=("y",))
    assert list_changes(outcome) == [("reinstated", "y")]


@pytest.mark.parametrize(
    "options", [{}, {"expect_rows": 1}, {"expect_rows": 0}, {"files": ["x"]}], ids=str
)
def test_old_disk_needs_reinstate(dataset, options):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [RESTATED_X]})
    outcome = dataset.commit({"a": [X]}, "refused", **options)
    assert "tombstoned_versions" in [obstacle.code for obstacle in outcome.obstacles]
    dataset.commit({"a": [X]}, reinstate=("x",))
    dataset.commit({"a": [X]}, "unchanged", reinstate=("x",))
    dataset.expect_blocks(X)
    dataset.expect_refusal("tombstoned_versions", {"a": [RESTATED_X]})


def test_unexpected_row_count(dataset):
    dataset.create(1)
    obstacle = dataset.expect_refusal("unexpected_row_count", {"a": [Z]}, expect_rows=0)
    assert "100 rows" in obstacle.message


def test_delayed_commit_never_undoes_a_later_one(dataset):
    first = dataset.create_and_commit({"a": [X]}).snapshot
    second = dataset.commit({"a": [X, Y]}, parent=first).snapshot
    delayed = {"files": ["x"], "remove": ("*",)}
    for parent in (first, "none"):
        obstacle = dataset.expect_refusal("stale_parent", {"a": [X, Y]}, parent=parent, **delayed)
        assert obstacle.paths == ("y",) and second in obstacle.message
    dataset.commit({"a": [X, Y]}, "unchanged", parent=first)
    dataset.commit({"a": [X, Y]}, parent=second, **delayed)


def test_idempotency_key_returns_its_own_snapshot(dataset):
    dataset.create(1)
    night = {"expect_rows": 1, "idempotency_key": "night-1"}
    first = dataset.commit({"a": [X]}, parent="none", **night).snapshot
    assert (
        dataset.commit({"a": [RESTATED_X]}, "unchanged", parent="none", **night).snapshot == first
    )
    dataset.commit({"a": [X]}, "unchanged", parent=first, **night)
    dataset.expect_refusal("reused_key", {"a": [RESTATED_X]}, parent=first, **night)
    second = dataset.commit({"a": [X, Y]}).snapshot
    outcome = dataset.commit({"a": [X, Y]}, "unchanged", parent=second, **night)
    assert (outcome.snapshot, outcome.row_count) == (first, 1)
    with pytest.raises(ConflictError, match="other options"):
        dataset.commit({"a": [X, Y]}, idempotency_key="night-1")
    dataset.expect_blocks(X, Y)


@pytest.mark.parametrize("disks", [{"a": [X]}, {"a": [X], "b": [X]}], ids=["equal", "new holder"])
def test_commit_without_changes_keeps_its_idempotency_key(dataset, disks):
    first = dataset.create_and_commit({"a": [X]}).snapshot
    night = {"expect_rows": 1, "idempotency_key": "night/1"}
    dataset.commit(disks, "dry_run", dry_run=True, idempotency_key="night/1")
    assert dataset.commit(disks, "unchanged", parent=first, **night).snapshot == first
    restated = {"a": [RESTATED_X], "b": []}
    dataset.expect_refusal("reused_key", restated, parent=first, **night)
    second = dataset.commit(restated, expect_rows=1, idempotency_key="night/2").snapshot
    for later in (restated, {"a": [RESTATED_X, Y], "b": []}):
        assert dataset.commit(later, "unchanged", parent=second, **night).snapshot == first
    with pytest.raises(ConflictError, match="other options"):
        dataset.commit(restated, idempotency_key="night/1")
    dataset.expect_blocks(RESTATED_X)


def test_file_list_keeps_the_files_of_a_silent_worker(dataset):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    assert dataset.expect_refusal("unlisted_files", {"a": [X]}, files=["x"]).paths == ("y",)
    dataset.commit({"a": [X]}, files=["x"], remove=("y",))


def test_empty_file_list_is_invalid():
    with pytest.raises(msgspec.ValidationError, match="lists no path"):
        msgspec.json.decode(b'{"files": {}}', type=CommitRequest)


@pytest.mark.parametrize(
    "options", [{"expect_rows": 5}, {"files": {"z": SHORT_Z.block_id}}, {"remove": ("z",)}], ids=str
)
def test_shorter_file_needs_a_statement(dataset, options):
    dataset.create_and_commit({"a": [Z]})
    for vague_options in ({}, {"files": ["z"]}):
        obstacle = dataset.expect_refusal("fewer_rows", {"a": [SHORT_Z]}, **vague_options)
        assert "z (5 rows, not 100)" in obstacle.message
    dataset.commit({"a": [SHORT_Z]}, **options)


@pytest.mark.parametrize(
    "options", [{"reinstate": ("x",)}, {"files": {"x": RESTATED_X.block_id}}], ids=str
)
def test_older_version_needs_more_than_an_equal_row_count(dataset, options):
    dataset.create_and_commit({"a": [replace(X, modified_at=20.0)]})
    disks = {"a": [replace(RESTATED_X, modified_at=10.0, changed_at=30.0)]}
    for vague_options in ({}, {"files": ["x"]}, {"expect_rows": 1}):
        assert dataset.expect_refusal("older_versions", disks, **vague_options).paths == ("x",)
    dataset.commit({"a": [replace(RESTATED_X, modified_at=21.0)]}, "dry_run", dry_run=True)
    dataset.commit(disks, **options)


def test_removed_file_that_is_delivered_again_needs_a_statement(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    dataset.commit({"a": [X, Y]}, remove=("y",), expect_rows=1)
    dataset.commit({"a": [X, Y, Z]})  # the copy was left out before
    disks = {"a": [X, replace(Y, changed_at=1.0), Z]}
    assert dataset.expect_refusal("omitted_files", disks).paths == ("y",)
    dataset.commit(disks, reinstate=("y",))


def test_committed_bytes_under_a_second_path_need_a_statement(dataset):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    disks = {"a": [X], "b": [COPY_OF_X, Y]}
    assert dataset.expect_refusal("omitted_files", disks).paths == ("restored/x", "x")
    dataset.commit(disks, "unchanged", expect_rows=11)
    dataset.commit(disks, "unchanged")


@pytest.mark.parametrize("options", [{}, {"expect_rows": 11}, {"files": ["x", "y"]}], ids=str)
def test_temporary_file_refuses_unless_all_hashes_are_listed(dataset, options):
    dataset.create_and_commit({"a": [X]})
    disks = {"a": [X, Y, "month=1/_temporary"]}
    obstacle = dataset.expect_refusal("temporary_files", disks, **options)
    assert (obstacle.paths, obstacle.workers) == (("month=1/_temporary",), ("a",))
    dataset.commit(disks, files={"x": X.block_id, "y": Y.block_id})


@pytest.mark.parametrize(
    "path", ["y.parquet._COPYING_", "y.tmp", "y.tmp.parquet", "month=1.tmp/y", "y.filepart"]
)
def test_visible_temporary_name_refuses_until_its_hash_is_listed(dataset, path):
    dataset.create_and_commit({"a": [X]})
    file = create_file(path)
    for options in ({}, {"expect_rows": 1 + file.row_count}, {"files": ["x"]}):
        assert dataset.expect_refusal("temporary_files", {"a": [X, file]}, **options).paths == (
            path,
        )
    dataset.expect_refusal("temporary_files", {"a": [X, FileProblem(path, "")]}, expect_rows=1)
    dataset.commit({"a": [X, file]}, files={"x": X.block_id, path: file.block_id})
    dataset.commit({"a": [X, Y, file]})


@pytest.mark.parametrize(
    ("files", "options"),
    [([create_file("empty", row_count=0)], x) for x in ({"expect_rows": 0}, {"files": ["empty"]})],
)
def test_snapshot_without_rows_needs_remove(dataset, files, options):
    dataset.create_and_commit({"a": [X, Y]})
    dataset.expect_refusal("missing_blocks", {"a": []}, expect_rows=0)
    assert dataset.expect_refusal("no_rows", {"a": files}, **options).paths == ("x", "y")
    assert dataset.commit({"a": files}, remove=("*",), **options).row_count == 0


def test_change_time_does_not_decrease_when_the_newest_file_is_deleted(dataset):
    dataset.create_and_commit({"a": [replace(X, changed_at=1.0), replace(Y, changed_at=2.0)]})
    dataset.commit({"a": [replace(X, changed_at=1.0)]}, remove=("y",))
    assert dataset.open_repository().datasets["claims"].change_times == {"a": 2.0}


def test_worker_that_has_reported_new_files_is_awaited(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [X, Y], "b": [Z]}, "dry_run", dry_run=True)
    assert dataset.expect_refusal("silent_members", {"a": [X, Y]}).workers == ("b",)
    dataset.retire("b")
    dataset.commit({"a": [X, Y]})


def test_key_can_change_after_the_first_snapshot(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.create(1, key_columns=("policy_id",))
    dataset.create(1)
    description = dataset.describe({"a": [X]})
    assert (description.key_columns, description.row_count) == (["policy_id"], 1)


def test_file_list_is_exact(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    late = create_file("late")
    disks = {"a": [X, Y, Z, late]}
    obstacle = dataset.expect_refusal("missing_listed_files", disks, files=["x", "y", "w"])
    assert obstacle.paths == ("w",)
    dataset.expect_refusal(
        "missing_listed_files", disks, files={"x": RESTATED_X.block_id, "y": None}
    )
    files = {"x": X.block_id, "z": None}
    assert dataset.expect_refusal("unlisted_files", disks, files=files).paths == ("y",)
    assert dataset.commit(disks, files=files, remove=("y",)).uncommitted == ["late"]
    dataset.expect_blocks(X, Z)


def test_listed_path_may_be_held_under_another_name(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [COPY_OF_X, Y]}, files=["x", "y"])
    dataset.expect_blocks(X, Y)


def test_rotated_file_does_not_stand_for_its_undelivered_successor(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.expect_refusal("missing_listed_files", {"a": [COPY_OF_X]}, files=["x", "restored/x"])


def test_rename_onto_a_committed_path_does_not_shrink_the_data(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    moved = create_file("y", "x", row_count=1)
    assert dataset.expect_refusal("missing_blocks", {"a": [moved]}).paths == ("y",)


def test_exchanged_names_are_renames(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    outcome = dataset.commit({"a": [create_file("x", "y", 10), create_file("y", "x", 1)]})
    assert list_changes(outcome) == [("renamed", "x"), ("renamed", "y")]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"remove": ("*x",)}, [RESTATED_X, Y]),
        ({"remove": ("*x",), "expect_rows": 11}, [RESTATED_X, Y]),
        ({"remove": ("*x",), "files": ["x", "y"]}, [RESTATED_X, Y]),
        ({"files": ["x", "y", "restored/x"]}, [RESTATED_X, Y, COPY_OF_X]),
        ({"expect_rows": 12}, [RESTATED_X, Y, COPY_OF_X]),
    ],
)
@pytest.mark.parametrize("is_rename_committed", [False, True])
def test_restated_file_with_a_restored_copy(dataset, options, expected, is_rename_committed):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    if is_rename_committed:
        dataset.commit({"a": [], "b": [COPY_OF_X, Y]})
    disks = {"a": [RESTATED_X], "b": [COPY_OF_X, Y]}
    assert dataset.expect_refusal("superseded_copies", disks).paths == ("restored/x",)
    assert dataset.commit(disks, "refused", expect_rows=11).obstacles[0].code == "superseded_copies"
    if is_rename_committed:
        dataset.expect_refusal("unlisted_files", disks, files=["x", "y"])
    else:
        listed = dataset.commit(disks, "dry_run", dry_run=True, files=["x", "y"])
        assert list_changes(listed) == [("replaced", "x")]
    dataset.commit(disks, **options)
    dataset.commit(disks, "unchanged")
    dataset.expect_blocks(*expected)


def test_former_path_does_not_replace_a_lost_block(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [COPY_OF_X]})
    dataset.expect_refusal("missing_blocks", {"a": [RESTATED_X]})


@pytest.mark.parametrize("options", [{"expect_rows": 11}, {"files": ["x", "y"]}], ids=str)
def test_unreadable_file_blocks_unless_the_result_is_stated(dataset, options):
    dataset.create_and_commit({"a": [X]})
    disks = {"a": [X, Y, TRUNCATED]}
    assert (
        "late on a (The Parquet footer" in dataset.expect_refusal("unreadable_files", disks).message
    )
    outcome = dataset.commit(disks, "refused", files=["x", "late"])
    assert outcome.obstacles[0].code == "unreadable_files"
    dataset.commit(disks, **options)


def test_pieces_hold_their_parent_only_if_they_tile_it(dataset):
    dataset.create_and_commit({"a": [Z], "b": [X]})
    head, tail = create_piece("z.0", Z, 0, 60), create_piece("z.1", Z, 50, 100)
    dataset.commit({"a": [head], "b": [X, tail]}, "unchanged")
    dataset.commit({"a": [head], "b": [X, tail]}, "unchanged", files=["x", "z"])
    dataset.commit({"a": [head], "b": [X, tail]}, "unchanged", files=["x", "z.0", "z.1"])
    dataset.commit({"a": [Z, head], "b": [X, tail]}, "unchanged")
    gap = {"a": [head], "b": [X, create_piece("z.1", Z, 61, 100)]}
    assert dataset.expect_refusal("missing_blocks", gap).paths == ("z",)
    assert [block.path for block in dataset.describe(gap).missing] == ["z"]


def test_pieces_of_a_restated_file_become_tombstones(dataset):
    dataset.create_and_commit({"a": [Z]})
    restated = create_file("z", "restated")
    pieces = [create_piece("z.0", Z, 0, 50), create_piece("z.1", Z, 50, 100)]
    dataset.expect_refusal("superseded_copies", {"a": [restated], "b": pieces})
    outcome = dataset.commit({"a": [restated], "b": pieces}, remove=("z",))
    assert list_changes(outcome) == [("replaced", "z")]
    dataset.commit({"a": [restated], "b": pieces[:1]}, "unchanged")


def test_pieces_of_an_uncommitted_file(dataset):
    dataset.create(2, replica_count=2)
    head, tail = create_piece("z.0", Z, 0, 50), create_piece("z.1", Z, 50, 100)
    dataset.expect_refusal("incomplete_pieces", {"a": [head], "b": [head]})
    dataset.expect_refusal("under_replicated", {"a": [head, tail], "b": [head]})
    assert dataset.commit({"a": [head, tail], "b": [head, tail]}).row_count == 100
    dataset.commit({"a": [head, tail], "b": [head, tail]}, "unchanged")


PART_A, PART_B = create_file("part-0", "a", 1), create_file("part-0", "b", 10)


def test_equal_names_need_worker_local_paths(dataset):
    dataset.create(2)
    obstacle = dataset.expect_refusal("conflicting_versions", {"a": [PART_A], "b": [PART_B]})
    assert "--worker-local-paths" in obstacle.message
    dataset.create_and_commit({"a": [PART_A], "b": [PART_B]}, worker_local_paths=True)
    dataset.expect_blocks(PART_A, PART_B)


def test_worker_local_path_is_replaced_only_on_its_own_worker(dataset):
    dataset.create_and_commit({"a": [PART_A], "b": [PART_B]}, worker_local_paths=True)
    restated = create_file("part-0", "restated", 20)
    obstacle = dataset.expect_refusal("missing_blocks", {"a": [], "b": [restated]})
    assert obstacle.paths == ("a:part-0",)
    dataset.commit({"a": [PART_A], "b": [restated]})
    dataset.expect_blocks(PART_A, restated)
    dataset.expect_refusal("tombstoned_versions", {"a": [PART_A], "b": [PART_B]})


def test_worker_local_restatement_that_reached_one_copy(dataset):
    dataset.create(2, worker_local_paths=True)
    dataset.expect_refusal("ambiguous_replicas", {"a": [PART_A], "b": [PART_A]})
    dataset.commit({"a": [PART_A], "b": [PART_A]}, expect_rows=1)
    dataset.expect_refusal("superseded_copies", {"a": [PART_B], "b": [PART_A]})


def test_worker_local_file_list_proves_completeness_only_with_worker_names(dataset):
    dataset.create_and_commit({"a": [PART_A], "b": [PART_B]}, worker_local_paths=True)
    disks = {"a": [PART_A], "b": []}
    dataset.expect_refusal("missing_blocks", disks, files=["part-0"])
    dataset.commit(disks, "refused", files=["a:part-0", "b:part-0"])
    dataset.expect_refusal("unlisted_files", disks, files=["a:part-0"])
    dataset.commit({"a": [PART_A], "b": [PART_A]}, files=["a:part-0"])
    dataset.expect_blocks(PART_A)


def test_description_names_missing_and_under_replicated_blocks(dataset):
    first = dataset.create_and_commit({"a": [X, Y], "b": [X, Z], "c": [Y, Z]}, replica_count=2)
    second = dataset.commit({"a": [RESTATED_X, Y], "b": [RESTATED_X, Z], "c": [Y, Z]})
    description = dataset.describe({"a": [X, Y, create_file("new"), TRUNCATED], "c": [Y, Z]})
    assert [(b.path, b.id, b.last_workers) for b in description.missing] == [
        ("x", RESTATED_X.block_id, ("a", "b"))
    ]
    assert [(b.path, b.workers, b.last_workers) for b in description.under_replicated] == [
        ("z", ("c",), ("b", "c"))
    ]
    assert [block.path for block in description.uncommitted] == ["new"]
    assert [block.id for block in description.tombstoned] == [X.block_id]
    assert [(file.path, file.worker) for file in description.unreadable] == [("late", "a")]
    assert (description.silent_workers, description.row_count) == (["b"], 111)
    assert [summary.id for summary in description.snapshots] == [second.snapshot, first.snapshot]


def test_unchanged_commit_records_new_holders_and_members(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [], "b": [X]}, "unchanged")
    description = dataset.describe({"a": []})
    assert (description.members, description.missing[0].last_workers) == (["a", "b"], ("b",))
