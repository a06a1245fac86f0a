"""The commit that a job makes before it runs, as for `refit --commit`."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.commits.keys import resolve_job_key
from fewround.coordinator.driver import Driver
from fewround.coordinator.jobs.active_job import ActiveJob
from fewround.coordinator.jobs.early_run import EarlyRun
from fewround.coordinator.jobs.job_submissions import (
    RunCommit,
)
from fewround.errors import RefusalError, abbreviate_names, create_reason
from fewround.protocol.api import (
    AnySubmission,
    CommitRequest,
    JobStatus,
)
from fewround.protocol.commit import CommitOutcome
from fewround.store.interface import (
    StoreFullError,
)
from fewround.store.repository import Repository

_MEMBER_POLL_SECONDS = 0.1


class JobCommits:
    def __init__(self, repository: Repository, driver: Driver, run_commit: RunCommit) -> None:
        self._repository = repository
        self._driver = driver
        self._run_commit = run_commit

    async def commit_delivery(
        self,
        job: ActiveJob,
        status: JobStatus,
        submission: AnySubmission,
        request: CommitRequest,
        early: EarlyRun,
    ) -> JobStatus:
        """Return `status` with the commit's snapshot.

        The commit has the job's key, so a resumed or repeated job gets the same snapshot.
        """
        key = resolve_job_key(self._repository.datasets[status.dataset], status)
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
            await metrics.record_failure(
                self._repository, status.dataset, "refused_commit", message
            )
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
        self, job: ActiveJob, outcome: CommitOutcome, deadline: float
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
