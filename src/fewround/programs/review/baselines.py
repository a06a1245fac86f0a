"""The meaning of an impact analysis' baseline: a fit or a column, and its unit."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.conditions import are_disjoint, split_conjunction
from fewround.expressions.nodes import list_columns, list_summands
from fewround.model.design.claim_roles import is_same_input
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Input, Roles, Variable, create_unscaled_variable
from fewround.model.formula.parser import parse_where
from fewround.passes.review.impact import Baseline
from fewround.programs.review.leaks import check_common_types
from fewround.programs.review.merged_designs import (
    merge_column_types,
    merge_terms,
)
from fewround.programs.review.metrics import EvaluatedModel
from fewround.programs.review.premium_roles import match_logarithms, parse_declared_role
from fewround.protocol.exchange import Steps
from fewround.protocol.impact import BaselineUnit


@dataclass(frozen=True, slots=True)
class BoundBaseline:
    design: Design  # the evaluated model's, followed by any terms of the baseline
    variables: tuple[Variable, ...]  # without terms; `baseline` has their indices after `design`'s
    baseline: Baseline  # without its design, which the evaluated rows may extend
    unit: BaselineUnit  # as the user knows it; see `_convert_unit`
    divisors: list[Input]  # their product is that unit
    is_held_out: bool | None = None


def bind_column_baseline(
    model: EvaluatedModel, text: str, unit: BaselineUnit | None
) -> Steps[BoundBaseline]:
    """Return the baseline of the column or the expression `text`."""
    design = model.design
    selection = copy_column_types(
        Roles(where=parse_where(model.where, model.design.specification)), design.roles
    )
    column = yield from parse_declared_role("baseline", text, selection, design.specification)
    assert column is not None
    unit = unit or _get_prediction_unit(model)
    divisors = _list_divisors(model, unit)
    baseline = Baseline(offset_index=len(design.variables), unit=_convert_unit(model, unit))
    return BoundBaseline(design, (create_unscaled_variable(column),), baseline, unit, divisors)


def bind_fit_baseline(
    model: EvaluatedModel, other: EvaluatedModel, unit: BaselineUnit | None
) -> Steps[BoundBaseline]:
    """Return the baseline of the predictions of `other`."""
    own_roles, roles = model.design.roles, other.design.roles
    is_default_unit = unit is None
    if is_default_unit:
        _check_response(model, other)
    # A fit of the same response has the unit of that response.
    unit = unit or ("weight" if own_roles.weights else "row")
    divisors = _list_divisors(model, unit)
    merged_roles = yield from merge_column_types(model.design, other.design)
    exposure = roles.exposure
    if not is_default_unit:
        selection = copy_column_types(
            Roles(where=parse_where(model.where, model.design.specification)), merged_roles
        )
        yield from _check_offset(roles.offset, divisors, selection, own_roles)
        if unit == "exposure" or any(is_same_input(exposure, item) for item in divisors):
            exposure = None  # a rate is the prediction at an exposure of 1
    has_own_exposure = exposure == own_roles.exposure or bool(
        exposure and is_same_input(own_roles.exposure, exposure)
    )
    is_like_prediction = is_default_unit and has_own_exposure
    exposure = None if is_like_prediction else exposure  # the batch has it already
    design = replace(merge_terms(model.design, other.design, "baseline"), roles=merged_roles)
    inputs = [item for item in (roles.offset, exposure) if item]
    first_index = len(design.variables)
    baseline = Baseline(
        estimate=other.estimate,
        link=other.link,
        offset_index=first_index if roles.offset else None,
        exposure_index=first_index + len(inputs) - 1 if exposure else None,
        unit=_convert_unit(model, unit),
        is_like_prediction=is_like_prediction,
    )
    is_held_out = all(_excludes_rows(source.roles, model) for source in other.sources)
    variables = tuple(map(create_unscaled_variable, inputs))
    return BoundBaseline(design, variables, baseline, unit, divisors, is_held_out)


def _get_prediction_unit(model: EvaluatedModel) -> BaselineUnit:
    """Return the unit of `predict`. A pure premium has that of its frequency model."""
    roles = model.design.roles
    if roles.weights or _has_exposure_as_weights(model):
        return "weight"
    return "exposure" if roles.exposure and not model.sources[0].roles.exposure else "row"


def _has_exposure_as_weights(model: EvaluatedModel) -> bool:
    """Return whether a pure premium has made the weights of a rate model its exposure."""
    roles, fitted = model.design.roles, model.sources[0].roles
    return bool(
        fitted.weights and not roles.weights and is_same_input(roles.exposure, fitted.weights)
    )


def _convert_unit(model: EvaluatedModel, unit: BaselineUnit) -> BaselineUnit:
    """Return the equivalent of the user's `unit` in the roles of `model.design`."""
    return "exposure" if unit == "weight" and _has_exposure_as_weights(model) else unit


def _list_divisors(model: EvaluatedModel, unit: BaselineUnit) -> list[Input]:
    """Return the inputs whose product is `unit`, or refuse it."""
    roles = model.design.roles
    inputs = {"row": [], "weight": [roles.weights], "exposure": [roles.weights, roles.exposure]}
    divisors = [item for item in inputs[_convert_unit(model, unit)] if item]
    if unit != "row" and not divisors:
        message = (
            f"The baseline's unit is {unit!r}, but the evaluation has no"
            f" {'weights' if unit == 'weight' else 'exposure and no weights'}. State the baseline"
            " of a whole row, as in --baseline 'annual_premium * years' --baseline-unit row."
        )
        raise RefusalError("invalid_model", message, ["baseline_unit"])
    return divisors


def _check_offset(
    offset: Input | None, divisors: Sequence[Input], selection: Roles, evaluated: Roles
) -> Steps[None]:
    """Refuse an `offset` that reads one of `divisors`, or has a summand that is its logarithm."""
    if offset is None:
        return
    names, summands = set(list_columns(offset.expression)), list_summands(offset.expression)
    for divisor in divisors:
        is_read = names.intersection(list_columns(divisor.expression))
        if is_read or (yield from match_logarithms(summands, divisor, selection)):
            unit = "weight" if evaluated.weights and divisor is evaluated.exposure else "row"
            message = (
                f"The baseline's offset {offset.name} depends on {divisor.name}, so it predicts no"
                f" rate per unit of it. State --baseline-unit {unit} (baseline_unit={unit!r})."
            )
            raise RefusalError("invalid_model", message, ["baseline_unit"])


def _check_response(model: EvaluatedModel, other: EvaluatedModel) -> None:
    own, response = model.response, other.response
    if is_same_input(own, response):
        return
    remedy = (
        "Name its severity fit with --baseline-severity (baseline_severity=...)."
        if model.premium and not other.premium and other.design.specification.family != "tweedie"
        else "If it is in the same money or count, state whether it is that of a row or of a unit"
        " of exposure, with --baseline-unit row or exposure (baseline_unit=...)."
    )
    message = (
        f"The baseline predicts {response.name}, but the evaluation is of {own.name}. {remedy}"
    )
    raise RefusalError("invalid_model", message, ["baseline"])


def _excludes_rows(fitted: Roles, model: EvaluatedModel) -> bool:
    """Return whether the conditions show that `fitted` selects none of the evaluated rows."""
    if (
        fitted.where is None
        or (where := parse_where(model.where, model.design.specification)) is None
    ):
        return False
    conjuncts = split_conjunction(fitted.where.expression)
    try:
        check_common_types(model.design.roles, fitted, conjuncts, has_same_data=True)
    except RefusalError:  # the same condition may then select other rows
        return False
    return are_disjoint(conjuncts, split_conjunction(where.expression))
