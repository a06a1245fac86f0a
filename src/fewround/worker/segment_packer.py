"""Builds one core's segments: from a commit's batches, from files, and from other segments."""

import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import chain, groupby

import structlog

from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.columns.memory import POOL
from fewround.columns.rare_rows import view_compactly
from fewround.node import trim_heap
from fewround.passes.pack_request import PackRequest
from fewround.passes.row_hashes import HashResult
from fewround.passes.segment_selection import RemainingRows
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.rows import Batch
from fewround.segments.buffers import BufferDamagedError
from fewround.segments.builder import SegmentBuilder
from fewround.segments.format import ColumnPlan, SegmentMismatchError
from fewround.segments.scratch import Scratch
from fewround.worker.segments.cache import NewSegment, SegmentCache
from fewround.worker.segments.columns import (
    COMPARED_ROW_COUNT,
    choose_columns,
    is_dense,
    is_packable,
)
from fewround.worker.segments.compaction import divide_join
from fewround.worker.segments.files import BufferOutput, PackingError
from fewround.worker.segments.groups import find_successive_periods, group_ranges
from fewround.worker.segments.late_claims import (
    ColumnDigests,
    SparseRewriter,
    combine_digests,
    digest_columns,
)
from fewround.worker.segments.records import (
    Ranges,
    SegmentRecord,
    SourceDigest,
    choose_segments,
)
from fewround.worker.segments.usage import serves_hints
from fewround.worker.task_rows import TaskRows

SCRATCH_SECONDS = 1.0
_MINIMUM_BUILD_BYTES = 3 * 2**27  # a builder's limit, if the cache has no free space
_BUILD_PEAK_FACTOR = 2  # of a builder's limit, with the buffers that order and write a part
_BUILD_BYTES_PER_ROW = 64  # at most
# For the next night's batches: new pages cost twice their decoding. See journal/night-cost.md.
_RETAINED_POOL_BYTES = 2**28
_SPARSE_SHARE = 0.02  # well below the builder's limit
_MAXIMUM_SEGMENT_COUNT = 16  # of one group, whose files may differ in their columns or types
_BUILD_ERRORS = (
    PackingError,
    SegmentMismatchError,
    BufferDamagedError,
    OSError,
    MemoryError,
    BlockUnavailableError,
)

logger = structlog.get_logger()


class _TaskError(BaseException):
    """Carries an error of the task itself through the handlers of the builder's errors."""


class SegmentPacker:
    def __init__(self, cache: SegmentCache, memory_bytes: int) -> None:
        """`memory_bytes` limits a builder."""
        self.cache = cache
        self.memory_bytes = memory_bytes
        self._scratch: Scratch | None = None  # between the steps of a build
        self._scratch_time = 0.0

    def pack_rows(self, request: PackRequest, rows: TaskRows) -> HashResult | None:
        """Return the result of `request.hashing`, or None if that has an error."""
        result, find_files = request.create_result(), partial(rows.reader.find_files, rows.dataset)

        def read_batches(ranges: Ranges) -> Iterator[Batch]:
            source, names = rows.select_ranges(ranges, None), request.names
            try:
                if request.hashing or names is None:
                    batches = source.iterate_batches([], True)
                    names = frozenset(name for batch in batches for name in batch.column_names)
                for batch in source.iterate_batches(sorted(names), True):
                    if request.hashing:
                        request.hashing.add_batch(result, batch)
                    if result.errors:
                        raise _TaskError
                    yield batch
            except Exception as error:
                raise _TaskError from error

        scratch, self._scratch = self._scratch or Scratch(), None
        if request.purged_id:
            with ExitStack() as stack:
                _GroupWriter(self, request, rows, (), stack, scratch).purge_segment()
            return result
        try:
            for group in group_ranges(rows.ranges, find_files, request.is_replica):
                with ExitStack() as stack:
                    writer = _GroupWriter(self, request, rows, group, stack, scratch)
                    batches = read_batches(group if request.hashing else writer.add_segments())
                    writer.add_batches(batches)
                for _ in batches if request.hashing else ():
                    pass
        except _TaskError as error:
            if error.__cause__:
                raise error.__cause__ from None
            return None
        self._scratch, self._scratch_time = scratch, time.monotonic()
        return result

    def drop_scratch(self) -> None:
        """Free the memory that the next builder would reuse, since no reservation covers it."""
        self._scratch = None

    def release_scratch(self) -> None:
        """Free the builders' memory, if the last build ended about `SCRATCH_SECONDS` ago."""
        if time.monotonic() - self._scratch_time > SCRATCH_SECONDS / 2:
            self._scratch = None
            POOL.release_memory(min(self.cache.count_free_bytes(), _RETAINED_POOL_BYTES))
            trim_heap()


