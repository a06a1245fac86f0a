"""The columns that a file's writer marked as categorical, and their categories.

Arrow's reader restores only dictionaries of text, so the marks come from the footer's metadata.
"""

from collections.abc import Iterable, Mapping

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.metadata.writer_metadata import read_pandas_columns, read_written_fields
from fewround.limits import MAXIMUM_LEVEL_COUNT

# Keys in the metadata of a field that is not a dictionary.
CATEGORICAL_KEY = b"fewround.categorical"
UNSTORED_ORDER_KEY = b"fewround.unstored_order"


def list_categoricals(source: pq.FileMetaData | pa.Schema) -> dict[str, bool]:
    """Return whether each pandas categorical and each ordered Arrow dictionary is ordered."""
    is_schema = isinstance(source, pa.Schema)
    fields = {field.name: field for field in source} if is_schema else read_written_fields(source)
    is_ordered = {
        name: (item.metadata or {}).get("ordered") is True
        for name, item in read_pandas_columns(source).items()
        if item.pandas_type == "categorical"
    }
    for name, field in (fields or {}).items():
        if getattr(field.type, "ordered", False):
            is_ordered[name] = True
        elif field.type in (pa.string(), pa.large_string(), pa.string_view()):
            is_ordered.pop(name, None)  # a cast keeps the pandas metadata, but not the categories
        elif name in is_ordered or CATEGORICAL_KEY in (field.metadata or {}):
            is_ordered[name] = False
    return is_ordered


def list_categorical_indices(metadata: pq.FileMetaData) -> list[int]:
    """Return the leaf columns that a reader must be told to read as dictionaries."""
    names = list_categoricals(metadata) if read_written_fields(metadata) is None else {}
    return [
        index for index, column in enumerate(pq.ParquetSchema(metadata)) if column.path in names
    ]


def read_dictionaries(reader: pq.ParquetReader, names: Iterable[str]) -> dict[str, pa.Array]:
    """Return the categories of those `names` that `reader` reads as dictionaries.

    One row shows each whole dictionary page, or a single label if the writer stored none.
    """
    paths = [[field.name] for field in reader.schema_arrow if pa.types.is_dictionary(field.type)]
    indices = [reader.column_paths.index([name]) for name in names if [name] in paths]
    if not (indices and reader.metadata.num_rows):
        return {}
    for batch in reader.iter_batches(1, range(reader.num_row_groups), indices, False):
        return {
            name: x.dictionary for name, x in zip(batch.schema.names, batch.columns, strict=True)
        }
    raise ValueError("a column has fewer rows than its Parquet footer states")


def list_unstored_orders(
    reader: pq.ParquetReader, dictionaries: Mapping[str, pa.Array]
) -> list[str]:
    """Return the ordered columns whose order `dictionaries` lack, or that is too long to keep."""
    is_ordered = list_categoricals(reader.metadata) if dictionaries else {}
    names = [
        name
        for name, labels in dictionaries.items()
        if is_ordered[name] and not 1 < len(labels) <= MAXIMUM_LEVEL_COUNT
    ]
    return [
        name for name in names if len(dictionaries[name]) > 1 or _has_several_labels(reader, name)
    ]


def _has_several_labels(reader: pq.ParquetReader, name: str) -> bool:
    indices, labels = [reader.column_paths.index([name])], set()
    for batch in reader.iter_batches(2**12, range(reader.num_row_groups), indices, False):
        labels.update(batch.column(0).dictionary[:2].to_pylist())
        if len(labels) > 1:
            return True
    return False
