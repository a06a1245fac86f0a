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
    """Return whether the names differ only in their numbers, as two dates do.

    A number may have one digit more, as 10 has after 9. So a Unix time is no date like 20300101.
    """
    if split_night_name(name)[::2] != split_night_name(other)[::2]:
        return False
    numbers = zip(re.findall(r"[0-9]+", name), re.findall(r"[0-9]+", other), strict=True)
    return all(abs(len(first) - len(second)) <= 1 for first, second in numbers)
