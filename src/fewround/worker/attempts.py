"""Counts the ends of a worker's process during each job, so that none ends it without limit.

The saved count of a job includes its running attempt. It thus stays raised only if the process
ends without cancelling the job's tasks, and neither a lost connection nor SIGTERM counts.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import xxhash

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import Contribution, Task, TaskFailure
from fewround.worker.attempt_lock import AttemptLock
from fewround.worker.engine import ATTEMPT_COUNT, CHILD_FAILURE_PREFIX, IDLE_ATTEMPT_COUNT
from fewround.worker.read_timeout import access_state_file

ATTEMPTS_FILE_NAME = "attempts.msgpack"

_MAXIMUM_KEY_COUNT = 256
_WRITE_TIMEOUT_SECONDS = 0.01  # after it, the task and the write run concurrently

RunTask = Callable[[Task], Awaitable[Contribution | TaskFailure]]


class TaskAttempts:
    def __init__(self, path: Path) -> None:
        saved = access_state_file(lambda: load_cached_value(path, PROTOCOL_VERSION, dict[str, int]))
        self._path = path
        self._end_counts = Counter(dict(list((saved or {}).items())[-_MAXIMUM_KEY_COUNT:]))
        self._running_keys: list[str] = []
        self._lock = AttemptLock()
        self._writer = ThreadPoolExecutor(1)  # keeps the order of the writes
        self._write: Future[object] = Future()

    async def run_job_task(self, task: Task, run_task: RunTask) -> Contribution | TaskFailure:
        key = task.token.job_id
        async with self._lock.admit_attempt(lambda: self._end_counts[key] == ATTEMPT_COUNT - 1):
            return await self._run_attempt(key, ATTEMPT_COUNT, task, run_task)

    async def run_idle_task(self, task: Task, run_task: RunTask) -> Contribution | TaskFailure:
        key = f"{task.dataset}/{xxhash.xxh3_64_hexdigest(bytes(task.request))}"
        reply = await self._run_attempt(key, IDLE_ATTEMPT_COUNT, task, run_task)
        if isinstance(reply, TaskFailure) and reply.message.startswith(CHILD_FAILURE_PREFIX):
            self._end_counts[key] = IDLE_ATTEMPT_COUNT
            self._save_counts()
        return reply

    async def _run_attempt(
        self, key: str, attempt_count: int, task: Task, run_task: RunTask
    ) -> Contribution | TaskFailure:
        if self._end_counts[key] >= attempt_count:
            message = f"the worker ended {attempt_count} times during it; check its memory and log"
            return TaskFailure(task.token, task.index, None, message)
        self._running_keys.append(key)
        try:
            self._save_counts()
            await asyncio.wait([asyncio.wrap_future(self._write)], timeout=_WRITE_TIMEOUT_SECONDS)
            return await run_task(task)
        finally:
            self._running_keys.remove(key)
            self._save_counts()

    def _save_counts(self) -> None:
        counts = dict(self._end_counts + Counter(set(self._running_keys)))
        self._write.cancel()  # so at most one write waits for a hung disk
        self._write = self._writer.submit(
            save_cached_value, self._path, PROTOCOL_VERSION, counts, is_synced=False
        )
