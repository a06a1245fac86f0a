"""The routes that clients use for jobs and datasets."""

import itertools
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.access.quotas import check_submission_size
from fewround.coordinator.commits.keys import resolve_request_key
from fewround.coordinator.commits.steps import run_commit
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.downloads import create_result_response
from fewround.coordinator.http.middleware import (
    create_json_response,
    get_submitter,
)
from fewround.coordinator.http.requests import identify_request, read_body, read_query
from fewround.coordinator.http.route_table import Route
from fewround.coordinator.inventories.descriptions import describe_dataset, find_missing_files
from fewround.coordinator.leadership.leader import Access, Leader
from fewround.errors import suggest_match
from fewround.limits import MAXIMUM_FIT_REQUEST_BYTES, MAXIMUM_REQUEST_BYTES
from fewround.protocol.api import (
    DEFAULT_JOB_KIND,
    FINAL_STATES,
    AnySubmission,
    CommitRequest,
    DatasetCreation,
    JobStatus,
    RefitSubmission,
)
from fewround.protocol.commit import CommitOutcome, DatasetDescription, MissingFiles
from fewround.protocol.job_kinds import JOB_KINDS
from fewround.protocol.manifest_parts import BlockList, SplitResult
from fewround.protocol.responses import (
    DatasetList,
    EmptyResponse,
    JobList,
    LatestSnapshot,
    UnsuccessfulJob,
)
from fewround.store.audit_lines import audit_write

_RESULT_TYPES = (*(kind.result_type for kind in JOB_KINDS.values()), UnsuccessfulJob)
_LISTING_DELAY_SECONDS = 0.1  # a job's first tasks are sent before its blocks are listed


def create_client_routes() -> list[Route]:
    return [
        Route(
            "POST",
            "/v1/jobs",
            _submit_job,
            "Submit a job",
            JobStatus,
            body=AnySubmission,
            max_body_bytes=MAXIMUM_FIT_REQUEST_BYTES,
            role="submit",
            deduplication="request_id",
            needs_quorum=False,
        ),
        Route(
            "GET",
            "/v1/jobs",
            _list_jobs,
            "List the jobs, newest first",
            JobList,
            query=("limit",),
            filters_datasets=True,
        ),
        Route(
            "GET", "/v1/jobs/{job_id}", _get_job, "Get a job's status", JobStatus, query=("wait",)
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/result",
            _get_result,
            "Get a job's result, or with 202 its status",
            (*_RESULT_TYPES, SplitResult),
            query=("wait", "manifest"),
            other_responses={202: JobStatus},
        ),
        Route(
            "GET",
            "/v1/jobs/{job_id}/blocks",
            _get_block_list,
            "Get the blocks of a job's snapshot, for a split result",
            BlockList,
            query=("known_digest",),
        ),
        Route(
            "POST",
            "/v1/jobs/{job_id}/cancel",
            _cancel_job,
            "Cancel a job",
            JobStatus,
            role="submit",
            deduplication="immutable_target",
        ),
        Route(
            "DELETE",
            "/v1/jobs/{job_id}",
            _delete_job,
            "Delete a finished job",
            EmptyResponse,
            deduplication="immutable_target",
        ),
        Route(
            "POST",
            "/v1/datasets",
            _create_dataset,
            "Declare a dataset",
            DatasetDescription,
            body=DatasetCreation,
            access=Access.STATUS,
        ),
        Route(
            "GET",
            "/v1/datasets",
            _list_datasets,
            "List the datasets",
            DatasetList,
            filters_datasets=True,
        ),
        Route("GET", "/v1/datasets/{name}", _get_dataset, "Scan a dataset", DatasetDescription),
        Route(
            "GET",
            "/v1/datasets/{name}/snapshots/latest",
            _get_latest_snapshot,
            "Get the id of the latest snapshot",
            LatestSnapshot,
        ),
        Route(
            "POST",
            "/v1/datasets/{name}/commits",
            _commit_dataset,
            "Make the next snapshot",
            CommitOutcome,
            body=CommitRequest,
            role="commit",
            deduplication="request_id",
        ),
        Route(
            "PUT",
            "/v1/uploads/{digest}",
            _save_upload,
            "Upload a segment of a delivery file",
            EmptyResponse,
            body="application/octet-stream",
            role="commit",
            filters_datasets=True,
            deduplication="immutable_target",
        ),
        Route(
            "GET",
            "/v1/datasets/{name}/workers/{worker}/missing",
            _get_missing_files,
            "List the files to restore on a worker",
            MissingFiles,
        ),
    ]


