"""Process set-up that coordinators and workers share."""

import asyncio
import gc
import signal
import sys
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any

import structlog
import uvloop
from threadpoolctl import threadpool_limits

# Decoded messages create many short-lived containers and few cycles.
_ALLOCATIONS_PER_COLLECTION = 100_000


def run_node(name: str, main: Coroutine[Any, Any, None]) -> None:
    """Run `main` until SIGTERM or SIGINT, with JSON logs on standard error."""
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            lambda _logger, _method, event: {"node": name, **event},
            structlog.processors.JSONRenderer(),
        ],
        logger_factory=structlog.WriteLoggerFactory(sys.stderr),
    )
    threadpool_limits(1)  # the node decides its own parallelism
    gc.freeze()
    gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
    uvloop.run(_run_until_signal(main))


async def _run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(main)
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task
