"""What a commit reports and saves, from its difference and its obstacles."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from fewround.datasets.difference import Difference
from fewround.datasets.replicas import get_file_identity, locate_blocks
from fewround.datasets.schema_rule import SchemaChange
from fewround.protocol.block_table import sort_blocks
from fewround.protocol.commit import Change, CommitOutcome, Obstacle
from fewround.store.records import HeldBlock


def create_outcome(
    difference: Difference, obstacles: list[Obstacle], schema_change: SchemaChange | None = None
) -> CommitOutcome:
    """Return the response, whose `snapshot` is still the previous one."""
    dataset, held_blocks = difference.dataset, difference.replicas.blocks
    changes = list(sort_blocks(_list_changes(difference)))
    once_committed = {*difference.tombstones, *difference.reinstated, *difference.previous}
    tombstones = once_committed.intersection(difference.held).difference(difference.selected)
    retained = filter(difference.matches_remove, difference.selected - difference.added)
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
        changes=changes,
        obstacles=obstacles,
        tombstoned=locate_blocks(held_blocks[key] for key in tombstones),
        uncommitted=sorted(
            held_blocks[key].path for key in difference.held - difference.selected - tombstones
        ),
        retained=sorted(difference.blocks[key].path for key in retained),
        silent_workers=difference.replicas.silent_workers,
        column_types=column_types if has_snapshot else {},
    )
    if obstacles or difference.request.dry_run:
        return replace(outcome, status="refused" if obstacles else "dry_run")
    return outcome


def list_next_members(difference: Difference) -> set[str]:
    members, blocks = set(difference.dataset.members), difference.blocks
    return members | {
        worker
        for worker in difference.replicas.workers_with_files - members
        if any(get_file_identity(x) in blocks for x in difference.replicas.copies.files[worker])
    }


def compute_change_times(difference: Difference) -> Mapping[str, float]:
    """Return `DatasetRecord.change_times` for the next snapshot.

    No time decreases when files are deleted, since a resumed job compares an earlier scan with it.
    """
    files, times = difference.replicas.copies.files, dict(difference.dataset.change_times)
    for worker in sorted(difference.replicas.workers):
        times[worker] = max(times.get(worker, 0.0), files[worker].latest_change_time)
    return times


def _list_changes(difference: Difference) -> Iterator[Change]:
    predecessors: dict[str, HeldBlock] = {}
    for key in sorted(difference.dropped):
        block = difference.previous[key]
        successor = difference.find_successor(block.get_locations())
        if successor is None or predecessors.setdefault(successor, block) is not block:
            yield Change("removed", block.path, block.id, block.row_count)
    for key in difference.selected:
        block = difference.blocks[key]
        if key in difference.added:
            change = Change("added", block.path, block.id, block.row_count)
            if old := predecessors.get(key):
                change = replace(
                    change, kind="replaced", previous_id=old.id, previous_row_count=old.row_count
                )
            yield replace(change, kind="reinstated") if key in difference.reinstated else change
        elif (previous_path := difference.previous[key].path) != block.path:
            yield Change("renamed", block.path, block.id, block.row_count, previous_path)
