"""One core's view of the segments: those in the store, and those that only it has in memory."""

import secrets
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Set
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import structlog
from msgspec.structs import replace

from fewround.blocks.caches.derived_store import DerivedStore, compute_code_version
from fewround.blocks.reading.reader import BlockReader
from fewround.cache_files import RESOURCE_ERROR_NUMBERS, load_cached_value, save_cached_value
from fewround.columns.memory import POOL
from fewround.passes.pack_request import PackRequest
from fewround.protocol.messages import RowRange
from fewround.segments.buffers import BufferDamagedError, create_segment
from fewround.segments.format import Segment
from fewround.segments.memory_account import UNCHARGED_CACHE_BYTES, MemoryAccount
from fewround.worker.segments.files import (
    BufferFile,
    BufferOutput,
    PackingError,
    open_buffer,
)
from fewround.worker.segments.records import (
    BufferRecord,
    SegmentChooser,
    SegmentRecord,
    SourceDigest,
)
from fewround.worker.segments.residency import OpenSegment, divide_memory, is_displaced, record_use
from fewround.worker.segments.task_memory import DiskGuard

# A segment of a worker's own rows evicts entries that are unused for this long. Those of replicas
# are given this age, and evict only entries that nothing has needed for days.
REPLICA_AGE_SECONDS = 3600.0
_ABANDONED_SECONDS = 3 * 86400.0
CACHED_BYTES_PER_ROW = 32  # of a typical model's columns
_RECORD_NAME = "record"
_BUFFER_NAMES = "main", "sparse", "former-sparse"
_RESIDENT_SHARE = 7 / 8  # of the cache, so that the columns of a night's rows still fit
_PLAN_SHARE = 3 / 4  # of what segments and reservations leave, for the same reason
_WORKING_SHARE = 1 / 2  # of the cache; the rest is the margin for the running task
_BUILD_ALLOWANCE_BYTES = 2**29  # beside the cache, for all reservations of a core
_TABLE_ALLOWANCE_BYTES = 2**28  # of those; unlike a builder, a pass uses all that it reserves

logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class NewSegment:
    """The outputs of a segment that is being built."""

    directory: Path | None  # None in memory
    main_file: BufferOutput | BufferFile  # the latter if another segment shares it
    sparse_file: BufferOutput


