"""What a run fits, publishes, holds and keeps. No I/O; docs/nights.md states these rules."""

from collections.abc import Collection, Iterable, Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from fewround.errors import abbreviate_names
from fewround.limits import DEFAULT_KEEP_BYTES, DEFAULT_KEEP_COUNT
from fewround.protocol.api import FitSubmission, JobStatus, RefitSubmission
from fewround.protocol.deliveries import DeliveryRecord
from fewround.protocol.limits import (
    LIMIT_TITLES,
    describe_causes,
    format_bound,
    format_value,
    list_broken_deliveries,
    list_broken_limits,
)
from fewround.protocol.models import Hold, ModelRecord, ModelResult, RunRequest, RunTarget
from fewround.protocol.night_names import split_night_name
from fewround.protocol.results import HeldDelivery, RefitChanges
from fewround.protocol.saved_fits import SavedFit
from fewround.store.records import DatasetRecord

_UNNAMED_SEQUENCE = -1  # of a snapshot without a delivery; it precedes the snapshot's deliveries
_IMPORTED_SEQUENCE = -2  # of a night that is no delivery, and of a snapshot that the store lacks
_MAXIMUM_MESSAGE_LENGTH = 2000  # every result stays in memory; its job has the whole message


class FitPlan(NamedTuple):
    """All that determines the job of `model`, besides its delivery."""

    model: ModelRecord
    previous: ModelResult | None
    is_refit: bool


def compute_order(target: RunTarget) -> tuple[Any, ...]:
    """Return the key that sorts deliveries in the order of their commits."""
    return target.position, split_night_name(target.delivery)


def sort_results(results: Iterable[ModelResult]) -> list[ModelResult]:
    return sorted(results, key=compute_order)


def find_snapshot_delivery(dataset: DatasetRecord, snapshot: str) -> DeliveryRecord | None:
    """Return the delivery that made `snapshot`, and not a later one without changes."""
    deliveries = (item for item in dataset.deliveries.values() if item.snapshot == snapshot)
    own = (item for item in deliveries if not item.is_superseded)
    return min(own, key=lambda item: item.sequence, default=None)


def create_target(dataset: DatasetRecord, snapshot: str, name: str | None) -> RunTarget:
    """Return the target of the delivery `name`, or else of the delivery that made `snapshot`."""
    delivery = dataset.deliveries.get(name or "")
    if delivery is None or delivery.snapshot != snapshot:
        delivery = find_snapshot_delivery(dataset, snapshot)
    sequence = delivery.sequence if delivery else _UNNAMED_SEQUENCE
    return RunTarget(
        delivery=delivery.name if delivery else snapshot,
        snapshot=snapshot,
        position=(dataset.snapshots[snapshot].sequence, sequence),
    )


def create_imported_target(dataset: DatasetRecord, snapshot: str, name: str) -> RunTarget:
    """Return the target of a night. One whose snapshot the store lacks precedes all others."""
    if (delivery := dataset.deliveries.get(name)) and delivery.snapshot == snapshot:
        return replace(create_target(dataset, snapshot, name), delivery=name)
    record = dataset.snapshots.get(snapshot)
    position = record.sequence if record else _IMPORTED_SEQUENCE, _IMPORTED_SEQUENCE
    return RunTarget(delivery=name, snapshot=snapshot, position=position)


def create_result(model: ModelRecord, target: RunTarget, **fields: Any) -> ModelResult:
    target_fields = {name: getattr(target, name) for name in RunTarget.__struct_fields__}
    if message := fields.get("message"):
        fields["message"] = message[:_MAXIMUM_MESSAGE_LENGTH]
    defaults: dict[str, Any] = {"model": model.name, "version": model.version}
    return ModelResult(**target_fields | defaults | fields)


def find_previous_result(
    history: Sequence[ModelResult], target: RunTarget | None = None
) -> ModelResult | None:
    """Return the latest published result in the sorted `history` that precedes `target`."""
    published = (result for result in reversed(history) if result.status == "published")
    if target is None:
        return next(published, None)
    return next((item for item in published if compute_order(item) < compute_order(target)), None)


def may_become_previous(
    earlier: RunTarget, history: Sequence[ModelResult], target: RunTarget
) -> bool:
    """Return whether a result published for `earlier` would be the one that `target` refits."""
    previous = find_previous_result(history, target)
    is_obsolete = previous is not None and compute_order(earlier) < compute_order(previous)
    return compute_order(earlier) < compute_order(target) and not is_obsolete


def plan_fit(model: ModelRecord, previous: ModelResult | None, is_new_fit: bool) -> FitPlan:
    is_refit = previous is not None and previous.version == model.version and not is_new_fit
    return FitPlan(model, previous, is_refit)


