"""Operations on a `Column` that work on its dictionary instead of its rows where possible."""

from dataclasses import replace
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fewround.columns.row_loops import find_true_indices, find_used_entries, gather_entries
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Column

MICROSECONDS_PER_DAY = 86_400_000_000
NUMERIC_KINDS = ("integer", "float", "boolean")
TIME_KINDS = ("date", "timestamp")

_MAXIMUM_DENSE_RANGE = 2**16

RowIndices = NDArray[np.uint32]


def get_entries(column: Column) -> NDArray[Any]:
    """Return the dictionary if there is one, otherwise the values."""
    return column.values if column.dictionary is None else column.dictionary


def get_values(column: Column) -> NDArray[Any]:
    """Return each row's value."""
    return expand_entries(column, get_entries(column))


def expand_entries(column: Column, results: NDArray[Any]) -> NDArray[Any]:
    """Given a result for each of `get_entries(column)`, return the result of each row."""
    if column.dictionary is None:
        return results
    if results.dtype == object:
        return results.take(column.values)
    return gather_entries(results, column.values)


def get_float_values(column: Column) -> FloatArray:
    return np.asarray(get_values(column), dtype=np.float64)


def is_entirely_null(column: Column) -> bool:
    return column.nulls is not None and bool(column.nulls.all())


def count_rows(column: Column, is_counted: NDArray[np.bool_]) -> int:
    """Count the rows that are not null and whose entry in `get_entries(column)` `is_counted`."""
    if not is_counted.any():
        return 0
    rows = expand_entries(column, is_counted)
    return int(np.count_nonzero(rows if column.nulls is None else rows & ~column.nulls))


def mark_nan_as_null(column: Column) -> Column:
    entries = get_entries(column)
    if entries.dtype.kind != "f" or column.bounds is not None or not np.isnan(entries.min()):
        return column
    return mark_nulls(column, np.isnan(entries))


def mark_nulls(column: Column, is_null: NDArray[np.bool_]) -> Column:
    """Return `column` with a null in each row whose entry in `get_entries(column)` `is_null`."""
    rows = expand_entries(column, is_null)
    nulls = rows if column.nulls is None else rows | column.nulls
    return replace(column, nulls=nulls if nulls.any() else None, is_dictionary_exact=False)


def can_be_zero(column: Column | None) -> bool:
    """Return False if `column`, which has no negative value, is absent or has no zero."""
    if column is None:
        return False
    # An entry that no row uses may be NaN, which makes the minimum NaN.
    return not (column.bounds[0] if column.bounds else get_entries(column).min()) > 0


def mark_other_rows(column: Column, value: float) -> NDArray[np.bool_]:
    """Return which rows do not equal `value`."""
    is_other = get_entries(column) != value
    if column.dictionary is not None and len(matches := np.flatnonzero(~is_other).tolist()) == 1:
        return np.asarray(column.values != matches[0])
    return expand_entries(column, is_other)


def find_nonzero_rows(column: Column) -> RowIndices:
    """Return the ascending indices of the rows whose value is not zero."""
    return find_true_indices(mark_other_rows(column, 0))


def select_rows(column: Column, row_indices: NDArray[np.integer[Any]]) -> Column:
    row_indices = row_indices.astype(np.uint32, copy=False)
    nulls = None if column.nulls is None else gather_entries(column.nulls, row_indices)
    values = gather_entries(column.values, row_indices)
    nulls = nulls if nulls is not None and nulls.any() else None
    return replace(column, values=values, nulls=nulls, is_dictionary_exact=False, bounds=None)


