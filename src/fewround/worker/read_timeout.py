"""Detects a hung disk, which heartbeats do not show."""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import TypeVar

import structlog

READ_TIMEOUT_SECONDS = 120.0  # for one batch
STATE_TIMEOUT_SECONDS = 30.0
SLOW_READ_SECONDS = 3.0

Result = TypeVar("Result")


async def wait_for_reader(
    result: asyncio.Future[Result],
    get_read_start_time: Callable[[], float],
    on_slow_read: Callable[[], None],
) -> Result | None:
    """Return the result of a thread, or None once its current read exceeds the timeout."""
    interval = min(READ_TIMEOUT_SECONDS, SLOW_READ_SECONDS) / 10
    try:
        while not (await asyncio.wait([result], timeout=interval))[0]:
            if (seconds := time.monotonic() - get_read_start_time()) > READ_TIMEOUT_SECONDS:
                return None
            if seconds > SLOW_READ_SECONDS:
                on_slow_read()
        return result.result()
    finally:
        result.cancel()


def access_state_file(access: Callable[[], Result]) -> Result | None:
    """Return the result of `access`, which reads or writes a cache file, or None on a timeout."""
    result = start_daemon_thread(access)
    if wait([result], STATE_TIMEOUT_SECONDS).done:
        return result.result()
    structlog.get_logger().error("state_file_timed_out")
    return None


def start_daemon_thread(function: Callable[[], Result]) -> Future[Result]:
    """If `function` hangs, it takes no thread of a pool, and does not delay the process's exit."""
    result = Future[Result]()
    result.set_running_or_notify_cancel()

    def set_result() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=set_result, daemon=True).start()
    return result
