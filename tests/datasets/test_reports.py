"""What a commit and `dataset show` report about the changes and the workers' files."""

import msgspec
import pytest

from fewround.cli.dataset_text import format_commit, format_description
from fewround.coordinator.catalog import resolve_snapshot
from fewround.coordinator.errors import ApiError
from fewround.protocol import truncation
from fewround.protocol.api import CommitRequest
from fewround.protocol.deliveries import Addition, Delivery
from tests.support.commits import RESTATED_X, STALLED, TRUNCATED, X, Y, Z, list_changes
from tests.support.stores import create_file


def create_delivery(name, *files, **fields):
    additions = tuple(Addition(file.block_id, file.path) for file in files)
    return Delivery(dataset="claims", name=name, additions=additions, **fields)


def test_outcome_has_each_kind_of_change(dataset):
    old, moved = create_file("old"), create_file("moved", "y", 10)
    dataset.create_and_commit({"a": [X, Y, Z, old]})
    dataset.commit({"a": [X, Y, old]}, remove=("z",), expect_rows=111)
    files = [RESTATED_X, moved, Z, create_file("new")]
    outcome = dataset.commit({"a": files}, remove=("x", "old"), reinstate=("z",), expect_rows=211)
    assert list_changes(outcome) == [
        *[("renamed", "moved"), ("added", "new"), ("removed", "old")],
        *[("replaced", "x"), ("reinstated", "z")],
    ]
    assert outcome.changes[3].previous_id == X.block_id
    assert (outcome.previous_row_count, outcome.row_count, outcome.block_count) == (111, 211, 4)


def test_outcome_has_the_files_that_a_delivery_leaves_out(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y], "c": [Y]}, replica_count=2)
    delivery = create_delivery("mon", RESTATED_X, removals=(X.block_id,))
    outcome = dataset.commit({"a": [RESTATED_X, Y, Z], "b": [X, Y]}, deliveries=(delivery,))
    assert [(block.path, block.workers) for block in outcome.tombstoned] == [("x", ("b",))]
    assert (outcome.uncommitted, outcome.silent_workers) == (["z"], ["c"])
    assert (outcome.delivery, outcome.under_replicated_count) == ("mon", 1)


def test_backlog_saves_every_name_and_one_snapshot(dataset):
    dataset.create(1)
    monday = create_delivery("mon", X, Y)
    tuesday = create_delivery("tue", RESTATED_X, previous="mon", removals=(X.block_id,))
    outcome = dataset.commit({"a": [RESTATED_X, Y]}, deliveries=(tuesday, monday))
    assert (outcome.delivery, outcome.superseded) == ("tue", ["mon"])
    repository = dataset.open_repository()
    first, second = repository.datasets["claims"].deliveries.values()
    assert (first.name, first.is_superseded, second.is_superseded) == ("mon", True, False)
    assert sorted(first.added_ids.hex(" ", 16).split()) == sorted([X.block_id, Y.block_id])
    record = repository.datasets["claims"]
    assert [resolve_snapshot(record, "tue")] == list(record.snapshots)
    with pytest.raises(ApiError, match="committed in a backlog"):
        resolve_snapshot(record, "mon")


def test_dry_run_proposes_the_apparent_changes(dataset):
    parent = dataset.create_and_commit({"a": [X, Y]}).snapshot
    disks = {"a": [RESTATED_X, Z]}
    outcome = dataset.commit(disks, "refused", dry_run=True, name="mon")
    assert list_changes(outcome) == [("replaced", "x"), ("removed", "y"), ("added", "z")]
    assert (outcome.proposal.name, outcome.proposal.parent) == ("mon", parent)
    assert dataset.commit(disks, "refused").proposal is None
    dataset.commit(disks, deliveries=(outcome.proposal,))
    dataset.expect_blocks(RESTATED_X, Z)


def test_description_names_missing_and_under_replicated_blocks(dataset):
    first = dataset.create_and_commit({"a": [X, Y], "b": [X, Z], "c": [Y, Z]}, replica_count=2)
    disks = {"a": [RESTATED_X, Y], "b": [RESTATED_X, Z], "c": [Y, Z]}
    second = dataset.commit(disks, remove=("x",), expect_rows=111)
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


def test_stalled_worker_is_a_silent_member_with_a_reason(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    disks = {"a": [X, Y], "b": STALLED}
    obstacle = dataset.expect_refusal("silent_members", disks)
    assert obstacle.workers == ("b",) and "no progress" in obstacle.message
    assert [file.message for file in dataset.describe(disks).unreadable] == ["No progress."]
    assert dataset.commit(disks, expect_rows=11).silent_workers == ["b"]
    assert dataset.describe({}).missing[0].last_workers == ("a", "b")


def test_placement_and_members_follow_the_files_without_a_new_snapshot(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [], "b": [X], "c": []}, "unchanged")
    description = dataset.describe({"a": []})
    assert (description.members, description.missing[0].last_workers) == (["a", "b"], ("b",))


def test_retirement_needs_a_member(dataset):
    dataset.create_and_commit({"a": [X]})
    with pytest.raises(KeyError, match="not a member"):
        dataset.retire("b")


def test_key_and_requirement_can_change_after_the_first_snapshot(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.create(1, key_columns=("policy_id",), require_deliveries=True)
    dataset.create(1)
    description = dataset.describe({"a": [X]})
    assert (description.key_columns, description.require_deliveries) == (["policy_id"], True)


def test_truncated_lists_keep_their_totals_and_every_removal(dataset, monkeypatch):
    monkeypatch.setattr(truncation, "MAXIMUM_LISTED_FILE_COUNT", 2)
    files = [create_file(path) for path in "abcde"]
    assert dataset.create_and_commit({"a": [Z]}).omitted_counts == {}
    description = dataset.describe({"a": files})
    assert [location.path for location in description.uncommitted] == ["a", "b"]
    assert format_description(msgspec.to_builtins(description)).endswith("and 3 more")
    outcome = dataset.commit({"a": files}, remove=("z",), expect_rows=500)
    assert list_changes(outcome) == [("added", "a"), ("removed", "z")]
    assert format_commit(msgspec.to_builtins(outcome)).startswith("5 added, 1 removed")
    outcome = dataset.commit({"a": files}, remove=("*",), expect_rows=0)
    assert outcome.omitted_counts == {"removed": 3, "tombstoned": 3}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"files": {}}, "lists no path"),
        ({"incremental": True}, "requires `files`"),
        ({"deliveries": [{"dataset": "claims"}], "name": "n"}, "cannot be combined"),
    ],
)
def test_contradictory_request_is_invalid(fields, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert(fields, CommitRequest)
