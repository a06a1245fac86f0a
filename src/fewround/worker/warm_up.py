"""Decodes a worker's own rows while it is idle: after a restart, or after replicas read them."""

import asyncio
import math
from pathlib import Path

from msgspec.structs import replace

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import Task, Token, count_rows
from fewround.storage.scanner import Scanner
from fewround.worker.engine import Engine

WARM_UP_FILE_NAME = "warm-up.msgpack"

_IDLE_RANK = (2**31, math.inf)  # below every job
_TOKEN = Token(0, "warm-up", 0, "")
_CACHED_BYTES_PER_ROW = 32  # of a typical model; rows that exceed the cache are not worth decoding
_MINIMUM_ROW_COUNT = 4_000_000  # fewer are decoded in a fraction of a second


class WarmUp:
    """Repeats the first task of the latest fit, and discards its result."""

    def __init__(self, engine: Engine, scanner: Scanner, path: Path, cache_bytes: int) -> None:
        self._engine = engine
        self._scanner = scanner
        self._path = path
        self.cache_row_count = cache_bytes // _CACHED_BYTES_PER_ROW
        self._first_call: asyncio.Task[object] | None = None
        self._call: asyncio.Task[object] | None = None

    def resume(self) -> None:
        """Start on the task that the previous process saved, if it is still usable."""
        if task := load_cached_value(self._path, PROTOCOL_VERSION, Task):
            self._start_task(task)
            self._first_call = self._call

    @property
    def is_resuming(self) -> bool:
        return self._first_call is not None and not self._first_call.done()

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
        if self._call:
            self._call.cancel()
        if not is_whole:
            self._start_task(task)

    def _start_task(self, task: Task) -> None:
        ranges = tuple(
            rows for rows in task.ranges if self._scanner.find_files(task.dataset, rows[0])
        )
        if ranges:
            self._call = asyncio.create_task(
                self._engine.run_task(replace(task, rank=_IDLE_RANK, ranges=ranges))
            )
