"""The life cycle of jobs: durable submission, execution and the durable result."""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import AbstractContextManager, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar, cast

import msgspec
import structlog
from msgspec.structs import replace

from fewround.configuration import Role
from fewround.coordinator import catalog, metrics
from fewround.coordinator.access.quotas import JobUsage, check_quotas, estimate_decoded_bytes
from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER, Submitter
from fewround.coordinator.attempts import JobAttempts
from fewround.coordinator.commits import OnCandidate
from fewround.coordinator.core.events import JobOpened, LatestCommit
from fewround.coordinator.documents import abbreviate_status, encode_unsuccessful_job
from fewround.coordinator.driver import Driver
from fewround.coordinator.early_run import EarlyRun
from fewround.coordinator.errors import ApiError, JobFailedError
from fewround.coordinator.execution import Execution
from fewround.coordinator.hashing.deferred import DeferredComparisons
from fewround.coordinator.levels_cache import LevelsCache
from fewround.coordinator.manifests.assignments import LogHead, prepare_log
from fewround.coordinator.manifests.block_lists import BlockLists
from fewround.coordinator.manifests.compact import create_stored_result
from fewround.coordinator.models import records
from fewround.coordinator.models.lineage import Lineage
from fewround.coordinator.preparations import schedule_preparation
from fewround.coordinator.removed_files import describe_removed_blocks
from fewround.coordinator.submission_check import CheckResult, SubmissionCheck
from fewround.errors import Reason, RefusalError, abbreviate_names, create_reason
from fewround.limits import MAXIMUM_UNFINISHED_JOB_COUNT
from fewround.node import defer_cancellation
from fewround.programs.jobs import create_program, estimate_work_share
from fewround.protocol.api import (
    FINAL_STATES,
    AnySubmission,
    CommitRequest,
    JobStatus,
    Progress,
    RefitSubmission,
)
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import CommitOutcome
from fewround.protocol.datasets import Snapshot
from fewround.protocol.job_kinds import embed_fits, get_formula, get_job_kind, list_fit_references
from fewround.protocol.results import FitResult, ManifestForm, Result
from fewround.protocol.saved_fits import DataIdentity
from fewround.protocol.submission_digests import (
    compute_fits_digest,
    compute_submission_digest,
    has_submission_digest,
)
from fewround.store.audit_lines import audit_write
from fewround.store.interface import (
    ConflictError,
    LeadershipLostError,
    StoreFullError,
    StoreUnavailableError,
)
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository

_FULL_STORE_RETRY_SECONDS = 1.0
_PLAN_POLL_SECONDS = 0.25
_MEMBER_POLL_SECONDS = 0.1
_RESUMPTION_POLL_SECONDS = 0.002
_RESUMPTION_POLL_COUNT = 100  # it limits the wait for a job that commits or loads a snapshot
_MAXIMUM_STATUS_FORMULA_LENGTH = 1000
_UNSUCCESSFUL_STATES = FINAL_STATES - {"complete"}

logger = structlog.get_logger()

_Value = TypeVar("_Value")
CreateTask = Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]
RunCommit = Callable[[str, CommitRequest, str | None, OnCandidate], Awaitable[CommitOutcome]]


@dataclass(slots=True)
class _ActiveJob:
    task: asyncio.Task[None]
    usage: JobUsage
    finished: asyncio.Event = field(default_factory=asyncio.Event)
    may_resume: asyncio.Event = field(default_factory=asyncio.Event)
    age: float = 0.0  # see `JobOpened`
    scanned_workers: frozenset[str] | None = None  # see `JobOpened`
    execution: Execution | None = None
    store_problem: Reason | None = None
    commit_delay: Reason | None = None
    is_committing: bool = False
    commit: CommitOutcome | None = None
    # Of `start_early_job`: its snapshot, and its status once the store has it.
    candidate: tuple[Snapshot, asyncio.Future[JobStatus]] | None = None


class _JobLock:
    """A lock for which a refit waits behind at most one job of another kind.

    If the coordinator limits the throughput, jobs queue at its locks and not for admission.
    """

    def __init__(self) -> None:
        self._lock, self._other_kinds_lock = asyncio.Lock(), asyncio.Lock()

    @asynccontextmanager
    async def acquire(self, kind: str) -> AsyncIterator[None]:
        async with nullcontext() if kind == "refit" else self._other_kinds_lock, self._lock:
            yield


