"""What the syntax of conditions shows about the rows that they select."""

from collections.abc import Collection
from functools import reduce

from fewround.expressions.nodes import Expression, list_columns

# Each comparison and its negation. A condition that a null leaves undecided is refused.
_NEGATIONS = {"less": "greater_equal", "greater": "less_equal", "equal": "not_equal"}
_NEGATIONS |= {value: key for key, value in _NEGATIONS.items()}


def split_conjunction(condition: Expression) -> list[Expression]:
    """Return the conditions that all hold where `condition` does."""
    if condition.operator == "and":
        return [part for argument in condition.arguments for part in split_conjunction(argument)]
    if condition.operator == "not" and (negated := _negate(*condition.arguments)) != condition:
        return split_conjunction(negated)
    return [condition]


def relax_condition(condition: Expression, name: str) -> Expression | None:
    """Return `condition` as if each test of the column `name` passed. None selects every row."""
    if name not in list_columns(condition):
        return condition
    if condition.operator == "not":
        negated = _negate(*condition.arguments)
        if negated.operator == "not" and (inner := negated.arguments[0]).operator == "and":
            negated = Expression("or", tuple(map(_negate, inner.arguments)))
        return None if negated == condition else relax_condition(negated, name)
    if (operator := condition.operator) not in ("and", "or"):
        return None
    parts = [x for item in condition.arguments if (x := relax_condition(item, name))]
    if not parts or (operator == "or" and len(parts) < len(condition.arguments)):
        return None
    return reduce(lambda left, right: Expression(operator, (left, right)), parts)


def are_disjoint(first: Collection[Expression], second: Collection[Expression]) -> bool:
    """Return whether one of two lists of conjuncts has the negation of a conjunct of the other."""
    return any(
        set(other).issuperset(split_conjunction(_negate(condition)))
        for own, other in ((first, second), (second, first))
        for condition in own
    )


def _negate(condition: Expression) -> Expression:
    if condition.operator == "not":
        return condition.arguments[0]
    if condition.operator == "or":
        return Expression("and", tuple(map(_negate, condition.arguments)))
    if operator := _NEGATIONS.get(condition.operator):
        return Expression(operator, condition.arguments, condition.constants)
    return Expression("not", (condition,))
