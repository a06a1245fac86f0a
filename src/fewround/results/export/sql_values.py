"""The SQL form of a column or of an expression's value, and the conversions between its kinds."""

import re
import unicodedata
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from typing import Literal

import numpy as np

from fewround.columns.operations import find_float32_alias
from fewround.columns.text import normalize_label
from fewround.expressions.nodes import ONE
from fewround.expressions.operands import EvaluationError
from fewround.expressions.times import convert_to_local_times, convert_to_timestamps
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import UTC_ZONE, Column
from fewround.protocol.schema import ColumnType
from fewround.results.export.sql_text import (
    DOUBLE,
    TEXT,
    WIDE_INTEGER,
    Query,
    format_case,
    format_number,
    format_text,
    format_time,
)

ValueKind = Literal["number", "condition", "text", "time"]

EXACT_INTEGER_LIMIT = 2**53  # of a DOUBLE PRECISION
LOCAL_TIME_PATTERN = "^[0-9]{4}-[0-9]{2}-[0-9]{2}([ T][0-9]{2}:[0-9]{2}(:[0-9]{2}([.][0-9]+)?)?)?$"
_SHORT_DECIMAL_PATTERN = "^-?[0.]*([0-9][.]?){1,6}(e.*)?$"
_FLOAT32_TYPES = ("real", "float")  # the names in PostgreSQL and in DuckDB
_NUMBER_TYPES = (
    *("tinyint", "smallint", "integer", "bigint", "utinyint", "usmallint", "uinteger", "ubigint"),
    *("double", "double precision", "numeric", *_FLOAT32_TYPES),
)


class UnsupportedExpressionError(Exception):
    """A clause that says what SQL cannot reproduce, with the remedy."""


@dataclass(frozen=True)
class Value:
    """`sql` is a reference, a literal, or in parentheses. Null also stands for NaN.

    A number that is no literal is a DOUBLE PRECISION. A time is a TIMESTAMP, in UTC if it has
    a `time_zone`.
    """

    kind: ValueKind
    sql: str
    constant: Label = None
    column_name: str | None = None  # of the stored column whose values these are
    integer_sql: str | None = None  # a whole number's DECIMAL, if `sql` may have lost its digits
    time_zone: str | None = None
    is_date: bool = False
    order: tuple[str, ...] = ()
    may_be_nan: bool = False  # as the difference of two infinite numbers is


def create_literal(label: Label) -> Value:
    if isinstance(label, str):
        return Value("text", format_text(label), label)
    assert label is not None
    if isinstance(label, bool):
        return Value("condition", str(label).upper(), label)
    return Value("number", format_number(label), label)


def read_column(query: Query, name: str, column_type: ColumnType) -> Value:
    if column_type.kind == "text":
        return _read_text(query, name, column_type)
    if column_type.kind in ("date", "timestamp"):
        return _read_time(query, name, column_type)
    if column_type.kind == "boolean":
        sql = f"CAST({query.read_column(name, 'BOOLEAN')} AS INTEGER) <> 0"
        return Value("condition", query.bind_value(sql, name))
    column = query.read_column(name, "any number")
    number = query.bind_value(f"NULLIF(CAST({column} AS {DOUBLE}), 'NaN')", name)
    value = Value("number", number, column_name=name, integer_sql=_cast_integer(number, column))
    if column_type.scale == "shortest":
        return restore_decimal(query, value)
    if (scale := column_type.declared_scale) is None:
        return value
    number, power = restore_decimal(query, value, True).sql, format_number(10 ** abs(scale))
    forward, backward = "*/" if scale >= 0 else "/*"
    rounded = round_to_even(query.bind_value(f"{number} {forward} {power}", name))
    limit = format_number(2**52 * 10.0**-scale)
    sql = format_case([(f"abs({number}) < {limit}", f"{rounded} {backward} {power}")], number)
    return Value("number", query.bind_value(sql, name))


def _read_text(query: Query, name: str, column_type: ColumnType) -> Value:
    sql = f"CAST({query.read_column(name, TEXT)} AS TEXT)"
    if not column_type.is_declared:  # a number has lost its leading zeros
        query.reject_rows(query.test_column_type(name, _NUMBER_TYPES))
    sql = f"rtrim({sql}, ' ')" if column_type.is_padded else sql
    return Value("text", query.bind_value(sql, name), order=column_type.order or ())


