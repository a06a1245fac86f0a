"""The sums of a round from a dense design matrix, with NumPy and BLAS.

It shares the decoding and encoding of rows with the fit, and nothing after them.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy as np

from fewround.columns.construction import slice_column
from fewround.model.design.deferred_columns import DeferredColumns
from fewround.model.design.design import Design, EncodedBatch
from fewround.passes.contract import DesignRequest
from fewround.passes.inference.dense_derivatives import evaluate_rows
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

CHUNK_ROW_COUNT = 2**14  # with shorter NumPy calls, threads mostly wait for the interpreter lock

TILE_ROW_COUNT = 2**11  # of one dense matrix

# With these families and links, the observed information is the expected information.
_CANONICAL_LINKS = {"poisson": "log", "binomial": "logit", "gaussian": "identity"}


Entry = tuple[Any, Any]  # a term's nonzero column in each row, and its value


class _DenseMatrix:
    """Buffers for the design matrix of one chunk. Reusing them avoids page faults.

    After the parameters' columns come one for cells without a parameter and one for residuals.
    """

    def __init__(self, design: Design) -> None:
        self._tile = np.empty((len(design.parameter_names) + 2, TILE_ROW_COUNT))  # transposed
        self._row_indices = np.arange(TILE_ROW_COUNT)
        self._values = np.empty((len(design.terms) + 1, CHUNK_ROW_COUNT))

    def compute_gram(self, entries: list[Entry], roots: FloatArray) -> FloatArray:
        """Return X' diag(`roots`**2) X for the matrix X that has `entries`."""
        values = self._values[: len(entries), : len(roots)]
        for (_, value), weighted in zip(entries, values, strict=True):
            np.multiply(roots, value, out=weighted)
        product, flat_tile = np.zeros((len(self._tile),) * 2), self._tile.ravel()
        for start in range(0, len(roots), TILE_ROW_COUNT):
            rows, tile = slice(start, start + TILE_ROW_COUNT), self._tile[:, : len(roots) - start]
            tile.fill(0.0)
            row_indices = self._row_indices[: tile.shape[1]]
            for (columns, _), weighted in zip(entries, values[:, rows], strict=True):
                if isinstance(columns, np.ndarray):
                    flat_tile[columns[rows] * TILE_ROW_COUNT + row_indices] = weighted
                else:
                    tile[columns] = weighted
            product += tile @ tile.T
        return product


@dataclass(slots=True)
class DenseSums:
    score: FloatArray
    observed: FloatArray
    expected: FloatArray | None  # None if it equals `observed`
    score_products: FloatArray | None  # Σ score² x x', for robust errors without clusters
    observation_count: int = 0
    deviance: float = 0.0
    pearson: float = 0.0


