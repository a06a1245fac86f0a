"""Charges a core's account with the memory of its tasks, threads and builders.

That is the process's private memory apart from its cache. It is measured before each batch, so it
includes every allocation, and the free pages of the allocators. See journal/worker-memory.md.
"""

import threading
import time
from collections.abc import Iterator, Sequence, Set
from contextlib import contextmanager

from fewround.columns.memory import POOL
from fewround.node import trim_heap
from fewround.passes.row_cache import RowCache
from fewround.passes.shared_cache import SharedCache
from fewround.protocol.messages import RowRange
from fewround.resources import measure_available_bytes, measure_private_bytes
from fewround.segments.derived import clear_derived_values
from fewround.worker.priority import CoreQueue
from fewround.worker.segments.cache import SegmentCache

_MEASUREMENT_INTERVAL_SECONDS = 0.05
_USUAL_TASK_COUNT = 2  # of a job, and of paused idle work
_STEP_BYTES = 2**25  # of the charge, and of the growth between two evictions of working memory


class RowCaches:
    """The `RowCache`s that open jobs retain between their tasks. Thread-safe."""

    def __init__(self) -> None:
        self._shared_cache = SharedCache()
        self._lock = threading.Lock()
        self._job_ids: set[str] = set()
        # By job id and row ranges, least recently used first.
        self._caches: dict[tuple[str, Sequence[RowRange]], RowCache] = {}

    def add_job(self, job_id: str) -> None:
        self._job_ids.add(job_id)

    def retain_jobs(self, job_ids: Set[str]) -> None:
        with self._lock:
            self._job_ids &= job_ids
            self._caches = {key: x for key, x in self._caches.items() if key[0] in job_ids}

    @contextmanager
    def use_cache(self, job_id: str, ranges: Sequence[RowRange]) -> Iterator[RowCache]:
        """The cache cannot be evicted until the context ends."""
        with self._lock:
            cache = self._caches.pop((job_id, ranges), None) or RowCache(self._shared_cache)
        try:
            yield cache
        finally:
            with self._lock:
                if job_id in self._job_ids:
                    self._caches[job_id, ranges] = cache

    def evict_caches(self) -> bool:
        """Evict the least recently used quarter. Return False if there was no cache."""
        with self._lock:
            keys = list(self._caches)
            for key in keys[: len(keys) // 4 + 1]:
                del self._caches[key]
        return bool(keys)


class WorkingMemory:
    def __init__(
        self, account: SegmentCache, queue: CoreQueue, row_caches: RowCaches, process_count: int
    ) -> None:
        """`process_count` is the number of the worker's cores."""
        self._process_count = process_count
        self._account, self._queue, self._row_caches = account, queue, row_caches
        self._initial_bytes = measure_private_bytes()
        self._lock = threading.Lock()
        self._next_time = 0.0  # monotonic
        self._used_bytes = 0  # at the latest measurement
        self._tolerated_bytes = 0  # an excess up to this causes no further eviction

    def update_charge(self) -> None:
        """Evict what must give way. Call it before a task allocates its next batch."""
        with self._lock:
            if time.monotonic() < self._next_time:
                return
            self._limit_cache()
            excess_bytes = self._measure_excess()
            if excess_bytes > self._tolerated_bytes:
                excess_bytes = self._evict_working_memory()
                self._tolerated_bytes = excess_bytes + _STEP_BYTES
            self._tolerated_bytes = max(min(self._tolerated_bytes, excess_bytes + _STEP_BYTES), 0)
            self._queue.set_memory_shortage(excess_bytes > 0)
            self._account.charge_working_memory(self._used_bytes + -self._used_bytes % _STEP_BYTES)
            self._next_time = time.monotonic() + _MEASUREMENT_INTERVAL_SECONDS

    def _limit_cache(self) -> None:
        """Other processes, such as a second worker, may have taken the memory that it counts on."""
        byte_count = measure_private_bytes() - self._initial_bytes
        byte_count += measure_available_bytes() // self._process_count
        self._account.limit_capacity(byte_count - byte_count % _STEP_BYTES)

    def _evict_working_memory(self) -> int:
        """Return the excess that remains. Paused tasks free theirs when they end."""
        while (excess_bytes := self._release_free_pages()) > 0 and self._row_caches.evict_caches():
            pass
        if excess_bytes > 0 and self._queue.count_started_entries() <= _USUAL_TASK_COUNT:
            clear_derived_values()  # last, since every job needs them
            return self._release_free_pages()
        return excess_bytes

    def _release_free_pages(self) -> int:
        """Return the excess that remains."""
        POOL.release_memory(0)
        trim_heap()
        return self._measure_excess()

    def _measure_excess(self) -> int:
        grown_bytes = measure_private_bytes() - self._initial_bytes
        self._used_bytes = grown_bytes - self._account.count_cached_bytes()
        return self._used_bytes - self._account.compute_working_limit()
