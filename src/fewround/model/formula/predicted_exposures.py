"""Refusals of a `predict()` whose exposure would be omitted, or counted twice."""

import math

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns, list_summands
from fewround.model.design.design import Design, Input
from fewround.model.design.predictions import load_component


def check_unit_exposure(name: str, design: Design) -> None:
    """Refuse `exposure=1` for a component whose exposure may be in its offset."""
    if not design.roles.exposure and _list_exposures(design):
        message = (
            f"The model {name} has no `exposure`, but the logarithm of a column in its offset."
            f" Write predict({name}), and divide it by that column if it is an exposure."
        )
        raise RefusalError("invalid_model", message, [name])


def _list_exposures(design: Design) -> list[Expression]:
    """Return the exposure, or else each column whose logarithm is a summand of the offset."""
    if exposure := design.roles.exposure:
        return [exposure.expression]
    summands = list_summands(design.roles.offset.expression) if design.roles.offset else []
    arguments = (summand.arguments[0] for summand in summands if summand.operator == "log")
    return [argument for argument in arguments if argument.operator == "column"]


def check_outcomes_are_unused(nodes: list[Expression]) -> None:
    """Refuse a severity whose exposure is the claim count, beside the model of that count."""
    designs = {node.constants[:2]: load_component(node)[0] for node in nodes}
    responses = {
        x.roles.response.expression: key[0] for key, x in designs.items() if x.roles.response
    }
    for (name, _), design in designs.items():
        for exposure in responses.keys() & _list_exposures(design):
            count = ", ".join(list_columns(exposure))
            message = (
                f"predict({name}) is multiplied by {count}, which the model {responses[exposure]}"
                f" predicts. For the cost of one claim, write predict({name}, exposure=1), and fit"
                f" {name} with {count} as its `exposure` or `weights`."
            )
            raise RefusalError("invalid_model", message, [str(name)])


def check_exposure_is_not_predicted(exposure: Input | None, offset: Input | None) -> None:
    """Refuse an offset with a prediction that has the model's own exposure, unless it cancels."""
    if exposure is None or offset is None:
        return
    own = set(list_columns(exposure.expression))
    if _compute_log_degree(offset.expression, own) == 0:
        return
    for node in (x for x in iterate_nodes([offset.expression]) if x.operator == "predict"):
        design, name = load_component(node)[0], node.constants[0]
        if own.intersection(list_columns(*_list_exposures(design))):
            remedy = (
                f"Write predict({name}, exposure=1), or omit" if design.roles.exposure else "Omit"
            )
            message = (
                f"The exposure {exposure.name} already enters as the offset log({exposure.name}),"
                f" and predict({name}) adds it a second time. {remedy} `exposure`."
            )
            raise RefusalError("invalid_model", message, ["exposure", "offset"])


def _compute_degree(node: Expression, exposures: set[str]) -> float:
    """Return the power of the columns `exposures` to which `node` is proportional, or else NaN."""
    if node.operator == "predict":
        return float(bool(exposures & {*list_columns(*_list_exposures(load_component(node)[0]))}))
    if node.operator == "column":
        return float(node.constants[0] in exposures)
    degrees = [_compute_degree(argument, exposures) for argument in node.arguments]
    match node.operator:
        case "multiply":
            return sum(degrees)
        case "divide":
            return degrees[0] - degrees[1]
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
