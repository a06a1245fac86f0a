"""Expressions whose extremes and errors follow from the extremes of their one column."""

from fewround.expressions.nodes import Expression, list_columns

# Each is monotonic in one operand while the other is constant, and is defined on an interval.
_MONOTONIC_OPERATORS = frozenset(
    {"add", "subtract", "multiply", "divide", "negative", "minimum", "maximum"}
    | {"round", "floor", "ceil", "sqrt", "exp", "log", "log2", "log10", "log1p"}
)


def is_monotonic(expression: Expression) -> bool:
    """Return whether `expression`, which must read one column, is known to be monotonic."""
    if expression.operator == "column":
        return True
    variable, *others = (item for item in expression.arguments if list_columns(item))
    is_divisor = expression.operator == "divide" and variable is not expression.arguments[0]
    is_known = expression.operator in _MONOTONIC_OPERATORS and not (others or is_divisor)
    return is_known and is_monotonic(variable)
