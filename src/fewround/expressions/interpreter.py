"""Evaluation of an expression on the columns of one batch."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fewround.columns.operations import is_entirely_null, mark_nan_as_null
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import store_booleans
from fewround.expressions.operators import OPERATORS
from fewround.expressions.period_formats import find_format_problem
from fewround.expressions.splines import has_whole_pieces
from fewround.protocol.aggregate import Label
from fewround.protocol.attachments import find_attachment
from fewround.protocol.rows import Column, ColumnKind

LEGACY_SUFFIX = "\0legacy"  # of the key of a column's legacy reading, if it has both readings
_MAXIMUM_OPERAND_COUNT = 16  # held in memory at once; of `and` and `or`
_CONSTANT_KINDS: dict[type, ColumnKind] = {bool: "boolean", int: "integer", float: "float"}


def evaluate_expression(
    expression: Expression, columns: Mapping[str, Column], row_count: int
) -> Column:
    """Return the value of each row. `columns` has every column that `expression` reads."""
    if expression.operator == "column":
        return columns[str(expression.constants[0])]
    with np.errstate(all="ignore"):
        result = _evaluate_node(expression, columns, row_count)
    return _broadcast_column(result, row_count)


def is_well_formed(expression: Expression) -> bool:
    """Return whether a decoded expression has known operators, with operands that suit them."""
    operator, arguments, constants = expression.operator, expression.arguments, expression.constants
    if operator in ("column", "constant"):
        return bool(constants) and constants[0] is not None
    if operator == "legacy":
        return [item.operator for item in arguments] == ["column"] and is_well_formed(*arguments)
    if operator == "predict":
        has_attachments = all(find_attachment(str(digest)) for digest in constants[2:])
        has_columns = all(
            x.operator in ("column", "legacy") and is_well_formed(x) for x in arguments
        )
        return len(constants) > 2 and has_attachments and has_columns
    if operator not in OPERATORS:
        return False
    match operator:
        case "polynomial":
            has_constants = len(constants) > 2 and all(map(_is_number, constants))
        case "spline":
            has_constants = has_whole_pieces(constants) and all(map(_is_number, constants))
        case "cut":
            edges = [edge for edge in constants[2::2] if edge not in ("inf", "-inf")]
            has_constants = len(constants) > 4 and len(constants) % 2 == 1
            has_constants &= all(map(_is_number, edges))
        case "group":
            has_constants = len(constants) > 2 and len(constants) % 2 == 1
        case "lookup":
            numbers = constants[2 * (constants[:1] == (None,)) :: 2]  # only the default may be None
            has_constants = len(constants) > 2 and len(constants) % 2 == 1
            has_constants &= all(map(_is_number, numbers))
        case "table_lookup":
            has_constants = len(constants) == 4 and bool(find_attachment(str(constants[3])))
        case "hash":
            has_constants = [type(seed) for seed in constants] == [int]
        case "later_period":
            has_constants = [type(item) for item in constants] == [str, bool]
        case "code_points":
            has_constants = [type(flag) for flag in constants] == [bool]
        case "period":
            has_constants = bool(constants) and not find_format_problem(constants[0])
        case _:
            has_constants = bool(constants) == (operator == "in")
    has_arguments = len(arguments) == OPERATORS[operator].operand_count or (
        operator in ("and", "or") and bool(arguments)
    )
    return has_constants and has_arguments and all(map(is_well_formed, arguments))


def _is_number(constant: Label) -> bool:
    return isinstance(constant, int | float)


def _evaluate_node(expression: Expression, columns: Mapping[str, Column], row_count: int) -> Column:
    if expression.operator == "column":
        return columns[str(expression.constants[0])]
    if expression.operator == "legacy":
        name = str(expression.arguments[0].constants[0])
        return columns.get(name + LEGACY_SUFFIX) or columns[name]
    if expression.operator == "constant":
        (value,) = expression.constants
        kind = _CONSTANT_KINDS.get(type(value), "string")
        return Column(kind, store_booleans(np.array(value, object if kind == "string" else None)))
    if len(expression.arguments) > _MAXIMUM_OPERAND_COUNT and expression.operator != "predict":
        operator, arguments = expression.operator, expression.arguments
        halves = (arguments[: len(arguments) // 2], arguments[len(arguments) // 2 :])
        expression = Expression(operator, tuple(Expression(operator, half) for half in halves))
    operands = [_evaluate_node(argument, columns, row_count) for argument in expression.arguments]
    definition = OPERATORS[expression.operator]
    if definition.handles_nulls:
        # The type of an entirely null column is arbitrary, and a boolean suits every operator.
        operands = [
            replace(_create_nulls(row_count), time_zone=operand.time_zone)
            if is_entirely_null(operand)
            else mark_nan_as_null(_broadcast_column(operand, row_count))
            for operand in operands
        ]
        return definition.evaluate(expression, operands)
    if any(is_entirely_null(operand) for operand in operands):
        return _create_nulls(row_count)
    if definition.takes_labels:
        operands = [mark_nan_as_null(_broadcast_column(operands[0], row_count))]
    result = definition.evaluate(expression, operands)
    is_undefined_constant = not result.values.ndim and np.isnan(result.values)
    return _create_nulls(row_count) if is_undefined_constant else result


def _broadcast_column(column: Column, row_count: int) -> Column:
    if column.values.ndim:
        return column
    indices = np.zeros(row_count, np.uint8)
    return Column(column.kind, indices, column.values.reshape(1), is_dictionary_exact=True)


def _create_nulls(row_count: int) -> Column:
    return Column("boolean", np.zeros(row_count, np.uint8), None, np.ones(row_count, np.bool_))
