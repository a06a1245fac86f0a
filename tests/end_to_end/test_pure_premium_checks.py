"""A pure premium's checks of claim counts and leaks."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import RefusalError
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies

SEVERITY_OPTIONS = {"family": "gamma", "where": "claims > 0"}


def write_delivery(root, delivery, row_count=2000, compression="snappy"):
    frame = create_policies(2000, seed=delivery)[:row_count]
    frame = frame.assign(
        delivery=delivery,
        total=frame.claims * frame.density,
        paid_claims=(frame.claims - (frame.policy % 10 == 0)).clip(lower=0),
        months=np.ceil(12 * frame.exposure),
        month_exposure=1 / 12,
        month_rate=12.0 * frame.claims,
        cell_exposure=5 * frame.exposure,
        cell_rate=(frame.claims / (5 * frame.exposure)).round(2),
    )
    path = root / "worker" / "policies" / f"{delivery}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    frame.to_parquet(path, compression=compression)
    return path


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    write_delivery(root := tmp_path_factory.mktemp("data"), 0)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster.client


@pytest.mark.parametrize(
    ("response", "role", "column"),
    [
        ("total", "exposure", "exposure"),
        ("I(total / exposure)", "weights", "exposure"),
        ("total", "exposure", "months"),
    ],
)
def test_severity_per_policy_year_is_refused(client, response, role, column):
    frequency = client.fit("policies", "claims ~ 1", exposure=column)
    severity = client.fit("policies", f"{response} ~ 1", **SEVERITY_OPTIONS, **{role: column})
    with pytest.raises(RefusalError, match="claim count"):
        client.evaluate(frequency, severity=severity)


@pytest.mark.parametrize(("unit", "count"), [("month", "paid_claims"), ("cell", "claims")])
def test_claim_rate_is_recognized(client, unit, count):
    frequency = client.fit("policies", f"{unit}_rate ~ 1", weights=f"{unit}_exposure")
    severity = client.fit(
        "policies", "density ~ 1", family="gamma", weights=count, where=f"{count} > 0"
    )
    assert client.evaluate(frequency, severity=severity)["ratio"] == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize(
    ("name", "row_count"),
    [
        ("1", 1800),
        ("renamed", 1900),
        pytest.param(
            "renamed", 1800, marks=pytest.mark.xfail(strict=True, reason="As in a rolling window")
        ),
    ],
)
def test_severity_of_a_removed_and_rewritten_file_is_refused(tmp_path_factory, name, row_count):
    write_delivery(root := tmp_path_factory.mktemp("data"), 0)
    path = write_delivery(root, 1, 1900)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        client = cluster.client
        severity = client.fit("policies", "total ~ 1", exposure="claims", **SEVERITY_OPTIONS)
        path.unlink()
        client.commit_dataset("policies", remove=[path.name])
        frequency = client.fit("policies", "claims ~ 1", exposure="exposure")
        write_delivery(root, 1, row_count, "zstd").rename(path.with_stem(name))
        client.commit_dataset("policies")
        with pytest.raises(RefusalError, match="to one snapshot"):
            client.evaluate(frequency, severity=severity, snapshot="latest", where="delivery == 1")


def test_severity_of_another_dataset_with_the_evaluated_claims_is_refused(tmp_path_factory):
    path = write_delivery(root := tmp_path_factory.mktemp("data"), 0)
    rows = pd.read_parquet(path)
    frames = {"training": rows[:1500], "test": rows[1500:], "claims": rows.query("claims > 0")}
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        client = cluster.client
        for name, frame in frames.items():
            (directory := root / "worker" / name).mkdir()
            frame.to_parquet(directory / path.name, index=False)
            client.create_dataset(name, 1)
            client.commit_dataset(name)
        frequency = client.fit("training", "claims ~ 1", exposure="exposure")
        severity = client.fit("claims", "total ~ 1", exposure="claims", **SEVERITY_OPTIONS)
        with pytest.raises(RefusalError, match="to one snapshot"):
            client.evaluate(frequency, severity=severity, dataset="test")
        assert client.evaluate(frequency, severity=severity)["row_count"] == 1500
        for name, where in [("claims", "policy < 1500"), ("training", "claims > 0")]:
            severity = client.fit(name, "total ~ 1", exposure="claims", family="gamma", where=where)
            assert client.evaluate(frequency, severity=severity, dataset="test")["row_count"] == 500
            assert (
                fewround.evaluate(frequency, frames["test"], severity=severity)["row_count"] == 500
            )


def test_fits_of_frames_are_checked_on_a_cluster(client, tmp_path):
    rows = pd.read_parquet(write_delivery(tmp_path, 0))
    frequency = fewround.fit(rows[:1500], "claims ~ 1", exposure="exposure")

    def evaluate_last_rows(frame):
        claim_rows = frame.query("claims > 0")
        severity = fewround.fit(claim_rows, "total ~ 1", family="gamma", exposure="claims")
        options = {"dataset": "policies", "where": "policy >= 1500"}
        return client.evaluate(frequency, severity=severity, **options)

    assert evaluate_last_rows(rows[:1500])["row_count"] == 500
    with pytest.raises(RefusalError, match="do not exclude their claims"):
        evaluate_last_rows(rows)


def test_earlier_severity_of_a_rolling_window_is_no_leak(tmp_path_factory):
    path = write_delivery(root := tmp_path_factory.mktemp("data"), 0)
    write_delivery(root, 1)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        client = cluster.client
        severity = client.fit("policies", "total ~ 1", exposure="claims", **SEVERITY_OPTIONS)
        path.unlink()
        write_delivery(root, 2)
        client.commit_dataset("policies", remove=[path.name])
        frequency = client.fit("policies", "claims ~ 1", exposure="exposure")
        write_delivery(root, 3)
        client.commit_dataset("policies")
        options = {"snapshot": "latest", "where": "delivery == 3"}
        assert client.evaluate(frequency, severity=severity, **options)["row_count"] == 2000


def write_datasets(root, **frames):
    for name, frame in frames.items():
        (directory := root / "worker" / name).mkdir(parents=True)
        frame.to_parquet(directory / "part.parquet", index=False)


def test_dataset_of_the_training_claims_is_no_leak(tmp_path):
    rows = pd.read_parquet(write_delivery(tmp_path, 0))
    training, test = rows[:1500], rows[1500:]
    claims, single = training.query("claims > 0"), rows.loc[training.index.repeat(training.claims)]
    write_datasets(tmp_path / "data", training=training, test=test, claims=claims, single=single)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client, expected = cluster.client, pytest.approx(test.total.sum())
        severities = [
            client.fit("claims", "total ~ 1", family="gamma", exposure="claims"),
            client.fit("claims", "I(total / claims) ~ 1", family="gamma", weights="claims"),
            client.fit("single", "I(total / claims) ~ 1", family="gamma"),
            fewround.fit(claims, "total ~ 1", family="gamma", exposure="claims"),
        ]
        for response, role in [("claims", "exposure"), ("I(claims / exposure)", "weights")]:
            frequency = client.fit("training", f"{response} ~ 1", **{role: "exposure"})
            for fit in severities:
                assert (
                    client.evaluate(frequency, severity=fit, dataset="test")["actual"] == expected
                )
                assert fewround.evaluate(frequency, test, severity=fit)["actual"] == expected


@pytest.mark.parametrize(
    "dataset",
    ["test", pytest.param("claims", marks=pytest.mark.xfail(strict=True, reason="Equal totals"))],
)
def test_evaluated_claims_of_an_equal_total_are_a_leak(tmp_path, dataset):
    training = pd.read_parquet(write_delivery(tmp_path, 0))
    test = training.assign(policy=training.policy + 2000, total=2 * training.total)
    write_datasets(tmp_path / "data", training=training, test=test, claims=test.query("claims > 0"))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        frequency = cluster.client.fit("training", "claims ~ 1")
        severity = cluster.client.fit(dataset, "total ~ 1", exposure="claims", **SEVERITY_OPTIONS)
        with pytest.raises(RefusalError, match="to one snapshot"):
            cluster.client.evaluate(frequency, severity=severity, dataset="test")


def test_earlier_severity_is_no_leak_on_a_frame(tmp_path):
    write_delivery(root := tmp_path / "data", 0)
    with run_cluster(root, tmp_path / "state") as cluster:
        client = cluster.client
        severity = client.fit("policies", "total ~ 1", exposure="claims", **SEVERITY_OPTIONS)
        frequency = client.fit("policies", "claims ~ 1", exposure="exposure")
        rows = pd.read_parquet(write_delivery(root, 1))
        client.commit_dataset("policies")
        evaluation = fewround.evaluate(client.refit(frequency), rows, severity=severity)
        assert evaluation["actual"] == pytest.approx(rows.total.sum())
        with pytest.raises(RefusalError, match="do not exclude their claims"):
            fewround.evaluate(frequency, rows, severity=client.refit(severity))


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="The claim totals differ.")
def test_dataset_of_some_training_claims_is_no_leak(tmp_path):
    rows = pd.read_parquet(write_delivery(tmp_path, 0))
    claims = rows[:1500].query("paid_claims > 0")
    write_datasets(tmp_path / "data", training=rows[:1500], test=rows[1500:], claims=claims)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        frequency = cluster.client.fit("training", "claims ~ 1")
        severity = cluster.client.fit("claims", "total ~ 1", exposure="claims", family="gamma")
        evaluation = cluster.client.evaluate(frequency, severity=severity, dataset="test")
        assert evaluation["row_count"] == 500
