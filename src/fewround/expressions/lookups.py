"""`lookup()`, with its pairs in the formula or in a table.

The constants of `lookup` are the default, and then each key and its value. Those of `table_lookup`
are the default, the names of the table and of its column, and the table's digest.
"""

import itertools
import re
from functools import partial
from typing import Any

import numpy as np

from fewround.columns.dictionary_cache import load_for_dictionary
from fewround.columns.operations import (
    NUMERIC_KINDS,
    TIME_KINDS,
    count_rows,
    expand_entries,
    get_entries,
    get_used_entries,
    index_column,
)
from fewround.errors import abbreviate_names
from fewround.expressions.key_index import KeyIndex
from fewround.expressions.label_operators import convert_keys, list_labels
from fewround.expressions.lookup_tables import read_column
from fewround.expressions.nodes import ONE, Expression, create_constant
from fewround.expressions.operands import (
    Array,
    EvaluationError,
    require_exact_values,
    store_booleans,
)
from fewround.expressions.spreadsheet_forms import GROUPED_INTEGER
from fewround.expressions.table_encoding import TableColumn
from fewround.expressions.times import convert_to_local_times, parse_time
from fewround.limits import MAXIMUM_KEY_COUNT
from fewround.lru import LruCache
from fewround.protocol.aggregate import Label, measure_labels
from fewround.protocol.rows import Column, ColumnKind

LOOKUP_OPERATORS = ("lookup", "table_lookup")
KEY_STATES = ("listed", "unlisted", "null")  # see `create_key_test`

_INTEGER = re.compile(r"([-+]?[0-9]{1,20})(\.0*)?")
_FRACTION = re.compile(r"[-+]?[0-9]*\.[0-9]+")
_ENTRY_BYTES = 2**16  # which limits the number of small mappings
_BOOLEANS = {"false": 0, "true": 1}
_KINDS: dict[str, ColumnKind] = {"f": "float", "i": "integer", "b": "boolean"}


class _Mapping:
    """`codes` has the index in `values` for each result of `KeyIndex`, or else `missing_code`."""

    def __init__(self, index: KeyIndex, column: TableColumn, default: Label) -> None:
        entries, defaults = column.entries.tolist(), [] if default is None else [default]
        codes = {value: code for code, value in enumerate(dict.fromkeys([*entries, *defaults]))}
        self.missing_code = len(codes)
        self.values = np.array(list(codes), object if isinstance(entries[0], str) else None)
        found = np.fromiter(map(codes.get, entries), np.min_scalar_type(len(codes)), len(entries))
        others = np.array([codes.get(default, len(codes)), len(codes)], found.dtype)
        self.codes = np.append(found if column.codes is None else found[column.codes], others)
        self.table = index.create_column_table(self.codes)

    def count_bytes(self) -> int:
        text_bytes = measure_labels(self.values) if self.values.dtype == object else 0
        arrays = self.codes, self.values, self.table
        return _ENTRY_BYTES + text_bytes + sum(x.nbytes for x in arrays if x is not None)


# Each batch visits all lookups of its model, so each cache must have room for all of them.
_INDICES = LruCache[object, KeyIndex](6 * MAXIMUM_KEY_COUNT, lambda item: len(item.keys) + 1000)
_MAPPINGS = LruCache[object, _Mapping](2**28, _Mapping.count_bytes)


def create_key_test(node: Expression) -> Expression:
    """Return a `table_lookup` without a column, which gives one of the first two `KEY_STATES`."""
    _, name, _, digest = node.constants
    return Expression(node.operator, node.arguments, (KEY_STATES[1], name, None, digest))


def create_default_test(node: Expression) -> Expression:
    """Return the condition that a row takes the default of the lookup `node`."""
    if node.operator == "table_lookup":
        return Expression("equal", (create_key_test(node), create_constant(KEY_STATES[1])))
    pairs = itertools.chain.from_iterable((key, 0) for key in node.constants[1::2])
    return Expression("equal", (Expression("lookup", node.arguments, (1, *pairs)), ONE))


def list_lookup_pairs(
    node: Expression, has_numeric_keys: bool | None = None
) -> tuple[list[Any], list[Any]]:
    """Return the keys and their values. `has_numeric_keys` gives a table's keys a type."""
    if node.operator == "lookup":
        return list(node.constants[1::2]), list(node.constants[2::2])
    name, digest = map(str, node.constants[2:])
    keys = _convert_table_keys(node, read_column(digest).list_labels(), has_numeric_keys)
    return keys, read_column(digest, name).list_labels()


def _convert_table_keys(
    node: Expression, keys: list[Any], has_numeric_keys: bool | None
) -> list[Any]:
    if has_numeric_keys is None or isinstance(keys[0], str) != has_numeric_keys:
        return keys
    converted = list(map(_parse_number if has_numeric_keys else _format_integer, keys))
    if None in converted:
        problem = (
            f"each row has {'a number' if has_numeric_keys else 'text'}, unlike the key"
            f" {keys[converted.index(None)]!r} of the table {node.constants[1]}; correct that"
            " key, or state its column's format with the table's options `number` and `decimal`"
        )
        raise EvaluationError(problem, node)
    _check_distinct_keys(node, keys, converted)
    return converted


def _parse_number(text: str) -> float | None:
    if GROUPED_INTEGER.fullmatch(text):  # 1.200 may be 1200
        return None
    if found := _INTEGER.fullmatch(text):
        return int(found[1])
    return float(text) if _FRACTION.fullmatch(text) else _BOOLEANS.get(text.lower())


