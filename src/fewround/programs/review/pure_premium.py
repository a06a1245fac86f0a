"""A frequency model times a severity model, as one model of the claim amount."""

from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Design, Input, Roles
from fewround.model.formula.parser import parse_where
from fewround.programs.review.leaks import (
    check_holdout,
    is_same_data,
    refuse_different_data,
)
from fewround.programs.review.merged_designs import add_offsets, merge_column_types, merge_terms
from fewround.programs.review.premium_roles import (
    check_mean_cost,
    check_single_claims,
    complete_roles,
    convert_frequency_roles,
    parse_declared_role,
    remove_claim_count,
)
from fewround.programs.review.row_queries import create_call
from fewround.protocol.exchange import Steps
from fewround.protocol.results import LeakCheck
from fewround.protocol.saved_fits import DataIdentity, SavedFit


@dataclass(frozen=True, slots=True)
class PremiumOptions:
    """The severity fit of an evaluation, and the fields of `EvaluationSubmission` about it."""

    severity: SavedFit
    amount: str | None = None
    claim_count: str | None = None
    allows_different_data: bool = False
    evaluated_data: DataIdentity | None = None


@dataclass(frozen=True, slots=True)
class PurePremium:
    design: Design  # with the frequency model's parameters first; its terms may be aliased
    amount: Input
    claim_count: str
    leak_check: LeakCheck
    severity_offset: Input | None  # for one claim; the design's offset includes it


def multiply_models(
    fit: SavedFit, frequency: Design, severity: Design, options: PremiumOptions, where: str | None
) -> Steps[PurePremium]:
    """Return the product of the designs of `fit` and `options.severity` on `where`."""
    check_links(frequency, severity)
    roles = yield from merge_column_types(frequency, severity)
    scope = frequency.specification
    selection = copy_column_types(Roles(where=parse_where(where, scope)), roles)
    amount = yield from parse_declared_role("amount", options.amount, selection, scope)
    count = yield from parse_declared_role("claim_count", options.claim_count, selection, scope)
    amount, count = complete_roles(frequency, severity, amount, count)
    own_data, evaluated_data = fit.data_identity, options.evaluated_data
    has_same_data = is_same_data(own_data, options.severity.data_identity, amount)
    if not (has_same_data or options.allows_different_data):
        raise refuse_different_data(own_data)
    roles = yield from convert_frequency_roles(roles, frequency, count, selection)
    leak_check: LeakCheck = "other_data"
    if not has_same_data:
        leak_check = "unverified"
    elif (yield from check_holdout(frequency.roles, severity.roles, selection, count)):
        leak_check = "verified"
    elif evaluated_data and is_same_data(own_data, evaluated_data, amount):
        leak_check = "in_sample"
    offset = yield from remove_claim_count(severity, amount, count, selection)
    design = replace(
        merge_terms(frequency, severity, "severity"),
        # The gaussian family accepts any finite response; `Scoring.severity` sets the link.
        specification=scope.create_in_scope(scope.formula, family="gaussian"),
        roles=_add_severity_roles(roles, offset, amount, count),
    )
    _check_outcomes_are_not_predictors(design, frequency.roles, severity.roles, amount, count)
    yield from check_mean_cost(severity, count, selection)
    yield from check_single_claims(severity.roles, amount, count, selection)
    return PurePremium(design, amount, count.name, leak_check, offset)


def check_links(frequency: Design, severity: Design) -> None:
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


def _add_severity_roles(roles: Roles, offset: Input | None, amount: Input, count: Input) -> Roles:
    """Return `roles` with `amount` as the response, and the severity model's `offset` added."""
    is_claim_free = create_call("equal", count.expression, 0)
    is_absent = create_call("and", create_call("isnull", amount.expression), is_claim_free)
    filled = create_call("where", create_call("fillna", is_absent, False), 0, amount.expression)
    return replace(
        roles, response=Input(amount.name, filled), offset=add_offsets(roles.offset, offset)
    )


def _check_outcomes_are_not_predictors(
    product: Design, frequency: Roles, severity: Roles, amount: Input, count: Input
) -> None:
    """Refuse a predictor that reads all columns of a claim count or of a claim amount."""

    def get_columns(*items: Input | None) -> set[str]:
        return set(list_columns(*(item.expression for item in items if item)))

    known = get_columns(product.roles.exposure, frequency.weights)
    count_inputs = count, frequency.response, severity.weights, severity.exposure
    counts = [get_columns(item) - known for item in count_inputs]
    amounts = [get_columns(item).difference(known, *counts) for item in (amount, severity.response)]
    predictors: list[Any] = [*product.factors, *product.variables, product.roles.offset]
    for item in filter(None, predictors):
        for outcome in (*counts, *amounts):
            if outcome and outcome <= get_columns(item):
                message = (
                    f"{item.name} is computed from {', '.join(sorted(outcome))}, which is unknown"
                    " when a premium is predicted. Remove it from the model. A severity model takes"
                    " the claim count as its exposure or weights."
                )
                raise RefusalError("invalid_model", message, [item.name])
