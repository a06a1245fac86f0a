"""A slow leader hands over, but not to a standby that is as slow."""

import asyncio
import shutil
from contextlib import ExitStack
from unittest.mock import AsyncMock, Mock

import pytest

from benchmarks.slowdowns import throttle_process
from fewround.coordinator.leadership import handover
from fewround.coordinator.leadership.handover import Handover
from fewround.store.interface import Offer
from tests.coordinator.processes import (
    TABLE,
    check_result,
    read_log,
    restart_with_faults,
    set_faults,
    submit_fit,
)
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import run_cluster, wait_until
from tests.support.stores import run_in_event_loop

COORDINATORS = [f"coordinator-{number}" for number in (1, 2, 3)]


@pytest.fixture
def cluster(tmp_path):
    write_blocks(TABLE, tmp_path / "data", worker_count=2)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=3) as running:
        yield running
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files


def count_offers(cluster, name):
    return sum(line["event"] == "leader_slow" for line in read_log(cluster, name))


def wait_for_handover(cluster, leader):
    job_ids = []
    wait_until(lambda: job_ids.append(submit_fit(cluster)) or cluster.get_leader() != leader)
    assert count_offers(cluster, leader)
    for job_id in job_ids[-3:]:
        check_result(cluster, job_id)


def test_throttled_leader_hands_over_only_to_a_faster_standby(cluster):
    status = cluster.client.get_status()
    leader = status["leader"]
    with throttle_process(cluster.get_node(leader).read_pid()):
        with ExitStack() as stack:
            for name in set(COORDINATORS) - {leader}:
                stack.enter_context(throttle_process(cluster.get_node(name).read_pid()))
            wait_until(lambda: count_offers(cluster, leader) == 2)  # the first has stood for 10 s
            assert cluster.client.get_status()["epoch"] == status["epoch"]
        wait_for_handover(cluster, leader)


def test_leader_with_a_slow_link_to_etcd_hands_over_unless_all_links_are_slow(cluster):
    for name in COORDINATORS:
        restart_with_faults(cluster, name)
    status = cluster.client.get_status()
    leader = status["leader"]
    offer_count = count_offers(cluster, leader)
    set_faults(cluster, store_delays=dict.fromkeys(COORDINATORS, 0.3))
    wait_until(lambda: count_offers(cluster, leader) == offer_count + 2)
    assert cluster.client.get_status()["epoch"] == status["epoch"]
    set_faults(cluster, store_delays={leader: 0.3})
    wait_for_handover(cluster, leader)


def create_standby(monkeypatch, cpu_share=1.0, store_seconds=0.002, worker_count=10):
    monkeypatch.setattr(handover, "measure_cpu_share", AsyncMock(return_value=cpu_share))
    monkeypatch.setattr(handover, "RECONNECT_GRACE_SECONDS", 0)
    connections = {index: Mock(last_message_time=float("inf")) for index in range(worker_count)}
    standby = Handover(AsyncMock(), connections)
    standby._time_read = AsyncMock(return_value=store_seconds)
    return standby


@pytest.mark.parametrize(
    ("offer", "measures", "is_accepted"),
    [
        (Offer(10, 0.1, 0.002), {}, True),
        (Offer(10, 0.1, 0.002), {"cpu_share": 0.3}, False),
        (Offer(10, 0.1, 0.002), {"store_seconds": 0.3}, False),
        (Offer(10, 0.1, 0.002), {"worker_count": 8}, False),
        (Offer(10, 1.0, 0.3), {}, True),
        (Offer(10, 1.0, 0.3), {"store_seconds": 0.1}, False),
        (Offer(10, 1.0, 0.3), {"cpu_share": 0.1}, False),
        (Offer(10, 0.5, 0.05), {}, False),
        (Offer(4), {}, True),
        (Offer(5), {}, False),
    ],
)
@run_in_event_loop
async def test_standby_must_be_far_better_and_otherwise_no_worse(
    monkeypatch, offer, measures, is_accepted
):
    assert await create_standby(monkeypatch, **measures).accept_offer(offer) == is_accepted


@run_in_event_loop
async def test_process_that_was_slow_takes_over_only_from_an_isolated_leader(monkeypatch):
    standby = create_standby(monkeypatch)
    leadership = asyncio.create_task(standby.offer_leadership(list))
    await asyncio.sleep(0)
    standby._slow_offer = Offer(10, 0.1, 0.002)
    leadership.cancel()
    await asyncio.gather(leadership, return_exceptions=True)
    assert not await standby.accept_offer(Offer(10, 0.01, 1.0))
    assert await standby.accept_offer(Offer(4, 0.01, 1.0))
