"""Runs tasks in threads, so that the event loop keeps answering."""

import asyncio
import math
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import structlog

from fewround.passes.execution import run_request
from fewround.passes.registry import decode_request
from fewround.passes.row_cache import RowCache
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.exchange import Request
from fewround.protocol.messages import Contribution, RowRange, Task, TaskFailure, count_rows
from fewround.protocol.rows import Batch
from fewround.storage.merging import iterate_block_batches, iterate_merged_batches
from fewround.storage.reader import BlockReader, BlockUnavailableError
from fewround.worker.priority import MAXIMUM_STREAMING_THREAD_COUNT, CoreQueue, QueueEntry

# A thread's fixed cost, which holds the GIL, equals that of this many rows. So the fastest number
# of threads is the square root of a task's rows in this unit. See journal/priority.md.
_THREAD_COST_ROWS = 500_000
_READ_TIMEOUT_SECONDS = 120.0  # for one batch; heartbeats continue while a disk hangs
# A job's cores stay idle this long for its next task, if only jobs of lower priority wait. A batch
# of theirs cannot be interrupted, so it would delay every exchange. See journal/priority.md.
_RESERVATION_SECONDS = 0.2

logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class _TaskRows:
    """The `RowSource` of one thread."""

    reader: BlockReader
    dataset: str
    ranges: Sequence[RowRange]
    row_count: int
    entry: QueueEntry
    check_interrupt: Callable[[], None]

    def iterate_batches(self, column_names: Sequence[str], merges_blocks: bool) -> Iterator[Batch]:
        self.entry.reading_since = time.monotonic()
        iterate = iterate_merged_batches if merges_blocks else iterate_block_batches
        for batch in iterate(self.reader, self.dataset, self.ranges, column_names):
            self.entry.reading_since = math.inf
            yield batch
            self.check_interrupt()
            self.entry.reading_since = time.monotonic()
        self.entry.reading_since = math.inf


