"""The table of a column chunk's pages, parsed from their headers."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_kernel, define_subroutine
from fewround.parquet.bit_packing import ZERO, Bytes
from fewround.parquet.thrift import ABSENT, Fields, create_fields, parse_struct

Pages = NDArray[np.int64]  # one row per page; a structured dtype would be slower to slice and pass

CONTENT = 0  # DICTIONARY, INDICES or VALUES
OFFSET = 1  # of the first byte after the header
STORED_SIZE = 2
DECODED_SIZE = 3
VALUE_COUNT = 4  # rows, or dictionary entries
LEVEL_SIZE = 5  # version 2: the uncompressed levels that begin the page; otherwise -1
IS_COMPRESSED = 6
CHECKSUM = 7  # CRC-32 of the stored bytes, or -1

DICTIONARY, INDICES, VALUES = range(3)

MAXIMUM_PAGE_BYTES = 2**27
MAXIMUM_PAGE_VALUES = 2**21

# Constants of parquet.thrift.
_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_PLAIN, _PLAIN_DICTIONARY, _RLE, _RLE_DICTIONARY = 0, 2, 3, 8

_PAGES_PER_CALL = 512


class PageSelection(NamedTuple):
    """The data pages that overlap some rows of a chunk, and its dictionary page if they need it."""

    pages: Pages  # their offsets are relative to `start`
    first_row: int
    row_count: int
    entry_count: int  # of the dictionary
    has_values: int  # 1 if some data page is PLAIN
    largest_size: int  # of the data pages, decompressed
    total_size: int  # likewise
    start: int  # the file offsets of the first page, of the first data page, and of the end
    data_start: int
    stop: int


def parse_pages(data: Bytes, is_optional: bool, offset: int = 0) -> tuple[Pages, int]:
    """Parse up to 512 pages, until `data` ends or a header is invalid or unsupported.

    `offset` is that of `data` in its file. Also returns the position of the next header in `data`,
    which may be after its end.
    """
    pages = np.empty((_PAGES_PER_CALL, CHECKSUM + 1), np.int64)
    page_count, position = _fill_pages(data, is_optional, offset, pages, create_fields())
    return pages[:page_count], position


def select_pages(pages: Pages, start: int, stop: int) -> PageSelection:
    """`pages` must have passed `count_chunk_rows`, and have the rows `start` to `stop`."""
    page_count, *fields = _copy_pages(pages, start, stop, selected := np.empty_like(pages))
    return PageSelection(selected[:page_count], *fields)


@define_kernel
def count_chunk_rows(pages: Pages) -> int:
    """Return -1 unless at most one dictionary page precedes the indices, and those the values."""
    row_count: int = ZERO
    for index in range(len(pages)):
        content = pages[index, CONTENT]
        if index and (content == DICTIONARY or content < pages[index - 1, CONTENT]):
            return -1
        row_count += pages[index, VALUE_COUNT] * (content != DICTIONARY)
    return row_count


@define_kernel
def has_checksums(pages: Pages) -> bool:
    largest = -1
    for index in range(len(pages)):
        largest = max(largest, pages[index, CHECKSUM])
    return largest >= 0


@define_kernel
def _copy_pages(pages: Pages, start: int, stop: int, selected: Pages) -> tuple[Any, ...]:
    """Return the number of `selected` pages, and the other fields of a `PageSelection`."""
    has_dictionary = pages[0, CONTENT] == DICTIONARY
    first, first_row = np.int64(has_dictionary), ZERO
    while first_row + pages[first, VALUE_COUNT] <= start:
        first, first_row = first + 1, first_row + pages[first, VALUE_COUNT]
    end, row_count, largest_size, total_size = first, ZERO, ZERO, ZERO
    while first_row + row_count < stop:
        row_count += pages[end, VALUE_COUNT]
        largest_size = max(largest_size, pages[end, DECODED_SIZE])
        total_size += pages[end, DECODED_SIZE]
        end += 1
    dictionary_count = np.int64(has_dictionary and pages[first, CONTENT] == INDICES)
    page_count = dictionary_count + end - first
    offset = pages[0 if dictionary_count else first, OFFSET]
    for index in range(page_count):
        source = 0 if index < dictionary_count else first + index - dictionary_count
        for field in range(pages.shape[1]):
            selected[index, field] = pages[source, field]
        selected[index, OFFSET] -= offset
    return (
        page_count,
        first_row,
        row_count,
        dictionary_count * pages[0, VALUE_COUNT],
        np.int64(pages[end - 1, CONTENT] == VALUES),
        largest_size,
        total_size,
        offset,
        pages[first, OFFSET],
        pages[end - 1, OFFSET] + pages[end - 1, STORED_SIZE],
    )


@define_kernel
def _fill_pages(
    data: Bytes, is_optional: bool, data_offset: int, pages: Pages, fields: Fields
) -> tuple[int, int]:
    page_count, position = ZERO, ZERO
    while page_count < len(pages):
        offset = parse_struct(data, position, fields)
        if offset < 0 or not _describe_page(fields[0], fields[1], is_optional, pages[page_count]):
            break
        pages[page_count, OFFSET] = data_offset + offset
        position = offset + pages[page_count, STORED_SIZE]
        page_count += 1
    return page_count, position


@define_subroutine
def _describe_page(
    header: NDArray[np.int64],
    details: NDArray[np.int64],
    is_optional: bool,
    page: NDArray[np.int64],
) -> bool:
    """Fill `page` from the fields of PageHeader and its nested header; return if it is usable."""
    page_type, decoded_size, stored_size, checksum = header[1], header[2], header[3], header[4]
    value_count, encoding, level_size, is_compressed = details[1], details[2], -1, True
    if page_type == _DATA_PAGE_V2:
        encoding, level_size, is_compressed = details[4], details[5], details[7] != 0
        if details[6] != 0 or not 0 <= level_size <= min(stored_size, decoded_size):
            return False
        if level_size > 0 and not is_optional:
            return False
    elif page_type == _DATA_PAGE:
        if is_optional and details[3] != _RLE:
            return False
    elif page_type != _DICTIONARY_PAGE or encoding == _RLE_DICTIONARY:
        return False
    if page_type == _DICTIONARY_PAGE:
        page[CONTENT] = DICTIONARY
    else:
        page[CONTENT] = VALUES if encoding == _PLAIN else INDICES
    page[STORED_SIZE] = stored_size
    page[DECODED_SIZE] = decoded_size
    page[VALUE_COUNT] = value_count
    page[LEVEL_SIZE] = level_size
    page[IS_COMPRESSED] = is_compressed
    page[CHECKSUM] = -1 if checksum == ABSENT else checksum & 0xFFFFFFFF
    return bool(
        encoding in (_PLAIN, _PLAIN_DICTIONARY, _RLE_DICTIONARY)
        and 0 <= stored_size <= MAXIMUM_PAGE_BYTES
        and 0 <= decoded_size <= MAXIMUM_PAGE_BYTES
        and 0 <= value_count <= MAXIMUM_PAGE_VALUES
    )
