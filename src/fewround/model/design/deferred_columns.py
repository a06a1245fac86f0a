"""Variables whose splines, and products of splines, are computed only if something reads them."""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from fewround.columns.operations import get_values
from fewround.expressions.nodes import Expression
from fewround.expressions.splines import compute_spline
from fewround.model.design.design import Variable
from fewround.protocol.rows import Column

# Each factor of a product: the index of the variable that is its argument, and its spline.
Product = tuple[tuple[int, Expression], ...]


@dataclass(frozen=True, slots=True)
class DeferredColumns(Sequence[Column]):
    """At the index of each of `splines` and `products`, `materialized` has the first argument."""

    materialized: tuple[Column, ...]
    splines: dict[int, Expression]
    products: dict[int, Product]

    def __len__(self) -> int:
        return len(self.materialized)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return tuple(self[position] for position in range(len(self))[index])
        return self.compute_column(range(len(self))[index], lambda column: column)

    def compute_column(self, index: int, select: Callable[[Column], Column]) -> Column:
        """Return the variable `index` for the rows that `select` takes from its inputs."""
        if product := self.products.get(index):
            columns = (
                compute_spline(spline, [select(self.materialized[i])]) for i, spline in product
            )
            return Column("float", functools.reduce(np.multiply, map(get_values, columns)))
        column, spline = select(self.materialized[index]), self.splines.get(index)
        return column if spline is None else compute_spline(spline, [column])


def find_spline_products(variables: Sequence[Variable]) -> dict[int, Product]:
    """Return, by index, the variables that multiply splines of other variables."""
    indices = {x.expression: i for i, x in enumerate(variables) if not _is_deferrable(x.expression)}
    return {
        index: product
        for index, variable in enumerate(variables)
        if variable.expression.operator == "multiply"
        and (product := _list_factors(variable.expression, indices))
    }


def _is_deferrable(expression: Expression) -> bool:
    if expression.operator == "multiply":
        return all(map(_is_deferrable, expression.arguments))
    return expression.operator == "spline"


def _list_factors(expression: Expression, indices: Mapping[Expression, int]) -> Product:
    """Return () unless each factor is a spline of one of `indices`."""
    if expression.operator == "multiply":
        left, right = (_list_factors(item, indices) for item in expression.arguments)
        return left + right if left and right else ()
    if expression.operator == "spline" and expression.arguments[0] in indices:
        return ((indices[expression.arguments[0]], expression),)
    return ()


def list_materialized_columns(columns: Sequence[Column]) -> list[Column]:
    """Return each column that occupies memory, once."""
    materialized = columns.materialized if isinstance(columns, DeferredColumns) else columns
    return list({id(column): column for column in materialized}.values())


def map_columns(
    function: Callable[[Column], Column], columns: Sequence[Column]
) -> Sequence[Column]:
    """Apply `function`, which selects rows, without computing a deferred column."""
    if not isinstance(columns, DeferredColumns):
        return tuple(map(function, columns))
    results = {id(column): function(column) for column in list_materialized_columns(columns)}
    materialized = tuple(results[id(column)] for column in columns.materialized)
    return DeferredColumns(materialized, columns.splines, columns.products)
