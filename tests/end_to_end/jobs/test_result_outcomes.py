"""Every interface reports a broken limit, an edited result and a misplaced option."""

import copy
import json

import pytest

from fewround import ClientError, Fit, RateChangeError
from fewround.cli import job_commands
from fewround.cli.main import main
from tests.coordinator.processes import read_error_code
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """Yield a cluster and its fit, after a later delivery with three times the claims."""
    root = tmp_path_factory.mktemp("data")
    (directory := root / "worker" / "policies").mkdir(parents=True)

    def write_delivery(night):
        frame = create_policies(4000, seed=night)
        claims = frame.claims * (1 + 2 * night)
        frame = frame.assign(night=night, claims=claims, total=claims * frame.density)
        frame.to_parquet(directory / f"{night}.parquet")

    write_delivery(0)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        fit = cluster.client.fit("policies", "claims ~ area + age", exposure="exposure")
        write_delivery(1)
        cluster.client.commit_dataset("policies")
        yield cluster, fit


def test_every_wait_reports_a_broken_limit(deployment, monkeypatch):
    client, fit = deployment[0].client, deployment[1]
    job_id = client.submit_refit(fit, max_rate_change=0.05)["job_id"]
    with pytest.raises(RateChangeError):
        client.get_fit(job_id)
    with pytest.raises(RateChangeError):
        client.run(
            {"kind": "refit", "dataset": "policies", "fit": fit.job_id, "max_rate_change": 0.05}
        )
    monkeypatch.setattr(job_commands, "create_client", lambda _: client)
    assert [main(["show", x, "--wait"]) for x in (job_id, fit.job_id)] == [3, 0]
    assert client.evaluate(job_id)["fit_job_id"] == job_id


@pytest.mark.parametrize("manifest", ["full", "compact"])
def test_both_forms_have_one_checksum(deployment, manifest):
    cluster, fit = deployment
    document = cluster.client.get_fit(fit.job_id, manifest=manifest).document
    assert document["checksum"] == fit.result.checksum
    reformatted = json.dumps(document, indent=1, sort_keys=True).replace(".0,\n", ",\n")
    assert Fit(reformatted.encode()).verify() == []


@pytest.mark.parametrize(
    "apply_edit",
    [
        lambda x: x.update(deviance=1.0),
        lambda x: x["coefficients"][0].update(estimate=1.0),
        lambda x: x["design"]["factors"][0]["levels"].reverse(),
        lambda x: x["manifest"]["blocks"][0].update(id="0" * 32),
    ],
)
def test_edited_result_is_rejected_wherever_it_is_used(deployment, apply_edit):
    client, fit = deployment[0].client, deployment[1]
    apply_edit(document := copy.deepcopy(fit.document))
    assert Fit(document).verify()
    calls = client.evaluate, client.refit, client.terms, fit.compare, Fit.get_rating_tables
    for call in (*calls, lambda edited: edited.predict(create_policies(5))):
        with pytest.raises(ClientError, match="FAILED verification"):
            call(Fit(document))


def test_commit_option_in_the_query_is_rejected(deployment):
    path = "/v1/datasets/policies/commits?dry_run=true"
    assert read_error_code(deployment[0], path, {"expect_rows": 8000}) == "invalid_request"


def test_description_keeps_the_holdout_out_under_another_filter(deployment):
    model = {"formula": "claims ~ age", "holdout": "night == 1"}
    submission = {"kind": "describe", "dataset": "policies", "model": model, "where": "age > 0"}
    assert deployment[0].client.run(submission)["row_count"] == 4000
