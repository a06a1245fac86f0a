"""Unsigned codes that stand for a column's values in all batches of a segment."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.construction import concatenate_columns, select_index_dtype, slice_column
from fewround.columns.operations import (
    get_entries,
    get_values,
    index_column,
    is_entirely_null,
    select_rows,
)
from fewround.columns.row_loops import find_used_entries, gather_entries
from fewround.protocol.rows import Column
from fewround.segments.format import SegmentMismatchError


@dataclass(frozen=True)
class Codes:
    """The code of a row is `table[indices[row]]`, or `indices[row]` without a `table`."""

    indices: NDArray[Any]
    table: NDArray[np.uint32] | None
    bit_count: int  # of the largest code


def check_types(
    type_columns: Mapping[str, Column], columns: Mapping[str, Column], names: Iterable[str]
) -> dict[str, Column]:
    """Return `type_columns` with a constant row of each column that first has a value in `columns`.

    Raise `SegmentMismatchError` if a column of `names` is missing or has another type.
    """
    types = dict(type_columns)
    for name in names:
        if (column := columns.get(name)) is None:
            raise SegmentMismatchError(f"The rows have no column {name!r}.")
        if is_entirely_null(column):
            continue
        if not is_packable(column):
            raise SegmentMismatchError(f"The values of column {name!r} cannot be packed.")
        if name not in types:
            types[name] = _create_constant_row(column)
        if _describe_type(column) != _describe_type(types[name]):
            raise SegmentMismatchError(f"Column {name!r} has another type than in earlier rows.")
    return types


def is_packable(column: Column) -> bool:
    return column.kind != "unsupported" and not column.is_digest and column.exact_texts is None


def _describe_type(column: Column) -> tuple[object, ...]:
    meaning = column.is_partition, column.time_zone, column.stored_type, column.is_decimal_text
    return column.kind, get_value_dtype(column), *meaning


def _select_valid_row(column: Column) -> Column:
    """Return a copy of the first row that is not null, if there is one."""
    if is_entirely_null(column):
        return replace(_create_constant_row(column), nulls=np.ones(1, np.bool_))
    row = 0 if column.nulls is None else int(column.nulls.argmin())
    return repeat_row(slice_column(column, row, row + 1), 1)


def _create_constant_row(column: Column) -> Column:
    """Return a row of the type of `column` with none of its values, which may be erased later."""
    dtype = get_entries(column).dtype
    dictionary = np.array(["0" if dtype.kind == "O" else 0], dtype)
    return replace_rows(column, np.zeros(1, np.uint8), dictionary)


def drop_unused_values(column: Column) -> Column:
    """Return the same rows, without other rows' values in the dictionary or in null rows."""
    if not len(values := column.values):
        return column
    if is_entirely_null(column):
        return repeat_row(_select_valid_row(column), len(values))
    if column.nulls is not None:
        values = np.where(column.nulls, values[column.nulls.argmin()], values)
    if column.dictionary is None:
        return replace(column, values=values)
    is_used = find_used_entries(values, len(column.dictionary))
    indices = (np.cumsum(is_used) - 1).astype(values.dtype)
    dictionary = column.dictionary[is_used]
    return replace_rows(column, gather_entries(indices, values), dictionary, column.nulls)


def get_value_dtype(column: Column) -> np.dtype[Any]:
    """Return the dtype of `column`'s values before a batch has narrowed them."""
    dtype = get_entries(column).dtype
    is_narrowed = dtype.kind in "iu" and dtype != np.uint64 and column.kind != "boolean"
    return np.dtype(np.int64) if is_narrowed else dtype


def replace_rows(
    column: Column,
    values: NDArray[Any],
    dictionary: NDArray[Any] | None = None,
    nulls: NDArray[np.bool_] | None = None,
) -> Column:
    """Return other rows of the type of `column`."""
    nulls = nulls if nulls is not None and nulls.any() else None
    arrays = {"values": values, "dictionary": dictionary, "nulls": nulls}
    return replace(column, **arrays, is_dictionary_exact=False, bounds=None)  # type: ignore[arg-type]


