"""Delivery files, which clients upload in segments and a commit's request names by digest."""

import asyncio
import hashlib
import io
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Hashable,
    Iterable,
    Iterator,
    Sequence,
)
from contextlib import AsyncExitStack, asynccontextmanager
from functools import lru_cache
from itertools import groupby
from typing import Any, TypeVar

import zstandard
from msgspec.structs import replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.foreground import run_in_foreground
from fewround.limits import (
    MAXIMUM_DELIVERY_BYTES,
    MAXIMUM_DELIVERY_CHANGE_COUNT,
    MAXIMUM_UPLOAD_BYTES,
)
from fewround.lru import LruCache
from fewround.node import shield_operation
from fewround.protocol.api import CommitRequest
from fewround.protocol.deliveries import Delivery, UploadedFile
from fewround.protocol.delivery_files import decode_delivery

# Of compressed segments. A whole list of 1.5 million files takes about 30 MiB.
_CAPACITY_BYTES = 256 * 2**20
_ENTRY_BYTES = 256  # the key and the bookkeeping of one segment

_Result = TypeVar("_Result")


class Uploads:
    """The segments that this leader has received. A client sends them again to the next one."""

    def __init__(self) -> None:
        self._segments = LruCache[str, bytes](_CAPACITY_BYTES, lambda s: len(s) + _ENTRY_BYTES)
        # Decoded, a delivery takes twice the size of its file, so only one large one is in memory.
        self._large_request_lock = asyncio.Lock()
        self._running: dict[Hashable, asyncio.Task[Any]] = {}

    async def save_segment(self, digest: str, content: bytes) -> None:
        if len(content) > MAXIMUM_UPLOAD_BYTES:
            raise ApiError(
                "invalid_request",
                f"An upload has at most {MAXIMUM_UPLOAD_BYTES:,} bytes, not {len(content):,}. "
                "Split the file into segments.",
            )
        self._segments.put_value(digest, await run_in_foreground(_compress, digest, content))

    async def handle_request(
        self,
        request: CommitRequest,
        handle: Callable[[CommitRequest], Awaitable[_Result]],
        key: Hashable | None,
    ) -> _Result:
        """Return what `handle` returns for the expanded `request`.

        A call with the `key` of a running one is a retransmission, and awaits that call's result.
        """

        async def run_handler() -> _Result:
            async with self.expand_request(request) as whole_request:
                return await handle(whole_request)

        if key is None or not request.delivery_files:
            return await run_handler()
        if key not in self._running:
            self._running[key] = asyncio.create_task(run_handler())
            self._running[key].add_done_callback(lambda _: self._running.pop(key))
        result: _Result = await shield_operation(self._running[key])
        return result

    @asynccontextmanager
    async def expand_request(
        self, request: CommitRequest, maximum_bytes: int = MAXIMUM_DELIVERY_BYTES
    ) -> AsyncIterator[CommitRequest]:
        """Yield `request` with the decoded `delivery_files` among its `deliveries`."""
        if any(delivery.reverts for delivery in request.deliveries):
            raise ApiError("invalid_request", "Only `dataset revert` sets a delivery's `reverts`.")
        if not (files := request.delivery_files):
            yield request
            return
        if (byte_count := self._count_bytes(files)) > maximum_bytes:
            raise ApiError(
                "invalid_request",
                f"The delivery files of this request exceed {maximum_bytes >> 20:,} MiB. "
                f"`fewround dataset commit` takes up to {MAXIMUM_DELIVERY_BYTES >> 20:,} MiB.",
            )
        async with AsyncExitStack() as stack:
            if byte_count > MAXIMUM_UPLOAD_BYTES:
                await stack.enter_async_context(self._large_request_lock)
            contents = [self._get_segments(file.digests) for file in files]
            try:
                decoded = await run_in_foreground(_decode_files, files, contents)
                whole = replace(request, deliveries=request.deliveries + decoded, delivery_files=())
            except ValueError as error:
                raise ApiError("invalid_request", str(error)) from None
            yield whole

    def _count_bytes(self, files: Sequence[UploadedFile]) -> int:
        """Return the bytes of `files`, or those that are decompressed for them if that is more."""
        file_bytes, segments = 0, []
        for file in files:
            segments += (own_segments := self._get_segments(file.digests))
            available = sum(map(zstandard.frame_content_size, own_segments)) - file.start
            if available < (file.size or 0):
                raise ApiError(
                    "invalid_request",
                    f"The `start` and `size` of {file.name} exceed the bytes of its segments.",
                )
            file_bytes += available if file.size is None else file.size
        distinct = (segment for segment, _ in groupby(segments))  # as `_decode_files` caches them
        return max(file_bytes, sum(map(zstandard.frame_content_size, distinct)))

    def _get_segments(self, digests: Iterable[str]) -> list[bytes]:
        segments = []
        for digest in digests:
            if (segment := self._segments.get_value(digest)) is None:
                raise ApiError(
                    "missing_upload",
                    f"This leader lacks the segment {digest:.64}. Upload the delivery files again, "
                    "and repeat the request.",
                )
            segments.append(segment)
        return segments


class _SegmentStream(io.RawIOBase):
    """The bytes of `file`, given the contents of its segments."""

    def __init__(self, file: UploadedFile, contents: Iterator[bytes]) -> None:
        self._contents, self._current = contents, memoryview(b"")
        self._skipped_count = file.start
        self._remaining_count = MAXIMUM_DELIVERY_BYTES if file.size is None else file.size

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any, /) -> int:
        while not self._current and (content := next(self._contents, None)) is not None:
            self._current = memoryview(content)[self._skipped_count :]
            self._skipped_count = max(self._skipped_count - len(content), 0)
        byte_count = min(len(buffer), len(self._current), self._remaining_count)
        buffer[:byte_count], self._current = self._current[:byte_count], self._current[byte_count:]
        self._remaining_count -= byte_count
        return byte_count


def _compress(digest: str, content: bytes) -> bytes:
    if (actual := hashlib.sha256(content).hexdigest()) != digest:
        raise ApiError("invalid_request", f"The SHA-256 of the upload is {actual}, not {digest}.")
    # The compressor's result keeps the capacity for incompressible input, so it is copied.
    return bytes(memoryview(zstandard.compress(content, 1)))


def _decode_files(
    files: Sequence[UploadedFile], contents: Sequence[list[bytes]]
) -> tuple[Delivery, ...]:
    deliveries, remaining_count = [], MAXIMUM_DELIVERY_CHANGE_COUNT
    decompress = lru_cache(maxsize=1)(zstandard.decompress)
    for file, segments in zip(files, contents, strict=True):
        stream = io.BufferedReader(_SegmentStream(file, map(decompress, segments)))
        delivery = decode_delivery(stream, file.name, remaining_count)
        remaining_count -= len(delivery.additions) + len(delivery.removals)
        deliveries.append(delivery)
    return tuple(deliveries)
