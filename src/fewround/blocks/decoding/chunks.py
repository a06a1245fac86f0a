"""The fast path: column chunks that have common types, codecs and encodings."""

from collections.abc import Callable
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.blocks.checksums import VerifiedFile
from fewround.columns.construction import create_dictionary_column, select_index_dtype
from fewround.columns.memory import allocate_array
from fewround.columns.rare_rows import RareColumn
from fewround.parquet.bit_packing import PADDING_BYTES, Bytes
from fewround.parquet.footer import PHYSICAL_TYPES, ChunkLocation
from fewround.parquet.labels import NO_LABEL_TABLE
from fewround.parquet.page_formats import (
    DecodedPages,
    UnsupportedChunkError,
    ValueFormat,
    decode_values,
    parse_strings,
    prepare_pages,
)
from fewround.parquet.page_headers import (
    CONTENT,
    DECODED_SIZE,
    DICTIONARY,
    INDICES,
    OFFSET,
    STORED_SIZE,
    VALUE_COUNT,
    VALUES,
    Pages,
    PageSelection,
    count_chunk_rows,
    parse_pages,
    select_pages,
)
from fewround.parquet.pages import decode_pages, decode_rare_pages
from fewround.protocol.rows import Column

_WINDOW_BYTES = 2**24  # read at once while the page headers are parsed
_MAXIMUM_SERIES_BYTES = 2**25
_MINIMUM_RARE_ROW_COUNT = 2**12  # of a range that may become a `RareColumn`
_RARE_ROW_INTERVAL = 8  # such a range has fewer bytes of indices, and rare rows, by this factor


