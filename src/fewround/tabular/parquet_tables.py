"""A user's Parquet file as Arrow tables, which keep its meaning when they are written again."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import nullcontext
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.metadata.categoricals import list_categorical_indices
from fewround.blocks.metadata.checked_reader import CheckedReader
from fewround.blocks.metadata.int128_fields import parse_footer
from fewround.blocks.metadata.table_restorer import TableRestorer
from fewround.blocks.metadata.writer_metadata import read_range_indexes
from fewround.blocks.path_encoding import decode_path


def iterate_parquet_tables(source: Path | pa.NativeFile, row_count: int) -> Iterator[pa.Table]:
    """Yield tables of up to `row_count` rows, and one for an empty file."""
    metadata = _read_metadata(source)
    indices = list_categorical_indices(metadata)
    reader = CheckedReader(
        lambda x: _open_parquet(source, indices, x).reader, metadata, uses_threads=True
    )
    restorer = TableRestorer(reader.arrow_reader)
    if not metadata.num_rows:
        yield restorer.schema.empty_table()
    read_row_count = 0
    for batch in reader.iterate_batches(row_count):
        read_row_count += len(batch)
        yield restorer.restore_table(pa.Table.from_batches([batch]))
    if read_row_count != metadata.num_rows:
        raise ValueError(
            f"it has {read_row_count:,} readable rows, but its Parquet footer states"
            f" {metadata.num_rows:,}."
        )


def add_range_indexes(tables: Iterable[pa.Table], source: Path) -> Iterator[pa.Table]:
    """Append each named index of consecutive numbers, of which pandas stores only the range."""
    metadata, start = _read_metadata(source), 0
    indexes = read_range_indexes(metadata)
    for table in tables:
        result = table
        for name, values in indexes.items():
            if len(values) == metadata.num_rows and name not in table.column_names:
                column = pa.array(values[start : start + len(table)], pa.int64())
                result = result.append_column(name, column)
        start += len(table)
        yield result


def _read_metadata(source: Path | pa.NativeFile) -> pq.FileMetaData:
    try:
        return _open_parquet(source).metadata
    except pa.ArrowNotImplementedError:
        with (
            pa.memory_map(decode_path(source))
            if isinstance(source, Path)
            else nullcontext(source) as file
        ):
            size = int.from_bytes(file.read_at(4, file.size() - 8), "little") + 8
            return parse_footer(file.read_at(size, file.size() - size))


def _open_parquet(
    source: Path | pa.NativeFile,
    dictionary_columns: Sequence[int] = (),
    metadata: pq.FileMetaData | None = None,
) -> pq.ParquetFile:
    return pq.ParquetFile(
        decode_path(source) if isinstance(source, Path) else source,
        metadata=metadata,
        read_dictionary=dictionary_columns,
        buffer_size=2**20,  # without a buffer, Arrow reads a whole row group at once
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",  # nanoseconds would overflow after the year 2262
        page_checksum_verification=True,
        arrow_extensions_enabled=True,  # Parquet's UUID type
    )
