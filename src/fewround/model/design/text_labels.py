"""The labels that a model expects in a text column, and the other types that can match them."""

from collections.abc import Iterator, Sequence

from fewround.columns.definitions import describe_partition
from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression
from fewround.model.design.design import Design
from fewround.model.design.selection import list_role_inputs
from fewround.protocol.aggregate import Label
from fewround.protocol.schema import LogicalKind


def list_converting_columns(design: Design) -> list[str]:
    """Return the text columns to which any type converts: declared ones, and partitions."""
    return [name for name, x in design.roles.column_types if x.kind == "text" and x.is_declared]


def check_label_kind(design: Design, name: str, kind: LogicalKind | None) -> None:
    """Refuse values of `kind` if no label of the column has it: 202401 would miss `2024-01`."""
    if kind in (None, "text", "mixed"):
        return
    inputs = (*design.variables, design.roles.where, *list_role_inputs(design.roles))
    pairs = [pair for x in inputs if x for pair in find_labels(x.expression, ())]
    pairs += [pair for x in design.factors for pair in find_labels(x.expression, x.levels)]
    labels = {x for key, items in pairs if key == name for x in items if isinstance(x, str)}
    kinds = {"date", "timestamp"} if kind in ("date", "timestamp") else {kind}
    if labels and kinds.isdisjoint(map(_get_label_kind, labels)):
        message = (
            f"Column {name!r} has the type {kind}, which matches none of the saved model's labels,"
            f" such as {min(labels)!r}. Make the column text, or fit a new model."
        )
        raise RefusalError("invalid_value", message, [name])


def _get_label_kind(label: str) -> LogicalKind:
    return "boolean" if label in ("true", "false") else describe_partition(label).type.kind


def find_labels(
    expression: Expression, labels: Sequence[Label]
) -> Iterator[tuple[str, Sequence[Label]]]:
    """Yield each column with its labels, given those of the value of `expression`."""
    constants = expression.constants
    match expression.operator:
        case "column":
            yield str(constants[0]), labels
        case "in":
            labels = constants
        case "group" | "lookup":  # without a default, `group` passes on the other labels
            labels = [*constants[1::2], *(labels if constants[0] is None else ())]
        case "where" | "fillna" | "legacy" | "code_points" | "period":
            pass
        case _:
            labels = [x.constants[0] for x in expression.arguments if x.operator == "constant"]
    for argument in expression.arguments:
        yield from find_labels(argument, labels)
