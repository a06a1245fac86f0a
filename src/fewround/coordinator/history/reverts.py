"""The delivery that undoes an earlier one, and the producer's deliveries that follow it."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from fewround.coordinator.catalog import resolve_snapshot
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.listings import find_parent
from fewround.datasets.globs import match_globs
from fewround.datasets.obstacles import report_examples
from fewround.errors import abbreviate_names
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import Block, get_identity
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Snapshot
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.history import RevertRequest
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_NAME_PREFIX = "revert-"
_MAXIMUM_NAME_BYTES = 200


async def create_revert(repository: Repository, name: str, request: RevertRequest) -> CommitRequest:
    """Return the commit that removes what a snapshot added, and restores what it removed.

    Its delivery depends only on that snapshot, so a repeated request is a repeated delivery.
    """
    dataset = repository.datasets[name]
    snapshot_id = _resolve_target(dataset, request.delivery)
    if (parent_id := find_parent(dataset, snapshot_id)) is None:
        raise ApiError(
            "conflict",
            f"Snapshot {snapshot_id} is the first of dataset {name!r}, so no earlier state exists. "
            "Commit a delivery that replaces its files, or run `fewround dataset delete`.",
        )
    default_name = _NAME_PREFIX + request.delivery.replace("/", "-")  # an old key may have a slash
    new_name = request.name or default_name.encode()[:_MAXIMUM_NAME_BYTES].decode(errors="ignore")
    parent = await repository.load_snapshot(name, parent_id)
    snapshot = await repository.load_snapshot(name, snapshot_id)
    latest = await repository.load_snapshot(name, dataset.latest_snapshot or "")

    def create_delivery() -> Delivery:
        removed, added = snapshot.compare_blocks(parent)
        if new_name not in dataset.deliveries:
            _check_plain_files(dataset, [(parent, removed), (snapshot, added)])
            _check_unchanged_since(dataset, snapshot_id, latest, removed, added)
            if dataset.is_expired(parent_id) and removed:
                raise ApiError(
                    "conflict",
                    f"Snapshot {parent_id}, which precedes {request.delivery!r}, has expired, so "
                    "its files may be deleted or erased. Commit a delivery that corrects the rows.",
                )
        return Delivery(
            dataset=name,
            name=new_name,
            parent=request.parent or latest.id,
            additions=tuple(Addition(block.id, block.path) for block in removed),
            removals=tuple(block.id for block in added),
            reinstate=("*",),
            reverts=snapshot_id,
        )

    return CommitRequest(
        deliveries=(await asyncio.to_thread(create_delivery),),
        dry_run=request.dry_run,
        expect_rows=request.expect_rows,
        allow_repeats=request.allow_repeats,
        column_types=request.column_types,
        request_id=request.request_id,
    )


async def omit_reverted_removals(
    repository: Repository, dataset: DatasetRecord, deliveries: Sequence[Delivery]
) -> tuple[list[Delivery], list[Obstacle]]:
    """Return `deliveries` without the removals by id that a revert has already made.

    A producer does not know the blocks that a revert has restored. If one of them would stay,
    `deliveries` do not state whether they replace it, which is an obstacle.
    """
    reverts = [record for record in dataset.deliveries.values() if record.reverts]
    if not (reverts and any(item.removals and not item.reverts for item in deliveries)):
        return list(deliveries), []
    latest = await repository.load_snapshot(dataset.name, dataset.latest_snapshot or "")

    def find_absent_ids() -> tuple[set[str], set[str]]:
        """Return all removed ids, and those that neither `latest` nor an addition has."""
        removed_ids = {key for item in deliveries for key in item.removals}
        absent_ids = {key for key in removed_ids if not latest.has_block(key)}
        for item in deliveries[:-1]:
            absent_ids.difference_update(addition.block_id for addition in item.additions)
        return removed_ids, absent_ids

    removed_ids, absent_ids = await asyncio.to_thread(find_absent_ids)
    globs = [glob for item in deliveries for glob in item.remove_globs]
    reverted_ids, obstacles = set[str](), list[Obstacle]()
    for record in reversed(reverts):
        if reverted_ids == absent_ids:
            break
        parent_id = find_parent(dataset, record.snapshot) or record.snapshot
        parent = await repository.load_snapshot(dataset.name, parent_id)
        snapshot = await repository.load_snapshot(dataset.name, record.snapshot)
        dropped, restored = await asyncio.to_thread(snapshot.compare_blocks, parent)
        if matched_ids := absent_ids.intersection(block.id for block in dropped) - reverted_ids:
            reverted_ids |= matched_ids
            obstacles += report_examples(
                "invalid_change",
                f"The delivery removes blocks that {record.name!r} has already removed, and does "
                "not state whether it replaces the blocks which that revert has restored",
                (
                    ([block.path], (), f"{block.path} ({block.id})")
                    for block in restored
                    if latest.get_block(block.id) and not parent.get_block(block.id)
                    if not (block.id in removed_ids or match_globs(globs, [block.path]))
                ),
                f"Replace its `remove` lines for {abbreviate_names(sorted(matched_ids), 3)} with "
                'one {"remove": ID} for each restored block that it replaces.',
            )
    return [
        replace(item, removals=tuple(key for key in item.removals if key not in reverted_ids))
        for item in deliveries
    ], obstacles


def _resolve_target(dataset: DatasetRecord, target: str) -> str:
    """Return the snapshot that `target` made, unless that has other deliveries' changes too."""
    if target == "latest":  # a repeated request would undo its own revert
        raise ApiError("invalid_request", "Name the delivery or the snapshot, and not 'latest'.")
    if (record := dataset.deliveries.get(target)) is None:
        return resolve_snapshot(dataset, target)
    # A commit without changes gives its names the latest snapshot too, but at a later time.
    commit = record.snapshot, dataset.snapshots[record.snapshot].summary.committed_at
    deliveries = dataset.deliveries.values()
    records = [item for item in deliveries if (item.snapshot, item.committed_at) == commit]
    backlog = [item.name for item in records[: 1 + sum(item.is_superseded for item in records)]]
    if target not in backlog:
        raise ApiError("conflict", f"Delivery {target!r} changed no file, so nothing is undone.")
    if len(backlog) > 1:
        raise ApiError(
            "conflict",
            f"The deliveries {abbreviate_names(backlog)} were committed as one backlog, so they "
            f"can only be undone together: "
            f"`fewround dataset revert {dataset.name} {record.snapshot}`.",
        )
    return record.snapshot


