"""Builds a segment in one pass over batches, in bounded memory."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec import Raw

from fewround.columns.construction import slice_column
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column
from fewround.segments.buffers import BufferWriter, OutputFile
from fewround.segments.codes import (
    BitCoder,
    Coder,
    DictionaryCoder,
    check_types,
    is_packable,
    join_columns,
)
from fewround.segments.entries import EntryTable
from fewround.segments.format import SegmentHints, SegmentMismatchError
from fewround.segments.merging import MAXIMUM_RECORD_COUNT, MergeTable
from fewround.segments.packing import pack_records
from fewround.segments.records import TILE_ROW_COUNT, RecordLayout, TileEncoder, create_tile
from fewround.segments.roles import SAMPLE_ROW_COUNT, ColumnPlan, choose_roles
from fewround.segments.sparse import SparseBuilder, extract_sparse_rows

DEFAULT_MEMORY_BYTES = 2**31
_TABLE_SHARE = 0.62  # of the memory; the rest is for packing a part
_INDEX_BYTES = 7  # of a record in the hash table
_PACKING_BYTES = 12  # of a record in a part's temporary arrays, beyond its own size
_MAXIMUM_PART_SIZE = 2**24 + 2**21
# Beyond these, the first rows were not typical, and a new segment chooses better roles.
_MAXIMUM_CODE_COUNT = 2**17
_MAXIMUM_LABEL_COUNT = 2**21
_MAXIMUM_ENTRY_COUNT = 2**22
_MAXIMUM_SPARSE_SHARE = 0.5
_MAXIMUM_NODE_COUNT = 2**22  # beyond it, all records are packed and the trie starts again


class SegmentBuilder:
    """Merges best if each period's sources follow the previous period's.

    It is unusable after any exception but `SegmentMismatchError`.
    """

    def __init__(
        self,
        file: OutputFile,
        sparse_file: OutputFile,
        hints: SegmentHints = SegmentHints(),  # noqa: B008
        memory_bytes: int = DEFAULT_MEMORY_BYTES,
        expected_row_count: int = 0,
        check_interrupt: Callable[[], None] = lambda: None,
    ) -> None:
        """`expected_row_count` only makes the sizes of the parts even."""
        self._files = file, sparse_file
        self._hints = hints
        self._limits = memory_bytes, expected_row_count, check_interrupt
        self._first_batches: list[Batch] = []  # until they are enough to choose the roles
        self._first_types: Mapping[str, Column] = {}
        self._packer: _Packer | None = None

    @property
    def row_count(self) -> int:
        counts = (batch.row_count for batch in self._first_batches)
        return self._packer.row_count if self._packer else sum(counts)

    @property
    def merged_row_count(self) -> int:
        return self._packer.merged_row_count if self._packer else self.row_count

    def add_batch(self, batch: Batch) -> None:
        """Add rows. Adjacent ranges of one block become one source."""
        if self._packer is None and self._keep_first_batch(batch):
            if self.row_count >= SAMPLE_ROW_COUNT:
                self._get_packer()
        else:
            packer = self._get_packer()
            packer.check_size()
            packer.add_batch(batch)

    def finish(self) -> None:
        """Complete both files. The builder must have rows."""
        self._get_packer().finish()

    def _keep_first_batch(self, batch: Batch) -> bool:
        """Return False if `batch` differs in its columns from those that are kept."""
        first = self._first_batches[0] if self._first_batches else batch
        if tuple(batch.column_names) != tuple(first.column_names):
            return False
        try:
            self._first_types = check_types(self._first_types, batch.columns, first.columns)
        except SegmentMismatchError:
            return False
        self._first_batches.append(batch)
        return True

    def _get_packer(self) -> "_Packer":
        if self._packer is None:
            batches, self._first_batches = self._first_batches, []
            plan = self._choose_plan(batches)
            file, sparse_file = self._files
            self._packer = _Packer(file, sparse_file, plan, batches[0].column_names, *self._limits)
            for batch in batches:
                self._packer.add_batch(batch)
        return self._packer

    def _choose_plan(self, batches: Sequence[Batch]) -> ColumnPlan:
        hints, counts = self._hints, [min(item.row_count, SAMPLE_ROW_COUNT) for item in batches]
        columns = {
            name: join_columns(
                [slice_column(b.columns[name], 0, n) for b, n in zip(batches, counts, strict=True)]
            )
            for name in batches[0].columns
            if name in hints.list_names() or not hints.omits_other_columns
            if all(is_packable(batch.columns[name]) for batch in batches)
        }
        sizes = [stop - start for batch in batches for _, start, stop in batch.list_ranges()]
        starts = np.cumsum(sizes)
        return choose_roles(columns, starts[starts < sum(counts)], hints)


class _Packer:
    """A builder whose columns have their roles."""

    def __init__(
        self,
        file: OutputFile,
        sparse_file: OutputFile,
        plan: ColumnPlan,
        column_names: Sequence[str],
        memory_bytes: int,
        expected_row_count: int,
        check_interrupt: Callable[[], None],
    ) -> None:
        self.row_count = 0
        self._plan = plan
        self._column_names = tuple(column_names)
        self._memory_bytes = memory_bytes
        self._expected_row_count = expected_row_count
        self._check_interrupt = check_interrupt
        self._writer = BufferWriter(file)
        self._sparse = SparseBuilder(sparse_file, plan.roles)
        self._sources: list[RowRange] = []
        self._types: Mapping[str, Column] = {}
        self._coders: dict[str, Coder] = {}
        self._entries = EntryTable(plan.list_names("entry"), plan.measure_names)
        self._layout = RecordLayout()
        self._table = MergeTable()
        self._tile = create_tile(0)
        self._part_size = 0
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
        if tuple(batch.column_names) != self._column_names:
            raise SegmentMismatchError("The rows have other columns than earlier rows.")
        self._types = check_types(self._types, batch.columns, self._plan.roles)
        ranges = batch.list_ranges()
        first_source, first_offset = self._add_sources(ranges)
        self._sparse.add_chunk(
            extract_sparse_rows(batch, self._plan.roles, first_source, first_offset)
        )
        row_counts = [stop - start for _, start, stop in ranges]
        entries = self._entries.add_rows(batch.columns, first_source, row_counts)
        self._update_period()
        encoder = self._create_encoder(batch.columns)
        for start in range(0, batch.row_count, TILE_ROW_COUNT):
            stop = min(start + TILE_ROW_COUNT, batch.row_count)
            self._make_room()
            encoder.encode_rows(start, stop, self._tile)
            self._table.add_rows(self._tile, entries.get_entries(start, stop))
            self.row_count += stop - start

    def finish(self) -> None:
        self._table.release_index()
        self._write_all_parts()
        self._writer.write_footer(
            column_names=self._column_names,
            roles=self._plan.roles,
            entries=self._entries.create_entries(),
            parts=self._parts,
        )
        self._sparse.finish(self._sources, self._types)
        self._table = MergeTable()

    def _add_sources(self, ranges: Sequence[RowRange]) -> tuple[int, int]:
        """Return the index of the first of `ranges`, and the rows that its source already has."""
        block_id, start, stop = ranges[0]
        first_row = start
        if self._sources and (self._sources[-1][0], self._sources[-1][2]) == (block_id, start):
            first_row = self._sources.pop()[1]
        self._sources += [(block_id, first_row, stop), *ranges[1:]]
        return len(self._sources) - len(ranges), start - first_row

    def _update_period(self) -> None:
        period = tuple(int(self._entries.get_codes(name)[-1]) for name in self._plan.period_names)
        if period != self._period:
            self._period, self._period_starts = period, (self._period_starts[1], self.row_count)

    def _create_encoder(self, columns: Mapping[str, Column]) -> TileEncoder:
        codes = {}
        for name in self._plan.list_names("key"):
            if name not in self._coders:
                has_dictionary = name in self._plan.dictionary_names
                coder = DictionaryCoder() if has_dictionary else BitCoder(self._types[name])
                self._coders[name] = coder
            codes[name] = self._coders[name].encode_column(columns[name])
        self._layout.allocate_bits(codes)
        if self._layout.word_count > len(self._tile):
            self._resize_table()
        return TileEncoder(self._layout, codes)

    def _resize_table(self) -> None:
        word_count = self._layout.word_count
        table_bytes = _TABLE_SHARE * self._memory_bytes
        size = int((self._memory_bytes - table_bytes) / (4 * word_count + _PACKING_BYTES))
        size = min(max(size, TILE_ROW_COUNT), _MAXIMUM_PART_SIZE)
        if self._expected_row_count > size:
            size = -(-self._expected_row_count // -(-self._expected_row_count // size))
        capacity = int(table_bytes / (4 * word_count + _INDEX_BYTES))
        capacity = max(capacity, max(size, self._table.record_count) + TILE_ROW_COUNT)
        self._table.resize_records(min(capacity, MAXIMUM_RECORD_COUNT), word_count)
        self._part_size, self._tile = size, create_tile(word_count)

    def _make_room(self) -> None:
        """Pack the oldest records if the table is full, or if no later row will match them."""
        self._check_interrupt()
        table = self._table
        if table.trie.node_count > _MAXIMUM_NODE_COUNT:
            self._write_all_parts()
        recent_count = table.record_count if table.is_merging else 0
        if self._plan.period_names:
            recent_count = self.row_count - self._period_starts[0]
        while table.record_count + TILE_ROW_COUNT > table.capacity:
            self._write_part(min(self._part_size, table.record_count))
        if table.record_count - recent_count >= self._part_size:
            self._write_part(
                min(table.record_count - recent_count, self._part_size + TILE_ROW_COUNT)
            )

    def _write_all_parts(self) -> None:
        while record_count := self._table.record_count:
            self._write_part(record_count // -(-record_count // (self._part_size + TILE_ROW_COUNT)))

    def _write_part(self, record_count: int) -> None:
        indices = self._table.select_oldest(record_count)
        part = pack_records(
            self._table,
            indices,
            self._layout,
            self._coders,
            self._plan.factor_names,
            self._entries,
            self._check_interrupt,
        )
        self._parts.append(self._writer.write_arrays(part))
        self._table.remove_records(indices)
        self._packed_count += record_count