class ChunkDecoder:
    """Any row range of one flat column of one row group."""

    def __init__(
        self, file: VerifiedFile, location: ChunkLocation, value_format: ValueFormat, row_count: int
    ) -> None:
        _check_location(file, location, value_format)
        self._file, self._codec, self._format = file, location.codec, value_format
        self._pages = _read_page_table(
            file.read_range, location.start, location.stop, value_format.is_optional
        )
        if count_chunk_rows(self._pages) != row_count:
            raise UnsupportedChunkError

    def decode_rows(self, start: int, stop: int) -> Column | RareColumn:
        """Decode the pages that overlap rows `start` to `stop` of the row group."""
        selection = select_pages(self._pages, start, stop)
        data, pages, entry_count = (
            self._read_pages(selection),
            selection.pages,
            selection.entry_count,
        )
        is_compact = entry_count <= max(256, min(selection.row_count // 4, 2**16))
        start, stop = start - selection.first_row, stop - selection.first_row
        if (
            not selection.has_values
            and entry_count
            and (is_compact or self._format.kind == "string")
        ):
            return self._decode_indices(data, selection, start, stop)
        decoded = decode_values(self._format, data, pages, np.array([len(pages)]), self._codec)
        return decoded.create_column(self._format, start, stop)

    def _decode_indices(
        self, data: Bytes, selection: PageSelection, start: int, stop: int
    ) -> Column | RareColumn:
        """Decode a dictionary page and pages of indices, which stay indices."""
        pages, row_count, entry_count = selection.pages, selection.row_count, selection.entry_count
        data, context = prepare_pages(data, pages, self._codec)
        index_dtype, is_optional = select_index_dtype(entry_count), self._format.is_optional
        entries = allocate_array(pages.item(0, DECODED_SIZE), np.uint8)
        scratch = allocate_array(selection.largest_size, np.uint8)
        inputs = data, pages, context, scratch, entries
        rare_limit = row_count // _RARE_ROW_INTERVAL
        if stop - start >= _MINIMUM_RARE_ROW_COUNT and selection.total_size < rare_limit:
            table = np.empty((2, rare_limit), np.uint32)
            if (count := decode_rare_pages(*inputs, is_optional, start, stop, table)) >= 0:
                indices = table[1, : count + 1].astype(index_dtype)
                dictionary = self._parse_dictionary(entries, entry_count)
                compact = create_dictionary_column(self._format.kind, indices, dictionary, None)
                self._format.check_range(compact)
                return RareColumn(compact, table[0, :count].copy(), stop - start)
        index_bytes = allocate_array(row_count * index_dtype.itemsize + PADDING_BYTES, np.uint8)
        levels = allocate_array((row_count + PADDING_BYTES) * is_optional, np.uint8)
        outputs = (index_bytes, index_dtype.itemsize, scratch[:0], 0, levels)
        index_count, _ = decode_pages(*inputs, *outputs, *NO_LABEL_TABLE)
        indices = index_bytes.view(index_dtype)[:index_count]
        if index_count < 0 or (index_count and int(indices.max()) >= entry_count):
            raise UnsupportedChunkError
        dictionary = self._parse_dictionary(entries, entry_count)
        decoded = DecodedPages(indices, dictionary, levels, row_count)
        return decoded.create_column(self._format, start, stop)

    def _read_pages(self, selection: PageSelection) -> Bytes:
        """Return the stored bytes, to which the offsets of `selection.pages` then refer."""
        start, data_start, read_range = selection.start, selection.data_start, self._file.read_range
        if data_start - start <= _WINDOW_BYTES:
            return read_range(start, selection.stop)
        dictionary = read_range(start, start + selection.pages.item(0, STORED_SIZE))
        selection.pages[1:, OFFSET] -= data_start - start - len(dictionary)
        return np.concatenate((dictionary, read_range(data_start, selection.stop)))

    def _parse_dictionary(self, entries: Bytes, entry_count: int) -> NDArray[Any]:
        if self._format.kind == "string":
            return parse_strings(entries, entry_count)
        if len(entries) != entry_count * self._format.dtype.itemsize:
            raise UnsupportedChunkError
        return entries.view(self._format.dtype)


class ChunkSeries:
    """Small chunks of one column, from any row groups and files, decoded in one compiled call."""

    def __init__(self, value_format: ValueFormat) -> None:
        self.value_format = value_format
        self._data = bytearray()
        self._codecs: set[int] = set()
        self._byte_stops: list[int] = []
        self._row_counts: list[int] = []

    def add_chunk(self, file: VerifiedFile, location: ChunkLocation, row_count: int) -> None:
        if not row_count:
            return
        _check_location(file, location, self.value_format)
        if len(self._data) + location.stop - location.start > _MAXIMUM_SERIES_BYTES:
            raise UnsupportedChunkError
        self._data += file.read_range(location.start, location.stop).data
        self._codecs.add(location.codec)
        self._byte_stops.append(len(self._data))
        self._row_counts.append(row_count)

    def decode_rows(self, start: int, stop: int) -> Column:
        """Return rows `start` to `stop`, counted from the first row of the first chunk."""
        if len(self._codecs) != 1 or stop > sum(self._row_counts):
            raise UnsupportedChunkError
        data = np.frombuffer(self._data, np.uint8)
        pages = _read_page_table(
            lambda a, b: data[a:b], 0, len(data), self.value_format.is_optional
        )
        byte_stops = pages[:, OFFSET] + pages[:, STORED_SIZE]
        row_stops = (pages[:, VALUE_COUNT] * (pages[:, CONTENT] != DICTIONARY)).cumsum()
        last_pages = byte_stops.searchsorted(self._byte_stops)
        is_aligned = byte_stops[last_pages].tolist() == self._byte_stops
        if not is_aligned or row_stops[last_pages].tolist() != list(accumulate(self._row_counts)):
            raise UnsupportedChunkError
        decoded = decode_values(self.value_format, data, pages, last_pages + 1, *self._codecs)
        return decoded.create_column(self.value_format, start, stop)


def has_mixed_text_pages(file: VerifiedFile, location: ChunkLocation) -> bool:
    """Return whether a chunk, in any codec, has text as dictionary indices and in PLAIN pages."""
    is_text = location.physical_type == PHYSICAL_TYPES["BYTE_ARRAY"]
    if not (is_text and 0 < location.start < location.stop <= file.size):
        return False
    try:
        pages = _read_page_table(file.read_range, location.start, location.stop, True)
    except UnsupportedChunkError:
        return True  # it may have both
    return {INDICES, VALUES} <= set(pages[:, CONTENT].tolist())


def _check_location(file: VerifiedFile, location: ChunkLocation, value_format: ValueFormat) -> None:
    value_format.check_chunk(location.codec, location.physical_type)
    if not 0 < location.start < location.stop <= file.size:
        raise UnsupportedChunkError


def _read_page_table(
    read_range: Callable[[int, int], Bytes], position: int, stop: int, is_optional: bool
) -> Pages:
    tables, window = [], np.empty(0, np.uint8)
    while position < stop:
        if len(window) < min(stop - position, _WINDOW_BYTES // 16):
            window = read_range(position, min(stop, position + _WINDOW_BYTES))
        pages, byte_count = parse_pages(window, is_optional, position)
        if not len(pages) or position + byte_count > stop:
            raise UnsupportedChunkError
        tables.append(pages)
        position, window = position + byte_count, window[byte_count:]
    return tables[0] if len(tables) == 1 else np.concatenate(tables)
