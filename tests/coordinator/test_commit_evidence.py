"""Committed rows leave only on evidence, and a dataset never returns to older files."""

import time

import pytest
from msgspec.structs import replace

from fewround.protocol.datasets import FileProblem
from tests.support.commits import list_changes
from tests.support.stores import create_file, create_piece

# All have 100 rows.
M1, M2, M3, M4 = (replace(create_file(f"m{x}/part"), modified_at=10.0 * x) for x in range(1, 5))
CURRENT, JANUARY = create_file("current", "january"), create_file("january")
NEXT = create_file("current", "february")
PIECES = [create_piece("piece-0", JANUARY, 0, 50), create_piece("piece-1", JANUARY, 50, 100)]


def create_version(file, modified_at, path=None):
    return replace(create_file(path or file.path, (file, modified_at)), modified_at=modified_at)


def list_codes(dataset, disks, **options):
    return {obstacle.code for obstacle in dataset.commit(disks, "refused", **options).obstacles}


def test_row_count_never_keeps_a_file_that_remove_matches(dataset):
    second_part, next_part = create_file("m1/other"), create_file("m4/other")
    dataset.create_and_commit({"a": [M1, M2], "b": [second_part, M3]})
    night = {"remove": ("m1/*",), "expect_rows": 400}
    for files in ([M1, M2], [M2, M4]):  # the delivery has not started, or has reached one worker
        dataset.expect_refusal(
            "unexpected_row_count", {"a": files, "b": [second_part, M3]}, **night
        )
    dataset.commit({"a": [M2, M4], "b": [second_part, M3, next_part]}, **night)
    dataset.expect_blocks(M2, M3, M4, next_part)


@pytest.mark.parametrize(
    "disk",
    [{}, {"b": []}, {"b": [FileProblem("m2", "Permission denied."), M3]}],
    ids=["silent", "empty", "unreadable"],
)
@pytest.mark.parametrize("remove", [(), ("m1/*",)])
def test_row_count_drops_no_file_of_a_failed_holder(dataset, disk, remove):
    dataset.create_and_commit({"a": [M1, M3], "b": [M2]})
    options = {"remove": remove, "expect_rows": 300}
    assert "missing_blocks" in list_codes(dataset, {"a": [M1, M3, M4]} | disk, **options)


@pytest.mark.parametrize(
    "options",
    [
        {"expect_rows": 200},
        {"files": [M1.path, M2.path]},
        {"files": [M1.path], "incremental": True},
    ],
    ids=str,
)
def test_statement_that_the_parent_satisfies_waives_no_silent_member(dataset, options):
    dataset.create_and_commit({"a": [M1, M2], "b": [M1, M2]}, replica_count=2)
    dataset.expect_refusal("silent_members", {"a": [M1, M2]}, **options)
    dataset.commit({"a": [M1, M2]}, "unchanged", files={x.path: x.block_id for x in (M1, M2)})
    dataset.commit({"a": [M2, M3]}, remove=("m1/*",), expect_rows=200)


def test_member_without_its_volume_does_not_hide_a_lagging_replica(dataset):
    dataset.create_and_commit({"a": [M1], "b": [M1], "c": [M2], "d": [M2]}, replica_count=2)
    disks = {"a": [M1], "b": [], "c": [M4], "d": [M4]}
    assert dataset.expect_refusal("empty_members", disks, expect_rows=200).workers == ("b",)
    dataset.commit(disks, "dry_run", dry_run=True, expect_rows=200, remove=("m2/*",))
    dataset.commit(disks, files={x.path: x.block_id for x in (M1, M4)})


def test_former_path_removes_no_block(dataset):
    dataset.create_and_commit({"a": [CURRENT]})
    dataset.commit({"a": [JANUARY]})
    dataset.expect_refusal("unlisted_files", {"a": [NEXT, JANUARY]}, files=["current"])
    dataset.expect_refusal("superseded_copies", {"a": [NEXT, *PIECES]})
    dataset.commit({"a": [NEXT, *PIECES]}, expect_rows=200)
    dataset.expect_blocks(NEXT, JANUARY)


def test_rotation_removes_only_the_named_file(dataset):
    dataset.create_and_commit({"a": [CURRENT, M1]})
    dataset.commit({"a": [NEXT, JANUARY, M1]}, remove=("m1/*",), expect_rows=200)
    dataset.expect_blocks(NEXT, JANUARY)


