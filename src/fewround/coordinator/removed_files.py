"""The files that have left a dataset since a refit's previous fit."""

import asyncio
from collections import Counter

from fewround.protocol.datasets import Snapshot
from fewround.protocol.results import RemovedBlocks
from fewround.protocol.saved_fits import SavedFit
from fewround.store.repository import Repository

_LISTED_PATH_COUNT = 10


async def describe_removed_blocks(
    repository: Repository, previous: SavedFit, snapshot: Snapshot
) -> RemovedBlocks | None:
    """Return None if no block has left. The store must have the snapshot of `previous`."""
    known = await repository.load_snapshot(previous.dataset, previous.snapshot)
    return await asyncio.to_thread(_compare_snapshots, known, snapshot)


def _compare_snapshots(known: Snapshot, snapshot: Snapshot) -> RemovedBlocks | None:
    """A renamed block has not left, and a new block replaces one at its path."""
    dropped, added = snapshot.compare_blocks(known)
    replacement_counts = Counter(block.path for block in added if not known.has_block(block.id))
    paths, row_count = [], 0
    for block in dropped:
        if block.row_count and not snapshot.has_block(block.id):
            replacement_counts[block.path] -= 1
            if replacement_counts[block.path] < 0:
                paths.append(block.path)
                row_count += block.row_count
    if not paths:
        return None
    listed_paths = sorted(paths)[:_LISTED_PATH_COUNT]
    return RemovedBlocks(block_count=len(paths), row_count=row_count, paths=listed_paths)
