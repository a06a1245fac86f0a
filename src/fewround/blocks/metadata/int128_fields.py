"""The 128-bit integers of Polars, for which Arrow rejects the whole Arrow schema of a footer.

They are read as their 16 bytes, which no model uses, and written again with their own type.
"""

import base64
import re
import struct
from collections.abc import Container
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.blocks.metadata.writer_metadata import ARROW_SCHEMA_KEY
from fewround.columns.logical_types import get_stored_type, mark_stored_type

# The key, the Thrift header and length of its value, and the value.
_SCHEMA_ENTRY = re.compile(rb"(%b\x18[\x80-\xff]*[\0-\x7f])([\w+/=]+)" % ARROW_SCHEMA_KEY)
_MESSAGE_START = 8  # after the continuation marker and the length
# Field indices and a type code of Arrow's Message.fbs and Schema.fbs.
_MESSAGE_HEADER, _SCHEMA_FIELDS, _TYPE_WIDTH = 2, 1, 0
_FIELD_TYPE_CODE, _FIELD_TYPE, _INT_CODE = 2, 3, 2
_NARROW_TYPES = {"Int128": pa.int64(), "UInt128": pa.uint64()}


def parse_footer(footer: bytes) -> pq.FileMetaData:
    """Return the metadata at the end of `footer`, in whose Arrow schema an Int128 has 64 bits."""
    reader = pq.ParquetReader()
    try:
        reader.open(pa.BufferReader(footer))
    except pa.ArrowNotImplementedError as error:
        try:
            footer = _SCHEMA_ENTRY.sub(lambda x: x[1] + _set_widths(base64.b64decode(x[2])), footer)
        except (ValueError, IndexError, struct.error):
            raise error from None
        reader = pq.ParquetReader()
        reader.open(pa.BufferReader(footer))
    return reader.metadata


def mark_int128_field(field: pa.Field, written_type: pa.DataType) -> pa.Field:
    """Return the reader's `field` with the stored type that `parse_footer` has narrowed."""
    names = [name for name, item in _NARROW_TYPES.items() if item == written_type]
    return mark_stored_type(field, names[0]) if names and field.type == pa.binary(16) else field


def open_parquet_writer(file: Any, schema: pa.Schema) -> pq.ParquetWriter:
    """Return a writer whose footer gives each field of `mark_int128_field` its type again."""
    types = {i: _NARROW_TYPES.get(get_stored_type(field)) for i, field in enumerate(schema)}
    indices = [index for index, item in types.items() if item]
    writer = pq.ParquetWriter(file, schema, compression="zstd", store_schema=not indices)
    if indices:
        for index in indices:
            schema = schema.set(index, schema.field(index).with_type(types[index]))
        content = _set_widths(schema.serialize().to_pybytes(), indices)
        writer.add_key_value_metadata({**(schema.metadata or {}), ARROW_SCHEMA_KEY: content})
    return writer


def _set_widths(schema: bytes, wide_indices: Container[int] = ()) -> bytes:
    """Return `schema` in Base64, with 128 bits in only the integer fields at `wide_indices`."""
    content = bytearray(schema)

    def read_integer(position: int, code: str = "<I") -> int:
        return int(struct.unpack_from(code, content, position)[0])

    def follow_offset(position: int) -> int:
        return position + read_integer(position)

    def locate_field(table: int, index: int) -> int:
        vtable = table - read_integer(table, "<i")
        return table + read_integer(vtable + 4 + 2 * index, "<H")

    header = follow_offset(locate_field(follow_offset(_MESSAGE_START), _MESSAGE_HEADER))
    fields = follow_offset(locate_field(header, _SCHEMA_FIELDS))
    for index in range(read_integer(fields)):
        field = follow_offset(fields + 4 + 4 * index)
        if content[locate_field(field, _FIELD_TYPE_CODE)] == _INT_CODE:
            position = locate_field(follow_offset(locate_field(field, _FIELD_TYPE)), _TYPE_WIDTH)
            content[position] = 128 if index in wide_indices else min(content[position], 64)
    return base64.b64encode(content)
