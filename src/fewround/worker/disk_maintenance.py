"""Maintenance of the disk cache: it drops removed blocks, and saves the columns that jobs use.

It also gives space back while other files fill the disk, whether the worker is idle or not.
"""

import asyncio
import time

from fewround.storage.disk_cache import DiskCache
from fewround.storage.scanner import Scanner
from fewround.worker.idle import IdleQueue

_DELAY_SECONDS = 1.0  # after the start of the latest task
_LISTING_SECONDS = 600.0
_QUOTA_CHECK_SECONDS = 1.0


class DiskMaintenance:
    def __init__(self, queue: IdleQueue, scanner: Scanner, disk_cache: DiskCache) -> None:
        self._queue = queue
        self._scanner = scanner
        self._disk_cache = disk_cache
        self._listed_state: tuple[int, float] | None = None
        queue.submit_work("disk-quota", self._enforce_quota, is_concurrent=True)

    def postpone_work(self) -> None:
        self._queue.submit_work("disk-cache", self._update_cache, _DELAY_SECONDS)

    async def _enforce_quota(self) -> None:
        await asyncio.to_thread(self._disk_cache.remove_temporary_values)  # of an earlier process
        while True:
            await asyncio.to_thread(self._disk_cache.shrink_to_quota)
            await asyncio.sleep(_QUOTA_CHECK_SECONDS)

    async def _update_cache(self) -> None:
        await asyncio.to_thread(self._remove_entries)
        await self._queue.engine.save_columns()

    def _remove_entries(self) -> None:
        """It lists every entry, so it is repeated only after a file's removal, or after a while."""
        state = self._scanner.generation, time.monotonic() // _LISTING_SECONDS
        if state != self._listed_state:
            self._listed_state = state
            self._disk_cache.retain_blocks({file.block_id for file in self._scanner.list_files()})
