"""The acceptance of jobs: idempotency keys, quotas, and the durable submission."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext
from typing import NamedTuple, Protocol, cast

import msgspec
from msgspec.structs import replace

from fewround.configuration import Role
from fewround.coordinator import catalog
from fewround.coordinator.access.quotas import JobUsage, check_quotas, estimate_decoded_bytes
from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER, Submitter, find_key_owner
from fewround.coordinator.commits.keys import resolve_job_key
from fewround.coordinator.commits.steps import OnCandidate
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.inventories.submission_check import CheckResult, SubmissionCheck
from fewround.coordinator.job_lock import JobLock
from fewround.coordinator.jobs.job_results import JobResults, audit_job_event
from fewround.coordinator.manifests.documents import encode_unsuccessful_job
from fewround.coordinator.result_memory import measure_results, reserve_decoding
from fewround.limits import MAXIMUM_UNFINISHED_JOB_COUNT
from fewround.protocol.api import (
    FINAL_STATES,
    AnySubmission,
    CommitRequest,
    JobStatus,
    RefitSubmission,
    ScoringSubmission,
)
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.job_kinds import embed_fits, get_formula, get_job_kind, list_fit_references
from fewround.protocol.specification import list_component_jobs
from fewround.protocol.submission_digests import (
    compute_fits_digest,
    compute_submission_digest,
    has_submission_digest,
)
from fewround.store.repository import Repository

_MAXIMUM_STATUS_FORMULA_LENGTH = 1000
_UNSUCCESSFUL_STATES = FINAL_STATES - {"complete"}

RunCommit = Callable[[str, CommitRequest, str | None, OnCandidate], Awaitable[CommitOutcome]]


class _UnsavedJob(NamedTuple):
    """A job that has passed all checks. It holds its key and its quota until its write ends."""

    status: JobStatus
    usage: JobUsage
    has_ended: asyncio.Event


class ActiveJobs(Protocol):
    """What a submission needs from the service that runs the unfinished jobs."""

    def get_status(self, job_id: str) -> JobStatus: ...

    def list_usages(self) -> list[JobUsage]: ...

    def start_accepted_job(
        self,
        status: JobStatus,
        submission: AnySubmission,
        usage: JobUsage,
        scanned_workers: frozenset[str] | None,
    ) -> None: ...


class JobSubmissions:
    def __init__(
        self,
        repository: Repository,
        driver: Driver,
        run_commit: RunCommit,
        results: JobResults,
        active_jobs: ActiveJobs,
    ) -> None:
        self._repository = repository
        self._run_commit = run_commit
        self._results = results
        self._active_jobs = active_jobs
        self._submission_check = SubmissionCheck(repository, driver)
        self._submission_lock, self._large_fits_lock = JobLock(), asyncio.Lock()
        self._unsaved_jobs: dict[str, _UnsavedJob] = {}  # by job id
        # The order of the jobs depends on the clocks of earlier leaders, so it only breaks ties.
        jobs = sorted(
            repository.jobs.values(), key=lambda job: job.status not in _UNSUCCESSFUL_STATES
        )
        self._job_ids_by_key = {_get_scoped_key(job): job.job_id for job in jobs}

    async def submit_job(
        self,
        submission: AnySubmission,
        submitter: Submitter = UNNAMED_SUBMITTER,
        model: str | None = None,
        early_job_id: str | None = None,
    ) -> JobStatus:
        """Accept a job. A run names its `model`, and any early job that has this submission."""
        if get_commit(submission):
            submitter.check_role("commit", "A job that commits")
        if isinstance(submission, ScoringSubmission) and submission.overwrite:
            submitter.check_role("commit", "Overwriting an output")
        refused = await self._find_repeated_refusal(submission, submitter)
        check = await self._check_submission(submission, submitter)
        async with (
            self._reserve_fits(submission),
            self._submission_lock.acquire(get_job_kind(submission).name, submission.priority),
        ):
            for other in list(self._unsaved_jobs.values()) if submission.idempotency_key else ():
                if other.status.idempotency_key == submission.idempotency_key:
                    await other.has_ended.wait()
            check = await self._submission_check.update_result(submission.dataset, check)
            dataset = catalog.get_dataset(self._repository, submission.dataset)
            snapshot_id = catalog.resolve_snapshot(dataset, submission.snapshot)
            if commit := get_commit(submission):
                # Like a delayed commit request, a resumed job must not undo a later commit.
                if not (commit.deliveries or commit.parent):  # which state their own order
                    commit = replace(commit, parent=snapshot_id or "none", has_default_parent=True)
                submission, snapshot_id = replace(submission, commit=commit), ""
            status = create_status(submission, snapshot_id, submitter)
            status = replace(status, job_id=early_job_id or status.job_id, model=model)
            if earlier := refused or await self._find_equivalent_job(status, submission):
                # The key of a complete job always returns that job.
                if status.request_id and earlier.status != "complete":
                    await self._repository.save_request_id(earlier.job_id, status.request_id)
                return self._active_jobs.get_status(earlier.job_id)
            earlier = self._find_keyed_job(status)
            if earlier and self._repository.has_lost_request_ids(earlier.job_id):
                raise ApiError(
                    "conflict",
                    f"This may be a delayed duplicate of a request that got job {earlier.job_id} "
                    "while the store was full. Delete that job, or use a new idempotency key.",
                )
            fits = await catalog.load_fits(self._repository, submission)
            submission = embed_fits(submission, fits)
            if specification := getattr(submission, "model", None):
                specification = await catalog.embed_components(
                    self._repository, specification, submitter
                )
                submission = replace(submission, model=specification)
            status = replace(status, fits_digest=compute_fits_digest(fits))
            if (formula := get_formula(submission)) is not None:
                status = replace(status, formula=formula[:_MAXIMUM_STATUS_FORMULA_LENGTH])
            usage = measure_usage(status, submission)
            usages = self._active_jobs.list_usages() + [
                x.usage for x in self._unsaved_jobs.values()
            ]
            is_latest = status.snapshot == dataset.latest_snapshot
            check_quotas(usage, usages, MAXIMUM_UNFINISHED_JOB_COUNT, is_latest)
            if check.refusal:
                status = replace(status, status="refused", reason=check.refusal)
                await self._results.save_final_status(status, encode_unsuccessful_job(status, None))
                self._job_ids_by_key[_get_scoped_key(status)] = status.job_id
                return self._active_jobs.get_status(status.job_id)
            self._unsaved_jobs[status.job_id] = _UnsavedJob(status, usage, asyncio.Event())
        try:  # without the lock, so that the next submissions can share one write
            with audit_job_event("job_accepted", status, submitter.name):
                await self._repository.save_job(status, submission)
            self._job_ids_by_key[_get_scoped_key(status)] = status.job_id
            self._active_jobs.start_accepted_job(status, submission, usage, check.scanned_workers)
            return status
        finally:
            self._unsaved_jobs.pop(status.job_id).has_ended.set()

    def release_key(self, deleted: JobStatus) -> None:
        """Free the idempotency key of the `deleted` job, unless a later job has it."""
        if self._job_ids_by_key.get(_get_scoped_key(deleted)) == deleted.job_id:
            del self._job_ids_by_key[_get_scoped_key(deleted)]

    @asynccontextmanager
    async def _reserve_fits(self, submission: AnySubmission) -> AsyncIterator[None]:
        """Large fits are embedded one submission at a time, so that others wait for only one."""
        models = getattr(getattr(submission, "model", None), "models", None)
        job_ids = {x for x in list_fit_references(submission).values() if isinstance(x, str)}
        job_ids.update(list_component_jobs(models).values())
        byte_count = await measure_results(self._repository, job_ids)
        async with (
            reserve_decoding(byte_count, submission.priority) as reservation,
            self._large_fits_lock if reservation.is_large else nullcontext(),
        ):
            yield

    def _find_keyed_job(self, status: JobStatus) -> JobStatus | None:
        """Return the latest job with the idempotency key of `status`."""
        job_id = self._job_ids_by_key.get(_get_scoped_key(status))
        return self._repository.jobs.get(job_id) if status.idempotency_key and job_id else None

    async def _is_same_request(self, earlier: JobStatus, submission: AnySubmission) -> bool:
        if not has_submission_digest(submission, earlier.submission_digest):
            return False
        references = list_fit_references(submission).values()
        if any(isinstance(x, str) and x not in self._repository.jobs for x in references):
            return True  # a deleted job has no content to compare
        fits = await catalog.load_fits(self._repository, submission)
        return earlier.fits_digest in ("", compute_fits_digest(fits))  # empty before 0.5.0

    async def _check_submission(
        self, submission: AnySubmission, submitter: Submitter
    ) -> CheckResult:
        """Look for a forgotten commit, unless the job has a snapshot or its key has a job."""
        dataset = catalog.get_dataset(self._repository, submission.dataset)
        if submission.snapshot or get_commit(submission):
            return CheckResult()
        status = create_status(submission, dataset.latest_snapshot or "", submitter)
        if await self._find_equivalent_job(status, submission):
            return CheckResult()
        return await self._submission_check.check_dataset(dataset.name, submission.delay_timeout)

    async def _find_repeated_refusal(
        self, submission: AnySubmission, submitter: Submitter
    ) -> JobStatus | None:
        """Return the key's job if it was refused after its commit, and no file has changed."""
        if not (commit := get_commit(submission)):
            return None
        earlier = self._find_keyed_job(create_status(submission, "", submitter))
        if not (earlier and earlier.reason and earlier.snapshot) or earlier.reason.retryable:
            return None
        if not await self._is_same_request(earlier, submission):
            return None
        parent = self._repository.datasets[earlier.dataset].latest_snapshot
        key = resolve_job_key(self._repository.datasets[earlier.dataset], earlier)
        commit = replace(commit, dry_run=True, parent=parent, idempotency_key=key, request_id=None)
        outcome = await self._run_commit(earlier.dataset, commit, submitter.name, lambda _: None)
        return earlier if outcome.status == "unchanged" else None

    async def _find_equivalent_job(
        self, status: JobStatus, submission: AnySubmission
    ) -> JobStatus | None:
        """Return the earlier job with the same idempotency key, unless it must run again.

        A retransmission never runs again, even if its job was cancelled or refused.
        """
        key, earlier = status.idempotency_key, self._find_keyed_job(status)
        for job in list(self._repository.jobs.values()) if earlier and status.request_id else ():
            if (
                self._repository.has_request_id(job, status.request_id or "")
                and _get_scoped_key(job) == _get_scoped_key(status)
                and await self._is_same_request(job, submission)
            ):
                return job
        if earlier is None or earlier.status in ("cancelled", "failed"):
            return None
        if earlier.snapshot in self._repository.datasets[earlier.dataset].deleted_snapshots:
            return None
        is_same_request = await self._is_same_request(earlier, submission)
        if earlier.reason:
            is_same_input = is_same_request and earlier.snapshot == status.snapshot
            return earlier if is_same_input and not earlier.reason.retryable else None
        if not is_same_request:
            raise ApiError(
                "conflict",
                f"Idempotency key {key!r} belongs to job {earlier.job_id}, which has another "
                "dataset, snapshot, model or options. Use a new key.",
            )
        return earlier


