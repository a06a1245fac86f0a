"""The leader's one account of the memory that jobs and decoded documents take.

A user reserves bytes before it allocates them, and waits while they do not fit. The first waiter of
a kind proceeds anyway once all other holders of its kind wait too, so no wait is circular. Small
reservations have a capacity of their own. See journal/leader-memory-account.md.
"""

import asyncio
import itertools
from collections.abc import Callable
from enum import Enum
from functools import lru_cache
from typing import Self

from fewround.node import trim_heap

_CAPACITY_BYTES = 3 * 2**29
_SMALL_CAPACITY_BYTES = 2**28
_MAXIMUM_SMALL_BYTES = 2**24  # a fit of about 200 parameters
_MINIMUM_OPTIONAL_BYTES = 2**28  # whatever the large reservations take
_MINIMUM_TRIMMED_BYTES = 2**28


class MemoryKind(Enum):
    JOB = "job"  # from a program's first step until its result is saved
    DOCUMENT = "document"  # its holder must not wait for a job
    TRANSFER = "transfer"  # the body of a request or of a response


class Reservation:
    """A context manager, whose exit releases the bytes."""

    def __init__(self, account: "MemoryAccount", kind: MemoryKind, priority: int = 0) -> None:
        self.kind, self.priority = kind, priority
        # It gets the priority of a more urgent request that waits for these bytes.
        self.raise_priority: Callable[[int], None] | None = None
        self.is_delayed: Callable[[], bool] = lambda: False  # its user could not use a grant now
        self.sequence = next(account.sequence_numbers)
        self.byte_count = self.requested_bytes = 0
        self.is_idle = False  # see `mark_idle`
        self.grant: asyncio.Future[None] | None = None  # while it waits
        self._account = account

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.reduce_bytes(0)

    @property
    def is_large(self) -> bool:
        return self.byte_count > _MAXIMUM_SMALL_BYTES

    @property
    def is_worth_trimming(self) -> bool:
        return self.byte_count >= _MINIMUM_TRIMMED_BYTES

    @property
    def is_awaited(self) -> bool:
        """Whether a request that is not delayed waits for the capacity that these bytes take."""
        return self.byte_count > 0 and self._account.has_waiter(self.is_large)

    def request_bytes(self, byte_count: int) -> asyncio.Future[None] | None:
        """Grow to `byte_count`, and return None. If that must wait, return the future grant."""
        if byte_count > self.byte_count:
            self._account.add_request(self, byte_count)
        return self.grant

    async def reserve_bytes(self, byte_count: int) -> None:
        """Return once this reservation has at least `byte_count`."""
        if grant := self.request_bytes(byte_count):
            await grant

    def mark_idle(self) -> None:
        """Its user may be waiting for another, so its bytes no longer hold up the first waiter."""
        self.is_idle = True
        self._account.grant_requests()

    def reduce_bytes(self, byte_count: int) -> None:
        """Keep at most `byte_count`, and withdraw any request."""
        self._account.reduce_reservation(self, byte_count)


class MemoryAccount:
    def __init__(self) -> None:
        self.sequence_numbers = itertools.count()
        self._holders: set[Reservation] = set()
        self._waiters: set[Reservation] = set()
        self._large_bytes = self._small_bytes = self._optional_bytes = 0

    @property
    def used_bytes(self) -> int:
        return self._large_bytes + self._small_bytes + self._optional_bytes

    def has_waiter(self, is_large: bool) -> bool:
        waiters = (x for x in self._waiters if not x.is_delayed())
        return any((x.requested_bytes > _MAXIMUM_SMALL_BYTES) == is_large for x in waiters)

    def take_optional_bytes(self, byte_count: int) -> bool:
        """Charge `byte_count` if it fits now, for a user that can also do without it."""
        optional_bytes = self._optional_bytes + byte_count
        if optional_bytes > max(_CAPACITY_BYTES - self._large_bytes, _MINIMUM_OPTIONAL_BYTES):
            return False
        self._optional_bytes = optional_bytes
        return True

    def release_optional_bytes(self, byte_count: int) -> None:
        self._optional_bytes -= byte_count
        self.grant_requests()

    def add_request(self, reservation: Reservation, byte_count: int) -> None:
        reservation.requested_bytes = byte_count
        if not (self._waiters and byte_count > _MAXIMUM_SMALL_BYTES) and self._fits(reservation):
            return self._set_bytes(reservation, byte_count)
        reservation.grant = asyncio.get_running_loop().create_future()
        self._waiters.add(reservation)
        return self.grant_requests()

    def reduce_reservation(self, reservation: Reservation, byte_count: int) -> None:
        if reservation.byte_count - byte_count >= _MINIMUM_TRIMMED_BYTES:
            asyncio.get_running_loop().run_in_executor(None, trim_heap)
        self._waiters.discard(reservation)
        reservation.grant = None
        self._set_bytes(reservation, min(reservation.byte_count, byte_count))
        self.grant_requests()

    def _fits(self, reservation: Reservation) -> bool:
        byte_count = reservation.requested_bytes
        if byte_count <= _MAXIMUM_SMALL_BYTES:
            return self._small_bytes - reservation.byte_count + byte_count <= _SMALL_CAPACITY_BYTES
        other_bytes = self._large_bytes - reservation.is_large * reservation.byte_count
        return other_bytes + self._optional_bytes + byte_count <= _CAPACITY_BYTES

    def _set_bytes(self, reservation: Reservation, byte_count: int) -> None:
        for count, sign in ((reservation.byte_count, -1), (byte_count, 1)):
            if count > _MAXIMUM_SMALL_BYTES:
                self._large_bytes += sign * count
            else:
                self._small_bytes += sign * count
        reservation.byte_count = byte_count
        (self._holders.add if byte_count else self._holders.discard)(reservation)

    def grant_requests(self) -> None:
        """Each kind and size has one queue, in which no request passes an earlier one.

        Large holders come first, so that few of them wait with their memory.
        """
        blocked_queues: set[tuple[MemoryKind, bool]] = set()
        for waiter in sorted(
            self._waiters, key=lambda x: (not x.is_large, -x.priority, x.sequence)
        ):
            is_large = waiter.requested_bytes > _MAXIMUM_SMALL_BYTES
            if (waiter.kind, is_large) in blocked_queues:
                continue
            blockers = [] if self._fits(waiter) else self._list_blockers(waiter.kind, is_large)
            if blockers:
                blocked_queues.add((waiter.kind, is_large))
                for holder in blockers:
                    _lend_priority(holder, waiter.priority)
                continue
            self._waiters.remove(waiter)
            self._set_bytes(waiter, waiter.requested_bytes)
            grant, waiter.grant = waiter.grant, None
            if grant and not grant.cancelled():
                grant.set_result(None)

    def _list_blockers(self, kind: MemoryKind, is_large: bool) -> list[Reservation]:
        """Return the holders that will release bytes without a further grant."""
        return [
            x
            for x in self._holders - self._waiters
            if (x.kind, x.is_large) == (kind, is_large) and not x.is_idle
        ]


def _lend_priority(holder: Reservation, priority: int) -> None:
    if holder.is_large and holder.raise_priority and priority > holder.priority:
        holder.priority = priority
        asyncio.get_running_loop().call_soon(holder.raise_priority, priority)


def get_memory_account() -> MemoryAccount:
    """Return that of this process, which outlasts a leadership as the allocations may."""
    return _get_loop_account(asyncio.get_running_loop())


@lru_cache(maxsize=1)
def _get_loop_account(_: asyncio.AbstractEventLoop) -> MemoryAccount:
    return MemoryAccount()
