"""The hash index of each dataset's latest snapshot. It outlives leaderships and restarts.

A sample depends only on its block's bytes and the settings. So an index of any age is right for
the blocks that it has, and each use compares those with the snapshot's.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fewround.coordinator.commits.hashing.index_files import (
    RunList,
    load_index,
    load_run_list,
    save_index,
)
from fewround.datasets.repeats import ComparedChange
from fewround.hash_index.index import HashIndex, compute_maximum_hash
from fewround.hash_index.runs import BLOCK_RECORD, Indices, mark_members
from fewround.mapped_arrays import MappedArrays, MappingCorruptionError
from fewround.node import shield_operation
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.hash_samples import HashSettings, add_rate_margin
from fewround.store.changelog import NO_BLOCKS
from fewround.store.records import HeldBlock

# Lowering the sampling rate rewrites every run, so it waits until the rate is this far too high.
_IDLE_RATE_EXCESS = 1.1
_COMMIT_RATE_EXCESS = 1.25  # only a large delivery gets here, and its commit cannot wait

BlockIds = NDArray[np.bytes_]


@dataclass(frozen=True)
class SnapshotIndex:
    """`index` has the blocks of `blocks` that have rows, except for `missing_ids`."""

    settings: HashSettings
    blocks: PackedBlocks[HeldBlock]
    index: HashIndex = field(default_factory=HashIndex)
    missing_ids: BlockIds = field(default_factory=lambda: np.zeros(0, BLOCK_RECORD["id"]))

    def list_storages(self) -> list[MappedArrays]:
        return [run.storage for run in self.index.runs]

    def add_samples(self, added: HashIndex) -> "SnapshotIndex":
        """`added` has blocks that `index` lacks."""
        state = self.truncate(added.maximum_hash)
        added = added.truncate(state.index.maximum_hash)
        missing_ids = self.missing_ids
        if len(missing_ids):
            missing_ids = missing_ids[~mark_members(missing_ids, added.get_column("id"))]
        return replace(state, index=state.index.add_runs(added.runs), missing_ids=missing_ids)

    def remove_blocks(self, blocks: Indices) -> "SnapshotIndex":
        return replace(self, index=self.index.remove_blocks(blocks)) if len(blocks) else self

    def truncate(self, maximum_hash: int, excess: float = 1) -> "SnapshotIndex":
        if self.index.maximum_hash <= excess * maximum_hash:
            return self
        return replace(self, index=self.index.truncate(maximum_hash))

    def follow_snapshot(self, blocks: PackedBlocks[HeldBlock]) -> "SnapshotIndex":
        """Update to `blocks`, in time proportional to the difference from `self.blocks`."""
        if blocks is self.blocks:
            return self
        if not self.blocks:
            return self.compare_all_blocks(blocks)
        removed, added = [], []
        for key, previous, block in blocks.entries.compare_entries(self.blocks.entries):
            if not block:
                removed.append(key)
            elif not previous and block.row_count:
                added.append(key)
        missing_ids = self.missing_ids[~mark_members(self.missing_ids, np.array(removed, "S"))]
        missing_ids = np.r_[missing_ids, np.array(added, missing_ids.dtype)]
        state = self.remove_blocks(self.index.find_blocks(removed))
        return replace(state, blocks=blocks, missing_ids=missing_ids)

    def compare_all_blocks(self, blocks: PackedBlocks[HeldBlock]) -> "SnapshotIndex":
        keys = (key for key in blocks if not blocks.empty_ids or blocks[key].row_count)
        expected, indexed = np.fromiter(keys, self.missing_ids.dtype), self.index.get_column("id")
        state = self.remove_blocks(np.flatnonzero(~mark_members(indexed, expected)))
        missing_ids = expected[~mark_members(expected, indexed)]
        return replace(state, blocks=blocks, missing_ids=missing_ids)


class HashIndexCache:
    """Updates run in threads, in the order of their calls, even if the caller is cancelled.

    Each replaces a dataset's state with another consistent one, so any of them may be the last.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._states: dict[str, SnapshotIndex] = {}
        self._deferred_updates: dict[str, Callable[[], SnapshotIndex]] = {}
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._save_lock = asyncio.Lock()

    async def load_index(
        self, dataset: str, settings: HashSettings, blocks: PackedBlocks[HeldBlock], row_count: int
    ) -> SnapshotIndex:
        """Return what is known of `blocks`, at a rate that suits a snapshot of `row_count` rows."""
        maximum_hash = compute_maximum_hash(row_count)

        def is_usable(known: HashSettings, known_hash: int) -> bool:
            return known.is_compatible(settings) and known_hash >= maximum_hash

        def load_state(state: SnapshotIndex | None) -> SnapshotIndex:
            if not (state and is_usable(state.settings, state.index.maximum_hash)):
                run_list = load_run_list(self._directory / dataset)
                if run_list and is_usable(run_list.settings, run_list.maximum_hash):
                    state = _load_state(self._directory / dataset, run_list, blocks)
                else:
                    state = SnapshotIndex(settings, NO_BLOCKS)
            column_types = state.settings.column_types | settings.column_types
            merged = HashSettings(
                settings.salt, settings.key_columns, column_types, settings.ignored_columns
            )
            state = replace(state.follow_snapshot(blocks), settings=merged)
            excess = _COMMIT_RATE_EXCESS if state.index.runs else 1
            return state.truncate(add_rate_margin(maximum_hash), excess)

        return await shield_operation(self._run_update(dataset, load_state))

    async def add_samples(
        self, dataset: str, state: SnapshotIndex, added: HashIndex
    ) -> SnapshotIndex:
        return await shield_operation(self._run_update(dataset, lambda _: state.add_samples(added)))

    def record_commit(
        self, previous: SnapshotIndex, change: ComparedChange, added: HashIndex
    ) -> None:
        """Advance the index to the next snapshot, when it is next used or saved."""
        blocks, dropped = change.blocks, list(change.dropped)

        def advance_state() -> SnapshotIndex:
            is_dropped = mark_members(previous.missing_ids, np.array(dropped, "S"))
            state = previous.remove_blocks(previous.index.find_blocks(dropped))
            state = replace(state, blocks=blocks, missing_ids=state.missing_ids[~is_dropped])
            return state.add_samples(added)

        self._deferred_updates[change.dataset.name] = advance_state

    async def discard_index(self, dataset: str) -> None:
        """Forget a corrupt index. The next use reads the verified files, or asks the workers."""
        async with self._locks[dataset]:
            self._states.pop(dataset, None)
            self._deferred_updates.pop(dataset, None)

    async def save_index(self, dataset: str) -> None:
        """Do what commits have left for idle time, and write the new runs."""

        def update_state(state: SnapshotIndex | None) -> SnapshotIndex:
            if state is None:
                raise MappingCorruptionError(f"The index of {dataset} has been discarded.")
            maximum_hash = add_rate_margin(compute_maximum_hash(state.blocks.row_count))
            return state.truncate(maximum_hash, _IDLE_RATE_EXCESS)

        async def write_files() -> None:
            async with self._save_lock:
                if (state := self._states.get(dataset)) is None:
                    return
                index, names = state.index, [run.name for run in state.index.runs]
                digest = None if len(state.missing_ids) else str(state.blocks.digest)
                runs = RunList(state.settings, index.maximum_hash, names, digest)
                await asyncio.to_thread(save_index, self._directory / dataset, index, runs)

        try:
            await shield_operation(self._run_update(dataset, update_state))
            await shield_operation(write_files())
        except MappingCorruptionError:
            await self.discard_index(dataset)

    async def _run_update(
        self, dataset: str, update: Callable[[SnapshotIndex | None], SnapshotIndex]
    ) -> SnapshotIndex:
        async with self._locks[dataset]:
            try:
                if deferred := self._deferred_updates.pop(dataset, None):
                    self._states[dataset] = await asyncio.to_thread(deferred)
                self._states[dataset] = await asyncio.to_thread(update, self._states.get(dataset))
            except Exception:  # a corrupt index would fail every later update too
                self._states.pop(dataset, None)
                raise
            return self._states[dataset]


def _load_state(
    directory: Path, run_list: RunList, blocks: PackedBlocks[HeldBlock]
) -> SnapshotIndex:
    index = load_index(directory, run_list)
    is_intact = len(index.runs) == len(run_list.run_names)
    is_current = is_intact and run_list.snapshot_digest == str(blocks.digest)
    state = SnapshotIndex(run_list.settings, blocks, index)
    return state if is_current else state.compare_all_blocks(blocks)
