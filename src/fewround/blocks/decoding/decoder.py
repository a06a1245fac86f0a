"""Decoding of row ranges of one Parquet file, and of several small files at once."""

from bisect import bisect_right
from collections.abc import Container, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fewround.blocks.checksums import VerifiedFile
from fewround.blocks.decoding.chunks import ChunkDecoder, ChunkSeries, has_mixed_text_pages
from fewround.blocks.metadata.checked_reader import CheckedReader, FooterCache
from fewround.blocks.metadata.time_types import (
    list_julian_columns,
    restore_times,
    restore_writer_types,
)
from fewround.blocks.records import (
    get_parquet_schema,
    list_row_group_boundaries,
    open_arrow_reader,
    open_checked_reader,
    read_footer,
)
from fewround.columns.construction import convert_column, create_unsupported_column
from fewround.columns.hashing import create_digest_column, has_byte_strings
from fewround.columns.logical_types import CHAR, get_stored_type
from fewround.columns.rare_rows import RareColumn
from fewround.parquet.footer import ChunkLocation, list_row_groups, locate_chunks
from fewround.parquet.page_formats import UnsupportedChunkError, ValueFormat, find_value_format
from fewround.protocol.rows import Column

_ARROW_BATCH_ROWS = 2**16
_MINIMUM_ARROW_BATCH_ROWS = 2**10
_MAXIMUM_PREFETCH_BYTES = 2**23
_MAXIMUM_SERIES_ROWS = 2**18


class FileSchema:
    """The columns of a file that are not nested and have a unique name."""

    def __init__(self, file: VerifiedFile) -> None:
        self.metadata = read_footer(file)
        reader = open_arrow_reader(file, self.metadata)
        self._arrow_schema = restore_writer_types(reader.schema_arrow, self.metadata)
        self._parquet_schema = get_parquet_schema(self.metadata)
        self.julian_zones = list_julian_columns(self.metadata)
        self.column_indices = {
            path[0]: index
            for index, path in enumerate(reader.column_paths)
            if len(path) == 1 and self._arrow_schema.get_field_index(path[0]) >= 0
        }
        self.stored_types = {
            field.name: name for field in self._arrow_schema if (name := get_stored_type(field))
        }

    def mark_column(self, name: str, column: Column) -> Column:
        """Return a `column` from the page decoder with its stored type."""
        stored_type = self.stored_types.get(name)
        return replace(column, stored_type=stored_type) if stored_type else column

    def get_field(self, name: str) -> pa.Field:
        return self._arrow_schema.field(name)

    def find_value_format(self, name: str) -> ValueFormat | None:
        """Return None if the column needs Arrow."""
        if name not in self.column_indices or name in self.julian_zones:
            return None
        if self.stored_types.get(name, CHAR) != CHAR:
            return None
        column = self._parquet_schema.column(self.column_indices[name])
        return find_value_format(column, self.get_field(name).type)


