"""Subsets of encoded rows."""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.columns import decode_column
from fewround.model.design import EncodedBatch
from fewround.protocol.rows import Column


def select_rows(batch: EncodedBatch, indices: NDArray[np.intp]) -> EncodedBatch:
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


def sample_rows(
    batches: Iterable[EncodedBatch],
    *,
    leaf_count: int,
    seed: int,
    zero_interval: float = 1.0,
    nonzero_interval: float = 1.0,
) -> list[list[EncodedBatch]]:
    generator = np.random.default_rng(seed)
    leaves: list[list[EncodedBatch]] = [[] for _ in range(leaf_count)]
    for batch in batches:
        interval = np.where(decode_column(batch.response) == 0, zero_interval, nonzero_interval)
        draws = generator.random(batch.row_count) * interval * leaf_count
        weights = interval if batch.weights is None else interval * decode_column(batch.weights)
        weighted = replace(batch, weights=Column("float", weights.astype(np.float64)))
        for index, leaf in enumerate(leaves):
            leaf.append(select_rows(weighted, np.flatnonzero(draws.astype(np.intp) == index)))
    return leaves
