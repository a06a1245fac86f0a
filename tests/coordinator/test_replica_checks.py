"""The leader's count of under-replicated blocks between commits."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

from fewround.coordinator import replica_checks
from fewround.coordinator.datasets import ReplicaCache, commit_dataset
from fewround.protocol.api import CommitRequest
from tests.support.commits import X, Y, Z, create_inventories


def create_leader(dataset, scan_dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [X, Y]}, replica_count=2)
    return SimpleNamespace(
        repository=dataset.open_repository(),
        driver=SimpleNamespace(scan_dataset=scan_dataset),
        replicas=ReplicaCache(),
        commit_locks=defaultdict(asyncio.Lock),
        under_replicated_counts={},
    )


def test_a_large_loss_gives_a_lower_bound_without_indexing(dataset, monkeypatch):
    async def scan_dataset(_):
        return create_inventories({"a": [X]})

    monkeypatch.setattr(replica_checks, "_MAXIMUM_INDEXED_LOSS_COUNT", 2)
    leader = create_leader(dataset, scan_dataset)
    leader.replicas = None
    assert dataset.run(replica_checks._update_count(leader, "claims"))
    assert leader.under_replicated_counts == {"claims": 2}


def test_a_scan_that_a_commit_has_overtaken_is_discarded(dataset):
    async def scan_dataset(name):
        delivered = create_inventories({"a": [X, Y, Z], "b": [X, Y, Z]})
        await commit_dataset(leader.repository, name, CommitRequest(), delivered)
        return create_inventories({"a": [X, Y], "b": [X, Y]})

    leader = create_leader(dataset, scan_dataset)
    assert not dataset.run(replica_checks._update_count(leader, "claims"))
    assert leader.under_replicated_counts == {}
