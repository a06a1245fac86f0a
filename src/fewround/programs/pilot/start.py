"""An earlier fit as the starting point, in the parameters of a design that may have changed."""

import itertools
import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.polynomial import Polynomial

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column
from fewround.model.design.design import (
    Design,
    Factor,
    Monomial,
    Power,
    Variable,
    find_parameter_indices,
    restore_cells,
)
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.design.saved import convert_to_working, load_model
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.saved_fits import SavedFit

# Each argument x of `poly` as center + scale * t. Its monomials are powers of t, not of x.
_Bases = dict[Expression, Polynomial]

_MAXIMUM_COMPLETION_COUNT = 8  # bounds the memory of the synthetic rows


def check_start(link: str, start: SavedFit) -> None:
    if start.model.link != link:
        raise RefusalError(
            "invalid_model",
            f"The start has the {start.model.link} link and the model has the {link} link,"
            " so its coefficients do not carry over. Omit the start, or choose another.",
            ["start"],
        )


def convert_start(design: Design, start: SavedFit) -> FloatArray:
    return convert_coefficients(design, *load_model(start))


def convert_coefficients(
    design: Design, earlier: Design, earlier_coefficients: FloatArray
) -> FloatArray:
    """Return working parameters that predict what the earlier fit predicts.

    Both models are compared on synthetic rows, at least one per parameter: its cell, with other
    factors at their reference. A row's value is the coefficient of the leading monomial of the
    parameter's variable. Monomials are common to both fits, whereas the columns of `poly` depend on
    each fit's rows. A new level starts at the earlier fit's fallback or reference level, and a new
    term at zero. Equal designs keep their coefficients exactly.
    """
    working, design = design, restore_cells(design)
    earlier = _move_knots(restore_cells(earlier), design)
    if _describe_columns(earlier) == _describe_columns(design):
        return convert_to_working(working, earlier_coefficients)
    size = len(design.parameter_names)
    cells = np.full((len(design.factors), size), -1, np.intp)
    bases = _get_polynomial_bases(earlier) | _get_polynomial_bases(design)
    monomials: list[Monomial] = [frozenset()] * size
    # Terms with credibility overlap the others, so the predictors do not determine them.
    is_free = np.ones(size, np.bool_)
    for term in design.terms:
        sizes = (range(len(design.factors[index].levels)) for index in term.factor_indices)
        for cell, parameter in zip(itertools.product(*sizes), term.parameter_indices, strict=True):
            if parameter >= 0:
                cells[list(term.factor_indices), parameter] = cell
                is_free[parameter] = term.credibility is None
                if term.variable_index is not None:
                    variable = design.variables[term.variable_index]
                    *_, monomials[parameter] = _expand_variable(variable, bases)
    completions = _complete_cells(design, cells)
    columns, monomials = list(np.hstack(completions)), monomials * len(completions)
    earlier_columns = [_convert_levels(design, columns, x, len(monomials)) for x in earlier.factors]
    predictors = _build_rows(earlier, earlier_columns, monomials, bases) @ earlier_coefficients
    rows = _build_rows(design, columns, monomials, bases)
    by_name = dict(zip(earlier.parameter_names, earlier_coefficients.tolist(), strict=True))
    coefficients = np.array([by_name.get(name, 0.0) for name in design.parameter_names])
    is_free &= rows.any(axis=0)
    norms = np.linalg.norm(rows[:, is_free], axis=0)
    for _ in range(2):  # the first step leaves large coefficients' rounding errors in small ones
        if (residuals := predictors - rows @ coefficients).any():
            coefficients[is_free] += np.linalg.lstsq(rows[:, is_free] / norms, residuals)[0] / norms
    return convert_to_working(working, coefficients)


def _describe_columns(design: Design) -> tuple[object, ...]:
    """Return a value that is equal only if the columns of the user's coefficients are."""
    factors = [replace(factor, fallback_index=None) for factor in design.factors]
    variables = [(item.name, item.powers, item.multiplier) for item in design.variables]
    return design.parameter_names, design.terms, factors, variables


def _complete_cells(design: Design, cells: IndexArray) -> list[IndexArray]:
    """Return copies of `cells`, which has each factor's level indices, without the value -1.

    Factors with one expression get one label in a row. Each of their references has a copy.
    """
    groups: dict[Expression, list[int]] = {}
    for index, factor in enumerate(design.factors):
        groups.setdefault(factor.expression, []).append(index)
    references = [factor.levels[factor.reference_index] for factor in design.factors]
    choices = ({references[index]: index for index in group}.values() for group in groups.values())
    completions = []
    for defaults in itertools.islice(itertools.product(*choices), _MAXIMUM_COMPLETION_COUNT):
        levels = cells.copy()
        for default, group in zip(defaults, groups.values(), strict=True):
            is_open = (levels[group] < 0).all(axis=0)
            levels[default, is_open] = design.factors[default].reference_index
            for source, target in itertools.permutations(group, 2):
                is_copied = (levels[target] < 0) & (levels[source] >= 0)
                indices = map_labels(design.factors[target], design.factors[source].levels)
                levels[target, is_copied] = indices[levels[source, is_copied]]
        completions.append(levels)
    return completions