def _read_time(query: Query, name: str, column_type: ColumnType) -> Value:
    """No conversion depends on the session's time zone."""
    zone, is_date = column_type.time_zone, column_type.kind == "date"
    sql_type = "DATE" if is_date else "TIMESTAMP WITH TIME ZONE" if zone else "TIMESTAMP"
    column = query.read_column(name, sql_type)
    has_zone = query.test_column_type(name, ["timestamp with time zone"])
    instant, local = (
        f"CAST({column} AS TIMESTAMPTZ) AT TIME ZONE 'UTC'",
        f"CAST({column} AS TIMESTAMP)",
    )
    if is_date or column_type.has_local_zone:
        query.reject_rows(has_zone if is_date else f"NOT {has_zone}")
        sql = local if is_date else instant
    else:
        sql = format_case([(has_zone, instant)], local)
    return Value("time", query.bind_value(sql, name), time_zone=zone, is_date=is_date)


def round_to_even(number: str) -> str:
    """DuckDB's round() moves a tie away from zero."""
    tie = (f"{number} - floor({number}) = 0.5e0", f"2 * round({number} / 2)")
    return format_case([tie], f"round({number})")


def restore_decimal(query: Query, value: Value, allows_nine_digits: bool = False) -> Value:
    """Replace a float32 fraction by its shortest decimal, as `restore_decimals` does."""
    number = value.sql
    text = f"CAST(CAST({number} AS REAL) AS TEXT)"
    branches = [
        (f"{number} = floor({number}) OR abs({number}) NOT BETWEEN 1e-30 AND 1e8", number),
        (f"CAST(CAST({number} AS REAL) AS {DOUBLE}) <> {number}", number),
    ]
    if not allows_nine_digits:
        is_long = f"NOT ({text} ~ '{_SHORT_DECIMAL_PATTERN}')"
        if value.column_name:
            is_long += f" AND NOT {query.test_column_type(value.column_name, _FLOAT32_TYPES)}"
        branches.append((is_long, number))
    sql = format_case(branches, f"CAST({text} AS {DOUBLE})")
    return replace(value, sql=query.bind_value(sql, "decimal"))


def convert_to_number(value: Value) -> Value:
    if value.kind == "condition":
        return Value("number", f"CAST(CAST({value.sql} AS INTEGER) AS {DOUBLE})")
    if value.kind != "number":
        raise UnsupportedExpressionError(f"it uses {value.kind} as a number")
    return value


def bind_number(query: Query, value: Value) -> Value:
    """Return a number that is null instead of NaN, and that SQL may repeat at no cost."""
    value = convert_to_number(value)
    if value.constant is not None:
        return value
    sql = f"NULLIF({value.sql}, 'NaN')" if value.may_be_nan else value.sql
    return replace(value, sql=query.bind_value(sql, "number"), may_be_nan=False)


def format_exact_integer(value: Value) -> str:
    """Return a whole number with all of its digits, and null for a fraction."""
    return value.integer_sql or _cast_integer(value.sql, value.sql)


def _cast_integer(number: str, source: str) -> str:
    """PostgreSQL keeps only 15 digits of a float that it casts to a decimal."""
    small = (f"abs({number}) < 9.2e18", f"CAST(CAST({source} AS BIGINT) AS {WIDE_INTEGER})")
    large = (f"abs({number}) < 1e20", f"CAST({source} AS {WIDE_INTEGER})")
    return format_case([(f"{number} <> floor({number})", "NULL"), small, large])


def prepare_comparison(query: Query, value: Value, constants: Iterable[Label]) -> str:
    """Return the number `value` in the form in which it may equal one of `constants`."""
    value, float32 = bind_number(query, value), np.dtype(np.float32)
    if value.constant is None and any(
        find_float32_alias(x, float32) for x in constants if isinstance(x, float)
    ):
        return restore_decimal(query, value).sql
    return value.sql


def convert_to_condition(value: Value) -> str:
    """A fit of an earlier release may have saved no type for a boolean column."""
    return value.sql if value.kind == "condition" else f"({convert_to_number(value).sql} <> 0)"


def format_label(label: Label) -> str:
    """Return the text that stands for `label` among the results of `cut` and `group`."""
    is_whole = isinstance(label, int) or (isinstance(label, float) and label.is_integer())
    return str(int(label or 0) if is_whole else label)


def convert_to_text(query: Query, value: Value) -> str:
    """Return the SQL of `format_label`."""
    if value.kind == "text":
        return value.sql
    if value.kind == "time":
        if not value.is_date:
            raise UnsupportedExpressionError("it needs the text of a timestamp; use date(x)")
        return f"CAST(CAST({value.sql} AS DATE) AS TEXT)"
    value = bind_number(query, value)
    texts = (format_exact_integer(value), restore_decimal(query, value).sql)
    sql = f"COALESCE({', '.join(f'CAST({text} AS TEXT)' for text in texts)})"
    return query.bind_value(sql, "label")


