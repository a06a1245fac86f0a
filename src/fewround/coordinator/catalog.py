"""Look-ups in the repository that answer an unknown name with an API error."""

import asyncio
from collections import Counter
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.coordinator.access.quotas import check_embedded_size, estimate_decoded_bytes
from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER, Submitter
from fewround.coordinator.errors import ApiError
from fewround.coordinator.manifests.assignments import Assignment, decode_entry, find_checkpoint
from fewround.coordinator.manifests.block_lists import BlockLists
from fewround.errors import RefusalError, abbreviate_names, suggest_match
from fewround.protocol.api import AnySubmission, JobStatus
from fewround.protocol.job_kinds import JOB_KINDS, list_fit_references
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit, extract_saved_fit
from fewround.protocol.specification import ModelSpecification, list_component_jobs
from fewround.results.checksums import CHECKSUM_PROBLEM, has_wrong_checksum
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository


def get_dataset(repository: Repository, name: str) -> DatasetRecord:
    if name not in repository.datasets:
        hint = suggest_match(name, repository.datasets) or (
            f" The datasets are: {abbreviate_names(sorted(repository.datasets)) or 'none'}."
        )
        raise ApiError("not_found", f"There is no dataset {name!r}.{hint}")
    return repository.datasets[name]


def get_job(repository: Repository, job_id: str) -> JobStatus:
    if job_id not in repository.jobs:
        hint = suggest_match(job_id, repository.jobs) or " `fewround jobs` lists the jobs."
        raise ApiError("not_found", f"There is no job {job_id!r}.{hint}")
    return repository.jobs[job_id]


def resolve_snapshot(dataset: DatasetRecord, requested: str | None) -> str:
    """Return the snapshot's id, which is empty if nothing is committed yet.

    `requested` is "latest", a snapshot's id, a tag or a delivery's name.
    """
    if requested is None or requested == "latest":
        return dataset.latest_snapshot or ""
    if requested in dataset.snapshots:
        return requested
    delivery = dataset.deliveries.get(requested)
    if tagged_id := dataset.tags.get(requested):
        if delivery and delivery.snapshot != tagged_id:
            raise ApiError(
                "conflict",
                f"{requested!r} is both a tag and a delivery. Pass the id of the tag's snapshot, "
                f"{tagged_id}, or that of the delivery's, {delivery.snapshot}.",
            )
        return tagged_id
    if delivery:
        if delivery.is_superseded:
            raise ApiError(
                "not_found",
                f"Delivery {requested!r} has no snapshot of its own, because it was committed in a "
                f"backlog. The snapshot of the whole backlog is {delivery.snapshot}.",
            )
        return delivery.snapshot
    raise ApiError(
        "not_found",
        f"Dataset {dataset.name!r} has no snapshot {requested!r}. "
        f"`fewround dataset history {dataset.name}` lists its snapshots.",
    )


def check_unexpired(dataset: DatasetRecord, snapshot_id: str) -> None:
    """Refuse a job whose snapshot has expired. A vacuum keeps that of a job that is saved."""
    if snapshot_id not in dataset.snapshots:
        message = f"The dataset {dataset.name!r} of snapshot {snapshot_id} was deleted."
        raise RefusalError("expired_snapshot", message, [snapshot_id])
    if dataset.is_expired(snapshot_id):
        raise RefusalError(
            "expired_snapshot",
            f"Snapshot {snapshot_id} has expired through `fewround dataset vacuum`, so its files "
            f"may be deleted. `fewround dataset history {dataset.name}` lists the kept snapshots.",
            [snapshot_id],
        )


async def load_fits(repository: Repository, submission: AnySubmission) -> dict[str, SavedFit]:
    """Return each fit of `list_fit_references`, from the submission or from its job."""
    return {
        name: await load_fit(repository, fit) if isinstance(fit, str) else fit
        for name, fit in list_fit_references(submission).items()
    }


async def embed_components(
    repository: Repository, model: ModelSpecification, submitter: Submitter = UNNAMED_SUBMITTER
) -> ModelSpecification:
    """Return `model` with the fit of each job id in its `models`. Refuse an edited result."""
    for name, source in (model.models or {}).items():
        if isinstance(source, dict) and source.get("checksum"):
            await asyncio.to_thread(_check_component, name, source)
    job_ids, documents, byte_count = list_component_jobs(model.models), {}, 0
    for job_id, count in Counter(job_ids.values()).items():
        documents[job_id] = msgspec.to_builtins(await load_fit(repository, job_id))
        byte_count += count * estimate_decoded_bytes(msgspec.json.encode(documents[job_id]))
        check_embedded_size(byte_count, submitter)
        await asyncio.sleep(0)  # a cached result needs no wait
    fits = {name: documents[job_id] for name, job_id in job_ids.items()}
    return replace(model, models=(model.models or {}) | fits) if fits else model


def _check_component(name: str, document: dict[str, Any]) -> None:
    try:
        is_edited = has_wrong_checksum(msgspec.convert(document, FitResult))
    except msgspec.ValidationError as error:
        raise ApiError("invalid_request", f"The model {name!r} is damaged: {error}.") from None
    if is_edited:
        raise ApiError("invalid_request", f"Cannot use the model {name!r}. {CHECKSUM_PROBLEM}")


async def load_fit(repository: Repository, job_id: str) -> SavedFit:
    job = get_job(repository, job_id)
    if (JOB_KINDS[job.kind].result_type, job.status) != (FitResult, "complete"):
        message = f"Job {job_id} is a {job.status} {job.kind} job; a complete fit is required."
        raise ApiError("conflict", message)
    content = await load_saved_result(repository, job_id)
    return extract_saved_fit(msgspec.json.decode(content, type=FitResult))


async def load_assignments(
    repository: Repository, job: JobStatus, lists: BlockLists
) -> dict[int, Assignment]:
    """Return the assignment at each of the complete job's `assignment_indices`."""
    try:
        encoded = await repository.load_assignments(job)
    except KeyError:
        raise ApiError("not_found", f"Job {job.job_id} was deleted.") from None
    entries, logs = list(map(decode_entry, encoded)), {}
    for index in sorted(set(job.assignment_indices)):
        log = entries[: index + 1]
        first_id = log[find_checkpoint(log)].checkpoint_snapshot or ""
        logs[index] = log, await repository.load_snapshot(job.dataset, first_id)

    def replay_logs() -> dict[int, Assignment]:
        return {
            index: Assignment(log, lists.list_checkpoint_ids(first))
            for index, (log, first) in logs.items()
        }

    return await asyncio.to_thread(replay_logs)


async def load_saved_result(repository: Repository, job_id: str) -> bytes:
    try:
        return await repository.load_result(job_id)
    except KeyError:
        raise ApiError("not_found", f"Job {job_id} was deleted.") from None