class SegmentCache(MemoryAccount):
    """The account of the column cache's capacity.

    Working memory precedes resident segments, those the kernels' plans, and those the columns.
    """

    def __init__(self, reader: BlockReader, store: DerivedStore, allowance_bytes: int) -> None:
        """Working memory beyond `allowance_bytes` takes the cache's space."""
        super().__init__()
        self._allowance_bytes, self._working_bytes = allowance_bytes, 0
        self._reader, self._configured_bytes = reader, reader.cache.total_bytes
        self.store = store
        self._records: dict[str, SegmentRecord] = {}  # of the store, by id
        self._open: dict[str, OpenSegment] = {}  # by id
        self._reservations: list[
            int
        ] = []  # of each builder, and of a task's large items and tables
        self._table_reservations: list[int] = []  # those of the tables alone
        self._dataset = ""  # of the segment that was used last
        self._lock = threading.Lock()  # of the division of the memory
        self.chooser = SegmentChooser()

    def list_records(self) -> list[SegmentRecord]:
        """Return all segments, and close those that have left the store."""
        records = {}
        for name in self.store.list_segments():
            path = self.store.get_segment_path(name) / _RECORD_NAME
            with suppress(OSError):  # a later call lists it
                if record := self._records.get(name) or load_cached_value(
                    path, _get_record_key(name), SegmentRecord, RESOURCE_ERROR_NUMBERS
                ):
                    records[name] = record
                else:
                    self.store.remove_segment(name)
        self._records = records
        for key, item in list(self._open.items()):
            if not (item.record.is_in_memory or key in records):
                self._close_segment(key)
        opened = {key: replace(item.record, core_index=0) for key, item in list(self._open.items())}
        return list((records | opened).values())

    def remove_segments(self, segment_ids: Iterable[str]) -> None:
        """A task that is reading one keeps its files open."""
        for segment_id in segment_ids:
            self.store.remove_segment(segment_id)
            self._close_segment(segment_id)

    def open_segment(
        self, record: SegmentRecord, guard: DiskGuard, is_borrowed: bool
    ) -> OpenSegment | None:
        """Return None if the segment cannot be opened, and remove it if it is damaged.

        One whose rows `is_borrowed` from another worker stays a replica, on disk and in memory.
        """
        if opened := self.borrow_segment(record, guard):
            with suppress(BufferDamagedError):
                self._admit_segment(opened, is_borrowed)
                self.store.mark_used(record.id, REPLICA_AGE_SECONDS * opened.files[0].is_borrowed)
                return opened
        return None

    def borrow_segment(self, record: SegmentRecord, guard: DiskGuard) -> OpenSegment | None:
        """Like `open_segment`, but only the caller keeps it, and it reads no item yet."""
        if opened := self._open.get(record.id):
            return opened
        known = {file.record: file for file in self._list_files()}  # may share the main buffer
        files: list[BufferFile] = []
        for name, buffer in zip(_BUFFER_NAMES, record.buffers, strict=False):
            try:
                if (file := known.get(buffer)) is None:
                    with guard():
                        content = open_buffer(self.store.get_segment_path(record.id) / name, buffer)
                    file = BufferFile(content, buffer, not files, self._remove_damaged_segments)
            except (OSError, BufferDamagedError) as error:
                if not (isinstance(error, OSError) and error.errno in RESOURCE_ERROR_NUMBERS):
                    self._remove_damaged_segment(record.id)
                return None
            files.append(file)
        return OpenSegment(replace(record, core_index=None), files, _create_segment(*files))

    def demote_segments(self, dataset: str, own_ids: Set[str]) -> None:
        """Let the other segments of `dataset` give way, as after a move of their rows."""
        items = [item for item in list(self._open.values()) if item.record.dataset == dataset]
        own_files = {file for item in items if item.record.id in own_ids for file in item.files}
        for file in {file for item in items for file in item.files} - own_files:
            file.is_borrowed = True

    def has_unchanged_rows(self, dataset: str, ranges: Iterable[RowRange]) -> bool:
        return all(self._reader.has_unchanged_rows(dataset, *rows) for rows in ranges)

    def count_free_bytes(self) -> int:
        """Return the part of the cache's capacity that neither columns nor segments use."""
        return max(self._reader.cache.capacity_bytes - self._reader.cache.used_bytes, 0)

    def count_unreserved_bytes(self) -> int:
        """Return what another builder can reserve without an eviction.

        It omits the measured working memory, which includes the buffers that the builder reuses.
        """
        cache, reserved_bytes = self._reader.cache, sum(self._reservations)
        segment_bytes = min(self._count_open_bytes(), self._count_allowed_bytes())
        plan_bytes = max(self.part_cache.count_bytes() - UNCHARGED_CACHE_BYTES, 0)
        free_bytes = max(cache.total_bytes - cache.used_bytes - segment_bytes - plan_bytes, 0)
        return max(free_bytes + _BUILD_ALLOWANCE_BYTES - reserved_bytes, 0)

    def count_cached_bytes(self) -> int:
        """Return the size of the columns, segments and plans that are in memory."""
        segment_bytes = sum(file.count_loaded_bytes() for file in self._list_files())
        return self._reader.cache.used_bytes + segment_bytes + self.part_cache.count_bytes()

    def compute_working_limit(self) -> int:
        """Return the working memory above which the core has a shortage.

        Apart from reservations, it may take half of the cache's space that no segment needs.
        """
        total_bytes = self._reader.cache.total_bytes
        free_bytes = max(total_bytes - self._count_open_bytes(), 0)
        cache_bytes = min(sum(self._reservations) + free_bytes // 2, _WORKING_SHARE * total_bytes)
        return self._allowance_bytes + int(cache_bytes)

    def limit_capacity(self, byte_count: int) -> None:
        """Shrink or restore the cache, so that it fits in `byte_count` with the allowance."""
        total_bytes = min(max(byte_count - self._allowance_bytes, 0), self._configured_bytes)
        if total_bytes != self._reader.cache.total_bytes:
            self._reader.cache.total_bytes = total_bytes
            self._divide_memory()

    def charge_working_memory(self, byte_count: int) -> None:
        """`byte_count` is measured, so it includes the allocated part of each reservation."""
        former_bytes, self._working_bytes = self._count_reserved_bytes(), byte_count
        if self._count_reserved_bytes() != former_bytes:
            self._divide_memory()
        free_bytes = self._reader.cache.total_bytes + self._allowance_bytes - byte_count
        in_memory = [item for item in list(self._open.values()) if item.record.is_in_memory]
        while in_memory and self._count_resident_bytes() > free_bytes:
            self._close_segment(in_memory.pop().record.id)  # its files are read instead

    def count_available_bytes(self) -> int:
        """A pass evicts no segment, which the next pass would have to read again."""
        free_bytes = self._reader.cache.total_bytes - self._count_resident_bytes()
        return free_bytes + self._count_unused_allowance()

    @contextmanager
    def reserve_tables(self, byte_count: int) -> Iterator[None]:
        self._table_reservations.append(byte_count)
        self._working_bytes += byte_count  # the pass fills it before the next measurement
        with self.reserve_memory(byte_count):
            try:
                yield
            finally:
                self._table_reservations.remove(byte_count)
                self._working_bytes -= byte_count

    def charge_part_cache(self) -> None:
        if self.part_cache.count_bytes() > UNCHARGED_CACHE_BYTES:
            self._limit_columns()

    def release_plans(self) -> None:
        """Return the bytes of the kernels' plans to the column cache."""
        self.part_cache.evict_values(UNCHARGED_CACHE_BYTES)
        self._limit_columns()

    @contextmanager
    def reserve_memory(self, byte_count: int) -> Iterator[None]:
        """Take `byte_count` bytes from the allowance, free space, columns and segments."""
        self._reservations.append(byte_count)
        try:
            self._divide_memory()
            yield
        finally:
            self._reservations.remove(byte_count)
            self._limit_columns()

    def evict_packed_columns(self, row_count: int) -> None:
        """Evict columns of rows that have a segment, so that new rows reuse their pages."""
        records = [item.record for item in list(self._open.values())]
        block_ids = {rows[0] for record in records for rows in record.sources}
        self._reader.cache.evict_columns(row_count * CACHED_BYTES_PER_ROW, block_ids)

    def create_segment(
        self,
        expected_bytes: float,
        is_replica: bool,
        guard: DiskGuard,
        stack: ExitStack,
        base: OpenSegment | None = None,
    ) -> NewSegment:
        """Return outputs in the store or else in memory, or raise `PackingError`.

        `stack` removes them, unless `add_segment` has published them. The new segment shares the
        main buffer of any `base`, which it will replace, so it may evict a replica.
        """
        unused_seconds = _ABANDONED_SECONDS if is_replica and not base else REPLICA_AGE_SECONDS
        may_store = not (base and base.record.is_in_memory)
        with guard(), suppress(OSError):
            if may_store and self.store.has_space(expected_bytes, unused_seconds):
                directory = self.store.create_unfinished_segment()
                stack.callback(shutil.rmtree, directory, ignore_errors=True)
                reserve = partial(self.store.reserve_space, unused_seconds=unused_seconds)
                main_path, sparse_path = (directory / name for name in _BUFFER_NAMES[:2])
                if base:
                    main_path.hardlink_to(
                        self.store.get_segment_path(base.record.id) / main_path.name
                    )
                main_file = base.files[0] if base else BufferOutput(main_path, reserve, guard)
                return NewSegment(directory, main_file, BufferOutput(sparse_path, reserve, guard))
        used_bytes = self._count_resident_bytes()
        if is_replica or used_bytes + expected_bytes >= self._count_allowed_bytes():
            raise PackingError("The segment exceeds the space that is left.")

        def reserve_memory(byte_count: int) -> bool:
            nonlocal used_bytes
            if (used_bytes := used_bytes + byte_count) > self._count_allowed_bytes():
                return False
            self._limit_columns(used_bytes)
            return True

        stack.callback(self._limit_columns)
        main_file = base.files[0] if base else BufferOutput(None, reserve_memory, guard)
        return NewSegment(None, main_file, BufferOutput(None, reserve_memory, guard))

    def add_segment(
        self,
        new: NewSegment,
        dataset: str,
        request: PackRequest,
        get_digests: Callable[[SegmentRecord], Iterable[SourceDigest | None]],
        former: OpenSegment | None = None,
    ) -> SegmentRecord:
        """Publish a segment whose outputs are complete. It shares the claims of any `former`."""
        main = new.main_file
        if isinstance(main, BufferOutput):
            main = BufferFile(*main.finish_buffer(), True, self._remove_damaged_segments)
        sparse = BufferFile(*new.sparse_file.finish_buffer(), False, self._remove_damaged_segments)
        files = (main, sparse, former.files[1]) if former else (main, sparse)
        segment = _create_segment(*files)
        replaced = set(former.record.sources).difference(segment.sources) if former else ()
        record = SegmentRecord(
            f"{time.time_ns():020d}-{secrets.token_hex(8)}",
            dataset,
            segment.sources,
            segment.column_names,
            segment.plan,
            request.hints,
            segment.merged_row_count,
            tuple(file.record for file in files),
            (),
            is_in_memory=new.directory is None,
            replaced_sources=tuple(sorted(replaced)),
        )
        record = replace(record, digests=tuple(get_digests(record)))
        if new.directory:
            if former:
                path = self.store.get_segment_path(former.record.id) / _BUFFER_NAMES[1]
                (new.directory / _BUFFER_NAMES[2]).hardlink_to(path)
            save_cached_value(
                new.directory / _RECORD_NAME, _get_record_key(record.id), record, is_synced=False
            )
            new.directory.rename(self.store.get_segment_path(record.id))
        if request.is_replica:
            self.store.mark_used(record.id, REPLICA_AGE_SECONDS)
        else:
            self._admit_segment(OpenSegment(record, files, segment), False)
        return record

    def _remove_damaged_segment(self, segment_id: str) -> None:
        if segment_id in {*self._open, *self.store.list_segments()}:  # else it has been removed
            logger.warning("segment_damaged", path=str(self.store.get_segment_path(segment_id)))
        self.remove_segments([segment_id])

    def _remove_damaged_segments(self, buffer: BufferRecord) -> None:
        opened = {key: item.record for key, item in list(self._open.items())}
        for segment_id, record in (self._records | opened).items():
            if buffer in record.buffers:
                self._remove_damaged_segment(segment_id)

    def _admit_segment(self, opened: OpenSegment, is_borrowed: bool) -> None:
        """Open it, and read those of its arrays that stay in memory."""
        record_use(opened.files, is_borrowed)
        is_new = self._open.get(opened.record.id) is not opened
        self._open[opened.record.id], self._dataset = opened, opened.record.dataset
        if is_new or any(file.missing_bytes for file in opened.files):
            self._divide_memory()
            for item in list(self._open.values()):
                if item is not opened and is_displaced(item):
                    self._close_segment(item.record.id)
        for file in opened.files:
            file.load_arrays()

    def _divide_memory(self) -> None:
        with self._lock:
            limit_bytes = self._reader.cache.total_bytes - self._count_reserved_bytes()
            limit_bytes = min(limit_bytes, self._count_allowed_bytes())
            divide_memory(list(self._open.values()), limit_bytes, self._dataset)
        self._limit_columns()

    def _close_segment(self, segment_id: str) -> None:
        """Its arrays go at once, whatever still refers to it."""
        if closed := self._open.pop(segment_id, None):
            with self._lock:
                for file in set(closed.files) - self._list_files():
                    file.limit_arrays(0)
            self._limit_columns()

    def _limit_columns(self, segment_bytes: int | None = None) -> None:
        """Leave the column cache what `segment_bytes`, or the resident segments, do not take."""
        if segment_bytes is None:
            segment_bytes = self._count_resident_bytes()
        cache, used_bytes = self._reader.cache, segment_bytes + self._count_reserved_bytes()
        limit_bytes = int(_PLAN_SHARE * max(cache.total_bytes - used_bytes, 0))
        plan_bytes = self.part_cache.evict_values(UNCHARGED_CACHE_BYTES + limit_bytes)
        if cache.reserve_bytes(used_bytes + max(plan_bytes - UNCHARGED_CACHE_BYTES, 0)):
            POOL.release_memory(cache.capacity_bytes - cache.used_bytes)

    def _count_resident_bytes(self) -> int:
        return _count_bytes(self._list_files())

    def _count_open_bytes(self) -> int:
        return sum(file.total_bytes for file in self._list_files())

    def _count_reserved_bytes(self) -> int:
        return max(-self._count_unused_allowance(), 0)

    def _count_unused_allowance(self) -> int:
        """It is negative if working memory takes bytes of the cache."""
        return min(
            self._allowance_bytes - self._working_bytes,
            _BUILD_ALLOWANCE_BYTES - sum(self._reservations),
            _TABLE_ALLOWANCE_BYTES - sum(self._table_reservations),
        )

    def _count_allowed_bytes(self) -> int:
        return int(_RESIDENT_SHARE * self._reader.cache.total_bytes)

    def _list_files(self) -> set[BufferFile]:
        return {file for item in list(self._open.values()) for file in item.files}


def _create_segment(main: BufferFile, sparse: BufferFile, *former: BufferFile) -> Segment:
    return create_segment(main.reader, sparse.reader, main, sparse, *former)


def _get_record_key(segment_id: str) -> str:
    return f"{compute_code_version().hex()} {segment_id}"


def _count_bytes(files: Iterable[BufferFile]) -> int:
    return sum(file.resident_bytes for file in files)
