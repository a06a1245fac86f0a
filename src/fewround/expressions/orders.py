"""`<`, `<=`, `>` and `>=` on labels: in a column's order, as periods, or by code point."""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import cache

import numpy as np

from fewround.columns.logical_types import ISO_TIME
from fewround.columns.operations import (
    convert_to_labels,
    count_rows,
    get_entries,
    get_used_entries,
    index_column,
    mark_nan_as_null,
)
from fewround.errors import abbreviate_names
from fewround.expressions.nodes import Expression, list_columns
from fewround.expressions.operands import Array, EvaluationError, apply_function
from fewround.expressions.period_formats import (
    YEAR,
    PeriodFormat,
    find_automatic_formats,
    format_option,
    list_formats,
    locate_period,
    suggest_declarations,
)
from fewround.expressions.times import convert_to_local_times
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column
from fewround.protocol.schema import describe_declaration

ORDERING_OPERATORS = ("less", "less_equal", "greater", "greater_equal")
ORDER_PRESERVING_OPERATORS = ("where", "fillna", "group")
ORDER_DECLARATIONS = ("period", "code_points")  # they pass on their operand to a comparison
_CHECKED_FIELDS = ("Ym", "YV", "mY", "bY", "Yb", "by", "yb", "qY", "qy", "bdY")


def find_declaration(comparison: Expression) -> Expression | None:
    return next(
        (item for item in comparison.arguments if item.operator in ORDER_DECLARATIONS), None
    )


def find_ordered_columns(expression: Expression, includes_declared: bool = False) -> set[str]:
    """Return the columns that are compared in their own order, or also in a declared one."""
    names = set[str]().union(
        *(find_ordered_columns(e, includes_declared) for e in expression.arguments)
    )
    operands: Sequence[Expression] = ()
    if expression.operator in ORDERING_OPERATORS and not find_declaration(expression):
        operands = expression.arguments
    elif expression.operator in ORDERING_OPERATORS and includes_declared:
        return names.union(list_columns(expression))
    sources = (source for operand in operands for source in list_label_sources(operand))
    return names.union(list_columns(*(item for item in sources if item.operator == "column")))


def list_label_sources(expression: Expression) -> list[Expression]:
    """Return `expression`, and each node within it whose labels it may return."""
    is_passing = expression.operator in ORDER_PRESERVING_OPERATORS
    arguments = expression.arguments[-2:] if is_passing else ()
    return [expression, *(item for argument in arguments for item in list_label_sources(argument))]


def get_common_order(expression: Expression, operands: Sequence[Column]) -> tuple[str, ...]:
    if len(orders := {operand.order for operand in operands if operand.order}) > 1:
        raise EvaluationError("its columns have different orders; declare one for both", expression)
    return min(orders, default=())


def rank_by_order(expression: Expression, column: Column, order: tuple[str, ...]) -> Column:
    def describe_problem(label: Label) -> str:
        calls = suggest_declarations(name_operand(*expression.arguments), [*order, label])
        remedy = "list the labels with `in [...]`, or declare the whole order with --column-type"
        return (
            f"{label!r} is not in the column's order ({abbreviate_names(map(repr, order))});"
            f" {f'write {calls}' if calls else remedy}"
        )

    ranks: Mapping[Label, float] = {label: index for index, label in enumerate(order)}
    return _convert_to_ranks(expression, column, ranks.get, describe_problem)


def rank_periods(
    expression: Expression,
    column: Column,
    period_format: PeriodFormat,
    placeholders: Sequence[Label],
) -> Column:
    """Return each period's position. A placeholder is null, and a year precedes its periods."""

    def find_position(label: Label) -> float | None:
        return np.nan if label in placeholders else locate_period(period_format, label)

    def describe_problem(label: Label) -> str:
        return (
            f"{label!r} does not match {format_option(period_format)}; correct that option, or list"
            f" the labels that are no periods, as in placeholders=[{label!r}]"
        )

    column = convert_to_local_times(expression, mark_nan_as_null(column))
    return mark_nan_as_null(_convert_to_ranks(expression, column, find_position, describe_problem))


def has_iso_dates(column: Column) -> bool:
    return any(ISO_TIME.match(str(label)) for label in _list_used_labels(column))


def find_default_format(expression: Expression, operands: Sequence[Column]) -> PeriodFormat:
    """Return the format of text that needs no declaration, or raise `EvaluationError`."""
    labels = [label for column in operands for label in _list_used_labels(column)]
    periods = [label for label in labels if not re.fullmatch(YEAR, str(label))]
    if formats := find_automatic_formats(periods or labels):
        return formats[0]
    # The message is the same for every batch, so it has no label of the rows.
    constants = [item.constants[0] for item in expression.arguments if item.operator == "constant"]
    name = name_operand(*expression.arguments)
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
    if any(list_formats([label], ("Y", *_CHECKED_FIELDS)) for label in labels):
        is_wrong = np.vectorize(cache(find_contradiction), [bool])
        rows = apply_function("boolean", is_wrong, operands)
        if count_rows(rows, get_entries(rows) != 0):
            call = f"period({name_operand(*expression.arguments)}, format=...)"
            problem = (
                f"its periods may have another order as text than in time; fit a model with {call}"
            )
            raise EvaluationError(problem, expression)


def name_operand(*operands: Expression) -> str:
    """Return the first of `operands` that is no constant, as a column's name or as an ellipsis."""
    item = next((item for item in operands if item.operator != "constant"), operands[0])
    if item.operator != "column":
        return "..."
    return name if (name := str(item.constants[0])).isidentifier() else f"`{name}`"


def _list_used_labels(column: Column) -> list[Label]:
    entries = get_used_entries(column) if column.values.ndim else get_entries(column).reshape(1)
    return convert_to_labels(column.kind, entries)


def _convert_to_ranks(
    expression: Expression,
    column: Column,
    find_rank: Callable[[Label], float | None],
    describe_problem: Callable[[Label], str],
) -> Column:
    column = index_column(column) if column.values.ndim else column
    entries = get_entries(column)
    ranks = list(map(find_rank, convert_to_labels(column.kind, entries.reshape(-1))))
    is_unknown = np.array([rank is None for rank in ranks]).reshape(entries.shape)
    if row_count := count_rows(column, is_unknown):
        label = next(label for label in _list_used_labels(column) if find_rank(label) is None)
        row_count = row_count if column.values.ndim else 0
        raise EvaluationError(describe_problem(label), expression, row_count)
    values = np.array([0 if rank is None else rank for rank in ranks], np.float64)
    return apply_function("float", lambda _: values.reshape(entries.shape), [column])
