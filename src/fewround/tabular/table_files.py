"""Reads a user's CSV or Parquet file into a table."""

import collections
import csv
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from fewround.blocks.path_encoding import decode_path
from fewround.errors import RefusalError, abbreviate_names, suggest_match
from fewround.tabular.csv_cells import Cells, CsvFile, CsvFormat, has_only_matches, read_cells
from fewround.tabular.csv_types import convert_columns

_BATCH_ROW_COUNT = 2**20


def read_table(
    path: str | os.PathLike[str],
    csv_format: CsvFormat | None = None,
    on_blank_rows: Callable[[int], None] = lambda _: None,
) -> pa.Table:
    """Read Parquet, or CSV with a header. An unreadable or ambiguous file is a RefusalError.

    `on_blank_rows` receives the number of rows of empty cells that a CSV file's table leaves out.
    """
    path = Path(path)
    with open_input(path) as stream, refuse_unreadable_file(path):
        if not is_parquet_file(path):
            file = read_csv(path, csv_format or CsvFormat())
            on_blank_rows(file.blank_row_count)
            return convert_columns(file, csv_format or CsvFormat())[0]
        from fewround.tabular.parquet_tables import iterate_parquet_tables  # imports Numba

        source = pa.BufferReader(stream.read())
        table = pa.concat_tables(iterate_parquet_tables(source, _BATCH_ROW_COUNT))
        check_names(table.column_names)
        return table


@contextmanager
def refuse_unreadable_file(path: Path) -> Iterator[None]:
    try:
        yield
    except (ValueError, OSError, csv.Error, pa.ArrowException) as error:
        raise RefusalError("invalid_value", f"Cannot read {path}: {error}", [str(path)]) from error


def open_input(path: Path) -> pa.NativeFile:
    """Decompress by extension, such as .csv.gz, unless it names the codec inside a Parquet file."""
    with pa.input_stream(decode_path(path), compression=None) as stream:
        is_parquet = stream.read(4) == b"PAR1"
    return pa.input_stream(decode_path(path), compression=None if is_parquet else "detect")


def is_parquet_file(path: Path) -> bool:
    with open_input(path) as stream:
        prefix: bytes = stream.read(8)
    return prefix.startswith(b"PAR1") and not prefix.isalnum()


def read_csv(path: Path, csv_format: CsvFormat, keeps_blank_rows: bool = False) -> CsvFile:
    file = read_cells(path, csv_format, keeps_blank_rows)
    columns = select_named_columns(file.columns)
    names = [cells.name for cells in columns]
    check_names(names)
    stated = {*csv_format.text_columns, *csv_format.number_columns, *csv_format.column_date_formats}
    for name in stated.difference(names):
        raise ValueError(f"there is no column {name!r}.{suggest_match(name, names)}")
    check_repeated_header(columns)
    return replace(file, columns=columns)


def check_repeated_header(columns: list[Cells]) -> None:
    """Refuse the header of a concatenated file, whose columns may have another order."""
    names = {cells.name for cells in columns}
    texts = [pc.utf8_trim(cells.values, '\ufeff"') for cells in columns]
    is_candidate = True
    for cells, values in zip(columns, texts, strict=True):
        is_name = pc.is_in(values, pa.array([*names, ""]))
        is_candidate = pc.and_(is_candidate, is_name.take(cells.indices))
    for row in pc.indices_nonzero(is_candidate).to_pylist():
        found = {x[y.indices[row].as_py()].as_py() for x, y in zip(texts, columns, strict=True)}
        if {text or "index" for text in found} == names and any(found):
            raise ValueError(
                f"row {row + 2} repeats the header. Delete that row, after checking that the rows"
                " below it have the same order of columns."
            )


def select_named_columns(columns: list[Cells]) -> list[Cells]:
    """Drop the empty columns without a name. A row index without a name becomes `index`."""
    columns = [cells for cells in columns if cells.name or not has_only_matches(cells.values, "")]
    if not columns:
        raise ValueError("the file has no header line.")
    columns[0] = replace(columns[0], name=columns[0].name or "index")
    for number, cells in enumerate(columns, 1):
        if not cells.name:
            raise ValueError(
                f"column {number} has values but no name in the header. Name it, or pass "
                "--skip-lines if a title precedes the header."
            )
    return columns


def check_names(names: list[str]) -> None:
    if repeated := [repr(name) for name, count in collections.Counter(names).items() if count > 1]:
        raise ValueError(
            f"the column name {abbreviate_names(repeated)} occurs more than once. Rename the "
            "columns, and check that the file has a header."
        )
