"""The routes of registered models and their runs."""

from aiohttp import web
from msgspec.structs import replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.middleware import create_json_response, get_submitter, require_leader
from fewround.coordinator.http.routes import identify_request, read_body, read_query
from fewround.coordinator.jobs.preparations import release_stored_sums
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models import records
from fewround.protocol.api import CommitRequest
from fewround.protocol.models import ModelCreation, ModelUpdate, ResultImport, RunRequest, RunStatus


def create_model_routes() -> list[web.RouteDef]:
    return [
        web.post("/v1/models", require_leader(_create_model)),
        web.get("/v1/models", require_leader(_list_models)),
        web.get("/v1/models/{name}", require_leader(_get_model)),
        web.patch("/v1/models/{name}", require_leader(_update_model)),
        web.delete("/v1/models/{name}", require_leader(_delete_model)),
        web.get("/v1/models/{name}/results", require_leader(_list_results)),
        web.post("/v1/models/{name}/results", require_leader(_import_result)),
        web.get("/v1/models/{name}/results/{delivery:[^/]+}", require_leader(_get_document)),
        web.post("/v1/jobs/{job_id}/accept", require_leader(_accept_job)),
        web.post("/v1/runs", require_leader(_submit_run)),
        web.get("/v1/runs/{run_id}", require_leader(_get_run, query=("wait",))),
    ]


async def _create_model(request: web.Request, leader: Leader) -> web.Response:
    creation: ModelCreation = await read_body(request, ModelCreation, {})
    await leader.runs.models.create_model(creation, get_submitter(request))
    return create_json_response(leader.runs.models.describe_model(creation.name))


async def _list_models(_: web.Request, leader: Leader) -> web.Response:
    names = (model.name for model in records.list_models(leader.repository))
    return create_json_response({"models": list(map(leader.runs.models.describe_model, names))})


async def _get_model(request: web.Request, leader: Leader) -> web.Response:
    return create_json_response(leader.runs.models.describe_model(request.match_info["name"]))


async def _update_model(request: web.Request, leader: Leader) -> web.Response:
    name = request.match_info["name"]
    update: ModelUpdate = await read_body(request, ModelUpdate, {})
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
    return create_json_response({"results": history[::-1]})


async def _import_result(request: web.Request, leader: Leader) -> web.Response:
    night: ResultImport = await read_body(request, ResultImport, {})
    name, submitter = request.match_info["name"], get_submitter(request)
    return create_json_response(await leader.runs.models.import_result(name, night, submitter))


async def _get_document(request: web.Request, leader: Leader) -> web.Response:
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
        return create_json_response(await records.load_document(leader.repository, result))
    return create_json_response(await leader.jobs.load_result(result.job_id or "", "compact"))


async def _accept_job(request: web.Request, leader: Leader) -> web.Response:
    job_id, submitter = request.match_info["job_id"], get_submitter(request).name
    return create_json_response({"results": await leader.runs.models.accept_job(job_id, submitter)})


async def _submit_run(request: web.Request, leader: Leader) -> web.Response:
    run: RunRequest = await read_body(request, RunRequest, {})

    async def submit_run(commit: CommitRequest | None) -> RunStatus:
        return await leader.runs.submit_run(replace(run, commit=commit), get_submitter(request))

    if run.commit is None:
        return create_json_response(await submit_run(None))
    key = await identify_request(request) if run.request_id else None
    return create_json_response(await leader.uploads.handle_request(run.commit, submit_run, key))


async def _get_run(request: web.Request, leader: Leader) -> web.Response:
    run_id, timeout = request.match_info["run_id"], read_query(request).wait
    return create_json_response(await leader.runs.wait_for_run(run_id, timeout))
