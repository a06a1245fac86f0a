"""The formats of the periods that releases up to 0.5.0 recognized without a declaration."""

import re

from msgspec.structs import replace

from fewround.expressions import period_formats
from fewround.expressions.nodes import list_columns
from fewround.model.design.design import Factor
from fewround.model.design.periods import bind_periods, order_periods
from fewround.protocol.aggregate import Label

# The words by which those releases took a term for a time factor, and the cycle that each implied.
_CYCLE_LENGTHS = {"quarter": 4, "month": 12, "week": 53, "year": 0, "date": 0, "period": 0}
_PLACEHOLDER = re.compile(r"(?i)-\d+|0+|9+[6-9]|9999.*|missing|n/?a|none|null|other|unk(nown)?")
_MINIMUM_HORIZON = 12  # how far a running number could exceed the latest, unlike a code such as 999


def upgrade_periods(factor: Factor) -> Factor:
    """Return `factor` with each format that gives its saved `periods` their order."""
    names = " ".join([factor.name, factor.expression.operator, *list_columns(factor.expression)])
    words = set(map(str.lower, re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", names)))
    levels = [level for level in factor.levels if level != factor.missing_label]
    labels = list(factor.periods or (key for key in levels if not _PLACEHOLDER.fullmatch(str(key))))
    has_years = all(re.match(period_formats.YEAR + r"(\D|\d{0,4}$)", str(key)) for key in levels)
    if not (labels and (factor.periods or has_years or words & _CYCLE_LENGTHS.keys())):
        return replace(factor, periods=())
    formats = (
        ["%n"] if factor.expression.operator == "cut" else _list_formats(factor, labels, words)
    )
    upgraded = replace(
        factor,
        periods=factor.periods or (),
        period_formats=tuple(formats),
        placeholders=tuple(level for level in levels if level not in labels),
        period_horizon=max(len(labels), _MINIMUM_HORIZON),
    )
    lacks_order = factor.periods is None and factor.fallback_index is None  # formats 1 and 2
    return bind_periods(factor, None, upgraded) if lacks_order else upgraded


def _list_formats(factor: Factor, labels: list[Label], words: set[str]) -> list[str | int]:
    texts = list(map(str, labels))
    if all(re.fullmatch(r"\D+|[Qq][1-4]", text) for text in texts):
        words = {"quarter" if texts[0][-1].isdigit() else "month"}
    cycles = [length for word, length in _CYCLE_LENGTHS.items() if length and word in words]
    matches = period_formats.select_formats(labels, cycles)[:1]
    if formats := period_formats.find_automatic_formats(labels) or matches:
        return formats
    formats = period_formats.list_formats(labels) or period_formats.select_formats(labels, ["%n"])
    if cycles and any(re.fullmatch(r"\D*0+", text) for text in texts):  # a cycle from 0
        formats += period_formats.select_formats(labels, ["%W"])
    # Running numbers and weeks fit most labels, so they yield to the other formats.
    may_be_running = len({text[:-2] for text in texts}) == 1 or max(map(len, texts)) < 4
    unlikely = ("%Y.*%n" if may_be_running else "%n") + ("" if "week" in words else "|%V")
    likely = [item for item in formats if not re.search(unlikely, str(item))] or formats
    saved = factor.periods or ()
    # None gives the saved order if there is none, or if 0.4.0 sorted the labels as numbers.
    return [key for key in likely if order_periods(factor, key, labels, saved) == saved] or likely
