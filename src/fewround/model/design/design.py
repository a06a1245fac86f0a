"""A formula bound to the pooled data: what workers need to build any row of the design matrix.

Kernels and solvers use working parameters, in which each variable is `(value - center) / scale`.
`get_coefficient_transform` maps them to the coefficients that users see.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fewround.expressions.nodes import ONE, Expression, create_column
from fewround.lru import LruCache
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Column
from fewround.protocol.schema import ColumnType
from fewround.protocol.specification import ModelSpecification

DESIGN_VERSION = 5
# A refit needs each transform about five times. The size includes an allowance for the key.
_TRANSFORMS = LruCache[object, FloatArray](2**23, lambda matrix: matrix.nbytes + 2**16)


class Input(Struct, frozen=True):
    """An expression with the text that the user wrote for it."""

    name: str
    expression: Expression


class Roles(Struct, frozen=True, kw_only=True):
    """How rows are read, and the inputs that have no coefficient."""

    response: Input | None = None
    exposure: Input | None = None
    offset: Input | None = None
    weights: Input | None = None
    where: Input | None = None
    # A row in which one of these is zero is read as if `where` excluded it, but counts as selected.
    multipliers: tuple[Input, ...] = ()
    column_types: tuple[tuple[str, ColumnType], ...] = ()  # by name, of the columns that it reads
    has_frozen_offset: bool = False  # the formula lacks a part of it; see `frozen_effects`


class Factor(Struct, frozen=True, kw_only=True):
    """A categorical input."""

    name: str
    levels: tuple[Label, ...]
    reference_index: int = 0
    expression: Expression = ONE  # gives each row's label
    missing_label: Label = None  # the label of null rows; None refuses them
    fallback_index: int | None = None  # the level of any other label; None refuses those
    # The periods of a time factor, earliest first, or () if no order is known; see `periods.py`.
    periods: tuple[Label, ...] | None = None
    period_formats: tuple[str | int, ...] = ()  # those that all periods match; a number is a cycle
    placeholders: tuple[Label, ...] = ()  # the labels of a time factor that are no periods
    period_horizon: int | None = None  # how far a running number may exceed the latest period
    # The levels of a monotonic or fused term, in their order. Formats 1 and 2 have None.
    monotonic_levels: tuple[Label, ...] | None = None
    float32_labels: tuple[Label, ...] = ()  # levels that `may_be_rounded`, up to format 4


class Power(Struct, frozen=True):
    """`(expression - shift) ** exponent`. `shift` is zero unless the model spans it."""

    expression: Expression
    exponent: int = 1
    shift: float = 0.0


class Variable(Struct, frozen=True, kw_only=True):
    """A numeric input; a product of numeric inputs is a variable of its own.

    Its value is `multiplier` times the product of `powers`. The column of the user's coefficient
    is the same product without the shifts.
    """

    name: str
    minimum: float  # with `maximum`, covers the value of every selected row
    maximum: float
    center: float  # zero unless the model spans the shift
    scale: float
    expression: Expression = ONE  # gives each row's value
    powers: tuple[Power, ...] = ()  # empty stands for the column `name`
    multiplier: float = 1.0


def create_unscaled_variable(item: Input) -> Variable:
    """Return a variable without a term or a range, through which a pass reads `item`."""
    return Variable(
        name=item.name, minimum=0.0, maximum=0.0, center=0.0, scale=1.0, expression=item.expression
    )


class Smoothing(Struct, frozen=True):
    """The coefficient b of a smooth term's column has the penalty Σ strength roughness b² / 2."""

    roughness: tuple[float, ...]  # along each margin
    strengths: tuple[float, ...] | None  # of each margin; None if they are estimated


class WideTerm(Struct, frozen=True):
    """Marks a main effect whose parameters stay outside the dense matrices. See `wide_terms`."""

    group: str  # the name of the term whose level determines this one's; it may be its own
    graph: str | None = None  # with it, the term's credibility shrinks neighbours' differences


class Fusion(Struct, frozen=True, kw_only=True):
    """The options of `fused()`. Without `strength` and `group_count`, `alpha` is its strength."""

    strength: float | None = None  # of the absolute differences between adjacent levels
    group_count: int | None = None
    is_unordered: bool = False  # any levels can form a group
    groups: tuple[tuple[Label, ...], ...] | None = None  # once a fit has chosen them


class CoefficientBounds(Struct, frozen=True):
    """The options of `bounded()`, which apply to each coefficient of its term."""

    lower: float | None
    upper: float | None

    def get_interval(self) -> tuple[float, float]:
        return (
            -math.inf if self.lower is None else self.lower,
            math.inf if self.upper is None else self.upper,
        )


