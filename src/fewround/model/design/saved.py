"""The design and the coefficients of a saved result document."""

import math
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.interpreter import is_well_formed
from fewround.expressions.nodes import Expression
from fewround.expressions.period_formats import find_format_problem
from fewround.model.design.design import DESIGN_VERSION, Design, Variable, get_coefficient_transform
from fewround.model.design.selection import list_role_inputs
from fewround.model.design.upgrade.column_types import add_missing_types, upgrade_column_types
from fewround.model.design.upgrade.expressions import upgrade_expressions
from fewround.model.design.upgrade.periods import upgrade_periods
from fewround.model.design.wide_terms import has_wide_terms, split_design
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedCoefficient, SavedFit
from fewround.protocol.specification import ModelSpecification

_MAXIMUM_EXPONENT = 100  # far above that of any formula


class _Model(msgspec.Struct):
    design: Design
    coefficients: list[SavedCoefficient]
    operand_ranges: tuple[Variable, ...] = ()


def load_model(fit: FitResult | SavedFit | Mapping[str, Any]) -> tuple[Design, FloatArray]:
    """Return the upgraded design and the user's coefficients, or refuse a damaged document."""
    saved = _load_upgraded_model(fit)
    return saved.design, np.array([entry.estimate for entry in saved.coefficients])


def load_saved_specification(fit: FitResult) -> ModelSpecification:
    """Return the specification in `fit.design` before any upgrade, or refuse a damaged document."""
    _load_upgraded_model(fit)
    return msgspec.convert(fit.design["specification"], ModelSpecification)


def upgrade_result(fit: SavedFit) -> SavedFit:
    """Return `fit` as this release would save it, with the same prices and the same rows."""
    if fit.design.get("version") == DESIGN_VERSION:
        return fit
    saved = _load_upgraded_model(fit)
    names = ("where", "holdout", "exposure", "offset", "weights", "terms")
    return replace(
        fit,
        model=replace(
            fit.model, **{key: getattr(saved.design.specification, key) for key in names}
        ),
        design=msgspec.to_builtins(saved.design),
        operand_ranges=msgspec.to_builtins(list(saved.operand_ranges)),
    )


def add_operand_ranges(design: Design, fit: FitResult | SavedFit) -> Design:
    """Return `design` with a variable without a term for each of `fit.operand_ranges`."""
    return replace(design, variables=design.variables + _load_upgraded_model(fit).operand_ranges)


def _load_upgraded_model(fit: FitResult | SavedFit | Mapping[str, Any]) -> _Model:
    try:
        saved = msgspec.convert(fit, _Model, from_attributes=True)
        count = len(saved.design.variables)
        if tuple(entry.name for entry in saved.coefficients) != saved.design.parameter_names:
            raise _refuse_document("its coefficients are not those of its design")
        if not _has_valid_indices(saved.design):
            raise _refuse_document("the terms of its design are inconsistent")
        design = replace(saved.design, variables=saved.design.variables + saved.operand_ranges)
        if not _has_valid_expressions(design):
            raise _refuse_document("an expression of its design or `operand_ranges` is incomplete")
        document = fit["design"] if isinstance(fit, Mapping) else fit.design
        if "version" not in document:
            roles = document.get("roles", {})  # with the fields that `Roles` no longer has
            design = replace(design, factors=tuple(map(upgrade_periods, design.factors)))
            design = upgrade_expressions(upgrade_column_types(design, roles), roles)
            design = add_missing_types(design, roles)
    except msgspec.ValidationError as error:
        raise _refuse_document(str(error)) from None
    variables, ranges = design.variables[:count], design.variables[count:]
    return _Model(replace(design, variables=variables), saved.coefficients, ranges)


def convert_to_working(design: Design, coefficients: FloatArray) -> FloatArray:
    """Return the working parameters, which the kernels take, of the user's `coefficients`."""
    if has_wide_terms(design):
        split, estimate = split_design(design), coefficients.copy()
        indices = split.dense_indices
        estimate[indices] = convert_to_working(split.dense, coefficients[indices])
        return estimate
    try:
        transform = get_coefficient_transform(design)
        return np.asarray(np.linalg.solve(transform, coefficients), np.float64)
    except (np.linalg.LinAlgError, IndexError):
        raise _refuse_document("the columns of its design are not independent") from None


