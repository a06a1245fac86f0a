"""A coordinator's connection to one worker, as typed messages."""

import asyncio
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from functools import lru_cache

import msgspec
import structlog

from fewround.coordinator.connections.worker_socket import Credentials, WorkerSocket
from fewround.protocol.codec import encode_value
from fewround.protocol.file_table import FileTable
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import (
    CoordinatorMessage,
    Heartbeat,
    Scan,
    ScanReply,
    Task,
    WorkerMessage,
    decode_worker_message,
)
from fewround.protocol.request_deltas import RequestDeltas

HandleMessage = Callable[[WorkerMessage, int], None]

# A whole inventory of this size takes 2 ms to index, and those of all workers arrive at once.
_LARGE_INVENTORY_BYTES = 2**15
# A changed file takes few bytes, but 10 µs or more. This many on each of 800 workers take 0.15 s.
_MAXIMUM_IMMEDIATE_CHANGE_COUNT = 16
_UPLOAD_REPORT_SECONDS = 0.05

logger = structlog.get_logger()


class _Tagged(msgspec.Struct, array_like=True):
    """Any message, without its fields."""

    tag: str


_decode_tag = msgspec.msgpack.Decoder(_Tagged).decode


class WorkerConnection(ABC):
    def __init__(self, credentials: Credentials) -> None:
        self.name = credentials.name
        self.instance_id = credentials.instance_id
        self.credentials = credentials
        self.last_message_time = time.monotonic()
        self._deltas = InventoryDeltas()
        self._requests = RequestDeltas()
        self._backlog: deque[bytes | memoryview] = deque()
        self._backlog_task: asyncio.Task[None] | None = None

    @abstractmethod
    def send_message(self, message: CoordinatorMessage) -> int:
        """Buffer `message` and return its size in bytes, or 0 if a relay reports that later."""

    @abstractmethod
    async def receive_messages(self, handle_message: HandleMessage) -> None:
        """Pass on each message and its size, until the connection closes or one is malformed."""

    @abstractmethod
    def close(self) -> None: ...

    def share_files(self, known_files: dict[str, FileTable]) -> None:
        """Use and update the worker's last files by dataset, which outlast this connection."""
        self._deltas.known_files = known_files

    def _dispatch_frame(self, content: bytes | memoryview, handle_message: HandleMessage) -> bool:
        """Return False if `content` is malformed.

        A large list of files waits for those of other connections. Only heartbeats overtake it.
        """
        self.last_message_time = time.monotonic()
        if self._backlog:
            is_deferred = not _has_type(content, Heartbeat)
        else:
            is_large = len(content) > _LARGE_INVENTORY_BYTES
            is_deferred = is_large and _has_type(content, ScanReply)
        if not is_deferred:
            return self._handle_frame(content, handle_message)
        self._defer_frame(content, handle_message)
        return True

    def _defer_frame(self, content: bytes | memoryview, handle_message: HandleMessage) -> None:
        if not self._backlog:
            self._backlog_task = asyncio.create_task(self._dispatch_backlog(handle_message))
        self._backlog.append(content)

    def _discard_backlog(self) -> None:
        """No message may be dispatched once the connection has closed."""
        if self._backlog_task:
            self._backlog_task.cancel()

    async def _dispatch_backlog(self, handle_message: HandleMessage) -> None:
        async with _get_backlog_lock(asyncio.get_running_loop()):
            try:
                while self._backlog:
                    await asyncio.sleep(0)  # the event loop serves its sockets
                    if not self._handle_frame(self._backlog[0], handle_message):
                        break
                    self._backlog.popleft()
            except Exception:
                logger.exception("message_failed", worker=self.name)
        if self._backlog:
            self.close()

    def _handle_frame(self, content: bytes | memoryview, handle_message: HandleMessage) -> bool:
        try:
            message = decode_worker_message(content)
            if isinstance(message, ScanReply):
                if not self._backlog and _count_changes(message) > _MAXIMUM_IMMEDIATE_CHANGE_COUNT:
                    self._defer_frame(content, handle_message)
                    return True
                message = self._deltas.unpack_reply(message)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            logger.warning("invalid_message", worker=self.name, error=str(error))
            return False
        handle_message(message, len(content))
        return True


class DirectConnection(WorkerConnection):
    """A connection whose socket is in this process."""

    def __init__(self, socket: WorkerSocket) -> None:
        super().__init__(socket.credentials)
        self._socket = socket
        self._upload_report: asyncio.TimerHandle | None = None

    def send_message(self, message: CoordinatorMessage) -> int:
        if isinstance(message, Task):
            return self._socket.send_task(self._requests.pack_task(message))
        if isinstance(message, Scan):
            message = self._deltas.pack_scan(message)
        self._socket.send_frame(content := encode_value(message))
        return len(content)

    async def receive_messages(self, handle_message: HandleMessage) -> None:
        def report_upload() -> None:
            """The worker's own heartbeats wait behind its unfinished message."""
            self._upload_report, self.last_message_time = None, time.monotonic()
            handle_message(Heartbeat(is_uploading=True), 0)

        def schedule_report() -> None:
            if not self._upload_report:
                self._upload_report = loop.call_later(_UPLOAD_REPORT_SECONDS, report_upload)

        loop = asyncio.get_running_loop()
        self._socket.observe_reads(schedule_report)
        try:
            while (content := await self._socket.receive_frame()) is not None:
                self._cancel_upload_report()
                if not self._dispatch_frame(content, handle_message):
                    return
                del content  # a large reply must not stay until the next one
        finally:
            self._cancel_upload_report()
            self._discard_backlog()

    def close(self) -> None:
        self._socket.close()

    def _cancel_upload_report(self) -> None:
        if self._upload_report:
            self._upload_report.cancel()
            self._upload_report = None


@lru_cache(maxsize=1)
def _get_backlog_lock(_: asyncio.AbstractEventLoop) -> asyncio.Lock:
    return asyncio.Lock()


def _count_changes(reply: ScanReply) -> int:
    added = reply.inventory.files if reply.inventory else ()
    return len(added) + len(reply.delta.removed_paths if reply.delta else ())


def _has_type(content: bytes | memoryview, *message_types: type[WorkerMessage]) -> bool:
    try:
        return _decode_tag(content).tag in [x.__struct_config__.tag for x in message_types]
    except (msgspec.DecodeError, ValueError, RecursionError):
        return False
