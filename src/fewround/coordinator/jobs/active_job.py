"""What the leader keeps in memory of a job until its status is final."""

import asyncio
from dataclasses import dataclass, field

from fewround.coordinator.access.quotas import JobUsage
from fewround.coordinator.full_store import RetryingWriter
from fewround.coordinator.jobs.execution import Execution
from fewround.errors import Reason
from fewround.protocol.api import (
    JobStatus,
)
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Snapshot


@dataclass(slots=True)
class ActiveJob(RetryingWriter):
    task: asyncio.Task[None]
    usage: JobUsage
    finished: asyncio.Event = field(default_factory=asyncio.Event)
    may_resume: asyncio.Event = field(default_factory=asyncio.Event)
    priority: int = 0  # its own, or a higher one of a run that waits for it
    age: float = 0.0  # see `JobOpened`
    scanned_workers: frozenset[str] | None = None  # see `JobOpened`
    execution: Execution | None = None
    commit_delay: Reason | None = None
    is_committing: bool = False
    commit: CommitOutcome | None = None
    # Those of several new deliveries that had no hold when the program started. The result omits a
    # later hold of them, so that a run repeats the fit, which then measures each of them alone.
    unheld_deliveries: frozenset[str] = frozenset()
    # Of `JobService.start_early_job`: its snapshot, and its status once the store has it.
    candidate: tuple[Snapshot, asyncio.Future[JobStatus]] | None = None

    @property
    def store_problem(self) -> Reason | None:
        """While the store is full, the job shows as delayed."""
        if self.store_error is None:
            return None
        message = f"The result cannot be saved yet. {self.store_error}"
        return Reason("limit_exceeded", message, True, ())
