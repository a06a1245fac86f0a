"""The insertion of `legacy` and of declarations of order, in expressions and in their texts."""

import ast
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.expressions.orders import ORDERING_OPERATORS, find_declaration
from fewround.expressions.period_formats import format_option
from fewround.expressions.syntax import (
    ORDERING_SYNTAX,
    UnsupportedSyntaxError,
    parse_syntax,
    translate_node,
)
from fewround.model.design.design import Design
from fewround.model.design.upgrade.inputs import list_expressions
from fewround.protocol.specification import ModelSpecification

TEXT_OPTIONS = ("where", "holdout", "exposure", "offset", "weights")
MATCHING_OPERATORS = (*ORDERING_OPERATORS, "equal", "not_equal", "in", "cut", "group", "lookup")
TIME_OPERATORS = ("date", "year", "month", "subtract")
NO_READER, LABEL_READER = Expression(""), Expression("in")  # the latter for the root of a factor
# The other operators convert their operands to float64, which equals the legacy reading.
_READING_OPERATORS = ("hash", "remainder", "floor_divide", "where", "fillna", "isnull", "not")


def depends_on_reading(node: Expression) -> bool:
    """Return whether `legacy` on a column that is an argument of `node` can change its value."""
    constants = (item.constants[0] for item in node.arguments if item.operator == "constant")
    is_shift = node.operator == "subtract" and not all(isinstance(key, str) for key in constants)
    return (
        not is_shift and node.operator in _READING_OPERATORS + MATCHING_OPERATORS + TIME_OPERATORS
    )


@dataclass(frozen=True, slots=True)
class Rewriter:
    """Its methods take the `reader`: the node of which the text or expression is an argument."""

    legacy_names: Container[str]
    find_order: Callable[[Expression], Expression | None]  # the declaration for a comparison
    new_nodes: Container[Expression] = ()  # their columns keep the present reading

    def rewrite_expression(self, node: Expression, reader: Expression = NO_READER) -> Expression:
        result = replace(
            node, arguments=tuple(self.rewrite_expression(a, node) for a in node.arguments)
        )
        for call in self._list_calls(node, reader):
            result = replace(call, arguments=(result,))
        return result

    def rewrite_text(self, text: str, reader: Expression = NO_READER) -> str:
        with suppress(UnsupportedSyntaxError):  # a job that uses such a text refuses it
            original = ast.unparse(root := parse_syntax(text))
            if (result := ast.unparse(self._rewrite_syntax(root, reader))) != original:
                return result
        return text

    def _rewrite_syntax(self, node: ast.expr, reader: Expression) -> ast.expr:
        item = _translate_syntax(node)

        def rewrite_child(child: object) -> object:
            if isinstance(child, ast.keyword):
                return ast.keyword(child.arg, rewrite_child(child.value))  # type: ignore[arg-type]
            inner = item if item.operator else reader  # a call such as `C(x)` is no expression
            return self._rewrite_syntax(child, inner) if isinstance(child, ast.expr) else child

        for name, value in ast.iter_fields(node) if item.operator != "column" else ():
            if name != "func":
                is_list = isinstance(value, list)
                setattr(
                    node, name, [*map(rewrite_child, value)] if is_list else rewrite_child(value)
                )
        for call in self._list_calls(item, reader):
            node = parse_syntax(f"{call.operator}({ast.unparse(node)}, {_format_options(call)})")
        return node

    def _list_calls(self, node: Expression, reader: Expression) -> list[Expression]:
        """Return the calls that must enclose `node`, the innermost first."""
        is_legacy = node.operator == "column" and node.constants[0] in self.legacy_names
        is_new = reader in self.new_nodes or node in self.new_nodes
        calls = [Expression("legacy")] * (is_legacy and not is_new and depends_on_reading(reader))
        is_ordered = reader.operator in ORDERING_OPERATORS and node in reader.arguments
        if is_ordered and node.operator != "constant" and not find_declaration(reader):
            calls += filter(None, [self.find_order(reader)])
        return calls


def _format_options(call: Expression) -> str:
    if call.operator != "period":
        return "check_periods=True" if any(call.constants) else ""
    option, *others = call.constants
    return format_option(option) + (f", placeholders={others}" if others else "")


def _translate_syntax(node: ast.expr) -> Expression:
    """Return the expression of `node`, with a comparison of bands as it is written."""
    if isinstance(node, ast.Compare) and (name := ORDERING_SYNTAX.get(type(node.ops[0]))):
        return Expression(
            name, (_translate_syntax(node.left), _translate_syntax(node.comparators[0]))
        )
    with suppress(UnsupportedSyntaxError):
        return translate_node(node, may_declare_order=True)
    return NO_READER


def has_bands(comparison: Expression) -> bool:
    return any(node.operator == "cut" for node in iterate_nodes([comparison]))


def _create_rewriter(expressions: Iterable[Expression]) -> Rewriter:
    """Return one that treats each column as `expressions` do. Bands keep their own order."""
    nodes = list(iterate_nodes(expressions))
    orders = {(*list_columns(node),): call for node in nodes if (call := find_declaration(node))}
    names = list_columns(*(node for node in nodes if node.operator == "legacy"))
    return Rewriter(
        names, lambda node: None if has_bands(node) else orders.get((*list_columns(node),))
    )


def inherit_condition(text: str | None, design: Design) -> str | None:
    """Return `text` with the operators of the fitted condition, so it can be its complement."""
    where, model = design.roles.where, design.specification
    if (
        text is None
        or where is None
        or text in (model.where, model.holdout, model.fitted_condition)
    ):
        return text
    return _create_rewriter([where.expression]).rewrite_text(text)


def inherit_operators(
    model: ModelSpecification, operand_names: Container[str], saved: Design
) -> ModelSpecification:
    """Return `model` with the explicit form of each text that it repeats from `saved`."""
    rewriter, earlier = _create_rewriter(list_expressions(saved)), saved.specification
    own = model.terms or {}
    terms = {
        name: explicit
        for name, explicit in (earlier.terms or {}).items()
        for reader in (NO_READER, LABEL_READER)
        if name in operand_names and rewriter.rewrite_text(own.get(name, name), reader) == explicit
    }
    options = {name: rewriter.rewrite_text(getattr(model, name) or "") for name in TEXT_OPTIONS}
    repeated = {name: text for name, text in options.items() if text == getattr(earlier, name)}
    return replace(model, terms=own | terms or None, **repeated)
