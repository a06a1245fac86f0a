"""A known issue of monotonic splines of a high degree."""

import numpy as np
import pytest

import fewround


@pytest.mark.xfail(strict=False, reason="It has no certificate after 200 rounds.")
def test_monotonic_quintic_spline_converges_on_a_u_shaped_effect():
    generator = np.random.default_rng(0)
    values = np.sort(generator.gamma(3, 4000, 3000))
    counts = generator.poisson(30 * np.exp(np.linspace(-1, 1, 3000) ** 2))
    fit = fewround.fit({"x": values, "y": counts}, "y ~ decreasing(bs(x, df=20, degree=5))")
    assert len(fit.params) == 21
