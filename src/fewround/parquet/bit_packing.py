"""Compiled readers of Parquet's variable-length integers and run-length/bit-packed hybrid runs.

Every read is bounded by its array. Invalid input returns a failure value.
"""

from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.extending import intrinsic
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel, define_subroutine

Bytes = NDArray[np.uint8]

# Passing a literal to a compiled function would compile it again for that literal.
ZERO: Any = np.int64(0)
ONE: Any = np.int64(1)
PADDING_BYTES = 8  # `decode_runs` may overwrite this many bytes after the last value
_PACKED = -1


def _get_word_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    array = context.make_array(signature.args[0])(context, builder, arguments[0])
    return builder.bitcast(builder.gep(array.data, [arguments[1]]), ir.IntType(64).as_pointer())


@intrinsic  # type: ignore[untyped-decorator]
def load_word(typing_context: Any, array: Any, index: Any) -> Any:
    """Load 8 unaligned bytes at `array[index]`, without a bounds check."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_word_pointer(context, builder, signature, arguments), align=1)

    return numba.int64(array, numba.int64), generate_code


@intrinsic  # type: ignore[untyped-decorator]
def _store_word(typing_context: Any, array: Any, index: Any, word: Any) -> Any:
    """Store 8 unaligned bytes at `array[index]`, without a bounds check."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _get_word_pointer(context, builder, signature, arguments)
        builder.store(arguments[2], pointer, align=1)

    return numba.void(array, numba.int64, numba.int64), generate_code


@intrinsic  # type: ignore[untyped-decorator]
def _spread_group(typing_context: Any, word: Any, bit_width: Any) -> Any:
    """Move each of the 8 values packed in `word` to a byte of its own, in one vector operation."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        lanes, byte_lanes = ir.VectorType(ir.IntType(64), 8), ir.VectorType(ir.IntType(8), 8)

        def broadcast_scalar(scalar: Any) -> Any:
            vector = builder.insert_element(lanes(None), scalar, ir.IntType(32)(0))
            return builder.shuffle_vector(vector, vector, ir.VectorType(ir.IntType(32), 8)(None))

        words, widths = broadcast_scalar(arguments[0]), broadcast_scalar(arguments[1])
        shifted = builder.lshr(words, builder.mul(widths, lanes(list(range(8)))))
        mask = builder.not_(builder.shl(lanes([-1] * 8), widths))
        group = builder.trunc(builder.and_(shifted, mask), byte_lanes)
        return builder.bitcast(group, ir.IntType(64))

    return numba.int64(numba.int64, numba.int64), generate_code


@define_subroutine
def read_word(data: Bytes, position: int) -> int:
    """Return the 8 little-endian bytes at `position`, with zeros for those after the end."""
    if position + 8 <= len(data):
        return load_word(data, position)  # type: ignore[no-any-return]
    word = 0
    for index in range(position, len(data)):
        word |= int(data[index]) << 8 * (index - position)
    return word


@define_kernel
def read_varint(data: Bytes, position: int) -> tuple[int, int]:
    """Return an unsigned integer and the next position, which exceeds `len(data)` on failure."""
    value = 0
    for shift in range(0, 63, 7):
        if position >= len(data):
            break
        byte = int(data[position])
        position += 1
        value |= (byte & 127) << shift
        if byte < 128:
            return value, position
    return 0, len(data) + 1


@define_kernel
def decode_runs(data: Bytes, bit_width: int, output: Bytes, item_size: int, count: int) -> bool:
    """Write `count` integers of `item_size` bytes to `output`; return whether `data` was valid."""
    if bit_width > 8 * item_size or count * item_size + PADDING_BYTES > len(output):
        return False
    position = index = ZERO
    while index < count:
        value_count, word, start, position = _read_run(data, position, bit_width, count - index)
        if not value_count:
            return False
        if word == _PACKED:
            _unpack_run(data, start, bit_width, output, item_size, index, value_count)
        else:
            word |= word << 8 if item_size == 1 else 0
            word |= word << 16 if item_size <= 2 else 0
            word |= word << 32
            for offset in range(index * item_size, (index + value_count) * item_size, 8):
                _store_word(output, offset, word)
        index += value_count
    return True


@define_subroutine
def list_rare_values(
    data: Bytes, bit_width: int, first_row: int, stop_row: int, table: NDArray[np.uint32]
) -> bool:
    """Append to `table` the rows that lack the value of the first repeating run, and their values.

    Column 0 of `table` has the number of its rows, and that value plus one once it is known.
    Returns False if `data` is invalid or `table` is full.
    """
    if bit_width > 31:
        return False
    position, row, count = ZERO, first_row, ZERO + table[0, 0]
    common_value, mask = ZERO + table[1, 0] - 1, (1 << bit_width) - 1
    word_value_count = 57 // max(bit_width, 1)  # the bits of a word after any shift
    while row < stop_row:
        value_count, value, start, position = _read_run(data, position, bit_width, stop_row - row)
        if not value_count:
            return False
        is_packed = value == _PACKED
        common_value = value if common_value < 0 and not is_packed else common_value
        if is_packed or value != common_value:
            if count + value_count >= table.shape[1]:
                return False
            offset = ZERO
            while offset < value_count:
                if is_packed:
                    bit = offset * bit_width
                    word = read_word(data, start + (bit >> 3)) >> (bit & 7)
                    if word == common_value == 0:  # DuckDB packs 256 values for one claim
                        offset += word_value_count
                        continue
                    value = word & mask
                table[0, count + 1], table[1, count + 1] = row + offset, value
                count += value != common_value
                offset += 1
        row += value_count
    table[0, 0], table[1, 0] = count, common_value + 1
    return True


@define_inline
def _read_run(data: Bytes, position: int, bit_width: int, limit: int) -> tuple[int, int, int, int]:
    """Return a run's number of values, its value or `_PACKED`, and the range of its bytes.

    The number is at most `limit`, and 0 for an invalid run.
    """
    header, position = read_varint(data, position)
    is_packed, length = header & 1, header >> 1
    if length == 0 or length > 2**31:
        return 0, 0, 0, 0
    value_count = min(8 * length if is_packed else length, limit)
    run_bytes = length * bit_width if is_packed else (bit_width + 7) // 8
    if is_packed and 8 * length < value_count + 8:
        # Some writers omit the padding of the last packed group.
        run_bytes = (value_count * bit_width + 7) // 8
    if position + run_bytes > len(data) or (not is_packed and length > value_count):
        return 0, 0, 0, 0
    if is_packed:
        return value_count, _PACKED, position, position + run_bytes
    value = read_word(data, position) & ((1 << 8 * run_bytes) - 1)
    return 0 if value >> bit_width else value_count, value, position, position + run_bytes


@define_subroutine
def _unpack_run(
    data: Bytes, position: int, bit_width: int, output: Bytes, size: int, index: int, count: int
) -> None:
    """Each store writes 8 bytes, and the next one overwrites the excess."""
    is_padded = position + (count * bit_width >> 3) + 8 <= len(data)
    mask = (1 << bit_width) - 1
    if is_padded and size == 1:
        for group in range((count + 7) >> 3):
            word = load_word(data, position + group * bit_width)
            _store_word(output, index + 8 * group, _spread_group(word, bit_width))
    elif is_padded:
        for offset in range(count):
            bit = offset * bit_width
            word = load_word(data, position + (bit >> 3))
            _store_word(output, (index + offset) * size, (word >> (bit & 7)) & mask)
    else:
        for offset in range(count):
            bit = offset * bit_width
            word = read_word(data, position + (bit >> 3))
            _store_word(output, (index + offset) * size, (word >> (bit & 7)) & mask)
