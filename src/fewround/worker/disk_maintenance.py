"""Keeps the store within its quota and free of removed files' rows, even on a busy worker."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from fewround.blocks.caches.derived_store import DerivedStore
from fewround.blocks.path_encoding import join_path
from fewround.blocks.scanning.scanner import Scanner
from fewround.node import repeat_after_errors
from fewround.worker.segment_planner import SegmentPlanner

_LISTING_SECONDS = 240.0  # with `ERASURE_DELAY_SECONDS`, it gives the manual's ten minutes
_CHECK_SECONDS = 1.0


class DiskMaintenance:
    def __init__(
        self,
        scanner: Scanner,
        store: DerivedStore,
        segments: SegmentPlanner,
        is_scanned: Callable[[], bool] = lambda: True,
    ) -> None:
        """Until `is_scanned` returns True, `scanner` may lack blocks that the worker holds."""
        self._is_scanned = is_scanned
        self._scanner = scanner
        self._store = store
        self._segments = segments
        self._listed_state: tuple[int, list[str], float, frozenset[str]] | None = None

    async def run_checks(self) -> None:
        """A hung data directory must not stop the checks of the quota."""
        await asyncio.gather(
            repeat_after_errors("disk_quota", self._enforce_quota),
            repeat_after_errors("removed_files", self._follow_removals),
        )

    async def _enforce_quota(self) -> NoReturn:
        while True:
            if await asyncio.to_thread(self._store.shrink_to_quota):
                await self._segments.refresh_catalog()  # an open file keeps its space
            await asyncio.sleep(_CHECK_SECONDS)

    async def _follow_removals(self) -> NoReturn:
        while True:
            await asyncio.sleep(_CHECK_SECONDS)
            segment_ids = frozenset(record.id for record in self._segments.catalog.records)
            with suppress(OSError):  # the data directory is unreadable for now
                block_ids = await asyncio.to_thread(self._list_held_blocks, segment_ids)
                if block_ids is not None:
                    await self._segments.retain_blocks(block_ids, segment_ids)

    def _list_held_blocks(self, segment_ids: frozenset[str]) -> set[str] | None:
        """Return None unless the files or `segment_ids` have changed, or a while has passed.

        It tests each path, since no job may ever scan a dataset again.
        """
        scanner, datasets = self._scanner, self._scanner.list_datasets()
        state = scanner.generation, datasets, time.monotonic() // _LISTING_SECONDS, segment_ids
        if state == self._listed_state or not self._is_scanned():
            return None
        scanned_ids = {file.block_id for file in scanner.list_files()}
        block_ids = {
            block_id
            for dataset in datasets
            for block_id in scanned_ids
            for file in scanner.find_files(dataset, block_id)
            if file.remote or join_path(scanner.data_directory / dataset, file.path).exists()
        }
        if scanner.generation != state[0]:  # a new block may already be in a segment
            return None
        self._listed_state = state
        return block_ids
