"""A delivery's checks start without a paused worker, and a brief pause changes no outcome."""

import asyncio
from types import SimpleNamespace

import pytest

from fewround.coordinator.commits.sources import DiskSource
from fewround.coordinator.core import events
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.driver import Driver
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Inventory
from fewround.protocol.deliveries import Delivery
from fewround.protocol.messages import Heartbeat, Scan, ScanReply
from tests.support.stores import run_in_event_loop

TICK_SECONDS = 0.025
DELIVERY = CommitRequest(deliveries=(Delivery(dataset="claims"),))


async def run_commit(request, pause_seconds):
    """Return the workers of each attempt, with its simulated start and end, if it has one."""
    scans, attempts = {"present": [], "paused": []}, []

    def send_message(worker, message):
        scans[worker] += [message] if isinstance(message, Scan) else []
        return 0

    async def commit_inventories(inventories):
        attempts.append([sorted(inventories), registry.now])
        await source.confirm_absences()
        attempts[-1].append(registry.now)
        return SimpleNamespace(status="committed")

    driver, dataset = Driver(1, send_message), SimpleNamespace(members=tuple(scans), sequence=1)
    source = DiskSource(SimpleNamespace(datasets={"claims": dataset}), driver, "claims")
    registry = driver.core.registry
    for worker in scans:
        driver.handle_event(events.WorkerConnected(worker))
    commit = asyncio.create_task(source.commit_files(request, commit_inventories))
    while not (await asyncio.wait([commit], timeout=0.02 if attempts else 0.001))[0]:
        for worker in ["present", *["paused"] * (registry.now >= pause_seconds)]:
            driver.handle_event(events.MessageReceived(worker, Heartbeat()))
            while scans[worker]:
                reply = ScanReply(scans[worker].pop().scan_id, "claims", None, "v", Inventory())
                driver.handle_event(events.MessageReceived(worker, reply))
        driver.handle_event(events.TimeElapsed(TICK_SECONDS))
    await commit
    return attempts


@run_in_event_loop
async def test_delivery_is_checked_while_a_paused_worker_may_still_answer():
    [(workers, start_seconds, end_seconds)] = await run_commit(DELIVERY, 60)
    assert workers == ["present"]
    assert start_seconds < 0.6 < 1 < end_seconds < SILENT_SECONDS / 2


@run_in_event_loop
async def test_attempt_is_repeated_with_a_worker_that_answers_within_a_second():
    abandoned, completed = await run_commit(DELIVERY, 0.8)
    assert (abandoned[0], len(abandoned)) == (["present"], 2)
    assert (completed[0], len(completed)) == (["paused", "present"], 3)


@pytest.mark.parametrize(("commit", "pause_seconds"), [(DELIVERY, 0.1), (CommitRequest(), 2)])
@run_in_event_loop
async def test_one_attempt_follows_a_short_pause_and_a_scan_of_unstated_files(
    commit, pause_seconds
):
    [(workers, _, _)] = await run_commit(commit, pause_seconds)
    assert workers == ["paused", "present"]
