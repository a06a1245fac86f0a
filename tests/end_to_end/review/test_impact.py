"""Impact analyses on a cluster: the manual's example, and each interface."""

import json

import pandas as pd
import pytest

from fewround import Fit
from fewround.client.frames import Evaluation
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies
from tests.support.impact import check_groups, check_impact, create_rows
from tests.support.manual import check_examples

POLICIES = create_policies(6000).assign(premium=lambda rows: 0.3 + rows.density**0.1 / 10)


def test_manual_example_equals_pandas_on_the_pooled_rows(tmp_path):
    check_examples(["impact.md"], tmp_path)
    frame = pd.read_parquet(tmp_path / "policies.parquet").query("policy % 4 == 0")
    expected, premium = Fit.load(tmp_path / "new.json").predict(frame), frame.premium * frame.years
    baseline = premium * expected.sum() / premium.sum()
    rows = create_rows(frame.years, frame.claims, expected, baseline, cap=0.15)
    evaluation = Evaluation(json.loads((tmp_path / "impact.json").read_text()))
    check_impact(evaluation, rows)
    check_groups(evaluation.segments["cover:region"], rows, [frame.cover, frame.region])
    assert "Change by cover:region" in (tmp_path / "impact.html").read_text()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("data")
    for index, worker in enumerate(("north", "south")):
        (root / worker / "policies").mkdir(parents=True)
        POLICIES[index::2].to_parquet(root / worker / "policies" / f"{worker}.parquet", index=False)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as running:
        yield running


@pytest.fixture(scope="module")
def fits(cluster):
    formulas = "claims ~ C(area) + age", "claims ~ fuel + log(density)"
    return [cluster.client.fit("policies", formula, exposure="exposure") for formula in formulas]


def test_each_interface_gives_the_figures_of_the_pooled_rows(cluster, fits, tmp_path):
    (new, old), client = fits, cluster.client
    old.save(tmp_path / "old")
    submission = {"kind": "evaluate", "dataset": "policies", "job_id": new.job_id, "cap": 0.2}
    for values, arguments in (
        (old.predict(POLICIES), [old.job_id, str(tmp_path / "old")]),
        (POLICIES.premium / 2.5, ["premium / 2.5"]),
    ):
        rows = create_rows(POLICIES.exposure, POLICIES.claims, new.predict(POLICIES), values, 0.2)
        check_impact(Evaluation(client.run(submission | {"baseline": arguments[0]})), rows)
        for argument in arguments:
            check_impact(client.evaluate(new, baseline=argument, cap=0.2), rows)
            words = "evaluate", new.job_id, "--baseline", argument, "--cap", "0.2"
            check_impact(Evaluation(cluster.run_json(*words)), rows)


def test_reports_of_the_command_and_of_http_have_the_impact(cluster, fits, tmp_path):
    new, old = fits
    options = "--baseline", old.job_id, "--holdout", "policy < 3000"
    output = cluster.run_json(
        "report", new.job_id, *options, "--output", str(tmp_path / "page.html")
    )
    job_id = output["evaluation_job_id"]
    path = f"/v1/jobs/{new.job_id}/report?evaluation={job_id}"
    served = cluster.client._transport.send_request("GET", path)[1].decode()
    for page in ((tmp_path / "page.html").read_text(), served):
        assert page.count("<h2>Impact</h2>") == 1
        assert f"Baseline: the predictions of job {old.job_id}, per row, not rebased." in page
        assert "may have been fitted to these rows" in page


@pytest.mark.parametrize(
    ("options", "exit_code", "message"),
    [
        (["--cap", "0.1"], 2, "--cap needs --baseline"),
        (["--baseline", "premium", "--cap", "10"], 2, "such as 0.1 for 10%"),
        (["--baseline", "missing.json"], 2, "missing.json"),
        (["--baseline", "0123456789abcdef"], 1, "There is no job"),
        (["--baseline", "premum"], 3, "Did you mean 'premium'"),
        (["--baseline", "discount"], 3, "--where 'discount > 0'"),
    ],
)
def test_command_names_the_invalid_option(cluster, fits, options, exit_code, message):
    process = cluster.run_command("evaluate", fits[0].job_id, *options, exit_code=exit_code)
    assert message in process.stderr
