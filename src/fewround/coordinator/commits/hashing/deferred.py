"""Completes the comparison of rows that a commit had to leave incomplete.

A commit does not wait for the holders of kept blocks. A job needs them, so the comparison is
completed before its result is saved. journal/row-identity.md has the alternatives.
"""

import asyncio
import time
from collections.abc import Mapping, Sequence
from copy import copy
from itertools import chain, islice, pairwise
from typing import cast

import numpy as np

from fewround.block_ids import ID_TYPE, pack_ids
from fewround.coordinator.commits.hashing.collector import HashSampleCollector, create_hash_settings
from fewround.coordinator.commits.hashing.exchanges import DELAY_TIMEOUT_SECONDS, HashingError
from fewround.coordinator.driver import Driver
from fewround.datasets.allowances import RepeatAllowances, create_allowances
from fewround.datasets.repeats import ComparedChange
from fewround.errors import RefusalError, abbreviate_names
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import Obstacle
from fewround.store.records import DatasetRecord, DeferredComparison, HeldBlock
from fewround.store.repository import Repository

_RETRY_SECONDS = 0.5


class DeferredComparisons:
    """The results last for one leadership, and until the dataset's row identity changes."""

    def __init__(
        self,
        repository: Repository,
        driver: Driver,
        collector: HashSampleCollector,
        commit_locks: Mapping[str, asyncio.Lock],
    ) -> None:
        self._repository, self._driver = repository, driver
        self._collector, self._commit_locks = collector, commit_locks
        self._obstacles: dict[tuple[object, ...], list[Obstacle]] = {}

    def create_record(
        self, dataset: DatasetRecord, globs: Sequence[tuple[str, ...]], is_complete: bool
    ) -> DeferredComparison | None:
        """Return what the snapshot after the latest one leaves to compare, if anything."""
        latest_id = dataset.latest_snapshot or ""
        inherited = dataset.snapshots[latest_id].deferred_comparison if latest_id else None
        if inherited and self._obstacles.get(_create_key(dataset, latest_id)) != []:
            return DeferredComparison(inherited.base_snapshot, (), tuple(globs))
        return None if is_complete else DeferredComparison(latest_id, (), tuple(globs))

    async def check_snapshot(self, name: str, snapshot_id: str) -> None:
        """Raise `RefusalError` unless the rows of the snapshot are known not to repeat."""
        record = self._repository.datasets[name].snapshots[snapshot_id].deferred_comparison
        deadline = time.monotonic() + DELAY_TIMEOUT_SECONDS
        while record:
            try:
                async with self._commit_locks[name]:  # no commit waits for a holder here
                    obstacles = await self._compare_snapshot(name, snapshot_id, record)
            except HashingError as error:
                if error.unreachable_ids and time.monotonic() < deadline:
                    await asyncio.sleep(_RETRY_SECONDS)
                    continue
                paths = sorted({path for path, _, _ in error.files})
                causes = abbreviate_names(sorted({cause for _, _, cause in error.files}), 3)
                raise RefusalError(
                    "unreachable_blocks",
                    f"Snapshot {snapshot_id} has yet to be checked for repeated rows, and these "
                    f"files could not be read for that: {abbreviate_names(paths)} ({causes}). "
                    "Correct the cause, and repeat the job.",
                    paths,
                ) from None
            if not obstacles:
                return
            raise RefusalError(
                "repeated_rows",
                f"Snapshot {snapshot_id} was committed while some of its files had no holder, and "
                f"these files repeat rows: {abbreviate_names(obstacles[0].paths)}. Commit a "
                "delivery that removes the repeats. Only if they are distinct records, change the "
                "key or the row identity with `fewround dataset create`.",
                obstacles[0].paths,
            )

    async def _compare_snapshot(
        self, name: str, snapshot_id: str, record: DeferredComparison
    ) -> list[Obstacle]:
        repository, dataset = self._repository, self._repository.datasets[name]
        if (key := _create_key(dataset, snapshot_id)) not in self._obstacles:
            base = await self._load_blocks(name, record.base_snapshot)
            blocks = await self._load_blocks(name, snapshot_id)
            allowances = await self._load_allowances(dataset, record.base_snapshot, snapshot_id)
            change = await asyncio.to_thread(_create_change, dataset, base, blocks, allowances)
            store_id, schema = repository.store_revision.store_id, dataset.get_schema(snapshot_id)
            settings = create_hash_settings(store_id, dataset, schema or {})
            obstacles = await self._collector.complete_comparison(self._driver, settings, change)
            self._obstacles[key] = obstacles
        return self._obstacles[key]

    async def _load_allowances(
        self, dataset: DatasetRecord, base_id: str, snapshot_id: str
    ) -> RepeatAllowances:
        """Return those of the deliveries after snapshot `base_id`, up to `snapshot_id`."""
        ids = ["", *dataset.snapshots]
        ids = ids[ids.index(base_id) : ids.index(snapshot_id) + 1]
        records = (dataset.snapshots[key].deferred_comparison for key in ids[1:])
        commits = [
            (item.delivery_globs or [item.allow_repeats]) if item else [()] for item in records
        ]
        globs, added_ids = list(chain.from_iterable(commits)), list[bytes]()
        for (old_id, new_id), own_globs in zip(
            pairwise(ids), commits if any(globs) else (), strict=False
        ):
            old, new = [await self._load_blocks(dataset.name, key) for key in (old_id, new_id)]
            deliveries = (x for x in dataset.deliveries.values() if x.snapshot == new_id)
            superseded = [item.added_ids for item in islice(deliveries, len(own_globs) - 1)]
            added_ids += [
                *superseded,
                await asyncio.to_thread(_pack_additions, old, new, superseded),
            ]
        return await asyncio.to_thread(create_allowances, globs, added_ids)

    async def _load_blocks(self, name: str, snapshot_id: str) -> PackedBlocks[HeldBlock]:
        table = (await self._repository.load_snapshot(name, snapshot_id)).table
        blocks = copy(cast(PackedBlocks[HeldBlock], table))
        blocks.entries = table.entries.create_view(HeldBlock)
        return blocks


def _create_key(dataset: DatasetRecord, snapshot_id: str) -> tuple[object, ...]:
    record = dataset.snapshots[snapshot_id].deferred_comparison
    return dataset.name, snapshot_id, record, dataset.key_columns, dataset.row_identity


def _pack_additions(
    old: PackedBlocks[HeldBlock], new: PackedBlocks[HeldBlock], excluded: Sequence[bytes]
) -> bytes:
    """Return the ids that `new` adds to `old`, without the packed ones of `excluded`."""
    differences = new.entries.compare_entries(old.entries)
    ids = pack_ids(key for key, known, _ in differences if not known)
    return np.setdiff1d(ids, np.frombuffer(b"".join(excluded), ID_TYPE)).tobytes()


def _create_change(
    dataset: DatasetRecord,
    base: PackedBlocks[HeldBlock],
    blocks: PackedBlocks[HeldBlock],
    allowances: RepeatAllowances,
) -> ComparedChange:
    added, dropped = set[str](), set[str]()
    for key, old, new in blocks.entries.compare_entries(base.entries):
        if not (old and new):
            (added if new else dropped).add(key)
    return ComparedChange(dataset, base, blocks, added, dropped, allowances)
