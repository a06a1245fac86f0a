"""What the leader keeps in memory of an unfinished run, and how runs wait for each other."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field

import structlog

from fewround.coordinator.full_store import RetryingWriter
from fewround.coordinator.models.decisions import FitPlan
from fewround.protocol.api import FitSubmission, RefitSubmission
from fewround.protocol.models import ModelResult, RunRecord
from fewround.protocol.results import RefitChanges

logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class EarlyJob:
    """A job that has started on a commit's candidate, and that no store has yet."""

    plan: FitPlan
    submission: FitSubmission | RefitSubmission
    job_id: str


@dataclass(frozen=True, slots=True)
class VerifiedFit:
    plan: FitPlan
    job_id: str
    changes: RefitChanges | None
    held_names: frozenset[str]  # the held deliveries that its document names
    byte_count: int

    @property
    def has_broken_limit(self) -> bool:
        return bool(self.changes and self.changes.exceeds_max_rate_change)


@dataclass(slots=True, eq=False)
class ActiveRun(RetryingWriter):
    """Its dictionaries and sets are by model."""

    record: RunRecord
    early_jobs: dict[str, EarlyJob]
    priority: int  # at least that of each run that has waited for this one
    limited_models: set[str]  # those whose verdict may open a hold
    results: dict[str, ModelResult]  # those that are saved
    fits: dict[str, ModelResult | VerifiedFit] = field(default_factory=dict)  # not yet saved
    job_ids: dict[str, str] = field(default_factory=dict)
    stale_job_ids: dict[str, str] = field(default_factory=dict)  # see `compute_job_key`
    expired_results: dict[str, ModelResult] = field(default_factory=dict)  # of its delivery
    awaited_runs: dict[str, "ActiveRun"] = field(default_factory=dict)
    may_save: asyncio.Event = field(default_factory=asyncio.Event)
    _changes: defaultdict[str, asyncio.Event] = field(
        default_factory=lambda: defaultdict(asyncio.Event)
    )

    async def wait_for_change(self, name: str) -> None:
        """Return once the model's fit is saved or discarded, or the run is found delayed."""
        await self._changes[name].wait()

    def report_change(self, name: str) -> None:
        if event := self._changes.pop(name, None):
            event.set()

    def discard_fit(self, name: str, stale_job_id: str | None = None) -> None:
        """Have the model fitted again."""
        del self.fits[name]
        self.stale_job_ids.pop(name, None)
        if stale_job_id:
            self.stale_job_ids[name] = stale_job_id
            self.limited_models.discard(name)  # it has passed its limits
        self.report_change(name)

    @property
    def store_problem(self) -> str | None:
        if self.store_error is None:
            return None
        return f"The run waits for space in the store. {self.store_error}"


def log_internal_error(model: str, error: Exception) -> str:
    """Return the message of a defect, which must stop neither other models nor every leader."""
    logger.exception("run_failed", model=model)
    return f"Internal error: {error!r}"
