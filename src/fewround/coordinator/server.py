"""The coordinator process: its listener, the workers' endpoint, health checks and metrics."""

import asyncio
import sys
import tempfile
from functools import partial

import prometheus_client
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
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.history_routes import create_history_routes
from fewround.coordinator.http.middleware import (
    COORDINATOR,
    authorize_request,
    convert_errors,
    create_json_response,
    encode_error,
    shield_handler,
)
from fewround.coordinator.http.model_routes import create_model_routes
from fewround.coordinator.http.placement_routes import create_placement_routes
from fewround.coordinator.http.review_routes import create_review_routes
from fewround.coordinator.http.routes import create_client_routes
from fewround.coordinator.leadership.leader import Access
from fewround.coordinator.leadership.service import Coordinator
from fewround.coordinator.relays.listener import open_listener
from fewround.limits import MAXIMUM_REQUEST_BYTES
from fewround.model.formula.parser import check_specification
from fewround.node import collect_garbage_while_idle, run_node
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import CONNECT_PATH
from fewround.protocol.specification import ModelSpecification
from fewround.store.factory import open_store

# While a thread computes, the event loop waits this long after each of its system calls.
_THREAD_SWITCH_SECONDS = 0.0005


def run_coordinator(configuration: CoordinatorConfiguration) -> None:
    """Serve until SIGTERM."""
    check_specification(ModelSpecification(formula="y ~ C(x)"))  # loads the parser
    sys.setswitchinterval(_THREAD_SWITCH_SECONDS)
    tempfile.tempdir = str(configuration.state_directory)  # /tmp may be in memory
    run_node(configuration.name, _serve_requests(configuration), list_tokens(configuration))


def create_application() -> web.Application:
    application = web.Application(
        middlewares=[shield_handler, convert_errors, authorize_request],
        client_max_size=MAXIMUM_REQUEST_BYTES,
    )
    application.add_routes(
        [
            *create_client_routes(),
            *create_history_routes(),
            *create_placement_routes(),
            *create_review_routes(),
            *create_model_routes(),
            web.get(CONNECT_PATH, _connect_worker),
            web.get("/healthz", _check_health),
            web.get("/readyz", _check_readiness),
            web.get("/metrics", _export_metrics),
        ]
    )
    return application


async def _serve_requests(configuration: CoordinatorConfiguration) -> None:
    store, application = open_store(configuration), create_application()
    metrics.record_certificates(configuration)
    coordinator = application[COORDINATOR] = Coordinator(configuration, store)
    runner = await start_runner(application, cancels_handlers=True)
    collection = asyncio.create_task(collect_garbage_while_idle(coordinator.is_idle))
    try:
        async with open_listener(coordinator, partial(_check_worker, coordinator), runner):
            await coordinator.run()
    finally:
        collection.cancel()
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
        return Rejection(error.status_code, encode_error(error))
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


async def _check_health(_: web.Request) -> web.Response:
    return create_json_response({"status": "alive"})


async def _check_readiness(request: web.Request) -> web.Response:
    await request.app[COORDINATOR].get_leader().repository.confirm_leadership()
    return create_json_response({"status": "ready"})


async def _export_metrics(request: web.Request) -> web.Response:
    coordinator = request.app[COORDINATOR]
    try:
        leader = coordinator.get_leader(Access.STATUS)
        metrics.record_cluster(leader.describe_cluster(), leader.repository)
    except ApiError:
        metrics.record_cluster(None, None)
    headers = {"Content-Type": prometheus_client.CONTENT_TYPE_LATEST}
    return web.Response(body=prometheus_client.generate_latest(), headers=headers)
