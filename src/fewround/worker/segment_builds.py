"""The steps that change one dataset's segments: builds, compactions and removals."""

import asyncio
import time
from collections.abc import Hashable, Iterable, Sequence, Set
from functools import partial
from typing import Any

import structlog
from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.caches.derived_store import DerivedStore
from fewround.blocks.scanning.scanner import Scanner
from fewround.passes.pack_request import LoadRequest, PackRequest
from fewround.passes.segment_selection import RemainingRows
from fewround.protocol.codec import encode_value
from fewround.protocol.exchange import Request
from fewround.protocol.messages import RowRange, Task, TaskFailure, Token, count_rows
from fewround.segments.format import SPARSE_ROLES
from fewround.worker.engine import IDLE_RANK
from fewround.worker.idle import IdleQueue
from fewround.worker.segments.cache import REPLICA_AGE_SECONDS
from fewround.worker.segments.catalog import Division, SegmentCatalog
from fewround.worker.segments.compaction import (
    list_fragmented_ranges,
    list_serving_ids,
    list_superseded_ids,
)
from fewround.worker.segments.groups import divide_among_cores, group_ranges, group_restated_ranges
from fewround.worker.segments.records import Choice, Ranges, SegmentRecord
from fewround.worker.segments.usage import DatasetUsage, serves_hints

MINIMUM_ROW_COUNT = 500_000  # a round over fewer takes less than 5 ms

_TOKEN = Token(0, "segments", 0, "")
_RETRY_SECONDS = 3600.0  # after a failed build
_MAXIMUM_GROWTH = 2.5  # of the merged rows through new columns, beyond which those are costly

logger = structlog.get_logger()


