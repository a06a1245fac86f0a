"""A worker that stays slow has its tasks hedged from their start, and only while it is slow."""

import random

import pytest

from fewround.coordinator.core import events
from fewround.coordinator.core.machine import Core
from fewround.coordinator.core.slow_workers import SlowWorkers, TaskTiming
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import Block, FileEntry, Inventory, Snapshot
from fewround.protocol.messages import Contribution, Scan, ScanReply, Task, count_rows

WORKERS = [f"w{index}" for index in range(12)]
BLOCKS = tuple(Block(f"{index:032x}", f"{index}.pq", 10**5) for index in range(132))
INVENTORY = Inventory(tuple(FileEntry(block.path, block.id, block.row_count) for block in BLOCKS))


class Cluster:
    """Workers hold every block. Those in `slow_workers` take ten times as long."""

    def __init__(self):
        self.core, self.slow_workers, self.tasks, self.result = Core(epoch=1), set(), [], None
        for worker in WORKERS:
            self.handle_event(events.WorkerConnected(worker))

    def handle_event(self, event):
        for instruction in self.core.handle_event(event):
            match instruction:
                case events.Send(worker, Scan() as scan):
                    reply = ScanReply(scan.scan_id, "claims", None, "v", INVENTORY)
                    self.handle_event(events.MessageReceived(worker, reply))
                case events.Send(worker, Task() as task):
                    self.tasks.append((worker, task))
                case events.ResumeProgram():
                    self.result = instruction

    def run_job(self, measures_speed=True):
        """Return the seconds of its last exchange, and that exchange's rows by worker."""
        fields = {"job_id": "job", "priority": 0, "submitted_at": 0, "delay_timeout": 60}
        self.handle_event(events.JobOpened(snapshot=Snapshot("claims", "1", BLOCKS), **fields))
        seconds = [self.run_exchange(measures_speed) for _ in range(2)][-1]
        self.handle_event(events.JobClosed("job"))
        row_counts = dict.fromkeys(WORKERS, 0)
        for entry in self.result.contributions:
            row_counts[entry.worker] += entry.ranges.row_count
        assert sum(row_counts.values()) == len(BLOCKS) * 10**5
        return seconds, row_counts

    def run_exchange(self, measures_speed):
        self.tasks, self.result, finish_times, replies = [], None, dict.fromkeys(WORKERS, 0.0), []
        fields = {"request": b"", "digest": "", "reply_shape": (0, 0), "accepts_quorum": False}
        self.handle_event(
            events.ExchangeRequested(job_id="job", measures_speed=measures_speed, **fields)
        )
        for worker, task in self.tasks:
            row_count = count_rows(task.ranges)
            seconds = row_count * (1e-6 if worker in self.slow_workers else 1e-7)
            finish_times[worker] += seconds
            reply = Contribution(task.token, task.index, row_count, seconds, Aggregate())
            replies.append((finish_times[worker], worker, reply))
        start_time = self.core.registry.now
        for finish_time, worker, reply in sorted(replies, key=lambda item: item[0]):
            self.core.registry.now = start_time + finish_time  # no timeout expires
            self.handle_event(events.MessageReceived(worker, reply))
            if self.result:
                return finish_time
        raise AssertionError("the exchange did not close")

    def run_jobs(self, seconds):
        end_time = self.core.registry.now + seconds
        while self.core.registry.now < end_time:
            outcome = self.run_job()
        return outcome


def test_slow_worker_loses_its_rows_and_gets_all_of_them_back():
    usual_seconds, usual_counts = (cluster := Cluster()).run_jobs(2)
    cluster.slow_workers = {"w3"}
    seconds, row_counts = cluster.run_jobs(10)
    assert cluster.core.registry.slow_workers.list_workers() == {"w3"}
    assert row_counts["w3"] == 0
    assert seconds < 1.15 * usual_seconds
    assert cluster.run_jobs(20)[1] == row_counts
    assert cluster.run_job(measures_speed=False)[1] == usual_counts  # it has the stored sums
    cluster.slow_workers = set()
    assert cluster.run_jobs(5)[1] == usual_counts
    assert len(cluster.tasks) == len(WORKERS)


def record_exchanges(draw_seconds, exchange_count, worker_count=12):
    """Return the slow workers after each exchange. `draw_seconds` gets its index and a worker."""
    detector, now, history = SlowWorkers(), 0.0, []
    for index in range(exchange_count):
        timings = [
            TaskTiming(x, 1000, draw_seconds(index, x), True) for x in WORKERS[:worker_count]
        ]
        started_at, now = now, now + max(timing.seconds for timing in timings)
        detector.record_exchange(timings, started_at, now, is_complete=True)
        history.append(detector.list_workers())
    return history


@pytest.mark.parametrize("worker_count", [2, 3, 4, 12])
@pytest.mark.parametrize("task_seconds", [0.005, 0.1, 2.0])
def test_busy_machine_makes_no_worker_slow(worker_count, task_seconds):
    """Times spread by a factor of 7, the load changes tenfold, and one task in 50 stalls."""
    generator = random.Random(0)

    def draw_seconds(index, _):
        seconds = task_seconds * generator.lognormvariate(0, 0.5) * (10 if index // 50 % 2 else 1)
        return seconds + (generator.random() < 0.02) * generator.uniform(0, 0.5)

    history = record_exchanges(draw_seconds, 2000, worker_count)
    assert sum(map(bool, history)) < 0.02 * len(history)


def test_two_long_pauses_make_no_worker_slow():
    history = record_exchanges(lambda index, x: 60 if x == "w0" and index < 2 else 0.1, 10)
    assert not any(history)


def test_worker_that_is_slow_again_must_be_fast_for_longer():
    history = record_exchanges(lambda i, x: 0.5 if x == "w0" and i % 1000 < 8 else 0.05, 4000)
    lengths = [sum(map(bool, history[start : start + 1000])) for start in range(0, 4000, 1000)]
    assert lengths[0] > 0
    assert lengths[3] > 6 * lengths[0]


def test_at_most_a_quarter_of_the_workers_are_slow():
    history = record_exchanges(lambda index, x: 2 if int(x[1:]) <= index // 10 < 7 else 0.1, 70)
    assert max(map(len, history)) == 3
