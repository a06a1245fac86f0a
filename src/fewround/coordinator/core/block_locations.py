"""Which workers have which rows of a dataset."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice, pairwise
from typing import NamedTuple

import numpy as np

from fewround.block_ids import convert_to_text
from fewround.coordinator.core import owners
from fewround.coordinator.core.block_index import (
    NO_INDICES,
    BlockIndex,
    Indices,
    RowCounts,
    TextIds,
    pack_text_ids,
)
from fewround.coordinator.core.worker_sets import Members, insert_member, remove_member
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.file_table import FileTable, compare_files
from fewround.protocol.messages import OwnRanges, RowRange, ScanReply
from fewround.protocol.packing import NO_KEYS, RangeKeys, find_keys, get_file_range

_BATCH_SIZE = 1024  # of the look-ups of a caller that may not need all results
_MAXIMUM_PENDING_COUNT = 2**17  # of the files and ranges that one step indexes, in about 50 ms
_MINIMUM_DISCARDED_COUNT = 2**9  # of removed files, before their blocks lose their indices


class WorkerFiles(NamedTuple):
    """One item for each of a worker's files, in the order of `keys`, as in `PackedRanges`."""

    keys: RangeKeys
    indices: Indices


class _FileChange(NamedTuple):
    worker: str
    removed: Sequence[FileEntry]
    added: Sequence[FileEntry]


