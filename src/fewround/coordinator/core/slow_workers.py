"""Which workers answer, but stay far slower than the others (journal/slow-nodes.md).

A slow worker still gets its tasks, but its replicas compute them too from the start. So its caches
stay warm, and the same tasks that showed it to be slow also show when it has recovered. Each task
is compared only with those of its own exchange, so a busy cluster or machine makes no worker slow.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

_SLOW_FACTOR = 2.0  # a task's time beyond this multiple of the usual one adds to a worker's delay
_SLOW_DELAY_SECONDS = 2.5  # the delay at which a worker is slow
_MAXIMUM_TASK_DELAY_SECONDS = 1.0  # so that one pause, or one cold cache, does not count for more
_TOLERATED_SHARE = 0.1  # of the time; a worker's delay falls at this rate
# A worker has recovered if it was in time for half of its tasks in a trial of at least this length.
_RECOVERED_FACTOR, _CLOCK_RESOLUTION_SECONDS = 1.5, 0.03
_TRIAL_SECONDS, _TRIAL_TASK_COUNT = 2.0, 8
_MAXIMUM_TRIAL_SECONDS = 64.0  # the length doubles each time that a worker becomes slow again
_MAXIMUM_SLOW_SHARE = 0.25  # of an exchange's workers, since the replicas must do their work


class TaskTiming(NamedTuple):
    worker: str
    row_count: int
    seconds: float  # see `Assignment.service_seconds`; for an unanswered task, an estimate or 0
    is_answered: bool


@dataclass(slots=True)
class _Trial:
    started_at: float
    outcomes: list[bool] = field(default_factory=list)  # whether each task was in time


class SlowWorkers:
    def __init__(self) -> None:
        self._delays: dict[str, tuple[float, float]] = {}  # by worker, with the time of its update
        self._trials: dict[str, _Trial] = {}  # by slow worker
        self._trial_seconds: dict[str, float] = {}  # by worker that has ever been slow

    def __contains__(self, worker: str) -> bool:
        return worker in self._trials

    def list_workers(self) -> set[str]:
        return set(self._trials)

    def remove_worker(self, worker: str) -> None:
        self._delays.pop(worker, None)
        self._trials.pop(worker, None)

    def record_exchange(
        self, timings: Sequence[TaskTiming], started_at: float, now: float, is_complete: bool
    ) -> None:
        """Update each worker from its planned task. `is_complete` is False after a quorum."""
        others = [item for item in timings if item.is_answered and item.worker not in self._trials]
        total_seconds = sum(item.seconds for item in others)
        total_row_count = sum(item.row_count for item in others)
        slow_limit = max(int(_MAXIMUM_SLOW_SHARE * len(timings)), 1)
        for timing in timings:
            is_counted = timing.is_answered and timing.worker not in self._trials
            if not (other_count := len(others) - is_counted):
                continue
            # A mean, since the clock's ticks round most short tasks to no time at all.
            usual_seconds = (total_seconds - is_counted * timing.seconds) * max(
                1 / other_count,
                timing.row_count / (total_row_count - is_counted * timing.row_count),
            )
            if timing.worker in self._trials:
                if timing.is_answered or is_complete:
                    limit = _RECOVERED_FACTOR * usual_seconds + _CLOCK_RESOLUTION_SECONDS
                    is_in_time = timing.is_answered and timing.seconds <= limit
                    self._continue_trial(timing.worker, is_in_time, now)
            elif timing.is_answered or timing.seconds > _SLOW_FACTOR * usual_seconds:
                excess = timing.seconds - _SLOW_FACTOR * usual_seconds
                delay = self._add_delay(timing.worker, excess, started_at, now)
                if delay >= _SLOW_DELAY_SECONDS and len(self._trials) < slow_limit:
                    self._begin_slowness(timing.worker, now)

    def _add_delay(self, worker: str, excess: float, started_at: float, now: float) -> float:
        delay, updated_at = self._delays.pop(worker, (0.0, started_at))
        excess -= _TOLERATED_SHARE * (now - max(updated_at, started_at))
        delay = min(delay + min(excess, _MAXIMUM_TASK_DELAY_SECONDS), _SLOW_DELAY_SECONDS)
        if delay > 0:
            self._delays[worker] = delay, now
        return delay

    def _begin_slowness(self, worker: str, now: float) -> None:
        del self._delays[worker]
        self._trials[worker] = _Trial(now)
        seconds = 2 * self._trial_seconds.get(worker, _TRIAL_SECONDS / 2)
        self._trial_seconds[worker] = min(seconds, _MAXIMUM_TRIAL_SECONDS)

    def _continue_trial(self, worker: str, is_in_time: bool, now: float) -> None:
        trial = self._trials[worker]
        trial.outcomes.append(is_in_time)
        is_long = now - trial.started_at >= self._trial_seconds[worker]
        if is_long and len(trial.outcomes) >= _TRIAL_TASK_COUNT:
            del self._trials[worker]
            if 2 * sum(trial.outcomes) < len(trial.outcomes):
                self._trials[worker] = _Trial(now)
