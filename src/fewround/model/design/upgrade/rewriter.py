"""The insertion of `legacy` and of declarations of order, in expressions and in their texts."""

import ast
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from fewround.expressions import syntax
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns, list_constants
from fewround.expressions.orders import ORDERING_OPERATORS, find_declaration
from fewround.expressions.period_formats import format_option
from fewround.model.design.design import Design
from fewround.model.design.upgrade.inputs import list_expressions
from fewround.protocol.specification import ModelSpecification

TEXT_OPTIONS = ("where", "holdout", "exposure", "offset", "weights")
MATCHING_OPERATORS = (*ORDERING_OPERATORS, "equal", "not_equal", "in", "cut", "group", "lookup")
TIME_OPERATORS = ("date", "year", "month")
NO_READER, LABEL_READER = Expression(""), Expression("in")  # the latter for the root of a factor
# The other operators convert their operands to float64, which equals the legacy reading.
_READING_OPERATORS = ("hash", "remainder", "floor_divide", "where", "fillna", "isnull", "not")


def depends_on_reading(node: Expression) -> bool:
    """Return whether `legacy` on a column that is an argument of `node` can change its value."""
    if node.operator == "subtract":  # of times, unless it shifts a number
        return all(isinstance(value, str) for value in list_constants(node))
    return node.operator in (*_READING_OPERATORS, *MATCHING_OPERATORS, *TIME_OPERATORS)


@dataclass(frozen=True, slots=True)
class Rewriter:
    """Its methods take the `reader`: the node of which the text or expression is an argument."""

    legacy_names: Container[str]
    find_order: Callable[[Expression], Expression | None]  # the declaration for a comparison
    new_nodes: Container[Expression] = ()  # their columns keep the present reading

    def rewrite_expression(self, node: Expression, reader: Expression = NO_READER) -> Expression:
        arguments = tuple(self.rewrite_expression(item, node) for item in node.arguments)
        result = replace(node, arguments=arguments)
        for call in self._list_calls(node, reader):
            result = replace(call, arguments=(result,))
        return result

    def rewrite_text(self, text: str, reader: Expression = NO_READER) -> str:
        with suppress(syntax.UnsupportedSyntaxError):  # a job that uses such a text refuses it
            original = ast.unparse(root := syntax.parse_syntax(text))
            if (result := ast.unparse(self._rewrite_syntax(root, reader))) != original:
                return result
        return text

    def _rewrite_syntax(self, node: Any, reader: Expression) -> Any:
        if isinstance(node, list):
            return [self._rewrite_syntax(child, reader) for child in node]
        item = _translate_syntax(node)  # a keyword, or a call such as `C(x)`, has no operator
        if isinstance(node, ast.AST) and item.operator != "column":
            for name in set(node._fields) - {"func"}:
                child = self._rewrite_syntax(getattr(node, name), item if item.operator else reader)
                setattr(node, name, child)
        for call in self._list_calls(item, reader):
            option, *others = call.constants or (False,)
            options = format_option(option) if call.operator == "period" else "check_periods=True"
            options += f", placeholders={others}" if others else ""
            text = f"{call.operator}({ast.unparse(node)}, {options if option else ''})"
            node = syntax.parse_syntax(text)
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


def _translate_syntax(node: Any) -> Expression:
    """Return the expression of `node`, with a comparison of bands as it is written."""
    if isinstance(node, ast.Compare) and (name := syntax.ORDERING_SYNTAX.get(type(node.ops[0]))):
        return Expression(name, tuple(map(_translate_syntax, (node.left, node.comparators[0]))))
    with suppress(syntax.UnsupportedSyntaxError):
        if isinstance(node, ast.expr):
            return syntax.translate_node(node, may_declare_order=True)
    return NO_READER


def _create_rewriter(expressions: Iterable[Expression]) -> Rewriter:
    """Return one that treats each column as `expressions` do, except for the order of bands."""
    nodes = list(iterate_nodes(expressions))
    plain = (node for node in nodes if all(n.operator != "cut" for n in iterate_nodes([node])))
    orders = {(*list_columns(node),): call for node in plain if (call := find_declaration(node))}
    names = list_columns(*(node for node in nodes if node.operator == "legacy"))
    return Rewriter(names, lambda node: orders.get((*list_columns(node),)))


def inherit_condition(text: str | None, design: Design) -> str | None:
    """Return `text` with the operators of the fitted condition, so it can be its complement."""
    where, model = design.roles.where, design.specification
    is_saved = text in (model.where, model.holdout, model.fitted_condition)
    if is_saved or not (text and where):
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
