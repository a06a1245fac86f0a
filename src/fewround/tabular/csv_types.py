"""Gives each CSV column one type, from all of its cells.

A numeric column that is read as text would enter a model as a factor, and a code that is read
as a number would lose its label. A column that could be either is therefore an error.
"""

from collections.abc import Sequence
from dataclasses import replace

import pyarrow as pa
import pyarrow.compute as pc

from fewround.tabular.csv_cells import Cells, CsvFormat, has_only_matches, match_values
from fewround.tabular.csv_dates import convert_dates
from fewround.tabular.csv_numbers import convert_numbers, detect_decimal_mark
from fewround.tabular.csv_totals import check_last_row

# Null only among numbers, dates and booleans. Among text they are labels.
MISSING = r"(?i)|na|n/a|#n/a|nan|null|none|\\n"


def convert_columns(columns: Sequence[Cells], csv_format: CsvFormat, delimiter: str) -> pa.Table:
    """Raises ValueError for an ambiguous column or a row of totals."""
    typed_names = csv_format.typed_columns
    candidates = {
        cells.name: replace(cells, values=replace_by_null(cells.values, MISSING))
        for cells in columns
        if cells.name not in csv_format.text_columns
        and (typed_names is None or cells.name in typed_names)
    }
    errors = []  # a row of totals is reported first, since its label may be their cause
    converted = {}
    for name, cells in list(candidates.items()):
        try:
            converted[name] = convert_non_numbers(cells, csv_format)
        except ValueError as error:
            errors.append(error)
        if name not in converted or converted[name] is not None:
            del candidates[name]
    decimal_mark = csv_format.decimal_mark or detect_decimal_mark(candidates.values(), delimiter)
    for name, cells in candidates.items():
        try:
            converted[name] = convert_numbers(cells, decimal_mark)
        except ValueError as error:
            errors.append(error)
    arrays = {}
    for cells in columns:
        values = converted.pop(cells.name, None)
        if values is None or values.null_count == len(values):
            values = replace_by_null(cells.values, "")
        arrays[cells.name] = values.take(cells.indices)
    if len(columns[0].indices) and not csv_format.keeps_last_row:
        check_last_row(arrays)
    if errors:
        raise errors[0]
    return pa.table(arrays)


def convert_non_numbers(cells: Cells, csv_format: CsvFormat) -> pa.Array | None:
    """Return `cells.values` as booleans or times, or None if they are neither."""
    if has_only_matches(cells.values, "(?i)true|false"):
        return pc.equal(pc.utf8_lower(cells.values), "true")
    return convert_dates(cells, csv_format)


def replace_by_null(values: pa.Array, pattern: str) -> pa.Array:
    return pc.if_else(match_values(values, pattern), None, values)
