"""Which tasks an exchange hedges or does without (journal/stragglers.md, journal/hedges.md).

A task is hedged if its worker is a suspect, or if it is *overdue* and its other holders are idle.
So a cluster that is busy or slow as a whole repeats little work.
"""

import heapq
import math
import statistics
from collections.abc import Collection, Iterable, Iterator, Set
from itertools import islice

from fewround.coordinator.core.assignments import Assignment, TaskState
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import ExchangeRequested
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.slow_workers import TaskTiming
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry

# No hedge begins once this share of the snapshot's rows is hedged, except of the last tasks
# and of lost workers. The lower share applies to a worker that has only missed a probe.
_HEDGE_BUDGET, _SUSPECT_BUDGET = 0.25, 0.05
_LAST_TASK_SHARE = 0.02
# A task is overdue once half of the tasks have answered, and this share of their time has passed.
_OVERDUE_SHARE = 0.5
_PROJECTED_SHARE = 0.75  # or earlier, if its progress shows that it will be this late
_MINIMUM_OVERDUE_SECONDS = 0.04
_TRANSFER_SECONDS = 0.03  # of a hedge's messages and fixed costs
_MAXIMUM_EXAMINED_COUNT = 24  # of the overdue tasks, in one tick
# A quorum omits at most this share of the rows for tasks that are merely the last ones,
_TAIL_SHARE = 0.05
# after waiting for them for this share of the others' time, and at least for the minimum.
_GRACE_SHARE = 0.25
_MINIMUM_GRACE_SECONDS = 0.04
# A task is slow after this factor times the usual time, plus the slack.
_SLOW_FACTOR = 2.0
_SLOW_SLACK_SECONDS = 0.5
_SAMPLED_RANGE_COUNT = 64  # of an overdue task, to find the workers that would share its hedge


