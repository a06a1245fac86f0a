"""The pass that tells whether the key of a cross-validation has few values or many."""

from dataclasses import replace

import numpy as np

from fewround.columns.operations import get_used_entries, index_column, select_rows
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Batch

_PREFIX_ROW_COUNT = 4096


class FoldKeysRequest(ColumnRequest[set[Label]], frozen=True):
    """Returns all values of a validated input with few, or else more than `limit` of them."""

    roles: Roles
    input: Input
    limit: int

    def create_result(self) -> set[Label]:
        return set()

    def list_columns(self) -> list[str]:
        return ColumnPlan(self.roles, [self.input.expression]).names

    def add_batch(self, result: set[Label], batch: Batch) -> None:
        """The first rows usually exceed the limit, and the others are then not evaluated."""
        for rows in (_select_prefix(batch), batch):
            if len(result) > self.limit:
                return
            selection = Selection(rows, ColumnPlan(self.roles, [self.input.expression]), False)
            if selection.row_count and (column := selection.evaluate_input(self.input)):
                result.update(get_used_entries(index_column(column)).tolist())


def _select_prefix(batch: Batch) -> Batch:
    rows = np.arange(min(_PREFIX_ROW_COUNT, batch.row_count))
    columns = {name: select_rows(column, rows) for name, column in batch.columns.items()}
    return replace(batch, row_count=len(rows), columns=columns, masks={})
