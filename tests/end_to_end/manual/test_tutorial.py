"""The examples of docs/tutorial.md run, and their results agree with independent ones."""

import re
import shutil

import duckdb
import numpy as np
import pandas as pd
import statsmodels.api as sm
import statsmodels.formula.api as smf

from fewround import Fit
from fewround.columns.row_loops import compute_hashes
from tests.support import fremtpl
from tests.support.manual import check_examples, read_page, run_examples

PARTS = ["tutorial.md#Part 1", "tutorial.md#Part 2"]
DEVELOPMENT, TARIFF = map(read_page, PARTS)


def generate_policies(row_count=100_000):
    """Return rows with the columns of freMTPL2freq, whose licence keeps it out of here."""
    generator = np.random.default_rng(0)
    ranges = {"VehPower": (4, 16), "VehAge": (0, 25), "DrivAge": (18, 90), "BonusMalus": (50, 180)}
    labels = {"Area": "ABCDEF", "VehBrand": "ABCD", "VehGas": "DR"}
    labels["Region"] = re.findall(r"\bR\d\d\b", TARIFF)
    frame = pd.DataFrame(
        {name: generator.integers(*limits, row_count) for name, limits in ranges.items()}
        | {name: generator.choice(list(text), row_count) for name, text in labels.items()}
    )
    frame["IDpol"], frame["Density"] = np.arange(row_count), generator.integers(1, 9999, row_count)
    frame["Exposure"] = generator.uniform(0.1, 1, row_count)
    effect = np.exp((18 - frame.DrivAge) / 6) + (frame.VehAge == 0) + frame.BonusMalus / 100
    return frame.assign(ClaimNb=generator.poisson(0.05 * frame.Exposure * np.exp(effect)))


def test_development_of_a_frequency_model_and_its_tariff(tmp_path):
    if fremtpl.DATA_PATH.exists():
        shutil.copy(fremtpl.DATA_PATH, tmp_path)
        output = check_examples(PARTS, tmp_path)
    else:
        generate_policies().to_parquet(tmp_path / fremtpl.DATA_PATH.name)
        output = "".join(example.output for example in run_examples(PARTS, tmp_path))
    plain, splines = (Fit.load(tmp_path / f"{name}.json").result for name in ("plain", "splines"))
    assert splines.holdout.deviance < plain.holdout.deviance
    assert splines.model.alpha > 0 and len(splines.cross_validation.path) == 20
    for text in ("Dropped term", "Added term", "chosen", "Filter: hash(IDpol) % 5 == 0 (excludes"):
        assert text in output
    assert "Penalty path" in (tmp_path / "splines.html").read_text()
    if fremtpl.DATA_PATH.exists():
        assert all(f"{fit.holdout.deviance:,.0f}" in DEVELOPMENT for fit in (plain, splines))
    check_tariff(tmp_path)


def check_tariff(directory):
    """Compare the exported query with `predict` and with the cap, on the holdout."""
    rows = pd.read_parquet(directory / fremtpl.DATA_PATH.name)
    policies = rows[compute_hashes(rows.IDpol.to_numpy(np.uint64), 0) % 5 == 0]
    fits = [Fit.load(directory / f"{name}.json") for name in ("plain", "tariff", "capped")]
    current, tariff, capped = (fit.predict(policies).to_numpy() for fit in fits)
    level = np.exp(fits[2].params.item())
    np.testing.assert_allclose(
        capped, level * np.clip(1.086 * tariff, 0.75 * current, 1.25 * current)
    )
    with duckdb.connect() as connection:
        connection.register("policies", policies)
        prices = connection.sql((directory / "capped.sql").read_text()).df().set_index("IDpol")
    assert len(prices) == fits[2].result.holdout.row_count
    np.testing.assert_allclose(prices.prediction[policies.IDpol], capped, rtol=1e-10)
    assert (directory / "tariff.xlsx").stat().st_size and "Double lift" in (
        directory / "impact.html"
    ).read_text()
    if fremtpl.DATA_PATH.exists():
        figures = [f"{fit.result.holdout.deviance:,.0f}" for fit in fits[1:]] + [f"{level:.3f}"]
        assert all(figure in TARIFF for figure in figures), figures


def test_severity_and_pure_premium(tmp_path):
    output = check_examples(["tutorial.md#Part 3"], tmp_path)
    assert "is verified" in output
    assert abs(float(re.search(r"^Pure premium.*/expected ([\d.]+)", output, re.M)[1]) - 1) < 0.05
    assert abs(Fit.load(tmp_path / "premium.json").result.actual_over_expected - 1) < 0.01
    assert "C(bonus_class)" in set(pd.read_csv(tmp_path / "frequency.csv").table)

    pooled = pd.concat(map(pd.read_parquet, tmp_path.glob("data/*/claims/*")))
    is_fitted = compute_hashes(pooled.policy_id.to_numpy(np.uint64), 0) % 5 > 0
    claims = pooled[is_fitted & (pooled.claim_count > 0)]
    severity = smf.glm(
        "I(claim_amount / claim_count) ~ C(cover) + C(vehicle_group) + np.log(vehicle_value)",
        claims,
        family=sm.families.Gamma(sm.families.links.Log()),
        var_weights=claims.claim_count,
    ).fit()
    scores = pd.read_parquet(tmp_path / "scores.parquet")
    np.testing.assert_allclose(scores.expected_cost, severity.predict(scores), rtol=1e-3)
    assert abs(scores.expected_claims.sum() / scores.claim_count.sum() - 1) < 0.04
