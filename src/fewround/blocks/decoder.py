"""Decoding of row ranges of one Parquet file."""

from bisect import bisect_right
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.checksums import VerifiedFile
from fewround.blocks.columns import convert_column, create_unsupported_column
from fewround.blocks.records import list_row_group_boundaries, read_footer
from fewround.protocol.rows import Column

_ARROW_BATCH_ROWS = 2**16
_ARROW_BUFFER_BYTES = 2**20


class FileDecoder:
    """Decodes columns of one file for one thread. A column's ranges must be read in order."""

    def __init__(self, file: VerifiedFile, column_names: tuple[str, ...]) -> None:
        self._file = file
        self._column_names = column_names
        self._metadata = read_footer(file)
        self._boundaries = list_row_group_boundaries(self._metadata)
        self._arrow_cursors: dict[str, _ArrowCursor] = {}

    def decode_column(self, name: str, start: int, stop: int) -> Column:
        """Raises `ValueError`, `OSError` or `pyarrow.ArrowException` if the content is invalid."""
        paths = open_arrow_reader(self._file, self._metadata).column_paths
        if [name] not in paths or self._column_names.count(name) > 1:
            return create_unsupported_column(stop - start)  # nested or ambiguous
        return self._decode_with_arrow(name, paths.index([name]), start, stop)

    def _decode_with_arrow(self, name: str, column_index: int, start: int, stop: int) -> Column:
        group_index = bisect_right(self._boundaries, start) - 1
        cursor = self._arrow_cursors.get(name)
        if cursor is None or cursor.row < self._boundaries[group_index]:
            reader = open_arrow_reader(self._file, self._metadata, [column_index])
            groups = range(group_index, self._metadata.num_row_groups)
            batches = reader.iter_batches(_ARROW_BATCH_ROWS, groups, [column_index], False)
            cursor = _ArrowCursor(reader, batches, self._boundaries[group_index])
            self._arrow_cursors[name] = cursor
        return convert_column(cursor.read_rows(start, stop))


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


class _ArrowCursor:
    """Reads one column forwards, so that a large row group is decoded only once in a pass."""

    def __init__(self, reader: pq.ParquetReader, batches: Iterator[pa.RecordBatch], row: int):
        self.row = row  # the first row of `_pending`
        self._reader = reader  # `batches` is valid only while its reader exists
        self._batches = batches
        self._pending = pa.nulls(0)

    def read_rows(self, start: int, stop: int) -> pa.ChunkedArray:
        arrays = []
        while self.row < stop:
            if not len(self._pending):
                batch = next(self._batches, None)
                if batch is None:
                    raise ValueError("a column has fewer rows than its Parquet footer states")
                self._pending = batch.column(0)
            row_count = min(len(self._pending), stop - self.row)
            if self.row + row_count > start:
                arrays.append(self._pending[max(start - self.row, 0) : row_count])
            self._pending = self._pending[row_count:]
            self.row += row_count
        return pa.chunked_array(arrays)
