"""The routes that the dashboard reads, which a page of another coordinator may request too."""

import time

import msgspec
import xxhash
from aiohttp import web
from aiohttp.typedefs import Handler

from fewround.coordinator.dashboard import overview
from fewround.coordinator.dashboard.coefficients import CoefficientQuery, CoefficientReader
from fewround.coordinator.dashboard.nights import describe_nights, list_unfinished_runs
from fewround.coordinator.dashboard.pacing import RefreshPacer
from fewround.coordinator.dashboard.pages import create_page_routes
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.cluster_routes import describe_cluster
from fewround.coordinator.http.middleware import create_json_response
from fewround.coordinator.http.requests import read_query
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.coordinator.models import records
from fewround.protocol.api import ClusterStatus
from fewround.protocol.dashboard import CoefficientHistory, Overview

_DEFAULT_SERIES_COUNT, _MAXIMUM_SERIES_COUNT = 24, 1000
_CROSS_ORIGIN_PATTERNS = frozenset(
    {
        "/v1/dashboard",
        "/v1/models/{name}/coefficients",
        "/v1/models/{name}/results/{delivery}/report",
        "/v1/jobs/{job_id}/report",
    }
)
_CROSS_ORIGIN_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Expose-Headers": "Refresh-Seconds",
    "Cache-Control": "no-store",
}
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Authorization",
    "Access-Control-Max-Age": "7200",
}


def create_dashboard_routes() -> list[Route]:
    pacer, reader = RefreshPacer(), CoefficientReader()

    async def get_overview(request: web.Request, leader: Leader) -> web.Response:
        start_seconds, known_revision = time.thread_time(), read_query(request).known_revision
        document = _describe_overview(leader, describe_cluster(request, leader), known_revision)
        content = msgspec.json.encode(document)
        seconds = time.thread_time() - start_seconds
        interval = pacer.schedule_refresh(seconds, len(content), time.monotonic())
        response = create_json_response(content)
        response.headers["Refresh-Seconds"] = f"{interval:.2f}"
        return response

    async def get_coefficients(request: web.Request, leader: Leader) -> web.Response:
        model = records.get_model(leader.repository, request.match_info["name"])
        query = read_query(request)
        limit = _DEFAULT_SERIES_COUNT if query.limit is None else query.limit
        if limit > _MAXIMUM_SERIES_COUNT:
            message = f"`limit` is {limit}, and its maximum is {_MAXIMUM_SERIES_COUNT}."
            raise ApiError("invalid_request", message)
        selection = CoefficientQuery(query.match, query.order, limit)
        history = await reader.load_history(leader.repository, model.name, selection)
        return create_json_response(history)

    return [
        *create_page_routes(),
        Route(
            "GET",
            "/v1/dashboard",
            get_overview,
            "Get the nights, jobs, workers and datasets that the dashboard shows",
            Overview,
            query=("known_revision",),
            access=Access.STATUS,
            filters_datasets=True,
        ),
        Route(
            "GET",
            "/v1/models/{name}/coefficients",
            get_coefficients,
            "Get a model's coefficients over its latest nights",
            CoefficientHistory,
            query=("match", "order", "limit"),
        ),
    ]


@web.middleware
async def allow_other_origins(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A browser adds no bearer token by itself, so a page without the token can read nothing."""
    if (
        request.method == "OPTIONS"
        and request.headers.get("Access-Control-Request-Method") == "GET"
    ):
        return web.Response(status=web.HTTPNoContent.status_code, headers=_PREFLIGHT_HEADERS)
    response = await handler(request)
    resource = request.match_info.route.resource
    if resource and resource.canonical in _CROSS_ORIGIN_PATTERNS:
        response.headers.update(_CROSS_ORIGIN_HEADERS)
    return response


def _describe_overview(leader: Leader, cluster: ClusterStatus, known_revision: str) -> Overview:
    """`cluster` has the datasets that the token may access."""
    datasets, store_revision = set(cluster.datasets), leader.repository.store_revision
    revision, nights = "", None
    if leader.is_serving:
        if not list_unfinished_runs(leader):
            state = store_revision.term_id, store_revision.revision, cluster.datasets
            revision = xxhash.xxh3_64_hexdigest(msgspec.json.encode(state))
        if not revision or revision != known_revision:
            nights = describe_nights(leader, datasets)
    return Overview(
        generated_at=time.time(),
        revision=revision,
        cluster=cluster,
        job_times=overview.describe_job_times(leader, cluster.jobs),
        finished_jobs=overview.list_finished_jobs(leader, datasets),
        datasets=overview.describe_datasets(leader, cluster),
        nights=nights,
    )
