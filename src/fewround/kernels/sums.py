"""One pass over rows: the sums that a Newton step needs."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from fewround.kernels.columns import decode_column
from fewround.kernels.predictor import _build_matrix
from fewround.model.design import Design, EncodedBatch
from fewround.model.families import Family
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True, slots=True)
class Sums:
    """Sums over rows at one estimate, in working parameters and at unit dispersion."""

    row_count: int
    gradient: FloatArray  # the score: the Newton step is solve(hessian, gradient)
    hessian: FloatArray  # the observed information
    expected_hessian: FloatArray | None  # None unless requested
    deviance: float
    pearson: float


def compute_sums(
    design: Design,
    family: Family,
    estimate: FloatArray,
    batches: Iterable[EncodedBatch],
    *,
    row_count: int | None = None,
    with_expected: bool = False,
) -> Sums:
    size = len(estimate)
    gradient, hessian, expected = np.zeros(size), np.zeros((size, size)), np.zeros((size, size))
    deviance = pearson = 0.0
    count = 0
    for batch in batches:
        matrix = _build_matrix(design, batch)
        response, exposure, offset, weights = (
            np.full(batch.row_count, default) if c is None else decode_column(c).astype(np.float64)
            for c, default in (
                (batch.response, 0.0),
                (batch.exposure, 1.0),
                (batch.offset, 0.0),
                (batch.weights, 1.0),
            )
        )
        weights = weights * (exposure > 0)
        exposure = np.where(exposure > 0, exposure, 1.0)
        terms = family.evaluate_rows(response, matrix @ estimate + offset, exposure)
        gradient += matrix.T @ (weights * terms[0])
        hessian += (matrix.T * (weights * terms[1])) @ matrix
        if with_expected:
            expected += (matrix.T * (weights * terms[2])) @ matrix
        deviance += float(weights @ terms[3])
        pearson += float(weights @ terms[4])
        count += batch.row_count
    return Sums(count, gradient, hessian, expected if with_expected else None, deviance, pearson)
