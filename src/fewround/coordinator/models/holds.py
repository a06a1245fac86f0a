"""The rules of holds. No I/O; docs/nights.md states them for users.

1. A result that breaks a limit opens a hold on each delivery that may be its cause.
2. A hold covers every snapshot that may have that delivery's change. A commit that replaces held
   blocks, or that may repeat their rows, inherits it, so only a removal without a
   replacement undoes the change.
3. A hold stops its model, and each other model with limits that has not judged the delivery.
4. An acceptance releases the held blocks that its snapshot has, and no others.
5. A hold belongs to the dataset, and outlasts its model and its result.
"""

from bisect import bisect
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from operator import itemgetter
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
    repeating_ids: Set[str] = frozenset()  # those of `added` that `allow_repeats` matches


@dataclass(slots=True)
class ChangeTrace:
    """One delivery's change, followed through the later commits."""

    change: Change
    sequence: int  # of the last snapshot that it has followed
    added_ids: frozenset[str]
    missing_ids: set[str]  # the removals that are held too
    has_removals: bool = False  # even if they are not held
    suspect_ids: set[str] = field(default_factory=set)  # of all blocks that may have its rows
    _present_ids: set[str] = field(default_factory=set)
    # The present and the missing ids, from each sequence at which they have changed.
    _states: list[tuple[int, set[str]]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.suspect_ids.update(self.added_ids)
        self._present_ids.update(self.added_ids)
        self._record_snapshot(self.sequence)
        if any(sequence <= self.sequence for sequence in self.change.accepted_sequences):
            self._accept_snapshot()

    @property
    def is_present(self) -> bool:
        return bool(self._present_ids or self.missing_ids)

    def needs_step(self, sequence: int, may_restore_blocks: bool) -> bool:
        """Return whether a commit can affect it. Once undone, only a restored block can."""
        is_unjudged = sequence > (self.change.legacy_sequence or 0)
        return self.sequence < sequence and (
            self.is_present or (may_restore_blocks and is_unjudged and bool(self.suspect_ids))
        )

    def apply_step(self, sequence: int, step: Step) -> None:
        """Follow a commit. Its new blocks may have the rows of any block that it removes.

        Those that may repeat rows may have the rows of any present block.
        """
        removed_ids = self._present_ids.intersection(step.removed)
        if removed_ids and not self._has_ended_before_upgrade(step):
            self.suspect_ids.update(step.added.keys() - step.restored_ids)
        if self._present_ids:
            self.suspect_ids.update(step.repeating_ids - step.restored_ids)
        self._present_ids -= removed_ids
        self._present_ids |= self.suspect_ids.intersection(step.added)
        self.missing_ids.difference_update(step.added)
        self._record_snapshot(sequence)
        if sequence in self.change.accepted_sequences:
            self._accept_snapshot()

    def covers_snapshot(self, sequence: int) -> bool:
        """Return whether a snapshot up to `self.sequence` may have the change."""
        index = bisect(self._states, sequence, key=itemgetter(0))
        return index > 0 and bool(self._states[index - 1][1])

    def _has_ended_before_upgrade(self, step: Step) -> bool:
        """Release 0.6.0 ended its holds at a commit that replaced only the delivery's blocks."""
        is_legacy = step.is_legacy and self.change.legacy_sequence is not None
        return is_legacy and self.added_ids.issuperset(step.removed)

    def _record_snapshot(self, sequence: int) -> None:
        self.sequence = sequence
        held_ids = self._present_ids | self.missing_ids
        if not self._states or held_ids != self._states[-1][1]:
            self._states.append((sequence, held_ids))

    def _accept_snapshot(self) -> None:
        """Release the held ids of the last snapshot, in the earlier snapshots too."""
        accepted_ids = self._states[-1][1]
        self._states = [(sequence, ids - accepted_ids) for sequence, ids in self._states]
        self.suspect_ids -= accepted_ids
        self._present_ids, self.missing_ids = set(), set()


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
    for result in (item for item in results if item.status == "published"):
        released = {(result.model, name) for name in result.accepted_deliveries}
        if result.is_accepted:  # a deleted model has no result that could be accepted
            others = (item for item in result.held_deliveries if item.model not in model_names)
            released.update((item.model, item.delivery) for item in others)
        for key, hold in updated.items() if released else ():
            if (hold.model, hold.change.delivery) in released and not hold.is_ended:
                updated[key] = _release_hold(hold, result)
    return tuple(updated.values())


def convert_legacy_holds(results: Sequence[ModelResult]) -> tuple[HoldRecord, ...]:
    """Return the holds of a dataset of release 0.6.0, which kept them in its sorted `results`."""
    sequences = {item.model: item.position[0] for item in results if item.status == "published"}
    return tuple(
        replace(
            hold,
            change=hold.change._replace(legacy_sequence=sequences.get(hold.model, 0)),
            is_ended=hold.is_ended or bool(hold.change.accepted_sequences),
        )
        for hold in apply_results((), results, {item.model for item in results})
    )


def _release_hold(hold: HoldRecord, result: ModelResult) -> HoldRecord:
    """Return `hold` once `result` is published. A later snapshot may lack some held blocks."""
    if not result.is_accepted or result.snapshot == hold.change.snapshot:
        return replace(hold, is_ended=True)
    sequences = tuple(sorted({*hold.change.accepted_sequences, result.position[0]}))
    change = hold.change._replace(accepted_sequences=sequences)
    return replace(hold, change=change, earlier_digest="")


def _list_opened_holds(result: ModelResult) -> list[HoldRecord]:
    if (hold := result.hold) is None:
        return []
    return [
        HoldRecord(
            model=result.model,
            job_id=hold.job_id,
            change=Change(
                delivery,
                snapshot,
                hold.previous_snapshot,
                hold.includes_removals or delivery in hold.removal_causes,
            ),
            result_snapshot=result.snapshot,
            rate_spread=hold.rate_spread,
            earlier_digest=hold.earlier_digests.get(delivery, ""),
        )
        for delivery, snapshot in hold.deliveries.items()
    ]
