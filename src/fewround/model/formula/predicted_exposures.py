"""Refusals of a `predict()` whose exposure would be omitted, or counted twice."""

import math
from collections.abc import Set
from itertools import permutations, product

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.model.design.claim_roles import (
    check_claim_unit,
    find_exposure_columns,
    find_prediction_exposure,
    find_read_outcomes,
)
from fewround.model.design.design import Design, Input
from fewround.model.design.predictions import load_component, read_component
from fewround.model.families.families import get_family

_COUNT_FAMILIES = frozenset({"poisson", "negative_binomial"})
_COST_FAMILIES = frozenset({"gamma", "tweedie"})


def check_unit_exposure(name: str, design: Design) -> None:
    """Refuse `exposure=1` for a component whose exposure may be in its offset."""
    if not design.roles.exposure and (columns := find_exposure_columns(design)):
        message = (
            f"The model {name} has no `exposure`, but one may be in its offset, which reads"
            f" {', '.join(sorted(columns))}. Write predict({name}), with that offset, or fit {name}"
            " with `exposure` instead of the offset."
        )
        raise RefusalError("invalid_model", message, [name])


def check_outcomes_are_unused(expression: Expression) -> None:
    """Refuse a severity whose exposure is the claim count, beside the model of that count."""
    nodes = _list_predictions(expression)
    designs = {node.constants[0]: load_component(node)[0] for node in nodes}
    for node in nodes:
        for other, design in designs.items():
            if counts := find_read_outcomes(design, find_prediction_exposure(node)):
                raise _create_severity_refusal(node, counts, f"which the model {other} predicts")


def check_products(expression: Expression) -> None:
    """Refuse a product of predictions that has two exposures, or the exposure of a severity."""
    if len(nodes := list(dict.fromkeys(_list_predictions(expression)))) < 2:
        return
    exposures = {x: columns for x in nodes if (columns := _find_proportional_exposure(x))}
    degree = _compute_degree(expression, set[str]().union(*exposures.values()))
    is_product = expression.operator in ("multiply", "divide")
    has_frequency = not all(map(_is_severity, nodes))
    for node in sorted(exposures, key=_is_severity)[::-1] if is_product else ():
        is_total = _is_severity(node) and _compute_degree(expression, exposures[node]) != 0
        if degree > 1 or (is_total and has_frequency):
            cause = "which may be the claim count that another model of the product predicts"
            raise _create_severity_refusal(node, exposures[node], cause)
    if math.isnan(degree) or not is_product:
        for argument in expression.arguments:
            check_products(argument)


def check_claim_units(expression: Expression) -> None:
    """Refuse the product of a predicted count and one severity that may not price one claim."""
    multipliers, divisors = _split_product(expression)
    has_count = _count_predictions(expression, _COUNT_FAMILIES) > 0
    powers = {name: _count_predictions(expression, {name}) for name in _COST_FAMILIES}
    has_one_cost = _count_predictions(expression, _COST_FAMILIES) == 1
    cost_families = {name for name, power in powers.items() if power > 0}  # others cancel
    for first, second in permutations(multipliers, 2) if has_count and has_one_cost else ():
        counts, costs = _list_designs(first, _COUNT_FAMILIES), _list_designs(second, cost_families)
        for count, cost in product(counts, costs):
            check_claim_unit(count, cost)
    for factor in (*multipliers, *divisors):
        for argument in () if factor.operator == "predict" else factor.arguments:
            check_claim_units(argument)


def _split_product(node: Expression) -> tuple[list[Expression], list[Expression]]:
    """Return the multipliers and the divisors of `node`, none of which is a product."""
    if node.operator not in ("multiply", "divide"):
        return [node], []
    first, second = map(_split_product, node.arguments)
    multipliers, divisors = second if node.operator == "multiply" else second[::-1]
    return first[0] + multipliers, first[1] + divisors


def _count_predictions(node: Expression, families: Set[str]) -> int:
    """Return the largest power that predictions of `families` have in any summand of `node`."""
    if node.operator == "predict":
        return int(load_component(node)[0].specification.family in families)
    counts = [_count_predictions(argument, families) for argument in node.arguments]
    if node.operator == "divide":
        return counts[0] - counts[1]
    return sum(counts) if node.operator == "multiply" else max(counts, default=0)


def _list_designs(expression: Expression, families: Set[str]) -> list[Design]:
    """Return the design of each prediction of `families`, with its exposure."""
    designs = (read_component(str(x.constants[2])).design for x in _list_predictions(expression))
    return [design for design in designs if design.specification.family in families]


