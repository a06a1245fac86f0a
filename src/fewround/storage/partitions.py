"""Hive directories (`region=A/`) as columns."""

from pathlib import PurePosixPath
from urllib.parse import unquote

import numpy as np

from fewround.columns.definitions import PARTITION_INTEGER
from fewround.columns.operations import get_entries
from fewround.protocol.rows import Column

# Column names with their unescaped text or None, sorted by name.
Partitions = tuple[tuple[str, str | None], ...]

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def parse_partitions(path: str) -> Partitions:
    """Return the partition values of the file at `path`, relative to its dataset's directory."""
    values: dict[str, str | None] = {}
    for directory in PurePosixPath(path).parts[:-1]:
        escaped_name, separator, escaped_text = directory.partition("=")
        if not (escaped_name and separator):
            continue
        name, text = unquote(escaped_name, errors="strict"), unquote(escaped_text, errors="strict")
        value = None if text == _NULL_PARTITION else text
        if values.setdefault(name, value) != value:
            raise ValueError(f"its path gives two values for partition column {name!r}")
    return tuple(sorted(values.items()))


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
    """Raise `ValueError` if a partition column that the file also stores contradicts its path.

    Writers spell floats, booleans and times in different ways, so those are not compared.
    """
    if text is None or column.kind not in ("string", "integer"):
        return
    entries = get_entries(column)
    expected = int(text) if column.kind == "integer" and text.lstrip("-").isdecimal() else text
    if column.nulls is not None or any(entry != expected for entry in entries.tolist()):
        raise ValueError(f"its column {name!r} differs from the partition value in its path")
