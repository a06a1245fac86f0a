"""Exact quantiles of the pooled rows, by histograms that narrow around each rank.

One exchange suffices for integers in a narrow range. Otherwise each one divides the candidate rows
by about `_BIN_COUNT`, and the search ends when they all have the same value.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.model.design.design import Design, Variable
from fewround.model.design.selection import create_selection_roles
from fewround.passes.binding.quantiles import (
    MAXIMUM_DISTINCT_COUNT,
    DistinctValuesRequest,
    Window,
    WindowCounts,
    WindowCountsRequest,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_BIN_COUNT = 4096


@dataclass(frozen=True, slots=True)
class QuantileQuery:
    """Asks for `count` equally spaced quantiles of the values from `lower` to `upper`."""

    variable: Variable
    lower: float
    upper: float
    count: int
    is_integer: bool
    ignores_repeats: bool  # has no effect beyond `MAXIMUM_DISTINCT_COUNT` distinct values
    counts_bounds: bool = False  # as two of the distinct values, if `is_integer` is false

    @property
    def has_bin_per_value(self) -> bool:
        is_exact = self.is_integer and max(-self.lower, self.upper) < 2**53
        return is_exact and 0 <= math.floor(self.upper) - math.ceil(self.lower) < _BIN_COUNT

    def create_window(self, variable_index: int) -> Window:
        if not self.has_bin_per_value:
            return Window(variable_index, self.lower, self.upper, _BIN_COUNT)
        lower, upper = math.ceil(self.lower), math.floor(self.upper)
        return Window(variable_index, float(lower), float(upper), upper - lower + 1)

    def locate_quantiles(self, value_count: float) -> FloatArray:
        """Return the fractional rank of each quantile, as `numpy.quantile` defines it."""
        if not value_count:
            message = f"No row is within the bounds of {self.variable.name}. Widen the bounds."
            raise RefusalError("invalid_model", message, [self.variable.name])
        return np.linspace(0, 1, self.count + 2)[1:-1] * (value_count - 1)

    def select_quantiles(self, values: FloatArray) -> FloatArray:
        """Return the quantiles of the ascending `values`."""
        values = values[(self.lower <= values) & (values <= self.upper)]
        if self.counts_bounds:
            values = np.union1d(values, [self.lower, self.upper])
        return np.interp(self.locate_quantiles(len(values)), np.arange(len(values)), values)


@dataclass(slots=True)
class _Search:
    """The search for the value of one rank, which has `offset` rows of `window` before it."""

    window: Window
    offset: float
    value: float | None = None

    def narrow_window(self, result: WindowCounts, has_bin_per_value: bool) -> None:
        edges, totals = self.window.create_edges(), np.cumsum(result.counts)
        index = int(np.searchsorted(totals, self.offset, side="right"))
        lower = float(edges[index])
        upper = math.nextafter(edges[index + 1], -math.inf) if index + 1 < len(edges) else lower
        lower, upper = max(lower, result.extremes.minimum), min(upper, result.extremes.maximum)
        if self.offset == 0:
            self.value = result.extremes.minimum
        elif self.offset == totals[-1] - 1:
            self.value = result.extremes.maximum
        elif has_bin_per_value or lower == upper:
            self.value = lower
        self.offset -= totals[index] - result.counts[index]
        self.window = replace(self.window, lower=lower, upper=upper)


def find_quantiles(design: Design, queries: Sequence[QuantileQuery]) -> Steps[list[FloatArray]]:
    """Answer all `queries` in shared exchanges, for the rows that `design` selects."""
    design = replace(design, roles=create_selection_roles(design.roles))
    answers: dict[QuantileQuery, FloatArray] = {}
    ordered = sorted(queries, key=lambda x: repr((x.variable.expression, x.count)))  # for caches
    if listed := [item for item in ordered if item.ignores_repeats and not item.has_bin_per_value]:
        variables = tuple(query.variable for query in listed)
        request = DistinctValuesRequest(replace(design, variables=variables))
        for query, result in zip(listed, (yield from run_exchange("knots", request)), strict=True):
            if not result.overflow_count and len(result.values) <= MAXIMUM_DISTINCT_COUNT:
                answers[query] = query.select_quantiles(np.sort(np.array([*result.values], float)))
    if counted := [query for query in ordered if query not in answers]:
        design = replace(design, variables=tuple(query.variable for query in counted))
        answers |= yield from _search_ranks(design, counted)
    return [answers[query] for query in queries]


def _search_ranks(
    design: Design, queries: Sequence[QuantileQuery]
) -> Steps[dict[QuantileQuery, FloatArray]]:
    windows = [query.create_window(index) for index, query in enumerate(queries)]
    results = yield from _count_windows(design, windows)
    positions, searches = {}, {}
    for query, window in zip(queries, windows, strict=True):
        result = results[window]
        if query.ignores_repeats and query.has_bin_per_value:
            result.counts = np.minimum(result.counts, 1.0)
        positions[query] = query.locate_quantiles(result.counts.sum())
        ranks = np.union1d(np.floor(positions[query]), np.ceil(positions[query]))
        searches[query] = {rank: _Search(window, rank) for rank in ranks.tolist()}
        for search in searches[query].values():
            search.narrow_window(result, query.has_bin_per_value)
    pending = [search for by_rank in searches.values() for search in by_rank.values()]
    while pending := [search for search in pending if search.value is None]:
        results = yield from _count_windows(design, [search.window for search in pending])
        for search in pending:
            search.narrow_window(results[search.window], False)
    return {
        query: np.interp(
            positions[query], list(by_rank), np.array([x.value for x in by_rank.values()], float)
        )
        for query, by_rank in searches.items()
    }


def _count_windows(design: Design, windows: Sequence[Window]) -> Steps[dict[Window, WindowCounts]]:
    distinct = tuple(dict.fromkeys(windows))
    results = yield from run_exchange("knots", WindowCountsRequest(design, distinct))
    return dict(zip(distinct, results, strict=True))
