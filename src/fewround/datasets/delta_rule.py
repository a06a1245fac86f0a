"""The commit rule that a Delta table has one version, only advances, and never changes a file."""

import math
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal

from msgspec.structs import replace

from fewround.datasets.copies import get_file_identity
from fewround.datasets.delta_copies import TableCopies
from fewround.datasets.delta_tables import DeltaTables, follows_version, trim_version
from fewround.datasets.difference import Difference
from fewround.datasets.globs import list_committed_names, match_globs
from fewround.datasets.obstacles import create_file_obstacle, report_blocks
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import UNCONVERTED_PREFIX, FileEntry, Inventory, TableVersion
from fewround.protocol.file_table import find_file
from fewround.protocol.schema import decode_schema, parse_definition
from fewround.storage.partitions import list_unzoned_times
from fewround.store.records import HeldBlock


def check_delta_tables(difference: Difference) -> Iterator[Obstacle]:
    """Yield obstacles for changes that come from an outdated log, or that no log has made."""
    tables = DeltaTables(difference.dataset.table_versions, difference.replicas.inventories)
    rollbacks = list(_list_rollbacks(difference, tables))
    if files := [
        (block.path, worker, cause)
        for key, block, worker, cause in rollbacks
        if not _is_confirmed(difference, key, block)
    ]:
        yield create_file_obstacle("outdated_table", files)
    else:
        copies = TableCopies(difference, tables, {worker for _, _, worker, _ in rollbacks})
        if files := [
            (
                path,
                worker,
                f"not live on {other}" if other in tables.tables else f"{other} is silent",
            )
            for path, worker, other in copies.list_mixed_files()
        ]:
            yield create_file_obstacle("mixed_table_versions", files)
    yield from report_blocks("changed_table_files", _list_changed_files(difference))
    yield from _check_conversions(difference)
    yield from _check_decimal_partitions(difference)


def compute_table_versions(difference: Difference) -> dict[str, TableVersion]:
    """Return `DatasetRecord.table_versions` for an accepted commit."""
    if difference.has_stale_parent:
        return difference.dataset.table_versions
    tables = DeltaTables(difference.dataset.table_versions, difference.replicas.inventories)
    reset_workers = {worker for _, _, worker, _ in _list_rollbacks(difference, tables)}
    return TableCopies(difference, tables, reset_workers).list_next_versions()


def list_unshared_columns(difference: Difference) -> set[str]:
    """Return the columns that only some tables have, if a new table may be another's rebuild.

    A key or a stated result shows such a rebuild without a comparison of the common columns.
    """
    dataset = difference.dataset
    if dataset.key_columns or difference.is_result_stated or not difference.added:
        return set()
    columns: defaultdict[str, set[str]] = defaultdict(set)
    for inventory in difference.replicas.inventories.values():
        if inventory.table and inventory.table.paths_digest:
            schemas = map(decode_schema, filter(None, inventory.schemas))
            columns[inventory.table.table_id].update(*schemas)
    if columns.keys() <= {version.table_id for version in dataset.table_versions.values()}:
        return set()
    common = set.intersection(*columns.values())
    return set.union(*columns.values()) - common if common else set()


def is_removed_by_later_version(difference: Difference, key: str) -> bool:
    """Return whether a dropped block is live nowhere, and the table of a holder has advanced."""
    replicas = difference.replicas
    return key not in difference.held and any(
        (table := replicas.inventories[worker].table)
        and (committed := difference.dataset.table_versions.get(worker))
        and table.version > trim_version(committed, table).version
        and follows_version(table, committed)
        for worker in difference.list_lost_holders(key)
    )


