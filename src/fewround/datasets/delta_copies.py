"""Groups the workers by Delta table, and finds the version of each that a snapshot has. No I/O."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Set
from functools import cached_property
from itertools import permutations

from msgspec.structs import replace

from fewround.datasets.copies import get_file_identity
from fewround.datasets.delta_tables import DeltaTables, follows_version, has_version
from fewround.datasets.difference import Difference
from fewround.protocol.datasets import TableVersion, hash_removed_path

_MAXIMUM_REPLACED_COUNT = 8  # of `TableVersion.replaced_ids`, which is saved for each worker


def _is_initial_version(table: TableVersion) -> bool:
    """Return whether the table has never had a file."""
    return not table.paths_digest and (not table.version or table.last_deletion_version == -1)


class TableCopies:
    """A snapshot has the live files of one version of each table.

    A copy that differs from another may be a replica that lags, or may have become a table of its
    own. Only a stated result tells these apart. `reset_workers` are those whose outdated logs the
    commit takes changes from.
    """

    def __init__(
        self, difference: Difference, tables: DeltaTables, reset_workers: Set[str]
    ) -> None:
        self._difference, self._tables, self._reset_workers = difference, tables, reset_workers
        self._abandoned = {tables.outdated.get(x) or tables.committed.get(x) for x in reset_workers}
        self._live_files: dict[str, dict[str, str]] = {}

    def list_mixed_files(self) -> Iterator[tuple[str, str, str]]:
        """Yield each path that a second version adds, its worker, and a worker with the first."""
        for workers, (first, *others) in self._groups:
            if others and not self._is_divergence_stated([first, *others]):
                for worker in others:
                    yield from ((x, worker, first) for x in self._list_extra_paths(worker, first))
            elif other := self._find_competing_copy(first, workers):
                yield from ((x, first, other) for x in self._list_extra_paths(first, other))
        plain_files = list(self._list_removed_plain_files())
        if plain_files and not self._is_divergence_stated(list({x for _, _, x in plain_files})):
            yield from plain_files

    def list_next_versions(self) -> dict[str, TableVersion]:
        """Return `DatasetRecord.table_versions` after an accepted commit."""
        tables = self._tables
        sources = dict(self._assign_sources())
        # A replica that is silent must reach the version of the other copies.
        successors = {
            self._get_content_key(self._committed_versions[worker]): sources[worker]
            for worker in sorted(sources, key=self._get_precedence, reverse=True)
        }
        versions, abandoned = {}, {}
        for worker in sorted(tables.committed.keys() | sources.keys()):
            table, previous = tables.tables.get(worker), tables.committed.get(worker)
            source = sources.get(worker) or successors.get(self._get_content_key(previous))
            if table is None and (
                worker in self._reset_workers or (source is None and previous in self._abandoned)
            ):
                continue  # it has changed to plain files
            version = tables.tables[source] if source else tables.committed[worker]
            versions[worker] = replace(version, checksums=version.checksums[-1:])
            if table and has_version(version, table):
                continue
            if worker in tables.rolled_back:
                abandoned[worker] = tables.rolled_back[worker]
            elif previous and source in tables.outdated and not follows_version(version, previous):
                abandoned[worker] = previous
        current_workers = {x: worker for worker, x in versions.items() if worker not in abandoned}
        for worker, version in abandoned.items():
            if current := current_workers.get(versions[worker]):
                versions[worker] = replace(version, is_rolled_back=True, current_worker=current)
        return self._add_replaced_ids(versions)

    def _add_replaced_ids(self, versions: dict[str, TableVersion]) -> dict[str, TableVersion]:
        """All versions with one table id get the same ids, so that equal ones stay equal."""
        ids: defaultdict[str, dict[int, None]] = defaultdict(dict)
        for worker, version in versions.items():
            if previous := self._tables.committed.get(worker):
                if previous.table_id != version.table_id and not _is_initial_version(previous):
                    ids[version.table_id][previous.id_hash] = None
                ids[version.table_id] |= dict.fromkeys(previous.replaced_ids)
        return {
            worker: replace(x, replaced_ids=tuple(ids[x.table_id])[:_MAXIMUM_REPLACED_COUNT])
            for worker, x in versions.items()
        }

    @cached_property
    def _committed_versions(self) -> dict[str, TableVersion | None]:
        """By worker. One that has the table of a current worker now replicates that one."""
        tables = self._tables
        current = {x: worker for worker, x in tables.tables.items() if self._is_valid(worker)}
        return {
            worker: tables.find_committed_version(
                current.get(table, worker) if worker in tables.outdated else worker
            )
            for worker, table in tables.tables.items()
        }

    @cached_property
    def _groups(self) -> list[tuple[list[str], list[str]]]:
        """The workers of each table, with the result of `_select_sources`."""
        tables, new_workers, templates = self._tables, [], []
        by_version: defaultdict[Hashable, list[str]] = defaultdict(list)
        replaced = {
            version
            for worker, version in self._committed_versions.items()
            if version and not follows_version(tables.tables[worker], version)
        }
        replaced |= (missed := set(tables.outdated.values()))
        for worker in sorted(tables.tables, key=self._get_precedence, reverse=True):
            version = self._committed_versions[worker]
            if version not in missed and self._is_template(worker):
                templates.append([worker])
            elif version and (version.paths_digest or version in replaced):
                by_version[self._get_content_key(version)].append(worker)
            else:  # copies of an empty table may each get rows of their own
                new_workers.append(worker)
        groups, replica_pairs = list(by_version.values()), self._list_replica_pairs()
        for worker in new_workers:
            related = (
                group
                for group in groups
                for x in group
                if tables.has_common_files(worker, x)
                or tables.has_common_files(x, worker)
                or (x, worker) in replica_pairs
            )
            if group := next(related, None):
                group.append(worker)
            else:
                groups.append([worker])
        return [(group, self._select_sources(group)) for group in groups + templates]

    def _get_content_key(self, version: TableVersion | None) -> Hashable:
        """Return a value that is equal for versions with the same live files, if they have any."""
        if not (version and version.paths_digest):
            return version
        has_local_paths = self._difference.replicas.has_local_paths
        return version.paths_digest, version.table_id if has_local_paths else None

    def _list_replica_pairs(self) -> set[tuple[str, str]]:
        """Until a commit saves versions, two holders of a changed block count as replicas.

        That excludes two that still hold it, if each also has files that the other lacks.
        """
        difference = self._difference
        if self._tables.committed or not self._tables.tables:
            return set()
        replicas, workers = difference.replicas, self._tables.tables.keys()
        holder_sets = {
            (block.holders, held.holders if (held := replicas.whole.get(key)) else ())
            for key, block in difference.previous.items()
            if block.row_count and key not in replicas.pieces
        }
        return {
            (worker, other)
            for previous, current in holder_sets
            for worker, other in permutations(workers & previous, 2)
            if not ({worker, other}.issubset(current) and self._has_own_files(worker, other))
        }

    def _has_own_files(self, first: str, second: str) -> bool:
        return bool(self._list_extra_paths(first, second) and self._list_extra_paths(second, first))

    def _is_template(self, worker: str) -> bool:
        """Return whether `worker` has an empty table, and has deleted no committed file."""
        table = self._tables.tables[worker]
        is_empty = not (table.paths_digest or worker in self._tables.outdated)
        return is_empty and has_version(self._tables.committed.get(worker, table), table)

    def _get_precedence(self, worker: str) -> tuple[bool, float, int, bool, str]:
        table, is_current = self._tables.tables[worker], worker not in self._tables.outdated
        return is_current, table.created_at, table.version, self._is_valid(worker), worker

    def _select_sources(self, workers: list[str]) -> list[str]:
        """Return the latest of `workers` whose versions have all their files of the snapshot."""
        sources: list[str] = []
        for worker in sorted(workers, key=self._get_precedence, reverse=True):
            if all(self._list_extra_paths(worker, x) for x in sources):
                sources.append(worker)
        return [
            worker
            for index, worker in enumerate(sources)
            if not any(self._is_delete_pending(worker, x) for x in sources[index + 1 :])
        ]

    def _is_delete_pending(self, worker: str, other: str) -> bool:
        """Return whether the snapshot has the version of `other`, and `worker` only lacks files.

        --reinstate alone does not prefer an older copy to a later one.
        """
        difference = self._difference
        keys = map(self._list_live_files(other).get, self._list_extra_paths(other, worker))
        return not self._list_extra_paths(worker, other) and (
            difference.is_result_stated or difference.added.isdisjoint(keys)
        )

    def _assign_sources(self) -> Iterator[tuple[str, str]]:
        """Yield each worker whose table has a new committed version, and a worker that has it."""
        tables = self._tables.tables
        for workers, sources in self._groups:
            for worker in workers:
                ordered = sorted(sources, key=lambda x: tables[x] != tables[worker])
                source = next(
                    (x for x in ordered[:-1] if not self._list_extra_paths(worker, x)), ordered[-1]
                )
                if self._is_valid(source):
                    yield worker, worker if self._is_equivalent_copy(worker, source) else source

    def _is_equivalent_copy(self, worker: str, source: str) -> bool:
        """Return whether two current copies have the same live files and diverged logs."""
        table, other = self._tables.tables[worker], self._tables.tables[source]
        return (
            self._tables.outdated.keys().isdisjoint((worker, source))
            and self._get_content_key(table) == self._get_content_key(other)
            and not follows_version(other, table)
        )

    def _is_valid(self, worker: str) -> bool:
        """An outdated version counts if the commit takes a change from it.

        It also counts if the snapshot has all its files, and no copy has the committed one.
        """
        tables, difference = self._tables, self._difference
        missed = tables.outdated.get(worker)
        if missed is None or missed in self._abandoned:
            return True
        replicas = difference.replicas
        if replicas.silent_workers or replicas.unreadable or tables.find_follower(missed):
            return False
        return all(key in difference.blocks for key in self._list_live_files(worker).values())

    def _is_divergence_stated(self, workers: list[str]) -> bool:
        """A row count proves nothing if an omitted live file can offset an additional one."""
        difference = self._difference
        if not all(map(self._is_valid, workers)):
            return False
        if difference.is_list_exact and not difference.request.incremental:
            return True
        if difference.replicas.silent_workers or difference.replicas.unreadable:
            return False
        return difference.is_count_stated and all(
            key in difference.blocks for x in workers for key in self._list_live_files(x).values()
        )

    def _list_removed_plain_files(self) -> Iterator[tuple[str, str, str]]:
        """Yield the snapshot's files that a table has removed, and only copies without a log have.

        Each has a holder and that table's worker. Removals that a commit has accepted are omitted.
        """
        difference, tables = self._difference, self._tables
        replicas = difference.replicas
        files = [
            (file.path, worker, key)
            for worker in (sorted(replicas.workers - tables.tables.keys()) if tables.tables else ())
            for file in replicas.inventories[worker].files
            if file.row_count
            and file.is_live is None
            and not file.piece
            and (key := get_file_identity(file)) in difference.blocks
            and tables.tables.keys().isdisjoint(replicas.whole[key].holders)
        ]
        removers = tables.index_removed_paths() if files and not replicas.has_local_paths else {}
        for path, worker, key in files:
            lost_holders = difference.list_lost_holders(key) if key in difference.kept else set()
            remover = removers.get(hash_removed_path(path))
            is_new = key in difference.added or remover not in tables.committed
            if remover and is_new and worker not in self._reset_workers:
                yield path, worker, remover
            elif others := lost_holders & tables.tables.keys():
                yield path, worker, min(others)

    def _find_competing_copy(self, source: str, workers: list[str]) -> str | None:
        """Return a worker with another history, if unlisted files replace live ones of `source`.

        --remove and --expect-rows then describe no version of `source`, but may describe that copy.
        """
        difference, tables = self._difference, self._tables.tables
        other = next((x for x in workers if not follows_version(tables[source], tables[x])), None)
        if other is None or difference.files is not None:
            return None
        keys = self._list_live_files(source).values()
        if difference.dropped.isdisjoint(keys) or difference.added.isdisjoint(keys):
            return None
        return other

    def _list_extra_paths(self, worker: str, other: str) -> list[str]:
        """Return the snapshot's files that are live on `worker`, and not in the log of `other`."""
        if self._tables.tables[worker] == self._tables.tables[other]:
            return []
        other_files = self._list_live_files(other)
        keys = set(other_files.values())
        unreadable = {x.path for x in self._tables.inventories[other].problems}
        return [
            path
            for path, key in self._list_live_files(worker).items()
            if not (key in keys or path in unreadable) and key in self._difference.blocks
        ]

    def _list_live_files(self, worker: str) -> dict[str, str]:
        """Return by path the identity of each that has rows."""
        if worker not in self._live_files:
            self._live_files[worker] = {
                file.path: get_file_identity(file)
                for file in self._tables.inventories[worker].files
                if file.is_live and file.row_count
            }
        return self._live_files[worker]
