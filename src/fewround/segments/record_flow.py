"""When rows become records, when records are finished, and when those become a part.

Rows that repeat no earlier ones go straight to the staging planes. If later rows turn out to repeat
them, as in a second month, they are recalled into the merge table. Records leave that table once
they are older than the distance at which rows repeat, so it holds little more than one period.
"""

from collections.abc import Callable

import numpy as np

from fewround.segments.entries import EntryTable
from fewround.segments.histories import Trie
from fewround.segments.merging import MAXIMUM_RECORD_COUNT, MergeTable
from fewround.segments.records import (
    HISTORY_WORD_COUNT,
    TILE_ROW_COUNT,
    RecordFormat,
    Words,
    create_tile,
    gather_records,
)
from fewround.segments.scratch import Scratch
from fewround.segments.staging import MAXIMUM_PART_SIZE, Staging, compact_nodes

_MAXIMUM_TABLE_SHARE = 0.8  # of the memory
_LOOKUP_BYTES = 12  # of a record in the log, the hash table and the lists of finished records
_INITIAL_TABLE_SIZE = 2**21


class RecordFlow:
    def __init__(
        self,
        record_format: RecordFormat,
        entries: EntryTable,
        memory_bytes: int,
        expected_row_count: int,
        scratch: Scratch,
        write_part: Callable[[Staging, Trie], None],
        check_interrupt: Callable[[], None],
    ) -> None:
        self.row_count = 0
        self.tile = create_tile(record_format.word_count)  # the input of `add_rows` and `add_slots`
        self._format, self._entries = record_format, entries
        self._memory_bytes, self._expected_row_count = memory_bytes, expected_row_count
        self._write_part, self._check_interrupt = write_part, check_interrupt
        self._table = MergeTable(self._compute_capacity(), record_format.word_count, scratch)
        self._table_limit = _INITIAL_TABLE_SIZE  # from which finished records are looked for
        self._peak_table_size = 0
        self._staging = Staging(scratch)
        self._recallable_count = 0  # the last records of `_staging`, which are the last rows
        self._recalled_bytes = 0  # the most at once; the planes keep their pages
        self._packed_count = self._slot_bytes = 0
        self._period_start = self._previous_period_start = 0  # rows

    @property
    def trie(self) -> Trie:
        return self._table.trie

    def start_period(self) -> None:
        """Keep the records of the period that ends here until the next one has ended."""
        self._previous_period_start, self._period_start = self._period_start, self.row_count

    def update_format(self, slot_bytes: int) -> None:
        """`slot_bytes` is the size of a record whose columns are unpacked, as in a part."""
        self._slot_bytes = slot_bytes
        if self._format.word_count > len(self.tile):
            self.tile = create_tile(self._format.word_count)
            capacity = max(self._compute_capacity(), self._table.record_count)
            self._table.widen_records(capacity, len(self.tile))

    def add_rows(self, nodes: Words) -> None:
        """Add one source row from `tile` for each of `nodes`; see `MergeTable.merge_rows`."""
        self._check_interrupt()
        count = len(nodes)
        if self._table.log_rows(self.tile, count):
            self._recall_rows(count)
            self._make_room()
            self._table.merge_rows(self.tile, nodes)
        else:
            self.tile[0, :count] = nodes
            self._stage_records(self.tile, count, 1)
            self._recallable_count += count
        self.row_count += count

    def add_slots(self, count: int) -> None:
        """Add rows of `tile` that have their histories. Later rows may continue any of them."""
        self._check_interrupt()
        self._recallable_count = 0
        if self._table.record_count + count > self._table.capacity:
            self._finish_indices(np.arange(self._table.record_count // 4, dtype=np.uint32))
        self._table.add_records(self.tile, count)

    def finish_records(self) -> None:
        """Write all records into parts, and start a new trie."""
        self._table.release_index()
        remaining_count = self._staging.record_count + self._table.record_count
        self._expected_row_count = self._packed_count + remaining_count
        self._finish_indices(self._table.select_records(2**32, 0))
        self._write_staging()
        self._table.trie = Trie()

    def _compute_capacity(self) -> int:
        record_bytes = 4 * self._format.word_count + _LOOKUP_BYTES
        capacity = int(_MAXIMUM_TABLE_SHARE * self._memory_bytes / record_bytes)
        return min(max(capacity, 8 * TILE_ROW_COUNT), MAXIMUM_RECORD_COUNT)

    def _compute_part_size(self) -> int:
        """Return the size at which parts fit in the memory that is left, and are about equal."""
        table_bytes = self._peak_table_size * (4 * self._format.word_count + _LOOKUP_BYTES)
        plane_count = max(len(self._staging.planes), len(self.tile) - HISTORY_WORD_COUNT) + 2
        record_bytes = max(4 * plane_count, self._slot_bytes)
        size = max(self._memory_bytes - table_bytes, self._recalled_bytes) // record_bytes
        size = min(max(size, TILE_ROW_COUNT), MAXIMUM_PART_SIZE - TILE_ROW_COUNT)
        if (remaining_count := self._expected_row_count - self._packed_count) > size:
            return -(-remaining_count // -(-remaining_count // size))
        return size

    def _recall_rows(self, logged_count: int) -> None:
        """Move the rows back that were staged just before the last `logged_count`."""
        table, staging = self._table, self._staging
        room = max(table.capacity - table.record_count - TILE_ROW_COUNT, 0)
        count, self._recallable_count = min(self._recallable_count, room), 0
        if not count:
            return
        tile, stop = create_tile(len(self.tile)), staging.record_count
        for start in range(stop - count, stop, TILE_ROW_COUNT):
            self._check_interrupt()
            size = min(stop - start, TILE_ROW_COUNT)
            staging.read_records(start, start + size, tile)
            table.append_rows(tile, size, stop - start + logged_count)
        staging.record_count -= count
        self._recalled_bytes = max(self._recalled_bytes, 4 * len(staging.planes) * count)

    def _make_room(self) -> None:
        table, log = self._table, self._table.log
        self._peak_table_size = max(self._peak_table_size, table.record_count)
        is_full = table.record_count + TILE_ROW_COUNT > table.capacity
        if is_full:
            first_row = self.row_count - (log.mean_distance * 5 // 4 or self.row_count)
        elif table.record_count >= self._table_limit and log.maximum_distance:
            first_row = self.row_count - log.maximum_distance * 5 // 4
            if self._period_start:
                first_row = min(first_row, self._previous_period_start)
        else:
            return
        entry_limit = self._entries.find_source_start(first_row)
        self._finish_indices(table.select_records(entry_limit, is_full * table.capacity // 8))
        self._table_limit = max(2 * table.record_count, _INITIAL_TABLE_SIZE)

    def _finish_indices(self, indices: Words) -> None:
        """Move these records of the table to the staging planes."""
        tile, self._recallable_count = create_tile(len(self.tile)), 0
        self._peak_table_size = max(self._peak_table_size, self._table.record_count)
        for start in range(0, len(indices), TILE_ROW_COUNT):
            self._check_interrupt()
            records = indices[start : start + TILE_ROW_COUNT]
            gather_records(self._table.records, records, tile)
            self._stage_records(tile, len(records), compact_nodes(tile, len(records)))
        self._table.remove_records(indices)

    def _stage_records(self, tile: Words, count: int, node_count: int) -> None:
        if self._staging.record_count >= self._compute_part_size():
            self._write_staging()
        self._staging.add_records(tile, count, node_count, self._format.used_word_count)

    def _write_staging(self) -> None:
        if self._staging.record_count:
            self._write_part(self._staging, self.trie)
        self._packed_count += self._staging.record_count
        self._recallable_count = 0
        self._staging.clear()
