"""Compares each worker's Delta table with the version that the dataset has committed. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Set
from functools import cached_property
from itertools import chain

from msgspec.structs import replace

from fewround.datasets.copies import HeldCopies
from fewround.datasets.delta_lineage import is_other_shard
from fewround.protocol.datasets import Inventory, TableVersion, hash_removed_path
from fewround.protocol.file_table import FileTable
from fewround.store.records import HeldBlock


def follows_version(table: TableVersion, earlier: TableVersion) -> bool:
    """Return whether `table` is `earlier` or a later version, unless its log shows a divergence."""
    return _compare_histories(table, earlier) is not False


def has_version(table: TableVersion, earlier: TableVersion) -> bool:
    """Return whether `table` is `earlier`, or its log proves that it is a later version."""
    if (is_same_history := _compare_histories(table, earlier)) is None:
        return (table.version, table.paths_digest) == (earlier.version, earlier.paths_digest)
    return is_same_history


def is_ahead(table: TableVersion, earlier: TableVersion) -> bool:
    """Return whether the log of `table` proves that it is a later version of `earlier`."""
    if table.last_change and table.last_change == earlier.last_change:
        return False
    return table.version > trim_version(earlier, table).version and has_version(table, earlier)


def trim_version(earlier: TableVersion, table: TableVersion) -> TableVersion:
    """Return `earlier` as of its last change of files, if the log of `table` has that change.

    Each copy may write versions that change no file, as `VACUUM` does.
    """
    if earlier.last_change and table.table_id == earlier.table_id:
        version, checksum = earlier.last_change
        distance = table.version - version
        if 0 <= distance < len(table.checksums) and table.checksums[-1 - distance] == checksum:
            return replace(earlier, version=version, checksums=(checksum,))
    return earlier


def _compare_histories(table: TableVersion, earlier: TableVersion) -> bool | None:
    """Return whether the log of `table` has `earlier`, or None if either checksum has expired."""
    earlier = trim_version(earlier, table)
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


def _resolve_versions(versions: Mapping[str, TableVersion]) -> dict[str, TableVersion]:
    """Return by worker the version whose live files the latest snapshot has."""
    valid = {
        worker: replace(x, retained_hashes=(), lagging_content_id=None)
        for worker, x in versions.items()
        if not (x.is_rolled_back or x.is_partial)
    }
    by_id = {x.table_id: x for x in valid.values()}
    return {
        worker: version
        for worker, x in versions.items()
        if (version := valid.get(worker) or valid.get(x.current_worker) or by_id.get(x.table_id))
    }


def _select_followed_versions(
    committed: Mapping[str, TableVersion], tables: Mapping[str, TableVersion]
) -> dict[str, TableVersion]:
    """Copies with equal live files can have different logs. Each may continue from any of them."""
    by_content: defaultdict[tuple[str, int], dict[TableVersion, None]] = defaultdict(dict)
    for version in committed.values():
        by_content[version.table_id, version.paths_digest][version] = None
    selected = dict(committed)
    for worker, own in committed.items():
        if (table := tables.get(worker)) and own.paths_digest and not follows_version(table, own):
            equivalents = by_content[table.table_id, own.paths_digest]
            selected[worker] = next((x for x in equivalents if has_version(table, x)), own)
    return selected


class DeltaTables:
    """The tables of the workers that answered. `versions` is `DatasetRecord.table_versions`."""

    def __init__(
        self, versions: Mapping[str, TableVersion], inventories: Mapping[str, Inventory]
    ) -> None:
        self.tables = {worker: x.table for worker, x in inventories.items() if x.table}
        self.committed = _select_followed_versions(_resolve_versions(versions), self.tables)
        self.inventories = inventories
        self._path_hashes: dict[str, tuple[Set[int], Set[int]]] = {}
        abandoned = {worker: x for worker, x in versions.items() if x.is_rolled_back}
        others = [x for worker, x in self.tables.items() if worker not in abandoned]
        # By replica that has missed a rollback, the undone version, until its own is a valid one.
        self.rolled_back = {
            worker: version
            for worker, version in abandoned.items()
            if worker not in self.tables
            or not any(
                has_version(x, self.tables[worker]) or has_version(x, version)
                for x in (*others, *self.committed.values())
            )
        }
        self._workers_by_id: defaultdict[str, list[str]] = defaultdict(list)
        self._committed_by_id: defaultdict[str, dict[TableVersion, None]] = defaultdict(dict)
        for worker, table in self.tables.items():
            if worker not in self.rolled_back:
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
        abandoned = self.rolled_back.get(worker)
        if current is None or (abandoned and has_version(self.tables[worker], abandoned)):
            return current
        is_replica = _compare_histories(self.tables[current], self.tables[worker])
        if is_replica is None:
            paths = _list_live_paths(self.inventories[worker])
            is_replica = not _list_unknown_paths(self.inventories[current], paths)
        return current if is_replica else None

    def hide_lagging_files(self) -> Mapping[str, Inventory]:
        """Return the inventories. A lagging replica's file is live only if a current one's is."""
        inventories = dict(self.inventories)
        for worker in self.outdated:
            if current := self.find_current_copy(worker):
                live_paths = _list_live_paths(inventories[current])
                files = FileTable(
                    file if file.path in live_paths else replace(file, is_live=False)
                    for file in inventories[worker].files
                )
                inventories[worker] = replace(inventories[worker], files=files, temporary_paths=())
        return inventories

    def find_committed_version(self, worker: str) -> TableVersion | None:
        """Return the committed version of the table of which `worker` now has a copy."""
        table, own = self.tables[worker], self.committed.get(worker)
        others = self._committed_by_id[table.table_id]
        if missed := self.outdated.get(worker):
            is_rebuilt = missed.table_id != table.table_id or missed in self._rebuilt_versions
            return missed if own or is_rebuilt or self.find_current_copy(worker) else None
        followed = [
            x for x in others if (follows_version if x == own else has_version)(table, x)
        ] or [x for x in others if x in self._rebuilt_versions and follows_version(table, x)]
        return max(followed, key=lambda x: x.version, default=None if others else own)

    def has_common_files(self, worker: str, other: str) -> bool:
        """Return whether the table of `other` has or had a file that is live on `worker`."""
        table, other_table = self.tables[worker], self.tables[other]
        if table.table_id != other_table.table_id or not table.paths_digest:
            return False
        if has_version(other_table, table):
            return True
        return not self._hash_paths(worker)[0].isdisjoint(self._hash_paths(other)[1])

    def has_removed_files(self) -> bool:
        """Return whether `removers` has any entry, without computing it."""
        inventories = [self.inventories[worker] for worker in self.tables]
        return any(x.removed_path_hashes for x in inventories) or any(
            file.is_live is False for x in inventories for file in x.files
        )

    @cached_property
    def removers(self) -> dict[int, list[str]]:
        """By `hash_removed_path`, the workers whose tables no longer have the path."""
        removers = defaultdict(list)
        for worker in self.tables:
            inventory = self.inventories[worker]
            paths = (file.path for file in inventory.files if file.is_live is False)
            for path_hash in inventory.removed_path_hashes.union(map(hash_removed_path, paths)):
                removers[path_hash].append(worker)
        return removers

    def is_unchanged(self, worker: str) -> bool:
        """Return whether the log of `worker` has changed no file since a committed version."""
        table = self.tables[worker]
        return any(
            x.paths_digest == table.paths_digest
            and has_version(table, x)
            and not is_ahead(table, x)
            for x in self._committed_by_id[table.table_id]
        )

    @cached_property
    def _rebuilt_versions(self) -> set[TableVersion]:
        """The committed versions that a worker has replaced with a table of another id."""
        return {
            version
            for worker, version in self.committed.items()
            if self.tables.get(worker, version).table_id != version.table_id
        }

    def _hash_paths(self, worker: str) -> tuple[Set[int], Set[int]]:
        """Return `hash_removed_path` of the table's live paths, and of all that it has had."""
        if worker not in self._path_hashes:
            inventory = self.inventories[worker]
            is_live = {hash_removed_path(file.path): file.is_live for file in inventory.files}
            live = set(filter(is_live.get, is_live))
            self._path_hashes[worker] = live, inventory.removed_path_hashes.union(is_live)
        return self._path_hashes[worker]

    def _is_independent(self, worker: str, version: TableVersion) -> bool:
        """Return whether `worker` has diverged from the table of `version`, and shares no file."""
        if is_other_shard(self.tables[worker], version):
            return True
        if (other := self.find_follower(version)) is None:
            return False
        inventory, other_inventory = self.inventories[worker], self.inventories[other]
        paths = _list_live_paths(inventory)
        if not paths or _list_unknown_paths(other_inventory, paths) != paths:
            return False
        earlier, later = sorted((self.tables[worker], self.tables[other]), key=lambda x: x.version)
        if (is_same_history := _compare_histories(later, earlier)) is not None:
            return not is_same_history
        # An earlier version of that table would have the live files that are older than its own.
        first_time = min(file.modified_at for file in inventory.files if file.is_live)
        return any(file.is_live and file.modified_at < first_time for file in other_inventory.files)

    def _find_replacement(self, worker: str) -> TableVersion | None:
        """Return the committed version of a table that had the id of `worker` before a rebuild.

        Return None if `worker` replicates a shard that still has that id.
        """
        table = self.tables[worker]
        id_hash, workers = table.id_hash, self._workers_by_id[table.table_id]
        candidates = chain(
            (x for x in self.committed.values() if id_hash in x.replaced_ids),
            (x for x in self._committed_by_id[table.table_id] if x in self._rebuilt_versions),
        )
        rebuilt = next(
            (x for x in candidates if not (follows_version(table, x) or is_other_shard(table, x))),
            None,
        )
        shards = (x for x in workers if x in self.committed and self.committed[x] != rebuilt)
        is_replica = rebuilt and any(
            self.has_common_files(worker, x) or self.has_common_files(x, worker) for x in shards
        )
        return None if is_replica else rebuilt

    def _find_missed_version(self, worker: str) -> TableVersion | None:
        table, own = self.tables[worker], self.committed.get(worker)
        others = self._committed_by_id[table.table_id]
        if own and is_other_shard(table, own) and worker not in self.rolled_back:
            own = next((x for x in others if x.origin_checksum and has_version(table, x)), own)
        has_same_id = own is not None and own.table_id == table.table_id
        if own and (
            worker in self.rolled_back or (has_same_id and not follows_version(table, own))
        ):
            return own
        if table.paths_digest and not (own and has_same_id and own.paths_digest):
            # Every copy follows an empty version, so that does not show which table it replicates.
            if any(x.paths_digest and has_version(table, x) for x in others):
                return None
            for version in (x for x in others if x.version > table.version):
                if (other := self.find_follower(version)) and is_ahead(self.tables[other], table):
                    return version
        may_be_replaced = table.paths_digest and not has_same_id
        if may_be_replaced and (rebuilt := self._find_replacement(worker)):
            return own or rebuilt
        if has_same_id or any(follows_version(table, x) for x in others):
            return None
        if own and was_created_before(table, own):
            return own
        # A new copy of another worker's table.
        return next((x for x in others if not self._is_independent(worker, x)), None)
