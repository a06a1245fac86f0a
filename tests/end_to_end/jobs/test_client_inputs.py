"""Saved fits that an HTTP client builds, and the pandas index in CSV predictions."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.protocol.saved_fits import SavedFit
from tests.support.cluster import run_cluster, run_command


def create_policies(row_count=2000, seed=1, shape=100.0):
    generator = np.random.default_rng(seed)
    values = generator.integers(1001, 60_000, row_count)
    claims = generator.poisson(generator.gamma(shape, 1 / shape, row_count))
    identifiers = np.arange(row_count) + seed * 10**6
    return pd.DataFrame({"policy_id": identifiers, "value": values, "claims": claims})


def refit_saved_fit(tmp_path, first_frame, second_frame, **options):
    """Refit with a saved fit that follows docs/http-api.md."""
    (directory := tmp_path / "data/worker/claims").mkdir(parents=True)
    first_frame.to_parquet(directory / "a.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client = cluster.client
        document = client.fit("claims", "claims ~ log(value)", **options).document
        saved = {key: document[key] for key in ("job_id", "model", "design", "coefficients")}
        saved |= {key: document["manifest"][key] for key in ("dataset", "snapshot")}
        saved |= {"options": {"tolerance": 0.01}}
        saved |= {key: document[key] for key in ("dispersion", "operand_ranges")}
        if document.get("shape_estimate"):
            saved["model"] = document["model"] | {"shape": "auto"}
        second_frame.to_parquet(directory / "b.parquet")
        client.commit_dataset("claims")
        submission = {"kind": "refit", "dataset": "claims", "fit": saved, "max_rate_change": 0.05}
        return json.loads(client.wait(client.submit(submission)["job_id"]))


def test_saved_fit_estimates_its_shape_again(tmp_path):
    frames = create_policies(shape=2.0), create_policies(seed=2, shape=1.0)
    options = {"family": "negative_binomial", "shape": "auto"}
    expected = fewround.fit(pd.concat(frames), "claims ~ log(value)", **options).result.model.shape
    result = refit_saved_fit(tmp_path, *frames, **options)
    assert result["model"]["shape"] == pytest.approx(expected, rel=0.01)


def test_saved_fit_limits_the_unit_inside_a_logarithm(tmp_path):
    delivery = create_policies(seed=2)
    delivery["value"] /= 1000
    result = refit_saved_fit(tmp_path, create_policies(50_000), delivery)
    assert result["changes"]["exceeds_max_rate_change"]


def test_manual_lists_every_field_of_a_saved_fit():
    text = (Path(__file__).parents[3] / "docs/http-api.md").read_text()
    table = text.partition("A *saved fit*")[2].split("\n\n")[1]
    assert [name for name in SavedFit.__struct_fields__ if f"`{name}`" not in table] == []


def test_csv_predictions_keep_a_named_index(tmp_path):
    frame = create_policies(300_000)  # two batches
    fewround.fit(frame, "claims ~ value").save(tmp_path / "fit.json")
    index = pd.RangeIndex(1000, 1000 + len(frame), name="policy_id")
    frame.drop(columns="policy_id").set_index(index).to_parquet(tmp_path / "in.parquet")
    output_path = tmp_path / "out.csv"
    run_command("predict", tmp_path / "fit.json", tmp_path / "in.parquet", "--output", output_path)
    assert list(pd.read_csv(output_path)["policy_id"]) == list(index)
