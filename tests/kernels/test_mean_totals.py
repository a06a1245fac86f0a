"""The totals of responses and means equal those of the dense matrix."""

from dataclasses import replace

import numpy as np
import pytest

from fewround.kernels.mean_totals import compute_mean_totals
from fewround.protocol.rows import Column
from tests.support.batches import (
    build_matrix,
    create_design,
    draw_batch,
    draw_estimate,
    read_column,
)


@pytest.mark.parametrize("row_count", [1, 15, 17, 512, 513, 7001])
@pytest.mark.parametrize("variable_count", [0, 3, 20])
@pytest.mark.parametrize("seed", range(2))
def test_totals_equal_those_of_the_dense_matrix(row_count, variable_count, seed):
    generator, design = np.random.default_rng(seed), create_design((3, 40, 7), variable_count)
    batch, estimate = draw_batch(generator, design, row_count), draw_estimate(generator, design)
    if seed % 2:
        offsets, weights = generator.normal(size=row_count), generator.integers(0, 3, row_count)
        batch = replace(batch, offset=Column("float", offsets), weights=Column("integer", weights))
    predictors = build_matrix(design, batch) @ estimate + read_column(batch.offset, row_count)
    means = read_column(batch.exposure, row_count, 1.0) * np.exp(predictors)
    weights, responses = read_column(batch.weights, row_count, 1.0), read_column(batch.response)
    residuals = weights * (responses - means)
    expected = weights @ responses, weights @ means, weights @ means**2, residuals @ residuals
    assert compute_mean_totals(design, estimate, batch) == pytest.approx(expected, rel=1e-12)
