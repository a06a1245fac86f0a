"""The limits of a missed delivery whose files a later one has mixed with many other rows."""

import time
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from fewround.coordinator.jobs.service import JobService
from fewround.coordinator.models import decisions, records, verdicts
from fewround.coordinator.models.decisions import FitPlan
from fewround.coordinator.models.registry import ModelRegistry
from fewround.coordinator.runs.active_run import ActiveRun, VerifiedFit
from fewround.coordinator.runs.publication import create_audit_line
from fewround.protocol.models import ModelResult, RunTarget
from fewround.store.repository import Repository

FitTarget = Callable[[RunTarget], Awaitable[ModelResult | VerifiedFit]]


class DilutedDeliveries:
    def __init__(self, repository: Repository, jobs: JobService, models: ModelRegistry) -> None:
        self._repository = repository
        self._jobs = jobs
        self._models = models

    async def judge_deliveries(self, run: ActiveRun, plan: FitPlan, fit_target: FitTarget) -> None:
        """Fit the snapshot of each one whose files are retained, and save only a held result."""
        if not (plan.previous and plan.has_limits):
            return
        name, dataset = plan.model.name, plan.model.dataset
        diluted = await self._jobs.lineage.list_diluted_deliveries(
            dataset, plan.previous.snapshot, run.record.target.snapshot
        )
        for snapshot, block_ids in diluted.items():
            target = decisions.create_target(self._repository.datasets[dataset], snapshot, None)
            if self._is_judged(name, target) or not self._jobs.may_have_blocks(dataset, block_ids):
                continue
            fit = await fit_target(target)
            if isinstance(fit, VerifiedFit) and fit.has_broken_limit:
                await run.retry_while_full(partial(self._save_hold, run, target, fit))

    def _is_judged(self, name: str, target: RunTarget) -> bool:
        result = records.find_result(self._repository, name, target.delivery)
        return result is not None and result.status in ("published", "held")

    async def _save_hold(self, run: ActiveRun, target: RunTarget, fit: VerifiedFit) -> None:
        repository, name = self._repository, fit.plan.model.name
        async with self._models.lock:
            previous = decisions.find_previous_result(
                records.list_results(repository, name), target
            )
            if previous != fit.plan.previous or self._is_judged(name, target):
                return
            result = await verdicts.judge_fit(
                repository, self._jobs.lineage, fit.plan, target, fit.job_id, fit.changes
            )
            result = replace(result, byte_count=fit.byte_count, recorded_at=time.time())
            line = create_audit_line(result, run.record.submitter)
            await records.save_results(repository, [result], audit_lines=[line])
