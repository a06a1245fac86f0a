"""One job in progress: its inventory scan, its current exchange and its delay."""

from collections import Counter
from collections.abc import Sequence, Set

from msgspec.structs import replace

from fewround.coordinator.core import owners
from fewround.coordinator.core.assignments import TaskState
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    ExchangeRequested,
    FailJob,
    Instruction,
    JobOpened,
    RefuseJob,
    ResumeProgram,
    Send,
    StartProgram,
)
from fewround.coordinator.core.exchange import ExchangeRun
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.planner import AssignmentPlan, AssignmentPlanner
from fewround.coordinator.core.reasons import (
    count_description_lookups,
    describe_crashes,
    describe_removed_blocks,
    describe_unreachable_rows,
    summarize_unreachable_rows,
)
from fewround.coordinator.core.removed_blocks import RemovalCheck
from fewround.coordinator.core.row_coverage import Discard, RowCoverage
from fewround.coordinator.core.scans import Scans
from fewround.coordinator.core.work_budget import BLOCKS_PER_TICK, NEXT_TICK, Work, WorkBudget
from fewround.coordinator.core.worker_registry import (
    LATE_SECONDS,
    SILENT_SECONDS,
    Liveness,
    WorkerRegistry,
)
from fewround.errors import Reason
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import (
    Contribution,
    RowRange,
    TaskFailure,
    TaskProgress,
    TaskRequest,
    Token,
)

_RESCAN_SECONDS = 1.0
# Beyond this many look-ups, rows are described only once they have not changed for this long,
# or for as many times longer as they take ticks.
_IMMEDIATE_LOOKUP_COUNT, _STABLE_SECONDS = 512, 1.0
_SAMPLED_RANGE_COUNT = 8  # of the unreachable ones; it bounds the cost of each event


