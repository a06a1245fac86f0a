"""What the leader keeps in memory of a job until its status is final."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

from fewround.coordinator.access.quotas import JobUsage
from fewround.coordinator.jobs.execution import Execution
from fewround.errors import Reason
from fewround.protocol.api import (
    JobStatus,
)
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Snapshot
from fewround.store.interface import (
    StoreFullError,
)

_FULL_STORE_RETRY_SECONDS = 1.0

_Value = TypeVar("_Value")


@dataclass(slots=True)
class ActiveJob:
    task: asyncio.Task[None]
    usage: JobUsage
    finished: asyncio.Event = field(default_factory=asyncio.Event)
    may_resume: asyncio.Event = field(default_factory=asyncio.Event)
    priority: int = 0  # its own, or a higher one of a run that waits for it
    age: float = 0.0  # see `JobOpened`
    scanned_workers: frozenset[str] | None = None  # see `JobOpened`
    execution: Execution | None = None
    store_problem: Reason | None = None
    commit_delay: Reason | None = None
    is_committing: bool = False
    commit: CommitOutcome | None = None
    # Those of several new deliveries that had no hold when the program started. The result omits a
    # later hold of them, so that a run repeats the fit, which then measures each of them alone.
    unheld_deliveries: frozenset[str] = frozenset()
    # Of `JobService.start_early_job`: its snapshot, and its status once the store has it.
    candidate: tuple[Snapshot, asyncio.Future[JobStatus]] | None = None

    async def retry_while_full(self, save: Callable[[], Awaitable[_Value]]) -> _Value:
        """Return the value of `save`. While the store is full, the job shows as delayed."""
        while True:
            try:
                value, self.store_problem = await save(), None
                return value
            except StoreFullError as error:
                message = f"The result cannot be saved yet. {error}"
                self.store_problem = Reason("limit_exceeded", message, True, ())
                await asyncio.sleep(_FULL_STORE_RETRY_SECONDS)
