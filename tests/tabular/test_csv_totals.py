"""Rows of totals are refused at any position, and data with similar labels is not."""

import numpy as np
import pandas as pd
import pytest

from fewround.errors import RefusalError
from fewround.tabular.table_files import read_table


def create_cells(seed):
    generator = np.random.default_rng(seed)
    cells = pd.MultiIndex.from_product([list("ABC"), list("wxyz")], names=["region", "band"])
    values = {"exposure": generator.uniform(5, 90, 12), "claims": generator.poisson(4, 12)}
    return pd.DataFrame(values, cells).reset_index()


@pytest.mark.parametrize("label", ["Total", "All", ""])
@pytest.mark.parametrize(
    "levels", [[["region", "band"]], [["band"]], [["region", "band"], ["band"]]]
)
@pytest.mark.parametrize("seed", range(3))
def test_totals_are_refused_in_any_row_order(tmp_path, label, levels, seed):
    parts = [cells := create_cells(seed)]
    for names in levels:
        labelled = cells.assign(**dict.fromkeys(names, label))
        parts.append(labelled.groupby(["region", "band"], as_index=False).sum())
    frame = pd.concat(parts[::-1]).round(2)
    frame = frame.sample(frac=1, random_state=seed) if seed else frame
    frame.to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(RefusalError, match=r"totals|the last row"):
        read_table(tmp_path / "a.csv")


@pytest.mark.parametrize("label", ["Total", "Total loss", ""])
@pytest.mark.parametrize("period", [2, 3, 4, 12])
def test_observations_with_the_label_of_a_total_are_read(tmp_path, label, period):
    for seed in range(30):
        covers = np.where(np.arange(12) % period, "Partial", label)
        frame = create_cells(seed).assign(cover=covers, year=2024, policies=1)
        frame.to_csv(tmp_path / "a.csv", index=False)
        assert len(read_table(tmp_path / "a.csv")) == len(frame)


def test_small_integers_whose_sums_match_by_chance_are_read(tmp_path):
    frame = pd.DataFrame({"years": [*range(13), *range(4, 11), 8, 10, 11]})
    frame["second_age"] = [*range(30, 43), *[None] * 10]
    frame = frame.assign(exposure=0.5, year=2024).sample(frac=1, random_state=0)
    frame.to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == len(frame)


@pytest.mark.parametrize("seed", range(5))
def test_unsorted_subtotals_of_one_column_are_refused_beside_means(tmp_path, seed):
    cells = create_cells(seed).round(2).assign(year=2024)
    functions = {"exposure": "sum", "claims": "mean", "year": "mean"}
    frame = pd.concat([cells, cells.groupby("region", as_index=False).agg(functions)])
    frame.sample(frac=1, random_state=seed).to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(RefusalError, match="totals"):
        read_table(tmp_path / "a.csv")


@pytest.mark.parametrize("state_count", [6, 50])
@pytest.mark.parametrize("layout", ["complete", "partial", "two_keys", "numeric_key", "shuffled"])
@pytest.mark.parametrize("seed", range(4))
def test_subtotals_apart_from_their_groups_are_refused(tmp_path, state_count, layout, seed):
    generator = np.random.default_rng(seed)
    states = np.arange(state_count).repeat(2)
    exposure = generator.lognormal(6, 1.2, state_count)[states] * generator.lognormal(
        0, 0.5, len(states)
    )
    rows = pd.DataFrame({"state": states, "year": 2024, "cover": ["basic", "full"] * state_count})
    rows = rows.assign(exposure=exposure, claims=generator.poisson(0.08 * exposure))
    if layout == "two_keys":
        rows = rows.assign(state=states // 2, year=2024 + states % 2)
    if layout != "numeric_key":
        rows["state"] = rows["state"].map("S{}".format)
    totals = rows.groupby(["state", "year"], as_index=False)[["exposure", "claims"]].sum()
    table = pd.concat([rows, totals[::2] if layout == "partial" else totals])
    table = table.assign(frequency=table["claims"] / table["exposure"]).round(2)
    table = table.sample(frac=1, random_state=seed) if layout == "shuffled" else table
    table.to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(RefusalError, match="totals"):
        read_table(tmp_path / "a.csv")
    rows.replace({"cover": {"full": None}}).to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == len(rows)


@pytest.mark.xfail(strict=True, reason="So few terms can match by chance.")
def test_subtotals_of_four_values_are_refused(tmp_path):
    rows = ["state,cover,claims", "A,basic,1", "A,full,2", "B,basic,4", "B,full,1", "A,,3", "B,,5"]
    (tmp_path / "a.csv").write_text("\n".join(rows))
    with pytest.raises(RefusalError, match="totals"):
        read_table(tmp_path / "a.csv")


def test_running_claim_count_beside_mostly_empty_amounts_is_read(tmp_path):
    claims = np.random.default_rng(6).poisson(0.05, (20_000, 5))
    frame = pd.DataFrame({"prior_claims": (claims.cumsum(axis=1) - claims).ravel()})
    frame["amount"] = np.where(claims.ravel(), 900.5, np.nan)
    frame.to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == len(frame)


def test_policy_years_with_split_renewals_are_not_totals(tmp_path):
    first = pd.DataFrame({"policy": np.arange(200), "year": 2023, "exposure": 1.0})
    second = first.assign(year=2024, previous_premium=first["policy"] * 1.5)
    parts = [second[:20].assign(exposure=exposure) for exposure in (0.25, 0.75)]
    pd.concat([first, second[20:], *parts]).to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == 420


def test_adjacent_parts_of_equal_policy_years_are_not_subtotals(tmp_path):
    shares = np.random.default_rng(1).uniform(0.1, 0.9, 50).round(2)
    first = pd.DataFrame({"policy": np.arange(50), "year": 2023, "exposure": 1.0})
    parts = [first.assign(year=2024, exposure=x, premium=300) for x in (shares, 1 - shares)]
    table = pd.concat([first, *(x[:40] for x in parts)]).sort_values(["policy", "year"])
    table.to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == 130


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="Equal parts resemble a subtotal's.")
def test_adjacent_halves_of_policy_years_are_not_subtotals(tmp_path):
    first = pd.DataFrame({"policy": np.arange(50), "year": 2023, "exposure": 1.0})
    half = first.assign(year=2024, exposure=0.5, premium=300)[:40]
    table = pd.concat([first, half, half]).sort_values(["policy", "year"])
    table.to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == 130


