"""The rule of a hold: it lasts until its delivery's change is undone or accepted. No I/O."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from fewround.protocol.models import ModelResult
from fewround.protocol.results import HeldDelivery


class Step(NamedTuple):
    """The row count of each block with rows that one commit added and removed, by its id."""

    added: Mapping[str, int]
    removed: Mapping[str, int]
    # A table's log has removed blocks. Unlike a producer, it does not state a correction.
    is_table_change: bool = False


class Change(NamedTuple):
    """What one delivery has changed, as far as that differs from a published snapshot."""

    delivery: str
    snapshot: str  # that the delivery made
    previous_snapshot: str  # the published one
    includes_removals: bool


class OpenHold(NamedTuple):
    """One delivery that the hold of `holder` names, and that its model has not accepted."""

    holder: ModelResult
    change: Change
    model_digest: str

    @property
    def delivery(self) -> str:
        return self.change.delivery

    def describe(self) -> HeldDelivery:
        job_id = self.holder.hold.job_id if self.holder.hold else ""
        return HeldDelivery(delivery=self.delivery, model=self.holder.model, job_id=job_id)


def list_accepted_deliveries(results: Iterable[ModelResult]) -> set[tuple[str, str]]:
    """Return each model with each delivery that one of its published `results` has settled."""
    published = (result for result in results if result.status == "published")
    return {(result.model, name) for result in published for name in result.accepted_deliveries}


def list_open_holds(results: Sequence[ModelResult]) -> list[OpenHold]:
    holders = [result for result in results if result.hold]
    accepted = list_accepted_deliveries(results) if holders else set()
    return [
        OpenHold(
            holder,
            Change(delivery, snapshot, hold.previous_snapshot, hold.includes_removals),
            hold.model_digest,
        )
        for holder in holders
        if (hold := holder.hold)
        for delivery, snapshot in hold.deliveries.items()
        if (holder.model, delivery) not in accepted
    ]


def select_largest_blocks(row_counts: Mapping[str, int], row_count: int) -> set[str]:
    """Return the ids of the fewest blocks that have `row_count` rows together."""
    selected = set()
    for block_id in sorted(row_counts, key=lambda key: (-row_counts[key], key)):
        if row_count <= 0:
            break
        selected.add(block_id)
        row_count -= row_counts[block_id]
    return selected


@dataclass(slots=True)
class ChangeTrace:
    """One delivery's change, followed through the later commits until it is undone.

    It is undone once no block can have its rows, and every block of `missing_ids` is back.
    """

    sequence: int  # of the last snapshot that it has followed
    added_ids: frozenset[str]
    missing_ids: set[str]  # the removals that are held too
    former_ids: set[str]  # of removed blocks that never had the delivery's rows
    end_sequence: int | None = None  # of the first snapshot in which it is undone
    _suspect_ids: set[str] = field(default_factory=set)  # of all blocks that may have its rows
    _present_ids: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        self._suspect_ids.update(self.added_ids)
        self._present_ids.update(self.added_ids)
        self._record_end()

    def apply_step(self, sequence: int, step: Step) -> None:
        """Follow a commit. Its new blocks may have the rows of any block that it removes.

        Only a producer's replacements of nothing but the delivery's own blocks are no suspects:
        they are a stated correction, which the limits judge like any delivery.
        """
        removed_ids = self._present_ids.intersection(step.removed)
        is_correction = not step.is_table_change and self.added_ids.issuperset(step.removed)
        if removed_ids and not is_correction:
            self._suspect_ids.update(step.added.keys() - self.former_ids)
        self.former_ids.update(step.removed.keys() - self._suspect_ids)
        self._present_ids -= removed_ids
        self._present_ids |= self._suspect_ids.intersection(step.added)
        self.missing_ids.difference_update(step.added)
        self.sequence = sequence
        self._record_end()

    def covers_snapshot(self, sequence: int) -> bool:
        """Return whether a snapshot that it has followed, or that is past its end, is held."""
        return self.end_sequence is None or sequence < self.end_sequence

    def is_redone_by(self, sequence: int, step: Step) -> bool:
        """Return whether a commit after the end brings back a block that may have the rows."""
        return not (self.covers_snapshot(sequence) or self._suspect_ids.isdisjoint(step.added))

    def _record_end(self) -> None:
        if not (self._present_ids or self.missing_ids):
            self.end_sequence = self.sequence
            self.added_ids = frozenset()
            self.former_ids.clear()
