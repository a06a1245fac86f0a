"""Shares a worker's cores among tasks, by rank, between batches."""

import itertools
import math
import threading
import time
from bisect import bisect_left, insort
from dataclasses import dataclass, field


class TaskCancelledError(BaseException):
    """Ends a computation whose result is no longer needed."""


@dataclass(order=True, slots=True)
class Ticket:
    """One thread's position in the queue."""

    rank: tuple[int, float]
    sequence: int
    waited_seconds: float = field(default=0.0, compare=False)
    reading_since: float = field(default=math.inf, compare=False)  # monotonic; inf between reads
    is_cancelled: bool = field(default=False, compare=False)
    may_proceed: threading.Event = field(default_factory=threading.Event, compare=False)


class CoreQueue:
    """Lets the `core_count` lowest tickets run. The others pause at their next batch."""

    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        self._lock = threading.Lock()
        self._tickets: list[Ticket] = []
        self._sequence = itertools.count()

    def create_ticket(self, rank: tuple[int, float]) -> Ticket:
        ticket = Ticket(rank, next(self._sequence))
        with self._lock:
            insort(self._tickets, ticket)
            self._grant_cores()
        return ticket

    def release_ticket(self, ticket: Ticket) -> None:
        """Free the ticket's core, and cancel its thread if that is still computing."""
        with self._lock:
            if not ticket.is_cancelled:
                ticket.is_cancelled = True
                ticket.may_proceed.set()
                del self._tickets[bisect_left(self._tickets, ticket)]
                self._grant_cores()

    def park_ticket(self, ticket: Ticket) -> None:
        """Keep a finished thread's core from tickets of lower priority, until it is released."""
        with self._lock:
            if not ticket.is_cancelled:
                del self._tickets[bisect_left(self._tickets, ticket)]
                ticket.rank = (ticket.rank[0], math.inf)
                insort(self._tickets, ticket)
                self._grant_cores()

    def wait_for_core(self, ticket: Ticket) -> None:
        if not ticket.may_proceed.is_set():
            start_time = time.perf_counter()
            ticket.may_proceed.wait()
            ticket.waited_seconds += time.perf_counter() - start_time
        if ticket.is_cancelled:
            raise TaskCancelledError

    def _grant_cores(self) -> None:
        """One insertion or removal moves at most one ticket past the last core."""
        for index, ticket in enumerate(self._tickets[: self._core_count + 1]):
            if index < self._core_count:
                ticket.may_proceed.set()
            else:
                ticket.may_proceed.clear()
