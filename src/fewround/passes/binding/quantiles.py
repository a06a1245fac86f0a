"""The passes from which the coordinator finds exact quantiles of the pooled rows."""

from dataclasses import dataclass, field

import numpy as np
from msgspec import Struct

from fewround.columns.operations import get_entries, get_used_entries
from fewround.jit import define_allocating_kernel
from fewround.model.design.design import EncodedBatch
from fewround.passes.merged_rows import MergedRowsRequest
from fewround.protocol.aggregate import FloatArray, Label, Range

MAXIMUM_DISTINCT_COUNT = 10_000
_CHUNK_ROW_COUNT = 256


class Window(Struct, frozen=True):
    """Equal bins of a variable from `lower` to `upper`, both included."""

    variable_index: int
    lower: float
    upper: float
    bin_count: int

    def create_edges(self) -> FloatArray:
        """Return where each bin starts. The last bin holds only `upper`."""
        return np.minimum(np.linspace(self.lower, self.upper, self.bin_count), self.upper)


@dataclass(slots=True)
class WindowCounts:
    counts: FloatArray
    extremes: Range = field(default_factory=Range)


class WindowCountsRequest(MergedRowsRequest[tuple[WindowCounts, ...]], frozen=True):
    """Counts the rows in each bin of each window."""

    windows: tuple[Window, ...]

    def create_result(self) -> tuple[WindowCounts, ...]:
        return tuple(WindowCounts(np.zeros(window.bin_count)) for window in self.windows)

    def add_counted_batch(
        self, result: tuple[WindowCounts, ...], batch: EncodedBatch, counts: FloatArray | None
    ) -> None:
        for index in {window.variable_index for window in self.windows}:
            column = batch.variables[index]
            entries = np.require(get_entries(column), np.float64, ["C", "W"])
            weights = np.ones(0) if counts is None else counts
            if column.dictionary is not None:
                weights = np.bincount(column.values, counts, len(entries)).astype(np.float64)
            for window, item in zip(self.windows, result, strict=True):
                if window.variable_index == index:
                    edges = window.create_edges()
                    item.extremes.extend(*_count_bins(edges, entries, weights, item.counts))


@dataclass(slots=True)
class DistinctValues:
    values: set[Label] = field(default_factory=set)
    overflow_count: int = 0  # positive if there are more than `MAXIMUM_DISTINCT_COUNT`


class DistinctValuesRequest(MergedRowsRequest[tuple[DistinctValues, ...]], frozen=True):
    """Lists the values of each variable that has few, like the levels of a factor."""

    def create_result(self) -> tuple[DistinctValues, ...]:
        return tuple(DistinctValues() for _ in self.design.variables)

    def is_complete(self, result: tuple[DistinctValues, ...]) -> bool:
        return all(item.overflow_count for item in result)

    def add_counted_batch(
        self, result: tuple[DistinctValues, ...], batch: EncodedBatch, counts: FloatArray | None
    ) -> None:
        for item, column in zip(result, batch.variables, strict=True):
            if not item.overflow_count:
                values = np.unique(get_used_entries(column)).astype(np.float64)
                item.values.update(values[: MAXIMUM_DISTINCT_COUNT + 1].tolist())
                if len(item.values) > MAXIMUM_DISTINCT_COUNT:
                    item.values, item.overflow_count = set(), 1


@define_allocating_kernel
def _count_bins(
    edges: FloatArray, values: FloatArray, weights: FloatArray, counts: FloatArray
) -> tuple[float, float]:
    """Add `weights`, or ones if it is empty, to `counts`. Return the counted values' extremes."""
    lower, upper, last = edges[0], edges[-1], len(edges) - 1
    minimum, maximum = np.inf, -np.inf
    width = upper - lower if upper > lower else 1.0
    for first in range(0, len(values), _CHUNK_ROW_COUNT):
        chunk, match_count = values[first : first + _CHUNK_ROW_COUNT], 0
        for row in range(len(chunk)):  # vectorized; most chunks have no row in a narrow window
            match_count += (lower <= chunk[row]) & (chunk[row] <= upper)
        for row in range(len(chunk) if match_count else 0):
            value, weight = chunk[row], weights[first + row] if len(weights) else 1.0
            if min(value - lower, upper - value) >= 0 and weight:
                index = min(int((value - lower) / width * last), last)
                while edges[index] > value:  # the edges decide, so rounding cannot move a row
                    index -= 1
                while index < last and edges[index + 1] <= value:
                    index += 1
                counts[index] += weight
                minimum, maximum = min(minimum, value), max(maximum, value)
    return minimum, maximum


def compile_quantiles() -> None:
    _count_bins(np.ones(1), np.ones(1), np.ones(1), np.ones(1))
