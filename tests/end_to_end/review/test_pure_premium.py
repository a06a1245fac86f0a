"""A pure premium on a cluster: declared roles and different data, in each interface."""

import pytest

import fewround
from fewround import RefusalError
from tests.coordinator.processes import read_error_code
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies

SEVERITY = {"formula": "total ~ 1", "family": "gamma", "exposure": "claims", "where": "claims > 0"}


def create_delivery(delivery):
    frame = create_policies(2000, seed=delivery)
    rate = (frame.claims / frame.exposure).round(2)
    return frame.assign(delivery=delivery, total=frame.claims * frame.density, rate=rate)


def write_rows(root, dataset, name, rows, **options):
    path = root / "worker" / dataset / f"{name}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    rows.to_parquet(path, index=False, **options)
    return path


TRAINING, TEST = create_delivery(0), create_delivery(1)
DATASETS = {
    "training": TRAINING,
    "test": TEST,
    "training_claims": TRAINING.query("claims > 0"),
    "some_training_claims": TRAINING.query("claims > 0 and policy % 10 > 0"),
    "equal_counts": TRAINING.assign(total=2 * TRAINING.total),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("data")
    for name, rows in DATASETS.items():
        write_rows(root, name, "part", rows)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as running:
        yield running


@pytest.fixture(scope="module")
def frequency(cluster):
    return cluster.client.fit("training", "claims ~ 1", exposure="exposure")


def test_command_takes_saves_and_prints_the_roles(cluster):
    rate = cluster.client.fit("training", "rate ~ 1", weights="exposure")
    cost = cluster.client.fit("training", "density ~ 1", family="gamma", weights="claims")
    words = ("evaluate", rate.job_id, cost.job_id)
    assert "--claim-count" in cluster.run_command(*words, exit_code=3).stderr
    words += ("--amount", "density * claims", "--claim-count", "claims")
    text = cluster.run_command(*words).stdout
    assert "Amount: density * claims. Claim count: claims.\nLeak check: in sample" in text
    result = cluster.run_json(*words)
    assert (result["amount"], result["claim_count"]) == ("density * claims", "claims")
    assert result["actual"] == pytest.approx(TRAINING.total.sum())
    assert result["ratio"] == pytest.approx(1, abs=0.01)


def test_http_takes_the_roles_only_with_a_severity(cluster, frequency):
    severity = cluster.client.fit("training_claims", "density ~ 1", family="gamma")
    request = {"kind": "evaluate", "dataset": "training", "job_id": frequency.job_id}
    options = {"amount": "total", "claim_count": "claims", "allow_different_data": True}
    result = cluster.client.run(request | options | {"severity": severity.job_id})
    assert result["leak_check"] == "unverified"
    assert result["actual"] == pytest.approx(TRAINING.total.sum())
    for key, value in options.items():
        assert read_error_code(cluster, "/v1/jobs", request | {key: value}) == "invalid_request"


def test_fits_of_one_snapshot_are_evaluated_on_other_data(cluster, frequency):
    severity = cluster.client.fit("training", **SEVERITY)
    for result in (
        cluster.client.evaluate(frequency, severity=severity.job_id, dataset="test"),
        fewround.evaluate(frequency, TEST, severity=severity),
    ):
        assert (result["leak_check"], result["amount"]) == ("other_data", "total")
        assert result["actual"] == pytest.approx(TEST.total.sum())


def test_only_the_holdout_of_a_snapshot_is_verified(cluster):
    holdout = "policy % 5 == 0"
    frequency = cluster.client.fit("training", "claims ~ 1", holdout=holdout)
    severity = cluster.client.fit("training", **SEVERITY, holdout=holdout)
    for where, expected in ((None, "verified"), ("policy % 2 == 0", "in_sample")):
        result = cluster.client.evaluate(frequency, severity=severity, where=where)
        assert result["leak_check"] == expected


@pytest.mark.parametrize("dataset", list(DATASETS)[1:])
def test_severity_of_another_dataset_needs_the_option(cluster, frequency, dataset):
    severity = cluster.client.fit(dataset, **SEVERITY)
    words = ("evaluate", frequency.job_id, severity.job_id, "--dataset", "test")
    assert "--allow-different-data" in cluster.run_command(*words, exit_code=3).stderr
    assert "Leak check: unverified" in cluster.run_command(*words, "--allow-different-data").stdout
    with pytest.raises(RefusalError, match="to one snapshot"):
        fewround.evaluate(frequency, TEST, severity=severity)


def test_fits_of_frames_are_checked_on_a_cluster(cluster, frequency):
    own, severity = fewround.fit(TRAINING, "claims ~ 1"), fewround.fit(TRAINING, **SEVERITY)
    result = cluster.client.evaluate(own, severity=severity, dataset="test")
    assert result["leak_check"] == "other_data"
    for pair in ((own, fewround.fit(TEST, **SEVERITY)), (frequency, severity)):
        with pytest.raises(RefusalError, match="different data"):
            cluster.client.evaluate(pair[0], severity=pair[1], dataset="test")


@pytest.mark.parametrize("manifest", ["full", "compact"])
def test_severity_of_another_snapshot_needs_the_option(tmp_path, manifest):
    """The evaluated rows left before the frequency fit, and return under another name and size."""
    write_rows(root := tmp_path / "data", "policies", "0", TRAINING)
    path = write_rows(root, "policies", "1", TEST)
    with run_cluster(root, tmp_path / "state") as cluster:
        client, options = cluster.client, {"snapshot": "latest", "where": "delivery == 1"}
        earlier = client.fit("policies", **SEVERITY)
        path.unlink()
        client.commit_dataset("policies", remove=[path.name], expect_rows=2000)
        frequency = client.fit("policies", "claims ~ 1", exposure="exposure", manifest=manifest)
        same = client.fit("policies", **SEVERITY)
        write_rows(root, "policies", "renamed", TEST[:1800], compression="zstd")
        client.commit_dataset("policies")
        assert client.evaluate(frequency, severity=same, **options)["leak_check"] == "other_data"
        for severity in (earlier, client.refit(same)):
            with pytest.raises(RefusalError, match="to one snapshot"):
                client.evaluate(frequency, severity=severity, **options)
            result = client.evaluate(
                frequency, severity=severity, allow_different_data=True, **options
            )
            assert (result["leak_check"], result["row_count"]) == ("unverified", 1800)
