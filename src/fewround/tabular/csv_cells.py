"""Splits a CSV file into columns of text, with pyarrow's reader."""

import codecs
import csv
import io
import itertools
import re
import shutil
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from msgspec import Struct

from fewround.blocks.path_encoding import decode_path
from fewround.tabular.csv_quotes import QUOTED_PREFIX, mark_quoted_cells

DELIMITERS = (",", ";", "\t", "|")
DELIMITER_DECLARATION = r'(?i)"?sep=([\t -~])"?\s*'  # Excel's line before the header
ENCODING_HINT = (
    "Save it as CSV in UTF-8 or as Parquet, or pass --encoding, such as cp1252 or utf-16."
)
BLOCK_BYTES = 2**23  # also the limit for one row

Item = TypeVar("Item")
Value = TypeVar("Value")


class CsvFormat(Struct, frozen=True, kw_only=True):
    """How a CSV file is written. None selects what the file itself shows."""

    encoding: str = "utf-8"
    delimiter: str | None = None
    decimal_mark: str | None = None
    date_formats: Sequence[str] = ()  # in the syntax of strptime
    column_date_formats: Mapping[str, str] = {}  # by column; they override `date_formats`
    skipped_line_count: int = 0  # before the header
    keeps_last_row: bool = False  # even if it looks like a row of totals
    kept_labels: Collection[str] = ()  # of observations, although they look like those of totals
    text_columns: Collection[str] = ()  # kept as text even if they look like numbers
    number_columns: Collection[str] = ()  # numbers even if they look like codes, or are all null
    typed_columns: Collection[str] | None = None  # if given, every other column is kept as text


@dataclass(frozen=True, slots=True)
class Cells:
    """One column of trimmed text. Conversions work on `values`, once per distinct cell."""

    name: str
    values: pa.StringArray
    indices: pa.Int32Array  # into `values`, one per row
    untrimmed_values: pa.StringArray
    is_quoted: pa.BooleanArray  # for each of `values`

    def describe_first(self, is_reported: pa.BooleanArray) -> str:
        """Quote the first cell whose entry in `values` `is_reported`. The header is row 1."""
        row = pc.index(is_reported.take(self.indices), True).as_py()
        value = self.values[self.indices[row].as_py()].as_py()
        return f"{value!r} in row {row + 2} of column {self.name!r}"

    def is_majority(self, is_counted: pa.BooleanArray) -> bool:
        """Return whether `is_counted` is true for most of the rows for which it is not null."""
        return bool((pc.mean(is_counted.take(self.indices)).as_py() or 0) > 0.5)


@dataclass(frozen=True, slots=True)
class CsvFile:
    columns: list[Cells]
    delimiter: str
    blank_row_count: int  # of the rows of empty cells that `columns` leave out
    has_quoted_header: bool  # every name is quoted, even one that needs no quotes

    def has_unquoted_cell(self) -> bool:
        return any(cells.is_quoted.take(cells.indices).false_count for cells in self.columns)


def map_columns(function: Callable[[Item], Value], items: Iterable[Item]) -> list[Future[Value]]:
    """Return the completed calls, which run on all cores, since pyarrow releases the GIL."""
    with ThreadPoolExecutor(pa.cpu_count()) as executor:
        return [executor.submit(function, item) for item in items]


def match_values(values: pa.Array, pattern: str) -> pa.BooleanArray:
    return pc.match_substring_regex(values, f"^(?:{pattern})$")


def has_only_matches(values: pa.Array, pattern: str) -> bool:
    """Return whether all values that are not null match. Most mismatches are found early."""
    parts = (values[:100], values[100:])
    return all(pc.all(match_values(part, pattern), min_count=0).as_py() for part in parts)


def read_cells(path: Path, csv_format: CsvFormat, keeps_blank_rows: bool) -> CsvFile:
    """With `keeps_blank_rows`, only the rows of empty cells that end the file are left out."""
    body = io.BytesIO()
    try:
        with io.TextIOWrapper(pa.input_stream(decode_path(path)), csv_format.encoding) as text:
            names, delimiter, has_quoted_header = read_header(text, csv_format)
            shutil.copyfileobj(text, codecs.getwriter("utf-8")(body))
    except (UnicodeError, LookupError) as error:
        raise ValueError(f"{error}. {ENCODING_HINT}") from error
    if body.getvalue()[-1:] not in (b"", b"\n"):
        body.write(b"\n")
    body.write(f'""{delimiter * (len(names) - 1)}\n'.encode())  # pyarrow needs at least one row
    chunked_columns = parse_rows(body.getvalue(), delimiter, len(names)).columns
    body.close()

    def take_column(index: int) -> Cells:
        column, chunked_columns[index] = chunked_columns[index].combine_chunks(), None
        return create_cells(names[index], column[:-1])

    columns = [call.result() for call in map_columns(take_column, range(len(names)))]
    # In a file of one column, writers put "" for a null so that its row is not an empty line.
    is_kept = pc.and_(columns[0].is_quoted, len(columns) == 1).take(columns[0].indices)
    for cells in columns:
        is_kept = pc.or_(is_kept, pc.not_equal(cells.values, "").take(cells.indices))
    if keeps_blank_rows:
        is_kept = pa.array(np.logical_or.accumulate(np.asarray(is_kept)[::-1])[::-1])
    columns = [replace(cells, indices=cells.indices.filter(is_kept)) for cells in columns]
    return CsvFile(columns, delimiter, is_kept.false_count, has_quoted_header)


