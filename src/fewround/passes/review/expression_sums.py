"""The sum of each of several expressions over the selected rows."""

import numpy as np

from fewround.columns.operations import NUMERIC_KINDS, get_float_values
from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch


class ExpressionSumsRequest(ColumnRequest[FloatArray], frozen=True):
    """A value that is null, is not finite or cannot be evaluated adds nothing."""

    roles: Roles
    expressions: tuple[Expression, ...]

    def create_result(self) -> FloatArray:
        return np.zeros(len(self.expressions))

    def list_columns(self) -> list[str]:
        return ColumnPlan(self.roles, self.expressions).names

    def add_batch(self, result: FloatArray, batch: Batch) -> None:
        selection = Selection(batch, ColumnPlan(self.roles, self.expressions))
        for index, expression in enumerate(self.expressions if selection.row_count else ()):
            filled = Expression("fillna", (expression, create_constant(0)))
            column = selection.evaluate_input(Input("", filled))
            if column and column.kind in NUMERIC_KINDS:
                values = get_float_values(column)
                result[index] += values.sum(where=np.isfinite(values))
