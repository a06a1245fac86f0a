"""Months and weeks that are written as text, which code points may misorder."""

import re
from collections.abc import Callable, Sequence

import numpy as np

from fewround.columns.operations import get_entries, get_used_entries
from fewround.expressions.month_names import MONTHS
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import Array, EvaluationError
from fewround.protocol.rows import Column

_YEAR = r"(?:19|20)[0-9]{2}"
_PATTERNS = (
    re.compile(rf"(?P<year>{_YEAR})(?:[-/ ]?[mw]|[-/ ])(?P<number>[0-9]{{1,2}})"),
    re.compile(rf"(?P<number>0[1-9]|1[0-2]|[1-9](?=/))[-/.](?P<year>{_YEAR})"),
    re.compile(rf"(?P<year>{_YEAR})(?P<number>0[1-9]|1[0-2]|)"),
    re.compile(rf"(?P<year>{_YEAR}|[0-9]{{2}})[-/ ](?P<number>{'|'.join(MONTHS)})"),
    re.compile(rf"q(?P<number>[1-4])[-/ ](?P<year>{_YEAR})"),
    re.compile(
        rf"(?P<number>{'|'.join(MONTHS)})\.?[-/ ]?(?:(?P<day>[0-9]{{1,2}}), )?"
        rf"(?P<year>{_YEAR}|[0-9]{{2}})"
    ),
)


def check_month_order(
    function: Callable[..., Array], expression: Expression, operands: Sequence[Column]
) -> None:
    """Raise `EvaluationError` if `function` of two periods differs between text and time."""
    if any(not column.values.ndim and not _rank_labels(column) for column in operands):
        return
    left, right = map(_rank_labels, operands)
    as_text = function(np.array([*left], str)[:, None], np.array([*right], str))
    as_time = function(np.array([*left.values()])[:, None], np.array([*right.values()]))
    for left_index, right_index in np.argwhere(as_text != as_time)[:1]:
        problem = (
            f"{[*left][left_index]!r} and {[*right][right_index]!r} have another order as text than"
            " in time; write periods as '2024-07', or list the labels with `in [...]`"
        )
        raise EvaluationError(problem, expression)


def _rank_labels(column: Column) -> dict[str, int]:
    """Return a number that ascends with time for each label that is a period."""
    ranks = {}
    entries = get_used_entries(column) if column.values.ndim else get_entries(column)
    for label in map(str, entries.flat):
        matches = (pattern.fullmatch(label.lower()) for pattern in _PATTERNS)
        if match := next(filter(None, matches), None):
            year = int(match["year"]) + 2000 * (len(match["year"]) == 2)
            number = int(MONTHS.get(match["number"], match["number"] or "0"))
            ranks[label] = 10_000 * year + 100 * number + int(match.groupdict().get("day") or 0)
    return ranks
