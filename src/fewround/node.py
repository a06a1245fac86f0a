"""Process set-up that coordinators and workers share."""

import asyncio
import ctypes
import functools
import gc
import io
import signal
import sys
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, NoReturn

import structlog
import uvloop
from threadpoolctl import threadpool_limits

# Decoded messages create many short-lived containers and few cycles.
_ALLOCATIONS_PER_COLLECTION = 100_000
# A full collection visits every element of every container, such as the tables of a large commit.
_COLLECTIONS_PER_IDLE_FULL = 10  # of the middle generation
_COLLECTIONS_PER_FORCED_FULL = 200
_IDLE_POLL_SECONDS = 1.0
# glibc would return temporary arrays to the kernel, and fault their pages in again on each use.
# With one arena, threads reuse each other's freed memory.
_MALLOC_OPTIONS = {-1: 2**26, -3: 2**25, -8: 1}  # M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX


class _LogFile(io.FileIO):
    """Discards what cannot be written: a full disk or a closed pipe must not stop a node."""

    def write(self, data: Any, /) -> int:
        with suppress(OSError):
            super().write(data)
        return len(data)


def run_node(name: str, main: Coroutine[Any, Any, None]) -> None:
    """Run `main` until SIGTERM or SIGINT."""
    configure_logging(name)
    limit_library_threads()
    configure_allocator()
    gc.freeze()
    gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
    uvloop.run(_run_until_signal(main))


def configure_logging(name: str) -> None:
    """Log JSON lines on standard error, whose writes then never raise, those of libraries too."""
    log_file = _LogFile(2, "w", closefd=False)
    sys.stderr = io.TextIOWrapper(log_file, errors="backslashreplace", line_buffering=True)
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


def configure_allocator() -> None:
    """Call it before the first thread starts: an arena that a thread has created stays in use."""
    for option, value in _MALLOC_OPTIONS.items():
        ctypes.CDLL(None).mallopt(option, value)


@functools.cache  # the search for libraries is slow, and a forked process inherits its effect
def limit_library_threads() -> None:
    """Keep BLAS in the calling thread: a node decides its own parallelism."""
    threadpool_limits(1)


async def collect_garbage_while_idle(is_idle: Callable[[], bool]) -> NoReturn:
    """Postpone full collections, though not for ever, until `is_idle` returns True."""
    gc.set_threshold(*gc.get_threshold()[:2], _COLLECTIONS_PER_FORCED_FULL)
    while True:
        await asyncio.sleep(_IDLE_POLL_SECONDS)
        if gc.get_count()[2] >= _COLLECTIONS_PER_IDLE_FULL and is_idle():
            gc.collect()


async def sleep_before_retry(seconds: float) -> None:
    """Sleep, unless a `TaskGroup` raised its errors in place of this task's cancellation."""
    task = asyncio.current_task()
    if task and task.cancelling():
        raise asyncio.CancelledError
    await asyncio.sleep(seconds)


async def _run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    task = asyncio.create_task(main)
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task
