"""Decoding of row ranges of one Parquet file."""

from bisect import bisect_right
from itertools import pairwise

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.checksums import VerifiedFile
from fewround.blocks.chunks import ChunkDecoder, UnsupportedChunkError
from fewround.blocks.columns import concatenate_columns, convert_column, create_unsupported_column
from fewround.blocks.footer import ChunkLocation, locate_chunks
from fewround.blocks.records import list_row_group_boundaries, read_footer
from fewround.protocol.rows import Column

_ARROW_BATCH_ROWS = 2**16
_ARROW_BUFFER_BYTES = 2**20
_MAXIMUM_PREFETCH_BYTES = 2**23
_MINIMUM_CHUNK_ROWS = 4096  # Arrow is faster over smaller row groups


class FileDecoder:
    """Decodes columns of one file for one thread. A column's ranges must be read in order."""

    def __init__(self, file: VerifiedFile) -> None:
        self._file = file
        self._metadata = read_footer(file)
        self._boundaries = list_row_group_boundaries(self._metadata)
        shape = (self._metadata.num_row_groups, self._metadata.num_columns)
        self._locations = locate_chunks(file.read_footer_bytes(), *shape)
        reader = open_arrow_reader(file, self._metadata)
        self._schema = reader.schema_arrow
        self._column_indices = {
            path[0]: index for index, path in enumerate(reader.column_paths) if len(path) == 1
        }
        # By column: the current row group, and its decoder unless it needs Arrow.
        self._chunks: dict[str, tuple[int, ChunkDecoder | None]] = {}
        self._arrow_cursors: dict[str, ArrowCursor] = {}

    def decode_column(self, name: str, start: int, stop: int) -> Column:
        """Raises `ValueError`, `OSError` or `pyarrow.ArrowException` if the content is invalid."""
        if name not in self._column_indices or self._schema.get_field_index(name) < 0:
            return create_unsupported_column(stop - start)  # nested, or one of two with this name
        first, last = (bisect_right(self._boundaries, row) - 1 for row in (start, stop - 1))
        column = None
        if first == last:
            column = self._decode_chunk(name, start, stop)
        else:
            self._prefetch_row_groups(first, last)
            if stop - start >= _MINIMUM_CHUNK_ROWS * (last - first + 1):
                cuts = [start, *self._boundaries[first + 1 : last + 1], stop]
                column = self._decode_chunks(name, cuts)
        return column or self._decode_with_arrow(name, first, start, stop)

    def _decode_chunks(self, name: str, cuts: list[int]) -> Column | None:
        parts = []
        for start, stop in pairwise(dict.fromkeys(cuts)):  # a row group may be empty
            if (part := self._decode_chunk(name, start, stop)) is None:
                return None
            parts.append(part)
        return concatenate_columns(parts)

    def _decode_chunk(self, name: str, start: int, stop: int) -> Column | None:
        """Return rows of one row group, or None if they need Arrow."""
        group_index = bisect_right(self._boundaries, start) - 1
        group_start = self._boundaries[group_index]
        try:
            chunk = self._get_chunk(name, group_index)
            return chunk.decode_rows(start - group_start, stop - group_start) if chunk else None
        except UnsupportedChunkError:
            self._chunks[name] = (group_index, None)
            return None

    def _prefetch_row_groups(self, first_index: int, last_index: int) -> None:
        """Read small row groups at once: each column would otherwise read most of their extents."""
        start = int(self._locations[first_index, 0, 0])
        stop = int(self._locations[last_index, -1, 1])
        if 0 < start < stop <= start + _MAXIMUM_PREFETCH_BYTES:
            self._file.read_range(start, stop)

    def _get_chunk(self, name: str, group_index: int) -> ChunkDecoder | None:
        if name not in self._chunks or self._chunks[name][0] != group_index:
            index, group = self._column_indices[name], self._metadata.row_group(group_index)
            location = ChunkLocation(*self._locations[group_index, index].tolist())
            column, arrow_type = self._metadata.schema.column(index), self._schema.field(name).type
            chunk = ChunkDecoder(self._file, location, column, arrow_type, group.num_rows)
            self._chunks[name] = (group_index, chunk)
        return self._chunks[name][1]

    def _decode_with_arrow(self, name: str, group_index: int, start: int, stop: int) -> Column:
        cursor = self._arrow_cursors.get(name)
        if cursor is None or cursor.row < self._boundaries[group_index]:
            column_index = self._column_indices[name]
            reader = open_arrow_reader(self._file, self._metadata, [column_index])
            cursor = ArrowCursor(reader, group_index, self._boundaries[group_index], [column_index])
            self._arrow_cursors[name] = cursor
        return convert_column(cursor.read_rows(start, stop).column(0))


def open_arrow_reader(
    file: VerifiedFile, metadata: pq.FileMetaData, dictionary_columns: list[int] | None = None
) -> pq.ParquetReader:
    """Open a reader that streams a row group of any size and starts no thread."""
    reader = pq.ParquetReader()
    reader.open(
        file,
        metadata=metadata,
        read_dictionary=dictionary_columns,
        buffer_size=_ARROW_BUFFER_BYTES,
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",
        page_checksum_verification=True,
    )
    return reader


class ArrowCursor:
    """Reads forwards, so that a large row group is decoded only once in a pass."""

    def __init__(
        self,
        reader: pq.ParquetReader,
        group_index: int,
        row: int,
        column_indices: list[int] | None,
    ) -> None:
        """Begin at row group `group_index`, whose first row has the number `row`."""
        self.row = row  # the first row of `_pending`
        self._reader = reader  # `_batches` is valid only while its reader exists
        groups = range(group_index, reader.num_row_groups)
        self._batches = reader.iter_batches(_ARROW_BATCH_ROWS, groups, column_indices, False)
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
