"""The geometric mean of a column's magnitudes, by which a refit checks its unit.

Nothing here is validated: a model may read the column through a function that accepts any value.
"""

from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, mark_other_rows, select_rows
from fewround.expressions.conditions import relax_condition
from fewround.model.design.column_types import interpret_column
from fewround.model.design.design import Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection, create_selection_roles
from fewround.model.design.stored_types import ConversionError
from fewround.protocol.aggregate import FloatArray, Range
from fewround.protocol.rows import Batch, Column

# Beyond these, a value is a rounding error or a placeholder. Like a zero, it has no unit.
_MINIMUM_MAGNITUDE, _MAXIMUM_MAGNITUDE = 1e-9, 1e15
MINIMUM_SCALE_VALUE_COUNT = 32  # for a geometric mean, of a fit or of a file
_SAMPLE_ROW_COUNT = 2**13  # of a batch
_MINIMUM_SAMPLED_VALUE_COUNT = 2**8  # with fewer, the sample is drawn again from the nonzero rows
_GOLDEN_RATIO = (5**0.5 - 1) / 2  # unlike a stride, its multiples follow no period of the rows
_SAMPLE_POSITIONS = np.arange(_SAMPLE_ROW_COUNT) + np.arange(_SAMPLE_ROW_COUNT) * _GOLDEN_RATIO % 1


@dataclass(slots=True)
class Magnitudes:
    """Estimates from a sample of the values that have a unit."""

    value_count: float = 0.0
    logarithm_total: float = 0.0
    sample_count: int = 0
    logarithms: Range = field(default_factory=Range)

    def add_sample(self, logarithms: FloatArray, weights: FloatArray) -> None:
        if len(logarithms):
            self.value_count += float(weights.sum())
            self.logarithm_total += float(weights @ logarithms)
            self.sample_count += len(logarithms)
            self.logarithms.extend(logarithms.min(), logarithms.max())


def compute_logarithms(column: Column) -> tuple[FloatArray, NDArray[np.bool_]]:
    """Return the logarithm of each row's magnitude, or 0, and whether the row has a unit."""
    if column.kind not in ("integer", "float"):
        return np.zeros(len(column.values)), np.zeros(len(column.values), np.bool_)
    magnitudes = np.abs(get_float_values(column))
    has_unit = (magnitudes >= _MINIMUM_MAGNITUDE) & (magnitudes <= _MAXIMUM_MAGNITUDE)
    if column.nulls is not None:
        has_unit &= ~column.nulls
    return np.log(np.where(has_unit, magnitudes, 1.0)), has_unit


def create_measuring_roles(roles: Roles, name: str) -> Roles:
    """Return the roles that select the rows in which the column `name` is measured.

    They lack the conditions on that column, which would exclude its values in another unit.
    """
    where = roles.where
    if where:
        condition = relax_condition(where.expression, name)
        where = Input(where.name, condition) if condition else None
    return replace(create_selection_roles(roles), where=where)


def sample_logarithms(
    batch: Batch,
    name: str,
    plan: ColumnPlan,
    selection: Selection,
    counts: FloatArray | None = None,
) -> tuple[FloatArray, FloatArray]:
    """Return the arguments of `Magnitudes.add_sample`, for the rows of `create_measuring_roles`.

    `selection` is that of `plan`. `counts` has each row's multiplicity.
    """
    if name in plan.condition_names:
        roles = create_measuring_roles(plan.roles, name)
        selection = Selection(batch, ColumnPlan(roles, ()), False)
    rows, row_count = selection.row_indices, selection.row_count
    column = batch.columns.get(name)
    if not (column and row_count and column.kind in ("integer", "float", "string")):
        return np.zeros(0), np.zeros(0)

    def draw_sample(rows: NDArray[Any] | None, row_count: int) -> tuple[FloatArray, FloatArray]:
        indices, interval = _sample_indices(rows, row_count)
        with suppress(ConversionError):  # the validation reports it, if it matters
            if row_count:
                values = interpret_column(name, select_rows(column, indices), plan.roles)
                logarithms, has_unit = compute_logarithms(values)
                weights = np.ones(len(indices)) if counts is None else counts[indices]
                return logarithms[has_unit], interval * weights[has_unit]
        return np.zeros(0), np.zeros(0)

    sample = draw_sample(rows, row_count)
    is_enough = len(sample[0]) >= _MINIMUM_SAMPLED_VALUE_COUNT or row_count <= _SAMPLE_ROW_COUNT
    if is_enough or column.kind == "string":
        return sample
    has_value = mark_other_rows(column, 0) & (True if column.nulls is None else ~column.nulls)
    nonzero_rows = np.flatnonzero(has_value) if rows is None else rows[has_value[rows]]
    return draw_sample(nonzero_rows, len(nonzero_rows))


def _sample_indices(rows: NDArray[Any] | None, row_count: int) -> tuple[NDArray[Any], float]:
    """Return a sample of `rows`, which is None for the first `row_count`, and its interval."""
    if row_count > _SAMPLE_ROW_COUNT:
        indices = (_SAMPLE_POSITIONS * (row_count / _SAMPLE_ROW_COUNT)).astype(int)
    else:
        indices = np.arange(row_count)
    return indices if rows is None else rows[indices], max(row_count / _SAMPLE_ROW_COUNT, 1.0)
