"""A seeded cluster around the real coordinator core, with an unreliable network.

The network is worse than TCP: it loses, duplicates and reorders single messages, and it delivers
contributions for a former leader to the present one. A former leader keeps running.
"""

import heapq
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field
from types import SimpleNamespace

from msgspec.structs import replace

from fewround.coordinator.core import events
from fewround.coordinator.core.machine import Core
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.messages import (
    IDLE_HEARTBEAT_SECONDS,
    Cancellation,
    Contribution,
    Heartbeat,
    HeartbeatRequest,
    Scan,
    Task,
    TaskRequest,
)
from tests.simulation import faults
from tests.simulation.promises import ExchangeAudit, require
from tests.simulation.workers import RunningTask, SimulatedWorker

TICK_SECONDS = 0.1
CONNECTION_SECONDS = 0.05
STEP_SECONDS = 0.15  # of a task's progress
UNCOMMITTED_PATH = "uncommitted"
RECOVERY_SECONDS = 120.0
EXCHANGE_COUNT = 5
QUORUM_EXCHANGE_INDEX = 1
SUBSET_EXCHANGE_INDEX = 3  # covers only some blocks, as a refit's `new_blocks` does


@dataclass(eq=False)
class Leader:
    core: Core
    elected_at: float
    connected: set = field(default_factory=set)
    audits: dict = field(default_factory=dict)
    paused_until: float = 0.0
    ends_at: float = float("inf")


class Store:
    """The contract of the real stores: a write is applied only in the latest term."""

    def __init__(self):
        self.epoch = 0
        self.results = {}

    def begin_term(self):
        self.epoch += 1

    def is_current(self, epoch):
        return epoch == self.epoch


