"""Decodes a worker's own rows while it is idle: after a restart, or after replicas read them."""

import asyncio
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import Task, Token, count_rows
from fewround.storage.scanner import Scanner
from fewround.worker.idle import IdleQueue

WARM_UP_FILE_NAME = "warm-up.msgpack"

_TOKEN = Token(0, "warm-up", 0, "")
_CACHED_BYTES_PER_ROW = 32  # of a typical model
_MINIMUM_ROW_COUNT = 4_000_000  # fewer are decoded in a fraction of a second


class WarmUp:
    """Repeats the latest task that read all columns of a model, and discards its result."""

    def __init__(self, queue: IdleQueue, scanner: Scanner, path: Path, cache_bytes: int) -> None:
        self.idle_queue = queue
        self._scanner = scanner
        self._path = path
        self.cache_row_count = cache_bytes // _CACHED_BYTES_PER_ROW
        self._resumed_call: asyncio.Task[None] | None = None

    def resume(self) -> asyncio.Task[None] | None:
        """Start on the task that the previous process saved, if it is still usable."""
        if task := load_cached_value(self._path, PROTOCOL_VERSION, Task):
            self._resumed_call = self._submit_task(task)
        return self._resumed_call

    @property
    def is_resuming(self) -> bool:
        return self._resumed_call is not None and not self._resumed_call.done()

    def record_task(self, task: Task, is_whole: bool) -> None:
        """`is_whole` says that this worker has just read all of the task's rows."""
        borrowed_ids = set(task.borrowed_block_ids)
        ranges = tuple(rows for rows in task.ranges if rows[0] not in borrowed_ids)
        if not _MINIMUM_ROW_COUNT <= count_rows(ranges) <= self.cache_row_count:
            return
        task = Task(_TOKEN, 0, (0, 0.0), task.dataset, ranges, task.request)
        asyncio.get_running_loop().run_in_executor(
            None, save_cached_value, self._path, PROTOCOL_VERSION, task
        )
        if is_whole:
            self.idle_queue.cancel_work(_TOKEN.job_id)
        else:
            self._submit_task(task)

    def _submit_task(self, task: Task) -> asyncio.Task[None] | None:
        ranges = [rows for rows in task.ranges if self._scanner.find_files(task.dataset, rows[0])]
        work = partial(self.idle_queue.run_task, replace(task, ranges=tuple(ranges)))
        return self.idle_queue.submit_work(_TOKEN.job_id, work) if ranges else None
