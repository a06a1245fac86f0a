"""Compares each worker's Delta table with the version that the dataset has committed. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Set

from msgspec.structs import replace

from fewround.datasets.copies import HeldCopies
from fewround.protocol.datasets import Inventory, TableVersion, hash_removed_path
from fewround.protocol.file_table import FileTable
from fewround.store.records import DatasetRecord, HeldBlock


def follows_version(table: TableVersion, earlier: TableVersion) -> bool:
    """Return whether `table` is `earlier` or a later version, unless its log shows a divergence."""
    return _compare_histories(table, earlier) is not False


def is_ahead(table: TableVersion, earlier: TableVersion) -> bool:
    """Return whether the log of `table` proves that it is a later version of `earlier`."""
    return table.version > earlier.version and _compare_histories(table, earlier) is True


def _compare_histories(table: TableVersion, earlier: TableVersion) -> bool | None:
    """Return whether the log of `table` has `earlier`, or None if either checksum has expired."""
    distance = table.version - earlier.version
    if table.table_id != earlier.table_id or distance < 0:
        return False
    if distance >= len(table.checksums) or not earlier.checksums:
        return None
    return table.checksums[-1 - distance] == earlier.checksums[-1]


def hide_removed_pieces(
    inventories: Mapping[str, Inventory], copies: HeldCopies, latest: Mapping[str, HeldBlock]
) -> dict[str, Inventory]:
    """Return the inventories that have pieces of a file that a log or a marker has removed.

    Those pieces are not live in the result.
    """
    if not (candidates := {key for key in copies.pieces if key not in copies.whole}):
        return {}
    files = (file for x in inventories.values() if x.table for file in x.files if not file.piece)
    removed = candidates.intersection(file.block_id for file in files)
    keys = {hash_removed_path(x.path): x.id for x in filter(None, map(latest.get, candidates))}
    for inventory in inventories.values():
        removed.update(map(keys.__getitem__, inventory.removed_path_hashes.intersection(keys)))
    return {
        worker: replace(
            inventories[worker],
            files=FileTable(
                replace(file, is_live=False) if file.block_id in removed else file
                for file in inventories[worker].files
            ),
        )
        for worker in {worker for key in removed for worker, _, _ in copies.pieces[key]}
    }


class DeltaTables:
    """The tables of the workers that answered."""

    def __init__(self, dataset: DatasetRecord, inventories: Mapping[str, Inventory]) -> None:
        self.committed = dataset.table_versions
        self.tables = {worker: x.table for worker, x in inventories.items() if x.table}
        self._inventories = inventories
        self._workers_by_id: defaultdict[str, list[str]] = defaultdict(list)
        self._committed_by_id: defaultdict[str, dict[TableVersion, None]] = defaultdict(dict)
        for worker, table in self.tables.items():
            self._workers_by_id[table.table_id].append(worker)
        for table in self.committed.values():
            self._committed_by_id[table.table_id][table] = None
        # By worker, the committed version that its table does not follow.
        self.outdated = {x: found for x in self.tables if (found := self._find_missed_version(x))}

    def find_follower(self, version: TableVersion) -> str | None:
        """Return a worker whose table follows `version`."""
        workers = self._workers_by_id[version.table_id]
        return next((x for x in workers if follows_version(self.tables[x], version)), None)

    def find_later_table(self, table: TableVersion) -> TableVersion | None:
        """Return the latest of the tables that are ahead of `table`."""
        others = map(self.tables.__getitem__, self._workers_by_id[table.table_id])
        return max((x for x in others if is_ahead(x, table)), key=lambda x: x.version, default=None)

    def hide_lagging_files(self) -> Mapping[str, Inventory]:
        """Return the inventories. A lagging replica's file is live only if a current one's is."""
        inventories = dict(self._inventories)
        for worker, missed in self.outdated.items():
            current = self.find_follower(missed)
            if current and follows_version(self.tables[current], self.tables[worker]):
                live_paths = {file.path for file in inventories[current].files if file.is_live}
                files = FileTable(
                    file if file.path in live_paths else replace(file, is_live=False)
                    for file in inventories[worker].files
                )
                inventories[worker] = replace(inventories[worker], files=files, temporary_paths=())
        return inventories

    def list_next_versions(self, reset_workers: Set[str]) -> dict[str, TableVersion]:
        """Return `DatasetRecord.table_versions` after a commit.

        A version moves back only for `reset_workers`, whose rollback the request has confirmed.
        """
        abandoned = {self.outdated.get(x) or self.committed.get(x) for x in reset_workers}
        versions = {worker: x for worker, x in self.committed.items() if x not in abandoned}
        current = {
            worker: table
            for worker, table in self.tables.items()
            if worker not in self.outdated or self.outdated[worker] in abandoned
        }
        successors = {versions[worker]: x for worker, x in current.items() if worker in versions}
        # A replica that is silent or lags must reach the version of the other copies.
        versions = {worker: successors.get(x, x) for worker, x in versions.items()} | current
        for worker, table in versions.items():
            # Copies of an empty table may each get rows of their own.
            is_empty = worker in current and not any(
                file.is_live for file in self._inventories[worker].files
            )
            latest = table if is_empty else self.find_later_table(table) or table
            versions[worker] = replace(latest, checksums=latest.checksums[-1:])
        return versions

    def _find_missed_version(self, worker: str) -> TableVersion | None:
        table, own = self.tables[worker], self.committed.get(worker)
        if own and own.table_id == table.table_id:
            return None if follows_version(table, own) else own
        if others := self._committed_by_id[table.table_id]:  # a new copy of another worker's table
            return None if any(follows_version(table, x) for x in others) else next(iter(others))
        return own if own and 0 < table.created_at < own.created_at else None
