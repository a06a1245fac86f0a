"""A job's share of the leader's memory: its estimate before each step, and its wait."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache, partial
from typing import Any, TypeVar

from msgspec import Struct, structs

from fewround.coordinator.core.events import JobPaused, SumsDiscarded
from fewround.coordinator.core.reply_sums import estimate_held_bytes
from fewround.coordinator.driver import Driver
from fewround.coordinator.foreground import run_in_foreground
from fewround.coordinator.memory_account import MemoryKind, Reservation, get_memory_account
from fewround.model.design.design import Design, Roles
from fewround.node import defer_cancellation, trim_heap
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.exchange import Request
from fewround.protocol.saved_fits import SavedFit

# Of a job's peak, with its result and the relays' sums. See journal/leader-memory-account.md.
_BYTES_PER_SUM = 96
_BYTES_PER_TABLE_SUM = 300  # each cell of a table becomes an object
_BYTES_PER_MATRIX_ENTRY = 220
_BYTES_PER_TRANSFORM_ENTRY = 48  # of a job that solves no system
_BYTES_PER_LEVEL = 2000
_MAXIMUM_CHARGED_SUM_BYTES = 2**29  # longer replies have few copies, and no relay adds them twice
_MAXIMUM_CHARGED_LABEL_COUNT = 400_000  # further ones are no levels of a fit
_DELAYED_SHARE = 0.25  # of its peak, which a job holds between two steps
_DELAY_POLL_SECONDS = 0.5
# Each discard needs a delay this many times as long as the last, so that a job ends or times out.
_DISCARD_BACKOFF = 4
_IDLE_SECONDS = 30.0  # far longer than a commit usually takes
# Each holds the interpreter lock for seconds, which slows small jobs and the threads of the store.
_MAXIMUM_LARGE_STEP_COUNT = 2

_Value = TypeVar("_Value")


class JobMemory:
    """The charge is the largest estimate so far, until `release_bytes`."""

    def __init__(self, driver: Driver, job_id: str, priority: int) -> None:
        self._driver, self._job_id, self._account = driver, job_id, get_memory_account()
        self.reservation = Reservation(self._account, MemoryKind.JOB, priority)
        self.reservation.is_delayed = partial(_shares_delay, driver, job_id)
        self.holds_replies = True  # see `ExchangeRequested`
        self._peak_bytes = self._reply_bytes = 0
        self._delay_timer: asyncio.TimerHandle
        self._delayed_poll_count = 0  # of the present exchange
        self._discard_count = 0

    @property
    def is_large(self) -> bool:
        return self.reservation.is_large

    async def reserve_bytes(self, byte_count: int) -> bool:
        """Return whether the open job had to wait. The core may refuse it for a shared delay."""
        self._peak_bytes = max(self._peak_bytes, byte_count)
        if not (grant := self.reservation.request_bytes(self._peak_bytes)):
            return False
        self._driver.handle_event(JobPaused(self._job_id, is_paused=True, waits_for_memory=True))
        refusal = asyncio.create_task(self._driver.wait_for_start(self._job_id))
        try:
            futures: list[asyncio.Future[Any]] = [grant, refusal]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if refusal.done():
                refusal.result()
        finally:
            refusal.cancel()
        self._driver.handle_event(JobPaused(self._job_id, is_paused=False))
        return True

    async def run_step(self, function: Callable[..., _Value], *arguments: object) -> _Value:
        """A cancellation cannot stop a thread, so a large job keeps its memory until that ends."""
        run = partial(run_in_foreground, priority=self.reservation.priority)
        if not self.is_large:
            return await run(function, *arguments)
        async with _get_step_slots(asyncio.get_running_loop()):
            value = await defer_cancellation(run(function, *arguments))
        if self.reservation.is_worth_trimming:  # a result's objects reuse no freed array
            await asyncio.to_thread(trim_heap)
        return value

    @contextmanager
    def hold_replies(self, sum_count: int, reply_count: int) -> Iterator[None]:
        """Set `holds_replies`, and charge the replies of an exchange if they fit."""
        byte_count = estimate_held_bytes(sum_count, reply_count)
        self.holds_replies = self._account.take_optional_bytes(byte_count)
        self._reply_bytes = self.holds_replies * byte_count
        try:
            yield
        finally:
            self._release_replies()

    async def wait_for_exchange(
        self, exchange: Coroutine[Any, Any, _Value], discard_program: Callable[[], None]
    ) -> _Value:
        """A delayed job gives up what only its steps need, until the next `reserve_bytes`.

        If another job still waits, it gives up all: its program, and the sums of `exchange`.
        """
        self._delayed_poll_count = 0
        self._schedule_delay_check(discard_program)
        try:
            return await exchange
        finally:
            self._delay_timer.cancel()

    @contextmanager
    def allow_idling(self) -> Iterator[None]:
        """The job waits for its acceptance or its output, which may need another job to end."""
        timer = asyncio.get_running_loop().call_later(_IDLE_SECONDS, self.reservation.mark_idle)
        try:
            yield
        finally:
            timer.cancel()
            self.reservation.is_idle = False

    def release_bytes(self) -> None:
        self.reservation.raise_priority = None  # a reference cycle would keep the job's memory
        self.reservation.reduce_bytes(0)

    def _schedule_delay_check(self, discard_program: Callable[[], None]) -> None:
        self._delay_timer = asyncio.get_running_loop().call_later(
            _DELAY_POLL_SECONDS, self._reduce_if_delayed, discard_program
        )

    def _reduce_if_delayed(self, discard_program: Callable[[], None]) -> None:
        self._schedule_delay_check(discard_program)
        if not ((run := self._driver.core.jobs.get(self._job_id)) and run.delay_reason):
            return
        self.reservation.reduce_bytes(int(_DELAYED_SHARE * self._peak_bytes))
        self._delayed_poll_count += 1
        is_due = self._delayed_poll_count >= _DISCARD_BACKOFF**self._discard_count
        if is_due and self.reservation.is_awaited:
            self._discard_count += 1
            discard_program()
            self._driver.handle_event(SumsDiscarded(self._job_id))
            self._peak_bytes = 0
            self._release_replies()
            self.reservation.reduce_bytes(0)

    def _release_replies(self) -> None:
        byte_count, self._reply_bytes = self._reply_bytes, 0
        self._account.release_optional_bytes(byte_count)


def estimate_request_bytes(request: Request[Any], sum_count: int) -> int:
    """Return the peak of a job that sends `request`, whose reply has `sum_count` sums."""
    byte_count = min(_BYTES_PER_SUM * sum_count, _MAXIMUM_CHARGED_SUM_BYTES)
    if isinstance(request, GroupTotalsRequest):
        return _BYTES_PER_TABLE_SUM * sum_count
    if (design := next(_iterate_designs(request), None)) is None:
        return byte_count
    wide_count = sum(len(term.parameter_indices) for term in design.terms if term.wide)
    entry_count = max(len(design.parameter_names) - wide_count, 0) ** 2
    has_matrix = 4 * sum_count >= entry_count
    entry_bytes = _BYTES_PER_MATRIX_ENTRY if has_matrix else _BYTES_PER_TRANSFORM_ENTRY
    level_count = sum(len(factor.levels) for factor in design.factors)
    return byte_count + entry_bytes * entry_count + _BYTES_PER_LEVEL * level_count


def estimate_label_bytes(reply: Aggregate, limits: Mapping[str, int]) -> int:
    """Return the peak of a job that binds a design to the labels of `reply` with `limits`."""
    sets = (labels for name, labels in reply.labels.items() if name.partition(":")[0] in limits)
    return _BYTES_PER_LEVEL * min(sum(map(len, sets)), _MAXIMUM_CHARGED_LABEL_COUNT)


def estimate_fit_bytes(fits: Iterable[SavedFit]) -> int:
    """Return the peak of a job's first step, which loads the designs of `fits`."""
    return _BYTES_PER_LEVEL * sum(len(fit.coefficients) for fit in fits)


def _shares_delay(driver: Driver, job_id: str) -> bool:
    return bool((run := driver.core.jobs.get(job_id)) and run.shared_delay_reason)


@lru_cache(maxsize=1)
def _get_step_slots(_: asyncio.AbstractEventLoop) -> asyncio.Semaphore:
    return asyncio.Semaphore(_MAXIMUM_LARGE_STEP_COUNT)


def _iterate_designs(value: object) -> Iterator[Design]:
    if isinstance(value, Design):
        yield value
    elif isinstance(value, Struct) and not isinstance(value, Roles):
        for item in structs.astuple(value):
            yield from _iterate_designs(item)
