"""Computes stored results while the worker is idle, so that later refits read only new blocks.

After a job, those are the results of the blocks that other holders read in it, for a takeover, and
the results that the coordinator requests for the next refit. A registered model's results do not
wait for idle time: they precede jobs of the default priority, and no later fit cancels them. They
are also computed when the leader's plan changes between two jobs (journal/absent-workers.md).
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Iterator, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from pathlib import Path

from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.caches.block_results import BlockResults
from fewround.blocks.caches.registered_sums import register_directories, retain_models
from fewround.blocks.scanning.scanner import Scanner
from fewround.cache_files import load_cached_value, save_cached_value
from fewround.passes.contract import get_segment_hints
from fewround.passes.registry import decode_request, inspect_request
from fewround.passes.stored_results import BlockRequest, split_ranges
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import PreparationRequest, RowRange, Task, Token
from fewround.worker.engine import IDLE_RANK, PREPARATION_JOB_ID
from fewround.worker.idle import IdleQueue
from fewround.worker.own_rows import choose_own_ranges, divide_borrowed_ranges
from fewround.worker.segment_planner import SegmentPlanner
from fewround.worker.segments.catalog import Division

_DELAY_SECONDS = 2.0  # so that a script's next command has the cores and the disk to itself
_TASK_ROW_COUNT = 2**24  # between tasks, `_prepare_entries` stops if the disk is full
_MAXIMUM_PENDING_FIT_COUNT = 8
_TOKEN = Token(0, PREPARATION_JOB_ID, 0, "")
_REGISTERED_RANK = (0, 0.0)  # before each job of priority 0, and after those of a run
_OWN_RANGES_KEY = "own ranges 1"

_Rank = tuple[int, float]


@dataclass(slots=True)
class _Work:
    key: Hashable
    run: Callable[[], Awaitable[None]]
    is_own: bool  # it is for the rows that the next refit will assign to this worker
    call: asyncio.Task[None] | None = None


@dataclass(slots=True)
class _Job:
    dataset: str
    own_ranges: tuple[RowRange, ...] = ()  # see `choose_own_ranges`
    borrowed_ranges: set[RowRange] = field(default_factory=set)
    stored_requests: list[Raw] = field(default_factory=list)  # of its tasks
    next_requests: Sequence[Raw] = ()
    model_request: PreparationRequest | None = None  # if the job is a registered model's
    has_ended: bool = False


class Preparation:
    def __init__(
        self, scanner: Scanner, queue: IdleQueue, results_directory: Path, segments: SegmentPlanner
    ) -> None:
        self._segments = segments
        self._scanner = scanner
        self._queue = queue
        self._root = results_directory
        self._jobs: dict[str, _Job] = {}
        self._active_ids: Set[str] = frozenset()
        self._fit_work: list[list[_Work]] = []  # the unfinished work of each fit, latest first
        self._registration_lock = asyncio.Lock()
        self._model_lock = asyncio.Lock()  # one model's work at a time, beside the idle work
        self._model_requests: dict[str, PreparationRequest] = {}  # the latest, by model
        self._borrowed_ranges: dict[str, list[RowRange]] = {}  # by dataset, those of absent workers
        self._replanned_datasets: set[str] = set()  # whose own segments may not be loaded
        self._own_path = results_directory.with_name("own-blocks.msgpack")
        # By dataset, this worker's rows in the last job. They have its cached columns and segments.
        self.own_ranges = (
            load_cached_value(self._own_path, _OWN_RANGES_KEY, dict[str, list[RowRange]]) or {}
        )
        self.own_ranges_replaced = asyncio.Event()  # it is replaced with them

    def record_task(self, task: Task) -> None:
        job = self._jobs.setdefault(task.token.job_id, _Job(task.dataset))
        job.own_ranges = choose_own_ranges(job.own_ranges, task)
        job.borrowed_ranges.update(divide_borrowed_ranges(task.ranges, task.borrowed_block_ids)[1])
        if inspect_request(task.request).is_stored:
            job.stored_requests.append(task.request)

    def record_plan(
        self, dataset: str, ranges: Sequence[RowRange], borrowed_block_ids: Sequence[str]
    ) -> None:
        """Prepare the registered models for the rows of a `PlannedRows` message."""
        own, self._borrowed_ranges[dataset] = divide_borrowed_ranges(ranges, borrowed_block_ids)

        async def prepare_rows() -> None:
            if await self._record_own_ranges(dataset, own):
                self._replanned_datasets.add(dataset)
                own_ranges = await asyncio.to_thread(list, split_ranges(own))
                for message in self._list_model_requests(dataset):
                    self._submit_model_work(message, own_ranges, False)
            self._submit_borrowed_work(dataset)

        self._queue.submit_work(("plan", dataset), prepare_rows, is_concurrent=True)

    def record_request(self, message: PreparationRequest) -> None:
        if message.model:
            self._model_requests[message.model] = message
        if message.model_names is not None:
            for name in self._model_requests.keys() - message.model_names:
                del self._model_requests[name]
            register = partial(self._register_model, message)
            self._queue.submit_work(object(), register, is_concurrent=True)
        job = self._jobs.setdefault(message.job_id, _Job(message.dataset))
        job.next_requests = message.requests
        job.model_request = message if message.model else None
        if message.job_id not in self._active_ids:
            self._end_job(message.job_id)

    def retain_jobs(self, job_ids: Set[str]) -> None:
        self._active_ids = job_ids
        for job_id in self._jobs.keys() - job_ids:
            self._end_job(job_id)

    def _end_job(self, job_id: str) -> None:
        if not self._jobs[job_id].has_ended:
            self._jobs[job_id].has_ended = True
            work = partial(self._submit_work, job_id)
            self._queue.submit_work((job_id, object()), work, _DELAY_SECONDS, is_concurrent=True)

    async def _submit_work(self, job_id: str) -> None:
        """Newer work replaces unfinished work with the same purpose."""
        job = self._jobs.pop(job_id)
        dataset = job.dataset
        if job.own_ranges:  # it has none if, for example, the worker has restarted since
            await self._record_own_ranges(dataset, list(job.own_ranges))
            if self._borrowed_ranges.get(dataset):  # without an absence, they are those of hedges
                self._borrowed_ranges[dataset] = sorted(job.borrowed_ranges)
        ranges = self.own_ranges.get(dataset, [])
        if not (job.stored_requests or job.next_requests or job.model_request):
            return
        own_ranges = await asyncio.to_thread(list, split_ranges(ranges))
        if message := job.model_request:
            self._submit_model_work(message, own_ranges, bool(job.stored_requests))
            self._submit_borrowed_work(dataset)
            return
        used = {self._get_purpose(request): request for request in job.stored_requests}
        purposes = map(self._get_purpose, job.next_requests)
        prepared = dict(zip(enumerate(purposes), job.next_requests, strict=True))
        is_fit = not any(purpose in used for _, purpose in prepared)
        for request in used.values():
            await asyncio.to_thread(self._open_results(dataset, request).mark_used)
        fit_work = []
        for stage, prepare, requests in (
            (("own", is_fit), self._prepare_own_rows, prepared),
            ("replicas", self._prepare_replicas, used),
            (("replicas", is_fit), self._prepare_replicas, prepared),
        ):
            for purpose, request in requests.items():
                key = dataset, purpose, stage
                run = partial(prepare, dataset, request, own_ranges)
                if is_fit and requests is prepared:
                    if is_own := prepare == self._prepare_own_rows:
                        run = partial(
                            self._prepare_own_rows, dataset, request, own_ranges, is_fit=True
                        )
                    fit_work.append(_Work(key, run, is_own))
                else:
                    self._queue.submit_work(key, run)
        self._submit_fit_work(fit_work)

    def _list_model_requests(self, dataset: str) -> list[PreparationRequest]:
        return [item for item in self._model_requests.values() if item.dataset == dataset]

    def _submit_model_work(
        self, message: PreparationRequest, own: list[RowRange], has_own_results: bool
    ) -> None:
        work = partial(self._prepare_model, message, own, has_own_results)
        self._queue.submit_work(("model", message.model), work, is_concurrent=True)

    def _submit_borrowed_work(self, dataset: str) -> None:
        async def prepare_rows() -> None:
            """This also loads their segments, which a refit reads again for a restated file."""
            ranges = list(split_ranges(self._borrowed_ranges[dataset]))
            for message in self._list_model_requests(dataset):
                for request in (*self._list_used_requests(message), *message.requests):
                    held = self._segments.get_dataset(dataset).list_held_ranges(ranges)
                    await self._prepare_entries(
                        dataset, request, held, IDLE_RANK, False, is_borrowed=True
                    )

        if self._borrowed_ranges.get(dataset):
            self._queue.submit_work(("borrowed", dataset), prepare_rows)
        else:
            self._queue.cancel_work(("borrowed", dataset))

    def _list_used_requests(self, message: PreparationRequest) -> list[Raw]:
        """Return the last one of each purpose."""
        return list({self._get_purpose(item): item for item in message.used_requests}.values())

    async def _register_model(self, message: PreparationRequest) -> None:
        def save_registration() -> None:
            requests = *message.used_requests, *message.requests
            names = [self._open_results(message.dataset, item).directory_name for item in requests]
            if message.model:
                register_directories(self._root, message.model, names)
            retain_models(self._root, message.model_names or ())

        async with self._registration_lock:
            await asyncio.to_thread(save_registration)

    async def _prepare_model(
        self, message: PreparationRequest, own: list[RowRange], has_own_results: bool
    ) -> None:
        """Compute all that a model's next refit may need. The job may have run on other workers."""
        async with self._registration_lock:  # sums that preceded their registration may be evicted
            dataset, used = message.dataset, self._list_used_requests(message)
        for prepare, requests in (
            (self._prepare_own_rows, [*message.requests, *([] if has_own_results else used)]),
            (self._prepare_replicas, [*used, *message.requests]),
        ):
            async with self._model_lock:  # the own rows of other waiting models precede replicas
                template = Task(_TOKEN, 0, _REGISTERED_RANK, dataset, (), Raw())
                if prepare == self._prepare_replicas:
                    await self._segments.pack_model_replicas(dataset, template)
                else:
                    await self._segments.get_dataset(dataset).set_own_rows(own)
                    await self._segments.pack_rows_now(dataset, tuple(own), template)
                for request in requests:
                    await prepare(dataset, request, own, _REGISTERED_RANK)
        if dataset in self._replanned_datasets:  # late claims of replicas have replaced some
            await self._segments.get_dataset(dataset).load_rows(tuple(own), template)
            self._replanned_datasets.discard(dataset)

    def _submit_fit_work(self, latest: list[_Work]) -> None:
        """Move the work of all fits to the end of the queue, since most are never refitted.

        Own rows precede replicas, and later fits precede earlier ones.
        """
        keys, fits = {work.key for work in latest}, [latest]
        for earlier in self._fit_work:
            fits.append([x for x in earlier if x.key not in keys and x.call and not x.call.done()])
            for work in earlier:
                self._queue.cancel_work(work.key)
        self._fit_work = list(filter(None, fits))[:_MAXIMUM_PENDING_FIT_COUNT]
        for work in sorted(chain.from_iterable(self._fit_work), key=lambda x: not x.is_own):
            work.call = self._queue.submit_work(work.key, work.run)

    async def _record_own_ranges(self, dataset: str, ranges: list[RowRange]) -> bool:
        """Return whether they differ from the previous ones."""
        if is_changed := ranges != self.own_ranges.get(dataset, []):
            self.own_ranges = self.own_ranges | {dataset: ranges}
            self.own_ranges_replaced.set()
            self.own_ranges_replaced = asyncio.Event()
            save = partial(save_cached_value, self._own_path, _OWN_RANGES_KEY, self.own_ranges)
            await asyncio.to_thread(save)
        return is_changed

    async def _prepare_own_rows(
        self,
        dataset: str,
        request: Raw,
        own: list[RowRange],
        rank: _Rank = IDLE_RANK,
        is_fit: bool = False,
    ) -> None:
        """Most fits are never refitted, so their packed rows are left to a pass of the refit."""
        held = self._segments.get_dataset(dataset).list_held_ranges(own)
        if await self._prepare_entries(dataset, request, held, rank, omits_packed_rows=is_fit):
            await asyncio.to_thread(self._open_results(dataset, request).mark_prepared)

    async def _prepare_replicas(
        self, dataset: str, request: Raw, own: list[RowRange], rank: _Rank = IDLE_RANK
    ) -> None:
        await asyncio.to_thread(self._open_results(dataset, request).remove_unheld_segments)
        ranges = await asyncio.to_thread(self._list_other_ranges, dataset, own)
        # Rows that wait for a segment need no sums, whose decode would only delay their build.
        segments = self._segments.get_dataset(dataset)
        packing = segments.create_request(is_replica=True)
        waiting = segments.list_missing_ranges(segments.list_replica_ranges(), packing)
        waiting_ids = {rows[0] for rows in waiting}
        ranges = [rows for rows in ranges if rows[0] not in waiting_ids]
        await self._prepare_entries(dataset, request, ranges, rank, omits_packed_rows=True)

    async def _prepare_entries(
        self,
        dataset: str,
        request: Raw,
        ranges: Sequence[RowRange],
        rank: _Rank,
        omits_packed_rows: bool,
        is_borrowed: bool = False,
    ) -> bool:
        """Return False if the disk is full, or the entries are too large to keep."""
        list_missing = self._open_results(dataset, request).list_missing_ranges
        missing = tuple(await asyncio.to_thread(list_missing, ranges))
        division = Division([], missing)
        if hints := get_segment_hints(decode_request(request)):
            division = self._segments.catalog.divide_ranges(missing, hints.list_names())
        task = division.apply_to_task(Task(_TOKEN, 0, rank, dataset, (), request))
        steps = [] if omits_packed_rows else division.list_steps()
        for part in chain(steps, _group_ranges(division.other_ranges)):
            borrowed_ids = tuple(rows[0] for rows in part) if is_borrowed else ()
            step = replace(task, ranges=part, borrowed_block_ids=borrowed_ids)
            await self._queue.run_task(step, rank)
            entries = list(split_ranges(part))
            if len(await asyncio.to_thread(list_missing, entries)) == len(entries):
                return False
        return True

    def _list_other_ranges(self, dataset: str, own_ranges: Sequence[RowRange]) -> list[RowRange]:
        block_ids = {file.block_id for file in self._scanner.list_current_files()}
        block_ids -= self._segments.get_dataset(dataset).list_former_blocks()
        files = [file for key in block_ids for file in self._scanner.find_files(dataset, key)]
        files.sort(key=lambda file: file.path)
        ranges = split_ranges(dict.fromkeys((x.block_id, x.start, x.stop) for x in files))
        excluded = set(own_ranges)
        return [rows for rows in ranges if rows not in excluded]

    def _open_results(self, dataset: str, encoded: Raw) -> BlockResults:
        request = decode_request(encoded)
        assert isinstance(request, BlockRequest)
        purpose = dataset.encode() + encode_value(request.get_purpose())
        key = encode_value(request.get_key())
        return BlockResults(
            self._root, purpose, key, lambda rows: bool(self._scanner.find_files(dataset, rows[0]))
        )

    def _get_purpose(self, encoded: Raw) -> bytes:
        request = decode_request(encoded)
        assert isinstance(request, BlockRequest)
        return encode_value(request.get_purpose())


def _group_ranges(ranges: Sequence[RowRange]) -> Iterator[tuple[RowRange, ...]]:
    first = row_count = 0
    for stop_index, (_, start, stop) in enumerate(ranges, 1):
        row_count += stop - start
        if row_count >= _TASK_ROW_COUNT or stop_index == len(ranges):
            yield tuple(ranges[first:stop_index])
            first, row_count = stop_index, 0