class BlockLocations:
    """The last inventory of each worker, connected or not, indexed by block.

    An update takes time for the files that have changed. Those of many workers are indexed
    together, when a result is needed.
    """

    def __init__(self) -> None:
        self.inventories: dict[str, Inventory] = {}
        self.versions: dict[str, str] = {}
        self.scan_seconds: dict[str, float] = {}  # by worker, its latest `ScanReply.seconds`
        # Workers whose entry in `inventories` predates their retirement.
        self.retired_workers: set[str] = set()
        self.is_shared = False  # so an absent worker's files move for good, without a retirement
        self.rescanned_at = 0.0  # one rescan serves all the delayed jobs of the dataset
        self._scan_ids: dict[str, int] = {}
        self._index = BlockIndex()
        self._files: dict[str, WorkerFiles] = {}  # by worker
        self._pieces: dict[str, list[tuple[str, int, int]]] = {}  # by block id
        self._pending_changes: dict[str, _FileChange] = {}  # by worker
        self._pending_reports: list[owners.Report] = []
        self._pending_count = 0
        self._removed_count = 0  # of files, since `_index` was made

    def start_leadership(self) -> None:
        """Reset the scan ids and `rescanned_at`, which are valid in only one leadership."""
        self._scan_ids.clear()
        self.rescanned_at = 0.0

    def record_scan(self, worker: str, reply: ScanReply) -> bool:
        """Apply a reply unless a newer one was applied. Return whether it had an inventory."""
        self.retired_workers.discard(worker)
        if reply.scan_id < self._scan_ids.get(worker, 0) or reply.inventory is None:
            return False
        if worker in self._pending_changes:
            self.update_index()
        self._scan_ids[worker], self.scan_seconds[worker] = reply.scan_id, reply.seconds
        previous = self.inventories.get(worker, Inventory()).files
        removed, added = compare_files(previous, reply.inventory.files)
        self.inventories[worker], self.versions[worker] = reply.inventory, reply.version
        self._pending_changes[worker] = _FileChange(worker, removed, added)
        self._limit_pending(len(removed) + len(added))
        return True

    def record_own_ranges(self, worker: str, report: OwnRanges, overrides: bool) -> None:
        """Without `overrides`, the worker becomes the owner only of the ranges that have none."""
        self._pending_reports.append((worker, report, overrides))
        self._limit_pending(len(report.added) + len(report.removed) + len(report.added_ids) // 16)

    def update_index(self) -> BlockIndex:
        """Return the index of all that has been recorded. Another object has other indices."""
        changes, reports = list(self._pending_changes.values()), self._pending_reports
        self._pending_changes, self._pending_reports, self._pending_count = {}, [], 0
        if changes:
            self._apply_changes(changes)
        if reports:
            owners.apply_reports(self._index, reports)
        if changes and self._removed_count > _MINIMUM_DISCARDED_COUNT:
            file_count = sum(len(files.keys) for files in self._files.values())
            if self._removed_count > file_count:
                self._discard_unheld_blocks()
        return self._index

    def get_files(self, worker: str) -> WorkerFiles:
        if worker in self._pending_changes:
            self.update_index()
        return self._files[worker]

    def list_split_ids(self) -> Iterable[str]:
        """Return the blocks of which some worker has a piece."""
        self.update_index()
        return self._pieces.keys()

    def list_holders(self, block_ids: Sequence[str]) -> list[Sequence[str]]:
        """Return, for each block, the workers that have some of its rows."""
        index = self.update_index()
        numbers = index.holders[index.find_ids(pack_text_ids(block_ids))].tolist()
        holders: list[Sequence[str]] = list(map(index.workers.sets.__getitem__, numbers))
        for position, block_id in enumerate(block_ids) if self._pieces else ():
            if pieces := self._pieces.get(block_id):
                holders[position] = (*holders[position], *(name for name, _, _ in pieces))
        return holders

    def find_holders(self, ranges: Iterable[RowRange]) -> Iterator[tuple[RowRange, Sequence[str]]]:
        """Cut `ranges` at the boundaries of pieces, and yield each part with its holders."""
        remaining = iter(ranges)
        while batch := list(islice(remaining, _BATCH_SIZE)):
            index, ids = self.update_index(), pack_text_ids([rows[0] for rows in batch])
            blocks = index.find_ids(ids)
            found, stops = index.records.take(blocks), [rows[2] for rows in batch]
            for position in np.flatnonzero((found["id"] != ids) | (found["stop"] < stops)).tolist():
                blocks[position] = index.find_range(batch[position])
            holders = map(index.workers.sets.__getitem__, index.holders[blocks].tolist())
            for rows, whole in zip(batch, holders, strict=True):
                if rows[0] in self._pieces:
                    yield from self._cut_range(rows, whole)
                else:
                    yield rows, whole

    def _limit_pending(self, added_count: int) -> None:
        self._pending_count += added_count + 1
        if self._pending_count > _MAXIMUM_PENDING_COUNT:
            self.update_index()

    def _cut_range(
        self, row_range: RowRange, whole: Sequence[str]
    ) -> Iterator[tuple[RowRange, Sequence[str]]]:
        block_id, start, stop = row_range
        pieces = self._pieces[block_id]
        inner = {row for _, *rows in pieces for row in rows if start < row < stop}
        for low, high in pairwise([start, *sorted(inner), stop]):
            partial = [name for name, first, last in pieces if first <= low and high <= last]
            yield (block_id, low, high), tuple(dict.fromkeys((*whole, *partial)))

    def _apply_changes(self, changes: Sequence[_FileChange]) -> None:
        index = self._index
        groups = [files for change in changes for files in (change.removed, change.added)]
        blocks = index.add_blocks(*_collect_blocks(groups))
        index.is_changed[blocks] = True
        bounds = np.cumsum(list(map(len, groups))).tolist()
        ranges, is_whole = blocks.copy(), blocks != 0
        for position, files in enumerate(groups):
            worker, is_added = changes[position // 2].worker, position % 2 == 1
            has_pieces = files.has_pieces if isinstance(files, FileTable) else True
            for offset, file in enumerate(
                files if has_pieces else (), bounds[position] - len(files)
            ):
                if file.piece and not _is_whole(file.piece):
                    rows, is_whole[offset] = get_file_range(file), False
                    ranges[offset] = index.add_range(rows, int(blocks[offset]))
                    self._record_piece(worker, rows, is_added)
        keys, is_gained = index.records["key"][ranges], np.zeros(len(ranges), np.bool_)
        is_lost, start = is_gained.copy(), 0
        for change, middle, stop in zip(changes, bounds[::2], bounds[1::2], strict=True):
            known = self._files.get(change.worker) or WorkerFiles(NO_KEYS, NO_INDICES)
            added = WorkerFiles(keys[middle:stop], ranges[middle:stop])
            updated = self._files[change.worker] = _update_files(known, keys[start:middle], added)
            is_gained[middle:stop] = True
            if middle > start:
                is_lost[start:middle] = ~find_keys(keys[start:middle], updated.keys)[1]
                self._removed_count += middle - start
            start = stop
        numbers = [index.workers.number_worker(change.worker) for change in changes]
        workers = np.repeat(np.array(numbers, np.int32), np.diff([0, *bounds[1::2]]))
        for is_selected, change_set in ((is_gained, insert_member), (is_lost, remove_member)):
            is_selected &= is_whole
            _change_holders(index, blocks[is_selected], workers[is_selected], change_set)
        dropped = blocks[is_lost & (index.holders[blocks] == 0)]
        if self._pieces:
            dropped = dropped[~np.isin(dropped, index.find_ids(pack_text_ids(self._pieces)))]
        index.owners[dropped] = 0

    def _record_piece(self, worker: str, rows: RowRange, is_added: bool) -> None:
        block_id, start, stop = rows
        pieces = self._pieces.setdefault(block_id, [])
        (pieces.append if is_added else pieces.remove)((worker, start, stop))
        if not pieces:
            del self._pieces[block_id]

    def _discard_unheld_blocks(self) -> None:
        is_kept = np.zeros(self._index.size, np.bool_)
        for files in self._files.values():
            is_kept[files.indices] = True
        self._index, renumbered = self._index.retain_blocks(is_kept)
        for worker, files in self._files.items():
            self._files[worker] = WorkerFiles(files.keys, renumbered[files.indices])
        self._removed_count = 0


def _is_whole(piece: Piece) -> bool:
    return piece.stop - piece.start == piece.parent_row_count


def _collect_blocks(groups: Iterable[Sequence[FileEntry]]) -> tuple[TextIds, RowCounts]:
    """Return the id and the row count of each file's block."""
    columns, listed = list[tuple[TextIds, RowCounts]](), list[FileEntry]()

    def append_listed() -> None:
        counts = (file.piece.parent_row_count if file.piece else file.row_count for file in listed)
        ids = pack_text_ids([file.block_id for file in listed])
        columns.append((ids, np.fromiter(counts, np.int64)))
        listed.clear()

    for files in groups:
        if isinstance(files, FileTable) and not files.has_pieces:
            append_listed()
            columns.append((convert_to_text(files.pack_block_ids()), files.pack_row_counts()))
        else:
            listed += files
    append_listed()
    all_ids, all_counts = zip(*columns, strict=True)
    return np.concatenate(all_ids), np.concatenate(all_counts)


def _update_files(files: WorkerFiles, removed_keys: RangeKeys, added: WorkerFiles) -> WorkerFiles:
    """`files` must have an occurrence for each of `removed_keys`."""
    keys, indices = files
    if len(removed_keys):
        removed_keys = np.sort(removed_keys)
        ranks = np.arange(len(removed_keys)) - removed_keys.searchsorted(removed_keys)
        is_kept = np.ones(len(keys), np.bool_)
        is_kept[keys.searchsorted(removed_keys) + ranks] = False  # `ranks` counts among equals
        keys, indices = keys[is_kept], indices[is_kept]
    if len(added.keys):
        is_extension = len(keys) > len(added.keys)  # a stable sort then takes linear time
        keys, indices = np.concatenate((keys, added.keys)), np.concatenate((indices, added.indices))
        order = keys.argsort(kind="stable" if is_extension else None)
        keys, indices = keys[order], indices[order]
    return WorkerFiles(keys, indices)


def _change_holders(
    index: BlockIndex, blocks: Indices, workers: Indices, change: Callable[[Members, str], Members]
) -> None:
    """Apply `change` for each block and worker. Each pass takes one worker of every block."""
    chosen = np.empty(index.size if len(blocks) else 0, np.int32)
    while len(blocks):
        chosen[blocks] = workers
        is_chosen = chosen[blocks] == workers
        changed = blocks[is_chosen]
        sets = index.workers.change_sets(index.holders[changed], workers[is_chosen], change)
        index.holders[changed] = sets
        blocks, workers = blocks[~is_chosen], workers[~is_chosen]
