"""Penalized fits on a real cluster, through every command that reads a fit."""

import csv
import io
import json
import re

import numpy as np
import pytest

import fewround
from fewround.programs.refit.refit import refit_model
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies, fit_locally, parse_fit, split_frame
from tests.support.portfolios import get_values
from tests.support.rows import run_program

MODELS = {
    "lasso": {"formula": "claims ~ area * fuel + log(density)", "alpha": 0.002, "l1_ratio": 1},
    "credibility": {"formula": "claims ~ C(area, credibility=auto) * fuel + log(density)"},
    "monotonic": {"formula": "claims ~ decreasing(bs(age, df=8)) + increasing(C(power)) + area"},
    "bounded": {"formula": "claims ~ bounded(C(area), lower=log(0.9), upper=log(1.1)) + age"},
}


def write_block(root, worker, name, frame):
    (root / worker / "policies").mkdir(parents=True, exist_ok=True)
    frame.to_parquet(root / worker / "policies" / name, index=False)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """Return a cluster and each model's result file. A later snapshot has more rows."""
    root, output_directory = tmp_path_factory.mktemp("data"), tmp_path_factory.mktemp("results")
    policies = create_policies().sort_values("area")
    write_block(root, "north", "a.parquet", policies[:2000])
    write_block(root, "south", "b.parquet", policies[2000:])
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        paths = {name: output_directory / f"{name}.json" for name in MODELS}
        for name, model in MODELS.items():
            model_path = output_directory / f"{name}.toml"
            model_path.write_text("\n".join(f"{k} = {json.dumps(v)}" for k, v in model.items()))
            options = ["--model", model_path, "--exposure", "exposure", "--output", paths[name]]
            text = cluster.run_command("fit", "policies", *options).stdout
            assert "effective degrees of freedom" in text
            assert ("Std. error" in text) == (name != "lasso")
        write_block(root, "south", "c.parquet", create_policies(3000, seed=3).assign(policy=-1))
        cluster.client.commit_dataset("policies")
        yield cluster, paths


def test_flags_set_the_elastic_net(deployment):
    cluster, _ = deployment
    options = ["--formula", "claims ~ area", "--alpha", 1, "--l1-ratio", 1]
    document = cluster.run_json("fit", "policies", *options)
    assert [entry["estimate"] for entry in document["coefficients"]][1:] == [0, 0, 0]
    assert document["penalty"]["effective_degrees_of_freedom"] == 1


