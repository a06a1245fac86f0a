"""A job's check of the workers' inventories for files that are not committed."""

import math
from collections import deque
from collections.abc import Callable, Container, Generator, Iterator, Mapping
from itertools import islice

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.work_budget import FILES_PER_BLOCK, Work, WorkBudget
from fewround.datasets.delta_tables import (
    DeltaTables,
    follows_version,
    trim_version,
    was_created_before,
)
from fewround.datasets.tombstone_paths import is_rewritten
from fewround.protocol.datasets import (
    UNCONVERTED_PREFIX,
    FileEntry,
    FileProblem,
    Inventory,
    Snapshot,
    TableVersion,
)
from fewround.protocol.file_table import find_file
from fewround.storage.partitions import list_staged_columns
from fewround.store.records import HeldBlock

# A search for one path reads the snapshot's table as text, about 50 times faster than decoding it.
_MAXIMUM_PATH_SEARCH_COUNT = 32
_SEARCH_SPEEDUP = 50
_BATCH_SIZE = 4096


def _has_uncommitted_version(table: TableVersion, committed: TableVersion) -> bool:
    if table.paths_digest == committed.paths_digest:
        return False
    if table.table_id == committed.table_id:
        return table.version > committed.version
    return not was_created_before(table, committed)


def _find_first_change_time(inventory: Inventory, committed: TableVersion | None) -> float:
    """Return when a Delta table first changed a file after `committed`, or -inf if unknown."""
    if (table := inventory.table) is None:
        return math.inf
    base_version = committed.version if committed and follows_version(table, committed) else -1
    version_count = table.version - base_version
    if version_count > len(inventory.version_times):
        return -math.inf
    times = islice(reversed(inventory.version_times), version_count)
    return min((x for x in times if x is not None), default=math.inf)


def _create_cutoff_filter(
    earlier: Inventory, committed_ids: Container[str], cutoff: float
) -> Callable[[FileEntry | FileProblem], bool]:
    """Return a predicate that is false only if all evidence dates a file after `cutoff`.

    `chmod` and a resumed copy advance the status change time of a file that existed before.
    """
    unreadable_paths = {problem.path for problem in earlier.problems if cutoff < math.inf}

    def may_precede_cutoff(file: FileEntry | FileProblem) -> bool:
        if file.changed_at <= cutoff:
            return True
        # A log dates a Delta file, and a tombstone has existed before any redelivery.
        if isinstance(file, FileEntry) and (file.is_live or file.block_id in committed_ids):
            return False
        known = find_file(earlier.files, file.path)
        return (
            any(time and time <= cutoff for time in (file.modified_at, file.created_at))
            or file.path in unreadable_paths
            or (known is not None and known.block_id not in committed_ids)
        )

    return may_precede_cutoff


