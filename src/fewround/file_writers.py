"""The threads that write a node's small state files, which a clean stop waits for."""

import weakref
from concurrent.futures import ThreadPoolExecutor, wait

_FLUSH_TIMEOUT_SECONDS = 5.0  # a hung disk must not prevent the stop

_writers = weakref.WeakSet[ThreadPoolExecutor]()


def create_file_writer() -> ThreadPoolExecutor:
    """Return an executor that keeps the order of its writes."""
    _writers.add(writer := ThreadPoolExecutor(1))
    return writer


def flush_file_writers() -> None:
    """Wait for all queued writes, which `os._exit` would drop."""
    wait([writer.submit(int) for writer in _writers], _FLUSH_TIMEOUT_SECONDS)
