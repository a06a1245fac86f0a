"""The inputs of a pure premium's two models that count claims, as the evaluated rows show."""

import itertools
from functools import partial, reduce

from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import ONE, Expression, create_product, list_columns, list_summands
from fewround.model.design.design import Input, Roles
from fewround.programs.review.row_queries import count_true_rows, create_call, find_ranges
from fewround.protocol.exchange import Steps

COUNT_ROUNDING = 1e-3  # relative; a stored logarithm or exposure may be rounded
_RATE_ROUNDING = 0.005  # of a rate that is stored with two decimals
_INTEGER_ROUNDING = 0.01
_RATE_DECIMALS = range(1, 7)
_FLOAT_ROUNDING = 2e-7  # relative; a rate may be stored as float32
_EXCESS_RATIO = 1.5  # an input that mostly exceeds the claim count by this factor is no count


def convert_frequency_roles(
    roles: Roles, severity: Roles, selection: Roles
) -> Steps[tuple[Roles, Input]]:
    """Return the frequency model's part of the product's roles, and a row's claim count.

    If the response is a claim rate, `roles.weights` becomes the exposure. If it is a claim count,
    `roles.weights` stays, and also weights the amount.
    """
    count = roles.response
    assert count is not None
    if roles.weights and not roles.exposure:
        count = yield from _find_claim_count(count, roles.weights, severity, selection)
        if count != roles.response:
            roles = replace(roles, exposure=roles.weights, weights=None)
    return replace(roles, multipliers=tuple(filter(None, (roles.weights, roles.exposure)))), count


def _find_claim_count(
    response: Input, weights: Input, severity: Roles, selection: Roles
) -> Steps[Input]:
    """Return `response` or its product with `weights`, without the rounding error of a rate.

    The claim count is the one that equals a count of `severity`, or else the one that is an integer
    although an operand is not.
    """
    weighted = _multiply_inputs(response, weights)
    rate, product = response.expression, weighted.expression
    inputs = filter(None, (severity.exposure, _get_divisor(severity), severity.weights))
    summands = list_summands(severity.offset.expression) if severity.offset else []
    counts = [x.expression for x in inputs] + [create_call("exp", x) for x in summands]
    numerator = rate.arguments[0] if rate.operator == "divide" else product
    if (yield from _is_weighted_quotient(response, weights, severity, selection)):
        return Input(weighted.name, numerator)
    pairs = list(itertools.product(counts, (response, weighted)))
    conditions = (_create_equality(other, own.expression) for other, own in pairs)
    if any(matches := (yield from _test_claim_rows(selection, response, *conditions))):
        other, own = pairs[matches.index(True)]
        if own == response and not (yield from _has_prior_weights(own, weights, other, selection)):
            raise _create_weights_refusal(
                f"{response.name} may be a claim count or a rate, since {weights.name} is constant"
            )
        return own
    is_integer, has_integer_weights, is_exact, is_rounded, *matches = yield from _test_claim_rows(
        selection,
        response,
        *(_create_integer_test(x) for x in (rate, weights.expression, product)),
        *(
            _create_rounded_rate_test(rate, x, weights.expression)
            for x in (create_call("round", product), *counts)
        ),
        *(_create_equality(x, numerator) for x in counts),
    )
    # If the rate's numerator is the claim count and `product` is not, `weights` is no exposure.
    has_prior_weights = any(matches[len(counts) :])
    conditions = (_create_rounded_rate_test(weights.expression, x, rate) for x in counts)
    if any(has_rounded_weights := (yield from _test_claim_rows(selection, response, *conditions))):
        other = create_call("fillna", counts[has_rounded_weights.index(True)], product)
        has_claim = create_call("greater", rate, 0)
        return Input(weighted.name, create_call("where", has_claim, create_call("round", other), 0))
    if any(matches) and not (is_integer or has_prior_weights):
        other = create_call("round", create_call("fillna", counts[matches.index(True)], product))
        # A rate that was rounded to 0 can have claims.
        limit = create_product((create_call("add", rate, _RATE_ROUNDING), weights.expression))
        may_have_claim = create_call("greater", limit, 0.5)
        return Input(weighted.name, create_call("where", may_have_claim, other, 0))
    is_rate = (is_exact and not has_integer_weights) if is_integer else (is_exact or is_rounded)
    is_rate &= not has_prior_weights
    if is_rate and not (yield from _exceeds_claim_count(product, counts, selection)):
        return Input(weighted.name, create_call("round", product))
    raise _create_weights_refusal(
        f"Neither {response.name} nor {weighted.name} equals the severity model's claim count"
    )


def _create_weights_refusal(cause: str) -> RefusalError:
    message = (
        f"{cause}, so the role of the frequency model's weights is unknown. Give that model the"
        " claim count as its response, and an exposure."
    )
    return RefusalError("invalid_model", message, ["frequency"])


