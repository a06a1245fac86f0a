"""Which responsive workers lose rows to their replicas, and which do not."""

import pytest

from fewround.coordinator.core import events
from fewround.coordinator.core.machine import Core
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import Block, FileEntry, Inventory, Snapshot
from fewround.protocol.messages import (
    Contribution,
    Heartbeat,
    Release,
    ReleaseRequest,
    Scan,
    ScanReply,
    Task,
    TaskProgress,
    count_rows,
)

ROW_COUNT = 10**6
BLOCKS = tuple(Block(f"{index:02d}", f"{index:02d}.pq", ROW_COUNT) for index in range(60))
INVENTORY = Inventory(tuple(FileEntry(block.path, block.id, ROW_COUNT) for block in BLOCKS))
WORKERS = ("fast", "other", "slow")


class Cluster:
    """Three workers that each hold every block."""

    def __init__(self):
        self.core, self.sent, self.outputs = Core(epoch=1), [], []
        for worker in WORKERS:
            self.handle_event(events.WorkerConnected(worker))

    def handle_event(self, event):
        for instruction in self.core.handle_event(event):
            match instruction:
                case events.Send(worker, Scan() as scan):
                    self.send(worker, ScanReply(scan.scan_id, "claims", None, 0.0, "v", INVENTORY))
                case events.Send(worker, message):
                    self.sent.append((worker, message))
                case events.ResumeProgram():
                    self.outputs.append(instruction)

    def send(self, worker, message):
        self.handle_event(events.MessageReceived(worker, message))

    def start_exchange(self, job_id="job", accepts_quorum=False):
        if job_id not in self.core.jobs:
            snapshot = Snapshot("claims", "1", BLOCKS)
            fields = {"committed_ids": None, "priority": 0, "submitted_at": 0, "delay_timeout": 60}
            self.handle_event(events.JobOpened(job_id=job_id, snapshot=snapshot, **fields))
        fields = {"request": b"", "digest": "", "reply_shape": (0, 0)}
        self.handle_event(
            events.ExchangeRequested(job_id=job_id, accepts_quorum=accepts_quorum, **fields)
        )
        return dict(self.take_messages(Task))

    def take_messages(self, message_type):
        messages, self.sent = self.sent, []
        return [item for item in messages if isinstance(item[1], message_type)]

    def complete_task(self, worker, task, released=()):
        row_count = count_rows(task.ranges) - count_rows(released)
        self.send(
            worker,
            Contribution(
                task.token, task.index, row_count, row_count * 1e-8, Aggregate(), released
            ),
        )

    def report_progress(self, task, seconds, row_count):
        progress = TaskProgress("job", task.token.exchange_index, task.index, seconds, row_count)
        for worker in WORKERS:
            self.send(worker, Heartbeat((progress,) if worker == "slow" else ()))
        self.handle_event(events.TimeElapsed(0.1))


@pytest.fixture
def cluster():
    return Cluster()


def leave_slow_task(cluster):
    tasks = cluster.start_exchange()
    for worker in WORKERS[:2]:
        cluster.complete_task(worker, tasks[worker])
    return tasks["slow"]


def test_task_that_waits_in_a_queue_is_not_hedged(cluster):
    task = leave_slow_task(cluster)
    for _ in range(80):
        cluster.report_progress(task, 0.0, 0)
    assert cluster.sent == []


def test_task_without_progress_is_hedged_once_decoding_would_be_faster(cluster):
    task = leave_slow_task(cluster)
    cluster.report_progress(task, 0.7, 0)
    assert cluster.sent == []
    cluster.report_progress(task, 1.0, 0)
    hedges = [hedge for _, hedge in cluster.take_messages(Task)]
    assert sorted(rows for hedge in hedges for rows in hedge.ranges) == sorted(task.ranges)
    assert all(len(hedge.borrowed_block_ids) == len(hedge.ranges) for hedge in hedges)


@pytest.mark.parametrize("is_release_lost", [False, True])
def test_idle_replicas_take_the_end_of_a_slow_task(cluster, is_release_lost):
    task = leave_slow_task(cluster)
    cluster.report_progress(task, 0.2, 5 * ROW_COUNT)
    [(_, request)] = cluster.take_messages(ReleaseRequest)
    assert set(request.ranges) == set(sorted(task.ranges)[-len(request.ranges) :])
    released = request.ranges[:-1]  # the worker has started the other range
    if not is_release_lost:
        cluster.send("slow", Release(task.token, task.index, released))
    cluster.complete_task("slow", task, released)
    cluster.handle_event(events.TimeElapsed(0.01))
    for worker, hedge in cluster.take_messages(Task):
        cluster.complete_task(worker, hedge)
    [result] = cluster.outputs
    counted = sorted(rows for entry in result.contributions for rows in entry.ranges)
    assert counted == [(block.id, 0, ROW_COUNT) for block in BLOCKS]
    assert not any(result.discarded.values())
    following = cluster.start_exchange()
    assert sum(count_rows(task.ranges) for task in following.values()) == len(BLOCKS) * ROW_COUNT


def test_replicas_that_compute_for_another_job_take_nothing(cluster):
    task = leave_slow_task(cluster)
    cluster.start_exchange("second")
    cluster.report_progress(task, 0.2, 5 * ROW_COUNT)
    assert cluster.sent == []


def test_returning_worker_gets_its_rows_back(cluster):
    before = cluster.start_exchange("first")
    cluster.handle_event(events.WorkerDisconnected("slow"))
    assert cluster.start_exchange("second").keys() == {"fast", "other"}
    cluster.handle_event(events.WorkerConnected("slow"))
    assert set(cluster.start_exchange("third")["slow"].ranges) == set(before["slow"].ranges)


def test_replicas_cover_for_a_worker_that_warms_up_unless_many_do(cluster, monkeypatch):
    monkeypatch.setattr("fewround.coordinator.core.worker_registry._MAXIMUM_WARMING_SHARE", 0.4)
    cluster.send("slow", Heartbeat(is_warming_up=True))
    assert cluster.start_exchange("first").keys() == {"fast", "other"}
    cluster.send("other", Heartbeat(is_warming_up=True))
    assert cluster.start_exchange("second").keys() == set(WORKERS)
