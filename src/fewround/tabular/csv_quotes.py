"""The quoted cells of a CSV file. pyarrow neither checks them, nor tells which were quoted."""

import io
import re

import numpy as np
from numpy.typing import NDArray

QUOTED_PREFIX = "\0"  # begins the content of each quoted cell; a valid file has no NUL
_CHUNK_BYTES = 2**16
_LINE_FEED, _QUOTE = b'\n"'


def mark_quoted_cells(content: bytes, delimiter: str, column_count: int, first_row: int) -> bytes:
    """Return `content` with `QUOTED_PREFIX` in each quoted cell, and no spaces around that cell.

    Raises `ValueError` for a stray quotation mark, which would join rows into one cell.
    """
    if (marked := _mark_plain_cells(content, delimiter)) is not None:
        return marked
    mark = re.escape(delimiter.encode())
    spaces = rb"(?:(?!%b)[ \t]|\xc2\xa0)*" % mark
    pattern = re.compile(
        rb'(?<![^\n%b])%b"([^"]*(?:""[^"]*)*)("%b(?![^\n%b]))?' % (mark, spaces, spaces, mark)
    )
    opening = f'"{QUOTED_PREFIX}'.encode()
    output = io.BytesIO()  # `pattern.sub` would hold several hundred bytes for each cell
    position = row_start = 0
    for match in pattern.finditer(content):
        (text, closing), (start, stop) = match.groups(), match.span()
        if (line_end := content.rfind(b"\n", position, start)) >= 0:
            row_start = line_end + 1
        if not closing or _LINE_FEED in text:
            index = _mask_cells(pattern, content[row_start:start]).count(delimiter.encode())
            if not closing or _has_rows(text.decode(), delimiter, index, column_count):
                lines = _mask_cells(pattern, content[:row_start]).split(b"\n")
                raise ValueError(
                    f"a quotation mark in row {first_row + sum(map(bool, lines))}, column"
                    f" {index + 1} is not closed at the end of its cell. Remove"
                    " it, or enclose the cell in quotation marks and double those within."
                )
        output.write(content[position:start] + opening + text + b'"')
        position = stop
    output.write(content[position:])
    return output.getvalue()


def _mark_plain_cells(content: bytes, delimiter: str) -> bytes | None:
    """Return the marked content without a Python step for each cell, or None if one needs it."""
    output, start = io.BytesIO(), 0
    while start < len(content):
        stop = content.find(b"\n", start + _CHUNK_BYTES) + 1 or len(content)
        chunk, start = content[start:stop], stop
        if _QUOTE in chunk:
            codes = np.frombuffer(chunk, np.uint8)
            if (starts := _find_plain_cells(codes, ord(delimiter))) is None:
                return None
            chunk = np.insert(codes, starts + 1, ord(QUOTED_PREFIX)).tobytes()
        output.write(chunk)
    return output.getvalue()


def _find_plain_cells(codes: NDArray[np.uint8], delimiter_code: int) -> NDArray[np.intp] | None:
    """Return the start of each quoted cell, or None if one has a line feed or needs any repair."""
    quotes = np.flatnonzero(codes == _QUOTE)
    line_feeds = np.flatnonzero(codes == _LINE_FEED)
    if len(quotes) % 2 or (quotes.searchsorted(line_feeds) & 1).any():
        return None
    starts, stops = quotes[::2], quotes[1::2] + 1
    before = np.where(starts > 0, codes[starts - 1], _LINE_FEED)
    after = codes.take(stops[stops < len(codes)])
    neighbors = np.concatenate([before, after])
    is_plain = (
        (neighbors == delimiter_code) | (neighbors == _LINE_FEED) | (neighbors == _QUOTE)
    ).all()
    return starts[before != _QUOTE] if is_plain else None


def _mask_cells(pattern: re.Pattern[bytes], content: bytes) -> bytes:
    """Return `content` with `-` for each match of `pattern`."""
    output, position = io.BytesIO(), 0
    for match in pattern.finditer(content):
        output.write(content[position : match.start()] + b"-")
        position = match.end()
    return output.getvalue() + content[position:]


def _has_rows(text: str, delimiter: str, column_index: int, column_count: int) -> bool:
    """Return whether a cell's `text` leads from its column, through whole rows, to that column."""
    first, *middle, last = (line.count(delimiter) for line in text.split("\n"))
    has_ditto_marks = {text[0], text[-1]} <= {"\n", delimiter}
    has_whole_rows = last == column_index and {first + last, *middle} == {column_count - 1}
    return has_whole_rows and (has_ditto_marks or text.count(delimiter) > 2)
