"""The times `infinity` and `-infinity`, which databases export as the extreme integers."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import MICROSECONDS_PER_DAY

INFINITE_TIME = 2**63 - 1  # in any unit of a timestamp
_INFINITE_DATE = 2**31 - 1
_FINITE_LIMIT = 2**61  # microseconds, or 73,000 years; no difference of finite times overflows


def convert_to_microseconds(ticks: NDArray[Any], tick_microseconds: int) -> NDArray[np.int64]:
    """A time beyond `_FINITE_LIMIT` becomes infinite instead of overflowing."""
    ticks = ticks.astype(np.int64, copy=False)
    limit = _FINITE_LIMIT // tick_microseconds
    if -limit <= ticks.min() and ticks.max() <= limit:
        return np.asarray(ticks * tick_microseconds)
    finite = ticks.clip(-limit, limit)
    infinite = np.where(ticks > 0, INFINITE_TIME, -INFINITE_TIME)
    return np.where(ticks == finite, finite * tick_microseconds, infinite)


def mark_infinite_times(microseconds: NDArray[Any]) -> NDArray[np.bool_]:
    return np.asarray((microseconds < -_FINITE_LIMIT) | (microseconds > _FINITE_LIMIT))


def propagate_infinity(
    microseconds: NDArray[Any], results: NDArray[Any], infinity: float
) -> NDArray[Any]:
    """Return `results`, with `infinity` or its negative for each infinite time."""
    is_infinite = mark_infinite_times(microseconds)
    if not is_infinite.any():
        return results
    return np.where(is_infinite, np.where(microseconds > 0, infinity, -infinity), results)


def convert_to_days(microseconds: NDArray[Any]) -> NDArray[Any]:
    return propagate_infinity(microseconds, microseconds // MICROSECONDS_PER_DAY, _INFINITE_DATE)


def subtract_times(left: NDArray[Any], right: NDArray[Any]) -> NDArray[Any]:
    """Return the difference of microseconds in days."""
    infinities = [propagate_infinity(times, np.zeros(()), np.inf) for times in (left, right)]
    return np.asarray((left - right) / MICROSECONDS_PER_DAY + (infinities[0] - infinities[1]))
