"""A child process of a worker: a `TaskRunner` for the files that its parent describes.

Its standard input is the socket to the parent. As a program, it replaces a child that has ended.
"""

import asyncio
import ctypes
import os
import pickle
import signal
import socket
import sys
import traceback
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NoReturn

from fewround.node import configure_allocator, run_node
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.storage.reader import BlockReader
from fewround.storage.records import BlockFile
from fewround.worker.channel import Channel
from fewround.worker.child_log import list_redirections
from fewround.worker.engine import EngineSettings
from fewround.worker.precompilation import compile_kernels
from fewround.worker.runner import TaskRunner

ChildProcess = tuple[int, socket.socket]  # the process id, and the parent's end of the channel
FilesByBlock = dict[tuple[str, str], list[BlockFile]]  # by dataset and block id

_PR_SET_PDEATHSIG = 1


class _ParentFiles:
    """The `FileIndex` of a child. A record may be outdated, since every read checks its file."""

    def __init__(self, data_directory: str) -> None:
        self.data_directory = Path(data_directory)
        self.generation = 0
        self.channel: Channel
        self._files: FilesByBlock = {}
        self._loop = asyncio.get_running_loop()

    def update_files(self, changes: Mapping[tuple[str, str], list[BlockFile]]) -> None:
        self._files = {key: files for key, files in {**self._files, **changes}.items() if files}
        self.generation += not all(changes.values())

    def find_files(self, dataset: str, block_id: str) -> list[BlockFile]:
        return self._files.get((dataset, block_id), [])

    def list_files(self) -> list[BlockFile]:
        return [file for files in self._files.values() for file in files]

    def scan_dataset(self, dataset: str) -> None:
        self._call_parent("scan_dataset", dataset)

    def invalidate_file(self, dataset: str, file: BlockFile, problem: str | None = None) -> None:
        self._call_parent("invalidate_file", dataset, file, problem)

    def _call_parent(self, *arguments: Any) -> None:
        async def call_scanner() -> None:
            await self.channel.call_method("call_scanner", *arguments)

        asyncio.run_coroutine_threadsafe(call_scanner(), self._loop).result()


class _ChildRunner(TaskRunner):
    def __init__(self, files: _ParentFiles, settings: EngineSettings) -> None:
        super().__init__(BlockReader(files, settings.cache_bytes), settings.results_directory)
        self.update_files = files.update_files

    def answer_ping(self) -> None:
        pass


def fork_child(settings: EngineSettings) -> ChildProcess:
    """Start a child that shares this process's loaded code.

    No thread may be running: the child would inherit its locks.
    """
    parent_id, (connection, child_connection) = os.getpid(), socket.socketpair()
    with child_connection:
        redirections = list_redirections(child_connection.fileno())
        if not (process_id := os.fork()):
            for source, target in redirections:
                os.dup2(source, target)
            os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # the parent's locks and other sockets
            _run_child(parent_id, settings)
    return process_id, connection


def spawn_child(settings: EngineSettings) -> ChildProcess:
    """The same with a new interpreter, which is safe at any time but takes a second to start."""
    connection, child_connection = socket.socketpair()
    argument = pickle.dumps((PROTOCOL_VERSION, os.getpid(), settings)).hex()
    with child_connection:
        redirections = list_redirections(child_connection.fileno())
        process_id = os.posix_spawn(
            sys.executable,
            [sys.executable, "-P", "-m", __name__, argument],
            os.environ,
            file_actions=[(os.POSIX_SPAWN_DUP2, *pair) for pair in redirections],
        )
    return process_id, connection


def _run_child(parent_id: int, settings: EngineSettings) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == parent_id:
            configure_allocator()
            compile_kernels()
            run_node(settings.worker_name, _serve_parent(settings))
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)  # a forked child must not return into its parent's callers


async def _serve_parent(settings: EngineSettings) -> None:
    files = _ParentFiles(settings.data_directory)
    files.channel = Channel(socket.socket(fileno=os.dup(0)), _ChildRunner(files, settings))
    await files.channel.service


if __name__ == "__main__":
    _version, _parent_id, _settings = pickle.loads(bytes.fromhex(sys.argv[1]))
    if _version != PROTOCOL_VERSION:
        sys.exit("fewround has been upgraded since this worker started. Restart the worker.")
    _run_child(_parent_id, _settings)
