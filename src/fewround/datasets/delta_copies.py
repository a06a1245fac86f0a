"""Groups the workers by Delta table, and finds the version of each that a snapshot has. No I/O."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Set
from functools import cached_property
from itertools import chain, islice, permutations

from msgspec.structs import replace

from fewround.datasets.copies import get_file_identity
from fewround.datasets.delta_lineage import add_replaced_ids, is_other_shard
from fewround.datasets.delta_tables import DeltaTables, follows_version, has_version
from fewround.datasets.difference import Difference
from fewround.protocol.datasets import (
    UNCONVERTED_PREFIX,
    FileEntry,
    TableVersion,
    hash_removed_path,
)
from fewround.protocol.file_table import find_file

# Of `TableVersion.retained_hashes`. With more such files, each commit must state its result.
_MAXIMUM_RETAINED_COUNT = 10_000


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
        saved = difference.dataset.table_versions.values()
        self._retained_hashes = {x for version in saved for x in version.retained_hashes}
        self._plain_flags: dict[str, bool] = {}
        self._live_files: dict[str, dict[str, str]] = {}

    def list_mixed_files(self) -> Iterator[tuple[str, str, str]]:
        """Yield each path that a second version adds, its worker, and a worker with the first."""
        for workers, (first, *others) in self._groups:
            if others and not self._is_divergence_stated([first, *others]):
                for worker in others:
                    has_extra = self._list_extra_paths(worker, first)
                    pair = (worker, first) if has_extra else (first, worker)
                    yield from ((x, *pair) for x in self._list_extra_paths(*pair))
            elif other := self._find_competing_copy(first, workers):
                yield from ((x, first, other) for x in self._list_extra_paths(first, other))
            elif other := self._find_silent_copy(first) or self._find_other_first_load(first):
                files = self._list_live_files(first).items()
                yield from ((x, first, other) for x, key in files if key in self._difference.added)
        removed = list(self._list_new_removals())
        if removed and not self._is_divergence_stated(list({x for _, _, x in removed})):
            yield from removed
        elif self._table_workers and not self._is_divergence_stated([]):
            other = min(self._tables.tables or self._table_workers)
            yield from ((path, worker, other) for path, worker in self._list_first_plain_files())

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
            if source and self._keeps_committed_version(worker, source):
                source = None
            if table is None and (
                worker in self._reset_workers or (source is None and previous in self._abandoned)
            ):
                continue  # it has changed to plain files
            version = self._complete_origin(source) if source else tables.committed[worker]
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
        versions = {
            worker: replace(x, lagging_content_id=self._find_lagging_content(worker, x))
            for worker, x in add_replaced_ids(versions, tables.committed).items()
        }
        for worker in islice(versions, 1):
            versions[worker] = replace(
                versions[worker], retained_hashes=self._hash_retained_files()
            )
        return versions

    def _find_lagging_content(self, worker: str, version: TableVersion) -> tuple[int, int] | None:
        """Return the `lagging_content_id` for the next saved `version` of `worker`."""
        saved = self._difference.dataset.table_versions.get(worker)
        if not saved or saved.is_rolled_back or saved.is_partial or version.is_rolled_back:
            return None
        table = self._tables.tables.get(worker)
        for content_id in filter(None, (saved.lagging_content_id, saved.content_id)):
            if content_id[0] != version.id_hash and (not table or table.content_id == content_id):
                return content_id
        return None

    def _complete_origin(self, worker: str) -> TableVersion:
        """Return the table of `worker`, with the saved origin if its log no longer has that."""
        table, previous = self._tables.tables[worker], self._committed_versions[worker]
        if previous and not table.origin_checksum and has_version(table, previous):
            return replace(table, origin_checksum=previous.origin_checksum)
        return table

    def _keeps_committed_version(self, worker: str, source: str) -> bool:
        """Return whether `source` has another log than `worker`, with the same committed files.

        After any change of files, `worker` adopts the version of `source` and remains its replica.
        """
        tables = self._tables
        own, other = tables.committed.get(worker), tables.committed.get(source)
        if not (own and other and tables.outdated.keys().isdisjoint((worker, source))):
            return False
        table, successor = tables.tables.get(worker, own), tables.tables[source]
        if worker in tables.rolled_back or follows_version(successor, own):
            return False
        if not (follows_version(table, own) and follows_version(successor, other)):
            return False
        return successor.paths_digest == own.paths_digest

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

    @cached_property
    def _group_indices(self) -> dict[str, int]:
        """By worker with a table, its index in `_groups`."""
        return {x: index for index, (workers, _) in enumerate(self._groups) for x in workers}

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

    def _get_precedence(self, worker: str) -> tuple[bool, bool, float, int, bool, str]:
        table, is_current = self._tables.tables[worker], worker not in self._tables.outdated
        is_changed = not self._tables.is_unchanged(worker)
        return (
            is_current,
            is_changed,
            table.created_at,
            table.version,
            self._is_valid(worker),
            worker,
        )

    def _select_sources(self, workers: list[str]) -> list[str]:
        """Return the latest of `workers` whose versions have all their files of the snapshot."""
        sources: list[str] = []
        for worker in sorted(workers, key=self._get_precedence, reverse=True):
            if all(
                self._list_extra_paths(worker, x) or self._has_diverged_delete(worker, x)
                for x in sources
            ):
                sources.append(worker)
        return [
            worker
            for index, worker in enumerate(sources)
            if not any(self._is_delete_pending(worker, x) for x in sources[index + 1 :])
        ]

    def _has_diverged_delete(self, worker: str, other: str) -> bool:
        """Return whether the logs have advanced separately, and only `worker` drops a kept file."""
        tables = self._tables
        first, second = tables.tables[worker], tables.tables[other]
        if follows_version(first, second) or follows_version(second, first):
            return False
        for name in (worker, other):
            version = self._committed_versions[name]
            if tables.is_unchanged(name) or name in tables.outdated:
                return False
            if not (version and follows_version(tables.tables[name], version)):
                return False
        files, added = self._list_live_files(other), self._difference.added
        paths = (x for x in self._list_extra_paths(other, worker) if files[x] not in added)
        hashes = map(hash_removed_path, paths)
        return any(worker in tables.removers.get(x, ()) for x in hashes)

    def _is_delete_pending(self, worker: str, other: str) -> bool:
        """Return whether the snapshot has the version of `other`, and `worker` only lacks files.

        --reinstate alone does not prefer an older copy to a later one.
        """
        if self._has_diverged_delete(worker, other):
            return False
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
        if missed is None or missed in map(tables.outdated.get, self._reset_workers):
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

    @cached_property
    def _removed_files(self) -> list[tuple[FileEntry, str, str]]:
        """The snapshot's files that a table no longer has, each with a holder and that remover.

        No holder is in that table's group: each has another table, or no log.
        """
        difference, tables = self._difference, self._tables
        replicas, groups = difference.replicas, self._group_indices
        if len(set(map(groups.get, replicas.workers))) < 2:
            return []
        # A rebuilt table, or a log that has expired since the commit, lists no removal.
        untraced: defaultdict[Hashable, list[str]] = defaultdict(list)
        for worker, version in self._committed_versions.items():
            if version and not (
                worker in tables.outdated
                or has_version(tables.tables[worker], version)
                or replicas.inventories[worker].problems
            ):
                untraced[self._get_content_key(version)].append(worker)
        files, has_new_table = [], None in self._committed_versions.values()
        for worker in sorted(replicas.workers) if untraced or tables.has_removed_files() else ():
            for file in replicas.inventories[worker].files:
                key = file.block_id
                if file.is_live is False or file.piece or not file.row_count:
                    continue
                is_changed = key in difference.added or key in difference.previous
                if file.is_live and not (is_changed or has_new_table):
                    continue  # `_is_new_removal` is False
                candidates = list(tables.removers.get(hash_removed_path(file.path), ()))
                for content_key in self._list_committed_contents(key) if untraced else ():
                    candidates += untraced.get(content_key, ())
                if candidates and key in difference.blocks:
                    holding_groups = set(map(groups.get, replicas.whole[key].holders))
                    files += [
                        (file, worker, x) for x in candidates if groups[x] not in holding_groups
                    ]
        return files

    def _was_committed_in(self, key: str, worker: str) -> bool:
        """Return whether a changed block was in the committed version of the table of `worker`."""
        version = self._committed_versions[worker]
        return bool(version) and self._get_content_key(version) in self._list_committed_contents(
            key
        )

    def _list_committed_contents(self, key: str) -> set[Hashable]:
        """Return `_get_content_key` for each answering worker that held a changed block."""
        block = self._difference.previous.get(key)
        return {
            self._get_content_key(self._tables.committed.get(x))
            for x in (block.holders if block else ())
            if x not in self._difference.replicas.silent_workers
        }

    def _list_new_removals(self) -> Iterator[tuple[str, str, str]]:
        """Yield the `_removed_files` that no commit has accepted, each with its latest remover."""
        removers = defaultdict(list)
        for file, worker, remover in self._removed_files:
            if self._is_new_removal(file, remover):
                removers[file.path, worker].append(remover)
        precedences = {x: self._get_precedence(x) for x in set().union(*removers.values())}
        for (path, worker), workers in removers.items():
            yield path, worker, max(workers, key=precedences.__getitem__)

    def _is_new_removal(self, file: FileEntry, remover: str) -> bool:
        difference, key = self._difference, file.block_id
        if hash_removed_path(key) in self._retained_hashes:
            return False
        if self._was_committed_in(key, remover):
            return True
        is_plain = self._is_plain_block(key)
        if difference.replicas.has_local_paths:  # the path may be that of an unrelated file
            paths, files = (
                (file.path, UNCONVERTED_PREFIX + file.path),
                difference.replicas.copies.files[remover],
            )
            ids = {x.block_id for path in paths if (x := find_file(files, path))}
            if not (key in ids if ids else is_plain):
                return False
        is_unseen = key in difference.added or self._committed_versions[remover] is None
        return is_plain or (is_unseen and not self._is_template(remover))

    def _is_plain_block(self, key: str) -> bool:
        if key not in self._plain_flags:
            files = self._difference.replicas.iterate_files(key)
            self._plain_flags[key] = not any(file.is_live for _, file in files)
        return self._plain_flags[key]

    def _hash_retained_files(self) -> tuple[int, ...]:
        """Return the next `TableVersion.retained_hashes`."""
        keys = filter(self._is_plain_block, {file.block_id for file, _, _ in self._removed_files})
        hashes, replicas = set(map(hash_removed_path, keys)), self._difference.replicas
        if replicas.silent_workers or replicas.unreadable:
            hashes |= self._retained_hashes
        return tuple(sorted(hashes)[:_MAXIMUM_RETAINED_COUNT])

    def _find_competing_copy(self, source: str, workers: list[str]) -> str | None:
        """Return a worker with another history, if unlisted files replace live ones of `source`.

        --remove and --expect-rows then describe no version of `source`, but may describe that copy.
        """
        tables = self._tables.tables
        other = next((x for x in workers if not follows_version(tables[source], tables[x])), None)
        return other if other and self._replaces_live_files(source) else None

    def _find_silent_copy(self, source: str) -> str | None:
        """Like `_find_competing_copy`, for a silent copy, whose history is unknown."""
        difference, version = self._difference, self._committed_versions[source]
        silent = (
            x
            for x in sorted(difference.replicas.silent_workers)
            if self._get_content_key(self._tables.committed.get(x))
            == self._get_content_key(version)
        )
        other = next(silent, None)
        return other if version and other and self._replaces_live_files(source) else None

    def _find_other_first_load(self, source: str) -> str | None:
        """Return a worker whose copy has other rows, if the first rows of `source` are unconfirmed.

        A replica that repeats a table's first load has the log of a shard. Only a key or a stated
        result tells them apart.
        """
        difference, version = self._difference, self._committed_versions[source]
        if difference.dataset.key_columns or source in self._tables.outdated:
            return None  # `repeated_rows` or `outdated_table` applies
        emptied = version if version and not version.paths_digest else None
        others = (
            worker
            for worker, table in self._loaded_tables.get(self._tables.tables[source].id_hash, ())
            if self._group_indices.get(worker) != self._group_indices[source]
            and not (emptied and is_other_shard(emptied, table))
        )
        if (other := next(others, None)) is None or self._has_committed_rows(source):
            return None
        return None if self._is_divergence_stated([source]) else other

    def _list_first_plain_files(self) -> Iterator[tuple[str, str]]:
        """Yield the path and worker of each new file that only copies without a log may have.

        After a rebuild or an expiry, no log shows that a table has removed such a file.
        """
        difference, replicas = self._difference, self._difference.replicas
        workers = replicas.workers - self._table_workers - self._reset_workers
        for block in difference.previous.values() if workers else ():
            if block.row_count and self._table_workers.isdisjoint(block.holders):
                workers.difference_update(block.holders)
        workers = {x for x in workers if not self._has_committed_plain_file(x)}
        for worker in sorted(workers):
            for file in replicas.inventories[worker].files:
                key = get_file_identity(file)
                if key in difference.added and workers.issuperset(replicas.blocks[key].holders):
                    yield file.path, worker

    def _has_committed_plain_file(self, worker: str) -> bool:
        """Return whether `worker` has a committed block that is in no table, and was in none."""
        return any(
            (block := self._difference.latest.get(key))
            and self._table_workers.isdisjoint(block.holders)
            and self._is_plain_block(key)
            for key in map(get_file_identity, self._tables.inventories[worker].files)
        )

    def _has_committed_rows(self, worker: str) -> bool:
        """Return whether the latest snapshot has a file of the table of `worker`.

        A saved version does not show that: a list may omit all its files, and 0.4.0 saved none.
        """
        files, version = self._tables.inventories[worker].files, self._committed_versions[worker]
        if any(x.is_live and x.row_count and x.block_id in self._difference.latest for x in files):
            return True
        if not (version and version.paths_digest):
            return False
        return self._get_content_key(version) in self._changed_contents

    @cached_property
    def _changed_contents(self) -> set[Hashable]:
        """The `_get_content_key` of each committed version whose worker held a changed block."""
        holders = {x for block in self._difference.previous.values() for x in block.holders}
        return {self._get_content_key(self._tables.committed.get(x)) for x in holders}

    @cached_property
    def _table_workers(self) -> set[str]:
        """The workers that have a table, or are silent and had one at the last commit."""
        tables, silent_workers = self._tables, self._difference.replicas.silent_workers
        return tables.tables.keys() | (tables.committed.keys() & silent_workers)

    @cached_property
    def _loaded_tables(self) -> dict[int, list[tuple[str, TableVersion]]]:
        """By own or replaced `id_hash`, each current or committed version that has files."""
        versions = defaultdict(list)
        for worker, table in chain(self._tables.tables.items(), self._tables.committed.items()):
            if table.paths_digest and worker in self._table_workers:
                for id_hash in (table.id_hash, *table.replaced_ids):
                    versions[id_hash].append((worker, table))
        return versions

    def _replaces_live_files(self, source: str) -> bool:
        """Return whether a commit without a list both drops and adds live files of `source`."""
        difference, keys = self._difference, self._list_live_files(source).values()
        return difference.files is None and not (
            difference.dropped.isdisjoint(keys) or difference.added.isdisjoint(keys)
        )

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
