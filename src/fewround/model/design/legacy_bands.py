"""`<` and `>` on the bands of `cut`, which release 0.4.0 and earlier compared by code point.

A saved expression still has that meaning, but its text is now parsed with the order of the bands.
"""

import ast
import operator
from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from fewround.columns.text import compose_accents
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression
from fewround.expressions.orders import ORDER_PRESERVING_OPERATORS, ORDERING_OPERATORS
from fewround.expressions.syntax import (
    UnsupportedSyntaxError,
    order_bands,
    parse_syntax,
    translate_node,
)
from fewround.model.design.design import Design
from fewround.model.design.saved import load_model
from fewround.model.design.selection import list_role_inputs
from fewround.protocol.aggregate import Label
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import ModelSpecification

_OPERATOR_NAMES = dict(zip((ast.Lt, ast.LtE, ast.Gt, ast.GtE), ORDERING_OPERATORS, strict=True))
_COMPARATORS = dict(
    zip(ORDERING_OPERATORS, (operator.lt, operator.le, operator.gt, operator.ge), strict=True)
)


def upgrade_conditions(fit: SavedFit) -> SavedFit:
    """Return `fit` with a `where` and a `holdout` whose texts still select its rows."""
    texts = {x: upgrade_condition(fit, getattr(fit.model, x)) for x in ("where", "holdout")}
    model, specification = replace(fit.model, **texts), fit.design.get("specification")
    if model == fit.model or not isinstance(specification, dict):
        return fit
    return replace(fit, model=model, design=fit.design | {"specification": specification | texts})


def upgrade_condition(fit: SavedFit | FitResult, text: str | None) -> str | None:
    """Return the condition `text` of `fit` with `in [...]` for each comparison that changed."""
    roles = fit.design.get("roles")
    if text is None or not isinstance(roles, dict) or "legacy_columns" in roles:
        return text
    return rewrite_comparisons(text)


def rewrite_comparisons(text: str) -> str:
    """Return `text` with `in [...]` for each comparison whose result by code point differs."""
    rewriter = _ComparisonRewriter()
    try:
        root = rewriter.visit(parse_syntax(text))
    except UnsupportedSyntaxError:  # the job refuses `text` if it uses it
        return text
    return ast.unparse(root) if rewriter.has_changes else text


def check_band_comparisons(fit: SavedFit) -> None:
    """Refuse a term or a role of `fit` whose meaning `restore_band_comparisons` cannot restore."""
    inputs = list_saved_inputs(load_model(fit)[0])
    saved = map_saved_comparisons(expression for _, expression in inputs)
    parsed = {comparison: key for key, comparison in saved.items()}
    for name, expression in inputs:
        if not may_compare_bands(name, fit.model):
            continue
        reparsed = replace_nodes(expression, parsed)
        if _has_changed_comparison([reparsed]) or replace_nodes(reparsed, saved) != expression:
            message = (
                f"The saved fit compares the bands in {name} by code point, but < and > now follow"
                " the order of the bands. List the labels with `in [...]`, and run `fit`."
            )
            raise RefusalError("invalid_model", message, [name])


def may_compare_bands(name: str, specification: ModelSpecification) -> bool:
    """Return False if neither the input `name` nor a named term in it is written with < or >."""
    definitions = (text for key, text in (specification.terms or {}).items() if key in name)
    return any("<" in text or ">" in text for text in (name, *definitions))


def list_saved_inputs(design: Design) -> list[tuple[str, Expression]]:
    inputs = [(x.name, x.expression) for x in list_role_inputs(design.roles)]
    inputs += [(x.name, x.expression) for x in design.factors]
    return inputs + [(x.name, x.expression) for x in design.variables]


def map_saved_comparisons(expressions: Iterable[Expression]) -> dict[Expression, Expression]:
    """Return each changed comparison, by the expression to which its text is now parsed."""
    saved = {}
    for item in expressions:
        if not _create_legacy_test(item):
            saved.update(map_saved_comparisons(item.arguments))
        elif _has_composed_text(item):  # the parser composes it
            with suppress(UnsupportedSyntaxError):
                saved[order_bands(item)] = item
    return saved


def _has_composed_text(expression: Expression) -> bool:
    is_composed = all(compose_accents(item) == item for item in expression.constants)
    return is_composed and all(map(_has_composed_text, expression.arguments))


def replace_nodes(expression: Expression, nodes: Mapping[Expression, Expression]) -> Expression:
    if not nodes or expression in nodes:
        return nodes.get(expression, expression)
    arguments = tuple(replace_nodes(argument, nodes) for argument in expression.arguments)
    return Expression(expression.operator, arguments, expression.constants)


class _ComparisonRewriter(ast.NodeTransformer):
    has_changes = False

    def visit_Compare(self, node: ast.Compare) -> ast.expr:
        self.generic_visit(node)
        pairs = zip([node.left, *node.comparators], node.ops, node.comparators, strict=False)
        tests = [self._rewrite_comparison(*pair) for pair in pairs]
        return tests[0] if len(tests) == 1 else ast.BoolOp(ast.And(), tests)

    def _rewrite_comparison(self, left: ast.expr, relation: ast.cmpop, right: ast.expr) -> ast.expr:
        name = _OPERATOR_NAMES.get(type(relation))
        if name and (
            test := _create_legacy_test(Expression(name, tuple(map(translate_node, (left, right)))))
        ):
            self.has_changes = True
            index, is_selected = test
            labels = [label for label in is_selected if is_selected[label]]
            members = ast.List([ast.Constant(label) for label in labels or is_selected], ast.Load())
            return ast.Compare(
                (left, right)[index], [ast.In() if labels else ast.NotIn()], [members]
            )
        return ast.Compare(left, [relation], [right])


def _has_changed_comparison(expressions: Iterable[Expression]) -> bool:
    """One that is no longer valid has no new meaning; see `ParsedModel.legacy_operands`."""
    for item in expressions:
        with suppress(UnsupportedSyntaxError):
            if order_bands(item) is not item and _create_legacy_test(item):
                return True
        if _has_changed_comparison(item.arguments):
            return True
    return False


def _create_legacy_test(comparison: Expression) -> tuple[int, dict[str, bool]] | None:
    """Return the bands' argument index and each label's result by code point, if that changed."""
    compare = _COMPARATORS.get(comparison.operator)
    if compare is None:
        return None
    index = int(comparison.arguments[0].operator == "constant")
    labels, limit = _list_labels(comparison.arguments[index]), comparison.arguments[1 - index]
    if limit.operator != "constant" or not all(
        isinstance(label, str) for label in (*labels, *limit.constants)
    ):
        return None
    text = str(limit.constants[0])
    results = {x: bool(compare(text, x) if index else compare(x, text)) for x in map(str, labels)}
    try:
        test = order_bands(comparison)
    except UnsupportedSyntaxError:
        return index, results
    if test is comparison:
        return None
    is_negated = test.operator == "not"
    members = (test.arguments[0] if is_negated else test).constants
    current_results = {label: (label in members) != is_negated for label in results}
    return None if current_results == results else (index, results)


def _list_labels(expression: Expression) -> list[Label]:
    """Return the labels that `expression` may return, with None for any unknown ones."""
    if expression.operator == "cut":
        return list(expression.constants[3::2])
    if expression.operator not in ("constant", *ORDER_PRESERVING_OPERATORS):
        return [None]
    labels = [label for argument in expression.arguments[-2:] for label in _list_labels(argument)]
    return [*(label for label in expression.constants[::2] if label is not None), *labels]
