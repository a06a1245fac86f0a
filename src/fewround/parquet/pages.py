"""Compiled decoding of PLAIN and dictionary pages, with Zstandard decompression in the same loop.

A page is decompressed into a buffer that stays in the processor's cache. Its dictionary indices
are then unpacked straight into the dtype that the column cache keeps.
"""

import threading
from typing import Any

import llvmlite.binding
import numpy as np
from numba import types
from numpy.typing import NDArray
from zstandard.backend_cffi import ffi, lib  # type: ignore[attr-defined]

from fewround.jit import define_kernel, define_subroutine
from fewround.parquet.bit_packing import (
    ONE,
    ZERO,
    Bytes,
    decode_runs,
    list_rare_values,
    read_varint,
    read_word,
)
from fewround.parquet.labels import Slots, encode_labels
from fewround.parquet.page_headers import (
    CONTENT,
    DECODED_SIZE,
    DICTIONARY,
    INDICES,
    IS_COMPRESSED,
    LEVEL_SIZE,
    OFFSET,
    STORED_SIZE,
    VALUE_COUNT,
    Pages,
)


def _import_zstd_function(name: str, argument_count: int) -> Any:
    """Make a function of the library callable from compiled code. Pointers pass as integers."""
    symbol = f"fewround_{name}"
    llvmlite.binding.add_symbol(symbol, int(ffi.cast("uintptr_t", ffi.addressof(lib, name))))
    return types.ExternalFunction(symbol, types.intp(*[types.intp] * argument_count))


_decompress_frames = _import_zstd_function("ZSTD_decompressDCtx", 5)
_copy_memory = types.ExternalFunction("memmove", types.intp(types.intp, types.intp, types.intp))


class _ZstdContext(threading.local):
    """One per thread. Creating one executes CPUID, which costs 25 µs in a virtual machine."""

    def __init__(self) -> None:
        self._context = ffi.gc(lib.ZSTD_createDCtx(), lib.ZSTD_freeDCtx)
        self.address = int(ffi.cast("intptr_t", self._context))
        if not self.address:
            raise MemoryError("Cannot create a Zstandard context.")


ZSTD_CONTEXT = _ZstdContext()


@define_kernel
def decode_pages(
    data: Bytes,
    pages: Pages,
    zstd_context: int,
    scratch: Bytes,
    dictionary: Bytes,
    indices: Bytes,
    index_size: int,
    values: Bytes,
    value_size: int,
    levels: Bytes,
    label_slots: Slots,
    label_text: Bytes,
) -> tuple[int, int]:
    """Decode `pages`, whose offsets refer to `data`. Null rows are left out of the outputs.

    `zstd_context` is `ZSTD_CONTEXT.address`, or 0 if the pages are not compressed.
    Dictionary-encoded rows precede PLAIN ones, and row `n` is item `n` of `indices` or `values`.
    `levels` is empty for a required column; otherwise, if some row is null, it receives 0 for
    each null row and 1 for the others. With a label table, PLAIN values are strings, and `values`
    receives their codes. Returns the number of indices and of all rows that are not null, or
    (-1, -1) for invalid input.
    """
    row_count, index_count, value_count = ZERO, ZERO, ZERO
    is_valid = True
    for page in pages:
        if not is_valid:
            break
        buffer = dictionary if page[CONTENT] == DICTIONARY else scratch
        is_valid, level_data, body = _read_page(data, page, zstd_context, buffer, len(levels) > 0)
        if page[CONTENT] == DICTIONARY or not is_valid:
            continue
        count = page[VALUE_COUNT]
        if len(levels):
            count = _decode_levels(level_data, levels, row_count, count, value_count < row_count)
            is_valid = count >= 0
        if count > 0 and page[CONTENT] == INDICES:
            is_valid = index_count == value_count and len(body) > 0
            if is_valid:
                output = indices[index_count * index_size :]
                is_valid = decode_runs(body[1:], ZERO + body[0], output, index_size, count)
            index_count += count
        elif count > 0:
            size, output = count * value_size, values[value_count * value_size :]
            if len(label_slots) and size <= len(output):
                size = encode_labels(body, label_slots, label_text, output[:size].view(np.uint32))
            else:
                is_valid = _copy_bytes(body, output, size)
            # fastparquet pads a page with zeros.
            is_valid = is_valid and size >= 0 and len(body) <= size + 8
            is_valid = is_valid and read_word(body, size) == 0
        row_count += page[VALUE_COUNT]
        value_count += count
    return (index_count, value_count) if is_valid else (-1, -1)


