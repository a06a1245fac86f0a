"""What operators share. A constant is a `Column` whose `values` has no dimension."""

from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import (
    MICROSECONDS_PER_DAY,
    TIME_KINDS,
    count_rows,
    get_entries,
    get_values,
    index_column,
)
from fewround.expressions.nodes import Expression
from fewround.protocol.aggregate import Label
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


def index_narrow_integers(column: Column) -> Column:
    """Let a costly function run once per distinct value, if that needs no copy of the rows."""
    values = column.values
    is_narrow = values.ndim and values.dtype.kind in "iu" and values.itemsize <= 2
    return index_column(column) if is_narrow and len(values) >= 2**12 else column


def convert_to_microseconds(expression: Expression, column: Column) -> Column:
    if column.kind in TIME_KINDS:
        unit = MICROSECONDS_PER_DAY if column.kind == "date" else 1
        return apply_function("timestamp", lambda array: array.astype(np.int64) * unit, [column])
    if column.kind != "string":
        problem = f"a date is needed, not {KIND_NAMES[column.kind]}; write a date as '2024-12-31'"
        raise EvaluationError(problem, expression)
    entries = get_entries(column)
    times = np.array([_parse_time(text) for text in entries.flat], "M8[us]").reshape(entries.shape)
    if row_count := count_rows(column, np.isnat(times)):
        problem = "text is used as a date but does not have the form '2024-12-31'"
        raise EvaluationError(problem, expression, row_count if column.values.ndim else 0)
    return apply_function("timestamp", lambda _: times.view(np.int64), [column])


def _parse_time(text: Label) -> np.datetime64:
    try:
        time = datetime.fromisoformat(str(text))
        return np.datetime64((time.astimezone(UTC) if time.tzinfo else time).replace(tzinfo=None))
    except (ValueError, OverflowError):
        return np.datetime64("NaT", "us")
