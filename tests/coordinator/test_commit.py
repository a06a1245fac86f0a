"""One test for each rule of `dataset commit`, through the repository."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from fewround.coordinator import commit_selection
from fewround.coordinator.commit import plan_commit
from fewround.coordinator.datasets import commit_dataset, describe_dataset
from fewround.errors import RefusalError
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import FileProblem, Inventory
from fewround.store.changelog import create_entry
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import create_file, create_piece

X, Y, Z = create_file("x", row_count=1), create_file("y", row_count=10), create_file("z")
RESTATED_X = create_file("x", "restated", row_count=1)
COPY_OF_X = create_file("restored/x", "x", row_count=1)
TRUNCATED = FileProblem("late", "The Parquet footer is missing.")
STALLED = Inventory(stall_reason="No progress.")


def create_inventories(disks):
    return {
        worker: STALLED
        if files is STALLED
        else Inventory(
            tuple(file for file in files if not isinstance(file, FileProblem)),
            tuple(file for file in files if isinstance(file, FileProblem)),
        )
        for worker, files in disks.items()
    }


class Dataset:
    """Each call begins a new term, so all state must come from the store."""

    def __init__(self, runner, store):
        self.run, self.store = runner.run, store
        self.run(store.acquire_leadership("test"))

    def open_repository(self):
        return self.run(Repository.open(self.store))

    def create(self, worker_count, **settings):
        creation = DatasetCreation(name="claims", worker_count=worker_count, **settings)
        self.run(self.open_repository().create_dataset(creation))

    def create_and_commit(self, disks, **settings):
        self.create(len(disks), **settings)
        return self.commit(disks)

    def commit(self, disks, status="committed", **options):
        if isinstance(options.get("files"), list):
            options["files"] = dict.fromkeys(options["files"])
        repository, request = self.open_repository(), CommitRequest(**options)
        mark = repository.mark
        outcome = self.run(commit_dataset(repository, "claims", request, create_inventories(disks)))
        assert outcome.status == status, outcome
        assert status in ("committed", "unchanged") or repository.mark == mark
        assert outcome.snapshot == repository.datasets["claims"].latest_snapshot
        assert (outcome.snapshot != outcome.previous_snapshot) == (status == "committed")
        return outcome

    def expect_refusal(self, code, disks, **options):
        (obstacle,) = self.commit(disks, "refused", **options).obstacles
        assert obstacle.code == code, obstacle
        return obstacle

    def expect_blocks(self, *files):
        repository = self.open_repository()
        snapshot_id = repository.datasets["claims"].latest_snapshot
        blocks = self.run(repository.load_snapshot("claims", snapshot_id)).blocks
        assert [(block.path, block.id, block.row_count) for block in blocks] == sorted(
            (file.path, file.block_id, file.row_count) for file in files
        )

    def describe(self, disks):
        inventories = create_inventories(disks)
        return self.run(describe_dataset(self.open_repository(), "claims", inventories))

    def retire(self, worker):
        self.run(self.open_repository().retire_worker("claims", worker))


@pytest.fixture
def dataset(tmp_path):
    store = SqliteStore(tmp_path)
    with asyncio.Runner() as runner:
        yield Dataset(runner, store)
        runner.run(store.close())


def list_changes(outcome):
    return [(change.kind, change.path) for change in outcome.changes]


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
    "options", [{"remove": ("[y]*",)}, {"expect_rows": 1}, {"files": ["x"]}], ids=str
)
def test_empty_disk_needs_a_confirmation(dataset, options):
    dataset.create_and_commit({"a": [X], "b": [Y]})
    obstacle = dataset.expect_refusal("missing_blocks", {"a": [X], "b": []}, remove=("other",))
    assert (obstacle.paths, obstacle.workers) == (("y",), ("b",))
    assert list_changes(dataset.commit({"a": [X], "b": []}, **options)) == [("removed", "y")]


def test_empty_disk_with_a_replica_changes_nothing(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    dataset.commit({"a": [X], "b": []}, "unchanged")


def test_delivery_in_progress(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    disks = {"a": [X, Y], "b": [X]}
    assert dataset.expect_refusal("under_replicated", disks, expect_rows=11).paths == ("y",)
    dataset.commit(disks, files=["x", "y"])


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


@pytest.mark.parametrize("path", ["month=1/new", "month=1/day=3/new", "compacted"])
@pytest.mark.parametrize("is_deletion_committed", [False, True])
def test_rewrite_onto_other_workers(dataset, path, is_deletion_committed):
    disks = {"a": [OLD, OTHER], "b": [OLD, OTHER]}
    dataset.create_and_commit(disks, replica_count=2)
    disks["a"] = [OTHER]
    if is_deletion_committed:
        dataset.commit(disks, "unchanged")
    new = create_file(path)
    dataset.expect_refusal("incomplete_rewrite", disks | {"c": [new], "d": [new]})
    dataset.commit(disks, "unchanged", expect_rows=110)
    dataset.commit(disks | {"c": [new], "d": [new]})


def test_compaction_into_a_committed_path_that_missed_a_copy(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [Y]})
    dataset.expect_refusal("incomplete_rewrite", {"a": [create_file("x", "xy", 11)], "b": [Y]})
    dataset.commit({"a": [RESTATED_X], "b": [Y]})


@pytest.mark.parametrize(
    "disks",
    [
        {"a": [], "b": [OLD, OTHER, NEW], "c": [X, NEW]},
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
        "empty_disk",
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


def test_failed_comparison_refuses_the_commit(dataset):
    async def compute_fingerprints(snapshot):
        raise RefusalError("unreachable_blocks", "Worker a is silent.")

    dataset.create_and_commit({"a": [X, Y]})
    inventories = create_inventories({"a": [X, Y, create_file("merged", row_count=11)]})
    arguments = (dataset.open_repository(), "claims", CommitRequest())
    (obstacle,) = dataset.run(
        commit_dataset(*arguments, inventories, compute_fingerprints)
    ).obstacles
    assert obstacle.code == "comparison_failed" and "Worker a is silent" in obstacle.message
    inventories = create_inventories({"a": [X, Y, Z]})  # no equal totals, so no comparison
    outcome = dataset.run(commit_dataset(*arguments, inventories, compute_fingerprints))
    assert outcome.status == "committed"


def test_remove_keeps_and_reports_files_that_all_holders_have(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    assert dataset.commit({"a": [X]}, remove=("*",)).retained == ["x"]


@pytest.mark.parametrize(
    "options",
    [{}, {"files": {"x": RESTATED_X.block_id}}, {"expect_rows": 1}, {"remove": ("x",)}],
    ids=str,
)
def test_path_with_different_bytes_on_two_workers(dataset, options):
    dataset.create_and_commit({"a": [X], "b": [X]})
    disks = {"a": [RESTATED_X], "b": [X]}
    obstacle = dataset.expect_refusal("conflicting_versions", disks, **options)
    assert X.block_id in obstacle.message and obstacle.workers == ("a", "b")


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
    assert list_changes(dataset.commit({"a": [first, emptied]})) == [
        ("removed", "e2"),
        ("replaced", "x"),
    ]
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


def test_file_list_is_exact(dataset):
    dataset.create_and_commit({"a": [X, Y]})
    late = create_file("late")
    disks = {"a": [X, Y, Z, late]}
    assert dataset.expect_refusal("missing_listed_files", disks, files=["x", "w"]).paths == ("w",)
    dataset.expect_refusal("missing_listed_files", disks, files={"x": RESTATED_X.block_id})
    assert dataset.commit(disks, files={"x": X.block_id, "z": None}).uncommitted == ["late"]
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
        ({"expect_rows": 11}, [RESTATED_X, Y]),
        ({"files": ["x", "y"]}, [RESTATED_X, Y]),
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
    assert list_changes(dataset.commit({"a": [restated], "b": pieces})) == [("replaced", "z")]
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
    dataset.create_and_commit({"a": [PART_A], "b": [PART_A]}, worker_local_paths=True)
    dataset.expect_refusal("superseded_copies", {"a": [PART_B], "b": [PART_A]})


def test_worker_local_file_list_proves_completeness_only_with_worker_names(dataset):
    dataset.create_and_commit({"a": [PART_A], "b": [PART_B]}, worker_local_paths=True)
    disks = {"a": [PART_A], "b": []}
    dataset.expect_refusal("missing_blocks", disks, files=["part-0"])
    dataset.commit(disks, "refused", files=["a:part-0", "b:part-0"])
    dataset.commit(disks, files=["a:part-0"])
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


def draw_disks(generator, disks):
    """Change a few files at random, on one worker or on all."""
    for _ in range(generator.randrange(3)):
        path, content = generator.choice("pqrst"), generator.randrange(12)
        file = create_file(path, f"content-{content}", row_count=content)
        if content and generator.random() < 0.15:
            file = create_piece(path, file, generator.choice([0, content // 2]), content)
        is_deletion = generator.random() < 0.25
        for worker in generator.choice(["a", "b", "ab", "ab"]):
            disks[worker] = [other for other in disks[worker] if other.path != path]
            disks[worker] += [] if is_deletion else [file]
    return {worker: disks[worker] for worker in generator.choice(["a", "ab", "ab", "ab"])}


def list_all_identities(previous, files, survey):
    return previous.keys() | survey.blocks.keys()


def assert_rows_are_held_or_replaced(previous, blocks):
    new = [block for key, block in blocks.items() if key not in previous]
    new_locations = {location for block in new for location in block.get_locations()}
    for key, block in previous.items():
        names = {*block.get_locations(), *block.former_locations}
        assert key in blocks or not block.row_count or names & new_locations


def draw_request(generator, disks):
    paths = sorted({file.path for files in disks.values() for file in files})
    return CommitRequest(
        files=generator.choice([None, None, dict.fromkeys(paths[generator.randrange(2) :])]),
        remove=generator.choice([(), (), ("*",), ("p",)]),
        reinstate=generator.choice([(), (), ("*",)]),
    )


@pytest.mark.parametrize("worker_local_paths", [False, True])
def test_random_histories_keep_the_invariants(worker_local_paths, monkeypatch):
    generator, accepted_count = random.Random(6), 0
    for _ in range(250):
        record = DatasetRecord(
            name="claims", worker_count=1, replica_count=1, worker_local_paths=worker_local_paths
        )
        blocks, committed_ids, disks = {}, set(), {"a": [], "b": []}
        for _ in range(15):
            inventories = create_inventories(draw_disks(generator, disks))
            request = draw_request(generator, disks)
            plan = plan_commit(record, blocks, committed_ids, request, inventories)
            with monkeypatch.context() as patch:  # skipping settled blocks changes no decision
                patch.setattr(commit_selection, "find_unsettled_identities", list_all_identities)
                assert plan_commit(record, blocks, committed_ids, request, inventories) == plan
            if plan.outcome.status == "refused":
                continue
            accepted_count += 1
            assert request.reinstate or committed_ids.isdisjoint(plan.blocks.keys() - blocks.keys())
            if request.files is None and not request.remove:
                assert_rows_are_held_or_replaced(blocks, plan.blocks)
            entry = create_entry(record, blocks, plan.blocks, committed_ids, 0.0)
            assert (entry.snapshot is not None) == (plan.outcome.status == "committed")
            record, blocks = replace(entry.dataset, members=tuple(plan.members)), plan.blocks
            committed_ids |= entry.new_identities
            retry = replace(request, reinstate=())
            repeated = plan_commit(record, blocks, committed_ids, retry, inventories)
            assert repeated.outcome.status == "unchanged", repeated.outcome
    assert accepted_count > 1000


def test_commit_during_an_empty_disk_does_not_hide_a_later_rewrite(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [Y], "c": [X]}, replica_count=2)
    dataset.commit({"a": [X, Y], "b": [], "c": [X]}, "unchanged")
    rewritten = create_file("rewritten", row_count=11)
    disks = {"a": [X, Y], "b": [rewritten], "c": [X, rewritten]}
    assert dataset.expect_refusal("incomplete_rewrite", disks).paths == ("y",)
