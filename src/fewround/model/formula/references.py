"""The binding of the names of tables and components in a parsed expression to attachments."""

import math
from collections.abc import Mapping

from fewround.errors import RefusalError, suggest_match
from fewround.expressions.lookup_tables import summarize_table
from fewround.expressions.nodes import (
    Expression,
    create_column,
    iterate_nodes,
    list_columns,
    list_summands,
)
from fewround.model.design.design import Design, Input
from fewround.model.design.encoding import create_scoring_design
from fewround.model.design.predictions import load_component, read_component
from fewround.model.design.selection import ColumnPlan
from fewround.protocol.specification import ModelSpecification


def bind_references(expression: Expression, scope: ModelSpecification | None) -> Expression:
    """Return `expression` with the digest of each table and component that it names in `scope`."""

    def bind_node(node: Expression) -> Expression:
        if node.operator == "predict":
            return _bind_prediction(node, (scope and scope.models) or {})
        node = Expression(node.operator, tuple(map(bind_node, node.arguments)), node.constants)
        if node.operator == "table_lookup":
            return _bind_table(node, (scope and scope.tables) or {})
        return node

    bound = bind_node(expression)
    _check_outcomes_are_unused([x for x in iterate_nodes([bound]) if x.operator == "predict"])
    return bound


def _find_digest(name: str, digests: Mapping[str, object], kind: str, extension: str) -> str:
    if not isinstance(digest := digests.get(name), str):
        message = (
            f"There is no {kind} {name!r}.{suggest_match(name, digests)} Name its file under"
            f' [{kind}s] in the model file, as in {name} = "{name}.{extension}".'
        )
        raise RefusalError("invalid_model", message, [f"{kind}s"])
    return digest


def _bind_table(node: Expression, tables: Mapping[str, object]) -> Expression:
    default, (name, column) = node.constants[0], map(str, node.constants[1:3])
    digest = _find_digest(name, tables, "table", "csv")
    table, key = summarize_table(digest, name), node.arguments[0]
    argument = key.constants[0] if key.operator == "column" else None
    if column == table.key_name or (argument != column and argument in table.columns):
        problem = (
            f"has its keys in its first column, {table.key_name!r}. If they are in another column,"
            f' write {name} = {{file = "...", key = "{argument or "COLUMN"}"}} under [tables].'
        )
    elif (summary := table.columns.get(column)) is None:
        problem = f"has no column {column!r}.{suggest_match(column, table.columns)}"
    elif summary.problem:
        problem = f"has the column {column!r}, which {summary.problem}."
    elif default is not None and isinstance(default, str) != summary.has_text:
        problem = (
            f"has {'text' if summary.has_text else 'numbers'} in {column!r}, so write the default"
            f" {default!r} {'in' if summary.has_text else 'without'} quotes."
        )
    else:
        return Expression(node.operator, node.arguments, (default, name, column, digest))
    raise RefusalError("invalid_model", f"The table {name!r} {problem}", [name])


def _bind_prediction(node: Expression, models: Mapping[str, object]) -> Expression:
    name, is_rate = str(node.constants[0]), node.constants[1]
    component = read_component(digest := _find_digest(name, models, "model", "json"))
    if is_rate and not component.design.roles.exposure and _list_exposures(component.design):
        message = (
            f"The model {name} has no `exposure`, but the logarithm of a column in its offset."
            f" Write predict({name}), and divide it by that column if it is an exposure."
        )
        raise RefusalError("invalid_model", message, [name])
    node = Expression("predict", (), (name, is_rate, digest, *component.digests))
    design = create_scoring_design(load_component(node)[0])
    inputs = [x.expression for x in design.factors] + [x.expression for x in design.variables]
    plan = ColumnPlan(design.roles, inputs)
    arguments = (
        Expression("legacy", (create_column(x),)) if x in plan.legacy_names else create_column(x)
        for x in plan.names
    )
    return Expression("predict", tuple(arguments), node.constants)


def _list_exposures(design: Design) -> list[Expression]:
    """Return the exposure, or else each column whose logarithm is a summand of the offset."""
    if exposure := design.roles.exposure:
        return [exposure.expression]
    summands = list_summands(design.roles.offset.expression) if design.roles.offset else []
    arguments = (summand.arguments[0] for summand in summands if summand.operator == "log")
    return [argument for argument in arguments if argument.operator == "column"]


def _check_outcomes_are_unused(nodes: list[Expression]) -> None:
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
