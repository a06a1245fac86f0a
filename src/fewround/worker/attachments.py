"""Downloads the attachments that a worker's requests refer to, unless it still has them."""

import asyncio
from collections.abc import Awaitable, Callable

import structlog
from msgspec import Raw

from fewround.limits import MAXIMUM_ATTACHMENT_BYTES
from fewround.lru import LruCache
from fewround.protocol.attachments import Attachment, find_attachment, list_digests
from fewround.protocol.messages import AttachmentChunk, AttachmentRequest

AttachmentCache = LruCache[str, Attachment]  # by digest

logger = structlog.get_logger()


def create_attachment_cache() -> AttachmentCache:
    return LruCache(4 * MAXIMUM_ATTACHMENT_BYTES, lambda attachment: len(attachment.content))


class AttachmentDownloader:
    """A connection has one request at a time, so a chunk delays its other messages only briefly."""

    def __init__(
        self, cache: AttachmentCache, send_message: Callable[[AttachmentRequest], Awaitable[None]]
    ) -> None:
        self._cache = cache
        self._send_message = send_message
        self._lock = asyncio.Lock()
        self._replies: dict[AttachmentRequest, asyncio.Future[AttachmentChunk]] = {}

    async def load_attachments(self, *requests: Raw) -> list[Attachment]:
        """Return those of `requests`. Tasks find them for as long as the result is referenced."""
        attachments = []
        for digest in (digest for request in requests for digest in list_digests(request)):
            if attachment := find_attachment(digest) or await self._download_attachment(digest):
                self._cache.put_value(digest, attachment)
                attachments.append(attachment)
        return attachments

    def record_chunk(self, chunk: AttachmentChunk) -> None:
        if (reply := self._replies.get(chunk.request)) and not reply.done():
            reply.set_result(chunk)

    async def _download_attachment(self, digest: str) -> Attachment | None:
        """Return None if the coordinator lacks it, as after the end of its job."""
        async with self._lock:
            if attachment := find_attachment(digest):
                return attachment
            content = bytearray()
            while chunk := await self._request_chunk(AttachmentRequest(digest, len(content))):
                content += chunk.content
                if chunk.is_last:
                    logger.info("attachment_downloaded", digest=digest, byte_count=len(content))
                    return Attachment(digest, bytes(content))
            return None

    async def _request_chunk(self, request: AttachmentRequest) -> AttachmentChunk | None:
        self._replies[request] = reply = asyncio.get_running_loop().create_future()
        try:
            await self._send_message(request)
            return chunk if (chunk := await reply).content else None
        finally:
            del self._replies[request]
