import numpy as np
import pyarrow.compute as pc
import pytest
import scipy.stats
import statsmodels.formula.api as smf
from statsmodels.genmod.families import Poisson

from fewround.synthetic.generator import (
    Population,
    create_random,
    draw_claim_counts,
    generate_table,
)
from fewround.synthetic.pooled import fit_pooled
from fewround.synthetic.portable import compute_exponential, compute_logarithm
from fewround.synthetic.portfolio import FACTORS, MAIN_FORMULA, SEVERITY_MEANS, TERRITORY_FORMULA
from fewround.synthetic.settings import Settings


def test_portable_functions_match_numpy():
    values = np.linspace(-300, 300, 10_001)
    np.testing.assert_allclose(compute_exponential(values), np.exp(values), rtol=1e-13)
    np.testing.assert_allclose(compute_logarithm(np.exp(values)), values, rtol=0, atol=1e-13)


@pytest.mark.parametrize("mean", [0.005, 0.7, 40.0])
def test_claim_counts_are_poisson(mean):
    counts = draw_claim_counts(create_random(1), np.full(200_000, mean))
    values = np.arange(counts.max() + 1)
    distribution = np.cumsum(np.bincount(counts)) / len(counts)
    expected = scipy.stats.poisson.cdf(values, mean)
    errors = np.sqrt(expected * (1 - expected) / len(counts)) + 1 / len(counts)
    assert np.all(np.abs(distribution - expected) < 4 * errors)


def test_pooled_fit_recovers_the_true_coefficients():
    options = {"row_count": 400_000, "claim_rate": 0.5}
    truth = Population(Settings(**options)).compute_coefficients()
    pooled = fit_pooled(generate_table(**options), truth)
    assert len(truth) == 60
    assert 1 < pooled.measure_drift(truth) < 4


def test_pooled_fit_matches_statsmodels():
    table = generate_table(20_000, claim_rate=0.5)
    frame = table.to_pandas().astype({"exposure": float})
    formula = MAIN_FORMULA + " + C(area):vehicle_age"
    expected = smf.glm(formula, frame, family=Poisson(), exposure=frame["exposure"]).fit(tol=1e-12)
    pooled = fit_pooled(table, dict.fromkeys(expected.params.index, 0.0) | {"Intercept": 2.0})
    assert pooled.measure_drift(expected.params) < 1e-6
    assert pooled.standard_errors == pytest.approx(expected.bse.to_dict(), rel=1e-5)


def test_every_level_has_claims_at_the_default_rate():
    table = generate_table(400_000)
    assert pc.mean(table["claim_count"]).as_py() == pytest.approx(0.005, rel=0.1)
    for factor in FACTORS:
        totals = table.group_by(factor.name).aggregate([("claim_count", "sum")])
        assert len(totals) == len(factor.effects)
        assert pc.min(totals["claim_count_sum"]).as_py() >= 20


def test_rare_share_sets_the_frequency_of_rare_levels():
    table = generate_table(200_000, rare_share=0.001)
    for name, label in (("vehicle_brand", "B10"), ("occupation", "unemployed")):
        assert pc.sum(pc.equal(table[name], label)).as_py() == pytest.approx(200, abs=60)


def test_covariates_are_continuous():
    assert len(generate_table(50_000)["credit_score"].unique()) > 45_000


def test_claim_amounts_have_the_mean_of_their_cover():
    frame = generate_table(100_000, claim_rate=1).to_pandas()
    assert ((frame["claim_amount"] > 0) == (frame["claim_count"] > 0)).all()
    totals = frame.groupby("cover")[["claim_amount", "claim_count"]].sum()
    means = totals["claim_amount"] / totals["claim_count"]
    assert means.to_dict() == pytest.approx(SEVERITY_MEANS, rel=0.03)


def test_territory_formula_has_500_parameters():
    frame = generate_table(8_000, has_territory=True).to_pandas()
    assert smf.glm(TERRITORY_FORMULA, frame).exog.shape[1] == 500


def test_seed_determines_the_rows():
    assert generate_table(100, seed=1) == generate_table(100, seed=1) != generate_table(100, seed=2)
