"""A deferred comparison of 0.6.0 keeps its joined globs, which cover no later commit."""

import msgspec

from fewround.coordinator.commits.hashing.deferred import DeferredComparisons
from fewround.coordinator.commits.transaction import RowComparison, commit_dataset
from fewround.protocol.api import CommitRequest
from fewround.store.records import DeferredComparison
from tests.support.commits import X, Y, Z, create_inventories
from tests.support.commits import dataset as dataset


def test_globs_of_format_5_cover_only_their_own_snapshot(dataset):
    base_id = dataset.create_and_commit({"a": [X]}).snapshot
    repository = dataset.open_repository()
    comparisons = DeferredComparisons(repository, None, None, {})

    def commit_files(files, record):
        async def compare_rows(*_):
            return RowComparison([], deferred=record)

        arguments = "claims", CommitRequest(), create_inventories({"a": files}), compare_rows
        return dataset.run(commit_dataset(repository, *arguments)).snapshot

    saved = msgspec.msgpack.encode([base_id, ["*"]])
    commit_files([X, Y], msgspec.msgpack.decode(saved, type=DeferredComparison))
    record = comparisons.create_record(repository.datasets["claims"], [()], is_complete=True)
    snapshot_id = commit_files([X, Y, Z], record)
    arguments = repository.datasets["claims"], record.base_snapshot, snapshot_id
    allowances = dataset.run(comparisons._load_allowances(*arguments))
    assert [allowances.is_allowed(file.block_id, file.path) for file in (Y, Z)] == [True, False]
