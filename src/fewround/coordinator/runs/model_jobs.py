"""The job of one model in a run: its turn among the dataset's runs, its submission and its fit."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.errors import LEADERSHIP_CODES, ApiError
from fewround.coordinator.foreground import run_in_foreground
from fewround.coordinator.jobs.service import JobService
from fewround.coordinator.models import decisions, records
from fewround.coordinator.models.decisions import FitPlan
from fewround.coordinator.models.lineage import list_new_deliveries
from fewround.coordinator.models.registry import ModelRegistry
from fewround.coordinator.result_memory import reserve_decoding
from fewround.coordinator.runs.active_run import ActiveRun, VerifiedFit, log_internal_error
from fewround.protocol.api import FINAL_STATES, FitSubmission, JobStatus, RefitSubmission
from fewround.protocol.datasets import Snapshot
from fewround.protocol.models import ModelResult, RunRequest
from fewround.protocol.results import FitResult
from fewround.results.verification import verify_result
from fewround.store.interface import LeadershipLostError, StoreUnavailableError
from fewround.store.repository import Repository

_DELAY_CHECK_SECONDS = 0.25


class ModelJobs:
    def __init__(
        self,
        repository: Repository,
        jobs: JobService,
        models: ModelRegistry,
        active_runs: Collection[ActiveRun],
        check_serving: Callable[[], None],
    ) -> None:
        """`active_runs` is a view, in the order of their acceptance."""
        self._repository = repository
        self._jobs = jobs
        self._models = models
        self._active_runs = active_runs
        self._check_serving = check_serving
        # By dataset. Only the holder of one waits for a share of the quota.
        self._quota_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._decoding_lock = asyncio.Lock()
        self._submissions: set[asyncio.Future[None]] = set()  # these may have a share already

    async def fit_model(self, run: ActiveRun, name: str) -> None:
        """Give the model's fit to the publisher, and fit it again if the publisher discards it."""
        while name not in run.results:
            run.fits[name] = await self._create_fit(run, name)
            run.may_save.set()
            while name in run.fits:
                await run.wait_for_change(name)

    async def report_delays(self, run: ActiveRun) -> None:
        """Wake the runs that wait for `run` whenever it is delayed. It never returns."""
        while True:
            await asyncio.sleep(_DELAY_CHECK_SECONDS)
            for name in run.record.request.models if self._is_delayed(run) else ():
                run.report_change(name)

    async def create_submission(
        self, plan: FitPlan, request: RunRequest, snapshot: str
    ) -> FitSubmission | RefitSubmission:
        previous = None
        if plan.previous:
            previous = await records.load_saved_fit(self._repository, plan.previous)
        return decisions.create_submission(plan, previous, request, snapshot)

    async def _create_fit(self, run: ActiveRun, name: str) -> ModelResult | VerifiedFit:
        """Return a verified fit, or the model's result if it is not that of a new verdict."""
        try:
            return await self._run_job(run, name)
        except (LeadershipLostError, StoreUnavailableError):
            raise
        except ApiError as error:
            if error.code in LEADERSHIP_CODES:
                raise
            fields = {"message": str(error), "is_transient": error.code == "too_many_jobs"}
        except Exception as error:
            fields = {"message": log_internal_error(name, error)}
        finally:
            if early := run.early_jobs.pop(name, None):
                self._jobs.discard_early_job(early.job_id)
        model = records.get_model(self._repository, name)
        return decisions.create_result(model, run.record.target, status="failed", **fields)

    async def _run_job(self, run: ActiveRun, name: str) -> ModelResult | VerifiedFit:
        repository, request, target = self._repository, run.record.request, run.record.target
        # An outage delays the jobs of all runs together, so that their timeouts do not add up.
        earlier_runs = list(self._iterate_earlier_runs(run, name))
        await self._wait_for_earlier_runs(run, name, self._is_delayed)
        if result := await self._find_final_result(run, name):
            return result
        if result := _find_shared_refusal(run, name, earlier_runs):
            return result
        previous = decisions.find_previous_result(records.list_results(repository, name), target)
        plan = decisions.plan_fit(records.get_model(repository, name), previous, request.new_fit)
        if plan.has_limits and name not in run.stale_job_ids:
            run.limited_models.add(name)
        else:
            run.limited_models.discard(name)
            run.may_save.set()
        if isinstance(fit := await self._fit_target(run, plan), VerifiedFit):
            await self._wait_before_verdict(run, plan)
        return fit

    async def _fit_target(self, run: ActiveRun, plan: FitPlan) -> ModelResult | VerifiedFit:
        repository, target = self._repository, run.record.target
        job = await run.retry_while_full(partial(self._submit_within_quota, run, plan))
        run.job_ids[plan.model.name] = job.job_id
        self._jobs.raise_priority(job.job_id, run.priority)
        while job.status not in FINAL_STATES:
            self._check_serving()
            if job.job_id not in self._jobs.active:  # it has noticed the end of the leadership
                await asyncio.sleep(_DELAY_CHECK_SECONDS)
            job = await self._jobs.wait_for_job(job.job_id, None)
        if job.status != "complete":
            return decisions.describe_unsuccessful_job(plan.model, target, job)
        async with reserve_decoding(await repository.measure_result(job.job_id), run.priority):
            content = await self._jobs.load_result(job.job_id, "compact")
            fit = await run_in_foreground(_verify_fit, plan, job.job_id, content)
            del content
        if isinstance(fit, str):
            fields = {"status": "refused", "job_id": job.job_id, "message": fit}
            return decisions.create_result(plan.model, target, **fields)
        return fit

    async def _find_final_result(self, run: ActiveRun, name: str) -> ModelResult | None:
        """Return the result if the delivery is published, or if the run accepts it."""
        target = run.record.target
        await run.retry_while_full(partial(self._models.imports.locate_results, name))
        existing = await records.load_result(self._repository, name, target.delivery)
        if existing and existing.is_expired:
            run.expired_results[name] = existing
        job_id = run.record.request.accept_job
        if job_id and existing and (existing.status, existing.job_id) == ("held", job_id):
            accept = partial(self._models.accept_job, job_id, run.record.submitter, [name])
            existing = (await run.retry_while_full(accept))[0]
        if not (existing and existing.status == "published"):
            return None
        if decisions.is_final(existing, target):
            return existing
        message = (
            f"Job {existing.job_id} is published under this name, and has other rows than the "
            "delivery that was committed again after a restore. Run a later delivery."
        )
        return replace(
            existing, status="refused", job_id=None, snapshot=target.snapshot, message=message
        )

    async def _wait_before_verdict(self, run: ActiveRun, plan: FitPlan) -> None:
        """Wait for the earlier runs, except for one that lacks files which this one has replaced.

        A fit without a previous result has had no limits, so it waits even for that one.
        """
        if not any(self._iterate_earlier_runs(run, plan.model.name)):
            return
        dataset, snapshot_id = run.record.request.dataset, run.record.target.snapshot
        snapshot = await self._repository.load_snapshot(dataset, snapshot_id)
        await self._wait_for_earlier_runs(
            run,
            plan.model.name,
            lambda other: plan.previous is not None and self._is_delayed(other, snapshot),
        )

    async def _wait_for_earlier_runs(
        self, run: ActiveRun, name: str, may_skip: Callable[[ActiveRun], bool]
    ) -> None:
        """Wait for each run accepted earlier whose result this one may refit, or would repeat."""
        target = run.record.target
        for other in list(self._iterate_earlier_runs(run, name)):
            while name not in other.results:
                earlier = other.record.target
                history = records.list_results(self._repository, name)
                fit = other.fits.get(name)  # an atomic run saves its hold only with all results
                has_unsaved_hold = isinstance(fit, VerifiedFit) and fit.has_broken_limit
                if earlier.delivery != target.delivery and (
                    not decisions.may_become_previous(earlier, history, target)
                    or (may_skip(other) and not has_unsaved_hold)
                ):
                    break
                run.awaited_runs[name] = other
                self._lend_priority(other, run.priority)
                await other.wait_for_change(name)
        run.awaited_runs.pop(name, None)

    def _iterate_earlier_runs(self, run: ActiveRun, name: str) -> Iterable[ActiveRun]:
        """Yield the latest first: once it has ended, so have most others."""
        dataset, sequence = run.record.request.dataset, run.record.sequence
        for other in reversed(list(self._active_runs)):
            request = other.record.request
            is_earlier = request.dataset == dataset and other.record.sequence < sequence
            if is_earlier and name in request.models and name not in other.results:
                yield other

    def _lend_priority(self, run: ActiveRun, priority: int) -> None:
        if priority > run.priority:
            run.priority = priority
            for job_id in run.job_ids.values():
                self._jobs.raise_priority(job_id, priority)
            for other in run.awaited_runs.values():
                self._lend_priority(other, priority)

    def _is_delayed(self, run: ActiveRun, readable: Snapshot | None = None) -> bool:
        """A repetition of a delivery's run has no job while it waits, so it shares that delay."""
        delivery = run.record.target.delivery
        repeated = {
            id(x): x for x in run.awaited_runs.values() if x.record.target.delivery == delivery
        }
        return any(self._jobs.is_delayed(x, readable) for x in run.job_ids.values()) or any(
            self._is_delayed(other, readable) for other in repeated.values()
        )

    async def _submit_within_quota(self, run: ActiveRun, plan: FitPlan) -> JobStatus:
        """Return the job of `plan`. While the jobs of runs fill the quota, wait for one of them."""
        if not plan.is_large:  # large ones are decoded one at a time
            with suppress(_QuotaError):
                return await self._submit_job(run, plan)
        async with self._quota_locks[plan.model.dataset]:
            while True:
                try:
                    async with self._decoding_lock:
                        return await self._submit_job(run, plan)
                except _QuotaError as error:
                    futures = error.futures
                await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)

    async def _submit_job(self, run: ActiveRun, plan: FitPlan) -> JobStatus:
        """Return the job of `plan`. An earlier one runs again only after a passing failure."""
        record, name = run.record, plan.model.name
        early, snapshot = run.early_jobs.get(name), record.target.snapshot
        is_early = early and (early.plan, early.submission.snapshot) == (plan, snapshot)
        if early and is_early and self._is_only_new_delivery(plan, snapshot):
            submission, early_job_id = early.submission, early.job_id
        else:
            submission = await self.create_submission(plan, record.request, snapshot)
            early_job_id = None
        key = decisions.compute_job_key(plan, record.target, run.stale_job_ids.get(name))
        submission = replace(submission, idempotency_key=key, request_id=record.run_id)
        submitter = Submitter(record.submitter, record.submitter_role)
        self._submissions.add(has_ended := asyncio.get_running_loop().create_future())
        try:
            job = await self._jobs.submit_job(submission, submitter, name, early_job_id)
        except ApiError as error:
            others = [*self._jobs.list_run_tasks(), *self._submissions - {has_ended}]
            if error.code == "too_many_jobs" and others:
                tasks = (job.task for job in self._jobs.active.values())
                raise _QuotaError([*others, *tasks]) from None
            raise
        finally:
            self._submissions.remove(has_ended)
            has_ended.set_result(None)
        if early:  # it has no effect on a job that was accepted
            self._jobs.discard_early_job(early.job_id)
        return job

    def _is_only_new_delivery(self, plan: FitPlan, snapshot: str) -> bool:
        """An early job cannot score deliveries alone, and a commit may have preceded its own."""
        dataset = self._repository.datasets[plan.model.dataset]
        previous = plan.previous.snapshot if plan.previous else ""
        return len(list_new_deliveries(dataset, previous, snapshot)) < 2


class _QuotaError(Exception):
    """The quota of unfinished jobs is full, and the end of any of `futures` may free some of it."""

    def __init__(self, futures: Sequence[asyncio.Future[None]]) -> None:
        self.futures = futures


def _find_shared_refusal(
    run: ActiveRun, name: str, earlier_runs: Iterable[ActiveRun]
) -> ModelResult | None:
    """Return the transient refusal of a run that `run` repeats, so that timeouts do not add up."""
    for other in earlier_runs:
        result = other.results.get(name)
        is_repeated = other.record.target == run.record.target
        has_timeout = other.record.request.delay_timeout >= run.record.request.delay_timeout
        if is_repeated and has_timeout and result and result.status == "refused":
            return result if result.is_transient else None
    return None


def _verify_fit(plan: FitPlan, job_id: str, content: bytes) -> VerifiedFit | str:
    """Return the fit, or the message of its refusal."""
    fit = msgspec.json.decode(content, type=FitResult)
    if problems := verify_result(fit):
        return f"The result fails verification: {' '.join(problems)}"
    held_names = frozenset(item.delivery for item in fit.held_deliveries or ())
    return VerifiedFit(plan, job_id, fit.changes, held_names, len(content))