def _format_integer(number: float) -> str | None:
    return str(int(number)) if number % 1 == 0 else None


def _check_distinct_keys(node: Expression, keys: list[Any], converted: list[Any]) -> None:
    if len(set(converted)) < len(keys):
        last_keys = dict(zip(converted, keys, strict=True))
        pairs = ((key, last_keys[label]) for key, label in zip(keys, converted, strict=True))
        first, second = next(pair for pair in pairs if pair[0] != pair[1])
        problem = f"the keys {first!r} and {second!r} are one value of the rows; keep one of them"
        raise EvaluationError(problem, node)


def _convert_time_keys(node: Expression, column: Column, keys: list[str]) -> list[Label]:
    if invalid := next((key for key in keys if parse_time(key) is None), None):
        problem = (
            f"each row has a date, unlike the key {invalid!r} of the table {node.constants[1]};"
            " write its keys as 2024-12-31"
        )
        raise EvaluationError(problem, node)
    return convert_keys(node, column, keys)


def _create_index(node: Expression, column: Column) -> KeyIndex:
    if node.operator == "lookup":
        return KeyIndex(convert_keys(node, column, node.constants[1::2]))
    stored, is_numeric = read_column(str(node.constants[3])), column.kind in NUMERIC_KINDS
    if is_numeric and stored.entries.dtype == np.int64:
        return KeyIndex(stored.entries)
    keys = _convert_table_keys(node, stored.list_labels(), is_numeric)
    if column.kind in TIME_KINDS:
        texts, keys = keys, _convert_time_keys(node, column, keys)
        _check_distinct_keys(node, texts, keys)
    return KeyIndex(keys)


def _read_values(node: Expression, key_count: int) -> TableColumn:
    if node.operator == "lookup":
        return TableColumn(np.array(node.constants[2::2], np.float64))
    if (name := node.constants[2]) is None:
        return TableColumn(np.array(KEY_STATES[:1], object), np.zeros(key_count, np.uint8))
    return read_column(str(node.constants[3]), str(name))


def _get_mapping(node: Expression, column: Column) -> tuple[KeyIndex, _Mapping]:
    """All lookups of one table share its index."""
    key_type = column.kind in NUMERIC_KINDS, column.kind in TIME_KINDS, column.time_zone
    index_key = node if node.operator == "lookup" else node.constants[3], key_type
    if (index := _INDICES.get_value(index_key)) is None:
        _INDICES.put_value(index_key, index := _create_index(node, column))
    if (mapping := _MAPPINGS.get_value((node, key_type))) is None:
        mapping = _Mapping(index, _read_values(node, len(index.keys)), node.constants[0])
        _MAPPINGS.put_value((node, key_type), mapping)
    return index, mapping


def _find_text_codes(node: Expression, index: KeyIndex, mapping: _Mapping, texts: Array) -> Array:
    """Text that a spreadsheet may have changed into a key does not get the default."""
    has_default = node.constants[0] is not None
    find_indices = partial(index.find_texts, texts, has_default)
    return np.asarray(
        mapping.codes[load_for_dictionary(texts, (node.constants[3], has_default), find_indices)]
    )


def evaluate_lookup(node: Expression, operands: list[Column]) -> Column:
    index, mapping = _get_mapping(node, operands[0])
    column = convert_to_local_times(node, operands[0])
    require_exact_values(node, column)
    entries = get_entries(column)
    if column.kind == "integer" and np.can_cast(entries.dtype, np.int64) and index.has_integer_keys:
        codes = index.find_integer_codes(entries, mapping.codes, mapping.table)
    elif column.kind == "string" and node.operator == "table_lookup":  # its text is in NFC
        find_codes = partial(_find_text_codes, node, index, mapping, entries)
        codes = load_for_dictionary(entries, node, find_codes)
    else:
        column = index_column(column)
        codes = mapping.codes[index.find_labels(list_labels(node, column, index.iterate_keys()))]
    rows = expand_entries(column, codes)
    if rows.max() == mapping.missing_code:
        if row_count := count_rows(column, codes == mapping.missing_code):
            raise EvaluationError(_describe_missing_keys(node, index, column), node, row_count)
        rows = np.where(rows == mapping.missing_code, 0, rows)  # those are null
    if mapping.values.dtype == object:
        return Column("string", rows, mapping.values, column.nulls)
    values = store_booleans(mapping.values)
    result = Column(_KINDS[mapping.values.dtype.kind], rows, values, column.nulls)
    if len(values) > len(rows):  # later operators work on the whole dictionary
        return Column(result.kind, expand_entries(result, values), None, column.nulls)
    return result


def _describe_missing_keys(node: Expression, index: KeyIndex, column: Column) -> str:
    if node.operator == "lookup":
        return "a value is not a key of lookup(); add it, or pass default="
    entries = Column(column.kind, get_used_entries(index_column(column)))
    used = list_labels(node, entries, index.iterate_keys())
    labels = list(itertools.compress(used, index.find_labels(used) == len(index.keys)))
    for label in labels if column.kind == "string" else ():
        if (key := index.find_similar_key(str(label))) is not None:
            return (
                f"{label!r} differs from the key {key!r} of the table {node.constants[1]} only in"
                " leading zeros, spaces or the format of a number; spell the key as the rows do,"
                " or add it"
            )
    names = abbreviate_names(map(repr, sorted(labels, key=str)), 3)
    return f"the table {node.constants[1]} has no key {names}; add it, or pass default="