def create_status(submission: AnySubmission, snapshot_id: str, submitter: Submitter) -> JobStatus:
    return JobStatus(
        job_id=secrets.token_hex(8),
        kind=get_job_kind(submission).name,
        dataset=submission.dataset,
        snapshot=snapshot_id,
        status="queued",
        submitted_at=time.time(),
        submitter=submitter.name,
        submitter_role=submitter.role,
        is_submitter_limited=submitter.datasets is not None,
        priority=submission.priority,
        idempotency_key=submission.idempotency_key,
        request_id=submission.request_id,
        submission_digest=compute_submission_digest(submission),
    )


def measure_usage(status: JobStatus, submission: AnySubmission | None) -> JobUsage:
    submitter = Submitter(status.submitter, cast(Role, status.submitter_role))
    byte_count = estimate_decoded_bytes(msgspec.json.encode(submission))
    return JobUsage(submitter, byte_count, status.dataset if status.model else None)


def get_commit(submission: AnySubmission) -> CommitRequest | None:
    return submission.commit if isinstance(submission, RefitSubmission) else None


def _get_scoped_key(job: JobStatus) -> tuple[str | None, str | None]:
    """Runs and the cluster's administrators share their keys, to repeat each other's nights."""
    owner = find_key_owner(job.submitter, job.submitter_role, job.is_submitter_limited)
    return None if job.model else owner, job.idempotency_key
