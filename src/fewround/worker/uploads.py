"""Sends a connection's large replies, each once its receiver has memory for it."""

import asyncio
from collections.abc import Awaitable, Callable

from fewround.protocol.codec import encode_value
from fewround.protocol.messages import (
    MINIMUM_UPLOAD_BYTES,
    Contribution,
    TaskProgress,
    UploadGrant,
    UploadRequest,
)


class Uploader:
    def __init__(self, send_frame: Callable[[bytes], Awaitable[None]]) -> None:
        self.waiting_tasks: list[TaskProgress] = []  # reported, so that they are not hedged
        self._send_frame = send_frame
        self._lock = asyncio.Lock()
        self._upload_id = 0  # of the latest request
        self._grant: asyncio.Future[None] | None = None  # that a reply waits for

    async def send_reply(
        self, reply: Contribution, byte_count: int, get_content: Callable[[], bytes]
    ) -> None:
        """Send `reply`, whose content has `byte_count` bytes. Other messages may overtake it."""
        if byte_count < MINIMUM_UPLOAD_BYTES:
            await self._send_frame(get_content())
            return
        identity = reply.token.job_id, reply.token.exchange_index, reply.index
        progress = TaskProgress(*identity, reply.seconds, reply.row_count)
        self.waiting_tasks.append(progress)
        try:
            async with self._lock:
                self._upload_id += 1
                self._grant = grant = asyncio.get_running_loop().create_future()
                await self._send_frame(encode_value(UploadRequest(self._upload_id, byte_count)))
                await grant
                await self._send_frame(get_content())
        finally:
            self.waiting_tasks.remove(progress)

    async def record_grant(self, grant: UploadGrant) -> None:
        """Start the upload, or return the grant if its task has been cancelled."""
        if grant.upload_id != self._upload_id or not self._grant:
            return
        if not self._grant.done():
            self._grant.set_result(None)
        elif self._grant.cancelled():
            await self._send_frame(encode_value(UploadRequest(self._upload_id, 0)))
