"""A coordinator's connection to one worker, as typed messages."""

import time
from abc import ABC, abstractmethod
from collections.abc import Callable

import msgspec
import structlog

from fewround.coordinator.worker_socket import Credentials, WorkerSocket
from fewround.protocol.codec import encode_value
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import (
    CoordinatorMessage,
    ScanReply,
    WorkerMessage,
    decode_worker_message,
)

HandleMessage = Callable[[WorkerMessage, int], None]

logger = structlog.get_logger()


class WorkerConnection(ABC):
    def __init__(self, credentials: Credentials) -> None:
        self.name = credentials.name
        self.instance_id = credentials.instance_id
        self.last_message_time = time.monotonic()
        self._deltas = InventoryDeltas()

    @abstractmethod
    def send_message(self, message: CoordinatorMessage) -> int:
        """Buffer `message` and return its size in bytes."""

    @abstractmethod
    async def receive_messages(self, handle_message: HandleMessage) -> None:
        """Pass on each message and its size, until the connection closes or one is malformed."""

    @abstractmethod
    def close(self) -> None: ...

    def _dispatch_frame(self, content: bytes | memoryview, handle_message: HandleMessage) -> bool:
        """Return False if `content` is malformed."""
        self.last_message_time = time.monotonic()
        try:
            message = decode_worker_message(content)
            if isinstance(message, ScanReply):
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

    def send_message(self, message: CoordinatorMessage) -> int:
        content = encode_value(message)
        self._socket.send_frame(content)
        return len(content)

    async def receive_messages(self, handle_message: HandleMessage) -> None:
        while (content := await self._socket.receive_frame()) is not None:
            if not self._dispatch_frame(content, handle_message):
                return
            del content  # a large reply must not stay until the next one

    def close(self) -> None:
        self._socket.close()
