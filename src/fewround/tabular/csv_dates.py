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
from fewround.tabular.csv_cells import Cells, CsvFormat, match_values

Times = NDArray[np.datetime64]  # NaT for a cell that is null or invalid

YEAR, DAY = r"(?P<year>\d{4}|\d\d)", r"(?P<day>\d\d?)"
MONTH, MONTH_NAME = r"(?P<month>\d\d?)", r"(?P<month>[a-zäéû]{3,9})\.?"
TIME = (
    r"(?:(?:t|,? +|:)(?P<hour>\d\d?):(?P<minute>[0-5]\d)(?::(?P<second>[0-5]\d(?:\.\d+)?))?"
    r"[ \x{202f}]?(?P<period>[ap]m)?)?"
)
ISO_PATTERN = rf"(?P<year>\d{{4}})[-/.]{MONTH}[-/.]{DAY}"
DATE_PATTERNS = (  # for lowercase cells
    ISO_PATTERN,
    rf"{DAY}\.?[-/ ]?{MONTH_NAME}[-/ ]?{YEAR}",
    rf"{MONTH_NAME}[-/ ]{DAY},?[-/ ]{YEAR}",
    rf"{DAY}\. ?{MONTH}\. ?(?P<year>\d{{4}})",
    r"(?P<day>\d\d)\.(?P<month>\d\d)\.(?P<year>\d\d)",
    rf"{DAY}[-/]{MONTH}[-/]{YEAR}",
    rf"{MONTH}[-/]{DAY}[-/]{YEAR}",
    r"(?P<year>\d\d)[-/](?P<month>\d\d)[-/](?P<day>\d\d)",
)
SAMPLE_VALUE_COUNT = 1000  # a pattern that none of the first distinct cells has is not tried
# Excel reads these two-digit years as 1930 to 1968, and POSIX as 2030 to 2068.
AMBIGUOUS_YEARS = range(30, 69)


def convert_dates(cells: Cells, csv_format: CsvFormat) -> pa.Array | None:
    """Return `cells.values` as dates or timestamps, or None if the column has other content.

    Raises ValueError if the dates have several readings, or if most cells but not all are dates.
    """
    if named_format := csv_format.column_date_formats.get(cells.name):
        times = parse_formatted_times(cells.values, named_format)
        check_all_dates(cells, times, named_format)
        return create_formatted_array(cells.values, times, named_format)
    sample = cells.values[:SAMPLE_VALUE_COUNT]
    formats = [item for item in csv_format.date_formats if has_format(sample, item)]
    readings = [parse_formatted_times(cells.values, item) for item in formats]
    if (stated := select_reading(cells, readings, " or ".join(formats))) is not None:
        return create_formatted_array(cells.values, readings[stated], formats[stated])
    sample = pc.utf8_lower(sample)
    patterns = [item for item in DATE_PATTERNS if match_values(sample, item + TIME).true_count]
    if not patterns:
        return None
    for date_format in csv_format.date_formats:  # cells that contradict it are not reordered
        swapped = re.sub("%[dm]", lambda field: "%m" if field[0] == "%d" else "%d", date_format)
        if has_format(sample, swapped):
            check_all_dates(cells, parse_formatted_times(cells.values, date_format), date_format)
    lowercase = pc.utf8_lower(cells.values)
    parsed = [parse_times(lowercase, pattern) for pattern in patterns]
    index = select_reading(cells, [times for times, _ in parsed], "that of the other cells")
    if index is None:
        return None
    times, has_ambiguous_year = parsed[index]
    if has_ambiguous_year.any():
        raise ValueError(
            f"{cells.describe_first(pa.array(has_ambiguous_year))} has no century. Write the year "
            "in four digits, or pass a --date-format with %y, which means 1969 to 2068."
        )
    return create_time_array(times)


def select_reading(cells: Cells, readings: Sequence[Times], expected: str) -> int | None:
    """Return the index of a reading of every cell, or None if most cells have no reading."""
    if not readings:
        return None
    is_missing, is_date = get_null_mask(cells.values), ~np.isnat(readings)
    complete = np.flatnonzero((is_date != is_missing).all(axis=1)).tolist()
    if not complete:
        if cells.is_majority(pa.array(is_date.any(axis=0), mask=is_missing)):
            check_all_dates(cells, readings[is_date.sum(axis=1).argmax()], expected)
        return None
    for index in complete[1:]:
        if (differs := (readings[index] != readings[complete[0]]) & ~is_missing).any():
            raise ValueError(
                f"{cells.describe_first(pa.array(differs))} is ambiguous: no cell shows which field"
                f" is the day. {suggest_options(cells.name)}"
            )
    return int(complete[0])


