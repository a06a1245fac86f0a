"""Writes a segment's sparse table, from its rows or from the table that it replaces."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import count_column_bytes, create_null_column
from fewround.columns.operations import expand_entries, get_entries, select_rows
from fewround.columns.rare_rows import CompactColumns, list_other_rows, view_compactly
from fewround.columns.row_loops import find_true_indices, view_bits
from fewround.protocol.datasets import RowRange
from fewround.protocol.messages import count_rows
from fewround.protocol.rows import Batch, Column
from fewround.segments.buffers import BufferWriter, OutputFile
from fewround.segments.codes import (
    check_types,
    copy_rows,
    drop_unused_values,
    get_value_dtype,
    join_columns,
    replace_rows,
)
from fewround.segments.format import (
    SPARSE_ROLES,
    Role,
    Segment,
    SegmentMismatchError,
    SparseChunk,
    SparseColumn,
)
from fewround.segments.records import Words
from fewround.segments.shared_chunks import ChunkSlice, SharedChunks, list_slices

_CHUNK_ROW_COUNT, _CHUNK_BYTES = 2**20, 2**26  # a chunk ends once it has either
_MAXIMUM_SLICE_COUNT = 32  # of a former table that a new one shares; each is a batch of a pass


def extract_sparse_rows(
    batch: Batch, roles: Mapping[str, Role], first_source: int, first_offset: int
) -> SparseChunk | None:
    """The first row of `batch` is row `first_offset` of `first_source`."""
    columns, is_any = view_compactly(batch.columns), np.zeros(batch.row_count, np.bool_)
    positions, nonzero = np.empty(batch.row_count + 1, np.uint32), dict[str, SparseColumn]()
    for name, role in roles.items():
        if role in SPARSE_ROLES and (item := _extract_nonzero(columns, name, role, positions)):
            nonzero[name] = item
            is_any[item.row_indices] = True
    if not nonzero:
        return None
    rows = find_true_indices(is_any)
    starts = np.cumsum([0, *(stop - start for _, start, stop in batch.list_ranges())])
    sources = np.searchsorted(starts, rows, "right") - 1
    starts[0] = -first_offset
    positions[rows] = np.arange(len(rows))
    return SparseChunk(
        (first_source + sources).astype(np.uint32),
        (rows - starts[sources]).astype(np.uint32),
        {
            name: copy_rows(batch.columns[name], rows)
            for name, role in roles.items()
            if role not in SPARSE_ROLES
        },
        {name: SparseColumn(positions[x.row_indices], x.column) for name, x in nonzero.items()},
    )


def _extract_nonzero(
    columns: CompactColumns, name: str, role: Role, buffer: Words
) -> SparseColumn | None:
    """Return the rows of a batch's column that the sparse table needs, if there are any."""
    column, rare_rows = columns.compact[name], columns.rare_rows.get(name)
    rows = buffer[: _list_nonzero(column, role, buffer)]
    if rare_rows is not None and len(rows) and rows[-1] == len(rare_rows):  # the common value
        column, rare_rows = columns[name], None
        rows = buffer[: _list_nonzero(column, role, buffer)]
    if not len(rows):
        return None
    batch_rows = rows.copy() if rare_rows is None else rare_rows[rows]
    return SparseColumn(batch_rows, copy_rows(column, rows))


def _list_nonzero(column: Column, role: Role, rows: Words) -> int:
    """Set the first of `rows` to those that the sparse table needs, and return their number."""
    if role == "sparse_null":
        nulls = np.zeros(len(column.values), np.bool_) if column.nulls is None else column.nulls
        return list_other_rows(nulls, 1, rows)
    bits = view_bits(get_entries(column))  # they distinguish -0.0
    zero_codes = [0] if column.dictionary is None else np.flatnonzero(bits == 0).tolist()
    if column.nulls is None and len(zero_codes) == 1:
        return list_other_rows(column.values, zero_codes[0], rows)
    is_nonzero = expand_entries(column, bits != 0)
    return list_other_rows(
        is_nonzero if column.nulls is None else is_nonzero | column.nulls, 0, rows
    )


def _select_sources(
    chunk: SparseChunk, source_indices: NDArray[np.int64], is_shared: bool
) -> SparseChunk:
    """Return the rows of each source with its new index, unless that is negative.

    A chunk that `is_shared` with a former table may have values of that table's other rows.
    """
    sources = source_indices[chunk.source_indices]
    is_kept = sources >= 0
    rows, positions = find_true_indices(is_kept), np.cumsum(is_kept, dtype=np.uint32) - 1
    keeps_all, has_other_values = len(rows) == len(sources), is_shared or source_indices.min() < 0

    def select(column: Column, indices: NDArray[np.integer[Any]]) -> Column:
        selected = column if keeps_all else select_rows(column, indices)
        is_affected = has_other_values and column.nulls is not None  # a join drops other entries
        return drop_unused_values(selected) if is_affected else selected

    return SparseChunk(
        sources[rows].astype(np.uint32),
        chunk.row_offsets[rows],
        {name: select(column, rows) for name, column in chunk.columns.items()},
        {
            name: SparseColumn(positions[item.row_indices[kept]], select(item.column, kept))
            for name, item in chunk.sparse_columns.items()
            if len(kept := np.flatnonzero(is_kept[item.row_indices]))
        },
    )


