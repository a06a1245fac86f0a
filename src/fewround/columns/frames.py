"""Users' data frames as Arrow tables."""

from collections.abc import Collection, Iterable, Mapping
from datetime import date, datetime
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from fewround.columns.logical_types import get_column_kind
from fewround.columns.operations import TIME_KINDS
from fewround.columns.spark_types import mark_spark_types
from fewround.errors import RefusalError


def convert_frame(frame: Any, column_names: Collection[str]) -> pa.Table:
    """Convert a Polars frame, an Arrow stream, or whatever `pandas.DataFrame` accepts.

    Columns outside `column_names` may have any content, and may become null. Names become text.
    """
    if hasattr(frame, "collect_schema") and hasattr(frame, "lazy"):
        return _convert_polars_frame(frame, column_names)
    if is_arrow_stream(frame):
        table = frame if isinstance(frame, pa.Table) else pa.table(frame)
        _check_unique_names(table.column_names, column_names)
        schema = mark_spark_types(table.schema, table.schema.metadata)
        return pa.Table.from_arrays(table.columns, schema=schema) if table.columns else table
    # pandas would read an Arrow or Polars column through NumPy, without its zone or categories.
    items = frame.items() if isinstance(frame, dict) else ()
    arrays = {str(name): value for name, value in items if is_arrow_column(value)}
    is_single_row = _is_single_row(frame, column_names)
    frame = _convert_single_row(frame) if is_single_row else pd.DataFrame(frame)
    names = list(map(str, frame.columns))
    _check_unique_names(names, column_names)
    columns = {
        name: _convert_arrow_column(name, arrays[name])
        if name in arrays
        else _convert_series(frame.iloc[:, index])
        for index, name in enumerate(names)
        if name in column_names
    }
    return _create_table(names, columns, len(frame))


def is_arrow_stream(frame: Any) -> bool:
    """Return whether `convert_frame` converts all columns of `frame`, which it may consume."""
    has_own_conversion = isinstance(frame, pd.DataFrame | pd.Series) or hasattr(frame, "lazy")
    return hasattr(frame, "__arrow_c_stream__") and not has_own_conversion


def _create_table(names: Iterable[str], columns: Mapping[str, Any], row_count: int) -> pa.Table:
    unused = pa.nulls(row_count)
    return pa.table({"": unused} | {name: columns.get(name, unused) for name in names})


def _convert_polars_frame(frame: Any, column_names: Collection[str]) -> pa.Table:
    """Arrow lacks some types of Polars, so only the used columns are converted."""
    names = list(frame.collect_schema())
    used_names = [name for name in names if name in column_names]
    selected = frame.lazy().select(used_names or names[:1]).collect()
    columns = {name: _convert_arrow_column(name, selected[name]) for name in used_names}
    return _create_table(names, columns, len(selected))


def is_arrow_column(value: Any) -> bool:
    return isinstance(value, pa.Array) or is_arrow_stream(value)


def _convert_arrow_column(name: str, column: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    try:
        return pa.chunked_array(column)
    except pa.ArrowException:
        message = f"Arrow lacks the type {column.dtype} of column {name!r}. Cast it."
        raise RefusalError("invalid_value", message, [name]) from None


def _check_unique_names(names: Iterable[str], used_names: Collection[str]) -> None:
    found = [name for name in names if name in used_names]
    if repeated := sorted({name for name in found if found.count(name) > 1}):
        message = f"The column {repeated[0]!r} occurs more than once. Rename or drop one."
        raise RefusalError("invalid_value", message, repeated)


def _is_single_row(frame: Any, column_names: Collection[str]) -> bool:
    """Beside used scalars, an unused list or mapping is a field of a record, not a column."""
    if not isinstance(frame, pd.Series | dict):
        return False
    has_used_value = any(str(name) in column_names for name, _ in frame.items())
    return all(
        pd.api.types.is_scalar(value)
        or (
            has_used_value
            and str(name) not in column_names
            and isinstance(value, list | tuple | dict)
        )
        for name, value in frame.items()
    )


def _convert_single_row(row: Any) -> pd.DataFrame:
    """An interval or a period is a label only as the value of a categorical."""
    names = [name for name, value in row.items() if isinstance(value, pd.Interval | pd.Period)]
    return pd.DataFrame([dict(row)]).astype(dict.fromkeys(names, "category"))


def _convert_series(series: Any) -> pa.Array:
    if isinstance(series.dtype, pd.CategoricalDtype) and isinstance(
        series.cat.categories, pd.IntervalIndex | pd.PeriodIndex
    ):
        series = series.cat.rename_categories(str)  # Arrow has only their bounds or ordinals
    if isinstance(series.dtype, pd.SparseDtype):
        series = series.sparse.to_dense()
    try:
        array = pa.array(series, from_pandas=True)
        is_inferred_time = series.dtype == object and get_column_kind(array.type) in TIME_KINDS
        return _convert_time_objects(series, array) if is_inferred_time else array
    except (pa.ArrowException, TypeError) as error:
        message = f"The column {series.name!r} must have values of one type ({error})."
        raise RefusalError("invalid_value", message, [str(series.name)]) from None


def _convert_time_objects(series: Any, array: pa.Array) -> pa.Array:
    """`array` has the type and zone of the first row. Return ISO 8601 text if rows differ."""
    types = set()
    for value in series.dropna():
        if not isinstance(value, date | np.datetime64):
            raise TypeError(f"{value!r} is not a date or a time")
        types.add((isinstance(value, datetime), str(getattr(value, "tzinfo", None))))
    return (
        array
        if len(types) == 1
        else pa.array(series.map(str, na_action="ignore"), from_pandas=True)
    )
