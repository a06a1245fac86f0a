"""The coordinator's end of one worker's WebSocket."""

import struct
import time
from collections.abc import Callable

import msgspec
import structlog
from aiohttp import WSMsgType, web

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.codec import encode_value
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import (
    CoordinatorMessage,
    ScanReply,
    WorkerMessage,
    decode_worker_message,
)

# A worker that reconnects may get a task and a scan for every job at once.
_MAXIMUM_BUFFERED_BYTES = 8 * MAXIMUM_MESSAGE_BYTES

logger = structlog.get_logger()


class WorkerConnection:
    """Sending never blocks, so a paused worker cannot delay the others."""

    def __init__(
        self, name: str, instance_id: str, socket: web.WebSocketResponse, request: web.Request
    ) -> None:
        self.name = name
        self.instance_id = instance_id  # differs between processes that use one name
        self.last_message_time = time.monotonic()
        self._socket = socket
        self._deltas = InventoryDeltas()
        self._transport = request.transport

    def send_message(self, message: CoordinatorMessage) -> int:
        """Buffer `message` and return its size in bytes.

        The frame is written here, since aiohttp's coroutine would need a task and a queue.
        """
        content, transport = encode_value(message), self._transport
        if transport and not transport.is_closing():
            transport.write(_create_frame_header(len(content)) + content)
            if transport.get_write_buffer_size() > _MAXIMUM_BUFFERED_BYTES:
                self.close()
        return len(content)

    async def receive_messages(self, handle_message: Callable[[WorkerMessage, int], None]) -> None:
        """Pass on each message and its size, until the connection closes or one is malformed."""
        while True:
            try:
                frame = await self._socket.receive()
            except ConnectionError:  # from the reply to a ping
                return
            if frame.type is not WSMsgType.BINARY:
                if frame.type in (WSMsgType.ERROR, WSMsgType.TEXT):
                    cause = self._socket.exception() or frame.data
                    is_lost = isinstance(cause, OSError)
                    event = "connection_lost" if is_lost else "invalid_message"
                    logger.warning(
                        event, worker=self.name, error=f"{frame.type.name}: {cause!s:.200}"
                    )
                return
            self.last_message_time = time.monotonic()
            try:
                message = decode_worker_message(frame.data)
                if isinstance(message, ScanReply):
                    message = self._deltas.unpack_reply(message)
            except (msgspec.DecodeError, ValueError, RecursionError) as error:
                logger.warning("invalid_message", worker=self.name, error=str(error))
                return
            handle_message(message, len(frame.data))

    def close(self) -> None:
        if self._transport:
            self._transport.abort()


def _create_frame_header(length: int) -> bytes:
    """Return the header of a final, binary, unmasked frame (RFC 6455, section 5.2)."""
    if length < 126:
        return struct.pack("!BB", 0x82, length)
    if length < 2**16:
        return struct.pack("!BBH", 0x82, 126, length)
    return struct.pack("!BBQ", 0x82, 127, length)
