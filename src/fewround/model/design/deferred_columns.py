"""Variables whose spline columns are computed only if something reads them."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from fewround.expressions.nodes import Expression
from fewround.expressions.splines import compute_spline
from fewround.protocol.rows import Column


@dataclass(frozen=True, slots=True)
class DeferredColumns(Sequence[Column]):
    """At the index of each of `splines`, `stored` has the spline's argument."""

    stored: tuple[Column, ...]
    splines: dict[int, Expression]

    def __len__(self) -> int:
        return len(self.stored)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return tuple(self[position] for position in range(len(self))[index])
        column, spline = self.stored[index], self.splines.get(index % len(self))
        return column if spline is None else compute_spline(spline, [column])


def list_stored_columns(columns: Sequence[Column]) -> list[Column]:
    """Return each column that occupies memory, once."""
    stored = columns.stored if isinstance(columns, DeferredColumns) else columns
    return list({id(column): column for column in stored}.values())


def map_columns(
    function: Callable[[Column], Column], columns: Sequence[Column]
) -> Sequence[Column]:
    """Apply `function`, which selects rows, without computing a deferred column."""
    if not isinstance(columns, DeferredColumns):
        return tuple(map(function, columns))
    results = {id(column): function(column) for column in list_stored_columns(columns)}
    return DeferredColumns(tuple(results[id(column)] for column in columns.stored), columns.splines)
