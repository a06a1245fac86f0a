"""Smooth terms on a real cluster: the manual's example, and the nights of a registered model."""

import numpy as np
import pandas as pd

import fewround
from fewround import Fit
from tests.support.cluster import run_cluster
from tests.support.manual import check_examples
from tests.support.smooths import ROWS


def test_manual_example_equals_the_fit_of_the_frame(tmp_path):
    check_examples(["smooths.md"], tmp_path)
    fit, rows = Fit.load(tmp_path / "fit.json"), pd.read_parquet(tmp_path / "policies.parquet")
    expected = fewround.fit(rows, fit.result.model.formula, terms=fit.result.model.terms)
    np.testing.assert_allclose(fit.predict(rows), expected.predict(rows), rtol=2e-3)
    page = (tmp_path / "report.html").read_text()
    assert "Complete and verified" in page and "bands are 95% posterior intervals" in page
    tables = pd.read_csv(tmp_path / "tables.csv")
    assert {"age", "power", "month"} <= set(tables.iloc[:, 0])


def test_registered_model_keeps_its_knots_from_night_to_night(tmp_path):
    formula, nights = "claims ~ fuel + s(hour) + te(age, value)", [ROWS[:6000], ROWS[6000:]]
    for index, worker in enumerate(("north", "south")):
        (tmp_path / "data" / worker / "policies").mkdir(parents=True)
        nights[0][index::2].to_parquet(tmp_path / "data" / worker / "policies" / f"{index}.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        options = ["--dataset", "policies", "--formula", formula, "--exposure", "exposure"]
        cluster.run_command("model", "create", "frequency", *options)
        run_words = ["run", "policies", "--snapshot", "latest", "--output-dir"]
        cluster.run_command(*run_words, tmp_path / "first")
        nights[1].to_parquet(tmp_path / "data" / "north" / "policies" / "later.parquet")
        cluster.client.commit_dataset("policies")
        cluster.run_command(*run_words, tmp_path / "second")
        paths = [next((tmp_path / name).glob("frequency/*.json")) for name in ("first", "second")]
        cluster.run_command("verify", paths[1], "--recompute")
        assert "te(age, value)" in cluster.run_command("compare", *paths).stdout
    first, second = map(Fit.load, paths)
    assert second.result.manifest.refit.job_id == first.job_id
    assert second.document["design"]["splines"] == first.document["design"]["splines"]
    expected = fewround.fit(ROWS, formula, exposure="exposure", design_from=first)
    assert np.abs((second.params - expected.params) / expected.bse).max() < 0.03