def compute_job_key(plan: FitPlan, target: RunTarget) -> str:
    """Return an idempotency key that changes exactly if the job's result could."""
    model, previous_job_id = plan.model, plan.previous and plan.previous.job_id
    fields = (
        *(model.id, model.version, model.max_rate_change, model.max_delivery_ratio),
        *(target.delivery, target.snapshot, previous_job_id, plan.is_refit),
    )
    return f"run-{xxhash.xxh3_128_hexdigest(msgspec.json.encode(fields))}"


def create_submission(
    plan: FitPlan, previous: SavedFit | None, request: RunRequest, snapshot: str
) -> FitSubmission | RefitSubmission:
    """Return the job of `plan`, without its keys. `previous` is the fit of `plan.previous`."""
    model = plan.model
    fields: dict[str, Any] = {
        "dataset": model.dataset,
        "snapshot": snapshot,
        "priority": request.priority,
        "delay_timeout": request.delay_timeout,
        "client": f"run/{model.dataset}",
    }
    if previous:
        fields["max_rate_change"] = model.max_rate_change
        fields["max_delivery_ratio"] = model.max_delivery_ratio
    if previous and plan.is_refit:
        return RefitSubmission(fit=previous, **fields)
    return FitSubmission(
        model=model.model,
        options=model.options,
        design_from=model.design_from,
        previous=previous,
        **fields,
    )


def describe_unsuccessful_job(model: ModelRecord, target: RunTarget, job: JobStatus) -> ModelResult:
    """Return the result of a refused, failed or cancelled job."""
    if reason := job.reason:
        message = f"{reason.code}: {reason.message}"
        fields = {"status": "refused", "message": message, "is_transient": reason.retryable}
    else:
        fields = {"status": "failed", "message": job.error or "The job was cancelled."}
    return create_result(model, target, job_id=job.job_id, **fields)


def list_open_holds(results: Collection[ModelResult], sequence: int) -> list[ModelResult]:
    """Return the results whose holds can apply to the snapshot with `sequence`.

    `results` are those of all models of a dataset. A hold ends when its model accepts it, and at
    the first later snapshot for which that model has published a result.
    """
    holders = [item for item in results if item.hold and item.position[0] <= sequence]
    published = [item for item in results if item.status == "published"] if holders else []

    def ends_hold(later: ModelResult, holder: ModelResult) -> bool:
        if later.model != holder.model or compute_order(later) < compute_order(holder):
            return False
        accepted_ids = {held.job_id for held in later.held_deliveries}
        is_accepted = holder.hold is not None and holder.hold.job_id in accepted_ids
        return is_accepted or later.position[0] <= sequence

    return sort_results(
        holder for holder in holders if not any(ends_hold(later, holder) for later in published)
    )


def list_held_deliveries(holders: Iterable[ModelResult]) -> list[HeldDelivery]:
    return [
        HeldDelivery(delivery=delivery, model=holder.model, job_id=holder.hold.job_id)
        for holder in holders
        if holder.hold
        for delivery in holder.hold.deliveries
    ]


def is_same_night(holder: RunTarget, target: RunTarget) -> bool:
    """Return whether `target` repeats or corrects the delivery of `holder`, and judges it again."""
    return holder.delivery == target.delivery or bool(target.night and holder.night == target.night)


def select_applicable_holds(
    holders: Iterable[ModelResult], plan: FitPlan, target: RunTarget
) -> list[ModelResult]:
    """Return those of `holders` that stop the model of `plan` at `target`.

    Another model's hold applies only if this model has limits, and has not passed that delivery.
    """

    def is_applicable(holder: ModelResult) -> bool:
        if is_same_night(holder, target) or compute_order(holder) > compute_order(target):
            return False
        is_passed = plan.previous is not None and holder.position[0] <= plan.previous.position[0]
        return holder.model == plan.model.name or (plan.model.has_limits and not is_passed)

    return list(filter(is_applicable, holders))


