"""The coordinator process: its listener, the workers' endpoint, health checks and metrics."""

from collections import Counter

import prometheus_client
from aiohttp import web

from fewround.configuration import CoordinatorConfiguration
from fewround.coordinator import metrics
from fewround.coordinator.connection import WorkerConnection
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http_api import create_client_routes
from fewround.coordinator.leader import Access
from fewround.coordinator.middleware import (
    COORDINATOR,
    check_token,
    convert_errors,
    create_json_response,
)
from fewround.coordinator.review_routes import create_review_routes
from fewround.coordinator.service import Coordinator
from fewround.limits import MAXIMUM_MESSAGE_BYTES, MAXIMUM_REQUEST_BYTES
from fewround.model.formula import check_specification
from fewround.node import run_node
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import CONNECT_PATH, PING_SECONDS
from fewround.protocol.specification import ModelSpecification
from fewround.store.factory import open_store
from fewround.tls import create_server_context

_LISTEN_BACKLOG = 4096  # every worker reconnects at once after a restart
_SHUTDOWN_SECONDS = 0.5


def run_coordinator(configuration: CoordinatorConfiguration) -> None:
    """Serve until SIGTERM."""
    check_specification(ModelSpecification(formula="y ~ C(x)"))  # loads the parser
    run_node(configuration.name, _serve(configuration))


async def _serve(configuration: CoordinatorConfiguration) -> None:
    store = open_store(configuration)
    application = web.Application(
        middlewares=[convert_errors], client_max_size=MAXIMUM_REQUEST_BYTES
    )
    coordinator = application[COORDINATOR] = Coordinator(configuration, store)
    application.add_routes(
        [
            *create_client_routes(),
            *create_review_routes(),
            web.get(CONNECT_PATH, _connect_worker),
            web.get("/healthz", _check_health),
            web.get("/readyz", _check_readiness),
            web.get("/metrics", _export_metrics),
        ]
    )
    runner = web.AppRunner(
        application,
        access_log=None,
        shutdown_timeout=_SHUTDOWN_SECONDS,
        auto_decompress=False,  # aiohttp would inflate even the body of an unauthorized request
    )
    await runner.setup()
    try:
        await web.TCPSite(
            runner,
            configuration.host,
            configuration.port,
            ssl_context=create_server_context(configuration),
            backlog=_LISTEN_BACKLOG,
        ).start()
        await coordinator.run()
    finally:
        await store.close()
        coordinator.close_connections()
        await runner.cleanup()


async def _connect_worker(request: web.Request) -> web.StreamResponse:
    coordinator = request.app[COORDINATOR]
    check_token(request, coordinator.configuration.worker_tokens, "worker")
    protocol = request.query.get("protocol")
    if protocol != PROTOCOL_VERSION:
        raise ApiError(
            "incompatible_protocol",
            f"The worker uses protocol version {protocol}, and the coordinator version "
            f"{PROTOCOL_VERSION}. Install the same release of fewround on both.",
        )
    name, instance_id = request.query.get("name"), request.query.get("instance")
    if not name or not instance_id or ":" in name or not name.isprintable():
        message = "A worker needs an `instance` and a printable `name` without a colon."
        raise ApiError("invalid_request", message)
    coordinator.check_worker_name(name, instance_id)
    socket = web.WebSocketResponse(
        heartbeat=PING_SECONDS, max_msg_size=MAXIMUM_MESSAGE_BYTES, compress=False
    )
    if not socket.can_prepare(request):  # a rejected worker asks again to read the reason
        return create_json_response({})
    await socket.prepare(request)
    await coordinator.serve_worker(WorkerConnection(name, instance_id, socket, request))
    return socket


async def _check_health(_: web.Request) -> web.Response:
    return create_json_response({"status": "alive"})


async def _check_readiness(request: web.Request) -> web.Response:
    await request.app[COORDINATOR].get_leader().repository.confirm_leadership()
    return create_json_response({"status": "ready"})


async def _export_metrics(request: web.Request) -> web.Response:
    coordinator = request.app[COORDINATOR]
    check_token(request, coordinator.configuration.client_tokens, "client")
    try:
        cluster = coordinator.get_leader(Access.STATUS).describe_cluster()
    except ApiError:
        cluster = None
    metrics.IS_LEADER.set(cluster is not None)
    workers = Counter[str](worker.state for worker in (cluster.workers if cluster else ()))
    jobs = Counter[str](job.status for job in (cluster.jobs if cluster else ()))
    for state in ("ready", "late", "missing"):
        metrics.WORKERS.labels(state).set(workers[state])
    for status in ("queued", "running", "delayed"):
        metrics.ACTIVE_JOBS.labels(status).set(jobs[status])
    headers = {"Content-Type": prometheus_client.CONTENT_TYPE_LATEST}
    return web.Response(body=prometheus_client.generate_latest(), headers=headers)
