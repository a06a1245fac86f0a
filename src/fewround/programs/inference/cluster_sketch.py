"""The clustered covariance from the workers' sketches, its random error, and the cluster count."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.model.design.design import Design
from fewround.model.sketch import (
    choose_shape,
    multiply_buckets,
    sum_collisions,
    sum_overlapping_buckets,
)
from fewround.passes.inference.cluster_sketch import SketchProductRequest, SketchRequest
from fewround.passes.inference.clusters import (
    RANK_LIMIT,
    REGISTER_BITS,
    ClusterHashesRequest,
    ClusterRegistersRequest,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange
from fewround.protocol.results import EXACT_CLUSTER_COUNT


@dataclass(frozen=True, slots=True)
class Covariance:
    matrix: FloatArray  # of the user's coefficients; NaN in the row and column of a withheld one
    # The largest relative standard deviation that the sketch gives a standard error.
    sketch_error: float | None = None
    cluster_count: int | None = None


def sketch_covariance(
    design: Design,
    estimate: FloatArray,
    inverse_information: FloatArray,
    row_count: int,
    *,
    is_dense: bool,
) -> Steps[tuple[FloatArray, FloatArray]]:
    """Return the clustered covariance, and the relative deviation of each standard error.

    The matrix is unbiased, and may be indefinite. `is_dense` selects a recomputation's formulas.
    """
    shape = choose_shape(row_count, len(estimate))
    arguments = (design, estimate, inverse_information, shape, is_dense)
    sketch = yield from run_exchange("covariance", SketchRequest(*arguments))
    matrix = multiply_buckets(shape, sketch.coarse, sketch.fine)
    collisions = sum_collisions(shape, sketch.squares) - sketch.corrected_collisions
    excess = np.maximum(collisions, 0) / np.maximum(sketch.squares.sum(axis=0) ** 2, 1e-300)
    if shape.is_refined and sketch.coarse.any() and (excess.any() or shape.base_probability):
        # Of two leaves, the rows of each meet the other's sum. One product is in `matrix`.
        totals = sum_overlapping_buckets(shape, sketch.coarse, sketch.fine)
        product = yield from run_exchange("covariance", SketchProductRequest(*arguments, totals))
        matrix = product + product.T - matrix
    return matrix + sketch.correction, np.sqrt((excess + shape.base_probability) / 2)


def select_semidefinite(matrix: FloatArray, is_kept: NDArray[np.bool_]) -> FloatArray:
    """Return the kept block without the negative eigenvalues of a sketch, and NaN around it."""
    block, result = np.ix_(is_kept, is_kept), np.full_like(matrix, np.nan)
    errors = np.sqrt(np.maximum(np.abs(matrix[block].diagonal()), 1e-300))
    values, vectors = np.linalg.eigh(matrix[block] / np.outer(errors, errors))
    root = errors[:, None] * vectors * np.sqrt(np.maximum(values, 0.0))
    result[block] = root @ root.T
    return result


def count_clusters(design: Design) -> Steps[int]:
    """The count is exact up to `EXACT_CLUSTER_COUNT`, and has three significant digits beyond."""
    size = 2**REGISTER_BITS
    entries = yield from run_exchange("clusters", ClusterRegistersRequest(design))
    ranks = np.zeros(size, np.int64)
    np.maximum.at(ranks, *np.divmod(np.array(list(entries), np.int64), RANK_LIMIT))
    count = size**2 / (2 * math.log(2) * np.sum(0.5**ranks))
    if count < 3 * size and (empty_count := np.count_nonzero(ranks == 0)):
        count = size * math.log(size / empty_count)  # the estimate above is biased for so few
    if count > 1.1 * EXACT_CLUSTER_COUNT:
        return int(float(f"{count:.3g}"))
    return len((yield from run_exchange("clusters", ClusterHashesRequest(design))))
