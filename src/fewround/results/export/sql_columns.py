"""The stored columns in SQL: the types that a query accepts, and their values as in `predict`.

A row with a value of any other type gets no price. No price depends on the settings of the session
or on the collation of the column.
"""

from fewround.protocol.schema import ColumnType
from fewround.results.export.sql_text import DOUBLE, TEXT, Query, format_case, format_number
from fewround.results.export.sql_values import (
    FLOAT32_TYPES,
    Value,
    cast_integer,
    format_time_parser,
    restore_decimal,
    round_to_even,
)

# Each pattern has the names of both databases.
_DECIMAL_TYPES = "numeric|decimal[(].*"
_EXACT_TYPES = f"u?(tinyint|smallint|integer|bigint|hugeint)|{_DECIMAL_TYPES}"
_NUMBER_TYPES = f"{_EXACT_TYPES}|double|double precision|{FLOAT32_TYPES}"
_TEXT_TYPES = "text|varchar|character|character varying|citext|uuid|enum[(].*"
_LOCAL_TIME_TYPES = "date|timestamp(_s|_ms| without time zone)?"
_NANOSECOND_TYPE, _INSTANT_TYPE = "timestamp_ns", "timestamp with time zone"
_PLAIN_INTEGER = "^(0|-?[1-9][0-9]*)$"
_PLAIN_FRACTION = "^-?([1-9][0-9]*[.]|0[.])[0-9]*[1-9]$"
_WHOLE_SECOND = "^[0-9]{4}-[0-9]{2}-[0-9]{2}( [0-9]{2}:[0-9]{2}:[0-9]{2})?$"


def read_column(query: Query, name: str, column_type: ColumnType, accepts_times: bool) -> Value:
    """`accepts_times` lets a date or a local time stand for the text of its label."""
    if column_type.kind == "text":
        return _read_text(query, name, column_type, accepts_times)
    if column_type.kind in ("date", "timestamp"):
        return _read_time(query, name, column_type)
    if column_type.kind == "boolean":
        return _read_boolean(query, name)
    return _read_number(query, name, column_type)


def read_null_column(query: Query, name: str) -> Value:
    """A column that was null in all fitted rows has no type, so no other value has a price."""
    query.reject_rows(f"{query.read_column(name, 'any type, but only NULL')} IS NOT NULL")
    return Value("number", query.bind_value(f"CAST(NULL AS {DOUBLE})", name))


def _convert_by_type(query: Query, name: str, branches: list[tuple[str, str]]) -> str:
    """Return the first of `branches` that applies, and reject a row whose value has none."""
    column, value = query.refer_to_column(name), query.bind_value(format_case(branches), name)
    is_number = query.test_column_type(name, _NUMBER_TYPES)
    is_nan = f"{is_number} AND lower(CAST({column} AS TEXT)) = 'nan'"  # it counts as null
    is_lost = f"{value} IS NULL AND {column} IS NOT NULL"
    query.reject_rows(f"{is_lost} AND NOT ({is_nan})")
    return value


def _read_number(query: Query, name: str, column_type: ColumnType) -> Value:
    """DuckDB's own cast of a long decimal may miss the nearest float."""
    column = query.read_column(name, "any number")
    sources = {_DECIMAL_TYPES: f"CAST({column} AS TEXT)", f"{_NUMBER_TYPES}|boolean": column}
    branches = [
        (query.test_column_type(name, types), f"NULLIF(CAST({source} AS {DOUBLE}), 'NaN')")
        for types, source in sources.items()
    ]
    number = _convert_by_type(query, name, branches)
    value = Value("number", number, column_name=name, integer_sql=cast_integer(number, column))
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


