"""What a commit reports and saves, from its difference and its obstacles."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Set
from functools import partial
from itertools import chain
from operator import attrgetter

from msgspec.structs import replace

from fewround.datasets.copies import get_file_identity
from fewround.datasets.difference import Difference
from fewround.datasets.replicas import locate_blocks
from fewround.datasets.schema_rule import SchemaChange, compare_column_types
from fewround.datasets.skipped_files import list_redelivered_files
from fewround.datasets.truncation import TruncatedList, truncate_locations
from fewround.protocol.block_table import Block, get_identity
from fewround.protocol.commit import (
    Change,
    CommitOutcome,
    Obstacle,
)
from fewround.protocol.datasets import Snapshot
from fewround.store.records import HeldBlock


def create_outcome(
    difference: Difference, obstacles: list[Obstacle], schema_change: SchemaChange | None = None
) -> CommitOutcome:
    """Return the response, whose `snapshot` is still the previous one."""
    dataset, held_blocks = difference.dataset, difference.replicas.blocks
    changes, omitted_counts = _truncate_changes(_list_changes(difference))
    left_out = difference.left_out
    settled = difference.settled
    unexamined_count = len(settled.tombstones) - sum(x in settled.tombstones for x in left_out)
    tombstoned = truncate_locations(
        chain(
            locate_blocks(held_blocks[key] for key in left_out if difference.was_committed(key)),
            (
                x
                for x in settled.list_tombstones()
                if get_identity(x.id, x.path, x.row_count) not in left_out
            ),
        )
    ).list_items()
    uncommitted = truncate_locations(
        locate_blocks(held_blocks[key] for key in left_out if not difference.was_committed(key))
    )
    tombstone_count = len(left_out) - uncommitted.item_count + unexamined_count
    omitted_counts += Counter(
        tombstoned=tombstone_count - len(tombstoned), uncommitted=uncommitted.omitted_count
    )
    retained = filter(difference.matches_remove, difference.kept)
    column_types = schema_change.list_changed_types() if schema_change else {}
    is_declared = column_types.keys() & difference.request.column_types.keys()
    has_snapshot = changes or is_declared or dataset.latest_snapshot is None
    outcome = CommitOutcome(
        status="committed" if has_snapshot else "unchanged",
        dataset=dataset.name,
        snapshot=dataset.latest_snapshot,
        previous_snapshot=dataset.latest_snapshot,
        block_count=len(difference.blocks),
        row_count=difference.row_count,
        previous_row_count=difference.latest.row_count,
        changes=sorted(changes, key=attrgetter("path", "id")),
        obstacles=obstacles,
        tombstoned=tombstoned,
        uncommitted=[location.path for location in uncommitted.list_items()],
        retained=sorted(difference.blocks[key].path for key in retained),
        silent_workers=difference.replicas.silent_workers,
        column_types=column_types if has_snapshot else {},
        omitted_counts=dict(omitted_counts),
    )
    if obstacles or difference.request.dry_run:
        return replace(outcome, status="refused" if obstacles else "dry_run")
    return outcome


def reconstruct_outcome(previous: Snapshot, snapshot: Snapshot, new_ids: Set[str]) -> CommitOutcome:
    """Return the outcome of the commit that made `snapshot`, without what only its scan showed.

    `new_ids` has the identities that no earlier snapshot had.
    """
    old_entries, entries = (x.table.entries.create_view(HeldBlock) for x in (previous, snapshot))
    compare_entries = partial(entries.compare_entries, old_entries)
    dropped = {key: old for key, old, new in compare_entries() if old and not new}
    keys_by_location = {x: key for key, block in dropped.items() for x in block.get_locations()}

    def iterate_changes() -> Iterator[Change]:
        for key, old, new in compare_entries():
            if new and not old:
                keys = (keys_by_location.get(x, "") for x in new.get_locations())
                old = next((dropped.pop(x) for x in keys if x in dropped), None)
                yield _create_addition(new, old, is_reinstated=key not in new_ids)
            elif new and old and new.path != old.path:
                yield Change("renamed", new.path, new.id, new.row_count, old.path)
        yield from (Change("removed", x.path, x.id, x.row_count) for x in dropped.values())

    changes, omitted_counts = _truncate_changes(iterate_changes())
    return CommitOutcome(
        status="committed",
        dataset=snapshot.dataset,
        snapshot=snapshot.id,
        previous_snapshot=previous.id or None,
        block_count=snapshot.block_count,
        row_count=snapshot.table.row_count,
        previous_row_count=previous.table.row_count,
        changes=sorted(changes, key=attrgetter("path", "id")),
        column_types=compare_column_types(previous.schema or {}, snapshot.schema or {}),
        omitted_counts=dict(omitted_counts),
    )


def list_next_members(difference: Difference) -> set[str]:
    members, blocks = set(difference.dataset.members), difference.blocks
    return members | {
        worker
        for worker in difference.replicas.workers - members
        if any(get_file_identity(x) in blocks for x in difference.replicas.copies.files[worker])
    }


def compute_change_times(difference: Difference, committed_at: float = 0.0) -> Mapping[str, float]:
    """Return `DatasetRecord.change_times` for the next snapshot.

    No time decreases when files are deleted, since a resumed job compares an earlier scan with it.
    """
    files, times = difference.replicas.copies.files, dict(difference.dataset.change_times)
    if difference.has_stale_parent:  # its statement does not concern the present files
        return times
    for worker in sorted(difference.replicas.workers):
        times[worker] = max(
            times.get(worker, 0.0),
            files[worker].latest_change_time,
            difference.replicas.inventories[worker].latest_rename_time,
            *(job.changed_at for job in difference.replicas.inventories[worker].incomplete_jobs),
        )
    # A later delivery of a removed file must still count as new in the next commit.
    for _, worker, changed_at in list_redelivered_files(difference):
        times[worker] = min(times[worker], math.nextafter(changed_at, -math.inf))
    # A copy that reached a silent or unmounted member before its removal was not delivered again.
    workers = set(difference.replicas.silent_workers)
    for key in difference.dropped if difference.replicas.empty_members else ():
        if len(holders := difference.previous[key].holders) < difference.dataset.replica_count:
            workers |= difference.replicas.empty_members.difference(holders)
    for worker in workers if difference.dropped else ():
        times[worker] = max(times.get(worker, 0.0), committed_at)
    return times


def _truncate_changes(changes: Iterable[Change]) -> tuple[list[Change], Counter[str]]:
    """Return the first `changes`, and the number of the others by kind. Additions come last."""
    counts = Counter[str]()
    first = TruncatedList[Change](lambda change: f"{change.kind == 'added':d}{change.path}")
    for change in changes:
        counts[change.kind] += 1
        first.add_item(change)
    listed = first.list_items()
    return listed, counts - Counter(change.kind for change in listed)


def _create_addition(block: Block, predecessor: Block | None, *, is_reinstated: bool) -> Change:
    change = Change("added", block.path, block.id, block.row_count)
    if predecessor:
        change = replace(
            change,
            kind="replaced",
            previous_id=predecessor.id,
            previous_row_count=predecessor.row_count,
        )
    return replace(change, kind="reinstated") if is_reinstated else change


def _list_changes(difference: Difference) -> Iterator[Change]:
    predecessors = difference.predecessors
    for key in difference.dropped:
        block = difference.previous[key]
        if not difference.is_replaced(key):
            yield Change("removed", block.path, block.id, block.row_count)
    for key, block in difference.blocks.entries.select_items(difference.selected):
        if key not in difference.previous:
            old = difference.previous[predecessors[key]] if key in predecessors else None
            yield _create_addition(block, old, is_reinstated=key in difference.reinstated)
        elif (previous_path := difference.previous[key].path) != block.path:
            yield Change("renamed", block.path, block.id, block.row_count, previous_path)
