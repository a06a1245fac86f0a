"""One exchange in progress: its tasks, their hedges and its coverage."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import islice
from typing import cast

from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import (
    AcceptedContribution,
    ExchangeRequested,
    JobOpened,
    Send,
)
from fewround.coordinator.core.inventory_scan import RETRANSMISSION_SECONDS
from fewround.coordinator.core.owners import Owners
from fewround.coordinator.core.parts import Part, borrow_ranges, create_part
from fewround.coordinator.core.row_coverage import Discard, RowCoverage
from fewround.coordinator.core.scheduler import Candidate, Schedule
from fewround.coordinator.core.stragglers import (
    MINIMUM_REMAINING_SECONDS,
    Assignment,
    TaskState,
    choose_offers,
    is_hedge_faster,
    is_overdue,
    list_releasable_ranges,
)
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.aggregate import NO_SUMS, Aggregate, FloatArray
from fewround.protocol.messages import (
    Cancellation,
    Contribution,
    Release,
    ReleaseRequest,
    RowRange,
    Task,
    TaskFailure,
    TaskProgress,
    TaskRequest,
    count_rows,
)

# Responsive workers lose at most this share of the snapshot's rows in an exchange, plus one task.
_TRANSFER_BUDGET = 0.25
_MAXIMUM_RELEASE_COUNT = 24  # in one tick; each costs the coordinator several messages
_RETRY_SECONDS = 1.0
_MAXIMUM_FAILURE_COUNT = 3  # of one worker in one exchange, without unreadable blocks
# Beyond this size, sums are added as they arrive, so their last bits depend on that order.
_MAXIMUM_HELD_BYTES = 2**28
_SAMPLED_RANGE_COUNT = 64  # of a slow task, to count the workers that would share its hedge
_MINIMUM_TIMED_SECONDS = 0.05  # shorter tasks measure overhead, not speed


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
        self.covered_row_count = 0
        self.accepted: dict[int, AcceptedContribution] = {}
        self.outstanding: dict[int, Assignment] = {}
        self.unreachable: list[RowRange] = []
        self.error: str | None = None  # set once a failing worker has rows that no other can take
        self.failure_messages: dict[str, str] = {}  # by worker
        self.rows_per_second: dict[str, float] = {}
        self.has_releases = False
        self._transfer_budget = _TRANSFER_BUDGET * job.snapshot.row_count
        self._job = job
        self._request = request
        self._registry = registry
        self._locations = locations
        self._budget = budget
        self._assignments: list[Assignment] = []
        self._seconds_per_row: list[float] = []
        # By worker and block id (None for every block), when it may be tried again.
        self._exclusions: dict[tuple[str, str | None], float] = {}
        self._failure_counts: Counter[str] = Counter()
        self._has_hedges = False
        self._has_deferred_rows = False  # `_schedule_rows` has left some to its next call
        # Only tasks with a lower index measure speed; the others also decode.
        self._repeated_task_count = 0
        self._reply_bytes = 8 * request.reply_shape[0]
        self._held_sums: list[FloatArray] = []
        # The registry version that the tasks reflect; None once they must be scheduled again.
        self._scheduled_version: int | None = None

    def start_tasks(
        self, parts: Iterable[tuple[str, Part]], new_ranges: Iterable[Sequence[RowRange]]
    ) -> list[Send]:
        """Give each of `parts` to its worker if that is ready, and schedule the other rows.

        `new_ranges` has, for each part, its ranges of the request's `new_block_ids`.
        """
        instructions = [
            self._create_task(worker, part, ranges)
            for (worker, part), ranges in zip(parts, new_ranges, strict=True)
            if self._registry.get_liveness(worker) is Liveness.READY
        ]
        is_timed = self.coverage.token.exchange_index and self._request.measures_speed
        self._repeated_task_count = len(instructions) if is_timed else 0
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
        if message.released_ranges:  # its `Release` may have been lost
            self._apply_release(assignment, message.released_ranges, {})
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
            worker, message.token, assignment.part, message.aggregate, message.seconds
        )
        self._limit_held_sums(message.aggregate)
        self.covered_row_count += assignment.part.row_count
        if assignment.part.borrowed_block_ids:
            self._registry.record_borrowed_blocks(worker, assignment.part.borrowed_block_ids)
        if len(assignment.part.borrowed_block_ids) < len(assignment.part):
            self._seconds_per_row.append(message.seconds / assignment.part.row_count)
        if message.index < self._repeated_task_count and message.seconds > _MINIMUM_TIMED_SECONDS:
            self.rows_per_second.setdefault(worker, assignment.part.row_count / message.seconds)
        if self.unreachable or self._has_hedges:
            self._scheduled_version = None
        return None

    def record_progress(self, worker: str, progress: TaskProgress) -> None:
        entry = self.outstanding.get(progress.index)
        is_current = progress.exchange_index == self.coverage.token.exchange_index
        if entry and entry.worker == worker and is_current:
            entry.record_progress(progress, self._registry.now)

    def record_release(self, worker: str, message: Release) -> list[Send]:
        """Give the released ranges to the workers for which they were requested."""
        entry = self.outstanding.get(message.index)
        if not (entry and entry.worker == worker and self.coverage.is_current(message.token)):
            return []
        offers, entry.offers = entry.offers, {}
        is_ready = {
            name: self._registry.get_liveness(name) is Liveness.READY for name in offers.values()
        }
        offers = {
            rows: name for rows, name in offers.items() if is_ready[name] and not entry.is_hedged
        }
        parts = self._apply_release(entry, message.ranges, offers)
        return [self._create_task(name, part) for name, part in parts.items()]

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
        return [_send_ranges(entry)] if entry and is_running else []

    def drop_worker(self, worker: str) -> None:
        """Remove the tasks of a closed connection; the worker cancels them itself."""
        self.outstanding = {
            index: entry for index, entry in self.outstanding.items() if entry.worker != worker
        }

    def check_timeouts(self, busy_workers: Set[str]) -> list[Send]:
        """Relieve stragglers, retransmit old tasks and assign the rows that have no task."""
        now = self._registry.now
        instructions = []
        for entry in self.outstanding.values():
            self._registry.check_reply(entry.worker, entry.assigned_at)
            if now - entry.sent_at > RETRANSMISSION_SECONDS:
                entry.sent_at = now
                instructions.append(self._send_task(entry))
        if self._seconds_per_row and self.outstanding:
            seconds_per_row = statistics.median(self._seconds_per_row)
            instructions += self._request_releases(seconds_per_row, busy_workers)
            if len(self.accepted) >= len(self.outstanding):
                self._mark_slow_tasks(seconds_per_row)
        elif len(self.outstanding) == 1:  # no other task shows the usual time
            self._mark_slow_tasks(seconds_per_row=0.0)
        if any(retry_at <= now for retry_at in self._exclusions.values()):
            self._exclusions = {key: at for key, at in self._exclusions.items() if at > now}
            self._scheduled_version = None
        if self._scheduled_version != self._registry.version:
            instructions += self._cancel_overlapping_tasks() + self._schedule_rows()
        return instructions

    def has_quorum(self) -> bool:
        """Return whether the exchange may close without the rows of late and absent workers."""
        return (
            self._has_quorum_rows()
            and self._scheduled_version == self._registry.version
            and all(entry.state is not TaskState.RUNNING for entry in self.outstanding.values())
        )

    def cancel_tasks(self, indices: Iterable[int]) -> list[Send]:
        return [
            Send(self.outstanding.pop(index).worker, Cancellation(self.coverage.token, index))
            for index in list(indices)
        ]

    def _mark_slow_tasks(self, seconds_per_row: float) -> None:
        now = self._registry.now
        mean_row_count = self.covered_row_count / max(len(self.accepted), 1)
        for entry in self.outstanding.values():
            # A worker that is known to be slow has fewer rows, and needs as long as the others.
            usual_seconds = seconds_per_row * max(entry.part.row_count, mean_row_count)
            if entry.is_slow or not is_overdue(entry, usual_seconds, now):
                continue
            if not self._has_quorum_rows():
                ranges = islice(entry.part.iterate_ranges(0), _SAMPLED_RANGE_COUNT)
                holders = {x for _, names in self._locations.find_holders(ranges) for x in names}
                is_faster = is_hedge_faster(entry, seconds_per_row, len(holders) - 1, now)
                if not (is_faster and self._transfer_budget > 0):
                    continue
                self._transfer_budget -= entry.part.row_count
                self._scheduled_version = None
            entry.mark_slow()

    def _request_releases(self, seconds_per_row: float, busy_workers: Set[str]) -> list[Send]:
        """Offer the last ranges of the longest tasks to holders that have no task of any job."""
        now = self._registry.now
        stragglers = sorted(
            (
                (seconds, index)
                for index, entry in self.outstanding.items()
                if entry.progress and entry.progress.row_count and not entry.is_hedged
                if (seconds := entry.estimate_remaining_seconds(now)) > MINIMUM_REMAINING_SECONDS
            ),
            reverse=True,
        )
        if not stragglers:
            return []
        idle_workers = set(self._registry.list_workers(Liveness.READY)) - busy_workers
        idle_workers -= {name for name, _ in self._exclusions}
        for entry in self.outstanding.values():
            idle_workers.difference_update(entry.offers.values())
        finish_times, instructions = dict.fromkeys(idle_workers, 0.0), []
        for seconds, index in stragglers[: _MAXIMUM_RELEASE_COUNT if idle_workers else 0]:
            entry = self.outstanding[index]
            if seconds < stragglers[0][0] / 2 or self._transfer_budget <= 0:
                break  # this task does not end the exchange
            if entry.offers:
                continue
            files = self._locations.inventories[entry.worker].files
            ranges = list_releasable_ranges(entry.part, files)
            whole = set(ranges)
            candidates = (
                item for item in self._locations.find_holders(reversed(ranges)) if item[0] in whole
            )
            entry.offers = choose_offers(
                entry,
                candidates,
                seconds_per_row,
                finish_times,
                self._registry.has_borrowed_block,
                now,
            )
            if entry.offers:
                request = ReleaseRequest(self.coverage.token, index, tuple(entry.offers))
                instructions.append(Send(entry.worker, request))
        return instructions

    def _apply_release(
        self, entry: Assignment, ranges: Iterable[RowRange], offers: dict[RowRange, str]
    ) -> dict[str, Part]:
        """Take `ranges` out of the task's part. Return those in `offers`, by worker."""
        released = set(ranges).intersection(entry.part)
        if not 0 < len(released) < len(entry.part):
            return {}
        groups: dict[str, list[RowRange]] = {}
        for rows in sorted(released):
            groups.setdefault(offers.get(rows, ""), []).append(rows)
        parts = {name: borrow_ranges(group) for name, group in groups.items()}
        kept = [rows for rows in entry.part if rows not in released]
        borrowed_ids = set(entry.part.borrowed_block_ids).intersection(rows[0] for rows in kept)
        part = create_part(kept, sorted(borrowed_ids))
        self.coverage.divide_part(entry.part, [part, *parts.values()])
        entry.part, self.has_releases = part, True
        self._transfer_budget -= count_rows(released)
        if parts.pop("", None):
            self._scheduled_version = None
        return parts

    def _has_quorum_rows(self) -> bool:
        minimum = self._request.quorum_share * self._job.snapshot.row_count
        return self._request.accepts_quorum and self.covered_row_count >= minimum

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
        """Once many ranges are unreachable, the other rows wait with them for a change."""
        self._scheduled_version, self._has_deferred_rows = self._registry.version, False
        ready = set(self._registry.list_workers(Liveness.READY))
        unhedged_parts: dict[int, Part] = {}  # by id
        running: defaultdict[str, list[Part]] = defaultdict(list)  # the hedged tasks, by worker
        for entry in self.outstanding.values():
            needs_hedge = entry.worker not in ready or (
                entry.is_slow
                and not self._has_quorum_rows()
                and self._has_other_holders(entry, ready)
            )
            if needs_hedge and not entry.is_hedged and not self._reserve_part(entry.part):
                needs_hedge = False
            entry.update_hedge(needs_hedge)
            if entry.is_hedged:
                running[entry.worker].append(entry.part)
            else:
                unhedged_parts[id(entry.part)] = entry.part
        started_ids = {id(entry.part) for entry in self.outstanding.values()}
        deferred_ids = {
            id(part)
            for part in self.coverage.list_parts()
            if id(part) not in started_ids and not self._reserve_part(part)
        }
        pending = self.coverage.get_uncovered_rows(unhedged_parts.keys() | deferred_ids).copy()
        for part in unhedged_parts.values():
            if not self.coverage.has_part(part):
                pending.remove(part)

        self._has_hedges |= bool(running)
        self.unreachable, self.error = [], None
        is_unrestricted = not running and not self._exclusions
        candidates: list[Candidate] = []
        for candidate in self._locations.find_holders(pending):
            if max(len(candidates), len(self.unreachable)) > _get_range_limit():
                self._has_deferred_rows = True
                break
            if not (is_unrestricted and candidate[1] and ready.issuperset(candidate[1])):
                candidate = self._filter_holders(*candidate, ready, running)
            if candidate[1]:
                candidates.append(candidate)
        if self._has_deferred_rows and len(self.unreachable) <= _get_range_limit():
            self._scheduled_version = None
        schedule = Schedule()
        schedule.add_rows(candidates, self._registry.speeds, Owners())
        return [
            self._create_task(name, borrow_ranges(part)) for name, part in schedule.list_parts()
        ]

    def _reserve_part(self, part: Sequence[RowRange]) -> bool:
        """Return whether `part` may be divided among other holders now, and not at a later tick."""
        if len(self.unreachable) > _get_range_limit() or not self._budget.reserve_blocks(len(part)):
            self._has_deferred_rows = True
            return False
        return True

    def _filter_holders(
        self,
        row_range: RowRange,
        holders: Sequence[str],
        ready: set[str],
        running: Mapping[str, list[Part]],
    ) -> Candidate:
        """Keep the holders that can start on `row_range` now. Record it if none is reachable."""
        eligible = [name for name in holders if not self._is_excluded(name, row_range)]
        if not any(map(self._is_reachable, eligible)):
            self.unreachable.append(row_range)
            for name in holders:
                if (count := self._failure_counts[name]) >= _MAXIMUM_FAILURE_COUNT:
                    cause = self.failure_messages[name]
                    self.error = f"A task failed {count} times on {name}: {cause}"
        return row_range, [
            name
            for name in eligible
            if name in ready and not any(x.has_block(row_range[0]) for x in running.get(name, ()))
        ]

    def _has_other_holders(self, entry: Assignment, ready: set[str]) -> bool:
        """A partial hedge would invalidate the slow task without replacing all of it."""
        return all(
            any(name != entry.worker and name in ready for name in holders)
            for _, holders in self._locations.find_holders(entry.part)
        )

    def _is_reachable(self, worker: str) -> bool:
        return self._registry.get_liveness(worker) in (Liveness.READY, Liveness.LATE)

    def _is_excluded(self, worker: str, row_range: RowRange) -> bool:
        return (worker, None) in self._exclusions or (worker, row_range[0]) in self._exclusions

    def _create_task(
        self, worker: str, part: Part, new_ranges: Sequence[RowRange] | None = None
    ) -> Send:
        if new_ranges is None:
            new_ids = self._request.new_block_ids
            new_ranges = [rows for rows in part if rows[0] in new_ids] if new_ids else ()
        task = Task(
            self.coverage.token,
            len(self._assignments),
            self._request.rank,
            self._job.snapshot.dataset,
            cast(tuple[RowRange, ...], part),  # see `Send`
            Raw(self._request.request),
            borrowed_block_ids=part.borrowed_block_ids,
            new_block_ids=tuple(sorted({rows[0] for rows in new_ranges})),
        )
        now = self._registry.now
        assignment = Assignment(worker, task, part, now, now)
        self._assignments.append(assignment)
        self.outstanding[task.index] = assignment
        return self._send_task(assignment)

    def _send_task(self, entry: Assignment) -> Send:
        if self._job.is_commit:  # its few ranges are shorter than a bit for each file
            return _send_ranges(entry)
        worker, part = entry.worker, cast(Part, entry.task.ranges)
        keys, version = self._locations.file_keys[worker], self._locations.versions[worker]
        return Send(worker, entry.task, part.pack_ranges(keys, version))


def _get_range_limit() -> int:
    """Return how many ranges one call of `_schedule_rows` may assign, or find unreachable."""
    return 4 * work_budget.BLOCKS_PER_TICK


def _send_ranges(entry: Assignment) -> Send:
    return Send(entry.worker, replace(entry.task, ranges=tuple(entry.task.ranges)))
