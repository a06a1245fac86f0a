"""A job that starts on a candidate snapshot counts only if the commit makes that snapshot."""

import asyncio
from collections import defaultdict
from unittest.mock import AsyncMock, MagicMock

import pytest

from fewround.coordinator.commits import steps
from fewround.coordinator.commits.transaction import RowComparison
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.coordinator.jobs.early_run import EarlyRun
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Snapshot
from tests.support.commits import create_inventories
from tests.support.stores import create_file


@pytest.mark.parametrize(("committed_id", "expected"), [("a", "a"), ("b", None), (None, None)])
def test_only_the_first_candidate_runs_and_only_its_commit_ends_it(committed_id, expected):
    events = []

    async def run_job(snapshot, is_committed):
        events.append(f"start {snapshot.id}")
        try:
            await is_committed.wait()
            return snapshot.id
        finally:
            events.append("end")

    async def run_night():
        async with EarlyRun(run_job) as early:
            for snapshot_id in "ab":
                early.start_job(Snapshot("claims", snapshot_id, ()))
            await asyncio.sleep(0)
            if committed_id is None:
                return None
            await early.record_commit(committed_id)
            return await early.wait_for_result()

    assert asyncio.run(run_night()) == expected
    assert events == ["start a", "end"]


@pytest.mark.parametrize(("moved_count", "has_candidate"), [(2, True), (3, False)])
def test_commit_of_many_changed_blocks_has_no_candidate(
    moved_count, has_candidate, dataset, monkeypatch
):
    async def compare_rows(_driver, _store_id, _difference, _change, on_read):
        on_read()
        return RowComparison([])

    monkeypatch.setattr(steps, "_MAXIMUM_CANDIDATE_CHANGE_COUNT", 2)
    dataset.create_and_commit({"a": [create_file(path) for path in "wxyz"]})
    files = [create_file(f"moved/{path}", path) for path in "wxyz"[:moved_count]]
    files += [create_file(path) for path in "wxyz"[moved_count:] + "n"]
    leader = MagicMock(repository=dataset.open_repository(), replicas=ReplicaCache())
    leader.commit_locks, leader.hash_samples.compare_rows = defaultdict(asyncio.Lock), compare_rows
    leader.driver.scan_dataset = leader.driver.scan_stated_versions = AsyncMock(
        return_value=create_inventories({"a": files})
    )
    leader.driver.core.get_locations.return_value = MagicMock(inventories={}, retired_workers=set())
    leader.deferred_comparisons.create_record.return_value = None
    leader.shared.get_distributor.return_value = None
    candidates = []
    outcome = dataset.run(
        steps.run_commit(leader, "claims", CommitRequest(), None, candidates.append)
    )
    assert outcome.status == "committed"
    assert [snapshot.id for snapshot in candidates] == [outcome.snapshot] * has_candidate
