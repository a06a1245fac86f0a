"""Hive directories (`region=A/`) as columns."""

import re
from datetime import UTC, datetime, timedelta
from decimal import Decimal, InvalidOperation
from pathlib import PurePosixPath
from typing import Any
from urllib.parse import unquote

import numpy as np
from numpy.typing import NDArray

from fewround.columns.definitions import PARTITION_INTEGER, PARTITION_NULLS
from fewround.columns.logical_types import CHAR, TIME_OFFSET, is_honoured
from fewround.columns.operations import TIME_KINDS, get_used_entries, mark_nan_as_null
from fewround.protocol.deliveries import RETAINED_DIRECTORY
from fewround.protocol.rows import Column

# Column names with their unescaped text or None, sorted by name.
Partitions = tuple[tuple[str, str | None], ...]

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_STAGED_PARTITION = re.compile(r"(?:^|/)(_te?mp(?:_[^/=]*)?)=(?=[^/]*/)")
_PARTITION_TIME = re.compile(
    r"(?P<local>\d{4}(-\d\d(-\d\d([ T]\d\d(:\d\d(:\d\d(\.\d{1,6})?)?)?)?)?)?)"
    rf"(?(4)\d*(?P<offset>{TIME_OFFSET})?)"
)
_BOOLEAN_DIGITS = {
    **dict.fromkeys(["true", "t", "yes", "y"], "1"),
    **dict.fromkeys(["false", "f", "no", "n"], "0"),
}
_MAXIMUM_UTC_OFFSET = np.timedelta64(14, "h")


def list_partition_directories(path: str) -> list[str]:
    """Return the `NAME=VALUE` directories of `path`. A delivery's name is none of them."""
    directories = PurePosixPath(path).parts[:-1]
    pairs = zip(("", *directories), directories, strict=False)
    return [name for parent, name in pairs if name.find("=") > 0 and parent != RETAINED_DIRECTORY]


def parse_partitions(path: str) -> Partitions:
    """Return the partition values of the file at `path`, relative to its dataset's directory."""
    values: dict[str, str | None] = {}
    for directory in list_partition_directories(path):
        escaped_name, _, escaped_text = directory.partition("=")
        name, text = unquote(escaped_name, errors="strict"), unquote(escaped_text, errors="strict")
        value = None if text == _NULL_PARTITION else text
        if values.setdefault(name, value) != value:
            raise ValueError(f"its path gives two values for partition column {name!r}")
    return tuple(sorted(values.items()))


def format_value(value: object) -> str | None:
    """Return a table's partition value as text that `convert_to_type` converts back to `value`."""
    match value:
        case None | "" | b"":  # Delta stores null as the empty string
            return None
        case bool():
            return str(value).lower()
        case bytes():
            return value.decode()
        case Decimal():
            return str(int(value) if value == int(value) else float(value))
        case datetime() if value.tzinfo:
            return str(value.astimezone(UTC))
    return str(value)


def list_staged_columns(path: str) -> list[str]:
    """Return the columns of directories such as `_tmp_month=1`, which a writer may still rename."""
    return list(map(unquote, _STAGED_PARTITION.findall(path)))


def create_partition_column(text: str | None, row_count: int) -> Column:
    indices = np.zeros(row_count, np.uint8)
    if text is None:
        return Column("integer", indices, nulls=np.ones(row_count, np.bool_), is_partition=True)
    if PARTITION_INTEGER.fullmatch(text):
        number = np.array([int(text)], np.int64)
        return Column("integer", indices, number, is_dictionary_exact=True, is_partition=True)
    label = np.array([text], object)
    return Column("string", indices, label, is_dictionary_exact=True, is_partition=True)


def check_stored_partition(name: str, text: str | None, column: Column) -> None:
    """Raise `ValueError` if a partition column that the file also stores contradicts its path."""
    if column.kind == "unsupported" or not is_honoured(column.stored_type):
        return
    column = mark_nan_as_null(column)
    entries = get_used_entries(column)
    allows_nulls = text is None or text in PARTITION_NULLS
    # Hive and Spark put empty text in the directory of nulls.
    if (column.nulls is not None and not allows_nulls) or (
        len(entries) and not _has_partition_value(column, entries, text or "")
    ):
        raise ValueError(f"its column {name!r} differs from the partition value in its path")


def _has_partition_value(column: Column, entries: NDArray[Any], text: str) -> bool:
    if column.is_decimal_text:
        try:
            return all(Decimal(entry) == Decimal(text) for entry in entries)
        except InvalidOperation:
            return False
    if column.kind == "string":
        padding = " " if column.stored_type == CHAR else ""
        return all(entry.rstrip(padding) == text.rstrip(padding) for entry in entries)
    if column.kind in TIME_KINDS:
        return text not in PARTITION_NULLS and _is_within_period(column, entries, text)
    if column.kind == "boolean":
        text = _BOOLEAN_DIGITS.get(text.lower(), text)
    try:
        number = int(text) if re.fullmatch(r"-?[0-9]{1,20}", text) else float(text)
    except ValueError:  # an unknown spelling contradicts no boolean
        return column.kind == "boolean" and text not in PARTITION_NULLS
    with np.errstate(over="ignore"):
        return bool((entries == number).all())  # NumPy rounds `number` to a float32 column's type


def _is_within_period(column: Column, entries: NDArray[Any], text: str) -> bool:
    """`text` stands for a period as long as its last unit, such as the month `2024-02`.

    Text that is not ISO 8601 has no known meaning, and contradicts no time.
    """
    if not (match := _PARTITION_TIME.fullmatch(text)):
        return True
    try:
        period = np.datetime64(match["local"])
        offset = datetime.fromisoformat(f"2000-01-01T00:00{match['offset'] or ''}").utcoffset()
    except ValueError:
        return True
    stop = period + np.timedelta64(1, np.datetime_data(period.dtype))  # type: ignore[arg-type]
    bounds = np.array([period, stop]).astype("M8[us]") - np.timedelta64(offset or timedelta())
    if column.kind == "timestamp" and (offset is None or column.time_zone is None):
        bounds += np.array([-1, 1]) * _MAXIMUM_UTC_OFFSET  # the writer's zone is unknown
    times = entries.astype(np.int64).astype("M8[D]" if column.kind == "date" else "M8[us]")
    return bool(bounds[0] <= times.min() and times.max() < bounds[1])
