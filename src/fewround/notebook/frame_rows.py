"""A data frame as the row sources of passes. A column is converted when a pass first reads it."""

import threading
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from fewround.blocks.metadata.categoricals import list_categoricals
from fewround.columns.construction import convert_column
from fewround.columns.definitions import contradicts_order, merge_orders, parse_declarations
from fewround.columns.frames import convert_frame, is_arrow_column, is_arrow_stream
from fewround.columns.operations import convert_to_labels, get_values
from fewround.errors import RefusalError
from fewround.passes.row_cache import RowCache
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import FRAME_BLOCK_ID
from fewround.protocol.rows import Batch, Categories, Column
from fewround.resources import count_usable_cores

_BATCH_ROW_COUNT = 2**20
_MAXIMUM_THREAD_COUNT = 8  # more would contend for the interpreter lock


class Frame:
    """Any frame that `convert_frame` accepts. Thread-safe."""

    def __init__(self, frame: Any, column_types: Mapping[str, str] | None = None) -> None:
        if hasattr(frame, "collect_schema") and hasattr(frame, "collect"):
            frame = frame.collect()  # each run of a Polars query may order the rows differently
        table = convert_frame(frame, ())
        # Arrow columns are converted without a copy; the others only when needed.
        self._frame = table if is_arrow_stream(frame) else frame
        self._tables: dict[str, pa.Table] = {}
        self._lock = threading.Lock()
        self.row_count: int = table.num_rows
        self.column_names: list[str] = list(filter(None, table.column_names))
        self.declarations = parse_declarations(column_types or {}, self.column_names)

    def read_column(self, name: str, start: int, row_count: int) -> Column:
        table = self._get_table(name)
        return convert_column(table[name].slice(start, row_count), table.field(name))

    def list_categories(self, column_names: Collection[str]) -> dict[str, Categories]:
        """Return the labels of each pandas categorical and each ordered Arrow dictionary."""
        orders = {}
        for name in column_names:
            table = self._get_table(name)
            is_dictionary = pa.types.is_dictionary(table[name].type)
            is_categorical = is_dictionary and self._is_pandas_column(name)
            if is_categorical or name in list_categoricals(table.select([name]).schema):
                orders[name] = (
                    _merge_categories(name, table[name]) if is_dictionary else Categories((), False)
                )
        return orders

    def iterate_numeric_columns(self) -> Iterator[tuple[str, FloatArray]]:
        """Yield each name and its values, with NaN for a null. Other columns stay unconverted."""
        frame = self._frame
        if isinstance(frame, pa.Table):
            tests = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal
            for name, array in zip(frame.column_names, frame.columns, strict=True):
                if any(test(array.type) for test in tests):
                    yield name, array.cast(pa.float64(), safe=False).to_numpy()
        elif hasattr(frame, "collect_schema"):
            for series in frame.iter_columns():
                if series.dtype.is_numeric():
                    yield series.name, series.cast(float).to_numpy()
        elif self.row_count > 1:  # a single row may be a mapping of scalars
            for label, series in pd.DataFrame(frame, copy=False).items():
                if series.dtype.kind in "iuf":
                    yield str(label), np.asarray(series.astype(np.float64))

    def divide_rows(self) -> list["FramePart"]:
        """Return one part for each thread that is worth starting."""
        core_count = min(count_usable_cores(), _MAXIMUM_THREAD_COUNT)
        count = max(min(self.row_count // _BATCH_ROW_COUNT, core_count), 1)
        starts = [self.row_count * index // count for index in range(count + 1)]
        return [FramePart(self, starts[i], starts[i + 1] - starts[i]) for i in range(count)]

    def _is_pandas_column(self, name: str) -> bool:
        if isinstance(self._frame, dict):
            return not any(is_arrow_column(x) for key, x in self._frame.items() if str(key) == name)
        return isinstance(self._frame, pd.DataFrame)

    def _get_table(self, name: str) -> pa.Table:
        with self._lock:
            if name not in self._tables:
                self._tables[name] = convert_frame(self._frame, [name])
            return self._tables[name]


def _merge_categories(name: str, array: pa.ChunkedArray) -> Categories:
    """Each chunk has its own dictionary, as each file of a dataset has."""
    columns = (convert_column(chunk.dictionary) for chunk in array.chunks if chunk.dictionary)
    orders = {tuple(convert_to_labels(column.kind, get_values(column))) for column in columns}
    labels = merge_orders((), orders)
    if array.type.ordered and any(contradicts_order(labels, order) for order in orders):
        message = f"The chunks of column {name!r} order its labels differently. Give it one order."
        raise RefusalError("invalid_value", message, [name])
    return Categories(labels, array.type.ordered)


@dataclass(slots=True)
class FramePart:
    """A `RowSource` over consecutive rows."""

    frame: Frame
    start: int
    row_count: int
    cache: RowCache = field(default_factory=RowCache)
    _columns: dict[tuple[str, int], Column] = field(default_factory=dict)

    def iterate_batches(self, column_names: Sequence[str], merges_blocks: bool) -> Iterator[Batch]:
        names = [name for name in column_names if name in self.frame.column_names]
        orders = self.frame.list_categories(names)
        stop = self.start + self.row_count
        for start in range(self.start, stop, _BATCH_ROW_COUNT):
            row_count = min(_BATCH_ROW_COUNT, stop - start)
            for name in names:
                if (name, start) not in self._columns:
                    self._columns[name, start] = self.frame.read_column(name, start, row_count)
            columns = {name: self._columns[name, start] for name in names}
            yield Batch(
                FRAME_BLOCK_ID,
                start,
                row_count,
                columns,
                self.frame.column_names,
                categories=orders,
                declarations=self.frame.declarations,
            )

    def check_interrupt(self) -> None:
        pass
