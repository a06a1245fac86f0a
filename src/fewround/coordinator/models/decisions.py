"""What a run fits, publishes, holds and keeps. No I/O; docs/nights.md states these rules."""

from collections.abc import Collection, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from fewround.coordinator.models.holds import compute_model_digest
from fewround.errors import abbreviate_names
from fewround.protocol.api import FitSubmission, JobStatus, RefitSubmission
from fewround.protocol.deliveries import DeliveryRecord
from fewround.protocol.limits import (
    LIMIT_TITLES,
    describe_causes,
    format_bound,
    format_value,
    list_broken_limits,
    list_findings,
)
from fewround.protocol.models import (
    Hold,
    HoldRecord,
    ModelRecord,
    ModelResult,
    RunRequest,
    RunTarget,
)
from fewround.protocol.night_names import split_night_name
from fewround.protocol.results import RefitChanges
from fewround.protocol.saved_fits import SavedFit
from fewround.store.records import DatasetRecord

_UNNAMED_SEQUENCE = -1  # of a snapshot without a delivery; it precedes the snapshot's deliveries
_IMPORTED_SEQUENCE = -2  # of a night that is no delivery, and of a snapshot that the store lacks
# A result whose commit a restore has lost follows the deliveries of the last snapshot before its
# job. This plus the job's time in milliseconds is its sequence among those.
LOST_SEQUENCE = 2**48
_LARGE_RESULT_BYTES = 4 * 2**20
_MAXIMUM_MESSAGE_LENGTH = 2000  # every result stays in memory; its job has the whole message


class FitPlan(NamedTuple):
    """All that determines the job of `model`, besides its delivery."""

    model: ModelRecord
    previous: ModelResult | None
    is_refit: bool

    @property
    def has_limits(self) -> bool:
        return self.previous is not None and self.model.has_limits

    @property
    def is_large(self) -> bool:
        """Whether the job's submission may take a considerable share of the quota."""
        return self.previous is not None and self.previous.byte_count > _LARGE_RESULT_BYTES


def compute_order(target: RunTarget) -> tuple[Any, ...]:
    """Return the key that sorts deliveries in the order of their commits."""
    has_own_position = target.position[1] >= 0
    return target.position, () if has_own_position else split_night_name(target.delivery)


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
    """Return the latest published result in the sorted `history` that precedes `target`.

    No limit can be computed against one whose commit is lost, so any other is preferred to it.
    """
    published = (result for result in reversed(history) if result.status == "published")
    if target is None:
        return next(published, None)
    earlier = [item for item in published if compute_order(item) < compute_order(target)]
    return min(earlier, key=lambda item: item.position[1] >= LOST_SEQUENCE, default=None)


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


def format_job_key_prefix(model: ModelRecord, delivery: str | None = None) -> str:
    """Return the start of the keys of the model's jobs, or of those for `delivery`."""
    return f"run-{model.id}-{xxhash.xxh3_64_hexdigest(delivery.encode()) if delivery else ''}"


def compute_job_key(plan: FitPlan, target: RunTarget, stale_job_id: str | None = None) -> str:
    """Return an idempotency key that changes exactly if the job's result could.

    `stale_job_id` is a job of `plan` whose document lacks a hold that has opened since.
    """
    model, previous_job_id = plan.model, plan.previous and plan.previous.job_id
    fields = (
        *(model.version, model.max_rate_change, model.max_delivery_ratio),
        *(target.delivery, target.snapshot, previous_job_id, plan.is_refit),
        *filter(None, [stale_job_id]),
    )
    digest = xxhash.xxh3_128_hexdigest(msgspec.json.encode(fields))
    return f"{format_job_key_prefix(model, target.delivery)}-{digest}"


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


