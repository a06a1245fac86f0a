"""Process set-up that coordinators and workers share."""

import asyncio
import ctypes
import functools
import gc
import io
import logging
import signal
import sys
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any, NoReturn, TypeVar

import structlog
import uvloop
from structlog.typing import EventDict
from threadpoolctl import threadpool_limits

from fewround.file_writers import flush_file_writers
from fewround.log_output import LogFile, PollingLogFile, ThreadedLogFile

# Decoded messages create many short-lived containers and few cycles.
_ALLOCATIONS_PER_COLLECTION = 100_000
# A full collection visits every element of every container, such as the tables of a large commit.
_COLLECTIONS_PER_IDLE_FULL = 10  # of the middle generation
_COLLECTIONS_PER_FORCED_FULL = 200
_IDLE_POLL_SECONDS = 1.0
# glibc would return temporary arrays to the kernel, and fault their pages in again on each use.
# With one arena, threads reuse each other's freed memory.
_MALLOC_OPTIONS = {-1: 2**26, -3: 2**25, -8: 1}  # M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX

_Result = TypeVar("_Result")
# SIGVTALRM ends a process that uses this much CPU time while its event loop does not run, so that
# its supervisor restarts it. A paused process uses none.
_MAXIMUM_STALL_CPU_SECONDS = 120.0
_WATCHDOG_INTERVAL_SECONDS = 0.5
_MINIMUM_RETRY_SECONDS, _MAXIMUM_RETRY_SECONDS = 0.5, 60.0

_tokens: list[str] = []  # the longest first, since one may contain another


class _LibraryLogHandler(logging.Handler):
    """A library's traceback may quote a request, whose raw text could forge an audit line."""

    def emit(self, record: logging.LogRecord) -> None:
        if not _is_write_after_reset(record):
            structlog.get_logger().warning("library_message", message=self.format(record))


def _is_write_after_reset(record: logging.LogRecord) -> bool:
    """uvloop flushes TLS records after a peer's reset has closed the transport. Nothing is lost."""
    error = record.exc_info[1] if record.exc_info else None
    is_closed = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return is_closed and record.getMessage().startswith("Fatal error on SSL protocol")


def run_node(name: str, main: Coroutine[Any, Any, None], tokens: Iterable[str] = ()) -> None:
    """Run `main` until SIGTERM or SIGINT. The log omits `tokens`."""
    add_redacted_tokens(tokens)
    configure_logging(name, ThreadedLogFile(2, name))
    limit_library_threads()
    configure_allocator()
    gc.freeze()
    gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
    uvloop.run(_run_until_signal(main))
    flush_file_writers()


def configure_logging(name: str, log_file: LogFile | None = None) -> None:
    """Log JSON lines on standard error, whose writes then never raise, those of libraries too."""
    log_file = log_file or PollingLogFile(2, "w", closefd=False)  # no thread may precede a fork
    sys.stderr = io.TextIOWrapper(log_file, errors="backslashreplace", line_buffering=True)
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            _redact_fields,
            lambda _logger, _method, event: {"node": name, **event},
            structlog.processors.JSONRenderer(),
        ],
        logger_factory=structlog.WriteLoggerFactory(sys.stderr),
    )
    logging.basicConfig(handlers=[_LibraryLogHandler()], force=True)
    logging.captureWarnings(True)


def add_redacted_tokens(tokens: Iterable[str]) -> None:
    _tokens[:] = sorted({*_tokens, *tokens}, key=len, reverse=True)


def redact_tokens(text: str) -> str:
    for token in _tokens:
        text = text.replace(token, "[token]")
    return text


def configure_allocator() -> None:
    """Call it before the first thread starts: an arena that a thread has created stays in use."""
    for option, value in _MALLOC_OPTIONS.items():
        ctypes.CDLL(None).mallopt(option, value)


def limit_heap_allocations(byte_count: int) -> None:
    """Map each allocation of at least `byte_count`, so that its pages are returned when freed."""
    ctypes.CDLL(None).mallopt(-3, byte_count)  # M_MMAP_THRESHOLD


def trim_heap() -> None:
    """Return the allocator's free pages to the kernel."""
    ctypes.CDLL(None).malloc_trim(0)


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


async def log_errors(
    name: str, run_work: Callable[[], Awaitable[object]], is_fatal: Callable[[Exception], bool]
) -> bool:
    """Return whether `run_work` has succeeded. Raise only an error that `is_fatal` accepts."""
    try:
        await run_work()
    except Exception as error:
        if ExceptionGroup(name, [error]).subgroup(is_fatal):
            raise
        structlog.get_logger().exception("background_work_failed", work=name)
        return False
    return True


async def repeat_after_errors(
    name: str,
    run_work: Callable[[], Awaitable[object]],
    is_fatal: Callable[[Exception], bool] = lambda _: False,
) -> None:
    """Call `run_work` until it returns, with exponential backoff after each error."""
    seconds = _MINIMUM_RETRY_SECONDS
    while not await log_errors(name, run_work, is_fatal):
        await sleep_before_retry(seconds)
        seconds = min(2 * seconds, _MAXIMUM_RETRY_SECONDS)


def shield_operation(operation: Awaitable[_Result]) -> asyncio.Future[_Result]:
    """Like `asyncio.shield`, which would log the error of an operation whose caller has left."""
    task = asyncio.ensure_future(operation)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return asyncio.shield(task)


async def defer_cancellation(operation: Awaitable[_Result]) -> _Result:
    """Return the result of `operation`. A cancellation takes effect only once it has ended."""
    task = asyncio.ensure_future(operation)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        await asyncio.gather(task, return_exceptions=True)
        raise


def _redact_fields(_logger: object, _method: str, fields: EventDict) -> EventDict:
    for key in fields.keys() - {"event", "level", "timestamp"}:
        if isinstance(fields[key], str):
            fields[key] = redact_tokens(fields[key])
    return fields


async def _reset_watchdog() -> NoReturn:
    try:
        while True:
            signal.setitimer(signal.ITIMER_VIRTUAL, _MAXIMUM_STALL_CPU_SECONDS)
            await asyncio.sleep(_WATCHDOG_INTERVAL_SECONDS)
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)


async def _run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    watchdog = asyncio.create_task(_reset_watchdog())
    task = asyncio.create_task(main)
    task.add_done_callback(lambda _: watchdog.cancel())
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task
