"""The clustered covariance from the workers' sketches, and its random error."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design import Design
from fewround.model.sketch import choose_shape, multiply_buckets, sum_collisions
from fewround.passes.cluster_sketch import SketchProductRequest, SketchRequest
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_MAXIMUM_SKETCH_ERROR = 0.25


@dataclass(frozen=True, slots=True)
class Covariance:
    matrix: FloatArray  # of the user's coefficients
    # The largest relative standard deviation that the sketch gives a standard error.
    sketch_error: float | None = None


def sketch_covariance(
    design: Design,
    estimate: FloatArray,
    inverse_information: FloatArray,
    row_count: int,
    *,
    is_dense: bool,
) -> Steps[Covariance]:
    """Return the clustered covariance. `is_dense` selects the formulas of a recomputation."""
    shape, name = choose_shape(row_count, len(estimate)), design.specification.cluster or ""
    arguments = (design, estimate, inverse_information, shape, is_dense)
    sketch = yield from run_exchange("covariance", SketchRequest(*arguments))
    if not (sketch.has_clusters or sketch.hashes.minimum < sketch.hashes.maximum):
        message = f"The cluster column {name!r} has one value. Choose a column that has many."
        raise RefusalError("invalid_model", message, [name])
    fine, matrix = sketch.fine, sketch.correction
    if shape.is_refined and fine.any() and sketch.coarse.any():
        product = yield from run_exchange("covariance", SketchProductRequest(*arguments, fine))
        matrix = matrix + product + product.T - fine.T @ fine
        fine = np.zeros_like(fine)
    matrix = matrix + multiply_buckets(shape, sketch.coarse, fine)
    collisions = sum_collisions(shape, sketch.squares) - sketch.corrected_collisions
    probabilities = collisions / np.maximum(sketch.squares.sum(axis=0) ** 2, 1e-300)
    error = math.sqrt((max(probabilities.max(), 0.0) + shape.base_probability) / 2)
    if error > _MAXIMUM_SKETCH_ERROR or not (matrix.diagonal() >= 0).all():
        message = (
            f"Clustered standard errors would have a random error of {error:.0%}, because several"
            " workers have so few rows that they send only a few sums. Put the rows on fewer"
            " workers, or omit the cluster."
        )
        raise RefusalError("limit_exceeded", message, [name])
    return Covariance(make_semidefinite(matrix), error)


def make_semidefinite(matrix: FloatArray) -> FloatArray:
    """Remove the negative eigenvalues that rounding or a sketch's correction can leave."""
    errors = np.sqrt(np.maximum(np.abs(matrix.diagonal()), 1e-300))
    values, vectors = np.linalg.eigh(matrix / np.outer(errors, errors))
    root = errors[:, None] * vectors * np.sqrt(np.maximum(values, 0.0))
    return np.asarray(root @ root.T)