class DenseSumsRequest(DesignRequest[DenseSums], frozen=True):
    """The sums at `estimate`, in working parameters."""

    estimate: FloatArray

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return False  # a check must read the rows from their files

    def create_result(self) -> DenseSums:
        size = len(self.estimate)
        specification = self.design.specification
        is_canonical = specification.link == _CANONICAL_LINKS.get(specification.family)
        expected = None if is_canonical else np.zeros((size, size))
        is_robust = specification.covariance == "robust" and specification.cluster is None
        products = np.zeros((size, size)) if is_robust else None
        return DenseSums(np.zeros(size), np.zeros((size, size)), expected, products)

    @contextmanager
    def accumulate(
        self, result: DenseSums, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        matrix = _DenseMatrix(self.design)

        def add_batch(batch: EncodedBatch) -> None:
            for start in range(0, batch.row_count, CHUNK_ROW_COUNT):
                stop = min(start + CHUNK_ROW_COUNT, batch.row_count)
                self._add_chunk(result, matrix, batch, slice(start, stop))

        yield add_batch

    def _add_chunk(
        self, sums: DenseSums, matrix: _DenseMatrix, batch: EncodedBatch, rows: slice
    ) -> None:
        size = len(self.estimate)
        entries, weights, terms = evaluate_chunk(self.design, self.estimate, batch, rows)
        score, observed, expected, deviance, pearson = terms
        sums.observation_count += int(np.count_nonzero(weights))
        sums.deviance += weights @ deviance
        sums.pearson += weights @ pearson
        if sums.expected is not None:
            product = matrix.compute_gram(entries, np.sqrt(weights * expected))
            sums.expected += product[:size, :size]
        if sums.score_products is not None:
            sums.score_products += matrix.compute_gram(entries, weights * score)[:size, :size]
        # With the working residual as one more column, the same product also gives the score.
        roots = np.sqrt(weights * observed)
        residuals = np.where(roots > 0, score / observed, 0.0)
        product = matrix.compute_gram([*entries, (size + 1, residuals)], roots)
        sums.observed += product[:size, :size]
        sums.score += product[:size, size + 1]


def compute_dense_scores(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    _, weights, terms = evaluate_chunk(design, estimate, batch, slice(0, batch.row_count))
    return np.asarray(weights * terms[0])


def add_dense_group_scores(
    design: Design, batch: EncodedBatch, scores: FloatArray, groups: Any, sums: FloatArray
) -> None:
    """Add each row's score times its design row to its group's column of `sums`."""
    for columns, value in _iterate_terms(design, batch, slice(0, batch.row_count)):
        np.add.at(sums.reshape(-1), columns * sums.shape[1] + groups, scores * value)


def evaluate_chunk(
    design: Design, estimate: FloatArray, batch: EncodedBatch, rows: slice
) -> tuple[list[Entry], FloatArray, tuple[Any, Any, Any, Any, Any]]:
    """Return the entries of the design matrix, the weights, and the unweighted row terms."""
    entries = list(_iterate_terms(design, batch, rows))
    exposure = _read_values(batch.exposure, rows, 1.0)
    weights = _read_values(batch.weights, rows, 1.0) * (exposure > 0)
    predictor = np.log(np.where(exposure > 0, exposure, 1.0))
    predictor += _read_values(batch.offset, rows, 0.0)
    estimate = np.append(estimate, 0.0)
    for columns, value in entries:
        effects = estimate.take(columns)
        predictor += effects * value if isinstance(value, np.ndarray) else effects
    response = _read_values(batch.response, rows, 0.0)
    return entries, weights, evaluate_rows(design.specification, response, predictor)


def _iterate_terms(design: Design, batch: EncodedBatch, rows: slice) -> Iterator[Entry]:
    for term in design.terms:
        columns = np.array(term.parameter_indices) % (len(design.parameter_names) + 1)
        cells: Any = 0
        for position, index in enumerate(term.factor_indices):
            column, level_count = batch.factors[index], len(design.factors[index].levels)
            if len(term.factor_indices) == 1 and column.dictionary is not None:
                # An entry that no selected row uses may have no level.
                columns, cells = columns.take(column.dictionary, mode="clip"), column.values[rows]
            else:
                levels = _read_column(column, rows).astype(np.intp)
                cells = cells * level_count + levels if position else levels
        columns = columns.take(cells)
        if term.variable_index is None:
            yield columns, 1.0
        else:
            variable = design.variables[term.variable_index]
            values = _read_variable(batch.variables, term.variable_index, rows)
            yield columns, (values - variable.center) / variable.scale


def _read_variable(variables: Sequence[Column], index: int, rows: slice) -> FloatArray:
    if not isinstance(variables, DeferredColumns):
        return _read_values(variables[index], rows, 0.0)
    column = variables.compute_column(index, lambda x: slice_column(x, rows.start, rows.stop))
    return _read_values(column, slice(None), 0.0)


def _read_column(column: Column, rows: slice) -> Any:
    values = column.values[rows]
    return values if column.dictionary is None else column.dictionary.take(values)


def _read_values(column: Column | None, rows: slice, default: float) -> FloatArray:
    if column is None:
        return np.full(rows.stop - rows.start, default)
    return np.asarray(_read_column(column, rows), dtype=np.float64)
