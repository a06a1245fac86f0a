"""The server's end of a worker's WebSocket, in a coordinator or in one of its relays."""

import asyncio
import logging
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import structlog
from aiohttp import WSMsgType, web
from aiohttp.http_exceptions import HttpProcessingError
from aiohttp.log import server_logger
from msgspec import DecodeError, Struct
from msgspec.structs import astuple

from fewround.coordinator.connections.upload_budget import Upload, get_upload_budget
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.node import defer_cancellation
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.messages import PING_SECONDS, Task, UploadGrant, UploadRequest

# A worker that reconnects may get a task and a scan for every job at once.
_MAXIMUM_BUFFERED_BYTES = 8 * MAXIMUM_MESSAGE_BYTES
_SHUTDOWN_SECONDS = 0.5
# A larger request is written in fragments of this size, as fast as its connection takes them.
_FRAGMENT_BYTES = 2**17
_FINAL, _BINARY = 0x80, 0x02  # in the first byte of a frame
_UPLOAD_REQUEST_PREFIX = encode_value(UploadRequest(0, 0))[:-2]

logger = structlog.get_logger()

_decode_upload_request = create_decoder(UploadRequest).decode


class Credentials(Struct, frozen=True):
    """What a worker's handshake presents. A missing value is empty."""

    authorization: bytes
    protocol: str
    name: str
    instance_id: str  # differs between processes that use one name
    address: str = ""  # of the peer


class Rejection(Struct, frozen=True):
    """An HTTP response."""

    status_code: int
    body: bytes


class TransportObserver(asyncio.Protocol):
    """Passes a transport's events on to its earlier protocol, and each read's size to `on_read`."""

    def __init__(
        self,
        transport: asyncio.Transport,
        on_read: Callable[[int], None],
        on_drain: Callable[[], None] = lambda: None,
    ) -> None:
        self.is_paused = False
        self._protocol, self._on_read, self._on_drain = transport.get_protocol(), on_read, on_drain
        transport.set_protocol(self)

    def data_received(self, data: bytes) -> None:
        self._on_read(len(data))
        self._protocol.data_received(data)  # type: ignore[attr-defined]

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self.is_paused = True
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self.is_paused = False
        self._protocol.resume_writing()
        asyncio.get_running_loop().call_soon(self._on_drain)  # a TLS transport is not reentrant


