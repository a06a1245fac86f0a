"""The sums of a round from a dense design matrix, with NumPy and BLAS.

It shares the decoding and encoding of rows with the fit, and nothing after them. The derivatives
are deliberately written a second time, from the variance functions.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design import Design, EncodedBatch
from fewround.passes.contract import DesignRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification

CHUNK_ROW_COUNT = 2**14  # with shorter NumPy calls, threads mostly wait for the interpreter lock

TILE_ROW_COUNT = 2**11  # of one dense matrix

# With these families and links, the observed information is the expected information.
_CANONICAL_LINKS = {"poisson": "log", "binomial": "logit", "gaussian": "identity"}

# The families whose derivatives this module has, with their links.
_LINKS = {
    **dict.fromkeys(["poisson", "gamma", "tweedie", "negative_binomial"], ("log",)),
    "binomial": ("logit", "probit", "cloglog"),
    "gaussian": ("identity",),
}

Entry = tuple[Any, Any]  # a term's nonzero column in each row, and its value


def check_family_is_supported(specification: ModelSpecification) -> None:
    if specification.link not in _LINKS.get(specification.family, ()):
        message = (
            f"The recomputation has no formulas for the family {specification.family!r} with the"
            f" link {specification.link!r}. Verify the fit without recomputation."
        )
        raise RefusalError("invalid_model", message, ["family"])


class _DenseMatrix:
    """Buffers for the design matrix of one chunk. Reusing them avoids page faults.

    After the parameters' columns come one for cells without a parameter and one for residuals.
    """

    def __init__(self, design: Design) -> None:
        self._tile = np.empty((TILE_ROW_COUNT, len(design.parameter_names) + 2))
        self._row_starts = np.arange(CHUNK_ROW_COUNT) % TILE_ROW_COUNT * self._tile.shape[1]
        self._indices = np.empty((len(design.terms) + 1, CHUNK_ROW_COUNT), np.intp)
        self._values = np.empty(self._indices.shape)

    def multiply(self, entries: list[Entry], roots: FloatArray) -> FloatArray:
        """Return X' diag(`roots`**2) X for the matrix X that has `entries`."""
        used = (slice(len(entries)), slice(len(roots)))
        indices, values = self._indices[used], self._values[used]
        for index, (columns, value) in enumerate(entries):
            np.add(self._row_starts[: len(roots)], columns, out=indices[index])
            np.multiply(roots, value, out=values[index])
        product = np.zeros((self._tile.shape[1],) * 2)
        for start in range(0, len(roots), TILE_ROW_COUNT):
            rows, tile = slice(start, start + TILE_ROW_COUNT), self._tile[: len(roots) - start]
            tile.fill(0.0)
            tile.ravel()[indices[:, rows]] = values[:, rows]
            product += tile.T @ tile
        return product


@dataclass(slots=True)
class DenseSums:
    score: FloatArray
    observed: FloatArray
    expected: FloatArray | None  # None if it equals `observed`
    score_products: FloatArray | None  # Σ score² x x', for robust errors without clusters
    row_count: int = 0
    observation_count: int = 0
    deviance: float = 0.0
    pearson: float = 0.0


class DenseSumsRequest(DesignRequest[DenseSums], frozen=True):
    """The sums at `estimate`, in working parameters."""

    estimate: FloatArray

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
        entries, weights, terms = _evaluate_chunk(self.design, self.estimate, batch, rows)
        score, observed, expected, deviance, pearson = terms
        sums.row_count += len(weights)
        sums.observation_count += int(np.count_nonzero(weights))
        sums.deviance += weights @ deviance
        sums.pearson += weights @ pearson
        if sums.expected is not None:
            product = matrix.multiply(entries, np.sqrt(weights * expected))
            sums.expected += product[:size, :size]
        if sums.score_products is not None:
            sums.score_products += matrix.multiply(entries, weights * score)[:size, :size]
        # With the working residual as one more column, the same product also gives the score.
        roots = np.sqrt(weights * observed)
        residuals = np.where(roots > 0, score / observed, 0.0)
        product = matrix.multiply([*entries, (size + 1, residuals)], roots)
        sums.observed += product[:size, :size]
        sums.score += product[:size, size + 1]


