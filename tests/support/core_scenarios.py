"""The coordinator's state machine with scripted workers, driven by single events."""

import numpy as np

from fewround.coordinator.core import events
from fewround.coordinator.core.machine import Core
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import Block, FileEntry, Inventory, Snapshot
from fewround.protocol.messages import (
    Cancellation,
    Contribution,
    Heartbeat,
    HeartbeatRequest,
    Scan,
    ScanReply,
    Task,
    count_rows,
)

ROW_COUNT = 1000
SNAPSHOT = Snapshot("claims", "1", tuple(Block(name, f"{name}.pq", ROW_COUNT) for name in "abcd"))


def create_inventory(block_ids):
    return Inventory(tuple(FileEntry(f"{name}.pq", name, ROW_COUNT) for name in block_ids))


class Scenario:
    """Workers answer scans and send heartbeats unless paused; tasks wait for `complete_task`."""

    def __init__(self, **block_ids):
        self.core = Core(epoch=1)
        self.inventories = {worker: create_inventory(ids) for worker, ids in block_ids.items()}
        self.paused = set()
        self.hashing = set()  # they send heartbeats and answer no scan
        self.tasks = {worker: [] for worker in block_ids}
        self.scans = {worker: [] for worker in block_ids}
        self.cancellations = []
        self.outputs = []
        for worker in block_ids:
            self.handle_event(events.WorkerConnected(worker))

    def handle_event(self, event):
        for instruction in self.core.handle_event(event):
            match instruction:
                case events.Send(worker, Scan() as scan):
                    self.scans[worker].append(scan)
                    if worker not in self.paused | self.hashing:
                        inventory = self.inventories[worker]
                        reply = ScanReply(scan.scan_id, "claims", scan.job_id, "v", inventory)
                        self.handle_event(events.MessageReceived(worker, reply))
                case events.Send(worker, Task() as task):
                    self.tasks[worker].append(task)
                case events.Send(worker, Cancellation()):
                    self.cancellations.append(worker)
                case events.Send(worker, HeartbeatRequest(sent_at)):
                    if worker not in self.paused:
                        reply = Heartbeat(probed_at=sent_at)
                        self.handle_event(events.MessageReceived(worker, reply))
                case _:
                    self.outputs.append(instruction)

    def open_job(self, job_id="job", **fields):
        defaults = {"priority": 0, "delay_timeout": 60, "snapshot": SNAPSHOT}
        self.handle_event(events.JobOpened(job_id=job_id, submitted_at=0, **defaults | fields))

    def start_exchange(self, accepts_quorum=False, job_id="job"):
        if job_id not in self.core.jobs:
            self.open_job(job_id)
        self.outputs.clear()
        self.handle_event(
            events.ExchangeRequested(
                job_id=job_id,
                request=b"",
                digest="digest",
                reply_shape=(1, 0),
                accepts_quorum=accepts_quorum,
            )
        )

    def complete_task(self, worker, task=None, total=1.0, seconds=0.0):
        task = task or self.tasks[worker][-1]
        aggregate = Aggregate(sums=np.array([total], float).ravel())
        message = Contribution(task.token, task.index, count_rows(task.ranges), seconds, aggregate)
        self.handle_event(events.MessageReceived(worker, message))

    def advance_time(self, seconds):
        for _ in range(round(seconds * 10)):
            for worker in self.inventories.keys() - self.paused:
                self.handle_event(events.MessageReceived(worker, Heartbeat()))
            self.handle_event(events.TimeElapsed(0.1))

    def get_coverage(self):
        [result] = self.outputs
        return [(entry.worker, *rows) for entry in result.contributions for rows in entry.ranges]
