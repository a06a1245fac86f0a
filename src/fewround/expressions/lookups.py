"""`lookup()`, with its pairs in the formula or in a table.

The constants of `lookup` are the default, and then each key and its value. Those of `table_lookup`
are the default, the names of the table and of its column, and the table's digest.
"""

import re
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import repeat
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
from fewround.columns.row_loops import gather_entries
from fewround.errors import abbreviate_names
from fewround.expressions.label_operators import convert_keys, list_labels
from fewround.expressions.lookup_tables import read_pairs
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import (
    Array,
    EvaluationError,
    require_exact_values,
    store_booleans,
)
from fewround.expressions.times import convert_to_local_times, parse_time
from fewround.limits import MAXIMUM_KEY_COUNT
from fewround.lru import LruCache
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column, ColumnKind

LOOKUP_OPERATORS = ("lookup", "table_lookup")
KEY_STATES = ("listed", "unlisted", "null")  # see `create_key_test`

_INTEGER = re.compile(r"([-+]?[0-9]{1,20})(\.0*)?")
_FRACTION = re.compile(r"[-+]?[0-9]*\.[0-9]+")
_GROUPED_INTEGER = re.compile("[1-9][0-9]{0,2}(?:[.,' \xa0\u202f][0-9]{3})+")
_FORMATTED_INTEGER = re.compile(f"([0-9]+)[.,]0{{1,2}}|{_GROUPED_INTEGER.pattern}")
_BOOLEANS = {"false": 0, "true": 1}
_KINDS: dict[str, ColumnKind] = {"f": "float", "i": "integer", "b": "boolean"}
_MAXIMUM_DENSE_RANGE = 2**24  # of integer keys that index an array
_MAXIMUM_DENSE_RATIO = 256  # of that range to their number


class _Index:
    """Finds the *code* of a key: the index of its value in `values`, or else `missing_code`."""

    def __init__(self, keys: list[Any], values: list[Any], default: Label) -> None:
        defaults = [] if default is None else [default]
        codes = {value: code for code, value in enumerate(dict.fromkeys([*values, *defaults]))}
        self.values = np.array(list(codes), object if isinstance(values[0], str) else None)
        self.missing_code = len(codes)
        self.default_code = self.missing_code if default is None else codes[default]
        self.key_count = len(keys)
        self.has_integer_keys = set(map(type, keys)) == {int} and max(map(abs, keys)) < 2**62
        self._keys = np.array(keys, np.int64 if self.has_integer_keys else object)
        self._codes = np.fromiter(map(codes.get, values), np.min_scalar_type(len(codes)), len(keys))

    def find_labels(self, labels: Sequence[Label], other_code: int) -> Array:
        found = map(self.codes_by_key.get, labels, repeat(other_code))
        return np.fromiter(found, self._codes.dtype, len(labels))

    def find_texts(self, texts: Array) -> Array:
        """Text that a spreadsheet may have changed into a key does not get the default."""
        codes = self.find_labels(texts.tolist(), self.missing_code)
        if self.default_code != self.missing_code:
            indices = np.flatnonzero(codes == self.missing_code)
            is_unlisted = [self.find_similar_key(text) is None for text in texts[indices].tolist()]
            codes[indices[np.array(is_unlisted, np.bool_)]] = self.default_code
        return codes

    def find_similar_key(self, text: str) -> str | None:
        plain = _spell_plainly(text)
        return plain if plain in self.codes_by_key else self._keys_by_spelling.get(plain)

    @cached_property
    def codes_by_key(self) -> dict[Any, int]:
        return dict(zip(self._keys.tolist(), self._codes.tolist(), strict=True))

    @cached_property
    def _keys_by_spelling(self) -> dict[str, str]:
        keys = self._keys.tolist()
        return {text: key for key in keys for text in list_key_spellings(key) if text != key}

    @cached_property
    def find_integers(self) -> Callable[[Array], Array]:
        """A function of an array of integers, if `has_integer_keys`."""
        keys, default = self._keys, self._codes.dtype.type(self.default_code)
        low, size = keys.min(), int(keys.max() - keys.min()) + 1
        if size > min(_MAXIMUM_DENSE_RANGE, _MAXIMUM_DENSE_RATIO * len(keys)):
            order = np.argsort(keys)
            keys, codes = keys[order], self._codes[order]

            def search_keys(entries: Array) -> Array:
                indices = keys.searchsorted(entries).clip(max=len(keys) - 1)
                return np.asarray(np.where(keys[indices] == entries, codes[indices], default))

            return search_keys
        table = np.full(size + 1, default)
        table[keys - low] = self._codes

        def index_table(entries: Array) -> Array:
            indices = np.subtract(entries, low, dtype=np.int64).view(np.uint64)
            return gather_entries(table, np.minimum(indices, size, out=indices))

        return index_table


