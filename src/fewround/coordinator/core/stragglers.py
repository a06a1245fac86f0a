"""Which tasks an exchange hedges or does without (journal/stragglers.md).

Every estimate uses the time for which a task has had a core. Time in a worker's queue says that
the cluster is busy, and then a replica is no faster.
"""

import math
import statistics
from collections.abc import Collection, Iterable
from itertools import islice

from fewround.coordinator.core.assignments import Assignment, TaskState
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import ExchangeRequested
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.slow_workers import TaskTiming
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry

# Ready workers lose at most this share of the snapshot's rows in an exchange, plus one task.
_TRANSFER_BUDGET = 0.25
# A quorum omits at most this share of the rows for tasks that are merely the last ones,
_TAIL_SHARE = 0.05
# after waiting for them for this share of the others' time, and at least for the minimum.
_GRACE_SHARE = 0.25
_MINIMUM_GRACE_SECONDS = 0.04
_DECODING_SECONDS_PER_ROW = 80e-9  # includes the pass; a replica rarely has the rows cached
# A task is slow after this factor times the usual time, plus the slack.
_SLOW_FACTOR = 2.0
_SLOW_SLACK_SECONDS = 0.5
_SAMPLED_RANGE_COUNT = 64  # of a slow task, to count the workers that would share its hedge


class StragglerPolicy:
    """The decisions of one exchange. None of them affects which replies are valid."""

    def __init__(
        self,
        request: ExchangeRequested,
        row_count: int,
        registry: WorkerRegistry,
        locations: BlockLocations,
    ) -> None:
        self.covered_row_count = 0
        self.transfer_budget = _TRANSFER_BUDGET * row_count  # the rows that remain of it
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
        self._reply_count = 0
        self._seconds_per_row: list[float] = []

    def record_plan(self, tasks: Iterable[Assignment]) -> None:
        rows = (x.part.row_count for x in tasks if not self._registry.is_suspect(x.worker))
        self.expects_quorum = (
            self._quorum_row_count < math.inf and sum(rows) >= self._quorum_row_count
        )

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
        """A suspect's task is hedged even after the quorum, to decode its rows for the round.

        A slow worker's stored results still take less time than a replica's pass over the rows.
        """
        registry = self._registry
        if self.expects_quorum and entry.worker in registry.slow_workers:
            return False  # its replicas have the rows from earlier rounds
        if (registry.is_suspect if self._reads_rows else registry.is_unresponsive)(entry.worker):
            return True
        return entry.state is TaskState.SLOW and self.covered_row_count < self._quorum_row_count

    def mark_slow_tasks(self, outstanding: Collection[Assignment]) -> None:
        if self._seconds_per_row and self._reply_count >= len(outstanding) > 0:
            seconds_per_row = statistics.median(self._seconds_per_row)
        elif len(outstanding) == 1:  # no other task shows the usual time
            seconds_per_row = 0.0
        else:
            return
        now = self._registry.now
        mean_row_count = self.covered_row_count / max(self._reply_count, 1)
        for entry in outstanding:
            # A worker that is known to be slow has fewer rows, and needs as long as the others.
            usual_seconds = seconds_per_row * max(entry.part.row_count, mean_row_count)
            timeout = _SLOW_FACTOR * usual_seconds + _SLOW_SLACK_SECONDS
            if entry.state is TaskState.RUNNING and entry.get_running_seconds(now) > timeout:
                has_quorum_rows = self.covered_row_count >= self._quorum_row_count
                if has_quorum_rows or self._is_hedge_faster(entry, seconds_per_row):
                    entry.state = TaskState.SLOW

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

    def _is_hedge_faster(self, entry: Assignment, seconds_per_row: float) -> bool:
        """Return whether the other holders would finish all of the task's rows first."""
        ranges = islice(entry.part.iterate_ranges(0), _SAMPLED_RANGE_COUNT)
        holders = {name for _, names in self._locations.find_holders(ranges) for name in names}
        seconds = entry.part.row_count * max(seconds_per_row, _DECODING_SECONDS_PER_ROW)
        return entry.estimate_remaining_seconds(self._registry.now) * (len(holders) - 1) > seconds
