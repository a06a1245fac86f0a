"""The syntax of `mrf`, and the checks of a model's graphs."""

import ast
from collections.abc import Iterable

from fewround.errors import RefusalError, suggest_match
from fewround.expressions.syntax import UnsupportedSyntaxError
from fewround.model.formula.penalty_syntax import Credibility, read_credibility
from fewround.protocol.specification import ModelSpecification


def read_graph_name(node: ast.expr | None) -> str:
    match node:
        case ast.Name(name) | ast.Constant(str(name)):
            return name
    raise UnsupportedSyntaxError("mrf needs the name of a graph, as in mrf(x, graph='postcodes')")


def read_graph_strength(node: ast.expr | None) -> Credibility:
    try:
        return read_credibility(node) or "auto"
    except UnsupportedSyntaxError:
        raise UnsupportedSyntaxError("strength must be auto or a positive number") from None


def check_graphs(specification: ModelSpecification, used_names: Iterable[str | None]) -> None:
    """Refuse a graph that the formula names and the model lacks, or the reverse."""
    graphs, names = specification.graphs or {}, list(filter(None, used_names))
    for name in names:
        if name not in graphs:
            message = (
                f"The model has no graph {name!r}.{suggest_match(name, graphs)} Name its file of"
                f' adjacent pairs under [graphs] in the model file, as in {name} = "pairs.csv".'
            )
            raise RefusalError("invalid_model", message, ["graphs"])
    for name in graphs.keys() - names:
        message = f"No term uses the graph {name!r}. Add mrf(x, graph={name!r}), or remove it."
        raise RefusalError("invalid_model", message, ["graphs"])
