"""The coordinator core: `handle_event` is the only entry point that changes its state."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence, Set

from msgspec.structs import replace

from fewround.coordinator.core.admission import Admission
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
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
    ReportInventories,
    Send,
    SnapshotCommitted,
    TimeElapsed,
    WorkerConnected,
    WorkerDisconnected,
)
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.core.planned_rows import announce_plan
from fewround.coordinator.core.planner import AssignmentPlan, AssignmentPlanner
from fewround.coordinator.core.work_budget import PREPARATION_SHARE, Work, WorkBudget
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import (
    Contribution,
    Heartbeat,
    HeartbeatRequest,
    ScanReply,
    TaskFailure,
    TaskRequest,
)


class Core:
    """The state of one leadership. None of it is durable: a new leader repeats the jobs."""

    def __init__(self, epoch: int, locations: Mapping[str, BlockLocations] | None = None) -> None:
        """`locations` has, by dataset, what this coordinator has collected as a standby."""
        self.epoch = epoch
        self.registry = WorkerRegistry()
        self.jobs: dict[str, JobRun] = {}
        self._locations = defaultdict(BlockLocations, locations or {})
        for known in self._locations.values():
            known.start_leadership()
        self._scans: dict[str, InventoryScan] = {}  # by request id, the scans that belong to no job
        self._admission = Admission()
        self._budget = WorkBudget()
        self.planner = AssignmentPlanner(self.registry, self._budget)
        self._preparations: dict[str, Work] = {}  # by dataset; they run while no job is open
        self._announcements: list[Send] = []  # of the running step of `_preparations`
        self._scan_ids = itertools.count(1)

    def handle_event(self, event: Event) -> list[Instruction]:
        instructions: list[Instruction] = []
        match event:
            case MessageReceived(message=Contribution() as reply) if (
                reply.token.job_id in self.jobs
            ):
                self.registry.record_message(event.worker)
                (run := self.jobs[reply.token.job_id]).record_contribution(event.worker, reply)
                exchange = run.exchange
                if not (exchange and (exchange.coverage.is_complete() or exchange.has_quorum())):
                    return instructions  # so that its cost does not grow with the queue
            case MessageReceived(message=Heartbeat() as heartbeat):  # it advances no job
                self.registry.record_heartbeat(event.worker, heartbeat)
                for progress in heartbeat.tasks:
                    if (owner := self.jobs.get(progress.job_id)) and owner.exchange:
                        owner.exchange.record_progress(event.worker, progress)
                return instructions
            case MessageReceived():
                instructions += self._handle_message(event)
            case TimeElapsed(seconds):
                self.registry.advance_clock(seconds)
                self._budget.refill()
                instructions += self._prepare_plans()
                for scan in self._scans.values():
                    instructions += scan.check_timeouts()
                busy_workers = self._check_replies()
                for run, _ in self._admission.iterate_jobs():
                    instructions += run.check_timeouts(seconds, busy_workers)
                probe = HeartbeatRequest(self.registry.now)
                instructions += [Send(worker, probe) for worker in self.registry.start_probes()]
            case WorkerConnected(worker, cached_block_ids, cache_row_count):
                self.registry.add_worker(worker, cache_row_count)
                self.planner.cached_block_ids[worker] = cached_block_ids
                for scan in self._list_scans():
                    scan.expect_reply(worker)
                by_dataset = {scan.dataset: scan for scan in self._list_scans()}
                scans = [scan for scan in self._scans.values() if scan.needs_own_request(worker)]
                scans += [scan for scan in by_dataset.values() if scan not in scans]
                instructions += [scan.request_scan(worker) for scan in scans]
            case WorkerDisconnected(worker):
                self.registry.remove_worker(worker)
                for scan in self._scans.values():
                    scan.pending.pop(worker, None)
                for run in self.jobs.values():
                    run.drop_worker(worker)
            case DrainingChanged(workers):
                self.registry.set_draining_workers(workers)
            case JobOpened():
                dataset = event.snapshot.dataset
                locations = self._locations[dataset]
                scan = InventoryScan(
                    dataset, event.job_id, self.registry, locations, self._scan_ids
                )
                self.jobs[event.job_id] = JobRun(
                    event, scan, self.registry, locations, self._budget
                )
                self._admission.add_job(self.jobs[event.job_id])
                if event.scanned_workers is not None:
                    scan.answered.update(event.scanned_workers)
                elif event.is_scanned:
                    connected = self.registry.list_workers(Liveness.READY, Liveness.LATE)
                    scan.answered.update(locations.inventories.keys() & connected)
                if not event.is_commit:
                    instructions += [
                        scan.request_scan(worker)
                        for worker in self.registry.list_workers(*Liveness)
                        if worker not in scan.answered
                    ]
            case ExchangeRequested() if event.job_id in self.jobs:
                self._request_exchange(event)
            case JobPaused(job_id, is_paused) if job_id in self.jobs:
                self.jobs[job_id].is_paused = is_paused
                self.jobs[job_id].waits_for_memory = event.waits_for_memory
            case PriorityRaised(job_id, priority) if job_id in self.jobs:
                run = self.jobs[job_id]
                run.job = replace(run.job, priority=priority)
                if run.request:  # workers would keep its tasks behind those of other jobs
                    instructions += run.cancel_tasks()
                    run.exchange = None
                    self._request_exchange(run.request)
            case JobClosed(job_id) if job_id in self.jobs:
                instructions += self._close_job(job_id)
            case InventoriesRequested(request_id, dataset, awaited_workers, table_versions):
                self._scans[request_id] = InventoryScan(
                    dataset,
                    None,
                    self.registry,
                    self._locations[dataset],
                    self._scan_ids,
                    awaited_workers,
                    table_versions,
                    event.waits_for_late_workers,
                )
                instructions += self._scans[request_id].request_all_scans()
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
        return instructions + self._update_jobs() + self._report_complete_scans()

    def is_awaiting_members(self, dataset: str) -> bool:
        """Return whether a requested scan of `dataset` waits only for unresponsive workers."""
        scans = (scan for scan in self._scans.values() if scan.dataset == dataset)
        return any(not scan.is_waiting_for(Liveness.READY) for scan in scans)

    def get_prepared_plan(self, dataset: str) -> tuple[Snapshot, AssignmentPlan] | None:
        """Return the latest plan that a `SnapshotCommitted` has led to."""
        return self.planner.prepared_plans.get(dataset)

    def get_locations(self, dataset: str) -> BlockLocations:
        return self._locations[dataset]

    def count_tasks(self) -> Counter[str]:
        """Return the number of outstanding tasks of each worker."""
        exchanges = [run.exchange for run in self.jobs.values() if run.exchange]
        return Counter(task.worker for each in exchanges for task in each.outstanding.values())

    def _request_exchange(self, request: ExchangeRequested) -> None:
        request = replace(request, rank=self._admission.rank_exchange(request))
        self.jobs[request.job_id].request_exchange(request, self.epoch, self.planner)

    def _check_replies(self) -> Set[str]:
        """Return the workers that owe a reply, and have the quiet ones probed."""
        exchanges = [run.exchange for run in self.jobs.values() if run.exchange]
        exchanges.sort(key=lambda exchange: exchange.started_at, reverse=True)
        earliest = {  # by worker; a later item replaces an earlier one
            task.worker: task.assigned_at
            for exchange in exchanges
            for task in reversed(exchange.outstanding.values())
        }
        self.registry.await_replies(earliest)
        return earliest.keys()

    def _handle_message(self, event: MessageReceived) -> list[Instruction]:
        worker, message = event.worker, event.message
        self.registry.record_message(worker)
        match message:
            case Contribution():  # of a job that has ended: every open job counts it as stale
                for run in self.jobs.values():
                    run.record_contribution(worker, message)
            case TaskFailure() if message.token.job_id in self.jobs:
                return [*self.jobs[message.token.job_id].record_failure(worker, message)]
            case TaskRequest(token) if token.job_id in self.jobs:
                exchange = self.jobs[token.job_id].exchange
                return [*exchange.repeat_task(worker, message)] if exchange else []
            case ScanReply() if message.dataset in self._locations:
                locations = self._locations[message.dataset]
                self.registry.version += locations.record_scan(worker, message)
                if worker in locations.inventories:
                    for scan in self._scans.values():
                        scan.record_reply(worker, message)
                    for run in self.jobs.values():
                        run.record_scan(worker, message)
        return []

    def _prepare_plans(self) -> list[Send]:
        for dataset, work in list(self._preparations.items()) if not self.jobs else ():
            if self._budget.run_work(work, PREPARATION_SHARE):
                del self._preparations[dataset]
        announcements, self._announcements[:] = self._announcements.copy(), []
        return announcements

    def _update_jobs(self) -> list[Instruction]:
        instructions: list[Instruction] = []
        for run, is_admitted in self._admission.iterate_jobs():
            instructions += run.start_exchange()
            for instruction in run.update_state(is_admitted):
                instructions.append(instruction)
                if isinstance(instruction, RefuseJob | FailJob):
                    instructions += self._close_job(instruction.job_id)
        return instructions

    def _close_job(self, job_id: str) -> Sequence[Instruction]:
        self._admission.remove_job(job_id)
        return self.jobs.pop(job_id).cancel_tasks()

    def _report_complete_scans(self) -> list[Instruction]:
        instructions: list[Instruction] = []
        for request_id, scan in list(self._scans.items()):
            if scan.is_complete():
                del self._scans[request_id]
                instructions.append(ReportInventories(request_id, scan.list_inventories()))
        return instructions

    def _list_scans(self) -> list[InventoryScan]:
        return [*self._scans.values(), *(run.scan for run in self.jobs.values())]
