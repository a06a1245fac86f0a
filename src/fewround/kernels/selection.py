"""Subsets and unions of encoded rows."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.columns import decode_column
from fewround.model.design import EncodedBatch
from fewround.protocol.rows import Column


def find_nonzero_rows(column: Column) -> NDArray[np.intp]:
    """Return the ascending indices of the rows whose value is not zero."""
    if column.dictionary is None:
        return np.flatnonzero(column.values != 0)
    zeros = np.flatnonzero(column.dictionary == 0).tolist()
    if len(zeros) == 1:
        return np.flatnonzero(column.values != zeros[0])
    return np.flatnonzero((column.dictionary != 0).take(column.values))


def select_rows(batch: EncodedBatch, indices: NDArray[Any]) -> EncodedBatch:
    """Return a copy of the rows at `indices`."""

    def select(column: Column) -> Column:
        return Column(column.kind, column.values.take(indices), column.dictionary)

    return EncodedBatch(
        len(indices),
        tuple(map(select, batch.factors)),
        tuple(map(select, batch.variables)),
        select(batch.response),
        batch.exposure and select(batch.exposure),
        batch.offset and select(batch.offset),
        batch.weights and select(batch.weights),
    )


def concatenate_batches(batches: Sequence[EncodedBatch]) -> EncodedBatch:
    """Return the rows of one or more batches of a design as one batch without dictionaries."""

    def concatenate(columns: Sequence[Column]) -> Column:
        return Column(columns[0].kind, np.concatenate([decode_column(c) for c in columns]))

    def concatenate_optional(columns: list[Column | None], default: int) -> Column | None:
        if not any(columns):
            return None
        return concatenate(
            [
                column or Column("float", np.full(batch.row_count, default, np.uint8))
                for column, batch in zip(columns, batches, strict=True)
            ]
        )

    return EncodedBatch(
        sum(batch.row_count for batch in batches),
        tuple(map(concatenate, zip(*(batch.factors for batch in batches), strict=True))),
        tuple(map(concatenate, zip(*(batch.variables for batch in batches), strict=True))),
        concatenate([batch.response for batch in batches]),
        concatenate_optional([batch.exposure for batch in batches], 1),
        concatenate_optional([batch.offset for batch in batches], 0),
        concatenate_optional([batch.weights for batch in batches], 1),
    )
