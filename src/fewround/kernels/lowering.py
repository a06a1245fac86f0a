"""Splines as a factor times a few local powers, so that a row's cost is independent of the knots.

The factor is the knot interval. For an integer with few values it is the value itself, and no
power is needed. Sums over this *lowered* design map linearly to those of the parameters. A narrow
spline of another argument keeps its columns, which are computed in reused buffers.
"""

import functools
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.operations import count_rows, get_values, index_column
from fewround.expressions.nodes import Expression
from fewround.expressions.splines import apply_spline, compute_spline, get_pieces
from fewround.jit import define_allocating_kernel
from fewround.kernels.selection import slice_rows
from fewround.model.design.deferred_columns import DeferredColumns
from fewround.model.design.design import Design, EncodedBatch, Factor, Term, Variable
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

_MAXIMUM_LEVEL_COUNT = 255
_MAXIMUM_CELL_COUNT = 512  # for one argument; the lowered Hessian grows with its square
_MAXIMUM_MAGNITUDE = 1e20  # products of powers stay finite
_MINIMUM_INTERVAL_WIDTH = 13  # dense products of fewer columns are faster (journal/splines.md)
_PART_ROW_COUNT = 2**16
_PRODUCT_VALUE_COUNT = 2**20  # in the buffers of all products of splines
_CHUNK_ROW_COUNT = 1024


@dataclass(frozen=True, slots=True)
class _Argument:
    """Level i has the values from `origins[i]` on, except that level 0 has those below the rest."""

    variable_indices: tuple[int, ...]  # of its spline columns
    origins: tuple[float, ...]
    degree: int
    has_level_per_value: bool


_Choices = list[tuple[_Argument | None, _Argument | None]]


@dataclass(frozen=True, slots=True, eq=False)
class Lowering:
    factors: tuple[Factor, ...]  # to append
    variables: tuple[Variable, ...]  # to append
    terms: tuple[Term, ...]
    transform: FloatArray  # lowered parameters = transform @ parameters

    def convert_design(self, design: Design) -> Design:
        return structs.replace(
            design,
            factors=design.factors + self.factors,
            variables=design.variables + self.variables,
            terms=self.terms,
            parameter_names=("",) * len(self.transform),
        )


