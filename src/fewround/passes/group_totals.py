"""The pass that sums rows by factor level, by band of a variable and by bin of the score."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Any

import numpy as np
from msgspec import Struct

from fewround.columns.operations import find_float32_alias, get_entries, get_float_values
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.histograms import (
    SCORE_BIN_COUNT,
    TOTAL_NAMES,
    Indices,
    add_columns,
    add_rows,
    find_bands,
    find_score_bins,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

CHUNK_ROW_COUNT = 2**14  # the `TOTAL_NAMES` of this many rows fit in the L2 cache
_MAXIMUM_VARIANCE = 1e290  # of a row, so that no sum overflows
_LOG_COST_RANGE = (-100.0, 100.0)  # likewise


class Severity(Struct, frozen=True):
    """The part of a pure premium that is the mean cost of one claim."""

    estimate: FloatArray  # zero for the frequency model's parameters
    offset_index: int | None  # of a variable

    def compute_costs(self, design: Design, batch: EncodedBatch) -> FloatArray:
        offset = None if self.offset_index is None else batch.variables[self.offset_index]
        rows = replace(batch, exposure=None, offset=offset)
        return np.asarray(
            np.exp(compute_predictor(design, self.estimate, rows).clip(*_LOG_COST_RANGE))
        )


class Scoring(Struct, frozen=True):
    """A fitted model. `center` and `scale` are the arguments of `find_score_bins`."""

    estimate: FloatArray
    center: float
    scale: float
    severity: Severity | None = None  # of a product of two models, which has no deviance
    has_variances: bool = False  # the extra total is the variance at a dispersion of 1
    outcome_bins: tuple[float, float] | None = None  # of predictors with the exposure


@dataclass(slots=True)
class GroupTotals:
    """Each array has a row for each group and a column for each of `TOTAL_NAMES`.

    Without `scoring`, the column "expected" counts the rows whose response is not zero.
    """

    tables: tuple[FloatArray, ...]  # their cells are in row-major order
    scores: FloatArray  # by score bin; empty without `scoring`
    # The groups of each of `tables`, and of `scores`, with a column for each extra total.
    extras: tuple[FloatArray, ...]
    score_extras: FloatArray
    outcomes: FloatArray  # the weighted successes and failures in each of `Scoring.outcome_bins`
    deviance: float = 0.0
    residual_square_total: float = 0.0  # only of a product; each square is divided by the cost
    saturated_log_likelihood: float = 0.0  # only of a family with a shape

    def list_tables(self) -> list[FloatArray]:
        """Return `tables` with their extra totals as further columns."""
        return [np.hstack(pair) for pair in zip(self.tables, self.extras, strict=True)]


class GroupTotalsRequest(DesignRequest[GroupTotals], frozen=True):
    """The axes of the tables are the factors of `design`, then its last `len(edges)` variables.

    A variable with n ascending edges, at most `EDGE_COUNT`, has n + 1 bands and a group of nulls.
    """

    edges: tuple[FloatArray, ...] = ()
    tables: tuple[tuple[int, ...], ...] = ()  # the axis indices of each; default: one for each axis
    scoring: Scoring | None = None
    summed_variable_count: int = 0  # without `scoring`, the first variables are the extra totals

    def _list_axis_sizes(self) -> list[int]:
        return [len(x.levels) for x in self.design.factors] + [len(x) + 2 for x in self.edges]

    def _list_tables(self) -> tuple[tuple[int, ...], ...]:
        return self.tables or tuple((axis,) for axis in range(len(self._list_axis_sizes())))

    def create_result(self) -> GroupTotals:
        sizes, scoring = self._list_axis_sizes(), self.scoring
        counts = [math.prod(sizes[axis] for axis in axes) for axes in self._list_tables()]
        bin_count = SCORE_BIN_COUNT if scoring else 0
        extra_count = int(scoring.has_variances) if scoring else self.summed_variable_count
        return GroupTotals(
            tuple(np.zeros((count, len(TOTAL_NAMES))) for count in counts),
            np.zeros((bin_count, len(TOTAL_NAMES))),
            tuple(np.zeros((count, extra_count)) for count in counts),
            np.zeros((bin_count, extra_count)),
            np.zeros((bin_count if scoring and scoring.outcome_bins else 0, 2)),
        )

    def add_batch(self, result: GroupTotals, batch: EncodedBatch) -> None:
        scoring = self.scoring
        scores = self._score_rows(result, batch, scoring) if scoring else np.zeros(0)
        costs = self._compute_costs(batch)
        for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            totals, bins = self._compute_row_totals(batch, rows, scores[rows]), None
            if scoring:
                bins = find_score_bins(scores[rows], scoring.center, scoring.scale)
                add_rows(result.scores, bins, totals)
            extras = self._add_extras(result, batch, rows, totals, scores[rows], costs[rows], bins)
            for index, cells in enumerate(self._iterate_cells(batch, rows, len(totals))):
                add_rows(result.tables[index], cells, totals)
                if extras is not None:
                    add_columns(result.extras[index], cells, extras)

    def _add_extras(
        self,
        result: GroupTotals,
        batch: EncodedBatch,
        rows: slice,
        totals: FloatArray,
        scores: FloatArray,
        costs: FloatArray,
        bins: Indices | None,
    ) -> FloatArray | None:
        """Add the extra sums that belong to no table, and return each row's extra totals, if any.

        `totals` begins with the columns `TOTAL_NAMES` of `rows`, and `bins` are those of `scores`.
        """
        scoring, actual, expected = self.scoring, totals[:, 2], totals[:, 3]
        if not (result.score_extras.shape[1] or len(result.outcomes)):
            return None
        weights = read_rows(batch.weights, rows) if batch.weights else 1.0
        if scoring is None or bins is None:
            columns = (batch.variables[index] for index in range(self.summed_variable_count))
            return np.stack([weights * read_rows(column, rows) for column in columns], axis=1)
        if scoring.outcome_bins:
            outcome_bins = bins
            if batch.exposure:
                predictors = scores + np.log(read_rows(batch.exposure, rows))
                outcome_bins = find_score_bins(predictors, *scoring.outcome_bins)
            add_columns(result.outcomes, outcome_bins, np.stack([actual, weights - actual], axis=1))
        if not scoring.has_variances:
            return None
        if scoring.severity:  # a sum of claims has a variance proportional to count * cost**2
            result.residual_square_total += float((np.square(actual - expected) / costs).sum())
            variances = expected * costs
        else:
            family = get_family(self.design.specification)
            variances = weights * family.compute_variance(expected / weights)
        extras = np.minimum(variances, _MAXIMUM_VARIANCE).reshape(-1, 1)
        add_columns(result.score_extras, bins, extras)
        return np.asarray(extras)

    def _compute_costs(self, batch: EncodedBatch) -> FloatArray:
        severity = self.scoring and self.scoring.severity
        return severity.compute_costs(self.design, batch) if severity else np.zeros(0)

    def _iterate_cells(self, batch: EncodedBatch, rows: slice, row_count: int) -> Iterator[Indices]:
        """Yield the cell of each of `rows` in each table."""
        sizes, indices = self._list_axis_sizes(), list(self._iterate_group_indices(batch, rows))
        for axes in self._list_tables():
            cells = indices[axes[0]] if axes else np.zeros(row_count, np.uint32)
            for axis in axes[1:]:
                cells = cells * np.uint32(sizes[axis]) + indices[axis]
            yield cells

    def _score_rows(self, result: GroupTotals, batch: EncodedBatch, scoring: Scoring) -> FloatArray:
        """Return each row's predictor at unit exposure, and add the scalar sums to `result`."""
        scores = compute_predictor(self.design, scoring.estimate, replace(batch, exposure=None))
        family = get_family(self.design.specification)
        if not scoring.severity:
            result.deviance += compute_deviance(self.design, batch, scores)
        if self.design.specification.shape is not None:
            result.saturated_log_likelihood += compute_saturated_log_likelihood(family, 1, [batch])
        return scores

    def _compute_row_totals(
        self, batch: EncodedBatch, rows: slice, scores: FloatArray
    ) -> FloatArray:
        """Return a column for each of `TOTAL_NAMES`. `add_rows` does not read the first."""
        response = read_rows(batch.response, rows)
        weights = read_rows(batch.weights, rows) if batch.weights else 1.0
        exposure = read_rows(batch.exposure, rows) if batch.exposure else 1.0
        totals = np.empty((len(response), len(TOTAL_NAMES)))
        np.multiply(weights, exposure, out=totals[:, 1])
        np.multiply(weights, response, out=totals[:, 2])
        if self.scoring is None:
            totals[:, 3] = response != 0
        else:
            family = get_family(self.design.specification)
            compute_mean = np.exp if self.scoring.severity else family.compute_mean
            # The logarithm of zero exposure gives a mean of zero.
            np.multiply(weights, compute_mean(scores + np.log(exposure)), out=totals[:, 3])
        return totals

    def _iterate_group_indices(self, batch: EncodedBatch, rows: slice) -> Iterator[Indices]:
        """Yield the index of each of `rows` on each axis."""
        for column in batch.factors:
            levels = column.values[rows]
            if column.dictionary is not None:
                levels = column.dictionary.take(levels)
            yield levels.astype(np.uint32)
        banded = batch.variables[len(batch.variables) - len(self.edges) :]
        for edges, column in zip(self.edges, banded, strict=True):
            dtype = get_entries(column).dtype
            if column.dictionary is not None and len(column.dictionary) < CHUNK_ROW_COUNT:
                bands = _assign_bands(edges, get_entries(column).astype(np.float64), dtype)
                bands = bands.take(column.values[rows])
            else:
                bands = _assign_bands(edges, read_rows(column, rows).copy(), dtype)  # writable
            if column.nulls is not None:
                bands[column.nulls[rows]] = len(edges) + 1
            yield bands


def compute_deviance(design: Design, batch: EncodedBatch, scores: FloatArray) -> float:
    """Return the deviance of a null model with `scores` as its offset."""
    rows = replace(batch, factors=(), variables=(), offset=Column("float", scores))
    family = get_family(design.specification)
    return compute_sums(create_null_design(design), family, np.zeros(1), [rows]).deviance


def _assign_bands(edges: FloatArray, values: FloatArray, stored_dtype: np.dtype[Any]) -> Indices:
    """As in `cut`, a value that stores an edge such as 0.41 as float32 counts as that edge."""
    bands = find_bands(edges, values)
    if stored_dtype.kind == "f":
        bands += values == _list_aliases(edges.tobytes(), stored_dtype).take(bands)
    return bands


@lru_cache(256)
def _list_aliases(edges: bytes, stored_dtype: np.dtype[Any]) -> FloatArray:
    """Return the alias of each group's upper edge, or NaN."""
    aliases = [find_float32_alias(edge, stored_dtype) for edge in np.frombuffer(edges).tolist()]
    return np.array([*aliases, None, None], np.float64)


def read_rows(column: Column, rows: slice) -> FloatArray:
    return get_float_values(Column(column.kind, column.values[rows], column.dictionary))
