"""Log-likelihoods and dispersions against R 4.2.2 and against direct computation."""

import numpy as np
import pandas as pd
import pytest
from scipy import stats

from tests.support.fits import create_policies, fit_locally


def test_binomial_proportions_have_the_aic_of_their_counts():
    successes, trials = [3, 9, 14, 22, 18, 37, 0, 5], [20, 30, 28, 35, 24, 40, 4, 5]
    frame = pd.DataFrame({"x": range(8), "s": successes, "n": trials})
    result = fit_locally(frame, "I(s / n) ~ x", family="binomial", weights="n")
    # AIC(glm(s / n ~ x, binomial, weights = n))
    assert result["aic"] == pytest.approx(47.2548426369, abs=1e-4)


@pytest.mark.parametrize("shape", [1e11, 1e14, 1e18])
def test_negative_binomial_with_a_large_shape_is_poisson(shape):
    frame = create_policies(2000)
    expected = fit_locally(frame, "claims ~ age")
    result = fit_locally(frame, "claims ~ age", family="negative_binomial", shape=shape)
    for field in ("deviance", "null_deviance", "aic"):
        assert result[field] == pytest.approx(expected[field], abs=1e-3)


@pytest.mark.parametrize("shape", [0.01, 2.0, 99.0, 5000.0])
def test_negative_binomial_log_likelihood_is_that_of_its_distribution(shape):
    frame = create_policies(2000)
    result = fit_locally(frame, "claims ~ 1", family="negative_binomial", shape=shape)
    probability = shape / (shape + np.mean(frame.claims))
    expected = stats.nbinom.logpmf(frame.claims, shape, probability).sum()
    assert result["log_likelihood"] == pytest.approx(expected, abs=1e-5)
