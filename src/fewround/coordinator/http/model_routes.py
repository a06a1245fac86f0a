"""The routes of registered models and their runs."""

from functools import partial

from aiohttp import web
from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.access.quotas import check_submission_size
from fewround.coordinator.commits.keys import resolve_request_key
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.downloads import create_result_response
from fewround.coordinator.http.middleware import (
    create_json_response,
    get_submitter,
)
from fewround.coordinator.http.requests import identify_request, read_body, read_query
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.jobs.preparations import release_stored_sums
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models import records
from fewround.limits import MAXIMUM_FIT_REQUEST_BYTES
from fewround.protocol.api import CommitRequest
from fewround.protocol.models import (
    ModelCreation,
    ModelDescription,
    ModelResult,
    ModelUpdate,
    ResultImport,
    RunRequest,
    RunStatus,
)
from fewround.protocol.responses import EmptyResponse, ModelList, ModelResultList
from fewround.protocol.results import FitResult


def create_model_routes() -> list[Route]:
    return [
        Route(
            "POST",
            "/v1/models",
            _create_model,
            "Register a model. A new or changed one needs the role administer",
            ModelDescription,
            body=ModelCreation,
            role="commit",
            max_body_bytes=MAXIMUM_FIT_REQUEST_BYTES,
        ),
        Route(
            "GET", "/v1/models", _list_models, "List the models", ModelList, filters_datasets=True
        ),
        Route("GET", "/v1/models/{name}", _get_model, "Get a model", ModelDescription),
        Route(
            "PATCH",
            "/v1/models/{name}",
            _update_model,
            "Change a model",
            ModelDescription,
            body=ModelUpdate,
            max_body_bytes=MAXIMUM_FIT_REQUEST_BYTES,
        ),
        Route("DELETE", "/v1/models/{name}", _delete_model, "Delete a model", EmptyResponse),
        Route(
            "GET",
            "/v1/models/{name}/results",
            _list_results,
            "List a model's results, the latest first",
            ModelResultList,
        ),
        Route(
            "POST",
            "/v1/models/{name}/results",
            _import_result,
            "Import a result",
            ModelResult,
            body=ResultImport,
            max_body_bytes=MAXIMUM_FIT_REQUEST_BYTES,
        ),
        Route(
            "GET",
            "/v1/models/{name}/results/{delivery}",
            _get_document,
            "Get a published or held result",
            FitResult,
        ),
        Route(
            "POST",
            "/v1/jobs/{job_id}/accept",
            _accept_job,
            "Publish a held result",
            ModelResultList,
        ),
        Route(
            "POST",
            "/v1/runs",
            _submit_run,
            "Commit a delivery, and refit the dataset's models",
            RunStatus,
            body=RunRequest,
            role="commit",
            deduplication="request_id",
        ),
        Route("GET", "/v1/runs/{run_id}", _get_run, "Get a run", RunStatus, query=("wait",)),
    ]


async def _create_model(request: web.Request, leader: Leader) -> web.Response:
    check_submission_size(await request.read())
    creation: ModelCreation = await read_body(request, leader)
    await leader.runs.models.create_model(creation, get_submitter(request))
    return create_json_response(leader.runs.models.describe_model(creation.name))


async def _list_models(request: web.Request, leader: Leader) -> web.Response:
    names = _list_model_names(request, leader)
    return create_json_response(ModelList(list(map(leader.runs.models.describe_model, names))))


async def _get_model(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(leader.runs.models.describe_model(request.match_info["name"]))


async def _update_model(request: web.Request, leader: Leader) -> web.Response:
    name = request.match_info["name"]
    check_submission_size(await request.read())
    update: ModelUpdate = await read_body(request, leader)
    await leader.runs.models.update_model(name, update, get_submitter(request))
    await leader.runs.expire_results([name])
    return create_json_response(leader.runs.models.describe_model(name))


async def _delete_model(request: web.Request, leader: Leader) -> web.Response:
    model = records.get_model(leader.repository, request.match_info["name"])
    await leader.runs.models.delete_model(model.name, get_submitter(request))
    release_stored_sums(leader.repository, leader.driver, model.dataset)
    return create_json_response({})


async def _list_results(request: web.Request, leader: Leader) -> web.Response:
    model = records.get_model(leader.repository, request.match_info["name"])
    history = records.list_results(leader.repository, model.name)
    return create_json_response(ModelResultList(history[::-1]))


async def _import_result(request: web.Request, leader: Leader) -> web.Response:
    night: ResultImport = await read_body(request, leader)
    name, submitter = request.match_info["name"], get_submitter(request)
    return create_json_response(
        await leader.runs.models.imports.import_result(name, night, submitter.name)
    )


async def _get_document(request: web.Request, leader: Leader) -> web.Response:
    load = partial(load_model_document, request, leader)
    job_id = await find_model_job(request, leader)
    return await create_result_response(leader.repository, job_id, load)


async def find_model_job(request: web.Request, leader: Leader) -> str:
    """Return the id of the job of `load_model_document`, or "" if there is none."""
    name = records.get_model(leader.repository, request.match_info["name"]).name
    result = await records.load_result(leader.repository, name, request.match_info["delivery"])
    return (result and result.job_id) or ""


async def load_model_document(request: web.Request, leader: Leader) -> bytes:
    """Return the result of the model `name` for `delivery`, both of the request's path."""
    name = records.get_model(leader.repository, request.match_info["name"]).name
    delivery = request.match_info["delivery"]
    result = await records.load_result(leader.repository, name, delivery)
    if result and result.is_expired:
        raise ApiError(
            "not_found",
            f"Model {name!r} has published job {result.job_id} for delivery {delivery!r}, and that "
            "result has expired from the store. Copy its file from its run's output directory.",
        )
    if result is None or result.status not in ("published", "held"):
        raise ApiError(
            "not_found",
            f"Model {name!r} has no published or held result for delivery {delivery!r}. "
            f"`fewround model history {name}` lists its results.",
        )
    if result.is_imported:
        return await records.load_document(leader.repository, result)
    return await leader.jobs.load_result(result.job_id or "", "compact")


async def _accept_job(request: web.Request, leader: Leader) -> web.Response:
    job_id, submitter = request.match_info["job_id"], get_submitter(request).name
    names = _list_model_names(request, leader)
    results = await leader.runs.models.accept_job(job_id, submitter, names)
    return create_json_response(ModelResultList(results))


async def _submit_run(request: web.Request, leader: Leader) -> web.Response:
    run: RunRequest = await read_body(request, leader)
    if run.accept_job:
        get_submitter(request).check_role("administer", "Publishing a held result")

    async def submit_run(commit: CommitRequest | None) -> RunStatus:
        return await leader.runs.submit_run(replace(run, commit=commit), get_submitter(request))

    if run.commit is None:
        return create_json_response(await submit_run(None))
    # Any token that may run a night can repeat another's, so a run's key has no owner.
    commit = resolve_request_key(
        catalog.get_dataset(leader.repository, run.dataset), run.commit, None
    )
    key = await identify_request(request) if run.request_id else None
    return create_json_response(await leader.uploads.handle_request(commit, submit_run, key))


async def _get_run(request: web.Request, leader: Leader) -> web.Response:
    run_id, timeout = request.match_info["run_id"], read_query(request).wait
    return create_json_response(await leader.runs.wait_for_run(run_id, timeout))


def _list_model_names(request: web.Request, leader: Leader) -> list[str]:
    """Return the models that the request's token may access."""
    submitter, models = get_submitter(request), records.list_models(leader.repository)
    return [model.name for model in models if submitter.can_access(model.dataset)]
