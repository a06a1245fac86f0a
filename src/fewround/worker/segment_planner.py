"""Decides when a worker builds, compacts and removes segments."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Set
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import structlog
from msgspec import Raw
from msgspec.msgpack import encode
from msgspec.structs import replace

from fewround.cache_files import load_cached_value, save_cached_value
from fewround.lru import LruCache
from fewround.passes.contract import get_segment_hints
from fewround.passes.pack_request import LoadRequest, PackRequest
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.exchange import Request
from fewround.protocol.messages import Contribution, RowRange, Task, TaskFailure, Token, count_rows
from fewround.segments.format import SPARSE_ROLES, SegmentHints
from fewround.storage.derived_store import DerivedStore
from fewround.storage.scanner import Scanner
from fewround.worker.engine import IDLE_RANK
from fewround.worker.idle import IdleQueue
from fewround.worker.read_timeout import access_state_file
from fewround.worker.segments.cache import REPLICA_AGE_SECONDS
from fewround.worker.segments.catalog import Division, SegmentCatalog
from fewround.worker.segments.compaction import list_fragmented_ranges
from fewround.worker.segments.groups import divide_among_cores, group_ranges
from fewround.worker.segments.records import Ranges, SegmentRecord
from fewround.worker.segments.usage import DatasetUsage, serves_hints

USAGE_FILE_NAME = "usage.msgpack"
MINIMUM_ROW_COUNT = 500_000  # a round over fewer takes less than 5 ms

_TOKEN = Token(0, "segments", 0, "")
_CACHED_BYTES_PER_ROW = 32  # of a typical model's columns
_CHECK_INTERVAL_SECONDS = 15.0  # between two checks for lost segments
_RETRY_SECONDS = 3600.0  # after a failed build
# A build costs about as much as this many jobs. If the cores are not idle by then, it runs anyway.
_BUILD_JOB_COUNT = 8
_BORROWING_JOB_COUNT = 4  # likewise, for rows that may return to their owner
# A segment with rows of a removed file is rewritten after this delay, once for all of a night.
ERASURE_DELAY_SECONDS = 300.0

logger = structlog.get_logger()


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
        self.cache_row_count = cache_bytes // _CACHED_BYTES_PER_ROW
        self._queue, self._scanner, self._store, self._path = queue, scanner, store, path
        self._usages = defaultdict[str, DatasetUsage](DatasetUsage)  # by dataset
        self._writer = ThreadPoolExecutor(1)  # keeps the order of the saved usages
        self._job_ranges: dict[str, tuple[str, Ranges]] = {}  # by job id, with their dataset
        self._next_check_times: dict[str, float] = {}  # by dataset
        self._outdated_datasets: set[str] = set()
        self._calls: dict[tuple[str, bool], asyncio.Task[None]] = {}  # by dataset and `is_replica`
        self._waiting_counts = Counter[str]()  # by dataset: the jobs since an update was submitted
        self._retry_times: dict[tuple[RowRange, Hashable], float] = {}
        self._borrowing_jobs = LruCache[Ranges, set[str]](16)  # by the rows that they have decoded
        self._erased_ids: set[str] = set()  # of the segments that wait for their rewrite
        self._build_lock = asyncio.Lock()  # of the builds that precede a job's task
        self._resumed_call: asyncio.Task[None] | None = None

    def resume(self) -> asyncio.Task[None]:
        """Return the call that loads the segments of the previous process's own rows."""
        load = partial(load_cached_value, self._path, PROTOCOL_VERSION, dict[str, DatasetUsage])
        if saved := access_state_file(load):
            self._usages.update(saved)
        self._resumed_call = self._queue.submit_work("resume", self._load_segments)
        return self._resumed_call

    @property
    def is_resuming(self) -> bool:
        call = self._resumed_call
        has_rows = any(usage.own_ranges for usage in self._usages.values())
        return has_rows and call is not None and not call.done()

    def create_commit_task(self, task: Task, request: HashRequest) -> Task:
        """Return a task that also packs the rows of a large delivery, whose next fit needs them.

        A night's rows are packed in idle time, from the columns that the commit has cached.
        """
        row_count, hints = count_rows(task.ranges), self._usages[task.dataset].get_hints()
        if not request.snapshot_row_count or request.settings.key_columns:
            return task
        _, missing = self.catalog.choose_segments(task.ranges, partial(serves_hints, hints=hints))
        if count_rows(missing) < max(MINIMUM_ROW_COUNT, row_count / 2):
            return task
        self._usages[task.dataset].committed_ids.update(rows[0] for rows in task.ranges)
        self._save_usages()
        packing = replace(self._create_request(task.dataset), hashing=request)
        return replace(task, request=Raw(encode_value(packing)))

    async def divide_task(self, task: Task, request: Request[Any]) -> Division:
        """Return the groups of the task's rows that have a segment, or that will form one.

        Rows beyond the column cache are packed first, since a fit would decode them several times.
        """
        if isinstance(request, PackRequest):
            self._cancel_updates()
            return self._divide_build(task.dataset, task.ranges, request)
        if (hints := get_segment_hints(request)) is None:
            return Division([], task.ranges)
        self._record_task(task, hints)
        division = self.catalog.divide_ranges(task.ranges, hints.list_names())
        borrowed_ids = set(task.borrowed_block_ids)
        missing = tuple(rows for rows in division.other_ranges if rows[0] not in borrowed_ids)
        if borrowed_ids:
            self._record_borrowed_rows(
                task, tuple(rows for rows in division.other_ranges if rows[0] in borrowed_ids)
            )
        if request.is_warming and count_rows(missing) > self.cache_row_count:
            await self.pack_rows_now(task, missing)
            return self.catalog.divide_ranges(task.ranges, hints.list_names())
        return division

    async def record_reply(
        self, task: Task, request: Request[Any], division: Division, reply: Contribution
    ) -> None:
        """Learn of a commit's segments, or why `request` has not used those with its columns."""
        if isinstance(request, PackRequest):
            await self.refresh_catalog()
        elif any(division.groups_by_core) and not (reply.saved_row_count or request.is_stored):
            hints, known_count = get_segment_hints(request), len(self.catalog.records)
            await self.refresh_catalog()
            is_lost = len(self.catalog.records) < known_count
            if is_lost or (hints and self._usages[task.dataset].record_hints(hints)):
                self._submit_update(task.dataset)

    async def pack_rows_now(
        self, template: Task, ranges: Ranges, is_replica: bool = False, is_concurrent: bool = False
    ) -> None:
        """Pack those of `ranges` that no segment serves, at the rank of `template`."""
        dataset = template.dataset
        async with self._build_lock:
            request = replace(
                self._create_request(dataset), is_replica=is_replica, is_concurrent=is_concurrent
            )
            if self._list_missing_ranges(ranges, request):
                self._cancel_updates()
                await self._pack_missing_rows(template, ranges, request)
                self._next_check_times[dataset] = 0.0

    def list_former_blocks(self, dataset: str) -> set[str]:
        """Return the blocks of a packed dataset that have left this worker's own rows."""
        if not any(record.dataset == dataset for record in self.catalog.records):
            return set()
        usage = self._usages[dataset]
        return usage.owned_ids - {rows[0] for rows in usage.own_ranges}

    def list_replica_ranges(self, dataset: str) -> Ranges:
        """Return the rows of the local files that no job has assigned to this worker."""
        block_ids = {file.block_id for file in self._scanner.list_current_files()}
        block_ids -= self._usages[dataset].owned_ids | self._usages[dataset].committed_ids
        copies = (self._scanner.find_files(dataset, block_id) for block_id in sorted(block_ids))
        files = (items[0] for items in copies if items and not items[0].remote)
        return tuple((file.block_id, file.start, file.stop) for file in files)

    def retain_jobs(self, job_ids: Set[str]) -> None:
        """Update the segments after each other job, unless that would find nothing to do."""
        for job_id in [key for key in self._job_ranges if key not in job_ids]:
            dataset, ranges = self._job_ranges.pop(job_id)
            if is_changed := self._usages[dataset].record_job(ranges):
                self._save_usages()
            self._waiting_counts[dataset] += self._is_updating(dataset)
            is_starved = self._waiting_counts[dataset] == _BUILD_JOB_COUNT - 1
            if (
                is_starved
                or is_changed
                or time.monotonic() > self._next_check_times.get(dataset, 0)
            ):
                self._submit_update(dataset, is_starved)

    def list_committed_blocks(self) -> set[str]:
        """Return the blocks that a commit has packed, if no job has read the dataset since."""
        return set[str]().union(*(usage.committed_ids for usage in self._usages.values()))

    async def refresh_catalog(self) -> None:
        self.catalog.set_records(await self._queue.engine.list_segments())

    async def retain_blocks(self, block_ids: Set[str], segment_ids: Set[str]) -> None:
        """Remove the rows of other blocks from `segment_ids`, which preceded `block_ids`."""
        for usage in self._usages.values():
            usage.owned_ids &= block_ids
            usage.committed_ids &= block_ids
        for record in self.catalog.records:
            held_count = sum(rows[0] in block_ids for rows in record.sources)
            if record.id not in segment_ids or held_count == len(record.sources):
                continue
            if not held_count:
                await self._remove_segments([record.id])
            elif record.id not in self._erased_ids:
                self._erased_ids.add(record.id)
                work = partial(self._erase_rows, record)
                self._queue.submit_work(record.id, work, ERASURE_DELAY_SECONDS, is_concurrent=True)

    def _record_task(self, task: Task, hints: SegmentHints) -> None:
        """A job's own rows are those of its largest task."""
        dataset, job_id = task.dataset, task.token.job_id
        if self._usages[dataset].record_hints(hints, self._list_names(dataset, SPARSE_ROLES)):
            self._next_check_times[dataset] = 0.0
            self._save_usages()
        borrowed_ids = set(task.borrowed_block_ids)
        ranges = tuple(rows for rows in task.ranges if rows[0] not in borrowed_ids)
        if count_rows(ranges) > count_rows(self._job_ranges.get(job_id, ("", ()))[1]):
            self._job_ranges[job_id] = dataset, ranges

    def _save_usages(self) -> None:
        self._writer.submit(
            save_cached_value, self._path, PROTOCOL_VERSION, Raw(encode(self._usages))
        )

    def _record_borrowed_rows(self, task: Task, missing: Ranges) -> None:
        """Pack the borrowed rows that several jobs have decoded, even if the cores are not idle."""
        if count_rows(missing) < MINIMUM_ROW_COUNT:
            return
        job_ids = self._borrowing_jobs.get_value(missing) or set()
        self._borrowing_jobs.put_value(missing, job_ids)
        if len(job_ids) < _BORROWING_JOB_COUNT and task.token.job_id not in job_ids:
            job_ids.add(task.token.job_id)
            if len(job_ids) == _BORROWING_JOB_COUNT:
                work = partial(self._pack_borrowed_rows, task.dataset, missing)
                self._queue.submit_work(object(), work, is_concurrent=True)

    async def _pack_borrowed_rows(self, dataset: str, ranges: Ranges) -> None:
        await self.pack_rows_now(_create_task(dataset), ranges, is_concurrent=True)
        self._borrowing_jobs.pop_value(ranges)

    def _submit_update(self, dataset: str, is_starved: bool = False) -> None:
        """An update that is waiting or running is not replaced, but repeats itself."""

        async def update_segments() -> None:
            while dataset in self._outdated_datasets:
                self._outdated_datasets.remove(dataset)
                await self._update_own_segments(dataset, is_starved)
            work = partial(self._pack_replicas, dataset)
            self._calls[dataset, True] = self._queue.submit_work(object(), work)

        self._outdated_datasets.add(dataset)
        self._next_check_times[dataset] = time.monotonic() + _CHECK_INTERVAL_SECONDS
        if is_starved:
            self._cancel_updates()
        if not self._is_updating(dataset):
            if replica_call := self._calls.pop((dataset, True), None):
                replica_call.cancel()
            self._waiting_counts[dataset] = _BUILD_JOB_COUNT * is_starved
            call = self._queue.submit_work(object(), update_segments, is_concurrent=is_starved)
            self._calls[dataset, False] = call

    def _is_updating(self, dataset: str) -> bool:
        return (dataset, False) in self._calls and not self._calls[dataset, False].done()

    def _cancel_updates(self) -> None:
        """Free the memory of a paused build for another one. The next job resubmits the work."""
        while self._calls:
            (dataset, _), call = self._calls.popitem()
            if call.cancel():
                self._next_check_times[dataset] = 0.0

    async def _load_segments(self) -> None:
        await self.refresh_catalog()
        for dataset, usage in list(self._usages.items()):
            ranges = self._list_held_ranges(dataset, usage.own_ranges)
            request = LoadRequest(usage.get_hints().list_names())
            division = self.catalog.divide_ranges(ranges, request.names)._replace(other_ranges=())
            if any(division.groups_by_core):
                task = _create_task(dataset, (), request)
                await self._queue.run_task(division.apply_to_task(task))
            await self._pack_missing_rows(
                _create_task(dataset), ranges, self._create_request(dataset)
            )

    async def _update_own_segments(self, dataset: str, is_concurrent: bool) -> None:
        await self.refresh_catalog()
        usage, task = self._usages[dataset], _create_task(dataset)
        ranges = self._list_held_ranges(dataset, usage.own_ranges)
        request = replace(self._create_request(dataset), is_concurrent=is_concurrent)
        await self._pack_missing_rows(task, ranges, request)
        if usage.is_settled:
            await self._compact_rows(task, ranges, request)
        await self._remove_unneeded_segments(dataset)

    async def _pack_replicas(self, dataset: str) -> None:
        """Pack the files that other workers read, so that a takeover need not decode them."""
        if ranges := self.list_replica_ranges(dataset):
            request = replace(self._create_request(dataset), is_replica=True)
            await self._pack_missing_rows(_create_task(dataset), ranges, request)
            await self._compact_rows(_create_task(dataset), ranges, request)
            for record, _ in self.catalog.choose_segments(ranges)[0]:
                if record.core_index is None:
                    await asyncio.to_thread(self._store.mark_used, record.id, REPLICA_AGE_SECONDS)

    def _list_missing_ranges(self, ranges: Ranges, request: PackRequest) -> Ranges:
        """Return the rows that no segment serves, or none if they are too few for a build."""
        is_usable = partial(serves_hints, hints=request.hints)
        _, missing = self.catalog.choose_segments(ranges, is_usable)
        missing = self._omit_failed_ranges(missing, (request.hints, request.is_replica))
        return missing if count_rows(missing) >= MINIMUM_ROW_COUNT else ()

    async def _pack_missing_rows(self, task: Task, ranges: Ranges, request: PackRequest) -> None:
        if missing := self._list_missing_ranges(ranges, request):
            await self._pack_rows(task, missing, request)
            is_usable = partial(serves_hints, hints=request.hints)
            _, missing = self.catalog.choose_segments(missing, is_usable)
            self._record_failure(missing, (request.hints, request.is_replica))

    async def _compact_rows(self, task: Task, ranges: Ranges, request: PackRequest) -> None:
        """The second pass packs what the first has left of segments that had several series."""
        find_files = partial(self._scanner.find_files, task.dataset)
        for _ in range(2):
            is_usable = partial(serves_hints, hints=request.hints)
            choices, _ = self.catalog.choose_segments(ranges, is_usable)
            fragmented = list_fragmented_ranges(choices, find_files, self.catalog.core_count)
            if not (fragmented := self._omit_failed_ranges(fragmented, "compaction")):
                return
            known_ids = {record.id for record in self.catalog.records}
            group_count = await self._pack_rows(task, fragmented, request)
            choices, _ = self.catalog.choose_segments(fragmented, is_usable)
            if len(choices) > group_count or any(item.record.id in known_ids for item in choices):
                self._record_failure(fragmented, "compaction")  # or each job would repeat it

    async def _pack_rows(self, template: Task, ranges: Ranges, request: PackRequest) -> int:
        """Pack `ranges` with the token and the rank of `template`. Return the number of groups."""
        dataset, start_time = template.dataset, time.monotonic()
        division = self._divide_build(dataset, ranges, request)
        task = division.apply_to_task(replace(template, request=Raw(encode_value(request))))
        known_ids = {record.id for record in self.catalog.records}
        for step in division.list_steps():
            step_task = replace(task, ranges=step, is_streaming=False, borrowed_block_ids=())
            reply = await self._queue.run_task(step_task, task.rank)
            while isinstance(reply, TaskFailure) and reply.block_id in {rows[0] for rows in step}:
                step = tuple(rows for rows in step if rows[0] != reply.block_id)  # it has changed
                reply = await self._queue.run_task(replace(step_task, ranges=step), task.rank)
            await self.refresh_catalog()
            await self._remove_unneeded_segments(dataset)
        is_usable = partial(serves_hints, hints=request.hints)
        choices, missing = self.catalog.choose_segments(ranges, is_usable)
        new = [choice.record for choice in choices if choice.record.id not in known_ids]
        logger.info(
            "segments_built",
            dataset=dataset,
            is_replica=request.is_replica,
            row_count=count_rows(ranges) - count_rows(missing),
            omitted_row_count=count_rows(missing),
            merged_row_count=sum(record.merged_row_count for record in new),
            byte_count=sum(record.byte_count for record in new),
            seconds=round(time.monotonic() - start_time, 2),
        )
        return sum(map(len, division.groups_by_core))

    def _record_failure(self, ranges: Ranges, purpose: Hashable) -> None:
        now = time.monotonic()
        self._retry_times = {key: value for key, value in self._retry_times.items() if value > now}
        for rows in ranges:
            self._retry_times[rows, purpose] = now + _RETRY_SECONDS

    async def _erase_rows(self, record: SegmentRecord) -> None:
        """Replace `record` by a segment without the rows of removed files."""
        async with self._build_lock:
            await self.refresh_catalog()
            held = self._list_held_ranges(record.dataset, record.sources)
            if record.id in {item.id for item in self.catalog.records} and held != record.sources:
                usage = self._usages[record.dataset]
                is_replica = (usage.owned_ids | usage.committed_ids).isdisjoint(
                    rows[0] for rows in held
                )
                _, missing = self.catalog.choose_segments(held, lambda item: item.id > record.id)
                if missing:
                    self._cancel_updates()
                    request = self._create_request(record.dataset)
                    request = replace(request, is_replica=is_replica, is_concurrent=True)
                    await self._pack_rows(_create_task(record.dataset), missing, request)
                await self._remove_segments([record.id])
            self._erased_ids.discard(record.id)

    async def _remove_unneeded_segments(self, dataset: str) -> None:
        """Keep those that recent jobs would choose, and those that mostly have other held rows."""
        usage, catalog = self._usages[dataset], self.catalog
        records = [record for record in catalog.records if record.dataset == dataset]
        is_preferred = partial(serves_hints, hints=usage.get_hints())

        def choose_records(ranges: Iterable[RowRange]) -> list[tuple[SegmentRecord, Ranges]]:
            choices, others = catalog.choose_segments(
                self._list_held_ranges(dataset, ranges), is_preferred
            )
            choices += catalog.choose_segments(others)[0]
            return [(choice.record, choice.ranges) for choice in choices]

        job_ranges = set(usage.job_ranges)
        needed_ids = {record.id for ranges in job_ranges for record, _ in choose_records(ranges)}
        recent_ids = {rows[0] for ranges in job_ranges for rows in ranges}
        others = {
            rows for record in records for rows in record.sources if rows[0] not in recent_ids
        }
        for record, ranges in choose_records(sorted(others)):
            if 2 * count_rows(ranges) >= count_rows(record.sources):
                needed_ids.add(record.id)
        await self._remove_segments([item.id for item in records if item.id not in needed_ids])

    async def _remove_segments(self, segment_ids: list[str]) -> None:
        if segment_ids:
            await self._queue.engine.remove_segments(segment_ids)
            await self.refresh_catalog()

    def _divide_build(self, dataset: str, ranges: Ranges, request: PackRequest) -> Division:
        find_files = partial(self._scanner.find_files, dataset)
        parts = [ranges]
        if self.catalog.core_count > 1:
            parts = divide_among_cores(ranges, find_files, self.catalog.core_count)
        return Division([group_ranges(part, find_files, request.is_replica) for part in parts])

    def _create_request(self, dataset: str) -> PackRequest:
        """New segments have the columns of the others, and those that recent jobs have used."""
        hints = self._usages[dataset].get_hints()
        names = self._list_names(dataset)
        return PackRequest(hints, names | hints.list_names() if names else None)

    def _list_names(self, dataset: str, roles: Iterable[str] | None = None) -> frozenset[str]:
        return frozenset(
            name
            for record in self.catalog.records
            if record.dataset == dataset
            for name, role in record.roles.items()
            if roles is None or role in roles
        )

    def _list_held_ranges(self, dataset: str, ranges: Iterable[RowRange]) -> Ranges:
        return tuple(rows for rows in ranges if self._scanner.find_files(dataset, rows[0]))

    def _omit_failed_ranges(self, ranges: Ranges, purpose: Hashable) -> Ranges:
        now = time.monotonic()
        return tuple(rows for rows in ranges if self._retry_times.get((rows, purpose), 0.0) < now)


def _create_task(dataset: str, ranges: Ranges = (), request: Request[Any] | None = None) -> Task:
    return Task(_TOKEN, 0, IDLE_RANK, dataset, ranges, Raw(encode_value(request)))