@define_kernel
def decode_rare_pages(
    data: Bytes,
    pages: Pages,
    zstd_context: int,
    scratch: Bytes,
    dictionary: Bytes,
    is_optional: bool,
    start: int,
    stop: int,
    table: NDArray[np.uint32],
) -> int:
    """Decode a dictionary page and pages of indices, of which most are equal and none is null.

    `table` receives the other rows from `start` to `stop`, counted from `start`, and below them
    their indices and then the common one. Returns the number of those rows, or -1 if the pages
    are invalid or have other content.
    """
    table[0, 0] = table[1, 0] = 0
    row_count = ZERO
    for page in pages:
        buffer = dictionary if page[CONTENT] == DICTIONARY else scratch
        is_valid, level_data, body = _read_page(data, page, zstd_context, buffer, is_optional)
        if is_valid and page[CONTENT] == DICTIONARY:
            continue
        if not (is_valid and len(body)):
            return -1
        if is_optional and not _has_no_nulls(level_data, page[VALUE_COUNT]):
            return -1
        first_row, row_count = row_count, row_count + page[VALUE_COUNT]
        if not list_rare_values(body[1:], ZERO + body[0], first_row, row_count, table):
            return -1
    count, common_index = ZERO, ZERO + table[1, 0] - 1
    largest_index = common_index
    for position in range(1, table[0, 0] + 1):
        row, index = table[0, position], table[1, position]
        table[0, count], table[1, count] = row - start, index
        count += start <= row < stop and index != common_index
        largest_index = max(largest_index, index)
    table[1, count] = common_index
    is_valid = common_index >= 0 and largest_index < pages[0, VALUE_COUNT]
    return count if is_valid and count < stop - start else -1


@define_kernel
def decode_chunk_values(
    data: Bytes,
    pages: Pages,
    page_stops: NDArray[np.int64],
    zstd_context: int,
    scratch: Bytes,
    entries: Bytes,
    indices: Bytes,
    codes: Bytes,
    values: Bytes,
    value_size: int,
    levels: Bytes,
    label_slots: Slots,
    label_text: Bytes,
) -> int:
    """Decode chunks as `decode_pages` does, but replace each index with its dictionary entry.

    `entries`, `indices` and `codes` are buffers for one chunk. Returns the number of rows that
    are not null, or -1 for invalid input.
    """
    first_page, row_count = ZERO, ZERO
    value_count: int = ZERO
    for page_stop in page_stops:
        chunk, first_page = pages[first_page:page_stop], page_stop
        entry_count, chunk_row_count, dictionary = ZERO, ZERO, entries[:0]
        for index, page in enumerate(chunk):
            if page[CONTENT] != DICTIONARY:
                chunk_row_count += page[VALUE_COUNT]
            elif index:
                return -1
            else:
                entry_count, dictionary = page[VALUE_COUNT], entries[: page[DECODED_SIZE]]
        index_size, chunk_levels = ONE if entry_count <= 256 else 4 * ONE, levels[row_count:]
        output = values[value_count * value_size :]
        index_count, count = decode_pages(
            data,
            chunk,
            zstd_context,
            scratch,
            dictionary,
            indices,
            index_size,
            output,
            value_size,
            chunk_levels,
            label_slots,
            label_text,
        )
        if count < 0:
            return -1
        if len(label_slots):
            body, dictionary = dictionary, codes[: 4 * entry_count]
            size = encode_labels(body, label_slots, label_text, dictionary.view(np.uint32))
            if size != len(body):
                return -1
        if len(dictionary) != entry_count * value_size:
            return -1
        if not _look_up(dictionary, indices, index_size, output, value_size, index_count):
            return -1
        if count == chunk_row_count and value_count < row_count:
            chunk_levels[:count].fill(1)
        elif count < chunk_row_count and value_count == row_count:
            levels[:row_count].fill(1)
        row_count += chunk_row_count
        value_count += count
    return value_count