class TaskRunner:
    def __init__(self, reader: BlockReader, core_count: int) -> None:
        self._reader = reader
        self._core_count = core_count
        self._queue = CoreQueue(core_count)
        # Paused tasks keep their threads, so with a limit the first entry could have none.
        self._executor = ThreadPoolExecutor(sys.maxsize)
        # By job id and row ranges.
        self._row_caches: defaultdict[str, dict[tuple[RowRange, ...], RowCache]] = defaultdict(dict)
        self._reserved_entries: dict[str, list[QueueEntry]] = {}  # by job id
        self._block_ids: defaultdict[str, set[str]] = defaultdict(set)  # by job id

    def retain_jobs(self, job_ids: Set[str]) -> None:
        """Free the state of every other job."""
        for job_id in self._row_caches.keys() - job_ids:
            del self._row_caches[job_id]
        for job_id in self._block_ids.keys() - job_ids:
            del self._block_ids[job_id]
        for job_id in self._reserved_entries.keys() - job_ids:
            self._release_entries(self._reserved_entries.pop(job_id))

    async def run_task(self, task: Task) -> Contribution | TaskFailure:
        row_count = count_rows(task.ranges)
        part_count = max(min(self._core_count, math.isqrt(row_count // _THREAD_COST_ROWS)), 1)
        if is_streaming := self._reader.exceeds_cache(row_count):
            part_count = min(part_count, MAXIMUM_STREAMING_THREAD_COUNT)
        parts = divide_ranges(task.ranges, part_count)
        self._activate_blocks(task)
        # With one core, at most one batch for each job is in memory.
        is_limited = is_streaming and self._core_count > 1
        entries = [self._queue.add_entry(task.rank, is_limited) for _ in parts]
        self._release_entries(self._reserved_entries.pop(task.token.job_id, []))
        start_time, aggregates = time.perf_counter(), None
        try:
            request = decode_request(task.request)
            futures = map(partial(self._run_part, task, request), parts, entries)
            aggregates = await _wait_for_parts(asyncio.gather(*futures), entries)
            if aggregates is None:
                logger.error("read_timed_out", job_id=task.token.job_id)
                message = f"a read took more than {_READ_TIMEOUT_SECONDS:.0f} s; check its disk"
                return TaskFailure(task.token, task.index, None, message)
            aggregate = aggregates[0] if len(aggregates) == 1 else merge_aggregates(aggregates)
        except BlockUnavailableError as error:
            logger.warning("block_unavailable", block_id=error.block_id, error=error.message)
            return TaskFailure(task.token, task.index, error.block_id, error.message)
        except Exception as error:
            logger.exception("task_failed", job_id=task.token.job_id)
            # The exception's text could quote a row, so it stays in the worker's log.
            message = f"{type(error).__name__}; the worker's log has the details"
            return TaskFailure(task.token, task.index, None, message)
        finally:
            if aggregates is None:
                self._release_entries(entries)
            else:
                self._reserved_entries.setdefault(task.token.job_id, []).extend(entries)
                loop = asyncio.get_running_loop()
                loop.call_later(_RESERVATION_SECONDS, self._release_entries, entries)
        waited_seconds = max(entry.waited_seconds for entry in entries)
        seconds = time.perf_counter() - start_time - waited_seconds
        return Contribution(task.token, task.index, row_count, seconds, aggregate)

    def _activate_blocks(self, task: Task) -> None:
        self._block_ids[task.token.job_id].update(block_id for block_id, _, _ in task.ranges)
        self._reader.cache.set_active_blocks(set().union(*self._block_ids.values()))

    def _release_entries(self, entries: Sequence[QueueEntry]) -> None:
        for entry in entries:
            self._queue.release_entry(entry)

    def _run_part(
        self, task: Task, request: Request[Any], ranges: tuple[RowRange, ...], entry: QueueEntry
    ) -> asyncio.Future[Aggregate]:
        rows = _TaskRows(
            self._reader,
            task.dataset,
            ranges,
            count_rows(ranges),
            entry,
            partial(self._queue.wait_for_core, entry),
        )
        cache = self._row_caches[task.token.job_id].setdefault(ranges, RowCache())
        return asyncio.wrap_future(self._executor.submit(self._compute, request, rows, cache))

    def _compute(self, request: Request[Any], rows: _TaskRows, cache: RowCache) -> Aggregate:
        try:
            rows.check_interrupt()
            return run_request(request, rows, cache)
        finally:
            self._queue.reserve_core(rows.entry)


async def _wait_for_parts(
    parts: asyncio.Future[list[Aggregate]], entries: Sequence[QueueEntry]
) -> list[Aggregate] | None:
    """Return None if the thread of one of `entries` exceeds the timeout of a read."""
    try:
        while not (await asyncio.wait([parts], timeout=_READ_TIMEOUT_SECONDS / 10))[0]:
            oldest_read = min(entry.reading_since for entry in entries)
            if time.monotonic() - oldest_read > _READ_TIMEOUT_SECONDS:
                return None
        return parts.result()
    finally:
        parts.cancel()
        parts.add_done_callback(asyncio.Future.exception)  # retrieves the cancellation


def divide_ranges(ranges: Sequence[RowRange], part_count: int) -> list[tuple[RowRange, ...]]:
    """Cut `ranges` into at most `part_count` consecutive parts of nearly equal row counts.

    A cut moves to the end of a range that is close, since both sides of a cut open the file.
    """
    row_count = count_rows(ranges)
    slack = row_count // part_count // 16
    parts: list[list[RowRange]] = [[] for _ in range(part_count)]
    position = 0  # the number of rows assigned so far
    for block_id, start, stop in ranges:
        while start < stop:
            index = min((position + slack) * part_count // row_count, part_count - 1)
            capacity = -(-row_count * (index + 1) // part_count) - position
            count = stop - start if stop - start <= capacity + slack else capacity
            parts[index].append((block_id, start, start + count))
            start, position = start + count, position + count
    return [tuple(part) for part in parts if part]
