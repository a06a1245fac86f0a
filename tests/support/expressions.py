"""The values of an expression on Arrow columns, as a pass reads them."""

import pyarrow as pa

from fewround.columns.construction import convert_column
from fewround.expressions.interpreter import evaluate_expression
from fewround.expressions.syntax import parse_expression
from fewround.model.design.column_types import interpret_column
from fewround.model.design.design import Roles
from tests.support.blocks import expand_column


def evaluate_text(text, **arrays):
    columns = {
        name: interpret_column(name, convert_column(pa.array(array)), Roles())
        for name, array in arrays.items()
    }
    row_count = len(next(iter(arrays.values())))
    return expand_column(evaluate_expression(parse_expression(text), columns, row_count))
