"""Known issues: a variant of ordered partitions."""

import pandas as pd
import pytest

from tests.support.cluster import run_cluster
from tests.support.fits import create_policies


def mark_open(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=False, reason=reason), id="trigger")


def mark_control(value):
    return pytest.param(value, id="control")


def write_frame(frame, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    frame.to_parquet(path)


@pytest.mark.parametrize(
    "is_ordered", [mark_control(False), mark_open(True, "Padded digits have an unstored order")]
)
def test_partition_of_calendar_months_is_compared(tmp_path, is_ordered):
    months = [f"{month:02}" for month in range(1, 13)]
    frame = create_policies(3000).assign(period=pd.Categorical(months * 250, months, is_ordered))
    frame.to_parquet(tmp_path / "data/w0/claims", partition_cols=["period"], index=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", "claims ~ age", where="period >= '07'")
    assert fit.result.row_count == 1500
