"""The delivery limit on a real cluster, with more new files than parts."""

import numpy as np
import pyarrow as pa
import pytest

from tests.end_to_end.portfolio import write_table
from tests.support.cluster import run_cluster


@pytest.mark.parametrize("suffix", ["", "/product={}"], ids=["last", "middle"])
def test_claim_free_month_in_a_middle_directory_breaks_the_limit(tmp_path, suffix):
    def write_policies(path, seed, row_count, rate):
        generator = np.random.default_rng(seed)
        claims, ages = generator.poisson(rate, row_count), generator.uniform(18, 80, row_count)
        write_table(pa.table({"claims": claims, "age": ages}), root / path)

    def write_months(month_count, seed):
        for branch, month, product in np.ndindex(40, month_count, 2):
            directory = f"branch={branch}/month={month}{suffix.format(product)}"
            path = f"{directory}/part-{branch:05}-{product}.parquet"
            write_policies(path, (seed, branch, month, product), 250, 0.2 * (month < 3))

    root = tmp_path / "data/w0/motor"
    write_policies(f"branch=0/month=12{suffix.format(0)}/history.parquet", 0, 640_000, 0.2)
    write_months(3, seed=1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ age")
        write_months(4, seed=2)
        cluster.client.commit_dataset("motor", remove=["*/part-*"], expect_rows=720_000)
        options = ["--max-rate-change", "5%"]
        assert cluster.run_command("refit", fit.job_id, *options, exit_code=None).returncode == 3
