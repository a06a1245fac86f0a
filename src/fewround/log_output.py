"""A node's standard error. A full disk, or a closed or stalled pipe, must not stop the node."""

import errno
import io
import json
import os
import queue
import select
import threading
import time
from contextlib import suppress
from typing import Any

_WRITE_TIMEOUT_SECONDS = 1.0
_MAXIMUM_QUEUED_WRITE_COUNT = 10_000
_RETRY_SECONDS = 0.25
_TRANSIENT_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EAGAIN)


class LogFile(io.FileIO):
    """Discards what cannot be written."""

    def write(self, data: Any, /) -> int:
        with suppress(OSError):
            super().write(data)
        return len(data)


class PollingLogFile(LogFile):
    """Discards what is not writable within the timeout. It has no thread, so a fork may follow."""

    def write(self, data: Any, /) -> int:
        content, poller = bytes(data), select.poll()
        poller.register(self, select.POLLOUT)
        for start in range(0, len(content), select.PIPE_BUF):  # a larger write could block
            if not poller.poll(1000 * _WRITE_TIMEOUT_SECONDS):
                break
            super().write(content[start : start + select.PIPE_BUF])
        return len(content)


class ThreadedLogFile(LogFile):
    """A write waits for the writer thread, so that an audit line precedes its response.

    After a timeout, writes do not wait until the queue is empty again. A full queue drops them.
    """

    def __init__(self, descriptor: int, node_name: str) -> None:
        super().__init__(descriptor, "w", closefd=False)
        self._node_name = node_name
        self._queue = queue.SimpleQueue[tuple[bytes, threading.Event]]()
        self._is_stalled = False
        self._dropped_count = 0
        threading.Thread(target=self._write_queue, daemon=True).start()

    def write(self, data: Any, /) -> int:
        content, is_written = bytes(data), threading.Event()
        if self._queue.qsize() >= _MAXIMUM_QUEUED_WRITE_COUNT:
            self._dropped_count += content.count(b"\n")
            return len(content)
        self._queue.put((content, is_written))
        if not (self._is_stalled or is_written.wait(_WRITE_TIMEOUT_SECONDS)):
            self._is_stalled = True
        return len(content)

    def _write_queue(self) -> None:
        while True:
            content, is_written = self._queue.get()
            self._write_content(content)
            if self._queue.empty():
                self._report_dropped_lines()
                self._is_stalled = False
            is_written.set()

    def _write_content(self, content: bytes) -> None:
        """Wait for a full disk, while the later lines stay in the queue."""
        while content:
            try:
                content = content[os.write(self.fileno(), content) :]
            except OSError as error:
                if error.errno not in _TRANSIENT_ERRORS:
                    return
                time.sleep(_RETRY_SECONDS)

    def _report_dropped_lines(self) -> None:
        line_count, self._dropped_count = self._dropped_count, 0
        if line_count:
            fields = {"node": self._node_name, "event": "log_lines_dropped", "level": "error"}
            self._write_content(f"{json.dumps(fields | {'line_count': line_count})}\n".encode())