def _list_predictions(expression: Expression) -> list[Expression]:
    return [node for node in iterate_nodes([expression]) if node.operator == "predict"]


def _find_proportional_exposure(node: Expression) -> set[str]:
    """Return `find_prediction_exposure`, unless the prediction is a probability or a sum."""
    link = get_family(load_component(node)[0].specification).link
    return find_prediction_exposure(node) if link == "log" else set()


def _is_severity(node: Expression) -> bool:
    return load_component(node)[0].specification.family == "gamma"


def _create_severity_refusal(node: Expression, columns: set[str], cause: str) -> RefusalError:
    name = str(node.constants[0])
    message = (
        f"predict({name}) is multiplied by {', '.join(sorted(columns))}, {cause}. For the cost of"
        f" one claim, write predict({name}, exposure=1), and fit {name} with the claim count as its"
        " `exposure`, or with a response such as I(amount / claims) and the weights claims."
    )
    return RefusalError("invalid_model", message, [name])


def check_exposure_is_not_predicted(exposure: Input | None, offset: Input | None) -> None:
    """Refuse roles in which a prediction's exposure is a second one, unless it cancels."""
    if exposure and offset:
        _check_offset_predictions(exposure, offset)
    _check_squared_exposure(exposure, offset)


def _check_offset_predictions(exposure: Input, offset: Input) -> None:
    own = set(list_columns(exposure.expression))
    for node in _list_predictions(offset.expression):
        design, name = load_component(node)[0], node.constants[0]
        columns = find_prediction_exposure(node)
        is_proportional = columns & own or (columns and design.specification.link == "log")
        if is_proportional and _compute_log_degree(offset.expression, own | columns) != 0:
            remedy = f"Write predict({name}, exposure=1), or omit `exposure`."
            if not design.roles.exposure:
                remedy = (
                    f"Omit `exposure`, and add log({exposure.name}) to the offset only if that of"
                    f" {name} has no exposure."
                )
            message = (
                f"The exposure {exposure.name} already enters as the offset log({exposure.name}),"
                f" and predict({name}) adds it a second time through {', '.join(sorted(columns))}."
                f" {remedy}"
            )
            raise RefusalError("invalid_model", message, ["exposure", "offset"])


def _check_squared_exposure(exposure: Input | None, offset: Input | None) -> None:
    """Refuse a prediction whose exposure also multiplies the mean in another way."""
    inputs = [item for item in (exposure, offset) if item]
    for node in (x for item in inputs for x in _list_predictions(item.expression)):
        columns, name = _find_proportional_exposure(node), node.constants[0]
        degree = _compute_degree(exposure.expression, columns) if exposure else 0.0
        degree += _compute_log_degree(offset.expression, columns) if offset else 0.0
        if degree > 1:
            names = ", ".join(sorted(columns))
            message = (
                f"predict({name}) is proportional to {names}, and the exposure or the offset"
                f" multiplies by that a second time. Remove {names} from them."
            )
            raise RefusalError("invalid_model", message, ["exposure", "offset"])


def _compute_degree(node: Expression, exposures: set[str]) -> float:
    """Return the power of the columns `exposures` to which `node` is proportional, or else NaN."""
    if node.operator == "predict":
        if not exposures & find_prediction_exposure(node):
            return 0.0
        return 1.0 if _find_proportional_exposure(node) else math.nan
    if node.operator == "column":
        return float(node.constants[0] in exposures)
    degrees = [_compute_degree(argument, exposures) for argument in node.arguments]
    match node.operator:
        case "multiply":
            return sum(degrees)
        case "divide":
            return degrees[0] - degrees[1]
        case "alternative":
            return degrees[1]
        case "add" | "subtract" | "minimum" | "maximum" if len(set(degrees)) == 1:
            return degrees[0]
    return math.nan if any(degrees) else 0.0


def _compute_log_degree(node: Expression, exposures: set[str]) -> float:
    """Do the same for the exponential of `node`."""
    match node.operator, node.arguments:
        case "log", (argument,):
            return _compute_degree(argument, exposures)
        case "alternative", (_, parsed):
            return _compute_log_degree(parsed, exposures)
        case "add" | "subtract", arguments:
            first, second = (_compute_log_degree(item, exposures) for item in arguments)
            return first + second if node.operator == "add" else first - second
    return math.nan if _compute_degree(node, exposures) else 0.0
