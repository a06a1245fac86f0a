"""The delivery that undoes an earlier one."""

import asyncio

from fewround.coordinator.catalog import resolve_snapshot
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.listings import find_parent
from fewround.errors import abbreviate_names
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import Block, get_identity
from fewround.protocol.datasets import Snapshot
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.history import RevertRequest
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_NAME_PREFIX = "revert-"
_MAXIMUM_NAME_LENGTH = 200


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
    new_name = request.name or default_name[:_MAXIMUM_NAME_LENGTH]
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
