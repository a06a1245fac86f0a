"""A child process of a worker: a `TaskRunner` for the files that its parent describes.

As a program, it replaces a child that has ended.
"""

import asyncio
import socket
import sys
from collections.abc import Mapping, Set
from pathlib import Path
from typing import Any

from fewround.blocks.reading.reader import BlockReader
from fewround.blocks.records import BlockFile
from fewround.children.calls import CallChannel
from fewround.children.supervisor import ChildProcess, run_spawned_child, spawn_child
from fewround.node import configure_allocator, run_node
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.attachments import Attachment
from fewround.worker.engine import EngineSettings
from fewround.worker.precompilation import compile_kernels
from fewround.worker.runner import TaskRunner

FilesByBlock = dict[tuple[str, str], list[BlockFile]]  # by dataset and block id

HEARTBEAT_SECONDS = 1.0


class _ParentFiles:
    """The `FileIndex` of a child. A record may be outdated, since every read checks its file."""

    def __init__(self, data_directory: str) -> None:
        self.data_directory = Path(data_directory)
        self.generation = 0
        self.channel: CallChannel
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
        call = self.channel.call_method("call_scanner", *arguments)
        asyncio.run_coroutine_threadsafe(call, self._loop).result()


class _ChildRunner(TaskRunner):
    def __init__(self, files: _ParentFiles, settings: EngineSettings) -> None:
        reader = BlockReader(files, settings.cache_bytes)
        super().__init__(reader, settings.results_directory, settings)
        self.update_files = files.update_files
        self._attachments: list[Attachment] = []

    def update_attachments(self, added: list[Attachment], digests: Set[str]) -> None:
        self._attachments = [x for x in (*self._attachments, *added) if x.digest in digests]


def spawn_replacement(settings: EngineSettings) -> ChildProcess:
    """Unlike a fork, it is safe while threads run, but it takes a second to start."""
    return spawn_child(__name__, settings, PROTOCOL_VERSION)


def run_child(
    parent: socket.socket, settings: EngineSettings, parent_version: str = PROTOCOL_VERSION
) -> None:
    if parent_version != PROTOCOL_VERSION:
        sys.exit("fewround has been upgraded since this worker started. Restart the worker.")
    configure_allocator()
    compile_kernels()
    run_node(settings.worker_name, _serve_parent(parent, settings))


async def _serve_parent(parent: socket.socket, settings: EngineSettings) -> None:
    files = _ParentFiles(settings.data_directory)
    files.channel = CallChannel(parent, _ChildRunner(files, settings))
    await files.channel.send_heartbeats(HEARTBEAT_SECONDS)


if __name__ == "__main__":
    run_spawned_child(run_child)
