"""A frequency model times a severity model, as one model of the claim amount."""

from functools import partial, reduce
from typing import Any

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import (
    Expression,
    create_constant,
    create_product,
    list_columns,
    list_summands,
)
from fewround.model.design.column_types import add_column_types, copy_column_types
from fewround.model.design.design import Design, Factor, Input, Roles
from fewround.model.formula.parser import parse_where
from fewround.programs.binding.column_statistics import profile_inputs
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.exchange import Steps
from fewround.protocol.specification import ModelSpecification

_OFFSET_ROUNDING = 1e-3  # of |offset - log(claim count)|; a stored logarithm may be rounded


def multiply_models(
    frequency: Design,
    frequency_estimate: FloatArray,
    severity: Design,
    estimate: FloatArray,
    where: str | None,
) -> Steps[tuple[Design, FloatArray]]:
    """Return the design and the working parameters of the product. Its terms may be aliased.

    `where` selects the rows on which it will be evaluated.
    """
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
    roles, count = _convert_frequency_roles(frequency.roles, severity.roles)
    selection = copy_column_types(Roles(where=parse_where(where)), roles)
    yield from _check_rows_are_unseen(frequency, severity, selection, count)
    severity_roles = yield from _convert_count_offset(severity.roles, selection, count)
    roles = _add_severity_roles(roles, severity_roles, count)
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
        # The gaussian family accepts any finite response; `Scoring.is_product` sets the link.
        specification=ModelSpecification(
            formula=frequency.specification.formula, family="gaussian"
        ),
        factors=tuple(factors),
        variables=(*frequency.variables, *severity.variables),
        terms=(*frequency.terms, *terms),
        parameter_names=(*frequency.parameter_names, *severity.parameter_names),
        roles=roles,
    )
    _check_outcomes_are_not_predictors(design, frequency.roles, severity_roles)
    return design, np.concatenate([frequency_estimate, estimate])


def _add_factor(factors: list[Factor], factor: Factor) -> int:
    """Return the index in `factors` of one that encodes rows as `factor` does."""
    for index, other in enumerate(factors):
        if replace(other, name=factor.name, reference_index=factor.reference_index) == factor:
            return index
    is_name_taken = any(other.name == factor.name for other in factors)
    factors.append(replace(factor, name=f"{factor.name} of severity") if is_name_taken else factor)
    return len(factors) - 1


def _convert_frequency_roles(frequency: Roles, severity: Roles) -> tuple[Roles, Input]:
    """Return the frequency model's part of the product's roles, and a row's claim count.

    If the response is a claim rate, `frequency.weights` becomes the exposure. If it is a claim
    count, `frequency.weights` stays, and also weights the amount.
    """
    count, roles = frequency.response, add_column_types(frequency, dict(severity.column_types))
    assert count is not None
    counts = [item.expression for item in (severity.weights, severity.exposure) if item]
    if frequency.weights and not (frequency.exposure or count.expression in counts):
        count = _multiply_inputs(count, frequency.weights)
        roles = replace(roles, exposure=frequency.weights, weights=None)
    return replace(roles, multipliers=tuple(filter(None, (roles.weights, roles.exposure)))), count


