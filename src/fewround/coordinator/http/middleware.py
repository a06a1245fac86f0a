"""What every HTTP request passes through: cancellation, authorization, errors and fencing."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any

import msgspec
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from fewround.addresses import REQUEST_ID_HEADER
from fewround.coordinator.access.tokens import Submitter, authenticate_client
from fewround.coordinator.connections.worker_socket import read_authorization
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.dataset_limits import DatasetLimit, create_limit_error
from fewround.coordinator.http.downloads import create_chunked_response
from fewround.coordinator.http.route_table import JOB_PARAMETERS, READ_METHODS, Route
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.coordinator.leadership.service import Coordinator
from fewround.coordinator.result_memory import DECODING_FACTOR, reserve_transfer
from fewround.node import shield_operation
from fewround.protocol.responses import ErrorDetails, ErrorResponse
from fewround.store.audit_lines import AuditLine, is_decision
from fewround.store.client_requests import ClientRequest, attribute_writes, compute_receipt_id
from fewround.store.interface import (
    ConflictError,
    StoreCorruptionError,
    StoreError,
    StoreFormatError,
    StoreFullError,
)

COORDINATOR = web.AppKey("coordinator", Coordinator)
ROUTES = web.AppKey("routes", dict[tuple[str, str], Route])  # by method and pattern
_SUBMITTER = web.RequestKey("submitter", Submitter)

_MAXIMUM_UNCHARGED_BODY_BYTES = 2**16
# Waiting clients repeat these requests, whose handlers change nothing.
_CANCELLABLE_ROUTES = frozenset({"/readyz", "/v1/jobs/{job_id}", "/v1/jobs/{job_id}/result"})
# These refusals depend on the state, so a delayed copy of the request could pass.
_STATE_ERROR_CODES = ("invalid_request", "not_found", "conflict", "last_copies")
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
    return create_chunked_response(lambda: content, status)


def encode_error(error: ApiError) -> bytes:
    return msgspec.json.encode(ErrorResponse(ErrorDetails(error.code, str(error))))


def get_submitter(request: web.Request) -> Submitter:
    return request[_SUBMITTER]


def get_route(request: web.Request) -> Route:
    resource = request.match_info.route.resource
    assert resource
    method = "GET" if request.method == "HEAD" else request.method
    return request.app[ROUTES][method, resource.canonical]


def add_routes(application: web.Application, routes: Sequence[Route]) -> None:
    application[ROUTES] = {(route.method, route.pattern): route for route in routes}
    for route in routes:
        handler = route.handler if route.access is None else require_leader(route, route.access)
        handler = partial(_handle_within_memory, handler=handler)
        application.add_routes([web.route(route.method, route.router_path, handler)])


@web.middleware
async def shield_handler(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Run `handler` to its end after the client has left, unless its route is cancellable.

    A handler that stops between a write and its effects would leave a job saved but not started.
    """
    resource = request.match_info.route.resource
    if request.method in READ_METHODS and resource and resource.canonical in _CANCELLABLE_ROUTES:
        return await handler(request)
    return await asyncio.shield(handler(request))


