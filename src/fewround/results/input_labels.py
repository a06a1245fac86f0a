"""The labels that a model tells apart in each of its text columns."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from fewround.expressions.nodes import Expression
from fewround.model.design.design import Design
from fewround.protocol.aggregate import Label
from fewround.protocol.results import MergedLevel


@dataclass(slots=True)
class InputLabels:
    labels: set[str] = field(default_factory=set)
    is_complete: bool = False  # the fitted rows have no other label


def collect_input_labels(
    design: Design, merged_levels: Sequence[MergedLevel]
) -> dict[str, InputLabels]:
    """Return, by column, the levels that it supplies and the text with which it is compared."""
    columns: dict[str, InputLabels] = defaultdict(InputLabels)
    inputs = (*design.variables, design.roles.exposure, design.roles.offset)
    pairs = [pair for item in inputs if item for pair in _find_labels(item.expression, ())]
    pairs += [(name, item.order or ()) for name, item in design.roles.column_types]
    for factor in design.factors:
        merged = [item.level for item in merged_levels if item.factor == factor.name]
        pairs += _find_labels(factor.expression, [*factor.levels, *merged])
        if factor.expression.operator == "column":
            columns[str(factor.expression.constants[0])].is_complete = True
    for name, labels in pairs:
        columns[name].labels.update(label for label in labels if isinstance(label, str))
    return columns


def _find_labels(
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
        case "where" | "fillna":
            pass
        case _:
            labels = [x.constants[0] for x in expression.arguments if x.operator == "constant"]
    for argument in expression.arguments:
        yield from _find_labels(argument, labels)
