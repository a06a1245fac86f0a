"""A refit's comparison with its previous fit: units, converted responses and new periods."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_cluster


def create_rows(seed=1, row_count=20_000):
    """Only `claims` and `amount` depend on `seed`."""
    generator = np.random.default_rng(0)
    rows = pd.DataFrame({"age": generator.integers(18, 80, row_count)})
    rows["area"] = generator.choice(list("ABCD"), row_count)
    rows["fuel"] = generator.choice(["diesel", "petrol"], row_count)
    rows["months"] = generator.integers(1, 13, row_count)
    generator = np.random.default_rng(seed)
    rows["claims"] = generator.poisson(0.2 * rows.months / 12)
    rows["amount"] = generator.gamma(2 * rows.claims, 500)
    return rows


def write_rows(root, name, rows):
    directory = root / "data" / "worker" / "motor"
    directory.mkdir(parents=True, exist_ok=True)
    rows.to_parquet(directory / f"{name}.parquet", index=False)


def refit_delivery(root, formula, old_rows, new_rows):
    """Return `changes.new_blocks` of the refit that adds `new_rows`."""
    write_rows(root, "old", old_rows.assign(delivery=0))
    with run_cluster(root / "data", root / "state") as cluster:
        fit = cluster.client.fit("motor", formula, exposure="months")
        write_rows(root, "new", new_rows.assign(delivery=1))
        words = ("refit", fit.job_id, "--commit", "--max-delivery-ratio", "1.5")
        return cluster.run_json(*words, exit_code=None)["changes"]["new_blocks"]


def compute_rate_change(root, total, rate, **options):
    write_rows(root, "old", create_rows())
    with run_cluster(root / "data", root / "state") as cluster:
        client = cluster.client
        first = client.fit("motor", f"{total} ~ age", exposure="months", **options)
        second = client.fit("motor", f"{rate} ~ age", weights="months", previous=first, **options)
    return second.result.changes.rate_change


@pytest.mark.parametrize("share", [0.05, 0.03])
def test_sparse_column_in_thousands_is_rescaled(tmp_path, share):
    generator, frames = np.random.default_rng(9), [create_rows(1), create_rows(2)]
    for frame, unit in zip(frames, (1, 0.001), strict=True):
        has_trailer = generator.random(len(frame)) < share
        frame["trailer_value"] = generator.uniform(10_000, 20_000, len(frame)) * has_trailer * unit
    new_blocks = refit_delivery(tmp_path, "claims ~ age + trailer_value", *frames)
    assert new_blocks.get("rescaled_columns") == ["trailer_value"]


@pytest.mark.parametrize("maximum", [1e6, np.inf])
def test_finite_power_of_an_infinite_column_is_fitted(maximum):
    rows = create_rows().assign(years_since_claim=np.resize([1, 2, 5, maximum], 20_000))
    assert fewround.fit(rows, "claims ~ I(0.5 ** years_since_claim)").result.row_count == len(rows)


@pytest.mark.parametrize("trend", [1.004, 1.02])
def test_total_is_converted_to_a_trended_rate(tmp_path, trend):
    rate = f"I({trend} * amount / months)"
    change = compute_rate_change(tmp_path, "amount", rate, family="tweedie", power=1.5)
    assert change == pytest.approx(trend - 1, abs=0.04)


@pytest.mark.parametrize("divisor", ["months", "(months / 12)"])
def test_count_is_converted_by_the_divisor_of_the_rate(tmp_path, divisor):
    change = compute_rate_change(tmp_path, "claims", f"I(claims / {divisor})")
    assert change == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("first_day", [15, 19])
def test_next_day_first_date_is_added(tmp_path, first_day):
    labels = [f"{first_day + index}012031" for index in range(4)]
    frames = [create_rows(seed).assign(date=x) for seed, x in enumerate(labels, 1)]
    write_rows(tmp_path, "old", pd.concat(frames[:-1]))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ period(date, format='%d%m%Y')")
        write_rows(tmp_path, "new", frames[-1])
        cluster.client.commit_dataset("motor")
        assert len(cluster.client.refit(fit).params) == len(labels)


@pytest.mark.parametrize("extra_day_count", [1, 0])
def test_new_month_with_three_expected_claims_is_merged(tmp_path, extra_day_count):
    rows = create_rows().assign(month=np.resize([203101, 203102], 20_000))
    days = np.random.default_rng(0).geometric(0.15, len(rows)) + extra_day_count
    write_rows(tmp_path, "old", rows.assign(benefit_days=rows.claims * days))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "benefit_days ~ C(month)", family="tweedie", power=1.5)
        write_rows(tmp_path, "new", rows[:30].assign(month=203103, benefit_days=0))
        cluster.client.commit_dataset("motor")
        assert cluster.client.refit(fit).result.merged_levels


@pytest.mark.parametrize("dropped_columns", [[], ["rate"]])
def test_replaced_rate_column_is_converted_to_a_count(tmp_path, dropped_columns):
    rows = create_rows().eval("rate = claims / months")
    write_rows(tmp_path, "old", rows.drop(columns="claims"))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        first = cluster.client.fit("motor", "rate ~ age", weights="months")
        write_rows(tmp_path, "old", rows.drop(columns=dropped_columns))
        cluster.client.commit_dataset("motor", remove=["old.parquet"], expect_rows=len(rows))
        second = cluster.client.fit("motor", "claims ~ age", exposure="months", previous=first)
    assert second.result.changes.rate_change == pytest.approx(0, abs=1e-3)