async def _handle_within_memory(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Read a large body only once the leader has the memory to decode it."""
    if (byte_count := request.content_length or 0) <= _MAXIMUM_UNCHARGED_BODY_BYTES:
        return await handler(request)
    byte_count = min(byte_count, get_route(request).max_body_bytes)
    release_bytes = await reserve_transfer(DECODING_FACTOR * byte_count)
    try:
        return await handler(request)
    finally:
        release_bytes()


@web.middleware
async def authorize_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Check the client's token and role before `handler` reads the body, on every route."""
    if request.match_info.route.resource:
        _check_token(request, get_route(request))
    elif request.method not in READ_METHODS:  # `handler` answers 404 or 405, which is logged
        _authenticate_request(request, "(unknown)")
    return await handler(request)


def _check_token(request: web.Request, route: Route) -> None:
    if role := route.required_role:
        submitter = _authenticate_request(request, route.pattern)
        submitter.check_role(role, f"{request.method} {request.path}")
        if submitter.datasets is not None and not route.accepts_limited_tokens:
            raise create_limit_error(submitter, f"send {request.method} {request.path}")


def _authenticate_request(request: web.Request, pattern: str) -> Submitter:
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
    return submitter


def _check_subjects(request: web.Request, route: Route, leader: Leader) -> None:
    """Check the path and the query against the token's datasets. `read_body` checks the body."""
    if not route.required_role or (submitter := get_submitter(request)).datasets is None:
        return
    limit = DatasetLimit(leader.repository, submitter)
    checks = {
        "dataset": limit.check_dataset,
        "model": limit.check_model,
        "job": limit.check_job,
        "run": limit.check_run,
    }
    for parameter, kind in route.subjects.items():
        checks[kind](request.match_info[parameter])
    for parameter in JOB_PARAMETERS:
        for job_id in request.query.getall(parameter, ()):
            limit.check_job(job_id)


def require_leader(route: Route, access: Access) -> Handler:
    """Send a response only if the leadership is still current after the route's handler has run.

    Reject any query parameter that the route lacks.
    """

    async def handle_request(request: web.Request) -> web.StreamResponse:
        request = request.clone(client_max_size=route.max_body_bytes)
        coordinator, query = request.app[COORDINATOR], route.query
        configuration = coordinator.configuration

        def check_reloaded_token() -> None:
            if coordinator.configuration is not configuration:
                _check_token(request, route)

        if unknown := sorted(request.query.keys() - set(query)):
            hint = f"use {' or '.join(map(repr, query))}" if query else "this route has none"
            raise ApiError("invalid_request", f"Unknown parameter {unknown[0]!r}; {hint}.")
        try:  # a slow upload must not outlast the leadership that is chosen next
            await request.read()
        except ConnectionError:
            raise ApiError("invalid_request", "The connection closed within the body.") from None
        check_reloaded_token()  # nor a revocation
        leader = coordinator.get_leader(access)
        try:
            _check_subjects(request, route, leader)
            if route.may_write:
                response = await _handle_write(request, route, leader)
            else:
                response = await route.handler(request, leader)
            confirmation = shield_operation(leader.repository.confirm_leadership())
            if leader.is_serving and (access is Access.CURRENT or route.may_write):
                await _wait_for_quorum(request, route, leader)
            if not route.may_write:  # it may have waited for an hour
                check_reloaded_token()
                _check_subjects(request, route, leader)
        except Exception:  # an error such as "not found" is a statement about the state too
            await _confirm_leadership(leader)
            raise
        await confirmation  # it has overlapped the wait for the quorum
        leader.check_serving(Access.NONE)
        return response

    return handle_request


async def _wait_for_quorum(request: web.Request, route: Route, leader: Leader) -> None:
    """A response that may answer a write or hand out a result needs it, unlike a listing."""
    if (job_id := request.match_info.get("job_id")) and not route.has_receipt:
        await leader.acknowledgements.wait_for_result(job_id)
        is_required = False
    elif route.may_write:
        is_required = route.needs_quorum
    else:
        is_required = bool(request.match_info.keys() & {"run_id", "delivery"})
    await leader.acknowledgements.wait_for_decisions(is_required)


async def _handle_write(request: web.Request, route: Route, leader: Leader) -> web.StreamResponse:
    """Run the handler, so that its effect is authorized when it is saved, and is saved once."""
    submitter, repository = get_submitter(request), leader.repository

    def check_submitter() -> None:
        if _authenticate_request(request, route.pattern) != submitter:
            message = "The token's role or limits have changed since this request began. Repeat it."
            raise ApiError("forbidden", message)

    def check_write(line: AuditLine | None) -> None:
        check_submitter()
        if line:
            _check_subjects(request, route, leader)
        if leader.is_serving and is_decision(line):
            leader.acknowledgements.check_followers()

    receipt_id = None
    if route.has_receipt and (request_id := request.headers.get(REQUEST_ID_HEADER)):
        receipt_id = compute_receipt_id(submitter.name, ascii(request_id), route.method, route.path)
    write, revision = ClientRequest(check_write, receipt_id), repository.decision_revision
    try:
        with attribute_writes(write):
            response = await route.handler(request, leader)
            if write.is_pending:  # the response may describe data, although nothing was written
                check_submitter()
    except (ApiError, ConflictError) as error:
        is_answer = not isinstance(error, ApiError) or error.code in _STATE_ERROR_CODES
        if receipt_id and is_answer:
            await repository.save_receipt(receipt_id)
        raise
    if receipt_id:
        await repository.save_receipt(receipt_id)
    if (route.has_receipt or repository.decision_revision != revision) and leader.is_serving:
        await leader.acknowledgements.update_quorum()
    return response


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
