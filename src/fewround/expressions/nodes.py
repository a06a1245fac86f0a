"""Declarative row-wise expressions: the only form in which formula text reaches a worker."""

from collections.abc import Container, Iterable, Iterator
from functools import reduce

from msgspec import Struct

from fewround.protocol.aggregate import Label

ATTACHMENT_OPERATORS = ("table_lookup", "predict")
LATER_PERIOD_OPERATOR = "later_period"  # only in the offset of a refit with frozen wide effects


class Expression(Struct, frozen=True, omit_defaults=True, cache_hash=True):
    """An operator of `operators.py` with its row-wise arguments and its fixed settings."""

    operator: str
    arguments: tuple["Expression", ...] = ()
    constants: tuple[Label, ...] = ()


def create_column(name: str) -> Expression:
    return Expression("column", constants=(name,))


def create_constant(value: Label) -> Expression:
    return Expression("constant", constants=(value,))


def create_product(operands: Iterable[Expression]) -> Expression:
    return reduce(lambda left, right: Expression("multiply", (left, right)), operands)


def list_summands(expression: Expression) -> list[Expression]:
    if expression.operator != "add":
        return [expression]
    return [summand for argument in expression.arguments for summand in list_summands(argument)]


def find_innermost_argument(expression: Expression, operators: Container[str]) -> Expression:
    """Remove each enclosing one of `operators` whose other arguments are numeric constants."""
    arguments = [
        x
        for x in expression.arguments
        if x.operator != "constant" or not isinstance(x.constants[0], int | float)
    ]
    if expression.operator not in operators or len(arguments) != 1:
        return expression
    if expression.operator == "power" and not _is_positive_constant(expression.arguments[1]):
        return expression  # it may be finite where its argument is not
    return find_innermost_argument(arguments[0], operators)


def _is_positive_constant(expression: Expression) -> bool:
    value = expression.constants[0] if expression.operator == "constant" else None
    return isinstance(value, int | float) and value > 0


def list_columns(*expressions: Expression) -> list[str]:
    """Return the names of the columns that `expressions` read, without duplicates."""
    names = []
    for expression in expressions:
        if expression.operator == "column":
            names.append(str(expression.constants[0]))
        elif expression.arguments:
            names += list_columns(*expression.arguments)
    return list(dict.fromkeys(names))


def list_constants(expression: Expression) -> list[Label]:
    """Return the values of the arguments that are constants."""
    return [item.constants[0] for item in expression.arguments if item.operator == "constant"]


def iterate_nodes(expressions: Iterable[Expression]) -> Iterator[Expression]:
    for expression in expressions:
        yield expression
        yield from iterate_nodes(expression.arguments)


def reads_attachment(expression: Expression) -> bool:
    """Return whether a value comes from a table or a model, whose steps its constants lack."""
    return any(node.operator in ATTACHMENT_OPERATORS for node in iterate_nodes([expression]))


def find_columns_by_reading(expressions: Iterable[Expression]) -> tuple[set[str], set[str]]:
    """Return the columns that `expressions` read without `legacy`, and those with it."""
    current, legacy, pending = set[str](), set[str](), list(expressions)
    while pending:
        if (node := pending.pop()).operator == "column":
            current.add(str(node.constants[0]))
        elif node.operator == "legacy":
            legacy.update(list_columns(node))
        else:
            pending += node.arguments
    return current, legacy


def get_column_note(expression: Expression, name: str) -> str:
    """Return why `name`, if `expression` requires it as a column, is not an expression."""
    if expression.operator == "column":
        return (
            "".join(map(str, expression.constants[1:])) if expression.constants[0] == name else ""
        )
    return max((get_column_note(argument, name) for argument in expression.arguments), default="")


def resolve_alternatives(expression: Expression, column_names: Container[str]) -> Expression:
    """Replace each `alternative` by its column if that exists, otherwise by its expression."""
    if expression.operator == "alternative":
        column, parsed = expression.arguments
        return column if column.constants[0] in column_names else parsed
    arguments = tuple(resolve_alternatives(item, column_names) for item in expression.arguments)
    return Expression(expression.operator, arguments, expression.constants)


ONE = create_constant(1)
