"""Users' data frames as Arrow tables."""

from collections.abc import Collection, Iterable
from typing import Any

import pandas as pd
import pyarrow as pa

from fewround.errors import RefusalError


def convert_frame(frame: Any, column_names: Collection[str]) -> pa.Table:
    """Convert a Polars frame, an Arrow stream, or whatever `pandas.DataFrame` accepts.

    Columns outside `column_names` may have any content. They need not be kept.
    """
    if hasattr(frame, "collect_schema") and hasattr(frame, "lazy"):
        frame = _collect_polars_frame(frame, column_names)
    if hasattr(frame, "__arrow_c_stream__") and not isinstance(frame, pd.DataFrame | pd.Series):
        table = frame if isinstance(frame, pa.Table) else pa.table(frame)
        _check_unique_names(table.column_names, column_names)
        return table
    frame = pd.DataFrame([dict(frame)] if _is_single_row(frame) else frame)
    _check_unique_names(frame.columns, column_names)
    unused = pa.nulls(len(frame))
    columns = {
        str(name): _convert_series(frame[name]) if name in column_names else unused
        for name in frame.columns
    }
    return pa.table({"": unused} | columns)


def _collect_polars_frame(frame: Any, column_names: Collection[str]) -> Any:
    """Leave out the unused columns, whose types Arrow may lack, unless a used one is missing."""
    if column_names and set(column_names) <= set(frame.collect_schema()):
        frame = frame.select(list(column_names))
    return frame.lazy().collect()


def _check_unique_names(names: Iterable[str], used_names: Collection[str]) -> None:
    found = [name for name in names if name in used_names]
    if repeated := sorted({name for name in found if found.count(name) > 1}):
        message = f"The column {repeated[0]!r} occurs more than once. Rename or drop one."
        raise RefusalError("invalid_value", message, repeated)


def _is_single_row(frame: Any) -> bool:
    is_mapping = isinstance(frame, pd.Series | dict)
    return is_mapping and all(pd.api.types.is_scalar(value) for _, value in frame.items())


def _convert_series(series: Any) -> pa.Array:
    try:
        return pa.array(series, from_pandas=True)
    except pa.ArrowException as error:
        message = f"The column {series.name!r} must have values of one type ({error})."
        raise RefusalError("invalid_value", message, [series.name]) from None
