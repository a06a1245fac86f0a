"""Detects a hung disk, which heartbeats do not show."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

READ_TIMEOUT_SECONDS = 120.0  # for one batch

Result = TypeVar("Result")


async def wait_for_reader(
    result: asyncio.Future[Result], get_read_start_time: Callable[[], float]
) -> Result | None:
    """Return the result of a thread, or None once its current read exceeds the timeout."""
    try:
        while not (await asyncio.wait([result], timeout=READ_TIMEOUT_SECONDS / 10))[0]:
            if time.monotonic() - get_read_start_time() > READ_TIMEOUT_SECONDS:
                return None
        return result.result()
    finally:
        result.cancel()
