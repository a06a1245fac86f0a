"""The part of the repository that loads snapshots from a dataset's log, and caches them."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Set
from typing import NamedTuple, Self

from fewround.key_sets import NO_KEYS, KeySet
from fewround.lru import LruCache
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks
from fewround.protocol.datasets import Snapshot, StoreRevision
from fewround.store.changelog import (
    NO_BLOCKS,
    BlockTable,
    replay_entries,
)
from fewround.store.dataset_repository import (
    DatasetRepository,
)
from fewround.store.fenced_store import FencedStore
from fewround.store.interface import (
    StoreCorruptionError,
)
from fewround.store.records import (
    CHANGE_PREFIX,
    IDENTITY_PREFIX,
    SNAPSHOT_PREFIX,
    DatasetRecord,
    HeldBlock,
)

_CACHED_SNAPSHOT_COUNT = 8
_CACHED_BLOCK_COUNT = 2**21  # of snapshots that were replayed, and so may share no memory


class LoadedTables(NamedTuple):
    """A dataset's state after its log entry `sequence`, in any store that has `store_revision`."""

    store_revision: StoreRevision
    sequence: int
    blocks: PackedBlocks[HeldBlock]
    committed_ids: KeySet


class SnapshotRepository(DatasetRepository):
    """An unknown snapshot raises `KeyError`."""

    def __init__(
        self, store: FencedStore, previous: Self | None, saved: Mapping[str, LoadedTables]
    ) -> None:
        super().__init__(store)
        self._cache_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._blocks: dict[str, tuple[int, PackedBlocks[HeldBlock]]] = {}  # with their sequence
        self._committed_ids: dict[str, KeySet] = {}
        self._snapshots = LruCache[tuple[str, str], Snapshot](_CACHED_SNAPSHOT_COUNT)
        self._replayed = LruCache[tuple[str, str], Snapshot](_CACHED_BLOCK_COUNT, _compute_size)
        # By dataset, the sequence of the last commit with new columns.
        self._merge_sequences: dict[str, int] = {}
        # What a checkpoint or an earlier object had. Only later entries are replayed.
        self._earlier = {
            name: item for name, item in saved.items() if store.has_revision(item.store_revision)
        }
        if previous and store.has_revision(previous.store_revision):
            loaded = {name: previous.get_loaded_tables(name) for name in previous.datasets}
            self._earlier |= previous._earlier | {
                name: item for name, item in loaded.items() if item
            }
            self._snapshots = previous._snapshots

    def get_loaded_tables(self, name: str) -> LoadedTables | None:
        """Return None unless the dataset's latest blocks and committed ids are in memory."""
        sequence, blocks = self._blocks.get(name, (None, NO_BLOCKS))
        if sequence != self._datasets[name].sequence or name not in self._committed_ids:
            return None
        return LoadedTables(self.store_revision, sequence, blocks, self._committed_ids[name])

    def get_latest_blocks(self, name: str) -> BlockTable:
        """Return the latest snapshot's blocks. `load_blocks` must have run in this leadership."""
        return self._blocks[name][1]

    async def load_blocks(self, dataset: DatasetRecord) -> PackedBlocks[HeldBlock]:
        """Return the blocks of `dataset`'s latest snapshot, with their last holders."""
        async with self._cache_locks[CHANGE_PREFIX + dataset.name]:
            sequence, blocks = self._blocks.get(dataset.name, (0, NO_BLOCKS))
            if sequence != dataset.sequence:
                first, blocks = dataset.checkpoint_sequence, NO_BLOCKS
                earlier = self._earlier.get(dataset.name)
                if earlier and first <= earlier.sequence <= dataset.sequence:
                    first, blocks = earlier.sequence + 1, earlier.blocks
                blocks = await self._replay_log(dataset.name, first, dataset.sequence, blocks)
                _check_blocks(dataset, dataset.latest_snapshot, blocks)
                self._blocks.setdefault(dataset.name, (dataset.sequence, blocks))
            return blocks

    async def load_snapshot(self, name: str, snapshot_id: str) -> Snapshot:
        """Return a snapshot: the same object while it is among those used most recently."""
        dataset = self._datasets[name]
        record = dataset.get_snapshot_record(snapshot_id)
        if snapshot_id == dataset.latest_snapshot:
            return self._cache_snapshot(dataset, snapshot_id, await self.load_blocks(dataset))
        if snapshot := self._snapshots.get_value((name, snapshot_id)):
            return snapshot
        if snapshot := self._replayed.get_value((name, snapshot_id)):
            return snapshot
        async with self._cache_locks[SNAPSHOT_PREFIX + name]:
            if snapshot := self._replayed.get_value((name, snapshot_id)):
                return snapshot
            blocks = await self._replay_log(name, record.checkpoint_sequence, record.sequence)
            _check_blocks(dataset, snapshot_id, blocks)
            if name in self._blocks:
                blocks = await asyncio.to_thread(blocks.share_memory, self._blocks[name][1].entries)
            snapshot = _create_snapshot(dataset, snapshot_id, blocks)
            self._replayed.put_value((name, snapshot_id), snapshot)
            return snapshot

    async def iterate_snapshots(
        self, dataset: DatasetRecord, snapshot_ids: Iterable[str]
    ) -> AsyncIterator[Snapshot]:
        """Yield the snapshots, which are in commit order. No log entry is replayed twice."""
        sequence, blocks = 0, NO_BLOCKS
        for snapshot_id in snapshot_ids:
            record = dataset.snapshots[snapshot_id]
            if sequence < record.checkpoint_sequence:
                sequence, blocks = record.checkpoint_sequence - 1, NO_BLOCKS
            blocks = await self._replay_log(dataset.name, sequence + 1, record.sequence, blocks)
            _check_blocks(dataset, snapshot_id, blocks)
            sequence = record.sequence
            yield _create_snapshot(dataset, snapshot_id, blocks)

    async def load_committed_ids(self, name: str) -> KeySet:
        """Return every identity committed so far, as an immutable object."""
        async with self._cache_locks[IDENTITY_PREFIX + name]:
            if name not in self._committed_ids:
                dataset, earlier = self._datasets[name], self._earlier.get(name)
                known, identities, last = dataset.deleted_sequence, NO_KEYS, dataset.sequence
                if earlier and dataset.deleted_sequence < earlier.sequence <= last:
                    known, identities = earlier.sequence, earlier.committed_ids
                content = b"".join(await self._read_log(IDENTITY_PREFIX, name, known + 1, last))
                self._committed_ids[name] = await asyncio.to_thread(identities.add_packed, content)
            return self._committed_ids[name]

    async def load_new_ids(self, name: str, sequence: int) -> Set[str]:
        """Return the ids that the log entry `sequence` has added to the committed ids."""
        [content] = await self._read_log(IDENTITY_PREFIX, name, sequence, sequence)
        return await asyncio.to_thread(NO_KEYS.add_packed, content)

    async def _replay_log(
        self, name: str, first: int, last: int, blocks: PackedBlocks[HeldBlock] = NO_BLOCKS
    ) -> PackedBlocks[HeldBlock]:
        entries = await self._read_log(CHANGE_PREFIX, name, first, last)
        return await asyncio.to_thread(replay_entries, self._datasets[name], entries, blocks)

    def _cache_snapshot(
        self, dataset: DatasetRecord, snapshot_id: str, blocks: PackedBlocks[HeldBlock]
    ) -> Snapshot:
        if not (snapshot := self._snapshots.get_value((dataset.name, snapshot_id))):
            snapshot = _create_snapshot(dataset, snapshot_id, blocks)
            self._snapshots.put_value((dataset.name, snapshot_id), snapshot)
        return snapshot

    def _evict_unshared_snapshots(self, dataset: DatasetRecord) -> None:
        """The snapshots that precede a merge of the block table hold their own copy of it."""
        first_sequence = self._merge_sequences.get(dataset.name, 0)
        for name, snapshot_id in self._snapshots.list_keys():
            record = dataset.snapshots.get(snapshot_id)
            if name == dataset.name and record and record.sequence < first_sequence:
                self._snapshots.pop_value((name, snapshot_id))


def _create_snapshot(
    dataset: DatasetRecord, snapshot_id: str, blocks: PackedBlocks[HeldBlock]
) -> Snapshot:
    schema = dataset.get_schema(snapshot_id)
    return Snapshot(dataset.name, snapshot_id, OrderedBlocks(blocks), schema)


def _check_blocks(
    dataset: DatasetRecord, snapshot_id: str | None, blocks: PackedBlocks[HeldBlock]
) -> None:
    """Compare replayed `blocks` with the counts that the snapshot's commit recorded."""
    record = dataset.get_snapshot_record(snapshot_id) if snapshot_id else None
    expected = (record.summary.block_count, record.summary.row_count) if record else (0, 0)
    if (len(blocks), blocks.row_count) != expected:
        cause = f"it does not give the blocks and rows of snapshot {snapshot_id}"
        raise StoreCorruptionError(CHANGE_PREFIX + dataset.name, cause)


def _compute_size(snapshot: Snapshot) -> int:
    minimum = _CACHED_BLOCK_COUNT // _CACHED_SNAPSHOT_COUNT
    return min(max(snapshot.block_count, minimum), _CACHED_BLOCK_COUNT)
