"""The `legacy` and `code_points` that keep the meaning of an earlier release (docs/formulas.md)."""

import re
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.columns.decimals import MINIMUM_LONG_DECIMAL
from fewround.columns.logical_types import ISO_TIME
from fewround.columns.operations import find_float32_alias
from fewround.columns.text import compose_accents
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns, list_constants
from fewround.expressions.orders import ORDERING_OPERATORS, list_label_sources
from fewround.expressions.period_formats import list_formats, parse_period
from fewround.expressions.syntax import STRING_OR_QUOTED_NAME, UnsupportedSyntaxError, order_bands
from fewround.model.design.design import Design
from fewround.model.design.upgrade import rewriter
from fewround.model.design.upgrade.inputs import list_expressions, list_text_labels, map_expressions
from fewround.model.design.upgrade.rewriter import LABEL_READER, NO_READER, Rewriter
from fewround.protocol.schema import ColumnTypes
from fewround.protocol.specification import ModelSpecification


class _SavedReadings(msgspec.Struct):
    """What 0.5.0 saved of a model that it had taken from an earlier fit."""

    legacy_columns: frozenset[str] | None = None  # None up to 0.4.0
    new_condition_nodes: frozenset[Expression] = frozenset()  # these had the reading of 0.5.0
    new_value_nodes: frozenset[Expression] = frozenset()
    ignores_logical_types: bool = True  # the model is from 0.2.0


def upgrade_expressions(design: Design, saved_roles: Mapping[str, Any]) -> Design:
    """Return `design` with the explicit operators, in its expressions and in their texts."""
    saved, types = msgspec.convert(saved_roles, _SavedReadings), dict(design.roles.column_types)
    nodes = set(iterate_nodes(list_expressions(design)))
    label_names = _find_label_columns(design, nodes, saved.ignores_logical_types)
    names = label_names.union(*(list_columns(node) for node in nodes if _has_changed(node, types)))
    if saved.legacy_columns is not None:
        names |= {name for name, item in types.items() if item.kind == "timestamp"}
        names &= saved.legacy_columns

    def find_order(new_nodes: frozenset[Expression], node: Expression) -> Expression | None:
        """Return the order in which `node` compared text, unless that is still the default."""
        with suppress(UnsupportedSyntaxError):
            if saved.legacy_columns is not None and node not in nodes and order_bands(node) != node:
                return None  # a text of 0.5.0 that compares bands
        if not _orders_text(node, types) or (_has_date(node) and not saved.ignores_logical_types):
            return None
        own = set(list_columns(node)) - (set() if node in new_nodes else names)
        if order := max((types[name].order or () for name in own & types.keys()), default=()):
            return _find_unpadded_periods(order)
        return Expression("code_points", constants=(not saved.ignores_logical_types,))

    conditions, values = (
        Rewriter(names, partial(find_order, new_nodes), new_nodes)
        for new_nodes in (saved.new_condition_nodes, saved.new_value_nodes)
    )
    readers = {
        item.name: LABEL_READER if label_names & {*list_columns(item.expression)} else NO_READER
        for item in design.factors
    }
    factors = tuple(
        replace(item, expression=values.rewrite_expression(item.expression, readers[item.name]))
        for item in design.factors
    )
    upgraded: Design = map_expressions(design, values.rewrite_expression)
    where = map_expressions(design.roles.where, conditions.rewrite_expression)
    # The order () stood for code points.
    pairs = tuple((name, replace(item, order=item.order or None)) for name, item in types.items())
    roles = replace(upgraded.roles, where=where, column_types=pairs)
    specification = _rewrite_texts(design, conditions, values, readers)
    return replace(upgraded, specification=specification, roles=roles, factors=factors)


