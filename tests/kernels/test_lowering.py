"""Sums over lowered splines equal the dense products of their columns."""

import numpy as np
import pytest

from fewround.kernels.lowering import BatchLowerer
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.selection import select_rows
from fewround.kernels.sums import compute_gradient, compute_sums
from fewround.model.families.families import get_family
from tests.support.designs import bind_tables, create_working_matrix, encode_tables
from tests.support.fits import create_policies

POLICIES = create_policies(100_000)
# Integers, the same values as floats, and a block that is too small to be lowered.
BLOCKS = [POLICIES[:70_000], POLICIES[70_000:-500].astype({"age": float}), POLICIES[-500:]]


@pytest.mark.parametrize(
    "terms",
    [
        "area + bs(age, df=14) + bs(log(density), df=13, degree=5)",
        "fuel * cr(age, df=5) + area:bs(density, df=13, degree=2)",
        "bs(age, df=4, lower_bound=30, upper_bound=70) + cr(age, df=3, lower_bound=25)",
        "0 + bs(density, df=14, degree=0) + discount * bs(age, knots=[40, 40], degree=1)",
        "area:code:fuel:bs(age / 3, df=5) + cr(density, df=14, constraints='center')",
    ],
)
def test_lowered_sums_equal_dense_sums(terms):
    design = bind_tables(f"cost ~ {terms}", *BLOCKS, family="gamma").design
    family, matrix = get_family(design.specification), create_working_matrix(design, *BLOCKS)
    batches = encode_tables(design, *BLOCKS)
    assert next(BatchLowerer(design).iterate_parts(batches[0]))[0]
    estimate = np.random.default_rng(0).normal(0, 0.1, matrix.shape[1])
    ratios = POLICIES["cost"].to_numpy() / np.exp(matrix @ estimate)
    sums = compute_sums(design, family, estimate, batches, with_expected=True)
    for actual, expected in (
        (sums.gradient, matrix.T @ (ratios - 1)),
        (compute_gradient(design, family, estimate, batches), matrix.T @ (ratios - 1)),
        (sums.hessian, matrix.T * ratios @ matrix),
        (sums.expected_hessian, matrix.T @ matrix),
        (sums.pearson, np.sum((ratios - 1) ** 2)),
        (np.hstack([compute_predictor(design, estimate, x) for x in batches]), matrix @ estimate),
        (
            compute_predictor(design, estimate, select_rows(batches[0], np.array([5, 2]))),
            matrix[[5, 2]] @ estimate,
        ),
    ):
        np.testing.assert_allclose(actual, expected, atol=1e-12 * np.abs(expected).max())
    assert sums.row_count == len(POLICIES)
