"""The claim amount and the claim count of a pure premium, and their roles in its two models."""

import math
from functools import partial, reduce

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import (
    Expression,
    create_constant,
    iterate_nodes,
    list_columns,
    list_summands,
    resolve_alternatives,
)
from fewround.model.design.claim_roles import (
    create_unit_refusal,
    find_other_unit,
    is_same_input,
    split_response,
)
from fewround.model.design.design import Design, Input, Roles
from fewround.model.formula.parser import parse_role
from fewround.programs.binding.column_statistics import profile_inputs
from fewround.programs.review.row_queries import (
    create_call,
    create_claim_test,
    create_indicator,
    find_ranges,
    sum_expressions,
)
from fewround.protocol.exchange import Steps
from fewround.protocol.specification import ModelSpecification

_ROW_TOLERANCE = 1e-3  # relative; a stored logarithm or exposure may be rounded
_TOTAL_TOLERANCE = 0.01  # relative; a stored rate and its weights may be rounded


def parse_declared_role(
    name: str, text: str | None, selection: Roles, scope: ModelSpecification
) -> Steps[Input | None]:
    """Return the column `text` if the rows have it, and otherwise the expression `text`."""
    item = parse_role(text, name, scope)
    if item is None or item.expression.operator != "alternative":
        return item
    column_names = set(map(str, (yield from profile_inputs(selection, [item])).present_columns))
    return Input(item.name, resolve_alternatives(item.expression, column_names))


def complete_roles(
    frequency: Design, severity: Design, amount: Input | None, count: Input | None
) -> tuple[Input, Input]:
    """Return `amount` and `count`, with the default of each that is None, or refuse the models."""
    roles, (numerator, divisor) = frequency.roles, split_response(frequency)
    if count is None:
        candidates = filter(None, (roles.response, None if roles.exposure else numerator))
        count = next((item for item in candidates if _find_amount(severity, item)), None)
    if count is None and (roles.exposure or not (roles.weights or divisor)):
        count = roles.response
    amount = amount or (count and _find_amount(severity, count))
    if amount is None or count is None:
        missing = [name for name, item in (("amount", amount), ("claim_count", count)) if not item]
        message = (
            f"The two models do not show a row's {' and '.join(missing).replace('_', ' ')}. State"
            " the total cost of its claims and their number, as in --amount 'mean_cost * claims'"
            " --claim-count claims (amount=..., claim_count=...)."
        )
        raise RefusalError("invalid_model", message, missing)
    return amount, count


def _find_amount(severity: Design, count: Input) -> Input | None:
    """Return A if `severity` is a model of `I(A / count)`, or of A with the exposure `count`."""
    roles, (numerator, divisor) = severity.roles, split_response(severity)
    if is_same_input(divisor, count):
        return None if roles.exposure else numerator
    summands = list_summands(roles.offset.expression) if roles.offset else []
    has_count = (
        is_same_input(roles.exposure, count) or create_call("log", count.expression) in summands
    )
    return roles.response if has_count else None


def convert_frequency_roles(
    roles: Roles, frequency: Design, count: Input, selection: Roles
) -> Steps[Roles]:
    """Return `roles`, which are those of `frequency`, such that the prediction is a claim count.

    The weights of a model of counts stay, so they also weight the amount. A rate gets its divisor,
    or else its weights, as the exposure.
    """
    response, weights = roles.response, roles.weights
    numerator, divisor = split_response(frequency)
    assert response is not None
    if roles.exposure or is_same_input(response, count):
        return roles
    if divisor and is_same_input(numerator, count):
        multipliers = tuple(dict.fromkeys([*roles.multipliers, divisor]))
        return replace(roles, exposure=divisor, weights=None, multipliers=multipliers)
    if weights is None:
        return roles
    product = create_call("multiply", response.expression, weights.expression)
    expressions = count.expression, product, response.expression
    total, weighted_total, unweighted_total = yield from sum_expressions(selection, *expressions)
    if math.isclose(weighted_total, total, rel_tol=_TOTAL_TOLERANCE):
        return replace(roles, exposure=weights, weights=None)
    if math.isclose(unweighted_total, total, rel_tol=_TOTAL_TOLERANCE):
        (extremes,) = yield from find_ranges(selection, weights.expression)
        if extremes.minimum == extremes.maximum:  # each row is one unit of exposure
            return replace(roles, weights=None)
    message = (
        f"The claim count {count.name} has the total {total:,.6g}, but the frequency model's"
        f" response {response.name} times its weights {weights.name} has {weighted_total:,.6g}."
        " State the count that this model predicts with --claim-count: its response if that is a"
        " count, or its response times its weights if it is a rate per unit of them."
    )
    raise RefusalError("invalid_model", message, ["claim_count"])