def check_all_dates(cells: Cells, times: Times, expected: str) -> None:
    if (is_invalid := np.isnat(times) & ~get_null_mask(cells.values)).any():
        raise ValueError(
            f"{cells.describe_first(pa.array(is_invalid))} is not a date in the expected format"
            f" ({expected}). Correct or empty the cell. {suggest_options(cells.name)}"
        )


def suggest_options(name: str) -> str:
    return (
        f"To state the column's format, pass one such as --date-format {f'{name}=%d/%m/%Y'!r}."
        f" To keep its cells as labels, pass --text {name!r}."
    )


def get_null_mask(values: pa.Array) -> NDArray[np.bool_]:
    return np.asarray(values.is_null().to_numpy(zero_copy_only=False))


def has_format(values: pa.Array, date_format: str) -> bool:
    return not np.isnat(parse_formatted_times(values, date_format)).all()


def parse_formatted_times(values: pa.Array, date_format: str) -> Times:
    """Return the time of each value that has `date_format`. A time of day may follow a date."""
    time_of_day = np.zeros(len(values), "m8[us]")
    if not re.search("%[HIXcz]", date_format):
        parts = pc.extract_regex(values, f"(?is)^(?P<date>.*?)(?P<time>{TIME})$")
        values, clock = pc.struct_field(parts, "date"), pc.utf8_lower(parts.field("time"))
        on_epoch = pc.binary_join_element_wise("1970-01-01", clock, "")
        time_of_day = parse_times(on_epoch, ISO_PATTERN)[0] - np.datetime64(0, "us")
    # strptime accepts one digit for a field, so %Y%m%d would match 202411.
    adjacent_fields = re.findall("(?:%[YymdjHIMS]){2,}", date_format)

    def parse_value(text: str | None) -> datetime | None:
        try:
            time = datetime.strptime(text or "", date_format)  # Arrow's accepts 31 February
        except re.error:
            raise ValueError(f"--date-format {date_format!r} has a field twice.") from None
        except ValueError:
            return None
        is_exact = text and all(time.strftime(fields) in text for fields in adjacent_fields)
        return time.replace(tzinfo=None) if is_exact else None

    times: Times = np.array(list(map(parse_value, values.to_pylist())), "M8[us]") + time_of_day
    return times


def parse_times(values: pa.Array, pattern: str) -> tuple[Times, NDArray[np.bool_]]:
    """Return the time of each value, and whether its century is ambiguous."""
    fields = pc.extract_regex(values, f"^{pattern}{TIME}$")
    times, has_ambiguous_year = np.full(len(values), "NaT", "M8[us]"), np.zeros(len(values), bool)
    rows = np.flatnonzero(~get_null_mask(fields))
    fields = fields.take(rows)

    def convert_field(text: pa.Array) -> NDArray[Any]:
        return np.asarray(pc.if_else(pc.utf8_is_digit(text), text, "0").cast(pa.int64()))

    month_text = fields.field("month")
    named_months = pa.array(MONTHS.values()).take(pc.index_in(month_text, pa.array(MONTHS.keys())))
    month = convert_field(pc.coalesce(named_months, month_text))
    year, day, hour, minute = (
        convert_field(fields.field(name)) for name in ("year", "day", "hour", "minute")
    )
    day = day + np.asarray(pc.equal(fields.field("day"), ""))  # a month stands for its first day
    second_text = pc.utf8_slice_codeunits(fields.field("second"), 0, len("59.999999"))
    second = np.asarray(pc.utf8_lpad(second_text, 1, "0").cast(pa.float64()))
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


def create_formatted_array(values: pa.Array, times: Times, date_format: str) -> pa.Array:
    """`times` are the local times of `values`. With a UTC offset, return ISO 8601 text instead."""
    if "%z" not in date_format:
        return create_time_array(times)
    texts = (text and str(datetime.strptime(text, date_format)) for text in values.to_pylist())
    return pa.array(texts, pa.string())


def create_time_array(times: Times) -> pa.Array:
    """Return dates if every time is midnight, otherwise timestamps."""
    days = times.astype("M8[D]")
    return pa.array(days if ((days == times) | np.isnat(times)).all() else times)