class JobService:
    """Clients see a job as accepted or final only after the repository has saved that state.

    A store error in a task made by `create_task` must end the leadership.
    """

    def __init__(
        self,
        repository: Repository,
        driver: Driver,
        create_task: CreateTask,
        run_commit: RunCommit,
        deferred_comparisons: DeferredComparisons,
    ) -> None:
        self.active: dict[str, _ActiveJob] = {}
        self.attempts = JobAttempts(repository, self.active, self._is_waiting)
        self.lineage = Lineage(repository)
        self._repository = repository
        self._driver = driver
        self._create_task = create_task
        self._run_commit = run_commit
        self._submission_check = SubmissionCheck(repository, driver)
        self._deferred_comparisons = deferred_comparisons
        self._levels = LevelsCache()
        self._latest_commits: dict[str, LatestCommit] = {}  # by dataset
        self._submission_lock = _JobLock()
        self._rendering_lock = _JobLock()  # a full manifest can take hundreds of megabytes
        self._block_lists = BlockLists()
        self._assignment_lock = _JobLock()
        self._assignment_logs: dict[str, tuple[str, LogHead]] = {}  # with its id, by dataset
        self._latest_result = ("", b"")  # a cache for the request that follows its job
        # The order of the jobs depends on the clocks of earlier leaders, so it only breaks ties.
        jobs = sorted(
            repository.jobs.values(), key=lambda job: job.status not in _UNSUCCESSFUL_STATES
        )
        self._job_ids_by_key = {_get_scoped_key(job): job.job_id for job in jobs}

    def resume_jobs(self) -> None:
        """Each job keeps its age, and its position among those of its priority and kind."""
        statuses = list(self._repository.jobs.values())  # in the order of submission
        unfinished = [item for item in enumerate(statuses) if item[1].status not in FINAL_STATES]
        self._create_task(self.attempts.resume_jobs([status.job_id for _, status in unfinished]))
        queues: defaultdict[tuple[int, str], dict[str, asyncio.Event]] = defaultdict(dict)
        for index, status in unfinished:
            logger.info("job_resumed", job_id=status.job_id)
            job = self._start_job(status, None, _measure_usage(status, None))
            job.age = (len(statuses) - index) / len(unfinished)
            queues[status.priority, status.kind][status.job_id] = job.may_resume
        for queue in queues.values():
            self._create_task(self._resume_in_order(queue))

    async def submit_job(
        self,
        submission: AnySubmission,
        submitter: Submitter = UNNAMED_SUBMITTER,
        model: str | None = None,
        early_job_id: str | None = None,
    ) -> JobStatus:
        """Accept a job. A run names its `model`, and any early job that has this submission."""
        if _get_commit(submission):
            submitter.check_role("administer", "A job that commits")
        refused = await self._find_repeated_refusal(submission, submitter)
        check = await self._check_submission(submission, submitter)
        async with self._submission_lock.acquire(get_job_kind(submission).name):
            check = await self._submission_check.update_result(submission.dataset, check)
            dataset = catalog.get_dataset(self._repository, submission.dataset)
            snapshot_id = catalog.resolve_snapshot(dataset, submission.snapshot)
            if commit := _get_commit(submission):
                # Like a delayed commit request, a resumed job must not undo a later commit.
                if not commit.deliveries:  # which state their own order
                    commit = replace(commit, parent=commit.parent or snapshot_id or "none")
                submission, snapshot_id = replace(submission, commit=commit), ""
            status = _create_status(submission, snapshot_id, submitter)
            status = replace(status, job_id=early_job_id or status.job_id, model=model)
            if earlier := refused or await self._find_equivalent_job(status, submission):
                # The key of a complete job always returns that job.
                if status.request_id and earlier.status != "complete":
                    await self._repository.save_request_id(earlier.job_id, status.request_id)
                return self.get_status(earlier.job_id)
            earlier = self._find_keyed_job(status)
            if earlier and self._repository.has_lost_request_ids(earlier.job_id):
                raise ApiError(
                    "conflict",
                    f"This may be a delayed duplicate of a request that got job {earlier.job_id} "
                    "while the store was full. Delete that job, or use a new idempotency key.",
                )
            fits = await catalog.load_fits(self._repository, submission)
            submission = embed_fits(submission, fits)
            status = replace(status, fits_digest=compute_fits_digest(fits))
            if (formula := get_formula(submission)) is not None:
                status = replace(status, formula=formula[:_MAXIMUM_STATUS_FORMULA_LENGTH])
            usage, usages = (
                _measure_usage(status, submission),
                [x.usage for x in self.active.values()],
            )
            check_quotas(usage, usages, MAXIMUM_UNFINISHED_JOB_COUNT)
            if check.refusal:
                status = replace(status, status="refused", reason=check.refusal)
                await self._save_final_status(status, encode_unsuccessful_job(status, None))
                self._job_ids_by_key[_get_scoped_key(status)] = status.job_id
                return self.get_status(status.job_id)
            with _audit_job_event("job_accepted", status, submitter.name):
                await self._repository.save_job(status, submission)
            self._job_ids_by_key[_get_scoped_key(status)] = status.job_id
            if (job := self.active.get(status.job_id)) and job.candidate:
                job.candidate[1].set_result(status)
            else:
                self._start_job(status, submission, usage).scanned_workers = check.scanned_workers
            return status

    def start_early_job(
        self, submission: AnySubmission, submitter: Submitter, candidate: Snapshot
    ) -> str:
        """Start the first exchange on a commit's `candidate`, and return the job's id.

        No client sees the job unless `submit_job` accepts it; otherwise it must be discarded.
        """
        status = _create_status(submission, candidate.id, submitter)
        job = self._start_job(status, submission, _measure_usage(status, None))
        job.candidate = candidate, asyncio.get_running_loop().create_future()
        return status.job_id

    def discard_early_job(self, job_id: str) -> None:
        """End the job, unless it was accepted."""
        if job_id in self.active and job_id not in self._repository.jobs:
            self.active[job_id].task.cancel()

    def get_status(self, job_id: str) -> JobStatus:
        status = catalog.get_job(self._repository, job_id)
        job = self.active.get(job_id)
        if job is None or status.status in FINAL_STATES:
            return status
        if reason := job.store_problem or job.commit_delay:
            return replace(status, status="delayed", reason=reason)
        if job.is_committing:
            return replace(status, status="running", progress=Progress("commit", 0, 0, 0))
        if job.execution:
            return abbreviate_status(job.execution.describe_progress(status))
        return status

    async def wait_for_job(self, job_id: str, timeout: float) -> JobStatus:
        """Return the job's status when it is final, or after `timeout` seconds."""
        if job := self.active.get(job_id):
            with suppress(TimeoutError):
                await asyncio.wait_for(job.finished.wait(), timeout)
        return self.get_status(job_id)

    async def load_result(self, job_id: str, manifest: ManifestForm = "full") -> bytes:
        status = catalog.get_job(self._repository, job_id)
        if status.status not in FINAL_STATES:
            raise ApiError("conflict", f"Job {job_id} has not finished.")
        stored = self._latest_result[1] if self._latest_result[0] == job_id else None
        stored = stored or await catalog.load_stored_result(self._repository, job_id)
        if status.status != "complete" or (manifest == "compact" and status.assignment_log):
            return stored
        async with self._rendering_lock.acquire(status.kind):
            return await defer_cancellation(  # its thread uses `_block_lists`
                catalog.render_result(self._repository, status, stored, manifest, self._block_lists)
            )

    async def cancel_job(self, job_id: str, submitter: Submitter = UNNAMED_SUBMITTER) -> JobStatus:
        """Cancel the job unless it is final, and return its status."""
        status = catalog.get_job(self._repository, job_id)
        if (status.submitter, status.submitter_role) != submitter:
            submitter.check_role("administer", "Cancelling the job of another submitter")
        if status.status in FINAL_STATES:  # a write could follow a deletion, and undo it
            return status
        status = replace(status, status="cancelled")
        commit = self.active[job_id].commit if job_id in self.active and status.snapshot else None
        content = encode_unsuccessful_job(status, commit)
        await self._save_final_status(status, content, canceller=submitter)
        is_cancelled = self._repository.jobs.get(job_id, status).status == "cancelled"
        if is_cancelled and (job := self.active.get(job_id)):
            job.task.cancel()
        return self.get_status(job_id)

    async def delete_job(
        self, job_id: str, submitter: Submitter = UNNAMED_SUBMITTER, event: str = "job_deleted"
    ) -> None:
        status = catalog.get_job(self._repository, job_id)
        if status.status not in FINAL_STATES:
            raise ApiError("conflict", f"Job {job_id} has not finished. Cancel it first.")
        if model := records.index_retained_jobs(self._repository).get(job_id):
            raise ApiError(
                "conflict",
                f"Job {job_id} has a result that model {model!r} keeps. To free its space, shorten "
                f"the model's history with `fewround model update {model} --keep N`.",
            )
        async with self._assignment_lock.acquire(status.kind):
            log_id = self._assignment_logs.get(status.dataset, ("",))[0]
            users = (job for job in self._repository.jobs.values() if job.assignment_log == log_id)
            if log_id and all(job.job_id == job_id for job in users):
                del self._assignment_logs[status.dataset]  # the log is deleted with the job
            audit = _audit_job_event(event, status, submitter.name, job_submitter=status.submitter)
            with suppress(KeyError), audit:  # `KeyError` if a concurrent request deleted it
                await self._repository.delete_job(job_id)
        if self._job_ids_by_key.get(_get_scoped_key(status)) == job_id:
            del self._job_ids_by_key[_get_scoped_key(status)]

    def begin_assignment_log(self, dataset: str, head: LogHead) -> None:
        """`head` is a result of `prepare_log`. It is ignored if a job has begun a log."""
        self._assignment_logs.setdefault(dataset, ("", head))

    async def prepare_assignment_log(self, dataset: str) -> None:
        """Compute the checkpoint that this leader's first result needs, once there is a plan."""
        while dataset not in self._assignment_logs:
            if prepared := self._driver.core.get_prepared_plan(dataset):
                snapshot, plan = prepared
                if plan.parts and not plan.unassigned_rows:
                    head = await asyncio.to_thread(prepare_log, plan.parts, snapshot)
                    self.begin_assignment_log(dataset, head)
                return
            await asyncio.sleep(_PLAN_POLL_SECONDS)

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
        if submission.snapshot or _get_commit(submission):
            return CheckResult()
        status = _create_status(submission, dataset.latest_snapshot or "", submitter)
        if await self._find_equivalent_job(status, submission):
            return CheckResult()
        return await self._submission_check.check_dataset(dataset.name, submission.delay_timeout)

    async def _find_repeated_refusal(
        self, submission: AnySubmission, submitter: Submitter
    ) -> JobStatus | None:
        """Return the key's job if it was refused after its commit, and no file has changed."""
        if not (commit := _get_commit(submission)):
            return None
        earlier = self._find_keyed_job(_create_status(submission, "", submitter))
        if not (earlier and earlier.reason and earlier.snapshot) or earlier.reason.retryable:
            return None
        if not await self._is_same_request(earlier, submission):
            return None
        parent = self._repository.datasets[earlier.dataset].latest_snapshot
        key = earlier.idempotency_key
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

    async def _resume_in_order(self, queue: dict[str, asyncio.Event]) -> None:
        """The core starts jobs as they open, and concurrent ones would open in any order."""
        for job_id, may_resume in queue.items():
            may_resume.set()
            for _ in range(_RESUMPTION_POLL_COUNT):
                if job_id in self.active and job_id not in self._driver.core.jobs:
                    await asyncio.sleep(_RESUMPTION_POLL_SECONDS)

    def _is_waiting(self, job_id: str) -> bool:
        job, run = self.active[job_id], self._driver.core.jobs.get(job_id)
        status = self._repository.jobs.get(job_id)
        if job.is_committing and status and self._driver.core.is_awaiting_members(status.dataset):
            return True
        is_paused = run and (run.delay_reason or not run.is_admitted)
        return bool(is_paused or job.store_problem or job.commit_delay)

    def _start_job(
        self, status: JobStatus, submission: AnySubmission | None, usage: JobUsage
    ) -> _ActiveJob:
        job = _ActiveJob(self._create_task(self._run_job(status, submission)), usage)
        self.active[status.job_id] = job
        job.task.add_done_callback(lambda _: self.active.pop(status.job_id).finished.set())
        return job

    async def _run_job(self, status: JobStatus, submission: AnySubmission | None) -> None:
        """`submission` is None for a job that an earlier leader accepted."""
        job = self.active[status.job_id]
        try:
            await self.attempts.wait_for_turn(status)
            if submission is None:
                submission = await self._repository.load_submission(status.job_id)
                job.usage = _measure_usage(status, submission)
                await job.may_resume.wait()
            async with EarlyRun(partial(self._execute_job, status, submission)) as early:
                if commit := _get_commit(submission):
                    status = await _retry_while_full(
                        job, partial(self._commit_delivery, status, submission, commit, early)
                    )
                elif job.candidate:
                    early.start_job(job.candidate[0])
                    status = await job.candidate[1]
                    await early.record_commit(status.snapshot)
                result = await early.wait_for_result()
            if result is None:
                snapshot = await self._load_snapshot(status)
                result = await self._execute_job(status, submission, snapshot)
            await self._deferred_comparisons.check_snapshot(status.dataset, status.snapshot)
            assert job.execution
            manifest = replace(result.manifest, submitter=status.submitter)
            held = await self.lineage.list_held_deliveries(status)
            result = replace(result, commit=job.commit, manifest=manifest, held_deliveries=held)
            schedule_preparation(self._repository, self._driver, status, job.execution)
            return await _retry_while_full(
                job, partial(self._save_result, status, job.execution, result)
            )
        except RefusalError as error:
            status = replace(status, status="refused", reason=error.reason)
        except (LeadershipLostError, StoreUnavailableError):
            raise
        except (ApiError, ConflictError, JobFailedError) as error:
            if isinstance(error, ApiError) and error.code in ("not_leader", "store_behind"):
                return None  # the next leader resumes the job
            status = replace(status, status="failed", error=str(error))
        except Exception as error:
            logger.exception("job_failed", job_id=status.job_id)
            status = replace(status, status="failed", error=f"Internal error: {error!r}")
        finally:
            if job.execution:
                job.execution.close_job()
        content = encode_unsuccessful_job(status, job.commit)
        return await _retry_while_full(job, partial(self._save_final_status, status, content))

    async def _save_result(self, status: JobStatus, execution: Execution, result: Result) -> None:
        async with self._assignment_lock.acquire(status.kind):
            log_id, head = self._assignment_logs.get(status.dataset, ("", LogHead()))
            stored = await asyncio.to_thread(
                create_stored_result, result, execution.records, execution.snapshot, head
            )
            log_id = status.job_id if 0 in stored.entries else log_id
            status = replace(
                status, status="complete", assignment_log=log_id, assignment_indices=stored.indices
            )
            # A cancellation is saved first, so the write fails if this task is cancelled.
            await self._save_final_status(status, stored.content, stored.entries)
            if (saved := self._repository.jobs.get(status.job_id)) and saved.assignment_log:
                self._assignment_logs[status.dataset] = log_id, stored.head
                changes = result.changes if isinstance(result, FitResult) else None
                if changes and changes.exceeds_max_rate_change:
                    await metrics.record_failure(self._repository, status.dataset, "broken_limit")

    async def _commit_delivery(
        self, status: JobStatus, submission: AnySubmission, request: CommitRequest, early: EarlyRun
    ) -> JobStatus:
        """Return `status` with the commit's snapshot.

        The commit has the job's key, so a resumed or repeated job gets the same snapshot.
        """
        job = self.active[status.job_id]
        key = status.idempotency_key or status.job_id
        request = replace(request, idempotency_key=key, request_id=status.job_id)
        if status.snapshot:  # the commit is done, so files that have arrived since do not matter
            request = replace(request, parent=None)
        elif (
            job.may_resume.is_set()
            and self._repository.is_restored_since(status.submitted_at)
            and request.expect_rows is None
            and not (request.deliveries or request.table_versions)
            and (request.files is None or not all(request.files.values()))
        ):
            message = (
                "The store was restored after this job's submission, so its commit may have run "
                "already, on other files. Submit it again when the delivery is complete."
            )
            await metrics.record_failure(self._repository, status.dataset, "refused_commit")
            raise RefusalError("commit_refused", message)
        commit = partial(
            self._run_commit, status.dataset, request, status.submitter, early.start_job
        )
        deadline = time.monotonic() + submission.delay_timeout
        job.is_committing = True
        try:
            outcome = await commit()
            while job.may_resume.is_set() and await self._wait_for_members(job, outcome, deadline):
                outcome = await commit()
            job.commit = outcome
        finally:
            job.is_committing = False
        if outcome.obstacles:
            message = " ".join(obstacle.message for obstacle in outcome.obstacles)
            paths = dict.fromkeys(path for obstacle in outcome.obstacles for path in obstacle.paths)
            raise RefusalError("commit_refused", message, paths)
        status = replace(status, snapshot=outcome.snapshot or "")
        await early.record_commit(status.snapshot)
        with suppress(StoreFullError):  # the final status has the snapshot too
            await self._repository.save_job(status, submission)
        return status

    async def _wait_for_members(
        self, job: _ActiveJob, outcome: CommitOutcome, deadline: float
    ) -> bool:
        """Return whether a member that the refusal names has connected before `deadline`.

        After a power loss, the workers of a resumed job start at different times.
        """
        registry = self._driver.core.registry
        named = {worker for obstacle in outcome.obstacles for worker in obstacle.workers}
        absent = named.intersection(outcome.silent_workers) - registry.list_known_workers()
        message = (
            "The commit waits for these members, which have not connected since the leader "
            f"started: {abbreviate_names(sorted(absent))}. Start them, or retire them."
        )
        try:
            job.commit_delay = create_reason("unreachable_blocks", message, sorted(absent))
            while absent and time.monotonic() < deadline:
                members = set(self._repository.datasets[outcome.dataset].members)
                if not absent <= members - registry.list_known_workers():
                    return True
                await asyncio.sleep(_MEMBER_POLL_SECONDS)
            return False
        finally:
            job.commit_delay = None

    async def _load_snapshot(self, status: JobStatus) -> Snapshot:
        if not status.snapshot:
            message = f"Nothing is committed yet. Run `fewround dataset commit {status.dataset}`."
            raise RefusalError("uncommitted_changes", message, [status.dataset])
        catalog.check_unexpired(self._repository.datasets[status.dataset], status.snapshot)
        return await self._repository.load_snapshot(status.dataset, status.snapshot)

    async def _execute_job(
        self,
        status: JobStatus,
        submission: AnySubmission,
        snapshot: Snapshot,
        is_committed: asyncio.Event | None = None,
    ) -> Result:
        """With `is_committed`, `snapshot` is the candidate of an `EarlyRun`."""
        repository, has_commit = self._repository, _get_commit(submission) is not None
        fits, new_blocks = await catalog.load_fits(repository, submission), None
        kind, deliveries, removed_blocks = get_job_kind(submission), {}, None
        if kind.previous_field and (previous := fits.get(kind.previous_field)):
            new_blocks = await catalog.list_new_blocks(repository, previous, snapshot)
            if new_blocks is not None:
                removed_blocks = await describe_removed_blocks(repository, previous, snapshot)
            if status.model and new_blocks:
                deliveries = await self.lineage.group_new_blocks(
                    status.dataset, previous.snapshot, snapshot.id
                )
        await repository.load_blocks(repository.datasets[status.dataset])
        members = repository.datasets[status.dataset].members
        candidate = LatestCommit(members, cast(PackedBlocks[HeldBlock], snapshot.table))

        def get_latest_commit() -> LatestCommit:
            is_early = is_committed and not is_committed.is_set()
            return candidate if is_early else self._get_latest_commit(status.dataset)

        record = repository.datasets[status.dataset].snapshots.get(snapshot.id)
        job = JobOpened(
            job_id=status.job_id,
            snapshot=snapshot,
            committed_at=record.summary.committed_at if record else 0.0,
            is_scanned=has_commit or is_committed is not None,
            scanned_workers=self.active[status.job_id].scanned_workers,
            priority=status.priority,
            submitted_at=status.submitted_at,
            delay_timeout=submission.delay_timeout,
            age=self.active[status.job_id].age,
            client=submission.client,
            expected_share=estimate_work_share(submission, fits, new_blocks, snapshot.row_count),
            get_latest_commit=get_latest_commit,
        )
        data = DataIdentity(status.dataset, snapshot.id)
        program = create_program(submission, fits, new_blocks, deliveries, data)
        levels = self._levels if kind.uses_cached_levels else LevelsCache()
        execution = Execution(self._driver, job, program, set(members), levels, is_committed)
        self.active[status.job_id].execution = execution
        result = await execution.run_job(partial(self.attempts.wait_for_turn, status))
        if isinstance(result, FitResult) and result.changes:
            result.changes.removed_blocks = removed_blocks
        return result

    def _get_latest_commit(self, dataset: str) -> LatestCommit:
        """Return the same object until the dataset changes."""
        blocks = self._repository.get_latest_blocks(dataset)
        members = self._repository.datasets[dataset].members
        known = self._latest_commits.get(dataset)
        if known is None or known.blocks is not blocks or known.members is not members:
            known = self._latest_commits[dataset] = LatestCommit(members, blocks)
        return known

    async def _save_final_status(
        self,
        status: JobStatus,
        content: bytes,
        assignments: dict[int, bytes] | None = None,
        canceller: Submitter | None = None,
    ) -> None:
        status = replace(abbreviate_status(status), finished_at=time.time())
        with suppress(ConflictError):  # the first final status is kept
            code = status.reason.code if status.reason else None
            submitter = canceller.name if canceller else status.submitter
            with _audit_job_event("job_finished", status, submitter, code=code):
                await self._repository.finish_job(status, content, assignments)
            self._latest_result = (status.job_id, content)
            metrics.FINISHED_JOBS.labels(status.status).inc()
            metrics.JOB_SECONDS.observe(time.time() - status.submitted_at)
            if status.status in ("refused", "failed") and code != "commit_refused":
                cause = f"{status.status}_job"
                await metrics.record_failure(self._repository, status.dataset, cause)


