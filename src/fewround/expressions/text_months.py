"""Months and weeks that are written as text, which code points may misorder."""

import re
from collections.abc import Callable, Sequence
from datetime import datetime

import numpy as np

from fewround.columns.operations import count_rows, get_entries, get_used_entries
from fewround.expressions.month_names import MONTHS
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import Array, EvaluationError, apply_function
from fewround.protocol.rows import Column

_YEAR = r"(?:19|20)[0-9]{2}"
_PATTERNS = (
    re.compile(rf"(?P<year>{_YEAR})(?:[-/ ]?[mw]|[-/ ])(?P<number>[0-9]{{1,2}})"),
    re.compile(rf"(?P<number>0[1-9]|1[0-2]|[1-9](?=/))[-/.](?P<year>{_YEAR})"),
    re.compile(rf"(?P<year>{_YEAR})(?P<number>0[1-9]|1[0-2]|)"),
    re.compile(rf"(?P<year>{_YEAR}|[0-9]{{2}})[-/ ](?P<number>{'|'.join(MONTHS)})"),
    re.compile(rf"[qh](?P<number>[1-4])[-/ ](?P<year>{_YEAR}|(?<=q..)[0-9]{{2}})"),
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
    left_ranks, right_ranks = (np.array([*x.values()]).reshape(-1, 3) for x in (left, right))
    differs = (as_text[..., None] != function(left_ranks[:, None], right_ranks)).any(axis=2)
    left_labels, right_labels = list(left), list(right)
    if not (pairs := {(left_labels[i], right_labels[j]) for i, j in np.argwhere(differs)}):
        return
    rows = apply_function("boolean", np.vectorize(lambda *pair: pair in pairs, [bool]), operands)
    if count_rows(rows, get_entries(rows) != 0):
        first, second = min(pairs)
        problem = (
            f"{first!r} and {second!r} have another order as text than in time; write periods as"
            " '2024-07', or list the labels with `in [...]`"
        )
        raise EvaluationError(problem, expression)


def _rank_labels(column: Column) -> dict[str, list[int]]:
    """Return three ranks in time for each label that is a period.

    The 99 of `Dec-99` may be 1999 or 2099, and the 15 of `Jan-15` also a day.
    """
    ranks = {}
    entries = get_used_entries(column) if column.values.ndim else get_entries(column)
    for label in map(str, entries.flat):
        matches = (pattern.fullmatch(label.lower()) for pattern in _PATTERNS)
        if match := next(filter(None, matches), None):
            year, number = (
                int(match["year"]),
                int(MONTHS.get(match["number"], match["number"] or "0")),
            )
            offset = 100 * number + int(match.groupdict().get("day") or 0)
            if len(match["year"]) == 2:
                years = 2000 + year, datetime.strptime(match["year"], "%y").year
                ranks[label] = [*(10_000 * x + offset for x in years), offset + year]
            else:
                ranks[label] = [10_000 * year + offset] * 3
    return ranks
