"""A severity model of the training claims, in several forms, is no leak."""

from functools import partial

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


GAMMA_ONLY = pytest.mark.xfail(
    strict=True, raises=fewround.RefusalError, reason="Only a gamma severity has a `claim_total`."
)


@pytest.mark.parametrize("family", ["gamma", pytest.param("tweedie", marks=GAMMA_ONLY)])
def test_claims_dataset_with_another_family(tmp_path, family):
    training, directory = create_policies(1), tmp_path / "data/worker"
    write_rows(directory / "training/part.parquet", training)
    write_rows(directory / "claims/part.parquet", training.query("claims > 0"))
    options = MEAN_COST | ({"family": family, "power": 1.5} if family == "tweedie" else {})
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        severity = cluster.client.fit("claims", **options)
        frequency = cluster.client.fit("training", "claims ~ age")
    result = fewround.evaluate(frequency, create_policies(2), severity=severity)
    assert result["actual"] == pytest.approx(create_policies(2).amount.sum())


def split_policies(rows, seed):
    """Return training rows whose claim counts, but not whose claims, are the same for each seed."""
    return rows.groupby("claims").sample(frac=0.99, random_state=seed)


def create_regional_policies(row_count=4000):
    rows = create_policies(1, row_count)
    rows.loc[rows.index % 3 > 0, ["claims", "amount"]] = 0  # a commit stores a sparse column's rows
    return rows.assign(region=np.resize(list("ABCDEFG"), row_count), band=rows.index % 5)


