"""The routes about the cluster as a whole: its status, workers, health checks and metrics."""

import prometheus_client
from aiohttp import web

from fewround.coordinator import metrics
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.middleware import COORDINATOR, create_json_response, get_submitter
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.protocol.api import ClusterStatus
from fewround.protocol.responses import HealthStatus, WorkerList
from fewround.store.audit_lines import audit_write
from fewround.store.client_requests import get_pending_request


def create_cluster_routes() -> list[Route]:
    return [
        Route(
            "GET",
            "/v1/status",
            _get_status,
            "Get the cluster's status",
            ClusterStatus,
            access=Access.STATUS,
            filters_datasets=True,
        ),
        Route(
            "GET",
            "/v1/workers",
            _list_workers,
            "List the workers, also the rejected ones",
            WorkerList,
            access=Access.STATUS,
            filters_datasets=True,
        ),
        Route(
            "POST",
            "/v1/store/confirm",
            _confirm_store,
            "Declare the store current",
            ClusterStatus,
            access=Access.STATUS,
        ),
        Route(
            "GET",
            "/healthz",
            _check_health,
            "Check that the process runs",
            HealthStatus,
            role=None,
            access=None,
        ),
        Route(
            "GET",
            "/readyz",
            _check_readiness,
            "Check that this coordinator is the serving leader",
            HealthStatus,
            role=None,
            access=None,
        ),
        Route(
            "GET", "/metrics", _export_metrics, "Get Prometheus metrics", "text/plain", access=None
        ),
    ]


def describe_cluster(request: web.Request, leader: Leader) -> ClusterStatus:
    return request.app[COORDINATOR].describe_cluster(leader, get_submitter(request))


async def _get_status(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(describe_cluster(request, leader))


async def _list_workers(request: web.Request, leader: Leader) -> web.Response:
    status = describe_cluster(request, leader)
    return create_json_response(WorkerList(status.workers, status.rejected_workers))


async def _confirm_store(request: web.Request, leader: Leader) -> web.Response:
    # The confirmation is in memory, so no write would check the receipt of a delayed copy.
    if not leader.is_serving and (write := get_pending_request()) and write.receipt_id:
        leader.repository.check_unanswered(write.receipt_id)
    with audit_write("store_confirmed", submitter=get_submitter(request).name):
        await leader.accept_confirmation()
    return create_json_response(describe_cluster(request, leader))


async def _check_health(_: web.Request) -> web.Response:
    return create_json_response(HealthStatus("alive"))


async def _check_readiness(request: web.Request) -> web.Response:
    await request.app[COORDINATOR].get_leader().repository.confirm_leadership()
    return create_json_response(HealthStatus("ready"))


async def _export_metrics(request: web.Request) -> web.Response:
    coordinator = request.app[COORDINATOR]
    try:
        leader = coordinator.get_leader(Access.STATUS)
        metrics.record_cluster(describe_cluster(request, leader), leader.repository)
    except ApiError:
        metrics.record_cluster(None, None)
    headers = {"Content-Type": prometheus_client.CONTENT_TYPE_LATEST}
    return web.Response(body=prometheus_client.generate_latest(), headers=headers)
