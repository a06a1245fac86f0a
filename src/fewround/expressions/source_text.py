"""The text that a user wrote for a part of an expression."""

import ast
from contextlib import suppress

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression
from fewround.expressions.syntax import UnsupportedSyntaxError, parse_expression, parse_syntax


def find_source_text(text: str, expression: Expression) -> str | None:
    """Return the name of a column, or else the part of `text` that denotes `expression`."""
    if expression.operator == "column":
        return str(expression.constants[0])
    expression = remove_bindings(expression)
    try:
        root = parse_syntax(text)
    except UnsupportedSyntaxError:  # `text` has the bare name of a column, such as `log rate`
        return None
    for node in ast.walk(root):
        with suppress(RefusalError):
            if isinstance(node, ast.expr) and parse_expression(ast.unparse(node)) == expression:
                return ast.unparse(node)
    return None


def remove_bindings(node: Expression) -> Expression:
    """Return `node` as it is parsed, without what `bind_references` adds."""
    if node.operator == "predict":
        return Expression(node.operator, (), node.constants[:2])
    constants = node.constants[:3] if node.operator == "table_lookup" else node.constants
    return Expression(node.operator, tuple(map(remove_bindings, node.arguments)), constants)