@pytest.mark.parametrize("term", ["region", "log(age)", "C(band)"])
def test_claims_dataset_of_another_stratified_split_is_a_leak(tmp_path, term):
    rows, directory = create_regional_policies(100_000), tmp_path / "data/worker"
    training, other = (split_policies(rows, seed) for seed in (0, 1))
    single = training.loc[training.index.repeat(training.claims)].eval("amount = amount / claims")
    frames = {
        "training": training,
        "test": rows.drop(training.index),
        "own": single.assign(claims=1).astype({"band": float, "region": "category"})[::-1],
        "other": other.query("claims > 0"),
    }
    for name, frame in frames.items():
        write_rows(directory / name / "part.parquet", frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client, options = cluster.client, MEAN_COST | {"formula": f"I(amount / claims) ~ {term}"}
        frequency = client.fit("training", "claims ~ region + age + band")
        own, leaked = (client.fit(name, **options) for name in ("own", "other"))
        for fit in (frequency, client.refit(frequency)):
            for evaluate_product in (
                partial(client.evaluate, fit, dataset="test"),
                partial(fewround.evaluate, fit, frames["test"]),
            ):
                actual = evaluate_product(severity=own)["actual"]
                assert actual == pytest.approx(frames["test"].amount.sum())
                with pytest.raises(fewround.RefusalError, match="do not exclude their claims"):
                    evaluate_product(severity=leaked)


def assert_only_other_split_is_refused(tmp_path, rows, term, convert_claims):
    """Each severity dataset has a row per claim, and both models have the weights `decay`."""
    training, other = (split_policies(rows, seed) for seed in (0, 1))
    frames = {"training": training, "test": rows.drop(training.index).assign(decay=1.0)}
    for name, split in [("own", training), ("other", other)]:
        claims = split.loc[split.index.repeat(split.claims)].eval("amount = amount / claims")
        frames[name] = convert_claims(claims.assign(claims=1))
    for name, frame in frames.items():
        write_rows(tmp_path / "data/worker" / name / "part.parquet", frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client, formula = cluster.client, f"I(amount / claims) ~ {term}"
        frequency = client.fit("training", f"claims ~ {term}", weights="decay")
        own, leaked = (
            client.fit(name, formula, family="gamma", weights="claims * decay")
            for name in ("own", "other")
        )
        result = client.evaluate(frequency, dataset="test", severity=own)
        assert result["actual"] == pytest.approx(frames["test"].amount.sum())
        with pytest.raises(fewround.RefusalError, match="do not exclude their claims"):
            client.evaluate(frequency, dataset="test", severity=leaked)


@pytest.mark.parametrize("term", ["age + log(value)", "C(code)"])
def test_claims_dataset_with_float32_predictors(tmp_path, term):
    rows = create_regional_policies(40_000).eval("code = band + 10000000000")
    rows = rows.assign(decay=1.0, value=(rows.age * 1e6).astype(int))
    types = {"age": "float32", "value": "float32", "code": "float64"}
    assert_only_other_split_is_refused(tmp_path, rows, term, lambda x: x.astype(types))


@pytest.mark.parametrize("decay", [0.7, 0.01])
def test_row_per_claim_with_fractional_weights(tmp_path, decay):
    rows = create_regional_policies(40_000).assign(decay=decay)
    assert_only_other_split_is_refused(tmp_path, rows, "age", lambda x: x)


@pytest.mark.parametrize(("name", "label"), [("region", "NA"), ("band", -1)])
def test_claims_dataset_stores_the_missing_label(tmp_path, name, label):
    rows = create_regional_policies(40_000).assign(decay=1.0)
    rows[name] = rows[name].mask(rows.age > 60)
    term = f"C({name}, missing={label!r})"
    assert_only_other_split_is_refused(tmp_path, rows, term, lambda x: x.fillna({name: label}))


RECODED_PREDICTOR = pytest.mark.xfail(
    strict=True, raises=fewround.RefusalError, reason="Its hash sums differ, as in another split."
)


@pytest.mark.parametrize("label", ["A", pytest.param("B", marks=RECODED_PREDICTOR)])
def test_claims_frame_with_other_labels(label):
    rows = create_regional_policies()
    rows["region"] = rows.region.mask(rows.age > 60)
    training, test = rows[:3000], rows[3000:]
    frequency = fewround.fit(training.drop(columns="amount"), "claims ~ C(region, missing='NA')")
    claims = training.query("claims > 0").replace({"region": {"A": label}})
    formula = "I(amount / claims) ~ C(region, missing='unknown')"
    severity = fewround.fit(claims, **MEAN_COST | {"formula": formula})
    assert fewround.evaluate(frequency, test, severity=severity)["row_count"] == len(test)


@pytest.mark.parametrize("term", ["age", "1"])
def test_row_per_claim_of_another_stratified_split_is_a_leak(term):
    rows = create_policies(1)
    training, other = (split_policies(rows, seed) for seed in (0, 1))
    claims = other.loc[other.index.repeat(other.claims)].assign(claims=1)
    frequency, severity = (
        fewround.fit(training, f"claims ~ {term}"),
        fewround.fit(claims, **MEAN_COST),
    )
    with pytest.raises(fewround.RefusalError, match="do not exclude their claims"):
        fewround.evaluate(frequency, rows.drop(training.index), severity=severity)


def test_row_per_claim_with_only_a_stratum_in_common_is_a_leak():
    rows = create_policies(1).eval("age = age // 20")
    strata = rows.groupby(["claims", "age"])
    training, other = (strata.sample(frac=0.8, random_state=seed) for seed in (0, 1))
    claims = other.loc[other.index.repeat(other.claims)].assign(claims=1)
    frequency, severity = fewround.fit(training, "claims ~ age"), fewround.fit(claims, **MEAN_COST)
    with pytest.raises(fewround.RefusalError, match="do not exclude their claims"):
        fewround.evaluate(frequency, rows.drop(training.index), severity=severity)


@pytest.mark.parametrize("numeric_columns", [[], ["has_one_claim_at_most"]])
def test_frames_of_another_stratified_split_differ_in_a_text_column(numeric_columns):
    rows = create_regional_policies().eval("has_one_claim_at_most = 1 * (claims < 2)")
    rows = rows[["region", "claims", "amount", *numeric_columns]]
    training, other = (split_policies(rows, seed) for seed in (0, 1))
    frequency = fewround.fit(training.drop(columns="amount"), "claims ~ region")
    options, test = (
        MEAN_COST | {"formula": "I(amount / claims) ~ region"},
        rows.drop(training.index),
    )
    own, leaked = (fewround.fit(x.query("claims > 0"), **options) for x in (training, other))
    assert fewround.evaluate(frequency, test, severity=own)["row_count"] == len(test)
    with pytest.raises(fewround.RefusalError, match="do not exclude their claims"):
        fewround.evaluate(frequency, test, severity=leaked)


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


ONE_PREDECESSOR = pytest.mark.xfail(
    strict=True, raises=fewround.RefusalError, reason="A refit names only the previous snapshot."
)


@pytest.mark.parametrize("refit_count", [1, pytest.param(2, marks=ONE_PREDECESSOR)])
def test_earlier_severity_with_compact_manifest(tmp_path, refit_count):
    directory = tmp_path / "data/worker/motor"
    write_rows(directory / "first.parquet", create_policies(1))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        severity = cluster.client.fit("motor", where="claims > 0", **MEAN_COST)
        frequency = cluster.client.fit("motor", "claims ~ age")
        for seed in range(4, 4 + refit_count):
            write_rows(directory / f"{seed}.parquet", create_policies(seed))
            frequency = cluster.client.refit(frequency, commit=True, manifest="compact")
    result = fewround.evaluate(frequency, create_policies(3), severity=severity)
    assert result["actual"] == pytest.approx(create_policies(3).amount.sum())


def test_compact_manifest_hides_no_leak_through_a_removed_file(tmp_path):
    directory = tmp_path / "data/worker/motor"
    for seed in (1, 2):
        write_rows(directory / f"{seed}.parquet", create_policies(seed))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        severity = cluster.client.fit("motor", where="claims > 0", **MEAN_COST)
        frequency = cluster.client.fit("motor", "claims ~ age")
        (directory / "1.parquet").unlink()
        write_rows(directory / "3.parquet", create_policies(3))
        cluster.client.commit_dataset("motor", remove=["1.parquet"])
        frequency = cluster.client.refit(frequency, manifest="compact")
    with pytest.raises(fewround.RefusalError, match="do not exclude their claims"):
        fewround.evaluate(frequency, create_policies(1), severity=severity)


@pytest.mark.xfail(strict=True, raises=fewround.RefusalError, reason="only the number is rounded")
def test_large_integer_may_be_a_factor_in_one_model_only(tmp_path):
    training, directory = create_policies(1), tmp_path / "data/worker"
    training["tariff"] = np.resize([20240101, 20240401, 20241001], len(training))
    write_rows(directory / "training/part.parquet", training)
    write_rows(directory / "claims/part.parquet", training.query("claims > 0"))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        options = MEAN_COST | {"formula": "I(amount / claims) ~ tariff"}
        severity = cluster.client.fit("claims", **options)
        frequency = cluster.client.fit("training", "claims ~ C(tariff)")
    rows = create_policies(2).assign(tariff=training.tariff)
    actual = fewround.evaluate(frequency, rows, severity=severity)["actual"]
    assert actual == pytest.approx(rows.amount.sum())
