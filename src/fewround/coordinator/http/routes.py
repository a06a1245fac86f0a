"""The routes that clients use for jobs and datasets."""

import itertools
from collections.abc import Hashable
from functools import partial
from typing import Annotated, Any

import msgspec
from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.access.audit import audit_logger
from fewround.coordinator.access.quotas import check_submission_size
from fewround.coordinator.commits.steps import run_commit
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.middleware import create_json_response, get_submitter, require_leader
from fewround.coordinator.inventories.descriptions import describe_dataset, find_missing_files
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.errors import suggest_match
from fewround.limits import MAXIMUM_REQUEST_BYTES
from fewround.protocol.api import (
    FINAL_STATES,
    AnySubmission,
    CommitRequest,
    DatasetCreation,
    RefitSubmission,
)
from fewround.protocol.results import ManifestForm
from fewround.store.audit_lines import audit_write


class _Query(Struct, forbid_unknown_fields=True):
    wait: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    limit: Annotated[int, Meta(ge=0, le=10**9)] | None = None
    manifest: ManifestForm = "full"
    if_silent: bool = False
    allow_loss: bool = False


def create_client_routes() -> list[web.RouteDef]:
    return [
        web.post("/v1/jobs", require_leader(_submit_job)),
        web.get("/v1/jobs", require_leader(_list_jobs, query=("limit",))),
        web.get("/v1/jobs/{job_id}", require_leader(_get_job, query=("wait",))),
        web.get(
            "/v1/jobs/{job_id}/result", require_leader(_get_result, query=("wait", "manifest"))
        ),
        web.post("/v1/jobs/{job_id}/cancel", require_leader(_cancel_job)),
        web.delete("/v1/jobs/{job_id}", require_leader(_delete_job)),
        web.post("/v1/datasets", require_leader(_create_dataset, Access.STATUS)),
        web.get("/v1/datasets", require_leader(_list_datasets)),
        web.get("/v1/datasets/{name}", require_leader(_get_dataset)),
        web.get("/v1/datasets/{name}/snapshots/latest", require_leader(_get_latest_snapshot)),
        web.post("/v1/datasets/{name}/commits", require_leader(_commit_dataset)),
        web.put("/v1/uploads/{digest}", require_leader(_save_upload)),
        web.get("/v1/datasets/{name}/workers/{worker}/missing", require_leader(_get_missing_files)),
        web.get("/v1/status", require_leader(_get_status, Access.STATUS)),
        web.post("/v1/store/confirm", require_leader(_confirm_store, Access.STATUS)),
    ]


async def _submit_job(request: web.Request, leader: Leader) -> web.Response:
    defaults = {"kind": "fit", "client": request.remote or ""}
    check_submission_size(await request.read())
    submission: AnySubmission = await read_body(request, AnySubmission, defaults)
    if isinstance(submission, RefitSubmission) and submission.commit:
        # The store keeps the submission, so its deliveries count towards the limit on its size.
        async with leader.uploads.expand_request(
            submission.commit, MAXIMUM_REQUEST_BYTES
        ) as commit:
            submission = replace(submission, commit=commit)
    return create_json_response(await leader.jobs.submit_job(submission, get_submitter(request)))


async def _list_jobs(request: web.Request, leader: Leader) -> web.Response:
    job_ids = itertools.islice(reversed(list(leader.repository.jobs)), read_query(request).limit)
    return create_json_response({"jobs": [leader.jobs.get_status(job_id) for job_id in job_ids]})


async def _get_job(request: web.Request, leader: Leader) -> web.Response:
    job_id = request.match_info["job_id"]
    return create_json_response(await leader.jobs.wait_for_job(job_id, read_query(request).wait))


async def _get_result(request: web.Request, leader: Leader) -> web.Response:
    query = read_query(request)
    status = await leader.jobs.wait_for_job(request.match_info["job_id"], query.wait)
    if status.status not in FINAL_STATES:
        return create_json_response(status, web.HTTPAccepted.status_code)
    return create_json_response(await leader.jobs.load_result(status.job_id, query.manifest))


async def _cancel_job(request: web.Request, leader: Leader) -> web.Response:
    job_id = request.match_info["job_id"]
    return create_json_response(await leader.jobs.cancel_job(job_id, get_submitter(request)))


async def _delete_job(request: web.Request, leader: Leader) -> web.Response:
    await leader.jobs.delete_job(request.match_info["job_id"], get_submitter(request))
    return create_json_response({})