def parse_time(text: str, time_zone: str | None, is_local: bool = False) -> str:
    """Return the literal of the instant `text`, or with `is_local`, of its time in `time_zone`."""
    column = convert_to_timestamps(ONE, Column("string", np.array(text, object)), time_zone)
    column = convert_to_local_times(ONE, column) if is_local else column
    return format_microseconds(int(column.values))


def format_microseconds(microseconds: int) -> str:
    return format_time(datetime(1970, 1, 1) + timedelta(microseconds=microseconds))


def convert_to_time(query: Query, value: Value, time_zone: str | None = None) -> Value:
    """Return an instant if `value` or `time_zone` has a zone, as `convert_to_timestamps` does."""
    if isinstance(value.constant, str):
        return Value("time", parse_time(value.constant, time_zone), time_zone=time_zone)
    if value.kind == "text":
        is_time = f"{value.sql} ~ '{LOCAL_TIME_PATTERN}'"
        query.reject_rows(f"NOT ({is_time})")
        sql = format_case([(is_time, f"CAST({value.sql} AS TIMESTAMP)")])
        value = Value("time", query.bind_value(sql, "time"))
    if value.kind != "time":
        raise UnsupportedExpressionError(f"it uses a {value.kind} as a date")
    if value.time_zone or time_zone in (None, UTC_ZONE):
        return replace(value, time_zone=value.time_zone or time_zone)
    if not value.is_date:
        raise UnsupportedExpressionError(
            f"it reads a time without a zone in {time_zone}, where databases resolve a change of"
            " the clock differently; give both columns a zone"
        )
    sql = _shift_time(value.sql, str(time_zone), is_local=True)
    return Value("time", query.bind_value(sql, "instant"), time_zone=time_zone)


def convert_to_local_time(query: Query, value: Value) -> str:
    value = convert_to_time(query, value)
    if value.time_zone in (None, UTC_ZONE):
        return value.sql
    return query.bind_value(_shift_time(value.sql, str(value.time_zone), False), "local_time")


def _shift_time(time: str, zone: str, is_local: bool) -> str:
    if match := re.fullmatch(r"([+-])(\d\d):(\d\d)", zone):  # PostgreSQL inverts such a zone
        sign = "-" if (match[1] == "+") == is_local else "+"
        return f"({time} {sign} INTERVAL '{int(match[2]) * 60 + int(match[3])} minutes')"
    zones = [format_text(zone), "'UTC'"][:: 1 if is_local else -1]
    return f"(({time} AT TIME ZONE {zones[0]}) AT TIME ZONE {zones[1]})"


def bind_label(query: Query, value: Value) -> Value:
    """Return `value` as the operand of `map_labels` and of a test for null."""
    if value.kind in ("number", "condition"):
        return bind_number(query, value)
    return replace(value, sql=query.bind_value(value.sql, "label"))


def map_labels(
    query: Query, value: Value, results: Mapping[Label, str], sql_type: str, name: str
) -> str:
    """Return the one of `results` that has the label `value`, or null."""
    value = bind_label(query, value)
    if value.kind == "time":
        times = {}
        for label, result in results.items():
            try:
                times[parse_time(str(label), value.time_zone, True)] = result
            except EvaluationError:  # the label of null rows need not be a time
                if re.match(r"-?\d+-\d\d-\d\d", str(label)):
                    problem = f"its label {label!r} is no time from the year 1 to 9999; group it"
                    raise UnsupportedExpressionError(problem) from None
        return query.map_keys(convert_to_local_time(query, value), times, sql_type, name)
    if value.kind == "text":
        texts = {format_label(label): result for label, result in results.items()}
        if len(texts) < len(results):
            raise UnsupportedExpressionError("a number and its text are both labels; rename one")
        # No function that both databases have composes accents.
        forms = {
            unicodedata.normalize(form, text): result
            for text, result in texts.items()
            if not text.isascii()
            for form in ("NFC", "NFD")
        }
        literals = {format_text(text): result for text, result in (texts | forms | texts).items()}
        return query.map_keys(value.sql, literals, sql_type, name)
    numbers = {label: x for label, x in results.items() if isinstance(label, int | float)}
    numbers = {float(str(normalize_label(x))): numbers[x] for x in numbers if x % 1} | numbers
    if any(abs(x) >= EXACT_INTEGER_LIMIT for x in numbers) and not any(x % 1 for x in numbers):
        key = query.bind_value(format_exact_integer(value), "integer")
        integers = {str(int(x)): result for x, result in numbers.items()}
        return query.map_keys(key, integers, sql_type, name)
    if len(set(map(float, numbers))) < len(numbers):
        raise UnsupportedExpressionError(
            "no SQL type holds both its fractions and its long integers"
        )
    literals = {format_number(x): result for x, result in numbers.items()}
    return query.map_keys(prepare_comparison(query, value, numbers), literals, sql_type, name)
