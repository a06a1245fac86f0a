"""Which open jobs run, and the order of their tasks on workers. See journal/scheduling.md.

Within a priority, jobs are ordered by a deadline in virtual time, as in weighted fair queueing.
Virtual time is the work that each client would have received from an equal share of the cluster.
It increases with all work, so a waiting job eventually precedes every new one. The order involves
no clock, and a new leader derives it again from the saved jobs.
"""

import heapq
import math
from bisect import bisect, bisect_left, insort
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count, takewhile
from operator import attrgetter

from fewround.coordinator.core.events import ExchangeRequested
from fewround.coordinator.core.job import JobRun
from fewround.errors import Reason

# Workers run this many jobs ahead of one that is slow or has taken over rows. The limit bounds the
# memory of their samples and filters.
MAXIMUM_RUNNING_JOB_COUNT = 8
# Further jobs of a lower priority would delay the messages of a job with short exchanges. A job
# counts as such for `_SHORT_EXCHANGE_SECONDS` after the request of each.
MAXIMUM_LOWER_PRIORITY_JOB_COUNT = 2
_SHORT_EXCHANGE_SECONDS = 3.0
# A running job with more than this multiple of a job's work does not count toward its limit.
_WORK_RATIO = 4
# A job's own work counts this often in its deadline. With 1, the deadline of the job that is about
# to finish would always be the present, and no short job could precede it.
_DEADLINE_FACTOR = 2
# Shares of a fit's work. A job that is charged more than its expected work gets a later deadline.
_ROUND_SHARE = 0.25
_MINIMUM_SHARE = 0.05  # of a job, and of an exchange on samples

_Reasons = dict[tuple[str, str], Reason | None]  # by `_get_snapshot_key`


@dataclass(slots=True, eq=False)
class _Entry:
    run: JobRun
    expected_work: float  # like all work and virtual time, in rows of a fit
    deadline: float
    sequence: int
    charged_work: float = 0.0
    requested_at: float = -math.inf  # of its latest exchange

    @property
    def work(self) -> float:
        return max(self.expected_work, self.charged_work)