class StragglerPolicy:
    """The decisions of one exchange. None of them affects which replies are valid."""

    def __init__(
        self,
        request: ExchangeRequested,
        row_count: int,
        is_commit: bool,
        registry: WorkerRegistry,
        locations: BlockLocations,
    ) -> None:
        self.covered_row_count = 0
        self.hedged_row_count = 0
        self._row_count, self._is_commit = row_count, is_commit
        self._registry = registry
        self._locations = locations
        self._reads_rows = request.measures_speed
        self._quorum_row_count = self._tail_row_count = math.inf
        if request.accepts_quorum:
            self._quorum_row_count = request.quorum_share * row_count
            tail_share = min(_TAIL_SHARE, (1 - request.quorum_share) / 2)
            self._tail_row_count = (1 - tail_share) * row_count
        self.expects_quorum = False  # from the workers that were neither absent nor suspect
        self._started_at = registry.now
        self._deadline = math.inf  # of the tail
        self._half_answered_at = math.inf
        self._reply_count = 0
        self._seconds_per_row: list[float] = []

    def record_plan(self, tasks: Iterable[Assignment]) -> None:
        if self._quorum_row_count < math.inf:
            suspects = self._registry.list_suspects()
            rows = (x.part.row_count for x in tasks if not (x.worker in suspects or x.original))
            self.expects_quorum = self.covered_row_count + sum(rows) >= self._quorum_row_count

    def record_reply(self, part: Part, seconds: float) -> None:
        self.covered_row_count += part.row_count
        self._reply_count += 1
        if len(part.borrowed_block_ids) < len(part):
            self._seconds_per_row.append(seconds / part.row_count)
        if self.covered_row_count >= self._tail_row_count and self._deadline == math.inf:
            now = self._registry.now
            grace_seconds = max(_GRACE_SHARE * (now - self._started_at), _MINIMUM_GRACE_SECONDS)
            self._deadline = now + grace_seconds

    def has_quorum(self, outstanding: Iterable[Assignment]) -> bool:
        """Return whether the exchange may close without the rows that it lacks."""
        if self.covered_row_count < self._quorum_row_count:
            return False
        return self._registry.now >= self._deadline or all(
            entry.is_takeover
            or entry.state is TaskState.SLOW
            or self._registry.is_suspect(entry.worker)
            for entry in outstanding
        )

    def needs_hedge(self, entry: Assignment) -> bool:
        """Return whether the worker's state, or an earlier `find_overdue_tasks`, requires one.

        A suspect's task is hedged even after the quorum, to decode its rows for the round.
        A slow worker's stored results still take less time than a replica's pass over the rows.
        """
        registry = self._registry
        if entry.nominal_hedge_seconds:
            return True
        if self.expects_quorum and not self._may_be_false_alarm(entry.worker):
            return False
        return (registry.is_suspect if self._reads_rows else registry.is_unresponsive)(entry.worker)

    def has_budget(self, entry: Assignment, outstanding_count: int) -> bool:
        if self._is_last(outstanding_count) or self._registry.is_lost(entry.worker):
            return True
        is_confirmed = entry.nominal_hedge_seconds or entry.worker in self._registry.slow_workers
        share = _HEDGE_BUDGET if is_confirmed else _SUSPECT_BUDGET
        return self.hedged_row_count < share * self._row_count

    def find_overdue_tasks(
        self, outstanding: Collection[Assignment], busy_workers: Set[str]
    ) -> Iterator[tuple[Assignment, set[str], float]]:
        """Yield each task that hedges would beat, with their holders and their nominal time.

        It also marks the slow tasks. No holder is yielded twice.
        """
        now = self._registry.now
        if self._seconds_per_row and self._reply_count >= len(outstanding) > 0:
            seconds_per_row = statistics.median(self._seconds_per_row)
        elif len(outstanding) == 1:  # no other task shows the usual time
            seconds_per_row = 0.0
        else:
            return
        self._half_answered_at = min(self._half_answered_at, now)
        mean_row_count = self.covered_row_count / max(self._reply_count, 1)
        usual_seconds, delay = seconds_per_row * mean_row_count, now - self._half_answered_at
        if delay < _MINIMUM_OVERDUE_SECONDS:
            return
        remaining: dict[Assignment, float] = {}
        for entry in outstanding:
            # A worker that is known to be slow has fewer rows, and needs as long as the others.
            own_seconds = max(seconds_per_row * entry.part.row_count, usual_seconds)
            timeout = _SLOW_FACTOR * own_seconds + _SLOW_SLACK_SECONDS
            if entry.state is TaskState.RUNNING and entry.get_running_seconds(now) > timeout:
                entry.state = TaskState.SLOW
            # The replica that finishes a commit's task becomes the owner of its rows.
            is_comparable = seconds_per_row and not (self._is_commit or entry.is_takeover)
            if is_comparable or entry.state is TaskState.SLOW:
                seconds = entry.estimate_remaining_seconds(now)
                if not (entry.progress and entry.progress.row_count):
                    seconds = max(seconds, own_seconds + delay)
                elif delay + seconds > _PROJECTED_SHARE * usual_seconds:
                    remaining[entry] = seconds
                if delay > _OVERDUE_SHARE * usual_seconds:
                    remaining[entry] = seconds
        if self.covered_row_count < self._quorum_row_count:
            yield from self._choose_holders(
                remaining, seconds_per_row, busy_workers, self._is_last(len(outstanding))
            )

    def record_hedges(self, entry: Assignment, is_finished: bool) -> None:
        """Learn the cost of `entry.hedges`, which have all answered or have lost to `entry`."""
        if entry.nominal_hedge_seconds:
            now, key = self._registry.now, (entry.worker, self._reads_rows)
            factor = (now - entry.hedges[0].assigned_at) / entry.nominal_hedge_seconds
            self._registry.hedge_costs.record_hedge(key, factor, is_finished, now)

    def record_timings(self, tasks: Iterable[Assignment]) -> None:
        """Report the plan's `tasks` of a closed exchange."""
        now, timings = self._registry.now, []
        for entry in tasks if self._reads_rows else ():
            duration = entry.service_seconds
            is_answered = duration is not None
            if duration is None and self._registry.get_liveness(entry.worker) is Liveness.READY:
                duration = entry.progress.seconds if entry.progress else 0.0
                duration += entry.estimate_remaining_seconds(now) if duration else 0.0
            if duration is not None and self._registry.get_liveness(entry.worker):
                timings.append(
                    TaskTiming(entry.worker, entry.part.row_count, duration, is_answered)
                )
        is_complete = self._quorum_row_count == math.inf
        self._registry.slow_workers.record_exchange(timings, self._started_at, now, is_complete)

    def _choose_holders(
        self,
        remaining: dict[Assignment, float],
        seconds_per_row: float,
        busy_workers: Set[str],
        is_last: bool,
    ) -> Iterator[tuple[Assignment, set[str], float]]:
        """`remaining` has the estimated seconds of each overdue task."""
        registry = self._registry
        if not (remaining and (is_last or self._locations.inventories.keys() - busy_workers)):
            return
        unavailable = registry.list_suspects() | registry.draining_workers
        entries = (x for x in remaining if not (x.original or x.state is TaskState.SUPERSEDED))
        entries = (x for x in entries if not x.nominal_hedge_seconds)
        for entry in heapq.nlargest(_MAXIMUM_EXAMINED_COUNT, entries, key=remaining.__getitem__):
            if entry.holder_sets is None:
                ranges = islice(entry.part.iterate_ranges(0), _SAMPLED_RANGE_COUNT)
                groups = {tuple(names) for _, names in self._locations.find_holders(ranges)}
                entry.holder_sets = {frozenset(names) - {entry.worker} for names in groups}
            groups_left = [names - unavailable for names in entry.holder_sets]
            # A task that hangs must not wait for the holders of a busy cluster to be idle.
            if not (is_last and entry.state is TaskState.SLOW):
                groups_left = [names - busy_workers for names in groups_left]
            if holders := {x.worker for x in entry.hedges} or (
                set[str]().union(*groups_left) if all(groups_left) else None
            ):
                seconds = _TRANSFER_SECONDS + seconds_per_row * entry.part.row_count / len(holders)
                key = entry.worker, self._reads_rows
                if remaining[entry] > seconds * registry.hedge_costs.get_factor(key, registry.now):
                    unavailable |= holders
                    yield entry, holders, seconds

    def _is_last(self, outstanding_count: int) -> bool:
        return outstanding_count <= max(_LAST_TASK_SHARE * self._reply_count, 1)

    def _may_be_false_alarm(self, worker: str) -> bool:
        is_ready = self._registry.get_liveness(worker) is Liveness.READY
        return is_ready and worker not in self._registry.slow_workers
