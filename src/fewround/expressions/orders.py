"""`<`, `<=`, `>` and `>=` on text whose labels have an order."""

from collections.abc import Sequence

import numpy as np

from fewround.columns.operations import count_rows, get_entries, get_used_entries
from fewround.errors import abbreviate_names
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import EvaluationError, apply_function
from fewround.protocol.rows import Column

ORDERING_OPERATORS = ("less", "less_equal", "greater", "greater_equal")
ORDER_PRESERVING_OPERATORS = ("where", "fillna", "group")


def find_ordered_columns(expression: Expression, is_ordered: bool = False) -> set[str]:
    """Return the columns whose values are ordered, given whether those of `expression` are."""
    operator, arguments = expression.operator, expression.arguments
    if operator == "column":
        return {str(expression.constants[0])} if is_ordered else set()
    is_ordered &= operator in ORDER_PRESERVING_OPERATORS
    is_ordered |= operator in ORDERING_OPERATORS
    return set().union(*(find_ordered_columns(item, is_ordered) for item in arguments))


def get_common_order(expression: Expression, operands: Sequence[Column]) -> tuple[str, ...]:
    orders = {operand.order for operand in operands if operand.order}
    if len(orders) > 1:
        raise EvaluationError("its columns have different orders; declare one for both", expression)
    return next(iter(orders), ())


def convert_to_ranks(expression: Expression, column: Column, order: tuple[str, ...]) -> Column:
    indices, entries = {label: index for index, label in enumerate(order)}, get_entries(column)
    ranks = np.array([indices.get(label, -1) for label in entries.flat]).reshape(entries.shape)
    if row_count := count_rows(column, np.asarray(ranks < 0)):
        label = next(x for x in get_used_entries(column).flat if x not in indices)
        problem = (
            f"{label!r} is not in the column's order ({abbreviate_names(map(repr, order))}); list"
            " the labels with `in [...]`, or declare the whole order with --column-type"
        )
        raise EvaluationError(problem, expression, row_count if column.values.ndim else 0)
    return apply_function("integer", lambda _: ranks, [column])
