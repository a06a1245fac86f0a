"""The quoted cells of a CSV file. pyarrow neither checks them, nor tells which were quoted."""

import re

QUOTED_PREFIX = "\0"  # begins the content of each quoted cell; a valid file has no NUL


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

    def mark_cell(match: re.Match[bytes]) -> bytes:
        text, closing = match.groups()
        if closing and not (b"\n" in text and _has_rows(text.decode(), delimiter, column_count)):
            return opening + text + b'"'
        *lines, line = pattern.sub(b"-", content[: match.start()]).split(b"\n")
        raise ValueError(
            f"a quotation mark in row {first_row + sum(map(bool, lines))}, column"
            f" {line.count(delimiter.encode()) + 1} is not closed at the end of its cell. Remove"
            " it, or enclose the cell in quotation marks and double those within."
        )

    return pattern.sub(mark_cell, content)


def _has_rows(text: str, delimiter: str, column_count: int) -> bool:
    """Return whether a cell's `text` leads from one column, through whole rows, to that column."""
    first, *middle, last = (line.count(delimiter) for line in text.split("\n"))
    has_ditto_marks = {text[0], text[-1]} <= {"\n", delimiter}
    has_whole_rows = {first + last, *middle} == {column_count - 1}
    return has_whole_rows and (has_ditto_marks or text.count(delimiter) > 2)
