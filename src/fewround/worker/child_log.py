"""The pipe through which child processes write to their worker's standard error.

Children outlive a killed worker for a moment. With a descriptor of its log file, they would keep
that file system busy after the worker has been reaped.
"""

import asyncio
import functools
import os
import sys
from contextlib import suppress

_PIPE_BYTES = 2**16  # the capacity, so that a read ends with a whole line


@functools.cache
def _open_pipe() -> tuple[int, int]:
    return os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)  # a full pipe loses lines, and stops no child


def list_redirections(connection_descriptor: int) -> list[tuple[int, int]]:
    """Return the `dup2` arguments for a child's standard input, output and error."""
    return [(connection_descriptor, 0), (_open_pipe()[1], 1), (_open_pipe()[1], 2)]


def start_log_forwarding() -> None:
    asyncio.get_running_loop().add_reader(_open_pipe()[0], _forward_lines)


def _forward_lines() -> None:
    with suppress(BlockingIOError):
        sys.stderr.write(os.read(_open_pipe()[0], _PIPE_BYTES).decode(errors="backslashreplace"))