class BatchLowerer:
    """Divides the batches of one design into parts whose columns the kernels can read."""

    def __init__(self, design: Design) -> None:
        self._design = design
        self._buffers: dict[object, FloatArray] = {}
        self._part_row_count = _PART_ROW_COUNT
        # Looking up the splines of a surface in the shared caches takes milliseconds.
        self._choices: _Choices | None = None
        self._lowerings: dict[tuple[_Argument, ...], Lowering | None] = {(): None}

    def iterate_parts(self, batch: EncodedBatch) -> Iterator[tuple[Lowering | None, EncodedBatch]]:
        """Yield consecutive rows, with their lowering if any. The next part overwrites them."""
        if not isinstance(batch.variables, DeferredColumns) or not batch.row_count:
            yield None, batch
            return
        design = self._design
        key = design.terms, design.variables, tuple(len(item.levels) for item in design.factors)
        if self._choices is None:
            self._choices = _list_choices(*key)
        if product_count := len(batch.variables.products):
            self._part_row_count = min(_PART_ROW_COUNT, _PRODUCT_VALUE_COUNT // product_count)
        for start in range(0, batch.row_count, self._part_row_count):
            rows = slice_rows(batch, start, self._part_row_count)
            arguments, part = self._lower_part(rows, self._choices)
            if arguments not in self._lowerings:
                self._lowerings[arguments] = _create_lowering(*key, arguments)
            yield self._lowerings[arguments], part

    def _lower_part(
        self, batch: EncodedBatch, choices: _Choices
    ) -> tuple[tuple[_Argument, ...], EncodedBatch]:
        columns, design = batch.variables, self._design
        assert isinstance(columns, DeferredColumns)
        arguments, factors, powers = [], [], []
        for by_value, by_interval in choices:
            if by_value and (levels := _find_value_levels(by_value, columns)):
                arguments.append(by_value)
                factors.append(levels)
            elif by_interval:
                levels, local_powers = self._locate_rows(by_interval, columns)
                arguments.append(by_interval)
                factors.append(levels)
                powers += local_powers
        lowered = {index for argument in arguments for index in argument.variable_indices}
        variables = list(columns.materialized[: len(design.variables)])
        computed: dict[Expression, Column] = {}
        for index, spline in columns.splines.items():
            if index < len(variables) and index not in lowered:
                variables[index] = computed[spline] = self._compute_column(spline, variables[index])
        factor_values: dict[Expression, FloatArray] = {}
        for index, product in columns.products.items():
            for argument_index, spline in product:
                if spline not in factor_values:
                    materialized = columns.materialized[argument_index]
                    column = computed.get(spline) or self._compute_column(spline, materialized)
                    factor_values[spline] = get_values(column)
            values, *others = (factor_values[spline] for _, spline in product)
            for other in others:
                values = np.multiply(values, other, self._get_buffer(index, 1)[0, : len(other)])
            if index < len(variables):
                variables[index] = Column("float", values)
        return tuple(arguments), replace(
            batch,
            factors=(*batch.factors[: len(design.factors)], *factors),
            variables=(*variables, *powers),
        )

    def _locate_rows(
        self, argument: _Argument, columns: DeferredColumns
    ) -> tuple[Column, list[Column]]:
        values = get_values(columns.materialized[argument.variable_indices[0]])
        powers = self._get_buffer(argument, max(argument.degree, 1))
        powers[0, : len(values)] = values
        levels = _compute_local_powers(np.array(argument.origins), powers, len(values))
        rows = powers[: argument.degree, : len(values)]
        return Column("integer", levels), [Column("float", row) for row in rows]

    def _compute_column(self, spline: Expression, argument: Column) -> Column:
        if argument.dictionary is not None and len(argument.dictionary) < len(argument.values) / 8:
            return compute_spline(spline, [argument])
        values = self._get_buffer(spline, 1)[0, : len(argument.values)]
        values[:] = get_values(argument)
        apply_spline(spline, values)
        return Column("float", values)

    def _get_buffer(self, key: object, column_count: int) -> FloatArray:
        if key not in self._buffers:
            buffer = allocate_array(column_count * self._part_row_count, np.dtype(np.float64))
            self._buffers[key] = buffer.reshape(column_count, -1)
        return self._buffers[key]


def _find_value_levels(argument: _Argument, columns: DeferredColumns) -> Column | None:
    """Return each row's index in `argument.origins`, or None if a row may have another value."""
    column, origins = columns.materialized[argument.variable_indices[0]], argument.origins
    if column.dictionary is None and column.values.dtype.kind == "f":
        return None
    column = index_column(column)
    offsets = np.asarray(column.dictionary, np.float64) - origins[0]
    levels = np.fmin(np.fmax(offsets, 0), len(origins) - 1).astype(np.uint8)
    if count_rows(column, levels != offsets):
        return None
    return Column("integer", column.values, levels)


@functools.lru_cache(maxsize=32)
def _list_choices(
    terms: tuple[Term, ...], variables: tuple[Variable, ...], level_counts: tuple[int, ...]
) -> _Choices:
    """Return, for each argument, its forms by value and by interval, or None where unsuitable."""
    ranges = {variable.expression: (variable.minimum, variable.maximum) for variable in variables}
    by_argument: dict[Expression, list[tuple[int, tuple[int, ...]]]] = {}
    for term in terms:
        if (index := term.variable_index) is not None:
            expression = variables[index].expression
            if expression.operator == "spline" and expression.arguments[0] in ranges:
                uses = by_argument.setdefault(expression.arguments[0], [])
                uses.append((index, term.factor_indices))
    choices = []
    for expression, uses in by_argument.items():
        indices = tuple(dict.fromkeys(index for index, _ in uses))
        cell_count = sum(math.prod(level_counts[i] for i in x) for x in {x for _, x in uses})
        limit = min(_MAXIMUM_CELL_COUNT / cell_count, _MAXIMUM_LEVEL_COUNT)
        (minimum, maximum), by_value, by_interval = ranges[expression], None, None
        magnitude = max(-minimum, maximum)
        if minimum % 1 == maximum % 1 == 0 and maximum - minimum < limit and magnitude < 2**53:
            by_value = _Argument(indices, tuple(np.arange(minimum, maximum + 1).tolist()), 0, True)
        pieces = [get_pieces(variables[index].expression) for index in indices]
        starts = np.unique(np.concatenate([item[:, 0] for item in pieces])).tolist()
        degree = max(item.shape[1] for item in pieces) - 2
        is_small = (len(starts) + 1) * (degree + 1) <= limit and magnitude < _MAXIMUM_MAGNITUDE
        if is_small and len(indices) >= _MINIMUM_INTERVAL_WIDTH:
            by_interval = _Argument(indices, (starts[0], *starts), degree, False)
        choices.append((by_value, by_interval))
    return choices


@functools.lru_cache(maxsize=32)
def _create_lowering(
    terms: tuple[Term, ...],
    variables: tuple[Variable, ...],
    level_counts: tuple[int, ...],
    arguments: tuple[_Argument, ...],
) -> Lowering:
    identity = np.eye(1 + max(max(term.parameter_indices) for term in terms))
    lowered_terms: list[Term] = []
    blocks: list[FloatArray] = []

    def add_term(term: Term, rows: FloatArray) -> None:
        """`rows` has a row of the transform for each cell. A cell of zeros needs no parameter."""
        is_used = np.count_nonzero(rows, axis=1) > 0
        indices = np.where(is_used, sum(map(len, blocks)) + np.cumsum(is_used) - 1, -1)
        lowered_terms.append(structs.replace(term, parameter_indices=tuple(indices.tolist())))
        blocks.append(rows[is_used])

    def get_rows(term: Term) -> FloatArray:
        indices = np.array(term.parameter_indices)
        return np.asarray(identity[indices] * (indices >= 0)[:, None])

    lowered = {index for argument in arguments for index in argument.variable_indices}
    for term in terms:
        if term.variable_index not in lowered:
            add_term(term, get_rows(term))
    power_count = 0
    for factor_index, argument in enumerate(arguments, len(level_counts)):
        tables: dict[tuple[int, ...], Any] = {}  # by power, cell, level and parameter
        for term in terms:
            if term.variable_index in argument.variable_indices:
                coefficients = expand_spline(
                    variables[term.variable_index],
                    np.array(argument.origins),
                    argument.degree,
                    not argument.has_level_per_value,
                )
                table = coefficients[:, None, :, None] * get_rows(term)[:, None]
                tables[term.factor_indices] = tables.get(term.factor_indices, 0.0) + table
        for factor_indices, table in tables.items():
            for power, rows in enumerate(table):
                term = Term(
                    name="",
                    factor_indices=(*factor_indices, factor_index),
                    variable_index=len(variables) + power_count + power - 1 if power else None,
                    parameter_indices=(),
                )
                add_term(term, rows.reshape(-1, len(identity)))
        power_count += argument.degree
    return Lowering(
        tuple(Factor(name="", levels=tuple(range(len(x.origins)))) for x in arguments),
        (Variable(name="", minimum=0.0, maximum=0.0, center=0.0, scale=1.0),) * power_count,
        tuple(lowered_terms),
        np.vstack(blocks),
    )


def expand_spline(
    variable: Variable, origins: FloatArray, degree: int, has_lower_level: bool = True
) -> FloatArray:
    """Return the working column's coefficient of each power (row) at each origin (column).

    With `has_lower_level`, the first origin has the polynomial of the values below it.
    """
    pieces = get_pieces(variable.expression)
    indices = np.searchsorted(pieces[1:, 0], origins, side="right")
    if has_lower_level:
        indices[0] = 0
    shifts, coefficients = origins - pieces[indices, 0], pieces[indices, 1:].T
    expansion = np.zeros((degree + 1, len(origins)))
    for exponent, values in enumerate(coefficients):
        for power in range(min(exponent, degree) + 1):
            expansion[power] += math.comb(exponent, power) * values * shifts ** (exponent - power)
    expansion[0] -= variable.center
    return expansion / variable.scale


@define_allocating_kernel
def _compute_local_powers(
    origins: FloatArray, powers: FloatArray, row_count: int
) -> NDArray[np.uint8]:
    """Return each row's level. `powers[0]` has the values, and receives them less their origin."""
    levels, counts = np.empty(row_count, np.uint8), np.empty(_CHUNK_ROW_COUNT)
    for first in range(0, row_count, _CHUNK_ROW_COUNT):
        stop = min(first + _CHUNK_ROW_COUNT, row_count)
        values, output = powers[0][first:stop], levels[first:stop]
        for row in range(len(values)):
            counts[row] = 0.0
        for index in range(1, len(origins)):  # vectorized comparisons beat a binary search
            origin = origins[index]
            for row in range(len(values)):
                counts[row] += 1.0 if values[row] >= origin else 0.0
        for row in range(len(values)):
            output[row] = np.uint8(counts[row])
        for row in range(len(values)):
            values[row] -= origins[output[row]]
        for power in range(1, len(powers)):
            lower, higher = powers[power - 1][first:stop], powers[power][first:stop]
            for row in range(len(values)):
                higher[row] = lower[row] * values[row]
    return levels


def compile_lowering() -> None:
    _compute_local_powers(np.zeros(1), np.zeros((1, 1)), 1)
