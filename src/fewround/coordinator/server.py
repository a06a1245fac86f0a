"""The coordinator process: its listener, its route table and the workers' endpoint."""

import asyncio
import sys
import tempfile
from functools import cache, partial

import msgspec
from aiohttp import web

from fewround.configuration import CoordinatorConfiguration
from fewround.coordinator import metrics
from fewround.coordinator.access.tokens import authenticate_worker, list_tokens
from fewround.coordinator.connections.connection import DirectConnection
from fewround.coordinator.connections.worker_socket import (
    Credentials,
    Rejection,
    WorkerSocket,
    start_runner,
)
from fewround.coordinator.dashboard.routes import allow_other_origins, create_dashboard_routes
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.cluster_routes import create_cluster_routes
from fewround.coordinator.http.history_routes import create_history_routes
from fewround.coordinator.http.middleware import (
    COORDINATOR,
    add_routes,
    authorize_request,
    convert_errors,
    create_json_response,
    encode_error,
    shield_handler,
)
from fewround.coordinator.http.model_routes import create_model_routes
from fewround.coordinator.http.openapi import create_openapi_document
from fewround.coordinator.http.placement_routes import create_placement_routes
from fewround.coordinator.http.review_routes import create_review_routes
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.http.routes import create_client_routes
from fewround.coordinator.leadership.service import Coordinator
from fewround.coordinator.relays.listener import open_listener
from fewround.limits import MAXIMUM_REQUEST_BYTES
from fewround.model.formula.parser import check_specification
from fewround.node import collect_garbage_while_idle, run_node
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import CONNECT_PATH
from fewround.protocol.responses import EmptyResponse, JsonObject
from fewround.protocol.specification import ModelSpecification
from fewround.store.factory import open_store
from fewround.watched_files import TokenFile, watch_token_file

# While a thread computes, the event loop waits this long after each of its system calls.
_THREAD_SWITCH_SECONDS = 0.0005


def run_coordinator(
    configuration: CoordinatorConfiguration,
    token_file: TokenFile[CoordinatorConfiguration] | None = None,
) -> None:
    """Serve until SIGTERM."""
    check_specification(ModelSpecification(formula="y ~ C(x)"))  # loads the parser
    sys.setswitchinterval(_THREAD_SWITCH_SECONDS)
    tempfile.tempdir = str(configuration.state_directory)  # /tmp may be in memory
    main = _serve_requests(configuration, token_file)
    run_node(configuration.name, main, list_tokens(configuration))


def create_routes() -> list[Route]:
    return [
        *create_client_routes(),
        *create_history_routes(),
        *create_placement_routes(),
        *create_review_routes(),
        *create_model_routes(),
        *create_cluster_routes(),
        *create_dashboard_routes(),
        Route(
            "GET",
            CONNECT_PATH,
            _connect_worker,
            "Open a worker's WebSocket, with a worker token",
            EmptyResponse,
            role=None,
            access=None,
        ),
        Route(
            "GET",
            "/openapi.json",
            _get_openapi_document,
            "Get this document",
            JsonObject,
            role=None,
            access=None,
        ),
    ]


def create_application() -> web.Application:
    application = web.Application(
        middlewares=[shield_handler, allow_other_origins, convert_errors, authorize_request],
        client_max_size=MAXIMUM_REQUEST_BYTES,
    )
    add_routes(application, create_routes())
    return application


async def _serve_requests(
    configuration: CoordinatorConfiguration, token_file: TokenFile[CoordinatorConfiguration] | None
) -> None:
    store, application = open_store(configuration), create_application()
    metrics.record_certificates(configuration)
    coordinator = application[COORDINATOR] = Coordinator(configuration, store)
    runner = await start_runner(application, cancels_handlers=True)
    collection = asyncio.create_task(collect_garbage_while_idle(coordinator.is_idle))
    reloading = asyncio.create_task(
        watch_token_file(
            token_file,
            coordinator.replace_tokens,
            metrics.IS_TOKEN_FILE_VALID.set,
            coordinator.retain_tokens,
        )
    )
    try:
        async with open_listener(coordinator, partial(_check_worker, coordinator), runner):
            await coordinator.run()
    finally:
        collection.cancel()
        reloading.cancel()
        coordinator.rejections.end_interval()
        await store.close()
        coordinator.close_connections()
        await runner.cleanup()


async def _connect_worker(request: web.Request) -> web.StreamResponse:
    coordinator, socket = request.app[COORDINATOR], WorkerSocket(request)
    rejection = _check_worker(coordinator, socket.credentials)
    if (response := await socket.answer_handshake(rejection)) is not None:
        return response
    await coordinator.serve_worker(DirectConnection(socket))
    return socket.response


def _check_worker(coordinator: Coordinator, credentials: Credentials) -> Rejection | None:
    try:
        _validate_credentials(coordinator, credentials)
    except ApiError as error:
        if error.code == "unauthorized":
            coordinator.rejections.log_rejection(
                "worker_token_rejected", None, address=credentials.address, worker=credentials.name
            )
        coordinator.rejected_workers.record_rejection(credentials, error)
        return Rejection(error.status_code, encode_error(error))
    coordinator.rejected_workers.remove_worker(credentials)
    return None


def _validate_credentials(coordinator: Coordinator, credentials: Credentials) -> None:
    authenticate_worker(credentials.authorization, coordinator.configuration)
    protocol = credentials.protocol or None
    if protocol != PROTOCOL_VERSION:
        raise ApiError(
            "incompatible_protocol",
            f"The worker uses protocol version {protocol}, and the coordinator version "
            f"{PROTOCOL_VERSION}. Install the same release of fewround on both.",
        )
    name, instance_id = credentials.name, credentials.instance_id
    if not name or not instance_id or ":" in name or not name.isprintable():
        message = "A worker needs an `instance` and a printable `name` without a colon."
        raise ApiError("invalid_request", message)
    coordinator.check_worker_name(name, instance_id)


async def _get_openapi_document(_: web.Request) -> web.Response:
    return create_json_response(await asyncio.to_thread(_encode_openapi_document))


@cache
def _encode_openapi_document() -> bytes:
    return msgspec.json.encode(create_openapi_document(create_routes()))
