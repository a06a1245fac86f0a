"""The life cycle of runs: one commit, a job for each model, and the verdict on each result.

The store has a run from the write of its commit until its end. A new leader starts it again: each
job has an idempotency key, and the record names the saved verdicts, so no step has a second effect.
"""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial

import structlog
from msgspec.structs import replace

from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.background import log_errors, repeat_after_errors
from fewround.coordinator.commits.steps import report_outcome
from fewround.coordinator.commits.transaction import load_committed_outcome
from fewround.coordinator.errors import ApiError
from fewround.coordinator.jobs.job_submissions import RunCommit
from fewround.coordinator.jobs.service import CreateTask, JobService
from fewround.coordinator.models import decisions, records
from fewround.coordinator.models.decisions import FitPlan
from fewround.coordinator.models.registry import ModelRegistry
from fewround.coordinator.runs import run_submission
from fewround.coordinator.runs.active_run import ActiveRun, EarlyJob
from fewround.coordinator.runs.model_jobs import ModelJobs
from fewround.coordinator.runs.publication import Publisher
from fewround.protocol.commit import TRANSIENT_CODES, CommitOutcome
from fewround.protocol.datasets import Snapshot
from fewround.protocol.models import ModelResult, RunRecord, RunRequest, RunStatus, RunTarget
from fewround.store.interface import StoreFullError
from fewround.store.records import DatasetRecord
from fewround.store.repository import FurtherWrite, Repository, extend_commit

MAXIMUM_UNFINISHED_RUN_COUNT = 32  # of one dataset, so that its backlog stops no other's night
_MAXIMUM_EARLY_JOB_COUNT = 4  # each keeps its result in memory until the commit has ended

logger = structlog.get_logger()