def is_converted_block(difference: Difference, key: str) -> bool:
    """Return whether a block has its predecessor's bytes, and a new log respells its partitions.

    Other values need a confirmation.
    An equal time may instead be that of a damaged log whose version 0.4.0 did not save.
    """
    replicas, dataset = difference.replicas, difference.dataset
    old = difference.previous[difference.predecessors[key]]
    commit_time = max(map(dataset.get_commit_time, old.holders), default=math.inf)
    return any(
        (table := replicas.inventories[worker].table)
        and (entry := find_file(replicas.copies.files[worker], UNCONVERTED_PREFIX + file.path))
        and entry.block_id == old.id
        and (
            not _may_change_values(difference, replicas.inventories[worker], file)
            or _is_confirmed(difference, key, replicas.blocks[key])
        )
        and (file.modified_at != old.modified_at or table.created_at > commit_time)
        for worker, file in replicas.iterate_files(key)
    ) and dataset.table_versions.keys().isdisjoint(old.holders)


def drops_converted_block(difference: Difference) -> bool:
    """Return whether a table has the file of a dropped block, with respelled partition values."""
    return bool(difference.dropped) and any(
        file.path.startswith(UNCONVERTED_PREFIX) and file.block_id in difference.dropped
        for inventory in difference.replicas.inventories.values()
        if inventory.table
        for file in inventory.files
    )


def _list_lossy_conversions(difference: Difference) -> Iterator[tuple[str, str]]:
    """Yield the path and worker of each new block that may change committed partition values."""
    replicas = difference.replicas
    for worker, inventory in replicas.inventories.items():
        if not inventory.table or not (
            inventory.has_lossy_conversion
            or any(_may_relabel_text(difference, x) for x in inventory.schemas if x)
            or _list_local_instants(difference, inventory)
        ):
            continue
        converted = [
            file
            for file in inventory.files
            if (old := find_file(inventory.files, UNCONVERTED_PREFIX + file.path))
            and (
                old.block_id in difference.latest or file.block_id in difference.predecessors
                if file.is_live
                else old.block_id in difference.dropped
            )
            and _may_change_values(difference, inventory, file)
        ]
        # After a compaction, any new file may have the rows of a removed one.
        for file in converted if all(x.is_live for x in converted) else inventory.files:
            if (
                file.is_live
                and (key := file.block_id) in difference.added
                and not _is_confirmed(difference, key, replicas.blocks[key])
            ):
                yield file.path, worker


def _check_conversions(difference: Difference) -> Iterator[Obstacle]:
    if files := [(path, worker, "") for path, worker in _list_lossy_conversions(difference)]:
        obstacle = create_file_obstacle("changed_table_files", files)
        message = (
            "A conversion to Delta may have rounded, shifted or relabeled the partition values of "
            f"committed rows in {abbreviate_names(obstacle.paths)}. Convert the original files "
            "with partition types that keep the values. To accept the log's values, pass "
            "--reinstate GLOB, and --column-type NAME=TYPE for a column that was text."
        )
        yield replace(obstacle, message=message)


def _may_change_values(difference: Difference, inventory: Inventory, file: FileEntry) -> bool:
    """Return whether the log and the path of a converted `file` may give different values."""
    file_schema = inventory.schemas[file.schema_index]
    if inventory.has_lossy_conversion or _may_relabel_text(difference, file_schema):
        return True
    names = _list_local_instants(difference, inventory)
    return bool(names) and not names.isdisjoint(list_unzoned_times(file.path))


def _list_local_instants(difference: Difference, inventory: Inventory) -> set[str]:
    """Return the partition columns that are UTC in the log, and in a local zone in the dataset."""
    stored = difference.dataset.get_schema(difference.dataset.latest_snapshot) or {}
    declared = difference.request.column_types
    return {
        name
        for file_schema in filter(None, inventory.schemas)
        for name, new in decode_schema(file_schema).items()
        if new.is_partition and new.type.time_zone
        if stored.get(name, new).type.has_local_zone
        or (name in declared and parse_definition(declared[name]).type.has_local_zone)
    }


def _may_relabel_text(difference: Difference, file_schema: bytes) -> bool:
    """A `double` turns the text `1` into `1.0`. `schema_rule.py` refuses labels such as `01`."""
    stored = difference.dataset.get_schema(difference.dataset.latest_snapshot) or {}
    return any(
        (old := stored.get(name))
        and old.type.kind == "text" != new.type.kind
        and not (old.has_padded_integer or old.has_noncanonical_text)
        for name, new in decode_schema(file_schema).items()
        if new.is_partition and name not in difference.request.column_types
    )


