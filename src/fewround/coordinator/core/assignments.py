"""The coordinator's record of a task in progress."""

from dataclasses import dataclass, field
from enum import Enum, auto

from fewround.coordinator.core.parts import Part
from fewround.protocol.messages import Contribution, Task, TaskProgress


class TaskState(Enum):
    RUNNING = auto()
    SLOW = auto()  # it has had a core for far longer than usual, so a quorum does not wait for it
    SUPERSEDED = auto()  # its rows have other tasks, whose replies count singly


@dataclass(slots=True, eq=False)
class Assignment:
    """Times are those for which the task has had a core, once its worker has reported them."""

    worker: str
    task: Task
    part: Part
    assigned_at: float
    sent_at: float
    is_takeover: bool  # its rows were another worker's when the exchange began
    state: TaskState = TaskState.RUNNING
    was_suspect: bool = False  # its times may include a pause of its worker
    # Tasks that tile `part`. Their replies count only together, so that none invalidates this task.
    hedges: list["Assignment"] = field(default_factory=list)
    hedge_count: int = 1  # that the last division of `part` has needed
    original: "Assignment | None" = None  # of a hedge
    reply: Contribution | None = None  # of a hedge, until it counts
    # Once it is overdue: the sets of other holders, for a sample of its ranges.
    holder_sets: set[frozenset[str]] | None = None
    # If it is hedged because it is overdue: the hedges' time at the exchange's usual speed.
    nominal_hedge_seconds: float | None = None
    # From its assignment or its worker's previous reply, whichever is later, until its own reply.
    service_seconds: float | None = None
    progress: TaskProgress | None = None
    reported_at: float = 0.0
    stalled_since: float = 0.0  # the value of `progress.seconds` when its row count last grew

    @property
    def is_duplicated(self) -> bool:
        """Whether other tasks have all of its rows."""
        return bool(self.state is TaskState.SUPERSEDED or self.hedges or self.original)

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
