"""Shares one core among tasks, by rank, between batches."""

import itertools
import math
import threading
import time
from bisect import bisect_left, insort
from dataclasses import dataclass, field


class TaskCancelledError(BaseException):
    """Ends a computation whose result is no longer needed."""


@dataclass(order=True, slots=True)
class QueueEntry:
    """One thread's position in the queue."""

    rank: tuple[int, float]
    sequence: int
    waited_seconds: float = field(default=0.0, compare=False)
    reading_since: float = field(default=math.inf, compare=False)  # monotonic; inf between reads
    is_cancelled: bool = field(default=False, compare=False)
    may_proceed: threading.Event = field(default_factory=threading.Event, compare=False)

    def check_cancellation(self) -> None:
        if self.is_cancelled:
            raise TaskCancelledError


class CoreQueue:
    """The entry with the lowest `rank` runs. The others pause before their next batch."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: list[QueueEntry] = []
        self._sequence = itertools.count()

    def add_entry(self, rank: tuple[int, float]) -> QueueEntry:
        entry = QueueEntry(rank, next(self._sequence))
        with self._lock:
            insort(self._entries, entry)
            self._grant_core()
        return entry

    def release_entry(self, entry: QueueEntry) -> None:
        """Free the core, and cancel the entry's thread if that is still computing."""
        with self._lock:
            if not entry.is_cancelled:
                entry.is_cancelled = True
                entry.may_proceed.set()
                del self._entries[bisect_left(self._entries, entry)]
                self._grant_core()

    def reserve_core(self, entry: QueueEntry) -> None:
        """Keep a finished thread's core from entries of lower priority, until it is released."""
        with self._lock:
            if not entry.is_cancelled:
                del self._entries[bisect_left(self._entries, entry)]
                entry.may_proceed.clear()
                entry.rank = (entry.rank[0], math.inf)
                insort(self._entries, entry)
                self._grant_core()

    def wait_for_core(self, entry: QueueEntry) -> None:
        if not entry.may_proceed.is_set():
            start_time = time.perf_counter()
            entry.may_proceed.wait()
            entry.waited_seconds += time.perf_counter() - start_time
        entry.check_cancellation()

    def _grant_core(self) -> None:
        for entry in self._entries[1:2]:  # the only other entry that can have `may_proceed` set
            entry.may_proceed.clear()
        for entry in self._entries[:1]:
            entry.may_proceed.set()
