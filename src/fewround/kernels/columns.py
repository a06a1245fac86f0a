"""Reading encoded columns of any dtype, with one compiled function for all of them.

Compiled code receives a column as a *descriptor*: integers that give its arrays and its format.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.intrinsics import (
    BYTE_LANE_COUNT,
    Pointer,
    advance_pointer,
    cast_pointer,
    look_up_bytes,
    prefetch_address,
)
from fewround.kernels.jit import define_helper, define_inline
from fewround.protocol.rows import Column

FORMAT, ITEM_SIZE, VALUES, DICTIONARY, ENTRY_COUNT, BYTE_TABLE = range(6)
DESCRIPTOR_LENGTH = BYTE_TABLE + BYTE_LANE_COUNT // 8
ABSENT = -1

_FORMATS = {
    np.dtype(code): index for index, code in enumerate("u1 u2 u4 u8 i1 i2 i4 i8 f4 f8".split())
}
_FORMATS[np.dtype(np.bool_)] = 0
_PADDING = (0,) * (DESCRIPTOR_LENGTH - BYTE_TABLE)
# NumPy's C interface fixes an array's data pointer as the first field after the object header.
# Reading it there takes nanoseconds; `array.ctypes.data` takes as long as 200 rows.
_DATA_OFFSET = object.__basicsize__


def decode_column(column: Column) -> NDArray[Any]:
    """Return each row's value, in the dtype of the dictionary or of the values."""
    return column.values if column.dictionary is None else column.dictionary.take(column.values)


def describe_columns(
    factors: Sequence[Column], numbers: Sequence[Column | None], row_count: int
) -> tuple[NDArray[np.int64], list[NDArray[Any]]]:
    """Return the descriptors, and arrays that the caller must keep alive while it uses them."""
    fields: list[int] = []
    arrays = []
    for index, column in enumerate((*factors, *numbers)):
        if column is None:
            fields += (ABSENT, 0, 0, 0, 0, *_PADDING)
            continue
        values, dictionary = np.ascontiguousarray(column.values), column.dictionary
        if len(values) != row_count:
            raise ValueError(f"A column has {len(values)} values for row_count={row_count}.")
        arrays.append(values)
        fields += (_FORMATS[values.dtype], values.itemsize, id(values))
        if dictionary is None:
            fields += (0, 0, *_PADDING)
        else:
            dtype = np.uint16 if index < len(factors) else np.float64
            dictionary = np.ascontiguousarray(dictionary, dtype)
            arrays.append(dictionary)
            fields += (id(dictionary), len(dictionary), *_PADDING)
    return np.array(fields, np.int64), arrays


@define_inline
def get_descriptor(descriptors: Pointer, index: int) -> Pointer:
    return advance_pointer(descriptors, index * DESCRIPTOR_LENGTH)


@define_helper
def resolve_descriptors(descriptors: Pointer, count: int, factor_count: int) -> None:
    """Replace each array object by its data, and copy small factor dictionaries to bytes."""
    for index in range(count):
        descriptor = get_descriptor(descriptors, index)
        for field in (VALUES, DICTIONARY):
            if descriptor[field]:
                descriptor[field] = cast_pointer(descriptor[field] + _DATA_OFFSET, np.intp)[0]
        if index < factor_count and descriptor[ENTRY_COUNT] <= BYTE_LANE_COUNT:
            table = cast_pointer(advance_pointer(descriptor, BYTE_TABLE), np.uint8)
            for entry in range(descriptor[ENTRY_COUNT]):
                table[entry] = cast_pointer(descriptor[DICTIONARY], np.uint16)[entry]


@define_inline
def _scale_values(values: Pointer, count: int, output: Pointer, shift: Any) -> None:
    center, multiplier = shift
    for row in range(count):
        output[row] = (np.float64(values[row]) - center) * multiplier


@define_inline
def _scale_entries(
    indices: Pointer, dictionary: Pointer, count: int, output: Pointer, shift: Any
) -> None:
    center, multiplier = shift
    for row in range(count):
        output[row] = (dictionary[indices[row]] - center) * multiplier


