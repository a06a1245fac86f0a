"""The files that have entered and left a dataset since a refit's previous fit."""

import asyncio
import heapq
from collections import Counter
from typing import NamedTuple

from fewround.lru import LruCache
from fewround.protocol.block_table import sort_blocks
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.results import RemovedBlocks
from fewround.protocol.saved_fits import SavedFit
from fewround.store.repository import Repository

_LISTED_PATH_COUNT = 10
_CACHED_BLOCK_COUNT = 2**16
_ENTRY_SIZE = 256  # in blocks


class FileChanges(NamedTuple):
    new_blocks: list[Block] | None = None  # those with rows; None if they are unknown
    removed_blocks: RemovedBlocks | None = None  # None if no block has left


class FileComparisons:
    """The models of a run compare the same two snapshots, so the latest results are kept."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._changes = LruCache[tuple[str, ...], FileChanges](
            _CACHED_BLOCK_COUNT, lambda changes: len(changes.new_blocks or ()) + _ENTRY_SIZE
        )

    async def compare_with_fit(self, previous: SavedFit, snapshot: Snapshot) -> FileChanges:
        """Return how `snapshot` differs from that of `previous`, if the store has that one."""
        dataset = self._repository.datasets.get(previous.dataset)
        if dataset is None or previous.snapshot not in dataset.snapshots:
            return FileChanges()
        known = await self._repository.load_snapshot(previous.dataset, previous.snapshot)
        if (changes := self._changes.get_value(key := (known.digest, snapshot.digest))) is None:
            changes = await asyncio.to_thread(_compare_snapshots, known, snapshot)
            self._changes.put_value(key, changes)
        return changes


def _compare_snapshots(known: Snapshot, snapshot: Snapshot) -> FileChanges:
    """A renamed block has not left, and a new block replaces one at its path."""
    added, dropped = list[Block](), list[Block]()
    for _, old, new in snapshot.table.entries.compare_original_entries(known.table.entries):
        if new and not old and (new.row_count or not known.has_block(new.id)):
            added.append(Block(new.id, new.path, new.row_count))
        elif old and old.row_count and not new:
            dropped.append(old)
    replacement_counts, paths, row_count = Counter(block.path for block in added), [], 0
    for block in dropped:
        if replacement_counts.get(block.path):
            replacement_counts[block.path] -= 1
        else:
            paths.append(block.path)
            row_count += block.row_count
    new_blocks = list(sort_blocks(block for block in added if block.row_count))
    if not paths:
        return FileChanges(new_blocks)
    listed_paths = heapq.nsmallest(_LISTED_PATH_COUNT, paths)
    removed = RemovedBlocks(block_count=len(paths), row_count=row_count, paths=listed_paths)
    return FileChanges(new_blocks, removed)
