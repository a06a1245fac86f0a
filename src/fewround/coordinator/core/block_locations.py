"""Which workers have which rows of a dataset."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice, pairwise
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.compact_dict import CompactDict
from fewround.protocol.datasets import FileEntry, Inventory, Snapshot
from fewround.protocol.file_table import compare_files, find_file
from fewround.protocol.messages import RowRange, ScanReply
from fewround.protocol.packing import (
    NO_KEYS,
    RangeKeys,
    find_keys,
    get_file_range,
    hash_range,
    update_keys,
)

_WHOLE_INVENTORY_COST = 3  # its files must be decoded, and their look-ups miss the caches
_BATCH_SIZE = 256  # of the look-ups of a caller that may not need all results
_MAXIMUM_REMOVED_COUNT = 2**17  # after a larger removal, all files are examined again


def hash_block_id(block_id: str) -> int:
    """Return a key that takes a third of the id's memory.

    A collision can only send a task to a worker that lacks the block, and reports that.
    """
    return xxh3_64_intdigest(block_id.encode())


def hash_block_ids(block_ids: Iterable[str]) -> list[int]:
    return list(map(xxh3_64_intdigest, map(str.encode, block_ids)))


class _OtherFiles(NamedTuple):
    snapshot: Snapshot
    all_files: Sequence[FileEntry]
    files: list[FileEntry]  # those of `all_files` whose blocks `snapshot` lacks


class _Removal:
    """The blocks of `previous` that `snapshot` lacks, found in steps."""

    def __init__(self, previous: Snapshot, snapshot: Snapshot) -> None:
        self.previous, self.snapshot = previous, snapshot
        self.paths: dict[int, str] = {}  # by `hash_range`
        self.keys: RangeKeys | None = None  # of `paths`, once it has all of the blocks
        self._changes = snapshot.table.entries.compare_entries(previous.table.entries)
        self._is_finished = False

    def compare_blocks(self) -> int:
        """Return the count of changes that this step has visited."""
        if self._is_finished:
            return 0
        changes = list(islice(self._changes, work_budget.get_slice_size()))
        removed = [old for _, old, new in changes if old and not new]
        self.paths.update((hash_range((x.id, 0, x.row_count)), x.path) for x in removed)
        if 0 in self.paths or len(self.paths) > _MAXIMUM_REMOVED_COUNT:  # 0 is any empty block
            self._is_finished, self.paths = True, {}
        elif len(changes) < work_budget.get_slice_size():
            self._is_finished, self.keys = True, np.sort(np.fromiter(self.paths, np.uint64))
        return len(changes)


class BlockLocations:
    """The last inventory of each worker, connected or not, indexed by block.

    An update takes time for the files that have changed.
    """

    def __init__(self) -> None:
        self.inventories: dict[str, Inventory] = {}
        self.versions: dict[str, str] = {}
        self.file_keys: dict[str, RangeKeys] = {}  # by worker
        # By worker, the blocks of which it has gained or lost a copy since the planner took them.
        # None replaces a long list.
        self.changed_ids: dict[str, list[str] | None] = {}
        self.dropped_ids: list[str] = []  # the blocks whose last copy the latest reply removed
        # Workers whose entry in `inventories` predates their retirement.
        self.retired_workers: set[str] = set()
        self.rescanned_at = 0.0  # one rescan serves all the delayed jobs of the dataset
        self._scan_ids: dict[str, int] = {}
        # By `hash_block_id`, the workers with a whole copy.
        self._whole = CompactDict[tuple[str, ...]]()
        self._further_copies: Counter[tuple[str, int]] = Counter()  # by worker and that key
        self._pieces: dict[str, list[tuple[str, int, int]]] = {}
        self._piece_counts: Counter[str] = Counter()  # by worker
        self._other_files: dict[str, _OtherFiles] = {}  # by worker
        self._removal: _Removal | None = None

    def start_leadership(self) -> None:
        """Reset the scan ids and `rescanned_at`, which are valid in only one leadership."""
        self._scan_ids.clear()
        self.rescanned_at = 0.0

    def record_scan(self, worker: str, reply: ScanReply) -> bool:
        """Apply a reply unless a newer one was applied. Return whether it had an inventory."""
        self.retired_workers.discard(worker)
        self.dropped_ids = []
        if reply.scan_id < self._scan_ids.get(worker, 0) or reply.inventory is None:
            return False
        self._scan_ids[worker] = reply.scan_id
        previous = self.inventories.get(worker, Inventory()).files
        changes = compare_files(previous, reply.inventory.files)
        removed, added = list(changes.removed), list(changes.added)
        if 2 * len(removed) > len(previous):  # the entry would keep `previous`, and save no time
            self._other_files.pop(worker, None)
        self._add_copies(worker, added)
        self._remove_copies(worker, removed)
        self.inventories[worker], self.versions[worker] = reply.inventory, reply.version
        keys = self.file_keys.get(worker, NO_KEYS)
        ranges = (list(map(get_file_range, files)) for files in (removed, added))
        self.file_keys[worker] = update_keys(keys, *ranges)
        self.record_changed_blocks(worker, (file.block_id for file in chain(removed, added)))
        return True

    def record_changed_blocks(self, worker: str, block_ids: Iterable[str]) -> None:
        if (changed_ids := self.changed_ids.setdefault(worker, [])) is not None:
            limit = max(len(self.file_keys.get(worker, ())) // 4, 64)
            changed_ids += islice(block_ids, limit + 1)
            if len(changed_ids) > limit:
                self.changed_ids[worker] = None

    def list_holders(self, block_id: str) -> Sequence[str]:
        """Return the workers that have some of the block's rows."""
        whole = self._whole.get_value(hash_block_id(block_id)) or ()
        pieces = self._pieces.get(block_id)
        return (*whole, *(name for name, _, _ in pieces)) if pieces else whole

    def list_whole_holders(self, block_ids: Sequence[str]) -> list[tuple[str, ...] | None]:
        """Return None for a block that has no copy, or of which any worker has a piece."""
        holders = self._whole.list_values(hash_block_ids(block_ids))
        for index, block_id in enumerate(block_ids) if self._pieces else ():
            if block_id in self._pieces:
                holders[index] = None
        return holders

    def sort_ranges(self, worker: str, ranges: Iterable[RowRange]) -> list[RowRange]:
        """Return first the ranges that the worker computes last."""
        others, files = dict.fromkeys(ranges, True), self.inventories[worker].files
        return [*[x for x in map(get_file_range, files) if others.pop(x, False)], *others][::-1]

    def find_holders(self, ranges: Iterable[RowRange]) -> Iterator[tuple[RowRange, Sequence[str]]]:
        """Cut `ranges` at the boundaries of pieces, and yield each part with its holders."""
        remaining = iter(ranges)
        while batch := list(islice(remaining, _BATCH_SIZE)):
            holders = self._whole.list_values(hash_block_ids([rows[0] for rows in batch]))
            for rows, whole in zip(batch, holders, strict=True):
                if rows[0] in self._pieces:
                    yield from self._cut_range(rows, whole or ())
                else:
                    yield rows, whole or ()

    def list_other_files(self, worker: str, snapshot: Snapshot) -> tuple[list[FileEntry], int]:
        """Return the worker's files whose blocks `snapshot` lacks, and the count of those examined.

        It starts from the worker's previous result, if the files of removed blocks can be found.
        It omits the files that a Delta table does not have in its latest version.
        """
        files = candidates = self.inventories[worker].files
        compared_count = 0
        if known := self._other_files.get(worker):
            copies: list[FileEntry] | None = []
            if known.snapshot is not snapshot:
                removal = self._removal
                if not (
                    removal and removal.previous is known.snapshot and removal.snapshot is snapshot
                ):
                    removal = self._removal = _Removal(known.snapshot, snapshot)
                compared_count = removal.compare_blocks()
                copies = self._find_removed_files(worker, removal)
            if copies is not None:
                compared_count += len(copies)  # each look-up has decoded a chunk
                removed, added = compare_files(known.all_files, files)
                candidates = [*{*known.files}.difference(removed).union(added, copies)]
        current = (file for file in candidates if file.is_live is not False)
        others = [file for file in current if not snapshot.has_block(file.block_id)]
        self._other_files[worker] = _OtherFiles(snapshot, files, others)
        examined_count = len(candidates) * (_WHOLE_INVENTORY_COST if candidates is files else 1)
        return others, examined_count + 2 * compared_count * work_budget.FILES_PER_BLOCK

    def _cut_range(
        self, row_range: RowRange, whole: Sequence[str]
    ) -> Iterator[tuple[RowRange, Sequence[str]]]:
        block_id, start, stop = row_range
        pieces = self._pieces[block_id]
        inner = {row for _, *rows in pieces for row in rows if start < row < stop}
        for low, high in pairwise([start, *sorted(inner), stop]):
            partial = [name for name, first, last in pieces if first <= low and high <= last]
            yield (block_id, low, high), tuple(dict.fromkeys((*whole, *partial)))

    def _find_removed_files(self, worker: str, removal: _Removal) -> list[FileEntry] | None:
        """Return None unless each of them is whole, and at its block's path."""
        if removal.keys is None or (removal.paths and self._piece_counts[worker]):
            return None
        keys, files = self.file_keys[worker], self.inventories[worker].files
        keys = keys[find_keys(keys, removal.keys)[1]] if removal.paths else NO_KEYS
        found = {key: find_file(files, removal.paths[key]) for key in keys.tolist()}
        copies = [x for key, x in found.items() if x and hash_range(get_file_range(x)) == key]
        return copies if len(copies) == len(keys) else None

    def _add_copies(self, worker: str, files: Iterable[FileEntry]) -> None:
        block_ids = []
        for file in files:
            if file.piece:
                piece = worker, file.piece.start, file.piece.stop
                self._pieces.setdefault(file.block_id, []).append(piece)
                self._piece_counts[worker] += 1
            elif file.row_count:  # empty files have one id, and no row to find
                block_ids.append(file.block_id)
        keys = hash_block_ids(block_ids)
        changes: dict[int, tuple[str, ...]] = {}
        extended: dict[tuple[str, ...] | None, tuple[str, ...]] = {}  # blocks share equal tuples
        for key, holders in zip(keys, self._whole.list_values(keys), strict=True):
            if key in changes or (holders and worker in holders):
                self._further_copies[worker, key] += 1
            elif holders in extended:
                changes[key] = extended[holders]
            else:
                changes[key] = extended[holders] = (*(holders or ()), worker)
        self._whole.set_values(changes.items())

    def _remove_copies(self, worker: str, files: Iterable[FileEntry]) -> None:
        for file in files:
            block_id, key = file.block_id, hash_block_id(file.block_id)
            holders = self._whole.get_value(key) or ()
            if file.piece:
                self._pieces[block_id].remove((worker, file.piece.start, file.piece.stop))
                self._piece_counts[worker] -= 1
                if not self._pieces[block_id]:
                    del self._pieces[block_id]
            elif count := self._further_copies.pop((worker, key), 0):
                if count > 1:
                    self._further_copies[worker, key] = count - 1
            elif file.row_count:
                holders = tuple(name for name in holders if name != worker)
                self._whole.set_values([(key, holders or None)])
            if not holders and block_id not in self._pieces:
                self.dropped_ids.append(block_id)
