"""The labels that a model tells apart in each of its text columns."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from fewround.expressions.nodes import iterate_nodes
from fewround.expressions.orders import find_ordered_columns
from fewround.model.design.design import Design
from fewround.model.design.predictions import load_component
from fewround.model.design.text_labels import find_labels
from fewround.model.design.type_conflicts import find_hashed_columns
from fewround.protocol.results import MergedLevel


@dataclass(slots=True)
class InputLabels:
    labels: set[str] = field(default_factory=set)
    is_complete: bool = False  # the fitted rows have no other label
    is_hashed: bool = False
    is_ordered: bool = False  # by `<` or `>`


def collect_input_labels(
    design: Design, merged_levels: Sequence[MergedLevel]
) -> dict[str, InputLabels]:
    """Return, by column, the levels that it supplies and the text with which it is compared."""
    columns: dict[str, InputLabels] = defaultdict(InputLabels)
    inputs = (*design.variables, design.roles.exposure, design.roles.offset)
    pairs = [pair for item in inputs if item for pair in find_labels(item.expression, (), True)]
    pairs += [(name, item.order or ()) for name, item in design.roles.column_types]
    for factor in design.factors:
        merged = [item.level for item in merged_levels if item.factor == factor.name]
        pairs += find_labels(factor.expression, [*factor.levels, *merged], True)
        if factor.expression.operator == "column" and None not in merged:
            columns[str(factor.expression.constants[0])].is_complete = True
    for node in iterate_nodes(item.expression for item in (*inputs, *design.factors) if item):
        if node.operator == "predict":
            for name, inner in collect_input_labels(load_component(node)[0], ()).items():
                columns[name].labels |= inner.labels
                columns[name].is_hashed |= inner.is_hashed
                columns[name].is_ordered |= inner.is_ordered
    for name, labels in pairs:
        columns[name].labels.update(label for label in labels if isinstance(label, str))
    for expression in (item.expression for item in (*inputs, *design.factors) if item):
        for name in find_ordered_columns(expression, includes_declared=True):
            columns[name].is_ordered = True
        for name in find_hashed_columns([expression]):
            columns[name].is_hashed = True
    return columns
