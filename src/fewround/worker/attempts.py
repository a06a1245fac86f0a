"""Counts the ends of a worker's process during each job, so that none ends it without limit.

The saved count of a job includes its running attempt. It thus stays raised only if the process
ends without cancelling the job's tasks, and neither a lost connection nor SIGTERM counts.
"""

import asyncio
import os
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import Future
from pathlib import Path

import xxhash

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.file_writers import create_file_writer
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import Contribution, Task, TaskFailure
from fewround.worker.engine import ATTEMPT_COUNT, CHILD_FAILURE_PREFIX, IDLE_ATTEMPT_COUNT
from fewround.worker.job_attempts import JobAttempts
from fewround.worker.read_timeout import access_state_file

ATTEMPTS_FILE_NAME = "attempts.msgpack"

_MAXIMUM_KEY_COUNT = 256
_WRITE_TIMEOUT_SECONDS = 0.01  # after it, the task and the write run concurrently

RunTask = Callable[[Task], Awaitable[Contribution | TaskFailure]]


class TaskAttempts:
    def __init__(self, path: Path, list_child_ids: Callable[[], Iterable[int]] = list) -> None:
        saved = access_state_file(lambda: load_cached_value(path, PROTOCOL_VERSION, dict[str, int]))
        self._path = path
        self._end_counts = Counter(dict(list((saved or {}).items())[-_MAXIMUM_KEY_COUNT:]))
        self._running_idle_keys: list[str] = []
        self._jobs = JobAttempts(
            self._end_counts, lambda: [os.getpid(), *list_child_ids()], self._save_counts
        )
        self._writer = create_file_writer()
        self._write: Future[object] = Future()

    async def run_job_task(self, task: Task, run_task: RunTask) -> Contribution | TaskFailure:
        async with self._jobs.admit_attempt(task) as is_admitted:
            if not is_admitted:
                return _create_failure(task, ATTEMPT_COUNT)
            await self._wait_for_write()
            if isinstance(reply := await run_task(task), Contribution):
                self._jobs.record_success(task)
            return reply

    def has_ended(self, task: Task) -> bool:
        """Return whether a process has ended during the job of `task`."""
        return self._jobs.count_ends(task.token.job_id) > 0

    async def run_idle_task(self, task: Task, run_task: RunTask) -> Contribution | TaskFailure:
        key = f"{task.dataset}/{xxhash.xxh3_64_hexdigest(bytes(task.request))}"
        if self._end_counts[key] >= IDLE_ATTEMPT_COUNT:
            return _create_failure(task, IDLE_ATTEMPT_COUNT)
        self._running_idle_keys.append(key)
        try:
            self._save_counts()
            await self._wait_for_write()
            reply = await run_task(task)
            if isinstance(reply, TaskFailure) and reply.message.startswith(CHILD_FAILURE_PREFIX):
                self._end_counts[key] = IDLE_ATTEMPT_COUNT
            return reply
        finally:
            self._running_idle_keys.remove(key)
            self._save_counts()

    async def _wait_for_write(self) -> None:
        await asyncio.wait([asyncio.wrap_future(self._write)], timeout=_WRITE_TIMEOUT_SECONDS)

    def _save_counts(self) -> None:
        counts = dict(self._jobs.compute_saved_counts() + Counter(set(self._running_idle_keys)))
        self._write.cancel()  # so at most one write waits for a hung disk
        self._write = self._writer.submit(
            save_cached_value, self._path, PROTOCOL_VERSION, counts, is_synced=False
        )


def _create_failure(task: Task, end_count: int) -> TaskFailure:
    message = f"the worker ended {end_count} times during it; check its memory and log"
    return TaskFailure(task.token, task.index, None, message, is_crash=True)
