"""The columns that a fit of release 0.4.0 or earlier must still read as that release did.

Those releases kept text in its stored Unicode form, ordered it by code point, rounded long decimals
to float64, and read INT96 in UTC. Saved holdouts and levels keep their rows only in that reading.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

import numpy as np

from fewround.columns.decimals import MINIMUM_LONG_DECIMAL, parse_decimals
from fewround.columns.operations import get_entries
from fewround.columns.text import compose_accents
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, list_columns
from fewround.expressions.operands import apply_function
from fewround.expressions.orders import find_ordered_columns
from fewround.expressions.syntax import parse_expression
from fewround.model.design.design import Design, Factor
from fewround.protocol.rows import Column
from fewround.protocol.schema import ColumnType


def list_legacy_columns(design: Design) -> tuple[str, ...]:
    roles = design.roles
    inputs = (roles.response, roles.exposure, roles.offset, roles.weights, roles.where)
    expressions = [item.expression for item in inputs if item]
    expressions += [factor.expression for factor in design.factors]
    expressions += [variable.expression for variable in design.variables]
    names = set[str]().union(*map(find_ordered_columns, expressions))
    names -= {name for name, item in roles.column_types if item.kind != "text"}
    local_type = ColumnType("timestamp")
    names.update(name for name, item in roles.column_types if item.has_same_values(local_type))
    names.update(*map(_find_hashed_columns, expressions))
    names.update(*(list_columns(x.expression) for x in design.factors if _has_legacy_levels(x)))
    if fold_by := design.specification.fold_by:
        names.add(fold_by)  # the name of a column, or else an expression
        with suppress(RefusalError):
            names.update(list_columns(parse_expression(fold_by)))
    return tuple(sorted(names))


def restore_legacy_values(column: Column) -> Column:
    """Return a stored column with the decimals and the zone that the earlier releases gave it."""
    if column.is_int96:
        return replace(column, time_zone=None)
    column = replace(parse_decimals(column), exact_texts=None)
    if column.kind == "float" and get_entries(column).dtype.kind != "f":
        return apply_function("float", lambda entries: entries.astype(np.float64), [column])
    return column


def _find_hashed_columns(expression: Expression) -> Iterator[str]:
    """`policy_id % 10` selects a holdout as `hash` does."""
    if expression.operator in ("hash", "remainder"):
        yield from list_columns(expression)
    else:
        for argument in expression.arguments:
            yield from _find_hashed_columns(argument)


def _has_legacy_levels(factor: Factor) -> bool:
    return len(set(map(compose_accents, factor.levels))) < len(factor.levels) or any(
        isinstance(level, int | float) and abs(level) >= MINIMUM_LONG_DECIMAL
        for level in factor.levels
    )
