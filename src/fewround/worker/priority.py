"""Shares a worker's cores among tasks, by rank, between batches."""

import itertools
import math
import threading
import time
from bisect import bisect_left, insort
from dataclasses import dataclass, field

# Threads that hold batches outside the cache, for each priority. Each needs about 70 MiB, and more
# would only contend for the GIL. See journal/priority.md.
MAXIMUM_STREAMING_THREAD_COUNT = 4


class TaskCancelledError(BaseException):
    """Ends a computation whose result is no longer needed."""


@dataclass(order=True, slots=True)
class QueueEntry:
    """One thread's position in the queue."""

    rank: tuple[int, float]
    sequence: int
    is_streaming: bool = field(compare=False)
    waited_seconds: float = field(default=0.0, compare=False)
    reading_since: float = field(default=math.inf, compare=False)  # monotonic; inf between reads
    is_cancelled: bool = field(default=False, compare=False)
    may_proceed: threading.Event = field(default_factory=threading.Event, compare=False)


class CoreQueue:
    """Lets the `core_count` lowest entries run. The others pause at their next batch."""

    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        self._lock = threading.Lock()
        self._entries: list[QueueEntry] = []
        self._sequence = itertools.count()

    def add_entry(self, rank: tuple[int, float], is_streaming: bool = False) -> QueueEntry:
        entry = QueueEntry(rank, next(self._sequence), is_streaming)
        with self._lock:
            insort(self._entries, entry)
            self._grant_cores()
        return entry

    def release_entry(self, entry: QueueEntry) -> None:
        """Free the entry's core, and cancel its thread if that is still computing."""
        with self._lock:
            if not entry.is_cancelled:
                entry.is_cancelled = True
                entry.may_proceed.set()
                del self._entries[bisect_left(self._entries, entry)]
                self._grant_cores()

    def reserve_core(self, entry: QueueEntry) -> None:
        """Keep a finished thread's core from entries of lower priority, until it is released."""
        with self._lock:
            if not entry.is_cancelled:
                del self._entries[bisect_left(self._entries, entry)]
                entry.rank, entry.is_streaming = (entry.rank[0], math.inf), False
                insort(self._entries, entry)
                self._grant_cores()

    def wait_for_core(self, entry: QueueEntry) -> None:
        if not entry.may_proceed.is_set():
            start_time = time.perf_counter()
            entry.may_proceed.wait()
            entry.waited_seconds += time.perf_counter() - start_time
        if entry.is_cancelled:
            raise TaskCancelledError

    def _grant_cores(self) -> None:
        running_count = streaming_count = 0
        for entry in self._entries:
            may_stream = streaming_count < MAXIMUM_STREAMING_THREAD_COUNT
            if running_count < self._core_count and (may_stream or not entry.is_streaming):
                running_count += 1
                entry.may_proceed.set()
                if entry.is_streaming:
                    # A paused thread keeps its batch, so only a higher priority may pause it.
                    entry.rank = (entry.rank[0], -math.inf)
                    streaming_count += 1
            elif entry.may_proceed.is_set():
                entry.may_proceed.clear()
        if streaming_count:
            self._entries.sort()