def map_labels(factor: Factor, labels: Sequence[Label]) -> IndexArray:
    """Return the level index of each label, or else that of the fallback or of the reference."""
    default = factor.reference_index if factor.fallback_index is None else factor.fallback_index
    indices = {label: index for index, label in enumerate(factor.levels)}
    return np.array([indices.get(x, default) for x in match_label_types(factor, labels)], np.intp)


def match_label_types(factor: Factor, labels: Sequence[Label]) -> list[Label]:
    """Replace each label by the level that differs only by `--column-type`, such as 1 for '1'."""

    def format_label(label: Label) -> str:
        return label if isinstance(label, str) else str(label).lower().removesuffix(".0")

    known = set(factor.levels)
    unmatched = {format_label(level): level for level in known.difference(labels, [None])}
    return [x if x in known else unmatched.get(format_label(x), x) for x in labels]


def find_matching_factor(design: Design, factor: Factor) -> Factor | None:
    """Return a factor of `design` with the expression of `factor`, preferably of the same name."""
    matches = [item for item in design.factors if item.expression == factor.expression]
    return min(matches, key=lambda item: item.name != factor.name, default=None)


def _move_knots(earlier: Design, design: Design) -> Design:
    """Return `earlier` with the spline columns of `design`, whose knots follow the present rows."""
    splines = {(spline.argument, spline.options): spline for spline in design.splines.values()}
    columns: dict[Expression, Expression] = {}
    for old in earlier.splines.values():
        if (new := splines.get((old.argument, old.options))) and len(new.knots) == len(old.knots):
            columns.update(zip(old.columns, new.columns, strict=True))

    def convert_power(power: Power) -> Power:
        return replace(power, expression=columns.get(power.expression, power.expression))

    variables = (replace(x, powers=tuple(map(convert_power, x.powers))) for x in earlier.variables)
    return replace(earlier, variables=tuple(variables))


def _get_polynomial_bases(design: Design) -> _Bases:
    return {
        column.arguments[0]: Polynomial(np.array(column.constants[:2], np.float64))
        for column, *_ in design.polynomials.values()
    }


def _expand_variable(variable: Variable, bases: _Bases) -> dict[Monomial, float]:
    """Return the coefficient of each monomial of the user's column, the leading monomial last."""
    polynomials: dict[Expression, Polynomial] = {}
    for power in variable.powers or (Power(create_column(variable.name)),):
        expression = power.expression
        if expression.operator == "polynomial":
            center, scale, *coefficients = np.array(expression.constants, np.float64)
            expression = expression.arguments[0]
            factor = Polynomial(coefficients[::-1])((bases[expression] - center) / scale)
        else:
            factor = bases.get(expression, Polynomial([0.0, 1.0]))
        polynomials[expression] = polynomials.get(expression, 1.0) * factor**power.exponent
    expansion = {}
    for choice in itertools.product(*(enumerate(item.coef) for item in polynomials.values())):
        exponents, values = zip(*choice, strict=True)
        monomial = frozenset(pair for pair in zip(polynomials, exponents, strict=True) if pair[1])
        expansion[monomial] = variable.multiplier * math.prod(values)
    return expansion


def _convert_levels(
    design: Design, columns: list[IndexArray], earlier: Factor, row_count: int
) -> IndexArray:
    """Return the synthetic rows' level indices in a factor of the earlier design."""
    if factor := find_matching_factor(design, earlier):
        return map_labels(earlier, factor.levels)[columns[design.factors.index(factor)]]
    return np.full(row_count, earlier.reference_index)


def _build_rows(
    design: Design, columns: list[IndexArray], monomials: list[Monomial], bases: _Bases
) -> FloatArray:
    """Return the design matrix of the synthetic rows, in the columns of the user's coefficients."""
    rows = np.zeros((len(monomials), len(design.parameter_names) + 1))
    for term in design.terms:
        expansion: dict[Monomial, float] = {frozenset(): 1.0}
        if term.variable_index is not None:
            expansion = _expand_variable(design.variables[term.variable_index], bases)
        values = np.array([expansion.get(key, 0.0) for key in monomials])
        levels = [columns[index] for index in term.factor_indices]
        rows[np.arange(len(rows)), find_parameter_indices(design, term, levels)] = values
    return rows[:, :-1]