@define_helper
def load_numbers(
    descriptor: Pointer, start: int, count: int, output: Pointer, shift: tuple[float, float]
) -> None:
    """Write `(value - center) * multiplier` for `count` rows, where `shift` has both constants."""
    code, size = descriptor[FORMAT], descriptor[ITEM_SIZE]
    address = descriptor[VALUES] + start * size
    if descriptor[DICTIONARY]:
        dictionary = cast_pointer(descriptor[DICTIONARY], np.float64)
        if size == 1:
            _scale_entries(cast_pointer(address, np.uint8), dictionary, count, output, shift)
        elif size == 2:
            _scale_entries(cast_pointer(address, np.uint16), dictionary, count, output, shift)
        else:
            _scale_entries(cast_pointer(address, np.uint32), dictionary, count, output, shift)
    elif code == 0:
        _scale_values(cast_pointer(address, np.uint8), count, output, shift)
    elif code == 1:
        _scale_values(cast_pointer(address, np.uint16), count, output, shift)
    elif code == 2:
        _scale_values(cast_pointer(address, np.uint32), count, output, shift)
    elif code == 3:
        _scale_values(cast_pointer(address, np.uint64), count, output, shift)
    elif code == 4:
        _scale_values(cast_pointer(address, np.int8), count, output, shift)
    elif code == 5:
        _scale_values(cast_pointer(address, np.int16), count, output, shift)
    elif code == 6:
        _scale_values(cast_pointer(address, np.int32), count, output, shift)
    elif code == 7:
        _scale_values(cast_pointer(address, np.int64), count, output, shift)
    elif code == 8:
        _scale_values(cast_pointer(address, np.float32), count, output, shift)
    elif code == 9:
        _scale_values(cast_pointer(address, np.float64), count, output, shift)


@define_inline
def _add_values(levels: Pointer, count: int, codes: Pointer, stride: int) -> None:
    for row in range(count):
        codes[row] += np.int64(levels[row]) * stride


@define_inline
def _add_entries(
    indices: Pointer, dictionary: Pointer, count: int, codes: Pointer, stride: int
) -> None:
    for row in range(count):
        codes[row] += dictionary[indices[row]] * stride


@define_helper
def add_levels(
    descriptor: Pointer, start: int, count: int, codes: Pointer, factor: Any, buffer: Pointer
) -> None:
    """Add `level index * factor.stride` to `count` codes. `buffer` has room for as many bytes."""
    size, stride = descriptor[ITEM_SIZE], factor.stride
    address = descriptor[VALUES] + start * size
    if descriptor[DICTIONARY]:
        dictionary = cast_pointer(descriptor[DICTIONARY], np.uint16)
        is_small = descriptor[ENTRY_COUNT] <= BYTE_LANE_COUNT and factor.level_count <= 256
        if size == 1:
            indices = cast_pointer(address, np.uint8)
            whole = count - count % BYTE_LANE_COUNT if is_small else 0
            table = advance_pointer(descriptor, BYTE_TABLE)
            for row in range(0, whole, BYTE_LANE_COUNT):
                look_up_bytes(table, advance_pointer(indices, row), advance_pointer(buffer, row))
            _add_values(buffer, whole, codes, stride)
            indices, codes = advance_pointer(indices, whole), advance_pointer(codes, whole)
            _add_entries(indices, dictionary, count - whole, codes, stride)
        elif size == 2:
            _add_entries(cast_pointer(address, np.uint16), dictionary, count, codes, stride)
        else:
            _add_entries(cast_pointer(address, np.uint32), dictionary, count, codes, stride)
    elif size == 1:
        _add_values(cast_pointer(address, np.uint8), count, codes, stride)
    elif size == 2:
        _add_values(cast_pointer(address, np.uint16), count, codes, stride)
    elif size == 4:
        _add_values(cast_pointer(address, np.uint32), count, codes, stride)
    else:
        _add_values(cast_pointer(address, np.int64), count, codes, stride)


@define_helper
def prefetch_rows(descriptors: Pointer, column_count: int, start: int, count: int) -> None:
    """Start loading rows from memory. The hardware does not follow so many interleaved streams."""
    for index in range(column_count):
        descriptor = get_descriptor(descriptors, index)
        address = descriptor[VALUES] + start * descriptor[ITEM_SIZE]
        for offset in range(0, count * descriptor[ITEM_SIZE], 64):
            prefetch_address(address + offset)
