"""The order of the names of nights."""

import re


def split_night_name(name: str) -> list[str | int]:
    """Return the sort key of `sort -V`: digits count as numbers, and letters precede other text."""
    parts = re.split(r"([0-9]+)", name)
    return [
        int(part) if index % 2 else re.sub(r"(?=[^A-Za-z])", "~", part)
        for index, part in enumerate(parts)
    ]


def has_same_form(name: str, other: str) -> bool:
    """Return whether the names differ only in their numbers, as two dates do."""
    return split_night_name(name)[::2] == split_night_name(other)[::2]
