"""Shares one core among tasks, by rank, between batches."""

import itertools
import math
import threading
import time
from bisect import bisect_left, insort
from dataclasses import dataclass, field

# A scan waits for at most this many later jobs, so that a stream of them cannot starve it.
_MAXIMUM_FOLLOWER_COUNT = 16
# During a memory shortage, as of idle work, a job and an urgent job. A further one waits.
_MAXIMUM_STARTED_PRIORITY_COUNT = 3


class TaskCancelledError(BaseException):
    """Ends a computation whose result is no longer needed."""


@dataclass(slots=True, eq=False)
class ScanProgress:
    """The progress of one exchange's tasks through rows that exceed the column cache."""

    dataset: str
    job_id: str
    exchange_index: int
    row_count: int = 0  # read so far
    follower_ids: set[str] = field(
        default_factory=set
    )  # the later jobs for which this scan has paused


@dataclass(order=True, slots=True)
class QueueEntry:
    """One thread's position in the queue."""

    rank: tuple[int, float]
    sequence: int
    scan: ScanProgress | None = field(default=None, compare=False)
    waited_seconds: float = field(default=0.0, compare=False)
    reading_since: float = field(default=math.inf, compare=False)  # monotonic; inf between reads
    is_cancelled: bool = field(default=False, compare=False)
    is_blocked: bool = field(default=False, compare=False)  # in a slow read, so it needs no core
    has_started: bool = field(default=False, compare=False)  # so it holds memory while paused
    may_proceed: threading.Event = field(default_factory=threading.Event, compare=False)

    def check_cancellation(self) -> None:
        if self.is_cancelled:
            raise TaskCancelledError


class CoreQueue:
    """The entry with the lowest `rank` runs. The others pause before their next batch.

    If that entry has a `scan`, the scan of the same priority and dataset that has read the fewest
    rows runs instead. Later scans thus catch up, and then all take turns on each decoded batch.

    During a memory shortage, one started entry runs to its end before any other of its priority.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: list[QueueEntry] = []
        self._sequence = itertools.count()
        self._running: QueueEntry | None = None
        self._has_memory_shortage = False

    def add_entry(self, rank: tuple[int, float], scan: ScanProgress | None = None) -> QueueEntry:
        entry = QueueEntry(rank, next(self._sequence), scan)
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
                entry.has_started = False
                entry.rank, entry.scan = (entry.rank[0], math.inf), None
                insort(self._entries, entry)
                self._grant_core()

    def advance_scan(self, entry: QueueEntry, row_count: int) -> None:
        with self._lock:
            if entry.scan is not None:
                entry.scan.row_count += row_count
                self._grant_core()

    def has_concurrent_scans(self) -> bool:
        with self._lock:
            return len({entry.scan for entry in self._entries if entry.scan}) > 1

    def count_started_entries(self) -> int:
        with self._lock:
            return sum(entry.has_started for entry in self._entries)

    def set_memory_shortage(self, has_shortage: bool) -> None:
        with self._lock:
            if has_shortage != self._has_memory_shortage:
                self._has_memory_shortage = has_shortage
                self._grant_core()

    def set_blocked(self, entry: QueueEntry, is_blocked: bool) -> None:
        with self._lock:
            entry.is_blocked = is_blocked
            self._grant_core()

    def wait_for_core(self, entry: QueueEntry) -> None:
        if entry.is_blocked:
            self.set_blocked(entry, False)
        if not entry.may_proceed.is_set():
            start_time = time.perf_counter()
            entry.may_proceed.wait()
            entry.waited_seconds += time.perf_counter() - start_time
        entry.check_cancellation()
        entry.has_started = True

    def _grant_core(self) -> None:
        entries = [entry for entry in self._entries if not entry.is_blocked]
        chosen = self._choose_entry(entries) if entries else None
        if self._running and self._running is not chosen and not self._running.is_cancelled:
            self._running.may_proceed.clear()
        self._running = chosen
        if chosen:
            chosen.may_proceed.set()

    def _choose_entry(self, entries: list[QueueEntry]) -> QueueEntry:
        first = chosen = entries[0]
        if self._has_memory_shortage and (started := [x for x in entries if x.has_started]):
            if len({entry.rank[0] for entry in started}) >= _MAXIMUM_STARTED_PRIORITY_COUNT:
                first = started[0]
            peers = [entry for entry in started if entry.rank[0] == first.rank[0]]
            return self._running if self._running in peers else next(iter(peers), first)
        if (leader := first.scan) is None:
            return first
        last = leader
        for entry in entries:
            scan, followers = entry.scan, leader.follower_ids
            if scan and (entry.rank[0], scan.dataset) == (first.rank[0], leader.dataset):
                if len(followers) <= _MAXIMUM_FOLLOWER_COUNT:
                    followers.add(scan.job_id)
                if scan.job_id in followers and scan.row_count < last.row_count:
                    chosen, last = entry, scan
        return chosen