def _count_chunk_bytes(chunk: SparseChunk) -> int:
    items = chunk.sparse_columns.values()
    arrays = chunk.source_indices, chunk.row_offsets, *(item.row_indices for item in items)
    columns = *chunk.columns.values(), *(item.column for item in items)
    return sum(array.nbytes for array in arrays) + sum(map(count_column_bytes, columns))


class SparseBuilder:
    def __init__(self, file: OutputFile, roles: Mapping[str, Role]) -> None:
        self.row_count = 0
        self._writer = BufferWriter(file)
        self._roles = {name: role for name, role in roles.items() if role in SPARSE_ROLES}
        self._pending: list[SparseChunk] = []
        self._pending_row_count = self._pending_bytes = 0

    def add_chunk(self, chunk: SparseChunk | None) -> None:
        if chunk and len(chunk.row_offsets):
            self._pending.append(chunk)
            self.row_count += len(chunk.row_offsets)
            self._pending_row_count += len(chunk.row_offsets)
            self._pending_bytes += _count_chunk_bytes(chunk)
            if self._pending_row_count >= _CHUNK_ROW_COUNT or self._pending_bytes >= _CHUNK_BYTES:
                self._write_chunk()

    def add_segment(self, segment: Segment, source_indices: NDArray[np.int64]) -> None:
        """Copy the rows of each source of `segment` to its new index, unless that is negative."""
        is_shared = isinstance(segment.sparse_chunks, SharedChunks)
        for chunk in segment.sparse_chunks:
            self.add_chunk(_select_sources(chunk, source_indices, is_shared))

    def finish(
        self,
        sources: Sequence[RowRange],
        type_columns: Mapping[str, Column],
        shared_slices: Sequence[ChunkSlice] = (),
    ) -> None:
        self._write_chunk()
        fill_columns = {}
        for name, role in self._roles.items():
            column = type_columns.get(name, create_null_column(1))
            values, nulls = np.zeros(1, np.uint8), np.ones(1, np.bool_)
            fill_columns[name] = (
                replace_rows(column, values, np.zeros(1, get_value_dtype(column)))
                if role == "sparse"
                else replace(column, nulls=nulls)
            )
        self._writer.write_footer(
            sources=sources,
            fill_columns=fill_columns,
            type_columns=type_columns,
            shared_slices=shared_slices,
        )

    def _write_chunk(self) -> None:
        chunks, self._pending = self._pending, []
        self._pending_row_count = self._pending_bytes = 0
        if not chunks:
            return
        starts = np.cumsum([0, *(len(chunk.row_offsets) for chunk in chunks)], dtype=np.uint32)
        sparse_columns = {}
        for name in self._roles:
            items = [
                (item.row_indices + start, item.column)
                for chunk, start in zip(chunks, starts[:-1], strict=True)
                if (item := chunk.sparse_columns.get(name))
            ]
            if items:
                indices, columns = zip(*items, strict=True)
                sparse_columns[name] = SparseColumn(np.concatenate(indices), join_columns(columns))
        joined = SparseChunk(
            np.concatenate([chunk.source_indices for chunk in chunks]),
            np.concatenate([chunk.row_offsets for chunk in chunks]),
            {name: join_columns([c.columns[name] for c in chunks]) for name in chunks[0].columns},
            sparse_columns,
        )
        self._writer.write_item(joined)


class SparseTableWriter:
    """Writes a new sparse buffer for the main buffer of `segment`."""

    def __init__(self, segment: Segment, file: OutputFile) -> None:
        self._segment = segment
        self._sources = list(segment.sources)
        self._kept_indices = np.arange(len(segment.sources))
        self._builder = SparseBuilder(file, segment.roles)
        self._types = segment.type_columns
        self._shared_slices: list[ChunkSlice] = []

    def replace_source(self, index: int, source: RowRange, batches: Iterable[Batch]) -> None:
        """`batches` has the rows of `source`, which equal the old ones but for the sparse columns.

        After an error the writer is unchanged, and the source keeps its old rows.
        """
        roles, types, chunks, offset = self._segment.roles, self._types, [], 0
        for batch in batches:
            if tuple(batch.column_names) != self._segment.column_names:
                raise SegmentMismatchError(f"Source {source} has other columns than the segment.")
            types = check_types(types, view_compactly(batch.columns).compact, roles)
            chunks.append(extract_sparse_rows(batch, roles, index, offset))
            offset += batch.row_count
        counts = {offset, count_rows([source]), count_rows([self._sources[index]])}
        if len(counts) > 1 or self._kept_indices[index] < 0:
            raise SegmentMismatchError(f"{offset} rows of {source} cannot replace source {index}.")
        self._types, self._sources[index], self._kept_indices[index] = types, source, -1
        for chunk in chunks:
            self._builder.add_chunk(chunk)

    def share_kept_rows(self) -> bool:
        """Have the new buffer refer to the former one, and return True, if that saves much.

        The former buffer also has the replaced rows, so a later copy must remove those.
        """
        chunks = self._segment.sparse_chunks
        if isinstance(chunks, SharedChunks):
            return False
        slices = list_slices(chunks, self._kept_indices >= 0)
        is_large = sum(item.stop - item.start for item in slices) >= self._builder.row_count
        self._shared_slices = slices if is_large and len(slices) <= _MAXIMUM_SLICE_COUNT else []
        return bool(self._shared_slices)

    def finish(self) -> None:
        if not self._shared_slices:
            self._builder.add_segment(self._segment, self._kept_indices)
        self._builder.finish(self._sources, self._types, self._shared_slices)
