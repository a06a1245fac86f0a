"""Calls to etcd's HTTP JSON gateway, retried over its members.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits fields that are
zero, false or empty.
"""

import asyncio
import re
from collections.abc import Sequence
from contextlib import nullcontext
from copy import copy
from typing import Any

import aiohttp
import msgspec

from fewround.store.interface import (
    ConflictError,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
)
from fewround.tls import create_client_context

TlsFiles = tuple[str | None, str | None, str | None]  # the arguments of `create_client_context`

CALL_TIMEOUT_SECONDS = 15.0  # includes an election, and the retries on a slow disk
_FIRST_ATTEMPT_SECONDS = 0.5
_RETRY_DELAY_SECONDS = 0.05
# Buffers hide the progress of an upload, so a large request gets time in proportion to its size.
_LARGE_REQUEST_BYTES = 2**14
_MINIMUM_UPLOAD_BYTES_PER_SECOND = 10_000
# Otherwise a new leader opens a connection for each job and client, and the handshakes time out.
_MAXIMUM_ATTEMPT_COUNT = 4  # at once, of `read_range`

# gRPC status codes
_NOT_FOUND = 5
_OUT_OF_RANGE = 11


class EtcdRejectionError(StoreUnavailableError):
    """A lease has expired or a revision has been compacted. A retry cannot succeed."""


class EtcdGateway:
    """Sends each call to the member that answered last, and to the next one after a failure."""

    def __init__(self, endpoints: Sequence[str], tls_files: TlsFiles | None) -> None:
        self.endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self.failure_count = 0  # of attempts; the request of a failed one may still be applied
        self.tls_files = tls_files
        self._tls_context = create_client_context(*tls_files) if tls_files else None
        self._index = 0
        self._attempts = asyncio.Semaphore(_MAXIMUM_ATTEMPT_COUNT)
        self._latencies: dict[tuple[str, int], float] = {}  # the last, by path and size class
        self._session: aiohttp.ClientSession | None = None

    def clone(self) -> "EtcdGateway":
        """Return a gateway for another event loop, which starts at the current member."""
        gateway = copy(self)
        gateway._latencies, gateway._session = {}, None
        gateway._attempts = asyncio.Semaphore(_MAXIMUM_ATTEMPT_COUNT)
        return gateway

    async def call_method(
        self, method: str, request: object = None, timeout: float = CALL_TIMEOUT_SECONDS
    ) -> Any:
        """Return the response to an idempotent request, such as the `method` "kv/txn".

        The request waits behind no other, so the caller must bound its concurrent calls.
        """
        body = msgspec.json.encode(request or {})
        return await self._retry_request(f"/v3/{method}", body, timeout)

    async def read_range(self, request: object) -> Any:
        """Call "kv/range" in a queue, so that reads delay no write and no confirmation."""
        body = msgspec.json.encode(request)
        return await self._retry_request("/v3/kv/range", body, CALL_TIMEOUT_SECONDS, self._attempts)

    async def call_member(
        self, endpoint: str, method: str, timeout: float, request: object = None
    ) -> Any:
        body = msgspec.json.encode(request or {})
        return await self._send_request(f"{endpoint}/v3/{method}", body, timeout)

    async def read_metrics(self) -> str:
        metrics: str = await self._retry_request("/metrics", None, CALL_TIMEOUT_SECONDS)
        return metrics

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.close()

    async def _retry_request(
        self, path: str, body: bytes | None, timeout: float, slots: asyncio.Semaphore | None = None
    ) -> Any:
        loop = asyncio.get_running_loop()
        size_class = (len(body or b"") // _LARGE_REQUEST_BYTES).bit_length()
        deadline = loop.time() + timeout
        upload_deadline = deadline + len(body or b"") / _MINIMUM_UPLOAD_BYTES_PER_SECOND
        # On slow disks, a fixed timeout would make every write wait for its own duplicates.
        attempt_seconds = max(
            _FIRST_ATTEMPT_SECONDS, 2 * self._latencies.get((path, size_class), 0)
        )
        while True:
            try:
                async with slots or nullcontext():
                    index, started_at = self._index, loop.time()
                    url = self.endpoints[index] + path
                    response = await self._send_request(url, body, attempt_seconds)
                self._latencies[path, size_class] = loop.time() - started_at
                return response
            except EtcdRejectionError:
                raise
            except StoreUnavailableError as error:
                self.failure_count += 1
                if self._index == index:
                    self._index = (index + 1) % len(self.endpoints)
                has_timed_out = isinstance(error.__cause__, TimeoutError)
                if loop.time() >= (upload_deadline if has_timed_out else deadline):
                    raise
            if has_timed_out:  # all members or links may be slow, rather than this one paused
                attempt_seconds *= 2 if size_class else 1.3
            else:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _send_request(self, url: str, body: bytes | None, timeout: float) -> Any:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._tls_context or True),
                # With this header, a member that is cut off from the others fails at once.
                headers={"Grpc-Metadata-hasleader": "true", "Accept-Encoding": "identity"},
            )
        method = "GET" if body is None else "POST"
        try:
            async with asyncio.timeout(timeout):
                response = await self._session.request(method, url, data=body)
            async with response:
                chunks = []  # `timeout` limits the time without progress
                while chunk := await _read_chunk(response, timeout):
                    chunks.append(chunk)
            content = b"".join(chunks)
        except (aiohttp.ClientError, OSError) as error:
            cause = str(error) or f"no answer in {timeout:.1f} s"
            raise StoreUnavailableError(f"etcd at {url} is unavailable: {cause}") from error
        if response.status != 200:
            raise _convert_error(url, content)
        if body is None:
            return content.decode()
        document = msgspec.json.decode(content.partition(b"\n")[0] or b'{"error": ""}')
        if "error" in document:  # a streaming method reports errors under status 200
            raise _convert_error(url, content)
        return document


async def _read_chunk(response: aiohttp.ClientResponse, timeout: float) -> bytes:
    async with asyncio.timeout(timeout):
        return await response.content.readany()


def _convert_error(url: str, content: bytes) -> StoreError:
    message = f"etcd at {url} answered: {content.decode(errors='replace').strip()[:300]}"
    if b"database space exceeded" in content:
        return StoreFullError(message)
    if re.search(rb"request is too large|too many operations|message larger than max", content):
        return ConflictError(f"{message}. Nothing was written.")
    try:
        code = msgspec.json.decode(content, type=dict).get("code")
    except msgspec.DecodeError:
        code = None
    if code in (_NOT_FOUND, _OUT_OF_RANGE):
        return EtcdRejectionError(message)
    return StoreUnavailableError(message)