class DatasetSegments:
    """Each step is safe to cancel. A build is idle work, or has the rank of a `template`."""

    def __init__(
        self,
        dataset: str,
        usage: DatasetUsage,
        queue: IdleQueue,
        scanner: Scanner,
        catalog: SegmentCatalog,
        store: DerivedStore,
    ) -> None:
        self.usage = usage
        self._dataset, self._queue, self._scanner, self._catalog = dataset, queue, scanner, catalog
        self._store, self._own_ids = store, set[str]()  # of the blocks of `set_own_rows`
        self._find_files = partial(scanner.find_files, dataset)
        self._retry_times: dict[tuple[RowRange, Hashable], float] = {}  # by range and purpose

    def list_records(self) -> list[SegmentRecord]:
        return [record for record in self._catalog.records if record.dataset == self._dataset]

    def list_sparse_names(self, names: Iterable[str]) -> set[str]:
        """Return those of `names` that are sparse in some segment."""
        all_roles = [record.roles for record in self.list_records()]
        return {name for name in names for roles in all_roles if roles.get(name) in SPARSE_ROLES}

    def list_held_ranges(self, ranges: Iterable[RowRange]) -> Ranges:
        return tuple(rows for rows in ranges if self._find_files(rows[0]))

    def list_replica_ranges(self) -> Ranges:
        """Return the rows of the local files that no job or commit has assigned to this worker."""
        block_ids = {file.block_id for file in self._scanner.list_current_files()}
        copies = map(self._find_files, sorted(block_ids - self.usage.list_assigned_ids()))
        files = (items[0] for items in copies if items and not items[0].remote)
        return tuple((file.block_id, file.start, file.stop) for file in files)

    def list_former_blocks(self) -> set[str]:
        """Return the blocks that have left this worker's own rows, if the dataset is packed."""
        own_ids = {rows[0] for rows in self.usage.own_ranges}
        return self.usage.owned_ids - own_ids if self.list_records() else set()

    def create_request(self, has_costly_columns: bool = False, **options: Any) -> PackRequest:
        """New segments have the columns of the others, and those that recent jobs have used."""
        hints = self.usage.get_hints(has_costly_columns)
        names = frozenset(name for record in self.list_records() for name in record.roles)
        names = names.difference(self.usage.costly_names) | hints.list_names() if names else names
        return PackRequest(hints, names or None, **options)

    def divide_build(self, ranges: Ranges, request: PackRequest) -> Division:
        """The probable restatements of a segment form one group, on the core that has it."""
        core_count = self._catalog.core_count
        records = [x for x in self.list_records() if request.is_replica or x.core_index is not None]
        restated = group_restated_ranges(ranges, records, self._find_files, not request.adds_rows)
        grouped = {rows for _, group in restated for rows in group}
        parts = [others := tuple(rows for rows in ranges if rows not in grouped)]
        if core_count > 1:
            parts = divide_among_cores(others, self._find_files, core_count)
        by_core = [group_ranges(item, self._find_files, request.is_replica) for item in parts]
        for core_index, group in restated:
            by_core[core_index].append(group)
        return Division(by_core)

    def list_missing_ranges(self, ranges: Ranges, request: PackRequest) -> Ranges:
        """Return the rows that no segment serves, or none if they are too few for a build."""
        missing = self._choose_segments(ranges, request)[1]
        missing = self._omit_failed_ranges(missing, (request.hints, request.is_replica))
        return missing if count_rows(missing) >= MINIMUM_ROW_COUNT else ()

    def take_restated_ranges(self, ranges: Ranges, kept: Set[RowRange] = frozenset()) -> Ranges:
        """Return, only once, each of `ranges` with the size of a source that it may replace.

        That is a source of an open segment, and not among the `kept` ones.
        """
        records = [record for record in self.list_records() if record.core_index is not None]
        sizes = {
            rows[2] - rows[1]
            for record in records
            for rows, digest in zip(record.sources, record.digests, strict=True)
            if digest and rows not in kept
        }
        if not (ranges := tuple(rows for rows in ranges if rows[2] - rows[1] in sizes)):
            return ()
        packed = {rows for record in records for rows in record.sources}
        ranges = self._omit_failed_ranges(tuple(x for x in ranges if x not in packed), "claims")
        self._record_failure(ranges, "claims")
        return ranges

    async def enter_late_claims(self, ranges: Ranges, template: Task) -> None:
        await self._pack_rows(ranges, self.create_request(adds_rows=False), template)

    async def set_own_rows(self, ranges: Iterable[RowRange]) -> None:
        """Let builds evict from the disk each segment that does not serve `ranges` or a commit."""
        self._own_ids = {rows[0] for rows in ranges}
        await self._mark_segments()

    async def load_segments(self) -> None:
        """Read and verify the segments of the latest job's rows, and pack those without one."""
        await self.load_rows(ranges := self.list_held_ranges(self.usage.own_ranges))
        await self.pack_missing_rows(ranges, self.create_request())

    async def load_rows(
        self, ranges: Ranges, template: Task | None = None, has_all_rows: bool = False
    ) -> None:
        """Read the resident arrays of the segments of `ranges`, as those that a build evicted."""
        request = LoadRequest(self.usage.get_hints().list_names())
        if has_all_rows:
            choices, _ = self._catalog.choose_segments(
                ranges, lambda x: x.has_columns(request.names)
            )
            request = replace(request, own_segment_ids=frozenset(x.record.id for x in choices))
        division = self._catalog.divide_ranges(ranges, request.names)._replace(other_ranges=())
        if any(division.groups_by_core):
            task = division.apply_to_task(self._create_task(request, template))
            await self._queue.run_task(task, task.rank)

    async def update_own_segments(self, is_concurrent: bool, may_join: bool) -> None:
        await self._refresh_catalog()
        ranges = self.list_held_ranges(self.usage.own_ranges)
        await self.set_own_rows(ranges)
        create_request = partial(self.create_request, is_concurrent=is_concurrent)
        await self.pack_missing_rows(ranges, create_request())
        if may_join and self.usage.is_settled:
            await self.compact_rows(ranges, create_request())
        for record in self.list_records() if may_join else ():
            if self._omit_failed_ranges(record.replaced_sources, "purge"):
                await self._purge_segment(record, is_concurrent)
        if self.usage.costly_names:
            await self.pack_missing_rows(ranges, create_request(has_costly_columns=True))
        await self._remove_unneeded_segments()
        if not is_concurrent:
            await self.load_rows(ranges, has_all_rows=True)

    async def pack_missing_rows(
        self, ranges: Ranges, request: PackRequest, template: Task | None = None
    ) -> None:
        if missing := self.list_missing_ranges(ranges, request):
            await self._pack_rows(missing, request, template)
            missing = self._choose_segments(ranges, request)[1]
            self._record_failure(missing, (request.hints, request.is_replica))

    async def compact_rows(self, ranges: Ranges, request: PackRequest) -> None:
        """The second pass packs what the first has left of segments that had several series."""
        for _ in range(2):
            choices, _ = self._choose_segments(ranges, request)
            fragmented = list_fragmented_ranges(
                choices, self._find_files, self._catalog.core_count, request.is_replica
            )
            if not (fragmented := self._omit_failed_ranges(fragmented, "compaction")):
                return
            known_ids = {record.id for record in self._catalog.records}
            group_count = await self._pack_rows(fragmented, request)
            choices, members = self._choose_segments(ranges, request)[0], set(fragmented)
            choices = [item for item in choices if not members.isdisjoint(item.ranges)]
            if len(choices) > group_count or any(item.record.id in known_ids for item in choices):
                self._record_failure(fragmented, "compaction")  # or each job would repeat it

    async def erase_rows(self, record: SegmentRecord) -> None:
        """Replace `record` by a segment without the rows of removed files."""
        await self._refresh_catalog()
        held = self.list_held_ranges(record.sources)
        current = next((item for item in self.list_records() if item.id == record.id), None)
        if current and held == record.sources and record.replaced_sources:
            await self._purge_segment(current, is_concurrent=True)
            await self.remove_segments([record.id])  # even if the copy has failed
        elif current and held != record.sources:
            request = self.create_request(is_replica=self._is_replica(held), is_concurrent=True)
            _, missing = self._catalog.choose_segments(held, lambda item: item.id > record.id)
            if missing and not self._is_costly(record):
                await self._pack_rows(missing, request)
            await self.remove_segments([record.id])

    async def remove_segments(self, segment_ids: Sequence[str]) -> None:
        if segment_ids:
            await self._queue.engine.remove_segments(segment_ids)
            await self._refresh_catalog()

    async def _purge_segment(self, record: SegmentRecord, is_concurrent: bool) -> None:
        """Copy the claims of `record` without those of its `replaced_sources`, on its core."""
        is_replica = self._is_replica(record.sources) and not record.is_in_memory
        request = PackRequest(
            record.hints, frozenset(record.roles), None, is_replica, is_concurrent
        )
        task = self._create_task(replace(request, purged_id=record.id))
        groups: list[list[Ranges]] = [[] for _ in range(self._catalog.core_count)]
        groups[record.core_index or 0].append(record.sources)
        await self._queue.run_task(Division(groups).apply_to_task(task))
        self._record_failure(record.replaced_sources, "purge")
        await self._refresh_catalog()

    def _is_replica(self, ranges: Ranges) -> bool:
        return self.usage.list_assigned_ids().isdisjoint(rows[0] for rows in ranges)

    async def _pack_rows(
        self, ranges: Ranges, request: PackRequest, template: Task | None = None
    ) -> int:
        """Return the number of groups."""
        division, start_time = self.divide_build(ranges, request), time.monotonic()
        task = division.apply_to_task(self._create_task(request, template))
        former_records = self.list_records()
        known_ids = {record.id for record in former_records}
        known_buffers = {buffer for record in former_records for buffer in record.buffers}
        for step in map(self.list_held_ranges, division.list_steps()):
            reply = await self._queue.run_task(replace(task, ranges=step), task.rank)
            while isinstance(reply, TaskFailure) and reply.block_id in {rows[0] for rows in step}:
                step = self.list_held_ranges(rows for rows in step if rows[0] != reply.block_id)
                reply = await self._queue.run_task(replace(task, ranges=step), task.rank)
            await self._refresh_catalog()
            for record in self.list_records():
                if record.id not in known_ids:
                    self._detect_costly_columns(record, former_records)
            await self._remove_unneeded_segments(known_ids)
            if not request.is_replica:
                await self._mark_segments(known_ids)
        new = [record for record in self.list_records() if record.id not in known_ids]
        remaining = RemainingRows(ranges)
        remaining.remove_ranges(rows for record in new for rows in record.sources)
        missing = remaining.list_ranges()
        written = {buffer for record in new for buffer in record.buffers} - known_buffers
        logger.info(
            "segments_built",
            dataset=self._dataset,
            is_replica=request.is_replica,
            row_count=count_rows(ranges) - count_rows(missing),
            omitted_row_count=count_rows(missing),
            merged_row_count=sum(record.merged_row_count for record in new),
            byte_count=sum(buffer.byte_count for buffer in written),
            seconds=round(time.monotonic() - start_time, 2),
        )
        return sum(map(len, division.groups_by_core))

    async def _mark_segments(self, known_ids: Set[str] | None = None) -> None:
        """Any but `known_ids` count as own. Refits may never open the own segments."""
        records = self.list_records()
        block_ids = self._own_ids or {rows[0] for rows in self.usage.own_ranges}
        own_ids = list_serving_ids(records, block_ids | self.usage.committed_ids)

        def mark_segments() -> None:
            for record in records:
                is_own = record.id in own_ids or not (known_ids is None or record.id in known_ids)
                self._store.mark_used(record.id, 0.0 if is_own else REPLICA_AGE_SECONDS)

        await asyncio.to_thread(mark_segments)

    def _detect_costly_columns(self, new: SegmentRecord, former: Iterable[SegmentRecord]) -> None:
        """Note the columns with which the same rows merge much less, so other jobs avoid them."""
        sources = set(new.sources)
        for record in former:
            names = new.roles.keys() - record.roles.keys()
            shared_count = count_rows(sources.intersection(record.sources))
            if (
                4 * shared_count >= max(count_rows(new.sources), count_rows(record.sources))
                and new.merged_share > _MAXIMUM_GROWTH * record.merged_share
            ):
                self.usage.costly_names |= names

    def _is_costly(self, record: SegmentRecord) -> bool:
        return not self.usage.costly_names.isdisjoint(record.roles)

    async def _remove_unneeded_segments(self, known_ids: Set[str] | None = None) -> None:
        """Keep those that recent jobs would choose, and those that mostly have other held rows.

        Also keep any but `known_ids`, since jobs may choose a join only after its last step.
        """
        await self.remove_segments(list_superseded_ids(self.list_records(), self._find_files))
        records, job_ranges = self.list_records(), set(self.usage.job_ranges)
        recent_ids = {rows[0] for ranges in job_ranges for rows in ranges}
        others = {rows for item in records for rows in item.sources if rows[0] not in recent_ids}
        needed_ids = set[str]()
        for request in map(self.create_request, {False, bool(self.usage.costly_names)}):
            for ranges in job_ranges:
                needed_ids.update(item.record.id for item in self._list_useful(ranges, request))
            for choice in self._list_useful(sorted(others), request):
                if 2 * count_rows(choice.ranges) >= count_rows(choice.record.sources):
                    needed_ids.add(choice.record.id)
        if known_ids is not None:
            needed_ids |= {record.id for record in records} - known_ids
        if not self.usage.get_hints(True).list_names() & self.usage.costly_names:
            needed_ids -= {record.id for record in records if self._is_costly(record)}
        await self.remove_segments([item.id for item in records if item.id not in needed_ids])

    def _list_useful(self, ranges: Iterable[RowRange], request: PackRequest) -> list[Choice]:
        """Return the segments that serve `request`, and any for the remaining held `ranges`."""
        choices, others = self._choose_segments(self.list_held_ranges(ranges), request)
        return choices + self._catalog.choose_segments(others)[0]

    def _choose_segments(self, ranges: Ranges, request: PackRequest) -> tuple[list[Choice], Ranges]:
        """A segment with costly columns counts only for a request that has them."""
        allows_costly = not self.usage.costly_names.isdisjoint(request.hints.list_names())

        def is_usable(record: SegmentRecord) -> bool:
            return serves_hints(record, request.hints) and (
                allows_costly or not self._is_costly(record)
            )

        return self._catalog.choose_segments(ranges, is_usable)

    async def _refresh_catalog(self) -> None:
        self._catalog.set_records(await self._queue.engine.list_segments())

    def _create_task(self, request: Request[Any], template: Task | None = None) -> Task:
        token, rank = (template.token, template.rank) if template else (_TOKEN, IDLE_RANK)
        return Task(token, 0, rank, self._dataset, (), Raw(encode_value(request)))

    def _record_failure(self, ranges: Ranges, purpose: Hashable) -> None:
        now = time.monotonic()
        self._retry_times = {key: value for key, value in self._retry_times.items() if value > now}
        for rows in ranges:
            self._retry_times[rows, purpose] = now + _RETRY_SECONDS

    def _omit_failed_ranges(self, ranges: Ranges, purpose: Hashable) -> Ranges:
        now = time.monotonic()
        return tuple(rows for rows in ranges if self._retry_times.get((rows, purpose), 0.0) < now)
