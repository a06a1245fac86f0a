"""The state of a builder whose columns have their roles."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import Raw
from numpy.typing import NDArray

from fewround.columns.row_loops import gather_entries
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column
from fewround.segments.buffers import BufferWriter, OutputFile
from fewround.segments.codes import BitCoder, Coder, DictionaryCoder, check_types
from fewround.segments.entries import EntryTable, RowEntries
from fewround.segments.format import ColumnPlan, Segment, SegmentMismatchError
from fewround.segments.histories import IRREGULAR_BIT, Trie
from fewround.segments.merging import MAXIMUM_RECORD_COUNT, MergeTable
from fewround.segments.packing import pack_records
from fewround.segments.records import (
    HISTORY_WORD_COUNT,
    TILE_ROW_COUNT,
    RecordLayout,
    TileEncoder,
    create_tile,
)
from fewround.segments.roles import SAMPLE_ROW_COUNT
from fewround.segments.scratch import Scratch
from fewround.segments.slot_import import SlotReader
from fewround.segments.sparse import SparseBuilder, extract_sparse_rows

_TABLE_SHARE = 0.66  # of the memory; the rest is for packing a part
_LOOKUP_BYTES = 12  # of a record in the log, the hash table and the list of the oldest
_PACKING_BYTES = 4  # of a record in a part's arrays, beyond its own size
_MAXIMUM_PART_SIZE = 2**24 + 2**21
# Beyond these, the first rows were not typical, and a new segment chooses better roles.
_MAXIMUM_CODE_COUNT = 2**17
_MAXIMUM_LABEL_COUNT = 2**21
_MAXIMUM_ENTRY_COUNT = 2**21
_MAXIMUM_SPARSE_SHARE = 0.5
_MAXIMUM_NODE_COUNT = 2**21  # beyond it, all records are packed and the trie starts again
_MAXIMUM_EXPANSION = 2  # the rows for each slot of a segment whose rows are merged again


@dataclass(frozen=True)
class PackerSettings:
    file: OutputFile
    sparse_file: OutputFile
    memory_bytes: int
    expected_row_count: int
    check_interrupt: Callable[[], None]
    scratch: Scratch


class Packer:
    def __init__(
        self, settings: PackerSettings, plan: ColumnPlan, column_names: Sequence[str]
    ) -> None:
        self.row_count = 0
        self._settings = settings
        self._plan = plan
        self._column_names = tuple(column_names)
        self._writer = BufferWriter(settings.file)
        self._sparse = SparseBuilder(settings.sparse_file, plan.roles)
        self._sources: list[RowRange] = []
        self._types: Mapping[str, Column] = {}
        self._coders: dict[str, Coder] = {
            name: DictionaryCoder() if name in plan.dictionary_names else BitCoder()
            for name in plan.list_names("key")
        }
        self._entries = EntryTable(plan.list_names("entry"), plan.measure_names)
        self._layout = RecordLayout()
        self._tile = create_tile(self._layout.word_count)
        self._part_size, capacity = self._compute_sizes()
        self._table = MergeTable(capacity, self._layout.word_count, settings.scratch)
        self._parts: list[Raw] = []
        self._packed_count = 0
        self._period: tuple[int, ...] = ()
        self._period_starts = 0, 0  # the first rows of the previous and of the current period

    @property
    def merged_row_count(self) -> int:
        return self._packed_count + self._table.record_count

    def check_size(self) -> None:
        for name, coder in (self._coders | self._entries.coders).items():
            is_text = name in self._types and self._types[name].kind == "string"
            limit = _MAXIMUM_LABEL_COUNT if is_text else _MAXIMUM_CODE_COUNT
            if isinstance(coder, DictionaryCoder) and coder.code_count > limit:
                raise SegmentMismatchError(f"Column {name!r} has more than {limit} values.")
        if self._entries.entry_count > _MAXIMUM_ENTRY_COUNT:
            raise SegmentMismatchError(f"The segment has over {_MAXIMUM_ENTRY_COUNT} entries.")
        if self._sparse.row_count > _MAXIMUM_SPARSE_SHARE * self.row_count + SAMPLE_ROW_COUNT:
            raise SegmentMismatchError(f"The sparse table has {self._sparse.row_count} rows.")

    def add_batch(self, batch: Batch) -> None:
        self._check_columns(batch.column_names, batch.columns, list(self._plan.roles))
        ranges = batch.list_ranges()
        first_source, first_offset = self._add_sources(ranges)
        self._sparse.add_chunk(
            extract_sparse_rows(batch, self._plan.roles, first_source, first_offset)
        )
        row_counts = [stop - start for _, start, stop in ranges]
        entries = self._entries.add_rows(batch.columns, first_source, row_counts)
        period = tuple(int(self._entries.get_codes(name)[-1]) for name in self._plan.period_names)
        if period != self._period:
            self._period = period
            self._period_starts = self._period_starts[1], self.row_count
        self._add_rows(batch.columns, entries)

    def add_segment(self, segment: Segment, is_selected: NDArray[np.bool_]) -> None:
        """The slots of a segment that has merged little are merged with those of earlier ones."""
        if segment.roles != self._plan.roles:
            raise SegmentMismatchError("The segment has other roles than earlier rows.")
        self._check_columns(segment.column_names, segment.type_columns, list(segment.type_columns))
        sources = np.where(is_selected, len(self._sources) + np.cumsum(is_selected) - 1, -1)
        self._sources += [segment.sources[index] for index in np.flatnonzero(is_selected)]
        self._sparse.add_segment(segment, sources)
        rows = np.flatnonzero(segment.select_entries(is_selected))
        entry_sources = sources[segment.entries.source_indices[rows]].astype(np.uint32)
        entries = self._entries.add_entries(segment.entries, rows, entry_sources)
        entry_indices = np.full(len(segment.entries.row_counts), -1)
        row_counts = segment.entries.row_counts[rows]
        is_expanded = segment.row_count <= _MAXIMUM_EXPANSION * segment.merged_row_count
        entry_indices[rows] = np.arange(len(rows)) if is_expanded else entries & ~IRREGULAR_BIT
        for part in segment.parts:
            reader = SlotReader(part, list(self._coders), entry_indices)
            if not is_expanded:
                self._add_slots(reader)
                continue
            for columns, row_codes in reader.iterate_rows():
                counts = np.bincount(row_codes)
                codes = np.flatnonzero(counts)
                self._add_rows(columns, RowEntries(entries[codes], counts[codes], codes, row_codes))
        if not is_expanded:
            self.row_count += int(row_counts.sum())

    def finish(self) -> None:
        self._table.release_index()
        self._write_all_parts()
        self._writer.write_footer(
            column_names=self._column_names,
            plan=self._plan,
            entries=self._entries.create_entries(),
            parts=self._parts,
        )
        self._sparse.finish(self._sources, self._types)

    def _check_columns(
        self, column_names: Sequence[str], columns: Mapping[str, Column], names: Sequence[str]
    ) -> None:
        if tuple(column_names) != self._column_names:
            raise SegmentMismatchError("The rows have other columns than earlier rows.")
        types = check_types(self._types, columns, names)
        for name, column in types.items():
            is_number = isinstance(self._coders.get(name), BitCoder)
            if column.kind == "string" and (is_number or self._plan.roles[name] == "sparse"):
                raise SegmentMismatchError(f"Column {name!r} has text instead of numbers.")
        self._types = types

    def _add_sources(self, ranges: Sequence[RowRange]) -> tuple[int, int]:
        """Return the index of the first of `ranges`, and the rows that its source already has."""
        block_id, start, stop = ranges[0]
        first_row = start
        if self._sources and (self._sources[-1][0], self._sources[-1][2]) == (block_id, start):
            first_row = self._sources.pop()[1]
        self._sources += [(block_id, first_row, stop), *ranges[1:]]
        return len(self._sources) - len(ranges), start - first_row

    def _add_rows(self, columns: Mapping[str, Column], entries: RowEntries) -> None:
        self._limit_trie()
        encoder, nodes = self._create_encoder(columns), entries.create_node_table(self._table.trie)
        for start in range(0, len(entries.row_codes), TILE_ROW_COUNT):
            codes = entries.row_codes[start : start + TILE_ROW_COUNT]
            self._make_room()
            encoder.encode_rows(start, start + len(codes), self._tile)
            self._table.add_rows(self._tile, gather_entries(nodes, codes))
            self.row_count += len(codes)

    def _add_slots(self, reader: SlotReader) -> None:
        self._limit_trie()
        histories = reader.part.histories
        entry_indices = reader.entry_indices[histories.entry_indices]
        nodes = self._table.trie.add_nodes(histories.parents, entry_indices)
        for columns, slot_nodes in reader.iterate_slots(nodes):
            encoder = self._create_encoder(columns)
            for start in range(0, len(slot_nodes[0]), TILE_ROW_COUNT):
                stop = min(start + TILE_ROW_COUNT, len(slot_nodes[0]))
                self._make_room(may_be_continued=True)
                encoder.encode_rows(start, stop, self._tile)
                self._tile[:HISTORY_WORD_COUNT] = 0
                for word, item in enumerate(slot_nodes):
                    self._tile[word, : stop - start] = item[start:stop]
                self._table.add_records(self._tile, stop - start)

    def _create_encoder(self, columns: Mapping[str, Column]) -> TileEncoder:
        codes = {name: coder.encode_column(columns[name]) for name, coder in self._coders.items()}
        self._layout.allocate_bits(codes)
        if self._layout.word_count > len(self._tile):
            self._part_size, capacity = self._compute_sizes()
            self._tile = create_tile(self._layout.word_count)
            self._table.widen_records(max(capacity, self._table.record_count), len(self._tile))
        return TileEncoder(self._layout, codes)

    def _compute_sizes(self) -> tuple[int, int]:
        """Return the number of records in a part, and in the table."""
        record_bytes, expected_count = (
            4 * self._layout.word_count,
            self._settings.expected_row_count,
        )
        table_bytes = _TABLE_SHARE * self._settings.memory_bytes
        size = int((self._settings.memory_bytes - table_bytes) / (record_bytes + _PACKING_BYTES))
        size = min(max(size, TILE_ROW_COUNT), _MAXIMUM_PART_SIZE)
        if expected_count > size:
            size = -(-expected_count // -(-expected_count // size))
        capacity = max(int(table_bytes / (record_bytes + _LOOKUP_BYTES)), size + 2 * TILE_ROW_COUNT)
        return size, min(capacity, MAXIMUM_RECORD_COUNT)

    def _limit_trie(self) -> None:
        if self._table.trie.node_count > _MAXIMUM_NODE_COUNT:
            self._write_all_parts()
            self._table.trie = Trie()

    def _make_room(self, may_be_continued: bool = False) -> None:
        """Pack the oldest records if the table is full, or if no later row will match them."""
        self._settings.check_interrupt()
        table, has_periods = self._table, bool(self._plan.period_names)
        recent_count = self.row_count - self._period_starts[0] if has_periods else 0
        while table.record_count + TILE_ROW_COUNT > table.capacity:
            distance = table.log.mean_distance * 5 // 4 or recent_count
            entry_limit = self._entries.find_source_start(self.row_count - distance)
            is_known = distance and not may_be_continued
            self._write_part(
                self._part_size // 3, self._part_size, entry_limit if is_known else None
            )
        if may_be_continued or (table.is_merging and not has_periods):
            return
        if (old_count := table.record_count - recent_count) >= self._part_size:
            count = min(old_count, self._part_size + TILE_ROW_COUNT)
            self._write_part(count, count)

    def _write_all_parts(self) -> None:
        while record_count := self._table.record_count:
            count = record_count // -(-record_count // (self._part_size + TILE_ROW_COUNT))
            self._write_part(count, count)

    def _write_part(
        self, minimum_count: int, maximum_count: int, entry_limit: int | None = None
    ) -> None:
        """See `MergeTable.select_records`."""
        entry_limit = self._entries.entry_count if entry_limit is None else entry_limit
        indices = self._table.select_records(minimum_count, maximum_count, entry_limit)
        part = pack_records(
            self._table,
            indices,
            self._layout,
            self._coders,
            self._plan.factor_names,
            self._entries,
            self._settings.scratch,
            self._settings.check_interrupt,
        )
        self._parts.append(self._writer.write_arrays(part))
        self._table.remove_records(indices)
        self._packed_count += len(indices)
