"""Maintenance of the disk cache: it drops removed blocks, and saves the columns that jobs use.

Whether the worker is idle or not, it drops them, and gives space back while other files fill the
disk.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from fewround.storage.derived_store import DerivedStore
from fewround.storage.disk_cache import DiskCache
from fewround.storage.path_encoding import join_path
from fewround.storage.scanner import Scanner
from fewround.worker.idle import IdleQueue
from fewround.worker.segment_planner import SegmentPlanner

_DELAY_SECONDS = 1.0  # after the start of the latest task
_LISTING_SECONDS = 600.0
_QUOTA_CHECK_SECONDS = 1.0
_REMOVAL_CHECK_SECONDS = 1.0


class DiskMaintenance:
    def __init__(
        self,
        queue: IdleQueue,
        scanner: Scanner,
        disk_cache: DiskCache,
        store: DerivedStore,
        segments: SegmentPlanner,
        is_scanned: Callable[[], bool] = lambda: True,
    ) -> None:
        """Until `is_scanned` returns True, `scanner` may lack blocks that the worker holds."""
        self._is_scanned = is_scanned
        self._queue = queue
        self._scanner = scanner
        self._disk_cache = disk_cache
        self._store = store
        self._segments = segments
        self._listed_state: tuple[int, list[str], float] | None = None
        queue.submit_work("disk-quota", self._enforce_quota, is_concurrent=True)
        queue.submit_work("disk-removals", self._follow_removals, is_concurrent=True)

    def postpone_work(self) -> None:
        self._queue.submit_work("disk-cache", self._update_cache, _DELAY_SECONDS)

    async def _enforce_quota(self) -> None:
        while True:
            await asyncio.to_thread(self._disk_cache.shrink_to_quota)
            if await asyncio.to_thread(self._store.shrink_to_quota):
                await self._segments.refresh_catalog()  # a mapped file keeps its space
            await asyncio.sleep(_QUOTA_CHECK_SECONDS)

    async def _follow_removals(self) -> None:
        while True:
            await asyncio.sleep(_REMOVAL_CHECK_SECONDS)
            with suppress(OSError):  # the data directory is unreadable for now
                segment_ids = {record.id for record in self._segments.catalog.records}
                if (block_ids := await asyncio.to_thread(self._remove_entries)) is not None:
                    await self._segments.retain_blocks(block_ids, segment_ids)

    async def _update_cache(self) -> None:
        state = self._listed_state
        try:
            await self._queue.engine.save_columns()
        finally:
            if state != self._listed_state:  # a block may have left before its columns were saved
                self._listed_state = None

    def _remove_entries(self) -> set[str] | None:
        """It lists every entry, so it is repeated only after a file's removal, or after a while.

        It tests each path, since no job may ever scan a dataset again.
        """
        scanner, datasets = self._scanner, self._scanner.list_datasets()
        state = scanner.generation, datasets, time.monotonic() // _LISTING_SECONDS
        if state != self._listed_state and self._is_scanned():
            scanned_ids = {file.block_id for file in scanner.list_files()}
            block_ids = {
                block_id
                for dataset in datasets
                for block_id in scanned_ids
                for file in scanner.find_files(dataset, block_id)
                if file.remote or join_path(scanner.data_directory / dataset, file.path).exists()
            }
            if scanner.generation == state[0]:  # otherwise a new block may already have entries
                self._listed_state = state
                self._disk_cache.retain_blocks(block_ids)
                return block_ids
        return None
