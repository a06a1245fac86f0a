"""Periods of digits that do not begin with a full year, such as 311230 and 522030."""

import math
import re
from collections.abc import Iterable
from datetime import date, timedelta
from itertools import pairwise

import numpy as np

from fewround.protocol.aggregate import Label

_SHORT_YEAR, _FULL_YEAR = r"(?P<year>\d\d)", r"(?P<year>(?:19|20|21)\d\d)"
_DAY, _MONTH, _WEEK = r"(?P<day>\d\d)", r"(?P<month>\d\d)", r"(?P<week>[0-4]\d|5[0-3])"
_MONTH_AND_YEAR = r"[A-Z]?(?P<month>0?[1-9]|1[0-2])(?P<year>(?:19|20|21)?\d\d)"
_DAY_AND_MONTH = f"{_DAY}{_MONTH}"
_YEAR_AND_INDEX = f"{_SHORT_YEAR}{_WEEK}"  # it also orders months and quarters
_ASCENDING_FORMATS = (
    *(f"{year}{_MONTH}{_DAY}" for year in (_FULL_YEAR, _SHORT_YEAR, "")),
    f"{_SHORT_YEAR}{_MONTH}",
    _YEAR_AND_INDEX,
)
_TRAILING_FORMATS = (
    *(f"{_DAY}{_MONTH}{year}" for year in (_FULL_YEAR, _SHORT_YEAR)),
    *(f"{_MONTH}{_DAY}{year}" for year in (_FULL_YEAR, _SHORT_YEAR)),
    f"{_WEEK}{_FULL_YEAR}",
    f"{_WEEK}{_SHORT_YEAR}",
    _MONTH_AND_YEAR,
)
_AMBIGUOUS_FORMAT = "(?!)"
_FIRST_SHORT_YEAR = 1969  # as in POSIX
_MAXIMUM_STEP = 184  # days

_Score = tuple[float, bool, int]


