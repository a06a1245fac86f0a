"""The position of a period in SQL, as `parse_period` and `locate_period` compute it."""

from fewround.expressions.month_names import MONTHS
from fewround.expressions.period_formats import (
    FIELD_RANGES,
    FIRST_SHORT_YEAR,
    YEAR,
    PeriodFormat,
    compile_format,
    count_positions,
)
from fewround.results.export.sql_text import DOUBLE, Query, format_case, format_text
from fewround.results.export.sql_values import (
    Value,
    bind_number,
    convert_to_local_time,
    convert_to_text,
    format_time_parser,
)

_CYCLE_PATTERN = "^[a-zÀ-ÖØ-öø-ɏΆ-ԯ]{0,8} ?([0-9]{1,9})$"
_ACCENTS = "".join(sorted({x for name in MONTHS for x in name if not x.isascii()}))


def translate_position(
    query: Query, value: Value, period_format: PeriodFormat, is_needed: str = "TRUE"
) -> str:
    """Return null for a label that does not match, and in the rows without `is_needed`."""
    if period_format == "%F":
        return _translate_instant(query, value, is_needed)
    if period_format == "%n" and value.kind == "number":
        return bind_number(query, value).sql
    text = _prepare_text(query, value, is_needed)
    if isinstance(period_format, int):
        number = format_case([(f"{text} ~ '{_CYCLE_PATTERN}'", _extract_integer(text))])
        number = (
            f"COALESCE({number}, {_name_month(query, text)})" if period_format == 12 else number
        )
        number = query.bind_value(number, "period")
        return query.bind_value(format_case([(f"{number} BETWEEN 1 AND {period_format}", number)]))
    if period_format in ("%y%m", "%y%m%d") and value.kind == "number":
        width = len(period_format)
        text = format_case([(f"length({text}) < {width}", f"lpad({text}, {width}, '0')")], text)
        text = query.bind_value(text, "period")
    compiled, directives = compile_format(period_format)
    pattern = format_text(f"^{compiled.pattern}$")
    text = query.bind_value(format_case([(f"{text} ~ {pattern}", text)]), "period")
    position, conditions, order = f"CAST(0 AS {DOUBLE})", [], list(FIELD_RANGES)
    for index, directive in sorted(enumerate(directives, 1), key=lambda x: order.index(x[1])):
        field = f"regexp_replace({text}, {pattern}, chr(92) || '{index}')"
        if directive == "b":
            field = _name_month(query, query.bind_value(f"rtrim({field}, '.')", "month"))
        else:
            field = query.bind_value(f"CAST({field} AS INTEGER)", "field")
        minimum, maximum = FIELD_RANGES[directive]
        conditions.append(f"{field} BETWEEN {minimum} AND {maximum}")
        field = f"({field} + {-FIRST_SHORT_YEAR % 100}) % 100" if directive == "y" else field
        position = f"({position} * {maximum - minimum + 1} + {field} - {minimum})"
    return query.bind_value(format_case([(" AND ".join(conditions), position)]), "position")


def translate_location(query: Query, value: Value, period_format: PeriodFormat) -> str:
    """Like `translate_position`, but a year alone precedes its periods."""
    position = translate_position(query, value, period_format)
    if "%Y" not in str(period_format):
        return position
    text, (first, last) = convert_to_text(query, value), FIELD_RANGES["Y"]
    year_length = count_positions(str(period_format)) // (last - first + 1)
    start = f"(CAST({text} AS {DOUBLE}) - {first}) * {year_length} - 0.5e0"
    year = format_case([(f"{text} ~ '^{YEAR}$'", start)])
    return query.bind_value(f"COALESCE({position}, {year})", "position")


def _prepare_text(query: Query, value: Value, is_needed: str) -> str:
    """PostgreSQL's lower() ignores accented letters in the locale C."""
    text = f"translate(lower({convert_to_text(query, value)}), '{_ACCENTS.upper()}', '{_ACCENTS}')"
    return query.bind_value(format_case([(is_needed, text)]), "period")


def _extract_integer(text: str) -> str:
    return f"CAST(regexp_replace({text}, '^[^0-9]*', '') AS INTEGER)"


def _name_month(query: Query, text: str) -> str:
    names = {month: [x for x in MONTHS if MONTHS[x] == month] for month in MONTHS.values()}
    branches = [(f"{text} IN ({', '.join(map(format_text, names[x]))})", x) for x in names]
    return query.bind_value(format_case([(f"{text} IS NULL", "NULL"), *branches]), "month")


def _translate_instant(query: Query, value: Value, is_needed: str) -> str:
    if value.kind == "time":
        time = convert_to_local_time(query, value)
    else:
        text = convert_to_text(query, value)
        time = query.bind_value(format_case([(is_needed, format_time_parser(text))]), "time")
    first, last = FIELD_RANGES["Y"]
    is_period = f"{time} >= DATE '{first}-01-01' AND {time} < DATE '{last + 1}-01-01'"
    seconds = f"CAST(EXTRACT(EPOCH FROM {time}) AS {DOUBLE})"
    return query.bind_value(format_case([(is_period, seconds)]), "position")
