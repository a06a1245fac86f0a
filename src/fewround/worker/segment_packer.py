"""Builds one core's segments: from a commit's batches, from files, and from other segments."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from itertools import chain, groupby

import structlog

from fewround.columns.construction import slice_column
from fewround.columns.hashing import is_model_input
from fewround.columns.logical_types import PIECE_TIMESTAMP
from fewround.columns.operations import get_values
from fewround.passes.pack_request import PackRequest
from fewround.passes.row_hashes import HashResult
from fewround.passes.segment_selection import RemainingRows
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.rows import Batch, Column
from fewround.segments.builder import SegmentBuilder
from fewround.segments.format import SegmentMismatchError
from fewround.storage.records import MAXIMUM_KEPT_ROW_BYTES
from fewround.worker.segments.cache import NewSegment, SegmentCache
from fewround.worker.segments.files import BufferOutput, PackingError
from fewround.worker.segments.groups import group_ranges
from fewround.worker.segments.late_claims import (
    ColumnDigests,
    SparseRewriter,
    combine_digests,
    digest_columns,
)
from fewround.worker.segments.records import (
    Choice,
    Ranges,
    SegmentRecord,
    SourceDigest,
    choose_segments,
)
from fewround.worker.segments.usage import serves_hints
from fewround.worker.task_rows import TaskRows

_MAXIMUM_SEGMENT_COUNT = 16  # of one group, whose files may differ in their columns or types
_EXAMINED_ROW_COUNT = 2**12
_MAXIMUM_SPARSE_SHARE = 0.06

logger = structlog.get_logger()


class _TaskError(BaseException):
    """Carries an error of the task itself through the handlers of the builder's errors."""


class SegmentPacker:
    def __init__(self, cache: SegmentCache, memory_bytes: int) -> None:
        """`memory_bytes` limits a builder."""
        self.cache = cache
        self.memory_bytes = memory_bytes
        self.row_bytes: dict[str, float] = {}  # by dataset: of the latest segment, per source row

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

        try:
            for group in group_ranges(rows.ranges, find_files, request.is_replica):
                with ExitStack() as stack:
                    writer = _GroupWriter(self, request, rows, group, stack)
                    batches = read_batches(group if request.hashing else writer.add_segments())
                    writer.add_batches(batches)
                for _ in batches if request.hashing else ():
                    pass
        except _TaskError as error:
            if error.__cause__:
                raise error.__cause__ from None
            return None
        return result


