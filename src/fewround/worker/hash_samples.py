"""The saved results of a commit's pass. Each range of a block is read once."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path
from threading import Lock

import structlog
from msgspec import Struct
from msgspec.structs import replace

from fewround.blocks.caches.derived_store import HASH_SAMPLES
from fewround.blocks.scanning.scanner import Scanner
from fewround.cache_files import load_cached_value, save_cached_value
from fewround.passes.registry import decode_request
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.hash_samples import (
    HASH_FORMAT,
    HashSample,
    HashSettings,
    add_rate_margin,
    compute_search_digest,
    merge_hash_samples,
)
from fewround.protocol.messages import Contribution, RowRange, Task, TaskFailure, count_rows
from fewround.worker.early_hashes import EARLY_RANK, EarlyHashPlanner
from fewround.worker.read_timeout import access_state_file
from fewround.worker.tasks import TaskService

logger = structlog.get_logger()


class _SavedHashSamples(Struct, array_like=True):
    settings: HashSettings
    samples: dict[RowRange, HashSample]


class HashSampleService:
    def __init__(self, scanner: Scanner, state_directory: Path, tasks: TaskService) -> None:
        self._scanner = scanner
        self._directory = state_directory / HASH_SAMPLES
        self._tasks = tasks
        self._saved: dict[str, _SavedHashSamples | None] = {}  # by dataset
        self._locks = defaultdict[str, Lock](Lock)  # by dataset; a thread outlives a cancelled task
        self._unwritten_datasets: set[str] = set()  # whose file lacks the samples of an early task
        self._early_planner = EarlyHashPlanner(scanner, tasks.segments)
        self._early_calls: dict[str, asyncio.Task[None]] = {}  # by dataset, while they run
        self._early_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)  # held while they hash

    def start_early_task(self, dataset: str) -> None:
        """Begin to hash the files that the commit of the latest scan will assign to this worker."""
        if dataset not in self._early_calls:
            self._early_calls[dataset] = asyncio.create_task(self._run_early_task(dataset))

    async def run_task(self, task: Task, may_pack: bool = True) -> Contribution | TaskFailure:
        """Run a `HashRequest` on the ranges without a saved sample. Each range gets one sample.

        One that reads no files gets the saved samples of any ranges of its blocks. `may_pack` is
        False after a crash, since a commit must not fail for lack of a builder's memory.
        """
        with self._tasks.segments.track_commit(task):
            if (request := _decode_hash_request(task)).reads_files:
                self._early_planner.record_request(task.dataset, request)
                async with self._early_locks[task.dataset]:
                    pass
            return await self._collect_samples(task, request, may_pack)

    async def _run_early_task(self, dataset: str) -> None:
        segments = self._tasks.segments
        try:
            async with self._early_locks[dataset]:
                if (task := self._early_planner.create_task(dataset)) is None:
                    return
                logger.info("hashing_early", dataset=dataset, row_count=count_rows(task.ranges))
                with segments.track_commit(task):
                    await self._collect_samples(task, _decode_hash_request(task), True)
            # With a key, the hashes have decoded no other column. This awaits the commit's task.
            await segments.enter_late_claims(task, task.ranges)
        except Exception:  # the commit's own task reports it
            logger.exception("early_hashing_failed", dataset=dataset)
        finally:
            del self._early_calls[dataset]

    async def _collect_samples(
        self, task: Task, request: HashRequest, may_pack: bool
    ) -> Contribution | TaskFailure:
        samples = await asyncio.to_thread(self._find_samples, task, request)
        missing = self._sort_ranges(task.dataset, (x for x in task.ranges if x not in samples))
        reply = Contribution(task.token, task.index, 0, 0.0, Aggregate())
        is_written = task.rank != EARLY_RANK  # the commit's own task then writes all samples
        if missing and request.reads_files:
            # A large delivery is hashed in several exchanges, and a fit reads all of it.
            segments = self._tasks.segments
            is_streaming = request.worker_row_count > segments.cache_row_count
            part = replace(task, ranges=missing, is_streaming=is_streaming)
            part = segments.create_commit_task(part, request) if may_pack else part
            computed = await self._tasks.run_task(part)
            if isinstance(computed, TaskFailure):
                return computed
            reply = computed
            new = await asyncio.to_thread(_merge_by_range, missing, reply.aggregate.samples)
            await asyncio.to_thread(self._save_samples, task.dataset, request, new, is_written)
            samples |= new
        elif samples and request.reads_files and task.dataset in self._unwritten_datasets:
            await asyncio.to_thread(self._save_samples, task.dataset, request, {}, is_written)
        aggregate = replace(reply.aggregate, samples=list(samples.items()))
        return replace(reply, row_count=count_rows(task.ranges), aggregate=aggregate)

    def _sort_ranges(self, dataset: str, ranges: Iterable[RowRange]) -> tuple[RowRange, ...]:
        """Return them in a job's order, so that it merges the same small files and finds those."""

        def get_position(rows: RowRange) -> tuple[str, int]:
            files = self._scanner.find_files(dataset, rows[0])
            return files[0].path if files else "", rows[1]

        return tuple(sorted(ranges, key=get_position))

    def _find_samples(self, task: Task, request: HashRequest) -> dict[RowRange, HashSample]:
        with self._locks[task.dataset]:
            saved = self._load_samples(task.dataset)
        if not (saved and saved.settings.is_compatible(request.settings)):
            return {}
        samples, ranges = saved.samples, task.ranges
        if not request.reads_files:
            block_ids = {rows[0] for rows in ranges}
            ranges = tuple(rows for rows in samples if rows[0] in block_ids)
        search_digest = compute_search_digest(request.search_hashes)
        return {
            rows: sample.truncate(add_rate_margin(request.maximum_hash))
            for rows in ranges
            if (sample := samples.get(rows)) and sample.maximum_hash >= request.maximum_hash
            if not request.search_hashes or sample.search_digest == search_digest
        }

    def _save_samples(
        self, dataset: str, request: HashRequest, new: dict[RowRange, HashSample], is_written: bool
    ) -> None:
        maximum_hash = add_rate_margin(request.maximum_hash)
        with self._locks[dataset]:
            settings, samples = request.settings, new
            if (saved := self._load_samples(dataset)) and saved.settings.is_compatible(settings):
                column_types = saved.settings.column_types | settings.column_types
                settings, samples = (
                    replace(settings, column_types=column_types),
                    saved.samples | new,
                )
            samples = {
                rows: sample.truncate(maximum_hash)
                for rows, sample in samples.items()
                if self._scanner.find_files(dataset, rows[0])
            }
            saved = self._saved[dataset] = _SavedHashSamples(settings, samples)
            self._unwritten_datasets.add(dataset)
            if is_written:
                self._unwritten_datasets.remove(dataset)
                save = partial(save_cached_value, self._directory / dataset, HASH_FORMAT, saved)
                access_state_file(partial(save, is_synced=False))

    def _load_samples(self, dataset: str) -> _SavedHashSamples | None:
        if dataset not in self._saved:
            path = self._directory / dataset
            self._saved[dataset] = access_state_file(
                lambda: load_cached_value(path, HASH_FORMAT, _SavedHashSamples)
            )
        return self._saved[dataset]


def _decode_hash_request(task: Task) -> HashRequest:
    request = decode_request(task.request)
    assert isinstance(request, HashRequest)
    return request


def _merge_by_range(
    ranges: Sequence[RowRange], batch_samples: Iterable[tuple[RowRange, HashSample]]
) -> dict[RowRange, HashSample]:
    """Return the sample of each of `ranges` that was read. A batch lies within one of them."""
    by_block: defaultdict[str, list[tuple[int, HashSample]]] = defaultdict(list)
    for (block_id, first_row, _), sample in batch_samples:
        by_block[block_id].append((first_row, sample))
    return {
        (block_id, start, stop): merge_hash_samples(samples)
        for block_id, start, stop in ranges
        if (samples := [sample for row, sample in by_block[block_id] if start <= row < stop])
    }
