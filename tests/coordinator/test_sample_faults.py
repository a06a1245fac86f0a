"""A commit's sample requests, when a worker dies, pauses or reconnects before it replies."""

import asyncio

import pytest

from fewround.coordinator import samples
from fewround.coordinator.core.events import (
    MessageReceived,
    TimeElapsed,
    WorkerConnected,
    WorkerDisconnected,
)
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.datasets.difference import compute_difference
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.messages import HashSampleReply, Heartbeat, ScanReply
from fewround.protocol.samples import HASH_LIMIT, RowSample
from fewround.store.records import DatasetRecord

# Two files with equal digests, so that a comparison which has both samples refuses the commit.
INVENTORY = Inventory(tuple(FileEntry(name, 32 * name, 10**6) for name in "ab"))


class FakeWorkers:
    """Every worker holds every file. The first request to "faulty" gets no reply."""

    def __init__(self, names):
        self.names, self.lost_request = names, asyncio.get_running_loop().create_future()
        self.driver = Driver(1, self.send_message)
        for name in names:
            self.driver.handle_event(WorkerConnected(name, ()))
            reply = ScanReply(0, "claims", None, 0.0, "version", INVENTORY)
            self.driver.core.get_locations("claims").record_scan(name, reply)

    def send_message(self, name, request):
        if name == "faulty" and not self.lost_request.done():
            self.lost_request.set_result(request)
        else:
            asyncio.get_running_loop().call_soon(self.send_reply, name, request)
        return 0

    def send_reply(self, name, request):
        sample = RowSample(request.maximum_hash, b"", b"", 1, HASH_LIMIT - 1)
        reply = HashSampleReply(request.request_id, [sample] * len(request.ranges))
        self.driver.handle_message(MessageReceived(name, reply), 0)

    def kill_worker(self):
        self.driver.handle_event(WorkerDisconnected("faulty"))

    def pause_worker(self):
        for _ in range(3):
            self.driver.handle_event(TimeElapsed(SILENT_SECONDS / 2))
            for name in self.names[1:]:
                self.driver.handle_event(MessageReceived(name, Heartbeat()))

    def reconnect_worker(self):
        self.kill_worker()
        self.driver.handle_event(WorkerConnected("faulty", ()))

    def resume_worker(self):
        self.pause_worker()
        for _ in range(2):  # a retransmission is answered too
            self.send_reply("faulty", self.lost_request.result())

    def end_term(self):
        self.driver.abort_scans()


@pytest.fixture(autouse=True)
def shorten_polls(monkeypatch):
    monkeypatch.setattr(samples, "_POLL_SECONDS", 0.005)


def list_obstacle_codes(names, inject_fault):
    async def compare_rows():
        workers = FakeWorkers(names)
        dataset = DatasetRecord(
            name="claims",
            worker_count=len(names),
            replica_count=len(names),
            worker_local_paths=False,
        )
        replicas = ReplicaIndex(dataset, dict.fromkeys(names, INVENTORY))
        difference = compute_difference(dataset, {}, set(), CommitRequest(), replicas)
        comparison = asyncio.create_task(workers.driver.samples.compare_rows(difference, 1))
        await workers.lost_request
        inject_fault(workers)
        return [obstacle.code for obstacle in (await comparison).obstacles]

    return asyncio.run(asyncio.wait_for(compare_rows(), 30))


@pytest.mark.parametrize("inject_fault", [FakeWorkers.kill_worker, FakeWorkers.pause_worker])
def test_replica_takes_over_and_a_sole_holder_refuses_the_commit(inject_fault):
    assert list_obstacle_codes(["faulty", "replica"], inject_fault) == ["repeated_rows"]
    assert list_obstacle_codes(["faulty"], inject_fault) == ["comparison_failed"]


@pytest.mark.parametrize("inject_fault", [FakeWorkers.reconnect_worker, FakeWorkers.resume_worker])
def test_sole_holder_that_returns_supplies_its_samples(inject_fault):
    assert list_obstacle_codes(["faulty"], inject_fault) == ["repeated_rows"]


def test_end_of_the_term_ends_the_wait():
    with pytest.raises(ApiError, match="the term has ended"):
        list_obstacle_codes(["faulty"], FakeWorkers.end_term)