def _is_weighted_quotient(
    response: Input, weights: Input, severity: Roles, selection: Roles
) -> Steps[bool]:
    """Return whether `response` divides a column of counts by `weights`, which may be rounded.

    Such a model is the model of that column with the exposure `weights`.
    """
    if response.expression.operator != "divide" or severity.response is None:
        return False
    (numerator, divisor), cost = response.expression.arguments, severity.response.expression
    amount = cost.arguments[0] if cost.operator == "divide" else cost
    if numerator.operator != "column" or numerator.constants[0] in list_columns(amount):
        return False
    tests = (x(weights.expression, divisor) for x in (_create_equality, _create_rounding_test))
    conditions = _create_integer_test(numerator), create_call("or", *tests)
    return all((yield from _test_claim_rows(selection, response, *conditions)))


def _has_prior_weights(
    response: Input, weights: Input, count: Expression, selection: Roles
) -> Steps[bool]:
    """Return whether `response`, which equals `count` in the selected claims, can be read as one.

    An annual rate also equals it where every claim has one weight, such as 12 months. Unless that
    weight is 1, the two readings have different totals. Rows outside `selection.where` may decide.
    """
    if response.expression == count:
        return True
    has_claim = create_call("greater", response.expression, 0)
    values = create_call("divide", weights.expression, create_call("where", has_claim, 1, 0))
    (extremes,) = yield from find_ranges(selection, values)  # finite only in rows with a claim
    if not extremes or extremes.minimum < extremes.maximum:
        return True
    if abs(extremes.maximum - 1) <= COUNT_ROUNDING:
        return True
    all_rows = replace(selection, where=None)
    (extremes,) = yield from find_ranges(all_rows, values)
    (is_count,) = yield from _test_claim_rows(
        all_rows, response, _create_equality(count, response.expression)
    )
    return is_count and extremes.minimum < extremes.maximum


def _exceeds_claim_count(
    value: Expression, counts: list[Expression], selection: Roles
) -> Steps[bool]:
    """Return whether `value` exceeds one of `counts` in most rows where both have a claim.

    A rate times weights in another unit does so, such as an annual rate times months. A small
    selection may not show it, so all rows are tested too.
    """
    selections = [selection, replace(selection, where=None)] if selection.where else [selection]
    is_positive = create_call("greater", value, 0.5)
    for roles, count in itertools.product(selections, counts):
        has_claim = create_call("and", is_positive, _create_integer_test(count))
        is_excess = create_call("greater", value, create_call("multiply", count, _EXCESS_RATIO))
        conditions = has_claim, create_call("and", has_claim, is_excess)
        row_count, excess_count = yield from count_true_rows(roles, *conditions)
        if 2 * excess_count > row_count:
            return True
    return False


def find_amount(
    frequency: Roles, severity: Roles, selection: Roles, count: Input
) -> Steps[Input | None]:
    """Return a row's claim amount without `frequency.weights`, or None if it is ambiguous."""
    response, own_count = severity.response, severity.exposure or severity.weights
    assert response is not None
    divisor = None if severity.exposure else _get_divisor(severity)
    own, denominator = (own_count or count).expression, (divisor or count).expression
    weighted = _multiply_inputs(*filter(None, (count, frequency.weights))).expression
    pairs = [(own, count.expression), (own, weighted), (count.expression, ONE)]
    pairs += [(denominator, count.expression), (denominator, own)]
    names = set(list_columns(count.expression))
    operands = own.arguments if own.operator == "multiply" else ()
    pairs += [(x, count.expression) for x in operands if set() < set(list_columns(x)) <= names]
    has_integer_divisor, has_rounded_weights, *matches = yield from _test_claim_rows(
        selection,
        count,
        _create_integer_test(denominator),
        _create_rounding_test(own, weighted),
        *itertools.starmap(_create_equality, pairs),
    )
    is_count, is_weighted, has_one_claim, divides_by_count, divides_by_own, *matches = matches
    is_weighted &= not is_count
    counts_claims = is_count or (
        not is_weighted and (yield from _is_claim_count(own, selection, count))
    )
    if divisor and (divides_by_count or (divides_by_own and counts_claims)):
        return Input(response.name, response.expression.arguments[0])
    if severity.exposure or (divisor and divides_by_own):
        return response if counts_claims else None
    if divisor and has_one_claim and has_integer_divisor and list_columns(denominator):
        return None  # `count` may be an indicator, and `divisor` the claim count
    if is_weighted:
        return _multiply_inputs(response, count)
    if own_count and counts_claims and (is_count or (yield from _is_subset(own, selection, count))):
        return _multiply_inputs(response, own_count)
    # A mean cost of one claim is the amount. But `count` may be an indicator, so `own` must not
    # hide another count: it is absent, `weighted`, or an explicit product with `count`.
    is_explained = is_count or has_rounded_weights or any(matches)
    return response if has_one_claim and is_explained else None