def infer_date_format(labels: Iterable[Label]) -> str | None:
    """Return the format in which `labels` are most evenly spaced, or None if they ascend anyway.

    The pattern matches no label if another format is about as even, and gives another order.
    """
    texts = [str(label).removesuffix(".0") for label in labels]
    if _has_leading_months(texts):
        return _MONTH_AND_YEAR
    if not all(text.isdecimal() for text in texts):
        return None
    if all(re.fullmatch(r"\d?\d00|(19|20)\d\d", text) for text in texts):  # amounts or years
        return None
    has_days = all(parse_digit_date(_DAY_AND_MONTH, text) for text in texts)
    if max(map(len, texts)) < len("WWYY") and not has_days:  # such as terms of 180 and 240 months
        return None
    may_be_running = len({int(text) // 100 for text in texts}) == 1 and int(texts[0]) < 10**4
    if _has_leading_short_years(texts):
        return None if may_be_running else _YEAR_AND_INDEX
    days: dict[str | None, list[int]] = {None: list(map(int, texts))}
    begins_with_years = all(re.match(rf"{_FULL_YEAR}\d", text) for text in texts)
    for pattern in (*_ASCENDING_FORMATS, *_TRAILING_FORMATS, _DAY_AND_MONTH):
        if begins_with_years and _FULL_YEAR not in pattern:
            continue
        dates = [day for text in texts if (day := parse_digit_date(pattern, text))]
        # 011230 and 010131 are the first days of months, not two days of 2001.
        if len(dates) == len(texts) and {day.year for day in dates} != {2001}:
            days[pattern] = [day.toordinal() for day in dates]
            if "year" not in pattern:
                days[pattern] = _unwrap_days(days[pattern])
    has_full_dates = any(x and _DAY in x and x.endswith(_FULL_YEAR) for x in days)
    if has_full_dates and len(texts) > 1 and not begins_with_years:
        del days[None]  # 31122030 and 31122031 are no running numbers
    scores = {key: _score_spacing(x, key in _ASCENDING_FORMATS) for key, x in days.items()}
    best = min(scores, key=scores.__getitem__)
    if math.isinf(ratio := scores[best][0]):
        return best if best and best.endswith(_FULL_YEAR) else None
    # An ascending format is more usual, so it stays plausible if half a year of months is absent.
    plausible = (x for x in days if scores[x][0] <= ratio * (6 if x in _ASCENDING_FORMATS else 2))
    needs_format = best and (best in _TRAILING_FORMATS or _SHORT_YEAR in best)
    result = best if needs_format and not may_be_running else None
    orders = {tuple(np.argsort(days[x])) for x in (result, *plausible) if x in days}
    return _AMBIGUOUS_FORMAT if len(orders) > 1 else result


def _has_leading_short_years(texts: list[str]) -> bool:
    """Return whether `texts` are quarters, months or weeks of consecutive years: 2612, 2701."""
    if not all(parse_digit_date(_YEAR_AND_INDEX, text) for text in texts):
        return False
    dates = (parse_digit_date(_DAY_AND_MONTH, text) for text in texts)
    if all(day and 1 in (day.day, (day + timedelta(1)).day) for day in dates):
        return False  # 0112 and 3004 may be the first and last days of months
    fields = sorted(divmod(int(text), 100) for text in texts)
    return all(
        next_index - index <= 6
        if next_year == year
        else (next_year, next_index) < (year + 1, min(index, 7))
        for (year, index), (next_year, next_index) in pairwise(fields)
    )


def _unwrap_days(days: list[int]) -> list[int]:
    """Move the days before the largest gap into the next year, if that gap is clearly largest."""
    ordered = sorted(days)
    gaps = np.diff(ordered, prepend=ordered[-1] - 366)
    first = ordered[gaps.argmax()] if np.count_nonzero(1.5 * gaps > gaps.max()) == 1 else 0
    return [day + 366 * (day < first) for day in days]


def count_steps(earlier: float, later: float) -> float:
    """Return the difference of two running numbers, which is 1 from 2612 or 2652 to 2701."""
    year, index = divmod(earlier, 100)
    if (
        year not in range(13, 99)
        or not 1 <= index <= 53
        or later // 100 != year + 1
        or not later % 100
    ):
        return later - earlier
    return later % 100 + (12 if index <= 12 else 52) - index


def _has_leading_months(texts: list[str]) -> bool:
    """Years of two digits need consecutive months or quarters: 0131 and 0228 are days."""
    dates = [day for text in texts if (day := parse_digit_date(_MONTH_AND_YEAR, text))]
    steps = set(np.diff(sorted({12 * day.year + day.month for day in dates})))
    has_full_year = any(re.search(rf"\d{_FULL_YEAR}$", text) for text in texts)
    # A smaller year may be the month of 1012.
    is_regular = steps in ({1}, {3}) and all(day.year % 100 > 12 for day in dates)
    return len(dates) == len(texts) and (has_full_year or is_regular)


def _score_spacing(days: Iterable[int], is_ascending_date: bool) -> _Score:
    """Prefer even steps of up to half a year, then an ascending date format, then a short span."""
    steps = [later - earlier for earlier, later in pairwise(sorted(set(days)))] or [1]
    ratio = round(max(steps) / min(steps)) if min(steps) <= _MAXIMUM_STEP else math.inf
    return ratio, not is_ascending_date, sum(steps)


def parse_digit_date(pattern: str, label: Label) -> date | None:
    """Return the date of `label`, or one in its week. A number lacks its leading zero."""
    text = str(label).removesuffix(".0")
    text = text.zfill(len(text) + len(text) % 2) if text.isdecimal() else text
    if not (match := re.fullmatch(pattern, text)):
        return None
    fields = {name: int(value) for name, value in match.groupdict().items()}
    if (year := fields.get("year", 0)) in range(100):
        year = _FIRST_SHORT_YEAR + (year - _FIRST_SHORT_YEAR) % 100
    if "week" in fields:  # weeks 0 to 53 must stay within the year
        return date(year, 1, 1) + timedelta(fields["week"] * 364 // 53)
    try:
        return date(year, fields["month"], fields.get("day", 1))
    except ValueError:
        return None
