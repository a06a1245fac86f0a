"""The routes that present finished fits. They start no job."""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from functools import partial, wraps
from typing import Any

import msgspec
from aiohttp import web

from fewround.coordinator import catalog
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.middleware import LeaderHandler, create_json_response
from fewround.coordinator.http.model_routes import find_model_job, load_model_document
from fewround.coordinator.http.requests import read_query
from fewround.coordinator.http.route_table import JOB_PARAMETERS, Route
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models import records
from fewround.coordinator.result_memory import measure_results, reserve_decoding
from fewround.errors import RefusalError
from fewround.protocol.comparison import FitComparison
from fewround.protocol.job_kinds import JOB_KINDS
from fewround.protocol.responses import Verification
from fewround.protocol.results import (
    EvaluationResult,
    FitResult,
    RecomputationResult,
    RefusedResult,
    ResultType,
)
from fewround.results.comparison import compare_fits
from fewround.results.csv_output import format_rating_tables
from fewround.results.export.documents import EXPORT_FORMATS, ExportOptionError, create_export
from fewround.results.report.page import render_comparison, render_refusal, render_report
from fewround.results.verification import verify_result

_MAXIMUM_LISTED_BLOCK_COUNT = 100_000  # decoding a larger manifest would stall the event loop
# Jobs and store writes need the other threads of the event loop's pool, which has at least five.
_MAXIMUM_CONCURRENT_COUNT = 2
_MAXIMUM_RESULT_BYTES = 3 * 2**27  # of one request; a fit of 2,000 parameters has up to 170 MB


def create_review_routes() -> list[Route]:
    routes = [
        Route(
            "GET",
            "/v1/jobs/{job_id}/report",
            _get_report,
            "Get the page of a fit or a refusal",
            "text/html",
            query=("evaluation",),
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/tables",
            _get_tables,
            "Get a fit's rating tables",
            "text/csv",
            query=("evaluation", "per_value", "severity"),
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/export",
            _get_export,
            "Get a fit as an SQL query or as a workbook",
            tuple(EXPORT_FORMATS.values()),
            query=("format", "times", "table", "column", "round", "base"),
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/verification",
            _get_verification,
            "Verify a fit",
            Verification,
            query=("recomputation",),
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/comparison/{second_job_id}",
            _get_comparison,
            "Compare two fits",
            FitComparison,
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/comparison/{second_job_id}/report",
            _get_comparison_report,
            "Get the page of a comparison",
            "text/html",
        ),
        Route(
            "GET",
            "/v1/models/{name}/results/{delivery}/report",
            _get_model_report,
            "Get the page of a model's published or held result",
            "text/html",
        ),
    ]
    slots = asyncio.Semaphore(_MAXIMUM_CONCURRENT_COUNT)
    return [replace(route, handler=_limit_concurrency(route.handler, slots)) for route in routes]


def _limit_concurrency(handler: LeaderHandler, slots: asyncio.Semaphore) -> LeaderHandler:
    @wraps(handler)
    async def handle_request(request: web.Request, leader: Leader) -> web.StreamResponse:
        async with slots:
            if request.transport is None or request.transport.is_closing():
                raise ApiError("invalid_request", "The client has closed its connection.")
            return await handler(request, leader)

    return handle_request


def _reserve_results(handler: LeaderHandler) -> LeaderHandler:
    @wraps(handler)
    async def handle_request(request: web.Request, leader: Leader) -> web.StreamResponse:
        async with reserve_decoding(await _measure_request(request, leader)):
            return await handler(request, leader)

    return handle_request


async def _measure_request(request: web.Request, leader: Leader) -> int:
    """Return the bytes of the saved results that `request` names, or refuse too many."""
    job_ids = [x for key, x in request.match_info.items() if key.endswith("job_id")]
    job_ids += [x for name in JOB_PARAMETERS for x in request.query.getall(name, ())]
    if "delivery" in request.match_info:
        job_ids.append(await find_model_job(request, leader))
    if (byte_count := await measure_results(leader.repository, job_ids)) > _MAXIMUM_RESULT_BYTES:
        raise ApiError(
            "invalid_request",
            f"The {len(job_ids)} results of this request have {byte_count >> 20:,} MiB, and the "
            f"limit is {_MAXIMUM_RESULT_BYTES >> 20} MiB. Save them as files, and pass those to "
            "the `fewround` command instead.",
        )
    return byte_count


