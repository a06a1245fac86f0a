"""The rules of holds. No I/O; docs/nights.md states them for users.

1. A result that breaks a limit opens a hold on each delivery that may be its cause.
2. A hold covers every snapshot that may have that delivery's change. A commit that replaces held
   blocks inherits it, so only a removal without a replacement undoes the change.
3. A hold stops its model, and each other model with limits that has not judged the delivery.
4. A hold ends by an acceptance. It belongs to the dataset, and outlasts its model and its result.
"""

from bisect import bisect
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from fewround.protocol.models import Change, HoldRecord, ModelRecord, ModelResult, RunTarget


class Step(NamedTuple):
    """The row count of each block with rows that one commit added and removed, by its id."""

    added: Mapping[str, int]
    removed: Mapping[str, int]
    restored_ids: Set[str] = frozenset()  # those of `added` that an earlier snapshot has had
    is_legacy: bool = False  # a release before 0.7.0 committed it, and it changed no Delta table


@dataclass(slots=True)
class ChangeTrace:
    """One delivery's change, followed through the later commits."""

    change: Change
    sequence: int  # of the last snapshot that it has followed
    added_ids: frozenset[str]
    missing_ids: set[str]  # the removals that are held too
    _suspect_ids: set[str] = field(default_factory=set)  # of all blocks that may have its rows
    _present_ids: set[str] = field(default_factory=set)
    _transitions: list[int] = field(default_factory=list)  # where `is_present` has changed

    def __post_init__(self) -> None:
        self._suspect_ids.update(self.added_ids)
        self._present_ids.update(self.added_ids)
        self._record_snapshot(self.sequence)

    @property
    def is_present(self) -> bool:
        return bool(self._present_ids or self.missing_ids)

    def needs_step(self, sequence: int, may_restore_blocks: bool) -> bool:
        """Return whether a commit can affect it. Once undone, only a restored block can."""
        is_unjudged = sequence > (self.change.legacy_sequence or 0)
        return self.sequence < sequence and (
            self.is_present or (may_restore_blocks and is_unjudged)
        )

    def apply_step(self, sequence: int, step: Step) -> None:
        """Follow a commit. Its new blocks may have the rows of any block that it removes."""
        removed_ids = self._present_ids.intersection(step.removed)
        if removed_ids and not self._has_ended_before_upgrade(step):
            self._suspect_ids.update(step.added.keys() - step.restored_ids)
        self._present_ids -= removed_ids
        self._present_ids |= self._suspect_ids.intersection(step.added)
        self.missing_ids.difference_update(step.added)
        self._record_snapshot(sequence)

    def covers_snapshot(self, sequence: int) -> bool:
        """Return whether a snapshot up to `self.sequence` may have the change."""
        return bisect(self._transitions, sequence) % 2 == 1

    def _has_ended_before_upgrade(self, step: Step) -> bool:
        """Release 0.6.0 ended its holds at a commit that replaced only the delivery's blocks."""
        is_legacy = step.is_legacy and self.change.legacy_sequence is not None
        return is_legacy and self.added_ids.issuperset(step.removed)

    def _record_snapshot(self, sequence: int) -> None:
        self.sequence = sequence
        if self.is_present != self.covers_snapshot(sequence):
            self._transitions.append(sequence)


def compute_model_digest(model: ModelRecord) -> str:
    """Return a digest of what the model fits. Its limits and `mean_bounds` do not count."""
    specification = replace(model.model, mean_bounds=None, attachments=None)
    fields = model.id, specification, model.options, model.design_from and model.design_from.job_id
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))


def is_suspended(hold: HoldRecord, holder: ModelRecord | None) -> bool:
    """Return whether the update of the model that may have caused `hold` is undone."""
    if not (hold.earlier_digest and holder):
        return False
    return hold.earlier_digest == compute_model_digest(holder)


def is_applicable(
    hold: HoldRecord,
    model: ModelRecord,
    target: RunTarget,
    passed_holds: Collection[HoldRecord] | None,
) -> bool:
    """Return whether `hold`, which covers `target`, stops the result of `model`.

    `passed_holds` cover the model's previous result. None stands for a first fit, without limits.
    """
    if hold.model == model.name:
        return True
    if passed_holds is None or not model.has_limits:
        return model.has_limits
    is_judged_now = target.snapshot in (hold.change.snapshot, hold.result_snapshot)
    return not (is_judged_now or hold in passed_holds)


def apply_results(
    holds: Iterable[HoldRecord], results: Sequence[ModelResult], model_names: Collection[str]
) -> tuple[HoldRecord, ...]:
    """Return a dataset's `holds` once `results` are saved. `model_names` are its present models.

    An ended hold stays in the list, so that a repeated run of its delivery does not open it again.
    """
    updated = {(hold.model, hold.change[:2]): hold for hold in holds}
    for new in (hold for result in results for hold in _list_opened_holds(result)):
        known = updated.get(key := (new.model, new.change[:2]))
        if known is None or (known.earlier_digest and not known.is_ended):
            updated[key] = new
    ended = set[tuple[str, str]]()
    for result in results:
        if result.status == "published":
            ended.update((result.model, name) for name in result.accepted_deliveries)
        if result.is_accepted:  # a deleted model has no result that could be accepted
            others = (item for item in result.held_deliveries if item.model not in model_names)
            ended.update((item.model, item.delivery) for item in others)
    return tuple(
        replace(hold, is_ended=True) if (hold.model, hold.change.delivery) in ended else hold
        for hold in updated.values()
    )


def convert_legacy_holds(results: Sequence[ModelResult]) -> tuple[HoldRecord, ...]:
    """Return the holds of a dataset of release 0.6.0, which kept them in its sorted `results`."""
    sequences = {item.model: item.position[0] for item in results if item.status == "published"}
    return tuple(
        replace(hold, change=hold.change._replace(legacy_sequence=sequences.get(hold.model, 0)))
        for hold in apply_results((), results, {item.model for item in results})
    )


def _list_opened_holds(result: ModelResult) -> list[HoldRecord]:
    if (hold := result.hold) is None:
        return []
    return [
        HoldRecord(
            model=result.model,
            job_id=hold.job_id,
            change=Change(delivery, snapshot, hold.previous_snapshot, hold.includes_removals),
            result_snapshot=result.snapshot,
            rate_spread=hold.rate_spread,
            earlier_digest=hold.earlier_digests.get(delivery, ""),
        )
        for delivery, snapshot in hold.deliveries.items()
    ]
