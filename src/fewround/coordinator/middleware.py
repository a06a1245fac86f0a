"""What every HTTP request passes through: authentication, error mapping and fencing."""

import asyncio
import hmac
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any

import msgspec
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from fewround.coordinator.errors import ApiError
from fewround.coordinator.leader import Access, Leader
from fewround.coordinator.service import Coordinator
from fewround.coordinator.worker_socket import read_authorization
from fewround.store.interface import ConflictError, StoreError, StoreFormatError, StoreFullError

COORDINATOR = web.AppKey("coordinator", Coordinator)

_RESPONSE_CHUNK_BYTES = 2**22  # one write is encrypted without a pause for other tasks
_STORE_ERROR_CODES: dict[type[Exception], str] = {
    ConflictError: "conflict",
    StoreFullError: "store_full",
    StoreFormatError: "internal_error",
}

logger = structlog.get_logger()

LeaderHandler = Callable[[web.Request, Leader], Awaitable[web.StreamResponse]]


def create_json_response(body: Any, status: int = 200) -> web.Response:
    """`body` is a value to encode, or bytes that are JSON already."""
    content = body if isinstance(body, bytes) else msgspec.json.encode(body)
    if len(content) <= _RESPONSE_CHUNK_BYTES:
        return web.Response(body=content, status=status, content_type="application/json")

    async def iterate_chunks() -> AsyncIterator[bytes]:
        for start in range(0, len(content), _RESPONSE_CHUNK_BYTES):
            yield content[start : start + _RESPONSE_CHUNK_BYTES]
            await asyncio.sleep(0)

    headers = {"Content-Length": str(len(content)), "Content-Type": "application/json"}
    return web.Response(body=iterate_chunks(), status=status, headers=headers)


def encode_error(error: ApiError) -> bytes:
    return msgspec.json.encode({"error": {"code": error.code, "message": str(error)}})


def check_token(presented: bytes, tokens: Sequence[str], role: str) -> None:
    if not any(hmac.compare_digest(presented, f"Bearer {token}".encode()) for token in tokens):
        raise ApiError("unauthorized", f"The request does not have a valid {role} token.")


def require_leader(handler: LeaderHandler, access: Access = Access.CURRENT) -> Handler:
    """Send a response only if the leadership is still current after `handler` has run."""

    async def handle_request(request: web.Request) -> web.StreamResponse:
        coordinator = request.app[COORDINATOR]
        check_token(read_authorization(request), coordinator.configuration.client_tokens, "client")
        await request.read()  # a slow upload must not outlast the leadership that is chosen next
        leader = coordinator.get_leader(access)
        try:
            return await handler(request, leader)
        finally:  # an error such as "not found" is a statement about the state too
            await leader.repository.confirm_leadership()
            leader.check_serving(Access.NONE)

    return handle_request


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Give every error the same JSON form."""
    try:
        return await handler(request)
    except ApiError as error:
        failure = error
    except StoreError as error:
        failure = ApiError(_STORE_ERROR_CODES.get(type(error), "store_unavailable"), str(error))
    except web.HTTPClientError as error:
        code = "not_found" if error.status == web.HTTPNotFound.status_code else "invalid_request"
        failure = ApiError(code, f"{request.method} {request.path}: {error.text}")
        failure.status_code = error.status
    except Exception as error:
        logger.exception("request_failed", path=request.path)
        failure = ApiError("internal_error", f"Internal error: {error!r}")
    return create_json_response(encode_error(failure), failure.status_code)
