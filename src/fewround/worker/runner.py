"""The `Engine` of one core. Tasks run in threads, one at a time, off the event loop."""

import asyncio
import os
import sys
import time
from collections import defaultdict
from collections.abc import Hashable, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import structlog

from fewround.blocks.reading.reader import BlockReader, BlockUnavailableError
from fewround.kernels.fused.compiler import EXPECTED_SHAPES, compile_expected_kernels
from fewround.passes.contract import get_segment_hints
from fewround.passes.execution import run_request
from fewround.passes.inference.cluster_sketch import read_sketch_key
from fewround.passes.pack_request import LoadRequest, PackRequest
from fewround.passes.registry import decode_request, inspect_request
from fewround.passes.row_cache import RowCache
from fewround.passes.row_hashes import HashRequest
from fewround.passes.scoring.scores import OutputWriteError, ScoresRequest
from fewround.passes.zone_rules import add_zone_rules
from fewround.protocol.aggregate import Aggregate, pack_result
from fewround.protocol.exchange import Request
from fewround.protocol.messages import Contribution, Task, TaskFailure, count_rows
from fewround.segments.buffers import BufferDamagedError
from fewround.worker.engine import IDLE_RANK, PREPARATION_JOB_ID, EngineSettings, describe_error
from fewround.worker.priority import CoreQueue, QueueEntry, ScanProgress
from fewround.worker.read_timeout import READ_TIMEOUT_SECONDS, wait_for_reader
from fewround.worker.segment_packer import SCRATCH_SECONDS, SegmentPacker
from fewround.worker.segments.cache import SegmentCache
from fewround.worker.segments.records import SegmentRecord
from fewround.worker.segments.task_memory import MemoryLock, TaskMemory
from fewround.worker.segments.task_segments import TaskSegments
from fewround.worker.task_rows import TaskRows
from fewround.worker.working_memory import RowCaches, WorkingMemory

# A job's core stays idle this long for its next task, if only jobs of lower priority wait. A batch
# of theirs cannot be interrupted, so it would delay every exchange. See journal/priority.md.
_RESERVATION_SECONDS = 0.2
# For the same reason, idle work waits after a job's task: for that job's next task, which may be
# a takeover, and once the job has ended, for a script's next job.
_OPEN_JOB_QUIET_SECONDS = 2.0
_QUIET_SECONDS = 0.3
_REPLY_SECONDS = 0.005  # to send a reply before a compilation takes the interpreter lock
_QUIET_RANK = (IDLE_RANK[0] - 1, 0.0)

logger = structlog.get_logger()