class World:
    faults = faults.FAULTS
    exchange_count = EXCHANGE_COUNT
    recovery_seconds = RECOVERY_SECONDS

    def __init__(self, seed, worker_count):
        self.random = random.Random(seed)
        self.now = 0.0
        self.statistics = Counter()
        self.store = Store()
        self.leaders = []
        self.jobs = {}
        self.workers = [SimulatedWorker(f"w{index}") for index in range(worker_count)]
        self.workers_by_name = {worker.name: worker for worker in self.workers}
        self.fault_seconds = self.random.uniform(0.5, 4)
        # About the same number of lost messages at every size keeps large schedules short.
        self.loss_rate = self.random.choice([0, 0, 0.05, 0.3]) / worker_count
        self.duplication_rate = self.random.choice([0, 0.05, 0.3])
        self.delay_rate = self.random.choice([0, 0.02, 0.2])
        self._delivery = None  # the worker that has an uncommitted file, and since when
        self._contributions = {}  # the latest of each worker, job, exchange and task
        self._queue = []
        self._sequence = itertools.count()
        self.snapshot = self._create_snapshot()
        self._first_files = [(worker, worker.files) for worker in self.workers]
        blocks = {block.id: SimpleNamespace(holders=()) for block in self.snapshot.blocks}
        self.latest_commit = events.LatestCommit(list(self.workers_by_name), blocks)

    def run(self):
        self.elect_leader()
        job_count = self.random.randint(1, 5 if len(self.workers) < 100 else 2)
        for index in range(job_count):
            self.schedule(self.random.uniform(0, self.fault_seconds / 2), self._submit_job, index)
        faults.schedule_faults(self)
        if self.random.random() < 0.15:
            self.schedule(self.random.uniform(0, self.fault_seconds / 2), self._deliver_file)
        self.schedule(TICK_SECONDS, self._tick)
        for worker in self.workers:
            self.schedule(self.random.random(), self._send_idle_heartbeat, worker)
        while len(self.store.results) < job_count or len(self.leaders) > 1:
            self.now, _, action, arguments = heapq.heappop(self._queue)
            require(self.now < self.recovery_seconds, "a job did not finish after the faults ended")
            action(*arguments)
        return self.statistics

    def schedule(self, delay, action, *arguments):
        heapq.heappush(self._queue, (self.now + delay, next(self._sequence), action, arguments))

    def elect_leader(self):
        self.store.begin_term()
        leader = Leader(Core(self.store.epoch), self.now)
        self.leaders.append(leader)
        for worker in self.workers:
            self.schedule(
                self.random.uniform(0, CONNECTION_SECONDS), self.connect_worker, leader, worker
            )
        for job_id, job in self.jobs.items():
            if job_id not in self.store.results:
                self.schedule(0.06, self.handle_event, leader, job)

    def connect_worker(self, leader, worker):
        if worker.is_running and worker.name not in leader.connected:
            leader.connected.add(worker.name)
            self.handle_event(leader, events.WorkerConnected(worker.name))

    def disconnect_worker(self, worker):
        worker.incarnation += 1
        worker.running_tasks.clear()
        for leader in list(self.leaders):
            if worker.name in leader.connected:
                leader.connected.remove(worker.name)
                self.handle_event(leader, events.WorkerDisconnected(worker.name))

    def handle_event(self, leader, event):
        if leader not in self.leaders:
            return
        if isinstance(event, events.JobOpened) and event.scanned_workers == frozenset():
            dataset = event.snapshot.dataset
            event = events.InventoriesRequested(event.job_id, dataset, waits_for_late_workers=False)
        self.statistics["events"] += 1
        for instruction in leader.core.handle_event(event):
            self._execute(leader, instruction)
        for job_id, run in leader.core.jobs.items():
            if run.exchange:
                leader.audits[job_id].check_accepted(run.exchange.accepted.values())

    def _create_snapshot(self):
        replica_count = self.random.randint(1, min(3, len(self.workers)))
        blocks = []
        for index in range(self.random.randint(len(self.workers), 3 * len(self.workers))):
            row_count = self.random.choice([0, 1, 1000, 10**6, 10**6, 10**6, 2 * 10**7])
            blocks.append(Block(f"{index:032x}", f"part-{index}", row_count or int(index == 0)))
            for worker in self.random.sample(self.workers, replica_count):
                worker.add_block(blocks[-1])
        return Snapshot("claims", "1", tuple(blocks))

    def _deliver_file(self):
        worker = self.random.choice(self.workers)
        worker.add_uncommitted_file(UNCOMMITTED_PATH)
        self._delivery = worker.name, self.now

    def _accept_job(self, leader, job, inventories):
        """Refuse or open a job whose check has ended. The client repeats it for a later leader."""
        self._check_scanned_workers(leader, job, inventories)
        files = (file for inventory in inventories.values() for file in inventory.files)
        if any(file.path == UNCOMMITTED_PATH for file in files):
            self.statistics["uncommitted"] += 1
            self.schedule(0.01, self._save_result, leader, job.job_id, "refused")
            return
        if self._delivery:
            name, delivered_at = self._delivery
            is_ignored = name in inventories and delivered_at < job.submitted_at
            require(not is_ignored, "scan: an uncommitted file did not refuse the job")
        if self.store.is_current(leader.core.epoch):
            self.jobs[job.job_id] = replace(job, scanned_workers=None)  # a resumed job is pinned
            accepted = replace(job, scanned_workers=frozenset(inventories) or None)
            self.schedule(0.001, self.handle_event, leader, accepted)

    def _check_scanned_workers(self, leader, job, scanned_workers):
        """An exchange may start before the job's scan has ended, but must not close."""
        if not 0 <= job.submitted_at - leader.elected_at <= CONNECTION_SECONDS:
            healthy = {worker.name for worker in self.workers if not worker.is_disturbed}
            self.statistics["scan checked beside a fault"] += 0 < len(healthy) < len(self.workers)
            is_whole = healthy.issubset(scanned_workers)
            require(is_whole, "scan: an exchange closed before a healthy worker was scanned")

    def create_job(self, job_id):
        return events.JobOpened(
            job_id=job_id,
            snapshot=self.snapshot,
            scanned_workers=self.random.choice([None, frozenset()]),  # empty until its check
            priority=self.random.randint(0, 1),
            submitted_at=self.now,
            delay_timeout=self.random.choice([0.5, 1800, 1800, 1800]),
            get_latest_commit=lambda: self.latest_commit,
        )

    def create_request(self, leader, job_id, index):
        """As in a real fit, the first requests are the same under every leader, and later not."""
        return f"{job_id}/{index}/{leader.core.epoch if index > 1 else 0}"

    def check_refusal(self, job, reason):
        require(job.delay_timeout < 1, "refused before its delay timeout")
        healthy = (files for worker, files in self._first_files if not worker.is_disturbed)
        held_ids = {file.block_id for files in healthy for file in files}
        has_cause = any(
            block.id not in held_ids for block in job.snapshot.blocks if block.row_count
        )
        require(has_cause, "no cause: each row has had a healthy holder all the time")

    def _submit_job(self, index):
        job = self.jobs[f"job-{index}"] = self.create_job(f"job-{index}")
        self.handle_event(self.leaders[-1], job)

    def _execute(self, leader, instruction):
        match instruction:
            case events.Send(name, message, packed_ranges):
                require(name in leader.connected, "a message was sent without a connection")
                if isinstance(message, Task):
                    self._check_new_blocks(message)
                if packed_ranges:
                    message = replace(
                        message, ranges=(), borrowed_block_ids=(), packed_ranges=packed_ranges
                    )
                worker = self.workers_by_name[name]
                self._transmit(
                    self._dispatch_to_worker, leader, worker, worker.incarnation, message
                )
            case events.ReportInventories(job_id, inventories):
                self._accept_job(leader, self.jobs[job_id], inventories)
            case events.StartProgram(job_id):
                self.schedule(0.001, self._request_exchange, leader, job_id, 0)
            case events.ResumeProgram(job_id, token, contributions, _, discarded, scanned_workers):
                self._check_scanned_workers(leader, self.jobs[job_id], scanned_workers)
                leader.audits.pop(job_id).check_exchange_result(contributions)
                self.statistics.update(discarded)
                if token.exchange_index + 1 < self.exchange_count:
                    delay = self.random.uniform(0, 0.02)
                    self.schedule(
                        delay, self._request_exchange, leader, job_id, token.exchange_index + 1
                    )
                else:
                    self.schedule(0, self.handle_event, leader, events.JobClosed(job_id))
                    self.schedule(0.01, self._save_result, leader, job_id, "complete")
            case events.RefuseJob(job_id, reason):
                require(reason.code == "unreachable_blocks" and reason.terms, "no stated reason")
                self.check_refusal(self.jobs[job_id], reason)
                self.schedule(0.01, self._save_result, leader, job_id, "refused")
            case _:
                require(False, f"unexpected instruction {instruction}")

    def _request_exchange(self, leader, job_id, index):
        request = self.create_request(leader, job_id, index)
        accepts_quorum = index == QUORUM_EXCHANGE_INDEX
        blocks, block_ids = self.snapshot.blocks, None
        if index == SUBSET_EXCHANGE_INDEX:
            blocks = self.random.sample(blocks, self.random.randint(1, len(blocks)))
            block_ids = frozenset(block.id for block in blocks)
        leader.audits[job_id] = ExchangeAudit(request.encode(), blocks, accepts_quorum)
        event = events.ExchangeRequested(
            job_id=job_id,
            request=request.encode(),
            digest=request,
            reply_shape=(1, 0),
            accepts_quorum=accepts_quorum,
            block_ids=block_ids,
            new_block_ids=self._list_new_blocks(index),
        )
        self.handle_event(leader, event)

    def _list_new_blocks(self, exchange_index):
        return frozenset(block.id for block in self.snapshot.blocks[:: exchange_index + 2])

    def _check_new_blocks(self, task):
        new_ids = self._list_new_blocks(task.token.exchange_index)
        expected = sorted(new_ids.intersection(block_id for block_id, _, _ in task.ranges))
        is_exact = self.jobs[task.token.job_id].is_commit or list(task.new_block_ids) == expected
        require(is_exact, "a task does not name exactly its new blocks")

    def _save_result(self, leader, job_id, status):
        if self.store.is_current(leader.core.epoch):
            result = (status, leader.core.epoch)
            saved = self.store.results.setdefault(job_id, result)
            require(saved == result, "promise 3: a result that a client saw was replaced")
            self.statistics[status] += 1

    def _transmit(self, deliver, leader, worker, *arguments):
        is_faulty = self.now < self.fault_seconds
        if is_faulty and self.random.random() < self.loss_rate:
            worker.is_disturbed = True
            return
        for _ in range(1 + (is_faulty and self.random.random() < self.duplication_rate)):
            is_delayed = is_faulty and self.random.random() < self.delay_rate
            worker.is_disturbed |= is_delayed
            delay = self.random.uniform(0, 1.5 if is_delayed else 0.01)
            self.schedule(delay, deliver, leader, worker, *arguments)

    def _dispatch_to_worker(self, leader, worker, incarnation, message):
        if incarnation != worker.incarnation:
            return
        resumes_at = max(worker.paused_until, worker.scan_blocked_until * isinstance(message, Scan))
        if self.now < resumes_at:
            delay = resumes_at - self.now + 1e-6
            self.schedule(delay, self._dispatch_to_worker, leader, worker, incarnation, message)
        elif isinstance(message, Scan):
            self._send_to_leader(leader, worker, worker.answer_scan(message))
        elif isinstance(message, HeartbeatRequest):
            progress = tuple(
                running.describe_progress()
                for (token, _), running in worker.running_tasks.items()
                if token.epoch == leader.core.epoch
            )
            self._send_to_leader(leader, worker, Heartbeat(progress, probed_at=message.sent_at))
        elif isinstance(message, Cancellation):
            worker.running_tasks.pop((message.token, message.index), None)
        elif not (task := worker.unpack_task(message)):
            self.statistics["task requested"] += 1
            self._send_to_leader(leader, worker, TaskRequest(message.token, message.index))
        elif (task.token, task.index) not in worker.running_tasks:
            self._start_task(leader, worker, task)

    def _start_task(self, leader, worker, task):
        self.statistics["borrowed"] += bool(task.borrowed_block_ids)
        seconds = worker.seconds_per_task * self.random.uniform(0.5, 2)
        running = RunningTask(task, worker.files, seconds)
        worker.running_tasks[task.token, task.index] = running
        self._replay_contribution(leader, worker, task)
        self._continue_task(leader, worker, running, 0.0)

    def _replay_contribution(self, leader, worker, task):
        """Deliver a reply to another leader's task just when it is most like the expected one."""
        key = (worker.name, task.token.job_id, task.token.exchange_index, task.index)
        if key in self._contributions and self._contributions[key].token != task.token:
            self.schedule(0, self._dispatch_to_leader, leader, worker, self._contributions[key])

    def _continue_task(self, leader, worker, running, elapsed_seconds):
        key = (running.task.token, running.task.index)
        if worker.running_tasks.get(key) is not running:
            return
        running.seconds += elapsed_seconds
        if self.now < worker.paused_until:
            delay = worker.paused_until - self.now + 1e-6
            self.schedule(delay, self._continue_task, leader, worker, running, 0.0)
        elif running.remaining_seconds > 1e-9:
            step = min(running.remaining_seconds, STEP_SECONDS)
            self.schedule(step, self._continue_task, leader, worker, running, step)
        else:
            del worker.running_tasks[key]
            self._finish_task(leader, worker, running)

    def _finish_task(self, leader, worker, running):
        self._send_to_leader(leader, worker, worker.answer_task(running))

    def _send_to_leader(self, leader, worker, message):
        self._transmit(self._dispatch_to_leader, leader, worker, message)
        if isinstance(message, Contribution):
            token = message.token
            self._contributions[worker.name, token.job_id, token.exchange_index, message.index] = (
                message
            )
        if isinstance(message, Contribution) and leader is not self.leaders[-1]:
            delay = self.random.uniform(0, 0.2)
            self.schedule(delay, self._dispatch_to_leader, self.leaders[-1], worker, message)

    def _dispatch_to_leader(self, leader, worker, message):
        if self.now < leader.paused_until:
            delay = leader.paused_until - self.now + 1e-6
            self.schedule(delay, self._dispatch_to_leader, leader, worker, message)
        elif worker.name in leader.connected:
            self.handle_event(leader, events.MessageReceived(worker.name, message))

    def _send_idle_heartbeat(self, worker):
        if worker.is_running and self.now >= worker.paused_until:
            for leader in self.leaders:
                self._send_to_leader(leader, worker, Heartbeat())
        self.schedule(IDLE_HEARTBEAT_SECONDS, self._send_idle_heartbeat, worker)

    def _tick(self):
        self.leaders = [leader for leader in self.leaders if self.now < leader.ends_at]
        for leader in self.leaders:
            if self.now >= leader.paused_until:
                self.handle_event(leader, events.TimeElapsed(TICK_SECONDS))
        self.schedule(TICK_SECONDS, self._tick)


def choose_worker_count(seed):
    if seed % 1000 == 0:
        return 1000
    return 100 if seed % 100 == 0 else 1 + seed % 11


def run_schedule(seed):
    """Return the schedule's statistics, or raise `PromiseViolationError`."""
    return World(seed, choose_worker_count(seed)).run()