def _is_claim_count(value: Expression, selection: Roles, count: Input) -> Steps[bool]:
    """Return whether `value` counts nearly the same claims as `count`, such as the paid ones.

    An exposure can also be an integer, but it exceeds `count` in most rows with a claim, or in most
    rows without one. A count that was raised to 1 in the latter still varies with the claims. If
    every row has a claim, `count` must not exceed `value` in most rows either. An indicator,
    which stays 1 where `count` is higher, even outside `selection.where`, is no count.
    """
    has_claim = create_call("greater", count.expression, 0)
    is_excess, is_deficit = (
        create_call("greater", x, create_call("multiply", y, _EXCESS_RATIO))
        for x, y in itertools.permutations((value, count.expression))
    )
    is_fraction = create_call("not", _create_equality(value, create_call("round", value)))
    conditions = {
        "claim": has_claim,
        "zero": create_call("not", has_claim),
        "claim_excess": create_call("and", has_claim, is_excess),
        "zero_excess": create_call("and", create_call("not", has_claim), is_excess),
        "deficit": is_deficit,
        "fraction": create_call("and", has_claim, is_fraction),
        "one_for_several": create_call(
            "and", _create_equality(value, ONE), create_call("greater", count.expression, 1.5)
        ),
        "above_one": create_call("greater", value, 1),
        "above_floor": create_call("greater", value, create_call("maximum", count.expression, 1)),
    }
    row_counts = yield from count_true_rows(selection, *conditions.values())
    counts = dict(zip(conditions, row_counts, strict=True))
    if counts["fraction"] or 2 * counts["claim_excess"] > counts["claim"]:
        return False
    if counts["one_for_several"] and not counts["above_one"]:
        is_equal = _create_equality(value, count.expression)
        counts_several = create_call("and", conditions["above_one"], is_equal)
        if not any((yield from count_true_rows(replace(selection, where=None), counts_several))):
            return False
    if not counts["zero"]:
        return 2 * counts["deficit"] <= counts["claim"]
    has_floor = counts["above_one"] > 0 and not counts["above_floor"]
    return has_floor or 2 * counts["zero_excess"] <= counts["zero"]


def _is_subset(value: Expression, selection: Roles, count: Input) -> Steps[bool]:
    """Return whether `value` exceeds `count` only in rows where that may be capped.

    A constant `count` shows no cap. A `value` of several columns may have prior weights, and so may
    any `value` beside a `count` of at most 1.
    """
    is_excess = create_call("greater", create_call("round", value), count.expression)
    conditions = [create_call("not", is_excess)]
    (extremes,) = yield from find_ranges(selection, create_call("multiply", count.expression, 1))
    names = set(list_columns(value))
    is_operand = names <= set(list_columns(count.expression))
    if extremes and (
        is_operand or (len(names) == 1 and max(extremes.minimum, 1) < extremes.maximum)
    ):
        is_capped = create_call("greater_equal", count.expression, extremes.maximum)
        conditions.append(create_call("or", conditions[0], is_capped))
    return any((yield from _test_claim_rows(selection, count, *conditions)))


def _get_divisor(severity: Roles) -> Input | None:
    response = severity.response
    if response is None or response.expression.operator != "divide":
        return None
    return Input(response.name, response.expression.arguments[1])


def _create_distance_test(
    first: Expression, second: Expression, margin: Expression | float
) -> Expression:
    distance = create_call("abs", create_call("subtract", first, second))
    return create_call("less_equal", distance, margin)


def _create_equality(first: Expression, second: Expression) -> Expression:
    return _create_distance_test(first, second, create_call("multiply", second, COUNT_ROUNDING))


def _create_integer_test(value: Expression) -> Expression:
    """Return the condition that `value` is within `_INTEGER_ROUNDING` of a positive integer."""
    nearest = create_call("maximum", create_call("round", value), 1)
    return _create_distance_test(value, nearest, _INTEGER_ROUNDING)


def _create_rounded_rate_test(
    rate: Expression, count: Expression, exposure: Expression
) -> Expression:
    is_rounded = _create_rounding_test(rate, create_call("divide", count, exposure))
    return create_call("and", _create_integer_test(count), is_rounded)


def _create_rounding_test(stored: Expression, exact: Expression) -> Expression:
    """Return the condition that `stored` is `exact`, rounded to one of `_RATE_DECIMALS`."""
    error, conditions = create_call("multiply", stored, _FLOAT_ROUNDING), []
    for unit in (10.0**-x for x in _RATE_DECIMALS):
        unit_count = create_call("round", create_call("divide", stored, unit))
        rounded = create_call("multiply", unit_count, unit)
        is_nearest = _create_distance_test(stored, exact, create_call("add", error, unit / 2))
        is_multiple = _create_distance_test(stored, rounded, error)
        conditions.append(create_call("and", is_multiple, is_nearest))
    return reduce(partial(create_call, "or"), conditions)


def _test_claim_rows(selection: Roles, count: Input, *conditions: Expression) -> Steps[list[bool]]:
    """Return for each of `conditions` whether no selected row with a claim contradicts it."""
    has_claim = create_call("greater", count.expression, 0)
    violations = (create_call("and", has_claim, create_call("not", x)) for x in conditions)
    row_counts = yield from count_true_rows(selection, *violations)
    return [not row_count for row_count in row_counts]  # binding reports a missing column


def _multiply_inputs(*items: Input) -> Input:
    name = " * ".join(item.name for item in items)
    return Input(name, create_product(item.expression for item in items))
