"""What a commit reports: its changes, and the files that it leaves out. No I/O."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice
from operator import attrgetter

from msgspec import UNSET
from msgspec.structs import replace

from fewround.datasets.disk_changes import DiskChanges
from fewround.protocol import truncation
from fewround.protocol.block_map import BlockMap
from fewround.protocol.commit import (
    BlockLocation,
    Change,
    ChangeKind,
    CommitOutcome,
)
from fewround.protocol.truncation import TruncatedList, truncate_locations
from fewround.store.records import DatasetRecord, HeldBlock

_LISTED_REMOVED_COUNT = 1000  # every commit sends them to its client, and a refit stores them


def create_unchanged_outcome(dataset: DatasetRecord, snapshot_id: str | None) -> CommitOutcome:
    """Return the outcome of a commit that finds `snapshot_id`, and changes nothing."""
    record = dataset.snapshots.get(snapshot_id or "")
    row_count = record.summary.row_count if record else 0
    is_latest = snapshot_id == dataset.latest_snapshot
    return CommitOutcome(
        status="unchanged",
        dataset=dataset.name,
        snapshot=snapshot_id,
        previous_snapshot=snapshot_id,
        block_count=record.summary.block_count if record else 0,
        row_count=row_count,
        previous_row_count=row_count,
        table_versions=dataset.table_state.get_versions() if is_latest else {},
    )


def add_changes(
    outcome: CommitOutcome,
    previous: BlockMap[HeldBlock],
    entries: BlockMap[HeldBlock],
    was_committed: Callable[[str], bool],
) -> CommitOutcome:
    """Return `outcome` with the changes from `previous` to `entries`."""
    remaining = _iterate_changes(previous, entries, was_committed)
    limit = truncation.MAXIMUM_LISTED_FILE_COUNT
    changes, omitted_counts = list(islice(remaining, limit + 1)), Counter[str]()
    if len(changes) > limit:
        changes, omitted_counts = _truncate_changes(chain(changes, remaining))
    for name in ("id", "path"):  # two sorts by a string are faster than one by a tuple
        changes.sort(key=attrgetter(name))
    return replace(outcome, changes=changes, omitted_counts=dict(omitted_counts))


def add_findings(outcome: CommitOutcome, changes: DiskChanges) -> CommitOutcome:
    """Return `outcome` with the held blocks that the next snapshot, `changes.blocks`, lacks."""
    removed = islice(changes.iterate_held("removed"), _LISTED_REMOVED_COUNT)
    tombstoned = truncate_locations(map(locate_block, removed)).list_items()
    uncommitted = truncate_locations(map(locate_block, changes.iterate_held("new")))
    omitted_counts = Counter(
        tombstoned=len(changes.get_keys("removed")) - len(tombstoned),
        uncommitted=uncommitted.omitted_count,
    )
    return replace(
        outcome,
        block_count=len(changes.blocks),
        row_count=changes.blocks.row_count,
        tombstoned=tombstoned,
        uncommitted=[location.path for location in uncommitted.list_items()],
        silent_workers=changes.replicas.silent_workers,
        omitted_counts=dict(omitted_counts + Counter(outcome.omitted_counts)),
    )


def locate_block(item: tuple[str, HeldBlock]) -> BlockLocation:
    _, block = item
    return BlockLocation(block.path, block.id, block.row_count, block.holders)


def _iterate_changes(
    previous: BlockMap[HeldBlock],
    entries: BlockMap[HeldBlock],
    was_committed: Callable[[str], bool],
) -> Iterator[Change]:
    """A new block at a location of a dropped one replaces it."""
    differences = entries.compare_entries(previous) if previous else ()
    dropped = {key: old for key, old, new in differences if old and not new}
    keys = {name: key for key, block in dropped.items() for name in block.get_locations()}
    for key, old, new in entries.compare_entries(previous):
        if new and not old:
            if keys:
                candidates = (keys.get(name, "") for name in new.get_locations())
                old = next((dropped.pop(other) for other in candidates if other in dropped), None)
            kind: ChangeKind = "replaced" if old else "added"
            yield create_change("reinstated" if was_committed(key) else kind, new, old)
        elif new and old and new.path != old.path:
            yield create_change("renamed", new, old)
    yield from (create_change("removed", old) for old in dropped.values())


def _truncate_changes(changes: Iterable[Change]) -> tuple[list[Change], Counter[str]]:
    """Return the first `changes`, and the number of the others by kind. Additions come last."""
    counts = Counter[str]()
    first = TruncatedList[Change](lambda item: ("1" if item.kind == "added" else "0") + item.path)
    for change in changes:
        counts[change.kind] += 1
        first.add_item(change)
    listed = first.list_items()
    return listed, counts - Counter(change.kind for change in listed)


def create_change(kind: ChangeKind, block: HeldBlock, old: HeldBlock | None = None) -> Change:
    """Return the change to `block`, which renames or replaces `old`."""
    path, row_count, locations = block.path, block.row_count, block.locations or UNSET
    if old and kind != "renamed":
        return Change(kind, path, block.id, row_count, None, old.id, old.row_count, locations)
    return Change(kind, path, block.id, row_count, old.path if old else None, None, None, locations)