def repeat_row(column: Column, row_count: int) -> Column:
    """Return `row_count` copies of the first row of `column`."""
    is_null = column.nulls is not None and column.nulls[0]
    dictionary = get_values(replace(column, values=column.values[:1])).copy()
    nulls = np.ones(row_count, np.bool_) if is_null else None
    return replace_rows(column, np.zeros(row_count, np.uint8), dictionary, nulls)


def copy_rows(column: Column, row_indices: NDArray[np.uint32]) -> Column:
    """Like `select_rows`, but without most of a dictionary that is larger than the result."""
    rows = select_rows(column, row_indices)
    if rows.dictionary is None or len(rows.dictionary) <= max(len(row_indices), 256):
        return rows
    used, values = np.unique(rows.values, return_inverse=True)
    dtype = select_index_dtype(len(used))
    return replace(rows, values=values.astype(dtype), dictionary=rows.dictionary[used])


def join_columns(parts: Sequence[Column]) -> Column:
    """Concatenate columns that are of one type, or entirely null."""
    typed = next((part for part in parts if not is_entirely_null(part)), None)
    if typed is None:
        return repeat_row(parts[0], sum(len(part.values) for part in parts))
    filler = replace(typed, nulls=None)
    column = concatenate_columns(
        [repeat_row(filler, len(part.values)) if is_entirely_null(part) else part for part in parts]
    )
    assert column is not None
    if column.dictionary is None and get_value_dtype(typed) == np.uint64:  # it must not be narrowed
        column = replace(column, values=column.values.astype(np.uint64, copy=False))
    if all(part.nulls is None for part in parts):
        return column
    nulls = [np.zeros(len(p.values), np.bool_) if p.nulls is None else p.nulls for p in parts]
    return replace_rows(column, column.values, column.dictionary, np.concatenate(nulls))


class DictionaryCoder:
    """Numbers a column's values, and its null, in the order of their first batches."""

    def __init__(self) -> None:
        self._codes: dict[object, int] = {}  # by text, integer, bits of a float, or None
        self._template: Column | None = None
        self.character_count = 0  # of all labels

    @property
    def code_count(self) -> int:
        return len(self._codes)

    def encode_column(self, column: Column) -> list[Codes]:
        if self._template is None or is_entirely_null(self._template):
            self._template = _select_valid_row(column)
        column = index_column(column)
        indices, entries = column.values, get_entries(column)
        keys = entries.view(f"u{entries.itemsize}") if entries.dtype.kind == "f" else entries
        if column.nulls is not None:
            indices = indices.astype(select_index_dtype(len(keys) + 1))
            np.putmask(indices, column.nulls, len(keys))
        table = np.zeros(len(keys) + 1, np.uint32)
        used = np.arange(len(keys))
        if not column.is_dictionary_exact:
            used = np.flatnonzero(find_used_entries(indices, len(table))[:-1])
        codes = self._codes
        used_keys = keys[used].tolist()
        found = np.fromiter(map(codes.get, used_keys, repeat(-1)), np.int64, len(used))
        for index in (new_indices := np.flatnonzero(found < 0).tolist()):
            found[index] = codes.setdefault(used_keys[index], len(codes))
        if keys.dtype == object:
            self.character_count += sum(len(used_keys[index]) for index in new_indices)
        table[used] = found
        if column.nulls is not None:
            table[-1] = codes.setdefault(None, len(codes))
        else:
            table = table[:-1]
        return [Codes(indices, table, (len(codes) - 1).bit_length())]

    def list_dtypes(self) -> list[np.dtype[Any]]:
        """Return those of the arrays that `decode_column` takes."""
        return [select_index_dtype(len(self._codes))]

    def count_row_bytes(self) -> int:
        """Return the bytes for each row of the argument of `decode_column` and of its result."""
        code_bytes = self.list_dtypes()[0].itemsize
        is_integer = self._template is not None and self._template.kind == "integer"
        if None in self._codes:
            return 2 * code_bytes + 1
        return 2 * code_bytes if is_integer else code_bytes

    def decode_column(self, arrays: Sequence[NDArray[Any]], may_expand: bool = False) -> Column:
        """With `may_expand`, integers get no dictionary if they need no more bytes than codes."""
        assert self._template is not None
        template, (codes,) = self._template, arrays
        keys = [key for key in self._codes if key is not None]
        if not keys:
            return repeat_row(template, len(codes))
        dtype = get_value_dtype(template)
        dictionary = np.array(keys, f"u{dtype.itemsize}" if dtype.kind == "f" else dtype)
        dictionary, nulls = dictionary.view(dtype), None
        if (null_code := self._codes.get(None)) is not None:
            indices = np.insert(np.arange(len(keys)), null_code, 0)
            nulls = codes == null_code
            codes = gather_entries(indices.astype(select_index_dtype(len(keys))), codes)
        if may_expand and template.kind == "integer":
            narrow = _narrow_integers(dictionary)
            if narrow.itemsize <= codes.itemsize:
                return add_bounds(
                    replace_rows(template, gather_entries(narrow, codes), None, nulls)
                )
        return replace_rows(template, codes, dictionary, nulls)


