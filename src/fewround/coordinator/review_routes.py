"""The routes that present finished fits. They start no job."""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec
from aiohttp import web

from fewround.coordinator import catalog
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leader import Leader
from fewround.coordinator.middleware import create_json_response, require_leader
from fewround.errors import RefusalError
from fewround.protocol.results import (
    EvaluationResult,
    FitResult,
    RecomputationResult,
    ResultType,
    convert_to_document,
)
from fewround.results.comparison import compare_fits
from fewround.results.csv_output import format_rating_tables
from fewround.results.page import render_report
from fewround.results.verification import verify_result


def create_review_routes() -> list[web.RouteDef]:
    return [
        web.get("/v1/jobs/{job_id}/report", require_leader(_get_report)),
        web.get("/v1/jobs/{job_id}/tables", require_leader(_get_tables)),
        web.get("/v1/jobs/{job_id}/verification", require_leader(_get_verification)),
        web.get("/v1/jobs/{job_id}/comparison/{second_job_id}", require_leader(_get_comparison)),
    ]


async def _get_report(request: web.Request, leader: Leader) -> web.Response:
    fit = await _load_result(leader, request.match_info["job_id"], FitResult)
    evaluation = await _load_queried_result(request, leader, "evaluation", EvaluationResult)
    return web.Response(
        text=await _present(
            render_report, convert_to_document(fit), evaluation and convert_to_document(evaluation)
        ),
        content_type="text/html",
    )


async def _get_tables(request: web.Request, leader: Leader) -> web.Response:
    fit = await _load_result(leader, request.match_info["job_id"], FitResult)
    content = await _present(format_rating_tables, fit)
    return web.Response(body=content, content_type="text/csv", charset="utf-8")


async def _get_verification(request: web.Request, leader: Leader) -> web.Response:
    fit = await _load_result(leader, request.match_info["job_id"], FitResult)
    recomputation = await _load_queried_result(
        request, leader, "recomputation", RecomputationResult
    )
    return create_json_response({"problems": await _present(verify_result, fit, recomputation)})


async def _get_comparison(request: web.Request, leader: Leader) -> web.Response:
    first = await _load_result(leader, request.match_info["job_id"], FitResult)
    second = await _load_result(leader, request.match_info["second_job_id"], FitResult)
    return create_json_response(await _present(compare_fits, first, second))


async def _load_result(leader: Leader, job_id: str, result_type: type[ResultType]) -> ResultType:
    job, kind = catalog.get_job(leader.repository, job_id), result_type.__struct_config__.tag
    if (job.kind, job.status) != (kind, "complete"):
        message = f"Job {job_id} is a {job.status} {job.kind} job, not a complete {kind} job."
        raise ApiError("conflict", message)
    return msgspec.json.decode(await leader.jobs.load_result(job_id), type=result_type)


async def _load_queried_result(
    request: web.Request, leader: Leader, parameter: str, result_type: type[ResultType]
) -> ResultType | None:
    """Return the result of the job that the route's only query `parameter` names, if any."""
    if unknown := sorted(request.query.keys() - {parameter}):
        raise ApiError("invalid_request", f"Unknown parameter {unknown[0]!r}; use {parameter!r}.")
    job_id = request.query.get(parameter)
    return None if job_id is None else await _load_result(leader, job_id, result_type)


async def _present(function: Callable[..., Any], *results: object) -> Any:
    try:
        return await asyncio.to_thread(function, *results)
    except RefusalError as error:
        raise ApiError("conflict", str(error)) from None
