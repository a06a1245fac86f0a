"""Numbers that a model computes from text or dates, as columns that can have an axis."""

from msgspec.structs import replace

from fewround.expressions.nodes import Expression, create_column, list_columns, reads_attachment
from fewround.expressions.operands import EvaluationError
from fewround.expressions.source_text import find_source_text
from fewround.model.design.design import Design
from fewround.results.curves import COMPARISONS, evaluate_on_columns

_CONDITIONS = COMPARISONS | {"in", "not", "and", "or", "isnull"}


def derive_columns(design: Design) -> tuple[Design, dict[str, Expression]]:
    """Replace each condition, and each argument of a basis, that reads other values than numbers.

    Return the design with those columns, and their expressions by name.
    """
    names = {
        item.expression: item.name
        for item in design.variables
        if item.expression.operator in _CONDITIONS
    }
    arguments = {name: spline.argument for name, spline in design.splines.items()}
    arguments |= {name: columns[0].arguments[0] for name, columns in design.polynomials.items()}
    definitions = design.specification.terms or {}
    for name, argument in arguments.items():
        operand = name.partition("[")[0]  # of a margin, if the tensor product has a name
        source = definitions.get(name, definitions.get(operand, name))
        if text := find_source_text(source, argument):
            names[argument] = text
    taken = {*list_columns(*(x.expression for x in design.variables))}
    taken.update(factor.name for factor in design.factors)
    non_numeric = {
        name for name, x in design.roles.column_types if x.kind in ("text", "date", "timestamp")
    }
    names = {
        x: name
        for x, name in names.items()
        if name not in taken
        and (
            reads_attachment(x)
            or non_numeric.intersection(list_columns(x))
            or not _reads_numbers(x)
        )
    }

    def substitute_columns(expression: Expression) -> Expression:
        if expression in names:
            return create_column(names[expression])
        operands = tuple(map(substitute_columns, expression.arguments))
        return Expression(expression.operator, operands, expression.constants)

    variables = tuple(
        replace(
            item,
            expression=substitute_columns(item.expression),
            powers=tuple(
                replace(x, expression=substitute_columns(x.expression)) for x in item.powers
            ),
        )
        for item in design.variables
    )
    return replace(design, variables=variables), {name: x for x, name in names.items()}


def list_integer_columns(design: Design, derived: dict[str, Expression]) -> set[str]:
    names = {name for name, x in design.roles.column_types if x.kind in ("integer", "boolean")}
    return names | {
        name for name, x in derived.items() if x.operator in {*_CONDITIONS, "year", "month"}
    }


def _reads_numbers(expression: Expression) -> bool:
    try:
        evaluate_on_columns(expression, dict.fromkeys(list_columns(expression) or [""], 1.0))
    except EvaluationError:
        return False
    return True