def remove_claim_count(
    severity: Design, amount: Input, count: Input, selection: Roles
) -> Steps[Input | None]:
    """Return the offset of `severity` for one claim. Verify that any exposure equals `count`."""
    exposure, offset = severity.roles.exposure, severity.roles.offset
    if exposure:
        logarithm = create_call("log", exposure.expression)
        if is_same_input(exposure, count) or (
            yield from match_logarithms([logarithm], count, selection)
        ):
            return offset
        message = (
            f"The severity model's exposure {exposure.name} differs from the claim count"
            f" {count.name} in the evaluated rows. If it counts claims, state it with"
            " --claim-count. Otherwise, give the severity model the claim count as its exposure."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    if offset is None or is_same_input(split_response(severity)[1], count):
        return offset
    summands = list_summands(offset.expression)
    for own_count in filter(None, (count, severity.roles.weights)):
        if matches := (yield from match_logarithms(summands, own_count, selection)):
            summands.remove(matches[0])
            add = partial(create_call, "add")
            return Input(offset.name, reduce(add, summands)) if summands else None
    if (yield from _is_total(severity.roles, amount, count, selection)):
        message = (
            f"The severity model's offset {offset.name} may contain the observed claim count, since"
            " its response is the amount. Give it the claim count as its exposure, and keep only"
            " what is known before a claim in the offset."
        )
        raise RefusalError("invalid_model", message, ["severity"])
    return offset


def _is_total(severity: Roles, amount: Input, count: Input, selection: Roles) -> Steps[bool]:
    """Return whether the response is computed from `amount`, and not divided by a claim count.

    That is 1, the model's weights, a divisor that equals `count`, or any use of `count`.
    """
    assert severity.response is not None
    has_amount, others, pending = False, [], [severity.response.expression]
    while pending:
        if is_same_input(Input("", node := pending.pop()), amount):
            has_amount = True
        else:
            others.append(node)
            pending += node.arguments
    divisors = [node.arguments[1] for node in others if node.operator == "divide"]
    counts = [count, Input("", create_constant(1)), *filter(None, [severity.weights])]
    has_count = any(is_same_input(Input("", node), item) for node in divisors for item in counts)
    if not has_amount or has_count or any(is_same_input(Input("", node), count) for node in others):
        return False
    logarithms = [create_call("log", divisor) for divisor in divisors]
    return not (logarithms and (yield from match_logarithms(logarithms, count, selection)))


def check_mean_cost(severity: Design, count: Input, selection: Roles) -> Steps[None]:
    """Refuse a mean per unit of its weights, unless those equal `count` in the evaluated rows."""
    if unit := find_other_unit(severity, set(list_columns(count.expression))):
        columns = (yield from profile_inputs(selection, [unit])).present_columns
        logarithms = [create_call("log", unit.expression)]
        is_present = set(list_columns(unit.expression)) <= set(map(str, columns))
        if not (is_present and (yield from match_logarithms(logarithms, count, selection))):
            raise create_unit_refusal(severity, unit)


def check_single_claims(
    severity: Roles, amount: Input, count: Input, selection: Roles
) -> Steps[None]:
    """Refuse a model of a possible total without exposure or offset, unless each `count` is 1.

    The rows are those that `severity` selects in the evaluated data, or else those of `selection`.
    """
    if severity.exposure or severity.offset:
        return
    assert severity.response is not None
    has_claim, subject = create_claim_test(count), f"is {amount.name}, the total"
    has_other_count = create_call("not_equal", count.expression, 1)
    if _has_no_unit(severity, amount, count):  # its column may be in another table
        total = create_call("multiply", severity.response.expression, count.expression)
        error = create_call("abs", create_call("subtract", total, amount.expression))
        tolerance = create_call("multiply", create_call("abs", amount.expression), _ROW_TOLERANCE)
        has_other_count = create_call(
            "and", has_other_count, create_call("greater", error, tolerance)
        )
        has_response = create_call("not", create_call("isnull", severity.response.expression))
        has_claim = create_call("and", has_claim, has_response)
        subject = f"{severity.response.name} may be the total"
    elif not (yield from _is_total(severity, amount, count, selection)):
        return
    for roles in (severity, selection):
        conditions = [has_claim, roles.where.expression] if roles.where else [has_claim]
        indicators = create_indicator(*conditions), create_indicator(*conditions, has_other_count)
        claim_row_count, other_row_count = yield from sum_expressions(
            replace(selection, where=None), *indicators
        )
        if other_row_count:
            message = (
                f"The severity model's response {subject} of a row's claims, and"
                f" {count.name} is not always 1, so it may not predict the cost of one claim."
                " Divide it by the number of claims in that model's rows, as in I(amount / claims),"
                " or I(amount / 1) for a table with one row for each claim."
            )
            raise RefusalError("invalid_model", message, ["severity"])
        if claim_row_count:
            return


def _has_no_unit(severity: Roles, amount: Input, count: Input) -> bool:
    """Return whether neither weights, a divisor nor `amount` relate the response to `count`."""
    assert severity.response is not None
    response = severity.response.expression
    is_unrelated = {*list_columns(response)}.isdisjoint(
        list_columns(amount.expression, count.expression)
    )
    is_quotient = any(node.operator == "divide" for node in iterate_nodes([response]))
    return is_unrelated and not (severity.weights or is_quotient)


def match_logarithms(
    logarithms: list[Expression], count: Input, selection: Roles
) -> Steps[list[Expression]]:
    """Return those of `logarithms` that equal log(`count`) in each selected row with a claim."""
    expected, has_claim = create_call("log", count.expression), create_claim_test(count)
    errors = (create_call("abs", create_call("subtract", item, expected)) for item in logarithms)
    matches = (
        create_indicator(has_claim, create_call("less", error, _ROW_TOLERANCE)) for error in errors
    )
    claim_row_count, *match_counts = yield from sum_expressions(
        selection, create_indicator(has_claim), *matches
    )
    pairs = zip(logarithms, match_counts, strict=True)
    return [item for item, match_count in pairs if match_count == claim_row_count]
