"""Chooses the resolver for a request without deliveries, and completes its delivery. No I/O."""

from dataclasses import replace

import msgspec

from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.list_resolver import has_all_hashes, resolve_list
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.datasets.path_index import PathIndex
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.resolution import Resolution
from fewround.datasets.scan_resolver import resolve_scan
from fewround.datasets.table_resolver import has_tables, resolve_tables, select_plain_inventories
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle
from fewround.store.changelog import NO_BLOCKS


def resolve_request(request: CommitRequest, changes: DiskChanges, paths: PathIndex) -> Resolution:
    """Return the delivery that `request` stands for, with the latest snapshot as its parent."""
    dataset = changes.replicas.dataset
    has_table_options = request.tables or request.table_versions or request.remove_tables
    if request.files is None and (
        has_table_options or has_tables(dataset, changes.replicas.inventories)
    ):
        resolution = _resolve_with_tables(request, changes)
    else:
        resolution = _resolve_plain_files(request, changes, paths)
    if resolution.delivery is None:
        return resolution
    delivery = msgspec.structs.replace(
        resolution.delivery,
        previous=request.previous,
        parent=dataset.latest_snapshot or "none",
        row_count=request.expect_rows,
        column_types=request.column_types,
        allow_repeats=request.allow_repeats,
        reinstate=resolution.delivery.reinstate or request.reinstate,
    )
    return replace(resolution, delivery=delivery)


def _resolve_with_tables(request: CommitRequest, changes: DiskChanges) -> Resolution:
    """Return the delivery of the tables' logs, together with a scan of any plain files."""
    dataset, inventories = changes.replicas.dataset, changes.replicas.inventories
    tables = resolve_tables(dataset, changes.blocks, request, inventories, changes)
    if tables.obstacles or tables.delivery is None:
        return tables
    selected = select_plain_inventories(dataset, changes.blocks, request, inventories, tables)
    if selected is None or dataset.require_deliveries:
        return tables
    logged = {*tables.delivery.removals, *tables.block_tables}
    items = changes.blocks.entries.iterate_items()
    blocks = NO_BLOCKS.apply_changes(
        (key, block) for key, block in items if not (block.table or key in logged)
    )
    plain_changes = DiskChanges(ReplicaIndex(dataset, selected), blocks, changes.committed_ids)
    has_changes = bool(tables.delivery.additions or tables.delivery.removals)
    plain = resolve_scan(request, plain_changes, PathIndex(blocks), has_changes)
    assert plain.delivery
    delivery = msgspec.structs.replace(
        tables.delivery,
        additions=(*tables.delivery.additions, *plain.delivery.additions),
        removals=tables.delivery.removals + plain.delivery.removals,
    )
    unconfirmed = plain.delivery.additions if request.expect_rows is None else ()
    obstacles = plain.obstacles or report_examples(
        "ambiguous_changes",
        "These new plain files may be a table's, in a copy without its log",
        (describe_path(item.path) for item in unconfirmed if item.block_id not in blocks),
        "If they are further rows, pass --expect-rows N. Otherwise finish the table's copy.",
    )
    return replace(tables, delivery=delivery, obstacles=obstacles)


def _resolve_plain_files(
    request: CommitRequest, changes: DiskChanges, paths: PathIndex
) -> Resolution:
    """Return the delivery of the request's list, or else of a scan."""
    dataset = changes.replicas.dataset
    if request.files is None:
        resolution = resolve_scan(request, changes, paths)
    else:
        resolution = resolve_list(request, changes, paths)
    if dataset.require_deliveries and not has_all_hashes(request):
        message = (
            f"Dataset {dataset.name!r} was created with --require-deliveries, so no scan selects "
            "its files. Commit the producer's delivery with --delivery FILE."
        )
        return replace(resolution, obstacles=[Obstacle("delivery_required", message)])
    return resolution
