"""Small files, and a dataset that commits them through the repository."""

import asyncio

import pytest
from msgspec.structs import replace

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.inventories.descriptions import describe_dataset
from fewround.datasets.difference import compute_difference
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import FileEntry, FileProblem, Inventory
from fewround.store.changelog import NO_BLOCKS, pack_blocks
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import create_file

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
            tuple(file for file in files if isinstance(file, FileEntry)),
            tuple(file for file in files if isinstance(file, FileProblem)),
            temporary_paths=tuple(path for path in files if isinstance(path, str)),
        )
        for worker, files in disks.items()
    }


def list_held_blocks(dataset, inventories):
    replicas = ReplicaIndex(dataset, inventories)
    keys = {*replicas.active.whole, *replicas.active.pieces}
    return pack_blocks(dict(replicas.active_blocks.select_items(keys)))


def create_difference(dataset, inventories, latest=NO_BLOCKS, **options):
    """Return the difference from `latest` to a snapshot of all that the workers hold."""
    replicas, blocks = ReplicaIndex(dataset, inventories), list_held_blocks(dataset, inventories)
    request, latest = CommitRequest(**options), pack_blocks(latest)
    return compute_difference(dataset, request, replicas, set(latest), latest, blocks)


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
        record = repository.datasets["claims"]
        outcome = self.run(commit_dataset(repository, "claims", request, create_inventories(disks)))
        assert outcome.status == status, outcome
        if status not in ("committed", "unchanged"):  # only the members may change
            assert replace(repository.datasets["claims"], members=record.members) == record
        if not outcome.delivery:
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
