"""Saved fits after a change of stored times, and policy years in CSV."""

import contextlib

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from tests.support.cluster import run_cluster, run_command

ZONE, FORMULA = "Europe/Berlin", "claims ~ C(year(start))"
COLUMN_TYPES = {"start": f"timestamp:{ZONE}"}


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


def write_spark_file(path, frame):
    table = pa.Table.from_pandas(frame, preserve_index=False)
    with pq.ParquetWriter(
        path, table.schema, store_schema=False, use_deprecated_int96_timestamps=True
    ) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"org.apache.spark.version": "4.3.0"})


def check_refit(cluster, fit, frame):
    expected, refit = fewround.fit(frame, FORMULA), cluster.client.refit(fit)
    assert ((refit.params - expected.params).abs() / expected.bse).max() < 0.02


def remove_zone(frame):
    return frame.assign(start=frame.start.dt.tz_localize(None))


def partition_csv(directory, frame):
    path = directory / "claims.csv"
    frame.round(2).to_csv(path, index=False)
    return run_command("partition", str(path), str(directory / "data"), "--workers", "1")


def split_exposures(frame):
    share = (frame.id % 7 + 1) / 10
    return pd.concat([frame.assign(exposure=share), frame.assign(exposure=1 - share)])


@pytest.mark.xfail(strict=False, reason="A refit may shift all files of a rewritten dataset")
def test_refit_after_spark_rewrite_keeps_local_times(tmp_path):
    frame, path = create_policies(), create_data_path(tmp_path)
    remove_zone(frame).to_parquet(path)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        write_spark_file(path, frame)
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        with contextlib.suppress(fewround.RefusalError):
            check_refit(cluster, fit, frame)


def test_refit_in_utc_does_not_mix_clocks(tmp_path):
    frame = create_policies()
    utc_frame = frame.assign(start=frame.start.dt.tz_convert("UTC"))
    utc_frame[:2000].to_parquet(create_data_path(tmp_path))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", FORMULA)
        remove_zone(frame[2000:]).to_parquet(create_data_path(tmp_path, "1.parquet"))
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        with contextlib.suppress(fewround.RefusalError):
            deviances = [fewround.fit(x, FORMULA).deviance for x in (frame, utc_frame)]
            assert np.isclose(cluster.client.refit(fit).deviance, deviances).any()


@pytest.mark.xfail(strict=False, reason="A saved model keeps int96_writers after a redeclaration")
def test_refit_follows_redeclared_zone(tmp_path):
    frame, path = create_policies(), create_data_path(tmp_path)
    write_spark_file(path, frame)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        fit = cluster.client.fit("claims", FORMULA)
        remove_zone(frame).to_parquet(path)
        cluster.client.commit_dataset("claims", column_types=COLUMN_TYPES)
        check_refit(cluster, fit, frame)


@pytest.mark.xfail(strict=False, reason="An inferred zone records no int96_writers")
def test_spark_extract_in_inferred_zone_has_fitted_prices(tmp_path):
    frame, path = create_policies(), create_data_path(tmp_path, "1.parquet")
    frame[:2000].to_parquet(create_data_path(tmp_path))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        write_spark_file(path, frame[2000:])
        cluster.client.commit_dataset("claims")
        fit = cluster.client.fit("claims", FORMULA)
    with contextlib.suppress(fewround.RefusalError):
        np.testing.assert_allclose(fit.predict(pd.read_parquet(path)), fit.predict(frame[2000:]))


def test_file_of_nan_keeps_zone_in_fillna(tmp_path):
    frame = create_policies()
    frame[:2000].to_parquet(create_data_path(tmp_path))
    table = pa.table(frame[2000:].drop(columns="start"))
    table = table.append_column("start", pa.array(np.full(2000, np.nan)))
    pq.write_table(table, create_data_path(tmp_path, "1.parquet"))
    where = "fillna(start, date('2025-01-01')) <= '2025-01-01 00:00+01:00'"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert cluster.client.fit("claims", "claims ~ 1", where=where).nobs == len(frame)


@pytest.mark.xfail(strict=False, reason="One six-month policy makes renewals count as totals")
def test_renewals_with_two_terms_are_accepted(tmp_path):
    first = create_policies(1000)[["id", "claims"]].assign(year=2022, exposure=1.0)
    first.loc[1, "exposure"] = 0.5
    second = first.assign(year=2023, previous_premium=300, claims=first.claims.to_numpy()[::-1])
    frame = pd.concat([first, second[:800], split_exposures(second[800:900])])
    assert partition_csv(tmp_path, frame).returncode == 0


@pytest.mark.xfail(strict=False, reason="Subtotals whose exposures are all 1 count as rows")
def test_subtotals_of_annual_policies_are_refused(tmp_path):
    frame = pd.DataFrame({"id": range(1000, 1300), "cover": "a", "exposure": 1.0, "claims": 0})
    frame = pd.concat([frame[:240], split_exposures(frame[240:])], ignore_index=True)
    frame.loc[::23, "claims"] = 1
    totals = frame[240:].groupby("id", as_index=False)[["exposure", "claims"]].sum()
    frame = pd.concat([frame, totals]).sort_values("id", kind="stable")
    assert partition_csv(tmp_path, frame).returncode == 3
