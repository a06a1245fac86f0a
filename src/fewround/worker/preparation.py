"""After a refit, computes the stored results of the blocks that other holders read in it.

With them, a worker that takes over a lost or restarted holder's blocks reads none of their rows.
"""

import asyncio
from collections.abc import Iterator, Set
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fewround.passes.registry import decode_request, inspect_request
from fewround.passes.stored_results import BlockRequest, split_ranges
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import RowRange, Task
from fewround.storage.block_results import BlockResults, prefetch_store
from fewround.storage.scanner import Scanner
from fewround.worker.engine import PREPARATION_JOB_ID
from fewround.worker.idle import IdleQueue

_DELAY_SECONDS = 2.0  # so that a script's next command has the cores and the disk to itself
_TASK_ROW_COUNT = 2**24  # between tasks, `_prepare_entries` stops if the store is full


class Preparation:
    def __init__(self, scanner: Scanner, queue: IdleQueue, results_directory: Path) -> None:
        self._scanner = scanner
        self._queue = queue
        self._root = results_directory
        self._tasks: dict[str, list[Task]] = {}  # by active job
        prefetch = partial(asyncio.to_thread, prefetch_store, results_directory)
        queue.submit_work("prefetch", prefetch, is_concurrent=True)

    def record_task(self, task: Task) -> None:
        if inspect_request(task.request).is_stored:
            self._tasks.setdefault(task.token.job_id, []).append(replace(task, ranges=()))

    def retain_jobs(self, job_ids: Set[str]) -> None:
        for job_id in self._tasks.keys() - job_ids:
            work = partial(self._submit_entries, self._tasks.pop(job_id))
            self._queue.submit_work(job_id, work, _DELAY_SECONDS, is_concurrent=True)

    async def _submit_entries(self, tasks: list[Task]) -> None:
        latest: dict[bytes, tuple[Task, bytes]] = {}
        for task in tasks:
            request = decode_request(task.request)
            assert isinstance(request, BlockRequest)
            latest[encode_value(request.get_purpose())] = task, encode_value(request.get_key())
        for task, key in latest.values():
            work = partial(self._prepare_entries, task, key)
            self._queue.submit_work((PREPARATION_JOB_ID, task.dataset, hash(key)), work)

    async def _prepare_entries(self, task: Task, key: bytes) -> None:
        results = BlockResults(
            self._root, task.dataset.encode() + key, partial(self._is_listed, task.dataset)
        )
        ranges = await asyncio.to_thread(self._list_missing_ranges, task.dataset, results)
        token = replace(task.token, job_id=PREPARATION_JOB_ID)
        task = replace(task, token=token, packed_ranges=None, borrowed_block_ids=())
        for part in _group_ranges(ranges):
            await self._queue.run_task(replace(task, ranges=part))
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
