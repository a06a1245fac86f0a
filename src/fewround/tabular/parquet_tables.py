"""A user's Parquet file as Arrow tables, which keep its meaning when they are written again."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.storage.categoricals import list_categorical_indices
from fewround.storage.checked_reader import CheckedReader
from fewround.storage.table_restorer import TableRestorer


def iterate_parquet_tables(source: Path | pa.NativeFile, row_count: int) -> Iterator[pa.Table]:
    """Yield tables of up to `row_count` rows, and one for an empty file."""
    file = _open_parquet(source)
    indices = list_categorical_indices(file.metadata)
    reader = CheckedReader(
        lambda x: _open_parquet(source, indices, x).reader, file.metadata, uses_threads=True
    )
    restorer = TableRestorer(reader.arrow_reader)
    if not file.metadata.num_rows:
        yield restorer.schema.empty_table()
    read_row_count = 0
    for batch in reader.iterate_batches(row_count):
        read_row_count += len(batch)
        yield restorer.restore_table(pa.Table.from_batches([batch]))
    if read_row_count != file.metadata.num_rows:
        raise ValueError(
            f"it has {read_row_count:,} readable rows, but its Parquet footer states"
            f" {file.metadata.num_rows:,}."
        )


def _open_parquet(
    source: Path | pa.NativeFile,
    dictionary_columns: Sequence[int] = (),
    metadata: pq.FileMetaData | None = None,
) -> pq.ParquetFile:
    return pq.ParquetFile(
        source,
        metadata=metadata,
        read_dictionary=dictionary_columns,
        buffer_size=2**20,  # without a buffer, Arrow reads a whole row group at once
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",  # nanoseconds would overflow after the year 2262
        page_checksum_verification=True,
        arrow_extensions_enabled=True,  # Parquet's UUID type
    )
