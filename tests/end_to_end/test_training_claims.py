"""A severity model of the training claims, in several forms, is no leak."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_cluster

MEAN_COST = {"formula": "I(amount / claims) ~ age", "family": "gamma", "weights": "claims"}
REPLACED_COUNT = pytest.mark.xfail(strict=True, reason="Each row must keep its policy's count.")


def create_policies(seed, row_count=4000):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame({"age": generator.uniform(18, 80, row_count)})
    rows["claims"] = generator.poisson(0.2, row_count)
    rows["amount"] = generator.gamma(2 * rows.claims, 500)
    return rows


def write_rows(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows.to_parquet(path, index=False)


@pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=REPLACED_COUNT)])
def test_row_per_claim_with_count_of_one(has_trigger):
    training = create_policies(1)
    claims = training.loc[training.index.repeat(training.claims)]
    if has_trigger:
        claims = claims.assign(amount=claims.amount / claims.claims, claims=1)
    severity = fewround.fit(claims, **MEAN_COST)
    result = fewround.evaluate(
        fewround.fit(training, "claims ~ age"), create_policies(2), severity=severity
    )
    assert result["actual"] == pytest.approx(create_policies(2).amount.sum())


@pytest.mark.parametrize(
    ("formula", "options"),
    [
        ("amount ~ age", {"exposure": "claims"}),
        ("amount ~ age + offset(log(claims))", {}),
        ("I(amount / claims) ~ age + offset(log(age))", {"weights": "claims"}),
    ],
)
def test_claims_dataset_with_logarithmic_offset(tmp_path, formula, options):
    training, directory = create_policies(1), tmp_path / "data/worker"
    write_rows(directory / "training/part.parquet", training)
    write_rows(directory / "claims/part.parquet", training.query("claims > 0"))
    write_rows(directory / "test/part.parquet", create_policies(2))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        severity = cluster.client.fit("claims", formula, family="gamma", **options)
        frequency = cluster.client.fit("training", "claims ~ age")
        result = cluster.client.evaluate(frequency, severity=severity, dataset="test")
        assert result["actual"] == pytest.approx(create_policies(2).amount.sum())


@pytest.mark.parametrize("has_trigger", [False, True])
def test_paid_claims_beside_an_expense_column(has_trigger):
    training = create_policies(1)
    if has_trigger:
        training["expense"] = 50.0 * training.claims * (training.index % 37 > 0)
    training["amount"] *= training.index % 10 > 0  # claims that were closed without payment
    paid = training.query("amount > 0").eval("cost = amount / claims")
    severity = fewround.fit(paid, "cost ~ age", family="gamma", weights="claims")
    test = create_policies(2).eval("cost = amount / claims")
    result = fewround.evaluate(fewround.fit(training, "claims ~ age"), test, severity=severity)
    assert result["actual"] == pytest.approx(create_policies(2).amount.sum())


@pytest.mark.xfail(strict=True, reason="A compact manifest has no block ids.")
def test_earlier_severity_with_compact_manifest(tmp_path):
    directory = tmp_path / "data/worker/motor"
    write_rows(directory / "first.parquet", create_policies(1))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        severity = cluster.client.fit("motor", where="claims > 0", **MEAN_COST)
        frequency = cluster.client.fit("motor", "claims ~ age")
        write_rows(directory / "second.parquet", create_policies(2))
        frequency = cluster.client.refit(frequency, commit=True, manifest="compact")
    result = fewround.evaluate(frequency, create_policies(3), severity=severity)
    assert result["actual"] == pytest.approx(create_policies(3).amount.sum())
