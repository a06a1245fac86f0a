"""The passes over the rows that evaluate a fit."""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from fewround.columns.operations import (
    get_entries,
    get_float_values,
    get_used_entries,
    is_entirely_null,
)
from fewround.expressions.nodes import resolve_alternatives
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import compute_sums
from fewround.model.design.design import EncodedBatch, Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.families.families import get_family
from fewround.passes.contract import ColumnRequest, DesignRequest
from fewround.passes.encoded_rows import create_null_design
from fewround.passes.review.histograms import (
    EDGE_COUNT,
    SCORE_BIN_COUNT,
    TOTAL_NAMES,
    Indices,
    add_rows,
    find_bands,
    find_score_bins,
)
from fewround.protocol.aggregate import FloatArray, Label, Range
from fewround.protocol.rows import Batch, Column

CHUNK_ROW_COUNT = 2**14  # the totals of so many rows stay in the L2 cache


@dataclass(slots=True)
class ColumnRanges:
    kinds: tuple[set[Label], ...]  # by input
    extremes: tuple[Range, ...]  # by input, of its finite values
    column_names: set[Label] = field(default_factory=set)  # those that some block has


class ColumnRangeRequest(ColumnRequest[ColumnRanges], frozen=True):
    """It reports no errors: the exchange that follows validates the rows."""

    roles: Roles
    inputs: tuple[Input, ...]

    def create_result(self) -> ColumnRanges:
        return ColumnRanges(tuple(set() for _ in self.inputs), tuple(Range() for _ in self.inputs))

    def list_columns(self) -> list[str]:
        return self._create_plan().names

    def _create_plan(self) -> ColumnPlan:
        return ColumnPlan(self.roles, [item.expression for item in self.inputs])

    def add_batch(self, result: ColumnRanges, batch: Batch) -> None:
        selection = Selection(batch, self._create_plan())
        result.column_names.update(batch.columns)
        for index, item in enumerate(self.inputs if selection.row_count else ()):
            resolved = Input(item.name, resolve_alternatives(item.expression, batch.columns))
            column = selection.evaluate_input(resolved, allows_nulls=True)
            if column is None or not is_entirely_null(column):
                result.kinds[index].add("invalid" if column is None else column.kind)
                if column is not None and column.kind in ("integer", "float"):
                    _extend_range(result.extremes[index], column)


@dataclass(slots=True)
class ScoreRanges:
    """A row's score is its predictor at unit exposure."""

    scores: Range = field(default_factory=Range)
    responses: Range = field(default_factory=Range)
    row_count: int = 0
    total: float = 0.0
    square_total: float = 0.0


class ScoreRangeRequest(DesignRequest[ScoreRanges], frozen=True):
    estimate: FloatArray

    def create_result(self) -> ScoreRanges:
        return ScoreRanges()

    def add_batch(self, result: ScoreRanges, batch: EncodedBatch) -> None:
        scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
        result.row_count += batch.row_count
        result.total += scores.sum()
        result.square_total += float(scores @ scores)
        _extend_range(result.scores, Column("float", scores))
        _extend_range(result.responses, batch.response)


@dataclass(slots=True)
class EvaluationTotals:
    """Each array has a row for each group and a column for each of `TOTAL_NAMES`."""

    scores: FloatArray  # by score bin
    levels: tuple[FloatArray, ...]  # of each factor
    bands: tuple[FloatArray, ...]  # of each banded variable
    deviance: float = 0.0
    saturated_log_likelihood: float = 0.0  # only of a family with a shape


