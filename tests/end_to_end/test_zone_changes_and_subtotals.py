"""The zone of a file without times, and policy years in CSV."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.cluster import run_cluster, run_command

ZONE = "Europe/Berlin"


def create_policies(row_count=4000):
    generator = np.random.default_rng(1)
    starts = pd.date_range("2022-04-01", "2024-10-01", freq="QS", tz=ZONE, unit="us")
    starts = starts[generator.integers(len(starts), size=row_count)]
    claims = generator.poisson(np.exp(0.4 * (starts.year - 2023)))
    frame = pd.DataFrame({"id": np.arange(row_count), "start": starts, "claims": claims})
    return frame.assign(amount=generator.gamma(2.0 * claims, 500.0))


def create_data_path(directory, name="0.parquet"):
    (directory / "data/worker/claims").mkdir(parents=True, exist_ok=True)
    return directory / "data/worker/claims" / name


def partition_csv(directory, frame):
    path = directory / "claims.csv"
    frame.round(2).to_csv(path, index=False)
    return run_command("partition", path, directory / "data", "--workers", "1", exit_code=None)


def split_exposures(frame):
    share = (frame.id % 7 + 1) / 10
    return pd.concat([frame.assign(exposure=share), frame.assign(exposure=1 - share)])


def test_file_of_nan_keeps_zone_in_fillna(tmp_path):
    frame = create_policies()
    frame[:2000].to_parquet(create_data_path(tmp_path))
    table = pa.table(frame[2000:].drop(columns="start"))
    table = table.append_column("start", pa.array(np.full(2000, np.nan)))
    pq.write_table(table, create_data_path(tmp_path, "1.parquet"))
    where = "fillna(start, date('2025-01-01')) <= '2025-01-01 00:00+01:00'"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert cluster.client.fit("claims", "claims ~ 1", where=where).nobs == len(frame)


def test_renewals_with_two_terms_are_accepted(tmp_path):
    first = create_policies(1000)[["id", "claims"]].assign(year=2022, exposure=1.0)
    first.loc[1, "exposure"] = 0.5
    second = first.assign(year=2023, previous_premium=300, claims=first.claims.to_numpy()[::-1])
    frame = pd.concat([first, second[:800], split_exposures(second[800:900])])
    assert partition_csv(tmp_path, frame).returncode == 0


def test_subtotals_of_annual_policies_are_refused(tmp_path):
    frame = pd.DataFrame({"id": range(1000, 1300), "cover": "a", "exposure": 1.0, "claims": 0})
    frame = pd.concat([frame[:240], split_exposures(frame[240:])], ignore_index=True)
    frame.loc[::23, "claims"] = 1
    totals = frame[240:].groupby("id", as_index=False)[["exposure", "claims"]].sum()
    frame = pd.concat([frame, totals]).sort_values("id", kind="stable")
    assert partition_csv(tmp_path, frame).returncode == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they equal a year of renewals")
def test_constant_subtotals_with_their_own_code_are_refused(tmp_path):
    frame = pd.DataFrame({"id": range(1000, 1300), "year": 2024, "exposure": 1.0, "claims": 0})
    frame = pd.concat([frame[:240], split_exposures(frame[240:])], ignore_index=True)
    frame.loc[:239:23, "claims"] = 1
    totals = frame[240:].groupby("id", as_index=False)[["exposure", "claims"]].sum()
    frame = pd.concat([frame.assign(cover="a"), totals.assign(year=9999)])
    assert partition_csv(tmp_path, frame).returncode == 3