def _has_valid_indices(design: Design) -> bool:
    """The kernels do not check bounds, and a client can submit any design."""
    sizes = [len(factor.levels) for factor in design.factors]
    for factor, size in zip(design.factors, sizes, strict=True):
        if not (0 <= factor.reference_index < size and 0 <= (factor.fallback_index or 0) < size):
            return False
    for term in design.terms:
        if not all(0 <= index < len(sizes) for index in term.factor_indices):
            return False
        if term.variable_index not in (None, *range(len(design.variables))):
            return False
        if len(term.parameter_indices) != math.prod(sizes[i] for i in term.factor_indices):
            return False
    for previous, term in zip((None, *design.terms), design.terms, strict=False):
        has_cell = (
            previous and not previous.replaces_cell and previous.parameter_indices.count(-1) == 1
        )
        if term.replaces_cell and not (has_cell and len(term.parameter_indices) == 1):
            return False
    if not (_has_valid_smoothings(design) and _has_valid_wide_terms(design)):
        return False
    used = sorted(i for term in design.terms for i in term.parameter_indices if i != -1)
    return used == list(range(len(design.parameter_names)))


def _has_valid_wide_terms(design: Design) -> bool:
    """Each is a main effect with a known group and graph, and its parameters follow the others."""
    terms = [(term, term.wide) for term in design.terms if term.wide]
    groups = {term.name for term, wide in terms if wide.group == term.name}
    dense = [i for term in design.terms if not term.wide for i in term.parameter_indices if i >= 0]
    return not terms or (
        len(groups) <= 2
        and 0 < len(dense) == max(dense, default=0) + 1
        and all(
            len(term.factor_indices) == 1
            and term.variable_index is None
            and wide.group in groups
            and wide.graph in (None, *(design.specification.graphs or ()))
            for term, wide in terms
        )
    )


def _has_valid_smoothings(design: Design) -> bool:
    """Each term of a smooth's name is one column, and each margin has a penalized column."""
    for name in {term.name for term in design.terms if term.smoothing}:
        terms = [term for term in design.terms if term.name == name]
        smoothings = [x.smoothing for x in terms if x.smoothing and x.parameter_indices[0] >= 0]
        sizes = {
            len(values) for x in smoothings for values in (x.roughness, x.strengths or x.roughness)
        }
        if len(smoothings) < len(terms) or len(sizes) > 1 or any(x.factor_indices for x in terms):
            return False
        roughness = np.array([smoothing.roughness for smoothing in smoothings])
        if not (roughness.size and roughness.min() >= 0 and roughness.any(axis=0).all()):
            return False
    return True


def _has_valid_expressions(design: Design) -> bool:
    roles = design.roles
    inputs = filter(None, (*list_role_inputs(roles), roles.where))
    powers = [power for variable in design.variables for power in variable.powers]
    expressions = [item.expression for item in inputs]
    expressions += [factor.expression for factor in design.factors]
    expressions += [variable.expression for variable in design.variables]
    expressions += [power.expression for power in powers]
    expressions += [column for columns in design.polynomials.values() for column in columns]
    splines = design.splines.values()
    expressions += [column for spline in splines for column in spline.columns]
    arguments = {variable.expression for variable in design.variables}
    return (
        roles.response is not None
        and all(spline.argument in arguments and spline.knots for spline in splines)
        and all(item.operator == "spline" for spline in splines for item in spline.columns)
        and all(map(is_well_formed, expressions))
        and not any(find_format_problem(key) for f in design.factors for key in f.period_formats)
        and all(variable.scale for variable in design.variables)
        and all(0 < power.exponent <= _MAXIMUM_EXPONENT for power in powers)
        and all(map(_is_polynomial_basis, design.polynomials.values()))
    )


def _is_polynomial_basis(columns: tuple[Expression, ...]) -> bool:
    """The constants of a column are a center, a scale, and degree + 1 coefficients."""
    return bool(columns) and all(
        len(column.constants) == degree + 3 and all(column.constants[1:3])
        for degree, column in enumerate(columns, 1)
    )


def _refuse_document(problem: str) -> RefusalError:
    return RefusalError(
        "invalid_model",
        f"The saved fit is damaged: {problem}."
        " Write it again with `fewround show JOB --output FILE`.",
    )
