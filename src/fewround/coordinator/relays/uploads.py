"""Limits how many large messages a relay receives at once, and observes their progress."""

import asyncio
from contextlib import AsyncExitStack, suppress

from fewround.coordinator.worker_socket import TransportObserver

_LARGE_MESSAGE_BYTES = 2**17
_MAXIMUM_UPLOAD_COUNT = 16
_SLOT_TIMEOUT_SECONDS = 1.0  # a slow or paused worker then continues without its slot
_PAUSE_TIMEOUT_SECONDS = 8.0  # a longer pause would delay the reply to a ping beyond its timeout


class Uploads:
    def __init__(self) -> None:
        self.slots = asyncio.Semaphore(_MAXIMUM_UPLOAD_COUNT)
        self.active_ids: set[int] = set()  # connections with new bytes of an unfinished message
        self.paused_ids: set[int] = set()


class UploadMeter(TransportObserver):
    def __init__(self, uploads: Uploads, connection_id: int, transport: asyncio.Transport) -> None:
        self._uploads, self._id, self._transport = uploads, connection_id, transport
        self._byte_count = 0
        self._upload: asyncio.Task[None] | None = None
        super().__init__(transport, self._record_read)

    def finish_message(self) -> None:
        self._byte_count = 0
        self._uploads.active_ids.discard(self._id)
        if self._upload:
            self._upload.cancel()
            self._upload = None
            self._resume_reading()

    def _record_read(self, byte_count: int) -> None:
        self._byte_count += byte_count
        self._uploads.active_ids.add(self._id)
        if self._byte_count > _LARGE_MESSAGE_BYTES and not (
            self._upload or self._transport.is_closing()
        ):
            self._transport.pause_reading()
            self._uploads.paused_ids.add(self._id)
            self._upload = asyncio.create_task(self._hold_slot())

    def connection_lost(self, exc: Exception | None) -> None:
        self._uploads.paused_ids.discard(self._id)
        self.finish_message()
        super().connection_lost(exc)

    def _resume_reading(self) -> None:
        if self._id in self._uploads.paused_ids:
            self._uploads.paused_ids.remove(self._id)
            if not self._transport.is_closing():
                self._transport.resume_reading()

    async def _hold_slot(self) -> None:
        async with AsyncExitStack() as stack:
            with suppress(TimeoutError):
                async with asyncio.timeout(_PAUSE_TIMEOUT_SECONDS):
                    await stack.enter_async_context(self._uploads.slots)
            self._resume_reading()
            await asyncio.sleep(_SLOT_TIMEOUT_SECONDS)
