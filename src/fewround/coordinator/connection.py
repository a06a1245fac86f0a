"""The coordinator's end of one worker's WebSocket."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import suppress

import msgspec
import structlog
from aiohttp import WSMsgType, web

from fewround.limits import MAXIMUM_UNFINISHED_JOB_COUNT
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import CoordinatorMessage, WorkerMessage, decode_worker_message

# A worker that reconnects may get a task and a scan for every job at once.
_MAXIMUM_QUEUED_MESSAGE_COUNT = 4 * MAXIMUM_UNFINISHED_JOB_COUNT

logger = structlog.get_logger()


class WorkerConnection:
    """Sending never blocks, so a paused worker cannot delay the others."""

    def __init__(
        self, name: str, instance_id: str, socket: web.WebSocketResponse, request: web.Request
    ) -> None:
        self.name = name
        self.instance_id = instance_id  # differs between processes that use one name
        self.heard_at = time.monotonic()
        self._socket = socket
        self._transport = request.transport
        self._queue: asyncio.Queue[bytes] = asyncio.Queue()
        self._writer = asyncio.create_task(self._write_messages())

    def send_message(self, message: CoordinatorMessage) -> int:
        """Queue `message` and return its size in bytes."""
        content = encode_value(message)
        self._queue.put_nowait(content)
        if self._queue.qsize() > _MAXIMUM_QUEUED_MESSAGE_COUNT:
            self.close()
        return len(content)

    async def iterate_messages(self) -> AsyncIterator[tuple[WorkerMessage, int]]:
        """Yield each message with its size, until the connection closes or one is malformed."""
        async for frame in self._socket:
            self.heard_at = time.monotonic()
            try:
                if frame.type is not WSMsgType.BINARY:
                    raise ValueError(f"{frame.type.name} frame: {self._socket.exception()}")
                message = decode_worker_message(frame.data)
            except (msgspec.DecodeError, ValueError, RecursionError) as error:
                logger.warning("invalid_message", worker=self.name, error=str(error))
                return
            yield message, len(frame.data)

    def close(self) -> None:
        self._writer.cancel()
        if self._transport:
            self._transport.abort()

    async def _write_messages(self) -> None:
        with suppress(ConnectionError):
            while True:
                await self._socket.send_bytes(await self._queue.get())