def test_incremental_list_must_name_a_rotated_file(dataset):
    dataset.create_and_commit({"a": [CURRENT]})
    disks = {"a": [NEXT, JANUARY]}
    dataset.expect_refusal("superseded_copies", disks, files=["current"], incremental=True)
    dataset.commit(disks, files=["current", "january"], incremental=True)
    dataset.expect_blocks(NEXT, JANUARY)


@pytest.mark.parametrize("files", [[], ["january"]])
def test_incremental_list_records_a_rename(dataset, files):
    dataset.create_and_commit({"a": [CURRENT], "b": [CURRENT]})
    lagging = {"a": [JANUARY], "b": [CURRENT]}
    dataset.expect_refusal("duplicate_files", lagging, files=["january"], incremental=True)
    outcome = dataset.commit({"a": [JANUARY], "b": [JANUARY]}, files=files, incremental=True)
    assert list_changes(outcome) == [("renamed", "january")]


def test_incremental_list_skips_no_earlier_delivery(dataset):
    dataset.create_and_commit({"a": [M1]})
    disks = {"a": [replace(x, changed_at=x.modified_at) for x in (M1, M2, M3)]}
    assert dataset.expect_refusal(
        "skipped_files", disks, files=[M3.path], incremental=True
    ).paths == (M2.path,)
    dataset.expect_refusal("skipped_files", disks, files=[], incremental=True)
    for file in (M2, M3):
        dataset.commit(disks, files=[file.path], incremental=True)


def test_bare_path_keeps_the_block_of_another_worker(dataset):
    dataset.create_and_commit({"a": [NEXT], "b": [CURRENT]}, worker_local_paths=True)
    dataset.commit({"a": [NEXT], "b": PIECES}, "unchanged", files=["current"])
    corrected = create_version(NEXT, 1.0)
    dataset.commit({"a": [corrected], "b": [JANUARY]}, files=["current"], incremental=True)
    dataset.expect_blocks(corrected, JANUARY)


@pytest.mark.parametrize("prefix", ["", "a:"])
def test_spare_copy_does_not_stand_for_its_original(dataset, prefix):
    dataset.create_and_commit({"a": [JANUARY]}, worker_local_paths=bool(prefix))
    dataset.commit({"a": [CURRENT, JANUARY]}, "unchanged", expect_rows=100)
    dataset.expect_refusal("missing_blocks", {"a": [NEXT]})
    dataset.expect_refusal("superseded_copies", {"a": [NEXT, JANUARY]}, remove=("*current",))
    dataset.commit({"a": [NEXT, JANUARY]}, files=[f"{prefix}current"], incremental=True)
    dataset.expect_blocks(NEXT, JANUARY)


@pytest.mark.parametrize("prefix", ["", "a:"])
def test_listed_hash_selects_the_pieces_of_a_new_file(dataset, prefix):
    dataset.create(1, worker_local_paths=bool(prefix))
    files = {f"{prefix}january": JANUARY.block_id}
    assert "missing_listed_files" in list_codes(dataset, {"a": PIECES[:1]}, files=files)
    for status in ("committed", "unchanged"):
        dataset.commit({"a": PIECES}, status, files=files)
    dataset.expect_blocks(JANUARY)


@pytest.mark.parametrize("worker_local_paths", [False, True])
def test_new_file_at_the_path_of_a_split_block_does_not_drop_it(dataset, worker_local_paths):
    dataset.create_and_commit({"a": [CURRENT]}, worker_local_paths=worker_local_paths)
    dataset.commit({"a": [], "b": PIECES}, "unchanged")
    disks = {"a": [NEXT], "b": PIECES}
    for options in ({}, {"files": ["current"], "incremental": True}):
        dataset.expect_refusal("superseded_copies", disks, **options)
    dataset.commit(disks, expect_rows=200)
    dataset.commit(disks, remove=("current",), expect_rows=100)
    dataset.expect_blocks(replace(JANUARY, path="piece-0"))


def test_hash_confirms_only_its_own_file(dataset):
    dataset.create_and_commit({"a": [NEXT], "b": [CURRENT]}, worker_local_paths=True)
    corrected, shorter = create_version(NEXT, 1.0), create_file("current", "failed", 1)
    options = {"files": {"current": corrected.block_id}, "incremental": True}
    codes = list_codes(dataset, {"a": [corrected], "b": [shorter]}, **options)
    assert codes == {"fewer_rows", "conflicting_versions"}