class TaskRunner:
    def __init__(
        self,
        reader: BlockReader,
        results_directory: Path = Path(os.devnull),
        settings: EngineSettings | None = None,
    ) -> None:
        """The defaults store nothing on disk."""
        settings = settings or EngineSettings("", "", os.devnull, 0)
        self._results_directory = results_directory
        self._get_key = partial(read_sketch_key, settings.sketch_key_file)
        self._worker_name, self._outputs = settings.worker_name, settings.open_output_directory()
        self._reader = reader
        self._segments = SegmentCache(reader, settings.create_store(), settings.allowance_bytes)
        self._packer = SegmentPacker(self._segments, settings.build_bytes)
        self._queue = CoreQueue()
        self._memory_lock = MemoryLock()
        # Paused tasks keep their threads, so with a limit the first entry could have none.
        self._executor = ThreadPoolExecutor(sys.maxsize)
        self._row_caches = RowCaches()
        self._working_memory = WorkingMemory(
            self._segments, self._queue, self._row_caches, settings.process_count
        )
        self._held_keys: defaultdict[str, set[Hashable]] = defaultdict(set)  # by job id
        self._reserved_entries: dict[str, list[QueueEntry]] = {}  # by job id
        self._quiet_entries: defaultdict[str, list[QueueEntry]] = defaultdict(list)  # by job id
        self._block_ids: defaultdict[str, set[str]] = defaultdict(set)  # by job id
        self._borrowed_ids: defaultdict[str, set[str]] = defaultdict(set)  # by job id
        self._start_times: dict[str, float] = {}  # by job id, monotonic
        self._scans: dict[str, ScanProgress] = {}  # by job id
        self._datasets: dict[str, str] = {}  # by job id
        self._last_block_ids: dict[str, set[str]] = {}  # by dataset, of the last job that ended

    def retain_jobs(self, job_ids: Set[str]) -> None:
        self._row_caches.retain_jobs(job_ids)
        for job_id in self._held_keys.keys() - job_ids:
            del self._held_keys[job_id]
        for job_id in self._scans.keys() - job_ids:
            del self._scans[job_id]
        for job_id in self._block_ids.keys() - job_ids:
            self._demote_former_blocks(job_id)
            self._reader.cache.limit_working_set(self._start_times.pop(job_id))
            del self._borrowed_ids[job_id]
            if not self._block_ids:
                self._segments.release_plans()
        for job_id in self._reserved_entries.keys() - job_ids:
            self._release_entries(self._reserved_entries.pop(job_id))
        for job_id in self._quiet_entries.keys() - job_ids:
            entries = self._quiet_entries.pop(job_id)
            asyncio.get_running_loop().call_later(_QUIET_SECONDS, self._release_entries, entries)

    async def list_cached_blocks(self) -> set[str]:
        return self._reader.list_cached_blocks()

    async def list_segments(self) -> list[SegmentRecord]:
        return await asyncio.wrap_future(self._executor.submit(self._segments.list_records))

    async def remove_segments(self, segment_ids: Sequence[str]) -> None:
        await asyncio.wrap_future(
            self._executor.submit(self._segments.remove_segments, segment_ids)
        )

    async def run_task(self, task: Task) -> Contribution | TaskFailure:
        if _uses_column_cache(task):
            self._activate_blocks(task)
        entry = self._queue.add_entry(task.rank, self._get_scan(task))
        self._reader.cache.set_sharing(self._queue.has_concurrent_scans())
        self._release_entries(self._reserved_entries.pop(task.token.job_id, []))
        start_time, outcome = time.perf_counter(), None
        try:
            thread = self._start_thread(task, entry)
            outcome = await wait_for_reader(
                thread, lambda: entry.reading_since, partial(self._queue.set_blocked, entry, True)
            )
            if outcome is None:
                logger.error("read_timed_out", job_id=task.token.job_id)
                message = f"a read took more than {READ_TIMEOUT_SECONDS:.0f} s; check its disk"
                return TaskFailure(task.token, task.index, None, message)
        except Exception as error:
            failure = _report_failure(task, error)
            _drop_tracebacks(error)
            return failure
        finally:
            loop = asyncio.get_running_loop()
            if isinstance(inspect_request(task.request), PackRequest):
                loop.call_later(SCRATCH_SECONDS, self._packer.release_scratch)
            if EXPECTED_SHAPES:
                loop.call_later(_REPLY_SECONDS, self._executor.submit, compile_expected_kernels)
            if task.rank < _QUIET_RANK:
                delay = self._queue.add_entry(_QUIET_RANK)
                self._quiet_entries[task.token.job_id].append(delay)
                loop.call_later(_OPEN_JOB_QUIET_SECONDS, self._queue.release_entry, delay)
            if outcome is None or not inspect_request(task.request).has_next_task:
                self._queue.release_entry(entry)
            else:
                self._reserved_entries.setdefault(task.token.job_id, []).append(entry)
                loop.call_later(_RESERVATION_SECONDS, self._queue.release_entry, entry)
            self._reader.cache.set_sharing(self._queue.has_concurrent_scans())
        seconds = time.perf_counter() - start_time - entry.waited_seconds
        row_count, (aggregate, saved_count) = count_rows(task.ranges), outcome
        return Contribution(task.token, task.index, row_count, seconds, aggregate, saved_count)

    def _get_scan(self, task: Task) -> ScanProgress | None:
        """The steps of a task continue one scan."""
        if not (task.is_streaming and _uses_column_cache(task)):
            return None
        job_id, index = task.token.job_id, task.token.exchange_index
        if job_id not in self._scans or self._scans[job_id].exchange_index != index:
            self._scans[job_id] = ScanProgress(task.dataset, job_id, index)
        return self._scans[job_id]

    def _activate_blocks(self, task: Task) -> None:
        borrowed_ids = set(task.borrowed_block_ids)
        own_ids = {block_id for block_id, _, _ in task.ranges} - borrowed_ids
        self._reader.cache.classify_blocks(own_ids, borrowed_ids)
        job_id = task.token.job_id
        self._block_ids[job_id] |= own_ids
        self._borrowed_ids[job_id] |= borrowed_ids
        self._datasets[job_id] = task.dataset
        self._start_times.setdefault(job_id, time.monotonic())
        active_ids = set[str]().union(*self._block_ids.values(), *self._borrowed_ids.values())
        self._reader.cache.set_active_blocks(active_ids)

    def _demote_former_blocks(self, job_id: str) -> None:
        """Treat as borrowed the blocks that have gone to another worker since the previous job."""
        block_ids, dataset = self._block_ids.pop(job_id), self._datasets.pop(job_id)
        former_ids = self._last_block_ids.get(dataset, set()).difference(
            block_ids, *self._block_ids.values()
        )
        self._reader.cache.classify_blocks(set(), former_ids)
        self._last_block_ids[dataset] = block_ids

    def _release_entries(self, entries: Sequence[QueueEntry]) -> None:
        for entry in entries:
            self._queue.release_entry(entry)

    def _start_thread(self, task: Task, entry: QueueEntry) -> asyncio.Future[tuple[Aggregate, int]]:
        request, ranges = decode_request(task.request), task.ranges
        if isinstance(request, ScoresRequest):
            create_directory = partial(self._outputs.create_staging_directory, task.token.job_id)
            request = request.bind_output(self._worker_name, create_directory)
        if not isinstance(request, PackRequest):
            self._packer.drop_scratch()
        reader = self._reader
        hashing = request.hashing if isinstance(request, PackRequest) else request
        if isinstance(hashing, HashRequest) and not hashing.snapshot_row_count:
            self._segments.evict_packed_columns(count_rows(ranges))
        if isinstance(request, PackRequest) and not request.uses_column_cache:
            types = request.hashing.hashed_types if request.hashing else {}
            reader = reader.create_packing_reader(
                types, request.hints.list_names(), request.list_cached_names()
            )
        elif not request.uses_column_cache:
            reader = reader.create_uncached_reader(request.hashed_types)
        elif not _uses_column_cache(task):
            reader = reader.create_read_only_reader()
        rows = TaskRows(
            reader,
            task.dataset,
            ranges,
            count_rows(ranges),
            entry,
            partial(self._queue.wait_for_core, entry),
            partial(self._queue.advance_scan, entry),
            self._results_directory,
            task.borrowed_block_ids,
            task.new_block_ids,
        )
        self._row_caches.add_job(job_id := task.token.job_id)
        return asyncio.wrap_future(
            self._executor.submit(
                self._compute_aggregate, request, rows, job_id, self._held_keys[job_id]
            )
        )

    def _compute_aggregate(
        self, request: Request[Any], rows: TaskRows, job_id: str, held_keys: set[Hashable]
    ) -> tuple[Aggregate, int]:
        """Return the result and its `Contribution.saved_row_count`."""
        entry, wait_for_core = rows.entry, rows.check_interrupt
        lock = None if request.is_idle_work else self._memory_lock
        memory = TaskMemory(lock, entry, self._segments.reserve_memory)

        def wait_for_turn() -> None:
            may_pause = request.waits_for_core and not memory.has_lock
            wait_for_core() if may_pause else entry.check_cancellation()

        def check_interrupt() -> None:
            self._working_memory.update_charge()
            wait_for_turn()

        rows = replace(rows, check_interrupt=check_interrupt)
        try:
            wait_for_turn()  # until then, the task's `RowCache` may be evicted
            with (
                self._row_caches.use_cache(job_id, rows.ranges) as cache,
                memory.activate(rows.guard_disk),
                self._segments.activate(),
            ):
                rows.check_interrupt()
                if isinstance(request, PackRequest):
                    return self._pack_rows(request, rows, cache), 0
                if isinstance(request, LoadRequest):
                    if request.own_segment_ids is not None:
                        self._segments.demote_segments(rows.dataset, request.own_segment_ids)
                    segments = TaskSegments(self._segments, rows.dataset, request.names, held_keys)
                    replace(rows, segments=segments).split_rows(lambda _: True)
                    return pack_result(request.create_result()), 0
                aggregate, saved_count = self._run_request(request, rows, cache, held_keys)
                return add_zone_rules(aggregate, request), saved_count
        finally:
            self._queue.reserve_core(entry)

    def _run_request(
        self, request: Request[Any], rows: TaskRows, cache: RowCache, held_keys: set[Hashable]
    ) -> tuple[Aggregate, int]:
        """If the request meets a damaged segment, it is repeated on the files."""
        if (hints := get_segment_hints(request)) is not None:
            self._reader.record_used_names(rows.dataset, hints.list_names())
            segments = TaskSegments(
                self._segments, rows.dataset, hints.list_names(), held_keys, rows.borrowed_block_ids
            )
            with suppress(BufferDamagedError):
                packed = replace(rows, segments=segments)
                aggregate = run_request(request, packed, cache, self._get_key)
                return aggregate, segments.count_saved_rows()
        return run_request(request, rows, cache, self._get_key), 0

    def _pack_rows(self, request: PackRequest, rows: TaskRows, cache: RowCache) -> Aggregate:
        """The plain pass of a commit reports its errors, so that each names its file."""
        with np.errstate(all="ignore"):
            result = self._packer.pack_rows(request, rows)
        if result is None:
            assert request.hashing is not None
            return run_request(request.hashing, rows, cache, self._get_key)
        return pack_result(result)


def _report_failure(task: Task, error: Exception) -> TaskFailure:
    if isinstance(error, BlockUnavailableError):
        logger.warning("block_unavailable", block_id=error.block_id, error=error.message)
        return TaskFailure(task.token, task.index, error.block_id, error.message)
    if isinstance(error, OutputWriteError):
        logger.warning("output_not_written", job_id=task.token.job_id, error=str(error))
        return TaskFailure(task.token, task.index, None, str(error))
    logger.exception("task_failed", job_id=task.token.job_id)
    return TaskFailure(task.token, task.index, None, describe_error(error))


def _drop_tracebacks(error: BaseException | None) -> None:
    """An error is part of reference cycles, in which its frames would keep their arrays."""
    while error:
        error.__traceback__, error = None, error.__context__


def _uses_column_cache(task: Task) -> bool:
    request = inspect_request(task.request)
    is_preparation = task.token.job_id == PREPARATION_JOB_ID or request.is_idle_work
    return request.uses_column_cache and not is_preparation
