"""The passes over the rows that evaluate a fit."""

from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np
from msgspec import structs

from fewround.columns.operations import (
    get_entries,
    get_float_values,
    get_used_entries,
    is_entirely_null,
)
from fewround.expressions.nodes import resolve_alternatives
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import compute_sums
from fewround.model.design import Design, EncodedBatch, Input, Roles, Term
from fewround.model.encoding import iterate_encoded_batches
from fewround.model.families import get_family
from fewround.model.selection import ColumnPlan, Selection
from fewround.passes.histograms import (
    EDGE_COUNT,
    SCORE_BIN_COUNT,
    TOTAL_NAMES,
    Indices,
    add_rows,
    find_bands,
    find_score_bins,
)
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.exchange import Request
from fewround.protocol.rows import Column, RowSource

CHUNK_ROW_COUNT = 2**14  # the totals of so many rows stay in the L2 cache
_INTERCEPT = Term(name="Intercept", factor_indices=(), variable_index=None, parameter_indices=(0,))


class ColumnRangeRequest(Request, frozen=True):
    """Finds the kinds and the finite extremes of each input, under its index, and the columns.

    It reports no errors: the exchange that follows validates the rows. The labels "partition"
    and "string" list the columns that some block has as an integer directory or as text.
    """

    roles: Roles
    inputs: tuple[Input, ...]

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        return {}

    def compute(self, source: RowSource) -> Aggregate:
        aggregate = Aggregate(labels={"columns": set(), "partition": set(), "string": set()})
        plan = ColumnPlan(self.roles, [item.expression for item in self.inputs])
        for batch in source.iterate_batches(plan.names):
            selection = Selection(batch, plan)
            aggregate.labels["columns"].update(batch.columns)
            for name, stored in batch.columns.items():
                if stored.kind == "string":
                    aggregate.labels["string"].add(name)
                elif stored.is_partition and not is_entirely_null(stored):
                    aggregate.labels["partition"].add(name)
            for index, item in enumerate(self.inputs if selection.row_count else ()):
                resolved = Input(item.name, resolve_alternatives(item.expression, batch.columns))
                column = selection.evaluate_input(resolved, allows_nulls=True)
                if column is None or not is_entirely_null(column):
                    kind = "invalid" if column is None else column.kind
                    aggregate.labels.setdefault(str(index), set()).add(kind)
                    if column is not None and kind in ("integer", "float"):
                        _extend_range(aggregate, str(index), column)
        return aggregate


class ScoreRangeRequest(Request, frozen=True):
    """Finds the extremes and the first two moments of the score: the predictor at unit exposure."""

    design: Design
    estimate: FloatArray

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        return {"moments": (2,)}

    def compute(self, source: RowSource) -> Aggregate:
        aggregate = Aggregate(sums={"moments": np.zeros(2)})
        for batch in iterate_encoded_batches(self.design, source):
            scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
            aggregate.sums["moments"] += (scores.sum(), scores @ scores)
            _extend_range(aggregate, "score", Column("float", scores))
            _extend_range(aggregate, "response", batch.response)
        return aggregate


class EvaluationRequest(Request, frozen=True):
    """Sums `TOTAL_NAMES` by score bin, by level of every factor, and by band.

    The last variables of `design` are banded, one per row of `edges`. They may have nulls.
    """

    design: Design
    estimate: FloatArray
    edges: FloatArray
    score_center: float
    score_scale: float

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        sizes = {f"levels:{i}": len(factor.levels) for i, factor in enumerate(self.design.factors)}
        sizes |= {f"bands:{index}": EDGE_COUNT + 2 for index in range(len(self.edges))}
        sizes["scores"] = SCORE_BIN_COUNT
        return {name: (size, len(TOTAL_NAMES)) for name, size in sizes.items()} | {"deviance": (1,)}

    def compute(self, source: RowSource) -> Aggregate:
        sums = {name: np.zeros(shape) for name, shape in self.get_sum_shapes().items()}
        for batch in iterate_encoded_batches(self.design, source):
            scores = compute_predictor(self.design, self.estimate, replace(batch, exposure=None))
            sums["deviance"] += self._compute_deviance(batch, scores)
            for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
                rows = slice(start, start + CHUNK_ROW_COUNT)
                totals = self._compute_row_totals(batch, scores[rows], rows)
                bins = find_score_bins(scores[rows], self.score_center, self.score_scale)
                add_rows(sums["scores"], bins, totals)
                for name, indices in self._iterate_groupings(batch, rows):
                    add_rows(sums[name], indices, totals)
        return Aggregate(sums=sums)

    def _compute_deviance(self, batch: EncodedBatch, scores: FloatArray) -> float:
        """Run the fit's kernel on a model whose only input is `scores`, as its offset."""
        design = structs.replace(
            self.design, factors=(), variables=(), terms=(_INTERCEPT,), parameter_names=("",)
        )
        rows = replace(batch, factors=(), variables=(), offset=Column("float", scores))
        return compute_sums(design, get_family(design.specification), np.zeros(1), [rows]).deviance

    def _compute_row_totals(
        self, batch: EncodedBatch, scores: FloatArray, rows: slice
    ) -> FloatArray:
        totals = np.empty((len(scores), len(TOTAL_NAMES)))
        weights = _read_rows(batch.weights, rows) if batch.weights else 1.0
        exposure = _read_rows(batch.exposure, rows) if batch.exposure else 1.0
        with np.errstate(all="ignore"):  # the logarithm of zero exposure gives a mean of zero
            mean = get_family(self.design.specification).compute_mean(scores + np.log(exposure))
        np.multiply(weights, exposure, out=totals[:, 1])
        np.multiply(weights, _read_rows(batch.response, rows), out=totals[:, 2])
        np.multiply(weights, mean, out=totals[:, 3])
        return totals

    def _iterate_groupings(self, batch: EncodedBatch, rows: slice) -> Iterator[tuple[str, Indices]]:
        for index, column in enumerate(batch.factors):
            levels = column.values[rows]
            if column.dictionary is not None:
                levels = column.dictionary.take(levels)
            yield f"levels:{index}", levels.astype(np.uint32)
        banded = batch.variables[len(batch.variables) - len(self.edges) :]
        for index, (edges, column) in enumerate(zip(self.edges, banded, strict=True)):
            if column.dictionary is not None and len(column.dictionary) < CHUNK_ROW_COUNT:
                bands = find_bands(edges, get_entries(column).astype(np.float64))
                bands = bands.take(column.values[rows])
            else:
                bands = find_bands(edges, _read_rows(column, rows).copy())  # a writable array
            if column.nulls is not None:
                bands[column.nulls[rows]] = EDGE_COUNT + 1
            yield f"bands:{index}", bands


def _read_rows(column: Column, rows: slice) -> FloatArray:
    return get_float_values(Column(column.kind, column.values[rows], column.dictionary))


def _extend_range(aggregate: Aggregate, key: str, column: Column) -> None:
    entries = np.array(column.bounds) if column.bounds else get_used_entries(column)
    minimum, maximum = float(entries.min()), float(entries.max())
    if not np.isfinite([minimum, maximum]).all():
        entries = get_used_entries(column)
        entries = entries[np.isfinite(entries)]
        minimum, maximum = (float(entries.min()), float(entries.max())) if len(entries) else (0, 0)
    aggregate.minima[key] = min(minimum, aggregate.minima.get(key, minimum))
    aggregate.maxima[key] = max(maximum, aggregate.maxima.get(key, maximum))
