"""The order of the names of nights."""

import re


def split_night_name(name: str) -> list[str | int]:
    """Return a sort key in which each run of digits counts as a number, as for `sort -V`."""
    parts = re.split(r"([0-9]+)", name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)]
