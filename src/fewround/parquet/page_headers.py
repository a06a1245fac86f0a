"""The table of a column chunk's pages, parsed from their headers."""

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


def parse_pages(data: Bytes, is_optional: bool) -> tuple[Pages, int]:
    """Parse up to 512 pages, until `data` ends or a header is invalid or unsupported.

    Also returns the position of the next header, which may be after the end of `data`.
    """
    pages = np.empty((_PAGES_PER_CALL, CHECKSUM + 1), np.int64)
    page_count, position = _fill_pages(data, is_optional, pages, create_fields())
    return pages[:page_count], position


@define_kernel
def _fill_pages(data: Bytes, is_optional: bool, pages: Pages, fields: Fields) -> tuple[int, int]:
    page_count, position = ZERO, ZERO
    while page_count < len(pages):
        offset = parse_struct(data, position, fields)
        if offset < 0 or not _describe_page(fields[0], fields[1], is_optional, pages[page_count]):
            break
        pages[page_count, OFFSET] = offset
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
