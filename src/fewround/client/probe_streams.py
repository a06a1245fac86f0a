"""Ends the pending probes before the process exits.

A probe runs in a daemon thread, which outlives its search if a coordinator is slow. OpenSSL frees
its global state at the exit, so a thread that is still in one of its calls can crash the process.
A thread that is only connecting needs no wait, since it begins no handshake after its search.
"""

import atexit
import os
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

_duplicates: dict[threading.Thread, socket.socket] = {}


@contextmanager
def track_probe_stream(
    check_search: Callable[[], None],
) -> Iterator[Callable[[socket.socket], None]]:
    """Yield the function to which this thread must pass its stream before it uses TLS.

    `check_search` must raise once the probe's search has ended.
    """
    thread = threading.current_thread()

    def register_stream(stream: socket.socket) -> None:
        # A handshake detaches `stream` from its descriptor.
        _duplicates[thread] = socket.socket(fileno=os.dup(stream.fileno()))
        check_search()

    try:
        yield register_stream
    finally:
        if duplicate := _duplicates.pop(thread, None):
            duplicate.close()


@atexit.register
def _end_probes() -> None:
    for thread, duplicate in _duplicates.copy().items():
        if thread.is_alive():  # otherwise it belongs to the parent of this forked process
            with suppress(OSError):
                duplicate.shutdown(socket.SHUT_RDWR)
            thread.join()
