"""Commits after a rewrite under new names that reached only some holders."""

import pytest

from tests.support.commits import RESTATED_X, X, Y
from tests.support.stores import create_file


def test_rewrite_under_new_names_that_reached_one_replica(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    merged = create_file("merged", row_count=11)
    obstacles = dataset.commit({"a": [merged], "b": [X, Y]}, "refused").obstacles
    assert [obstacle.code for obstacle in obstacles] == ["incomplete_rewrite", "under_replicated"]
    dataset.expect_refusal("incomplete_removal", {"a": [merged], "b": [merged, X]}, remove=("?",))
    outcome = dataset.commit({"a": [merged], "b": [merged, X]}, remove=("?",), expect_rows=11)
    assert [block.path for block in outcome.tombstoned] == ["x"]
    dataset.expect_blocks(merged)


OLD, OTHER = create_file("month=1/old", row_count=10), create_file("month=2/other")
NEW = create_file("month=1/new", row_count=11)


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("is_return_committed", [False, True])
@pytest.mark.parametrize("others", [[], [OTHER]], ids=["only_partition", "two_partitions"])
def test_rewrite_that_missed_an_old_disk(dataset, replica_count, is_return_committed, others):
    workers = "ab"[:replica_count]
    disks = {worker: [OLD, *others] for worker in workers}
    dataset.create_and_commit(disks, replica_count=replica_count)
    if is_return_committed:
        dataset.commit(disks | {"old": [OLD]}, "unchanged")
    disks = {worker: [NEW, *others] for worker in workers} | {"old": [OLD]}
    row_count = sum(file.row_count for file in (NEW, *others))
    for code, options in [
        ("incomplete_rewrite", {}),
        ("unexpected_row_count", {"expect_rows": row_count}),
    ]:
        obstacle = dataset.expect_refusal(code, disks, **options)
        assert (obstacle.paths, obstacle.workers) == ((OLD.path,), ("old",))
        assert f"month=1/old (gone from {', '.join(workers)}; still on old)" in obstacle.message
    dataset.commit(disks, "dry_run", dry_run=True, expect_rows=row_count + OLD.row_count)
    dataset.commit(disks, remove=(OLD.path,), expect_rows=row_count)
    dataset.commit(disks, "unchanged")
    dataset.expect_blocks(NEW, *others)


def test_rewrite_that_missed_the_only_recorded_holder(dataset):
    dataset.create_and_commit({"a": [OLD, X], "b": [OLD], "c": [X]}, replica_count=2)
    dataset.commit({"a": [X], "b": [OLD], "c": [X]}, "unchanged", expect_rows=11)
    disks = {"a": [X, NEW], "b": [OLD], "c": [X, NEW]}
    obstacle = dataset.expect_refusal("incomplete_rewrite", disks)
    assert "month=1/old (fewer than 2 copies; still on b)" in obstacle.message
    dataset.commit(disks, "dry_run", dry_run=True, expect_rows=22)
    dataset.commit(disks, remove=(OLD.path,), expect_rows=12)
    dataset.expect_blocks(X, NEW)


def test_earlier_list_does_not_drop_a_later_file_that_is_lost(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [X, Y]})
    assert dataset.expect_refusal("unlisted_files", {"a": [X]}, files=["x"]).paths == ("y",)
    dataset.commit({"a": [Y]}, "dry_run", dry_run=True, files=["y"])
    dataset.commit({"a": [X]}, files=["x"], remove=("y",))


def test_list_does_not_drop_a_file_that_a_silent_holder_may_have(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    dataset.expect_refusal("unlisted_files", {"a": [Y]}, files=["y"])
    dataset.commit({"a": [Y]}, files=["y"], remove=("x",))


def test_loss_of_a_spare_copy_does_not_block_an_append(dataset):
    dataset.create_and_commit({"a": [OLD], "b": [OLD], "c": [OLD]}, replica_count=2)
    dataset.commit({"a": [NEW], "b": [OLD, NEW], "c": [OLD]})


def test_compaction_into_a_committed_path_that_missed_a_copy(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [Y]})
    dataset.expect_refusal("incomplete_rewrite", {"a": [create_file("x", "xy", 11)], "b": [Y]})
    dataset.commit({"a": [RESTATED_X], "b": [Y]})


@pytest.mark.parametrize(
    "disks",
    [
        {"a": [create_file("2/z")], "b": [OLD, OTHER, create_file("2/z")], "c": [X]},
        {
            "a": [OTHER, create_file("month=3/z")],
            "b": [OLD, OTHER, create_file("month=3/z")],
            "c": [X],
        },
        {"a": [OTHER, NEW], "b": [OLD, OTHER, NEW], "c": [X, OLD]},
        {"a": [OTHER], "b": [OLD, OTHER, NEW], "c": [X, NEW], "d": [OLD]},
    ],
    ids=[
        "other_directory",
        "other_partition",
        "move_to_member",
        "move_to_new_worker",
    ],
)
def test_lost_copy_does_not_block_an_unrelated_append(dataset, disks):
    first_disks = {"a": [OLD, OTHER], "b": [OLD, OTHER], "c": [X]}
    dataset.create(3, replica_count=2)
    dataset.commit(first_disks, files=["x", OLD.path, OTHER.path])
    assert [change.kind for change in dataset.commit(disks).changes] == ["added"]