async def _retry_while_full(job: _ActiveJob, save: Callable[[], Awaitable[_Value]]) -> _Value:
    while True:
        try:
            value, job.store_problem = await save(), None
            return value
        except StoreFullError as error:
            message = f"The result cannot be saved yet. {error}"
            job.store_problem = Reason("limit_exceeded", message, True, ())
            await asyncio.sleep(_FULL_STORE_RETRY_SECONDS)


def _get_commit(submission: AnySubmission) -> CommitRequest | None:
    return submission.commit if isinstance(submission, RefitSubmission) else None


def _get_scoped_key(job: JobStatus) -> tuple[str | None, str | None]:
    """Administrators share their idempotency keys, so that one can repeat another's night."""
    return None if job.submitter_role == "administer" else job.submitter, job.idempotency_key


def _measure_usage(status: JobStatus, submission: AnySubmission | None) -> JobUsage:
    submitter = Submitter(status.submitter, cast(Role, status.submitter_role))
    return JobUsage(submitter, estimate_decoded_bytes(msgspec.json.encode(submission)))


def _audit_job_event(
    event: str, job: JobStatus, submitter: str | None, **fields: object
) -> AbstractContextManager[None]:
    fields |= {name: getattr(job, name) for name in ("job_id", "kind", "dataset", "status")}
    return audit_write(event, submitter=submitter, **fields)


def _create_status(submission: AnySubmission, snapshot_id: str, submitter: Submitter) -> JobStatus:
    return JobStatus(
        job_id=secrets.token_hex(8),
        kind=get_job_kind(submission).name,
        dataset=submission.dataset,
        snapshot=snapshot_id,
        status="queued",
        submitted_at=time.time(),
        submitter=submitter.name,
        submitter_role=submitter.role,
        priority=submission.priority,
        idempotency_key=submission.idempotency_key,
        request_id=submission.request_id,
        submission_digest=compute_submission_digest(submission),
    )
