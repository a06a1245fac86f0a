"""What operators share. A constant is a `Column` whose `values` has no dimension."""

from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.decimals import LONG_DECIMAL_PROBLEM, count_long_decimals
from fewround.columns.operations import (
    get_entries,
    get_values,
    index_column,
)
from fewround.expressions.nodes import Expression
from fewround.protocol.rows import Column, ColumnKind

Array = NDArray[Any]

KIND_NAMES = {
    "integer": "an integer",
    "float": "a float",
    "boolean": "a boolean",
    "string": "text",
    "date": "a date",
    "timestamp": "a timestamp",
}


class EvaluationError(Exception):
    """An expression has no value for `row_count` rows; zero means an operand of the wrong type."""

    def __init__(self, problem: str, expression: Expression, row_count: int = 0) -> None:
        super().__init__(problem)
        self.expression = expression
        self.row_count = row_count


def store_booleans(array: Array) -> Array:
    return array.view(np.uint8) if array.dtype == np.bool_ else array


def apply_function(
    kind: ColumnKind, function: Callable[..., Any], operands: Sequence[Column]
) -> Column:
    """Apply `function` to the dictionaries if the operands share their indices, else to rows."""
    masks = [operand.nulls for operand in operands if operand.nulls is not None]
    nulls = reduce(np.logical_or, masks) if masks else None
    varying = [operand for operand in operands if operand.values.ndim]
    if varying and all(c.dictionary is not None and c.values is varying[0].values for c in varying):
        dictionary = store_booleans(function(*map(get_entries, operands)))
        is_exact = all(column.is_dictionary_exact for column in varying)
        return Column(kind, varying[0].values, dictionary, nulls, is_exact)
    return Column(
        kind, store_booleans(np.asarray(function(*map(get_values, operands)))), None, nulls
    )


def require_kinds(
    expression: Expression, operands: Sequence[Column], kinds: Sequence[str], expected: str
) -> None:
    for argument, operand in zip(expression.arguments, operands, strict=True):
        if operand.kind not in kinds:
            problem = f"{expression.operator!r} needs {expected}, not {KIND_NAMES[operand.kind]}"
            raise EvaluationError(problem, argument)


def require_exact_values(expression: Expression, column: Column) -> None:
    if row_count := count_long_decimals(column):
        raise EvaluationError(LONG_DECIMAL_PROBLEM, expression, row_count)


def index_narrow_integers(column: Column) -> Column:
    """Let a costly function run once per distinct value, if that needs no copy of the rows."""
    values = column.values
    is_narrow = values.ndim and values.dtype.kind in "iu" and values.itemsize <= 2
    return index_column(column) if is_narrow and len(values) >= 2**12 else column