class _GroupWriter:
    """Writes the segments of one group. After a failure it packs none of its other rows."""

    def __init__(
        self,
        packer: SegmentPacker,
        request: PackRequest,
        rows: TaskRows,
        ranges: Ranges,
        stack: ExitStack,
    ) -> None:
        self._packer, self._request, self._rows, self._stack = packer, request, rows, stack
        self._ranges = ranges
        self._remaining_count = count_rows(ranges)
        self._names = request.names
        self._has_failed = False
        self._segment_count = 0
        self._current: tuple[SegmentBuilder, NewSegment] | None = None
        self._batch_digests: dict[RowRange, list[ColumnDigests]] = {}  # by source
        self._former_records: list[SegmentRecord] = []  # whose rows have been added

    def add_segments(self) -> Ranges:
        """Add the rows that segments already have, without a decode. Return the other rows."""
        cache, rows, hints = self._packer.cache, self._rows, self._request.hints

        def add_choice(choice: Choice) -> bool:
            with rows.guard_disk():
                is_held = cache.has_unchanged_rows(rows.dataset, choice.ranges)
            if not (opened := is_held and cache.borrow_segment(choice.record, rows.guard_disk)):
                return False
            try:
                self._get_builder().add_segment(opened.segment, choice.is_selected)  # type: ignore[attr-defined]
            except SegmentMismatchError:
                return False
            self._former_records.append(choice.record)
            self._remaining_count -= count_rows(choice.ranges)
            return True

        with self._handle_failure():
            with rows.guard_disk():
                records = [item for item in cache.list_records() if serves_hints(item, hints)]
            return choose_segments(records, self._ranges, add_choice)[1]
        return ()

    def add_batches(self, batches: Iterator[Batch]) -> None:
        """Add `batches` and publish the segments. A failure leaves the later `batches` unread."""
        rows, cache, sources = self._rows, self._packer.cache, RemainingRows(self._ranges)

        def find_source(batch: Batch) -> RowRange | None:
            return None if batch.merged_ranges else sources.find_range(batch.block_id, batch.start)

        if self._has_failed:
            return
        with self._handle_failure():
            rewriter = SparseRewriter(
                cache, rows.dataset, self._request, rows.guard_disk, self._stack
            )
            for source, items in groupby(map(self._select_columns, batches), find_source):
                if source is None:
                    for batch in items:
                        self._add_batch(batch)
                else:
                    self._add_source(source, items, rewriter)
            rewriter.finish_segments()
            self._finish_segment()

    def _add_source(
        self, source: RowRange, batches: Iterator[Batch], rewriter: SparseRewriter
    ) -> None:
        first = next(batches)
        first_digests = digest_columns(first)
        items = chain([(first, first_digests)], ((item, digest_columns(item)) for item in batches))
        if match := rewriter.find_source(source, first, first_digests):
            is_single = first.row_count == source[2] - source[1]
            # After a difference in a later batch, the source is left to the next build.
            if rewriter.replace_source(*match, source, items) or not is_single:
                self._remaining_count -= source[2] - source[1]
                return
            items = chain([(first, first_digests)])
        all_digests = []
        for batch, digests in items:
            self._add_batch(batch)
            all_digests.append(digests)
        self._batch_digests[source] = all_digests

    def _add_batch(self, batch: Batch) -> None:
        try:
            self._get_builder().add_batch(batch)
        except SegmentMismatchError:
            self._finish_segment()
            self._get_builder().add_batch(batch)
        self._remaining_count -= batch.row_count

    def _finish_segment(self) -> None:
        if self._current and self._current[0].row_count:
            (builder, new), dataset = self._current, self._rows.dataset
            builder.finish()
            record = self._packer.cache.add_segment(new, dataset, self._request, self._list_digests)
            self._packer.row_bytes[dataset] = record.byte_count / count_rows(record.sources)
        self._current = None

    def _list_digests(self, record: SegmentRecord) -> list[SourceDigest | None]:
        names, digests = record.digested_names, dict[RowRange, SourceDigest | None]()
        for former in self._former_records:
            if former.digested_names == names:
                digests |= zip(former.sources, former.digests, strict=True)
        for source in self._batch_digests.keys() & record.sources:
            digests[source] = combine_digests(self._batch_digests[source], names)
        return list(map(digests.get, record.sources))

    def _get_builder(self) -> SegmentBuilder:
        if self._current is None:
            self._segment_count += 1
            if self._segment_count > _MAXIMUM_SEGMENT_COUNT:
                raise PackingError("The files differ too often in their columns or types.")
            packer, request, rows = self._packer, self._request, self._rows
            expected_bytes = self._remaining_count * packer.row_bytes.get(rows.dataset, 0.0)
            new = packer.cache.create_segment(
                expected_bytes, request.is_replica, rows.guard_disk, self._stack
            )
            assert isinstance(new.main_file, BufferOutput)
            limits = packer.memory_bytes, self._remaining_count, rows.check_interrupt
            builder = SegmentBuilder(new.main_file, new.sparse_file, request.hints, *limits)
            self._current = builder, new
        return self._current[0]

    def _select_columns(self, batch: Batch) -> Batch:
        """A wide table has only the columns that jobs have used."""
        columns = {name: item for name, item in batch.columns.items() if _is_packable(item)}
        if self._names is None:
            inputs = (item for item in columns.values() if is_model_input(item) and _is_dense(item))
            is_wide = sum(column.values.itemsize for column in inputs) > MAXIMUM_KEPT_ROW_BYTES
            self._names = self._request.hints.list_names() if is_wide else frozenset(columns)
        if not (columns := {name: item for name, item in columns.items() if name in self._names}):
            raise PackingError("The table is wide, and no job has used its columns yet.")
        return replace(batch, columns=columns)

    @contextmanager
    def _handle_failure(self) -> Iterator[None]:
        """No result depends on a segment, so a commit continues without it."""
        try:
            yield
            return
        except (PackingError, SegmentMismatchError, OSError, MemoryError) as error:
            logger.info("segment_not_built", dataset=self._rows.dataset, cause=repr(error))
        except Exception:
            logger.exception("segment_not_built", dataset=self._rows.dataset)
        self._has_failed, self._current = True, None
        self._stack.close()


def _is_dense(column: Column) -> bool:
    """Return False if nearly all of the first rows are zero or null, as those of a claim count."""
    head = slice_column(column, 0, min(len(column.values), _EXAMINED_ROW_COUNT))
    is_set = get_values(head) != 0
    return bool(
        (is_set if head.nulls is None else is_set & ~head.nulls).mean() > _MAXIMUM_SPARSE_SHARE
    )


def _is_packable(column: Column) -> bool:
    """Return whether `column` has the values that every file with its block's id has."""
    is_exact = not column.is_digest and column.stored_type != PIECE_TIMESTAMP
    return is_exact and column.kind != "unsupported"
