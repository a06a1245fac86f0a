"""Compact, lossless columns, made from Arrow arrays or from decoded Parquet pages."""

import sys
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fewround.columns.decimals import EXACT_DIGIT_COUNT, MINIMUM_LONG_DECIMAL
from fewround.columns.infinite_times import INFINITE_TIME, convert_to_microseconds
from fewround.columns.logical_types import (
    convert_extension,
    get_column_kind,
    get_field_zone,
    get_stored_type,
    get_time_zone,
)
from fewround.columns.memory import allocate_array, copy_array
from fewround.columns.operations import expand_entries, get_entries, is_entirely_null
from fewround.columns.row_loops import find_used_entries, renumber_indices
from fewround.protocol.rows import Column, ColumnKind

Nulls = NDArray[np.bool_] | None

_MICROSECONDS_PER_UNIT = {"s": 1_000_000, "ms": 1_000, "us": 1}


def select_index_dtype(entry_count: int) -> np.dtype[Any]:
    return np.min_scalar_type(max(entry_count - 1, 0))


def check_dictionary_indices(array: pa.Array | pa.ChunkedArray, checks_labels: bool = True) -> None:
    """Raise `pa.ArrowInvalid` for an index outside its dictionary.

    Arrow's Parquet reader returns the indices of a damaged page unchecked, and neither its kernels
    nor the compiled loops check bounds.
    """
    if not pa.types.is_dictionary(array.type):
        return
    for chunk in array.chunks if isinstance(array, pa.ChunkedArray) else [array]:
        labels = chunk.dictionary if checks_labels else pa.nulls(len(chunk.dictionary))
        pa.DictionaryArray.from_arrays(chunk.indices, labels, safe=False).validate(full=True)


def convert_column(array: pa.Array | pa.ChunkedArray, field: pa.Field | None = None) -> Column:
    """Convert an Arrow array of any type. The metadata of its `field` may have its stored type."""
    column, field = _convert_array(array), field or pa.field("", array.type)
    if not (stored_type := get_stored_type(field)) or is_entirely_null(column):
        return column
    return replace(
        column, stored_type=stored_type, time_zone=column.time_zone or get_field_zone(field)
    )


def _convert_array(array: pa.Array | pa.ChunkedArray) -> Column:
    check_dictionary_indices(array, checks_labels=False)  # invalid text must not fail its file
    if isinstance(array, pa.ChunkedArray):
        if pa.types.is_dictionary(array.type):  # the union may exceed a narrow index type
            array = array.cast(pa.dictionary(pa.int32(), array.type.value_type))
        array = array.combine_chunks()
    if array.null_count == len(array):
        return create_null_column(len(array))
    if isinstance(array, pa.ExtensionArray):
        array = convert_extension(array)
    if pa.types.is_dictionary(array.type):
        if _is_text(array.type.value_type) and not array.dictionary.null_count:
            return _convert_text(array)
        return _convert_array(array.dictionary_decode())
    if _is_text(array.type):
        return _convert_text(array.dictionary_encode())
    if pa.types.is_decimal(array.type):
        return _convert_decimal_column(array)
    kind = get_column_kind(array.type)
    if kind == "unsupported":
        return create_unsupported_column(len(array), str(array.type))
    nulls = get_nulls(array)
    column = create_numeric_column(kind, _convert_numbers(_fill_nulls(array, nulls)), nulls)
    return replace(column, time_zone=get_time_zone(array.type))


def create_null_column(row_count: int) -> Column:
    return Column("integer", np.zeros(row_count, np.uint8), nulls=np.ones(row_count, np.bool_))


def create_unsupported_column(row_count: int, stored_type: str = "") -> Column:
    return Column("unsupported", np.zeros(row_count, np.uint8), stored_type=stored_type)


