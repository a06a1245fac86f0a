"""The rows of each contribution to a saved exchange, as entries of an assignment log. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from fewround.block_ids import pack_ids
from fewround.coordinator.core.events import AcceptedContribution
from fewround.coordinator.core.parts import Part
from fewround.coordinator.manifests.assignments import (
    Assignment,
    Entry,
    LogHead,
    append_checkpoint,
    append_difference,
    find_checkpoint,
    list_checkpoint_ids,
)
from fewround.protocol.datasets import RowRange, Snapshot
from fewround.protocol.manifest_parts import Slot, assign_slots


class PartsEncoder:
    """Each checkpoint begins a log of its own, so a later leader can append to the same list."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot
        self._head = LogHead()

    @property
    def has_checkpoint(self) -> bool:
        return self._head.index >= 0

    def encode_parts(self, contributions: Sequence[AcceptedContribution]) -> Entry | None:
        """Return the next entry, or None if the last applies. The rows must tile the snapshot."""
        slots = assign_slots([(item.worker, item.ranges.row_count) for item in contributions])
        parts = {slot: item.ranges for slot, item in zip(slots, contributions, strict=True)}
        self._head, entry = append_difference(
            self._head, parts, self._snapshot
        ) or append_checkpoint(LogHead(), parts, self._snapshot)
        return entry


def restore_parts(entries: Sequence[Entry], snapshot: Snapshot) -> Mapping[Slot, Part]:
    """Return the assignment after the last of `entries`, which a `PartsEncoder` has made."""
    assignment = Assignment(entries[find_checkpoint(entries) :], list_checkpoint_ids(snapshot))
    ranges: defaultdict[int, list[RowRange]] = defaultdict(list)  # by slot number
    first_stops: dict[str, int] = {}  # of the blocks that have several ranges
    for number, (block_id, start, stop) in assignment.tails:
        ranges[number].append((block_id, start, stop))
        first_stops[block_id] = min(first_stops.get(block_id, start), start)
    blocks = [block for block in snapshot.table.iterate_blocks() if block.row_count]
    numbers = assignment.find_slot_numbers(pack_ids(block.id for block in blocks))
    for block, number in zip(blocks, numbers.tolist(), strict=True):
        ranges[number].append((block.id, 0, first_stops.get(block.id, block.row_count)))
    return {assignment.slots[number]: Part(rows) for number, rows in ranges.items()}
