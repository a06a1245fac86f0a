"""Spline models against formulaic and statsmodels, on rows that are sorted by age."""

import numpy as np
import pytest

from tests.support.fits import MODELS, create_policies, fit_family, fit_locally, fit_statsmodels

POLICIES = create_policies().sort_values("age", ignore_index=True)


@pytest.mark.parametrize("family", MODELS)
@pytest.mark.parametrize(
    "terms",
    [
        "fuel * bs(age, df=5) + bs(np.log(density), knots=[5, 7], degree=2)",
        "0 + cr(age, df=5) + discount",
    ],
)
def test_fit_equals_statsmodels(family, terms):
    expected = fit_statsmodels(POLICIES, family, terms)
    coefficients = fit_family(POLICIES, family, terms)["coefficients"]
    assert [entry["name"] for entry in coefficients] == list(expected.params.index)
    estimates = np.array([entry["estimate"] for entry in coefficients])
    assert np.abs((estimates - expected.params) / expected.bse).max() < 1e-3
    errors = [entry["standard_error"] for entry in coefficients]
    np.testing.assert_allclose(errors, expected.bse, rtol=1e-3)


def test_natural_spline_beside_an_intercept_has_the_same_deviance():
    expected = fit_statsmodels(POLICIES, "poisson", "0 + cr(age, df=5)")
    fit = fit_family(POLICIES, "poisson", "cr(age, df=5)")
    assert fit["coefficients"][1]["name"] == "cr(age, df=5)[2]"
    assert fit["deviance"] == pytest.approx(expected.deviance, abs=1e-4)


@pytest.mark.parametrize("term", ["bs(age, df=20)", "cr(age, df=10)"])
def test_wide_spline_is_certified_in_two_rounds(term):
    policies = create_policies(200_000)
    fit = fit_locally(policies, f"claims ~ area + {term}", 0.01, exposure="exposure")
    assert fit["manifest"]["diagnostics"]["round_count"] <= 2
