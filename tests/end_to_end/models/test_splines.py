"""A spline model with named terms on a real cluster, from the fit to the next night's refit."""

import formulaic
import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies, fit_statsmodels

TERMS = {"driver": "bs(age, df=5)", "urban": "cr(np.log(density), df=3, constraints='center')"}
FORMULA = "claims ~ fuel * driver + urban + area"
EXPANDED = "fuel * {driver} + {urban} + area".format(**TERMS)
POLICIES = create_policies().sort_values("age", ignore_index=True)
SENIORS = create_policies(500, seed=1).assign(age=lambda rows: rows["age"] + 12)


def deliver_policies(cluster, dataset):
    for worker, rows in (("first", POLICIES[:3000]), ("second", POLICIES[3000:])):
        (cluster.data_root / worker / dataset).mkdir()
        rows.to_parquet(cluster.data_root / worker / dataset / f"{worker}.parquet", index=False)
    cluster.client.create_dataset(dataset, 2)
    cluster.client.commit_dataset(dataset)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("splines")
    for worker in ("first", "second"):
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        deliver_policies(running, "policies")
        yield running


@pytest.fixture(scope="module")
def fit(cluster):
    return cluster.client.fit("policies", FORMULA, exposure="exposure", terms=TERMS)


def test_fit_is_the_pooled_fit(fit):
    expected = fit_statsmodels(POLICIES, "poisson", EXPANDED)
    assert {"driver[5]", "urban[3]", "fuel[T.petrol]:driver[1]"} < set(fit.params.index)
    assert np.abs((fit.params.to_numpy() - expected.params) / expected.bse).max() < 0.01
    np.testing.assert_allclose(fit.bse, expected.bse, rtol=1e-3)
    np.testing.assert_allclose(fit.predict(POLICIES), expected.fittedvalues, rtol=1e-3)


def test_model_file_and_review_commands(cluster, fit, tmp_path):
    model, result = tmp_path / "model.toml", tmp_path / "fit.json"
    definitions = "".join(f'{name} = "{text}"\n' for name, text in TERMS.items())
    model.write_text(f'formula = "{FORMULA}"\n[terms]\n{definitions}exposure = "exposure"')
    error = cluster.run_command("fit", "policies", "--model", model, exit_code=2).stderr
    assert "exposure is an option, but it is below [terms]" in error
    model.write_text(f'formula = "{FORMULA}"\nexposure = "exposure"\n[terms]\n{definitions}')
    text = cluster.run_command("fit", "policies", "--model", model, "--output", result).stdout
    assert "driver = bs(age, df=5)" in text
    assert "driver has the knots 18, " in text
    np.testing.assert_allclose(Fit.load(result).params, fit.params, atol=1e-3)
    cluster.run_command("verify", result, "--recompute")
    evaluation = cluster.client.evaluate(fit)
    assert evaluation["deviance"] == pytest.approx(fit.result.deviance)
    page = fit.render_report(evaluation)
    assert "driver has the knots" in page
    assert "<polyline" in page


def test_rating_table_has_the_curve_at_every_age(cluster, fit):
    tables = fit.get_rating_tables(cluster.client.evaluate(fit), per_value=True)
    curve = tables[tables["table"] == "age"]
    ages = curve["level_1"].astype(int).to_numpy()
    assert ages.tolist() == list(range(18, 90))
    rows = POLICIES.iloc[[0] * len(ages)].assign(age=ages, fuel="diesel")
    ratios = fit.predict(rows).to_numpy() / curve["relativity"].to_numpy()
    np.testing.assert_allclose(ratios, ratios[0])


def test_prediction_is_constant_beyond_the_knots_and_is_reported(cluster, fit, tmp_path):
    rows = POLICIES.iloc[[0, 0, 0, 0]].assign(age=[89, 101, 18, 16])
    predictions = fit.predict(rows).to_numpy()
    np.testing.assert_allclose(predictions[[1, 3]], predictions[[0, 2]])
    rows.to_parquet(tmp_path / "rows.parquet")
    words = (fit.job_id, tmp_path / "rows.parquet", "--output", tmp_path / "scores.parquet")
    assert "age: 2 rows outside the fitted range" in cluster.run_command("predict", *words).stdout


def test_later_fits_keep_the_knots(cluster):
    deliver_policies(cluster, "nightly")
    model = {"exposure": "exposure", "terms": TERMS}
    first = cluster.client.fit("nightly", FORMULA, **model)
    SENIORS.to_parquet(cluster.data_root / "first/nightly/seniors.parquet", index=False)
    cluster.client.commit_dataset("nightly")
    pooled = pd.concat([POLICIES, SENIORS], ignore_index=True)
    specification = formulaic.model_matrix(EXPANDED, POLICIES).model_spec
    matrix = specification.get_model_matrix(pooled.assign(age=pooled["age"].clip(upper=89)))
    for later in (
        cluster.client.refit(first),
        cluster.client.fit("nightly", FORMULA, start=first, design_from=first, **model),
        cluster.client.fit("nightly", FORMULA, design_from=first, **model),
    ):
        assert later.result.design["splines"] == first.result.design["splines"]
        assert "from 18 to 101; beyond the knots the curve is constant" in str(later.summary())
        means = np.exp(matrix.to_numpy(float) @ later.params.to_numpy()) * pooled["exposure"]
        score = matrix.to_numpy(float).T @ (pooled["claims"] - means)
        assert np.abs(later.cov_params().to_numpy() @ score / later.bse).max() < 0.01
        assert all(entry["shift"] is not None for entry in first.compare(later)["coefficients"])
    new = cluster.client.fit("nightly", FORMULA, **model)
    assert new.result.design["splines"]["driver"]["knots"][-1] == 101
    assert first.compare(new)["coefficients"]
    started = cluster.client.fit("nightly", FORMULA, start=first, **model)
    assert started.result.design["splines"] == new.result.design["splines"]
