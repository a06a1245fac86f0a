"""What every HTTP request passes through: cancellation, authorization, errors and fencing."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import msgspec
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from fewround.coordinator.access.tokens import (
    READ_METHODS,
    Submitter,
    authenticate_client,
    get_required_role,
)
from fewround.coordinator.connections.worker_socket import read_authorization
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.coordinator.leadership.service import Coordinator
from fewround.store.interface import (
    ConflictError,
    StoreCorruptionError,
    StoreError,
    StoreFormatError,
    StoreFullError,
)

COORDINATOR = web.AppKey("coordinator", Coordinator)
_SUBMITTER = web.RequestKey("submitter", Submitter)

_RESPONSE_CHUNK_BYTES = 2**22  # one write is encrypted without a pause for other tasks
# Waiting clients repeat these requests, whose handlers change nothing.
_CANCELLABLE_ROUTES = frozenset({"/readyz", "/v1/jobs/{job_id}", "/v1/jobs/{job_id}/result"})
_STORE_ERROR_CODES: dict[type[Exception], str] = {
    ConflictError: "conflict",
    StoreFullError: "store_full",
    StoreFormatError: "internal_error",
    StoreCorruptionError: "internal_error",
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


def get_submitter(request: web.Request) -> Submitter:
    return request[_SUBMITTER]


@web.middleware
async def shield_handler(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Run `handler` to its end after the client has left, unless its route is cancellable.

    A handler that stops between a write and its effects would leave a job saved but not started.
    """
    resource = request.match_info.route.resource
    if request.method in READ_METHODS and resource and resource.canonical in _CANCELLABLE_ROUTES:
        return await handler(request)
    return await asyncio.shield(handler(request))


@web.middleware
async def authorize_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Check the client's token and role before `handler` reads the body, on every route."""
    resource = request.match_info.route.resource  # None if `handler` answers 404 or 405
    pattern = resource.canonical if resource else "(unknown)"
    role = get_required_role(request.method, pattern)
    if role and (resource or request.method not in READ_METHODS):
        coordinator = request.app[COORDINATOR]
        try:
            submitter = authenticate_client(read_authorization(request), coordinator.configuration)
        except ApiError:
            route = f"{request.method} {pattern}"  # the path could contain a token
            coordinator.rejections.log_rejection(
                "client_token_rejected", None, address=request.remote, route=route
            )
            raise
        request[_SUBMITTER] = submitter
        if resource:
            submitter.check_role(role, f"{request.method} {request.path}")
    return await handler(request)


def require_leader(
    handler: LeaderHandler, access: Access = Access.CURRENT, query: tuple[str, ...] = ()
) -> Handler:
    """Send a response only if the leadership is still current after `handler` has run.

    Reject any query parameter that is not in `query`.
    """

    async def handle_request(request: web.Request) -> web.StreamResponse:
        coordinator = request.app[COORDINATOR]
        if unknown := sorted(request.query.keys() - set(query)):
            hint = f"use {' or '.join(map(repr, query))}" if query else "this route has none"
            raise ApiError("invalid_request", f"Unknown parameter {unknown[0]!r}; {hint}.")
        try:  # a slow upload must not outlast the leadership that is chosen next
            await request.read()
        except ConnectionError:
            raise ApiError("invalid_request", "The connection closed within the body.") from None
        leader = coordinator.get_leader(access)
        try:
            response = await handler(request, leader)
        except Exception:  # an error such as "not found" is a statement about the state too
            await _confirm_leadership(leader)
            raise
        await _confirm_leadership(leader)
        return response

    return handle_request


async def _confirm_leadership(leader: Leader) -> None:
    await leader.repository.confirm_leadership()
    leader.check_serving(Access.NONE)


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Give every error the same JSON form, and log each client error of a request to write."""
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
    if _SUBMITTER in request and request.method not in READ_METHODS and failure.status_code < 500:
        request.app[COORDINATOR].rejections.log_rejection(
            "request_refused",
            get_submitter(request).name,
            address=request.remote,
            request=f"{request.method} {request.path}",
            code=failure.code,
        )
    return create_json_response(encode_error(failure), failure.status_code)
