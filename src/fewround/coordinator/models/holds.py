"""Which later snapshots have the rows of a held delivery. No I/O."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple


class Step(NamedTuple):
    """The row count of each block with rows that one commit added and removed, by its id."""

    added: Mapping[str, int]
    removed: Mapping[str, int]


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
class HoldTrace:
    """The held blocks, followed through each snapshot from the first held delivery on."""

    pending_snapshots: set[str]  # of the held deliveries that it has not reached
    sequence: int = 0  # of the last snapshot that it has followed
    end_sequence: int | None = None  # of the first snapshot without a held block
    _held_ids: set[str] = field(default_factory=set)
    _present_ids: set[str] = field(default_factory=set)

    def apply_step(self, snapshot: str, sequence: int, step: Step) -> None:
        """Follow the commit that made `snapshot`.

        A commit that removes held blocks together with others may have merged their rows, as a
        compaction does, so its additions are held too. The replacements of held blocks alone are a
        delivery like any other, which the limits judge again.
        """
        removed_ids = self._present_ids.intersection(step.removed)
        if snapshot in self.pending_snapshots or 0 < len(removed_ids) < len(step.removed):
            self._held_ids.update(step.added)
        self.pending_snapshots.discard(snapshot)
        self._present_ids -= removed_ids
        self._present_ids |= self._held_ids.intersection(step.added)
        self.sequence = sequence
        if not (self._present_ids or self.pending_snapshots):
            self.end_sequence = sequence
            self._held_ids.clear()

    def covers_snapshot(self, sequence: int) -> bool:
        """Return whether a snapshot that it has followed, or that is past its end, is held."""
        return self.end_sequence is None or sequence < self.end_sequence
