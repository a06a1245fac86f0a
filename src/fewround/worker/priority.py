"""Shares a worker's cores among tasks, by rank, between batches."""

import itertools
import threading
import time
from bisect import insort
from dataclasses import dataclass, field


class TaskCancelledError(BaseException):
    """Ends a computation whose result is no longer needed."""


@dataclass(order=True, slots=True)
class Ticket:
    """One thread's position in the queue."""

    rank: tuple[int, float]
    sequence: int
    waited_seconds: float = field(default=0.0, compare=False)
    is_cancelled: bool = field(default=False, compare=False)


class CoreQueue:
    """Lets the `core_count` lowest tickets run. The others pause at their next batch."""

    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        self._condition = threading.Condition()
        self._tickets: list[Ticket] = []
        self._sequence = itertools.count()

    def create_ticket(self, rank: tuple[int, float]) -> Ticket:
        ticket = Ticket(rank, next(self._sequence))
        with self._condition:
            insort(self._tickets, ticket)
        return ticket

    def release_ticket(self, ticket: Ticket) -> None:
        """Free the ticket's core, and cancel its thread if that is still computing."""
        with self._condition:
            if not ticket.is_cancelled:
                ticket.is_cancelled = True
                self._tickets.remove(ticket)
                self._condition.notify_all()

    def wait_for_core(self, ticket: Ticket) -> None:
        start_time = time.perf_counter()
        with self._condition:
            self._condition.wait_for(
                lambda: ticket.is_cancelled or ticket in self._tickets[: self._core_count]
            )
        ticket.waited_seconds += time.perf_counter() - start_time
        if ticket.is_cancelled:
            raise TaskCancelledError
