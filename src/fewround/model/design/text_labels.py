"""The labels that an expression expects in its columns."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress

import numpy as np

from fewround.columns.operations import convert_to_labels
from fewround.expressions.lookups import list_lookup_pairs
from fewround.expressions.nodes import Expression
from fewround.protocol.aggregate import Label


def is_time_label(label: Label) -> bool:
    """Return whether `label` is spelled as the level of a date or a timestamp is."""
    with suppress(ValueError):
        if isinstance(label, str) and re.fullmatch(r"\d{4}-\d\d-\d\d(T\d\d:[\d:.]+)?", label):
            return convert_to_labels("timestamp", np.array([label], "M8[us]")) == [label]
    return False


def find_labels(
    expression: Expression, labels: Sequence[Label], reads_tables: bool = False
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
        case "table_lookup":
            labels = list(map(str, list_lookup_pairs(expression)[0])) if reads_tables else ()
        case "where" | "fillna" | "legacy" | "code_points" | "period":
            pass
        case _:
            labels = [x.constants[0] for x in expression.arguments if x.operator == "constant"]
    for argument in expression.arguments:
        yield from find_labels(argument, labels, reads_tables)