class _GroupWriter:
    """Writes the segments of one group. After a failure it packs none of its other rows."""

    def __init__(
        self,
        packer: SegmentPacker,
        request: PackRequest,
        rows: TaskRows,
        ranges: Ranges,
        stack: ExitStack,
        scratch: Scratch,
    ) -> None:
        self._scratch = scratch
        self._packer, self._request, self._rows, self._stack = packer, request, rows, stack
        self._ranges = ranges
        self._remaining_count = count_rows(ranges)
        with rows.guard_disk():
            records = [item for item in packer.cache.list_records() if item.dataset == rows.dataset]
        self._records = [
            item
            for item in records
            if serves_hints(item, request.hints)
            if request.names is None or item.roles.keys() <= request.names
        ]
        self._names = request.names
        if self._names is None and self._records:  # of an earlier step of this build
            self._names = request.hints.list_names().union(*(item.roles for item in self._records))
        self._sparse_names: set[str] | None = None  # which need no digest
        self._has_failed = False
        self._segment_count = 0
        self._memory_bytes: int | None = None  # the limit of each builder
        self._current: tuple[SegmentBuilder, NewSegment] | None = None
        self._batch_digests: dict[RowRange, list[ColumnDigests]] = {}  # by source
        self._former_records: list[SegmentRecord] = []  # whose rows have been added

    def add_segments(self) -> Ranges:
        """Add the rows that segments already have, without a decode. Return the other rows."""
        cache, rows, remaining = self._packer.cache, self._rows, RemainingRows(self._ranges)
        choices, _ = choose_segments(self._records, self._ranges)
        if len(choices) > 1:
            find_files = partial(rows.reader.find_files, rows.dataset)
            choices = divide_join(choices, find_files, self._reserve_memory())
        with self._handle_failure():
            for choice in choices:
                with rows.guard_disk():
                    is_held = cache.has_unchanged_rows(rows.dataset, choice.ranges)
                if opened := is_held and cache.borrow_segment(choice.record, rows.guard_disk):
                    with suppress(SegmentMismatchError):
                        self._get_builder().add_segment(opened.segment, choice.is_selected)
                        self._former_records.append(choice.record)
                        self._remaining_count -= count_rows(choice.ranges)
                        remaining.remove_ranges(choice.ranges)
        return remaining.list_ranges()

    def purge_segment(self) -> None:
        rows, cache, request = self._rows, self._packer.cache, self._request
        with self._handle_failure():
            rewriter = SparseRewriter(
                cache, (), rows.dataset, request, rows.guard_disk, self._stack
            )
            with rows.guard_disk():
                records = [item for item in cache.list_records() if item.id == request.purged_id]
            for record in records:
                rewriter.purge_segment(record)

    def add_batches(self, batches: Iterator[Batch]) -> None:
        """Add `batches` and publish the segments. A failure leaves the later `batches` unread."""
        rows, cache, sources = self._rows, self._packer.cache, RemainingRows(self._ranges)

        def find_source(batch: Batch) -> RowRange | None:
            return None if batch.merged_ranges else sources.find_range(batch.block_id, batch.start)

        if self._has_failed:
            return
        with self._handle_failure():
            rewriter = SparseRewriter(
                cache, self._records, rows.dataset, self._request, rows.guard_disk, self._stack
            )
            for source, items in groupby(map(self._select_columns, batches), find_source):
                if source is not None:
                    self._add_source(source, items, rewriter)
                elif self._request.adds_rows:
                    for batch in items:
                        self._add_batch(batch)
            rewriter.finish_segments()
            self._finish_segment()

    def _add_source(
        self, source: RowRange, batches: Iterator[Batch], rewriter: SparseRewriter
    ) -> None:
        first = next(batches)
        if self._sparse_names is None:
            self._sparse_names = self._list_sparse_names(first)
        first_digests = digest_columns(first, self._sparse_names)
        items: Iterator[tuple[Batch, ColumnDigests]] = chain(
            [(first, first_digests)],
            ((item, digest_columns(item, self._sparse_names)) for item in batches),
        )
        match = rewriter.find_source(source, first, first_digests)
        is_replaced = match and rewriter.replace_source(*match, source, items)
        if is_replaced or not self._request.adds_rows:
            self._remaining_count -= source[2] - source[1]
            return
        if match:
            for _ in batches:  # a commit hashes them
                pass
            again = self._rows.select_ranges([source], None).iterate_batches(
                list(first.columns), False
            )
            items = ((item, digest_columns(item, self._sparse_names)) for item in again)
        all_digests = []
        for batch, digests in items:
            self._add_batch(batch)
            all_digests.append(digests)
        self._batch_digests[source] = all_digests

    def _list_sparse_names(self, first: Batch) -> set[str]:
        """Return the columns that will probably be sparse. A wrong guess only prevents a reuse."""
        hints = self._request.hints
        dense_names = hints.key_names.union(*(item.digested_names for item in self._records))
        names = first.columns.keys() - dense_names - (hints.measure_names - hints.response_names)
        return {
            name
            for name in names
            if not is_dense(view_compactly(first.columns), name, _SPARSE_SHARE)
        }

    def _add_batch(self, batch: Batch) -> None:
        try:
            self._get_builder(batch).add_batch(batch)
        except SegmentMismatchError:
            self._finish_segment()
            self._get_builder(batch).add_batch(batch)
        self._remaining_count -= batch.row_count

    def _finish_segment(self) -> None:
        if self._current and self._current[0].row_count:
            (builder, new), dataset = self._current, self._rows.dataset
            builder.finish()
            self._packer.cache.add_segment(new, dataset, self._request, self._list_digests)
        self._current = None

    def _list_digests(self, record: SegmentRecord) -> list[SourceDigest | None]:
        names, digests = record.digested_names, dict[RowRange, SourceDigest | None]()
        for former in self._former_records:
            if former.digested_names == names:
                digests |= zip(former.sources, former.digests, strict=True)
        for source in self._batch_digests.keys() & record.sources:
            digests[source] = combine_digests(self._batch_digests[source], names)
        return list(map(digests.get, record.sources))

    def _get_builder(self, first: Batch | None = None) -> SegmentBuilder:
        if self._current is None:
            self._segment_count += 1
            if self._segment_count > _MAXIMUM_SEGMENT_COUNT:
                raise PackingError("The files differ too often in their columns or types.")
            packer, request, rows = self._packer, self._request, self._rows
            # A night's unmerged rows take several times the bytes that they will in a join.
            row_bytes = (item.byte_count / count_rows(item.sources) for item in self._records)
            expected_bytes = self._remaining_count * min(row_bytes, default=0.0)
            new = packer.cache.create_segment(
                expected_bytes, request.is_replica, rows.guard_disk, self._stack
            )
            assert isinstance(new.main_file, BufferOutput)
            plan = self._find_plan(first) if first and self._segment_count == 1 else None
            builder = SegmentBuilder(
                new.main_file,
                new.sparse_file,
                request.hints,
                self._reserve_memory(),
                self._remaining_count,
                rows.check_interrupt,
                plan,
                self._scratch,
            )
            self._current = builder, new
        return self._current[0]

    def _reserve_memory(self) -> int:
        """Return a builder's limit, and reserve its peak."""
        cache = self._packer.cache
        if self._memory_bytes is None:
            limit = max(cache.count_unreserved_bytes() // _BUILD_PEAK_FACTOR, _MINIMUM_BUILD_BYTES)
            self._memory_bytes = limit = min(limit, self._packer.memory_bytes)
            peak_bytes = min(
                _BUILD_PEAK_FACTOR * limit, _BUILD_BYTES_PER_ROW * self._remaining_count
            )
            self._stack.enter_context(cache.reserve_memory(peak_bytes))
            self._scratch.set_limit(limit)
        return self._memory_bytes

    def _find_plan(self, first: Batch) -> ColumnPlan | None:
        """Return the plan of the largest similar segment, so that the two can be joined later."""
        names = self._request.hints.list_names().intersection(first.columns)
        similar = [
            item for item in self._records if names <= item.roles.keys() <= first.columns.keys()
        ]
        return max(similar, key=lambda item: count_rows(item.sources)).plan if similar else None

    def _select_columns(self, batch: Batch) -> Batch:
        if self._names is None:
            hinted_names = self._request.hints.list_names()
            self._names = choose_columns(batch, hinted_names, self._read_periods(batch))
        columns = view_compactly(batch.columns)
        names = [
            name for name, x in columns.compact.items() if name in self._names and is_packable(x)
        ]
        if not names:
            raise PackingError("The table is wide, and no job has used its columns yet.")
        return replace(batch, columns=columns.select_columns(names))

    def _read_periods(self, first: Batch) -> list[Batch]:
        """Return the first rows of two successive periods of a series, if the group has any."""
        rows = self._rows
        ranges = find_successive_periods(
            self._ranges, partial(rows.reader.find_files, rows.dataset)
        )

        def read_head(block_id: str, start: int, stop: int) -> Batch:
            if (block_id, start) == (first.block_id, first.start):
                return first
            head = block_id, start, min(stop, start + COMPARED_ROW_COUNT)
            return next(
                rows.select_ranges([head], None).iterate_batches(list(first.columns), False)
            )

        return [] if first.merged_ranges else [read_head(*item) for item in ranges]

    @contextmanager
    def _handle_failure(self) -> Iterator[None]:
        """No result depends on a segment, so a commit continues without it."""
        try:
            yield
            return
        except _BUILD_ERRORS as error:
            logger.info("segment_not_built", dataset=self._rows.dataset, cause=repr(error))
        except Exception:
            logger.exception("segment_not_built", dataset=self._rows.dataset)
        self._has_failed, self._current = True, None
        self._stack.close()