@_reserve_results
async def _get_report(request: web.Request, leader: Leader) -> web.Response:
    job = catalog.get_job(leader.repository, request.match_info["job_id"])
    evaluations = await _load_queried_results(request, leader, "evaluation", EvaluationResult)
    if job.status == "refused":
        refusal = msgspec.json.decode(await leader.jobs.load_result(job.job_id), type=RefusedResult)
        page = await _present_result(
            render_refusal, job.job_id, refusal.reason, job.dataset, job.formula
        )
    else:
        fit = await _load_result(leader, job.job_id, FitResult)
        nights = records.list_dataset_results(leader.repository, job.dataset)
        night = next((x for x in nights if x.job_id == job.job_id and x.is_accepted), None)
        page = await _present_result(partial(render_report, night=night), fit, *evaluations)
    return web.Response(text=page, content_type="text/html")


@_reserve_results
async def _get_model_report(request: web.Request, leader: Leader) -> web.Response:
    """An imported result has no job, so the page is that of the model's compact document."""
    content = await load_model_document(request, leader)
    name, delivery = request.match_info["name"], request.match_info["delivery"]
    render = partial(render_report, night=records.find_result(leader.repository, name, delivery))
    page = await _present_result(render, msgspec.json.decode(content, type=FitResult))
    return web.Response(text=page, content_type="text/html")


@_reserve_results
async def _get_tables(request: web.Request, leader: Leader) -> web.Response:
    fit = await _load_result(leader, request.match_info["job_id"], FitResult)
    if (per_value := request.query.get("per_value", "false")) not in ("true", "false"):
        raise ApiError("invalid_request", f"per_value must be true or false, got {per_value!r}.")
    evaluations = await _load_queried_results(request, leader, "evaluation", EvaluationResult)
    evaluation = next(iter(evaluations), None)
    severity = next(iter(await _load_queried_results(request, leader, "severity", FitResult)), None)
    content = await _present_result(
        format_rating_tables, fit, evaluation, per_value == "true", severity
    )
    return web.Response(body=content, content_type="text/csv", charset="utf-8")


@_reserve_results
async def _get_export(request: web.Request, leader: Leader) -> web.Response:
    query = read_query(request)
    job_ids = [request.match_info["job_id"], *query.times]
    fits = [await _load_result(leader, job_id, FitResult) for job_id in job_ids]
    options = query.format, query.table, query.column, query.round, query.base
    try:
        export = await _present_result(create_export, fits, *options)
    except ExportOptionError as error:
        raise ApiError("invalid_request", f"Invalid query: {error}") from None
    return web.Response(body=export.content, content_type=EXPORT_FORMATS[query.format])


@_reserve_results
async def _get_verification(request: web.Request, leader: Leader) -> web.Response:
    fit = await _load_result(leader, request.match_info["job_id"], FitResult)
    recomputations = await _load_queried_results(
        request, leader, "recomputation", RecomputationResult
    )
    problems = await _present_result(verify_result, fit, *recomputations[:1])
    return create_json_response(Verification(problems))


@_reserve_results
async def _get_comparison(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(
        await _present_result(compare_fits, *await _load_pair(request, leader))
    )


@_reserve_results
async def _get_comparison_report(request: web.Request, leader: Leader) -> web.Response:
    page = await _present_result(render_comparison, *await _load_pair(request, leader))
    return web.Response(text=page, content_type="text/html")


async def _load_pair(request: web.Request, leader: Leader) -> list[FitResult]:
    keys = ("job_id", "second_job_id")
    return [await _load_result(leader, request.match_info[key], FitResult) for key in keys]


async def _load_result(leader: Leader, job_id: str, result_type: type[ResultType]) -> ResultType:
    job, kind = catalog.get_job(leader.repository, job_id), result_type.__struct_config__.tag
    if (JOB_KINDS[job.kind].result_type, job.status) != (result_type, "complete"):
        message = f"Job {job_id} is a {job.status} {job.kind} job, not a complete {kind} job."
        raise ApiError("conflict", message)
    summary = leader.repository.datasets[job.dataset].get_snapshot_record(job.snapshot).summary
    is_listed = summary.block_count <= _MAXIMUM_LISTED_BLOCK_COUNT
    content = await leader.jobs.load_result(job_id, "full" if is_listed else "compact")
    return msgspec.json.decode(content, type=result_type)


async def _load_queried_results(
    request: web.Request,
    leader: Leader,
    parameter: str,
    result_type: type[ResultType],
) -> list[ResultType]:
    """Return the results of the jobs that `parameter` names."""
    job_ids = dict.fromkeys(request.query.getall(parameter, []))
    return [await _load_result(leader, job_id, result_type) for job_id in job_ids]


async def _present_result(function: Callable[..., Any], *results: object) -> Any:
    try:
        return await asyncio.to_thread(function, *results)
    except RefusalError as error:
        raise ApiError("conflict", str(error)) from None
