"""Compares each worker's Delta table with the version that the dataset has committed. No I/O."""

from collections import defaultdict
from collections.abc import Container, Mapping, Set
from functools import cached_property

from msgspec.structs import replace

from fewround.datasets.copies import HeldCopies, get_file_identity
from fewround.protocol.datasets import Inventory, TableVersion, hash_removed_path
from fewround.protocol.file_table import FileTable
from fewround.store.records import HeldBlock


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


def was_created_before(table: TableVersion, other: TableVersion) -> bool:
    return table.table_id != other.table_id and 0 < table.created_at < other.created_at


def _list_live_paths(inventory: Inventory) -> set[str]:
    return {file.path for file in inventory.files if file.is_live}


def _list_unknown_paths(inventory: Inventory, paths: Set[str]) -> set[str]:
    """Return the `paths` that `inventory` neither has nor lists as removed."""
    absent = paths - {file.path for file in inventory.files}
    return {x for x in absent if hash_removed_path(x) not in inventory.removed_path_hashes}


class DeltaTables:
    """The tables of the workers that answered. `versions` is `DatasetRecord.table_versions`."""

    def __init__(
        self, versions: Mapping[str, TableVersion], inventories: Mapping[str, Inventory]
    ) -> None:
        self.committed = {worker: x for worker, x in versions.items() if not x.is_rolled_back}
        self.tables = {worker: x.table for worker, x in inventories.items() if x.table}
        self._inventories = inventories
        rolled_back = {worker: x for worker, x in versions.items() if x.is_rolled_back}
        others = [x for worker, x in self.tables.items() if worker not in rolled_back]
        # The replicas that missed a rollback, and are silent or still have that version.
        self._rolled_back = {
            worker: version
            for worker, version in rolled_back.items()
            if worker not in inventories
            or (
                worker in self.tables
                and self.tables[worker].version == version.version
                and follows_version(self.tables[worker], version)
                and not any(_compare_histories(x, version) for x in others)
            )
        }
        self._workers_by_id: defaultdict[str, list[str]] = defaultdict(list)
        self._committed_by_id: defaultdict[str, dict[TableVersion, None]] = defaultdict(dict)
        for worker, table in self.tables.items():
            if worker not in self._rolled_back:
                self._workers_by_id[table.table_id].append(worker)
        for table in self.committed.values():
            self._committed_by_id[table.table_id][table] = None

    @cached_property
    def outdated(self) -> dict[str, TableVersion]:
        """By worker, the committed version that its table does not follow."""
        return {x: found for x in self.tables if (found := self._find_missed_version(x))}

    def find_follower(self, version: TableVersion) -> str | None:
        """Return a worker whose table follows `version`."""
        workers = self._workers_by_id[version.table_id]
        return next((x for x in workers if follows_version(self.tables[x], version)), None)

    def find_later_copy(self, table: TableVersion) -> str | None:
        """Return the worker with the latest of the tables that are ahead of `table`."""
        later = (x for x in self._workers_by_id[table.table_id] if is_ahead(self.tables[x], table))
        return max(later, key=lambda x: self.tables[x].version, default=None)

    def find_current_copy(self, worker: str) -> str | None:
        """Return a worker with the committed table, if `worker` has an outdated replica of it.

        If the logs no longer overlap, that table must know each live file of `worker`.
        """
        missed = self._find_missed_version(worker)
        current = self.find_follower(missed) if missed else None
        if current is None or worker in self._rolled_back:
            return current
        is_replica = _compare_histories(self.tables[current], self.tables[worker])
        if is_replica is None:
            paths = _list_live_paths(self._inventories[worker])
            is_replica = not _list_unknown_paths(self._inventories[current], paths)
        return current if is_replica else None

    def hide_lagging_files(self) -> Mapping[str, Inventory]:
        """Return the inventories. A lagging replica's file is live only if a current one's is."""
        inventories = dict(self._inventories)
        for worker in self.outdated:
            if current := self.find_current_copy(worker):
                live_paths = _list_live_paths(inventories[current])
                files = FileTable(
                    file if file.path in live_paths else replace(file, is_live=False)
                    for file in inventories[worker].files
                )
                inventories[worker] = replace(inventories[worker], files=files, temporary_paths=())
        return inventories

    def list_next_versions(
        self, reset_workers: Set[str], block_ids: Container[str], is_stated: bool
    ) -> dict[str, TableVersion]:
        """Return `DatasetRecord.table_versions` after a commit whose snapshot has `block_ids`.

        A version moves back only for `reset_workers`, whose rollback the request has confirmed.
        `is_stated` is whether the request states its result.
        """
        abandoned = {self.outdated.get(x) or self.committed.get(x) for x in reset_workers}
        versions = {worker: x for worker, x in self.committed.items() if x not in abandoned}
        current = {
            worker: replace(table, is_partial=not is_stated and self._is_partial(worker, block_ids))
            for worker, table in self.tables.items()
            if worker not in self.outdated or self.outdated[worker] in abandoned
        }
        successors = {versions[worker]: x for worker, x in current.items() if worker in versions}
        # A replica that is silent or lags must reach the version of the other copies.
        versions = {worker: successors.get(x, x) for worker, x in versions.items()} | current
        sources = {table: worker for worker, table in current.items()}
        for worker, table in versions.items():
            later, source = self.find_later_copy(table), sources.get(table)
            if later and not (source and self._may_diverge(source, later, block_ids)):
                versions[worker] = current.get(later, self.tables[later])
        rolled_back = self._rolled_back | {
            worker: replace(x, is_rolled_back=True)
            for worker, x in self.committed.items()
            if x in abandoned and worker not in self._inventories
        }
        versions = rolled_back | versions
        return {worker: replace(x, checksums=x.checksums[-1:]) for worker, x in versions.items()}

    def _may_diverge(self, worker: str, later: str, block_ids: Container[str]) -> bool:
        """Copies of an empty table may each get rows of their own."""
        is_empty = not any(file.is_live for file in self._inventories[worker].files)
        return is_empty or self._has_own_blocks(worker, later, block_ids)

    def _has_own_blocks(self, worker: str, other: str, block_ids: Container[str]) -> bool:
        """Return whether one of `block_ids` is live on `worker` and not on `other`."""
        live_ids, other_ids = (
            {get_file_identity(file) for file in self._inventories[x].files if file.is_live}
            for x in (worker, other)
        )
        return any(key in block_ids for key in live_ids - other_ids)

    def _is_partial(self, worker: str, block_ids: Container[str]) -> bool:
        """Return whether a lagging replica keeps a block that the table of `worker` has removed."""
        table, own = self.tables[worker], self.committed.get(worker)
        return own is not None and any(
            self.tables[x].version < table.version
            and (own.is_partial or (own.paths_digest and self.committed.get(x) == own))
            and follows_version(table, self.tables[x])
            and self._has_own_blocks(x, worker, block_ids)
            for x in self._workers_by_id[table.table_id]
        )

    def _is_independent(self, worker: str, version: TableVersion) -> bool:
        """Return whether `worker` has diverged from the table of `version`, and shares no file."""
        if (other := self.find_follower(version)) is None:
            return False
        inventory, other_inventory = self._inventories[worker], self._inventories[other]
        paths = _list_live_paths(inventory)
        if not paths or _list_unknown_paths(other_inventory, paths) != paths:
            return False
        earlier, later = sorted((self.tables[worker], self.tables[other]), key=lambda x: x.version)
        if (is_same_history := _compare_histories(later, earlier)) is not None:
            return not is_same_history
        # An earlier version of that table would have the live files that are older than its own.
        first_time = min(file.modified_at for file in inventory.files if file.is_live)
        return any(file.is_live and file.modified_at < first_time for file in other_inventory.files)

    def _find_missed_version(self, worker: str) -> TableVersion | None:
        table, own = self.tables[worker], self.committed.get(worker)
        if own and own.table_id == table.table_id:
            return None if follows_version(table, own) else own
        if others := self._committed_by_id[table.table_id]:  # a new copy of another worker's table
            is_current = worker not in self._rolled_back and (
                any(follows_version(table, x) for x in others)
                or all(self._is_independent(worker, x) for x in others)
            )
            return None if is_current else next(iter(others))
        return own if own and was_created_before(table, own) else None
