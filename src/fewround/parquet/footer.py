"""The location, codec and statistics of each column chunk, parsed from a file's footer.

pyarrow's `RowGroupMetaData.column` has the same facts, but it aborts the process if the chunk is
encrypted or its metadata is invalid.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.parquet.bit_packing import ZERO, Bytes, read_varint
from fewround.parquet.thrift import ABSENT, Fields, create_fields, parse_struct, read_list_header

# Values of CompressionCodec and Type in parquet.thrift.
UNCOMPRESSED, SNAPPY, GZIP, BROTLI, ZSTD, LZ4_RAW = 0, 1, 2, 4, 6, 7
PHYSICAL_TYPES = {"INT32": 1, "INT64": 2, "FLOAT": 4, "DOUBLE": 5, "BYTE_ARRAY": 6}

# Field ids of FileMetaData, RowGroup, ColumnChunk, ColumnMetaData and Statistics.
_SCHEMA, _ROW_GROUPS = 2, 4
_COLUMNS, _ROW_COUNT = 1, 3
_METADATA, _CRYPTO_METADATA = 3, 8
_TYPE, _CODEC, _STORED_SIZE, _DATA_OFFSET, _DICTIONARY_OFFSET = 1, 4, 7, 9, 11
_ENCODINGS, _VALUE_COUNT, _STATISTICS = 2, 5, 12
_DEPRECATED_MAXIMUM, _NULL_COUNT, _MAXIMUM = 1, 3, 5
_NAME, _CHILD_COUNT = 4, 5  # of a SchemaElement, which also has `_TYPE`

# What follows the name of a SchemaElement: a logical type with an unassigned id, and three stops.
# Arrow then reads the physical type, and decodes no statistics.
_UNKNOWN_LOGICAL_TYPE = b"\x6c\x9c\x00\x00\x00"

_DELTA_BYTE_ARRAY = 14  # Encoding 7, as a zigzag byte
_DICTIONARY_ENCODINGS = (4, 16)  # likewise, PLAIN_DICTIONARY and RLE_DICTIONARY
_ROW_COUNT_FIELD_BYTES = 12  # at most, with the header of the next field


class ChunkLocation(NamedTuple):
    """A range of file offsets. It is empty if the footer does not describe a plain chunk."""

    start: int
    stop: int
    codec: int
    physical_type: int  # repeats the type in the schema, unless the footer is damaged
    has_maximum: int  # 1 if the statistics show a value that is neither null nor NaN
    has_prefixed_text: int  # 1 if its encodings include DELTA_BYTE_ARRAY
    has_dictionary: int = 0  # 1 if they include a dictionary encoding


def list_row_groups(footer: Bytes) -> tuple[list[int], bytes]:
    """Return the row count of each row group, and bytes that are equal only for equal schemas."""
    row_counts = np.empty(len(footer) // 8, np.int64)
    group_count, start, stop = _fill_row_counts(footer, row_counts, create_fields())
    return row_counts[:group_count].tolist(), footer[:start].tobytes() + footer[stop:-8].tobytes()


def locate_chunks(footer: Bytes, group_count: int, column_count: int) -> NDArray[np.int64]:
    """Return the fields of a `ChunkLocation` for each row group and leaf column."""
    locations = np.zeros((group_count, column_count, len(ChunkLocation._fields)), np.int64)
    _fill_locations(footer, locations, create_fields())
    return locations


def replace_column_types(
    footer: bytes, group_count: int, column_count: int, physical_types: Mapping[int, int]
) -> bytes:
    """Give leaf columns, by index, a physical type and no logical one, or raise `ValueError`.

    Arrow must have serialized `footer`, so that the type is the first field of each struct.
    """
    content = np.frombuffer(footer, np.uint8).copy()
    positions = np.full((column_count, 3 + group_count), ABSENT, np.int64)
    _fill_type_positions(content, positions, create_fields())
    parts, start = [], 0
    for index, physical_type in sorted(physical_types.items()):
        if positions[index].min() < 0:
            raise ValueError(f"its Parquet footer lacks the metadata of column {index + 1}")
        content[positions[index, 2:] + 1] = 2 * physical_type  # a zigzag byte after a field header
        parts.append(content[start : positions[index, 0]])
        start = positions[index, 1]
    return _UNKNOWN_LOGICAL_TYPE.join(part.tobytes() for part in (*parts, content[start:]))


@define_kernel
def _fill_type_positions(footer: Bytes, positions: NDArray[np.int64], fields: Fields) -> None:
    """Write the end of each leaf's name, its element's end and start, and its chunks' starts."""
    parse_struct(footer, ZERO, fields)
    group_count, _, group_position = read_list_header(footer, fields[0, _ROW_GROUPS])
    element_count, _, start = read_list_header(footer, fields[0, _SCHEMA])
    column = 0
    for _ in range(min(element_count, len(footer))):
        stop = parse_struct(footer, start, fields)
        if stop < 0 or fields[0, _NAME] == ABSENT:
            return
        if fields[0, _CHILD_COUNT] <= 0 <= fields[0, _TYPE] and column < len(positions):
            name_length, name_start = read_varint(footer, fields[0, _NAME])
            positions[column, 0] = name_start + name_length
            positions[column, 1] = stop
            positions[column, 2] = start
            column += 1
        start = stop
    for group in range(min(group_count, positions.shape[1] - 3)):
        group_position = parse_struct(footer, group_position, fields)
        column_count, _, position = read_list_header(footer, fields[0, _COLUMNS])
        for column in range(min(column_count, len(positions))):
            position = parse_struct(footer, position, fields)
            positions[column, 3 + group] = fields[0, _METADATA]


