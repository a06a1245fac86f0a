"""The decomposition's bound and inverse, on both sides of the condition limit."""

import math

import numpy as np
import pytest

from fewround.model.matrices import MAXIMUM_CONDITION, Decomposition


@pytest.mark.parametrize("exponent", [0, 3, 8, 9.5, 11, 12])
def test_the_bound_decides_as_the_condition_number_does(exponent):
    generator = np.random.default_rng(0)
    basis = np.linalg.qr(generator.normal(size=(40, 40)))[0]
    scales = 10.0 ** generator.uniform(-6, 6, 40)
    matrix = (basis * np.logspace(0, -exponent, 40)) @ basis.T * scales * scales[:, None]
    norms = np.sqrt(matrix.diagonal())
    expected = np.linalg.cond(matrix / norms / norms[:, None])
    decomposition = Decomposition(matrix)
    root = decomposition.inverse_root
    assert decomposition.compute_condition_number() == pytest.approx(expected, rel=1e-2)
    assert decomposition.condition_bound >= 0.99 * expected
    assert decomposition.is_well_conditioned == (expected <= MAXIMUM_CONDITION)
    assert np.allclose(root.T @ matrix @ root, np.eye(40), atol=1e-14 * expected + 1e-13)


def test_an_indefinite_matrix_has_an_infinite_bound():
    assert math.isinf(Decomposition(np.array([[1.0, 2.0], [2.0, 1.0]])).condition_bound)
