"""The expressions of a saved design, and the labels that they match."""

from collections.abc import Callable

from msgspec.structs import replace

from fewround.expressions.nodes import Expression, iterate_nodes
from fewround.expressions.orders import ORDERING_OPERATORS
from fewround.model.design.design import Design, Input
from fewround.model.design.selection import list_role_inputs

MATCHING_OPERATORS = (*ORDERING_OPERATORS, "equal", "not_equal", "in", "cut", "group", "lookup")


def list_expressions(design: Design, includes_condition: bool = True) -> list[Expression]:
    condition = design.roles.where if includes_condition else None
    inputs = (*list_role_inputs(design.roles), condition, *design.factors, *design.variables)
    return [item.expression for item in inputs if item]


def map_values(design: Design, function: Callable[[Expression], Expression]) -> Design:
    """Return `design` with `function` applied to each expression, except that of `where`."""

    def map_input(item: Input) -> Input:
        return Input(item.name, function(item.expression))

    roles, names = design.roles, ("response", "exposure", "offset", "weights")
    inputs = {name: map_input(item) for name in names if (item := getattr(roles, name))}
    variables = (
        replace(
            item,
            expression=function(item.expression),
            powers=tuple(replace(p, expression=function(p.expression)) for p in item.powers),
        )
        for item in design.variables
    )
    return replace(
        design,
        roles=replace(roles, multipliers=tuple(map(map_input, roles.multipliers)), **inputs),
        factors=tuple(replace(f, expression=function(f.expression)) for f in design.factors),
        variables=tuple(variables),
        polynomials={key: tuple(map(function, item)) for key, item in design.polynomials.items()},
        splines={
            key: replace(
                item, argument=function(item.argument), columns=tuple(map(function, item.columns))
            )
            for key, item in design.splines.items()
        },
    )


def list_text_labels(design: Design, name: str) -> list[str]:
    """Return the levels of column `name`, and the constants that it is matched against."""
    factors = (x for x in design.factors if _is_column(x.expression, name))
    labels = [level for factor in factors for level in factor.levels]
    for node in iterate_nodes(list_expressions(design)):
        is_operand = any(_is_column(argument, name) for argument in node.arguments)
        if is_operand and node.operator not in ORDERING_OPERATORS:
            labels += node.constants
            labels += [x.constants[0] for x in node.arguments if x.operator == "constant"]
    return [label for label in labels if isinstance(label, str)]


def _is_column(expression: Expression, name: str) -> bool:
    return expression.operator == "column" and expression.constants[0] == name
