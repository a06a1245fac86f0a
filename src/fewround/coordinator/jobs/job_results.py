"""The durable ends of jobs: saving, loading and deleting their results."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, nullcontext, suppress

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator import catalog, metrics
from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.foreground import run_in_foreground
from fewround.coordinator.job_lock import JobLock
from fewround.coordinator.jobs.execution import Execution
from fewround.coordinator.jobs.output_records import withdraw_output
from fewround.coordinator.manifests.assignments import LogHead, prepare_log
from fewround.coordinator.manifests.block_lists import BlockLists, ListedBlocks
from fewround.coordinator.manifests.compact import convert_to_compact, create_saved_result
from fewround.coordinator.manifests.documents import abbreviate_status
from fewround.coordinator.manifests.full import create_expansion
from fewround.coordinator.models import records
from fewround.node import defer_cancellation
from fewround.protocol.api import (
    FINAL_STATES,
    JobStatus,
)
from fewround.protocol.manifest_parts import BlockList, Expansion, SplitResult
from fewround.protocol.results import FitResult, ManifestForm, Result, encode_json
from fewround.results.full_manifests import expand_result, insert_blocks
from fewround.store.audit_lines import audit_write
from fewround.store.interface import (
    ConflictError,
)
from fewround.store.repository import Repository

_PLAN_POLL_SECONDS = 0.25
_MINIMUM_OWN_LOG_PARAMETER_COUNT = 1000  # its covariance has 20 MB, far more than a checkpoint


class JobResults:
    """The complete results of a dataset share a log of their assignments."""

    def __init__(self, repository: Repository, driver: Driver) -> None:
        self._repository = repository
        self._driver = driver
        self._rendering_lock = JobLock()  # a full manifest can take hundreds of megabytes
        self._expansion_lock = JobLock()  # it takes about 80 bytes for each block
        self._block_lists = BlockLists()
        self._assignment_lock = JobLock()
        self._assignment_logs: dict[str, tuple[str, LogHead]] = {}  # with its id, by dataset

    async def save_result(self, status: JobStatus, execution: Execution, result: Result) -> None:
        """A result that takes seconds to encode gets its own log, so that no other job waits."""
        has_own_log = _is_large_fit(result) and status.kind != "refit"
        logs = {} if has_own_log else self._assignment_logs
        lock = self._assignment_lock.acquire(status.kind, status.priority)
        async with nullcontext() if has_own_log else lock:
            log_id, head = logs.get(status.dataset, ("", LogHead()))
            saved = await run_in_foreground(
                create_saved_result, result, execution.records, execution.snapshot, head
            )
            log_id = status.job_id if 0 in saved.entries else log_id
            status = replace(
                status, status="complete", assignment_log=log_id, assignment_indices=saved.indices
            )
            # A cancellation is saved first, so the write fails if this task is cancelled.
            await self.save_final_status(status, saved.content, saved.entries)
            if (current := self._repository.jobs.get(status.job_id)) and current.assignment_log:
                logs[status.dataset] = log_id, saved.head
                changes = result.changes if isinstance(result, FitResult) else None
                if changes and changes.exceeds_max_rate_change:
                    await metrics.record_failure(self._repository, status.dataset, "broken_limit")

    async def save_final_status(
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
            with audit_job_event("job_finished", status, submitter, code=code):
                await self._repository.finish_job(status, content, assignments)
            metrics.FINISHED_JOBS.labels(status.status).inc()
            metrics.JOB_SECONDS.observe(time.time() - status.submitted_at)
            if status.status in ("refused", "failed") and code != "commit_refused":
                cause = f"{status.status}_job"
                await metrics.record_failure(self._repository, status.dataset, cause)

    async def load_result(self, job_id: str, manifest: ManifestForm = "full") -> bytes:
        status, saved = await self._load_saved_result(job_id)
        if status.status != "complete" or (manifest == "compact" and status.assignment_log):
            return saved
        listed = await self._list_blocks(status)
        expansion = (
            await self._create_expansion(status, saved, listed) if status.assignment_log else None
        )

        def render_document() -> bytes:
            blocks = msgspec.json.decode(listed.content, type=BlockList)
            if expansion:
                return expand_result(saved, expansion, blocks)
            content = insert_blocks(saved, blocks, listed.block_count)
            return content if manifest == "full" else convert_to_compact(content)

        async with self._rendering_lock.acquire(status.kind, status.priority):
            return await defer_cancellation(asyncio.to_thread(render_document))

    async def load_split_result(self, job_id: str) -> bytes:
        """Return what a client needs for the full form, besides the job's `load_block_list`."""
        status, saved = await self._load_saved_result(job_id)
        if not (status.status == "complete" and status.assignment_log):
            return encode_json(SplitResult(Raw(await self.load_result(job_id))))
        expansion = await self._create_expansion(status, saved, await self._list_blocks(status))
        return encode_json(SplitResult(Raw(saved), expansion))

    async def load_block_list(
        self, job_id: str, known_digest: str, wait_for_tasks: Callable[[], Awaitable[object]]
    ) -> bytes | BlockList:
        """Return the blocks of the job's snapshot, or only their digest if it is `known_digest`."""
        status = catalog.get_job(self._repository, job_id)
        dataset = self._repository.datasets.get(status.dataset)
        has_snapshot = dataset is not None and status.snapshot in dataset.snapshots
        if status.status != "complete" and (status.status in FINAL_STATES or not has_snapshot):
            return BlockList()
        snapshot = await self._repository.load_snapshot(status.dataset, status.snapshot)
        if snapshot.digest == known_digest:
            return BlockList(known_digest)
        if not self._block_lists.find_blocks(snapshot):
            await wait_for_tasks()
        return (await self._list_blocks(status)).content

    async def _load_saved_result(self, job_id: str) -> tuple[JobStatus, bytes]:
        status = catalog.get_job(self._repository, job_id)
        if status.status not in FINAL_STATES:
            raise ApiError("conflict", f"Job {job_id} has not finished.")
        return status, await catalog.load_saved_result(self._repository, job_id)

    async def _list_blocks(self, status: JobStatus) -> ListedBlocks:
        snapshot = await self._repository.load_snapshot(status.dataset, status.snapshot)
        if listed := self._block_lists.find_blocks(snapshot):
            return listed
        async with self._rendering_lock.acquire(status.kind, status.priority):
            return await defer_cancellation(
                asyncio.to_thread(self._block_lists.load_blocks, snapshot)
            )

    async def _create_expansion(
        self, status: JobStatus, saved: bytes, listed: ListedBlocks
    ) -> Expansion:
        async def run_steps() -> Expansion:
            assignments = await catalog.load_assignments(
                self._repository, status, self._block_lists
            )
            return await run_in_foreground(
                create_expansion, saved, listed, assignments, status.assignment_indices
            )

        async with self._expansion_lock.acquire(status.kind, status.priority):
            return await defer_cancellation(run_steps())

    async def delete_job(self, status: JobStatus, submitter: Submitter, event: str) -> None:
        job_id = status.job_id
        if status.status not in FINAL_STATES:
            raise ApiError("conflict", f"Job {job_id} has not finished. Cancel it first.")

        def check_unused() -> None:
            if model := records.index_retained_jobs(self._repository).get(job_id):
                raise ApiError(
                    "conflict",
                    f"Job {job_id} has a result that model {model!r} keeps. To free its space, "
                    f"shorten the model's history with `fewround model update {model} --keep N`.",
                )

        check_unused()
        if status.status != "complete":
            await withdraw_output(self._repository, job_id)
        async with self._assignment_lock.acquire(status.kind, status.priority):
            log_id = self._assignment_logs.get(status.dataset, ("",))[0]
            users = (job for job in self._repository.jobs.values() if job.assignment_log == log_id)
            if log_id and all(job.job_id == job_id for job in users):
                del self._assignment_logs[status.dataset]  # the log is deleted with the job
            audit = audit_job_event(event, status, submitter.name, job_submitter=status.submitter)
            with suppress(KeyError), audit:  # `KeyError` if a concurrent request deleted it
                await self._repository.delete_job(job_id, check_unused)  # a run may be new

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


def _is_large_fit(result: Result) -> bool:
    covariance = result.covariance if isinstance(result, FitResult) else None
    return len(covariance or ()) >= _MINIMUM_OWN_LOG_PARAMETER_COUNT


def audit_job_event(
    event: str, job: JobStatus, submitter: str | None, **fields: object
) -> AbstractContextManager[None]:
    fields |= {name: getattr(job, name) for name in ("job_id", "kind", "dataset", "status")}
    return audit_write(event, submitter=submitter, **fields)
