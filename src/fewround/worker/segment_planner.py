"""Decides when a worker builds, compacts and removes segments. See journal/segment-lifecycle.md."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator, Set
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Raw
from msgspec.msgpack import encode
from msgspec.structs import replace

from fewround.blocks.caches.derived_store import DerivedStore
from fewround.blocks.scanning.scanner import Scanner
from fewround.cache_files import load_cached_value, save_cached_value
from fewround.file_writers import create_file_writer
from fewround.lru import LruCache
from fewround.passes.contract import BatchRequest, get_segment_hints
from fewround.passes.pack_request import PackRequest
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.passes.row_hashes import HashRequest
from fewround.passes.segment_hints import list_required_names
from fewround.protocol.codec import encode_value
from fewround.protocol.exchange import Request
from fewround.protocol.messages import Contribution, Task, count_rows
from fewround.segments.format import SegmentHints
from fewround.worker.idle import IdleQueue
from fewround.worker.own_rows import choose_own_ranges
from fewround.worker.read_timeout import access_state_file
from fewround.worker.segment_builds import DatasetSegments
from fewround.worker.segments.cache import CACHED_BYTES_PER_ROW
from fewround.worker.segments.catalog import Division, SegmentCatalog
from fewround.worker.segments.records import Ranges, SegmentRecord
from fewround.worker.segments.usage import DatasetUsage

USAGE_FILE_NAME = "usage.msgpack"
# A segment with rows of a removed file is rewritten after this delay, once for all of a night.
ERASURE_DELAY_SECONDS = 300.0

_CHECK_INTERVAL_SECONDS = 15.0  # between two checks for lost segments
# A build costs about as much as this many jobs. If the cores are not idle by then, it runs anyway.
_BUILD_JOB_COUNT = 8
_URGENT_RESPONSE_COUNT = 8
_BORROWING_JOB_COUNT = 4  # likewise, for rows that may return to their owner
_PROMPT_REPLICA_ROW_COUNT = 2**24  # for each core: a few nights' rows, which take two seconds
_IDLE_TIMEOUT_SECONDS = 600.0  # for which a join, or more replicas than that, wait for idle time


class SegmentPlanner:
    def __init__(
        self,
        queue: IdleQueue,
        scanner: Scanner,
        store: DerivedStore,
        path: Path,
        cache_bytes: int,
    ) -> None:
        """`path` keeps the usage of each dataset. `cache_bytes` is that of all cores."""
        self.catalog = SegmentCatalog(store.process_count)
        self.cache_row_count = cache_bytes // CACHED_BYTES_PER_ROW
        self._queue, self._scanner, self._store, self._path = queue, scanner, store, path
        self._datasets: dict[str, DatasetSegments] = {}
        self._writer = create_file_writer()
        self._job_ranges: dict[str, tuple[str, Ranges]] = {}  # by job id, with their dataset
        self._next_check_times: dict[str, float] = {}  # by dataset
        self._outdated_datasets: set[str] = set()
        self._calls: dict[tuple[str, bool], asyncio.Task[None]] = {}  # by dataset and `is_replica`
        self._waiting_counts = Counter[str]()  # by dataset: the jobs since an update was submitted
        self._borrowing_jobs = LruCache[Ranges, set[str]](16)  # by the rows that they have decoded
        self._replica_deadlines: dict[str, float] = {}  # by dataset
        self._join_deadlines: dict[str, float] = {}  # by dataset
        self._erased_ids: set[str] = set()  # of the segments that wait for their rewrite
        self._build_lock = asyncio.Lock()  # of the builds that do not wait for idle time
        self._claims_lock = asyncio.Lock()  # so that the rounds of all models find the late claims
        self._commits: dict[asyncio.Future[None], Ranges] = {}  # the rows of each running task
        self._resumed_call: asyncio.Task[None] | None = None

    def get_dataset(self, dataset: str) -> DatasetSegments:
        if dataset not in self._datasets:
            arguments = self._queue, self._scanner, self.catalog, self._store
            self._datasets[dataset] = DatasetSegments(dataset, DatasetUsage(), *arguments)
        return self._datasets[dataset]

    def resume(self) -> asyncio.Task[None]:
        """Return the call that loads the segments of the previous process's own rows."""

        async def load_segments() -> None:
            await self.refresh_catalog()
            for segments in list(self._datasets.values()):
                await segments.load_segments()

        load = partial(load_cached_value, self._path, PROTOCOL_VERSION, dict[str, DatasetUsage])
        saved: dict[str, DatasetUsage] | None = access_state_file(load)
        for dataset, usage in (saved or {}).items():
            self.get_dataset(dataset).usage = usage
        self._resumed_call = self._queue.submit_work("resume", load_segments)
        return self._resumed_call

    @property
    def is_resuming(self) -> bool:
        call = self._resumed_call
        has_rows = any(item.usage.own_ranges for item in self._datasets.values())
        return has_rows and call is not None and not call.done()

    def list_committed_blocks(self) -> set[str]:
        """Return the blocks that a commit has packed, if no job has read the dataset since."""
        return set[str]().union(*(item.usage.committed_ids for item in self._datasets.values()))

    @contextmanager
    def track_commit(self, task: Task) -> Iterator[None]:
        """A refit's round starts beside its commit, and waits for the segments of the same rows."""
        self._commits[finished := asyncio.get_running_loop().create_future()] = task.ranges
        try:
            yield
        finally:
            del self._commits[finished]
            finished.set_result(None)

    def create_commit_task(self, task: Task, request: HashRequest) -> Task:
        """Return a task that also packs the rows of a large delivery, whose next fit needs them.

        A night's rows are packed in idle time, from the columns that the commit has cached, unless
        the models of many responses will read them. Its late claims enter their segments at once,
        since a refit would otherwise sum each of those again without the restated files.
        """
        segments = self.get_dataset(task.dataset)
        response_count = len(segments.usage.get_hints().response_names)
        is_urgent = request.snapshot_row_count or response_count >= _URGENT_RESPONSE_COUNT
        if request.settings.key_columns:
            return task
        packing = segments.create_request(hashing=request)
        missing = segments.list_missing_ranges(task.ranges, packing) if is_urgent else ()
        if 2 * count_rows(missing) >= count_rows(task.ranges):
            segments.usage.committed_ids.update(rows[0] for rows in task.ranges)
            self._save_usages()
        elif segments.take_restated_ranges(task.ranges):
            packing = replace(packing, adds_rows=False)
        else:
            return task
        return replace(task, request=Raw(encode_value(packing)))

    async def divide_task(self, task: Task, request: Request[Any]) -> Division:
        """Return the groups of the task's rows that have a segment, or that will form one.

        Rows beyond the column cache are packed first, since a fit would decode them several times.
        """
        segments = self.get_dataset(task.dataset)
        if isinstance(request, PackRequest):
            self._cancel_updates()
            return segments.divide_build(task.ranges, request)
        if (hints := get_segment_hints(request)) is None:
            return Division([], task.ranges)
        self._record_task(task, hints, self._reads_only_claims(task, request))
        names, borrowed_ids = hints.list_names(), set(task.borrowed_block_ids)
        others = self.catalog.divide_ranges(task.ranges, names).other_ranges
        if borrowed := tuple(rows for rows in others if rows[0] in borrowed_ids):
            self._record_borrowed_rows(task, borrowed)
        own = tuple(rows for rows in others if rows[0] not in borrowed_ids)
        new_ids = set(task.new_block_ids)  # moved rows would be decoded in vain
        if new := tuple(rows for rows in own if rows[0] in new_ids):
            await self.enter_late_claims(task, new)
        if request.is_warming and count_rows(own) > self.cache_row_count:
            is_costly = not segments.usage.costly_names.isdisjoint(names)
            await segments.set_own_rows(x for x in task.ranges if x[0] not in borrowed_ids)
            await self.pack_rows_now(task.dataset, own, task, has_costly_columns=is_costly)
        return self.catalog.divide_ranges(task.ranges, names)

    def count_scanned_rows(self, task: Task, request: Request[Any], division: Division) -> int:
        """Return the task's rows, without those of segments of which it reads only the claims."""
        reads_claims = self._reads_only_claims(task, request)
        return count_rows(division.other_ranges if reads_claims else task.ranges)

    def _reads_only_claims(self, task: Task, request: Request[Any]) -> bool:
        roles = request.get_selecting_roles() if isinstance(request, BatchRequest) else None
        names = list_required_names(roles) if roles else set()
        return bool(self.get_dataset(task.dataset).list_sparse_names(names))

    async def record_reply(
        self, task: Task, request: Request[Any], division: Division, reply: Contribution
    ) -> None:
        """Learn of a commit's segments, or why `request` has not used those with its columns."""
        if isinstance(request, PackRequest):
            await self.refresh_catalog()
            if request.adds_rows:
                await self.get_dataset(task.dataset).load_rows(task.ranges, task)
        elif any(division.groups_by_core) and not (reply.saved_row_count or request.is_stored):
            hints, known_count = get_segment_hints(request), len(self.catalog.records)
            await self.refresh_catalog()
            is_lost = len(self.catalog.records) < known_count
            if is_lost or (hints and self.get_dataset(task.dataset).usage.record_hints(hints)):
                self._next_check_times[task.dataset] = 0.0

    async def pack_rows_now(
        self, dataset: str, ranges: Ranges, template: Task | None = None, **options: bool
    ) -> None:
        """Pack those of `ranges` that no segment serves, at the rank of `template`.

        `options` are those of `DatasetSegments.create_request`.
        """
        segments = self.get_dataset(dataset)
        async with self._build_lock:
            request = segments.create_request(**options)
            if segments.list_missing_ranges(ranges := segments.list_held_ranges(ranges), request):
                with self._suspend_updates():
                    await segments.pack_missing_rows(ranges, request, template)
                self._next_check_times[dataset] = 0.0

    async def pack_model_replicas(self, dataset: str, template: Task) -> None:
        """Pack a night's replicas at the rank of `template`. A long build must not block jobs."""
        segments, now = self.get_dataset(dataset), time.monotonic()
        ranges = segments.list_replica_ranges()
        missing = segments.list_missing_ranges(ranges, segments.create_request(is_replica=True))
        is_long = count_rows(missing) > _PROMPT_REPLICA_ROW_COUNT * self.catalog.core_count
        deadline = self._replica_deadlines.pop(dataset, now + _IDLE_TIMEOUT_SECONDS)
        if is_long and now < deadline:
            self._replica_deadlines[dataset] = deadline
            if not self._is_updating(dataset, is_replica=True):
                self._submit_update(dataset, False)
        else:
            await self.pack_rows_now(
                dataset,
                ranges,
                None if is_long else template,
                is_replica=True,
                is_concurrent=is_long,
            )

    def retain_jobs(self, job_ids: Set[str]) -> None:
        """Update the segments after each other job, unless that would find nothing to do."""
        for job_id in [key for key in self._job_ranges if key not in job_ids]:
            dataset, ranges = self._job_ranges.pop(job_id)
            if is_changed := self.get_dataset(dataset).usage.record_job(ranges):
                self._save_usages()
            self._waiting_counts[dataset] += self._is_updating(dataset)
            is_starved = self._waiting_counts[dataset] == _BUILD_JOB_COUNT - 1
            check_time = self._next_check_times.get(dataset, 0.0)
            # A routine check must not restart the current step of the replicas' build.
            is_packing = check_time and self._is_updating(dataset, is_replica=True)
            is_due = time.monotonic() > check_time and not is_packing
            if is_starved or is_changed or is_due:
                self._submit_update(dataset, is_starved)

    async def refresh_catalog(self) -> None:
        self.catalog.set_records(await self._queue.engine.list_segments())

    async def retain_blocks(self, block_ids: Set[str], segment_ids: Set[str]) -> None:
        """Remove the rows of other blocks from `segment_ids`, which preceded `block_ids`."""
        for segments in self._datasets.values():
            segments.usage.retain_blocks(block_ids)
        for record in self.catalog.records:
            held_count = sum(rows[0] in block_ids for rows in record.sources)
            is_held = all(x[0] in block_ids for x in (*record.sources, *record.replaced_sources))
            if record.id not in segment_ids or is_held:
                continue
            if not held_count:
                await self.get_dataset(record.dataset).remove_segments([record.id])
            elif record.id not in self._erased_ids:
                self._erased_ids.add(record.id)
                work = partial(self._erase_rows, record)
                self._queue.submit_work(record.id, work, ERASURE_DELAY_SECONDS, is_concurrent=True)

    async def _erase_rows(self, record: SegmentRecord) -> None:
        try:
            async with self._build_lock:
                if record.id in {item.id for item in self.catalog.records}:
                    with self._suspend_updates():
                        await self.get_dataset(record.dataset).erase_rows(record)
        finally:
            self._erased_ids.discard(record.id)

    async def enter_late_claims(self, task: Task, ranges: Ranges) -> None:
        """`ranges` have no segment. Another holder may have hashed them."""
        segments, members = self.get_dataset(task.dataset), set(ranges)
        if commits := [key for key, rows in self._commits.items() if not members.isdisjoint(rows)]:
            await asyncio.wait(commits)
        async with self._claims_lock:
            if restated := segments.take_restated_ranges(ranges, set(task.ranges)):
                await segments.enter_late_claims(restated, task)

    def _record_task(self, task: Task, hints: SegmentHints, reads_only_claims: bool) -> None:
        """A job's own rows are those of its largest task.

        A sparse predictor or condition gets the rows packed again, unless only claims are read.
        """
        segments, job_id = self.get_dataset(task.dataset), task.token.job_id
        sparse_names = segments.list_sparse_names(hints.list_names() if reads_only_claims else ())
        if segments.usage.record_hints(hints, sparse_names):
            self._next_check_times[task.dataset] = 0.0
            self._save_usages()
        if ranges := choose_own_ranges(self._job_ranges.get(job_id, ("", ()))[1], task):
            self._job_ranges[job_id] = task.dataset, ranges

    def _record_borrowed_rows(self, task: Task, ranges: Ranges) -> None:
        """Pack the borrowed rows that several jobs have decoded, even if the cores are not idle."""

        async def pack_rows() -> None:
            await self.pack_rows_now(task.dataset, ranges, is_concurrent=True)
            self._borrowing_jobs.pop_value(ranges)

        job_ids = self._borrowing_jobs.get_value(ranges) or set()
        self._borrowing_jobs.put_value(ranges, job_ids)
        if len(job_ids) < _BORROWING_JOB_COUNT and task.token.job_id not in job_ids:
            job_ids.add(task.token.job_id)
            if len(job_ids) == _BORROWING_JOB_COUNT:
                self._queue.submit_work(object(), pack_rows, is_concurrent=True)

    def _submit_update(self, dataset: str, is_starved: bool) -> None:
        """An update that is waiting or running is not replaced, but repeats itself.

        A run of many models starves it, and must not share the core with a join.
        """
        now, may_join = time.monotonic(), True
        if is_starved:
            may_join = now >= self._join_deadlines.setdefault(dataset, now + _IDLE_TIMEOUT_SECONDS)

        async def update_segments() -> None:
            while dataset in self._outdated_datasets:
                async with self._build_lock:  # a running build may be packing the same rows
                    self._outdated_datasets.discard(dataset)
                costly_names = set((segments := self.get_dataset(dataset)).usage.costly_names)
                await segments.update_own_segments(is_starved, may_join)
                if costly_names != segments.usage.costly_names:
                    self._save_usages()
            if not may_join:
                del self._calls[dataset, False]
                self._submit_update(dataset, False)
                return
            self._join_deadlines.pop(dataset, None)
            work = partial(self._pack_replicas, dataset)
            self._calls[dataset, True] = self._queue.submit_work(object(), work)

        self._outdated_datasets.add(dataset)
        self._next_check_times[dataset] = now + _CHECK_INTERVAL_SECONDS
        if is_starved:
            self._cancel_updates()
        if not self._is_updating(dataset):
            if replica_call := self._calls.pop((dataset, True), None):
                replica_call.cancel()
            self._waiting_counts[dataset] = _BUILD_JOB_COUNT * is_starved
            call = self._queue.submit_work(object(), update_segments, is_concurrent=is_starved)
            self._calls[dataset, False] = call

    def _is_updating(self, dataset: str, is_replica: bool = False) -> bool:
        return (dataset, is_replica) in self._calls and not self._calls[dataset, is_replica].done()

    @contextmanager
    def _suspend_updates(self) -> Iterator[None]:
        """Without their repetition, a worker that only runs nights would never join segments."""
        datasets = self._cancel_updates()
        yield
        for dataset in datasets:
            self._submit_update(dataset, False)

    def _cancel_updates(self) -> set[str]:
        """Free the memory of a paused build for another one, and return the datasets concerned.

        The next job resubmits the work.
        """
        datasets = set[str]()
        if self._resumed_call:  # it would later pack the same rows again
            self._resumed_call.cancel()
        while self._calls:
            (dataset, _), call = self._calls.popitem()
            if call.cancel():
                self._next_check_times[dataset] = 0.0
                datasets.add(dataset)
        return datasets

    async def _pack_replicas(self, dataset: str) -> None:
        """Pack the files that other workers read, so that a takeover need not decode them."""
        segments = self.get_dataset(dataset)
        if ranges := segments.list_replica_ranges():
            await segments.pack_missing_rows(ranges, segments.create_request(is_replica=True))
            await segments.compact_rows(ranges, segments.create_request(is_replica=True))

    def _save_usages(self) -> None:
        content = Raw(encode({name: item.usage for name, item in self._datasets.items()}))
        self._writer.submit(save_cached_value, self._path, PROTOCOL_VERSION, content)
