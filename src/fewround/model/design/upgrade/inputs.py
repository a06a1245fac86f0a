"""The expressions of a saved design, and the labels that they match."""

from collections.abc import Callable
from typing import Any

from msgspec import Struct, structs

from fewround.expressions.nodes import Expression
from fewround.model.design.design import Design
from fewround.model.design.selection import list_role_inputs
from fewround.model.design.text_labels import find_labels


def list_expressions(design: Design) -> list[Expression]:
    inputs = (
        *list_role_inputs(design.roles),
        design.roles.where,
        *design.factors,
        *design.variables,
    )
    return [item.expression for item in inputs if item]


def map_expressions(value: Any, function: Callable[[Expression], Expression]) -> Any:
    """Return `value`, a design or a part of one, with `function` applied to each expression."""
    if isinstance(value, Expression):
        return function(value)
    if isinstance(value, Struct):
        return structs.replace(value, **map_expressions(structs.asdict(value), function))
    if isinstance(value, dict):
        return {key: map_expressions(item, function) for key, item in value.items()}
    return tuple(map_expressions(v, function) for v in value) if isinstance(value, tuple) else value


def list_text_labels(design: Design, name: str) -> list[str]:
    """Return the levels of column `name`, and the constants that it is matched against."""
    pairs = [pair for item in list_expressions(design) for pair in find_labels(item, ())]
    pairs += [pair for item in design.factors for pair in find_labels(item.expression, item.levels)]
    return [
        text for key, labels in pairs if key == name for text in labels if isinstance(text, str)
    ]
