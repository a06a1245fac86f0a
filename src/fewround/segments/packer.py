"""The state of a builder whose columns have their roles."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.columns.rare_rows import view_compactly
from fewround.columns.row_loops import gather_entries
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column
from fewround.segments.buffers import BufferWriter, OutputFile
from fewround.segments.codes import BitCoder, Coder, DictionaryCoder, check_types
from fewround.segments.entries import EntryTable, RowEntries
from fewround.segments.format import ColumnPlan, Segment, SegmentMismatchError
from fewround.segments.histories import IRREGULAR_BIT, Trie
from fewround.segments.packing import pack_records
from fewround.segments.record_flow import RecordFlow
from fewround.segments.records import (
    HISTORY_WORD_COUNT,
    TILE_ROW_COUNT,
    RecordFormat,
    TileEncoder,
)
from fewround.segments.roles import SAMPLE_ROW_COUNT
from fewround.segments.scratch import Scratch
from fewround.segments.slot_import import SlotReader
from fewround.segments.sparse import SparseBuilder, extract_sparse_rows
from fewround.segments.staging import Staging

# Beyond these, the first rows were not typical, and a new segment chooses better roles.
_MAXIMUM_CODE_COUNT = 2**17
_MAXIMUM_LABEL_COUNT = 2**21
_MAXIMUM_CHARACTER_COUNT = 2**26  # of the labels of all columns
_MAXIMUM_ENTRY_COUNT = 2**21
_MAXIMUM_SPARSE_SHARE = 0.5
_MAXIMUM_NODE_COUNT = 2**21  # beyond it, all records are packed and the trie starts again
_MAXIMUM_WORD_COUNT = 384  # of a record; the smallest tiles and merge table take 1.3 MiB for each
_MAXIMUM_EXPANSION = 2  # the rows for each slot of a segment whose rows are merged again


@dataclass(frozen=True)
class PackerSettings:
    file: OutputFile
    sparse_file: OutputFile
    memory_bytes: int
    expected_row_count: int
    check_interrupt: Callable[[], None]
    scratch: Scratch


class _PartWriter:
    """A callback of the `Packer` itself would be a reference cycle, which keeps its arrays."""

    def __init__(
        self,
        settings: PackerSettings,
        plan: ColumnPlan,
        record_format: RecordFormat,
        coders: Mapping[str, Coder],
        entries: EntryTable,
    ) -> None:
        self.writer = BufferWriter(settings.file)
        self.merged_row_count = 0
        self._context = record_format, coders, plan.factor_names, entries, settings.check_interrupt

    def write_part(self, staging: Staging, trie: Trie) -> None:
        part = pack_records(staging, trie, *self._context)
        self.merged_row_count += part.merged_row_count
        self.writer.write_item(part)


class Packer:
    def __init__(
        self, settings: PackerSettings, plan: ColumnPlan, column_names: Sequence[str]
    ) -> None:
        self._settings = settings
        self._plan = plan
        self._column_names = tuple(column_names)
        self._sparse = SparseBuilder(settings.sparse_file, plan.roles)
        self._sources: list[RowRange] = []
        self._types: Mapping[str, Column] = {}
        self._coders: dict[str, Coder] = {
            name: DictionaryCoder() if name in plan.dictionary_names else BitCoder()
            for name in plan.list_names("key")
        }
        self._entries = EntryTable(plan.list_names("entry"), plan.measure_names)
        self._format = RecordFormat()
        self._parts = _PartWriter(settings, plan, self._format, self._coders, self._entries)
        self._flow = RecordFlow(
            self._format,
            self._entries,
            settings.memory_bytes,
            settings.expected_row_count,
            settings.scratch,
            self._parts.write_part,
            settings.check_interrupt,
        )
        self._period: tuple[int, ...] = ()

    @property
    def row_count(self) -> int:
        return self._flow.row_count

    def check_size(self) -> None:
        all_coders = self._coders | self._entries.coders
        coders = {name: x for name, x in all_coders.items() if isinstance(x, DictionaryCoder)}
        if sum(coder.character_count for coder in coders.values()) > _MAXIMUM_CHARACTER_COUNT:
            raise SegmentMismatchError(f"The labels exceed {_MAXIMUM_CHARACTER_COUNT} characters.")
        for name, coder in coders.items():
            is_text = name in self._types and self._types[name].kind == "string"
            limit = _MAXIMUM_LABEL_COUNT if is_text else _MAXIMUM_CODE_COUNT
            if coder.code_count > limit:
                raise SegmentMismatchError(f"Column {name!r} has more than {limit} values.")
        if self._entries.entry_count > _MAXIMUM_ENTRY_COUNT:
            raise SegmentMismatchError(f"The segment has over {_MAXIMUM_ENTRY_COUNT} entries.")
        if self._sparse.row_count > _MAXIMUM_SPARSE_SHARE * self.row_count + SAMPLE_ROW_COUNT:
            raise SegmentMismatchError(f"The sparse table has {self._sparse.row_count} rows.")

    def add_batch(self, batch: Batch) -> None:
        compact = view_compactly(batch.columns).compact
        self._check_columns(batch.column_names, compact, list(self._plan.roles))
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
            self._flow.start_period()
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
            self._flow.row_count += int(row_counts.sum())

    def finish(self) -> None:
        self._flow.finish_records()
        self._parts.writer.write_footer(
            column_names=self._column_names,
            first_source=self._sources[0],
            plan=self._plan,
            entries=self._entries.create_entries(),
            merged_row_count=self._parts.merged_row_count,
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
        encoder, nodes = self._create_encoder(columns), entries.create_node_table(self._flow.trie)
        for start in range(0, len(entries.row_codes), TILE_ROW_COUNT):
            codes = entries.row_codes[start : start + TILE_ROW_COUNT]
            encoder.encode_rows(start, start + len(codes), self._flow.tile)
            self._flow.add_rows(gather_entries(nodes, codes))

    def _add_slots(self, reader: SlotReader) -> None:
        self._limit_trie()
        histories = reader.part.histories
        entry_indices = reader.entry_indices[histories.entry_indices]
        nodes = self._flow.trie.add_nodes(histories.parents, entry_indices)
        for columns, slot_nodes in reader.iterate_slots(nodes):
            encoder, tile = self._create_encoder(columns), self._flow.tile
            for start in range(0, len(slot_nodes[0]), TILE_ROW_COUNT):
                stop = min(start + TILE_ROW_COUNT, len(slot_nodes[0]))
                encoder.encode_rows(start, stop, tile)
                tile[:HISTORY_WORD_COUNT] = 0
                for word, item in enumerate(slot_nodes):
                    tile[word, : stop - start] = item[start:stop]
                self._flow.add_slots(stop - start)

    def _create_encoder(self, columns: Mapping[str, Column]) -> TileEncoder:
        codes = {name: coder.encode_column(columns[name]) for name, coder in self._coders.items()}
        self._format.allocate_bits(codes)
        if self._format.word_count > _MAXIMUM_WORD_COUNT:
            raise MemoryError(f"A row's key columns exceed {4 * _MAXIMUM_WORD_COUNT} bytes.")
        self._flow.update_format(sum(coder.count_row_bytes() for coder in self._coders.values()))
        return TileEncoder(self._format, codes)

    def _limit_trie(self) -> None:
        if self._flow.trie.node_count > _MAXIMUM_NODE_COUNT:
            self._flow.finish_records()