_INDICES = LruCache[object, _Index](3 * MAXIMUM_KEY_COUNT, lambda index: index.key_count + 1000)


def create_key_test(node: Expression) -> Expression:
    """Return a `table_lookup` without a column, which gives one of the first two `KEY_STATES`."""
    _, name, _, digest = node.constants
    return Expression(node.operator, node.arguments, (KEY_STATES[1], name, None, digest))


def list_lookup_pairs(
    node: Expression, has_numeric_keys: bool | None = None
) -> tuple[list[Any], list[Any]]:
    """Return the keys and their values. `has_numeric_keys` gives a table's keys a type."""
    if node.operator == "lookup":
        return list(node.constants[1::2]), list(node.constants[2::2])
    _, _, name, digest = node.constants
    keys, values = read_pairs(str(digest), name if name is None else str(name))
    values = values or [KEY_STATES[0]] * len(keys)
    if has_numeric_keys is None or isinstance(keys[0], str) != has_numeric_keys:
        return keys, values
    converted = list(map(_parse_number if has_numeric_keys else _format_integer, keys))
    if None in converted:
        problem = (
            f"each row has {'a number' if has_numeric_keys else 'text'}, unlike the key"
            f" {keys[converted.index(None)]!r} of the table {node.constants[1]}; correct that"
            " key, or state its column's format with the table's options `number` and `decimal`"
        )
        raise EvaluationError(problem, node)
    _check_distinct_keys(node, keys, converted)
    return converted, values


def _parse_number(text: str) -> float | None:
    if _GROUPED_INTEGER.fullmatch(text):  # 1.200 may be 1200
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


def _get_index(node: Expression, column: Column) -> _Index:
    is_numeric, is_time = column.kind in NUMERIC_KINDS, column.kind in TIME_KINDS
    cache_key = node, is_numeric, is_time, column.time_zone
    if (index := _INDICES.get_value(cache_key)) is None:
        keys, values = list_lookup_pairs(node, is_numeric)
        if node.operator == "lookup":
            keys, values = convert_keys(node, column, keys), list(map(float, values))
        elif is_time:
            texts, keys = keys, _convert_time_keys(node, column, keys)
            _check_distinct_keys(node, texts, keys)
        _INDICES.put_value(cache_key, index := _Index(keys, values, node.constants[0]))
    return index


def evaluate_lookup(node: Expression, operands: list[Column]) -> Column:
    index = _get_index(node, operands[0])
    column = convert_to_local_times(node, operands[0])
    require_exact_values(node, column)
    entries = get_entries(column)
    if column.kind == "integer" and np.can_cast(entries.dtype, np.int64) and index.has_integer_keys:
        codes = index.find_integers(entries)
    elif column.kind == "string" and node.operator == "table_lookup":  # its text is in NFC
        codes = load_for_dictionary(entries, node, lambda: index.find_texts(entries))
    else:
        column = index_column(column)
        codes = index.find_labels(list_labels(node, column, index.codes_by_key), index.default_code)
    rows = expand_entries(column, codes)
    if rows.max() == index.missing_code:
        if row_count := count_rows(column, codes == index.missing_code):
            raise EvaluationError(_describe_missing_keys(node, index, column), node, row_count)
        rows = np.where(rows == index.missing_code, 0, rows)  # those are null
    if index.values.dtype == object:
        return Column("string", rows, index.values, column.nulls)
    values = store_booleans(index.values)
    result = Column(_KINDS[index.values.dtype.kind], rows, values, column.nulls)
    if len(values) > len(rows):  # later operators work on the whole dictionary
        return Column(result.kind, expand_entries(result, values), None, column.nulls)
    return result


def _describe_missing_keys(node: Expression, index: _Index, column: Column) -> str:
    if node.operator == "lookup":
        return "a value is not a key of lookup(); add it, or pass default="
    used = Column(column.kind, get_used_entries(index_column(column)))
    labels = [x for x in list_labels(node, used, index.codes_by_key) if x not in index.codes_by_key]
    for label in labels if column.kind == "string" else ():
        if (key := index.find_similar_key(str(label))) is not None:
            return (
                f"{label!r} differs from the key {key!r} of the table {node.constants[1]} only in"
                " leading zeros, spaces or the format of a number; spell the key as the rows do,"
                " or add it"
            )
    names = abbreviate_names(map(repr, sorted(labels, key=str)), 3)
    return f"the table {node.constants[1]} has no key {names}; add it, or pass default="


def list_key_spellings(key: str) -> tuple[str, ...]:
    """Return the texts, without leading zeros and outer spaces, that may have become `key`."""
    if found := _FORMATTED_INTEGER.fullmatch(plain := _spell_plainly(key)):
        return plain, found[1] or re.sub("[^0-9]", "", plain)
    return (plain,)


def _spell_plainly(text: str) -> str:
    text = text.strip()
    return (text.lstrip("0") or "0") if text.isdigit() else text
