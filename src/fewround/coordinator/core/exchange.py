"""One exchange in progress: its tasks, their hedges and its coverage."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import accumulate
from typing import cast

from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.assignments import Assignment, TaskState
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    AcceptedContribution,
    ExchangeRequested,
    JobOpened,
    Send,
)
from fewround.coordinator.core.inventory_scan import RETRANSMISSION_SECONDS
from fewround.coordinator.core.parts import Part, borrow_ranges
from fewround.coordinator.core.reply_sums import HeldContribution, ReplySums, get_reply_shape
from fewround.coordinator.core.row_coverage import Discard, RowCoverage
from fewround.coordinator.core.scheduler import Candidate, divide_rows
from fewround.coordinator.core.stragglers import StragglerPolicy
from fewround.coordinator.core.takeovers import lend_parts
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.aggregate import NO_SUMS
from fewround.protocol.messages import (
    Cancellation,
    Contribution,
    RowRange,
    Task,
    TaskFailure,
    TaskProgress,
    TaskRequest,
)

_RETRY_SECONDS = 1.0
_LENT_RANGES_PER_BLOCK = 16  # they take as long as the assignment of one block
_MAXIMUM_FAILURE_COUNT = 3  # of one worker in one exchange, without unreadable blocks
_MINIMUM_TIMED_SECONDS = 0.05  # shorter tasks measure overhead, not speed
# Of a task's rows, as work. With less they are merged, and moving any costs more than it balances.
_MINIMUM_TIMED_SHARE = 0.25


class ExchangeRun:
    """Keeps a task running for every uncovered row that has a responsive holder."""

    def __init__(
        self,
        job: JobOpened,
        request: ExchangeRequested,
        coverage: RowCoverage,
        registry: WorkerRegistry,
        locations: BlockLocations,
        budget: WorkBudget,
    ) -> None:
        self.coverage = coverage
        self.accepts_quorum = request.accepts_quorum
        self.accepted: dict[int, AcceptedContribution] = {}
        self.outstanding: dict[int, Assignment] = {}
        self.unreachable: list[RowRange] = []
        self.error: str | None = None  # set once a failing worker has rows that no other can take
        self.is_crash = False  # of the failure that `error` describes
        self._is_crash_by_worker: dict[str, bool] = {}  # of its last failure
        self.failure_messages: dict[str, str] = {}  # by worker
        self.excluded_workers: Set[str] = frozenset()  # see `JobOpened.list_excluded_workers`
        self.rows_per_second: dict[str, float] = {}
        self.sums = ReplySums(request.reply_shape[0], request.label_limits, request.holds_replies)
        self._policy = StragglerPolicy(
            request, job.snapshot.row_count, job.is_commit, registry, locations
        )
        self.started_at = registry.now
        self._job = job
        self._request = request
        self._encoded_request = Raw(request.request)
        self._registry = registry
        self._locations = locations
        self._budget = budget
        self._assignments: list[Assignment] = []
        self._hedged: list[Assignment] = []  # those with `hedges`
        # By worker and block id (None for every block), when it may be tried again.
        self._exclusions: dict[tuple[str, str | None], float] = {}
        # By worker and block id of an exclusion, the failed task's ranges of that block.
        self._failed_ranges: dict[tuple[str, str | None], list[RowRange]] = {}
        self._failure_counts: Counter[str] = Counter()
        self._rests: dict[int, Part] = {}  # by id, the ranges that `lend_parts` could not lend
        self._has_subtotals = False  # relays may add the replies to the plan's tasks
        self._has_overlaps = False  # a reply may invalidate another task
        self._has_deferred_rows = False  # `_schedule_rows` has left some to its next call
        # Only tasks with a lower index measure speed; the others also decode.
        self._repeated_task_count = 0
        # The registry version that the tasks reflect; None once they must be scheduled again.
        self._scheduled_version: int | None = None

    @property
    def covered_row_count(self) -> int:
        return self._policy.covered_row_count

    @property
    def has_failed_tasks(self) -> bool:
        """Whether a task has failed for another cause than an unreadable block."""
        return any(self._failure_counts.values())

    @property
    def _has_exclusions(self) -> bool:
        return bool(self._exclusions or self.excluded_workers)

    def start_tasks(
        self, parts: Sequence[tuple[str, Part]], new_ranges: Iterable[Sequence[RowRange]]
    ) -> list[Send]:
        """Give each of `parts` to its worker if that is plannable, and schedule the other rows.

        `new_ranges` has, for each part, its ranges of the request's `new_block_ids`.
        A late worker also gets its task, since it may return before its replicas have the rows.
        """
        self._update_excluded_workers()
        warm = {*self._registry.list_plannable_workers(), *self._registry.list_late_workers()}
        warm -= self.excluded_workers
        self._has_subtotals = self._request.allows_subtotals and self.sums.exceeds_memory(
            len(parts)
        )
        instructions = [
            self._create_task(worker, part, ranges)
            for (worker, part), ranges in zip(parts, new_ranges, strict=True)
            if worker in warm or (self._job.is_commit and self._is_ready(worker))
        ]
        is_timed = self.coverage.token.exchange_index and self._request.measures_speed
        self._repeated_task_count = len(instructions) if is_timed and not self.accepts_quorum else 0
        row_count = sum(entry.part.row_count for entry in self.outstanding.values())
        self._policy.record_plan(self.outstanding.values())
        if row_count < self._job.snapshot.row_count and not self._policy.expects_quorum:
            instructions += self._schedule_rows()
        else:
            self._scheduled_version = self._registry.version
        return instructions + self._start_hedges()

    def record_contribution(self, worker: str, message: Contribution) -> Discard | None:
        """Count a contribution, or return why it is discarded."""
        if not self.coverage.is_current(message.token) or not self._is_assigned(worker, message):
            return Discard.STALE
        assignment = self._assignments[message.index]
        if message.index in self.accepted or assignment.reply:
            return Discard.DUPLICATE
        if not message.aggregate.errors and (
            message.row_count != assignment.part.row_count
            or get_reply_shape(message) != self._request.reply_shape
            or (isinstance(message, HeldContribution) and not assignment.task.is_summable)
        ):
            problem = "its reply does not have the requested rows and arrays"
            self.record_failure(worker, TaskFailure(message.token, message.index, None, problem))
            return None
        self.outstanding.pop(message.index, None)
        assignment.service_seconds = self._registry.record_reply(worker, assignment.assigned_at)
        if assignment.progress and assignment.progress.row_count == message.row_count:
            assignment.service_seconds = message.seconds  # its reply has waited for a grant
        if not (original := assignment.original):
            if assignment.hedges:
                self._policy.record_hedges(assignment, is_finished=False)
            return self._accept_reply(assignment, message)
        if assignment not in original.hedges:  # it was withdrawn
            return Discard.OVERLAP
        assignment.reply = message
        is_needed = original.task.index not in self.accepted
        if is_needed and all(hedge.reply for hedge in original.hedges):
            self._policy.record_hedges(original, is_finished=True)
            self._promote_hedges(original)
        return None

    def record_progress(self, worker: str, progress: TaskProgress) -> None:
        entry = self.outstanding.get(progress.index)
        is_current = progress.exchange_index == self.coverage.token.exchange_index
        if entry and entry.worker == worker and is_current:
            entry.record_progress(progress, self._registry.now)

    def record_failure(self, worker: str, message: TaskFailure) -> None:
        if not self.coverage.is_current(message.token) or not self._is_assigned(worker, message):
            return
        if entry := self.outstanding.pop(message.index, None):
            if block_id := message.block_id:
                self._failed_ranges[worker, block_id] = entry.part.find_ranges(block_id)
            self.failure_messages[worker] = message.message
            self._is_crash_by_worker[worker] = message.is_crash
            self._failure_counts[worker] += message.block_id is None
            if self._failure_counts[worker] < _MAXIMUM_FAILURE_COUNT:
                self._exclusions[worker, message.block_id] = self._registry.now + _RETRY_SECONDS
            else:
                self._exclusions[worker, None] = math.inf
            self._scheduled_version = None

    def repeat_task(self, worker: str, message: TaskRequest) -> list[Send]:
        entry = self.outstanding.get(message.index)
        is_running = entry and entry.worker == worker and self.coverage.is_current(message.token)
        return [_send_ranges(entry)] if entry and is_running else []

    def drop_worker(self, worker: str) -> None:
        """Remove the tasks of a closed connection; the worker cancels them itself."""
        self.outstanding = {
            index: entry for index, entry in self.outstanding.items() if entry.worker != worker
        }

    def check_timeouts(self, busy_workers: Set[str]) -> list[Send]:
        """Relieve stragglers, retransmit old tasks and assign the rows that have no task."""
        now, instructions = self._registry.now, []
        self._update_excluded_workers()
        for entry in (
            self.outstanding.values() if now - self.started_at > RETRANSMISSION_SECONDS else ()
        ):
            uploaded_at = self._registry.upload_times.get(entry.worker, 0.0)  # perhaps its reply
            if now - max(entry.sent_at, uploaded_at) > RETRANSMISSION_SECONDS:
                entry.sent_at = now
                instructions.append(self._send_task(entry))
        if self._policy.expects_quorum and self._scheduled_version != self._registry.version:
            self._policy.record_plan(self.outstanding.values())
        instructions += self._hedge_overdue_tasks(busy_workers) + self._review_hedges()
        if any(retry_at <= now for retry_at in self._exclusions.values()):
            self._exclusions = {key: at for key, at in self._exclusions.items() if at > now}
            self._scheduled_version = None
        if self._scheduled_version != self._registry.version:
            self._remove_obsolete_exclusions()
            instructions += self._cancel_overlapping_tasks() + self._schedule_rows()
        return instructions + self._start_hedges()

    def has_quorum(self) -> bool:
        return self._policy.has_quorum(self.outstanding.values())

    def record_timings(self) -> None:
        """Compare the workers' speeds, once the exchange has closed."""
        self._policy.record_timings(entry for entry in self._assignments if not entry.is_takeover)

    def list_takeovers(self) -> dict[RowRange, str]:
        """Return the worker of each counted range that the plan had given to another."""
        entries = (self._assignments[index] for index in self.accepted)
        return {rows: entry.worker for entry in entries if entry.is_takeover for rows in entry.part}

    def cancel_tasks(self, indices: Iterable[int]) -> list[Send]:
        return [
            Send(self.outstanding.pop(index).worker, Cancellation(self.coverage.token, index))
            for index in list(indices)
        ]

    def _accept_reply(self, entry: Assignment, message: Contribution) -> Discard | None:
        if not self.coverage.accept_ranges(entry.part):
            self._scheduled_version = None
            return Discard.OVERLAP
        self.accepted[message.index] = AcceptedContribution(
            entry.worker, message.token, entry.part, message.aggregate, message.seconds
        )
        self.sums.add_reply(message, len(self.outstanding))
        self._policy.record_reply(entry.part, message.seconds)
        is_timed = message.index < self._repeated_task_count and not entry.was_suspect
        work = message.row_count - message.saved_row_count
        is_timed &= work >= _MINIMUM_TIMED_SHARE * message.row_count
        if is_timed and message.seconds > _MINIMUM_TIMED_SECONDS:
            self.rows_per_second.setdefault(entry.worker, work / message.seconds)
        if self.unreachable or self._has_overlaps:
            self._scheduled_version = None
        return None

    def _start_hedges(self) -> list[Send]:
        """Repeat the tasks of suspects on their other holders, if the policy requests that."""
        instructions: list[Send] = []
        suspects = self._registry.list_suspects()
        for entry in (
            [x for x in self.outstanding.values() if x.worker in suspects] if suspects else ()
        ):
            entry.was_suspect = True
            if not entry.is_duplicated and self._policy.needs_hedge(entry):
                instructions += self._hedge_task(entry, None)
        return instructions

    def _hedge_overdue_tasks(self, busy_workers: Set[str]) -> list[Send]:
        """The hedges that a suspect has already are then no longer withdrawn when it answers."""
        instructions: list[Send] = []
        tasks = list(self.outstanding.values())
        for entry, holders, seconds in self._policy.find_overdue_tasks(tasks, busy_workers):
            entry.nominal_hedge_seconds = seconds
            if not entry.hedges:
                instructions += self._hedge_task(entry, holders)
            if not entry.hedges:
                entry.nominal_hedge_seconds = entry.holder_sets = None
        return instructions

    def _hedge_task(self, entry: Assignment, preferred: Set[str] | None) -> list[Send]:
        """Start none unless every range has a responsive holder, or the task would be needed."""
        has_budget = self._policy.has_budget(entry, len(self.outstanding))
        if self._budget.block_count <= 0 or not (has_budget and self._has_hedge_memory(entry)):
            return []
        candidates: list[Candidate] = []
        unusable = self._registry.list_suspects() | {entry.worker}
        for rows, holders in self._locations.find_holders(entry.part.iterate_ranges(0)):
            self._budget.reserve_blocks(1)
            ready = [x for x in holders if self._is_ready(x) and not self._is_excluded(x, rows)]
            names = [x for x in ready if x not in unusable]
            if preferred:
                names = [x for x in names if x in preferred] or names
            if not (names := names or ([] if self._is_ready(entry.worker) else ready)):
                return []
            candidates.append((rows, names))
        divided = self._divide_rows(candidates)
        entry.hedge_count = len(divided)
        if not self._has_hedge_memory(entry):
            return []
        self._policy.hedged_row_count += entry.part.row_count
        tasks = self._lend_ranges(divided)
        entry.hedges = self._assignments[-len(tasks) :]
        for hedge in entry.hedges:
            hedge.original = entry
        self._hedged.append(entry)
        return tasks

    def _has_hedge_memory(self, entry: Assignment) -> bool:
        """A hedge's whole reply is kept until all hedges of its task have answered."""
        kept_count = sum(len(other.hedges) for other in self._hedged)
        return kept_count + entry.hedge_count <= self.sums.get_hedge_limit()

    def _review_hedges(self) -> list[Send]:
        """Promote the hedges of a task that is given up, and withdraw needless or broken ones."""
        withdrawn: list[Assignment] = []
        for entry in list(self._hedged):
            is_running = entry.task.index in self.outstanding and self._is_reachable(entry.worker)
            if not is_running and entry.task.index not in self.accepted:
                self._promote_hedges(entry)
            elif not (
                is_running
                and self._policy.needs_hedge(entry)
                and all(
                    hedge.reply
                    or (hedge.task.index in self.outstanding and self._is_ready(hedge.worker))
                    for hedge in entry.hedges
                )
            ):
                withdrawn += self._remove_hedges(entry)
        return self._withdraw_tasks(withdrawn)

    def _withdraw_tasks(self, entries: Sequence[Assignment]) -> list[Send]:
        for entry in entries:
            if entry.reply:
                entry.reply.aggregate.sums = NO_SUMS  # it can no longer count
        return self.cancel_tasks(self.outstanding.keys() & {x.task.index for x in entries})

    def _promote_hedges(self, entry: Assignment) -> None:
        """Make the hedges of `entry` ordinary tasks, and count the replies that they have."""
        self.coverage.dissolve_part(entry.part)
        entry.state, self._has_overlaps, self._scheduled_version = TaskState.SUPERSEDED, True, None
        for hedge in self._remove_hedges(entry):
            hedge.original = None
            if hedge.reply:
                self._accept_reply(hedge, hedge.reply)

    def _remove_hedges(self, entry: Assignment) -> list[Assignment]:
        self._hedged.remove(entry)
        hedges, entry.hedges, entry.nominal_hedge_seconds = entry.hedges, [], None
        return hedges

    def _is_assigned(self, worker: str, message: Contribution | TaskFailure) -> bool:
        is_known = 0 <= message.index < len(self._assignments)
        return is_known and self._assignments[message.index].worker == worker

    def _update_excluded_workers(self) -> None:
        list_workers = self._job.list_excluded_workers
        if list_workers and (workers := list_workers()) != self.excluded_workers:
            self.excluded_workers, self._scheduled_version = workers, None

    def _remove_obsolete_exclusions(self) -> None:
        """A worker whose inventory lacks rows of its failed task can still read its pieces."""
        for key in list(self._exclusions):
            candidates = self._locations.find_holders(self._failed_ranges.get(key, ()))
            if any(key[0] not in holders for _, holders in candidates):
                del self._exclusions[key]

    def _cancel_overlapping_tasks(self) -> list[Send]:
        return self.cancel_tasks(
            index
            for index, entry in self.outstanding.items()
            if not (entry.original or self.coverage.is_disjoint(entry.part))
        )

    def _schedule_rows(self) -> list[Send]:
        """Once many ranges are unreachable, the other rows wait with them for a change."""
        self._scheduled_version, self._has_deferred_rows = self._registry.version, False
        ready = set(self._registry.list_workers(Liveness.READY))
        instructions = self._lend_unstarted_parts(ready)
        running_parts: dict[int, Part] = {}  # by id
        for entry in self.outstanding.values():
            if entry.original:
                continue
            was_superseded = entry.state is TaskState.SUPERSEDED
            is_absent = not self._is_reachable(entry.worker)
            if is_absent and (was_superseded or self._reserve_part(entry.part)):
                entry.state, self._has_overlaps = TaskState.SUPERSEDED, True
                continue
            if was_superseded:
                entry.state = TaskState.RUNNING
            running_parts[id(entry.part)] = entry.part
        started_ids = {id(entry.part) for entry in self.outstanding.values()}
        deferred_ids = {
            id(part)
            for part in self.coverage.list_parts()
            if id(part) not in started_ids and not self._reserve_part(part)
        }
        pending = self.coverage.get_uncovered_rows(running_parts.keys() | deferred_ids).copy()
        for part in running_parts.values():
            if not self.coverage.has_part(part):
                pending.remove(part)

        self.unreachable, self.error = [], None
        candidates: list[Candidate] = []
        for candidate in self._locations.find_holders(pending):
            if max(len(candidates), len(self.unreachable)) > _get_range_limit():
                self._has_deferred_rows = True
                break
            if self._has_exclusions or not (candidate[1] and ready.issuperset(candidate[1])):
                candidate = self._filter_holders(*candidate, ready)
            if candidate[1]:
                candidates.append(candidate)
        if self._has_deferred_rows and len(self.unreachable) <= _get_range_limit():
            self._scheduled_version = None
        return instructions + self._lend_ranges(self._divide_rows(candidates))

    def _lend_unstarted_parts(self, ready: Set[str]) -> list[Send]:
        """Give the parts without a task to other holders in arrays, if they have many ranges."""
        skipped_ids = {id(entry.part) for entry in self.outstanding.values()} | self._rests.keys()
        parts = [
            cast(Part, part) for part in self.coverage.list_parts() if id(part) not in skipped_ids
        ]
        sizes = list(accumulate(map(len, parts), initial=0))
        if self._has_exclusions or sizes[-1] <= work_budget.BLOCKS_PER_TICK:
            return []
        count = min(
            bisect_left(sizes, _LENT_RANGES_PER_BLOCK * self._budget.block_count), len(parts)
        )
        if not self._budget.reserve_blocks(-(-sizes[count] // _LENT_RANGES_PER_BLOCK)):
            return []
        preferred = set(self._registry.list_plannable_workers())
        lent = lend_parts(parts[:count], self._locations, ready, preferred)
        self.coverage.replace_parts(parts[:count], lent.values())
        if rest := lent.pop("", None):
            self._rests[id(rest)] = rest
        return [self._create_task(name, part) for name, part in lent.items()]

    def _divide_rows(self, candidates: list[Candidate]) -> dict[str, list[RowRange]]:
        """Speeds are ignored, so that each exchange gives the rows to those that decoded them."""
        if not candidates:
            return {}
        warm = set(self._registry.list_plannable_workers())
        preferred = [
            (rows, names if warm.issuperset(names) else [x for x in names if x in warm] or names)
            for rows, names in candidates
        ]
        return divide_rows(preferred)

    def _lend_ranges(self, ranges: Mapping[str, Sequence[RowRange]]) -> list[Send]:
        return [self._create_task(name, borrow_ranges(items)) for name, items in ranges.items()]

    def _reserve_part(self, part: Sequence[RowRange]) -> bool:
        """Return whether `part` may be divided among other holders now, and not at a later tick."""
        if len(self.unreachable) > _get_range_limit() or not self._budget.reserve_blocks(len(part)):
            self._has_deferred_rows = True
            return False
        return True

    def _filter_holders(
        self, row_range: RowRange, holders: Sequence[str], ready: set[str]
    ) -> Candidate:
        """Keep the holders that can start on `row_range` now. Record it if none is reachable."""
        eligible = [name for name in holders if not self._is_excluded(name, row_range)]
        if not any(map(self._is_reachable, eligible)):
            self.unreachable.append(row_range)
            for name in holders:
                if (count := self._failure_counts[name]) >= _MAXIMUM_FAILURE_COUNT:
                    cause = self.failure_messages[name]
                    self.error = f"A task failed {count} times on {name}: {cause}"
                    self.is_crash = self._is_crash_by_worker[name]
        return row_range, [name for name in eligible if name in ready]

    def _is_ready(self, worker: str) -> bool:
        return self._registry.get_liveness(worker) is Liveness.READY

    def _is_reachable(self, worker: str) -> bool:
        return self._registry.get_liveness(worker) in (Liveness.READY, Liveness.LATE)

    def _is_excluded(self, worker: str, row_range: RowRange) -> bool:
        return (
            worker in self.excluded_workers
            or (worker, None) in self._exclusions
            or (worker, row_range[0]) in self._exclusions
        )

    def _create_task(
        self, worker: str, part: Part, new_ranges: Sequence[RowRange] | None = None
    ) -> Send:
        """Only a task of the plan has `new_ranges`. A worker runs it before any takeover."""
        rank, is_takeover = self._request.rank, new_ranges is None
        if new_ranges is None:
            rank = rank[0], math.nextafter(rank[1], math.inf)
            new_ids = self._request.new_block_ids
            new_ranges = [rows for rows in part if rows[0] in new_ids] if new_ids else ()
        task = Task(
            self.coverage.token,
            len(self._assignments),
            rank,
            self._job.snapshot.dataset,
            cast(tuple[RowRange, ...], part),  # see `Send`
            self._encoded_request,
            borrowed_block_ids=part.borrowed_block_ids,
            new_block_ids=tuple(sorted({rows[0] for rows in new_ranges})),
            is_summable=self._has_subtotals and not is_takeover,  # so never a hedge
        )
        now = self._registry.now
        assignment = Assignment(worker, task, part, now, now, is_takeover)
        self._assignments.append(assignment)
        self.outstanding[task.index] = assignment
        return self._send_task(assignment)

    def _send_task(self, entry: Assignment) -> Send:
        if self._job.is_commit:  # its few ranges are shorter than a bit for each file
            return _send_ranges(entry)
        worker, part = entry.worker, cast(Part, entry.task.ranges)
        keys, version = self._locations.get_files(worker).keys, self._locations.versions[worker]
        return Send(worker, entry.task, part.pack_ranges(keys, version))


def _get_range_limit() -> int:
    """Return how many ranges one call of `_schedule_rows` may assign, or find unreachable."""
    return 4 * work_budget.BLOCKS_PER_TICK


def _send_ranges(entry: Assignment) -> Send:
    return Send(entry.worker, replace(entry.task, ranges=tuple(entry.task.ranges)))
