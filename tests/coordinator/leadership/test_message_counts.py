"""The leader's work for a write, a broadcast and a submission's check does not grow with load."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from fewround.coordinator.inventories.submission_check import SubmissionCheck
from fewround.coordinator.leadership import acknowledgements
from fewround.coordinator.leadership.acknowledgements import Acknowledgements
from fewround.protocol.datasets import StoreRevision
from fewround.protocol.messages import LeaderState, Registration
from fewround.store.records import Quorum
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import run_leader
from tests.support.stores import run_in_event_loop

WORKERS = [f"w{index}" for index in range(800)]


async def run_ready_tasks():
    for _ in range(5):
        await asyncio.sleep(0)


def start_write(service, repository, revision):
    repository.store_revision = StoreRevision("store", 1, "term", revision)
    repository.decision_revision = revision
    return asyncio.create_task(service.wait_for_decisions(is_required=True))


@run_in_event_loop
async def test_waiting_writes_are_checked_only_once_enough_workers_have_replied(monkeypatch):
    monkeypatch.setattr(acknowledgements, "_CHECK_SECONDS", 600)
    monkeypatch.setattr(acknowledgements, "_RETRANSMISSION_SECONDS", 600)
    quorums, requests = {"all/": (Quorum(frozenset(WORKERS), 400),)}, {}
    repository = Mock(get_records=lambda _: quorums, decision_revision=0)
    list_followers = Mock(return_value=set(WORKERS))
    service = Acknowledgements(repository, Mock(), list_followers, requests.__setitem__)

    async def answer_requests(workers):
        for worker in workers:
            service.record_reply(worker, requests.pop(worker).store_revision.revision)
            await run_ready_tasks()

    first = start_write(service, repository, 1)
    await run_ready_tasks()
    second = start_write(service, repository, 2)
    await run_ready_tasks()
    assert len(requests) == 800 and len(set(map(id, requests.values()))) == 1
    await answer_requests(WORKERS[:399])
    assert not first.done()
    await answer_requests(WORKERS[399:400])
    assert first.done()
    await answer_requests(WORKERS[:399])  # each was asked again as it replied
    assert not second.done()
    await answer_requests(WORKERS[399:400])
    assert second.done()
    assert (first.result(), second.result()) == (None, None)
    assert list_followers.call_count < 10


def test_large_cluster_spreads_an_unawaited_decision_only_after_a_delay(monkeypatch):
    clock = SimpleNamespace(monotonic=Mock(return_value=100.0))
    monkeypatch.setattr(acknowledgements, "time", clock)
    quorums, requests = {"all/": (Quorum(frozenset(WORKERS), 400),)}, {}
    repository = Mock(get_records=lambda _: quorums, decision_revision=0)
    service = Acknowledgements(repository, Mock(), lambda: set(WORKERS), requests.__setitem__)
    for worker in WORKERS:
        service.record_reply(worker, 0)
    service._spread_decisions()
    repository.decision_revision = 1
    for now, expected_count in (100.1, 0), (103.0, 0), (103.5, 800):
        clock.monotonic.return_value = now
        service._spread_decisions()
        assert len(requests) == expected_count


@run_in_event_loop
async def test_each_worker_gets_a_leader_state_that_keeps_changing(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        connections = [SimpleNamespace(name=name, send_message=Mock()) for name in WORKERS[:100]]
        for connection in connections:
            leader.handle_message(connection, Registration(None, ()), 0)
        for index in range(10):
            leader.jobs.active[str(index)] = None
            leader.broadcast_leader_state()
        leader.jobs.active.clear()
        for connection in connections:
            messages = [call.args[0] for call in connection.send_message.call_args_list]
            assert 1 <= sum(isinstance(message, LeaderState) for message in messages) <= 2


@run_in_event_loop
async def test_submissions_during_a_scan_share_the_next_one():
    scans = []

    async def scan_dataset(*_, **__):
        scans.append(asyncio.get_running_loop().create_future())
        return await scans[-1]

    check = SubmissionCheck(Mock(), SimpleNamespace(scan_dataset=scan_dataset))
    submissions = []
    for _ in range(20):
        submissions.append(asyncio.create_task(check._scan_dataset("claims")))
        await run_ready_tasks()
    submissions.pop(1).cancel()
    for index in range(2):
        scans[index].set_result(index)
        await run_ready_tasks()
    assert await asyncio.gather(*submissions) == [0] + [1] * 18
    assert len(scans) == 2
