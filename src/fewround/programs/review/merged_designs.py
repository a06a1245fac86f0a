"""One design that encodes rows for two fitted models."""

from msgspec.structs import replace

from fewround.expressions.nodes import Expression
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Design, Factor, Input, Roles
from fewround.model.design.selection import ColumnPlan
from fewround.programs.binding.column_types import bind_raw_times
from fewround.programs.review.leaks import check_common_types
from fewround.protocol.exchange import Steps


def merge_terms(first: Design, second: Design, second_name: str) -> Design:
    """Return `first`, followed by the factors, variables, terms and parameters of `second`.

    A factor of `second` whose name is taken gets the suffix "of `second_name`".
    """
    factors = list(first.factors)
    factor_indices = [_add_factor(factors, factor, second_name) for factor in second.factors]
    offset = len(first.parameter_names)
    terms = [
        replace(
            term,
            factor_indices=tuple(factor_indices[index] for index in term.factor_indices),
            variable_index=None
            if term.variable_index is None
            else term.variable_index + len(first.variables),
            parameter_indices=tuple(i + offset if i >= 0 else i for i in term.parameter_indices),
        )
        for term in second.terms
    ]
    return replace(
        first,
        factors=tuple(factors),
        variables=(*first.variables, *second.variables),
        terms=(*first.terms, *terms),
        parameter_names=(*first.parameter_names, *second.parameter_names),
    )


def split_terms(merged: Design, first: Design) -> tuple[Design, Design]:
    """Return the two models of `merged`. Both keep all its inputs, and so read one batch."""
    term_count, offset, names = len(first.terms), len(first.parameter_names), merged.parameter_names
    terms = tuple(
        replace(
            term,
            parameter_indices=tuple(i - offset if i >= 0 else i for i in term.parameter_indices),
        )
        for term in merged.terms[term_count:]
    )
    return (
        replace(merged, terms=merged.terms[:term_count], parameter_names=names[:offset]),
        replace(merged, terms=terms, parameter_names=names[offset:]),
    )


def add_offsets(first: Input | None, second: Input | None) -> Input | None:
    if not (first and second):
        return first or second
    total = Expression("add", (first.expression, second.expression))
    return Input(f"{first.name} + {second.name}", total)


def merge_column_types(first: Design, second: Design) -> Steps[Roles]:
    """Return the roles of `first`, with types in which both models keep their predictions."""
    first, second = (yield from bind_raw_times(first)), (yield from bind_raw_times(second))
    expressions = [factor.expression for factor in second.factors]
    expressions += [variable.expression for variable in second.variables]
    check_common_types(first.roles, second.roles, ColumnPlan(second.roles, expressions).expressions)
    return add_column_types(first.roles, dict(second.roles.column_types))


def _add_factor(factors: list[Factor], factor: Factor, model_name: str) -> int:
    """Return the index in `factors` of one that encodes rows as `factor` does."""
    for index, other in enumerate(factors):
        if replace(other, name=factor.name, reference_index=factor.reference_index) == factor:
            return index
    name = factor.name
    while any(other.name == name for other in factors):
        name = f"{name} of {model_name}"
    factors.append(replace(factor, name=name))
    return len(factors) - 1
