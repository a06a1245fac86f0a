"""Evaluating a model's inputs on small tables of stored columns, with the ordinary `Encoder`."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.operations import get_values, select_rows
from fewround.expressions.nodes import Expression
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Factor, Input, Roles, Term
from fewround.model.design.encoding import Encoder, check_data_errors
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column

Indices = NDArray[np.intp]

_MAXIMUM_TERM_VALUE = 1e150  # the product of two is finite, and so adds nothing at a zero weight


@dataclass(frozen=True, slots=True, eq=False)
class Domain:
    """Stored columns with a row for each *code*. Codes that `where` excludes may be invalid.

    An input that has no value for some code raises a `RefusalError`.
    """

    design: Design
    code_count: int
    columns: Mapping[str, Column]
    constants: Mapping[str, Column]  # further columns, with one row for all codes

    def _create_batch(self, names: list[str]) -> Batch:
        columns = {
            name: self.columns.get(name)
            or select_rows(self.constants[name], np.zeros(self.code_count, np.uint32))
            for name in names
        }
        return Batch("", 0, self.code_count, columns, names)

    def evaluate_column(self, expression: Expression) -> Column:
        plan = ColumnPlan(copy_column_types(Roles(), self.design.roles), [expression])
        selection = Selection(self._create_batch(plan.names), plan, False)
        column = selection.evaluate_input(Input("", expression))
        check_data_errors(selection.errors)
        assert column is not None
        return column

    def evaluate_number(self, expression: Expression) -> FloatArray:
        return np.asarray(get_values(self.evaluate_column(expression)), np.float64)

    def evaluate_condition(self, expression: Expression) -> NDArray[np.bool_]:
        """A null is false, since binding has proved that another conjunct excludes its rows."""
        column = self.evaluate_column(expression)
        is_true: NDArray[np.bool_] = get_values(column) != 0
        return is_true if column.nulls is None else is_true & ~column.nulls

    def evaluate_levels(self, factor: Factor) -> NDArray[Any]:
        """Return the level of each code. A label without one gets `len(factor.levels)`."""
        if factor.fallback_index is None:
            factor = structs.replace(factor, fallback_index=len(factor.levels))
        roles = copy_column_types(Roles(), self.design.roles)
        design = structs.replace(self.design, factors=(factor,), variables=(), roles=roles)
        encoder = Encoder(design, checks_values=False)
        rows = encoder.encode_valid_batch(self._create_batch(encoder.column_names))
        return get_values(rows.factors[0])

    def evaluate_variable(self, index: int) -> FloatArray:
        """Return the working column."""
        variable = self.design.variables[index]
        return (self.evaluate_number(variable.expression) - variable.center) / variable.scale


class Terms(NamedTuple):
    """Terms whose column is a function of a code, times one of the kernel's variables."""

    parameters: Indices  # by code and term
    values: FloatArray  # by code and term; zero where the term has no parameter
    variables: Indices  # by term; 0 is the constant
    is_invalid: NDArray[np.bool_]  # by code; it has an unknown label or an unbounded value

    def select_terms(self, terms: slice, codes: slice = slice(None)) -> "Terms":
        parameters = np.ascontiguousarray(self.parameters[codes, terms])
        values = np.ascontiguousarray(self.values[codes, terms])
        return Terms(parameters, values, self.variables[terms], self.is_invalid[codes])

    def compute_effects(self, estimate: FloatArray, variables: Any) -> FloatArray:
        """Return, by variable and code, the slope. It is NaN for an invalid code."""
        is_member = np.equal.outer(variables, self.variables).astype(np.float64)
        effects = is_member @ (estimate.take(self.parameters) * self.values).T
        effects[:, self.is_invalid] = np.nan
        return np.asarray(effects)


def create_empty_terms() -> Terms:
    indices = np.zeros((0, 0), np.intp)
    return Terms(indices, np.zeros((0, 0)), indices.ravel(), np.zeros(0, np.bool_))


class BoundTerm(NamedTuple):
    term: Term
    levels: list[Any]  # of each of its factors: by code, or one for all
    values: Any  # likewise
    variable: int  # of the kernel


def tabulate_terms(design: Design, code_count: int, bound_terms: list[BoundTerm]) -> Terms:
    parameters = np.zeros((code_count, len(bound_terms)), np.intp)
    values, is_invalid = np.zeros(parameters.shape), np.zeros(code_count, np.bool_)
    for index, item in enumerate(bound_terms):
        cells: Any = 0
        for factor_index, levels in zip(item.term.factor_indices, item.levels, strict=True):
            level_count = len(design.factors[factor_index].levels)
            is_invalid |= levels >= level_count
            cells = cells * level_count + np.minimum(levels.astype(np.intp), level_count - 1)
        parameters[:, index] = np.take(item.term.parameter_indices, cells)
        values[:, index] = item.values
    is_bounded = np.abs(values) <= _MAXIMUM_TERM_VALUE
    values[(parameters < 0) | ~is_bounded] = 0.0
    variables = np.array([item.variable for item in bound_terms], np.intp)
    return Terms(np.maximum(parameters, 0), values, variables, is_invalid | ~is_bounded.all(axis=1))
