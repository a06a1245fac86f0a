"""Reads a user's CSV or Parquet file into a table."""

import collections
import csv
import os
from dataclasses import replace
from pathlib import Path

import pyarrow as pa

from fewround.errors import RefusalError, abbreviate_names, suggest_match
from fewround.tabular.csv_cells import Cells, CsvFormat, has_only_matches, read_cells
from fewround.tabular.csv_types import convert_columns
from fewround.tabular.parquet_tables import iterate_parquet_tables

_BATCH_ROW_COUNT = 2**20


def read_table(path: str | os.PathLike[str], csv_format: CsvFormat | None = None) -> pa.Table:
    """Read Parquet, or CSV with a header. An unreadable or ambiguous file is a RefusalError."""
    path = Path(path)
    with pa.input_stream(path) as stream:  # decompresses by extension, such as .csv.gz
        try:
            prefix = stream.read(8)
            if not prefix.startswith(b"PAR1") or prefix.isalnum():
                return read_csv(path, csv_format or CsvFormat())
            source = pa.BufferReader(prefix + stream.read())
            table = pa.concat_tables(iterate_parquet_tables(source, _BATCH_ROW_COUNT))
            check_names(table.column_names)
            return table
        except (ValueError, OSError, csv.Error, pa.ArrowException) as error:
            message = f"Cannot read {path}: {error}"
            raise RefusalError("invalid_value", message, [str(path)]) from error


def read_csv(path: Path, csv_format: CsvFormat) -> pa.Table:
    columns, delimiter = read_cells(path, csv_format)
    columns = select_named_columns(columns)
    names = [cells.name for cells in columns]
    check_names(names)
    for name in {*csv_format.text_columns, *csv_format.column_date_formats}.difference(names):
        raise ValueError(f"there is no column {name!r}.{suggest_match(name, names)}")
    return convert_columns(columns, csv_format, delimiter)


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
