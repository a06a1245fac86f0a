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
_TRAILING_YEAR = r"1[3-9]|[2-9]\d"  # a smaller year may be the month of 3012
_MONTH_AND_YEAR = rf"[A-Z]?(?P<month>0?[1-9]|1[0-2])(?P<year>(?:19|20|21)\d\d|{_TRAILING_YEAR})"
_ASCENDING_FORMATS = tuple(f"{year}{_MONTH}{_DAY}" for year in (_FULL_YEAR, _SHORT_YEAR, ""))
_TRAILING_FORMATS = (
    *(f"{_DAY}{_MONTH}{year}" for year in (_FULL_YEAR, _SHORT_YEAR)),
    *(f"{_MONTH}{_DAY}{year}" for year in (_FULL_YEAR, _SHORT_YEAR)),
    f"{_WEEK}{_FULL_YEAR}",
    f"{_WEEK}(?P<year>{_TRAILING_YEAR})",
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
    if not all(text.isdecimal() for text in texts) or max(map(len, texts), default=0) < len("WWYY"):
        return None
    days: dict[str | None, list[int]] = {None: list(map(int, texts))}
    begins_with_years = all(re.match(rf"{_FULL_YEAR}\d", text) for text in texts)
    for pattern in (*_ASCENDING_FORMATS, *_TRAILING_FORMATS):
        if begins_with_years and _FULL_YEAR not in pattern:
            continue
        dates = [day for text in texts if (day := parse_digit_date(pattern, text))]
        # 011230 and 010131 are the first days of months, not two days of 2001.
        if len(dates) == len(texts) and {day.year for day in dates} != {2001}:
            days[pattern] = [day.toordinal() for day in dates]
    has_full_dates = any(x and _DAY in x and x.endswith(_FULL_YEAR) for x in days)
    if has_full_dates and len(texts) > 1 and not begins_with_years:
        del days[None]  # 31122030 and 31122031 are no running numbers
    scores = {key: _score_spacing(x, key in _ASCENDING_FORMATS) for key, x in days.items()}
    best = min(scores, key=scores.__getitem__)
    if math.isinf(ratio := scores[best][0]):
        return best if best and best.endswith(_FULL_YEAR) else None
    # An ascending format is more usual, so it stays plausible if half a year of months is absent.
    plausible = (x for x in days if scores[x][0] <= ratio * (6 if x in _ASCENDING_FORMATS else 2))
    if len({tuple(np.argsort(days[x])) for x in plausible}) > 1:
        return _AMBIGUOUS_FORMAT
    return best if best and (best in _TRAILING_FORMATS or _SHORT_YEAR in best) else None


def _has_leading_months(texts: list[str]) -> bool:
    """Years of two digits need consecutive months or quarters: 0131 and 0228 are days."""
    dates = [day for text in texts if (day := parse_digit_date(_MONTH_AND_YEAR, text))]
    steps = set(np.diff(sorted({12 * day.year + day.month for day in dates})))
    has_full_year = any(re.search(rf"\d{_FULL_YEAR}$", text) for text in texts)
    return len(dates) == len(texts) and (has_full_year or steps in ({1}, {3}))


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
