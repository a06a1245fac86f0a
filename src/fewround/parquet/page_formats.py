"""What the compiled decoder supports, and the steps between stored pages and a column."""

from collections.abc import Callable
from operator import itemgetter
from typing import Any, NamedTuple

import cramjam
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray
from zlib_ng import zlib_ng

from fewround.columns.construction import (
    Nulls,
    create_dictionary_column,
    create_null_column,
    create_numeric_column,
)
from fewround.columns.memory import allocate_array, copy_array
from fewround.columns.operations import get_range
from fewround.columns.row_loops import gather_entries
from fewround.parquet.bit_packing import PADDING_BYTES, Bytes
from fewround.parquet.footer import (
    BROTLI,
    GZIP,
    LZ4_RAW,
    PHYSICAL_TYPES,
    SNAPPY,
    UNCOMPRESSED,
    ZSTD,
)
from fewround.parquet.labels import NO_LABEL_TABLE, create_label_table, get_label_entries
from fewround.parquet.page_headers import (
    CHECKSUM,
    CONTENT,
    DECODED_SIZE,
    DICTIONARY,
    IS_COMPRESSED,
    LEVEL_SIZE,
    OFFSET,
    STORED_SIZE,
    VALUE_COUNT,
    Pages,
    has_checksums,
)
from fewround.parquet.pages import ZSTD_CONTEXT, decode_chunk_values
from fewround.protocol.rows import Column, ColumnKind

# By physical type and Arrow type: the kind and the dtype of the stored values.
_FORMATS: dict[tuple[str, str], tuple[ColumnKind, type]] = {
    **{("INT32", f"int{bits}"): ("integer", np.int32) for bits in (8, 16, 32)},
    **{("INT32", f"uint{bits}"): ("integer", np.uint32) for bits in (8, 16, 32)},
    **{("BYTE_ARRAY", name): ("string", np.uint32) for name in ("string", "large_string")},
    ("INT32", "date32[day]"): ("date", np.int32),
    ("INT64", "int64"): ("integer", np.int64),
    ("INT64", "uint64"): ("integer", np.uint64),
    ("INT64", "timestamp[us]"): ("timestamp", np.int64),
    ("FLOAT", "float"): ("float", np.float32),
    ("DOUBLE", "double"): ("float", np.float64),
}
# By codec. Each fills its second argument, and returns the byte count.
_DECOMPRESSORS: dict[int, Callable[[memoryview, memoryview], int]] = {
    SNAPPY: cramjam.snappy.decompress_raw_into,
    GZIP: cramjam.gzip.decompress_into,
    BROTLI: cramjam.brotli.decompress_into,
    LZ4_RAW: lambda source, target: cramjam.lz4.decompress_block_into(source, target, len(target)),
}
_get_page_fields = itemgetter(OFFSET, STORED_SIZE, DECODED_SIZE, LEVEL_SIZE, IS_COMPRESSED)


class UnsupportedChunkError(Exception):
    """The chunk is unusual or invalid. Arrow decodes it, or reports what is wrong."""


class ValueFormat(NamedTuple):
    kind: ColumnKind
    dtype: np.dtype[Any]  # for strings, that of their codes
    physical_type: int
    is_optional: bool
    narrow_type: str | None  # the integer type of fewer bits than `dtype`

    def check_chunk(self, codec: int, physical_type: int) -> None:
        # Arrow would truncate a narrow integer that is out of range.
        other_codecs = _DECOMPRESSORS if self.narrow_type else (SNAPPY,)
        if physical_type != self.physical_type or codec not in (UNCOMPRESSED, ZSTD, *other_codecs):
            raise UnsupportedChunkError

    def check_range(self, column: Column) -> None:
        if self.narrow_type:
            limits, (minimum, maximum) = np.iinfo(self.narrow_type), get_range(column)
            if minimum < limits.min or maximum > limits.max:
                raise ValueError(f"a page has a value outside the range of {self.narrow_type}")


class DecodedPages(NamedTuple):
    values: NDArray[Any]  # of the rows that are not null; indices if there is a dictionary
    dictionary: NDArray[Any] | None
    levels: Bytes  # if some row is null: 0 for each null row, and 1 for the others
    row_count: int

    def create_column(self, value_format: ValueFormat, start: int, stop: int) -> Column:
        """Return rows `start` to `stop`."""
        values = self.values
        nulls: Nulls = None
        if len(values) < self.row_count:
            nulls = self.levels[start:stop] == 0
            if nulls.all():
                return create_null_column(stop - start)
            positions = (~nulls).cumsum(dtype=np.uint32)
            np.maximum(positions, 1, out=positions)
            positions -= 1
            entries = values[np.count_nonzero(self.levels[:start]) :]
            values = gather_entries(entries, positions, allocate_array)
            nulls = nulls if nulls.any() else None
        elif self.row_count > stop - start:
            values = copy_array(values[start:stop], values.dtype)
        if self.dictionary is None:
            column = create_numeric_column(value_format.kind, values, nulls)
        else:
            column = create_dictionary_column(value_format.kind, values, self.dictionary, nulls)
        value_format.check_range(column)
        return column


