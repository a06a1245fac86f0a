"""The binding of the names of tables and components in a parsed expression to attachments."""

from collections.abc import Mapping

from fewround.errors import RefusalError, suggest_match
from fewround.expressions.lookup_tables import summarize_table
from fewround.expressions.nodes import (
    Expression,
    create_column,
)
from fewround.model.design.encoding import create_scoring_design
from fewround.model.design.predictions import load_component, read_component
from fewround.model.design.selection import ColumnPlan
from fewround.model.formula.predicted_exposures import (
    check_claim_units,
    check_outcomes_are_unused,
    check_products,
    check_unit_exposure,
)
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
    check_outcomes_are_unused(bound)
    check_products(bound)
    check_claim_units(bound)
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
    if is_rate:
        check_unit_exposure(name, component.design)
    node = Expression("predict", (), (name, is_rate, digest, *component.digests))
    design = create_scoring_design(load_component(node)[0])
    inputs = [x.expression for x in design.factors] + [x.expression for x in design.variables]
    plan = ColumnPlan(design.roles, inputs)
    arguments = (
        Expression("legacy", (create_column(x),)) if x in plan.legacy_names else create_column(x)
        for x in plan.names
    )
    return Expression("predict", tuple(arguments), node.constants)
