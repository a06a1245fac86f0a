"""What a summary or a report says about the time factors of a saved design."""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct, convert


class _Factor(Struct):
    name: str
    periods: list[Any] | None = None
    period_formats: list[str | int] = []


class _Design(Struct):
    factors: list[_Factor]


def describe_periods(document: Mapping[str, Any]) -> list[str]:
    """Return the format and the latest period of each time factor that has an order."""
    notes = []
    for factor in convert(document, _Design).factors:
        if factor.periods and (formats := factor.period_formats):
            text = " or ".join(map(str, formats))
            kind = "a cycle of" if isinstance(formats[0], int) else "the format"
            notes.append(f"{factor.name} has periods in {kind} {text}, up to {factor.periods[-1]}.")
    return notes