async def _create_dataset(request: web.Request, leader: Leader) -> web.Response:
    # A new installation may create its datasets before any worker runs.
    if any(dataset.latest_snapshot for dataset in leader.repository.datasets.values()):
        leader.check_serving()
    creation: DatasetCreation = await read_body(request, DatasetCreation, {})
    with audit_write(
        "dataset_created", submitter=get_submitter(request).name, dataset=creation.name
    ):
        await leader.repository.create_dataset(creation)
    return await create_description_response(leader, creation.name)


async def _list_datasets(_: web.Request, leader: Leader) -> web.Response:
    return create_json_response({"datasets": sorted(leader.repository.datasets)})


async def _get_dataset(request: web.Request, leader: Leader) -> web.Response:
    return await create_description_response(leader, get_dataset_name(request, leader))


async def _get_latest_snapshot(request: web.Request, leader: Leader) -> web.Response:
    dataset = catalog.get_dataset(leader.repository, request.match_info["name"])
    return create_json_response({"snapshot": dataset.latest_snapshot})


async def _commit_dataset(request: web.Request, leader: Leader) -> web.Response:
    name = get_dataset_name(request, leader)
    commit: CommitRequest = await read_body(request, CommitRequest, {})
    handle = partial(run_commit, leader, name, submitter=get_submitter(request).name)
    key = await identify_request(request) if commit.request_id else None
    return create_json_response(await leader.uploads.handle_request(commit, handle, key))


async def _save_upload(request: web.Request, leader: Leader) -> web.Response:
    await leader.uploads.save_segment(request.match_info["digest"], await request.read())
    return create_json_response({})


async def _get_missing_files(request: web.Request, leader: Leader) -> web.Response:
    name, worker = get_local_dataset_name(request, leader), request.match_info["worker"]
    inventories = await leader.driver.scan_dataset(name)
    if worker not in (workers := {*leader.repository.datasets[name].members, *inventories}):
        message = f"Worker {worker!r} is neither a member of dataset {name!r} nor connected."
        raise ApiError("not_found", message + suggest_match(worker, workers))
    return create_json_response(
        await find_missing_files(leader.repository, name, worker, inventories, leader.replicas)
    )


async def _get_status(_: web.Request, leader: Leader) -> web.Response:
    return create_json_response(leader.describe_cluster())


async def _confirm_store(request: web.Request, leader: Leader) -> web.Response:
    leader.confirm_store()
    audit_logger.info("store_confirmed", submitter=get_submitter(request).name)
    return create_json_response(leader.describe_cluster())


async def create_description_response(leader: Leader, name: str) -> web.Response:
    inventories = await leader.driver.scan_dataset(name)
    for worker, inventory in inventories.items() if leader.is_serving else ():
        await leader.members.record_inventory(name, worker, inventory)
    description = await describe_dataset(
        leader.repository, name, inventories, leader.replicas, leader.workers.zones
    )
    if description.snapshot == leader.repository.datasets[name].latest_snapshot:
        leader.under_replicated_counts[name] = sum(
            len(getattr(description, key)) + description.omitted_counts.get(key, 0)
            for key in ("missing", "under_replicated")
        )
        omitted_count = description.omitted_counts.get("single_zone", 0)
        leader.single_zone_counts[name] = len(description.single_zone) + omitted_count
    return create_json_response(description)


async def identify_request(request: web.Request) -> Hashable:
    """Return a key that a request with a `request_id` shares only with its retransmissions."""
    return request.path, get_submitter(request), await request.read()


def get_dataset_name(request: web.Request, leader: Leader) -> str:
    return catalog.get_dataset(leader.repository, request.match_info["name"]).name


def get_local_dataset_name(request: web.Request, leader: Leader) -> str:
    """Return the name of the request's dataset, whose files must be on the workers' disks."""
    dataset = catalog.get_dataset(leader.repository, request.match_info["name"])
    if dataset.shared:
        raise ApiError(
            "conflict",
            f"Dataset {dataset.name!r} is in shared storage, so the leader moves its files between "
            "the workers by itself. Start or stop workers as you need them.",
        )
    return dataset.name


def read_query(request: web.Request) -> _Query:
    try:
        return msgspec.convert(dict(request.query), _Query, strict=False)
    except msgspec.ValidationError as error:
        raise ApiError("invalid_request", f"Invalid query: {error}") from None


async def read_body(request: web.Request, body_type: Any, defaults: dict[str, str]) -> Any:
    try:
        # Untyped, a body of nested lists would take 40 times its size before it is rejected.
        fields = msgspec.json.decode(await request.read() or b"{}", type=dict[str, msgspec.Raw])
        return msgspec.json.decode(msgspec.json.encode(defaults | fields), type=body_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise ApiError("invalid_request", f"Invalid request body: {error}") from None