def find_value_format(column: pq.ColumnSchema, arrow_type: pa.DataType) -> ValueFormat | None:
    if pa.types.is_dictionary(arrow_type):
        arrow_type = arrow_type.value_type
    if (found := _FORMATS.get((column.physical_type, str(arrow_type)))) is None:
        return None
    is_optional = column.max_definition_level > 0
    narrow_type = str(arrow_type) if found[0] == "integer" and arrow_type.bit_width < 32 else None
    return ValueFormat(
        found[0], np.dtype(found[1]), PHYSICAL_TYPES[column.physical_type], is_optional, narrow_type
    )


def prepare_pages(data: Bytes, pages: Pages, codec: int) -> tuple[Bytes, int]:
    """Return the input and the Zstandard context of the page loop. `pages` may be modified."""
    if has_checksums(pages):
        for offset, size, checksum in pages[:, [OFFSET, STORED_SIZE, CHECKSUM]].tolist():
            if checksum >= 0 and zlib_ng.crc32(data.data[offset : offset + size]) != checksum:
                raise UnsupportedChunkError
    if codec in _DECOMPRESSORS:
        return _decompress_pages(data, pages, codec), 0
    return data, ZSTD_CONTEXT.address if codec == ZSTD else 0


def decode_values(
    value_format: ValueFormat, data: Bytes, pages: Pages, page_stops: NDArray[np.int64], codec: int
) -> DecodedPages:
    """Decode the pages of several chunks, which end at `page_stops`, into one array of values."""
    data, context = prepare_pages(data, pages, codec)
    is_dictionary, counts = pages[:, CONTENT] == DICTIONARY, pages[:, VALUE_COUNT]
    row_count, entry_count = int(counts[~is_dictionary].sum()), int(counts.max())
    is_text, item_size = value_format.kind == "string", value_format.dtype.itemsize
    label_table = create_label_table() if is_text else NO_LABEL_TABLE
    values = allocate_array(row_count, value_format.dtype)
    levels = allocate_array((row_count + PADDING_BYTES) * value_format.is_optional, np.uint8)
    page_size = int(pages[:, DECODED_SIZE].max())
    scratch, entries, indices, codes = (
        allocate_array(size, np.uint8)
        for size in (page_size, page_size, 4 * row_count + PADDING_BYTES, 4 * entry_count * is_text)
    )
    buffers = (scratch, entries, indices, codes, values.view(np.uint8), item_size, levels)
    value_count = decode_chunk_values(data, pages, page_stops, context, *buffers, *label_table)
    if value_count < 0:
        raise UnsupportedChunkError
    labels = parse_strings(*get_label_entries(*label_table)) if is_text else None
    return DecodedPages(values[:value_count], labels, levels, row_count)


def parse_strings(entries: Bytes, entry_count: int) -> NDArray[np.object_]:
    content, labels, position = entries.tobytes(), [], 0
    try:
        while position < len(content):
            start = position + 4
            position = start + int.from_bytes(content[position:start], "little")
            labels.append(content[start:position].decode())
    except UnicodeDecodeError as error:
        raise UnsupportedChunkError from error
    if position != len(content) or len(labels) != entry_count:
        raise UnsupportedChunkError
    return np.array(labels, object)


def _decompress_pages(data: Bytes, pages: Pages, codec: int) -> Bytes:
    """Return the decompressed pages, and make the table `pages` refer to them."""
    table = pages.tolist()
    output = allocate_array(sum(page[DECODED_SIZE] for page in table), np.uint8)
    source, target, position, positions = data.data, output.data, 0, []
    try:
        for offset, stored_size, size, level_size, is_compressed in map(_get_page_fields, table):
            positions.append(position)
            raw_size = max(level_size, 0) if is_compressed else size
            target[position : position + raw_size] = source[offset : offset + raw_size]
            if raw_size < size:
                compressed = source[offset + raw_size : offset + stored_size]
                body = target[position + raw_size : position + size]
                if _DECOMPRESSORS[codec](compressed, body) != len(body):
                    raise UnsupportedChunkError
            position += size
    except (cramjam.DecompressionError, ValueError) as error:
        raise UnsupportedChunkError from error
    pages[:, OFFSET], pages[:, STORED_SIZE] = positions, pages[:, DECODED_SIZE]
    return output