@define_subroutine
def _look_up(
    entries: Bytes, indices: Bytes, index_size: int, output: Bytes, value_size: int, count: int
) -> bool:
    """Write the entries of `count` indices, and return whether each index was valid."""
    indices, output = indices[: count * index_size], output[: count * value_size]
    if value_size == 4:
        return _gather_checked(entries.view(np.uint32), indices, index_size, output.view(np.uint32))
    return _gather_checked(entries.view(np.uint64), indices, index_size, output.view(np.uint64))


@define_subroutine
def _gather_checked(
    entries: NDArray[Any], indices: Bytes, index_size: int, output: NDArray[Any]
) -> bool:
    wide_indices = indices[: len(indices) & -4].view(np.uint32)
    largest_index = np.uint32(0)
    for row in range(len(output)):  # a separate loop is vectorized
        largest_index = max(largest_index, wide_indices[row] if index_size == 4 else indices[row])
    if len(output) and largest_index >= len(entries):
        return False
    for row in range(len(output)):
        output[row] = entries[wide_indices[row] if index_size == 4 else indices[row]]
    return True


@define_subroutine
def _read_page(
    data: Bytes, page: NDArray[np.int64], zstd_context: int, buffer: Bytes, is_optional: bool
) -> tuple[bool, Bytes, Bytes]:
    """Decompress `page` into `buffer`. Return whether it is valid, its levels and its values."""
    stored = data[page[OFFSET] : page[OFFSET] + page[STORED_SIZE]]
    level_size = max(page[LEVEL_SIZE], 0)
    level_data, body = stored[:level_size], buffer[: page[DECODED_SIZE] - level_size]
    is_compressed = zstd_context != 0 and page[IS_COMPRESSED] != 0
    is_valid = _decompress_body(zstd_context, is_compressed, stored[level_size:], body)
    if is_optional and page[LEVEL_SIZE] < 0 and page[CONTENT] != DICTIONARY:
        level_stop = 4 + (read_word(body, ZERO) & 0xFFFFFFFF)
        level_data, body = body[4:level_stop], body[level_stop:]
    return is_valid, level_data, body


@define_subroutine
def _has_no_nulls(level_data: Bytes, count: int) -> bool:
    """Return whether the levels are one run of `count` ones."""
    header, position = read_varint(level_data, ZERO)
    return bool(header == 2 * count and position < len(level_data) and level_data[position] == 1)


@define_subroutine
def _decompress_body(context: int, is_compressed: bool, body: Bytes, target: Bytes) -> bool:
    """Return whether `body` fills `target` exactly."""
    if not is_compressed:
        return len(body) == len(target) and _copy_bytes(body, target, len(target))
    source_address, target_address = np.intp(body.ctypes.data), np.intp(target.ctypes.data)
    size = _decompress_frames(context, target_address, len(target), source_address, len(body))
    return bool(size == len(target))


@define_subroutine
def _decode_levels(data: Bytes, levels: Bytes, start: int, count: int, has_nulls: bool) -> int:
    """Count a page's rows that are not null, or return -1. Write `levels` only if needed."""
    if not has_nulls and _has_no_nulls(data, count):
        return count
    if not decode_runs(data, ONE, levels[start:], ONE, count):
        return -1
    present_count = 0
    for level in levels[start : start + count]:
        present_count += int(level)
    if present_count < count and not has_nulls:
        levels[:start].fill(1)
    return present_count


@define_subroutine
def _copy_bytes(source: Bytes, target: Bytes, byte_count: int) -> bool:
    if byte_count > min(len(source), len(target)):
        return False
    _copy_memory(np.intp(target.ctypes.data), np.intp(source.ctypes.data), byte_count)
    return True
