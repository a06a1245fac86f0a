"""The fast path: column chunks that have common types, codecs and encodings."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.blocks.checksums import VerifiedFile
from fewround.columns.construction import select_index_dtype
from fewround.columns.memory import allocate_array
from fewround.columns.rare_rows import shorten_indices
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
    parse_pages,
)
from fewround.parquet.pages import decode_pages
from fewround.protocol.rows import Column

_WINDOW_BYTES = 2**24  # read at once while the page headers are parsed
_MAXIMUM_SERIES_BYTES = 2**25


class ChunkDecoder:
    """Any row range of one flat column of one row group."""

    def __init__(
        self, file: VerifiedFile, location: ChunkLocation, value_format: ValueFormat, row_count: int
    ) -> None:
        _check_location(file, location, value_format)
        self._file, self._codec, self._format = file, location.codec, value_format
        pages = _read_page_table(
            file.read_range, location.start, location.stop, value_format.is_optional
        )
        contents = pages[:, CONTENT].tolist()
        dictionary_count = contents.count(DICTIONARY)
        self._dictionary_page, self._pages = pages[:dictionary_count], pages[dictionary_count:]
        self._boundaries = list(accumulate(self._pages[:, VALUE_COUNT].tolist(), initial=0))
        is_ordered = contents == sorted(contents) and dictionary_count <= 1
        if not is_ordered or self._boundaries[-1] != row_count:
            raise UnsupportedChunkError

    def decode_rows(self, start: int, stop: int) -> Column:
        """Decode the pages that overlap rows `start` to `stop` of the row group."""
        first = bisect_right(self._boundaries, start) - 1
        end = bisect_left(self._boundaries, stop)
        first_row = self._boundaries[first]
        row_count = self._boundaries[end] - first_row
        contents = self._pages[first:end, CONTENT].tolist()
        dictionary_page = self._dictionary_page[: 1 if INDICES in contents else 0]
        entry_count = sum(dictionary_page[:, VALUE_COUNT].tolist())
        data, pages = self._read_pages(dictionary_page, self._pages[first:end])
        is_compact = entry_count <= max(256, min(row_count // 4, 2**16))
        if VALUES not in contents and entry_count and (is_compact or self._format.kind == "string"):
            decoded = self._decode_indices(data, pages, row_count)
        else:
            decoded = decode_values(self._format, data, pages, np.array([len(pages)]), self._codec)
        return decoded.create_column(self._format, start - first_row, stop - first_row)

    def _decode_indices(self, data: Bytes, pages: Pages, row_count: int) -> DecodedPages:
        """Decode a dictionary page and pages of indices, which stay indices."""
        data, context = prepare_pages(data, pages, self._codec)
        entry_count = int(pages[0, VALUE_COUNT])
        index_dtype = select_index_dtype(entry_count)
        index_bytes = allocate_array(row_count * index_dtype.itemsize + PADDING_BYTES, "u1")
        levels = allocate_array((row_count + PADDING_BYTES) * self._format.is_optional, "u1")
        entries = allocate_array(int(pages[0, DECODED_SIZE]), "u1")
        scratch = allocate_array(max(pages[:, DECODED_SIZE].tolist()), "u1")
        outputs = (entries, index_bytes, index_dtype.itemsize, scratch[:0], 0, levels)
        index_count, _ = decode_pages(data, pages, context, scratch, *outputs, *NO_LABEL_TABLE)
        indices = index_bytes.view(index_dtype)[:index_count]
        if index_count < 0 or (index_count and int(shorten_indices(indices).max()) >= entry_count):
            raise UnsupportedChunkError
        dictionary = self._parse_dictionary(entries, entry_count)
        return DecodedPages(indices, dictionary, levels, row_count)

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
        return data, pages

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
        pages, byte_count = parse_pages(window, is_optional)
        if not len(pages) or position + byte_count > stop:
            raise UnsupportedChunkError
        pages[:, OFFSET] += position
        tables.append(pages)
        position, window = position + byte_count, window[byte_count:]
    return tables[0] if len(tables) == 1 else np.concatenate(tables)
