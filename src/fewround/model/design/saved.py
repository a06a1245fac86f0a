"""The design and the coefficients of a saved result document."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.interpreter import is_well_formed
from fewround.expressions.nodes import Expression
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Design, Roles, Variable, get_coefficient_transform
from fewround.model.design.legacy_columns import (
    list_legacy_columns,
    list_untyped_columns,
    restrict_text_conversions,
)
from fewround.model.design.selection import list_role_inputs
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedCoefficient, SavedFit
from fewround.protocol.schema import ColumnType, Int96Writer

_MAXIMUM_EXPONENT = 100  # far above that of any formula


class _Model(msgspec.Struct):
    design: Design
    coefficients: list[SavedCoefficient]


class _EarlierRoles(msgspec.Struct):
    text_columns: tuple[str, ...] = ()
    time_zones: tuple[tuple[str, str], ...] = ()
    ignores_logical_types: bool = True


def load_model(fit: FitResult | SavedFit | Mapping[str, Any]) -> tuple[Design, FloatArray]:
    """Return the design and the user's coefficients, or refuse a damaged document."""
    try:
        saved = msgspec.convert(fit, _Model, from_attributes=True)
    except msgspec.ValidationError as error:
        raise _refuse_document(str(error)) from None
    design = saved.design
    document = fit["design"] if isinstance(fit, Mapping) else fit.design
    design = replace(design, roles=_upgrade_roles(design.roles, document.get("roles", {})))
    if tuple(entry.name for entry in saved.coefficients) != design.parameter_names:
        raise _refuse_document("its coefficients are not those of its design")
    if not _has_valid_indices(design):
        raise _refuse_document("the terms of its design are inconsistent")
    if not _has_valid_expressions(design):
        raise _refuse_document("an expression of its design is incomplete")
    if "legacy_columns" not in document.get("roles", {}):
        roles = replace(design.roles, legacy_columns=list_legacy_columns(design))
        roles = replace(roles, column_types=restrict_text_conversions(design))
        roles = replace(roles, untyped_columns=list_untyped_columns(replace(design, roles=roles)))
        design = replace(design, roles=_ignore_int96_writers(roles, ("arrow", "spark")))
    elif "untyped_columns" not in document["roles"]:  # saved before Spark's footer was read
        design = replace(design, roles=_ignore_int96_writers(design.roles, ("spark",)))
    return design, np.array([entry.estimate for entry in saved.coefficients])


def _ignore_int96_writers(roles: Roles, writers: tuple[Int96Writer, ...]) -> Roles:
    types = dict(roles.column_types)
    for name, item in types.items():
        if item.declares_local_zone and not item.stores_utc:
            types[name] = replace(item, ignored_int96_writers=writers)
    return replace(roles, column_types=tuple(types.items()))


def add_operand_ranges(design: Design, fit: FitResult | SavedFit) -> Design:
    """Return `design` with a variable without a term for each of `fit.operand_ranges`."""
    try:
        variables = msgspec.convert(fit.operand_ranges, tuple[Variable, ...])
    except msgspec.ValidationError as error:
        raise _refuse_document(str(error)) from None
    design = replace(design, variables=design.variables + variables)
    if not _has_valid_expressions(design):
        raise _refuse_document("an expression of `operand_ranges` is incomplete")
    return design


def _upgrade_roles(roles: Roles, document: Any) -> Roles:
    """Releases before 0.4.0 saved only some column types, and 0.2.0 no logical ones."""
    try:
        earlier = msgspec.convert(document, _EarlierRoles)
    except msgspec.ValidationError as error:
        raise _refuse_document(str(error)) from None
    types = {name: ColumnType("timestamp", zone) for name, zone in earlier.time_zones}
    types |= dict.fromkeys(earlier.text_columns, ColumnType("text", is_declared=True))
    roles = replace(roles, ignores_logical_types=earlier.ignores_logical_types)
    return add_column_types(roles, types)


def convert_to_working(design: Design, coefficients: FloatArray) -> FloatArray:
    """Return the working parameters, which the kernels take, of the user's `coefficients`."""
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
        if len(term.parameter_indices) != np.prod([sizes[i] for i in term.factor_indices]):
            return False
    used = sorted(i for term in design.terms for i in term.parameter_indices if i != -1)
    return used == list(range(len(design.parameter_names)))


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
