"""The fast path: row ranges of a column chunk that has common types, codecs and encodings."""

import zlib
from bisect import bisect_left, bisect_right
from itertools import accumulate
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fewround.blocks.bit_packing import PADDING_BYTES, Bytes, read_varint
from fewround.blocks.checksums import VerifiedFile
from fewround.blocks.columns import (
    Nulls,
    create_dictionary_column,
    create_null_column,
    create_numeric_column,
    gather_values,
    select_index_dtype,
)
from fewround.blocks.footer import PHYSICAL_TYPES, SNAPPY, UNCOMPRESSED, ZSTD, ChunkLocation
from fewround.blocks.memory import allocate_array, copy_array
from fewround.blocks.page_headers import (
    CHECKSUM,
    CONTENT,
    DECODED_SIZE,
    DICTIONARY,
    INDICES,
    IS_COMPRESSED,
    LEVEL_SIZE,
    OFFSET,
    STORED_SIZE,
    VALUE_COUNT,
    VALUES,
    Pages,
    parse_pages,
)
from fewround.blocks.pages import ZSTD_CONTEXT, decode_pages
from fewround.protocol.rows import Column, ColumnKind

_WINDOW_BYTES = 2**24  # read at once while the page headers are parsed
_SNAPPY_CODEC = pa.Codec("snappy")

# By physical type and Arrow type: the kind and the dtype of the stored values.
_FORMATS: dict[tuple[str, str], tuple[ColumnKind, type]] = {
    **{("INT32", f"int{bits}"): ("integer", np.int32) for bits in (8, 16, 32)},
    **{("INT32", f"uint{bits}"): ("integer", np.uint32) for bits in (8, 16, 32)},
    **{("BYTE_ARRAY", name): ("string", object) for name in ("string", "large_string")},
    ("INT32", "date32[day]"): ("date", np.int32),
    ("INT64", "int64"): ("integer", np.int64),
    ("INT64", "uint64"): ("integer", np.uint64),
    ("INT64", "timestamp[us]"): ("timestamp", np.int64),
    ("FLOAT", "float"): ("float", np.float32),
    ("DOUBLE", "double"): ("float", np.float64),
}


class UnsupportedChunkError(Exception):
    """The chunk is unusual or invalid. Arrow decodes it, or reports what is wrong."""


