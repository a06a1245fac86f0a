"""A job that starts on a commit's candidate snapshot, while the workers still hash the delivery.

Its exchanges thus overlap the commit's exchange, checks and writes, and each new file is decoded
once for both. If the commit is refused, only the workers' cache entries remain of it.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, Self

from fewround.protocol.datasets import Snapshot
from fewround.protocol.results import Result

# The event is set once the snapshot is committed. Until then, the job must not end.
RunJob = Callable[[Snapshot, asyncio.Event], Coroutine[Any, Any, Result]]


class EarlyRun:
    """Each snapshot id runs at most once, since a repeated run would have the same tokens."""

    def __init__(self, run_job: RunJob) -> None:
        self._run_job = run_job
        self._is_committed = asyncio.Event()
        self._snapshot_id: str | None = None
        self._task: asyncio.Task[Result] | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._cancel_task()

    def start_job(self, candidate: Snapshot) -> None:
        """Only the first call has an effect."""
        if self._snapshot_id is None:
            self._snapshot_id = candidate.id
            self._task = asyncio.create_task(self._run_job(candidate, self._is_committed))

    async def record_commit(self, snapshot_id: str) -> None:
        if snapshot_id != self._snapshot_id:
            await self._cancel_task()
        self._is_committed.set()

    async def wait_for_result(self) -> Result | None:
        """Return None unless the job has started on the snapshot of `record_commit`."""
        return await self._task if self._task else None

    async def _cancel_task(self) -> None:
        if task := self._task:
            self._task = None
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
