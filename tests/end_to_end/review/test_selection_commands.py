"""Description, term tests, holdouts and paths on a real cluster: CLI, Python and HTTP."""

import pytest

import fewround
from fewround import Fit
from tests.support.cluster import run_cluster, run_command
from tests.support.fits import create_policies

POLICIES = create_policies().sort_values("area", ignore_index=True)
MODEL = """
formula = "claims ~ C(area) + fuel + age"
exposure = "exposure"
where = "age > 20"
holdout = "hash(policy) % 5 == 0"
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("data")
    for worker, rows in (("north", POLICIES[:2000]), ("south", POLICIES[2000:])):
        (root / worker / "policies").mkdir(parents=True)
        rows.to_parquet(root / worker / "policies" / f"{worker}.parquet", index=False)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as running:
        yield running


@pytest.fixture(scope="module")
def fit_path(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    (directory / "model.toml").write_text(MODEL)
    path = directory / "fit.json"
    cluster.run_json("fit", "policies", "--model", directory / "model.toml", "--output", path)
    return path


def run_text(cluster, *words):
    process = run_command(*words, "--config", cluster.configuration_path)
    assert process.returncode == 0, process.stderr
    return process.stdout


def test_describe(cluster, fit_path):
    assert "channel" in run_text(cluster, "describe", "policies")
    roles = {"response": "claims", "exposure": "exposure"}
    options = ("--by", "area", "--by", "age:fuel", "--response", "claims", "--exposure", "exposure")
    assert "[-inf, " in run_text(cluster, "describe", "policies", *options)
    document = cluster.run_json("describe", "policies", *options)
    description = cluster.client.describe("policies", ["area", "age:fuel"], **roles)
    assert description["tables"][0] == document["tables"][0]
    assert (
        description.tables["area"].response.to_dict()
        == POLICIES.groupby("area").claims.sum().to_dict()
    )
    document = cluster.run_json("describe", "policies", "--model", fit_path.with_name("model.toml"))
    assert document["row_count"] == Fit.load(fit_path).nobs


def test_terms(cluster, fit_path):
    fit, dropped = Fit.load(fit_path), cluster.run_json("terms", fit_path)
    expected = fewround.terms(fit, POLICIES).terms
    assert list(expected.index) == [entry["term"] for entry in dropped["terms"]]
    changes = cluster.client.terms(fit.job_id).terms.deviance_change
    assert list(changes) == pytest.approx(list(expected.deviance_change), abs=2e-3)
    assert "Dropped term" in run_text(cluster, "show", dropped["job_id"])
    assert "log(density)" in run_text(cluster, "terms", fit.job_id, "--add", "code", "log(density)")
    submission = {"kind": "terms", "dataset": "policies", "fit": fit.job_id, "add": ["code"]}
    assert cluster.client.run(submission)["terms"][0]["degrees_of_freedom"] == 2


def test_holdout_in_evaluate_report_refit_and_verify(cluster, fit_path, tmp_path):
    fit = Fit.load(fit_path)
    assert cluster.run_json("evaluate", fit_path)["deviance"] == pytest.approx(
        fit.result.holdout.deviance
    )
    evaluation = cluster.run_json("evaluate", fit_path, "--holdout", "power == 4")
    assert evaluation["row_count"] == len(POLICIES.query("age > 20 and power == 4"))
    cluster.run_json("report", fit.job_id, "--output", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert "The fitted rows" in page and "Not the fitted rows" in page and "Holdout Gini" in page
    assert cluster.run_json("verify", fit_path, "--recompute")["problems"] == []
    holdout = cluster.client.refit(fit).result.holdout
    assert holdout.deviance == pytest.approx(fit.result.holdout.deviance, rel=1e-5)


def test_pure_premium(cluster, fit_path):
    settings = {"family": "gamma", "weights": "claims", "where": "claims > 0"}
    settings["holdout"] = Fit.load(fit_path).result.model.holdout
    severity = cluster.client.fit("policies", "I(loss / claims) ~ C(area)", **settings)
    assert "Pure premium with job" in run_text(cluster, "evaluate", fit_path, severity.job_id)
    evaluation = cluster.client.evaluate(Fit.load(fit_path), severity=severity.job_id)
    assert evaluation["ratio"] == pytest.approx(1, abs=0.1)


def test_path_from_a_model_file_and_from_options(cluster, tmp_path):
    model = tmp_path / "model.toml"
    model.write_text(f"{MODEL}alpha = [0.1, 1e-4]\nl1_ratio = 1\nfolds = 3\nfold_by = 'policy'")
    text = run_text(cluster, "fit", "policies", "--model", model, "--output", tmp_path / "a.json")
    assert "chosen" in text and "in 3 folds" in text
    fit = Fit.load(tmp_path / "a.json")
    assert (list(fit.path.index), len(fit.folds), fit.result.model.alpha) == ([0.1, 1e-4], 3, 1e-4)
    assert fit.verify(cluster.client.recompute(fit)) == []
    assert "Cross-validated deviance" in fit.render_report()
    refit = cluster.client.refit(fit)
    assert (refit.result.model.alpha, refit.result.cross_validation) == (1e-4, None)
    for alpha, count in (("auto", 20), ("0.1,0.01,0.001", 3)):
        document = cluster.run_json("fit", "policies", "--model", model, "--alpha", alpha)
        assert len(document["cross_validation"]["path"]) == count
