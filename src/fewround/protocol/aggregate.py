"""What a worker returns for a set of rows, and how such results combine."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.errors import ReasonCode

FloatArray = NDArray[np.float64]
Label = bool | int | float | str | None


class DataError(Struct, frozen=True):
    """Rows that cannot be used. It never carries a row's values."""

    code: ReasonCode
    column: str
    problem: str  # a complete sentence, with the remedy, that is the same for every block
    block_id: str = ""  # empty if the problem is not specific to a block
    row_count: int = 0


class Aggregate(Struct, kw_only=True):
    """Named statistics of a set of rows. Every number is finite.

    A key may be absent from `minima`, `maxima` and `labels`, for example if no row is selected.
    An aggregate with `errors` needs no other field.
    """

    sums: dict[str, FloatArray] = {}
    minima: dict[str, float] = {}
    maxima: dict[str, float] = {}
    labels: dict[str, set[Label]] = {}
    errors: list[DataError] = []


def merge_aggregates(aggregates: Sequence[Aggregate]) -> Aggregate:
    """Return the aggregate of the union of disjoint row sets, adding in the order given."""
    merged = Aggregate()
    minima, maxima = merged.minima, merged.maxima
    for aggregate in aggregates:
        for name, array in aggregate.sums.items():
            if name in merged.sums:
                merged.sums[name] += array
            else:
                merged.sums[name] = np.array(array, dtype=np.float64)
        for name, value in aggregate.minima.items():
            if value < minima.setdefault(name, value):
                minima[name] = value
        for name, value in aggregate.maxima.items():
            if value > maxima.setdefault(name, value):
                maxima[name] = value
        if aggregate.labels != merged.labels:  # most workers have seen the same ones
            for name, labels in aggregate.labels.items():
                merged.labels.setdefault(name, set()).update(labels)
        merged.errors += aggregate.errors
    return merged
