"""The columns whose float32 values a model must read as their decimals."""

from fewround.expressions.nodes import Expression, list_columns
from fewround.expressions.orders import ORDERING_OPERATORS

# Those whose value jumps, and those that pass an operand on. Both suit a float32 as it is stored.
_STEP_OPERATORS = {*ORDERING_OPERATORS, "equal", "not_equal", "in", "cut", "group", "lookup"}
_STEP_OPERATORS |= {"table_lookup", "floor", "ceil", "round", "sign"}
_CHOOSING_OPERATORS = ("alternative", "fillna", "where", "and", "or", "not", "isnull", "notnull")


def find_decimal_columns(node: Expression, is_label: bool = False) -> set[str]:
    """Return the columns from which `node` computes a band, a condition or its label.

    There, the float32 0.1 must be 0.1: `x * 100` would otherwise exceed 10.
    """
    operands = [item for item in node.arguments if item.operator != "constant"]
    if node.operator in ("hash", "legacy", "predict"):
        return set()
    is_step = node.operator in _STEP_OPERATORS
    is_computed = is_label and not is_step and node.operator not in _CHOOSING_OPERATORS
    names = set[str]().union(
        *(find_decimal_columns(item, is_label or is_step) for item in operands)
    )
    if is_computed or node.operator in ("floor_divide", "remainder") or (is_step and operands[1:]):
        names.update(*(list_columns(item) for item in operands if item.operator != "hash"))
    return names
