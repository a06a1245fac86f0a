"""Subsets of encoded rows."""

import functools
from collections.abc import Callable
from typing import Any

from numpy.typing import NDArray

from fewround.columns import operations as columns
from fewround.model.design.deferred_columns import map_columns
from fewround.model.design.design import EncodedBatch
from fewround.protocol.rows import Column


def select_rows(batch: EncodedBatch, indices: NDArray[Any]) -> EncodedBatch:
    """Return a copy of the rows at `indices`."""
    select = functools.partial(columns.select_rows, row_indices=indices)
    return map_batch(batch, select, len(indices))


def slice_rows(batch: EncodedBatch, start: int, row_count: int) -> EncodedBatch:
    """Return a view of at most `row_count` rows from `start` on."""

    def select(column: Column) -> Column:
        return Column(column.kind, column.values[start : start + row_count], column.dictionary)

    return map_batch(batch, select, min(row_count, batch.row_count - start))


def map_batch(
    batch: EncodedBatch, select: Callable[[Column], Column], row_count: int
) -> EncodedBatch:
    return EncodedBatch(
        row_count,
        tuple(map(select, batch.factors)),
        map_columns(select, batch.variables),
        select(batch.response),
        batch.exposure and select(batch.exposure),
        batch.offset and select(batch.offset),
        batch.weights and select(batch.weights),
    )
