"""The timeout of a submission's scan counts only the time in which the leader runs."""

import asyncio
import time

from fewround.coordinator.inventories import submission_check
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import answer_scan, run_leader
from tests.support.stores import run_in_event_loop


def start_check(leader, monkeypatch, delay_timeout):
    """The core's clock runs, and the worker stays responsive."""
    registry = leader.driver.core.registry
    registry.advance_clock = lambda seconds: setattr(registry, "now", registry.now + seconds)
    monkeypatch.setattr(registry, "await_replies", lambda _: None)
    monkeypatch.setattr(submission_check, "SILENT_SECONDS", 0)
    check = submission_check.SubmissionCheck(leader.repository, leader.driver)
    return asyncio.create_task(check.check_dataset("claims", delay_timeout))


@run_in_event_loop
async def test_pause_of_the_leader_during_the_scan_refuses_no_job(tmp_path, monkeypatch):
    async with run_leader(SqliteStore(tmp_path)) as (leader, connection):
        check = start_check(leader, monkeypatch, delay_timeout=1)
        scan = await connection.scans.get()
        time.sleep(1.1)
        await asyncio.sleep(0.01)
        answer_scan(leader, connection, scan, "a")
        assert await check == submission_check.CheckResult(
            frozenset({"worker"}), snapshot_id=leader.repository.datasets["claims"].latest_snapshot
        )


@run_in_event_loop
async def test_scan_that_outlasts_the_timeout_refuses_the_job(tmp_path, monkeypatch):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        result = await asyncio.wait_for(start_check(leader, monkeypatch, delay_timeout=0.1), 60)
    assert "still listing" in result.refusal.message
