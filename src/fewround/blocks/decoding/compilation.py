"""Compilation of the decoders before a worker reports ready."""

import numpy as np
import pyarrow.compute  # noqa: F401 (Arrow would import it during the first cast)

from fewround.parquet.bit_packing import read_varint
from fewround.parquet.footer import list_row_groups, locate_chunks, replace_column_types
from fewround.parquet.labels import NO_LABEL_TABLE
from fewround.parquet.page_headers import (
    CHECKSUM,
    count_chunk_rows,
    has_checksums,
    parse_pages,
    select_pages,
)
from fewround.parquet.pages import decode_chunk_values, decode_pages, decode_rare_pages


def compile_metadata_parsers() -> None:
    data = np.zeros(1, np.uint8)
    read_varint(data, 0)
    list_row_groups(data)
    locate_chunks(data, 1, 1)
    replace_column_types(b"\0", 1, 1, {})
    parse_pages(data, True)
    count_chunk_rows(pages := np.ones((1, CHECKSUM + 1), np.int64))
    has_checksums(select_pages(pages, 0, 1).pages)


def compile_page_decoders() -> None:
    data, pages = np.zeros(1, np.uint8), np.zeros((0, 0), np.int64)
    decode_pages(data, pages, 0, data, data, data, 1, data, 1, data, *NO_LABEL_TABLE)
    decode_rare_pages(data, pages, 0, data, data, True, 0, 0, np.zeros((2, 1), np.uint32))
    buffers = (data, data, data, data, data, 1, data)
    decode_chunk_values(data, pages, np.zeros(0, np.int64), 0, *buffers, *NO_LABEL_TABLE)
