"""The quoted cells of a CSV file. pyarrow neither checks them, nor tells which were quoted."""

import io
import re

QUOTED_PREFIX = "\0"  # begins the content of each quoted cell; a valid file has no NUL
_LINE_FEED = ord("\n")


def mark_quoted_cells(content: bytes, delimiter: str, column_count: int, first_row: int) -> bytes:
    """Return `content` with `QUOTED_PREFIX` in each quoted cell, and no spaces around that cell.

    Raises `ValueError` for a stray quotation mark, which would join rows into one cell.
    """
    if b'"' not in content:
        return content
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
