"""CSV in which a spreadsheet cannot mistake text for a formula."""

import json
import re
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fewround.columns.logical_types import convert_extension, get_stored_type
from fewround.errors import RefusalError
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.results.rating_tables import list_rating_rows

# Apostrophes before the sign also match, so that removing the added one restores every text.
_FORMULA_PATTERN = r"^'*[\s\p{Z}]*[=+\-@＝＋－＠]"
_SEPARATORS = ",;\t|\r\n"  # at which a spreadsheet that expects another delimiter starts a cell
_INNER_FORMULA_PATTERN = r'[\s\p{Z}"]*[=+\-@＝＋－＠]'
_INNER_FORMULA = r'(?=[\s"]*[=+\-@＝＋－＠])(?!\s*[+-](?:[\d.]*|inf)[\])]?(?:\Z|[,;]))'
_NUMBER_PATTERN = r"^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"
# By the name that pandas stored before version 2.2.
_PERIOD_UNITS = {"A": "Y", "H": "h", "T": "min", "S": "s", "L": "ms", "U": "us", "N": "ns"}


def format_csv(table: pa.Table, has_header: bool = True) -> bytes:
    """Return `table` as UTF-8, with an apostrophe before text that would start a formula."""
    names = _escape_column(pa.array(table.column_names)).to_pylist()
    columns = []
    for field, column in zip(table.schema, table.columns, strict=True):
        try:
            columns.append(_escape_column(_format_extension(field, column)))
        except (pa.ArrowException, KeyError, ValueError):
            name = field.name
            message = f"CSV cannot hold the {column.type} column {name!r}. Write Parquet instead."
            raise RefusalError("invalid_value", message, [name]) from None
    stream = pa.BufferOutputStream()
    pyarrow.csv.write_csv(
        pa.table(columns, names), stream, pyarrow.csv.WriteOptions(include_header=has_header)
    )
    return bytes(stream.getvalue())


def _format_extension(field: pa.Field, column: pa.ChunkedArray) -> Any:
    """Return the values of an extension type, which its storage does not show."""
    if (name := get_stored_type(field)) in ("Int128", "UInt128"):
        numbers = [
            x and str(int.from_bytes(x, "little", signed=name == "Int128"))
            for x in column.to_pylist()
        ]
        return pa.array(numbers, pa.string())
    is_registered = isinstance(field.type, pa.BaseExtensionType)
    if is_registered:
        column = convert_extension(column.combine_chunks()) if len(column) else pa.nulls(0)
    if name != "pandas.period":
        return column
    import pandas as pd

    if is_registered:
        frequency = field.type.freq
    else:
        frequency = json.loads(field.metadata[b"ARROW:extension:metadata"])["freq"]
    frequency = re.sub("[A-Za-z]+", lambda x: _PERIOD_UNITS.get(x[0], x[0]), frequency, count=1)
    ordinals = column.cast(pa.int64())
    entries = ordinals.unique().drop_null()
    texts = [str(pd.Period(ordinal=entry, freq=frequency)) for entry in entries.to_pylist()]
    return pa.array(texts, pa.string()).take(pc.index_in(ordinals, entries))


def _escape_column(column: Any) -> Any:
    value_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    if pa.types.is_primitive(value_type) or pa.types.is_decimal(value_type):
        return column
    return escape_inner_formulas(escape_formulas(column.cast(value_type).cast(pa.string())), ",")


def escape_inner_formulas(texts: Any, delimiter: str) -> Any:
    """Put an apostrophe before a formula within a text. Quotes protect it only from `delimiter`."""
    separator = f"[{_SEPARATORS.replace(delimiter, '')}]"
    if not pc.any(pc.match_substring_regex(texts, separator + _INNER_FORMULA_PATTERN)).as_py():
        return texts
    pattern = re.compile(separator + _INNER_FORMULA)
    return pa.array([x and pattern.sub(r"\g<0>'", x) for x in texts.to_pylist()], pa.string())


def escape_formulas(text: Any) -> Any:
    is_formula = pc.and_not(
        pc.match_substring_regex(text, _FORMULA_PATTERN),
        pc.match_substring_regex(text, _NUMBER_PATTERN),
    )
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", text, ""), text)


def remove_escapes(texts: pa.Array) -> pa.Array:
    """Return the text for which the two escapes write each of `texts`."""
    inner_escape = f"([{_SEPARATORS}])'({_INNER_FORMULA_PATTERN})"
    texts = pc.replace_substring_regex(texts, inner_escape, r"\1\2")
    is_escaped = pc.and_(
        pc.starts_with(texts, "'"), pc.match_substring_regex(texts, _FORMULA_PATTERN)
    )
    return pc.if_else(is_escaped, pc.utf8_slice_codeunits(texts, 1), texts)


def format_rating_tables(
    fit: FitResult,
    evaluation: EvaluationResult | None = None,
    per_value: bool = False,
    severity: FitResult | None = None,
) -> bytes:
    return format_csv(pa.Table.from_pylist(list_rating_rows(fit, evaluation, per_value, severity)))
