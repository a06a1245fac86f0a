"""Decoded columns in the disk cache, used while loading them is faster than decoding.

A task only notes the columns that it uses; they are saved in idle time. A key names the block,
whose hash covers the file's bytes and so the column's stored type. See journal/columns-on-disk.md.
"""

import resource
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import psutil
from msgspec import Struct

from fewround.columns.construction import count_column_bytes
from fewround.protocol.rows import Column
from fewround.resources import read_memory_limit
from fewround.storage.cache import CacheKey
from fewround.storage.disk_cache import DiskCache
from fewround.storage.records import MINIMUM_SEGMENT_ROWS

# A block and its start and stop rows, or the first block and the id of a merged batch.
RowsKey = tuple[str, int, int] | tuple[str, str]
ColumnReader = Callable[[Sequence[str]], Mapping[str, Column]]  # omits those that it cannot read

_QUOTA_SHARE = 0.75  # the rest is for samples and layouts, which save more time for each byte
_MAXIMUM_CREDIT_SECONDS = 0.1  # so a disk that becomes slow costs this much, and one more load
_RETRY_SHARE = 0.02  # of the decoding time, which is spent on trying a slow disk again
_PAGE_CACHE_SHARE = 0.25  # of the memory; no more is assumed to stay in the page cache


class StoredColumn(Struct, frozen=True):
    column: Column
    decoding_seconds: float


@dataclass(slots=True)
class _UsedRows:
    read_columns: ColumnReader
    byte_counts: dict[str, int] = field(default_factory=dict)  # by column name
    unsaved_names: set[str] = field(default_factory=set)


class _WaitTimer:
    """Measures the time for which this thread does not run."""

    def __init__(self) -> None:
        self._input_count = resource.getrusage(resource.RUSAGE_THREAD).ru_inblock
        self._start_offset = time.perf_counter() - time.thread_time()

    def get_seconds(self) -> float:
        return time.perf_counter() - time.thread_time() - self._start_offset

    def has_read_device(self) -> bool:
        return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock > self._input_count


class StoredColumns:
    """Thread-safe, as each update is one operation on a dictionary or only affects an estimate."""

    def __init__(self, disk_cache: DiskCache) -> None:
        self._disk_cache = disk_cache
        self._used_rows: dict[RowsKey, _UsedRows] = {}
        self._row_seconds: dict[str, float] = {}  # by column name: the latest decoding time per row
        self._uses_device = False  # False while the entries are in the page cache
        # The decoding time that loads have saved, minus their waits for the device.
        self._credit_seconds = _MAXIMUM_CREDIT_SECONDS

    def can_load(self, rows: RowsKey, name: str) -> bool:
        return self._credit_seconds > 0 and self._disk_cache.has_value(*get_disk_keys(rows, name))

    def prefetch_columns(self, rows: RowsKey, names: Iterable[str]) -> None:
        if self._uses_device:
            timer = _WaitTimer()
            for name in names:
                self._disk_cache.prefetch_value(*get_disk_keys(rows, name))
            self._uses_device = timer.has_read_device()
            self._add_credit(-timer.get_seconds())

    def load_column(self, rows: RowsKey, name: str, row_count: int) -> Column | None:
        if row_count < MINIMUM_SEGMENT_ROWS or self._credit_seconds <= 0:
            return None
        stored, wait_seconds = self._time_load(rows, name)
        if stored is None:
            if used := self._used_rows.get(rows):
                used.byte_counts.pop(name, None)  # its next use has it saved again
            return None
        self._add_credit(stored.decoding_seconds - wait_seconds)
        return stored.column

    def record_decoding(self, name: str, row_count: int, seconds: float) -> None:
        self._row_seconds[name] = seconds / row_count
        self._add_credit(_RETRY_SHARE * seconds)

    def record_use(self, rows: RowsKey, columns: dict[str, Column], reader: ColumnReader) -> None:
        used = self._used_rows.get(rows)
        if not self._disk_cache.is_enabled or (used and used.byte_counts.keys() >= columns.keys()):
            return
        for name, column in columns.items():
            if len(column.values) >= MINIMUM_SEGMENT_ROWS:
                used = self._used_rows.setdefault(rows, _UsedRows(reader))
                used.byte_counts[name] = count_column_bytes(column)
                used.unsaved_names.add(name)

    def retain_blocks(self, block_ids: set[str]) -> None:
        for rows in list(self._used_rows):
            if rows[0] not in block_ids:
                self._used_rows.pop(rows, None)

    def save_columns(self, check_interrupt: Callable[[], None]) -> None:
        """Save the used columns, if they will stay in the page cache or the device is fast."""
        used_rows = list(self._used_rows.items())
        byte_count = sum(sum(list(used.byte_counts.values())) for _, used in used_rows)
        needs_probe = byte_count * self._disk_cache.process_count > _estimate_page_cache_bytes()
        for rows, used in used_rows:
            unsaved_names = list(used.unsaved_names)
            names = [
                n for n in unsaved_names if not self._disk_cache.has_value(*get_disk_keys(rows, n))
            ]
            if names and self._credit_seconds <= 0:
                return
            check_interrupt()
            for name, column in used.read_columns(names).items() if names else ():
                check_interrupt()
                seconds = self._row_seconds.get(name, 0.0) * len(column.values)
                stored = StoredColumn(column, seconds)
                if not self._disk_cache.save_value(
                    *get_disk_keys(rows, name), stored, _QUOTA_SHARE
                ):
                    return
            if names and needs_probe:
                if not self._is_device_faster(rows, names):
                    return
                needs_probe = False
            used.unsaved_names.difference_update(unsaved_names)

    def _is_device_faster(self, rows: RowsKey, names: Sequence[str]) -> bool:
        gain_seconds = 0.0
        for name in names:
            self._disk_cache.evict_pages(*get_disk_keys(rows, name))
        for name in names:
            stored, wait_seconds = self._time_load(rows, name)
            gain_seconds += (stored.decoding_seconds if stored else 0.0) - wait_seconds
        return gain_seconds > 0

    def _time_load(self, rows: RowsKey, name: str) -> tuple[StoredColumn | None, float]:
        """Also return the wait for the device, without page faults, which decoding has too."""
        timer = _WaitTimer()
        stored = self._disk_cache.load_value(*get_disk_keys(rows, name), StoredColumn)
        self._uses_device |= timer.has_read_device()
        return stored, timer.get_seconds() if self._uses_device else 0.0

    def _add_credit(self, seconds: float) -> None:
        credit_seconds = max(self._credit_seconds + seconds, -_MAXIMUM_CREDIT_SECONDS / 2)
        self._credit_seconds = min(credit_seconds, _MAXIMUM_CREDIT_SECONDS)


def get_cache_key(rows: RowsKey, name: str) -> CacheKey:
    return (*rows, name) if len(rows) == 3 else (rows[0], rows[1], name)


def get_disk_keys(rows: RowsKey, name: str) -> tuple[str, str]:
    return rows[0], f"column {rows[1:]} {name}"


def _estimate_page_cache_bytes() -> float:
    return min(psutil.virtual_memory().available, _PAGE_CACHE_SHARE * read_memory_limit())
