"""The records between a coordinator and one of its relays, sent in batches on a socket pair."""

import asyncio
import math
from collections.abc import Callable
from typing import Any, cast

import msgspec
from msgspec import Raw, Struct

from fewround.coordinator.worker_socket import Credentials, Rejection
from fewround.protocol.codec import encode_value

_LENGTH_BYTES = 8
_MAXIMUM_BATCH_BYTES = 2**18
_MAXIMUM_BATCH_RECORDS = 64  # so that a relay sends while its coordinator still encodes


class _Record(Struct, array_like=True, tag=True, gc=False):
    pass


class Delivery(_Record):
    """One encoded message, from or to a worker."""

    connection_id: int
    content: memoryview


class ConnectionClosed(_Record):
    connection_id: int


class Ready(_Record):
    """The relay accepts sockets. It repeats this while it runs."""


class Handshake(_Record):
    """Asks the coordinator for an `Admission`."""

    connection_id: int
    credentials: Credentials


class ConnectionOpened(_Record):
    """The WebSocket of an admitted worker is open."""

    connection_id: int
    credentials: Credentials


class Admission(_Record):
    connection_id: int
    rejection: Rejection | None


class SharedRequest(_Record):
    """The `request` of each later `TaskDelivery`."""

    request: Raw


class TaskDelivery(_Record):
    """An encoded `Task` without its request."""

    connection_id: int
    content: memoryview


RelayRecord = Delivery | ConnectionClosed | Ready | Handshake | ConnectionOpened
CoordinatorRecord = Delivery | ConnectionClosed | Admission | SharedRequest | TaskDelivery


class Channel(asyncio.BufferedProtocol):
    """Keeps the order of records. A batch is read into its own buffer, without another copy."""

    def __init__(
        self,
        record_type: Any,
        handle_record: Callable[[Any], None],
        delay_seconds: float,
        buffer_bytes: int,
    ) -> None:
        """By default, a record waits at most `delay_seconds` for others.

        `writable` is clear while more than `buffer_bytes` are unsent. Below that size, uvloop also
        postpones a write until the running callbacks end.
        """
        self._buffer_bytes = buffer_bytes
        self.closed, self.writable = asyncio.Event(), asyncio.Event()
        self._decode_batch = msgspec.msgpack.Decoder(list[record_type]).decode
        self._handle_record = handle_record
        self._delay_seconds = delay_seconds
        self._batch: list[_Record] = []
        self._batch_bytes = 0
        self._timer: asyncio.Handle | None = None
        self._timer_seconds = math.inf
        self._unfilled = self._buffer = memoryview(bytearray(_LENGTH_BYTES))
        self._is_reading_length = True

    def send_record(
        self, record: _Record, byte_count: int = 0, delay_seconds: float | None = None
    ) -> None:
        delay_seconds = delay_seconds or self._delay_seconds
        if delay_seconds < self._timer_seconds:
            self._cancel_timer()
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._send_batch)
            self._timer_seconds = delay_seconds
        self._batch.append(record)
        self._batch_bytes += byte_count
        if self._batch_bytes > _MAXIMUM_BATCH_BYTES or len(self._batch) >= _MAXIMUM_BATCH_RECORDS:
            self._send_batch()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(self._buffer_bytes)
        self.writable.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        self.writable.set()  # records are now discarded

    def close(self) -> None:
        self._transport.abort()

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unfilled

    def buffer_updated(self, nbytes: int) -> None:
        self._unfilled = self._unfilled[nbytes:]
        if self._unfilled:
            return
        content, is_length = self._buffer, self._is_reading_length
        size = int.from_bytes(content) if is_length else _LENGTH_BYTES
        self._unfilled = self._buffer = memoryview(bytearray(size))
        self._is_reading_length = not is_length
        for record in () if is_length else self._decode_batch(content):
            self._handle_record(record)

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, self._timer_seconds = None, math.inf

    def _send_batch(self) -> None:
        self._cancel_timer()
        batch, self._batch, self._batch_bytes = self._batch, [], 0
        if batch and not self._transport.is_closing():
            content = encode_value(batch)
            self._transport.writelines((len(content).to_bytes(_LENGTH_BYTES), content))