def _rewrite_texts(
    design: Design, conditions: Rewriter, values: Rewriter, readers: Mapping[str, Expression]
) -> ModelSpecification:
    """A rewritten operand becomes a named term, so its coefficients keep their names."""
    model, columns = design.specification, list_columns(*list_expressions(design))
    options = {
        name: (conditions if name in ("where", "holdout") else values).rewrite_text(text)
        for name in rewriter.TEXT_OPTIONS
        if (text := getattr(model, name)) and text not in columns
    }
    terms = dict(model.terms or {})
    for name in _list_operand_names(design):
        text = terms.get(name, f"Q({name!r})" if name in columns else name)
        if (explicit := values.rewrite_text(text, readers.get(name, NO_READER))) != text:
            terms[name] = explicit
    return replace(model, terms=terms or model.terms, **options)


def _list_operand_names(design: Design) -> list[str]:
    """Return the operands of the formula. Its parser is slow to import."""
    texts, offset = [term.name for term in design.terms], design.roles.offset
    texts += [offset.name.removeprefix(design.specification.offset or "")] if offset else []
    names = [item.name for item in (design.roles.response, *design.factors) if item]
    for text in texts:
        depth = start = 0
        for token in re.finditer(rf"{STRING_OR_QUOTED_NAME.pattern}|[():]| \+ |$", text):
            depth += (token[0] == "(") - (token[0] == ")")
            if not depth and token[0] in (":", " + ", ""):
                names.append(text[start : token.start()])
                start = token.end()
    return list(dict.fromkeys(filter(None, names)))


def _orders_text(node: Expression, types: ColumnTypes) -> bool:
    def may_be_text(source: Expression) -> bool:
        value = next(iter(source.constants), None)
        if source.operator == "column":
            return value not in types or types[str(value)].kind in ("text", "mixed")
        return isinstance(value, str) or source.operator in ("cut", "group")

    sources = map(list_label_sources, node.arguments)
    return node.operator in ORDERING_OPERATORS and all(any(map(may_be_text, s)) for s in sources)


def _has_date(node: Expression) -> bool:
    has_call = any(item.operator == "date" for item in node.arguments)
    return has_call or any(ISO_TIME.fullmatch(str(value)) for value in list_constants(node))


def _find_unpadded_periods(order: tuple[str, ...]) -> Expression | None:
    """Return `period` for an order such as 2024M8, 2024M9, which also covered 2024M10."""
    for item in map(str, list_formats(order, "Yn")):
        positions = [parse_period(item, label) or 0 for label in order]
        if re.fullmatch("%Y([-/ ]?[MW]|[-/ ])%n", item) and positions == sorted(positions):
            return Expression("period", constants=(item,))
    return None


def _has_changed(node: Expression, types: ColumnTypes) -> bool:
    """Return whether `node` is a hash, orders text, or matches a float32 of seven digits."""
    numbers = (k for k in (*list_constants(node), *node.constants) if isinstance(k, int | float))
    aliases = ({find_float32_alias(k, np.dtype(name)) for name in ("f4", "f8")} for k in numbers)
    return (
        node.operator in ("hash", "remainder")  # `policy_id % 10` also selects a holdout
        or (node.operator in rewriter.MATCHING_OPERATORS and max(map(len, aliases), default=1) > 1)
        or (_orders_text(node, types) and not _has_date(node))
    )


def _find_label_columns(design: Design, nodes: set[Expression], ignores_zones: bool) -> set[str]:
    """Return the columns with other labels now: times without a zone, whose type 0.3.0 did not
    save, long decimals, and text in two Unicode forms.
    """
    types = dict(design.roles.column_types)
    untyped = set() if ignores_zones else set(list_columns(*nodes)) - types.keys()
    names = {key for key in untyped if any(map(ISO_TIME.fullmatch, list_text_labels(design, key)))}
    for node in nodes:
        is_time = node.operator in (*rewriter.TIME_OPERATORS, "subtract") or _has_date(node)
        if is_time and rewriter.depends_on_reading(node):
            names |= untyped.intersection(list_columns(node))
    for item in design.factors:
        numbers = (abs(level) for level in item.levels if isinstance(level, int | float))
        has_two_forms = len(set(map(compose_accents, item.levels))) < len(item.levels)
        if has_two_forms or max(numbers, default=0) >= MINIMUM_LONG_DECIMAL:
            names.update(list_columns(item.expression))
    return names | {key for key, t in types.items() if t.kind == "timestamp" and not t.time_zone}
