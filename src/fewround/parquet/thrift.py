"""A compiled reader of the Thrift compact protocol, in which Parquet stores its metadata."""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_subroutine
from fewround.parquet.bit_packing import Bytes, read_varint, read_word

Fields = NDArray[np.int64]

ABSENT = -(2**62)

_STOP, _TRUE, _FALSE, _BYTE, _INT16, _INT32, _INT64, _DOUBLE, _BINARY, _LIST, _SET = range(11)
_STRUCT = 12
_MAXIMUM_DEPTH = 8
_MAXIMUM_FIELD_ID = 12
# The parser's state at each depth is in the columns that no field id uses.
_CURRENT_ID, _ELEMENT_TYPE, _REMAINING_COUNT = 0, _MAXIMUM_FIELD_ID + 1, _MAXIMUM_FIELD_ID + 2


def create_fields() -> Fields:
    return np.empty((_MAXIMUM_DEPTH, _REMAINING_COUNT + 1), np.int64)


@define_subroutine
def parse_struct(data: Bytes, position: int, fields: Fields) -> int:
    """Return the position after the struct at `position`, or -1 if it is invalid.

    `fields[depth, field id]` receives the value of an integer or boolean, the position of any
    other value, or `ABSENT`. The fields of a directly nested struct are at depth 1.
    """
    fields.fill(ABSENT)
    depth = 0
    fields[0, _CURRENT_ID] = fields[0, _ELEMENT_TYPE] = 0
    while 0 <= position < len(data):
        type_code = fields[depth, _ELEMENT_TYPE]
        if type_code:
            fields[depth, _REMAINING_COUNT] -= 1
            type_code = max(type_code, _BYTE) if fields[depth, _REMAINING_COUNT] >= 0 else _STOP
        else:
            id_increment, type_code = data[position] >> 4, data[position] & 15
            position += 1
            fields[depth, _CURRENT_ID] += id_increment
            if type_code != _STOP and id_increment == 0:
                zigzag, position = read_varint(data, position)
                fields[depth, _CURRENT_ID] = zigzag >> 1
        if type_code == _STOP:
            depth -= 1
            if depth < 0:
                return position
            continue
        value, position = _read_value(data, position, type_code)
        if 0 < fields[depth, _CURRENT_ID] <= _MAXIMUM_FIELD_ID:
            fields[depth, fields[depth, _CURRENT_ID]] = value
        if type_code in (_LIST, _SET, _STRUCT):
            depth += 1
            if depth == _MAXIMUM_DEPTH:
                return -1
            fields[depth, _CURRENT_ID] = fields[depth, _ELEMENT_TYPE] = 0
            if type_code != _STRUCT:
                count, element_type, position = read_list_header(data, position)
                fields[depth, _REMAINING_COUNT] = count
                fields[depth, _ELEMENT_TYPE] = max(element_type, _TRUE)
    return -1


@define_subroutine
def read_list_header(data: Bytes, position: int) -> tuple[int, int, int]:
    """Return a list's length, its element type and the next position, which is -1 on failure."""
    if not 0 <= position < len(data):
        return 0, 0, -1
    header = read_word(data, position)
    count, element_type = header >> 4 & 15, header & 15
    position += 1
    if count == 15:
        count, position = read_varint(data, position)
    return count, element_type, position


@define_subroutine
def _read_value(data: Bytes, position: int, type_code: int) -> tuple[int, int]:
    """Return a value and the next position, which for a list or struct is that of its content."""
    if type_code <= _FALSE:
        return 1 if type_code == _TRUE else 0, position
    if type_code in (_BYTE, _DOUBLE):
        return position, position + (1 if type_code == _BYTE else 8)
    if type_code > _BINARY:
        return position, position if type_code in (_LIST, _SET, _STRUCT) else -1
    number, next_position = read_varint(data, position)
    if type_code == _BINARY:
        return position, next_position + min(number, len(data))
    return (number >> 1) ^ -(number & 1), next_position
