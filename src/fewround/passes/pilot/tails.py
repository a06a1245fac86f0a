"""The rows in the tails of heavy-tailed numeric columns, which a sample always includes.

A few such rows can determine their column's coefficient, so a sample without them is far off.
"""

import math
from typing import NamedTuple

import numpy as np

from fewround.columns.operations import (
    RowIndices,
    expand_entries,
    get_entries,
    get_float_values,
    select_rows,
)
from fewround.columns.row_loops import find_true_indices
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import get_family

# In standard deviations from the centre: a heavy-tailed column has a value beyond this.
_HEAVY_TAIL_EXTENT = 20.0
# In standard deviations. It keeps the tails of a dense sample below a quarter of the rows.
_MINIMUM_THRESHOLD = 2.0


class Tail(NamedTuple):
    """The values of a variable that are more than `distance` from `center`."""

    variable_index: int
    center: float
    distance: float


def list_heavy_variables(design: Design) -> list[int]:
    """Return the indices of the heavy-tailed variables of the terms. A quadratic loss has none."""
    if get_family(design.specification).curvature_rate == 0:
        return []
    used = {term.variable_index for term in design.terms}
    spline_columns = {column for spline in design.splines.values() for column in spline.columns}
    return [
        index
        for index, item in enumerate(design.variables)
        if index in used
        and item.expression not in spline_columns
        and max(item.maximum - item.center, item.center - item.minimum)
        > _HEAVY_TAIL_EXTENT * item.scale
    ]


def list_tails(design: Design, interval: int) -> list[Tail]:
    """Return the tails whose rows are all added to a sample of one row in `interval`.

    By Chebyshev's inequality, each has at most as many rows as that sample.
    """
    threshold = max(math.sqrt(interval), _MINIMUM_THRESHOLD)
    return [
        Tail(index, design.variables[index].center, threshold * design.variables[index].scale)
        for index in list_heavy_variables(design)
    ]


def find_tail_rows(batch: EncodedBatch, tail: Tail, limit: int) -> RowIndices:
    """Return the rows in `tail`, or the `limit` most extreme of them."""
    column = batch.variables[tail.variable_index]
    entries = get_entries(column)
    is_tail = (entries < tail.center - tail.distance) | (entries > tail.center + tail.distance)
    indices = find_true_indices(expand_entries(column, is_tail))
    if len(indices) <= limit:
        return indices
    distances = np.abs(get_float_values(select_rows(column, indices)) - tail.center)
    return indices[np.argpartition(-distances, limit)[:limit]]