class WorkerSocket:
    """Sending never blocks, so a paused worker cannot delay the others."""

    def __init__(self, request: web.Request) -> None:
        protocol, name, instance_id = (
            request.query.get(key, "") for key in ("protocol", "name", "instance")
        )
        self.credentials = Credentials(
            read_authorization(request), protocol, name, instance_id, request.remote or ""
        )
        self.response = web.WebSocketResponse(
            heartbeat=PING_SECONDS, max_msg_size=MAXIMUM_MESSAGE_BYTES, compress=False
        )
        self._request = request
        self._transport = request.transport
        self._budget = get_upload_budget(asyncio.get_running_loop())
        self._upload: Upload | None = None
        self._observer: TransportObserver | None = None
        self._frames: deque[tuple[int, bytes | memoryview]] = deque()  # first bytes and payloads
        self._queued_bytes = 0

    async def answer_handshake(self, rejection: Rejection | None) -> web.Response | None:
        """Open the WebSocket, or return the response that the request gets instead."""
        if rejection is None and self.response.can_prepare(self._request):
            with suppress(ConnectionError):  # the worker has closed its connection
                await self.response.prepare(self._request)
                return None
        reply = rejection or Rejection(200, b"{}")  # a rejected worker asks again for the reason
        return web.Response(
            body=reply.body, status=reply.status_code, content_type="application/json"
        )

    def observe_reads(self, on_read: Callable[[], None]) -> None:
        """Call `on_read` also when the worker reads part of a request, which delays probes."""

        def record_drain() -> None:
            if self._frames:
                on_read()
                self._write_frames()

        def record_read(byte_count: int) -> None:
            if self._upload:
                self._upload.received_bytes += byte_count
            on_read()

        if self._transport and not self._transport.is_closing():
            self._observer = TransportObserver(self._transport, record_read, record_drain)
            self._transport.set_write_buffer_limits(_FRAGMENT_BYTES)

    def send_frame(self, content: bytes | memoryview) -> None:
        """The frame is written here, since aiohttp's coroutine would need a task and a queue."""
        self._frames.append((_FINAL | _BINARY, content))
        self._queued_bytes += len(content)
        self._write_frames()

    def send_task(self, task: Task) -> int:
        """Return its size. The connections of an exchange share one copy of a large request."""
        if len(task.request) <= _FRAGMENT_BYTES:
            self.send_frame(content := encode_value(task))
            return len(content)
        values, request = (task.__struct_config__.tag, *astuple(task)), memoryview(task.request)
        index = 1 + task.__struct_fields__.index("request")
        head = struct.pack("!BH", 0xDC, len(values))  # of a MessagePack array
        head += b"".join(map(encode_value, values[:index]))
        tail = b"".join(map(encode_value, values[index + 1 :]))
        starts = range(0, len(request), _FRAGMENT_BYTES)
        fragments = ((0, request[start : start + _FRAGMENT_BYTES]) for start in starts)
        self._frames += (_BINARY, head), *fragments, (_FINAL, tail)
        self._queued_bytes += (byte_count := len(head) + len(request) + len(tail))
        self._write_frames()
        return byte_count

    def _write_frames(self) -> None:
        transport = self._transport
        if not transport or transport.is_closing():
            self._frames.clear()
            return
        while self._frames and not (self._observer and self._observer.is_paused):
            first_byte, payload = self._frames.popleft()
            self._queued_bytes -= len(payload)
            transport.write(_create_frame_header(first_byte, len(payload)) + payload)
            if transport.is_closing():
                return
        if self._queued_bytes + transport.get_write_buffer_size() > _MAXIMUM_BUFFERED_BYTES:
            self.close()

    async def receive_frame(self) -> bytes | None:
        """Return None when the connection closes or a frame is not binary.

        An upload counts against the budget until the call after the one that returns it.
        """
        if self._upload and self._upload.is_complete:
            self._finish_upload()
        while (content := await self._read_frame()) and content.startswith(_UPLOAD_REQUEST_PREFIX):
            try:
                request = _decode_upload_request(content)
            except DecodeError:
                break  # the coordinator reports it
            self._finish_upload()
            if request.byte_count:
                grant = encode_value(UploadGrant(request.upload_id))
                self._upload = Upload(request.byte_count, partial(self.send_frame, grant))
                self._budget.add_upload(self._upload)
        if self._upload and content and len(content) == self._upload.byte_count:
            self._upload.is_complete = True
        return content

    def close(self) -> None:
        if self._transport:
            self._transport.abort()
        self._finish_upload()

    def _finish_upload(self) -> None:
        if upload := self._upload:
            self._upload = None
            self._budget.finish_upload(upload)

    async def _read_frame(self) -> bytes | None:
        try:
            frame = await self.response.receive()
        except ConnectionError:  # from the reply to a ping
            return None
        if frame.type is WSMsgType.BINARY:
            content: bytes = frame.data
            return content
        if frame.type in (WSMsgType.ERROR, WSMsgType.TEXT):
            cause = self.response.exception() or frame.data
            logger.warning(
                "connection_lost" if isinstance(cause, OSError) else "invalid_message",
                worker=self.credentials.name,
                error=f"{frame.type.name}: {cause!s:.200}",
            )
        return None


def read_authorization(request: web.Request) -> bytes:
    return request.headers.get("Authorization", "").encode(errors="replace")


async def start_runner(
    application: web.Application, *, cancels_handlers: bool = False
) -> web.AppRunner:
    """With `cancels_handlers`, a closed connection cancels the handler of its request."""
    server_logger.addFilter(_is_loggable)
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=cancels_handlers,
        shutdown_timeout=_SHUTDOWN_SECONDS,
        auto_decompress=False,  # aiohttp would inflate even the body of an unauthorized request
    )
    await runner.setup()
    return runner


async def serve_socket(
    runner: web.AppRunner, context: ssl.SSLContext | None, accepted: socket.socket
) -> None:
    """Give an accepted socket to `runner`, and return after the TLS handshake."""
    server: Callable[[], asyncio.Protocol] | None = runner.server
    assert server is not None
    opening = asyncio.get_running_loop().connect_accepted_socket(server, accepted, ssl=context)
    with suppress(OSError):  # the transport has closed the socket
        # A cancellation would close a plain transport unknown to aiohttp, which then writes to it.
        await (opening if context else defer_cancellation(opening))


def _is_loggable(record: logging.LogRecord) -> bool:
    """The error of a malformed request quotes its header, which may have a token."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


def _create_frame_header(first_byte: int, length: int) -> bytes:
    """Return the header of an unmasked frame (RFC 6455, section 5.2)."""
    if length < 126:
        return struct.pack("!BB", first_byte, length)
    if length < 2**16:
        return struct.pack("!BBH", first_byte, 126, length)
    return struct.pack("!BBQ", first_byte, 127, length)