class FileDecoder:
    """Decodes columns of one file for one thread. A column's ranges must be read in order."""

    def __init__(self, file: VerifiedFile, digested_names: Container[str] = ()) -> None:
        """In the columns `digested_names`, plain text and binary data are decoded as digests."""
        self._file = file
        self._digested_names = digested_names
        self._schema = FileSchema(file)
        metadata = self._schema.metadata
        self._boundaries = list_row_group_boundaries(metadata)
        shape = (metadata.num_row_groups, metadata.num_columns)
        self._locations = locate_chunks(file.read_footer_bytes(), *shape)
        # By column: the current row group, and its decoder unless it needs Arrow.
        self._chunks: dict[str, tuple[int, ChunkDecoder | None]] = {}
        self._arrow_cursors: dict[str, ArrowCursor] = {}
        self._footer_cache: FooterCache = {}
        self._dense_names: set[str] = set()  # the columns that Arrow cannot read as a dictionary

    def decode_column(self, name: str, start: int, stop: int) -> Column | RareColumn:
        """Raises `ValueError`, `OSError` or `pyarrow.ArrowException` if the content is invalid."""
        if name not in self._schema.column_indices:
            return create_unsupported_column(stop - start)  # nested, or one of two with this name
        first, last = (bisect_right(self._boundaries, row) - 1 for row in (start, stop - 1))
        if first < last:
            _prefetch_row_groups(self._file, self._locations[first : last + 1])
        if value_format := self._schema.find_value_format(name):
            rows = (start - self._boundaries[first], stop - self._boundaries[first])
            with suppress(UnsupportedChunkError):
                if first == last:
                    column = self._decode_chunk(name, value_format, first, *rows)
                else:
                    column = self._read_series(name, value_format, first, last).decode_rows(*rows)
                if isinstance(column, RareColumn):
                    return column._replace(compact=self._schema.mark_column(name, column.compact))
                return self._schema.mark_column(name, column)
        return self._decode_with_arrow(name, first, start, stop)

    def _decode_chunk(
        self, name: str, value_format: ValueFormat, group_index: int, start: int, stop: int
    ) -> Column | RareColumn:
        chunk_index, chunk = self._chunks.get(name, (-1, None))
        self._chunks[name] = (group_index, None)  # remains if the chunk is unsupported
        if chunk_index != group_index:
            location, row_count = self._locate_chunk(name, group_index)
            chunk = ChunkDecoder(self._file, location, value_format, row_count)
        if chunk is None:
            raise UnsupportedChunkError
        column = chunk.decode_rows(start, stop)
        self._chunks[name] = (group_index, chunk)
        return column

    def _read_series(
        self, name: str, value_format: ValueFormat, first_index: int, last_index: int
    ) -> ChunkSeries:
        if self._boundaries[last_index + 1] - self._boundaries[first_index] > _MAXIMUM_SERIES_ROWS:
            raise UnsupportedChunkError
        series = ChunkSeries(value_format)
        for group_index in range(first_index, last_index + 1):
            series.add_chunk(self._file, *self._locate_chunk(name, group_index))
        return series

    def _locate_chunk(self, name: str, group_index: int) -> tuple[ChunkLocation, int]:
        """Return the location and the row count of a chunk."""
        fields = self._locations[group_index, self._schema.column_indices[name]].tolist()
        row_count = self._boundaries[group_index + 1] - self._boundaries[group_index]
        return ChunkLocation(*fields), row_count

    def _decode_with_arrow(self, name: str, group_index: int, start: int, stop: int) -> Column:
        if name in self._digested_names and has_byte_strings(self._schema.get_field(name).type):
            self._dense_names.add(name)
            table = self._get_cursor(name, group_index, stop - start).read_rows(start, stop)
            return create_digest_column(table.column(0).cast(pa.large_binary()).combine_chunks())
        if name not in self._dense_names and self._has_plain_fallback(name, group_index, stop):
            self._dense_names.add(name)
            self._arrow_cursors.pop(name, None)
        try:
            table = self._get_cursor(name, group_index, stop - start).read_rows(start, stop)
        except OSError:  # Arrow has no dictionary reader for the delta encodings of text
            self._dense_names.add(name)
            self._arrow_cursors.pop(name, None)
            table = self._get_cursor(name, group_index, stop - start).read_rows(start, stop)
        field, zone = self._schema.get_field(name), self._schema.julian_zones.get(name)
        return convert_column(restore_times(table.column(0), field, zone), field)

    def _has_plain_fallback(self, name: str, group_index: int, stop: int) -> bool:
        """Arrow adds PLAIN text to its dictionary, in which a damaged index may then be valid."""
        groups = range(group_index, bisect_right(self._boundaries, stop - 1))
        return any(has_mixed_text_pages(self._file, self._locate_chunk(name, x)[0]) for x in groups)

    def _get_cursor(self, name: str, group_index: int, row_count: int) -> "ArrowCursor":
        """Return the column's cursor, or a new one if it has not reached the row group."""
        cursor = self._arrow_cursors.get(name)
        if cursor is None or cursor.row < self._boundaries[group_index]:
            column_indices = [self._schema.column_indices[name]]
            dictionary_columns = None if name in self._dense_names else column_indices
            metadata = self._schema.metadata
            if not dictionary_columns and pa.types.is_dictionary(self._schema.get_field(name).type):
                metadata = read_footer(self._file, uses_arrow_schema=False)
            reader = open_checked_reader(
                self._file, metadata, dictionary_columns, self._footer_cache
            )
            cursor = ArrowCursor(
                reader, group_index, self._boundaries[group_index], column_indices, row_count
            )
            self._arrow_cursors[name] = cursor
        return cursor