class ChunkDecoder:
    """One flat column of one row group."""

    def __init__(
        self,
        file: VerifiedFile,
        location: ChunkLocation,
        column: pq.ColumnSchema,
        arrow_type: pa.DataType,
        row_count: int,
    ) -> None:
        if pa.types.is_dictionary(arrow_type):
            arrow_type = arrow_type.value_type
        value_format = _FORMATS.get((column.physical_type, str(arrow_type)))
        self._codec = location.codec
        if value_format is None or self._codec not in (UNCOMPRESSED, SNAPPY, ZSTD):
            raise UnsupportedChunkError
        if PHYSICAL_TYPES.get(location.physical_type) != column.physical_type:
            raise UnsupportedChunkError
        self._kind, self._dtype = value_format[0], np.dtype(value_format[1])
        self._file = file
        self._is_optional = column.max_definition_level > 0
        pages = _read_page_table(file, location, self._is_optional)
        contents = pages[:, CONTENT].tolist()
        dictionary_count = contents.count(DICTIONARY)
        self._dictionary_page, self._pages = pages[:dictionary_count], pages[dictionary_count:]
        self._boundaries = list(accumulate(self._pages[:, VALUE_COUNT].tolist(), initial=0))
        if (
            contents != sorted(contents)
            or dictionary_count > 1
            or (self._kind == "string" and VALUES in contents)
            or self._boundaries[-1] != row_count
        ):
            raise UnsupportedChunkError

    def decode_rows(self, start: int, stop: int) -> Column:
        """Decode the pages that overlap rows `start` to `stop` of the row group."""
        first = bisect_right(self._boundaries, start) - 1
        end = bisect_left(self._boundaries, stop)
        pages, first_row = self._pages[first:end], self._boundaries[first]
        row_count = self._boundaries[end] - first_row
        values, dictionary, levels = self._decode_pages(pages, row_count)
        nulls: Nulls = None
        if len(values) < row_count:
            nulls = levels[start - first_row : stop - first_row] == 0
            skipped_count = np.count_nonzero(levels[: start - first_row])
            if nulls.all():
                return create_null_column(stop - start)
            positions = (~nulls).cumsum(dtype=np.uint32)
            np.maximum(positions, 1, out=positions)
            positions -= 1
            values, nulls = (
                gather_values(values[skipped_count:], positions),
                nulls if nulls.any() else None,
            )
        elif row_count > stop - start:
            values = copy_array(values[start - first_row : stop - first_row], values.dtype)
        if dictionary is None:
            return create_numeric_column(self._kind, values, nulls)
        return create_dictionary_column(self._kind, values, dictionary, nulls)

    def _decode_pages(
        self, pages: Pages, row_count: int
    ) -> tuple[NDArray[Any], NDArray[Any] | None, Bytes]:
        """Return the values or indices of the rows that are not null, a dictionary, and levels."""
        contents = pages[:, CONTENT].tolist()
        has_indices, has_values = INDICES in contents, VALUES in contents
        dictionary_page = self._dictionary_page[: 1 if has_indices else 0]
        entry_count = sum(dictionary_page[:, VALUE_COUNT].tolist())
        data, pages = self._read_pages(dictionary_page, pages)
        index_dtype, value_size = select_index_dtype(entry_count), self._dtype.itemsize
        index_bytes = allocate_array(
            row_count * index_dtype.itemsize * has_indices + PADDING_BYTES, "u1"
        )
        plain = allocate_array(row_count * value_size * has_values, "u1")
        levels = allocate_array((row_count + PADDING_BYTES) * self._is_optional, "u1")
        entries = allocate_array(sum(dictionary_page[:, DECODED_SIZE].tolist()), "u1")
        scratch = allocate_array(max(pages[:, DECODED_SIZE].tolist()), "u1")
        outputs = (entries, index_bytes, index_dtype.itemsize, plain, value_size, levels)
        context = ZSTD_CONTEXT.address if self._codec == ZSTD else 0
        index_count, value_count = decode_pages(data, pages, context, scratch, *outputs)
        indices = index_bytes.view(index_dtype)[:index_count]
        if value_count < 0 or (index_count and int(indices.max()) >= entry_count):
            raise UnsupportedChunkError
        dictionary = self._parse_dictionary(entries, entry_count)
        is_compact = entry_count <= max(256, min(row_count // 4, 2**16))
        if not has_values and (is_compact or self._kind == "string"):
            return indices, dictionary, levels
        if not has_values:
            return gather_values(dictionary, indices), None, levels
        values = plain.view(self._dtype)[:value_count]
        gather_values(dictionary, indices, values)
        return values, None, levels

    def _read_pages(self, dictionary_page: Pages, data_pages: Pages) -> tuple[Bytes, Pages]:
        """Return the stored bytes of the pages, and one table whose offsets refer to them."""
        pages = np.concatenate((dictionary_page, data_pages))
        offsets, sizes = pages[:, OFFSET], pages[:, STORED_SIZE]
        start, stop = int(offsets[0]), int(offsets[-1] + sizes[-1])
        data_start = int(data_pages[0, OFFSET])
        if data_start - start <= _WINDOW_BYTES:
            data = self._file.read_range(start, stop)
            offsets -= start
        else:
            stored_dictionary = self._file.read_range(start, start + int(sizes[0]))
            data = np.concatenate((stored_dictionary, self._file.read_range(data_start, stop)))
            offsets -= data_start - len(stored_dictionary)
            offsets[0] = 0
        _check_page_checksums(data, pages)
        return _decompress_snappy(data, pages) if self._codec == SNAPPY else data, pages

    def _parse_dictionary(self, entries: Bytes, entry_count: int) -> NDArray[Any]:
        if self._kind == "string":
            return _parse_strings(entries.tobytes(), entry_count)
        if len(entries) != entry_count * self._dtype.itemsize:
            raise UnsupportedChunkError
        return entries.view(self._dtype)


def _read_page_table(file: VerifiedFile, location: ChunkLocation, is_optional: bool) -> Pages:
    position, stop = location.start, location.stop
    if not 0 < position < stop <= file.size:
        raise UnsupportedChunkError
    tables, window = [], np.empty(0, np.uint8)
    while position < stop:
        if len(window) < min(stop - position, _WINDOW_BYTES // 16):
            window = file.read_range(position, min(stop, position + _WINDOW_BYTES))
        pages, byte_count = parse_pages(window, is_optional)
        if not len(pages) or position + byte_count > stop:
            raise UnsupportedChunkError
        pages[:, OFFSET] += position
        tables.append(pages)
        position, window = position + byte_count, window[byte_count:]
    return tables[0] if len(tables) == 1 else np.concatenate(tables)


def _check_page_checksums(data: Bytes, pages: Pages) -> None:
    if max(pages[:, CHECKSUM].tolist()) < 0:
        return
    for offset, size, checksum in pages[:, [OFFSET, STORED_SIZE, CHECKSUM]].tolist():
        if checksum >= 0 and zlib.crc32(data.data[offset : offset + size]) != checksum:
            raise UnsupportedChunkError


def _decompress_snappy(data: Bytes, pages: Pages) -> Bytes:
    """Return the decompressed pages, and make the table `pages` refer to them."""
    sizes = pages[:, DECODED_SIZE]
    output = allocate_array(int(sizes.sum()), np.uint8)
    source, target, position = data.data, output.data, 0
    fields = pages[:, [OFFSET, STORED_SIZE, DECODED_SIZE, LEVEL_SIZE, IS_COMPRESSED]]
    try:
        for offset, stored_size, size, level_size, is_compressed in fields.tolist():
            raw_size = max(level_size, 0) if is_compressed else size
            target[position : position + raw_size] = source[offset : offset + raw_size]
            if raw_size < size:
                compressed = source[offset + raw_size : offset + stored_size]
                # The codec accepts a stream that is shorter than stated; its first bytes say so.
                if read_varint(data, offset + raw_size)[0] != size - raw_size:
                    raise UnsupportedChunkError
                decompressed = _SNAPPY_CODEC.decompress(compressed, size - raw_size)
                target[position + raw_size : position + size] = memoryview(decompressed).cast("B")
            position += size
    except (OSError, ValueError) as error:
        raise UnsupportedChunkError from error
    pages[:, OFFSET], pages[:, STORED_SIZE] = sizes.cumsum() - sizes, sizes
    return output


def _parse_strings(entries: bytes, entry_count: int) -> NDArray[np.object_]:
    labels, position = [], 0
    try:
        while position < len(entries):
            start = position + 4
            position = start + int.from_bytes(entries[position:start], "little")
            labels.append(entries[start:position].decode())
    except UnicodeDecodeError as error:
        raise UnsupportedChunkError from error
    if position != len(entries) or len(labels) != entry_count:
        raise UnsupportedChunkError
    return np.array(labels, object)
