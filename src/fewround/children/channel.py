"""Records between a process and one of its children, sent in batches on a socket pair."""

import asyncio
import math
import socket
from collections.abc import Callable
from typing import Any, cast

_LENGTH_BYTES = 8
_MAXIMUM_BATCH_BYTES = 2**18
_MAXIMUM_BATCH_RECORDS = 64  # so that the receiver starts while the sender still encodes


class Channel(asyncio.BufferedProtocol):
    """Keeps the order of records. A batch is read into its own buffer, without another copy."""

    def __init__(
        self,
        connection: socket.socket,
        encode_batch: Callable[[list[Any]], bytes],
        decode_batch: Callable[[memoryview], list[Any]],
        handle_record: Callable[[Any], None],
        buffer_bytes: int,
    ) -> None:
        """`writable` is clear while more than `buffer_bytes` are unsent.

        Below that size, uvloop also postpones a write until the running callbacks end.
        """
        self.closed, self.writable = asyncio.Event(), asyncio.Event()
        self.started = asyncio.Event()  # set once the other process has opened its end
        self.silent_seconds = 0.0  # `supervise_child` increases it, and arriving bytes reset it
        self._encode_batch, self._decode_batch = encode_batch, decode_batch
        self._handle_record = handle_record
        self._buffer_bytes = buffer_bytes
        self.last_record: Any = None  # while it is unsent, so that its sender may extend it
        self._batch: list[Any] = []
        self._batch_bytes = 0
        self._timer: asyncio.Handle | None = None
        self._timer_seconds = math.inf
        self._unfilled = self._buffer = memoryview(bytearray(_LENGTH_BYTES))
        self._is_reading_length = True
        self._transport: asyncio.Transport | None = None
        self._loop = asyncio.get_running_loop()
        self._opening = asyncio.create_task(self._open_transport(connection))

    def send_record(self, record: Any, byte_count: int = 0, delay_seconds: float = 0.0) -> None:
        """Add `record` to the batch, which is sent after at most `delay_seconds`."""
        if delay_seconds < self._timer_seconds:
            self._cancel_timer()
            self._timer = self._loop.call_later(delay_seconds, self.send_batch)
            self._timer_seconds = delay_seconds
        self._batch.append(record)
        self.last_record = record
        self._batch_bytes += byte_count
        if self._batch_bytes > _MAXIMUM_BATCH_BYTES or len(self._batch) >= _MAXIMUM_BATCH_RECORDS:
            self.send_batch()

    def send_batch(self, *records: Any) -> None:
        """Send the pending records and `records` now. An empty batch is a heartbeat."""
        self._cancel_timer()
        self._batch += records
        self.last_record = None
        if self._transport:
            batch, self._batch, self._batch_bytes = self._batch, [], 0
            if not self._transport.is_closing():
                content = self._encode_batch(batch)
                self._transport.writelines((len(content).to_bytes(_LENGTH_BYTES), content))

    async def send_heartbeats(
        self, interval_seconds: float, add_records: Callable[[], None] = lambda: None
    ) -> None:
        """Call `add_records` and send a batch at each interval, until the channel closes."""
        while not self.closed.is_set():
            add_records()
            self.send_batch()
            await asyncio.sleep(interval_seconds)
            await self.writable.wait()

    def close(self) -> None:
        self.closed.set()
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(self._buffer_bytes)
        self.writable.set()
        if self.closed.is_set():
            self.close()
        self.send_batch()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        self.writable.set()  # records are now discarded

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unfilled

    def buffer_updated(self, nbytes: int) -> None:
        self.silent_seconds = 0.0
        self.started.set()
        self._unfilled = self._unfilled[nbytes:]
        if self._unfilled:
            return
        content, is_length = self._buffer, self._is_reading_length
        size = int.from_bytes(content) if is_length else _LENGTH_BYTES
        self._unfilled = self._buffer = memoryview(bytearray(size))
        self._is_reading_length = not is_length
        for record in () if is_length else self._decode_batch(content):
            self._handle_record(record)

    async def _open_transport(self, connection: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(lambda: self, connection)
        except OSError as error:
            self.connection_lost(error)

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, self._timer_seconds = None, math.inf