class RunService:
    def __init__(
        self,
        repository: Repository,
        jobs: JobService,
        create_task: CreateTask,
        run_commit: RunCommit,
        check_serving: Callable[[], None],
    ) -> None:
        self.models = ModelRegistry(repository, jobs.lineage)
        self._repository = repository
        self._jobs = jobs
        self._create_task = create_task
        self._run_commit = run_commit
        self._check_serving = check_serving
        self._active: dict[str, ActiveRun] = {}  # by run id, in the order of acceptance
        self._submitted: list[tuple[str, str]] = []  # the run id and dataset of each open request
        self._night_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        active = self._active.values()
        self._model_jobs = ModelJobs(repository, jobs, self.models, active, check_serving)
        self._publisher = Publisher(repository, self.models, jobs.lineage, check_serving)

    def resume_runs(self) -> None:
        for run in records.list_runs(self._repository):
            if run.results is None:
                logger.info("run_resumed", run_id=run.run_id)
                self._start_run(run, {})

    async def submit_run(self, request: RunRequest, submitter: Submitter) -> RunStatus:
        """Commit, and return the status of the run, which is durable unless it is refused."""
        run_id = request.request_id or secrets.token_hex(16)
        request = replace(request, models=run_submission.select_models(self._repository, request))
        self._check_run_count(run_id, request)
        self._submitted.append(entry := (run_id, request.dataset))
        try:
            return await self._submit_run(run_id, request, submitter)
        finally:
            self._submitted.remove(entry)

    def _list_unfinished_ids(self, dataset: str) -> set[str]:
        """Return those of the dataset's runs, including the ones that have yet to commit."""
        ids = {key for key, run in self._active.items() if run.record.request.dataset == dataset}
        return ids | {key for key, name in self._submitted if name == dataset}

    def _check_run_count(self, run_id: str, request: RunRequest) -> None:
        """Refuse a run before its commit. One that has been admitted is not refused afterwards.

        Repetitions of a delayed night do not keep out the commit that may end the delay.
        """
        run_ids = self._list_unfinished_ids(dataset := request.dataset)
        is_repeated = run_id in run_ids or self._find_run(run_id)
        targets = [self._active[key].record.target for key in run_ids if key in self._active]
        repetition_count = min(len(targets) - len(set(targets)), MAXIMUM_UNFINISHED_RUN_COUNT)
        commit, names = request.commit, {target.delivery for target in targets}
        is_new = commit and names.isdisjoint([commit.name, *(x.name for x in commit.deliveries)])
        count = len(run_ids) - (repetition_count if is_new else 0)
        if count >= MAXIMUM_UNFINISHED_RUN_COUNT and not is_repeated:
            raise ApiError(
                "too_many_jobs",
                f"{len(run_ids)} runs of dataset {dataset!r} are unfinished, which is the limit. "
                "Nothing was committed. Wait for some of them, or cancel their jobs.",
            )

    async def _submit_run(
        self, run_id: str, request: RunRequest, submitter: Submitter
    ) -> RunStatus:
        if request.snapshot is not None:
            target = run_submission.resolve_target(
                self._repository, request.dataset, request.snapshot
            )
            await self._accept_run(
                run_id, partial(self._create_write, run_id, request, submitter, {}, target)
            )
            return self.get_status(run_id)
        early_jobs: dict[str, EarlyJob] = {}
        try:
            # The lock makes each night known before the next one's order is checked.
            async with self._night_locks[request.dataset] if request.night else nullcontext():
                return await self._commit_and_accept(run_id, request, submitter, early_jobs)
        finally:
            if (run := self._active.get(run_id)) is None or run.early_jobs is not early_jobs:
                self._discard_early_jobs(early_jobs)

    def get_status(self, run_id: str) -> RunStatus:
        if (record := self._find_run(run_id)) is None:
            message = f"There is no run {run_id!r}. It may have expired: repeat its request."
            raise ApiError("not_found", message)
        if (results := record.results) is None:
            run = self._active[run_id]
            results = tuple(self._describe_model(run, name) for name in record.request.models)
        unpublished = [result for result in results if result.status != "published"]
        return RunStatus(
            run_id=run_id,
            dataset=record.request.dataset,
            status="running" if any(item.status == "running" for item in results) else "finished",
            delivery=record.target.delivery,
            snapshot=record.target.snapshot,
            results=results,
            is_transient=bool(unpublished) and all(item.is_transient for item in unpublished),
        )

    async def wait_for_run(self, run_id: str, timeout: float) -> RunStatus:
        """Return the run's status when every result is saved, or after `timeout` seconds."""
        if run := self._active.get(run_id):
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    for name in run.record.request.models:
                        while name not in run.results:
                            await run.wait_for_change(name)
        return self.get_status(run_id)

    async def expire_results(self, models: Sequence[str]) -> None:
        """Delete the results that `models` no longer keep, and then their jobs."""
        for name in models:
            with suppress(StoreFullError):  # the next run deletes them
                for job_id in await self.models.delete_expired_results(name):
                    with suppress(ApiError):  # a client has deleted it, or a run needs it
                        await self._jobs.delete_job(job_id, event="job_expired")

    def _find_run(self, run_id: str) -> RunRecord | None:
        """Return None also for a run that is saved, but has yet to start."""
        run = records.find_run(self._repository, run_id)
        return run if run and (run.results is not None or run_id in self._active) else None

    def _describe_model(self, run: ActiveRun, name: str) -> ModelResult:
        if result := run.results.get(name):
            return result
        job_id, message = run.job_ids.get(name), run.store_problem
        if job_id in self._jobs.active and (reason := self._jobs.get_status(job_id).reason):
            message = f"{reason.code}: {reason.message}"
        model = records.get_model(self._repository, name)
        fields = {"status": "running", "job_id": job_id, "message": message}
        return decisions.create_result(model, run.record.target, **fields)

    async def _commit_and_accept(
        self,
        run_id: str,
        request: RunRequest,
        submitter: Submitter,
        early_jobs: dict[str, EarlyJob],
    ) -> RunStatus:
        repository = self._repository
        if self._find_run(run_id):  # a retransmission
            outcome = await load_committed_outcome(repository, request.dataset, run_id)
            return replace(self.get_status(run_id), commit=outcome)
        if outcome := run_submission.check_night(repository, request):
            assert request.commit
            await report_outcome(repository, request.commit, outcome, submitter.name)
        target = None if outcome else run_submission.find_imported_target(repository, request)
        if not (outcome or target):
            outcome = await self._commit_delivery(run_id, request, submitter, early_jobs)
        if outcome and outcome.obstacles:
            return RunStatus(
                run_id=run_id,
                dataset=request.dataset,
                status="refused",
                commit=outcome,
                is_transient=all(item.code in TRANSIENT_CODES for item in outcome.obstacles),
            )
        if outcome:
            dataset = repository.datasets[request.dataset]
            target = decisions.create_target(dataset, outcome.snapshot or "", outcome.delivery)
        assert target
        arguments = run_id, request, submitter, early_jobs, target
        await self._accept_run(run_id, partial(self._create_write, *arguments))
        return replace(self.get_status(run_id), commit=outcome)

    async def _commit_delivery(
        self,
        run_id: str,
        request: RunRequest,
        submitter: Submitter,
        early_jobs: dict[str, EarlyJob],
    ) -> CommitOutcome:
        """Commit, while the first jobs start on the candidate and are added to `early_jobs`."""
        commit = run_submission.prepare_commit(self._repository, request, run_id)
        candidate: asyncio.Future[Snapshot] = asyncio.get_running_loop().create_future()

        def record_candidate(snapshot: Snapshot) -> None:
            if not candidate.done():
                candidate.set_result(snapshot)

        async def start_job(plan: FitPlan) -> None:
            submission = await self._model_jobs.create_submission(plan, request, "")
            snapshot = await asyncio.shield(candidate)
            submission = replace(submission, snapshot=snapshot.id)
            job_id = self._jobs.start_early_job(submission, submitter, snapshot)
            early_jobs[plan.model.name] = EarlyJob(plan, submission, job_id)

        def create_write(dataset: DatasetRecord, delivery: str | None) -> FurtherWrite:
            target = decisions.create_target(dataset, dataset.latest_snapshot or "", delivery)
            return self._create_write(run_id, request, submitter, early_jobs, target)

        is_backlog = len({delivery.name for delivery in commit.deliveries}) > 1
        # Behind another run, early jobs would be discarded, and meanwhile take its quota.
        is_alone = self._list_unfinished_ids(request.dataset) == {run_id}
        plans = self._plan_early_jobs(request) if is_alone and not is_backlog else []
        starts = [asyncio.create_task(start_job(plan)) for plan in plans]
        try:
            with extend_commit(create_write):
                outcome = await self._run_commit(
                    request.dataset, commit, submitter.name, record_candidate
                )
        finally:
            for start in starts:
                start.cancel()
            await asyncio.gather(*starts, return_exceptions=True)
        return run_submission.check_own_snapshot(self._repository, outcome)

    def _plan_early_jobs(self, request: RunRequest) -> list[FitPlan]:
        """Return the plans of models for which the commit is the only new delivery.

        At most one is large, as every result is after a night that has restated most files.
        """
        plans: list[FitPlan] = []
        latest = self._repository.datasets[request.dataset].latest_snapshot
        for name in request.models:
            previous = decisions.find_previous_result(records.list_results(self._repository, name))
            if previous and previous.snapshot == latest:
                model = records.get_model(self._repository, name)
                plan = decisions.plan_fit(model, previous, request.new_fit)
                plans += [] if plan.is_large and any(x.is_large for x in plans) else [plan]
            if len(plans) == _MAXIMUM_EARLY_JOB_COUNT:
                break
        return plans

    def _discard_early_jobs(self, early_jobs: dict[str, EarlyJob]) -> None:
        while early_jobs:
            self._jobs.discard_early_job(early_jobs.popitem()[1].job_id)

    async def _accept_run(self, run_id: str, create_write: Callable[[], FurtherWrite]) -> None:
        """Save and start the run, unless the write of its commit has done that."""
        if not self._find_run(run_id):
            await records.save_run(self._repository, create_write)
        self._check_serving()

    def _create_write(
        self,
        run_id: str,
        request: RunRequest,
        submitter: Submitter,
        early_jobs: dict[str, EarlyJob],
        target: RunTarget,
    ) -> FurtherWrite:
        """Return the write that accepts the run. The caller has the store's write lock."""
        if records.find_run(self._repository, run_id):
            return FurtherWrite()
        run_submission.select_models(self._repository, request)  # none was deleted meanwhile
        runs = records.list_runs(self._repository, request.dataset)
        run = RunRecord(
            run_id=run_id,
            sequence=runs[-1].sequence + 1 if runs else 0,
            request=replace(
                request, commit=None, snapshot=target.snapshot, night=None, previous_night=None
            ),
            target=replace(target, night=request.night),
            submitter=submitter.name,
            submitter_role=submitter.role,
        )
        fields = {"run_id": run_id, "dataset": request.dataset, "delivery": target.delivery}
        line = {"event": "run_accepted", "submitter": submitter.name, **fields}

        def start_run() -> None:
            with suppress(ApiError):  # the next leader starts it
                self._check_serving()
                self._start_run(run, early_jobs)

        return FurtherWrite({records.format_run_key(run): run}, [line], start_run)

    def _start_run(self, record: RunRecord, early_jobs: dict[str, EarlyJob]) -> None:
        repository, delivery = self._repository, record.target.delivery
        judged = (records.find_result(repository, name, delivery) for name in record.judged_models)
        models = (records.get_model(repository, name) for name in record.request.models)
        run = self._active[record.run_id] = ActiveRun(
            record,
            early_jobs,
            record.request.priority,
            limited_models={model.name for model in models if model.has_limits},
            results={result.model: result for result in judged if result},
        )
        self._create_task(self._execute_run(run))

    async def _execute_run(self, run: ActiveRun) -> None:
        names = run.record.request.models
        try:
            async with asyncio.TaskGroup() as tasks:
                for name in names:
                    tasks.create_task(self._model_jobs.fit_model(run, name))
                reporter = tasks.create_task(self._model_jobs.report_delays(run))
                await repeat_after_errors("run", partial(self._publisher.save_results, run))
                reporter.cancel()
            del self._active[run.record.run_id]
            await log_errors("result_expiry", partial(self.expire_results, names))
        except* ApiError:  # the leadership has ended, and the next leader resumes the run
            pass
        finally:
            self._discard_early_jobs(run.early_jobs)
