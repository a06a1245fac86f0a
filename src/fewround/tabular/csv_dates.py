"""Dates and times in CSV cells, as ISO 8601 and the US, UK, France and Germany write them."""

import re
from collections.abc import Sequence
from datetime import datetime
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fewround.expressions.month_names import MONTHS
from fewround.tabular.csv_cells import Cells, match_values

Times = NDArray[np.datetime64]  # NaT for a cell that is null or invalid

YEAR, DAY = r"(?P<year>\d{4}|\d\d)", r"(?P<day>\d\d?)"
MONTH, MONTH_NAME = r"(?P<month>\d\d?)", r"(?P<month>[a-zäéû]{3,9})\.?"
TIME = (
    r"(?:(?:t|,? +|:)(?P<hour>\d\d?):(?P<minute>[0-5]\d)(?::(?P<second>[0-5]\d(?:\.\d+)?))?"
    r"[ \x{202f}]?(?P<period>[ap]m)?)?"
)
# Patterns for lowercase cells, with the order that `--date-format` must have to select them.
LAYOUTS = (
    (rf"(?P<year>\d{{4}})[-/.]{MONTH}[-/.]{DAY}", ""),
    (rf"{DAY}\.?[-/ ]?{MONTH_NAME}[-/ ]?{YEAR}", ""),
    (rf"{MONTH_NAME}[-/ ]{DAY},?[-/ ]{YEAR}", ""),
    (rf"{DAY}\. ?{MONTH}\. ?(?P<year>\d{{4}})", ""),
    (r"(?P<day>\d\d)\.(?P<month>\d\d)\.(?P<year>\d\d)", ""),
    (rf"{DAY}[-/]{MONTH}[-/]{YEAR}", "dmy"),
    (rf"{MONTH}[-/]{DAY}[-/]{YEAR}", "mdy"),
    (r"(?P<year>\d\d)[-/](?P<month>\d\d)[-/](?P<day>\d\d)", "ymd"),
)
SAMPLE_VALUE_COUNT = 1000  # a layout that none of the first distinct cells has is not tried
# Excel reads these two-digit years as 1930 to 1968, and POSIX as 2030 to 2068.
AMBIGUOUS_YEARS = range(30, 69)


def convert_dates(cells: Cells, date_formats: Sequence[str]) -> pa.Array | None:
    """Return `cells.values` as dates or timestamps, or None if the column has other content.

    Raises ValueError if the dates have several readings, or if most cells but not all are dates.
    """
    for date_format in date_formats:
        if (times := parse_formatted_times(cells.values, date_format)) is not None:
            return create_time_array(times)
    sample = pc.utf8_lower(cells.values[:SAMPLE_VALUE_COUNT])
    layouts = [item for item in LAYOUTS if match_values(sample, item[0] + TIME).true_count]
    if not layouts:
        return None
    orders = {get_field_order(date_format) for date_format in date_formats}
    lowercase = pc.utf8_lower(cells.values)
    readings = [(order, *parse_times(lowercase, pattern)) for pattern, order in layouts]
    is_missing = cells.values.is_null().to_numpy(zero_copy_only=False)
    complete = [
        (times, has_ambiguous_year)
        for order, times, has_ambiguous_year in readings
        if (np.isnat(times) == is_missing).all() and (not order or not orders or order in orders)
    ]
    hint = (
        "Pass --date-format, such as %d/%m/%Y or %m/%d/%Y, or --text "
        f"{cells.name!r} to keep the cells as labels."
    )
    if not complete:
        is_date = ~np.isnat([times for _, times, _ in readings])
        if not cells.is_majority(pa.array(is_date.any(axis=0), mask=is_missing)):
            return None
        is_invalid = ~is_date[is_date.sum(axis=1).argmax()] & ~is_missing
        cell = cells.describe_first(pa.array(is_invalid if is_invalid.any() else ~is_missing))
        expected = " or ".join(date_formats) or "that of the other cells"
        raise ValueError(f"{cell} is not a date in the expected format ({expected}). {hint}")
    times, has_ambiguous_year = complete[0]
    for other, _ in complete[1:]:
        if (differs := (other != times) & ~is_missing).any():
            cell = cells.describe_first(pa.array(differs))
            raise ValueError(f"{cell} is ambiguous: no cell shows which field is the day. {hint}")
    if has_ambiguous_year.any():
        raise ValueError(
            f"{cells.describe_first(pa.array(has_ambiguous_year))} has no century. Write the year "
            "in four digits, or pass a --date-format with %y, which means 1969 to 2068."
        )
    return create_time_array(times)


def get_field_order(date_format: str) -> str:
    return "".join(sorted("dmy", key=lambda field: date_format.lower().find(f"%{field}")))


def parse_formatted_times(values: pa.Array, date_format: str) -> Times | None:
    """Return None unless every value has `date_format`. Arrow's strptime accepts 31 February."""
    try:
        times = [
            datetime.strptime(value.as_py(), date_format) if value.is_valid else None
            for value in values
        ]
    except re.error:
        raise ValueError(f"--date-format {date_format!r} has a field twice.") from None
    except ValueError:
        return None
    return np.array([time and time.replace(tzinfo=None) for time in times], "M8[us]")


def parse_times(values: pa.Array, date_pattern: str) -> tuple[Times, NDArray[np.bool_]]:
    """Return the time of each value, and whether its century is ambiguous."""
    fields = pc.extract_regex(values, f"^{date_pattern}{TIME}$")
    times, has_ambiguous_year = np.full(len(values), "NaT", "M8[us]"), np.zeros(len(values), bool)
    rows = np.flatnonzero(fields.is_valid().to_numpy(zero_copy_only=False))
    fields = fields.take(rows)

    def convert_field(text: pa.Array) -> NDArray[Any]:
        return np.asarray(pc.if_else(pc.utf8_is_digit(text), text, "0").cast(pa.int64()))

    month_text = fields.field("month")
    named_months = pa.array(MONTHS.values()).take(pc.index_in(month_text, pa.array(MONTHS.keys())))
    month = convert_field(pc.coalesce(named_months, month_text))
    year, day, hour, minute = (
        convert_field(fields.field(name)) for name in ("year", "day", "hour", "minute")
    )
    second = np.asarray(pc.utf8_lpad(fields.field("second"), 1, "0").cast(pa.float64()))
    is_short = np.asarray(pc.utf8_length(fields.field("year"))) == 2
    has_ambiguous_year[rows] = is_short & np.isin(year, AMBIGUOUS_YEARS)
    year = year + is_short * np.where(year < AMBIGUOUS_YEARS.stop, 2000, 1900)
    is_am, is_pm = (np.asarray(pc.equal(fields.field("period"), name)) for name in ("am", "pm"))
    is_valid = (month >= 1) & (month <= 12) & (hour < np.where(is_am | is_pm, 13, 24))
    hour = np.where(is_am | is_pm, hour % 12 + 12 * is_pm, hour)
    months = (12 * (year - 1970) + month - 1).astype("M8[M]")
    days = months.astype("M8[D]") + (day - 1)
    is_valid &= days.astype("M8[M]") == months
    microseconds = np.round(1e6 * (3600 * hour + 60 * minute + second)).astype("m8[us]")
    times[rows[is_valid]] = (days + microseconds)[is_valid]
    return times, has_ambiguous_year


def create_time_array(times: Times) -> pa.Array:
    """Return dates if every time is midnight, otherwise timestamps."""
    days = times.astype("M8[D]")
    return pa.array(days if ((days == times) | np.isnat(times)).all() else times)
