"""A leader that is cut off or slow offers its leadership, and a far better standby takes it.

The standby repeats the leader's measurement on itself. So a busy machine or a slow store, which
affect both, cause no handover (journal/slow-nodes.md).
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping, Sized
from contextlib import suppress
from typing import NoReturn

import structlog

from fewround.coordinator.connections.connection import WorkerConnection
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.leadership.leader import RECONNECT_GRACE_SECONDS
from fewround.protocol.messages import HeartbeatRequest
from fewround.store.interface import Offer, Store, StoreFullError, StoreUnavailableError

_POLL_SECONDS = 0.25
_ISOLATED_POLL_COUNT = 8  # polls, not seconds, so that a pause of this process causes no offer
# A leader is slow after this many consecutive windows in which it stalled, or its store was slow.
_WINDOW_SECONDS, _SLOW_WINDOW_COUNT = 1.0, 4
_RENEWAL_WINDOW_COUNT = 10  # an offer that no standby has taken is then measured again
_TICK_SECONDS = 0.025
_STALLED_SHARE = 1 / 3  # of a window, in which the event loop was due and the process did not run
_SLOW_STORE_SECONDS = 0.1  # of a window's fastest read
_TRIAL_CPU_SECONDS, _TRIAL_TIMEOUT_SECONDS, _TRIAL_COUNT = 0.05, 1.0, 3
_SPEED_RATIO = 4  # of a standby's worst trial to the leader's best
_WORKER_SHARE = 0.9  # of a slow leader's workers, which must answer the standby
# A process whose leadership was taken for its speed takes none for this long, doubled each time.
_FIRST_BACKOFF_SECONDS, _MAXIMUM_BACKOFF_SECONDS = 30.0, 3600.0

logger = structlog.get_logger()


class Handover:
    """One object serves a process through all of its periods as leader and as standby."""

    def __init__(self, store: Store, connections: Mapping[str, WorkerConnection]) -> None:
        self._store = store
        self._connections = connections
        self._slow_offer: Offer | None = None
        self._verdict: tuple[Offer | None, bool] = None, False  # on the last offer of a slow leader
        self._backoff_seconds, self._accepts_from = _FIRST_BACKOFF_SECONDS, -math.inf

    async def offer_leadership(self, list_members: Callable[[], Sized]) -> NoReturn:
        """Keep an offer in the store while this leader is slow, or hears half of the members."""
        poll_count, speed_watch = 0, asyncio.create_task(self._watch_speed())
        try:
            while True:
                await asyncio.sleep(_POLL_SECONDS)
                worker_count = self._count_active_workers(time.monotonic() - SILENT_SECONDS)
                poll_count = poll_count + 1 if 2 * worker_count <= len(list_members()) else 0
                offer = Offer(worker_count) if poll_count >= _ISOLATED_POLL_COUNT else None
                with suppress(StoreFullError):
                    await self._store.offer_leadership(self._slow_offer or offer)
        finally:
            speed_watch.cancel()
            if self._slow_offer:
                self._accepts_from = time.monotonic() + self._backoff_seconds
                self._backoff_seconds = min(2 * self._backoff_seconds, _MAXIMUM_BACKOFF_SECONDS)
            self._slow_offer = None

    async def accept_offer(self, offer: Offer) -> bool:
        """Return whether this standby is far faster, or has over twice the leader's workers.

        The wait lets workers that have just started connect to the leader too, and lets a leader
        that has just recovered withdraw its offer.
        """
        if offer != self._verdict[0]:
            self._verdict = offer, await self._is_faster(offer)
        minimum_count = 2 * offer.worker_count + 1
        if self._verdict[1]:
            minimum_count = math.ceil(_WORKER_SHARE * offer.worker_count)
        if len(self._connections) < minimum_count:
            return False
        requested_at = time.monotonic()
        for connection in self._connections.values():
            connection.send_message(HeartbeatRequest())
        await asyncio.sleep(RECONNECT_GRACE_SECONDS)
        return self._count_active_workers(requested_at) >= minimum_count

    async def _is_faster(self, offer: Offer) -> bool:
        """Return whether this process is far better in one measure, and no worse in the other."""
        if offer.cpu_share is None or time.monotonic() < self._accepts_from:
            return False
        store_seconds = max([await self._time_read() for _ in range(_TRIAL_COUNT)])
        cpu_share = min([await measure_cpu_share() for _ in range(_TRIAL_COUNT)])
        if cpu_share >= _SPEED_RATIO * offer.cpu_share:
            return store_seconds <= max(offer.store_seconds, _SLOW_STORE_SECONDS)
        has_slow_store = offer.store_seconds >= max(
            _SLOW_STORE_SECONDS, _SPEED_RATIO * store_seconds
        )
        return has_slow_store and _SPEED_RATIO * cpu_share > offer.cpu_share

    async def _watch_speed(self) -> NoReturn:
        read_seconds: list[float] = []  # the least of each consecutive slow window
        while True:
            share, seconds = await asyncio.gather(_measure_stalled_share(), self._time_reads())
            is_slow = share >= _STALLED_SHARE or seconds >= _SLOW_STORE_SECONDS
            read_seconds = [*read_seconds, seconds] if is_slow else []
            if not is_slow:
                self._slow_offer = None
            elif len(read_seconds) % _RENEWAL_WINDOW_COUNT == _SLOW_WINDOW_COUNT:
                read_seconds = read_seconds[-_SLOW_WINDOW_COUNT:]
                cpu_share = max([await measure_cpu_share() for _ in range(_TRIAL_COUNT)])
                worker_count = self._count_active_workers(time.monotonic() - SILENT_SECONDS)
                self._slow_offer = Offer(worker_count, cpu_share, min(read_seconds))
                logger.warning("leader_slow", cpu_share=cpu_share, store_seconds=min(read_seconds))

    async def _time_reads(self) -> float:
        """Return the least time of a window's reads, or 0 if the store is unavailable."""
        deadline, seconds = time.monotonic() + _WINDOW_SECONDS - _POLL_SECONDS, math.inf
        try:
            while time.monotonic() < deadline:
                seconds = min(seconds, await self._time_read())
                await asyncio.sleep(_POLL_SECONDS)
        except StoreUnavailableError:
            return 0.0
        return seconds if seconds < math.inf else 0.0

    async def _time_read(self) -> float:
        """Return the seconds of a read, without those for which this process computed."""
        started_at = _read_idle_clock()
        await self._store.probe_store()
        return max(_read_idle_clock() - started_at, 0.0)

    def _count_active_workers(self, start_time: float) -> int:
        return sum(item.last_message_time > start_time for item in self._connections.values())


async def measure_cpu_share() -> float:
    """Return the share of a core that this process gets while it is never idle."""
    started_at, cpu_seconds = time.monotonic(), time.process_time()
    while True:
        await asyncio.sleep(0)
        used_seconds, seconds = time.process_time() - cpu_seconds, time.monotonic() - started_at
        if used_seconds >= _TRIAL_CPU_SECONDS or seconds >= _TRIAL_TIMEOUT_SECONDS:
            return min(used_seconds / seconds, 1.0)


async def _measure_stalled_share() -> float:
    """Return the share of a window in which timers were overdue, although nothing was computed."""
    started_at, stalled_seconds = time.monotonic(), 0.0
    while (seconds := time.monotonic() - started_at) < _WINDOW_SECONDS:
        due_at = _read_idle_clock() + _TICK_SECONDS
        await asyncio.sleep(_TICK_SECONDS)
        stalled_seconds += max(_read_idle_clock() - due_at, 0.0)
    return stalled_seconds / seconds


def _read_idle_clock() -> float:
    """Return a time that advances only while this process does not compute."""
    return time.monotonic() - time.process_time()
