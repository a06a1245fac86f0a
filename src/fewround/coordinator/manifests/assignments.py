"""Which contribution covered each row, as a log whose entries have only what changed. No I/O.

A contribution's *slot* is its worker and its rank among that worker's contributions, largest
first. Each block belongs to the slot that covered its first row; the other ranges of a split block
are listed in full. An entry names only the blocks with a new slot. It needs no removals, because
it is read with a snapshot.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import islice

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.block_ids import (
    ID_TYPE,
    Ids,
    convert_from_text,
    get_first_halves,
    mark_equal,
    sort_ids,
)
from fewround.coordinator.core.block_index import unpack_records
from fewround.coordinator.core.parts import Part
from fewround.protocol.datasets import Block, RowRange, Snapshot
from fewround.protocol.manifest_parts import Slot, assign_slots
from fewround.protocol.packing import find_keys, hash_range

_NUMBER_TYPE = np.dtype("<u4")
# A checkpoint takes about 1.5 bytes a block, and a changed block 18.
_CHANGED_BLOCK_COST = 12
_MINIMUM_CHECKPOINT_COST = 1000
_ENTRY_COST = 20  # reading one more entry takes as long as replaying this many blocks
_RECENT_OWNER_COUNT = 20_000


class Entry(Struct, frozen=True, array_like=True):
    """A checkpoint has no `block_ids`. It has all blocks of its snapshot, in the order of id."""

    new_slots: list[Slot]  # numbered after those of the log's earlier entries
    checkpoint_snapshot: str | None
    block_ids: bytes
    slot_numbers: bytes  # one for each block, with the bytes of equal significance together
    tails: list[tuple[int, RowRange]]  # each range that does not start at row 0, with its slot


@dataclass(frozen=True, slots=True)
class LogHead:
    """The latest assignment of a log. Only the leader that began the log has it."""

    index: int = -1  # of the last entry
    parts: Mapping[Slot, Part] = field(default_factory=dict)
    slot_numbers: Mapping[Slot, int] = field(default_factory=dict)
    tails: Mapping[RowRange, Slot] = field(default_factory=dict)
    recent_owners: Mapping[str, Slot] = field(default_factory=dict)  # by block id
    replay_cost: int = 0  # in blocks, since the last checkpoint
    unsaved_checkpoint: bytes | None = None  # entry 0, if it was computed ahead of its first job

    def find_owners(self, blocks: Iterable[Block]) -> dict[str, Slot]:
        """Only blocks that have not recently changed their slot need a search of the parts."""
        stops = {block.id: block.row_count for block in blocks}  # of each block's first range
        owners = {key: self.recent_owners[key] for key in stops if key in self.recent_owners}
        for key, start, _ in self.tails:
            if key in stops:
                stops[key] = min(stops[key], start)
        missing = {hash_range((key, 0, stops[key])): key for key in stops.keys() - owners.keys()}
        keys = np.sort(np.fromiter(missing, np.uint64))
        for slot, part in self.parts.items() if missing else ():
            found = part.keys[find_keys(part.keys, keys)[1]].tolist()
            owners |= dict.fromkeys(map(missing.__getitem__, found), slot)
        return owners


def append_difference(
    head: LogHead, parts: Mapping[Slot, Part], snapshot: Snapshot
) -> tuple[LogHead, Entry | None] | None:
    """Return the next head and its entry, if it needs one, or None if a checkpoint is cheaper."""
    if head.index < 0:
        return None
    owners: dict[str, Slot] = {}
    kept = ((rows, slot) for rows, slot in head.tails.items() if slot in parts)
    tails = {rows: slot for rows, slot in kept if parts[slot].has_range(rows)}
    added_tails: dict[RowRange, Slot] = {}
    checkpoint_cost = max(snapshot.block_count, _MINIMUM_CHECKPOINT_COST)
    growth = (max(len(part) - len(head.parts.get(slot, ())), 0) for slot, part in parts.items())
    if (sum(growth) - len(head.tails)) * _CHANGED_BLOCK_COST > 2 * checkpoint_cost:
        return None  # without listing the changes
    for slot, part in parts.items():
        if (earlier := head.parts.get(slot)) is part:
            continue
        for rows in part if earlier is None else part.list_additions(earlier):
            if rows[1]:
                added_tails[rows] = slot
            else:
                owners[rows[0]] = slot
        if len(owners) * _CHANGED_BLOCK_COST > checkpoint_cost:
            return None
    tails |= added_tails
    if not owners and tails == head.tails:
        return LogHead(
            head.index, parts, head.slot_numbers, tails, head.recent_owners, head.replay_cost
        ), None
    replay_cost = head.replay_cost + len(owners) + len(tails) + _ENTRY_COST
    if replay_cost > 2 * checkpoint_cost:
        return None
    numbers = _number_slots(head, parts)
    entry = _create_entry(
        head,
        numbers,
        tails,
        None,
        bytes.fromhex("".join(owners)),
        np.array([numbers[slot] for slot in owners.values()], _NUMBER_TYPE),
    )
    if len(head.recent_owners) < _RECENT_OWNER_COUNT:
        owners = {**head.recent_owners, **owners}
    return LogHead(head.index + 1, parts, numbers, tails, owners, replay_cost), entry


def append_checkpoint(
    head: LogHead, parts: Mapping[Slot, Part], snapshot: Snapshot
) -> tuple[LogHead, Entry]:
    numbers = _number_slots(head, parts)
    ids, tails = [], dict[RowRange, Slot]()
    for slot, part in parts.items():
        records = part.get_records()
        if (is_tail := records["start"] != 0).any():
            tails |= dict.fromkeys(unpack_records(records[is_tail]), slot)
        ids.append(convert_from_text(records["id"][~is_tail]))
    owners = np.repeat([numbers[slot] for slot in parts], [len(entry) for entry in ids])
    ordered = owners.astype(_NUMBER_TYPE)[sort_ids(np.concatenate(ids))]
    entry = _create_entry(head, numbers, tails, snapshot.id, b"", ordered)
    return LogHead(head.index + 1, parts, numbers, tails), entry


def prepare_log(parts: Sequence[tuple[str, Part]], snapshot: Snapshot) -> LogHead:
    """Begin a log with a plan that tiles `snapshot`, so that a job adds only a difference."""
    slots = assign_slots([(worker, part.row_count) for worker, part in parts])
    by_slot = {slot: part for slot, (_, part) in zip(slots, parts, strict=True)}
    head, entry = append_checkpoint(LogHead(), by_slot, snapshot)
    return replace(head, unsaved_checkpoint=msgspec.msgpack.encode(entry))


class Assignment:
    """The assignment after the last of `entries`, which are a log from its start.

    `checkpoint_ids` are `list_checkpoint_ids` of the snapshot of `find_checkpoint(entries)`.
    """

    def __init__(self, entries: Sequence[Entry], checkpoint_ids: Ids) -> None:
        self.slots = [slot for entry in entries for slot in entry.new_slots]
        self.tails = entries[-1].tails
        entries = entries[find_checkpoint(entries) :]
        changed = [np.frombuffer(entry.block_ids, ID_TYPE) for entry in entries]
        ids = np.concatenate([checkpoint_ids, *changed])
        order = sort_ids(ids)
        self._ids = ids[order]
        self._first_halves = get_first_halves(self._ids)
        self._slot_numbers = np.concatenate([_unpack_numbers(entry) for entry in entries])[order]

    def find_slot_numbers(self, ids: Ids) -> NDArray[np.uint32]:
        """Return each block's latest slot. The result is arbitrary for a block without rows."""
        # Sorted integers are searched ten times as fast as unordered strings.
        order, indices = np.argsort(halves := get_first_halves(ids)), np.empty(len(ids), np.intp)
        indices[order] = np.searchsorted(self._first_halves, halves[order], side="right") - 1
        is_other = ~mark_equal(self._ids[indices], ids)
        indices[is_other] = np.searchsorted(self._ids, ids[is_other], side="right") - 1
        return self._slot_numbers[indices]


