"""One exchange in progress: its tasks, their hedges and its coverage."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec import Raw

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    AcceptedContribution,
    ExchangeRequested,
    JobOpened,
    Send,
)
from fewround.coordinator.core.inventory_scan import RETRANSMISSION_SECONDS
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.row_coverage import Discard, RowCoverage
from fewround.coordinator.core.scheduler import Candidate, Schedule
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.aggregate import NO_SUMS, Aggregate, FloatArray
from fewround.protocol.messages import (
    Cancellation,
    Contribution,
    RowRange,
    Task,
    TaskFailure,
    TaskRequest,
)

_QUORUM_SHARE = 0.75
# A responsive worker's task is hedged after _SLOW_FACTOR times the median time for its row count,
# plus _SLOW_SLACK_SECONDS. The slack keeps a few uncached files from triggering a hedge.
_SLOW_FACTOR = 2.0
_SLOW_SLACK_SECONDS = 0.5
_RETRY_SECONDS = 1.0
_MAXIMUM_FAILURE_COUNT = 3  # of one worker in one exchange, without unreadable blocks
# Beyond this size, sums are added as they arrive, so their last bits depend on that order.
_MAXIMUM_HELD_BYTES = 2**28
_MINIMUM_TIMED_SECONDS = 0.05  # shorter tasks measure overhead, not speed


@dataclass(slots=True)
class _Assignment:
    worker: str
    task: Task
    part: Part
    assigned_at: float
    sent_at: float
    is_slow: bool = False
    is_hedged: bool = False  # its rows are also assigned to other holders


class ExchangeRun:
    """Keeps a task running for every uncovered row that has a responsive holder."""

    def __init__(
        self,
        job: JobOpened,
        request: ExchangeRequested,
        coverage: RowCoverage,
        registry: WorkerRegistry,
        locations: BlockLocations,
    ) -> None:
        self.coverage = coverage
        self.covered_row_count = 0
        self.accepted: dict[int, AcceptedContribution] = {}
        self.outstanding: dict[int, _Assignment] = {}
        self.unreachable: list[RowRange] = []
        self.error: str | None = None  # set once a failing worker has rows that no other can take
        self.failure_messages: dict[str, str] = {}  # by worker
        self.rows_per_second: dict[str, float] = {}
        self._job = job
        self._request = request
        self._registry = registry
        self._locations = locations
        self._assignments: list[_Assignment] = []
        self._seconds_per_row: list[float] = []
        # By worker and block id (None for every block), when it may be tried again.
        self._exclusions: dict[tuple[str, str | None], float] = {}
        self._failure_counts: Counter[str] = Counter()
        self._has_hedges = False
        self._repeated_task_count = 0  # the other tasks' times include decoding
        self._reply_bytes = 8 * request.reply_shape[0]
        self._held_sums: list[FloatArray] = []
        # The registry version that the tasks reflect; None once they must be scheduled again.
        self._scheduled_version: int | None = None

    def start_tasks(self, parts: Iterable[tuple[str, Part]]) -> list[Send]:
        """Give each of `parts` to its worker if that is ready, and schedule the other rows."""
        instructions = [
            self._create_task(worker, part)
            for worker, part in parts
            if self._registry.get_liveness(worker) is Liveness.READY
        ]
        self._repeated_task_count = len(instructions) if self.coverage.token.exchange_index else 0
        row_count = sum(entry.part.row_count for entry in self.outstanding.values())
        if row_count < self._job.snapshot.row_count:
            return instructions + self._schedule_rows()
        self._scheduled_version = self._registry.version
        return instructions

    def record_contribution(self, worker: str, message: Contribution) -> Discard | None:
        """Count a contribution, or return why it is discarded."""
        if not self.coverage.is_current(message.token) or not self._is_assigned(worker, message):
            return Discard.STALE
        if message.index in self.accepted:
            return Discard.DUPLICATE
        assignment = self._assignments[message.index]
        if not message.aggregate.errors and (
            message.row_count != assignment.part.row_count
            or message.aggregate.shape != self._request.reply_shape
        ):
            problem = "its reply does not have the requested rows and arrays"
            self.record_failure(worker, TaskFailure(message.token, message.index, None, problem))
            return None
        self.outstanding.pop(message.index, None)
        if not self.coverage.accept_ranges(assignment.part):
            self._scheduled_version = None
            return Discard.OVERLAP
        self.accepted[message.index] = AcceptedContribution(
            worker, message.token, assignment.part, message.aggregate
        )
        self._limit_held_sums(message.aggregate)
        self.covered_row_count += assignment.part.row_count
        elapsed = self._registry.now - assignment.assigned_at
        self._seconds_per_row.append(elapsed / assignment.part.row_count)
        if message.index < self._repeated_task_count and message.seconds > _MINIMUM_TIMED_SECONDS:
            self.rows_per_second.setdefault(worker, assignment.part.row_count / message.seconds)
        if self.unreachable or self._has_hedges:
            self._scheduled_version = None
        return None

    def record_failure(self, worker: str, message: TaskFailure) -> None:
        if not self.coverage.is_current(message.token) or not self._is_assigned(worker, message):
            return
        if self.outstanding.pop(message.index, None):
            self.failure_messages[worker] = message.message
            self._failure_counts[worker] += message.block_id is None
            if self._failure_counts[worker] < _MAXIMUM_FAILURE_COUNT:
                self._exclusions[worker, message.block_id] = self._registry.now + _RETRY_SECONDS
            else:
                self._exclusions[worker, None] = math.inf
            self._scheduled_version = None

    def repeat_task(self, worker: str, message: TaskRequest) -> list[Send]:
        entry = self.outstanding.get(message.index)
        is_running = entry and entry.worker == worker and self.coverage.is_current(message.token)
        return [Send(worker, entry.task)] if entry and is_running else []

    def drop_worker(self, worker: str) -> None:
        """Remove the tasks of a closed connection; the worker cancels them itself."""
        self.outstanding = {
            index: entry for index, entry in self.outstanding.items() if entry.worker != worker
        }

    def check_timeouts(self) -> list[Send]:
        """Hedge late tasks, retransmit old ones and assign the rows that have no task."""
        now = self._registry.now
        instructions = []
        seconds_per_row = None
        if len(self._seconds_per_row) >= len(self.outstanding) > 0:
            seconds_per_row = _SLOW_FACTOR * statistics.median(self._seconds_per_row)
        for entry in self.outstanding.values():
            self._registry.check_reply(entry.worker, entry.assigned_at)
            if now - entry.sent_at > RETRANSMISSION_SECONDS:
                entry.sent_at = now
                instructions.append(Send(entry.worker, entry.task))
            if seconds_per_row is not None and not entry.is_slow:
                # A worker that is known to be slow has fewer rows, and needs as long as the others.
                row_count = max(entry.part.row_count, self.covered_row_count / len(self.accepted))
                timeout = seconds_per_row * row_count + _SLOW_SLACK_SECONDS
                if now - entry.assigned_at > timeout:
                    entry.is_slow = True
                    self._scheduled_version = None
        if any(retry_at <= now for retry_at in self._exclusions.values()):
            self._exclusions = {key: at for key, at in self._exclusions.items() if at > now}
            self._scheduled_version = None
        if self._scheduled_version != self._registry.version:
            instructions += self._cancel_overlapping_tasks() + self._schedule_rows()
        return instructions

    def has_quorum(self) -> bool:
        """Return whether the exchange may close without the rows of late and absent workers."""
        return (
            self._request.accepts_quorum
            and self.covered_row_count >= _QUORUM_SHARE * self._job.snapshot.row_count
            and self._scheduled_version == self._registry.version
            and all(entry.is_slow or entry.is_hedged for entry in self.outstanding.values())
        )

    def cancel_tasks(self, indices: Iterable[int]) -> list[Send]:
        return [
            Send(self.outstanding.pop(index).worker, Cancellation(self.coverage.token, index))
            for index in list(indices)
        ]

    def _limit_held_sums(self, aggregate: Aggregate) -> None:
        if aggregate.errors:
            return
        if len(self._held_sums) * self._reply_bytes < _MAXIMUM_HELD_BYTES:
            self._held_sums.append(aggregate.sums)
            return
        self._held_sums[-1] += aggregate.sums
        aggregate.sums = NO_SUMS

    def _is_assigned(self, worker: str, message: Contribution | TaskFailure) -> bool:
        is_known = 0 <= message.index < len(self._assignments)
        return is_known and self._assignments[message.index].worker == worker

    def _cancel_overlapping_tasks(self) -> list[Send]:
        return self.cancel_tasks(
            index
            for index, entry in self.outstanding.items()
            if not self.coverage.is_disjoint(entry.part)
        )

    def _schedule_rows(self) -> list[Send]:
        self._scheduled_version = self._registry.version
        ready = set(self._registry.list_workers(Liveness.READY))
        unhedged_parts: dict[int, Part] = {}  # by id
        running: set[tuple[str, str]] = set()  # workers and blocks of the hedged tasks
        for entry in self.outstanding.values():
            entry.is_hedged = entry.worker not in ready or (
                entry.is_slow and self._has_other_holders(entry, ready)
            )
            if entry.is_hedged:
                running.update((entry.worker, block_id) for block_id, _, _ in entry.part)
            else:
                unhedged_parts[id(entry.part)] = entry.part
        pending = self.coverage.get_uncovered_rows(unhedged_parts).copy()
        for part in unhedged_parts.values():
            if not self.coverage.has_part(part):
                pending.remove(part)

        self._has_hedges |= bool(running)
        self.unreachable, self.error = [], None
        is_unrestricted = not running and not self._exclusions
        candidates = []
        for candidate in self._locations.find_holders(pending):
            if not (is_unrestricted and candidate[1] and ready.issuperset(candidate[1])):
                candidate = self._filter_holders(*candidate, ready, running)
            if candidate[1]:
                candidates.append(candidate)
        schedule = Schedule()
        schedule.add_rows(candidates, self._registry.speeds, {})
        return [self._create_task(worker, part) for worker, part in schedule.list_parts()]

    def _filter_holders(
        self,
        row_range: RowRange,
        holders: Sequence[str],
        ready: set[str],
        running: set[tuple[str, str]],
    ) -> Candidate:
        """Keep the holders that can start on `row_range` now. Record it if none is reachable."""
        eligible = [name for name in holders if not self._is_excluded(name, row_range)]
        if not any(map(self._is_reachable, eligible)):
            self.unreachable.append(row_range)
            for name in holders:
                if (count := self._failure_counts[name]) >= _MAXIMUM_FAILURE_COUNT:
                    cause = self.failure_messages[name]
                    self.error = f"A task failed {count} times on {name}: {cause}"
        block_id = row_range[0]
        return row_range, [
            name for name in eligible if name in ready and (name, block_id) not in running
        ]

    def _has_other_holders(self, entry: _Assignment, ready: set[str]) -> bool:
        """A partial hedge would invalidate the slow task without replacing all of it."""
        return all(
            any(name != entry.worker and name in ready for name in holders)
            for _, holders in self._locations.find_holders(entry.part)
        )

    def _is_reachable(self, worker: str) -> bool:
        return self._registry.get_liveness(worker) in (Liveness.READY, Liveness.LATE)

    def _is_excluded(self, worker: str, row_range: RowRange) -> bool:
        return (worker, None) in self._exclusions or (worker, row_range[0]) in self._exclusions

    def _create_task(self, worker: str, part: Part) -> Send:
        task = Task(
            self.coverage.token,
            len(self._assignments),
            (-self._job.priority, self._job.submitted_at),
            self._job.snapshot.dataset,
            part,
            Raw(self._request.request),
        )
        now = self._registry.now
        assignment = _Assignment(worker, task, part, now, now)
        self._assignments.append(assignment)
        self.outstanding[task.index] = assignment
        inventory, version = self._locations.inventories[worker], self._locations.versions[worker]
        return Send(worker, task, part.pack_ranges(inventory, version))
