"""An outlier gives the criterion of a smooth term a second, far lower maximum."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.combinations import refit_on_sources
from tests.support.rows import create_source

WIDE_TERM = " + C(postcode, credibility=auto, within=[district])"
AGES = pd.DataFrame({"age": [18.0, 40.0, 80.0], "postcode": 0, "district": 0})


def create_rows(sentinels):
    """Each of `sentinels` replaces the age of 30 rows, of which three have a claim."""
    generator = np.random.default_rng(0)
    age = generator.integers(18, 86, 20_000).astype(float)
    claims = generator.poisson(0.15 * np.exp(1.5 * np.exp((18 - age) / 10)))
    count = 30 * len(sentinels)
    age[:count], claims[:count] = np.repeat(sentinels, 30), np.arange(count) % 30 < 3
    postcode = generator.integers(40, size=len(age))
    return pd.DataFrame(
        {"age": age, "claims": claims, "postcode": postcode, "district": postcode // 8}
    )


@pytest.mark.parametrize("other_terms", ["", WIDE_TERM], ids=["dense", "wide"])
@pytest.mark.parametrize(
    ("family", "sentinels", "knot_count", "strength"),
    [
        ("poisson", [9_999_999], 4, 1e-17),
        ("poisson", [-9_999_999, 9_999_999], 6, 1e-19),
        ("gaussian", [-1e9, 1e9], 4, 1e-17),
        ("gaussian", [-1e7, 1e9], 6, 1e-24),
    ],
)
def test_outlier_with_claims_keeps_the_curve(family, sentinels, knot_count, strength, other_terms):
    """The effect of age is so strong that the best strength, like `strength`, hardly shrinks it."""
    rows = create_rows(sentinels)
    fit = fewround.fit(rows, f"claims ~ s(age, k={knot_count}){other_terms}", family=family)
    formula = f"claims ~ s(age, k={knot_count}, strength={strength}){other_terms}"
    expected = fewround.fit(rows, formula, family=family)
    assert bool(fit.result.wide) == bool(other_terms)
    assert fit.deviance == pytest.approx(expected.deviance, rel=1e-4)
    np.testing.assert_allclose(fit.predict(AGES), expected.predict(AGES), rtol=0.02)
    refit = refit_on_sources(fit, [create_source(rows)])
    np.testing.assert_allclose(refit.predict(AGES), fit.predict(AGES), rtol=1e-3)


@pytest.mark.parametrize("knot_count", [4, 5])
def test_claim_free_outliers_on_both_sides_keep_the_curve(knot_count):
    rows = create_rows([])
    rows.loc[[0, 1], ["age", "claims"]] = [[999_999, 0], [-999_999, 0]]
    fit = fewround.fit(rows, f"claims ~ s(age, k={knot_count})")
    expected = fewround.fit(rows, f"claims ~ s(age, k={knot_count}, strength=1e-18)")
    # REML can give up a curve that gains under 20. A straight line loses over 400.
    assert fit.deviance == pytest.approx(expected.deviance, abs=20)
