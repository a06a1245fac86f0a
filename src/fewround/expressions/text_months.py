"""Months that are written as text, which code points order only in one year-first notation."""

import re
from collections.abc import Sequence

import numpy as np

from fewround.columns.operations import count_rows, get_entries
from fewround.expressions.month_names import MONTHS
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import EvaluationError
from fewround.protocol.rows import Column

_YEAR, _MONTH = r"(?:19|20)\d\d", r"(?:0?[1-9]|1[0-2])"
_TEXT_MONTH = re.compile(
    rf"{_YEAR}(?P<separator>[-/])(?=\d\d){_MONTH}|{_YEAR}[-/][1-9]"
    rf"|(?:{_MONTH}/|(?=\d\d){_MONTH}[-.]){_YEAR}"
    rf"|(?i:{'|'.join(MONTHS)})\.?[-/ ]?(?:\d\d?, )?(?:{_YEAR}|\d\d)"
)
_UNSORTABLE = "unsortable"


def check_month_order(expression: Expression, operands: Sequence[Column]) -> None:
    """Raise `EvaluationError` if every operand has months, and code points may misorder them."""
    notations: set[str] = set()
    for operand in sorted(operands, key=lambda column: column.values.ndim):  # constants first
        if not (operand_notations := _list_notations(operand)):
            return
        notations |= operand_notations
    if len(notations) > 1 or _UNSORTABLE in notations:
        problem = "months are ordered as text, but not all have the form '2024-12'; write them so"
        raise EvaluationError(problem, expression)


def _list_notations(column: Column) -> set[str]:
    entries = get_entries(column)
    matches = (_TEXT_MONTH.fullmatch(str(text)) for text in entries.flat)
    names = [(match["separator"] or _UNSORTABLE) if match else "" for match in matches]
    notations = np.array(names).reshape(entries.shape)
    return {name for name in set(names) if name and count_rows(column, notations == name)}
