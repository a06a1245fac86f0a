"""The verdict on a verified fit, from the dataset's holds and history."""

from collections.abc import Mapping

from msgspec.structs import replace

from fewround.coordinator.models import causes, decisions, holds, records
from fewround.coordinator.models.decisions import FitPlan
from fewround.coordinator.models.lineage import Lineage
from fewround.protocol.models import Hold, HoldRecord, ModelRecord, ModelResult, RunTarget
from fewround.protocol.results import RefitChanges
from fewround.store.repository import Repository


async def judge_fit(
    repository: Repository,
    lineage: Lineage,
    plan: FitPlan,
    target: RunTarget,
    job_id: str,
    changes: RefitChanges | None,
    stated_causes: Mapping[str, str] = {},
    is_updated: bool | None = None,
) -> ModelResult:
    """Return the fit as published or held. The caller has the models' lock until it is saved.

    `stated_causes` has the snapshot of each delivery that an imported fit reports as held.
    `is_updated` is whether such a fit has another model than `plan.previous`.
    """
    model, dataset = plan.model, repository.datasets[plan.model.dataset]
    previous = plan.previous.snapshot if plan.previous else ""
    found, hold = causes.Causes({}, {}), Hold(job_id, {}, previous_snapshot=previous)
    if changes and changes.exceeds_max_rate_change:
        earlier_holds = [  # without this job's own, so that a repeated call has the same verdict
            item
            for item in records.list_holds(repository, dataset.name)
            if item.model == model.name
            and (item.is_ended or not (item.job_id == job_id or holds.is_suspended(item, model)))
        ]
        deliveries = await lineage.describe_deliveries(
            dataset.name, previous, target.snapshot, changes, model.name
        )
        for index, item in enumerate(deliveries):
            result = records.find_result(repository, model.name, item.name)
            if result and result.status == "held":  # its run has judged its own figures
                deliveries[index] = item._replace(replaced_by=frozenset())
        row_count = dataset.snapshots[target.snapshot].summary.row_count
        found = causes.select_causes(changes, deliveries, earlier_holds, row_count)
        hold = replace(
            hold,
            includes_removals=not causes.is_cause_in_additions(changes),
            rate_spread=causes.compute_rate_spread(changes),
            removal_causes=found.removals,
        )
    digest = plan.previous.model_digest if plan.previous else ""
    if is_updated is None:
        is_updated = digest != holds.compute_model_digest(model)
    if digest and is_updated:
        if _has_published_update(repository, model, target):
            found = found._replace(possible={})
        hold = replace(hold, earlier_digests=dict.fromkeys(found.possible, digest))
    hold = replace(hold, deliveries={**stated_causes, **found.proven, **found.possible})
    covering = await lineage.list_holds(dataset.name, target.snapshot)
    passed = None if plan.previous is None else set[HoldRecord]()
    if covering and previous in dataset.snapshots:
        passed = set(await lineage.list_holds(dataset.name, previous))
    effective = [
        item
        for item in covering
        if not holds.is_suspended(
            item, model if item.model == model.name else records.find_model(repository, item.model)
        )
        and holds.is_applicable(item, model, target, passed)
    ]
    result = decisions.judge_result(plan, target, changes, effective, hold, dataset)
    own = (item.change.delivery for item in covering if item.model == model.name)
    return replace(result, accepted_deliveries=tuple(dict.fromkeys([*own, *hold.deliveries])))


def _has_published_update(repository: Repository, model: ModelRecord, target: RunTarget) -> bool:
    """Return whether `target` is a backfill before a published result of the model as it is now."""
    latest = decisions.find_previous_result(records.list_results(repository, model.name))
    return (
        latest is not None
        and latest.position > target.position
        and latest.model_digest == holds.compute_model_digest(model)
    )