@pytest.mark.parametrize("block_id", [None, NEXT.block_id])
def test_bare_path_does_not_select_a_correction_and_its_lagging_replica(dataset, block_id):
    settings = {"worker_local_paths": True, "replica_count": 2}
    dataset.create_and_commit({"a": [CURRENT], "b": [CURRENT]}, **settings)
    files = {"current": block_id}
    dataset.expect_refusal("conflicting_versions", {"a": [NEXT], "b": [CURRENT]}, files=files)
    dataset.commit({"a": [NEXT], "b": [NEXT]}, files=files)
    dataset.expect_blocks(NEXT)


def test_store_without_change_times_has_seen_only_the_files_before_its_last_commit(dataset):
    dataset.create_and_commit({"a": [M1]})
    record = replace(dataset.open_repository().datasets["claims"], change_times={})
    assert (
        record.get_commit_time("a") == record.snapshots[record.latest_snapshot].summary.committed_at
    )


def test_one_file_replaces_at_most_one_block(dataset):
    dataset.create_and_commit({"a": [CURRENT], "b": [NEXT]}, worker_local_paths=True)
    corrected = create_file("current", "corrected", 5000)
    for options in ({}, {"files": ["a:current", "b:current"]}):
        dataset.expect_refusal("missing_blocks", {"a": [corrected], "b": [corrected]}, **options)


@pytest.mark.parametrize(
    "options", [{"files": [M1.path, M2.path]}, {"files": [M2.path], "incremental": True}], ids=str
)
def test_each_listed_path_needs_its_own_block(dataset, options):
    dataset.create_and_commit({"a": [M1, M2]})
    disks = {"a": [M1, replace(M1, path=M2.path)]}
    assert list_codes(dataset, disks, **options) == {"duplicate_files", "missing_blocks"}