def decode_small_files(
    files: Iterable[tuple[VerifiedFile, int]], column_names: Sequence[str]
) -> dict[str, Column]:
    """Decode whole files, given with their row counts, into one column for each name.

    A column is left out if it needs Arrow, or if its type or codec differs between the files.
    """
    schema, schema_key, total_row_count = None, b"", 0
    series: dict[str, ChunkSeries] = {}
    for file, file_row_count in files:
        footer = file.read_footer_bytes()
        row_counts, key = list_row_groups(footer)
        if min(row_counts, default=0) < 0 or sum(row_counts) != file_row_count:
            return {}
        if schema is None or key != schema_key:
            previous, schema, schema_key = schema, FileSchema(file), key
            formats = {name: schema.find_value_format(name) for name in column_names}
            if previous is None:
                series = {name: ChunkSeries(found) for name, found in formats.items() if found}
            series = {
                name: item
                for name, item in series.items()
                if item.value_format == formats[name]
                and (previous or schema).stored_types.get(name) == schema.stored_types.get(name)
            }
        locations = locate_chunks(footer, len(row_counts), schema.metadata.num_columns)
        if len(row_counts) > 1:
            _prefetch_row_groups(file, locations)
        for row_count, group in zip(row_counts, locations.tolist(), strict=True):
            for name in list(series):
                location = ChunkLocation(*group[schema.column_indices[name]])
                try:
                    series[name].add_chunk(file, location, row_count)
                except UnsupportedChunkError:
                    del series[name]
        if not series:
            return {}
        total_row_count += file_row_count
    columns = {}
    for name in list(series):
        with suppress(UnsupportedChunkError):
            assert schema is not None
            columns[name] = schema.mark_column(
                name, series.pop(name).decode_rows(0, total_row_count)
            )
    return columns


def _prefetch_row_groups(file: VerifiedFile, locations: NDArray[np.int64]) -> None:
    """Read small row groups at once: each column would otherwise read most of their extents."""
    start, stop = int(locations[0, 0, 0]), int(locations[-1, -1, 1])
    if 0 < start < stop <= start + _MAXIMUM_PREFETCH_BYTES:
        file.read_range(start, stop)


class ArrowCursor:
    """Reads forwards, so that a large row group is decoded only once in a pass."""

    def __init__(
        self,
        reader: CheckedReader,
        group_index: int,
        row: int,
        column_indices: list[int] | None,
        read_row_count: int = _ARROW_BATCH_ROWS,
    ) -> None:
        """Begin at row group `group_index`, whose first row has the number `row`.

        It decodes about `read_row_count` rows at once, since more long texts may exceed memory.
        """
        self.row = row  # the first row of `_pending`
        batch_size = min(max(read_row_count, _MINIMUM_ARROW_BATCH_ROWS), _ARROW_BATCH_ROWS)
        self._batches = reader.iterate_batches(batch_size, group_index, column_indices)
        self._pending: pa.RecordBatch | None = None

    def read_rows(self, start: int, stop: int) -> pa.Table:
        batches = []
        while self.row < stop:
            batch = self._pending or next(self._batches, None)
            if batch is None:
                raise ValueError("a column has fewer rows than its Parquet footer states")
            row_count = min(len(batch), stop - self.row)
            if self.row + row_count > start:
                batches.append(batch[max(start - self.row, 0) : row_count])
            self._pending = batch[row_count:]
            self.row += row_count
        return pa.Table.from_batches(batches)
