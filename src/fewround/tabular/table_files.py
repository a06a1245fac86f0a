"""Reads a user's CSV or Parquet file into a table."""

import collections
import csv
import io
import itertools
import os
import re
from collections.abc import Collection
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from msgspec import Struct

from fewround.errors import RefusalError, abbreviate_names, suggest_match
from fewround.tabular.csv_types import convert_columns

DELIMITERS = (",", ";", "\t", "|")
DELIMITER_DECLARATION = r'(?i)"?sep=([\t -~])"?\s*'  # Excel's line before the header
TOTAL_LABELS = ("total", "totals", "grand total", "sum")


class CsvFormat(Struct, frozen=True, kw_only=True):
    """How a CSV file is written. None selects what the file itself shows."""

    encoding: str = "utf-8"
    delimiter: str | None = None
    decimal_mark: str | None = None
    skipped_line_count: int = 0  # before the header
    text_columns: Collection[str] = ()  # kept as text even if they look like numbers
    typed_columns: Collection[str] | None = None  # if given, every other column is kept as text


def read_table(path: str | os.PathLike[str], csv_format: CsvFormat | None = None) -> pa.Table:
    """Read Parquet, or CSV with a header. An unreadable or ambiguous file is a RefusalError."""
    path = Path(path)
    with pa.input_stream(path) as stream:  # decompresses by extension, such as .csv.gz
        content = stream.read()
    try:
        if content.startswith(b"PAR1") and not content[:8].isalnum():
            table = open_parquet(pa.BufferReader(content)).read()
            check_names(table.column_names)
            return table
        return parse_csv(content, csv_format or CsvFormat())
    except (ValueError, OSError, csv.Error, pa.ArrowException) as error:
        raise RefusalError("invalid_value", f"Cannot read {path}: {error}", [str(path)]) from error


def open_parquet(source: Path | pa.NativeFile) -> pq.ParquetFile:
    """Open a file so that it has the values that a worker reads."""
    return pq.ParquetFile(
        source,
        buffer_size=2**20,  # without a buffer, Arrow reads a whole row group at once
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",  # nanoseconds would overflow after the year 2262
        page_checksum_verification=True,
    )


def parse_csv(content: bytes, csv_format: CsvFormat) -> pa.Table:
    stream = io.StringIO(decode_text(content, csv_format.encoding), newline=None)
    lines = itertools.islice(stream, csv_format.skipped_line_count, None)
    filled_lines = (line for line in lines if line.strip(f' "\n{"".join(DELIMITERS)}'))
    header = next(filled_lines, "")
    if declaration := re.fullmatch(DELIMITER_DECLARATION, header):
        header = next(filled_lines, "")
    if not header:
        raise ValueError("the file has no header line.")
    delimiter = csv_format.delimiter or (
        declaration[1] if declaration else detect_delimiter(header)
    )
    body = stream.read()
    names = next(csv.reader([header, *body.split("\n", 20)[:-1]], delimiter=delimiter))
    table = parse_cells(header + body, delimiter, len(names))
    columns = select_named_columns(table)
    for name in set(csv_format.text_columns) - columns.keys():
        raise ValueError(f"there is no column {name!r}.{suggest_match(name, columns)}")
    text_columns = set(csv_format.text_columns)
    if csv_format.typed_columns is not None:
        text_columns |= columns.keys() - set(csv_format.typed_columns)
    return pa.table(convert_columns(columns, text_columns, csv_format.decimal_mark, delimiter))


def decode_text(content: bytes, encoding: str) -> str:
    remedy = "Save it as CSV in UTF-8 or as Parquet, or pass --encoding, such as cp1252 or utf-16."
    try:
        text = content.decode(encoding)
    except (UnicodeError, LookupError) as error:
        raise ValueError(f"{error}. {remedy}") from error
    if "\0" in text:
        raise ValueError(f"the file has NUL characters in encoding {encoding}. {remedy}")
    return text.removeprefix("\ufeff")


def detect_delimiter(header: str) -> str:
    """Return the delimiter that divides `header` into the most fields."""
    return max(DELIMITERS, key=lambda mark: len(next(csv.reader([header], delimiter=mark))))


def parse_cells(text: str, delimiter: str, column_count: int) -> pa.Table:
    """Return the trimmed text of every cell, the header included, without blank rows."""
    invalid_rows = []

    def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
        if row.text.replace(delimiter, "").strip():
            invalid_rows.append(row)
            return "error"
        return "skip"

    names = [str(index) for index in range(column_count)]
    # pyarrow accepts a quoted cell that is never closed. Such a cell absorbs this blank row too.
    blank_row = '""' + delimiter * (column_count - 1)
    try:
        table = pyarrow.csv.read_csv(
            pa.BufferReader(f"{text}\n{blank_row}\n".encode()),
            pyarrow.csv.ReadOptions(column_names=names, use_threads=False),
            pyarrow.csv.ParseOptions(
                delimiter=delimiter, newlines_in_values=True, invalid_row_handler=handle_invalid_row
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        )
    except pa.ArrowInvalid as error:
        if not invalid_rows:
            raise
        raise ValueError(
            f"row {invalid_rows[0].number} has {invalid_rows[0].actual_columns} fields and the "
            f"header (row 1) has {column_count}, with delimiter {delimiter!r}. Correct the row, "
            "or pass --delimiter, or --skip-lines if a title precedes the header."
        ) from error
    cells = [pc.utf8_trim_whitespace(column) for column in table.columns]
    is_filled = pc.not_equal(pc.binary_join_element_wise(*cells, ""), "")
    if is_filled[-1].as_py():
        raise ValueError(f"a quotation mark in row {len(table)} is never closed. Correct the row.")
    return pa.table(cells, names).filter(is_filled)


def select_named_columns(cells: pa.Table) -> dict[str, pa.Array]:
    """Name the columns by their first cell. A row index without a name becomes `index`."""
    columns = [column for column in cells.columns if pc.any(pc.not_equal(column, "")).as_py()]
    names = [column[0].as_py() for column in columns]
    names[0] = names[0] or "index"
    if "" in names:
        raise ValueError(
            f"column {names.index('') + 1} has values but no name in the header. Name it, or pass "
            "--skip-lines if a title precedes the header."
        )
    check_names(names)
    if len(cells) > 1 and columns[0][-1].as_py().lower().rstrip(":") in TOTAL_LABELS:
        raise ValueError(f"the last row is labelled {columns[0][-1].as_py()!r}. Delete that row.")
    return {name: column[1:].combine_chunks() for name, column in zip(names, columns, strict=True)}


def check_names(names: list[str]) -> None:
    if repeated := [repr(name) for name, count in collections.Counter(names).items() if count > 1]:
        raise ValueError(
            f"the column name {abbreviate_names(repeated)} occurs more than once. Rename the "
            "columns, and check that the file has a header."
        )
