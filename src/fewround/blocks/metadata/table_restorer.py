"""Tables from a Parquet file that have the same meaning in any file to which they are written."""

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.metadata.categoricals import (
    CATEGORICAL_KEY,
    UNSTORED_ORDER_KEY,
    list_categoricals,
    list_unstored_orders,
    read_dictionaries,
)
from fewround.blocks.metadata.time_types import (
    HIVE_KEY_PREFIX,
    list_julian_columns,
    restore_times,
    restore_writer_types,
)
from fewround.blocks.pieces import LABEL_KEY
from fewround.columns.construction import check_dictionary_indices
from fewround.columns.logical_types import add_field_key
from fewround.columns.spark_types import SPARK_KEY_PREFIX


class TableRestorer:
    """`schema` has the file's zones and categoricals, and no key that describes only that file."""

    def __init__(self, reader: pq.ParquetReader) -> None:
        """`reader` reads the columns of `list_categorical_indices` as dictionaries."""
        schema = restore_writer_types(reader.schema_arrow, reader.metadata)
        categoricals = list_categoricals(reader.metadata)
        dictionaries = read_dictionaries(reader, categoricals)
        fields = [
            _mark_categorical(x, categoricals[x.name], dictionaries.get(x.name))
            if x.name in categoricals
            else x
            for x in schema
        ]
        unstored_names = list_unstored_orders(reader, dictionaries)
        fields = [
            add_field_key(x, UNSTORED_ORDER_KEY) if x.name in unstored_names else x for x in fields
        ]
        metadata = {
            key: value
            for key, value in (schema.metadata or {}).items()
            if not key.startswith((LABEL_KEY, SPARK_KEY_PREFIX, HIVE_KEY_PREFIX + b"date."))
        }
        self.schema = pa.schema(fields, metadata or None)
        self._julian_zones = list_julian_columns(reader.metadata)

    def restore_table(self, table: pa.Table) -> pa.Table:
        """Return the reader's `table` with `schema`."""
        columns = []
        for field, column in zip(self.schema, table.columns, strict=True):
            check_dictionary_indices(column)
            columns.append(restore_times(column, field, self._julian_zones.get(field.name)))
        return pa.Table.from_arrays(columns, schema=self.schema) if columns else table


def _mark_categorical(field: pa.Field, is_ordered: bool, categories: pa.Array | None) -> pa.Field:
    if not pa.types.is_dictionary(field.type):
        return add_field_key(field, CATEGORICAL_KEY)
    if categories is not None and len(categories) <= 1:
        # Without a dictionary page, Arrow orders the labels by their first rows.
        return field.with_type(field.type.value_type)
    return field.with_type(pa.dictionary(field.type.index_type, field.type.value_type, is_ordered))
