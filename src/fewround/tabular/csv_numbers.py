"""Numbers in CSV cells: the file's decimal mark, and the conversion of a column."""

from collections.abc import Collection
from contextlib import suppress

import pyarrow as pa
import pyarrow.compute as pc

from fewround.tabular.csv_cells import Cells, has_only_matches, map_columns, match_values

GROUP_MARKS = {".": r"[,' \x{a0}\x{202f}\x{2019}]", ",": r"[.' \x{a0}\x{202f}\x{2019}]"}
SIGN = r"[-+\x{2212}]?"
PLAIN_INTEGER = r"0|-?[1-9]\d*"
CODE = r"0\d+"
NUMERIC_CODE = r"\d+(\.\d+|[eE]\d+)?"
WHOLE_NUMBER, LONG_NUMBER = r"-?\d+(\.0*)?", r"-?\d{16}.*"  # float64 may round a long one
FRACTION = r"\d*[.,]\d+"
UNIT = r"[\p{Sc}%()\s\x{a0}\x{202f}]|EUR|USD|GBP|CHF"
DECORATED_NUMBER = rf"({UNIT}|[-+\x{{2212}}])*[.,]?\d([\d.,' \x{{a0}}\x{{202f}}]*\d)?({UNIT}|-)*"
AMBIGUOUS_NUMBER = rf"{SIGN}[1-9]\d{{0,2}}[.,]\d{{3}}"
CONVENTIONAL_MARKS = {",": ".", ";": ","}  # by delimiter


def get_number_pattern(decimal_mark: str) -> str:
    whole = rf"(0|[1-9]\d*|[1-9]\d{{0,2}}({GROUP_MARKS[decimal_mark]}\d{{3}})+)"
    digits = rf"({whole}([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)([eE][-+]?\d+)?"
    return rf"{SIGN}({digits}|(?i:inf|infinity))"


def list_decimal_marks(cells: Cells) -> list[str]:
    """Return the marks under which the column is numeric, or none for plain integers."""
    if has_only_matches(cells.values, PLAIN_INTEGER):
        return []
    return [m for m in GROUP_MARKS if has_only_matches(cells.values, get_number_pattern(m))]


def detect_decimal_mark(columns: Collection[Cells], delimiter: str) -> str:
    """Return the decimal mark, or raise ValueError if the values of a column depend on a guess.

    A version such as 1.2 or a list such as 1,2 looks like a fraction. Other columns therefore
    settle a column of values such as 1.250 only if the delimiter's convention agrees with them.
    """
    examples: dict[str, Cells] = {}  # by the only mark under which their column is numeric
    ambiguous_columns = []
    for cells, call in zip(columns, map_columns(list_decimal_marks, columns), strict=True):
        if len(marks := call.result()) == 1:
            examples[marks[0]] = cells
        elif marks and pc.any(match_values(cells.values, AMBIGUOUS_NUMBER)).as_py():
            ambiguous_columns.append(cells)
    hint = "Pass --decimal with the file's decimal mark, . or ,"
    if len(examples) == 2:
        point, comma = (
            examples[mark].describe_first(match_values(examples[mark].values, ".*[.,].*"))
            for mark in ".,"
        )
        raise ValueError(
            f"{point} implies a decimal point, but {comma} a decimal comma. "
            f"{hint} and --text with the name of a column that has labels."
        )
    for cells in ambiguous_columns:
        has_comma = pc.any(pc.match_substring(cells.values, ",")).as_py()
        is_standard = delimiter == "," and not examples and not has_comma
        if not is_standard and list(examples) != [CONVENTIONAL_MARKS.get(delimiter)]:
            cell = cells.describe_first(match_values(cells.values, AMBIGUOUS_NUMBER))
            raise ValueError(f"{cell} has a decimal mark or a thousands separator. {hint}")
    return next(iter(examples), ".")


def convert_numbers(cells: Cells, decimal_mark: str, is_declared: bool) -> pa.Array | None:
    """Return `cells.values` as numbers, or None for labels. Raises ValueError for a mixture.

    `is_declared` states that the column has numbers, and no codes that look like them.
    """
    plain = cells.values
    if not has_only_matches(plain, PLAIN_INTEGER):
        pattern = get_number_pattern(decimal_mark)
        if not has_only_matches(plain, pattern):
            check_labels(cells, match_values(plain, pattern), decimal_mark)
            return None
        plain = pc.replace_substring_regex(plain, rf"^\+|{GROUP_MARKS[decimal_mark]}", "")
        plain = pc.replace_substring(pc.replace_substring(plain, decimal_mark, "."), "\u2212", "-")
        if has_only_matches(plain, WHOLE_NUMBER) and match_values(plain, LONG_NUMBER).true_count:
            plain = pc.replace_substring_regex(plain, r"\.0*$", "")
    if has_only_matches(plain, r"-?\d+"):
        return convert_integers(plain, is_declared)
    numbers = plain.cast(pa.float64())
    if not is_declared:
        check_distinct_codes(cells, plain, numbers)
    return numbers


def convert_integers(values: pa.Array, is_declared: bool) -> pa.Array | None:
    """Return None for identifiers beyond 64 bits, which float64 would round."""
    for integer_type in (pa.int64(), pa.uint64()) if is_declared else (pa.int64(),):
        with suppress(pa.ArrowInvalid):
            return values.cast(integer_type)
    return None


def check_distinct_codes(cells: Cells, plain: pa.Array, numbers: pa.Array) -> None:
    """Raise ValueError if codes such as 4.1 and 4.10, or 1E2 and 10E1, would be one number."""
    is_code = match_values(plain, NUMERIC_CODE)
    codes = pc.if_else(is_code, pc.replace_substring_regex(plain, r"\.0*$", ""), None)
    numbers = pc.if_else(is_code, numbers, None)
    first_indices = pc.index_in(numbers, numbers)
    is_merged = pc.not_equal(codes, codes.take(first_indices))
    hint = f"Pass --text {cells.name!r} if the column has codes, or --number {cells.name!r}."
    if is_merged.true_count:
        row = pc.index(is_merged.take(cells.indices), True).as_py()
        other = cells.values.take(first_indices)[cells.indices[row].as_py()].as_py()
        raise ValueError(f"{cells.describe_first(is_merged)} equals {other!r} as a number. {hint}")
    if (is_infinite := pc.is_inf(numbers)).true_count:
        raise ValueError(f"{cells.describe_first(is_infinite)} is infinite as a number. {hint}")


def check_labels(cells: Cells, is_number: pa.BooleanArray, decimal_mark: str) -> None:
    """Raise ValueError if the column is more likely numbers with placeholders than labels.

    Placeholders may fill most rows, but in any language they are few distinct words.
    """
    values = cells.values
    has_codes = pc.any(match_values(values, CODE)).as_py()
    if has_codes and not pc.any(match_values(values, FRACTION)).as_py():
        return
    is_numeric = pc.or_(is_number, match_values(values, DECORATED_NUMBER))
    is_word = pc.and_not(pc.match_substring_regex(values, r"[\pL\pN]"), is_numeric)
    if is_numeric.true_count > is_word.true_count or cells.is_majority(is_numeric):
        raise ValueError(
            f"{cells.describe_first(pc.invert(is_number))} is not a plain number with decimal mark "
            f"{decimal_mark!r}, but the column looks numeric. Correct the value, leave a missing "
            f"one empty, or pass --text {cells.name!r} if the column has labels."
        )