@define_kernel
def _fill_row_counts(
    footer: Bytes, row_counts: NDArray[np.int64], fields: Fields
) -> tuple[int, int, int]:
    """Return the number of row groups, and a range of `footer` that describes only rows."""
    parse_struct(footer, ZERO, fields)
    groups_start = fields[0, _ROW_GROUPS]
    element_count, _, start = read_list_header(footer, fields[0, _SCHEMA])
    for _ in range(min(element_count, len(footer))):
        start = parse_struct(footer, start, fields)
    group_count, _, stop = read_list_header(footer, groups_start)
    group_count = min(group_count, len(row_counts))
    for group in range(group_count):
        stop = parse_struct(footer, stop, fields)
        row_counts[group] = fields[0, _ROW_COUNT]
    if 0 < start < groups_start <= min(start + _ROW_COUNT_FIELD_BYTES, stop):
        return group_count, start, stop
    return group_count, 0, 0


@define_kernel
def _fill_locations(footer: Bytes, locations: NDArray[np.int64], fields: Fields) -> None:
    parse_struct(footer, ZERO, fields)
    group_count, _, group_position = read_list_header(footer, fields[0, _ROW_GROUPS])
    for group in range(min(group_count, len(locations))):
        group_position = parse_struct(footer, group_position, fields)
        column_count, _, position = read_list_header(footer, fields[0, _COLUMNS])
        for column in range(min(column_count, locations.shape[1])):
            position = parse_struct(footer, position, fields)
            start, dictionary_start = fields[1, _DATA_OFFSET], fields[1, _DICTIONARY_OFFSET]
            if 0 < dictionary_start < start:
                start = dictionary_start
            if position >= 0 and fields[0, _CRYPTO_METADATA] == ABSENT:
                locations[group, column, 0] = start
                locations[group, column, 1] = start + fields[1, _STORED_SIZE]
                locations[group, column, 2] = fields[1, _CODEC]
                locations[group, column, 3] = fields[1, _TYPE]
                count, _, first = read_list_header(footer, fields[1, _ENCODINGS])
                for index in range(max(first, 0), min(first + count, len(footer))):
                    locations[group, column, 5] |= footer[index] == _DELTA_BYTE_ARRAY
                    locations[group, column, 6] |= footer[index] in _DICTIONARY_ENCODINGS
                value_count = fields[1, _VALUE_COUNT]
                parse_struct(footer, fields[1, _STATISTICS], fields)
                has_maximum = max(fields[0, _MAXIMUM], fields[0, _DEPRECATED_MAXIMUM]) != ABSENT
                locations[group, column, 4] = has_maximum and fields[0, _NULL_COUNT] < value_count
