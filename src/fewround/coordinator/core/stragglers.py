"""When other holders can finish a responsive worker's rows sooner (journal/stragglers.md).

Every estimate uses the time for which a task has had a core. Time in a worker's queue says that
the cluster is busy, and then a replica is no faster.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

from fewround.coordinator.core.parts import Part
from fewround.protocol.datasets import FileEntry
from fewround.protocol.messages import RowRange, Task, TaskProgress
from fewround.protocol.packing import get_file_range

_DECODING_SECONDS_PER_ROW = 80e-9  # includes the pass; a replica rarely has the rows cached
# A whole task is hedged only after this factor times the usual time, plus the slack.
_SLOW_FACTOR = 2.0
_SLOW_SLACK_SECONDS = 0.5
_TRANSFER_SECONDS = 0.03  # of the messages that move rows to another worker
MINIMUM_REMAINING_SECONDS = 0.12  # a shorter remainder does not repay `_TRANSFER_SECONDS`
_MINIMUM_RANGE_ROWS = 100_000  # smaller files are cached in groups, which a transfer would break


class TaskState(Enum):
    """A task that has become slow stays slow. A hedge lasts only while its cause holds."""

    RUNNING = auto()
    SLOW = auto()  # overdue, but not hedged: a quorum is in, or a range has no other ready holder
    HEDGED_LATE = auto()  # its worker is not ready, so other holders also get its rows
    HEDGED_SLOW = auto()  # overdue, and other holders also get its rows


@dataclass(slots=True)
class Assignment:
    """A task in progress."""

    worker: str
    task: Task
    part: Part  # the task's rows, without those that the worker has released
    assigned_at: float
    sent_at: float
    state: TaskState = TaskState.RUNNING
    progress: TaskProgress | None = None
    reported_at: float = 0.0
    stalled_since: float = 0.0  # the value of `progress.seconds` when its row count last grew
    # The recipient of each range in an unanswered `ReleaseRequest`.
    offers: dict[RowRange, str] = field(default_factory=dict)

    @property
    def is_slow(self) -> bool:
        return self.state in (TaskState.SLOW, TaskState.HEDGED_SLOW)

    @property
    def is_hedged(self) -> bool:
        return self.state in (TaskState.HEDGED_LATE, TaskState.HEDGED_SLOW)

    def mark_slow(self) -> None:
        self.state = TaskState.HEDGED_SLOW if self.is_hedged else TaskState.SLOW

    def update_hedge(self, is_needed: bool) -> None:
        if self.is_slow:
            self.state = TaskState.HEDGED_SLOW if is_needed else TaskState.SLOW
        else:
            self.state = TaskState.HEDGED_LATE if is_needed else TaskState.RUNNING

    def record_progress(self, progress: TaskProgress, now: float) -> None:
        if progress.row_count > (self.progress.row_count if self.progress else 0):
            self.stalled_since = progress.seconds
        self.progress, self.reported_at = progress, now

    def get_running_seconds(self, now: float) -> float:
        return self.progress.seconds if self.progress else now - self.assigned_at

    def estimate_remaining_seconds(self, now: float) -> float:
        """A task that shows no progress is expected to need as long again."""
        seconds = self.get_running_seconds(now)
        if not (self.progress and self.progress.row_count):
            return seconds
        projected = seconds * (self.part.row_count / self.progress.row_count - 1)
        return max(projected - (now - self.reported_at), seconds - self.stalled_since)


def is_overdue(entry: Assignment, usual_seconds: float, now: float) -> bool:
    return entry.get_running_seconds(now) > _SLOW_FACTOR * usual_seconds + _SLOW_SLACK_SECONDS


def is_hedge_faster(
    entry: Assignment, seconds_per_row: float, holder_count: int, now: float
) -> bool:
    """Return whether `holder_count` replicas would finish all of the task's rows first."""
    seconds = entry.part.row_count * max(seconds_per_row, _DECODING_SECONDS_PER_ROW)
    return entry.estimate_remaining_seconds(now) * holder_count > seconds


def list_releasable_ranges(part: Part, files: Iterable[FileEntry]) -> list[RowRange]:
    """Return the ranges in the order in which the worker computes them, unless all are small."""
    if part.largest_row_count < _MINIMUM_RANGE_ROWS:
        return []
    others = dict.fromkeys(part, True)
    return [*[rows for rows in map(get_file_range, files) if others.pop(rows, False)], *others]


def choose_offers(
    entry: Assignment,
    candidates: Iterable[tuple[RowRange, Sequence[str]]],
    seconds_per_row: float,
    finish_times: dict[str, float],
    is_cached: Callable[[str, str], bool],
    now: float,
) -> dict[RowRange, str]:
    """Return the ranges that an idle holder would finish before the task, with that holder.

    `candidates` are the task's ranges from the last one, each with its holders. `finish_times` has
    the seconds of work already given to each idle worker, and is updated.
    """
    assert entry.progress
    own_seconds_per_row = entry.progress.seconds / entry.progress.row_count
    remaining = retained = entry.estimate_remaining_seconds(now)
    offers = {}
    for row_range, holders in candidates:
        block_id, start, stop = row_range
        own_seconds = (stop - start) * own_seconds_per_row
        remaining -= own_seconds
        if remaining < _TRANSFER_SECONDS:  # the worker will have started this range
            break
        best_time, best_holder = math.inf, ""
        for name in holders if stop - start >= _MINIMUM_RANGE_ROWS else ():
            if name in finish_times:
                floor = 0.0 if is_cached(name, block_id) else _DECODING_SECONDS_PER_ROW
                time = finish_times[name] + (stop - start) * max(seconds_per_row, floor)
                best_time, best_holder = min((best_time, best_holder), (time, name))
        if best_time + _TRANSFER_SECONDS < retained - own_seconds / 2:
            offers[row_range], finish_times[best_holder] = best_holder, best_time
            retained -= own_seconds
    return offers
