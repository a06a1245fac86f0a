"""Gives each CSV column one type, from all of its cells.

A numeric column that is read as text would enter a model as a factor, and a code that is read
as a number would lose its label. A column that could be either is therefore an error.
"""

from collections.abc import Collection, Iterable

import pyarrow as pa
import pyarrow.compute as pc

GROUP_MARKS = {".": r"[,' \x{a0}\x{202f}\x{2019}]", ",": r"[.' \x{a0}\x{202f}\x{2019}]"}
SIGN = r"[-+\x{2212}]?"
# Null only among numbers, dates and booleans. Among text they are labels.
MISSING = r"(?i)|na|n/a|#n/a|nan|null|none|\\n"
CODE = r"0\d+"
FRACTION = r"\d*[.,]\d+"
ISO_DATE = r"\d{4}[-/.]\d\d[-/.]\d\d"
LOCAL_DATE = r"\d\d?[-/. ](\d\d?|\pL{3,9})[-/. ]\d{4}|\d\d?/\d\d?/\d\d"
UNIT = r"[\p{Sc}%()\s\x{a0}\x{202f}]|EUR|USD|GBP|CHF"
DECORATED_NUMBER = rf"({UNIT}|[-+\x{{2212}}])*[.,]?\d([\d.,' \x{{a0}}\x{{202f}}]*\d)?({UNIT}|-)*"
TWO_WAY_NUMBER = rf"{SIGN}[1-9]\d{{0,2}}[.,]\d{{3}}"


def match_cells(cells: pa.Array, pattern: str) -> pa.BooleanArray:
    return pc.match_substring_regex(cells, f"^(?:{pattern})$")


def get_number_pattern(decimal_mark: str) -> str:
    whole = rf"(0|[1-9]\d*|[1-9]\d{{0,2}}({GROUP_MARKS[decimal_mark]}\d{{3}})+)"
    digits = rf"({whole}([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)([eE][-+]?\d+)?"
    return rf"{SIGN}({digits}|(?i:inf|infinity))"


def convert_columns(
    columns: dict[str, pa.Array],
    text_columns: Collection[str],
    decimal_mark: str | None,
    delimiter: str,
) -> dict[str, pa.Array]:
    """Convert columns of text. Raises ValueError for an ambiguous one."""
    distinct = {
        name: pc.filter(values, pc.invert(match_cells(values, MISSING)))
        for name, cells in columns.items()
        if name not in text_columns and (values := cells.unique())
    }
    decimal_mark = decimal_mark or detect_decimal_mark(distinct.items(), delimiter)
    return {
        name: convert_cells(name, cells, distinct[name], decimal_mark)
        if distinct.get(name)
        else replace_by_null(cells, "")
        for name, cells in columns.items()
    }


def detect_decimal_mark(columns: Iterable[tuple[str, pa.Array]], delimiter: str) -> str:
    """Return the mark under which alone some column is numeric."""
    marks = set()
    ambiguity = None
    for name, values in columns:
        valid_marks = [
            mark
            for mark in GROUP_MARKS
            if pc.all(match_cells(values, get_number_pattern(mark))).as_py()
        ]
        if len(valid_marks) == 1:
            marks.add(valid_marks[0])
        for value in pc.filter(values, match_cells(values, TWO_WAY_NUMBER))[:1].to_pylist():
            if len(valid_marks) == 2 and ("," in value or delimiter == ";"):
                ambiguity = f"{value!r} in column {name!r} has a decimal or a thousands separator"
    if ambiguity and not marks:
        raise ValueError(f"{ambiguity}. Pass --decimal with the file's decimal mark, . or ,")
    return "," if marks == {","} else "."


def convert_cells(name: str, cells: pa.Array, values: pa.Array, decimal_mark: str) -> pa.Array:
    """Convert one column whose distinct values, apart from missing ones, are `values`."""
    present = replace_by_null(cells, MISSING)
    if pc.all(match_cells(values, "(?i)true|false")).as_py():
        return pc.equal(pc.utf8_lower(present), "true")
    if pc.all(match_cells(values, f"{ISO_DATE}|{LOCAL_DATE}")).as_py():
        return convert_dates(name, present)
    if (
        pc.any(match_cells(values, CODE)).as_py()
        and not pc.any(match_cells(values, FRACTION)).as_py()
    ):
        return replace_by_null(cells, "")
    is_number = match_cells(present, get_number_pattern(decimal_mark))
    if pc.all(is_number).as_py():
        return convert_numbers(present, decimal_mark)
    if pc.mean(pc.or_(is_number, match_cells(present, DECORATED_NUMBER))).as_py() <= 0.5:
        return replace_by_null(cells, "")
    index = pc.index(is_number, False).as_py()
    raise ValueError(
        f"column {name!r} is mostly numeric, but {cells[index].as_py()!r} in row {index + 2} is "
        f"not a plain number with decimal mark {decimal_mark!r}. Correct the value, or pass "
        f"--text {name!r} if the column has labels."
    )


def convert_dates(name: str, cells: pa.Array) -> pa.Array:
    try:
        return pc.replace_substring_regex(cells, "[/.]", "-").cast(pa.date32())
    except pa.ArrowInvalid as error:
        raise ValueError(
            f"column {name!r} has dates that are not valid as YYYY-MM-DD ({error}). Write them "
            f"in that form, or pass --text {name!r} to keep them as labels."
        ) from error


def convert_numbers(cells: pa.Array, decimal_mark: str) -> pa.Array:
    plain = pc.replace_substring_regex(cells, rf"^\+|{GROUP_MARKS[decimal_mark]}", "")
    plain = pc.replace_substring(pc.replace_substring(plain, decimal_mark, "."), "\u2212", "-")
    if not pc.all(match_cells(plain, r"-?\d+")).as_py():
        return plain.cast(pa.float64())
    try:
        return plain.cast(pa.int64())
    except pa.ArrowInvalid:  # identifiers beyond 64 bits, which float64 would round
        return cells


def replace_by_null(cells: pa.Array, pattern: str) -> pa.Array:
    return pc.if_else(match_cells(cells, pattern), None, cells)
