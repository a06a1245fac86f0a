"""The zone of a file without times."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

from tests.support.cluster import run_cluster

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


def test_file_of_nan_keeps_zone_in_fillna(tmp_path):
    frame = create_policies()
    frame[:2000].to_parquet(create_data_path(tmp_path))
    table = pa.table(frame[2000:].drop(columns="start"))
    table = table.append_column("start", pa.array(np.full(2000, np.nan)))
    pq.write_table(table, create_data_path(tmp_path, "1.parquet"))
    where = "fillna(start, date('2025-01-01')) <= '2025-01-01 00:00+01:00'"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert cluster.client.fit("claims", "claims ~ 1", where=where).nobs == len(frame)