class FileCheck:
    """Files of the snapshot are not visited if an earlier check of the worker has seen them."""

    def __init__(
        self,
        snapshot: Snapshot,
        locations: BlockLocations,
        table_versions: Mapping[str, TableVersion],
        has_local_paths: bool = False,
        is_pinned: bool = False,
    ) -> None:
        self.uncommitted_paths: dict[str, list[str]] = {}  # by worker
        self._snapshot = snapshot
        self._locations = locations
        # Those of the job's submission, each until its worker is checked.
        self._earlier_inventories = {} if is_pinned else dict(locations.inventories)
        self._table_versions = table_versions
        self._has_local_paths = has_local_paths
        self._pending: deque[Work] = deque()
        self._searched_paths: dict[str, bool] = {}
        self._all_paths: set[str] | None = None

    def add_inventory(
        self,
        worker: str,
        inventory: Inventory,
        committed_ids: Container[str],
        committed_time: float,
        cutoff: float,
    ) -> None:
        """Only files that may have existed at `cutoff` count."""
        arguments = worker, inventory, committed_ids, committed_time, cutoff
        self._pending.append(self._check_inventory(*arguments))

    def run_checks(self, budget: WorkBudget) -> bool:
        """Return whether `uncommitted_paths` is complete."""
        while self._pending and budget.run_work(self._pending[0]):
            self._pending.popleft()
        return not self._pending

    def _check_inventory(
        self,
        worker: str,
        inventory: Inventory,
        committed_ids: Container[str],
        committed_time: float,
        cutoff: float,
    ) -> Work:
        """Find the files that no commit has seen, and two kinds of file at a new path.

        Those are a tombstoned file that arrived after `committed_time`, and an unreadable file. At
        a committed path, that is a damaged copy, which another holder can replace. Also find
        the snapshot's files that a Delta table has removed since its committed version.
        """
        table, committed = inventory.table, self._table_versions.get(worker)
        is_lagging = table and committed and table.content_id == committed.lagging_content_id
        if committed and (committed.is_rolled_back or committed.is_partial):
            committed = None
        if table and not (committed and follows_version(table, committed)):
            inventories = {**self._locations.inventories, worker: inventory}
            tables = DeltaTables(self._table_versions, inventories)
            if tables.find_current_copy(worker):
                return
            others = (x for x in tables.committed.values() if x.table_id == table.table_id)
            committed = tables.committed.get(worker) or next(others, None)  # for a new copy
        if table and committed:
            committed = trim_version(committed, table)
        if has_earlier_change := _find_first_change_time(inventory, committed) <= cutoff:
            cutoff = math.inf  # a later version may have replaced that change's files or times
        if inventory is self._locations.inventories[worker]:
            files, examined_count = self._locations.list_other_files(worker, self._snapshot)
        else:
            files = [x for x in inventory.files if not self._snapshot.has_block(x.block_id)]
            examined_count = len(inventory.files)
        earlier = self._earlier_inventories.pop(worker, Inventory())
        may_precede_cutoff = _create_cutoff_filter(earlier, committed_ids, cutoff)
        files = [file for file in files if file.is_live is not False and may_precede_cutoff(file)]
        paths = {file.path for file in files if file.block_id not in committed_ids}
        paths.update(file.path for file in files if is_rewritten(file, committed_ids))
        suspects = {file.path for file in files if file.latest_arrival_time > committed_time}
        suspects.update(x.path for x in inventory.problems if may_precede_cutoff(x))
        has_other_paths = table and (not committed or committed.paths_digest != table.paths_digest)
        if has_other_paths and has_earlier_change:
            examined_count += len(inventory.files)
            paths.update(x.path for x in inventory.files if self._is_removed(x))
        yield examined_count // FILES_PER_BLOCK
        for path in sorted(suspects - paths):
            if not (yield from self._is_committed_path(worker, path)):
                paths.add(path)
        if inventory.temporary_paths and not table:
            columns = set(self._snapshot.schema or ())
            paths = {path for path in paths if columns.issuperset(list_staged_columns(path))}
        # `VACUUM` may have deleted a removed file, of which another worker has a copy or pieces.
        if (
            not paths
            and table
            and committed
            and has_earlier_change
            and not is_lagging
            and _has_uncommitted_version(table, committed)
        ):
            paths.add("_delta_log")
        if paths:
            self.uncommitted_paths[worker] = sorted(paths)

    def _is_removed(self, file: FileEntry) -> bool:
        block = self._snapshot.get_block(file.block_id) if file.is_live is False else None
        return block is not None and block.path == file.path.removeprefix(UNCONVERTED_PREFIX)

    def _is_committed_path(self, worker: str, path: str) -> Generator[int, None, bool]:
        searched, location = (
            self._searched_paths,
            f"{worker}:{path}" if self._has_local_paths else path,
        )
        if location not in searched and len(searched) < _MAXIMUM_PATH_SEARCH_COUNT:
            searched[location] = location in self._iterate_locations(location)
            yield len(self._snapshot.table) // (_SEARCH_SPEEDUP * FILES_PER_BLOCK)
        if location in searched:
            return searched[location]
        if self._all_paths is None:
            self._all_paths, locations = set(), self._iterate_locations("")
            while batch := list(islice(locations, _BATCH_SIZE)):
                self._all_paths.update(batch)
                yield len(batch) // FILES_PER_BLOCK
        return location in self._all_paths

    def _iterate_locations(self, text: str) -> Iterator[str]:
        """Yield at least those committed paths, or worker-local locations, that contain `text`."""
        entries = self._snapshot.table.entries
        if not self._has_local_paths:
            return (block.path for _, block in entries.iterate_items(text))
        items = entries.create_view(HeldBlock).iterate_items(text)
        return (location for _, block in items for location in block.locations)
