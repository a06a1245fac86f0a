"""Gives each CSV column one type, from all of its cells.

A numeric column that is read as text would enter a model as a factor, and a code that is read
as a number would lose its label. A column that could be either is therefore an error.
"""

from dataclasses import replace

import pyarrow as pa
import pyarrow.compute as pc

from fewround.tabular.csv_cells import (
    Cells,
    CsvFile,
    CsvFormat,
    has_only_matches,
    map_columns,
    match_values,
)
from fewround.tabular.csv_dates import convert_dates
from fewround.tabular.csv_numbers import convert_numbers, detect_decimal_mark
from fewround.tabular.csv_totals import check_last_row, check_total_labels

# Null only among numbers, dates and booleans. Among text, see `mark_null_labels`.
MISSING = r"(?i)|na|n/a|#n/a|nan|null|none|\\n"
BOOLEAN = "(?i)true|false"


def convert_columns(file: CsvFile, csv_format: CsvFormat) -> tuple[pa.Table, str]:
    """Return the table and the decimal mark. Raises ValueError for ambiguous cells or totals."""
    for check in map_columns(lambda cells: check_total_labels(cells, csv_format), file.columns):
        check.result()
    candidates = {
        cells.name: replace(cells, values=replace_by_null(cells.values, MISSING))
        for cells in file.columns
        if cells.name not in csv_format.text_columns
    }
    errors = {}  # a row of totals is reported first, since its label may be their cause
    converted = {}
    calls = map_columns(lambda cells: convert_non_numbers(cells, csv_format), candidates.values())
    for name, call in zip(list(candidates), calls, strict=True):
        try:
            converted[name] = call.result()
        except ValueError as error:
            errors[name] = error
        if name not in converted or converted[name] is not None:
            del candidates[name]
    delimiter = file.delimiter if file.columns[1:] else csv_format.delimiter
    mark = csv_format.decimal_mark or detect_decimal_mark(candidates.values(), delimiter or "")
    calls = map_columns(
        lambda cells: convert_numbers(cells, mark, cells.name in csv_format.number_columns),
        candidates.values(),
    )
    for name, call in zip(candidates, calls, strict=True):
        try:
            converted[name] = call.result()
        except ValueError as error:
            errors[name] = error
    arrays, typed_names = {}, csv_format.typed_columns
    for cells in file.columns:
        values = converted.pop(cells.name, None)
        if typed_names is not None and cells.name not in typed_names:
            values = None
            errors.pop(cells.name, None)
        has_type = typed_names is not None or cells.name in csv_format.number_columns
        if values is None or (values.null_count == len(values) and not has_type):
            values = pc.if_else(mark_null_labels(cells, file), None, cells.values)
        arrays[cells.name] = values.take(cells.indices)
    if len(file.columns[0].indices) and not csv_format.keeps_last_row:
        check_last_row(arrays)
    for problem in errors.values():
        raise problem
    return pa.table(arrays), mark


def convert_non_numbers(cells: Cells, csv_format: CsvFormat) -> pa.Array | None:
    """Return `cells.values` as booleans or times, or None if they are neither."""
    if has_only_matches(cells.values, BOOLEAN):
        return pc.equal(pc.utf8_lower(cells.values), "true")
    if cells.is_majority(is_boolean := match_values(cells.values, BOOLEAN)):
        raise ValueError(
            f"{cells.describe_first(pc.invert(is_boolean))} is neither true nor false, unlike most"
            " of the column. Correct the value, leave a missing one empty, or pass --text"
            f" {cells.name!r} if the column has labels."
        )
    return convert_dates(cells, csv_format)


def mark_null_labels(cells: Cells, file: CsvFile) -> pa.BooleanArray:
    """Return which values of a text column are null. R quotes every label, and not its `NA`."""
    is_marker = match_values(cells.values, MISSING)
    labels = cells.values.filter(pc.invert(is_marker))
    needs_quotes = has_only_matches(labels, rf'(?s).*["\n\x{ord(file.delimiter):02x}].*')
    quotes_all_labels = not needs_quotes or (file.has_quoted_header and len(labels) > 0)
    is_null = pc.equal(cells.values, "")
    if not quotes_all_labels or pc.or_(is_marker, cells.is_quoted).false_count:
        is_marker = pc.equal(cells.values, r"\N")
    return pc.or_(is_null, pc.and_not(is_marker, cells.is_quoted))


def replace_by_null(values: pa.Array, pattern: str) -> pa.Array:
    return pc.if_else(match_values(values, pattern), None, values)
