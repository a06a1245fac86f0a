"""Each job and command scores an unseen level of a factor with credibility at the average."""

import numpy as np
import pandas as pd
import pytest

from tests.support.cluster import run_cluster
from tests.support.fits import create_policies

HOLDOUT = "policy % 10 == 0"


def write_delivery(directory, seed):
    """Write and return rows whose holdout has a region of its own."""
    rows = create_policies(3000, seed=seed)
    rows["region"] = np.where(rows.policy % 50 == 0, f"new {seed}", rows.area.astype(str))
    directory.mkdir(parents=True, exist_ok=True)
    rows.to_parquet(directory / f"{seed}.parquet")
    return rows


def test_holdout_refit_evaluation_and_predict_agree(tmp_path):
    directory = tmp_path / "data/worker/policies"
    frames = [write_delivery(directory, 0)]
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("policies", "claims ~ C(region, credibility=10)", holdout=HOLDOUT)
        for seed in (1, 2):
            frames.append(write_delivery(directory, seed))
            fit = cluster.client.refit(fit, commit=True)
        rows = pd.concat(frames).query(HOLDOUT)
        expected = pytest.approx(fit.predict(rows).sum())
        assert fit.result.holdout.expected == cluster.client.evaluate(fit)["expected"] == expected
        rows[["region"]].to_csv(path := tmp_path / "rows.csv", index=False)
        output_path = tmp_path / "scores.csv"
        summary = cluster.run_json("predict", fit.job_id, path, "--output", output_path)
    assert summary["fallback_row_counts"] == {"C(region, credibility=10)": 180}
    scores = pd.read_csv(output_path).set_index("region").prediction
    np.testing.assert_allclose(scores["new 2"], np.exp(fit.params["Intercept"]))