async def _submit_job(request: web.Request, leader: Leader) -> web.Response:
    defaults = {"kind": DEFAULT_JOB_KIND, "client": request.remote or ""}
    check_submission_size(await request.read())
    submission: AnySubmission = await read_body(request, leader, **defaults)
    if isinstance(submission, RefitSubmission) and submission.commit:
        # The store keeps the submission, so its deliveries count towards the limit on its size.
        async with leader.uploads.expand_request(
            submission.commit, MAXIMUM_REQUEST_BYTES
        ) as commit:
            submission = replace(submission, commit=commit)
    status = await leader.jobs.submit_job(submission, get_submitter(request))
    await leader.acknowledgements.wait_for_result(status.job_id)  # of a repeated submission
    return create_json_response(status)


async def _list_jobs(request: web.Request, leader: Leader) -> web.Response:
    submitter, jobs = get_submitter(request), reversed(list(leader.repository.jobs.values()))
    accessible = (job for job in jobs if submitter.can_access(job.dataset))
    selected = itertools.islice(accessible, read_query(request).limit)
    return create_json_response(JobList([leader.jobs.get_status(job.job_id) for job in selected]))


async def _get_job(request: web.Request, leader: Leader) -> web.Response:
    job_id = request.match_info["job_id"]
    return create_json_response(await leader.jobs.wait_for_job(job_id, read_query(request).wait))


async def _get_result(request: web.Request, leader: Leader) -> web.Response:
    query = read_query(request)
    status = await leader.jobs.wait_for_job(request.match_info["job_id"], query.wait)
    if status.status not in FINAL_STATES:
        return create_json_response(status, web.HTTPAccepted.status_code)
    if query.manifest == "split":
        load = partial(leader.jobs.load_split_result, status.job_id)
    else:
        load = partial(leader.jobs.load_result, status.job_id, query.manifest)
    is_full = query.manifest == "full"
    return await create_result_response(leader.repository, status.job_id, load, is_full)


async def _get_block_list(request: web.Request, leader: Leader) -> web.Response:
    job_id, known_digest = request.match_info["job_id"], read_query(request).known_digest
    wait_for_tasks = partial(leader.jobs.wait_for_job, job_id, _LISTING_DELAY_SECONDS)
    return create_json_response(
        await leader.jobs.load_block_list(job_id, known_digest, wait_for_tasks)
    )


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
    creation: DatasetCreation = await read_body(request, leader)
    with audit_write(
        "dataset_created", submitter=get_submitter(request).name, dataset=creation.name
    ):
        await leader.repository.create_dataset(creation)
    return await create_description_response(leader, creation.name)


async def _list_datasets(request: web.Request, leader: Leader) -> web.Response:
    names = filter(get_submitter(request).can_access, leader.repository.datasets)
    return create_json_response(DatasetList(sorted(names)))


async def _get_dataset(request: web.Request, leader: Leader) -> web.Response:
    return await create_description_response(leader, get_dataset_name(request, leader))


async def _get_latest_snapshot(request: web.Request, leader: Leader) -> web.Response:
    dataset = catalog.get_dataset(leader.repository, request.match_info["name"])
    return create_json_response(LatestSnapshot(dataset.latest_snapshot))


async def _commit_dataset(request: web.Request, leader: Leader) -> web.Response:
    name = get_dataset_name(request, leader)
    commit: CommitRequest = await read_body(request, leader)
    dataset = leader.repository.datasets[name]
    commit = resolve_request_key(dataset, commit, get_submitter(request).key_owner)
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
    arguments = inventories, leader.replicas, leader.block_states, leader.workers.draining_workers
    if not (last := leader.driver.core.get_locations(name).inventories.get(worker)):
        message = (
            f"The leader has no scan of worker {worker!r}, so any copy could overwrite a file."
        )
        raise ApiError("conflict", f"{message} Start that worker, and repeat the command.")
    missing = await find_missing_files(leader.repository, name, worker, *arguments, last)
    if missing.files or missing.renamed:
        await leader.members.record_targets(name, {worker})
    return create_json_response(missing)


async def create_description_response(leader: Leader, name: str) -> web.Response:
    inventories = await leader.driver.scan_dataset(name)
    for worker, inventory in inventories.items() if leader.is_serving else ():
        await leader.members.record_inventory(name, worker, inventory)
    description = await describe_dataset(
        leader.repository, name, inventories, leader.replicas, leader.workers.zones
    )
    if description.snapshot == leader.repository.datasets[name].latest_snapshot:
        missing_count, degraded_count, single_zone_count = (
            len(getattr(description, key)) + description.omitted_counts.get(key, 0)
            for key in ("missing", "under_replicated", "single_zone")
        )
        leader.under_replicated_counts[name] = missing_count + degraded_count
        leader.missing_counts[name] = missing_count
        leader.single_zone_counts[name] = single_zone_count
    return create_json_response(description)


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
