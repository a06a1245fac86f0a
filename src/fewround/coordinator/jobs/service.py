"""The execution of jobs, from their acceptance or resumption until their final status."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, cast

import structlog
from msgspec.structs import replace

from fewround.coordinator import catalog
from fewround.coordinator.access.quotas import JobUsage
from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER, Submitter
from fewround.coordinator.commits.hashing.deferred import DeferredComparisons
from fewround.coordinator.core.events import JobOpened, LatestCommit
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError, JobFailedError
from fewround.coordinator.jobs.active_job import ActiveJob
from fewround.coordinator.jobs.attempts import JobAttempts
from fewround.coordinator.jobs.early_run import EarlyRun
from fewround.coordinator.jobs.equal_jobs import EqualJobs, compute_sharing_key
from fewround.coordinator.jobs.execution import Execution
from fewround.coordinator.jobs.job_commits import JobCommits
from fewround.coordinator.jobs.job_memory import estimate_fit_bytes
from fewround.coordinator.jobs.job_results import JobResults
from fewround.coordinator.jobs.job_submissions import (
    JobSubmissions,
    RunCommit,
    create_status,
    get_commit,
    measure_usage,
)
from fewround.coordinator.jobs.levels_cache import LevelsCache
from fewround.coordinator.jobs.outputs import Outputs
from fewround.coordinator.jobs.preparations import schedule_preparation
from fewround.coordinator.jobs.removed_files import FileComparisons
from fewround.coordinator.jobs.replaced_blocks import ReplacedBlocks, find_row_counts
from fewround.coordinator.jobs.resumption.exchange_log import ExchangeLog, LogBudget
from fewround.coordinator.manifests.documents import abbreviate_status, encode_unsuccessful_job
from fewround.coordinator.models.lineage import Lineage
from fewround.errors import RefusalError
from fewround.programs.jobs import create_program, estimate_work_share
from fewround.protocol.api import (
    FINAL_STATES,
    AnySubmission,
    JobStatus,
    Progress,
    ScoringSubmission,
)
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Program
from fewround.protocol.job_kinds import get_job_kind
from fewround.protocol.results import FitResult, Result
from fewround.protocol.saved_fits import DataIdentity
from fewround.store.interface import (
    ConflictError,
    LeadershipLostError,
    StoreUnavailableError,
)
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository

_SCAN_REUSE_SECONDS = 60.0  # for which the jobs of a run rely on the scan of its commit
_MINIMUM_RELOADED_BYTES = 2**18  # of a decoded submission, which a queued job does not keep
_RESUMPTION_POLL_SECONDS = 0.002
_RESUMPTION_POLL_COUNT = 100  # it limits the wait for a job that commits or loads a snapshot

logger = structlog.get_logger()

CreateTask = Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]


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
        self.active: dict[str, ActiveJob] = {}
        self.attempts = JobAttempts(repository, self.active, self._is_waiting)
        self.lineage = Lineage(repository, partial(find_row_counts, driver))
        self.outputs = Outputs(repository, driver)
        self._repository = repository
        self._driver = driver
        self._create_task = create_task
        self._commits = JobCommits(repository, driver, run_commit)
        self._deferred_comparisons = deferred_comparisons
        self._comparisons = FileComparisons(repository)
        self._levels = LevelsCache()
        self._log_budget = LogBudget()
        self._equal_jobs = EqualJobs()
        self._latest_commits: dict[str, LatestCommit] = {}  # by dataset
        # By dataset, the id of the latest candidate of a run, and when its scan expires.
        self._scanned_candidates: dict[str, tuple[str, float]] = {}
        self._results = JobResults(repository, driver)
        self._submissions = JobSubmissions(repository, driver, run_commit, self._results, self)
        self.submit_job = self._submissions.submit_job
        self.load_result = self._results.load_result
        self.load_split_result = self._results.load_split_result
        self.load_block_list = self._results.load_block_list
        self.begin_assignment_log = self._results.begin_assignment_log
        self.prepare_assignment_log = self._results.prepare_assignment_log

    def resume_jobs(self) -> None:
        """Each job keeps its age, and its position among those of its priority and kind."""
        statuses = list(self._repository.jobs.values())  # in the order of submission
        unfinished = [item for item in enumerate(statuses) if item[1].status not in FINAL_STATES]
        self._create_task(self.attempts.resume_jobs([status.job_id for _, status in unfinished]))
        queues: defaultdict[tuple[int, str], dict[str, asyncio.Event]] = defaultdict(dict)
        for index, status in unfinished:
            logger.info("job_resumed", job_id=status.job_id)
            job = self._start_job(status, None, measure_usage(status, None))
            job.age = (len(statuses) - index) / len(unfinished)
            queues[status.priority, status.kind][status.job_id] = job.may_resume
        for queue in queues.values():
            self._create_task(self._resume_in_order(queue))
        self._remove_abandoned_outputs()

    def start_accepted_job(
        self,
        status: JobStatus,
        submission: AnySubmission,
        usage: JobUsage,
        scanned_workers: frozenset[str] | None,
    ) -> None:
        """Start a job that the store has saved, or let its early job continue."""
        if (job := self.active.get(status.job_id)) and job.candidate:
            job.candidate[1].set_result(status)
        else:
            self._start_job(status, submission, usage).scanned_workers = scanned_workers

    def start_early_job(
        self, submission: AnySubmission, submitter: Submitter, candidate: Snapshot
    ) -> str:
        """Start the exchanges on a commit's `candidate`, and return the job's id.

        No client sees the job unless `submit_job` accepts it; otherwise it must be discarded.
        """
        status = create_status(submission, candidate.id, submitter)
        expires_at = time.monotonic() + _SCAN_REUSE_SECONDS
        self._scanned_candidates[candidate.dataset] = candidate.id, expires_at
        job = self._start_job(status, submission, measure_usage(status, None))
        job.candidate = candidate, asyncio.get_running_loop().create_future()
        return status.job_id

    def discard_early_job(self, job_id: str) -> None:
        """End the job, unless it was accepted."""
        if job_id in self.active and job_id not in self._repository.jobs:
            self.active[job_id].task.cancel()

    async def save_progress(self) -> None:
        """Save the replies of the running jobs, for the next leader."""
        jobs = (job for job in self.active.values() if not job.task.cancelling())
        executions = [job.execution for job in jobs if job.execution]
        await asyncio.gather(*(execution.save_progress() for execution in executions))

    def list_usages(self) -> list[JobUsage]:
        return [job.usage for job in self.active.values()]

    def list_run_tasks(self) -> list[asyncio.Task[None]]:
        """Return the task of each unfinished job that a run has submitted."""
        jobs = self._repository.jobs
        return [job.task for key, job in self.active.items() if key in jobs and jobs[key].model]

    def raise_priority(self, job_id: str, priority: int) -> None:
        """Let an unfinished job run with at least `priority`, during this leadership."""
        if job := self.active.get(job_id):
            job.priority = max(job.priority, priority)
            if job.execution:
                job.execution.raise_priority(priority)

    def is_delayed(self, job_id: str, readable: Snapshot | None = None) -> bool:
        """Return whether the job lacks rows. With `readable`, those must not be that snapshot's."""
        job = self.active.get(job_id)
        run = job.execution.get_core_job() if job and job.execution else None
        if run is None or readable is None:
            return bool(run and run.delay_reason)
        return run.is_delayed_by_other_rows(readable)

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

    async def wait_for_job(self, job_id: str, timeout: float | None) -> JobStatus:
        """Return the job's status when it is final, or after `timeout` seconds."""
        if job := self.active.get(job_id):
            with suppress(TimeoutError):
                await asyncio.wait_for(job.finished.wait(), timeout)
        return self.get_status(job_id)

    async def cancel_job(self, job_id: str, submitter: Submitter = UNNAMED_SUBMITTER) -> JobStatus:
        """Cancel the job unless it is final, and return its status."""
        status = catalog.get_job(self._repository, job_id)
        if (status.submitter, status.submitter_role) != (submitter.name, submitter.role):
            submitter.check_role("administer", "Cancelling the job of another submitter")
        if status.status in FINAL_STATES:  # a write could follow a deletion, and undo it
            return status
        status = replace(status, status="cancelled")
        commit = self.active[job_id].commit if job_id in self.active and status.snapshot else None
        content = encode_unsuccessful_job(status, commit)
        await self._results.save_final_status(status, content, canceller=submitter)
        is_cancelled = self._repository.jobs.get(job_id, status).status == "cancelled"
        if is_cancelled and (job := self.active.get(job_id)):
            job.task.cancel()
            self._remove_abandoned_outputs()
        return self.get_status(job_id)

    async def delete_job(
        self, job_id: str, submitter: Submitter = UNNAMED_SUBMITTER, event: str = "job_deleted"
    ) -> None:
        status = catalog.get_job(self._repository, job_id)
        await self._results.delete_job(status, submitter, event)
        self._submissions.release_key(status)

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
        is_paused = run and (run.delay_reason or run.is_paused or not run.is_admitted)
        is_following = job.execution and job.execution.followed_execution
        return bool(is_paused or is_following or job.store_problem or job.commit_delay)

    def _start_job(
        self, status: JobStatus, submission: AnySubmission | None, usage: JobUsage
    ) -> ActiveJob:
        job = ActiveJob(self._create_task(self._run_job(status, submission)), usage)
        self.active[status.job_id] = job
        job.priority = status.priority
        job.task.add_done_callback(lambda _: self.active.pop(status.job_id).finished.set())
        return job

    async def _run_job(self, status: JobStatus, submission: AnySubmission | None) -> None:
        """`submission` is None for a job that an earlier leader accepted."""
        job = self.active[status.job_id]
        try:
            await self.attempts.wait_for_turn(status)
            if submission is None:
                submission = await self._repository.load_submission(status.job_id)
                job.usage = measure_usage(status, submission)
                if job.usage.byte_count >= _MINIMUM_RELOADED_BYTES and not job.may_resume.is_set():
                    del submission  # all queued jobs would hold theirs at once
                    await job.may_resume.wait()
                    submission = await self._repository.load_submission(status.job_id)
                await job.may_resume.wait()
            async with EarlyRun(partial(self._execute_job, status, submission)) as early:
                if commit := get_commit(submission):
                    status = await job.retry_while_full(
                        partial(
                            self._commits.commit_delivery, job, status, submission, commit, early
                        )
                    )
                elif job.candidate:
                    early.start_job(job.candidate[0])
                    status = await job.candidate[1]
                    await early.record_commit(status.snapshot)
                result = await early.wait_for_result()
            if result is None:
                snapshot = await self._load_snapshot(status)
                running = self._execute_job(status, submission, snapshot)
                del submission, early  # see `_reload_program`
                result = await running
            await self._deferred_comparisons.check_snapshot(status.dataset, status.snapshot)
            assert job.execution
            manifest = replace(result.manifest, submitter=status.submitter)
            holds = await self.lineage.list_held_deliveries(status.dataset, status.snapshot)
            held = [item for item in holds if item.delivery not in job.unheld_deliveries] or None
            result = replace(result, commit=job.commit, manifest=manifest, held_deliveries=held)
            schedule_preparation(self._repository, self._driver, status, job.execution)
            await job.retry_while_full(
                partial(self._results.save_result, status, job.execution, result)
            )
            return self._remove_abandoned_outputs()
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
        await job.retry_while_full(partial(self._results.save_final_status, status, content))
        return self._remove_abandoned_outputs()

    def _remove_abandoned_outputs(self) -> None:
        for removal in self.outputs.create_removals():
            self._create_task(removal)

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
        repository, has_commit = self._repository, get_commit(submission) is not None
        publish_files = list_excluded = None
        if isinstance(submission, ScoringSubmission):
            self.outputs.check_name(status.job_id, submission)
            arguments = status.job_id, self.active[status.job_id], replace(submission, fit="")
            publish_files = partial(self.outputs.publish_files, *arguments)
            list_excluded = partial(self.outputs.list_excluded_workers, status.dataset)
        fits, new_blocks = await catalog.load_fits(repository, submission), None
        kind, deliveries, removed_blocks = get_job_kind(submission), {}, None
        if previous := fits.get(kind.previous_field or ""):
            new_blocks, removed_blocks = await self._comparisons.compare_with_fit(
                previous, snapshot
            )
            if status.model and new_blocks:
                deliveries = await self.lineage.group_new_blocks(
                    status.dataset, previous.snapshot, snapshot.id, status.model
                )
                self.active[status.job_id].unheld_deliveries = frozenset(
                    name for name, group in deliveries.items() if not group.is_held
                )
        await repository.load_blocks(repository.datasets[status.dataset])
        members = repository.datasets[status.dataset].members
        candidate = LatestCommit(members, cast(PackedBlocks[HeldBlock], snapshot.table))

        def get_latest_commit() -> LatestCommit:
            is_early = is_committed and not is_committed.is_set()
            return candidate if is_early else self._get_latest_commit(status.dataset)

        record = repository.datasets[status.dataset].snapshots.get(snapshot.id)
        scanned_id, expires_at = self._scanned_candidates.get(status.dataset, ("", 0.0))
        follows_scan = (
            bool(status.model) and scanned_id == snapshot.id and time.monotonic() < expires_at
        )
        job = JobOpened(
            job_id=status.job_id,
            snapshot=snapshot,
            committed_at=record.summary.committed_at if record else 0.0,
            is_scanned=has_commit or follows_scan or is_committed is not None,
            scanned_workers=self.active[status.job_id].scanned_workers,
            priority=self.active[status.job_id].priority,
            submitted_at=status.submitted_at,
            delay_timeout=submission.delay_timeout,
            age=self.active[status.job_id].age,
            client=submission.client,
            expected_share=estimate_work_share(submission, fits, new_blocks, snapshot.row_count),
            get_latest_commit=get_latest_commit,
            list_excluded_workers=list_excluded,
        )
        data = DataIdentity(status.dataset, snapshot.id)
        create = partial(create_program, new_blocks=new_blocks, deliveries=deliveries, data=data)
        levels = self._levels if kind.uses_cached_levels else LevelsCache()
        log = ExchangeLog(repository, self._log_budget, self.attempts, status.job_id, snapshot)
        execution = Execution(
            self._driver,
            job,
            create(submission, fits),
            partial(self._reload_program, status.job_id, create),
            set(members),
            levels,
            log,
            is_committed,
            publish_files,
            estimate_fit_bytes(fits.values()),
        )
        if previous and deliveries:
            add_blocks = self.lineage.add_replaced_blocks
            extend = partial(add_blocks, snapshot, previous.snapshot, deliveries)
            execution.replaced_blocks = ReplacedBlocks(self._driver, set(members), extend)
        self.active[status.job_id].execution = execution
        is_large = self.active[status.job_id].usage.byte_count >= _MINIMUM_RELOADED_BYTES
        execution.keeps_queued_program = not is_large or is_committed is not None
        key = None if is_committed else compute_sharing_key(status, submission)
        del submission, fits, previous
        result = await self._equal_jobs.run_job(
            key, execution, partial(self.attempts.wait_for_turn, status)
        )
        if isinstance(result, FitResult) and result.changes:
            result.changes.removed_blocks = removed_blocks
        return result

    async def _reload_program(self, job_id: str, create: Callable[..., Program]) -> Program:
        """Only its program refers to a queued job's submission, so discarding that frees both."""
        submission = await self._repository.load_submission(job_id)
        return create(submission, await catalog.load_fits(self._repository, submission))

    def _get_latest_commit(self, dataset: str) -> LatestCommit:
        """Return the same object until the dataset changes."""
        blocks = self._repository.get_latest_blocks(dataset)
        members = self._repository.datasets[dataset].members
        known = self._latest_commits.get(dataset)
        if known is None or known.blocks is not blocks or known.members is not members:
            known = self._latest_commits[dataset] = LatestCommit(members, blocks)
        return known
