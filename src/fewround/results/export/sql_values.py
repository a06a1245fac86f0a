"""The SQL form of an expression's value, and the conversions between its kinds."""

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
from fewround.results.export.sql_text import (
    DOUBLE,
    WIDE_INTEGER,
    Query,
    format_case,
    format_number,
    format_text,
    format_time,
)

ValueKind = Literal["number", "condition", "text", "time"]

EXACT_INTEGER_LIMIT = 2**53  # of a DOUBLE PRECISION
FLOAT32_TYPES = "real|float"  # the names in PostgreSQL and in DuckDB
_SHORT_DECIMAL_PATTERN = "^-?[0.]*([0-9][.]?){1,6}(e.*)?$"
_YEAR = "([0-9]{3}[1-9]|[0-9]{2}[1-9]0|[0-9][1-9]00|[1-9]000)"
_DAY = "((0[1-9]|1[0-2])-(0[1-9]|1[0-9]|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)"
_MULTIPLE_OF_FOUR = "(0[48]|[2468][048]|[13579][26])"
_LEAP_DAY = f"([0-9]{{2}}{_MULTIPLE_OF_FOUR}|{_MULTIPLE_OF_FOUR}00)-02-29"
_TIME_OF_DAY = "[ T]([01][0-9]|2[0-3]):[0-5][0-9](:[0-5][0-9]([.][0-9]+)?)?"
_LOCAL_TIME_PATTERN = f"^({_YEAR}-{_DAY}|{_LEAP_DAY})({_TIME_OF_DAY})?$"
# PostgreSQL reads these names as fixed offsets. In the tz database, each is a link to its value.
_ZONE_TARGETS = {
    "CET": "Europe/Brussels",
    "MET": "Europe/Brussels",
    "EET": "Europe/Athens",
    "WET": "Europe/Lisbon",
    "EST": "America/Panama",
}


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
            is_long += f" AND NOT {query.test_column_type(value.column_name, FLOAT32_TYPES)}"
        branches.append((is_long, number))
    # PostgreSQL omits digits of the text if `extra_float_digits` is not positive.
    loses_digits = f"CAST({text} AS REAL) <> {number}"
    query.reject_rows(format_case(((test, "FALSE") for test, _ in branches), loses_digits))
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
    return value.integer_sql or cast_integer(value.sql, value.sql)


def cast_integer(number: str, source: str) -> str:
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
        return _format_date(query, query.bind_value(value.sql, "date"))
    value = bind_number(query, value)
    texts = (format_exact_integer(value), restore_decimal(query, value).sql)
    sql = f"COALESCE({', '.join(f'CAST({text} AS TEXT)' for text in texts)})"
    return query.bind_value(sql, "label")


def _format_date(query: Query, time: str) -> str:
    """PostgreSQL's own text of a date depends on `DateStyle`."""
    fields = (
        f"lpad(CAST(CAST(EXTRACT({part} FROM {time}) AS INTEGER) AS TEXT), {width}, '0')"
        for part, width in (("YEAR", 4), ("MONTH", 2), ("DAY", 2))
    )
    is_ordinary = f"{time} BETWEEN DATE '0001-01-01' AND DATE '9999-12-31'"
    branches = [(is_ordinary, " || '-' || ".join(fields))]
    return query.bind_value(format_case(branches, f"CAST({time} AS TEXT)"), "label")


def format_time_parser(text: str) -> str:
    """Return the local time in `text`, rounded down to microseconds, or null if it is invalid."""
    time = f"CAST(left({text}, 26) AS TIMESTAMP)"
    return format_case([(f"{text} ~ '{_LOCAL_TIME_PATTERN}'", time)])


def parse_time(text: str, time_zone: str | None, is_local: bool = False) -> str:
    """Return the literal of the instant `text`, or with `is_local`, of its time in `time_zone`."""
    column = convert_to_timestamps(ONE, Column("string", np.array(text, object)), time_zone)
    column = convert_to_local_times(ONE, column) if is_local else column
    return format_microseconds(int(column.values))


def format_microseconds(microseconds: int) -> str:
    """In UTC, the first or the last time of another zone may be outside the years 1 to 9999."""
    epoch, offset = datetime(1970, 1, 1), timedelta(microseconds=microseconds)
    nearest = min(max(offset, datetime.min - epoch), datetime.max - epoch)
    literal, excess = format_time(epoch + nearest), (offset - nearest) // timedelta.resolution
    return f"({literal} + INTERVAL '{excess} microseconds')" if excess else literal


def convert_to_time(query: Query, value: Value, time_zone: str | None = None) -> Value:
    """Return an instant if `value` or `time_zone` has a zone, as `convert_to_timestamps` does."""
    if isinstance(value.constant, str):
        return Value("time", parse_time(value.constant, time_zone), time_zone=time_zone)
    if value.kind == "text":
        time = query.bind_value(format_time_parser(value.sql), "time")
        query.reject_rows(f"{value.sql} IS NOT NULL AND {time} IS NULL")
        value = Value("time", time)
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
    zones = [format_text(_ZONE_TARGETS.get(zone, zone)), "'UTC'"][:: 1 if is_local else -1]
    return f"(({time} AT TIME ZONE {zones[0]}) AT TIME ZONE {zones[1]})"


def bind_label(query: Query, value: Value) -> Value:
    """Return `value` as the operand of `map_labels` and of a test for null."""
    if value.kind in ("number", "condition"):
        return bind_number(query, value)
    return replace(value, sql=query.bind_value(value.sql, "label"))


def _test_mixed_accents(text: str, labels: Iterable[str]) -> str | None:
    """Return whether `text` has both composed and decomposed accents of `labels`, if it can."""
    marks, letters = set[str](), set[str]()
    for label in labels:
        if len(found := list(filter(unicodedata.combining, label))) > 1:
            marks.update(found)
            letters.update(label)
    if not marks:
        return None
    forms = ((x, unicodedata.normalize("NFD", x)) for x in map(chr, range(0xC0, 0x3100)))
    composed = "".join(x for x, form in forms if form != x and letters.issuperset(form))
    classes = ("".join(sorted(marks)), composed)
    return " AND ".join(f"{text} ~ '(?s)^.*[{item}].*$'" for item in classes if item)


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
        mapped = query.map_keys(value.sql, literals, sql_type, name)
        if is_mixed := _test_mixed_accents(value.sql, forms):
            query.reject_rows(f"{mapped} IS NULL AND {is_mixed}")
        return mapped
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
