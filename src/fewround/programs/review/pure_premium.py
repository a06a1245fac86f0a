"""A frequency model times a severity model, as one model of the claim amount."""

from functools import partial, reduce
from typing import Any

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import list_columns, list_summands
from fewround.model.design.column_types import add_column_types, copy_column_types
from fewround.model.design.design import Design, Factor, Input, Roles
from fewround.model.design.legacy_columns import add_evaluation_nodes
from fewround.model.design.selection import ColumnPlan
from fewround.model.design.type_conflicts import find_conflicting_columns, find_hash_conflicts
from fewround.model.formula.parser import parse_where
from fewround.programs.review.claim_counts import (
    COUNT_ROUNDING,
    convert_frequency_roles,
    find_amount,
)
from fewround.programs.review.leaks import check_hash_conflicts, check_rows_are_unseen
from fewround.programs.review.row_queries import create_call, find_ranges
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
from fewround.protocol.specification import ModelSpecification


def multiply_models(
    frequency: Design,
    frequency_estimate: FloatArray,
    severity: Design,
    estimate: FloatArray,
    where: str | None,
    severity_block_ids: frozenset[str] = frozenset(),
) -> Steps[tuple[Design, FloatArray]]:
    """Return the design and the working parameters of the product. Its terms may be aliased.

    `where` selects the rows on which it will be evaluated. The rows of `severity_block_ids` may be
    in the snapshot of `severity` and not in that of `frequency`.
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
    roles = _merge_roles(frequency, severity, where)
    selection = copy_column_types(Roles(where=parse_where(where)), roles)
    roles, count = yield from convert_frequency_roles(roles, severity.roles, selection)
    yield from check_rows_are_unseen(
        frequency.roles, severity.roles, selection, count, severity_block_ids
    )
    severity_roles = yield from _convert_count_offset(severity.roles, selection, count)
    amount = yield from find_amount(roles, severity_roles, selection, count)
    roles = _add_severity_roles(roles, severity_roles, count, amount or count)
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
    if amount is None:
        message = (
            f"The severity model has no claim count that equals {count.name} in the evaluated rows,"
            " so the claim amounts are unknown. Fit the frequency model to the claim count, and"
            " the severity model to the amount divided by that count, as in I(amount / claims),"
            " without an exposure."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    return design, np.concatenate([frequency_estimate, estimate])


def _merge_roles(frequency: Design, severity: Design, where: str | None) -> Roles:
    conditions = [item.expression] if (item := parse_where(where)) else []
    roles = _merge_column_types(frequency, severity)
    return add_evaluation_nodes(roles, [frequency, severity], conditions)


def _merge_column_types(frequency: Design, severity: Design) -> Roles:
    """Return the roles of `frequency`, with types in which both models keep their predictions."""
    expressions = [x.expression for x in severity.factors]
    expressions += [x.expression for x in severity.variables]
    plan = ColumnPlan(severity.roles, expressions)
    names = set(plan.value_names)
    own_names, other_names = (set(x.roles.legacy_columns) for x in (frequency, severity))
    own_types, other_types = (dict(x.roles.column_types) for x in (frequency, severity))
    own_nodes, other_nodes = (x.roles.new_value_nodes for x in (frequency, severity))
    differing = (own_names ^ other_names).union(list_columns(*set(own_nodes) ^ set(other_nodes)))
    for name in sorted(names & differing & own_types.keys() & other_types.keys()):
        own, other = own_types[name], other_types[name]
        has_order = any(x.order and list(x.order) != sorted(x.order) for x in (own, other))
        if has_order or own.time_zone != other.time_zone:
            model = "frequency" if name in own_names else "severity"
            message = (
                f"The {model} model reads column {name!r} as release 0.4.0 did, without the order"
                f" or time zone that it has in the other model. Fit a new {model} model."
            )
            raise RefusalError("invalid_model", message, [model])
    if conflicts := sorted(names & find_conflicting_columns(frequency.roles, severity.roles)):
        message = (
            f"The two models read column {conflicts[0]!r} in different time zones or orders."
            " Fit both with one type of it."
        )
        raise RefusalError("invalid_model", message, conflicts)
    check_hash_conflicts(find_hash_conflicts(frequency.roles, severity.roles, plan.expressions))
    roles = add_column_types(frequency.roles, other_types)
    roles = replace(roles, new_value_nodes=tuple(dict.fromkeys(own_nodes + other_nodes)))
    return replace(roles, legacy_columns=tuple(sorted(own_names | (other_names & names))))


def _add_factor(factors: list[Factor], factor: Factor) -> int:
    """Return the index in `factors` of one that encodes rows as `factor` does."""
    for index, other in enumerate(factors):
        if replace(other, name=factor.name, reference_index=factor.reference_index) == factor:
            return index
    is_name_taken = any(other.name == factor.name for other in factors)
    factors.append(replace(factor, name=f"{factor.name} of severity") if is_name_taken else factor)
    return len(factors) - 1


def _add_severity_roles(roles: Roles, severity: Roles, count: Input, amount: Input) -> Roles:
    """Return `roles` with the claim amount as the response, and with both models' offsets.

    `severity.where` is ignored. So is `severity.exposure`: the frequency model predicts that count.
    """
    own_count = severity.exposure or severity.weights or count
    if severity.exposure and severity.weights not in (None, severity.exposure):
        message = (
            f"The severity model has the exposure {severity.exposure.name} and other weights, so"
            " its claim count is ambiguous. Give it the claim count as its only one of the two."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    is_claim_free = create_call(
        "or", *(create_call("equal", x.expression, 0) for x in (count, own_count))
    )
    is_absent = create_call("and", create_call("isnull", amount.expression), is_claim_free)
    filled = create_call("where", create_call("fillna", is_absent, False), 0, amount.expression)
    offset = roles.offset or severity.offset
    if roles.offset and severity.offset:
        total = create_call("add", roles.offset.expression, severity.offset.expression)
        offset = Input(f"{roles.offset.name} + {severity.offset.name}", total)
    return replace(roles, response=Input(amount.name, filled), offset=offset)


def _convert_count_offset(severity: Roles, selection: Roles, count: Input) -> Steps[Roles]:
    """Turn a summand of the offset that equals log(claim count) into the exposure."""
    if severity.offset is None or severity.exposure:
        return severity
    own_count = severity.weights or count
    logarithm = create_call("log", own_count.expression)
    has_claim = create_call("fillna", create_call("greater", own_count.expression, 0), False)
    summands = list_summands(severity.offset.expression)
    differences = (create_call("abs", create_call("subtract", x, logarithm)) for x in summands)
    errors = yield from find_ranges(
        selection, *(create_call("where", has_claim, x, 0) for x in differences)
    )
    for index, error in enumerate(errors):
        if error and error.maximum < COUNT_ROUNDING:
            others = summands[:index] + summands[index + 1 :]
            total = reduce(partial(create_call, "add"), others) if others else None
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
