"""The coordinator core: `handle_event` is the only entry point that changes its state."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence, Set
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from fewround.coordinator.core.admission import Admission
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    CoreMessage,
    DrainingChanged,
    Event,
    ExchangeRequested,
    FailJob,
    Instruction,
    InventoriesRequested,
    JobClosed,
    JobOpened,
    JobPaused,
    MembersChanged,
    MessageReceived,
    PriorityRaised,
    RefuseJob,
    ReportError,
    Send,
    SnapshotCommitted,
    SumsDiscarded,
    TimeElapsed,
    WorkerConnected,
    WorkerDisconnected,
)
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.core.planned_rows import announce_plan
from fewround.coordinator.core.planner import AssignmentPlan, AssignmentPlanner
from fewround.coordinator.core.scans import Scans
from fewround.coordinator.core.work_budget import PREPARATION_SHARE, Work, WorkBudget
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import (
    Contribution,
    Heartbeat,
    HeartbeatRequest,
    ScanReply,
    TaskFailure,
)


class Core:
    """The state of one leadership. None of it is durable: a new leader repeats the jobs.

    An exception in a step of one job fails only that job. The events of workers visit no queued
    job, unless they end a scan or a delay.
    """

    def __init__(self, epoch: int, locations: Mapping[str, BlockLocations] | None = None) -> None:
        """`locations` has, by dataset, what this coordinator has collected as a standby."""
        self.epoch = epoch
        self.registry = WorkerRegistry()
        self.jobs: dict[str, JobRun] = {}
        self._locations = defaultdict(BlockLocations, locations or {})
        for known in self._locations.values():
            known.start_leadership()
        self._active_jobs: dict[str, JobRun] = {}  # those that have requested an exchange
        self._scans = Scans(self.registry, self._locations)
        self._admission = Admission()
        self._budget = WorkBudget()
        self.planner = AssignmentPlanner(self.registry, self._budget)
        self._preparations: dict[str, Work] = {}  # by dataset; they run while no job is open
        self._announcements: list[Send] = []  # of the running step of `_preparations`

    def handle_event(self, event: Event) -> list[Instruction]:
        if isinstance(event, MessageReceived):
            return self._handle_message(event.worker, event.message)
        instructions: list[Instruction] = []
        match event:
            case TimeElapsed(seconds):
                self.registry.advance_clock(seconds)
                self._budget.refill()
                instructions += self._prepare_plans()
                instructions += self._scans.check_timeouts()
                busy_workers = self._check_replies()
                for run, _ in self._admission.iterate_jobs(self.registry.now):
                    if not run.is_queued:
                        instructions += self._run_step(
                            run, JobRun.check_timeouts, seconds, busy_workers
                        )
                probe = HeartbeatRequest(self.registry.now)
                instructions += [Send(worker, probe) for worker in self.registry.start_probes()]
            case WorkerConnected(worker, cached_block_ids, cache_row_count):
                self.registry.add_worker(worker, cache_row_count)
                self.planner.cached_block_ids[worker] = cached_block_ids
                return [*self._scans.add_worker(worker)]
            case WorkerDisconnected(worker):
                self.registry.remove_worker(worker)
                self._scans.remove_worker(worker)
                for run in list(self._active_jobs.values()):
                    instructions += self._run_step(run, JobRun.drop_worker, worker)
                return [*instructions, *self._scans.report_complete_scans()]
            case DrainingChanged(workers):
                self.registry.set_draining_workers(workers)
            case JobOpened():
                instructions += self._scans.add_job(event)
                locations = self._locations[event.snapshot.dataset]
                run = JobRun(event, self._scans, self.registry, locations, self._budget)
                self.jobs[event.job_id] = run
                self._admission.add_job(run)
            case ExchangeRequested() if event.job_id in self.jobs:
                self._request_exchange(event)
                return self._advance_job(self.jobs[event.job_id])
            case JobPaused(job_id, is_paused) if job_id in self.jobs:
                self._admission.dequeue_job(job_id)
                self.jobs[job_id].is_paused = is_paused
                self.jobs[job_id].waits_for_memory = event.waits_for_memory
            case PriorityRaised(job_id, priority) if job_id in self.jobs:
                self._admission.dequeue_job(job_id)
                instructions += self._run_step(self.jobs[job_id], self._raise_priority, priority)
            case SumsDiscarded(job_id):
                if (delayed := self.jobs.get(job_id)) and delayed.exchange:
                    delayed.exchange.sums.discard_sums()
                return []
            case JobClosed(job_id) if job_id in self.jobs:
                instructions += self._close_job(job_id)
            case InventoriesRequested():
                instructions += self._scans.request_inventories(event)
            case MembersChanged(snapshot):
                locations, send = self._locations[snapshot.dataset], self._announcements.append
                self._preparations[snapshot.dataset] = itertools.chain(
                    announce_plan(event, self.planner, self.registry, locations, send),
                    self.planner.prepare_plan(snapshot, locations),
                )
            case SnapshotCommitted(snapshot):
                locations = self._locations[snapshot.dataset]
                work = self.planner.prepare_plan(snapshot, locations)
                self._preparations[snapshot.dataset] = work
                instructions += self._prepare_plans()
        return [*instructions, *self._update_jobs(), *self._scans.report_complete_scans()]

    def is_awaiting_members(self, dataset: str) -> bool:
        return self._scans.is_awaiting_members(dataset)

    def get_prepared_plan(self, dataset: str) -> tuple[Snapshot, AssignmentPlan] | None:
        """Return the latest plan that a `SnapshotCommitted` has led to."""
        return self.planner.prepared_plans.get(dataset)

    def get_locations(self, dataset: str) -> BlockLocations:
        return self._locations[dataset]

    def count_tasks(self) -> Counter[str]:
        """Return the number of outstanding tasks of each worker."""
        exchanges = [run.exchange for run in self._active_jobs.values() if run.exchange]
        return Counter(task.worker for each in exchanges for task in each.outstanding.values())

    def _request_exchange(self, request: ExchangeRequested) -> None:
        request = replace(request, rank=self._admission.rank_exchange(request, self.registry.now))
        run = self._active_jobs[request.job_id] = self.jobs[request.job_id]
        run.request_exchange(request, self.epoch, self.planner)

    def _raise_priority(self, run: JobRun, priority: int) -> list[Send]:
        run.job = replace(run.job, priority=priority)
        if not run.request:
            return []
        cancellations = run.cancel_tasks()  # workers would keep them behind those of other jobs
        run.exchange = None
        self._request_exchange(run.request)
        return cancellations

    def _check_replies(self) -> Set[str]:
        """Return the workers that owe a reply, and have the quiet ones probed."""
        exchanges = [run.exchange for run in self._active_jobs.values() if run.exchange]
        exchanges.sort(key=lambda exchange: exchange.started_at, reverse=True)
        earliest = {  # by worker; a later item replaces an earlier one
            task.worker: task.assigned_at
            for exchange in exchanges
            for task in reversed(exchange.outstanding.values())
        }
        self.registry.await_replies(earliest)
        return set(earliest)  # a difference with a view of keys would visit all of them

    def _handle_message(self, worker: str, message: CoreMessage) -> list[Instruction]:
        instructions: list[Instruction] = []
        if isinstance(message, Heartbeat):  # it advances no job
            self.registry.record_heartbeat(worker, message)
            for progress in message.tasks:
                if run := self.jobs.get(progress.job_id):
                    instructions += self._run_step(run, JobRun.record_progress, worker, progress)
            return instructions
        self.registry.record_message(worker)
        if isinstance(message, ScanReply):
            if message.dataset in self._locations and self._scans.record_reply(worker, message):
                return [*self._update_jobs(), *self._scans.report_complete_scans()]
        elif (run := self.jobs.get(message.token.job_id)) is None:
            if isinstance(message, Contribution):  # the running jobs count it as stale
                for other in self._active_jobs.values():
                    other.record_contribution(worker, message)
        elif isinstance(message, Contribution):
            try:  # without `_run_step`, since this is the most frequent event
                is_closable = run.record_contribution(worker, message)
            except Exception as error:
                return self._fail_job(run, error)
            if is_closable:
                return self._advance_job(run)
        elif isinstance(message, TaskFailure):
            instructions += self._run_step(run, JobRun.record_failure, worker, message)
        else:
            instructions += self._run_step(run, JobRun.repeat_task, worker, message)
        return instructions

    def _prepare_plans(self) -> list[Instruction]:
        """After an error, the next job makes its own plan."""
        errors: list[Instruction] = []
        for dataset, work in list(self._preparations.items()) if not self.jobs else ():
            try:
                if not self._budget.run_work(work, PREPARATION_SHARE):
                    continue
            except Exception as error:
                errors.append(ReportError(None, error))
            del self._preparations[dataset]
        announcements, self._announcements[:] = self._announcements.copy(), []
        return [*errors, *announcements]

    def _advance_job(self, run: JobRun) -> list[Instruction]:
        """Only the end of a delay changes which other jobs are admitted."""
        if run.delay_reason or not (run.is_started and run.is_admitted):
            return self._update_jobs()
        return [*self._run_step(run, self._update_job, True)]

    def _update_jobs(self) -> list[Instruction]:
        instructions: list[Instruction] = []
        for run, is_admitted in self._admission.iterate_jobs(self.registry.now):
            if is_admitted or not run.is_queued:
                instructions += self._run_step(run, self._update_job, is_admitted)
            else:
                run.is_admitted = False
        return instructions

    def _update_job(self, run: JobRun, is_admitted: bool) -> list[Instruction]:
        instructions = [*run.start_exchange(), *run.update_state(is_admitted)]
        if instructions and isinstance(instructions[-1], RefuseJob | FailJob):
            instructions += self._close_job(run.job.job_id)
        return instructions

    def _run_step(
        self, run: JobRun, step: Callable[..., Sequence[Instruction] | None], *arguments: Any
    ) -> Sequence[Instruction]:
        try:
            return step(run, *arguments) or ()
        except Exception as error:
            return self._fail_job(run, error)

    def _fail_job(self, run: JobRun, error: Exception) -> list[Instruction]:
        job_id = run.job.job_id
        failure = FailJob(job_id, f"Internal error: {error!r}")
        return [ReportError(job_id, error), failure, *self._close_job(job_id)]

    def _close_job(self, job_id: str) -> Sequence[Instruction]:
        self._admission.remove_job(job_id)
        self._scans.remove_job(job_id)
        self._active_jobs.pop(job_id, None)
        run = self.jobs.pop(job_id)
        with suppress(Exception):  # after an error; workers also end the tasks of an inactive job
            return run.cancel_tasks()
        return ()
