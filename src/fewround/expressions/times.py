"""Dates, timestamps and ISO 8601 text as microseconds since 1970.

A timestamp with a time zone holds instants, counted in UTC. Any other time is a local time: beside
an operand with a zone it is read in that zone.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime
from functools import partial

import numpy as np

from fewround.columns.infinite_times import (
    INFINITE_TIME,
    convert_to_microseconds,
    propagate_infinity,
)
from fewround.columns.logical_types import TIME_OFFSET
from fewround.columns.operations import MICROSECONDS_PER_DAY, TIME_KINDS, count_rows, get_entries
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import KIND_NAMES, Array, EvaluationError, apply_function
from fewround.expressions.time_zones import compute_instants, compute_local_times, load_time_zone
from fewround.protocol.rows import UTC_ZONE, Column

_OFFSET_SUFFIX = re.compile(rf".*\d:\d\d(\.\d+)?( ?{TIME_OFFSET}| UTC)$")
# The space before the offset that BigQuery (` UTC`) and Snowflake (` +0100`) write.
_SPACED_OFFSET = re.compile(rf"(\d:\d\d(?:\.\d+)?) (?:UTC|{TIME_OFFSET})$")
_TIME_WITHOUT_OFFSET = re.compile(r"[-\d]{8,10}[ T][\d:.,]+$")
_DATE_PREFIX = re.compile(
    r"\d{4}-\d\d?-\d|\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d"
    r"|\d\d?[- ]?(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[- ]?\d\d"
)


def has_text_dates(column: Column) -> bool:
    """Return whether text has a date in any common form, which code points would misorder."""
    return _has_match(column, _DATE_PREFIX)


def has_text_without_offset(column: Column) -> bool:
    """Return whether stored text has a time of day without a UTC offset."""
    return not column.is_partition and _has_match(column, _TIME_WITHOUT_OFFSET)


def align_times(expression: Expression, operands: Sequence[Column]) -> list[Column]:
    """Return timestamps that can be compared and subtracted."""
    time_zone = next((column.time_zone for column in operands if column.time_zone), None)
    with_offsets = [column for column in operands if _has_match(column, _OFFSET_SUFFIX)]
    if len(with_offsets) == len(operands) or any(not c.values.ndim for c in with_offsets):
        time_zone = time_zone or UTC_ZONE
    return [convert_to_timestamps(expression, column, time_zone) for column in operands]


def convert_to_timestamps(
    expression: Expression, column: Column, time_zone: str | None = None
) -> Column:
    """Return instants in `time_zone` or the column's own, or local times if there is neither."""
    time_zone = time_zone or column.time_zone
    if column.kind == "string":
        return _parse_text(expression, column, time_zone)
    if column.kind not in TIME_KINDS:
        problem = f"a date is needed, not {KIND_NAMES[column.kind]}; write a date as '2024-12-31'"
        raise EvaluationError(problem, expression)
    unit = MICROSECONDS_PER_DAY if column.kind == "date" else 1

    def convert(array: Array) -> Array:
        times = convert_to_microseconds(array, unit)
        return times if column.time_zone else _shift_times(expression, time_zone, True, times)

    return replace(apply_function("timestamp", convert, [column]), time_zone=time_zone)


def convert_to_local_times(expression: Expression, column: Column) -> Column:
    """Return a timestamp column as the clock of its zone shows it, and any other unchanged."""
    if column.kind != "timestamp" or column.time_zone is None:
        return column
    shift = partial(_shift_times, expression, column.time_zone, False)
    return apply_function("timestamp", shift, [column])


def _has_match(column: Column, pattern: re.Pattern[str]) -> bool:
    if column.kind != "string":
        return False
    entries = get_entries(column)
    is_match = np.array([pattern.match(str(text)) is not None for text in entries.flat])
    return count_rows(column, is_match.reshape(entries.shape)) > 0


def _shift_times(
    expression: Expression, time_zone: str | None, is_local: bool, times: Array
) -> Array:
    """Convert local times to instants if `is_local`, otherwise instants to local times."""
    if time_zone is None or time_zone == UTC_ZONE:
        return times
    if (zone := load_time_zone(time_zone)) is None:
        problem = f"the time zone {time_zone!r} is unknown; correct it, or install tzdata"
        raise EvaluationError(problem, expression)
    shift_times = compute_instants if is_local else compute_local_times
    times = times.astype(np.int64, copy=False)
    return propagate_infinity(times, shift_times(times, zone), INFINITE_TIME)


def _parse_text(expression: Expression, column: Column, time_zone: str | None) -> Column:
    """Without `time_zone`, rows keep the local time that they show, and a constant becomes UTC."""
    entries = get_entries(column)
    parsed = [parse_time(str(text)) for text in entries.flat]
    local_times = np.array([time and time.replace(tzinfo=None) for time in parsed], "M8[us]")
    if row_count := count_rows(column, np.isnat(local_times).reshape(entries.shape)):
        problem = "text is used as a date but does not have the form '2024-12-31'"
        raise EvaluationError(problem, expression, row_count if column.values.ndim else 0)
    times = np.where(np.isnat(local_times), 0, local_times.view(np.int64))
    if time_zone or not column.values.ndim:
        offsets = np.array([time and time.utcoffset() for time in parsed], "m8[us]")
        instants = _shift_times(expression, time_zone, True, times)
        times = np.where(np.isnat(offsets), instants, times - offsets.view(np.int64))
    result = apply_function("timestamp", lambda _: times.reshape(entries.shape), [column])
    return replace(result, time_zone=time_zone)


def parse_time(text: str) -> datetime | None:
    try:
        return datetime.fromisoformat(_SPACED_OFFSET.sub(lambda x: x[1] + (x[2] or "Z"), text))
    except ValueError:
        return None