class BitCoder:
    """The first code of a number is its bits, and the second is 1 for a null."""

    def __init__(self) -> None:
        self._template: Column | None = None  # null rows get its value
        self._dtype: np.dtype[Any] = np.dtype(np.int64)
        self._bit_count = 0
        self._has_nulls = False

    def encode_column(self, column: Column) -> list[Codes]:
        if self._template is None or is_entirely_null(self._template):
            self._template = _select_valid_row(column)
            self._dtype = get_value_dtype(column)
        if is_entirely_null(column):
            column = replace(repeat_row(self._template, len(column.values)), nulls=column.nulls)
        values = get_values(column).astype(self._dtype, copy=False)
        if column.nulls is not None:
            values = np.where(column.nulls, get_entries(self._template).astype(self._dtype), values)
        bits = values.view(f"u{values.itemsize}")
        bit_count = 8 * bits.itemsize if self._dtype.kind == "f" else int(bits.max()).bit_length()
        if is_entirely_null(self._template):  # its type is not known yet
            bits, bit_count = np.zeros(len(bits), np.uint8), 0
        self._bit_count = max(self._bit_count, bit_count)
        if column.nulls is None:
            return [Codes(bits, None, bit_count)]
        self._has_nulls = True
        return [Codes(bits, None, bit_count), Codes(column.nulls.view(np.uint8), None, 1)]

    def list_dtypes(self) -> list[np.dtype[Any]]:
        dtype = np.min_scalar_type(2**self._bit_count - 1)
        return [dtype, np.dtype(np.uint8)] if self._has_nulls else [dtype]

    def count_row_bytes(self) -> int:
        return sum(dtype.itemsize for dtype in self.list_dtypes())

    def decode_column(self, arrays: Sequence[NDArray[Any]], may_expand: bool = False) -> Column:
        assert self._template is not None
        values = arrays[0]
        if values.itemsize == self._dtype.itemsize:
            values = values.view(self._dtype)
        if self._dtype == np.int64:
            values = _narrow_integers(values)
        elif self._dtype == np.uint64:
            values = values.astype(np.uint64, copy=False)
        nulls = arrays[1].view(np.bool_) if len(arrays) > 1 else None
        return add_bounds(replace_rows(self._template, values, None, nulls))


Coder = DictionaryCoder | BitCoder


def add_bounds(column: Column) -> Column:
    if column.nulls is not None or np.isnan(minimum := column.values.min().item()):
        return column
    return replace(column, bounds=(minimum, column.values.max().item()))


def _narrow_integers(values: NDArray[Any]) -> NDArray[Any]:
    """Return them in a dtype that decoders produce too. A uint64 remains one."""
    if values.dtype == np.uint64:
        return values
    minimum, maximum = int(values.min()), int(values.max())
    for dtype in (np.uint8, np.int16, np.int32):
        if np.iinfo(dtype).min <= minimum and maximum <= np.iinfo(dtype).max:
            return values.astype(dtype, copy=False)
    return values.astype(np.int64, copy=False)
