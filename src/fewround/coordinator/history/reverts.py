"""The delivery that undoes an earlier one, and the producer's deliveries that follow it."""

import asyncio
from collections.abc import Sequence

from fewround.coordinator.catalog import resolve_snapshot
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.listings import find_parent
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.reverted_blocks import RevertedBlocks, select_reverts
from fewround.datasets.schema_rule import compare_column_types
from fewround.errors import abbreviate_names
from fewround.lru import LruCache
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import Block, get_identity
from fewround.protocol.datasets import Snapshot
from fewround.protocol.deliveries import Addition, Delivery, DeliveryRecord
from fewround.protocol.history import RevertRequest
from fewround.protocol.schema import ColumnDefinition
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
        if earlier := dataset.deliveries.get(new_name):
            _check_still_undone(dataset, earlier, latest, removed, added)
        else:
            _check_plain_files(dataset, [(parent, removed), (snapshot, added)])
            _check_unchanged_since(dataset, snapshot_id, latest, removed, added)
            _check_unexpired(dataset, snapshot_id, bool(removed))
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


async def load_reverts(
    repository: Repository,
    cache: LruCache[tuple[str, str], RevertedBlocks],
    changes: DiskChanges,
    deliveries: Sequence[Delivery],
) -> list[RevertedBlocks]:
    """Return the effective changes of the reverts that may concern `deliveries`."""
    dataset, reverts = changes.replicas.dataset, []
    if own := next((item for item in deliveries if item.reverts), None):
        # An erasure may have expired the snapshot while the revert waited for a holder.
        _check_unexpired(dataset, own.reverts or "", bool(own.additions))
        return []
    records = [  # a revert without changes has the snapshot of an earlier commit
        record
        for record in dataset.deliveries.values()
        if record.reverts
        and record.committed_at == dataset.snapshots[record.snapshot].summary.committed_at
    ]
    snapshot_ids = {record.snapshot for record in records}
    for record in records:
        if record.reverts in snapshot_ids:  # it only makes another revert ineffective
            continue
        key = dataset.name, record.snapshot
        if (revert := cache.get_value(key)) is None:
            parent_id = find_parent(dataset, record.snapshot) or record.snapshot
            parent = await repository.load_snapshot(dataset.name, parent_id)
            snapshot = await repository.load_snapshot(dataset.name, record.snapshot)
            difference = await asyncio.to_thread(snapshot.compare_blocks, parent)
            cache.put_value(key, revert := RevertedBlocks(record.name, *difference))
        reverts.append(revert)
    return await asyncio.to_thread(select_reverts, reverts, deliveries, changes.blocks)


def find_reverted_columns(
    dataset: DatasetRecord, snapshot_id: str
) -> dict[str, ColumnDefinition | None]:
    """Return the earlier definitions of the columns whose present type `snapshot_id` has set."""
    ids = find_parent(dataset, snapshot_id), snapshot_id, dataset.latest_snapshot
    earlier, schema, latest = map(dataset.get_schema, ids)
    if earlier is None or schema is None or latest is None:
        return {}
    names = compare_column_types(earlier, schema).keys() & latest.keys()
    return {name: earlier.get(name) for name in names - compare_column_types(schema, latest).keys()}


def _check_unexpired(dataset: DatasetRecord, snapshot_id: str, restores_blocks: bool) -> None:
    parent_id = find_parent(dataset, snapshot_id)
    if restores_blocks and parent_id and dataset.is_expired(parent_id):
        raise ApiError(
            "conflict",
            f"Snapshot {parent_id}, which precedes snapshot {snapshot_id}, has expired, so its "
            "files may be deleted or erased. Commit a delivery that corrects the rows.",
        )


def _check_still_undone(
    dataset: DatasetRecord,
    revert: DeliveryRecord,
    latest: Snapshot,
    removed: list[Block],
    added: list[Block],
) -> None:
    """Raise `ApiError` if a repetition of `revert` would report changes that were undone since."""
    undoers = {item.reverts: item.snapshot for item in dataset.deliveries.values() if item.reverts}
    is_undone, snapshot_id = False, revert.snapshot
    while snapshot_id := undoers.pop(snapshot_id, ""):
        is_undone = not is_undone
    added_ids = {block.id for block in added} - {block.id for block in removed}
    if is_undone or any(map(latest.get_block, added_ids)):
        raise ApiError(
            "conflict",
            f"A later commit has undone {revert.name!r}. To revert the delivery again, give that "
            "revert another name with --name.",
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
