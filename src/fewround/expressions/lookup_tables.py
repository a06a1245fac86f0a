"""The columns of a lookup table, which is an attachment whose first column has the keys."""

import functools
import itertools
import math
from collections import Counter
from typing import Any, NamedTuple

import msgspec

from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.table_encoding import TableColumn, TableReader
from fewround.limits import MAXIMUM_KEY_COUNT, MAXIMUM_LABEL_LENGTH, MAXIMUM_TABLE_COLUMN_COUNT
from fewround.protocol.attachments import unpack_attachment


class ColumnSummary(NamedTuple):
    has_text: bool
    problem: str  # why it can give no values, or an empty string


class TableSummary(NamedTuple):
    key_name: str
    key_count: int
    columns: dict[str, ColumnSummary]  # without the keys


def read_column(digest: str, name: str | None = None) -> TableColumn:
    """Return a column, by default the keys, of a table that `summarize_table` has accepted."""
    reader = TableReader(unpack_attachment(digest))
    return reader.read_column(reader.names[0] if name is None else name)


@functools.lru_cache(maxsize=256)
def summarize_table(digest: str, table_name: str) -> TableSummary:
    """Refuse a table that is damaged or too large, or in which a key is repeated or null."""
    try:
        columns = (reader := TableReader(unpack_attachment(digest))).names
        if not 2 <= len(columns) <= MAXIMUM_TABLE_COLUMN_COUNT:
            raise ValueError(
                f"it needs a column of keys and 1 to {MAXIMUM_TABLE_COLUMN_COUNT - 1} columns of"
                f" values, but has {abbreviate_names(map(repr, columns)) or 'no column'}"
            )
        key_name, *names = columns
        keys = reader.read_column(key_name)
        _check_keys(key_name, keys)
        summaries = {name: _summarize_column(keys, reader.read_column(name)) for name in names}
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        message = f"Cannot use the table {table_name!r}: {error}."
        raise RefusalError("invalid_model", message, [table_name]) from None
    return TableSummary(key_name, keys.row_count, summaries)


def _check_keys(name: str, column: TableColumn) -> None:
    if (entries := column.entries).dtype != object and (entries[1:] > entries[:-1]).all():
        return
    keys = column.list_labels()
    if not 0 < len(keys) <= MAXIMUM_KEY_COUNT:
        raise ValueError(f"it has {len(keys):,} keys, and needs 1 to {MAXIMUM_KEY_COUNT:,}")
    if None in (distinct := set(keys)):
        raise ValueError(
            f"row {keys.index(None) + 1:,} below the header has no key in {name!r}. Delete it, and"
            " give null keys a value with fillna(lookup(...), value)"
        )
    if problem := _find_type_problem(keys):
        raise ValueError(f"its column {name!r} {problem}")
    if len(distinct) < len(keys):
        repeated = [repr(key) for key, count in Counter(keys).items() if count > 1]
        raise ValueError(
            f"its first column, {name!r}, repeats the key {abbreviate_names(repeated)}. Keep one"
            " row for each key or, if the keys are in another column, name it with the table's"
            " option `key`"
        )


def _summarize_column(keys: TableColumn, column: TableColumn) -> ColumnSummary:
    if column.row_count != keys.row_count:
        raise ValueError("its columns have different lengths")
    if column.entries.dtype != object:
        raise ValueError("a column of values has the encoding of keys")
    if None in (values := column.entries.tolist()):
        is_null = (value is None for value in column.list_labels())
        names = abbreviate_names(map(repr, itertools.compress(keys.list_labels(), is_null)))
        problem = f"has no value for the key {names}. Fill it in, or delete the row"
        return ColumnSummary(False, problem)
    return ColumnSummary(isinstance(values[0], str), _find_type_problem(values))


def _find_type_problem(labels: list[Any]) -> str:
    if str not in (types := set(map(type, labels))):
        is_valid = min(labels) >= -(2**63) and max(labels) < (math.inf if float in types else 2**63)
        return "" if is_valid else "has a number beyond 64 bits"
    if len(types) > 1:
        return "has both text and numbers"
    is_long = max(map(len, labels)) > MAXIMUM_LABEL_LENGTH
    return f"has text of more than {MAXIMUM_LABEL_LENGTH:,} characters" if is_long else ""
