"""The commit rule that a Delta table only advances, and never changes a file."""

from collections.abc import Iterator

from fewround.datasets.copies import get_file_identity
from fewround.datasets.delta_tables import DeltaTables
from fewround.datasets.difference import Difference
from fewround.protocol.datasets import TableVersion
from fewround.store.records import HeldBlock


def compute_table_versions(difference: Difference) -> dict[str, TableVersion]:
    """Return `DatasetRecord.table_versions` for an accepted commit."""
    tables = DeltaTables(difference.dataset, difference.replicas.inventories)
    return tables.list_next_versions({worker for _, _, worker, _ in _list_rollbacks(difference)})


def _list_rollbacks(difference: Difference) -> Iterator[tuple[str, HeldBlock, str, str]]:
    """Yield the identity, block, worker and cause of each change that only outdated logs show."""
    tables = DeltaTables(difference.dataset, difference.replicas.inventories)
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
        files = difference.replicas.inventories[worker].files
        blocks = filter(None, (difference.latest.get(get_file_identity(file)) for file in files))
        had_table = worker in tables.committed or any(
            worker not in block.holders and not tables.committed.keys().isdisjoint(block.holders)
            for block in blocks
        )
        return "it has no _delta_log" if had_table else ""
    if missed := tables.outdated.get(worker):
        if missed.table_id != table.table_id:
            return "its table was created before the committed one"
        return f"its version {table.version} does not follow the committed version {missed.version}"
    later = tables.find_later_table(table)
    return f"it has version {table.version}, and another copy {later.version}" if later else ""
