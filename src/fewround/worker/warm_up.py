"""Decodes a worker's own rows while it is idle: after a restart, or after replicas read them."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path

from msgspec import Raw, Struct
from msgspec.structs import replace

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.passes.layouts.request import LayoutRequest
from fewround.passes.pilot.sampled_inputs import SampledInputs
from fewround.passes.pilot.summary import SummaryRequest
from fewround.passes.registry import PROTOCOL_VERSION, decode_request
from fewround.passes.shared_cache import compute_key
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import RowRange, Task, Token, count_rows
from fewround.storage.scanner import Scanner
from fewround.worker.idle import IdleQueue
from fewround.worker.layout_plans import LayoutPlanner
from fewround.worker.read_timeout import access_state_file

WARM_UP_FILE_NAME = "warm-up.msgpack"

_TOKEN = Token(0, "warm-up", 0, "")
_CACHED_BYTES_PER_ROW = 32  # of a typical model
_MINIMUM_ROW_COUNT = 4_000_000  # fewer are decoded in a fraction of a second
_REQUEST_COUNT = 8  # of a busy cluster's latest models, which have most of the columns in use


class _Record(Struct, frozen=True):
    dataset: str = ""
    ranges: tuple[RowRange, ...] = ()
    requests: dict[bytes, bytes] = {}  # by `_compute_input_key`, the latest first
    layout_request: bytes | None = None  # of the latest build


class WarmUp:
    """Repeats the latest tasks that read all columns of a model, and discards their results.

    After a restart it also builds the latest layout again, since a busy cluster leaves no idle time
    for that once the worker has its rows back. See journal/restarts.md.
    """

    def __init__(self, queue: IdleQueue, scanner: Scanner, path: Path, cache_bytes: int) -> None:
        self.layouts = LayoutPlanner(queue, self._record_layout)
        self.cache_row_count = cache_bytes // _CACHED_BYTES_PER_ROW
        self.idle_queue = queue
        self._scanner = scanner
        self._path = path
        self._record = _Record()
        self._writer = ThreadPoolExecutor(1)  # keeps the order of the records
        self._resumed_call: asyncio.Task[None] | None = None

    def resume(self) -> asyncio.Task[None] | None:
        """Start on the record that the previous process saved, if it is still usable."""
        saved = access_state_file(lambda: load_cached_value(self._path, PROTOCOL_VERSION, _Record))
        self._record = saved or _Record()
        self._resumed_call = self._submit_record(self._record)
        return self._resumed_call

    @property
    def is_resuming(self) -> bool:
        return self._resumed_call is not None and not self._resumed_call.done()

    @property
    def row_count(self) -> int:
        return count_rows(self._record.ranges)

    def record_task(self, task: Task, is_whole: bool) -> None:
        """`is_whole` says that this worker has just read all of the task's rows."""
        borrowed_ids = set(task.borrowed_block_ids)
        ranges = tuple(rows for rows in task.ranges if rows[0] not in borrowed_ids)
        if not _MINIMUM_ROW_COUNT <= count_rows(ranges) <= self.cache_row_count:
            return
        known = self._record if self._record.dataset == task.dataset else _Record(task.dataset)
        latest = {_compute_input_key(task.request): bytes(task.request)}
        requests = latest | known.requests | (latest if ranges != known.ranges else {})
        requests = dict(islice(requests.items(), _REQUEST_COUNT))
        self._save_record(replace(known, ranges=ranges, requests=requests))
        if is_whole:
            self.idle_queue.cancel_work(_TOKEN.job_id)
        else:
            self._submit_record(_Record(task.dataset, ranges, latest))

    def _record_layout(self, dataset: str, request: LayoutRequest) -> None:
        if dataset == self._record.dataset:
            self._save_record(replace(self._record, layout_request=encode_value(request)))

    def _save_record(self, record: _Record) -> None:
        """Another order of `requests` alone is not worth a synced write."""
        previous, self._record = self._record, record
        if record != previous:
            self._writer.submit(save_cached_value, self._path, PROTOCOL_VERSION, record)

    def _submit_record(self, record: _Record) -> asyncio.Task[None] | None:
        ranges = [x for x in record.ranges if self._scanner.find_files(record.dataset, x[0])]
        work = partial(self._repeat_record, replace(record, ranges=tuple(ranges)))
        return self.idle_queue.submit_work(_TOKEN.job_id, work) if ranges else None

    async def _repeat_record(self, record: _Record) -> None:
        for request in record.requests.values():
            task = Task(_TOKEN, 0, (0, 0.0), record.dataset, record.ranges, Raw(request))
            await self.idle_queue.run_task(task)
        if record.layout_request:
            layout_request = decode_request(Raw(record.layout_request))
            assert isinstance(layout_request, LayoutRequest)
            await self.layouts.restore_layouts(task, layout_request)


def _compute_input_key(encoded: Raw) -> bytes:
    """Formulas with the same inputs fill the same cache entries, whatever their terms."""
    if isinstance(request := decode_request(encoded), SummaryRequest):
        return compute_key(sorted(key for key, _ in SampledInputs(request.design).gathers))
    return compute_key(encoded)