class Term(Struct, frozen=True, kw_only=True):
    """Indicators of the cells of zero or more factors, times at most one variable.

    A row is in exactly one cell of each term. The intercept has no factor and no variable.
    """

    name: str  # the formula's term; the columns of a basis are terms with the same name
    factor_indices: tuple[int, ...]
    variable_index: int | None
    parameter_indices: tuple[int, ...]  # one per cell in row-major order; -1 for no parameter
    # The strength that shrinks every cell. Such a term may overlap others, so it is not centred.
    credibility: float | Literal["auto"] | None = None
    direction: Literal[-1, 0, 1] = 0  # 1 if the effects must increase, -1 if they must decrease
    smoothing: Smoothing | None = None
    fusion: Fusion | None = None
    # True for a centred power in all rows, which is the working column of the only cell of the
    # previous term that has no parameter. See `restore_cells`.
    replaces_cell: bool = False
    wide: WideTerm | None = None
    bounds: CoefficientBounds | None = None


class SplineOptions(Struct, frozen=True, kw_only=True):
    """A call of `bs` or `cr` without its first argument, or a margin of a smooth term."""

    function: Literal["bs", "cr"]
    degree: int
    inner_knots: tuple[float, ...]
    quantile_count: int  # the number of inner knots to take from the rows
    lower_bound: float | None
    upper_bound: float | None
    spans_constant: bool  # the columns add up to 1
    is_centered: bool
    extrapolation: Literal["clip", "extend"]
    smooth_basis: Literal["cr", "cc"] | None = None  # "cc" repeats beyond the boundary knots


class Spline(Struct, frozen=True, kw_only=True):
    argument: Expression
    options: SplineOptions
    knots: tuple[float, ...]  # ascending; the first and the last are the boundary knots
    columns: tuple[Expression, ...]  # in the order of their knots, unless they are centred
    roughness: tuple[float, ...] | None = None  # of each column of a smooth term's margin
    line_root: float | None = None  # of the straight column in a surface; None is the median knot
    has_saturated_outliers: bool = False  # their responses are all at one boundary, such as 0


class Design(Struct, frozen=True, kw_only=True):
    specification: ModelSpecification
    factors: tuple[Factor, ...]
    variables: tuple[Variable, ...]
    terms: tuple[Term, ...]
    parameter_names: tuple[str, ...]
    roles: Roles = Roles()
    polynomials: dict[str, tuple[Expression, ...]] = {}  # the columns of each orthogonal `poly`
    splines: dict[str, Spline] = {}  # by operand; each argument is also a variable without a term
    version: int = DESIGN_VERSION  # formats 1 to 4 have none, and `load_model` upgrades them


@dataclass(frozen=True, slots=True)
class EncodedBatch:
    """Selected, valid rows, without nulls, as the kernels read them.

    A factor's level index is `dictionary[values]`, or `values` if it has no dictionary. Every
    other column is numeric in the same way, in any dtype, and neither centred nor scaled.
    """

    row_count: int
    factors: tuple[Column, ...]
    variables: Sequence[Column]
    response: Column
    exposure: Column | None  # zero only on rows that add nothing
    offset: Column | None
    weights: Column | None


def has_basis_column(design: Design, term: Term) -> bool:
    """A column of `poly` or of a spline has no natural unit, so it has no relativity."""
    powers = () if term.variable_index is None else design.variables[term.variable_index].powers
    return any(power.expression.operator in ("polynomial", "spline") for power in powers)


Monomial = frozenset[tuple[Expression, int]]
_Indicators = Iterator[tuple[frozenset[tuple[int, int]], int]]


def expand_powers(powers: tuple[Power, ...]) -> Iterator[tuple[Monomial, float]]:
    """Yield the monomials of a product of shifted powers with their coefficients, leading first."""
    choices = [
        range(power.exponent, -1 if power.shift else power.exponent - 1, -1) for power in powers
    ]
    for exponents in itertools.product(*choices):
        pairs = list(zip(powers, exponents, strict=True))
        yield (
            frozenset((power.expression, exponent) for power, exponent in pairs if exponent),
            math.prod(
                math.comb(power.exponent, exponent) * (-power.shift) ** (power.exponent - exponent)
                for power, exponent in pairs
            ),
        )


def find_parameter_indices(design: Design, term: Term, level_indices: Sequence[Any]) -> Any:
    """Return each row's parameter in `term`, or -1, from its level index in each of its factors."""
    shape = tuple(len(design.factors[index].levels) for index in term.factor_indices)
    return np.reshape(term.parameter_indices, shape)[tuple(level_indices)]


def restore_cells(design: Design) -> Design:
    """Return `design` with the terms that the user's coefficients multiply."""
    terms: list[Term] = []
    for term in design.terms:
        if term.replaces_cell:
            (index,), previous = term.parameter_indices, terms.pop()
            cells = tuple(index if cell < 0 else cell for cell in previous.parameter_indices)
            term = replace(previous, parameter_indices=cells)
        terms.append(term)
    return design if len(terms) == len(design.terms) else replace(design, terms=tuple(terms))