def list_checkpoint_ids(snapshot: Snapshot) -> Ids:
    columns = snapshot.table.entries.columns
    return columns.ids[columns.row_counts > 0]


def find_checkpoint(entries: Sequence[Entry]) -> int:
    return max(index for index, entry in enumerate(entries) if entry.checkpoint_snapshot)


decode_entry = msgspec.msgpack.Decoder(Entry).decode


def _number_slots(head: LogHead, slots: Iterable[Slot]) -> dict[Slot, int]:
    numbers = dict(head.slot_numbers)
    for slot in slots:
        numbers.setdefault(slot, len(numbers))
    return numbers


def _create_entry(
    head: LogHead,
    numbers: Mapping[Slot, int],
    tails: Mapping[RowRange, Slot],
    checkpoint_snapshot: str | None,
    block_ids: bytes,
    owners: NDArray[np.uint32],
) -> Entry:
    return Entry(
        list(islice(numbers, len(head.slot_numbers), None)),
        checkpoint_snapshot,
        block_ids,
        owners.view(np.uint8).reshape(-1, _NUMBER_TYPE.itemsize).T.tobytes(),
        sorted((numbers[slot], rows) for rows, slot in tails.items()),
    )


def _unpack_numbers(entry: Entry) -> NDArray[np.uint32]:
    planes = np.frombuffer(entry.slot_numbers, np.uint8).reshape(_NUMBER_TYPE.itemsize, -1)
    return planes.T.copy().view(_NUMBER_TYPE).ravel()
