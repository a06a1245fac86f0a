"""The commits that release 0.5.0 recorded continue in format 5; see fixtures/record_commits.py."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from fewround.blocks.scanning.scanner import Scanner
from fewround.coordinator.commits.keys import resolve_key
from fewround.coordinator.commits.transaction import commit_dataset
from fewround.protocol.api import CommitRequest
from fewround.protocol.submission_digests import has_submission_digest
from fewround.store.backup import read_backup, restore_backup, write_backup
from tests.support.commits import create_inventories
from tests.support.commits import dataset as dataset
from tests.support.stores import create_file

DIRECTORY = Path(__file__).parents[1] / "fixtures" / "commits-0.5.0"


@pytest.fixture(autouse=True)
def restore_fixture(dataset, tmp_path):
    dataset.run(restore_backup(dataset.store, read_backup(DIRECTORY / "backup.zip"), False))
    yield
    dataset.run(write_backup(dataset.store, tmp_path / "verified.zip"))


def scan_disks(workers, *names):
    files = [create_file(name.partition("=")[0], name) for name in names]
    return create_inventories(dict.fromkeys(workers, files))


def run_commit(dataset, name, inventories, request=None, /, **options):
    request = request or CommitRequest(**options)
    return dataset.run(commit_dataset(dataset.open_repository(), name, request, inventories))


def list_codes(outcome):
    return [obstacle.code for obstacle in outcome.obstacles]


def test_keys_become_names_in_commit_order(dataset):
    disks = scan_disks(["a", "b", "empty"], "x=2", "z", "later")
    first, second, third = dataset.open_repository().datasets["plain"].snapshots
    repetitions = {
        "m@1": (first, {}),
        "m@2": (second, {"files": {"x": create_file("x=2").block_id}, "remove": ("y",)}),
        "m@3": (second, {"expect_rows": 100}),
    }
    for name, (snapshot_id, options) in repetitions.items():
        for field in ("name", "idempotency_key"):
            assert (
                run_commit(dataset, "plain", disks, **options, **{field: name}).snapshot
                == snapshot_id
            )
    outcome = run_commit(dataset, "plain", disks, name="m@1", expect_rows=300)
    assert list_codes(outcome) == ["conflicting_delivery"]
    outcome = run_commit(dataset, "plain", disks, name="next", previous="m@3")
    assert (outcome.previous_snapshot, outcome.row_count) == (third, 300)
    names = list(dataset.open_repository().datasets["plain"].deliveries)
    assert names[:2] + names[-2:] == ["m@1", "m@2", "committed", "next"]


@pytest.mark.parametrize("key", ["m@2", "m@3"], ids=["committed", "unchanged"])
def test_expiry_frees_an_earlier_key(dataset, key):
    expected = dataset.open_repository().datasets["plain"].deliveries
    dataset.run(dataset.open_repository().expire_commit_key("plain", key))
    record = dataset.open_repository().datasets["plain"]
    assert [(name, item.snapshot) for name, item in record.deliveries.items()] == [
        (name, item.snapshot) for name, item in expected.items()
    ]
    assert resolve_key(record, key, None) == f"{key}~2"


def test_earlier_key_of_an_unchanged_commit_is_repeated_by_a_named_token(dataset):
    commit_name_as_bob(dataset, "first")
    record = commit_name_as_bob(dataset, "second")
    assert resolve_key(record, "second", "alice") == "second@alice"
    format_5 = {name: replace(item, submitter=None) for name, item in record.deliveries.items()}
    record = replace(record, deliveries=format_5)
    assert resolve_key(record, "second", "bob") == "second"


def commit_name_as_bob(dataset, name):
    disks = scan_disks(["a", "b", "empty"], "x=2", "z", "later")
    request, repository = CommitRequest(name=name, expect_rows=300), dataset.open_repository()
    outcome = dataset.run(commit_dataset(repository, "plain", request, disks, submitter="bob"))
    assert not outcome.obstacles
    return dataset.open_repository().datasets["plain"]


def test_key_skips_the_name_of_another_submitters_delivery(dataset):
    record = commit_name_as_bob(dataset, "night@alice")
    assert resolve_key(record, "night", "alice") == "night@alice~2"
    assert resolve_key(record, "night@alice", "bob") == "night@alice"


def test_administrators_key_skips_the_name_of_another_submitters_delivery(dataset):
    assert resolve_key(commit_name_as_bob(dataset, "night"), "night", None) == "night~2"


@pytest.mark.parametrize(("key", "expected"), [("night", "night"), ("night@bob", "night@bob~2")])
def test_administrators_key_is_answered_only_by_a_shared_key(dataset, key, expected):
    record = commit_name_as_bob(dataset, key)
    deliveries = {key: replace(record.deliveries[key], has_stated_name=False)}
    assert resolve_key(replace(record, deliveries=deliveries), key, None) == expected


def test_removed_blocks_do_not_count_as_new_files(dataset):
    disks = scan_disks(["a", "empty"], "x=2", "z") | scan_disks("b", "x", "y")
    assert list_codes(run_commit(dataset, "plain", disks)) == ["ambiguous_changes"]
    outcome = run_commit(dataset, "plain", disks, expect_rows=200)
    assert (outcome.status, len(outcome.tombstoned)) == ("unchanged", 2)


def test_only_members_with_committed_files_confirm_the_store(dataset):
    assert dataset.open_repository().datasets["plain"].committed_members == ("a", "b")


@pytest.mark.parametrize(
    ("job_id", "expected"), [("unchanged", 100), ("committed", 200), ("pending", 300)]
)
def test_unfinished_refit_gets_its_own_snapshot(dataset, job_id, expected):
    repository = dataset.open_repository()
    submission = dataset.run(repository.load_submission(job_id))
    assert has_submission_digest(submission, repository.jobs[job_id].submission_digest)
    request = replace(submission.commit, idempotency_key=job_id, request_id=job_id)
    disks = scan_disks(["a", "b", "empty"], "x=2", "z", "later")
    assert run_commit(dataset, "plain", disks, request).row_count == expected


def test_worker_local_locations_are_kept(dataset):
    disks = scan_disks("a", "part=a") | scan_disks("b", "part=b2")
    outcome = run_commit(dataset, "local", disks, remove=("b:part",), expect_rows=200)
    assert [(change.kind, change.previous_id) for change in outcome.changes] == [
        ("replaced", create_file("part=b").block_id)
    ]


def test_blocks_of_a_delta_table_belong_to_it(dataset, tmp_path):
    shutil.copytree(DIRECTORY / "table", tmp_path / "data/table")
    inventories = {"a": Scanner(tmp_path / "data", tmp_path / "state").scan_dataset("table")}
    for status in ("committed", "unchanged"):
        repository = dataset.open_repository()
        record = repository.datasets["table"]
        blocks = dataset.run(repository.load_blocks(record))
        assert {block.table for block in blocks.values()} == record.table_state.tables.keys()
        outcome = run_commit(dataset, "table", inventories)
        assert (outcome.status, outcome.row_count) == (status, 2), outcome.obstacles