def test_equal_sums_count_beside_another_summed_column(tmp_path):
    exposure = [1.5, 2.25, 3.0, 4.5, 5.75, 6.0]
    rows = pd.DataFrame({"state": list("AAABBB"), "cover": list("xyzxyz"), "exposure": exposure})
    rows["claims"] = [1, 2, 4, 4, 2, 1]
    totals = rows.groupby("state", as_index=False)[["exposure", "claims"]].sum()
    other = pd.DataFrame({"state": list("CD"), "cover": "x", "exposure": [0.3, 0.4], "claims": 3})
    pd.concat([rows, totals, other]).to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(RefusalError, match="totals"):
        read_table(tmp_path / "a.csv")


def create_split_policies(durations, claim_rate, seed):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame({"policy": 1000 + np.arange(len(durations)), "year": 2024, "premium": 300})
    first = generator.uniform(0.1, 0.4, len(rows)).round(2)
    rows = pd.concat([rows.assign(exposure=first), rows.assign(exposure=durations - first)])
    return rows.assign(claims=generator.poisson(claim_rate * rows["exposure"])).round(2)


@pytest.mark.parametrize("claim_rate", [0, 0.2])
@pytest.mark.parametrize("year", [2024, None])
def test_equal_subtotals_of_policies_with_few_claims_are_refused(tmp_path, claim_rate, year):
    rows = create_split_policies(np.ones(60), claim_rate, 0)
    totals = rows.groupby("policy", as_index=False)[["exposure", "claims"]].sum()
    pd.concat([totals[:30].assign(year=year), rows]).to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(RefusalError, match="totals"):
        read_table(tmp_path / "a.csv")


@pytest.mark.parametrize("order", [["year", "policy"], ["policy", "year"]])
def test_policy_years_with_other_claims_than_their_renewals_are_read(tmp_path, order):
    first, second = (create_split_policies(np.resize([1, 1, 0.5], 60), 0.2, x) for x in (0, 1))
    first = first.groupby("policy", as_index=False)[["exposure", "claims"]].sum()
    table = pd.concat([first.assign(year=2023), second[second["policy"] < 1050]])
    table.sort_values(order).to_csv(tmp_path / "a.csv", index=False)
    assert len(read_table(tmp_path / "a.csv")) == 160


@pytest.mark.parametrize("policy_count", [200, 600])
def test_column_that_is_no_sum_does_not_hide_varying_subtotals(tmp_path, policy_count):
    generator = np.random.default_rng(0)
    rows = pd.DataFrame({"policy": np.r_[:policy_count, :200] + 1000, "cover": "a"})
    rows["premium"] = generator.uniform(100, 900, len(rows)).round(2)
    totals = rows[rows.policy < 1200].groupby("policy", as_index=False).premium.sum()
    frame = pd.concat([rows, totals]).sort_values("policy", kind="stable")
    frame["discount"] = 10 * (generator.random(len(frame)) < 0.15)
    frame.drop(columns=["policy"] * (policy_count == 200)).to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(RefusalError, match="subtotals"):
        read_table(tmp_path / "a.csv")
