"""Operations on a `Column` that work on its dictionary instead of its rows where possible."""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Column

MICROSECONDS_PER_DAY = 86_400_000_000
NUMERIC_KINDS = ("integer", "float", "boolean")
TIME_KINDS = ("date", "timestamp")

_PREFIX_ROW_COUNT = 2048  # shows most dictionary entries of a column
_SEARCHED_ENTRY_COUNT = 16  # one search costs about a sixteenth of counting every entry
_MAXIMUM_DENSE_RANGE = 2**16


def get_entries(column: Column) -> NDArray[Any]:
    """Return the dictionary if there is one, otherwise the values."""
    return column.values if column.dictionary is None else column.dictionary


def get_values(column: Column) -> NDArray[Any]:
    """Return each row's value."""
    return column.values if column.dictionary is None else column.dictionary.take(column.values)


def get_float_values(column: Column) -> FloatArray:
    return np.asarray(get_values(column), dtype=np.float64)


def is_entirely_null(column: Column) -> bool:
    return column.nulls is not None and bool(column.nulls.all())


def count_rows(column: Column, is_counted: NDArray[np.bool_]) -> int:
    """Count the rows that are not null and whose entry in `get_entries(column)` `is_counted`."""
    if not is_counted.any():
        return 0
    rows = is_counted if column.dictionary is None else is_counted.take(column.values)
    return int(np.count_nonzero(rows if column.nulls is None else rows & ~column.nulls))


def mark_nan_as_null(column: Column) -> Column:
    entries = get_entries(column)
    if entries.dtype.kind != "f" or column.bounds is not None or not np.isnan(entries.min()):
        return column
    is_nan = np.isnan(entries)
    rows = is_nan if column.dictionary is None else is_nan.take(column.values)
    nulls = rows if column.nulls is None else rows | column.nulls
    return replace(column, nulls=nulls if nulls.any() else None, is_dictionary_exact=False)


def select_rows(column: Column, row_indices: NDArray[np.intp]) -> Column:
    nulls = None if column.nulls is None else column.nulls.take(row_indices)
    return Column(
        column.kind,
        column.values.take(row_indices, mode="wrap"),  # "wrap" is the mode with the fastest loop
        column.dictionary,
        nulls if nulls is not None and nulls.any() else None,
    )


def index_column(column: Column) -> Column:
    """Return the same rows with a dictionary. Narrow integers are not copied."""
    if column.dictionary is not None:
        return column
    values = column.values
    if values.dtype.kind in "iu":
        low, high = int(values.min()), int(values.max())
        if low >= 0 and values.itemsize <= 2 and high < max(len(values), 256):
            dictionary = np.arange(high + 1, dtype=values.dtype)
            return Column(column.kind, values.view(f"u{values.itemsize}"), dictionary, column.nulls)
        if high - low < min(max(len(values), 256), _MAXIMUM_DENSE_RANGE):
            index_type = np.min_scalar_type(high - low)
            minimum = values.dtype.type(low)
            indices = values.astype(index_type) - minimum.astype(index_type)  # modular
            dictionary = np.arange(high - low + 1).astype(values.dtype) + minimum
            return Column(column.kind, indices, dictionary, column.nulls)
    dictionary = np.unique(values)
    indices = dictionary.searchsorted(values).astype(np.min_scalar_type(len(dictionary)))
    return Column(column.kind, indices, dictionary, column.nulls, column.nulls is None)


def get_used_entries(column: Column) -> NDArray[Any]:
    """Return the entries that occur in rows that are not null."""
    if column.is_dictionary_exact:
        return get_entries(column)
    values = column.values if column.nulls is None else column.values[~column.nulls]
    if column.dictionary is None:
        return values
    size = len(column.dictionary)
    is_used = np.bincount(values[:_PREFIX_ROW_COUNT], minlength=size) > 0
    if len(values) > _PREFIX_ROW_COUNT:
        unseen = np.flatnonzero(~is_used)
        if len(unseen) > _SEARCHED_ENTRY_COUNT:
            is_used = np.bincount(values, minlength=size) > 0
        else:
            is_used[unseen] = [(values == index).any() for index in unseen.tolist()]
    return column.dictionary[is_used]


def get_range(column: Column) -> tuple[float, float]:
    """Return the extremes of a numeric column without nulls; both are NaN if a row is NaN."""
    if column.bounds is not None:
        return float(column.bounds[0]), float(column.bounds[1])
    entries = get_used_entries(column)
    return float(entries.min()), float(entries.max())


def convert_to_labels(kind: str, entries: NDArray[Any]) -> list[Label]:
    """Return the label of each entry, which does not depend on how a file stores the value."""
    if kind in TIME_KINDS:
        times = entries.astype(np.int64).astype("datetime64[D]" if kind == "date" else "M8[us]")
        return list(np.datetime_as_string(times, unit="auto").tolist())
    if entries.dtype.kind == "f":
        return [_convert_float(value) for value in entries.tolist()]
    return list(entries.tolist())


def _convert_float(value: float) -> int | float:
    """Return an integer if possible, and 0.1 for the float32 that is nearest to 0.1."""
    if value.is_integer() and abs(value) < 2**63:
        return int(value)
    shortened = float(f"{value:.6g}")
    return shortened if abs(value) < 2**63 and float(np.float32(shortened)) == value else value