def index_column(column: Column) -> Column:
    """Return the same rows with a dictionary. Narrow integers are not copied."""
    if column.dictionary is not None:
        return column
    values = column.values
    if values.dtype.kind in "iu":
        has_exact_bounds = column.bounds is not None and values.itemsize < 8
        low, high = map(int, (has_exact_bounds and column.bounds) or (values.min(), values.max()))
        size_limit = min(max(len(values), 256), _MAXIMUM_DENSE_RANGE)
        if low >= 0 and values.itemsize <= 2 and high < size_limit:
            dictionary = np.arange(high + 1, dtype=values.dtype)
            return Column(column.kind, values.view(f"u{values.itemsize}"), dictionary, column.nulls)
        if high - low < size_limit:
            index_type = np.min_scalar_type(high - low)
            minimum = values.dtype.type(low)
            indices = values.astype(index_type) - minimum.astype(index_type)  # modular
            dictionary = np.arange(high - low + 1).astype(values.dtype) + minimum
            return Column(column.kind, indices, dictionary, column.nulls)
    # Arrow's buffers are used directly because its conversions import pandas.
    buffers = [None, pa.py_buffer(values)]
    array = pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), buffers)
    encoded = array.dictionary_encode()
    dictionary = np.frombuffer(
        encoded.dictionary.buffers()[1], values.dtype, len(encoded.dictionary)
    )
    wide_indices = np.frombuffer(encoded.indices.buffers()[1], np.uint32, len(values))
    indices = wide_indices.astype(np.min_scalar_type(len(dictionary)))
    return Column(column.kind, indices, dictionary, column.nulls, column.nulls is None)


def get_used_entries(column: Column) -> NDArray[Any]:
    """Return the entries that occur in rows that are not null."""
    if column.is_dictionary_exact:
        return get_entries(column)
    values = column.values if column.nulls is None else column.values[~column.nulls]
    if column.dictionary is None:
        return values
    return column.dictionary[find_used_entries(values, len(column.dictionary))]


def get_range(column: Column) -> tuple[float, float]:
    """Return the extremes of the rows that are not null, of which there must be one."""
    if column.bounds is not None:
        return float(column.bounds[0]), float(column.bounds[1])
    entries = get_used_entries(column)
    return float(entries.min()), float(entries.max())


def find_finite_range(column: Column) -> tuple[float, float]:
    """Return the extremes of the finite values that are not null, or (inf, -inf) without any."""
    minimum, maximum = get_range(column)
    if np.isfinite([minimum, maximum]).all():
        return minimum, maximum
    entries = get_used_entries(column)
    entries = entries[np.isfinite(entries)]
    return float(entries.min(initial=np.inf)), float(entries.max(initial=-np.inf))


def convert_to_labels(kind: str, entries: NDArray[Any]) -> list[Label]:
    """Return the label of each entry, which does not depend on how a file stores the value."""
    if kind in TIME_KINDS:
        times = entries.astype(np.int64).astype("datetime64[D]" if kind == "date" else "M8[us]")
        return list(np.datetime_as_string(times, unit="auto").tolist())
    if entries.dtype.kind == "f":
        return [_convert_float(value) for value in entries.tolist()]
    return list(entries.tolist())


def find_float32_alias(constant: float, dtype: np.dtype[Any]) -> float | None:
    """Return the other value of `dtype` that stands for `constant`, such as 0.10000000149 for 0.1.

    A float64 may be a widened float32, but beyond six digits also a value of its own.
    """
    if not abs(constant) < 2**63:
        return None
    alias = float(np.float32(constant))
    decimal = float(str(np.float32(alias))) if dtype == np.float32 else _convert_float(alias)
    return alias if alias != constant and decimal == constant else None


def shorten_float32(value: float, shortens_seven_digits: bool = True) -> float:
    """Return the shortest decimal of a float32, such as 12345.67 for 12345.669921875.

    Return any other `value` as it is, and one of fewer digits, such as 1048576.25, which may be a
    decimal of its own. No shortest decimal has more than nine. One of up to seven digits, the
    precision of a float32, is returned if `shortens_seven_digits`: 654321.1 for 654321.125.
    """
    if value.is_integer() or not abs(value) < 2**24 or float(np.float32(value)) != value:
        return value
    is_short = float(f"{value:.9g}") == value
    decimal = float(str(np.float32(value)))
    is_shortened = not is_short or (shortens_seven_digits and float(f"{decimal:.7g}") == decimal)
    return decimal if is_shortened else value


def _convert_float(value: float) -> int | float:
    """Return an integer if possible, and 0.1 for the float32 that is nearest to 0.1."""
    if value.is_integer() and abs(value) < 2**63:
        return int(value)
    shortened = float(f"{value:.6g}")
    return shortened if abs(value) < 2**63 and float(np.float32(shortened)) == value else value
