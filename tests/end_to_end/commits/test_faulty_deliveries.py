"""Deliveries with missing claims, and a writer's temporary partition."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from tests.support.cluster import run_cluster


def write_file(root, path, **columns):
    target = root / "data" / "worker" / "motor" / path
    target.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), target)


def write_policies(root, path, seed, row_count=500, rate=0.2):
    generator = np.random.default_rng(seed)
    claims, ages = generator.poisson(rate, row_count), generator.uniform(18, 80, row_count)
    write_file(root, path, claims=claims, age=ages)


def test_claim_free_period_of_aggregated_rows_is_refused(tmp_path):
    generator = np.random.default_rng(0)
    claims = generator.poisson(generator.exponential(130, 66))
    write_file(tmp_path, "history.parquet", month=202401 + np.arange(66) // 6, claims=claims)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ C(month)")
        write_file(tmp_path, "december.parquet", month=[202412] * 6, claims=[0] * 6)
        cluster.client.create_dataset("motor", 1, row_identity="none")
        cluster.client.commit_dataset("motor")
        result = cluster.run_json("refit", fit.job_id, exit_code=None)
    assert result["status"] == "refused", result["changes"]["new_blocks"]
    assert result["reason"]["code"] == "separation"


def test_claim_free_month_in_inner_partitions_breaks_the_delivery_limit(tmp_path):
    def write_months(month_count, seed):
        for branch, month in np.ndindex(40, month_count):
            path = f"branch={branch}/month={month}/part-{branch:05}.parquet"
            write_policies(tmp_path, path, (seed, branch, month), rate=0.2 * (month < 3))

    write_policies(tmp_path, "branch=0/month=12/history.parquet", 0, row_count=640_000)
    write_months(3, seed=1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ age")
        write_months(4, seed=2)
        cluster.client.commit_dataset("motor", remove="*/part-*", expect_rows=720_000)
        process = cluster.run_command(
            "refit", fit.job_id, "--max-rate-change", "5%", exit_code=None
        )
    assert process.returncode == 3


def test_first_temporary_partition_of_a_year_does_not_refuse_a_fit(tmp_path):
    write_policies(tmp_path, "year=2023/month=12/part.parquet", 1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        write_policies(tmp_path, "year=2024/_tmp_month=1/part.parquet", 2)
        assert cluster.client.fit("motor", "claims ~ age").result.row_count == 500
