"""The formats of the periods that releases up to 0.5.0 recognized without a declaration."""

import re

from msgspec.structs import replace

from fewround.expressions.nodes import list_columns
from fewround.expressions.period_formats import (
    YEAR,
    PeriodFormat,
    find_automatic_formats,
    list_formats,
    parse_period,
)
from fewround.model.design.design import Factor
from fewround.model.design.periods import bind_periods, order_periods
from fewround.protocol.aggregate import Label

# The words by which those releases took a term for a time factor, and the cycle that each implied.
_CYCLE_LENGTHS = {"quarter": 4, "month": 12, "week": 53, "year": 0, "date": 0, "period": 0}
_PLACEHOLDER = re.compile(r"(-\d+|0+|9+[6-9]|9999.*)(\.0)?|missing|n/?a|none|null|other|unk(nown)?")
_MINIMUM_HORIZON = 12  # how far a running number could exceed the latest, unlike a code such as 999


def upgrade_periods(factor: Factor) -> Factor:
    """Return `factor` with each format that gives its saved `periods` their order."""
    names = " ".join([factor.name, factor.expression.operator, *list_columns(factor.expression)])
    words = set(map(str.lower, re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", names)))
    levels = [level for level in factor.levels if level != factor.missing_label]
    labels = list(
        factor.periods or (k for k in levels if not _PLACEHOLDER.fullmatch(str(k).lower()))
    )
    has_years = all(re.match(YEAR + r"(\D|\d{0,4}$)", str(level)) for level in levels)
    if not (labels and (factor.periods or has_years or words & _CYCLE_LENGTHS.keys())):
        return replace(factor, periods=())
    upgraded = replace(
        factor,
        period_formats=tuple(_list_saved_formats(factor, labels, words)),
        placeholders=tuple(level for level in levels if level not in labels),
        period_horizon=max(len(labels), _MINIMUM_HORIZON),
    )
    if not any("%n" in str(item) for item in upgraded.period_formats):
        upgraded = replace(upgraded, period_horizon=None)
    if factor.periods is None:  # formats 1 and 2 saved no order
        has_fallback = factor.fallback_index is not None
        return (
            replace(upgraded, periods=()) if has_fallback else bind_periods(factor, None, upgraded)
        )
    return upgraded


def _list_saved_formats(factor: Factor, labels: list[Label], words: set[str]) -> list[PeriodFormat]:
    if factor.expression.operator == "cut":
        return ["%n"]
    if all(re.fullmatch("[Qq][1-4]", str(label)) for label in labels):
        words = {"quarter"}
    elif not any(re.search("[0-9]", str(label)) for label in labels):
        words = {"month"}
    cycles: list[PeriodFormat] = [n for word, n in _CYCLE_LENGTHS.items() if n and word in words]
    cycles = [item for item in cycles if all(parse_period(item, label) for label in labels)]
    if formats := find_automatic_formats(labels) or cycles[:1]:
        return formats
    formats = list_formats(labels) or ["%n"] * all(parse_period("%n", key) for key in labels)
    if words & {"month", "week"} and max(len(str(label)) for label in labels) <= 2:  # from 0
        formats.append("%W")
    # Weeks, and any number with a year, fit most labels. They count only if nothing else does.
    is_weekly = "week" in words
    dates = [key for key in formats if "%n" not in str(key) and (is_weekly or "%V" not in str(key))]
    numbers = [item for item in formats if item == "%n" and _may_be_running(labels)]
    saved = factor.periods or ()
    for candidates in ([*dates, *numbers], formats) if dates else (formats,):
        ordered = [key for key in candidates if order_periods(factor, key, labels, saved) == saved]
        if ordered and (ordered != ["%n"] or not dates or numbers):
            return ordered
    return dates or formats  # without a saved order, or with the numeric one of 0.4.0


def _may_be_running(labels: list[Label]) -> bool:
    """Return whether numbers are too short for dates, or differ only in their last two digits."""
    return len({str(label)[:-2] for label in labels}) == 1 or max(map(len, map(str, labels))) < 4
