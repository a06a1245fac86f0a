"""Conversion between instants and local times, both in microseconds since 1970.

The rules come from `zoneinfo`, because Arrow's kernels know no summer time after 2037.
"""

from bisect import bisect_left
from datetime import datetime, timedelta, tzinfo
from functools import lru_cache
from itertools import pairwise
from zoneinfo import ZoneInfo

import numpy as np
import xxhash
from numpy.typing import NDArray

Times = NDArray[np.int64]

# 1900-01-01 in days since 1970. Before it, java.util.TimeZone has no transitions.
FIRST_ZONED_DAY = -25_567

_DAY_SECONDS = 86_400
_SPAN_SECONDS = 1024 * _DAY_SECONDS  # the transitions of one span are found and cached together
_CYCLE_MICROSECONDS = 146_097 * _DAY_SECONDS * 10**6  # 400 years, after which the calendar repeats
_EARLIEST_MICROSECONDS = -_CYCLE_MICROSECONDS // 2  # no zone has a transition before 1770
_DIGESTED_SPANS = range(-25, 47)


@lru_cache(1024)  # so that an update of the database does not change a running process
def load_time_zone(name: str) -> tzinfo | None:
    """Return the zone with an IANA name or an offset such as `+01:00`, or None if it is unknown."""
    try:
        return datetime.strptime(name, "%z").tzinfo if name[0] in "+-" else ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        return None


def get_standard_offset(zone: tzinfo) -> int:
    """Return the present UTC offset of `zone` outside summer time, in seconds."""
    offset = min(zone.utcoffset(datetime(2037, month, 1)) or timedelta() for month in (1, 7))
    return int(offset.total_seconds())


def compute_local_times(instants: Times, zone: tzinfo) -> Times:
    reduced = _reduce_times(instants)
    starts, offsets = _tabulate_offsets(reduced, zone)
    return np.asarray(instants + offsets[starts[1:].searchsorted(reduced, "right")])


def compute_instants(local_times: Times, zone: tzinfo) -> Times:
    """A repeated local time is its earlier instant, and a skipped one that of the transition."""
    reduced = _reduce_times(local_times)
    starts, offsets = _tabulate_offsets(reduced, zone)
    indices = (starts[1:] + offsets[:-1]).searchsorted(reduced, "right")
    return np.asarray(local_times - np.minimum(offsets[indices], reduced - starts[indices]))


def _reduce_times(times: Times) -> Times:
    """Return times from 1770 to 2770 that have the same offsets as `times`."""
    if times.max() >= 2 * _CYCLE_MICROSECONDS:
        times = np.minimum(times, _CYCLE_MICROSECONDS + times % _CYCLE_MICROSECONDS)
    return np.asarray(np.maximum(times, _EARLIEST_MICROSECONDS))


def _tabulate_offsets(times: Times, zone: tzinfo) -> tuple[Times, Times]:
    """Return the instants around `times` at which an offset begins, and those offsets."""
    first = (int(times.min()) // 10**6 - 2 * _DAY_SECONDS) // _SPAN_SECONDS
    last = (int(times.max()) // 10**6 + 2 * _DAY_SECONDS) // _SPAN_SECONDS
    spans = [_find_transitions(zone, index) for index in range(first, last + 1)]
    table = np.concatenate([spans[0][:1], *(span[1:] for span in spans)])
    return table[:, 0], table[:, 1]


@lru_cache(4096)
def _find_transitions(zone: tzinfo, span_index: int) -> Times:
    """Return a row of the instant and the offset for the span's start and for each change."""

    def get_offset(second: int) -> int:
        offset = datetime.fromtimestamp(second, zone).utcoffset() or timedelta()
        return int(offset.total_seconds())

    first = span_index * _SPAN_SECONDS
    rows = [(first, get_offset(first))]
    for start, stop in pairwise(range(first, first + _SPAN_SECONDS + 1, _DAY_SECONDS)):
        if get_offset(stop) != rows[-1][1]:
            seconds = range(start, stop)
            second = start + bisect_left(seconds, True, key=lambda x: get_offset(x) != rows[-1][1])
            rows.append((second, get_offset(second)))
    return np.array(rows, np.int64) * 10**6


@lru_cache(1024)
def identify_zone_rules(name: str) -> str:
    """Return `name` and a digest of the offsets from 1900 to 2100 that this process uses for it."""
    zone = load_time_zone(name)
    spans = [_find_transitions(zone, index).tobytes() for index in _DIGESTED_SPANS] if zone else []
    return f"{name} {xxhash.xxh3_64_hexdigest(b''.join(spans))}"
