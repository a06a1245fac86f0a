"""`<`, `<=`, `>` and `>=` on labels: in a column's order, as periods, or by code point."""

import re
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any

import numpy as np

from fewround.columns import operations
from fewround.columns.logical_types import ISO_TIME
from fewround.errors import abbreviate_names
from fewround.expressions import period_formats
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns, list_constants
from fewround.expressions.operands import Array, EvaluationError, apply_function
from fewround.expressions.period_formats import list_formats, locate_period, suggest_declarations
from fewround.expressions.times import convert_to_local_times
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column
from fewround.protocol.schema import describe_declaration

ORDERING_OPERATORS = ("less", "less_equal", "greater", "greater_equal")
ORDER_PRESERVING_OPERATORS = ("where", "fillna", "group")
ORDER_DECLARATIONS = ("period", "code_points")  # they pass on their operand to a comparison
_Order = tuple[str, ...] | period_formats.PeriodFormat
_CHECKED_FIELDS = "Ym YV mY bY Yb by yb qY qy bdY"  # the periods that 0.5.0 knew


def find_declaration(parent: Expression) -> Expression | None:
    return next((node for node in parent.arguments if node.operator in ORDER_DECLARATIONS), None)


def find_ordered_columns(expression: Expression, includes_declared: bool = False) -> set[str]:
    """Return the columns that are compared in their own order, or also in a declared one."""
    nodes = [node for node in iterate_nodes([expression]) if node.operator in ORDERING_OPERATORS]
    declared = [node for node in nodes if find_declaration(node)]
    operands = (operand for node in nodes if node not in declared for operand in node.arguments)
    columns = (s for item in operands for s in list_label_sources(item) if s.operator == "column")
    return set(list_columns(*columns, *(declared if includes_declared else ())))


def list_label_sources(expression: Expression) -> list[Expression]:
    """Return `expression`, and each node within it whose labels it may return."""
    is_passing = expression.operator in ORDER_PRESERVING_OPERATORS
    arguments = expression.arguments[-2:] if is_passing else ()
    return [expression, *(item for argument in arguments for item in list_label_sources(argument))]


def get_common_order(expression: Expression, operands: Sequence[Column]) -> tuple[str, ...]:
    if len(orders := {operand.order for operand in operands if operand.order}) > 1:
        raise EvaluationError("its columns have different orders; declare one for both", expression)
    return min(orders, default=())


def rank_labels(
    expression: Expression, column: Column, order: _Order, nulls: Sequence[Label] = ()
) -> Column:
    """Return each row's index among the labels `order`, or its position in that period format."""
    column = convert_to_local_times(expression, operations.mark_nan_as_null(column))
    column = operations.index_column(column) if column.values.ndim else column
    indices = {key: index for index, key in enumerate(order)} if isinstance(order, tuple) else {}

    def find_rank(label: Any) -> float | None:
        rank = indices.get(label) if isinstance(order, tuple) else locate_period(order, label)
        return np.nan if label in nulls else rank

    entries = operations.get_entries(column)
    ranks = list(map(find_rank, operations.convert_to_labels(column.kind, entries.reshape(-1))))
    is_unknown = np.reshape([rank is None for rank in ranks], entries.shape)
    if row_count := operations.count_rows(column, is_unknown):
        label = next(label for label in _list_used_labels(column) if find_rank(label) is None)
        problem = _describe_unknown_label(name_operand(*expression.arguments), order, label)
        raise EvaluationError(problem, expression, row_count if column.values.ndim else 0)
    values = np.array(ranks, np.float64).reshape(entries.shape)
    return apply_function("float", lambda _: values, [column])


def _describe_unknown_label(operand: str, order: _Order, label: Label) -> str:
    if not isinstance(order, tuple):
        return period_formats.describe_mismatch(order, label)
    calls = suggest_declarations(operand, [*order, label])
    remedy = f"write {calls}" if calls else "list the labels with `in [...]`, or declare them all"
    labels = abbreviate_names(map(repr, order))
    return f"{label!r} is not in the column's order ({labels}); {remedy}"


def has_iso_dates(column: Column) -> bool:
    return any(ISO_TIME.match(str(label)) for label in _list_used_labels(column))


def find_default_format(expression: Expression, operands: Sequence[Column]) -> str | int:
    """Return the format of text that needs no declaration, or raise `EvaluationError`."""
    labels = [label for column in operands for label in _list_used_labels(column)]
    periods = [label for label in labels if not re.fullmatch(period_formats.YEAR, str(label))]
    if formats := period_formats.find_automatic_formats(periods or labels):
        return formats[0]
    # The message is the same for every batch, so it has no label of the rows.
    constants, name = list_constants(expression), name_operand(*expression.arguments)
    periods_call = suggest_declarations(name, constants) if constants else ""
    problem = (
        f"its text has no order. Write {periods_call or f'period({name}, format=...)'} for periods"
        f" or code_points({name}) for the order of the characters, or declare another order as in"
        f" {describe_declaration(name.strip('`'), 'low<medium<high')}"
    )
    raise EvaluationError(problem, expression)


def check_period_order(
    function: Callable[..., Array], expression: Expression, operands: Sequence[Column]
) -> None:
    """Raise `EvaluationError` if code points may contradict the time of two periods in a row."""

    def find_contradiction(*pair: str) -> bool:
        own = [{*list_formats([label], _CHECKED_FIELDS)} - {"%Y.%m", "%Y.%V"} for label in pair]
        positions = ([locate_period(item, label) for label in pair] for item in own[0] | own[1])
        results = {bool(function(*items)) for items in positions if None not in items}
        return bool(results or all(own)) and function(*pair) not in results

    labels = min(map(_list_used_labels, operands), key=len)
    if any(list_formats([label], f"Y {_CHECKED_FIELDS}") for label in labels):
        is_wrong = np.vectorize(cache(find_contradiction), [bool])
        rows = apply_function("boolean", is_wrong, operands)
        if operations.count_rows(rows, operations.get_entries(rows) != 0):
            problem = "its periods may have another order as text than in time; fit with period()"
            raise EvaluationError(problem, expression)


def name_operand(*operands: Expression) -> str:
    """Return the first of `operands` that is no constant, as a column's name or as an ellipsis."""
    item = next((item for item in operands if item.operator != "constant"), operands[0])
    if item.operator != "column":
        return "..."
    return name if (name := str(item.constants[0])).isidentifier() else f"`{name}`"


def _list_used_labels(column: Column) -> list[Label]:
    entries = operations.get_used_entries(column) if column.values.ndim else column.values
    return operations.convert_to_labels(column.kind, entries.reshape(-1))
