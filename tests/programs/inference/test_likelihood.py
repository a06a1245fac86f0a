"""Log-likelihoods and dispersions against R 4.2.2 and against direct computation."""

import numpy as np
import pandas as pd
import pytest
from scipy import optimize, stats

from fewround import Fit
from fewround.model.families.families import get_family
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


@pytest.mark.parametrize(
    ("power", "unit"),
    [
        (None, 1.0),
        (1.005, 1.0),
        (1.01, 1.0),
        (1.02, 1.0),
        (1.2, 1e-6),
        (1.5, 1.0),
        (1.9, 1e6),
        (1.999, 1.0),
    ],
)
def test_dispersion_maximizes_the_likelihood(power, unit):
    frame = create_policies(600).eval(f"y = {'loss' if power else 'cost'} * {unit}")
    settings = {"family": "tweedie" if power else "gamma", "power": power, "weights": "weight"}
    result = Fit(fit_locally(frame, "y ~ area", **settings)).result
    family, claims = get_family(result.model), frame[frame.y > 0]

    def compute_loss(log_dispersion):
        dispersion, rows = np.exp(log_dispersion), (claims.y.to_numpy(), claims.weight.to_numpy())
        saturated = family.saturated_function(*rows, dispersion, power).sum()
        return result.deviance / (2 * dispersion) - saturated

    center = np.log(result.likelihood_dispersion)
    optimum = optimize.minimize_scalar(compute_loss, bounds=(center - 3, center + 3))
    assert result.log_likelihood_error < 0.01
    assert abs(result.log_likelihood + optimum.fun) <= result.log_likelihood_error + 1e-6


def test_gamma_dispersion_matches_r():
    result = fit_locally(create_policies(3000), "cost ~ area", family="gamma", weights="weight")
    # MASS::gamma.dispersion of the glm, and the sum of dgamma at that dispersion
    assert result["likelihood_dispersion"] == pytest.approx(1.11974520547, rel=1e-6)
    assert result["log_likelihood"] == pytest.approx(-23967.4132847, abs=1e-4)


def test_random_factors_raise_the_likelihood_by_half_a_chi_squared():
    generator = np.random.default_rng(0)
    frame = pd.DataFrame({"y": generator.lognormal(7, 1.6, 3000)})
    baseline = fit_locally(frame, "y ~ 1", family="gamma")
    for _ in range(5):
        result = fit_locally(frame.assign(g=generator.choice(5, 3000)), "y ~ C(g)", family="gamma")
        statistic = (baseline["deviance"] - result["deviance"]) / result["likelihood_dispersion"]
        gain = result["log_likelihood"] - baseline["log_likelihood"]
        assert gain == pytest.approx(statistic / 2, rel=0.01)


def test_fixed_dispersion_of_a_gamma_model_is_the_exponential_distribution():
    frame = create_policies(600)
    result = fit_locally(frame, "cost ~ 1", family="gamma", dispersion="fixed")
    expected = stats.expon.logpdf(frame.cost, scale=frame.cost.mean()).sum()
    assert result["log_likelihood"] == pytest.approx(expected, abs=1e-5)
    assert result["coefficients"][0]["standard_error"] == pytest.approx(600**-0.5, rel=1e-3)


def test_negative_binomial_dispersion_is_1_unless_requested():
    frame, settings = create_policies(3000), {"family": "negative_binomial", "shape": 2.0}
    fixed = fit_locally(frame, "claims ~ age", **settings)
    estimated = fit_locally(frame, "claims ~ age", dispersion="pearson", **settings)
    # summary(glm(claims ~ age, MASS::negative.binomial(2)), dispersion = 1)
    assert fixed["coefficients"][1]["standard_error"] == pytest.approx(0.00158835378598, rel=1e-3)
    assert estimated["dispersion"] == pytest.approx(Fit(fixed).result.pearson_dispersion, rel=1e-3)


@pytest.mark.parametrize(
    ("formula", "settings"),
    [("loss ~ area", {"family": "tweedie", "power": 1.5}), ("claims ~ 0 + age", {})],
)
def test_summary_shows_total_actual_over_expected(formula, settings):
    frame = create_policies(3000)
    fit = Fit(fit_locally(frame, formula, exposure="exposure", **settings))
    ratio = frame[formula.split()[0]].sum() / fit.predict(frame).sum()
    assert f"Total actual/expected {ratio:.4f}, Pearson dispersion" in fit.summary()
