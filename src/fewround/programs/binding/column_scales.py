"""The columns whose unit a refit checks, and the record of their magnitudes (docs/refit.md)."""

import math
from collections.abc import Iterator

from fewround.expressions.nodes import Expression, list_columns, list_summands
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


def list_unit_names(model: ParsedModel) -> list[str]:
    """Return the columns that `model` reads as numbers, if they have a numeric type.

    The delivery ratio checks the response and the exposure, which may change together.
    """
    roles = model.roles
    inputs = [(x.expression, x.kind == "factor") for x in model.list_components()]
    inputs += [(x.expression, False) for x in (roles.offset, roles.weights, roles.where) if x]
    totals = [x.expression for x in (roles.response, roles.exposure) if x]
    totals += _list_exposure_offsets(roles.offset.expression) if roles.offset else []
    names = {name for item in inputs for name in _iterate_number_names(*item)}
    return sorted(names.difference(list_columns(*totals)))


def _list_exposure_offsets(offset: Expression) -> list[Expression]:
    if offset.operator == "alternative":
        return _list_exposure_offsets(offset.arguments[1])
    if len(summands := list_summands(offset)) > 1:
        return [item for summand in summands for item in _list_exposure_offsets(summand)]
    return [offset] if offset.operator == "log" else []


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