def _read_boolean(query: Query, name: str) -> Value:
    text = f"lower({_cast_text(query.read_column(name, 'BOOLEAN'))})"
    is_word = query.test_column_type(name, f"{_TEXT_TYPES}|boolean")
    branches = [
        (f"{is_word} AND {text} IN ('true', 'false', '1', '0')", f"{text} IN ('true', '1')"),
        (
            f"{query.test_column_type(name, _NUMBER_TYPES)} AND {text} ~ '^[01]([.]0*)?$'",
            f"left({text}, 1) = '1'",
        ),
    ]
    return Value("condition", _convert_by_type(query, name, branches))


def _read_text(query: Query, name: str, column_type: ColumnType, accepts_times: bool) -> Value:
    text = _cast_text(query.read_column(name, TEXT))
    trimmed = f"rtrim({text}, ' ')" if column_type.is_padded else text
    branches = [(query.test_column_type(name, _TEXT_TYPES), trimmed)]
    if column_type.is_declared:  # otherwise a number may have lost its leading zeros
        branches += [(query.test_column_type(name, "boolean"), text)]
        branches += [(query.test_column_type(name, _NUMBER_TYPES), _spell_number(query, name))]
    if column_type.is_declared or accepts_times:  # other text of a time depends on `DateStyle`
        is_time = query.test_column_type(name, f"{_LOCAL_TIME_TYPES}|{_NANOSECOND_TYPE}")
        label = f"replace(regexp_replace({text}, '( 00:00)?:00$', ''), ' ', 'T')"
        branches += [(is_time, format_case([(f"{text} ~ '{_WHOLE_SECOND}'", label)]))]
    is_listed = " OR ".join([*(test for test, _ in branches), query.test_enum_type(name)])
    query.reject_rows(f"{query.refer_to_column(name)} IS NOT NULL AND ({is_listed}) IS NOT TRUE")
    branches += [("TRUE", trimmed)]
    return Value("text", _convert_by_type(query, name, branches), order=column_type.order or ())


def _spell_number(query: Query, name: str) -> str:
    """Return the label of a number, or null if a database may print other digits than Python."""
    text = _cast_text(query.refer_to_column(name))
    label = format_case([(f"{text} LIKE '%.%'", f"rtrim(rtrim({text}, '0'), '.')")], text)
    label = query.bind_value(label, name)
    is_float32 = query.test_column_type(name, FLOAT32_TYPES)
    is_exact = query.test_column_type(name, _EXACT_TYPES)
    is_short = f"length({label}) <= {format_case([(is_float32, '7')], '15')}"
    branches = [
        (f"{label} ~ '{_PLAIN_INTEGER}' AND ({is_exact} OR {is_short})", label),
        (f"{label} ~ '{_PLAIN_FRACTION}' AND {label} NOT LIKE '%.0000%' AND {is_short}", label),
    ]
    return format_case(branches)


def _read_time(query: Query, name: str, column_type: ColumnType) -> Value:
    """DuckDB's own cast rounds nanoseconds up, so they are read as text."""
    zone, is_date = column_type.time_zone, column_type.kind == "date"
    sql_type = "DATE" if is_date else "TIMESTAMP WITH TIME ZONE" if zone else "TIMESTAMP"
    column, branches = query.read_column(name, sql_type), []
    if zone:
        instant = f"CAST({column} AS TIMESTAMPTZ) AT TIME ZONE 'UTC'"
        branches += [(query.test_column_type(name, _INSTANT_TYPE), instant)]
    if not column_type.has_local_zone:
        is_text = query.test_column_type(name, f"{_TEXT_TYPES}|{_NANOSECOND_TYPE}")
        branches += [
            (query.test_column_type(name, _LOCAL_TIME_TYPES), f"CAST({column} AS TIMESTAMP)"),
            (is_text, format_time_parser(_cast_text(column))),
        ]
    time = _convert_by_type(query, name, branches)
    if is_date:
        query.reject_rows(f"{time} <> CAST(CAST({time} AS DATE) AS TIMESTAMP)")
    return Value("time", time, time_zone=zone, is_date=is_date)


def _cast_text(column: str) -> str:
    return f'(CAST({column} AS TEXT) COLLATE "C")'
