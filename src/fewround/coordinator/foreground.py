"""Computations that are usually short, and that must not stall the event loop if they are not."""

import asyncio
import contextvars
import threading
from collections.abc import Callable
from functools import lru_cache
from typing import TypeVar

from fewround.coordinator.job_lock import JobLock

_MAXIMUM_BLOCKING_SECONDS = 0.05

_Result = TypeVar("_Result")


async def run_in_foreground(
    function: Callable[..., _Result], *arguments: object, priority: int = 0
) -> _Result:
    """Like `asyncio.to_thread`, but the event loop blocks until a short call has ended.

    NumPy releases the interpreter lock in each call, so a thread beside a busy event loop takes
    many times as long, and slows the loop. Each iteration of the loop waits for at most one call,
    and for at most `_MAXIMUM_BLOCKING_SECONDS`. See journal/leader-messages.md.

    A call waits behind at most one call of each other `priority`.
    """
    loop, has_ended = asyncio.get_running_loop(), threading.Event()

    def run_function() -> _Result:
        try:
            return function(*arguments)
        finally:
            has_ended.set()

    async with _get_lock(loop).acquire("call", priority):
        await asyncio.sleep(0)
        future = loop.run_in_executor(None, contextvars.copy_context().run, run_function)
        has_ended.wait(_MAXIMUM_BLOCKING_SECONDS)
    return await future


@lru_cache(maxsize=1)
def _get_lock(_: asyncio.AbstractEventLoop) -> JobLock:
    return JobLock()