class JobRun:
    def __init__(
        self,
        job: JobOpened,
        scans: Scans,
        registry: WorkerRegistry,
        locations: BlockLocations,
        budget: WorkBudget,
    ) -> None:
        self.job = job
        self.scan: InventoryScan = scans.by_job[job.job_id]
        self.exchange: ExchangeRun | None = None
        self.request: ExchangeRequested | None = None  # of the exchange that is planned or open
        self.is_started = False
        self.is_paused = self.waits_for_memory = False  # see `JobPaused`
        self.is_admitted = True
        self.delay_reason: Reason | None = None
        # Of other jobs that lack its rows. It keeps the job from starting and taking memory.
        self.shared_delay_reason: Reason | None = None
        self.task_progress = 0, 0.0  # the highest exchange index, and its longest task's seconds
        self._scans = scans
        self._registry = registry
        self._locations = locations
        self._budget = budget
        self._opened_at = registry.now
        self._delayed_seconds = 0.0
        self._is_delay_over = False
        self._has_shared_delay = False
        self._described_ranges: object = None
        self._problem_workers: Set[str] = frozenset()  # of the last description
        self._latest_ranges: Sequence[RowRange] = ()
        self._ranges_changed_at = 0.0
        self._scanned_workers: list[str] | None = None  # once the job's scan has ended
        if job.scanned_workers is not None:
            self._scanned_workers = sorted(job.scanned_workers)
        self._can_start_early = bool(job.snapshot.row_count) and all(
            name in locations.inventories for name in registry.list_workers(Liveness.READY)
        )
        self._exchange_count = job.first_exchange_index
        self._plan: AssignmentPlan | None = None  # of the latest exchange, or what closed it
        self._planning: Work | None = None  # it ends by creating the requested exchange
        self._first_tasks: list[Send] = []
        self._covers_snapshot = True  # of the current exchange
        self._discarded: Counter[Discard] = Counter()
        self._removal_check = RemovalCheck(
            job.snapshot,
            job.committed_at,
            scans.answered_ids[job.snapshot.dataset],
            registry,
            locations,
        )
        # Removed by a later commit, and on no worker.
        self._removed_block_ids: Set[str] = frozenset()

    @property
    def is_queued(self) -> bool:
        """Whether only its admission can change its state."""
        return not (
            self.is_started or self.request or self.delay_reason or self.shared_delay_reason
        )

    @property
    def has_lost_blocks(self) -> bool:
        return bool(self._removed_block_ids)

    def request_exchange(
        self, request: ExchangeRequested, epoch: int, planner: AssignmentPlanner
    ) -> None:
        token = Token(epoch, self.job.job_id, self._exchange_count, request.digest)
        self._exchange_count += 1
        self.request = request
        self._planning = self._plan_exchange(request, token, planner)

    def start_exchange(self) -> list[Send]:
        """Continue the plan of the requested exchange, and return its tasks once that has ended."""
        if self._planning is None or not self._budget.run_work(self._planning):
            return []
        instructions, self._planning, self._first_tasks = self._first_tasks, None, []
        return instructions

    def record_contribution(self, worker: str, message: Contribution) -> bool:
        """Return whether the exchange can now close."""
        if (exchange := self.exchange) is None:
            self._discarded[Discard.STALE] += 1
            return False
        if discard := exchange.record_contribution(worker, message):
            self._discarded[discard] += 1
        return exchange.coverage.is_complete() or exchange.has_quorum()

    def record_progress(self, worker: str, progress: TaskProgress) -> None:
        self.task_progress = max(self.task_progress, (progress.exchange_index, progress.seconds))
        if self.exchange:
            self.exchange.record_progress(worker, progress)

    def repeat_task(self, worker: str, message: TaskRequest) -> list[Send]:
        return self.exchange.repeat_task(worker, message) if self.exchange else []

    def record_failure(self, worker: str, message: TaskFailure) -> list[Send]:
        if self.exchange:
            self.exchange.record_failure(worker, message)
        return [self.scan.request_scan(worker)]

    def drop_worker(self, worker: str) -> None:
        if self.exchange:
            self.exchange.drop_worker(worker)

    def check_timeouts(self, elapsed_seconds: float, busy_workers: Set[str]) -> list[Send]:
        instructions = []
        if self.exchange:
            instructions += self.exchange.check_timeouts(busy_workers)
            if self.exchange.unreachable and self._scans.has_earlier_scan(self.job.job_id):
                instructions += self._renew_scan()
        was_delayed = self.delay_reason is not None  # False if a delay begins within this tick
        self._is_delay_over = False
        self._update_delay_reason(self._delayed_seconds + elapsed_seconds > self.job.delay_timeout)
        if self.delay_reason:
            self._delayed_seconds += elapsed_seconds if was_delayed else 0.0
            if self.exchange and self.job.get_latest_commit:
                instructions += self._removal_check.record_unreachable_rows(
                    self.exchange.unreachable, self.job.get_latest_commit(), self.scan
                )
                self._removed_block_ids = self._removal_check.find_lost_blocks()
            self._is_delay_over |= (
                self._delayed_seconds > self.job.delay_timeout or self._has_commit_lost_rows()
            )
            scanned_at = max(self._opened_at, self._locations.rescanned_at)
            if self.is_started and self._registry.now - scanned_at > _RESCAN_SECONDS:
                self._locations.rescanned_at = self._registry.now
                instructions += [
                    self.scan.request_scan(worker)
                    for worker in self._registry.list_workers(Liveness.READY)
                    if worker in self.scan.answered
                ]
        return instructions

    def update_state(self, is_admitted: bool) -> list[Instruction]:
        """Return the instructions of the job's next transition, if its state allows one."""
        job_id, self.is_admitted = self.job.job_id, is_admitted
        if self._removed_block_ids:
            reason = describe_removed_blocks(self.job.snapshot, self._removed_block_ids)
            return [RefuseJob(job_id, reason)]
        if self.delay_reason and self._is_delay_over:
            return [RefuseJob(job_id, self.delay_reason)]
        if self._is_blocked_by_scans():
            return self._start_program() if self._can_start_early and is_admitted else []
        if not is_admitted:  # delayed jobs that resume together are admitted again in order
            return []
        if self._scanned_workers is None and not self._is_waiting_for_scans():
            inventories = self._locations.inventories
            scanned = [name for name in self.scan.answered if not inventories[name].stall_reason]
            self._scanned_workers = sorted(scanned)
        if not self.is_started:
            return self._start_program()
        if not self.exchange:
            return []
        if self.exchange.coverage.is_complete() or self.exchange.has_quorum():
            return self._close_exchange(self.exchange)
        if (error := self.exchange.error) and self.exchange.is_crash:
            reason = describe_crashes(self.job.snapshot, self.exchange.unreachable, error)
            return [RefuseJob(job_id, reason)]
        return [FailJob(job_id, error)] if error else []

    def lacks_holders(self) -> bool:
        """Return whether it is delayed for a cause that every job on its snapshot would meet."""
        exchange = self.exchange if self.delay_reason else None
        if not exchange or exchange.has_failed_tasks or exchange.excluded_workers:
            return False
        return bool(exchange.unreachable)

    def lacks_rows_of(self, snapshot: Snapshot) -> bool:
        """Return whether `snapshot` has a block in a sample of this job's unreachable ranges."""
        if not self.exchange or snapshot.dataset != self.job.snapshot.dataset:
            return False
        ranges = self.exchange.unreachable
        sample = ranges[:: len(ranges) // _SAMPLED_RANGE_COUNT + 1]
        return any(snapshot.has_block(block_id) for block_id, _, _ in sample)

    def is_delayed_by_other_rows(self, snapshot: Snapshot) -> bool:
        """Return whether it is delayed for a cause that a job on `snapshot` does not share."""
        is_resuming = self.exchange is not None and not self.exchange.unreachable
        return bool(self.delay_reason) and not (is_resuming or self.lacks_rows_of(snapshot))

    def describe_shared_delay(self, snapshot: Snapshot) -> Reason | None:
        """Return `delay_reason` for a job on `snapshot`, for which `lacks_rows_of` is True."""
        reason, own_id = self.delay_reason, self.job.snapshot.id
        if reason is None or snapshot.id == own_id:
            return reason
        prefix = f"Snapshot {snapshot.id} shares unreachable files with snapshot {own_id}."
        return replace(reason, message=f"{prefix} Jobs on the latter report: {reason.message}")

    def cancel_tasks(self) -> list[Send]:
        return self.exchange.cancel_tasks(self.exchange.outstanding) if self.exchange else []

    def _plan_exchange(
        self, request: ExchangeRequested, token: Token, planner: AssignmentPlanner
    ) -> Work:
        snapshot, locations = self.job.snapshot, self._locations
        if self.job.is_commit:
            self._plan = yield from planner.create_commit_plan(snapshot, locations)
        elif self._plan is None:
            get_commit, scanned = self.job.get_latest_commit, locations.inventories
            members = get_commit().members if get_commit else ()
            while self._registry.are_members_arriving(members, scanned, snapshot.row_count):
                yield NEXT_TICK
            may_move = not request.new_block_ids  # a moved row loses its stored sums
            self._plan = yield from planner.create_plan(snapshot, locations, members, may_move)
        plan = self._plan
        self._covers_snapshot = request.block_ids is None
        if request.block_ids is not None:
            plan = yield from plan.select_blocks(request.block_ids, snapshot, locations)
        new_ids = request.new_block_ids
        new_ranges = yield from planner.find_new_ranges(plan, new_ids, snapshot, locations)
        coverage = RowCoverage(token, plan.unassigned_rows, (part for _, part in plan.parts))
        self.exchange = ExchangeRun(
            self.job, request, coverage, self._registry, locations, self._budget
        )
        self._first_tasks = self.exchange.start_tasks(plan.parts, new_ranges)

    def _renew_scan(self) -> list[Send]:
        """The rows may have moved since the shared scan, so the job waits as after its opening."""
        instructions = self._scans.renew_scan(self.job.job_id)
        self.scan = self._scans.by_job[self.job.job_id]
        self._opened_at, self._scanned_workers = self._registry.now, None
        return instructions

    def _start_program(self) -> list[Instruction]:
        was_started, self.is_started = self.is_started, True
        if not was_started and self.delay_reason and self._has_shared_delay:
            self.delay_reason = None  # so that it counts as running at once
        return [] if was_started else [StartProgram(self.job.job_id)]

    def _has_commit_lost_rows(self) -> bool:
        """Return whether a commit's exchange must fail for rows without a holder.

        Outstanding tasks get `SILENT_SECONDS` to report more unreadable files.
        """
        if not (self.job.is_commit and self.exchange) or self.job.explain_rows:
            return False
        if self.exchange.outstanding and self._delayed_seconds < SILENT_SECONDS:
            return False
        holders = self._locations.find_holders(self.exchange.unreachable)
        return not all(names for _, names in holders)

    def _is_waiting_for_scans(self) -> bool:
        """Return whether a responsive worker may still report holders for the first exchange."""
        is_recent = self._registry.now - self._opened_at <= LATE_SECONDS
        is_first = is_recent and self._scanned_workers is None
        return is_first and self.scan.is_waiting_for(Liveness.READY)

    def _is_blocked_by_scans(self) -> bool:
        """A quorum's exchange is never a job's last, so a later one can wait for a suspect."""
        if self.exchange and self.exchange.accepts_quorum:
            return not all(map(self._registry.is_suspect, self.scan.pending)) and (
                self._is_waiting_for_scans()
            )
        return self._is_waiting_for_scans()

    def _may_describe_rows(self, ranges: Sequence[RowRange]) -> bool:
        """While hundreds of workers connect, each running job's ranges change in every tick."""
        lookup_count = count_description_lookups(ranges, self._locations)
        if self.job.is_commit or lookup_count <= _IMMEDIATE_LOOKUP_COUNT:
            return True
        if ranges != self._latest_ranges:
            self._latest_ranges, self._ranges_changed_at = ranges, self._registry.now
        stable_seconds = _STABLE_SECONDS * max(lookup_count / BLOCKS_PER_TICK, 1)
        if self._registry.now - self._ranges_changed_at < stable_seconds:
            return False
        if is_reserved := self._budget.reserve_blocks(lookup_count):
            self._ranges_changed_at = self._registry.now  # equal ranges may come in a new list
        return is_reserved

    def _list_problem_workers(self) -> set[str]:
        """Return the responsive workers that have reported a file's problem during this job.

        The last scan of any other may have met a file that was being written, and is now whole.
        """
        inventories = self._locations.inventories
        names = (name for name in self.scan.answered if inventories[name].problems)
        return {name for name in names if self._registry.get_liveness(name) is Liveness.READY}

    def _update_delay_reason(self, is_last_tick: bool) -> None:
        if self.exchange and self.exchange.unreachable and not self._is_waiting_for_scans():
            if (problem_workers := self._list_problem_workers()) != self._problem_workers:
                self._problem_workers, self._described_ranges = problem_workers, None
            explain_rows = self.job.explain_rows
            if explained := explain_rows and explain_rows(self.exchange.unreachable):
                self.delay_reason, self._described_ranges = explained.reason, None
                self._is_delay_over = explained.is_final
            elif (ranges := self.exchange.unreachable) is not self._described_ranges:
                if not (is_last_tick or self._may_describe_rows(ranges)):
                    self.delay_reason = self.delay_reason or summarize_unreachable_rows(ranges)
                    return
                self._described_ranges = self.exchange.unreachable
                self.delay_reason = describe_unreachable_rows(
                    self.job.snapshot,
                    self.exchange.unreachable,
                    self._locations,
                    problem_workers,
                    self.exchange.failure_messages,
                    self.exchange.excluded_workers,
                )
        else:
            self.delay_reason = self.shared_delay_reason
            self._has_shared_delay = self.delay_reason is not None

    def _is_plan_valid(self, exchange: ExchangeRun) -> bool:
        """A brief absence changes no plan, so the worker has its rows again once it is back."""
        if not self._plan or self._plan.unassigned_rows or exchange.failure_messages:
            return False
        return self._registry.list_owning_workers().issuperset(x for x, _ in self._plan.parts)

    def _close_exchange(self, exchange: ExchangeRun) -> list[Instruction]:
        # After a quorum, a responsive worker keeps its rows, which it has cached.
        skipped = [
            (entry.worker, entry.part)
            for entry in exchange.outstanding.values()
            if exchange.coverage.has_part(entry.part) and entry.state is not TaskState.SUPERSEDED
        ]
        cancellations = self.cancel_tasks()
        accepted = sorted(exchange.accepted.values(), key=lambda entry: entry.ranges[0])
        discarded = {discard.value: self._discarded.pop(discard, 0) for discard in Discard}
        coverage = exchange.coverage
        if self._covers_snapshot:
            self._registry.speed_estimates.record_rates(exchange.rows_per_second)
        if self.job.is_commit:
            if not (self._plan and self._plan.is_increment):
                owners.move_ranges(self._locations.update_index(), exchange.list_takeovers())
        elif self._covers_snapshot:
            exchange.record_timings()
        if self._covers_snapshot and not self._is_plan_valid(exchange):
            parts = [(entry.worker, entry.ranges) for entry in accepted] + skipped
            unassigned_rows = coverage.get_uncovered_rows({id(part) for _, part in skipped})
            self._plan = AssignmentPlan(parts, unassigned_rows)
        self.exchange, self.delay_reason, self._delayed_seconds = None, None, 0.0
        self.request = None
        return [
            *cancellations,
            ResumeProgram(
                self.job.job_id,
                coverage.token,
                accepted,
                exchange.covered_row_count,
                discarded,
                self._scanned_workers or [],
                exchange.sums.close(),
            ),
        ]
