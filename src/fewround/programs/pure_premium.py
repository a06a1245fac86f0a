"""A frequency model times a severity model, as one model of the claim amount."""

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_constant, create_product
from fewround.model.column_types import add_column_types, copy_column_types
from fewround.model.design import Design, Factor, Input, Roles
from fewround.model.formula import parse_where
from fewround.protocol.aggregate import FloatArray


def multiply_models(
    frequency: Design, frequency_estimate: FloatArray, severity: Design, estimate: FloatArray
) -> tuple[Design, FloatArray]:
    """Return the design and the working parameters of the product. Its terms may be aliased."""
    for name, design in (("frequency", frequency), ("severity", severity)):
        if design.specification.link != "log":
            message = (
                f"A pure premium needs two models with the log link, but the {name} model has the"
                f" {design.specification.link} link. Evaluate each model by itself."
            )
            raise RefusalError("invalid_model", message, [name])
    if frequency.specification.family == "gamma":
        message = "The first model has the gamma family. Name the frequency model first."
        raise RefusalError("invalid_model", message, ["frequency"])
    factors = list(frequency.factors)
    factor_indices = [_add_factor(factors, factor) for factor in severity.factors]
    offset = len(frequency.parameter_names)
    terms = [
        replace(
            term,
            factor_indices=tuple(factor_indices[index] for index in term.factor_indices),
            variable_index=None
            if term.variable_index is None
            else term.variable_index + len(frequency.variables),
            parameter_indices=tuple(i + offset if i >= 0 else i for i in term.parameter_indices),
        )
        for term in severity.terms
    ]
    design = replace(
        frequency,
        # Its family only makes the response any amount that is not negative.
        specification=replace(frequency.specification, family="poisson", power=None, shape=None),
        factors=tuple(factors),
        variables=(*frequency.variables, *severity.variables),
        terms=(*frequency.terms, *terms),
        parameter_names=(*frequency.parameter_names, *severity.parameter_names),
        roles=_combine_roles(frequency.roles, severity),
    )
    return design, np.concatenate([frequency_estimate, estimate])


def _add_factor(factors: list[Factor], factor: Factor) -> int:
    """Return the index in `factors` of one that encodes rows as `factor` does."""
    for index, other in enumerate(factors):
        if replace(other, name=factor.name, reference_index=factor.reference_index) == factor:
            return index
    is_name_taken = any(other.name == factor.name for other in factors)
    factors.append(replace(factor, name=f"{factor.name} of severity") if is_name_taken else factor)
    return len(factors) - 1


def _combine_roles(frequency: Roles, severity: Design) -> Roles:
    """A row's amount is its severity response times its weight, or 0 outside that model's filter.

    The severity model's exposure is a claim count, which the frequency model now predicts.
    """
    roles = severity.roles
    amount = _multiply_inputs(roles.response, roles.weights)
    assert amount is not None
    if where := parse_where(severity.specification.where):
        arguments = (where.expression, amount.expression, create_constant(0))
        amount = Input(amount.name, Expression("where", arguments))
    offset = frequency.offset or roles.offset
    if frequency.offset and roles.offset:
        arguments_sum = Expression("add", (frequency.offset.expression, roles.offset.expression))
        offset = Input(f"{frequency.offset.name} + {roles.offset.name}", arguments_sum)
    exposure = _multiply_inputs(frequency.exposure, frequency.weights)
    multipliers = (exposure,) if exposure else ()
    combined = Roles(response=amount, exposure=exposure, offset=offset, multipliers=multipliers)
    return add_column_types(copy_column_types(combined, frequency), dict(roles.column_types))


def _multiply_inputs(*items: Input | None) -> Input | None:
    if not (present := [item for item in items if item]):
        return None
    name = " * ".join(item.name for item in present)
    return Input(name, create_product(item.expression for item in present))
