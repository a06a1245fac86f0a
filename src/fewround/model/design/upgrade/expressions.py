"""The explicit operators that give the expressions of an earlier release their meaning.

`code_points(x) < y` orders text as all releases up to 0.5.0 did by default. `legacy(x)` reads a
column as those up to 0.4.0 did: text in its stored Unicode form, long decimals rounded to float64,
float32 widened, and INT96 in UTC.
"""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.columns.decimals import MINIMUM_LONG_DECIMAL
from fewround.columns.logical_types import ISO_TIME
from fewround.columns.operations import find_float32_alias
from fewround.columns.text import compose_accents
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.expressions.orders import ORDERING_OPERATORS, list_label_sources
from fewround.expressions.period_formats import list_formats, parse_period
from fewround.model.design.design import Design, Factor, Input
from fewround.model.design.upgrade.inputs import (
    MATCHING_OPERATORS,
    list_expressions,
    list_text_labels,
    map_values,
)
from fewround.model.design.upgrade.texts import depends_on_reading, upgrade_specification
from fewround.protocol.schema import ColumnType

_TIME_OPERATORS = ("date", "year", "month", "subtract")


class _SavedReadings(msgspec.Struct):
    """What 0.5.0 saved of a model that it had taken from an earlier fit."""

    legacy_columns: frozenset[str] | None = None  # None up to 0.4.0
    new_condition_nodes: frozenset[Expression] = frozenset()  # these had the reading of 0.5.0
    new_value_nodes: frozenset[Expression] = frozenset()
    ignores_logical_types: bool = True  # the model is from 0.2.0


def upgrade_expressions(design: Design, saved_roles: Mapping[str, Any]) -> Design:
    """Return `design` with the explicit operators, in its expressions and in their texts."""
    saved, types = msgspec.convert(saved_roles, _SavedReadings), dict(design.roles.column_types)
    label_names = _find_local_times(design, saved.ignores_logical_types).union(
        *(list_columns(item.expression) for item in design.factors if _has_legacy_levels(item))
    )
    nodes = iterate_nodes(list_expressions(design))
    names = label_names.union(*(_find_changed_columns(node, types) for node in nodes))
    if saved.legacy_columns is not None:
        times = {name for name, item in types.items() if item.kind == "timestamp"}
        names = (names | times) & saved.legacy_columns
    checks_periods = not saved.ignores_logical_types
    rewriter = _Rewriter(types, names, saved.new_value_nodes, checks_periods)
    design = map_values(design, rewriter.rewrite_expression)
    factors = (rewriter.rewrite_factor(item, label_names) for item in design.factors)
    design = replace(design, factors=tuple(factors))
    if where := design.roles.where:
        rewriter = _Rewriter(types, names, saved.new_condition_nodes, checks_periods)
        where = Input(where.name, rewriter.rewrite_expression(where.expression))
    # The order () stood for code points.
    pairs = tuple((name, replace(item, order=item.order or None)) for name, item in types.items())
    design = replace(design, roles=replace(design.roles, where=where, column_types=pairs))
    return replace(design, specification=upgrade_specification(design, saved.legacy_columns))


