"""A job that starts on a candidate snapshot counts only if the commit makes that snapshot."""

import asyncio

import pytest

from fewround.coordinator.early_run import EarlyRun
from fewround.protocol.datasets import Snapshot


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
