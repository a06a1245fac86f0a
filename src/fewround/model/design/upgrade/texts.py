"""Texts with the explicit operators that the expressions of a design have."""

import ast
import re
from collections.abc import Container, Sequence
from contextlib import suppress

from msgspec.structs import replace

from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.expressions.orders import ORDER_DECLARATIONS, format_order_options, list_label_sources
from fewround.expressions.syntax import (
    ORDERING_SYNTAX,
    STRING_OR_QUOTED_NAME,
    UnsupportedSyntaxError,
    parse_syntax,
    translate_node,
)
from fewround.model.design.design import Design
from fewround.model.design.upgrade.inputs import MATCHING_OPERATORS, list_expressions
from fewround.protocol.specification import ModelSpecification

_TEXT_OPTIONS = ("where", "holdout", "exposure", "offset", "weights", "fold_by")
# The other operators convert their operands to float64, which equals the legacy reading.
_READING_OPERATORS = frozenset(
    {*MATCHING_OPERATORS, "hash", "remainder", "floor_divide", "where", "fillna", "isnull", "not"}
    | {"date", "year", "month"}
)


def depends_on_reading(node: Expression) -> bool:
    """Return whether `legacy` on a column that is an argument of `node` can change its value."""
    if node.operator != "subtract":
        return node.operator in _READING_OPERATORS
    constants = (item.constants[0] for item in node.arguments if item.operator == "constant")
    return all(isinstance(value, str) for value in constants)  # a difference of times


def upgrade_specification(design: Design, fold_names: Container[str] | None) -> ModelSpecification:
    """Return the specification that is parsed to the expressions of `design`.

    A rewritten operand becomes a named term, so its coefficients keep their names. `fold_names`
    are the columns that `fold_by` reads with `legacy`; None stands for all.
    """
    return _rewrite_specification(design.specification, design, fold_names, includes_bands=True)


def inherit_operators(
    specification: ModelSpecification, operand_names: Container[str], saved: Design
) -> ModelSpecification:
    """Return `specification` with the explicit form of each text that it repeats from `saved`."""
    earlier = saved.specification
    fold_names = None if "legacy(" in (earlier.fold_by or "") else ()
    new = _rewrite_specification(specification, saved, fold_names, includes_bands=False)
    options = {
        name: text
        for name in _TEXT_OPTIONS
        if (text := getattr(new, name)) == getattr(earlier, name)
    }
    terms = {
        key: text
        for key, text in (new.terms or {}).items()
        if key in operand_names and (earlier.terms or {}).get(key) == text
    }
    return replace(specification, terms=(specification.terms or {}) | terms or None, **options)


def inherit_condition(text: str | None, design: Design) -> str | None:
    """Return `text` with the operators of the fitted condition, so it can be its complement."""
    conditions = [design.roles.where.expression] if design.roles.where else []
    return text and _TextRewriter(conditions, includes_bands=False).rewrite_text(text)


def _rewrite_specification(
    model: ModelSpecification,
    design: Design,
    fold_names: Container[str] | None,
    includes_bands: bool,
) -> ModelSpecification:
    where, expressions = design.roles.where, list_expressions(design, includes_condition=False)
    conditions = _TextRewriter([where.expression] if where else [], includes_bands)
    values, columns = _TextRewriter(expressions, includes_bands), list_columns(*expressions)
    options: dict[str, str] = {}
    for name in _TEXT_OPTIONS[:-1]:
        if (text := getattr(model, name)) and text not in columns:
            options[name] = (conditions if name in ("where", "holdout") else values).rewrite_text(
                text
            )
    if model.fold_by:
        is_column = model.fold_by in dict(design.roles.column_types)
        options["fold_by"] = _mark_columns(model.fold_by, is_column, fold_names)
    terms = dict(model.terms or {})
    roots = {
        f.name: list_columns(f.expression)
        for f in design.factors
        if f.expression.operator == "legacy"
    }
    for name in _list_operand_names(design) if values.has_operators else ():
        text, is_column = terms.get(name, name), name in columns and name not in terms
        explicit = text if is_column else values.rewrite_text(text)
        if (explicit := _mark_columns(explicit, is_column, roots.get(name, ()))) != text:
            terms[name] = explicit
    return replace(model, terms=terms or model.terms, **options)


def _list_operand_names(design: Design) -> list[str]:
    """Return the operands of the formula. Its parser is slow to import."""
    response, offset = design.roles.response, design.roles.offset
    texts = [term.name for term in design.terms]
    texts += [offset.name.removeprefix(design.specification.offset or "")] if offset else []
    names = [item.name for item in (response, *design.factors) if item]
    for text in texts:
        depth = start = 0
        for token in re.finditer(rf"{STRING_OR_QUOTED_NAME.pattern}|[():]| \+ |$", text):
            depth += (token[0] == "(") - (token[0] == ")")
            if not depth and token[0] in (":", " + ", ""):
                names.append(text[start : token.start()])
                start = token.end()
    return list(dict.fromkeys(filter(None, names)))