def judge_result(
    plan: FitPlan,
    target: RunTarget,
    changes: RefitChanges | None,
    holds: Sequence[HoldRecord],
    new_hold: Hold,
    dataset: DatasetRecord,
) -> ModelResult:
    """Return the result of a verified fit, which `holds` stop. `new_hold` may be empty."""
    causes = new_hold.deliveries
    held = tuple(
        hold.describe()
        for hold in holds
        if not (hold.model == plan.model.name and hold.change.delivery in causes)
    )
    broken = list_broken_limits(changes) if changes else []
    fields = {"job_id": new_hold.job_id, "model_digest": compute_model_digest(plan.model)}
    if not (held or broken or causes):
        return create_result(plan.model, target, status="published", **fields)
    sentences = [] if broken or not changes else ["The result is within its limits."]
    if held:
        names = abbreviate_names(dict.fromkeys(repr(item.delivery) for item in held))
        models = abbreviate_names(dict.fromkeys(repr(item.model) for item in held))
        sentences.append(
            f"The snapshot may have the changes of delivery {names}, which {models} holds. "
            "Files that replace held files inherit their hold."
        )
    if causes and (held or list(causes) != [target.delivery]):
        names = abbreviate_names(map(repr, causes))
        sentences.append(f"The cause may be in {names}. Each is held until accepted or undone.")
    if plan.previous and plan.previous.snapshot not in dataset.snapshots:
        sentences.append(
            f"The store has no snapshot with the rows of the previous result "
            f"{plan.previous.delivery!r}. After a restore, look for a lost delivery or revert."
        )
    if changes and broken:
        sentences += _describe_broken_limits(changes)
    return create_result(
        plan.model,
        target,
        status="held",
        message="\n".join(sentences),
        hold=new_hold if causes else None,
        held_deliveries=held,
        **fields,
    )


def _describe_broken_limits(changes: RefitChanges) -> list[str]:
    sentences, blocks = [], changes.new_blocks
    for limit in list_broken_limits(changes):
        text = f"{LIMIT_TITLES[limit.name]}: {format_value(limit)}, and the limit is"
        text += f" {format_bound(limit)}."
        if limit.name == "delivery_ratio" and blocks and blocks.usual_ratio not in (None, 1):
            text += f" The usual actual/expected is {blocks.usual_ratio:.2f}."
        if files := describe_causes(limit):
            text += f" Largest in {files}."
        sentences.append(text)
    remedy = "If the model's change is a mistake, undo it with `fewround model update`."
    return [*sentences, *list_findings(changes), *[remedy] * bool(changes.changed_options)]


def is_final(existing: ModelResult | None, target: RunTarget) -> bool:
    """Return whether `existing`, the saved result with the name of `target`, is published for it.

    After a restore, an imported night's name may be committed again with another snapshot.
    """
    return existing is not None and (existing.status, existing.snapshot) == (
        "published",
        target.snapshot,
    )


def merge_results(
    saved: Sequence[ModelResult | None], verdicts: Sequence[ModelResult], now: float
) -> list[ModelResult]:
    """Return what to store for models that publish all or none. Unchanged results are `saved`'s.

    `saved` has the present result of each of `verdicts`, for the same model and delivery.
    """
    pairs = [
        (existing, existing if existing and is_final(existing, verdict) else verdict)
        for existing, verdict in zip(saved, verdicts, strict=True)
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


def select_expired_results(
    history: Sequence[ModelResult], keep_count: int, needed_deliveries: Collection[str]
) -> list[ModelResult]:
    """Return the results beyond the latest `keep_count` of the sorted `history`.

    The `keep_count` that were recorded last stay too, so that a backfill's result can be exported.
    The latest published result, the later held ones and `needed_deliveries` never expire.
    """
    orders = history, sorted(history, key=lambda result: result.recorded_at)
    kept = {item.delivery for order in orders for item in order[-keep_count:]}
    published = find_previous_result(history)
    first_later_index = history.index(published) + 1 if published else 0
    kept.update(item.delivery for item in history[first_later_index:] if item.status == "held")
    kept.update(needed_deliveries)
    return [item for item in history if item.delivery not in kept and item is not published]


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
