"""Which files probably have the same policies in successive periods, judging by their paths.

The answer only decides which rows are packed together, so a wrong one costs time and memory, and
never changes a result. See journal/segment-lifecycle.md.
"""

import re
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache

MINIMUM_SERIES_ROW_COUNT = 2**16  # the coordinator does not examine the paths of smaller files
# A writer's random identifier, as in Spark's `part-00003-<UUID>.c000.parquet`.
_RANDOM_NAME = re.compile(r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{16,}")
_PERIOD = re.compile(
    r"(?<![a-z])(?:year|quarter|month|week|day)=[^/]*(?=/)"
    r"|(?<!\d)(?:19|20)\d\d(?:[-_]?[qmw]?\d\d?|/\d\d?(?=/)){0,2}(?!\d)",
    re.IGNORECASE,
)
_NUMBER = re.compile(r"\d+")
_PERIOD_FIELD = re.compile(r"(?:19|20)\d\d|\d\d?")
_CACHED_TEXT_COUNT = 2**13


def compute_series_key(path: str) -> str:
    """Return `path` without its period and its random identifiers, or "" if it has no period."""
    return _parse_path(path)[0]


def _parse_path(path: str) -> tuple[str, str]:
    """Return the series key and the periods. Paths share their directories and their file names."""
    directory, separator, name = path.rpartition("/")
    (first_key, first), (second_key, second) = _parse_text(directory + separator), _parse_text(name)
    return (first_key + second_key, " ".join(first + second)) if first or second else ("", "")


@lru_cache(maxsize=_CACHED_TEXT_COUNT)
def _parse_text(text: str) -> tuple[str, tuple[str, ...]]:
    text = _RANDOM_NAME.sub("", text)
    periods = tuple(_PERIOD.findall(text))
    return _PERIOD.sub("*", text) if periods else text, periods


def count_months(path: str) -> int:
    """Return 12 times the year of `path` plus its month, or plus its quarter or week."""
    numbers = list(map(int, _PERIOD_FIELD.findall(_parse_path(path)[1])))
    year = max((number for number in numbers if number > 99), default=0)
    return 12 * year + next((number for number in numbers if number <= 99), 0)


def group_series(paths: Sequence[str]) -> list[list[int]]:
    """Return the indices into `paths` of each series, in the order of its periods.

    If several files of one period have the same key, the n-th of each period form a series.
    Files without a period are one series, in the order of their paths.
    """
    series: dict[tuple[str, int], list[tuple[list[int], str, int]]] = {}
    ranks: dict[str, int] = {}  # by path, which several ranges may share
    file_counts = Counter[tuple[str, str]]()  # by key and period
    for index in sorted(range(len(paths)), key=paths.__getitem__):
        path = paths[index]
        key, period = _parse_path(path)
        if key and path not in ranks:
            ranks[path] = file_counts[key, period]
            file_counts[key, period] += 1
        members = series.setdefault((key, ranks.get(path, 0)), [])
        is_same_file = members and members[-1][1] == path
        numbers = members[-1][0] if is_same_file else list(map(int, _NUMBER.findall(period)))
        members.append((numbers, path, index))
    return [[index for _, _, index in sorted(series[key])] for key in sorted(series)]