@pytest.mark.parametrize("name", MODELS)
def test_commands_read_a_penalized_fit(deployment, name, tmp_path):
    cluster, paths = deployment
    has_errors = name != "lasso"
    text = cluster.run_command("verify", paths[name], "--recompute").stdout
    assert "measured a drift" in text and ("Standard errors are" in text) == has_errors
    rows = list(csv.DictReader(io.StringIO(cluster.run_command("tables", paths[name]).stdout)))
    assert any(row["standard_error"] for row in rows) == has_errors
    cluster.run_command("report", paths[name], "--output", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert "Complete and verified" in page and "Effective degrees of freedom" in page
    assert ("posterior intervals" in page) == (name == "credibility")
    comparison = cluster.run_json("compare", paths[name], paths["lasso"])
    assert comparison["deviance_test"] is None
    assert any(entry["shift"] is not None for entry in comparison["coefficients"]) == has_errors
    assert "Intercept" in cluster.run_command("compare", paths[name], paths["credibility"]).stdout


def test_commands_estimate_a_power_and_print_diagnostics(deployment, tmp_path):
    cluster, paths = deployment[0], [tmp_path / name for name in ("first.json", "second.json")]
    options = ["--formula", "loss ~ area", "--family", "tweedie", "--power", "auto"]
    assert "The power 1." in cluster.run_command("fit", "policies", *options).stdout
    options = ["--family", "binomial", "--holdout", "age % 3 == 0"]
    for path, terms in zip(paths, ("area", "area + code"), strict=True):
        formula = ["--formula", f"has_claim ~ {terms}", "--output", path]
        assert ", AUC 0." in cluster.run_command("fit", "policies", *options, *formula).stdout
    text = cluster.run_command("evaluate", paths[0], "--by", "area:fuel").stdout
    assert re.search(r"\nA +petrol .* \d\.\d{3} to \d\.\d{3}\n", text) and ", AUC 0." in text
    text = cluster.run_command("compare", *paths).stdout
    assert "The holdout deviance changes by" in text
    assert text.index("area[T.B]") < text.index("code[T.10]")
    responses = ["--response", "claims", "--response", "loss"]
    text = cluster.run_command("describe", "policies", *responses, "--by", "fuel").stdout
    assert re.search(r"Exposure +claims +claims rate +loss +loss rate\n", text)


def test_terms_are_tested_at_the_strengths_and_the_constraints(deployment):
    cluster, paths = deployment
    text = cluster.run_command("terms", paths["monotonic"]).stdout
    assert "Increase of deviance" in text and "at the fit's active constraints" in text
    text = cluster.run_command("terms", paths["credibility"]).stdout
    assert "Increase of penalized deviance" in text and "at the fit's strengths" in text
    assert "Holm" in cluster.run_command("terms", paths["bounded"], "--interactions").stdout
    fit = fewround.Fit.load(paths["credibility"])
    request = {"kind": "terms", "dataset": "policies", "snapshot": fit.result.manifest.snapshot}
    by_id = cluster.client.run(request | {"fit": fit.result.job_id, "interactions": True})
    expected = fewround.terms(fit, create_policies(), interactions=True).terms.statistic
    assert [entry["statistic"] for entry in by_id["terms"]] == pytest.approx(list(expected), 1e-4)
    assert list(cluster.client.terms(fit, interactions=True).terms.index) == list(expected.index)


@pytest.mark.parametrize("name", MODELS)
def test_python_attributes_and_predictions(deployment, name):
    fit, policies = fewround.Fit.load(deployment[1][name]), create_policies()
    assert 1 < fit.edf < len(fit.params) and fit.df_resid == pytest.approx(len(policies) - fit.edf)
    assert fit.aic == pytest.approx(2 * fit.edf - 2 * fit.llf)
    for values in (fit.bse, fit.conf_int(), fit.cov_params()):
        assert set(np.isnan(values.to_numpy()).ravel()) == {name == "lasso"}
    assert fit.predict(policies).sum() == pytest.approx(policies.claims.sum(), rel=1e-4)
    local = fewround.fit(policies, **MODELS[name], exposure="exposure")
    assert local.params.to_numpy() == pytest.approx(fit.params.to_numpy(), abs=2e-3)
    assert "Both fits are complete and verified" in fit.render_comparison(fit)


def test_comparison_has_treatment_contrasts_of_shrunk_levels():
    policies = create_policies()
    first, second = (
        fewround.fit(policies, f"claims ~ {term}") for term in ("area", "C(area, credibility=0.01)")
    )
    entries = first.compare(second)["coefficients"]
    assert [entry["name"] for entry in entries] == list(first.params.index)
    assert max(abs(entry["shift"]) for entry in entries) < 0.01


def test_refit_adds_a_level_that_has_credibility():
    policies = create_policies()
    formula = "claims ~ C(area, credibility=auto)"
    saved = extract_saved_fit(parse_fit(fit_locally(policies.query("area != 'B'"), formula)))
    result = run_program(refit_model(saved, None), split_frame(policies))
    expected = fit_locally(policies, formula)
    assert [change["level"] for change in result["changes"]["levels"]] == ["B"]
    assert get_values(result, "estimate") == pytest.approx(
        get_values(expected, "estimate"), abs=1e-4
    )


def test_monotonic_spline_never_rises(deployment):
    fit = fewround.Fit.load(deployment[1]["monotonic"])
    rows = create_policies(500).assign(area="A", power=4, exposure=1, age=np.linspace(0, 120, 500))
    assert np.diff(fit.predict(rows)).max() < 1e-12


@pytest.mark.parametrize("name", MODELS)
def test_refit_keeps_the_penalty(deployment, name, tmp_path):
    cluster, paths = deployment
    cluster.run_command("refit", paths[name], "--output", tmp_path / "refit.json")
    refit = fewround.Fit.load(tmp_path / "refit.json")
    earlier = fewround.Fit.load(paths[name])
    expected = cluster.client.fit(
        "policies", **MODELS[name], exposure="exposure", design_from=earlier
    )
    assert refit.nobs == 15_000 and refit.edf == pytest.approx(expected.edf, abs=0.02)
    assert refit.params.to_numpy() == pytest.approx(expected.params.to_numpy(), abs=2e-3)
    assert refit.verify(cluster.client.recompute(refit)) == []