def _list_rollbacks(
    difference: Difference, tables: DeltaTables
) -> Iterator[tuple[str, HeldBlock, str, str]]:
    """Yield the identity, block, worker and cause of each change that only outdated logs show."""
    if not (tables.tables or tables.committed):
        return
    blocks = difference.replicas.blocks
    holders = {worker for _, x in blocks.select_items(difference.added) for worker in x.holders}
    causes = {x: _describe_rollback(difference, tables, x) for x in holders.union(tables.outdated)}
    for key, block in blocks.select_items(difference.added) if any(causes.values()) else ():
        if all(map(causes.get, block.holders)):
            yield key, block, block.holders[0], causes[block.holders[0]]
    workers = {x: worker for worker, x in tables.outdated.items() if not tables.find_follower(x)}
    for key in difference.dropped if workers else ():
        block = difference.previous[key]
        for version in workers.keys() & map(tables.committed.get, block.holders):
            yield key, block, workers[version], causes[workers[version]]


def _describe_rollback(difference: Difference, tables: DeltaTables, worker: str) -> str:
    """Return why the files of `worker` may be outdated, or an empty string."""
    if (table := tables.tables.get(worker)) is None:
        files = (x for x in difference.replicas.inventories[worker].files if not x.piece)
        blocks = filter(None, (difference.latest.get(get_file_identity(file)) for file in files))
        had_table = worker in tables.committed or any(
            worker not in block.holders and not tables.committed.keys().isdisjoint(block.holders)
            for block in blocks
        )
        return "it has no _delta_log" if had_table else ""
    if missed := tables.outdated.get(worker):
        if worker in tables.rolled_back:
            return "it has missed a rollback"
        if missed.table_id != table.table_id:
            return "its table was created before the committed one"
        return f"its version {table.version} does not follow the committed version {missed.version}"
    if later := tables.find_later_copy(table):
        return f"it has version {table.version}, and another copy {tables.tables[later].version}"
    return ""


def _list_changed_files(difference: Difference) -> Iterator[HeldBlock]:
    """Before 0.5.0 no version was saved, so an equal time in the log identifies a table's file."""
    replicas, committed = difference.replicas, difference.dataset.table_versions
    recreated = {
        worker
        for worker, x in replicas.inventories.items()
        if x.table and x.table.table_id != committed.get(worker, x.table).table_id
    }
    for key, old_key in difference.predecessors.items():
        block, old = replicas.blocks[key], difference.previous[old_key]
        if is_converted_block(difference, key):
            continue
        if not (difference.is_hash_listed(key) or key in difference.reinstated) and any(
            file.is_live and (worker in committed or file.modified_at == old.modified_at)
            for worker, file in replicas.iterate_files(key)
            if worker not in recreated
        ):
            yield block


def _check_decimal_partitions(difference: Difference) -> Iterator[Obstacle]:
    """Yield an obstacle for the first two partition values that round to one float64."""
    inventories = difference.replicas.inventories.values()
    exact_values: dict[tuple[str, float], Decimal] = {}
    for name, text in sorted({item for x in inventories for item in x.decimal_partitions}):
        value = Decimal(text)
        rounded = int(value) if value == int(value) else float(value)
        if (other := exact_values.setdefault((name, rounded), value)) != value:
            message = (
                f"The partition values {other} and {value} of column {name!r} are one float64. "
                "Partition the Delta table by a column of text."
            )
            yield Obstacle("column_type", message, columns=(name,))
            return


def _is_confirmed(difference: Difference, key: str, block: HeldBlock) -> bool:
    if match_globs(difference.request.reinstate, list_committed_names(block)):
        return True
    is_dropped = key in difference.dropped
    return difference.matches_remove(key) if is_dropped else difference.is_hash_listed(key)
