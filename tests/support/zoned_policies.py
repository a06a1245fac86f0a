"""Policies with postcodes, a table of their zones, and pooled fits by statsmodels."""

import numpy as np
import pandas as pd
import statsmodels.api as sm
import statsmodels.formula.api as smf

ZONED_FORMULA = "claims ~ zone + age + offset(log(lookup(postcode, zones.loading)))"
ZONE_TERMS = {"zone": "lookup(postcode, zones.zone)"}


def create_zones(key_count=300, seed=0):
    generator = np.random.default_rng(seed)
    return pd.DataFrame(
        {
            "postcode": [f"{code:05d}" for code in generator.permutation(key_count) * 7],
            "zone": generator.choice(list("ABCD"), key_count),
            "loading": generator.uniform(0.8, 1.3, key_count).round(2),
        }
    )


def create_policies(zones, row_count=6000, seed=1):
    generator = np.random.default_rng(seed)
    places = zones.iloc[generator.integers(0, len(zones), row_count)]
    frame = pd.DataFrame(
        {
            "id": np.arange(row_count) + seed * 10**7,
            "postcode": places.postcode.to_numpy(),
            "age": generator.integers(18, 80, row_count),
            "cover": generator.choice(["basic", "full"], row_count),
            "years": generator.uniform(0.2, 1, row_count),
        }
    )
    effects = places.zone.map({"A": 0, "B": 0.2, "C": -0.3, "D": 0.5}).to_numpy()
    rates = places.loading.to_numpy() * np.exp(effects - frame.age / 100)
    frame["claims"] = generator.poisson(0.6 * frame.years * rates)
    costs = np.where(frame.cover == "full", 900, 500) * np.exp(frame.age / 200)
    frame["amount"] = generator.gamma(2 * frame.claims, costs / 2)
    return frame


def fit_pooled_zones(policies, zones):
    """Return the fit of `ZONED_FORMULA` to the joined rows, and those rows."""
    joined = policies.merge(zones, how="left", on="postcode")
    options = {"exposure": joined.years, "offset": np.log(joined.loading)}
    fit = smf.glm("claims ~ zone + age", joined, family=sm.families.Poisson(), **options).fit()
    return fit, joined


def assert_same_estimates(fit, pooled):
    """Both fits must have their coefficients in one order."""
    assert np.max(np.abs(fit.params.to_numpy() - pooled.params) / pooled.bse) < 0.01
    np.testing.assert_allclose(fit.bse, pooled.bse, rtol=0.01)
    np.testing.assert_allclose(fit.result.deviance, pooled.deviance, rtol=1e-5)