@dataclass(frozen=True, slots=True)
class _Rewriter:
    types: Mapping[str, ColumnType]
    legacy_names: set[str]
    new_nodes: frozenset[Expression]
    checks_periods: bool  # False for release 0.2.0, which ordered even dates by code point

    def rewrite_expression(self, node: Expression) -> Expression:
        arguments = list(map(self.rewrite_expression, node.arguments))
        if depends_on_reading(node) and node not in self.new_nodes:
            arguments = [self._mark_legacy(item) for item in arguments]
        if _orders_text(node, self.types) and not (self.checks_periods and _has_date(node)):
            arguments = self._declare_order(arguments)
        return Expression(node.operator, tuple(arguments), node.constants)

    def rewrite_factor(self, factor: Factor, label_names: set[str]) -> Factor:
        root = factor.expression
        if root in self.new_nodes or label_names.isdisjoint(list_columns(root)):
            return factor
        return replace(factor, expression=self._mark_legacy(root))

    def _mark_legacy(self, node: Expression) -> Expression:
        is_legacy = node.operator == "column" and node.constants[0] in self.legacy_names
        return Expression("legacy", (node,)) if is_legacy else node

    def _declare_order(self, operands: list[Expression]) -> list[Expression]:
        """Return `operands` with the order in which they were compared, unless a type has it."""
        sources = [item for operand in operands for item in list_label_sources(operand)]
        names = [str(item.constants[0]) for item in sources if item.operator == "column"]
        order = max((self.types[key].order or () for key in names if key in self.types), default=())
        declaration = Expression("code_points", constants=(self.checks_periods,))
        if order:
            if not (period_format := _find_unpadded_format(order)):
                return operands
            declaration = Expression("period", constants=(period_format,))
        return [
            item if item.operator == "constant" else replace(declaration, arguments=(item,))
            for item in operands
        ]


def _orders_text(node: Expression, types: Mapping[str, ColumnType]) -> bool:
    """Return whether `node` may order text."""

    def may_be_text(source: Expression) -> bool:
        value = source.constants[0] if source.constants else None
        if source.operator == "column":
            return types.get(str(value), ColumnType("text")).kind in ("text", "mixed")
        if source.operator == "constant":
            return isinstance(value, str)
        return source.operator in ("cut", "group")

    return node.operator in ORDERING_OPERATORS and all(
        any(map(may_be_text, list_label_sources(item))) for item in node.arguments
    )


def _has_date(node: Expression) -> bool:
    constants = (item.constants[0] for item in node.arguments if item.operator == "constant")
    return any(ISO_TIME.fullmatch(str(constant)) for constant in constants)


def _find_unpadded_format(order: tuple[str, ...]) -> str | None:
    """Return the format of ascending periods such as 2024M9, whose order covered any other one."""
    for item in map(str, list_formats(order, ["Yn"])):
        positions = [parse_period(item, label) or 0 for label in order]
        is_numbered = re.fullmatch("%Y([-/ ]?[MW]|[-/ ])%n", item)
        if is_numbered and positions == sorted(positions):
            return item
    return None


def _find_changed_columns(node: Expression, types: Mapping[str, ColumnType]) -> list[str]:
    """Return the columns of a hash, of ordered text, or of a match with a long float32."""
    constants = [item.constants[0] for item in node.arguments if item.operator == "constant"]
    matches_long_float32 = node.operator in MATCHING_OPERATORS and any(
        find_float32_alias(value, np.dtype(np.float32))
        != find_float32_alias(value, np.dtype(np.float64))
        for value in (*constants, *node.constants)
        if isinstance(value, int | float)
    )
    is_hash = node.operator in ("hash", "remainder")  # `policy_id % 10` also selects a holdout
    is_changed = (
        is_hash or matches_long_float32 or (_orders_text(node, types) and not _has_date(node))
    )
    return list_columns(node) if is_changed else []


def _find_local_times(design: Design, ignores_zones: bool) -> set[str]:
    """Return the columns that may be timestamps without a zone. 0.3.0 did not save that type."""
    types, expressions = dict(design.roles.column_types), list_expressions(design)
    local = {name for name, item in types.items() if item.has_same_values(ColumnType("timestamp"))}
    if ignores_zones:
        return local
    untyped = set(list_columns(*expressions)) - types.keys()
    names = {key for key in untyped if any(map(ISO_TIME.fullmatch, list_text_labels(design, key)))}
    for node in iterate_nodes(expressions):
        has_date = _has_date(node) or any(item.operator == "date" for item in node.arguments)
        if has_date or (node.operator in _TIME_OPERATORS and depends_on_reading(node)):
            names.update(list_columns(node))
    return local | (names & untyped)


def _has_legacy_levels(factor: Factor) -> bool:
    return len(set(map(compose_accents, factor.levels))) < len(factor.levels) or any(
        isinstance(level, int | float) and abs(level) >= MINIMUM_LONG_DECIMAL
        for level in factor.levels
    )
