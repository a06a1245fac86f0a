"""Whether a stored column has any value. Writers give a column without one an arbitrary type."""

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.parquet.bit_packing import Bytes
from fewround.parquet.footer import ChunkLocation, locate_chunks

_BATCH_ROW_COUNT = 2**12


def list_null_columns(footer: Bytes, reader: pq.ParquetReader) -> list[str]:
    """Return the flat columns with only nulls and NaN. Statistics spare most columns a read."""
    locations = locate_chunks(footer, reader.num_row_groups, reader.metadata.num_columns)
    has_maximum = locations[:, :, ChunkLocation._fields.index("has_maximum")].sum(axis=0)
    return [
        path[0]
        for index, path in enumerate(reader.column_paths)
        if len(path) == 1 and not (has_maximum[index] or _can_have_value(reader, index))
    ]


def _can_have_value(reader: pq.ParquetReader, column_index: int) -> bool:
    groups = range(reader.num_row_groups)
    try:
        return any(
            batch.column(0).is_null(nan_is_null=True).false_count
            for batch in reader.iter_batches(_BATCH_ROW_COUNT, groups, [column_index], False)
            if batch.column(0).null_count < len(batch)
        )
    except (pa.ArrowException, OSError) as error:
        if isinstance(error, MemoryError) or getattr(error, "errno", None):
            raise
        return True  # whatever reads the column reports invalid content