class Admission:
    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}  # by job id
        # Jobs that were not admitted, and whose state only their admission can change, stay sorted
        # in `_queue`. `iterate_jobs` visits them only while the smallest of them may be admitted.
        self._queue: list[_Entry] = []
        self._queued_works: list[float] = []  # sorted
        self._unqueued: dict[str, _Entry] = {}  # all others, by job id
        self._sequence_numbers = count()
        self._virtual_time = 0.0

    def add_job(self, run: JobRun) -> None:
        """The job follows those of its client that are not longer."""
        job = run.job
        self._virtual_time += 1  # so that no two jobs have one rank
        work = job.snapshot.row_count * max(job.expected_share, _MINIMUM_SHARE)
        backlog = sum(
            other.work
            for other in self._entries.values()
            if (other.run.job.client, other.run.job.priority) == (job.client, job.priority)
            and other.work <= _WORK_RATIO * work
        )
        arrival = -job.age * job.snapshot.row_count if job.age else self._virtual_time
        deadline = arrival + backlog + _DEADLINE_FACTOR * work
        entry = _Entry(run, work, deadline, next(self._sequence_numbers))
        self._entries[job.job_id] = self._unqueued[job.job_id] = entry

    def dequeue_job(self, job_id: str) -> None:
        """Have the next `iterate_jobs` visit the job. Call it before its order or state changes."""
        if job_id not in self._unqueued:
            entry = self._unqueued[job_id] = self._entries[job_id]
            del self._queue[bisect_left(self._queue, _get_order(entry), key=_get_order)]
            del self._queued_works[bisect_left(self._queued_works, entry.work)]

    def remove_job(self, job_id: str) -> None:
        self.dequeue_job(job_id)
        entry = self._unqueued.pop(job_id)
        if entry.run.is_started:
            self._advance_time(entry.expected_work)
        del self._entries[job_id]
        if not self._entries:
            self._virtual_time = 0.0  # so that a float always resolves one row

    def rank_exchange(self, request: ExchangeRequested, now: float) -> tuple[int, float]:
        """Charge the job for `request`, and return the rank of its tasks."""
        self.dequeue_job(request.job_id)
        entry = self._entries[request.job_id]
        job, entry.requested_at = entry.run.job, now
        round_work = _ROUND_SHARE * job.snapshot.row_count
        if request.measures_speed and request.block_ids is None:  # it has no stored results
            work = _MINIMUM_SHARE * job.snapshot.row_count if request.accepts_quorum else round_work
            entry.charged_work += work
            if entry.charged_work > entry.expected_work:
                entry.deadline += work
                self._advance_time(work)
            elif request.accepts_quorum:  # after this short step, idle workers can start the round
                self._virtual_time += 1
                return -job.priority, min(entry.deadline, self._virtual_time + round_work)
        return -job.priority, entry.deadline

    def iterate_jobs(self, now: float) -> Iterator[tuple[JobRun, bool]]:
        """Yield the jobs in order, and whether each may start or continue, which the caller does.

        A job that is omitted was not admitted before, and is not now.
        """
        running_works: list[float] = []  # sorted
        # Jobs that wait for memory keep new ones from starting, but not those that hold it.
        waiting_works: list[float] = []
        lower_works: list[float] = []  # of the running jobs below `highest_priority`
        highest_priority = -math.inf  # of the running jobs with short exchanges, except commits
        shared_reasons, waiter_reasons = self._find_shared_delays()

        def has_slot(entry: _Entry, work: float, is_new: bool) -> bool:
            limit = _WORK_RATIO * work
            is_lower = entry.run.job.priority < highest_priority
            if is_lower and bisect(lower_works, limit) >= MAXIMUM_LOWER_PRIORITY_JOB_COUNT:
                return False
            job_count = bisect(running_works, limit) + is_new * bisect(waiting_works, limit)
            return job_count < MAXIMUM_RUNNING_JOB_COUNT

        def may_change_queued_job(entry: _Entry) -> bool:
            return bool(shared_reasons) or has_slot(entry, least_work, True)

        least_work = self._queued_works[0] if self._queue else 0.0
        queued = takewhile(may_change_queued_job, self._queue.copy())
        unqueued = sorted(self._unqueued.values(), key=_get_order)
        for entry in heapq.merge(unqueued, queued, key=_get_order) if self._queue else unqueued:
            run = entry.run
            reasons = waiter_reasons if run.waits_for_memory else shared_reasons
            may_share = reasons and _may_share_delay(run)
            run.shared_delay_reason = reasons.get(_get_snapshot_key(run)) if may_share else None
            is_new = not (run.is_started or run.job.is_commit)
            is_admitted = has_slot(entry, entry.work, is_new) and not run.shared_delay_reason
            if is_admitted or run.shared_delay_reason:
                self.dequeue_job(run.job.job_id)
            yield run, is_admitted
            if run.is_started and not (run.delay_reason or run.is_paused):
                insort(running_works, entry.work)
                if run.job.priority < highest_priority:
                    insort(lower_works, entry.work)
                elif now < entry.requested_at + _SHORT_EXCHANGE_SECONDS and not run.job.is_commit:
                    highest_priority = run.job.priority
            elif run.waits_for_memory and not run.delay_reason:
                insort(waiting_works, entry.work)
            elif run.is_queued and not (is_admitted or run.is_admitted or run.job.is_commit):
                self._enqueue_job(entry)

    def _enqueue_job(self, entry: _Entry) -> None:
        if self._unqueued.pop(entry.run.job.job_id, None):  # unless it is queued or was closed
            insort(self._queue, entry, key=_get_order)
            insort(self._queued_works, entry.work)

    def _find_shared_delays(self) -> tuple[_Reasons, _Reasons]:
        """Return the reasons of delay for the jobs that would start, and that wait for memory.

        The latter wait for delayed jobs, so their timeouts would otherwise add up.
        """
        runs = [x.run for x in sorted(self._unqueued.values(), key=attrgetter("sequence"))]
        delayed = [run for run in runs if run.delay_reason and run.lacks_holders()]
        waiter_count = sum(run.waits_for_memory for run in runs) if delayed else 0
        if len(delayed) < MAXIMUM_RUNNING_JOB_COUNT and not waiter_count:
            return {}, {}
        runs = [entry.run for entry in self._entries.values()]
        waiting = {_get_snapshot_key(run): run for run in runs if _may_share_delay(run)}
        reasons: _Reasons = {}
        waiter_reasons: _Reasons = {}
        for key, run in waiting.items():
            if blocked := [x for x in delayed if x.lacks_rows_of(run.job.snapshot)]:
                nearest = next((x for x in blocked if _get_snapshot_key(x) == key), blocked[0])
                waiter_reasons[key] = nearest.describe_shared_delay(run.job.snapshot)
                if len(blocked) + waiter_count >= MAXIMUM_RUNNING_JOB_COUNT:
                    reasons[key] = waiter_reasons[key]
        return reasons, waiter_reasons

    def _advance_time(self, work: float) -> None:
        self._virtual_time += work / len({x.run.job.client for x in self._entries.values()})


def _may_share_delay(run: JobRun) -> bool:
    return run.waits_for_memory or not (run.is_started or run.job.is_commit)


def _get_snapshot_key(run: JobRun) -> tuple[str, str]:
    return run.job.snapshot.dataset, run.job.snapshot.id


def _get_order(entry: _Entry) -> tuple[int, bool, float, float, int]:
    job = entry.run.job
    return -job.priority, not entry.run.is_started, entry.deadline, job.submitted_at, entry.sequence