def test_reinstate_accepts_no_new_shorter_version(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    emptied = replace(create_version(M2, 50.0), row_count=0)
    dataset.expect_refusal("fewer_rows", {"a": [M1, emptied]}, reinstate=("*",))


@pytest.mark.parametrize(
    ("path", "code"), [(M2.path, "unconfirmed_versions"), ("m2/draft", "missing_blocks")]
)
def test_lagging_replica_replaces_no_block_of_a_silent_holder(dataset, path, code):
    dataset.create_and_commit({"a": [M1], "b": [M1]}, replica_count=2)
    dataset.commit({"a": [M1, M2]}, expect_rows=200)
    dataset.expect_refusal(code, {"b": [M1, create_version(M2, 25.0, path), M3]}, expect_rows=300)
    dataset.commit({"a": [M1, create_version(M2, 25.0), M3]}, expect_rows=300)


@pytest.mark.parametrize("options", [{"reinstate": ("m2/*",)}, {"remove": ("m2/*",)}], ids=str)
def test_older_export_under_another_name_needs_a_confirmation(dataset, options):
    dataset.create_and_commit({"a": [M2]})
    restored = {"a": [create_version(M2, 15.0, "m2/draft")]}
    dataset.expect_refusal("older_versions", restored, expect_rows=100)
    backfill = {"a": [M1, create_version(M2, 25.0, "m2/final")]}
    dataset.commit(backfill, "dry_run", dry_run=True, expect_rows=200)
    dataset.commit(restored, expect_rows=100, **options)


def test_other_bytes_with_an_unchanged_time_are_damage(dataset):
    later_copy = replace(M1, modified_at=11.0, changed_at=11.0)
    dataset.create_and_commit({"a": [M1], "b": [later_copy]})
    damaged = create_version(M1, M1.modified_at)
    disks = {"a": [damaged, M2], "b": []}
    dataset.expect_refusal("damaged_files", disks, expect_rows=200)
    damaged_copy = replace(later_copy, block_id=damaged.block_id)
    dataset.expect_refusal("unconfirmed_versions", {"b": [damaged_copy, M2]}, expect_rows=200)
    dataset.commit(disks, files={file.path: file.block_id for file in disks["a"]})


def test_tombstone_that_arrived_before_its_removal_is_left_out(dataset):
    dataset.create_and_commit({"a": [M1], "b": [M1]}, replica_count=2)
    dataset.commit({"a": [M1, M2]}, expect_rows=200)
    dataset.commit({"a": [M1]}, expect_rows=100)
    dataset.commit({"a": [M1], "b": [M1, replace(M2, changed_at=20.0)]}, "unchanged")
    delivered_again = replace(M2, changed_at=time.time() + 1)
    dataset.expect_refusal("omitted_files", {"a": [M1], "b": [M1, delivered_again]})


@pytest.mark.parametrize("disk", [[], [FileProblem(M2.path, "No footer."), M3]], ids=str)
def test_list_drops_no_file_of_a_failed_holder(dataset, disk):
    dataset.create_and_commit({"a": [M1], "b": [M2]})
    disks, files = {"a": [M1, M3], "b": disk}, {x.path: x.block_id for x in (M1, M3)}
    dataset.expect_refusal("unlisted_files", disks, files=files)
    dataset.commit(disks | {"b": [M3]}, "dry_run", dry_run=True, files=files)
    dataset.commit(disks, files=files, remove=("m2/*",))


@pytest.mark.parametrize("disk", [{}, {"c": []}], ids=["silent", "empty"])
def test_failed_member_may_have_the_files_of_a_retired_holder(dataset, disk):
    dataset.create_and_commit({"a": [M1], "b": [M2], "c": [M1]})
    dataset.retire("b")
    files = {x.path: x.block_id for x in (M1, M3)}
    dataset.expect_refusal("unlisted_files", {"a": [M1, M3]} | disk, files=files)
    dataset.commit({"a": [M1, M3], "c": [M1]}, files=files)


def test_silent_new_member_may_have_a_moved_file(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    dataset.run(dataset.open_repository().add_members("claims", {"b"}, is_new=True))
    dataset.expect_refusal("missing_blocks", {"a": [M1]}, expect_rows=100)
    dataset.commit({"a": [M1], "b": [M1]}, expect_rows=100)


@pytest.mark.parametrize(
    "problem",
    [FileProblem(M2.path, "No footer.", 20.0, True), FileProblem("m2", "Permission denied.")],
    ids=["truncated", "directory"],
)
def test_incremental_list_skips_no_unreadable_delivery(dataset, problem):
    dataset.create_and_commit({"a": [M1], "b": [M1]})
    files, options = [M1, replace(M3, changed_at=30.0)], {"files": [M3.path], "incremental": True}
    disks = {"a": files, "b": [M1, problem]}
    assert dataset.expect_refusal("skipped_files", disks, **options).paths == (problem.path,)
    later_file, damaged_copy = replace(problem, changed_at=40.0), replace(problem, path=M1.path)
    for disk in ([M1, later_file], [damaged_copy]):
        dataset.commit({"a": files, "b": disk}, "dry_run", dry_run=True, **options)
    dataset.commit(disks, expect_rows=200, **options)


def test_backlog_that_is_copied_worker_by_worker_commits_in_order(dataset):
    dataset.create_and_commit({"a": [CURRENT], "b": [CURRENT]})
    first, third, second, fourth = (
        replace(file, changed_at=100.0 + index) for index, file in enumerate((M1, M3, M2, M4))
    )
    disks = {"a": [CURRENT, first, third], "b": [CURRENT, second, fourth]}
    dataset.expect_refusal("skipped_files", disks, files=[M3.path, M4.path], incremental=True)
    for paths in ([M1.path, M2.path], [M3.path, M4.path]):
        dataset.commit(disks, files=paths, incremental=True)


def test_older_export_in_a_sibling_directory_needs_a_confirmation(dataset):
    dataset.create_and_commit({"a": [create_version(M2, 20.0, "m2/run-2/part")]})
    restored = {"a": [create_version(M2, 15.0, "m2/run-1/part")]}
    dataset.expect_refusal("older_versions", restored, expect_rows=100)
    dataset.commit({"a": [create_version(M2, 25.0, "m2/run-3/part")]}, expect_rows=100)


def test_deletion_and_rename_commit_while_a_replica_is_silent(dataset):
    dataset.create_and_commit({"a": [M1, M2], "b": [M1, M2]}, replica_count=2)
    removal = {"remove": ("m1/*",), "expect_rows": 100}
    dataset.expect_refusal("silent_members", {"a": [M1, M2]}, **removal)
    dataset.commit({"a": [M2]}, **removal)
    dataset.commit({"a": [replace(M2, path="renamed")]}, files=["renamed"])


def test_remove_keeps_a_rewritten_part_with_unchanged_bytes(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    equal_part = replace(M1, path="run-2/part-1", modified_at=30.0)
    rewritten = [equal_part, create_version(M2, 30.0, "run-2/part-2")]
    dataset.commit({"a": rewritten}, remove=("m*",), expect_rows=200)
    dataset.expect_blocks(*rewritten)


@pytest.mark.parametrize("path", ["archive/m1-0", "m1-0.old", "m0-0"])
@pytest.mark.parametrize("modified_at", [10.0, 50.0], ids=["moved", "copied"])
def test_remove_keeps_no_archived_part(dataset, path, modified_at):
    dataset.create_and_commit({"a": [replace(M1, path="m1-0"), replace(M2, path="m1-1")]})
    files = [replace(M1, path=path, modified_at=modified_at), replace(M3, path="m2-0")]
    night = {"remove": ("m1-?",), "expect_rows": 200}
    dataset.expect_refusal("unexpected_row_count", {"a": files}, **night)
    dataset.commit({"a": [*files, replace(M4, path="m2-1")]}, **night)


def test_repeated_key_does_not_apply_remove_to_its_own_snapshot(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    disks = {"a": [M1, create_version(M2, 30.0, "m2/final")]}
    night = {"remove": ("m2/*",), "expect_rows": 200, "idempotency_key": "night"}
    snapshot = dataset.commit(disks, **night).snapshot
    assert dataset.commit(disks, "unchanged", parent=snapshot, **night).snapshot == snapshot
    dataset.expect_refusal("reused_key", {"a": [M1]}, parent=snapshot, **night)


def test_refusal_names_the_renamed_files_that_remove_matches(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    disks = {"a": [replace(M1, path="run-2/part-1"), create_version(M2, 30.0, "run-2/part-2")]}
    obstacle = dataset.expect_refusal(
        "unexpected_row_count", disks, remove=("m*",), expect_rows=200
    )
    assert "m1/part (now run-2/part-1)" in obstacle.message
    dataset.commit(disks, expect_rows=200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A backfill leaves the same files.")
def test_file_of_an_old_disk_that_no_commit_has_seen_is_refused(dataset):
    dataset.create_and_commit({"a": [M2], "b": [M3]})
    dataset.commit({"a": [M1, M2], "b": [M3]}, "refused")


@pytest.mark.xfail(strict=True, reason="A correction of only one file leaves the same files.")
def test_half_of_a_correction_does_not_pass_its_row_count(dataset):
    dataset.create_and_commit({"a": [M1], "b": [M2]})
    dataset.commit({"a": [create_version(M1, 30.0)], "b": [M2]}, "refused", expect_rows=200)


@pytest.mark.xfail(strict=True, reason="A window that moves by one part leaves the same files.")
def test_half_of_a_moved_window_does_not_pass_its_row_count(dataset):
    second_part = create_file("m1/other")
    dataset.create_and_commit({"a": [M1, M2], "b": [second_part, M3]})
    dataset.commit({"a": [M2, M4], "b": [second_part, M3]}, "refused", expect_rows=400)


def test_file_that_moved_to_a_silent_earlier_member_is_not_dropped(dataset):
    dataset.create_and_commit({"a": [M1, M2], "b": [M1]})
    dataset.expect_refusal("missing_blocks", {"a": [M1]}, expect_rows=100)
    dataset.expect_refusal("unlisted_files", {"a": [M1]}, files={M1.path: M1.block_id})
    dataset.commit({"a": [M1]}, expect_rows=100, remove=("m2/*",))


def test_one_silent_member_cannot_have_received_two_replicas(dataset):
    dataset.create_and_commit({"a": [M1, M2], "b": [M1, M2], "c": [M1]}, replica_count=2)
    dataset.commit({"a": [M1], "b": [M1]}, expect_rows=100)


def test_incremental_list_skips_no_redelivered_tombstone(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    dataset.commit({"a": [M1]}, expect_rows=100)
    disks = {"a": [M1, replace(M2, changed_at=20.0), replace(M3, changed_at=30.0)]}
    night = {"files": [M3.path], "incremental": True}
    assert dataset.expect_refusal("skipped_files", disks, **night).paths == (M2.path,)
    for options in ({"expect_rows": 200}, {"remove": ("m2/*",)}):
        dataset.commit(disks, "dry_run", dry_run=True, **night, **options)
    dataset.commit(disks, files=[M2.path], incremental=True, reinstate=("m2/*",))
    dataset.commit(disks, **night)


def test_redelivered_tombstone_stays_new_after_the_commit_of_an_earlier_night(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    dataset.commit({"a": [M1]}, expect_rows=100)
    files = [M1, replace(M2, changed_at=35.0), replace(M3, changed_at=30.0)]
    dataset.commit({"a": files}, files=[M3.path], incremental=True)
    disks = {"a": [*files, replace(M4, changed_at=40.0)]}
    dataset.expect_refusal("skipped_files", disks, files=[M4.path], incremental=True)


def test_repeated_key_reinstates_only_a_file_that_has_arrived_again(dataset):
    dataset.create_and_commit({"a": [M1, M2]})
    night = {"remove": ("m2/*",), "reinstate": ("*",), "expect_rows": 100, "idempotency_key": "k"}
    night["parent"] = dataset.commit({"a": [M1, M2]}, **night).snapshot
    dataset.commit({"a": [M1, M2]}, "unchanged", **night)
    dataset.expect_refusal("reused_key", {"a": [M1, replace(M2, changed_at=1.0)]}, **night)


def test_new_member_without_its_volume_does_not_halve_a_delivery(dataset):
    dataset.create_and_commit({"a": [M1]})
    dataset.run(dataset.open_repository().add_members("claims", {"b"}, is_new=True))
    disks = {"a": [M1, M2], "b": []}
    for options in ({}, {"files": {M2.path: M2.block_id}, "incremental": True}):
        assert "--expect-rows" in dataset.expect_refusal("empty_members", disks, **options).message
    dataset.commit(disks, expect_rows=200)
    dataset.commit({"a": [M1, M2, M3], "b": []})


def test_tombstone_of_a_remounted_replica_is_left_out(dataset):
    dataset.create_and_commit({"a": [M1], "b": [M1]}, replica_count=2)
    dataset.commit({"a": [M1, M2], "b": []}, files=[M1.path, M2.path])
    dataset.commit({"a": [M1], "b": []}, files=[M1.path], remove=("m2/*",))
    dataset.commit({"a": [M1], "b": [M1, replace(M2, changed_at=20.0)]}, "unchanged")


def test_modification_times_order_files_whose_change_times_do_not(dataset):
    dataset.create_and_commit({"a": [M1]})
    second, third = (replace(file, changed_at=50.0) for file in (M2, M3))
    for earlier in (second, FileProblem(M2.path, "No footer.", 60.0, True, M2.modified_at)):
        disks = {"a": [M1, earlier, third]}
        dataset.expect_refusal("skipped_files", disks, files=[M3.path], incremental=True)
    for file in (M2, M3):
        dataset.commit({"a": [M1, second, third]}, files=[file.path], incremental=True)


def test_sidecar_on_a_mount_point_hides_no_missing_volume(dataset):
    dataset.create_and_commit({"a": [M1]})
    dataset.run(dataset.open_repository().add_members("claims", {"b"}, is_new=True))
    disks = {"a": [M1, M2], "b": [FileProblem("README.txt", "No footer.", 1.0, True)]}
    options = {"files": {M2.path: M2.block_id}, "incremental": True}
    dataset.expect_refusal("empty_members", disks, **options)
    dataset.commit(disks, expect_rows=200, **options)


def test_silent_replica_does_not_explain_a_truncated_worker_local_file(dataset):
    dataset.create(2, replica_count=2, worker_local_paths=True)
    dataset.commit({"a": [M1], "b": [M1]}, expect_rows=100)
    third, problem = replace(M3, changed_at=30.0), FileProblem(M1.path, "No footer.", 20.0, True)
    options = {"files": {f"{x}:{M3.path}": M3.block_id for x in "cd"}, "incremental": True}
    disks = {"a": [M1], "c": [third], "d": [third]}
    dataset.expect_refusal("skipped_files", disks | {"c": [problem, third]}, **options)
    dataset.commit(disks, **options)
