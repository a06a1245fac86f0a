"""The first commits that store a schema for a dataset of release 0.3.0."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.client.errors import CommitRefusedError
from fewround.errors import RefusalError
from tests.support.cluster import run_cluster
from tests.support.fixtures import FORMAT_2, read_result


@pytest.fixture
def cluster(tmp_path):
    for name in ("state", "data"):
        shutil.copytree(FORMAT_2 / name, tmp_path / name)
    with run_cluster(tmp_path / "data", tmp_path / "state") as running:
        running.client.commit_dataset("claims", expect_rows=1600)
        yield running


def read_policies(cluster):
    return pq.ParquetFile(cluster.data_root / "first/claims/year=2031/b.parquet").read().to_pandas()


def refit_stored(cluster, name):
    stored = read_result(name, FORMAT_2)
    refit = cluster.client.refit(stored["job_id"])
    assert list(refit.params.index) == [entry["name"] for entry in stored["coefficients"]]
    return refit


def test_unused_column_that_does_not_convert_commits_once_it_is_declared_text(cluster):
    frame = read_policies(cluster)
    path = cluster.data_root / "first/claims/year=2031/night-{}.parquet"
    for night in (1, 2):
        frame = frame.assign(policy_id=frame.policy_id + 10**9, bonus_class="unknown")
        frame.to_parquet(str(path).format(night))
        if night == 1:
            with pytest.raises(CommitRefusedError, match="--column-type bonus_class=TYPE"):
                cluster.client.commit_dataset("claims", expect_rows=2000)
            words = ("--expect-rows", "2000", "--column-type", "bonus_class=text")
            cluster.run_command("dataset", "commit", "claims", *words)
        cluster.client.commit_dataset("claims", expect_rows=1600 + 400 * night)
        assert refit_stored(cluster, "gaussian").nobs == 1600 + 400 * night


def test_refit_keeps_the_slope_of_a_column_that_is_now_categorical(cluster):
    frame = read_policies(cluster)
    for path in cluster.data_root.glob("*/claims/*/*.parquet"):
        path.unlink()
    frame = frame.assign(year=2030 + frame.index % 3).astype({"year": "category"})
    pq.write_table(pa.Table.from_pandas(frame), cluster.data_root / "first/claims/all.parquet")
    outcome = cluster.client.commit_dataset("claims", expect_rows=400, remove="year=*")
    assert outcome["column_types"]["year"] == "categorical number"
    assert "year" in refit_stored(cluster, "gaussian").params
    with pytest.raises(RefusalError, match="categorical of numbers"):
        cluster.client.fit("claims", "claim_count ~ year")