def compute_dense_scores(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    _, weights, terms = _evaluate_chunk(design, estimate, batch, slice(0, batch.row_count))
    return np.asarray(weights * terms[0])


def add_dense_group_scores(
    design: Design, batch: EncodedBatch, scores: FloatArray, groups: Any, sums: FloatArray
) -> None:
    """Add each row's score times its design row to its group's column of `sums`."""
    for columns, value in _iterate_terms(design, batch, slice(0, batch.row_count)):
        np.add.at(sums.reshape(-1), columns * sums.shape[1] + groups, scores * value)


def _evaluate_chunk(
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
        predictor += estimate.take(columns) * value
    response = _read_values(batch.response, rows, 0.0)
    return entries, weights, _evaluate_rows(design.specification, response, predictor)


def _iterate_terms(design: Design, batch: EncodedBatch, rows: slice) -> Iterator[Entry]:
    for term in design.terms:
        cells: Any = 0
        for position, index in enumerate(term.factor_indices):
            levels = _read_column(batch.factors[index], rows).astype(np.intp)
            level_count = len(design.factors[index].levels)
            cells = cells * level_count + levels if position else levels
        columns = (np.array(term.parameter_indices) % (len(design.parameter_names) + 1)).take(cells)
        if term.variable_index is None:
            yield columns, 1.0
        else:
            variable = design.variables[term.variable_index]
            values = _read_values(batch.variables[term.variable_index], rows, 0.0)
            yield columns, (values - variable.center) / variable.scale


def _read_column(column: Column, rows: slice) -> Any:
    values = column.values[rows]
    return values if column.dictionary is None else column.dictionary.take(values)


def _read_values(column: Column | None, rows: slice, default: float) -> FloatArray:
    if column is None:
        return np.full(rows.stop - rows.start, default)
    return np.asarray(_read_column(column, rows), dtype=np.float64)


def _evaluate_rows(
    specification: ModelSpecification, y: FloatArray, predictor: FloatArray
) -> tuple[Any, Any, Any, Any, Any]:
    """Return each row's score, observed and expected information, deviance and Pearson term."""
    if specification.family == "gaussian":
        return y - predictor, 1.0, 1.0, (y - predictor) ** 2, (y - predictor) ** 2
    if specification.link in ("probit", "cloglog"):
        return _evaluate_binomial_link(specification.link, y, predictor)
    if specification.family == "binomial":
        mean, complement = 1 / (1 + np.exp(-predictor)), 1 / (1 + np.exp(predictor))
        variance = mean * complement
        deviance = 2 * (_weigh_log_ratio(y, mean) + _weigh_log_ratio(1 - y, complement))
        return y - mean, variance, variance, deviance, (y - mean) ** 2 / variance
    mean = np.exp(predictor)
    variance, elasticity, deviance = _evaluate_log_link(specification, y, mean)
    score, expected = (y - mean) * mean / variance, mean * mean / variance
    # Rounding can cancel this to zero, and a row without information would lose its score.
    observed = np.maximum(expected + score * (elasticity - 1), 1e-15 * expected)
    return score, observed, expected, deviance, (y - mean) ** 2 / variance


def _evaluate_binomial_link(
    link: str, y: FloatArray, predictor: FloatArray
) -> tuple[Any, Any, Any, Any, Any]:
    """Work with the logarithms of the mean, its complement and its derivative, the density."""
    from scipy.special import log_ndtr, xlogy

    if link == "probit":
        log_mean, log_complement = log_ndtr(predictor), log_ndtr(-predictor)
        log_density, density_slope = -(predictor**2 + np.log(2 * np.pi)) / 2, -predictor
    else:
        hazard = np.exp(np.clip(predictor, -600.0, 600.0))
        log_mean, log_complement = np.log(-np.expm1(-hazard)), -hazard
        log_density, density_slope = np.log(hazard) - hazard, 1 - hazard
    rise = np.exp(log_density - log_mean)
    fall = np.exp(log_density - log_complement) if link == "probit" else -log_complement
    score, expected = y * rise - (1 - y) * fall, np.maximum(rise * fall, 1e-300)
    observed = y * rise * (rise - density_slope) + (1 - y) * fall * (fall + density_slope)
    deviance = xlogy(y, y) + xlogy(1 - y, 1 - y) - y * log_mean - (1 - y) * log_complement
    return (
        score,
        np.maximum(observed, 1e-15 * expected),
        expected,
        2 * deviance,
        score**2 / expected,
    )


def _evaluate_log_link(
    specification: ModelSpecification, y: FloatArray, mean: FloatArray
) -> tuple[Any, Any, Any]:
    """Return the variance, d log(variance) / d log(mean), and the unit deviance."""
    if specification.family == "gamma":
        return mean * mean, 2.0, 2 * (y / mean - np.log(y / mean) - 1)
    if (power := specification.power) is not None:
        variance = mean**power
        saturated = y ** (2 - power) / ((1 - power) * (2 - power))
        fitted = mean / variance * (y / (1 - power) - mean / (2 - power))
        return variance, power, 2 * (saturated - fitted)
    if isinstance(shape := specification.shape, int | float):
        excess = (y - mean) / (mean + shape)  # the ratio of the shifted values, minus 1
        log_ratio = np.where(excess > -0.5, np.log1p(excess), np.log((y + shape) / (mean + shape)))
        deviance = 2 * (_weigh_log_ratio(y, mean) - (y + shape) * log_ratio)
        return mean + mean * mean / shape, 1 + mean / (mean + shape), deviance
    assert specification.family == "poisson"
    return mean, 1.0, 2 * (_weigh_log_ratio(y, mean) - y + mean)


def _weigh_log_ratio(numerator: Any, denominator: Any) -> Any:
    """Return numerator * log(numerator / denominator), which is 0 where `numerator` is."""
    return numerator * np.log(np.where(numerator > 0, numerator / denominator, 1.0))
