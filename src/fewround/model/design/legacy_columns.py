"""The columns that a fit of release 0.4.0 or earlier must still read as that release did.

Those releases kept text in its stored Unicode form, ordered it by code point, rounded long decimals
to float64, read INT96 in UTC, and matched a float32 only with a constant of up to six digits. Saved
holdouts and levels keep their rows only in that reading.
"""

from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np
from msgspec import structs

from fewround.columns.decimals import MINIMUM_LONG_DECIMAL, parse_decimals
from fewround.columns.definitions import describe_partition, get_canonical_text
from fewround.columns.logical_types import ISO_TIME
from fewround.columns.operations import find_float32_alias, get_entries
from fewround.columns.text import compose_accents
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column, list_columns
from fewround.expressions.operands import apply_function
from fewround.expressions.orders import ORDERING_OPERATORS, find_ordered_columns
from fewround.expressions.syntax import parse_expression
from fewround.model.design.design import Design, Factor, Roles
from fewround.protocol.rows import Column
from fewround.protocol.schema import ColumnType

CURRENT_SUFFIX = "\0current"  # of the name under which a legacy column has its current reading
_TIME_OPERATORS = ("date", "year", "month", "subtract", "cut")
_MATCHING_OPERATORS = (*ORDERING_OPERATORS, "equal", "not_equal", "in", "cut", "group", "lookup")


def list_legacy_columns(design: Design) -> tuple[str, ...]:
    roles, expressions = design.roles, _list_expressions(design)
    names = set[str]().union(*map(find_ordered_columns, expressions))
    names -= {name for name, item in roles.column_types if item.kind != "text"}
    local_type = ColumnType("timestamp")
    names.update(name for name, item in roles.column_types if item.has_same_values(local_type))
    names |= _find_untyped_times(design)
    names.update(*map(_find_hashed_columns, expressions))
    names.update(list_columns(*filter(_matches_long_float32, _iterate_nodes(expressions))))
    names.update(*(list_columns(x.expression) for x in design.factors if _has_legacy_levels(x)))
    if fold_by := design.specification.fold_by:
        names.add(fold_by)  # the name of a column, or else an expression
        with suppress(RefusalError):
            names.update(list_columns(parse_expression(fold_by)))
    return tuple(sorted(names))


def restrict_text_conversions(design: Design) -> tuple[tuple[str, ColumnType], ...]:
    """Return `column_types`, without `is_declared` where a value's text could match no label.

    Those releases set it for directories such as `x=True`, although a boolean converts to `true`.
    If only some labels are spelled so, their values become `ambiguous_texts`.
    """
    types = dict(design.roles.column_types)
    for name, column_type in types.items():
        if column_type.kind == "text" and column_type.is_declared:
            labels = _list_text_labels(design, name)
            value_texts = [
                label
                for label in labels
                if label.lower() in ("true", "false")
                or describe_partition(label).type.kind != "text"
            ]
            if value_texts and all(
                describe_partition(x).has_noncanonical_text for x in value_texts
            ):
                types[name] = structs.replace(column_type, is_declared=False)
            else:
                texts = _list_ambiguous_texts(design, name)
                types[name] = structs.replace(column_type, ambiguous_texts=texts)
    return tuple(types.items())


def list_untyped_columns(design: Design) -> tuple[str, ...]:
    names = {*list_columns(*_list_expressions(design)), *design.roles.legacy_columns}
    return tuple(sorted(names - dict(design.roles.column_types).keys()))


def _list_ambiguous_texts(design: Design, name: str) -> tuple[str, ...]:
    """Return the texts such as `1` that the model has only in another spelling, such as `1.0`."""
    labels = {
        x for item in design.factors if name in list_columns(item.expression) for x in item.levels
    }
    for node in _iterate_nodes(_list_expressions(design)):
        if node.operator in _MATCHING_OPERATORS and name in list_columns(node):
            labels.update(node.constants)
            labels.update(x.constants[0] for x in node.arguments if x.operator == "constant")
    texts = {get_canonical_text(label) for label in labels if isinstance(label, str)}
    return tuple(sorted(texts.difference(labels)))


def restore_legacy_values(column: Column) -> Column:
    """Return a stored column with the numbers and the zone that the earlier releases gave it."""
    if column.is_int96:
        return replace(column, time_zone=None)
    column = replace(parse_decimals(column), exact_texts=None)
    if get_entries(column).dtype == np.uint64:
        return replace(column, is_legacy_uint64=True)
    if column.kind == "float" and get_entries(column).dtype != np.float64:
        return apply_function("float", lambda entries: entries.astype(np.float64), [column])
    return column


def list_reading_nodes(
    expressions: Sequence[Expression], names: Container[str]
) -> list[Expression]:
    """Return the nodes with a column of `names` as an argument, and the roots that are one."""
    nodes = [x for x in expressions if x.operator == "column" and x.constants[0] in names]
    for node in _iterate_nodes(expressions):
        if any(x.operator == "column" and x.constants[0] in names for x in node.arguments):
            nodes.append(node)
    return list(dict.fromkeys(nodes))