def _mark_columns(text: str, is_column: bool, names: Container[str] | None) -> str:
    """Return `text` with `legacy` on each column of `names`, or on all if `names` is None."""

    class ColumnMarker(ast.NodeTransformer):
        def visit(self, node: ast.AST) -> ast.AST:
            item = _translate_operand(node)
            if item.operator == "column" and (names is None or item.constants[0] in names):
                return _create_call("legacy", node)
            if isinstance(node, ast.Call) and item.operator != "legacy":
                node.args = list(map(self.visit, node.args))  # type: ignore[arg-type]
                node.keywords = list(map(self.visit, node.keywords))  # type: ignore[arg-type]
            return node if isinstance(node, ast.Call) else self.generic_visit(node)

    source = f"Q({text!r})" if is_column and not text.isidentifier() else text
    return _transform_text(source, ColumnMarker()) or text


class _TextRewriter(ast.NodeTransformer):
    """Gives an operand in a text the operators that it has in `expressions`."""

    def __init__(self, expressions: Sequence[Expression], includes_bands: bool) -> None:
        self._nodes = set(iterate_nodes(expressions))
        self._legacy_names = list_columns(*(n for n in self._nodes if n.operator == "legacy"))
        self._orders = {
            _identify_operand(node.arguments[0]): node
            for node in iterate_nodes(expressions)
            if node.operator in ORDER_DECLARATIONS
            and (
                includes_bands
                or all(s.operator != "cut" for s in list_label_sources(*node.arguments))
            )
        }
        self.has_operators = bool(self._legacy_names or self._orders)

    def rewrite_text(self, text: str) -> str:
        return (self.has_operators and _transform_text(text, self)) or text

    def visit_Call(self, node: ast.Call) -> ast.AST:
        is_read = self._is_legacy_reader(_translate_operand(node))
        self.generic_visit(node)
        if is_read:
            node.args = list(map(self._mark_legacy, node.args))
            for keyword in node.keywords:
                keyword.value = self._mark_legacy(keyword.value)
        return node

    def visit_BinOp(self, node: ast.BinOp) -> ast.AST:
        is_read = self._is_legacy_reader(_translate_operand(node))
        self.generic_visit(node)
        if is_read:
            node.left, node.right = self._mark_legacy(node.left), self._mark_legacy(node.right)
        return node

    def visit_Compare(self, node: ast.Compare) -> ast.AST:
        operands = list(map(_translate_operand, (node.left, *node.comparators)))
        name = ORDERING_SYNTAX.get(type(node.ops[0]))
        # The parser would replace a comparison of bands by the list of their labels.
        reader = Expression(name, tuple(operands[:2])) if name else _translate_operand(node)
        if reader in self._nodes:
            return node
        self.generic_visit(node)
        sides = list(map(self._mark_legacy, (node.left, *node.comparators)))
        if name and all(item.operator not in ORDER_DECLARATIONS for item in operands):
            for index, operand in enumerate(operands):
                if order := self._orders.get(_identify_operand(operand)):
                    sides[index] = _create_call(
                        order.operator, sides[index], format_order_options(order)
                    )
        return ast.Compare(sides[0], node.ops, sides[1:])

    def _is_legacy_reader(self, reader: Expression) -> bool:
        return depends_on_reading(reader) and reader not in self._nodes

    def _mark_legacy(self, node: ast.expr) -> ast.expr:
        item = _translate_operand(node)
        is_legacy = item.operator == "column" and item.constants[0] in self._legacy_names
        return _create_call("legacy", node) if is_legacy else node


def _identify_operand(operand: Expression) -> tuple[str, ...]:
    """Return a key that ignores `legacy`, and the Unicode form of constants."""
    return (operand.operator.replace("legacy", "column"), *list_columns(operand))


def _translate_operand(node: ast.AST) -> Expression:
    """Return an expression without an operator if `node` is a list or a call such as `C(x)`."""
    with suppress(UnsupportedSyntaxError):
        if isinstance(node, ast.expr):
            return translate_node(node, may_declare_order=True)
    return Expression("")


def _create_call(name: str, argument: ast.AST, options: str = "") -> ast.expr:
    return parse_syntax(f"{name}({ast.unparse(argument)}, {options})")


def _transform_text(text: str, transformer: ast.NodeTransformer) -> str | None:
    """Return None if `text` does not change. A job that uses an invalid text refuses it."""
    with suppress(UnsupportedSyntaxError):
        original = ast.unparse(root := parse_syntax(text))
        if (result := ast.unparse(transformer.visit(root))) != original:
            return result
    return None