class EvaluationRequest(DesignRequest[EvaluationTotals], frozen=True):
    """The last variables of `design` are banded, one per row of `edges`. They may have nulls."""

    estimate: FloatArray
    edges: FloatArray
    score_center: float
    score_scale: float
    is_product: bool = False  # of two models with the log link; it has no deviance

    def create_result(self) -> EvaluationTotals:
        width = len(TOTAL_NAMES)
        return EvaluationTotals(
            np.zeros((SCORE_BIN_COUNT, width)),
            tuple(np.zeros((len(factor.levels), width)) for factor in self.design.factors),
            tuple(np.zeros((EDGE_COUNT + 2, width)) for _ in self.edges),
        )

    def add_batch(self, result: EvaluationTotals, batch: EncodedBatch) -> None:
        scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
        if not self.is_product:
            result.deviance += self._compute_deviance(batch, scores)
        if self.design.specification.shape is not None:
            family = get_family(self.design.specification)
            result.saturated_log_likelihood += compute_saturated_log_likelihood(family, 1, [batch])
        for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
            rows = slice(start, start + CHUNK_ROW_COUNT)
            totals = compute_row_totals(batch, rows, self._compute_means(batch, scores[rows], rows))
            bins = find_score_bins(scores[rows], self.score_center, self.score_scale)
            add_rows(result.scores, bins, totals)
            groupings = iterate_groupings(batch, self.edges, rows)
            for table, indices in zip((*result.levels, *result.bands), groupings, strict=True):
                add_rows(table, indices, totals)

    def _compute_deviance(self, batch: EncodedBatch, scores: FloatArray) -> float:
        """Run the fit's kernel on a model whose only input is `scores`, as its offset."""
        design = create_null_design(self.design)
        rows = replace(batch, factors=(), variables=(), offset=Column("float", scores))
        return compute_sums(design, get_family(design.specification), np.zeros(1), [rows]).deviance

    def _compute_means(self, batch: EncodedBatch, scores: FloatArray, rows: slice) -> FloatArray:
        exposure = _read_rows(batch.exposure, rows) if batch.exposure else 1.0
        # The logarithm of zero exposure gives a mean of zero.
        predictors, family = scores + np.log(exposure), get_family(self.design.specification)
        return (
            np.exp(predictors) if self.is_product else np.asarray(family.compute_mean(predictors))
        )


def compute_row_totals(batch: EncodedBatch, rows: slice, means: FloatArray | float) -> FloatArray:
    """Return a column for each of `TOTAL_NAMES`. `add_rows` does not read the first."""
    response = _read_rows(batch.response, rows)
    totals = np.empty((len(response), len(TOTAL_NAMES)))
    weights = _read_rows(batch.weights, rows) if batch.weights else 1.0
    exposure = _read_rows(batch.exposure, rows) if batch.exposure else 1.0
    np.multiply(weights, exposure, out=totals[:, 1])
    np.multiply(weights, response, out=totals[:, 2])
    np.multiply(weights, means, out=totals[:, 3])
    return totals


def iterate_groupings(
    batch: EncodedBatch, edges_by_variable: FloatArray, rows: slice
) -> Iterator[Indices]:
    """Yield the rows' levels in each factor, and then their bands in the last variables."""
    for column in batch.factors:
        levels = column.values[rows]
        if column.dictionary is not None:
            levels = column.dictionary.take(levels)
        yield levels.astype(np.uint32)
    banded = batch.variables[len(batch.variables) - len(edges_by_variable) :]
    for edges, column in zip(edges_by_variable, banded, strict=True):
        if column.dictionary is not None and len(column.dictionary) < CHUNK_ROW_COUNT:
            bands = find_bands(edges, get_entries(column).astype(np.float64))
            bands = bands.take(column.values[rows])
        else:
            bands = find_bands(edges, _read_rows(column, rows).copy())  # a writable array
        if column.nulls is not None:
            bands[column.nulls[rows]] = EDGE_COUNT + 1
        yield bands


def _read_rows(column: Column, rows: slice) -> FloatArray:
    return get_float_values(Column(column.kind, column.values[rows], column.dictionary))


def _extend_range(extremes: Range, column: Column) -> None:
    entries = np.array(column.bounds) if column.bounds else get_used_entries(column)
    minimum, maximum = float(entries.min()), float(entries.max())
    if not np.isfinite([minimum, maximum]).all():
        entries = get_used_entries(column)
        entries = entries[np.isfinite(entries)]
        minimum, maximum = (float(entries.min()), float(entries.max())) if len(entries) else (0, 0)
    extremes.extend(minimum, maximum)
