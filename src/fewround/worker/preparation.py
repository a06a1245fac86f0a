"""After a refit, the stored results of the blocks for which other holders were asked.

With them, a worker that takes over a lost or restarted holder's blocks reads none of their rows.
"""

import asyncio
from collections.abc import Iterator, Set
from contextlib import suppress
from functools import partial
from pathlib import Path

import structlog
from msgspec.structs import replace

from fewround.passes.registry import decode_request, inspect_request
from fewround.passes.stored_results import BlockRequest, split_ranges
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import RowRange, Task
from fewround.storage.block_results import BlockResults, prefetch_store
from fewround.storage.scanner import Scanner
from fewround.worker.engine import PREPARATION_JOB_ID, Engine

_DELAY_SECONDS = 2.0  # a script's next command should find the cores and the disk free
_LOWEST_RANK = (2**31, 0.0)
_TASK_ROW_COUNT = 2**24  # after each task, the store must still accept entries


class Preparation:
    def __init__(self, scanner: Scanner, engine: Engine, results_directory: Path) -> None:
        self._scanner = scanner
        self._engine = engine
        self._root = results_directory
        self._tasks: dict[str, list[Task]] = {}  # by active job
        self._finished: asyncio.Queue[list[Task]] = asyncio.Queue()

    def record_task(self, task: Task) -> None:
        if inspect_request(task.request).is_stored:
            self._tasks.setdefault(task.token.job_id, []).append(replace(task, ranges=()))

    def retain_jobs(self, job_ids: Set[str]) -> None:
        for job_id in self._tasks.keys() - job_ids:
            self._finished.put_nowait(self._tasks.pop(job_id))

    async def run_forever(self) -> None:
        with suppress(OSError):
            await asyncio.to_thread(prefetch_store, self._root)
        while True:
            tasks = await self._finished.get()
            await asyncio.sleep(_DELAY_SECONDS)
            try:
                await self._prepare_job(tasks)
            except Exception:  # it only saves time later, so the worker must keep serving
                structlog.get_logger().exception("preparation_failed")

    async def _prepare_job(self, tasks: list[Task]) -> None:
        latest: dict[bytes, tuple[Task, bytes]] = {}
        for task in tasks:
            request = decode_request(task.request)
            assert isinstance(request, BlockRequest)
            latest[encode_value(request.get_purpose())] = task, encode_value(request.get_key())
        for task, key in latest.values():
            await self._prepare_entries(task, key)

    async def _prepare_entries(self, task: Task, key: bytes) -> None:
        results = BlockResults(
            self._root, task.dataset.encode() + key, partial(self._is_listed, task.dataset)
        )
        ranges = await asyncio.to_thread(self._list_missing_ranges, task.dataset, results)
        for part in _group_ranges(ranges):
            await self._engine.run_task(
                replace(
                    task,
                    token=replace(task.token, job_id=PREPARATION_JOB_ID),
                    rank=_LOWEST_RANK,
                    ranges=part,
                    packed_ranges=None,
                    borrowed_block_ids=(),
                )
            )
            if not await asyncio.to_thread(any, map(results.has_entry, part)):
                return  # the store is full, or these entries are too large to keep

    def _list_missing_ranges(self, dataset: str, results: BlockResults) -> list[RowRange]:
        results.remove_unheld_entries()
        block_ids = {file.block_id for file in self._scanner.list_files()}
        files = [file for key in block_ids for file in self._scanner.find_files(dataset, key)]
        ranges = split_ranges(sorted({(file.block_id, file.start, file.stop) for file in files}))
        return [row_range for row_range in ranges if not results.has_entry(row_range)]

    def _is_listed(self, dataset: str, row_range: RowRange) -> bool:
        return bool(self._scanner.find_files(dataset, row_range[0]))


def _group_ranges(ranges: list[RowRange]) -> Iterator[tuple[RowRange, ...]]:
    first = row_count = 0
    for stop_index, (_, start, stop) in enumerate(ranges, 1):
        row_count += stop - start
        if row_count >= _TASK_ROW_COUNT or stop_index == len(ranges):
            yield tuple(ranges[first:stop_index])
            first, row_count = stop_index, 0