def create_numeric_column(kind: ColumnKind, values: NDArray[Any], nulls: Nulls) -> Column:
    """Store `values` in the fewest bytes. A null row must repeat the value of another row."""
    minimum, maximum = values.min().item(), values.max().item()
    if values.dtype.kind != "f":
        if maximum - minimum < 256:
            indices = allocate_array(len(values), np.uint8)
            np.subtract(values, minimum, out=indices, casting="unsafe")
            dictionary = np.array(range(minimum, maximum + 1), values.dtype)
            return create_dictionary_column(kind, indices, dictionary, nulls)
        values = _narrow_integers(values, minimum, maximum)
    has_bounds = nulls is None and not np.isnan(minimum)
    return Column(kind, values, nulls=nulls, bounds=(minimum, maximum) if has_bounds else None)


def create_dictionary_column(
    kind: ColumnKind, indices: NDArray[Any], dictionary: NDArray[Any], nulls: Nulls
) -> Column:
    """Drop the unused entries of `dictionary`. A null row must repeat the index of another row."""
    is_used = find_used_entries(indices, len(dictionary))
    used_count = int(np.count_nonzero(is_used))
    dtype = select_index_dtype(used_count)
    if used_count < len(dictionary) or dtype != indices.dtype:
        new_indices = (is_used.cumsum() - 1).astype(dtype)
        renumber_indices(new_indices, indices, renumbered := allocate_array(len(indices), dtype))
        indices = renumbered
        dictionary = dictionary[is_used]
    return Column(kind, indices, dictionary, nulls, is_dictionary_exact=True)


def slice_column(column: Column, start: int, stop: int) -> Column:
    """Return a view of rows `start` to `stop`."""
    if stop - start == len(column.values):
        return column
    nulls = None if column.nulls is None else column.nulls[start:stop]
    return replace(
        column,
        values=column.values[start:stop],
        nulls=nulls if nulls is not None and nulls.any() else None,
        is_dictionary_exact=False,
        bounds=None,
    )


def concatenate_columns(parts: Sequence[Column]) -> Column | None:
    """Join columns that are not slices. Return None unless all have values of one type."""
    storage_types = set(map(_get_storage_type, parts))
    if len(storage_types) > 1 or None in storage_types:
        return None
    nulls = None
    if any(part.nulls is not None for part in parts):
        nulls = np.concatenate(
            [np.zeros(len(p.values), np.bool_) if p.nulls is None else p.nulls for p in parts]
        )
    labels: dict[str, int] = {}
    arrays = []
    for part in parts:
        entries = get_entries(part)
        if part.kind == "string":
            indices = [labels.setdefault(label, len(labels)) for label in entries.tolist()]
            entries = np.array(indices, np.min_scalar_type(len(labels)))
        arrays.append(expand_entries(part, entries))
    dtype = np.result_type(*{array.dtype for array in arrays})
    values = np.concatenate(arrays, out=allocate_array(sum(map(len, arrays)), dtype))
    if labels:
        column = create_dictionary_column("string", values, np.array(list(labels), object), nulls)
    else:
        column = create_numeric_column(parts[0].kind, values, nulls)
    first = parts[0]
    return replace(
        column,
        is_partition=first.is_partition,
        time_zone=first.time_zone,
        stored_type=first.stored_type,
        is_decimal_text=first.is_decimal_text,
    )


def _get_storage_type(column: Column) -> tuple[object, ...] | None:
    """Return what must be equal for a lossless concatenation, or None for a column of no values."""
    if column.kind == "unsupported" or is_entirely_null(column):
        return None
    dtype = get_entries(column).dtype
    can_widen = dtype.kind in "iu" and dtype != np.uint64
    meaning = column.kind, column.is_partition, column.time_zone, column.is_decimal_text
    return *meaning, column.stored_type, None if can_widen else dtype.str


def count_column_bytes(column: Column) -> int:
    arrays = (column.values, column.dictionary, column.nulls)
    byte_count = sum(array.nbytes for array in arrays if array is not None)
    if column.kind == "string" and column.dictionary is not None:
        byte_count += sum(map(sys.getsizeof, column.dictionary))
    if column.binary_entries is not None:
        byte_count += column.binary_entries.nbytes + sum(map(sys.getsizeof, column.binary_entries))
    return byte_count


def _is_text(arrow_type: pa.DataType) -> bool:
    is_extension = isinstance(arrow_type, pa.BaseExtensionType)
    return get_column_kind(arrow_type) == "string" and not is_extension


