"""The life cycle of runs: one commit, a job for each model, and the verdict on each result.

The store has a run from its commit until its end. A new leader starts it again: each job has an
idempotency key, and each published result is final, so no step has a second effect.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from typing import TypeVar

import msgspec
import structlog
from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.errors import ApiError
from fewround.coordinator.jobs.job_submissions import RunCommit
from fewround.coordinator.jobs.service import CreateTask, JobService
from fewround.coordinator.models import decisions, records
from fewround.coordinator.models.decisions import FitPlan
from fewround.coordinator.models.registry import ModelRegistry
from fewround.coordinator.runs import run_submission
from fewround.protocol.api import FINAL_STATES, FitSubmission, JobStatus, RefitSubmission
from fewround.protocol.commit import TRANSIENT_CODES, CommitOutcome
from fewround.protocol.datasets import Snapshot
from fewround.protocol.models import ModelResult, RunRecord, RunRequest, RunStatus, RunTarget
from fewround.protocol.results import FitResult, RefitChanges
from fewround.results.verification import verify_result
from fewround.store.audit_lines import audit_logger, audit_write
from fewround.store.interface import LeadershipLostError, StoreFullError, StoreUnavailableError
from fewround.store.repository import Repository

MAXIMUM_UNFINISHED_RUN_COUNT = 32  # of one dataset, so that its backlog stops no other's night
# An early job counts as running while it waits for the commit, and more would fill the admission.
_MAXIMUM_EARLY_JOB_COUNT = 4
_MAXIMUM_SHARED_RESULT_COUNT = 30  # that join another's write
_POLL_SECONDS = 0.25
_FULL_STORE_RETRY_SECONDS = 1.0
_LEADERSHIP_CODES = ("not_leader", "store_behind", "starting")

logger = structlog.get_logger()

_Value = TypeVar("_Value")


@dataclass(frozen=True, slots=True)
class _EarlyJob:
    """A job that has started on a commit's candidate, and that no store has yet."""

    plan: FitPlan
    submission: FitSubmission | RefitSubmission
    job_id: str


@dataclass(frozen=True, slots=True)
class _VerifiedFit:
    plan: FitPlan
    job_id: str
    changes: RefitChanges | None
    byte_count: int


_Fits = Sequence[ModelResult | _VerifiedFit]  # of the models that publish all or none


