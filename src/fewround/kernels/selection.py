"""Subsets and unions of encoded rows."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns import operations as columns
from fewround.model.deferred_columns import map_columns
from fewround.model.design import EncodedBatch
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


def concatenate_batches(batches: Sequence[EncodedBatch]) -> EncodedBatch:
    """Return the rows of one or more batches of a design as one batch without dictionaries."""

    def concatenate_optional(parts: list[Column | None], default: int) -> Column | None:
        if not any(parts):
            return None
        return _concatenate_columns(
            [
                part or Column("float", np.full(batch.row_count, default, np.uint8))
                for part, batch in zip(parts, batches, strict=True)
            ]
        )

    factors = zip(*(batch.factors for batch in batches), strict=True)
    variables = zip(*(batch.variables for batch in batches), strict=True)
    return EncodedBatch(
        sum(batch.row_count for batch in batches),
        tuple(map(_concatenate_levels, factors)),
        tuple(map(_concatenate_columns, variables)),
        _concatenate_columns([batch.response for batch in batches]),
        concatenate_optional([batch.exposure for batch in batches], 1),
        concatenate_optional([batch.offset for batch in batches], 0),
        concatenate_optional([batch.weights for batch in batches], 1),
    )


def _concatenate_columns(parts: Sequence[Column]) -> Column:
    return Column(parts[0].kind, np.concatenate([columns.get_values(part) for part in parts]))


def _concatenate_levels(parts: Sequence[Column]) -> Column:
    levels = [columns.get_values(part) for part in parts]
    dtype = np.uint8 if all(part.itemsize == 1 for part in levels) else np.uint16
    return Column(parts[0].kind, np.concatenate(levels, dtype=dtype, casting="unsafe"))
