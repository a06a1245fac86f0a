"""Large responses. They are sent in chunks, and a result's is charged until it has been sent."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable

from aiohttp import web

from fewround.coordinator import result_memory
from fewround.coordinator.memory_account import MemoryKind, Reservation, get_memory_account
from fewround.store.repository import Repository

_CHUNK_BYTES = 2**18  # a slow client's connection buffers one
_UNINTERRUPTED_BYTES = 2**22  # they are encrypted without a pause for other tasks
_FULL_BYTES_PER_BLOCK = 200  # of a result's full form
_MAXIMUM_TIMEOUT_COUNT = 20  # a response whose client left before its first chunk never ends

LoadContent = Callable[[], Awaitable[bytes]]


class _Download:
    """One copy of a document. Stalled clients lose it once another request needs its memory."""

    def __init__(self, key: Hashable) -> None:
        self.client_count = 0
        self._key = key
        self._content: bytes | None = None
        self._lock = asyncio.Lock()
        self._reservation = Reservation(get_memory_account(), MemoryKind.TRANSFER)
        self._timer: asyncio.TimerHandle | None = None

    async def load_content(self, byte_count: int, load: LoadContent) -> None:
        async with self._lock:
            if self._content is None:
                await self._reservation.reserve_bytes(2 * byte_count)
                self._content = await load()
                self._reservation.reduce_bytes(len(self._content))

    def get_content(self) -> bytes:
        """Each call counts as progress of a client."""
        if self._content is None:
            raise ConnectionResetError("the client has stalled")  # aiohttp closes its connection
        self._schedule_check(1)
        return self._content

    def remove_client(self) -> None:
        self.client_count -= 1
        if not self.client_count:
            self._drop_content()

    def _schedule_check(self, timeout_count: int) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(
            result_memory.TRANSFER_TIMEOUT_SECONDS, self._check_stall, timeout_count
        )

    def _check_stall(self, timeout_count: int) -> None:
        if self._reservation.is_awaited or timeout_count == _MAXIMUM_TIMEOUT_COUNT:
            self._drop_content()
        else:
            self._schedule_check(timeout_count + 1)

    def _drop_content(self) -> None:
        if self._timer:
            self._timer.cancel()
        if _downloads.get(self._key) is self:
            del _downloads[self._key]
        self._content = None
        self._reservation.reduce_bytes(0)


_downloads: dict[Hashable, _Download] = {}


async def create_result_response(
    repository: Repository, job_id: str, load: LoadContent, is_full: bool = False
) -> web.Response:
    """Send what `load` returns, once the leader has the memory for the result of `job_id`.

    The clients of a job's full form share one copy.
    """
    byte_count = await repository.measure_result(job_id)
    if is_full and (job := repository.jobs.get(job_id)) and job.status == "complete":
        record = repository.datasets[job.dataset].snapshots.get(job.snapshot)
        byte_count += _FULL_BYTES_PER_BLOCK * record.summary.block_count if record else 0
    key = job_id if is_full else object()
    download = _downloads[key] = _downloads.get(key) or _Download(key)
    download.client_count += 1
    try:
        await download.load_content(byte_count, load)
    except BaseException:
        download.remove_client()
        raise
    return create_chunked_response(download.get_content, on_sent=download.remove_client)


def create_chunked_response(
    get_content: Callable[[], bytes], status: int = 200, on_sent: Callable[[], None] = lambda: None
) -> web.Response:
    """Return a response with JSON. It calls `get_content` for each chunk, and keeps no copy."""
    if (byte_count := len(content := get_content())) <= _CHUNK_BYTES:
        on_sent()
        return web.Response(body=content, status=status, content_type="application/json")

    async def iterate_chunks() -> AsyncIterator[bytes]:
        try:
            for start in range(0, byte_count, _CHUNK_BYTES):
                if start and start % _UNINTERRUPTED_BYTES == 0:
                    await asyncio.sleep(0)
                yield get_content()[start : start + _CHUNK_BYTES]
        finally:
            on_sent()

    headers = {"Content-Length": str(byte_count), "Content-Type": "application/json"}
    return web.Response(body=iterate_chunks(), status=status, headers=headers)