def _add_severity_roles(roles: Roles, severity: Roles, count: Input) -> Roles:
    """Return `roles` with the claim amount as the response, and with both models' offsets.

    `severity.where` is ignored. So is `severity.exposure`: the frequency model predicts that count.
    """
    amount, own_count = severity.response, severity.exposure or severity.weights or count
    assert amount is not None
    if severity.exposure and severity.weights not in (None, severity.exposure):
        message = (
            f"The severity model has the exposure {severity.exposure.name} and other weights, so"
            " its claim count is ambiguous. Give it the claim count as its only one of the two."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    is_ratio = amount.expression.operator == "divide"
    if severity.exposure is None:
        if is_ratio and amount.expression.arguments[1] == own_count.expression:
            amount = Input(amount.name, amount.expression.arguments[0])
        elif severity.weights:
            amount = _multiply_inputs(amount, severity.weights)
    is_claim_free = _create_call(
        "or", *(_create_call("equal", x.expression, 0) for x in (count, own_count))
    )
    is_absent = _create_call("and", _create_call("isnull", amount.expression), is_claim_free)
    filled = _create_call("where", _create_call("fillna", is_absent, False), 0, amount.expression)
    offset = roles.offset or severity.offset
    if roles.offset and severity.offset:
        total = _create_call("add", roles.offset.expression, severity.offset.expression)
        offset = Input(f"{roles.offset.name} + {severity.offset.name}", total)
    return replace(roles, response=Input(amount.name, filled), offset=offset)


def _convert_count_offset(severity: Roles, selection: Roles, count: Input) -> Steps[Roles]:
    """Turn a summand of the offset that equals log(claim count) into the exposure."""
    if severity.offset is None or severity.exposure:
        return severity
    own_count = severity.weights or count
    logarithm = _create_call("log", own_count.expression)
    has_claim = _create_call("fillna", _create_call("greater", own_count.expression, 0), False)
    summands = list_summands(severity.offset.expression)
    differences = (_create_call("abs", _create_call("subtract", x, logarithm)) for x in summands)
    errors = yield from _find_ranges(
        selection, *(_create_call("where", has_claim, x, 0) for x in differences)
    )
    for index, error in enumerate(errors):
        if error and error.maximum < _OFFSET_ROUNDING:
            others = summands[:index] + summands[index + 1 :]
            total = reduce(partial(_create_call, "add"), others) if others else None
            offset = total and Input(severity.offset.name, total)
            return replace(severity, exposure=own_count, offset=offset)
    if any(errors) and severity.weights is None:
        message = (
            f"The severity model's offset {severity.offset.name} may contain the observed claim"
            " count, since the model has no other. Give it the claim count as exposure or weights,"
            " and keep only what is known before a claim in the offset."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    return severity


def _check_rows_are_unseen(
    frequency: Design, severity: Design, selection: Roles, count: Input
) -> Steps[None]:
    """Refuse a `selection` that `frequency` was not fitted to, if `severity` used its claims."""
    if frequency.roles.where is None:
        return
    has_claim = _create_call("greater", count.expression, 0)
    where = severity.roles.where
    conditions = [
        frequency.roles.where.expression,
        _create_call("and", has_claim, where.expression) if where else has_claim,
    ]
    flags = [
        _create_call("where", _create_call("fillna", item, False), 1, 0) for item in conditions
    ]
    in_frequency, in_severity = yield from _find_ranges(selection, *flags)
    if in_frequency and not in_frequency.maximum and not (in_severity and not in_severity.maximum):
        message = (
            "The frequency model was not fitted to the evaluated rows, but the severity model's"
            " `where` and `holdout` do not exclude their claims, so the figures would be too good."
            f" Fit the severity model only to rows with {frequency.roles.where.name}."
        )
        raise RefusalError("invalid_model", message, ["severity"])


def _check_outcomes_are_not_predictors(product: Design, frequency: Roles, severity: Roles) -> None:
    """Refuse a predictor that reads all columns of a claim count or of the claim amount."""

    def get_columns(*items: Input | None) -> set[str]:
        return set(list_columns(*(item.expression for item in items if item)))

    known = get_columns(frequency.exposure, frequency.weights)
    counts = [
        get_columns(x) - known for x in (frequency.response, severity.weights, severity.exposure)
    ]
    outcomes = [*counts, get_columns(severity.response).difference(known, *counts)]
    predictors: list[Any] = [*product.factors, *product.variables, product.roles.offset]
    for item in filter(None, predictors):
        for outcome in outcomes:
            if outcome and outcome <= get_columns(item):
                message = (
                    f"{item.name} is computed from {', '.join(sorted(outcome))}, which is unknown"
                    " when a premium is predicted. Remove it from the model. A severity model takes"
                    " the claim count as its exposure or weights."
                )
                raise RefusalError("invalid_model", message, [item.name])


def _find_ranges(selection: Roles, *expressions: Expression) -> Steps[tuple[Range, ...]]:
    """A range is empty if its expression cannot be evaluated on the selected rows."""
    profile = yield from profile_inputs(selection, [Input("", item) for item in expressions])
    return tuple(summary.extremes for summary in profile.summaries)


def _create_call(operator: str, *operands: Expression | int) -> Expression:
    arguments = (x if isinstance(x, Expression) else create_constant(x) for x in operands)
    return Expression(operator, tuple(arguments))


def _multiply_inputs(*items: Input) -> Input:
    name = " * ".join(item.name for item in items)
    return Input(name, create_product(item.expression for item in items))
