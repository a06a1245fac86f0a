"""The verdicts of a run. Each is decided under the models' lock, in the step that saves it."""

import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from fewround.coordinator import metrics
from fewround.coordinator.models import decisions, records, verdicts
from fewround.coordinator.models.lineage import Lineage
from fewround.coordinator.models.registry import ModelRegistry
from fewround.coordinator.runs.active_run import ActiveRun, VerifiedFit, log_internal_error
from fewround.protocol.models import MAXIMUM_ATOMIC_MODEL_COUNT, ModelResult, RunTarget
from fewround.store.interface import LeadershipLostError, StoreUnavailableError
from fewround.store.repository import Repository


class Publisher:
    def __init__(
        self,
        repository: Repository,
        models: ModelRegistry,
        lineage: Lineage,
        check_serving: Callable[[], None],
    ) -> None:
        self._repository = repository
        self._models = models
        self._lineage = lineage
        self._check_serving = check_serving

    async def save_results(self, run: ActiveRun) -> None:
        """Save the run's fits as they become ready, until the run has finished."""
        while run.record.results is None:
            while not select_ready_models(run):
                run.may_save.clear()
                await run.may_save.wait()
            results = await run.retry_while_full(lambda: self._save_ready_results(run))
            if any(result.held_deliveries for result in results):
                dataset = run.record.request.dataset
                await metrics.record_failure(self._repository, dataset, "broken_limit")

    async def _save_ready_results(self, run: ActiveRun) -> list[ModelResult]:
        async with self._models.lock:
            self._check_serving()
            names = select_ready_models(run)
            if not names or await self._discard_stale_fits(run, names):
                return []
            results, changed = list[ModelResult](), list[ModelResult]()
            for group in [names] if run.record.request.atomic else zip(names):
                for result, existing in await self._judge_fits(run, group):
                    results.append(result)
                    if result is not existing and not (existing and existing.status == "published"):
                        changed.append(result)
            saved = run.results | {result.model: result for result in results}
            judged = (*run.record.judged_models, *(result.model for result in changed))
            record = replace(run.record, judged_models=judged)
            if len(saved) == len(models := record.request.models):
                record = replace(record, results=tuple(saved[x] for x in models), judged_models=())
            if changed or record.results is not None:
                lines = [create_audit_line(result, record.submitter) for result in changed]
                await records.save_results(self._repository, changed, run=record, audit_lines=lines)
            run.record, run.results = record, saved
            for name in names:
                del run.fits[name]
                run.report_change(name)
            return results

    async def _discard_stale_fits(self, run: ActiveRun, names: Sequence[str]) -> bool:
        """Discard each fit that follows another than the latest published result, or lacks a hold.

        Return whether there was one.
        """
        target, fit_count = run.record.target, len(run.fits)
        held = await self._lineage.list_held_deliveries(run.record.request.dataset, target.snapshot)
        held_names = {item.delivery for item in held}
        for name in names:
            if not isinstance(fit := run.fits[name], VerifiedFit):
                continue
            history = records.list_results(self._repository, name)
            if decisions.find_previous_result(history, target) != fit.plan.previous:
                run.discard_fit(name)
            elif not (fit.has_broken_limit or held_names <= fit.held_names):
                run.discard_fit(name, stale_job_id=fit.job_id)
        return len(run.fits) < fit_count

    async def _judge_fits(
        self, run: ActiveRun, names: Sequence[str]
    ) -> list[tuple[ModelResult, ModelResult | None]]:
        """Return the new and the present result of models that publish all or none."""
        target = run.record.target
        results = [await self._judge_fit(run.fits[name], target) for name in names]
        existing = [
            records.find_result(self._repository, name, target.delivery)
            or run.expired_results.get(name)
            for name in names
        ]
        results = decisions.merge_results(existing, results, time.time())
        return list(zip(results, existing, strict=True))

    async def _judge_fit(self, fit: ModelResult | VerifiedFit, target: RunTarget) -> ModelResult:
        if isinstance(fit, ModelResult):
            return fit
        try:
            result = await verdicts.judge_fit(
                self._repository, self._lineage, fit.plan, target, fit.job_id, fit.changes
            )
        except (LeadershipLostError, StoreUnavailableError):
            raise
        except Exception as error:
            message = log_internal_error(fit.plan.model.name, error)
            return decisions.create_result(fit.plan.model, target, status="failed", message=message)
        return replace(result, byte_count=fit.byte_count)


def select_ready_models(run: ActiveRun) -> list[str]:
    """Return the models whose results the next write may have.

    A fit within its limits waits for every verdict of its run that may open a hold, since that hold
    would stop it or be named in its document.
    """
    request = run.record.request
    if request.atomic:
        return list(run.fits) if len(run.fits) + len(run.results) == len(request.models) else []
    fits = run.fits.items()
    names = [key for key, fit in fits if isinstance(fit, ModelResult) or fit.has_broken_limit]
    if not names and run.limited_models <= run.fits.keys() | run.results.keys():
        names = list(run.fits)
    return names[:MAXIMUM_ATOMIC_MODEL_COUNT]


def create_audit_line(result: ModelResult, submitter: str | None) -> dict[str, object]:
    fields = {key: getattr(result, key) for key in ("model", "delivery", "job_id")}
    return {"event": f"result_{result.status}", "submitter": submitter, **fields}