def _accepts_every_row(factor: Factor) -> bool:
    return factor.missing_label is not None and factor.fallback_index is not None


def add_single_level_terms(design: Design) -> Design:
    """Return `design` with a term for each factor of one level, which restricts the priced rows."""
    used = {index for term in design.terms for index in term.factor_indices}
    terms = tuple(
        Term(name=item.name, factor_indices=(index,), variable_index=None, parameter_indices=(-1,))
        for index, item in enumerate(design.factors)
        if index not in used and len(item.levels) == 1 and not _accepts_every_row(item)
    )
    return replace(design, terms=design.terms + terms) if terms else design


def get_coefficient_transform(design: Design) -> FloatArray:
    """Return the matrix T for which `coefficients = T @ working_parameters`.

    Both sets of columns are written in one basis: indicators of levels other than references,
    times monomials. With the user's columns U and the working columns W, T = U⁻¹ W.
    """
    assert not any(term.wide for term in design.terms), "see `wide_terms.convert_to_coefficients`"
    key = design.factors, design.variables, design.terms, design.parameter_names
    if (transform := _TRANSFORMS.get_value(key)) is None:
        _TRANSFORMS.put_value(key, transform := _compute_coefficient_transform(design))
    return transform.copy()


def _compute_coefficient_transform(design: Design) -> FloatArray:
    size = len(design.parameter_names)
    user, working = np.zeros((size, size)), np.zeros((size, size))
    multipliers = np.ones(size)
    basis: dict[tuple[frozenset[tuple[int, int]], Monomial], int] = {}
    for term, parameter_index, expansion, monomials in _iterate_columns(design):
        for indicators, sign in expansion:
            rows = [basis.setdefault((indicators, key), len(basis)) for key, _ in monomials]
            for row, (_, coefficient) in zip(rows, monomials, strict=True):
                working[row, parameter_index] += sign * coefficient
            if not term.replaces_cell:
                user[rows[0], parameter_index] = sign
        if term.variable_index is not None:
            multipliers[parameter_index] = design.variables[term.variable_index].multiplier
    replaced = {term.parameter_indices[0] for term in design.terms if term.replaces_cell}
    for _, parameter_index, expansion, monomials in (
        _iterate_columns(restore_cells(design)) if replaced else ()
    ):
        for indicators, sign in expansion if parameter_index in replaced else ():
            user[basis.setdefault((indicators, monomials[0][0]), len(basis)), parameter_index] = (
                sign
            )
    transform, differs = np.eye(size), (user != working).any(axis=0)
    transform[:, differs] = np.linalg.solve(user, working[:, differs])
    return transform / multipliers[:, None]


def _iterate_columns(
    design: Design,
) -> Iterator[tuple[Term, int, _Indicators, list[tuple[Monomial, float]]]]:
    """Yield each parameter's term and index, and the two factors of its working column."""
    for term in design.terms:
        variable = None if term.variable_index is None else design.variables[term.variable_index]
        monomials = _expand_variable(variable)
        cells = itertools.product(
            *(range(len(design.factors[i].levels)) for i in term.factor_indices)
        )
        for cell, parameter_index in zip(cells, term.parameter_indices, strict=True):
            if parameter_index < 0:
                continue
            expansion = _expand_cell(design, term, cell)
            if term.credibility is not None:  # an indicator that no other term has
                expansion = iter([(frozenset([(-1, parameter_index)]), 1)])
            yield term, parameter_index, expansion, monomials


def _expand_variable(variable: Variable | None) -> list[tuple[Monomial, float]]:
    """Return the monomials of `(value - center) / scale`, the leading one first."""
    if variable is None:
        return [(frozenset(), 1.0)]
    powers = variable.powers or (Power(create_column(variable.name)),)
    monomials = [
        (monomial, coefficient * variable.multiplier / variable.scale)
        for monomial, coefficient in expand_powers(powers)
    ]
    if variable.center:
        monomials.append((frozenset(), -variable.center / variable.scale))
    return monomials


def _expand_cell(design: Design, term: Term, cell: tuple[int, ...]) -> _Indicators:
    """Yield signed products of (factor, level) indicators whose sum is the cell's indicator."""
    choices: list[list[tuple[tuple[int, int] | None, int]]] = []
    for factor_index, level in zip(term.factor_indices, cell, strict=True):
        factor = design.factors[factor_index]
        if level == factor.reference_index:  # one minus the indicators of the other levels
            others = (other for other in range(len(factor.levels)) if other != level)
            choices.append([(None, 1), *(((factor_index, other), -1) for other in others)])
        else:
            choices.append([((factor_index, level), 1)])
    for choice in itertools.product(*choices):
        yield (
            frozenset(indicator for indicator, _ in choice if indicator),
            math.prod(sign for _, sign in choice),
        )
