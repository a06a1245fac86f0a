"""Decides which ends of a process count against a job, and isolates the job's last attempt.

An end counts until a later process has completed a task of the job, and has outlasted the job's
tasks that ran beside it. If memory had grown during the interrupted task, the job is the likely
cause, and the end counts for the whole job.
"""

import asyncio
import functools
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

import psutil

from fewround.protocol.messages import Task
from fewround.worker.engine import ATTEMPT_COUNT

# Of one process, since the start of a task: the documented allowance of a core.
_MEMORY_GROWTH_BYTES = 200 * 2**20
_SAMPLE_INTERVAL_SECONDS = 0.02
_MEMORY_KEY_SUFFIX = "/memory"


@dataclass(eq=False, slots=True)
class _Attempt:
    job_id: str
    priority: int  # the lowest runs first
    is_running: bool = False
    has_memory_growth: bool = False
    initial_bytes: dict[int, int] = field(default_factory=dict)  # by process id
    finished: asyncio.Future[None] = field(default_factory=asyncio.Future)


class JobAttempts:
    def __init__(
        self,
        end_counts: Counter[str],
        list_process_ids: Callable[[], Iterable[int]],
        on_change: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_change` is called when the result of `list_charged_keys` may have changed."""
        self._end_counts = end_counts
        self._list_process_ids = list_process_ids
        self._on_change = on_change
        self._attempts: list[_Attempt] = []  # waiting or running
        self._progressed_ids: set[str] = set()  # jobs whose ends are cleared after their attempts
        self._next_sample: asyncio.TimerHandle | None = None

    @asynccontextmanager
    async def admit_attempt(self, task: Task) -> AsyncIterator[bool]:
        """Wait until `task` may start, and yield whether its job has an attempt left."""
        job_id = task.token.job_id
        self._attempts.append(attempt := _Attempt(job_id, task.rank[0]))
        try:
            while conflicts := self._list_conflicts(attempt):
                await asyncio.wait(conflicts, return_when=asyncio.FIRST_COMPLETED)
            attempt.is_running = self.count_ends(job_id) < ATTEMPT_COUNT
            self._sample_memory()
            self._on_change()
            yield attempt.is_running
        finally:
            self._attempts.remove(attempt)
            if job_id in self._progressed_ids and all(x.job_id != job_id for x in self._attempts):
                self._progressed_ids.remove(job_id)
                del self._end_counts[job_id]
            attempt.finished.set_result(None)
            self._on_change()

    def record_success(self, task: Task) -> None:
        if (job_id := task.token.job_id) in self._end_counts:
            self._progressed_ids.add(job_id)

    def record_process_end(self) -> None:
        self._end_counts.update(self.list_charged_keys())
        self._progressed_ids.clear()

    def compute_saved_counts(self) -> Counter[str]:
        """Return `end_counts` after an end now."""
        return self._end_counts + Counter(self.list_charged_keys())

    def list_charged_keys(self) -> set[str]:
        """Return the keys of `end_counts` that an end of the process would now increment."""
        running = [attempt for attempt in self._attempts if attempt.is_running]
        job_ids = {attempt.job_id for attempt in running}
        growing_ids = {attempt.job_id for attempt in running if attempt.has_memory_growth}
        return {
            job_id + _MEMORY_KEY_SUFFIX if job_id in growing_ids else job_id
            for job_id in job_ids
            if len(job_ids) == 1 or not self._is_last_attempt(job_id)
        }

    def count_ends(self, job_id: str) -> int:
        return self._end_counts[job_id] + self._end_counts[job_id + _MEMORY_KEY_SUFFIX]

    def _is_last_attempt(self, job_id: str) -> bool:
        return self.count_ends(job_id) == ATTEMPT_COUNT - 1

    def _list_conflicts(self, attempt: _Attempt) -> list[asyncio.Future[None]]:
        """A last attempt waits for all earlier ones, and delays none of a higher priority."""
        return [
            earlier.finished
            for earlier in self._attempts[: self._attempts.index(attempt)]
            if self._is_last_attempt(attempt.job_id)
            or (self._is_last_attempt(earlier.job_id) and earlier.priority <= attempt.priority)
        ]

    def _sample_memory(self) -> None:
        """Repeat while a running attempt has had no growth. One sample serves all of them."""
        if self._next_sample:
            self._next_sample.cancel()
        attempts = [x for x in self._attempts if x.is_running and not x.has_memory_growth]
        if not attempts:
            return
        for process_id in self._list_process_ids():
            with suppress(psutil.Error, OSError):
                byte_count = _get_process(process_id).memory_info().rss
                for attempt in attempts:
                    initial_bytes = attempt.initial_bytes.setdefault(process_id, byte_count)
                    attempt.has_memory_growth |= byte_count - initial_bytes >= _MEMORY_GROWTH_BYTES
        if any(attempt.has_memory_growth for attempt in attempts):
            self._on_change()
        loop = asyncio.get_running_loop()
        self._next_sample = loop.call_later(_SAMPLE_INTERVAL_SECONDS, self._sample_memory)


_get_process = functools.lru_cache(1024)(psutil.Process)  # its creation takes longer than a sample
