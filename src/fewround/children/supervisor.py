"""Starts child processes, and kills those that stop sending. See journal/supervisor.md.

A child's standard input is its channel. It logs through a pipe to its parent: it outlives a killed
parent for a moment, and a descriptor of the log file would keep that file system busy.
"""

import asyncio
import ctypes
import functools
import os
import pickle
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NoReturn

import psutil
import structlog

from fewround.children.channel import Channel

ChildProcess = tuple[int, socket.socket]  # the process id, and the parent's end of the channel

_POLL_SECONDS = 0.25  # timeouts count polls, so that a pause of the parent kills no child
_SOCKET_BUFFER_BYTES = 2**22
_PIPE_BYTES = 2**16  # the capacity, so that a read ends with a whole line
_PR_SET_PDEATHSIG = 1

logger = structlog.get_logger()


def fork_child(main: Callable[..., None], *arguments: Any) -> ChildProcess:
    """Call `main` as `run_spawned_child` does, in a child that shares the loaded code.

    No thread may be running: the child would inherit its locks.
    """
    parent_id, (connection, child_connection) = os.getpid(), socket.socketpair()
    with child_connection:
        descriptors = _prepare_descriptors(child_connection)
        if not (process_id := os.fork()):
            for target, source in enumerate(descriptors):
                os.dup2(source, target)
            os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # the parent's locks and other sockets
            _run_child(main, parent_id, *arguments)
    return process_id, connection


def spawn_child(module: str, *arguments: Any, shared: socket.socket | None = None) -> ChildProcess:
    """Run `module`, which must call `run_spawned_child`. `shared` becomes its descriptor 3."""
    connection, child_connection = socket.socketpair()
    with child_connection:
        descriptors = _prepare_descriptors(child_connection) + ([shared.fileno()] if shared else [])
        process_id = os.posix_spawn(
            sys.executable,
            [sys.executable, "-P", "-m", module, pickle.dumps((os.getpid(), *arguments)).hex()],
            os.environ,
            file_actions=[(os.POSIX_SPAWN_DUP2, x, target) for target, x in enumerate(descriptors)],
        )
    return process_id, connection


def run_spawned_child(main: Callable[..., None]) -> NoReturn:
    """Call `main` with the child's end of the channel and the `arguments` of `spawn_child`."""
    _run_child(main, *pickle.loads(bytes.fromhex(sys.argv[1])))


async def supervise_child(
    role: str,
    process_id: int,
    channel: Channel,
    start_timeout: float,
    silence_timeout: float,
    report_starting: Callable[[], None] = lambda: None,
) -> None:
    """Kill the child when `channel` closes, a timeout expires, or this call is cancelled.

    `role` prefixes the logged event. Until the child first sends, each poll calls
    `report_starting`, and only time in the stopped state counts towards `silence_timeout`.
    """
    asyncio.get_running_loop().add_reader(_open_log_pipe()[0], _forward_log_lines)
    closing, starting_seconds = asyncio.create_task(channel.closed.wait()), 0.0
    try:
        while starting_seconds <= start_timeout and channel.silent_seconds <= silence_timeout:
            if is_starting := not channel.started.is_set():
                report_starting()
                starting_seconds += _POLL_SECONDS
            if not is_starting or psutil.Process(process_id).status() == psutil.STATUS_STOPPED:
                channel.silent_seconds += _POLL_SECONDS
            if (await asyncio.wait([closing], timeout=_POLL_SECONDS))[0]:
                break
        logger.error(f"{role}_{'ended' if closing.done() else 'unresponsive'}", pid=process_id)
    finally:
        channel.close()
        os.kill(process_id, signal.SIGKILL)
        # A process that waits for a hung disk does not end at once.
        threading.Thread(target=os.waitpid, args=(process_id, 0), daemon=True).start()


def _prepare_descriptors(connection: socket.socket) -> list[int]:
    """Return a child's standard input, output and error."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_BYTES)
    return [connection.fileno(), _open_log_pipe()[1], _open_log_pipe()[1]]


def _run_child(main: Callable[..., None], parent_id: int, *arguments: Any) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == parent_id:
            main(socket.socket(fileno=os.dup(0)), *arguments)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)  # a forked child must not return into its parent's callers


@functools.cache
def _open_log_pipe() -> tuple[int, int]:
    return os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)  # a full pipe loses lines, and stops no child


def _forward_log_lines() -> None:
    with suppress(BlockingIOError):
        content = os.read(_open_log_pipe()[0], _PIPE_BYTES)
        sys.stderr.write(content.decode(errors="backslashreplace"))
