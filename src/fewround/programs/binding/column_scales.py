"""The columns whose unit a refit checks, and the record of their magnitudes (docs/refit.md)."""

import math
from collections.abc import Iterator

from fewround.expressions.nodes import Expression, find_innermost_argument, list_summands
from fewround.expressions.orders import ORDER_DECLARATIONS
from fewround.model.formula.parser import ParsedModel
from fewround.passes.magnitudes import Magnitudes
from fewround.protocol.aggregate import Range
from fewround.protocol.results import ColumnScale

# Their operands are labels, such as codes and identifiers, which have no unit.
_LABEL_OPERATORS = frozenset(
    {"equal", "not_equal", "in", "group", "lookup", "table_lookup", "hash", "remainder", "isnull"}
    | {*ORDER_DECLARATIONS}
)
_SELECTING_OPERATORS = ("fillna", "where", "alternative", "legacy")  # the result is an operand
_PROPORTIONAL_OPERATORS = ("multiply", "fillna", "alternative", "legacy")
_SUM_OPERATORS = ("add", "subtract")


def list_unit_names(model: ParsedModel) -> list[str]:
    """Return the columns that `model` reads as numbers, if they have a numeric type.

    The delivery ratio checks the response and the exposure, which may change together. It sees the
    unit of a term's column only if one of them is proportional to that column.
    """
    roles = model.roles
    totals = [x.expression for x in (roles.response, roles.exposure) if x]
    totals += _list_exposure_offsets(roles.offset.expression) if roles.offset else []
    terms = [(x.expression, x.kind == "factor") for x in model.list_components()]
    others = roles.offset, roles.exposure, roles.weights, roles.where
    names = set[str]()
    for inputs, is_strict in (terms, True), ([(x.expression, False) for x in others if x], False):
        exempt = {name for total in totals for name in _iterate_operand_names(total, is_strict)}
        names |= {name for item in inputs for name in _iterate_number_names(*item)} - exempt
    return sorted(names)


def _iterate_operand_names(total: Expression, is_strict: bool) -> Iterator[str]:
    """Yield the factors of `total`, and unless `is_strict` its divisors, summands and branches."""
    if not is_strict:  # a constant cap keeps the unit
        total = find_innermost_argument(total, ("minimum", "maximum"))
    operator, operands = total.operator, total.arguments
    if operator == "column":
        yield str(total.constants[0])
    elif operator == "divide":
        operands = operands[:1] if is_strict else operands
    elif operator == "where":
        operands = () if is_strict else operands[1:]
    elif operator not in _PROPORTIONAL_OPERATORS and (is_strict or operator not in _SUM_OPERATORS):
        return
    for operand in operands:
        yield from _iterate_operand_names(operand, is_strict)


def _list_exposure_offsets(offset: Expression) -> list[Expression]:
    if offset.operator == "alternative":
        return _list_exposure_offsets(offset.arguments[1])
    if len(summands := list_summands(offset)) > 1:
        return [item for summand in summands for item in _list_exposure_offsets(summand)]
    return [offset.arguments[0]] if offset.operator == "log" else []


def _iterate_number_names(expression: Expression, is_label: bool) -> Iterator[str]:
    if expression.operator == "column" and not is_label:
        yield str(expression.constants[0])
    is_kept = is_label and expression.operator in _SELECTING_OPERATORS
    for argument in expression.arguments:
        yield from _iterate_number_names(
            argument, is_kept or expression.operator in _LABEL_OPERATORS
        )


def create_column_scale(magnitudes: Magnitudes, logarithms: Range) -> ColumnScale:
    """`logarithms` has the extremes, and may be empty."""
    mean = magnitudes.logarithm_total / magnitudes.value_count
    values = min(logarithms.minimum, mean), mean, max(logarithms.maximum, mean)
    return ColumnScale(*(float(f"{math.exp(value):.6g}") for value in values))