def add_evaluation_nodes(
    roles: Roles,
    fitted: Sequence[Design],
    conditions: Sequence[Expression],
    values: Sequence[Expression] = (),
) -> Roles:
    """Give the current reading to the nodes that an evaluation of `fitted` adds.

    A column that selected the fitted rows keeps its reading, so that a condition can select their
    complement. So does its order, if that selected them.
    """
    names, saved_conditions, saved_values = roles.legacy_columns, set(), set()
    for design in fitted:
        saved = design.roles
        nodes = list_reading_nodes(
            [saved.where.expression] if saved.where else [], saved.legacy_columns
        )
        saved_conditions |= set(nodes).difference(saved.new_condition_nodes)
        unfiltered = structs.replace(design, roles=structs.replace(saved, where=None))
        saved_values |= set(list_reading_nodes(_list_expressions(unfiltered), names))
    selecting_names = set(list_columns(*saved_conditions)).intersection(names)
    unordered_names = {name for name, item in roles.column_types if item.kind == "text"}
    unordered_names.difference_update(*map(find_ordered_columns, saved_conditions))

    def is_new(node: Expression) -> bool:
        kept_names = selecting_names - unordered_names.intersection(find_ordered_columns(node))
        return kept_names.isdisjoint(list_columns(node))

    new_values = (x for x in list_reading_nodes(values, names) if x not in saved_values)
    new_conditions = filter(is_new, list_reading_nodes(conditions, names))
    return structs.replace(
        roles,
        new_condition_nodes=(*roles.new_condition_nodes, *new_conditions),
        new_value_nodes=(*roles.new_value_nodes, *filter(is_new, new_values)),
    )


def rename_current_columns(
    expression: Expression, new_nodes: Container[Expression], names: Container[str]
) -> Expression:
    """Append `CURRENT_SUFFIX` to each of `names` that one of `new_nodes` reads."""

    def rename_columns(node: Expression, reader: Expression) -> Expression:
        if node.operator != "column":
            arguments = tuple(rename_columns(argument, node) for argument in node.arguments)
            return Expression(node.operator, arguments, node.constants)
        is_current = node.constants[0] in names and reader in new_nodes
        return create_column(f"{node.constants[0]}{CURRENT_SUFFIX}") if is_current else node

    return rename_columns(expression, expression)


def _list_expressions(design: Design) -> list[Expression]:
    roles = design.roles
    inputs = (roles.response, roles.exposure, roles.offset, roles.weights, roles.where)
    expressions = [item.expression for item in inputs if item]
    expressions += [factor.expression for factor in design.factors]
    return expressions + [variable.expression for variable in design.variables]


def _iterate_nodes(expressions: Iterable[Expression]) -> Iterator[Expression]:
    for expression in expressions:
        yield expression
        yield from _iterate_nodes(expression.arguments)


def _list_text_labels(design: Design, name: str) -> list[str]:
    """Return the levels of column `name`, and the constants that it is matched against."""
    factors = (x for x in design.factors if _is_column(x.expression, name))
    labels = [level for factor in factors for level in factor.levels]
    for node in _iterate_nodes(_list_expressions(design)):
        is_operand = any(_is_column(argument, name) for argument in node.arguments)
        if is_operand and node.operator not in ORDERING_OPERATORS:
            labels += node.constants
            labels += [x.constants[0] for x in node.arguments if x.operator == "constant"]
    return [label for label in labels if isinstance(label, str)]


def _is_column(expression: Expression, name: str) -> bool:
    return expression.operator == "column" and expression.constants[0] == name


def _find_untyped_times(design: Design) -> set[str]:
    """Return the columns that may be timestamps without a zone, whose type 0.3.0 did not save."""
    if design.roles.ignores_logical_types:
        return set()
    expressions = _list_expressions(design)
    untyped = set(list_columns(*expressions)) - dict(design.roles.column_types).keys()
    names = {x for x in untyped if any(map(ISO_TIME.fullmatch, _list_text_labels(design, x)))}
    for node in _iterate_nodes(expressions):
        has_date_operand = any(argument.operator == "date" for argument in node.arguments)
        if has_date_operand or node.operator in _TIME_OPERATORS:
            names.update(list_columns(node))
    return names & untyped


def find_hashed_selection_columns(roles: Roles) -> set[str]:
    return set(_find_hashed_columns(roles.where.expression) if roles.where else ())


def _find_hashed_columns(expression: Expression) -> Iterator[str]:
    """`policy_id % 10` selects a holdout as `hash` does."""
    if expression.operator in ("hash", "remainder"):
        yield from list_columns(expression)
    else:
        for argument in expression.arguments:
            yield from _find_hashed_columns(argument)


def _matches_long_float32(node: Expression) -> bool:
    """Return whether a constant of `node` equals a float32, but not that float32 as a float64."""
    constants = [x.constants[0] for x in node.arguments if x.operator == "constant"]
    return node.operator in _MATCHING_OPERATORS and any(
        find_float32_alias(x, np.dtype(np.float32)) != find_float32_alias(x, np.dtype(np.float64))
        for x in (*constants, *node.constants)
        if isinstance(x, int | float)
    )


def _has_legacy_levels(factor: Factor) -> bool:
    return len(set(map(compose_accents, factor.levels))) < len(factor.levels) or any(
        isinstance(level, int | float) and abs(level) >= MINIMUM_LONG_DECIMAL
        for level in factor.levels
    )
