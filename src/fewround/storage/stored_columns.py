"""Decoded columns in the disk cache, used while loading them is faster than decoding.

A task only notes the columns that it uses; they are saved in idle time. A key names the block,
whose hash covers the file's bytes and so the column's stored type. See journal/columns-on-disk.md.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from fewround.columns.construction import count_column_bytes
from fewround.protocol.rows import Column
from fewround.storage.cache import CacheKey
from fewround.storage.records import MINIMUM_SEGMENT_ROWS
from fewround.storage.timed_loads import DiskKeys, TimedLoads, TimedValue, exceeds_page_cache

# A block and its start and stop rows, or the first block and the id of a merged batch.
RowsKey = tuple[str, int, int] | tuple[str, str]
ColumnReader = Callable[[Sequence[str]], Mapping[str, Column]]  # omits those that it cannot read


class StoredColumn(TimedValue, frozen=True):
    column: Column


@dataclass(slots=True)
class _UsedRows:
    read_columns: ColumnReader
    block_ids: Sequence[str]  # of a merged batch
    byte_counts: dict[str, int] = field(default_factory=dict)  # by column name
    unsaved_names: set[str] = field(default_factory=set)


class StoredColumns:
    """Thread-safe, as each update is one operation on a dictionary or only affects an estimate."""

    def __init__(self, loads: TimedLoads) -> None:
        self._loads, self._disk_cache = loads, loads.disk_cache
        self._used_rows: dict[RowsKey, _UsedRows] = {}
        self._row_seconds: dict[str, float] = {}  # by column name: the latest decoding time per row

    def can_load(self, rows: RowsKey, name: str) -> bool:
        return self._loads.has_credit and self._disk_cache.has_value(*get_disk_keys(rows, name))

    def prefetch_columns(self, rows: RowsKey, names: Iterable[str]) -> None:
        self._loads.prefetch_values(get_disk_keys(rows, name) for name in names)

    def load_column(self, rows: RowsKey, name: str, row_count: int) -> Column | None:
        if row_count < MINIMUM_SEGMENT_ROWS or not self._loads.has_credit:
            return None
        stored = self._loads.load_value(get_disk_keys(rows, name), StoredColumn)
        if stored is None and (used := self._used_rows.get(rows)):
            used.byte_counts.pop(name, None)  # so that the column is saved after its next use
        return None if stored is None else stored.column

    def record_decoding(self, name: str, row_count: int, seconds: float) -> None:
        self._row_seconds[name] = seconds / row_count
        self._loads.record_decoding(seconds)

    def record_use(
        self,
        rows: RowsKey,
        columns: dict[str, Column],
        reader: ColumnReader,
        block_ids: Sequence[str],
    ) -> None:
        used = self._used_rows.get(rows)
        if not self._disk_cache.is_enabled or (used and used.byte_counts.keys() >= columns.keys()):
            return
        for name, column in columns.items():
            if len(column.values) >= MINIMUM_SEGMENT_ROWS:
                used = self._used_rows.setdefault(rows, _UsedRows(reader, block_ids))
                used.byte_counts[name] = count_column_bytes(column)
                used.unsaved_names.add(name)

    def retain_blocks(self, block_ids: set[str]) -> None:
        for rows, used in list(self._used_rows.items()):
            if not block_ids.issuperset((rows[0], *used.block_ids)):
                self._used_rows.pop(rows, None)

    def save_columns(self, check_interrupt: Callable[[], None]) -> None:
        """Save the used columns, if they will stay in the page cache or the device is fast."""
        used_rows = list(self._used_rows.items())
        byte_count = sum(sum(list(used.byte_counts.values())) for _, used in used_rows)
        needs_device_timing = exceeds_page_cache(byte_count * self._disk_cache.process_count)
        for rows, used in used_rows:
            unsaved_names = list(used.unsaved_names)
            names = [
                n for n in unsaved_names if not self._disk_cache.has_value(*get_disk_keys(rows, n))
            ]
            if names and not self._loads.has_credit:
                return
            check_interrupt()
            for name, column in used.read_columns(names).items() if names else ():
                check_interrupt()
                seconds = self._row_seconds.get(name, 0.0) * len(column.values)
                stored = StoredColumn(column, decoding_seconds=seconds)
                if not self._loads.save_value(get_disk_keys(rows, name), stored, used.block_ids):
                    return
            if names and needs_device_timing:
                all_keys = [get_disk_keys(rows, name) for name in names]
                if not self._loads.is_device_faster(all_keys, StoredColumn):
                    return
                needs_device_timing = False
            used.unsaved_names.difference_update(unsaved_names)


def get_cache_key(rows: RowsKey, name: str) -> CacheKey:
    return (*rows, name) if len(rows) == 3 else (rows[0], rows[1], name)


def get_disk_keys(rows: RowsKey, name: str) -> DiskKeys:
    return rows[0], f"column {rows[1:]} {name}"
