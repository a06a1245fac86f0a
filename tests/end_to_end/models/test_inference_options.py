"""Covariances, links and the estimated shape on a cluster: fit, review and refit."""

import io

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy.special import ndtr

import fewround
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import run_cluster
from tests.support.panels import TERMS, create_panel, get_column

PANEL = create_panel().sort_values("month", kind="stable", ignore_index=True)
CASES = {
    "robust": ("claims", {"covariance": "robust"}, "robust (HC0)"),
    "cluster": ("claims", {"cluster": "policy"}, "clustered by policy"),
    "probit": ("has_claim", {"family": "binomial", "link": "probit"}, "link: probit"),
    "cloglog": ("has_claim", {"family": "binomial", "link": "cloglog"}, "link: cloglog"),
    "shape": ("claims", {"family": "negative_binomial", "shape": "auto"}, "maximum likelihood"),
}
INVERSE_LINKS = {"probit": ndtr, "cloglog": lambda predictor: -np.expm1(-np.exp(predictor))}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("inference")
    write_blocks(pa.Table.from_pandas(PANEL), root / "data")
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.mark.parametrize("name", CASES)
def test_option_works_in_every_interface(cluster, tmp_path, name):
    response, settings, statement = CASES[name]
    formula, settings = f"{response} ~ {TERMS}", settings | {"exposure": "exposure"}
    model, path, page = (tmp_path / file for file in ("model.toml", "fit.json", "report.html"))
    model.write_text("".join(f'{key} = "{value}"\n' for key, value in settings.items()))
    words = ("fit", "claims", "--formula", formula)
    assert statement in cluster.run_command(*words, "--model", model, "--output", path).stdout
    fit = fewround.Fit.load(path)
    errors, tolerance = get_column(fit.document), 0.005 + 3 * fit.document.get("sketch_error", 0)
    for document in (
        cluster.run_json(*words, *(f"--{key}={value}" for key, value in settings.items())),
        cluster.client.fit("claims", formula, **settings).document,
        cluster.client.refit(fit).document,
        fewround.fit(PANEL, formula, **settings).document,
    ):
        np.testing.assert_allclose(get_column(document), errors, rtol=tolerance)
        assert ("shape_estimate" in document) == (name == "shape")
    cluster.run_command("verify", path, "--recompute")
    cluster.run_command("report", path, "--output", page)
    assert statement in page.read_text()

    intercept, area_b, area_c, age = get_column(fit.document, "estimate")
    predictor = intercept + PANEL.area.map({"A": 0, "B": area_b, "C": area_c}) + age * PANEL.age
    means = INVERSE_LINKS.get(name, np.exp)(predictor + np.log(PANEL.exposure))
    np.testing.assert_allclose(fit.predict(PANEL), means)
    evaluation = cluster.run_json("evaluate", path)
    assert evaluation["expected"] == pytest.approx(means.sum())
    assert evaluation["deviance"] == pytest.approx(fit.document["deviance"])
    table = pd.read_csv(io.StringIO(cluster.run_command("tables", path).stdout))
    assert table.standard_error[table.level_1 == "B"].item() == pytest.approx(errors[1])
    assert ("relativity" in table) == (name != "probit")


def test_withheld_errors_pass_through_every_command(cluster, tmp_path):
    path, page = tmp_path / "fit.json", tmp_path / "report.html"
    options = ("--formula", "claims ~ C(month) + age", "--cluster", "month", "--output", path)
    summary = cluster.run_command("fit", "claims", *options).stdout
    assert "which has 6 clusters" in summary
    fit = fewround.Fit.load(path)
    refit = cluster.client.refit(fit)
    for item in (fit, refit):
        assert list(item.bse.dropna().index) == ["age"]
    assert [entry.name for entry in refit.result.changes.shifts] == ["age"]
    cluster.run_command("verify", path, "--recompute")
    cluster.run_command("report", path, "--output", page)
    for text in (summary, page.read_text()):
        assert "There is no standard error for Intercept" in text
    for words in (("tables", path), ("compare", path, refit.job_id)):
        assert "nan" not in cluster.run_command(*words).stdout.lower()
