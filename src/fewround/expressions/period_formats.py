"""The position in time of a label, under the format or the cycle of `period()`."""

import math
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache
from itertools import pairwise

from fewround.columns.logical_types import ISO_TIME
from fewround.expressions.month_names import MONTHS
from fewround.protocol.aggregate import Label

PeriodFormat = str | int  # directives such as "%d%m%y", or the length of a cycle

YEAR = r"(?:19|20|21)[0-9]{2}"
_MONTH_NAME = rf"(?:{'|'.join(sorted(MONTHS, key=len, reverse=True))})\.?"
# The smallest and the largest value of each directive, the most significant first.
FIELD_RANGES = {"Y": (1900, 2199), "y": (0, 99), "q": (1, 4), "m": (1, 12), "b": (1, 12)}
FIELD_RANGES |= {"V": (1, 53), "W": (0, 53), "j": (1, 366), "d": (1, 31), "H": (0, 23)}
FIELD_RANGES |= {"M": (0, 59), "n": (0, 10**9)}
_OPTIONAL_DAY_COUNTS = {"d": 3, "j": 1}  # at the end of a month, and of a year
_PATTERNS = {"Y": YEAR, "q": "[1-4]", "b": _MONTH_NAME, "j": "[0-9]{1,3}", "n": "[0-9]{1,9}"}
_SYNONYMS = str.maketrans("GgBU", "YybW")
FIRST_SHORT_YEAR = 1969  # as in POSIX
_PADDED = re.compile(
    rf"{YEAR}([-_/. ]?([QH][1-4]|[MW]?[0-9]{{2}})([-_/.]?[0-9]{{2}})?|[-/]?{YEAR})?", re.IGNORECASE
)
# Each word is the sequence of a label's fields.
_PADDED_FIELDS, _NAMED_FIELDS = "Y Ym YV Yq Ymd YY", "bY Yb dbY bdY Ybd"
_OTHER_FIELDS = "dmY mdY mY VY qY ymd dmy mdy dby by yb ym my yq qy yV Vy md dm Yn n"


@lru_cache(2**14, typed=True)
def parse_period(period_format: PeriodFormat, label: Label) -> float | None:
    """Return a number that ascends with time, or within a cycle. None means no match."""
    if period_format == "%n" and type(label) in (int, float):
        return float(str(label))
    if isinstance(label, float) and not label.is_integer():  # 2031.10 has lost its zero
        return None
    text = str(int(label) if isinstance(label, float) else label).lower()
    if isinstance(period_format, int):
        text = MONTHS.get(text, text) if period_format == 12 else text
        match = re.fullmatch(r"[^\W\d_]{0,8} ?([0-9]{1,9})", text)
        return int(match[1]) if match and 1 <= int(match[1]) <= period_format else None
    if period_format == "%F":
        with suppress(ValueError):
            if re.match(YEAR, text) and ISO_TIME.match(text := text.upper()):
                time = datetime.fromisoformat(text)
                return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
        return None
    pattern, directives = compile_format(period_format)
    if period_format in ("%y%m", "%y%m%d") and not isinstance(label, str):  # the year 2000
        text = text.zfill(len(period_format))
    if not (match := pattern.fullmatch(text)):
        return None
    position, fields = 0, zip(directives, match.groups(), strict=True)
    for directive, field in sorted(fields, key=lambda pair: list(FIELD_RANGES).index(pair[0])):
        value, (minimum, maximum) = (
            int(MONTHS.get(field.rstrip("."), field)),
            FIELD_RANGES[directive],
        )
        if not minimum <= value <= maximum:
            return None
        value = (value - FIRST_SHORT_YEAR) % 100 if directive == "y" else value
        position = position * (maximum - minimum + 1) + value - minimum
    return position


def locate_period(period_format: PeriodFormat, label: Label) -> float | None:
    """Return what `parse_period` does or, for a year alone, a position before its periods."""
    position = parse_period(period_format, label)
    if position is not None or "%Y" not in str(period_format) or not re.fullmatch(YEAR, str(label)):
        return position
    first, last = FIELD_RANGES["Y"]
    year_length = count_positions(str(period_format)) // (last - first + 1)
    return (int(str(label)) - first) * year_length - 0.5


def count_positions(period_format: str) -> int:
    ranges = map(FIELD_RANGES.__getitem__, compile_format(period_format)[1])
    return math.prod(maximum - minimum + 1 for minimum, maximum in ranges)


@lru_cache(256)
def compile_format(period_format: str) -> tuple[re.Pattern[str], str]:
    """Return the pattern and the directives of `period_format`."""
    pieces = re.split("%(.)", period_format.replace("%%", "\0"))
    literals, directives = pieces[::2], "".join(pieces[1::2]).translate(_SYNONYMS)
    patterns = []
    for index, directive in enumerate(directives):
        neighbors = directives[index - 1] * (index > 0 and not literals[index])
        neighbors += directives[index + 1 : index + 2] * (not literals[index + 1])
        # A number lacks its leading zero, and so may a field whose width the others determine.
        may_be_short = not (index or literals[0]) or not set(neighbors) - _PATTERNS.keys()
        patterns.append(_PATTERNS.get(directive, "[0-9]{1,2}" if may_be_short else "[0-9]{2}"))
    texts = [re.escape(literal.lower().replace("\0", "%")) for literal in literals]
    source = "".join(f"{text}({item})" for text, item in zip(texts, patterns, strict=False))
    return re.compile(source + texts[-1]), directives