@dataclass(slots=True)
class _ActiveRun:
    record: RunRecord
    early_jobs: dict[str, _EarlyJob]  # by model
    job_ids: dict[str, str] = field(default_factory=dict)
    results: dict[str, ModelResult] = field(default_factory=dict)  # those that are saved
    unsaved: list[_Fits] = field(default_factory=list)  # those that wait for the models' lock
    expired_results: dict[str, ModelResult] = field(default_factory=dict)  # of its delivery
    saved: defaultdict[str, asyncio.Event] = field(
        default_factory=lambda: defaultdict(asyncio.Event)
    )
    store_problem: str | None = None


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
        self._active: dict[str, _ActiveRun] = {}  # by run id, in the order of acceptance
        self._submitted: list[tuple[str, str]] = []  # the run id and dataset of each open request
        self._night_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    def resume_runs(self) -> None:
        for run in records.list_runs(self._repository):
            if run.results is None:
                logger.info("run_resumed", run_id=run.run_id)
                self._start_run(run, {})

    async def submit_run(self, request: RunRequest, submitter: Submitter) -> RunStatus:
        """Commit, and return the status of the run, which is durable unless it is refused."""
        run_id = request.request_id or secrets.token_hex(16)
        request = replace(request, models=run_submission.select_models(self._repository, request))
        self._check_run_count(run_id, request.dataset)
        self._submitted.append(entry := (run_id, request.dataset))
        try:
            return await self._submit_run(run_id, request, submitter)
        finally:
            self._submitted.remove(entry)

    def _check_run_count(self, run_id: str, dataset: str) -> None:
        """Refuse a run before its commit. One that has been admitted is not refused afterwards."""
        run_ids = {
            key for key, run in self._active.items() if run.record.request.dataset == dataset
        }
        run_ids.update(key for key, name in self._submitted if name == dataset)
        is_repeated = run_id in run_ids or self._find_run(run_id)
        if len(run_ids) >= MAXIMUM_UNFINISHED_RUN_COUNT and not is_repeated:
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
            await self._accept_run(run_id, request, target, submitter, {})
            return self.get_status(run_id)
        early_jobs: dict[str, _EarlyJob] = {}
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
                        await run.saved[name].wait()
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

    def _describe_model(self, run: _ActiveRun, name: str) -> ModelResult:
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
        early_jobs: dict[str, _EarlyJob],
    ) -> RunStatus:
        if self._find_run(run_id):  # a retransmission
            return self.get_status(run_id)
        repository = self._repository
        outcome = run_submission.check_night(repository, request)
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
        target = replace(target, night=request.night)
        await self._accept_run(run_id, request, target, submitter, early_jobs)
        return replace(self.get_status(run_id), commit=outcome)

    async def _commit_delivery(
        self,
        run_id: str,
        request: RunRequest,
        submitter: Submitter,
        early_jobs: dict[str, _EarlyJob],
    ) -> CommitOutcome:
        """Commit, while the first jobs start on the candidate and are added to `early_jobs`."""
        commit = run_submission.prepare_commit(self._repository, request, run_id)
        candidate: asyncio.Future[Snapshot] = asyncio.get_running_loop().create_future()

        def record_candidate(snapshot: Snapshot) -> None:
            if not candidate.done():
                candidate.set_result(snapshot)

        async def start_job(plan: FitPlan) -> None:
            submission = await self._create_submission(plan, request, "")
            snapshot = await asyncio.shield(candidate)
            submission = replace(submission, snapshot=snapshot.id)
            job_id = self._jobs.start_early_job(submission, submitter, snapshot)
            early_jobs[plan.model.name] = _EarlyJob(plan, submission, job_id)

        is_backlog = len({delivery.name for delivery in commit.deliveries}) > 1
        plans = [] if is_backlog else self._plan_early_jobs(request)
        starts = [asyncio.create_task(start_job(plan)) for plan in plans]
        try:
            outcome = await self._run_commit(
                request.dataset, commit, submitter.name, record_candidate
            )
        finally:
            for start in starts:
                start.cancel()
            await asyncio.gather(*starts, return_exceptions=True)
        return run_submission.check_own_snapshot(self._repository, outcome)

    def _plan_early_jobs(self, request: RunRequest) -> list[FitPlan]:
        """Return the plans of models for which the commit is the only new delivery."""
        plans: list[FitPlan] = []
        latest = self._repository.datasets[request.dataset].latest_snapshot
        for name in request.models:
            previous = decisions.find_previous_result(records.list_results(self._repository, name))
            if previous and previous.snapshot == latest:
                model = records.get_model(self._repository, name)
                plans.append(decisions.plan_fit(model, previous, request.new_fit))
            if len(plans) == _MAXIMUM_EARLY_JOB_COUNT:
                break
        return plans

    def _discard_early_jobs(self, early_jobs: dict[str, _EarlyJob]) -> None:
        while early_jobs:
            self._jobs.discard_early_job(early_jobs.popitem()[1].job_id)

    async def _accept_run(
        self,
        run_id: str,
        request: RunRequest,
        target: RunTarget,
        submitter: Submitter,
        early_jobs: dict[str, _EarlyJob],
    ) -> None:
        async with self.models.lock:
            if self._find_run(run_id):
                return
            run_submission.select_models(self._repository, request)  # none was deleted meanwhile
            runs = records.list_runs(self._repository, request.dataset)
            request = replace(
                request, commit=None, snapshot=target.snapshot, night=None, previous_night=None
            )
            run = RunRecord(
                run_id=run_id,
                sequence=runs[-1].sequence + 1 if runs else 0,
                request=request,
                target=target,
                submitter=submitter.name,
                submitter_role=submitter.role,
            )
            fields = {"run_id": run_id, "dataset": request.dataset, "delivery": target.delivery}
            with audit_write("run_accepted", submitter=submitter.name, **fields):
                await records.save_run(self._repository, run)
            self._check_serving()
            self._start_run(run, early_jobs)

    def _start_run(self, record: RunRecord, early_jobs: dict[str, _EarlyJob]) -> None:
        run = self._active[record.run_id] = _ActiveRun(record, early_jobs)
        self._create_task(self._execute_run(run))

    async def _execute_run(self, run: _ActiveRun) -> None:
        names = run.record.request.models
        groups = [names] if run.record.request.atomic else [(name,) for name in names]
        try:
            async with asyncio.TaskGroup() as tasks:
                for group in groups:
                    tasks.create_task(self._run_models(run, group))
            del self._active[run.record.run_id]
            await self.expire_results(names)
        except* ApiError:  # the leadership has ended, and the next leader resumes the run
            pass
        finally:
            self._discard_early_jobs(run.early_jobs)

    async def _run_models(self, run: _ActiveRun, names: Sequence[str]) -> None:
        """Fit the models, and save their results together."""
        async with asyncio.TaskGroup() as tasks:
            fits = [tasks.create_task(self._fit_model(run, name)) for name in names]
        await _retry_while_full(
            run, partial(self._save_results, run, [fit.result() for fit in fits])
        )
        for name in names:
            run.saved[name].set()
        if any(run.results[name].held_deliveries for name in names):
            await metrics.record_failure(
                self._repository, run.record.request.dataset, "broken_limit"
            )

    async def _fit_model(self, run: _ActiveRun, name: str) -> ModelResult | _VerifiedFit:
        """Return a verified fit, or the model's result if it is not that of a new verdict."""
        try:
            return await self._run_job(run, name)
        except (LeadershipLostError, StoreUnavailableError):
            raise
        except ApiError as error:
            if error.code in _LEADERSHIP_CODES:
                raise
            fields = {"message": str(error), "is_transient": error.code == "too_many_jobs"}
        except Exception as error:
            fields = {"message": _log_internal_error(name, error)}
        finally:
            if early := run.early_jobs.pop(name, None):
                self._jobs.discard_early_job(early.job_id)
        model = records.get_model(self._repository, name)
        return decisions.create_result(model, run.record.target, status="failed", **fields)

    async def _run_job(self, run: _ActiveRun, name: str) -> ModelResult | _VerifiedFit:
        repository, request, target = self._repository, run.record.request, run.record.target
        await self._wait_for_earlier_runs(run, name)
        await _retry_while_full(run, partial(self.models.locate_imports, name))
        existing = await records.load_result(repository, name, target.delivery)
        if existing and existing.is_expired:
            run.expired_results[name] = existing
        if existing and existing.status == "held" and existing.job_id == request.accept_job:
            accept = partial(self.models.accept_job, existing.job_id or "", run.record.submitter)
            existing = (await _retry_while_full(run, partial(accept, [name])))[0]
        if existing and decisions.is_final(existing, target):
            return existing
        if existing and existing.status == "published":
            message = (
                f"Job {existing.job_id} is published under this name, and has other rows than the "
                "delivery that was committed again after a restore. Run a later delivery."
            )
            return replace(
                existing, status="refused", job_id=None, snapshot=target.snapshot, message=message
            )
        history = records.list_results(repository, name)
        previous = decisions.find_previous_result(history, target)
        plan = decisions.plan_fit(records.get_model(repository, name), previous, request.new_fit)
        job = await _retry_while_full(run, partial(self._submit_job, run, plan))
        run.job_ids[name] = job.job_id
        while job.status not in FINAL_STATES:
            self._check_serving()
            if job.job_id not in self._jobs.active:  # it has noticed the end of the leadership
                await asyncio.sleep(_POLL_SECONDS)
            job = await self._jobs.wait_for_job(job.job_id, _POLL_SECONDS)
        if job.status != "complete":
            return decisions.describe_unsuccessful_job(plan.model, target, job)
        content = await self._jobs.load_result(job.job_id, "compact")
        changes, problems = await asyncio.to_thread(_verify_fit, content)
        if problems:
            message = f"The result fails verification: {' '.join(problems)}"
            fields = {"status": "refused", "job_id": job.job_id, "message": message}
            return decisions.create_result(plan.model, target, **fields)
        return _VerifiedFit(plan, job.job_id, changes, len(content))

    async def _wait_for_earlier_runs(self, run: _ActiveRun, name: str) -> None:
        """Wait for each run accepted earlier whose result this one may refit, or would repeat.

        The run of an earlier delivery is not awaited while it is delayed, since this delivery may
        have replaced the files that it lacks.
        """
        target = run.record.target
        earlier_runs = list(takewhile(lambda other: other is not run, self._active.values()))
        for other in reversed(earlier_runs):  # once the last has ended, so have most others
            while name in other.record.request.models and name not in other.results:
                earlier = other.record.target
                history = records.list_results(self._repository, name)
                if earlier.delivery != target.delivery and (
                    not decisions.may_become_previous(earlier, history, target)
                    or self._is_delayed(other)
                ):
                    break
                self._check_serving()
                with suppress(TimeoutError):
                    await asyncio.wait_for(other.saved[name].wait(), _POLL_SECONDS)

    def _is_delayed(self, run: _ActiveRun) -> bool:
        job_ids = (job_id for job_id in run.job_ids.values() if job_id in self._jobs.active)
        return any(self._jobs.get_status(job_id).status == "delayed" for job_id in job_ids)

    async def _create_submission(
        self, plan: FitPlan, request: RunRequest, snapshot: str
    ) -> FitSubmission | RefitSubmission:
        previous = None
        if plan.previous:
            previous = await records.load_saved_fit(self._repository, plan.previous)
        return decisions.create_submission(plan, previous, request, snapshot)

    async def _submit_job(self, run: _ActiveRun, plan: FitPlan) -> JobStatus:
        """Return the job of `plan`. An earlier one runs again only after a passing failure."""
        record, early = run.record, run.early_jobs.get(plan.model.name)
        snapshot = record.target.snapshot
        if early and (early.plan, early.submission.snapshot) == (plan, snapshot):
            submission, early_job_id = early.submission, early.job_id
        else:
            submission = await self._create_submission(plan, record.request, snapshot)
            early_job_id = None
        key = decisions.compute_job_key(plan, record.target)
        submission = replace(submission, idempotency_key=key, request_id=record.run_id)
        submitter = Submitter(record.submitter, record.submitter_role)
        job = await self._jobs.submit_job(submission, submitter, plan.model.name, early_job_id)
        if early:  # it has no effect on a job that was accepted
            self._jobs.discard_early_job(early.job_id)
        return job

    async def _judge_fit(self, fit: ModelResult | _VerifiedFit, target: RunTarget) -> ModelResult:
        if isinstance(fit, ModelResult):
            return fit
        try:
            result = await self.models.judge_result(fit.plan, target, fit.job_id, fit.changes)
        except (LeadershipLostError, StoreUnavailableError):
            raise
        except Exception as error:
            message = _log_internal_error(fit.plan.model.name, error)
            return decisions.create_result(fit.plan.model, target, status="failed", message=message)
        return replace(result, byte_count=fit.byte_count)

    async def _save_results(self, run: _ActiveRun, fits: _Fits) -> None:
        """Judge and save `fits`, in one write with the run's other results that wait for the lock.

        A verdict depends on earlier ones only through their holds and acceptances, so the first
        result with either ends the write.
        """
        run.unsaved.append(fits)
        try:
            async with self.models.lock:
                self._check_serving()
                if _get_model_name(fits[0]) in run.results:
                    return
                saved, changed = dict(run.results), list[ModelResult]()
                others = [
                    x for x in run.unsaved if x is not fits and _get_model_name(x[0]) not in saved
                ]
                for group in [fits, *others[:_MAXIMUM_SHARED_RESULT_COUNT]]:
                    results, group_changes = await self._judge_fits(run, group)
                    saved |= {result.model: result for result in results}
                    changed += group_changes
                    if any(x.status != "published" or x.accepted_deliveries for x in results):
                        break
                finished = None
                if len(saved) == len(names := run.record.request.models):
                    finished = replace(run.record, results=tuple(saved[name] for name in names))
                if changed or finished:
                    await records.save_results(self._repository, changed, finished_run=finished)
                run.results = saved
        finally:
            run.unsaved[:] = (other for other in run.unsaved if other is not fits)
        for result in changed:
            fields = {key: getattr(result, key) for key in ("model", "delivery", "job_id")}
            audit_logger.info(f"result_{result.status}", submitter=run.record.submitter, **fields)

    async def _judge_fits(
        self, run: _ActiveRun, fits: _Fits
    ) -> tuple[list[ModelResult], list[ModelResult]]:
        """Return the results of models that publish all or none, and those that must be written."""
        target = run.record.target
        results = [await self._judge_fit(fit, target) for fit in fits]
        existing = [
            records.find_result(self._repository, item.model, target.delivery)
            or run.expired_results.get(item.model)
            for item in results
        ]
        results = decisions.merge_results(existing, results, time.time())
        pairs = zip(results, existing, strict=True)
        return results, [
            new for new, old in pairs if new is not old and not (old and old.status == "published")
        ]


def _get_model_name(fit: ModelResult | _VerifiedFit) -> str:
    return fit.model if isinstance(fit, ModelResult) else fit.plan.model.name


def _log_internal_error(model: str, error: Exception) -> str:
    """Return the message of a defect, which must stop neither other models nor every leader."""
    logger.exception("run_failed", model=model)
    return f"Internal error: {error!r}"


def _verify_fit(content: bytes) -> tuple[RefitChanges | None, list[str]]:
    fit = msgspec.json.decode(content, type=FitResult)
    return fit.changes, verify_result(fit)


async def _retry_while_full(run: _ActiveRun, save: Callable[[], Awaitable[_Value]]) -> _Value:
    while True:
        try:
            value, run.store_problem = await save(), None
            return value
        except StoreFullError as error:
            run.store_problem = f"The run waits for space in the store. {error}"
            await asyncio.sleep(_FULL_STORE_RETRY_SECONDS)
