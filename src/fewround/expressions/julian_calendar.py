"""Spark's legacy calendar: Julian before October 1582, and without local mean times before 1900."""

from datetime import tzinfo

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import MICROSECONDS_PER_DAY
from fewround.expressions.time_zones import compute_instants, get_standard_offset

# In days since 1970.
_FIRST_GREGORIAN_DAY = -141_427  # 1582-10-15
_JULIAN_MARCH_OF_YEAR_0, _GREGORIAN_MARCH_OF_YEAR_0 = -719_470, -719_468
_JULIAN_CENTURY_DAYS, _GREGORIAN_CYCLE_DAYS = 36_525, 146_097

Integers = NDArray[np.int64]


def rebase_days(days: Integers) -> Integers:
    """Return the Gregorian date that is written like each legacy date."""
    centuries = (days - _JULIAN_MARCH_OF_YEAR_0) // _JULIAN_CENTURY_DAYS
    return days + _compute_shifts(days, centuries)


def rebase_instants(ticks: Integers, day_ticks: int, zone: tzinfo) -> Integers:
    """Return the instants before 1900 that have the local times of the legacy `ticks` in `zone`."""
    second_ticks = day_ticks // 86_400
    days, times = np.divmod(ticks + get_standard_offset(zone) * second_ticks, day_ticks)
    local_ticks = rebase_days(days) * day_ticks + times
    local_times = local_ticks // second_ticks * 10**6
    offset_seconds = (local_times - compute_instants(local_times, zone)) // 10**6
    return np.asarray(local_ticks - offset_seconds * second_ticks)


def change_session_zone(microseconds: Integers, zone: tzinfo) -> Integers:
    """Return `rebase_instants` in `zone` for the `microseconds` that it has returned in UTC."""
    days = microseconds // MICROSECONDS_PER_DAY
    centuries = (4 * (days - _GREGORIAN_MARCH_OF_YEAR_0) + 3) // _GREGORIAN_CYCLE_DAYS
    stored = microseconds - _compute_shifts(days, centuries) * MICROSECONDS_PER_DAY
    return rebase_instants(stored, MICROSECONDS_PER_DAY, zone)


def _compute_shifts(days: Integers, centuries: Integers) -> Integers:
    """Return the days from a Julian date to the Gregorian date that is written alike."""
    return np.where(days < _FIRST_GREGORIAN_DAY, 2 - centuries + centuries // 4, 0)