def judge_result(
    plan: FitPlan,
    target: RunTarget,
    job_id: str,
    changes: RefitChanges | None,
    holders: Sequence[ModelResult],
    new_deliveries: dict[str, str],
) -> ModelResult:
    """Return the result of a verified fit.

    `holders` have the applicable holds whose blocks are in the target's snapshot. `new_deliveries`
    has the snapshot of each delivery since the previous result.
    """
    held = tuple(list_held_deliveries(holders))
    broken = list_broken_limits(changes) if changes else []
    if not (held or broken):
        return create_result(plan.model, target, status="published", job_id=job_id)
    sentences = [
        f"{LIMIT_TITLES[limit.name]}: {format_value(limit)}, and the limit is"
        f" {format_bound(limit)}."
        + (f" Largest in {causes}." if (causes := describe_causes(limit)) else "")
        for limit in broken
    ]
    hold = None
    if held:  # a broken limit then says nothing about the later deliveries
        names = abbreviate_names(dict.fromkeys(repr(item.delivery) for item in held))
        models = abbreviate_names(dict.fromkeys(repr(item.model) for item in held))
        sentences.insert(0, f"The snapshot has rows of delivery {names}, which {models} holds.")
    elif changes and new_deliveries:
        deviating = new_deliveries.keys() & list_broken_deliveries(changes) or new_deliveries
        hold = Hold(
            job_id, {key: new_deliveries[key] for key in new_deliveries if key in deviating}
        )
        if list(hold.deliveries) != [target.delivery]:
            sentences.append(f"The cause is in {abbreviate_names(map(repr, hold.deliveries))}.")
    return create_result(
        plan.model,
        target,
        status="held",
        job_id=job_id,
        message="\n".join(sentences),
        hold=hold,
        held_deliveries=held,
    )


def is_final(existing: ModelResult | None, target: RunTarget) -> bool:
    """Return whether `existing`, the stored result with the name of `target`, is published for it.

    After a restore, an imported night's name may be committed again with another snapshot.
    """
    return existing is not None and (existing.status, existing.snapshot) == (
        "published",
        target.snapshot,
    )


def merge_results(
    stored: Sequence[ModelResult | None], verdicts: Sequence[ModelResult], now: float
) -> list[ModelResult]:
    """Return what to store for models that publish all or none. Unchanged results are `stored`'s.

    `stored` has the present result of each of `verdicts`, for the same model and delivery.
    """
    pairs = [
        (existing, replace(existing, position=verdict.position))
        if existing and is_final(existing, verdict)
        else (existing, verdict)
        for existing, verdict in zip(stored, verdicts, strict=True)
    ]
    causes = [verdict for _, verdict in pairs if verdict.status != "published"]
    names = abbreviate_names(repr(cause.model) for cause in causes)
    results = []
    for existing, verdict in pairs:
        result = verdict
        if verdict.status == "published" and causes and not is_final(existing, verdict):
            result = replace(
                verdict,
                status="held",
                message=f"The run is atomic, and {names} has no published result.",
                is_transient=all(cause.is_transient for cause in causes),
            )
        if existing and verdict.status in ("refused", "failed"):  # it has not passed the delivery
            result = replace(result, hold=existing.hold)
        if existing and replace(result, recorded_at=existing.recorded_at) == existing:
            results.append(existing)
        else:
            results.append(replace(result, recorded_at=now))
    return results


def accept_result(result: ModelResult, submitter: str | None) -> ModelResult:
    """Return the held `result` as published. That accepts every held delivery in its snapshot."""
    return replace(
        result,
        status="published",
        message=None,
        is_transient=False,
        hold=None,
        is_accepted=True,
        accepted_by=submitter,
    )


def list_expired_results(
    history: Sequence[ModelResult], keep_count: int | None, needed_deliveries: Collection[str]
) -> list[ModelResult]:
    """Return the results beyond the latest `keep_count` of the sorted `history`.

    The latest published result, each later hold and `needed_deliveries` never expire.
    """
    if keep_count is None:
        totals = accumulate(result.byte_count for result in history[::-1][:DEFAULT_KEEP_COUNT])
        keep_count = max(sum(total <= DEFAULT_KEEP_BYTES for total in totals), 1)
    published = find_previous_result(history)
    first_later_index = history.index(published) + 1 if published else 0
    return [
        result
        for index, result in enumerate(history[:-keep_count])
        if result is not published
        and not (result.hold and index >= first_later_index)
        and result.delivery not in needed_deliveries
    ]


def find_night_conflict(
    targets: Collection[RunTarget], night: str, committed: RunTarget | None
) -> str | None:
    """Return why `night` must not run after `targets`, those of the dataset's earlier runs.

    `committed` is the night's own target, if its delivery is committed already.
    """
    if committed:
        same_night = (item for item in targets if item.night == night)
        if any(compute_order(item) > compute_order(committed) for item in same_night):
            return (
                f"Another delivery has corrected night {night!r}, so {committed.delivery!r} is not "
                "published. Repeat the call that made the correction."
            )
        return None
    nights = (item.night for item in targets if item.night)
    latest = max(nights, key=split_night_name, default=night)
    if split_night_name(latest) > split_night_name(night):
        return (
            f"Night {night!r} is not committed, and sorts before the committed night {latest!r}, "
            "so the workers may have a later night's files. Use a name that sorts after that one."
        )
    return None
