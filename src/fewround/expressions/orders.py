"""`<`, `<=`, `>` and `>=` on text whose labels have an order."""

import re
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from fewround.columns.operations import count_rows, get_entries, get_used_entries
from fewround.errors import abbreviate_names
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import EvaluationError, apply_function
from fewround.protocol.rows import Column

ORDERING_OPERATORS = ("less", "less_equal", "greater", "greater_equal")
ORDER_PRESERVING_OPERATORS = ("where", "fillna", "group")
ORDER_DECLARATIONS = ("code_points",)

# A year, alone or with a separator and the number of a month or a week.
_NUMBERED_PERIOD = re.compile(r"((?:19|20|21)[0-9]{2})(?:([-/ ]?[MW]|[-/ ])([0-9]{1,2}))?")


def find_ordered_columns(expression: Expression, is_ordered: bool = False) -> set[str]:
    """Return the columns whose values are ordered, given whether those of `expression` are."""
    operator, arguments = expression.operator, expression.arguments
    if operator == "column":
        return {str(expression.constants[0])} if is_ordered else set()
    is_ordered &= operator in ORDER_PRESERVING_OPERATORS
    is_ordered |= operator in ORDERING_OPERATORS
    return set().union(*(find_ordered_columns(item, is_ordered) for item in arguments))


def list_label_sources(expression: Expression) -> list[Expression]:
    """Return `expression`, and each node within it whose labels it may return."""
    is_passing = expression.operator in ORDER_PRESERVING_OPERATORS
    arguments = expression.arguments[-2:] if is_passing else ()
    return [expression, *(item for argument in arguments for item in list_label_sources(argument))]


def format_order_options(declaration: Expression) -> str:
    return "check_periods=True" if declaration.constants[0] else ""


def get_common_order(expression: Expression, operands: Sequence[Column]) -> tuple[str, ...]:
    orders = {operand.order for operand in operands if operand.order}
    separators = set(map(find_period_separator, orders))
    if len(orders) > 1 and (len(separators) > 1 or None in separators):
        raise EvaluationError("its columns have different orders; declare one for both", expression)
    return min(orders, default=())


@lru_cache(64)
def find_period_separator(order: tuple[str, ...]) -> str | None:
    """Return the `M` of ascending periods without padding, such as 2024M9, or else None.

    Their order extends to every period with that separator.
    """
    matches = [_NUMBERED_PERIOD.fullmatch(label) for label in order]
    separators = {match[2] if match else None for match in matches}
    if len(separators) != 1 or (separator := separators.pop()) is None:
        return None
    numbers = [match[3] for match in matches if match]
    is_padded = any(number.startswith("0") for number in numbers) or (
        separator in "-/ " and all(len(number) == 2 for number in numbers)
    )
    ranks = [_rank_period(label, separator) for label in order]
    return separator if ranks == sorted(ranks) and not is_padded else None


def _rank_period(label: object, separator: str) -> int:
    """Return -1 for a label that is neither a year nor a period with `separator`."""
    match = _NUMBERED_PERIOD.fullmatch(str(label))
    is_period = match and match[2] in (None, separator)
    return 100 * int(match[1]) + int(match[3] or 0) if match and is_period else -1


def convert_to_ranks(expression: Expression, column: Column, order: tuple[str, ...]) -> Column:
    indices, entries = {label: index for index, label in enumerate(order)}, get_entries(column)
    if separator := find_period_separator(order):
        indices = {x: rank for x in entries.flat if (rank := _rank_period(x, separator)) >= 0}
    ranks = np.array([indices.get(label, -1) for label in entries.flat]).reshape(entries.shape)
    if row_count := count_rows(column, np.asarray(ranks < 0)):
        label = next(x for x in get_used_entries(column).flat if x not in indices)
        problem = (
            f"{label!r} is not in the column's order ({abbreviate_names(map(repr, order))}); list"
            " the labels with `in [...]`, or declare the whole order with --column-type"
        )
        raise EvaluationError(problem, expression, row_count if column.values.ndim else 0)
    return apply_function("integer", lambda _: ranks, [column])
