"""How a model uses its columns, from which a worker chooses their roles in a segment."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache

import numpy as np

from fewround.columns.construction import create_null_column
from fewround.columns.operations import get_values
from fewround.expressions.conditions import split_conjunction
from fewround.expressions.interpreter import evaluate_expression
from fewround.expressions.nodes import Expression, list_columns
from fewround.expressions.operands import EvaluationError
from fewround.model.design.design import Design, Input, Roles
from fewround.protocol.rows import Column
from fewround.segments.format import SegmentHints

_DEFAULT_COLUMNS = Column("integer", np.zeros(1, np.uint8)), create_null_column(1)


def list_expressions(design: Design) -> list[Expression]:
    """Return those of the factors and of the variables."""
    return [x.expression for x in design.factors] + [x.expression for x in design.variables]


def create_design_hints(design: Design) -> SegmentHints:
    factors, numbers = (
        [x.expression for x in items] for items in (design.factors, design.variables)
    )
    return create_hints(design.roles, factors, numbers)


def create_hints(
    roles: Roles, factors: Iterable[Expression], numbers: Iterable[Expression]
) -> SegmentHints:
    """Return the hints of a pass that evaluates `roles`, `factors` and `numbers`."""
    required = list_required_names(roles)
    factor_names = {*list_columns(*factors), *(_list_names(roles.where) - required)}
    number_names = set(list_columns(*numbers))
    measure_names = _list_names(roles.exposure, roles.offset, roles.weights, *roles.multipliers)
    return SegmentHints(
        key_names=frozenset(factor_names | number_names),
        measure_names=frozenset(measure_names),
        response_names=frozenset(_list_names(roles.response) | required),
        numeric_names=frozenset(number_names - factor_names),
    )


def list_required_names(roles: Roles) -> set[str]:
    """Return the columns whose sparse table may have every row that `roles` read."""
    return {name for x in iterate_requirements(roles) for name in _list_sparse_candidates(x)}


def iterate_requirements(roles: Roles) -> Iterator[Expression]:
    """Yield expressions that are neither false nor zero in any row that a model reads.

    Without `where`, that is the first multiplier, which may be a claim count.
    """
    if roles.where:
        yield from split_conjunction(roles.where.expression)
    elif roles.multipliers and roles.multipliers[0] != roles.exposure:
        yield roles.multipliers[0].expression


def is_zero(column: Column) -> bool:
    """Return whether the only row of `column` is false or zero."""
    return column.nulls is None and column.kind != "string" and not get_values(column)[0]


@lru_cache(1024)
def _list_sparse_candidates(requirement: Expression) -> list[str]:
    """Return the columns of `requirement` if it fails where they are all zero, or all null."""
    names = list_columns(requirement)
    for default in _DEFAULT_COLUMNS:
        with suppress(EvaluationError, KeyError):  # the operator `legacy` reads other keys
            if is_zero(evaluate_expression(requirement, dict.fromkeys(names, default), 1)):
                return names
    return []


def _list_names(*items: Input | None) -> set[str]:
    return set(list_columns(*(item.expression for item in items if item)))
