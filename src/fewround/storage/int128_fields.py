"""The 128-bit integers of Polars, for which Arrow rejects the whole Arrow schema of a footer."""

import base64
import re
import struct

from fewround.storage.writer_metadata import ARROW_SCHEMA_KEY

# The key, the Thrift header and length of its value, and the value.
_SCHEMA_ENTRY = re.compile(rb"(%b\x18[\x80-\xff]*[\0-\x7f])([\w+/=]+)" % ARROW_SCHEMA_KEY)
_MESSAGE_START = 8  # after the continuation marker and the length
# Field indices and type codes of Arrow's Message.fbs and Schema.fbs.
_MESSAGE_HEADER, _SCHEMA_FIELDS, _TYPE_WIDTH = 2, 1, 0
_FIELD_TYPE_CODE, _FIELD_TYPE = 2, 3
_INT_CODE, _FIXED_SIZE_BINARY_CODE = 2, 15


def retype_int128_fields(footer: bytes) -> bytes:
    """Return `footer` with each flat Int128 as 16 bytes, its Parquet type, which no model uses."""
    try:
        return _SCHEMA_ENTRY.sub(lambda match: match[1] + _retype_fields(match[2]), footer)
    except (ValueError, IndexError, struct.error):
        return footer  # Arrow reports it


def _retype_fields(encoded_schema: bytes) -> bytes:
    content = bytearray(base64.b64decode(encoded_schema))

    def read_integer(position: int, code: str = "<I") -> int:
        return int(struct.unpack_from(code, content, position)[0])

    def follow_offset(position: int) -> int:
        return position + read_integer(position)

    def locate_field(table: int, index: int) -> int:
        vtable = table - read_integer(table, "<i")
        return table + read_integer(vtable + 4 + 2 * index, "<H")

    schema = follow_offset(locate_field(follow_offset(_MESSAGE_START), _MESSAGE_HEADER))
    fields = follow_offset(locate_field(schema, _SCHEMA_FIELDS))
    for index in range(read_integer(fields)):
        field = follow_offset(fields + 4 + 4 * index)
        if content[code_position := locate_field(field, _FIELD_TYPE_CODE)] == _INT_CODE:
            position = locate_field(follow_offset(locate_field(field, _FIELD_TYPE)), _TYPE_WIDTH)
            if read_integer(position) == 128:
                content[code_position], content[position] = _FIXED_SIZE_BINARY_CODE, 16
    return base64.b64encode(content)