def _view_numbers(array: pa.Array) -> NDArray[Any]:
    return np.from_dlpack(array)  # `to_numpy` would import pandas


def get_nulls(array: pa.Array) -> Nulls:
    if not array.null_count:
        return None
    return _view_numbers(array.is_null().cast(pa.uint8())).astype(np.bool_)


def _fill_nulls(array: pa.Array, nulls: Nulls) -> pa.Array:
    return array if nulls is None else array.fill_null(array[int(nulls.argmin())])


def _convert_text(array: pa.DictionaryArray) -> Column:
    try:
        labels = array.dictionary.cast(pa.large_string()).to_pylist()
    except (pa.ArrowInvalid, UnicodeDecodeError):  # binary data, or text that is not UTF-8
        entries = np.array([*array.dictionary.cast(pa.large_binary()).to_pylist(), None], object)
        filled = array.indices.cast(pa.int64()).fill_null(len(entries) - 1)
        indices = copy_array(_view_numbers(filled), select_index_dtype(len(entries)))
        return Column("unsupported", indices, binary_entries=entries)
    nulls = get_nulls(array)
    wide_indices = _view_numbers(_fill_nulls(array.indices, nulls))
    indices = copy_array(wide_indices, select_index_dtype(len(labels)))
    return create_dictionary_column("string", indices, np.array(labels, object), nulls)


def _convert_numbers(array: pa.Array) -> NDArray[Any]:
    arrow_type = array.type
    if pa.types.is_timestamp(arrow_type):
        ticks = _view_numbers(array.view(pa.int64()))
        if arrow_type.unit == "ns":
            return np.where(np.abs(ticks) == INFINITE_TIME, ticks, ticks // 1000)
        return convert_to_microseconds(ticks, _MICROSECONDS_PER_UNIT[arrow_type.unit])
    if pa.types.is_date(arrow_type):
        array = array.cast(pa.date32(), safe=False).view(pa.int32())
    elif pa.types.is_boolean(arrow_type):
        array = array.cast(pa.uint8())
    elif pa.types.is_float16(arrow_type):
        array = array.cast(pa.float32())
    view = _view_numbers(array)
    return copy_array(view, view.dtype)  # `view` may retain a much larger buffer


def _convert_decimal_column(array: pa.Array) -> Column:
    """Databases export codes and identifiers as decimals, and float64 would merge long ones."""
    nulls = get_nulls(array)
    filled, kind = _fill_nulls(array, nulls), get_column_kind(array.type)
    if array.type.scale:
        numbers = _convert_decimals(filled)
        if np.abs(numbers).max() < MINIMUM_LONG_DECIMAL:
            return create_numeric_column(kind, numbers, nulls)
    with suppress(pa.ArrowInvalid):  # for a fraction, or a value beyond int64
        integers = filled.cast(pa.decimal256(76)).cast(pa.int64())  # decimal32 has no direct cast
        return create_numeric_column(
            kind if array.type.scale else "integer", _convert_numbers(integers), nulls
        )
    import pyarrow.compute as pc

    texts = pc.replace_substring_regex(
        array.cast(pa.string()), r"^(0)E.*|\.0*$|(\.\d*?)0+$", r"\1\2"
    )
    return replace(_convert_text(texts.dictionary_encode()), is_decimal_text=True)


def _convert_decimals(array: pa.Array) -> NDArray[np.float64]:
    """Round each decimal to the nearest float64, which Arrow's own cast does not guarantee."""
    precision, scale = array.type.precision, array.type.scale
    if not 0 <= scale <= precision <= EXACT_DIGIT_COUNT:
        return _convert_numbers(array.cast(pa.string()).cast(pa.float64()))
    unscaled: NDArray[np.int64] = _view_numbers(
        array.cast(pa.decimal64(precision, scale)).view(pa.int64())
    )
    return unscaled.astype(np.float64) / float(10**scale)


def _narrow_integers(values: NDArray[Any], minimum: int, maximum: int) -> NDArray[Any]:
    for dtype in (np.int16, np.int32):
        limits = np.iinfo(dtype)
        if limits.bits < 8 * values.itemsize and limits.min <= minimum and maximum <= limits.max:
            return copy_array(values, dtype)
    return values