def create_cells(name: str, column: pa.DictionaryArray) -> Cells:
    texts = pc.utf8_ltrim(column.dictionary, QUOTED_PREFIX)
    is_quoted = pc.starts_with(column.dictionary, QUOTED_PREFIX)
    return Cells(name, pc.utf8_trim_whitespace(texts), column.indices, texts, is_quoted)


def read_header(text: Iterator[str], csv_format: CsvFormat) -> tuple[list[str], str, bool]:
    """Consume the lines up to the header. Return its names, delimiter and `has_quoted_header`."""
    lines = (line.removeprefix("\ufeff") for line in text)
    filled_lines = (
        line
        for line in itertools.islice(lines, csv_format.skipped_line_count, None)
        if line.strip(f' "\n{"".join(DELIMITERS)}')
    )
    header = next(filled_lines, "")
    if declaration := re.fullmatch(DELIMITER_DECLARATION, header):
        header = next(filled_lines, "")
    if not header:
        raise ValueError("the file has no header line.")
    if "\0" in header:
        raise ValueError(f"it has NUL characters in {csv_format.encoding}. {ENCODING_HINT}")
    delimiter = csv_format.delimiter or (declaration[1] if declaration else None)
    delimiter = delimiter or max(
        DELIMITERS, key=lambda mark: len(next(csv.reader([header], delimiter=mark)))
    )
    parsed_lines, header_lines = itertools.tee(itertools.chain([header], text))
    reader = csv.reader(parsed_lines, delimiter=delimiter, skipinitialspace=delimiter != " ")
    names = next(reader)
    header = "".join(itertools.islice(header_lines, reader.line_num))
    marked = mark_quoted_cells(header.encode(), delimiter, len(names), 1).decode()
    has_plain_name = any(name and {delimiter, '"', "\n"}.isdisjoint(name) for name in names)
    has_quoted_header = marked.count(QUOTED_PREFIX) == len(names) and has_plain_name
    return [name.strip() for name in names], delimiter, has_quoted_header


def parse_rows(body: bytes, delimiter: str, column_count: int) -> pa.Table:
    """Return the rows below the header as dictionary-encoded text."""
    if b"\0" in body:
        raise ValueError(f"it has NUL characters. {ENCODING_HINT}")
    invalid_rows: list[pyarrow.csv.InvalidRow] = []

    def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
        if row.text.replace(delimiter, "").strip():
            invalid_rows.append(row)
            return "error"
        return "skip"

    types = {str(index): pa.dictionary(pa.int32(), pa.string()) for index in range(column_count)}
    body = mark_quoted_cells(body, delimiter, column_count, 2)

    def read_rows(use_threads: bool) -> pa.Table:
        return pyarrow.csv.read_csv(
            pa.BufferReader(body),
            pyarrow.csv.ReadOptions(
                column_names=list(types), block_size=BLOCK_BYTES, use_threads=use_threads
            ),
            pyarrow.csv.ParseOptions(
                delimiter=delimiter,
                newlines_in_values=True,
                ignore_empty_lines=column_count > 1,
                invalid_row_handler=None if use_threads else handle_invalid_row,
            ),
            pyarrow.csv.ConvertOptions(column_types=types),
        )

    with suppress(pa.ArrowInvalid):
        return read_rows(True)
    try:
        return read_rows(False)  # threads leave an invalid row without a number
    except pa.ArrowInvalid as error:
        if not invalid_rows:
            raise ValueError(
                f"a row is too long, or a quotation mark is misplaced ({error})."
            ) from error
        raise ValueError(
            f"row {invalid_rows[0].number + 1} has {invalid_rows[0].actual_columns} fields and the "
            f"header (row 1) has {column_count}, with delimiter {delimiter!r}. Correct the row, "
            "or pass --delimiter, or --skip-lines if a title precedes the header."
        ) from error
