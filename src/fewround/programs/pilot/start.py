"""An earlier fit as the starting point, in the parameters of a design that may have changed."""

import itertools
import math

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
)
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.design.saved import convert_to_working, load_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.saved_fits import SavedFit

# Each argument x of `poly` as center + scale * t. Its monomials are powers of t, not of x.
_Bases = dict[Expression, Polynomial]


def check_start(link: str, start: SavedFit) -> None:
    if start.model.link != link:
        raise RefusalError(
            "invalid_model",
            f"The start has the {start.model.link} link and the model has the {link} link,"
            " so its coefficients do not carry over. Omit the start, or choose another.",
            ["start"],
        )


def convert_start(design: Design, start: SavedFit) -> FloatArray:
    """Return working parameters that predict what `start` predicts.

    Both models are evaluated on one synthetic row per parameter: its cell, with other factors at
    their reference, and the leading monomial of its variable at 1, with other monomials at 0.
    Monomials are common to both fits, whereas the columns of `poly` depend on each fit's rows. A
    new level starts at the earlier fit's fallback or reference level, and a new term at zero.
    """
    earlier, earlier_coefficients = load_model(start)
    earlier = _move_knots(earlier, design)
    size = len(design.parameter_names)
    levels = np.tile([factor.reference_index for factor in design.factors], (size, 1))
    bases = _get_polynomial_bases(earlier) | _get_polynomial_bases(design)
    monomials: list[Monomial] = [frozenset()] * size
    for term in design.terms:
        sizes = (range(len(design.factors[index].levels)) for index in term.factor_indices)
        for cell, parameter in zip(itertools.product(*sizes), term.parameter_indices, strict=True):
            if parameter >= 0:
                levels[parameter, list(term.factor_indices)] = cell
                if term.variable_index is not None:
                    variable = design.variables[term.variable_index]
                    *_, monomials[parameter] = _expand_variable(variable, bases)
    columns = list(levels.T.astype(np.intp))
    earlier_columns = [_convert_levels(design, columns, factor) for factor in earlier.factors]
    predictors = _build_rows(earlier, earlier_columns, monomials, bases) @ earlier_coefficients
    rows = _build_rows(design, columns, monomials, bases)
    # Terms with credibility overlap the others, so the predictors do not determine them.
    coefficients, is_free = np.zeros(size), np.ones(size, np.bool_)
    by_name = dict(zip(earlier.parameter_names, earlier_coefficients.tolist(), strict=True))
    for term in design.terms:
        for parameter in term.parameter_indices if term.credibility is not None else ():
            coefficients[parameter] = by_name.get(design.parameter_names[parameter], 0.0)
            is_free[parameter] = False
    predictors, rows = predictors - rows @ coefficients, rows[:, is_free]
    norms = np.linalg.norm(rows, axis=0)
    coefficients[is_free] = np.linalg.lstsq(rows / norms, predictors)[0] / norms
    return convert_to_working(design, coefficients)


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


def _convert_levels(design: Design, columns: list[IndexArray], earlier: Factor) -> IndexArray:
    """Return the synthetic rows' level indices in a factor of the earlier design."""
    default = earlier.reference_index if earlier.fallback_index is None else earlier.fallback_index
    indices = {label: index for index, label in enumerate(earlier.levels)}
    for factor, column in zip(design.factors, columns, strict=True):
        if factor.expression == earlier.expression:
            return np.array([indices.get(label, default) for label in factor.levels])[column]
    return np.full(len(design.parameter_names), earlier.reference_index)


def _build_rows(
    design: Design, columns: list[IndexArray], monomials: list[Monomial], bases: _Bases
) -> FloatArray:
    """Return the design matrix of the synthetic rows, in the columns of the user's coefficients."""
    rows = np.zeros((len(monomials), len(design.parameter_names) + 1))
    for term in design.terms:
        values = np.ones(len(rows))
        if term.variable_index is not None:
            expansion = _expand_variable(design.variables[term.variable_index], bases)
            constant = expansion.pop(frozenset())
            values = constant + np.array([expansion.get(key, 0.0) for key in monomials])
        levels = [columns[index] for index in term.factor_indices]
        rows[np.arange(len(rows)), find_parameter_indices(design, term, levels)] = values
    return rows[:, :-1]