def find_format_problem(period_format: Label) -> str | None:
    """Return why `period_format` is neither a format nor the length of a cycle, or None."""
    if not isinstance(period_format, str):
        is_valid = type(period_format) is int and 2 <= period_format <= 10**6
        return None if is_valid else "cycle must be a whole number from 2 to 1000000"
    directives = re.sub("%%|%(.)|.", r"\1", period_format, flags=re.DOTALL).translate(_SYNONYMS)
    if period_format != "%F" and (
        not 1 <= len(directives) <= 6 or set(directives) - {*FIELD_RANGES}
    ):
        return "format must have one to six of %Y %y %q %m %b %V %W %j %d %H %M %n, or be %F"
    is_valid = "n" not in directives or directives in ("n", "Yn", "yn", "nY", "ny")
    return None if is_valid else "%n must stand alone, or with a year"


def get_cycle_length(period_format: PeriodFormat) -> int | None:
    """Return the difference of positions after which labels recur, or None if they never do."""
    if re.search("%[YyGgnF]", str(period_format)):
        return None
    length = period_format if isinstance(period_format, int) else count_positions(period_format)
    return 52 if length in (53, 54) else length  # most years have only the weeks 1 to 52


def measure_steps(period_format: PeriodFormat, ascending: Sequence[float]) -> list[float]:
    """Return the distance of each position from the one before it, around the cycle.

    The days that only some months or years have count as no distance.
    """
    length, steps = get_cycle_length(period_format) or 0, []
    directives = "" if isinstance(period_format, int) else compile_format(period_format)[1]
    finest = max(directives, key=list(FIELD_RANGES).index, default="")
    for previous, position in pairwise([ascending[-1] - length, *ascending]):
        is_first_day = finest in _OPTIONAL_DAY_COUNTS and not position % FIELD_RANGES[finest][1]
        is_adjacent = is_first_day and position - previous <= 1 + _OPTIONAL_DAY_COUNTS[finest]
        steps.append(1 if is_adjacent else position - previous)
    return steps


def select_formats(labels: Sequence[Label], formats: Iterable[PeriodFormat]) -> list[PeriodFormat]:
    return [item for item in formats if all(parse_period(item, key) is not None for key in labels)]


def list_formats(labels: Sequence[Label], fields: str | None = None) -> list[PeriodFormat]:
    """Return each format that all `labels` match, with one of `fields` or of the usual ones."""
    text, formats = str(labels[0]).removesuffix(".0").replace("%", "%%"), []
    literals = re.split(rf"[0-9]+|(?<![^\W\d_]){_MONTH_NAME}(?![^\W\d_])", text, flags=re.I)
    for sequence in (fields or f"{_PADDED_FIELDS} {_NAMED_FIELDS} {_OTHER_FIELDS}").split():
        directives = [f"%{directive}" for directive in sequence]
        directives = ["".join(directives)] if len(literals) == 2 else directives
        if len(directives) == len(literals) - 1 and ("y" not in sequence or len(text) > 2):
            formats.append("".join(map(str.__add__, literals, [*directives, ""])))
    other_unit = re.compile("[QH]%[^q]|M%[^mn]|W%[^Vn]")  # 2031W05 is no month
    return select_formats(labels, [item for item in formats if not other_unit.search(item)])


def find_automatic_formats(labels: Sequence[Label]) -> list[PeriodFormat]:
    """Return the formats of dates, of padded labels that begin with the year, or of month names
    with a year. All give one order, such as `%Y%m` and `%Y%V` do.
    """
    if not labels or select_formats(labels, ["%F"]):
        return ["%F"] if labels else []
    is_padded = all(_PADDED.fullmatch(str(label).removesuffix(".0")) for label in labels)
    return list_formats(labels, _PADDED_FIELDS if is_padded else _NAMED_FIELDS)


def format_option(period_format: Label) -> str:
    return f"{'cycle' if isinstance(period_format, int) else 'format'}={period_format!r}"


def describe_mismatch(period_format: PeriodFormat, label: Label) -> str:
    return (
        f"{label!r} does not match {format_option(period_format)}; correct that option, or list the"
        f" labels that are no periods, as in period(..., placeholders=[{label!r}])"
    )


def suggest_declarations(operand: str, labels: Sequence[Label]) -> str:
    """Return the calls of `period` that all `labels` match, or "" if there is none."""
    has_quarters = all(re.fullmatch("[Qq][1-4]", str(label)) for label in labels)
    formats = select_formats(labels, [4 if has_quarters else 12]) or list_formats(labels)[:4]
    return " or ".join(f"period({operand}, {format_option(item)})" for item in formats)