def _check_plain_files(dataset: DatasetRecord, changes: list[tuple[Snapshot, list[Block]]]) -> None:
    """Raise `ApiError` if a Delta table has a changed block, which its log would change again."""
    for snapshot, blocks in changes if dataset.table_state.tables else ():
        entries = snapshot.table.entries.create_view(HeldBlock)
        if any(entries[get_identity(b.id, b.path, b.row_count)].table for b in blocks):
            raise ApiError(
                "conflict",
                "These changes are those of a Delta table, whose log states its files. RESTORE "
                "the table's earlier version, and commit it with --table WORKER.",
            )


def _check_unchanged_since(
    dataset: DatasetRecord,
    snapshot_id: str,
    latest: Snapshot,
    removed: list[Block],
    added: list[Block],
) -> None:
    """Raise `ApiError` if a later delivery has changed a file that the revert would change."""

    def has_block(block: Block) -> bool:
        return get_identity(block.id, block.path, block.row_count) in latest.table

    added_ids = {block.id for block in added}
    paths = {block.path for block in added if not has_block(block)}
    paths |= {block.path for block in removed if block.id not in added_ids and has_block(block)}
    if not paths:
        return
    earlier = [item.name for item in dataset.deliveries.values() if item.reverts == snapshot_id]
    raise ApiError(
        "conflict",
        f"Delivery {earlier[-1]!r} has already undone snapshot {snapshot_id}."
        if earlier
        else f"Later deliveries have changed these files of snapshot {snapshot_id}: "
        f"{abbreviate_names(sorted(paths))}. Revert those deliveries first, the latest first; "
        f"`fewround dataset history {dataset.name}` lists them.",
    )
