"""The number of selected rows in which each of several conditions is true."""

import numpy as np

from fewround.columns.operations import get_values
from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch


class ConditionCountsRequest(ColumnRequest[FloatArray], frozen=True):
    """A condition that is null or cannot be evaluated counts as false."""

    roles: Roles
    conditions: tuple[Expression, ...]

    def create_result(self) -> FloatArray:
        return np.zeros(len(self.conditions))

    def list_columns(self) -> list[str]:
        return ColumnPlan(self.roles, self.conditions).names

    def add_batch(self, result: FloatArray, batch: Batch) -> None:
        selection = Selection(batch, ColumnPlan(self.roles, self.conditions))
        for index, condition in enumerate(self.conditions if selection.row_count else ()):
            filled = Expression("fillna", (condition, create_constant(False)))
            if column := selection.evaluate_input(Input("", filled)):
                result[index] += np.count_nonzero(get_values(column))
