"""`rescaled_columns` lists no column of a correct delivery."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from tests.support.cluster import run_cluster


def write_file(root, path, generator, values):
    target = root / "data" / "worker" / "motor" / path
    target.parent.mkdir(parents=True, exist_ok=True)
    claims, ids = generator.poisson(1, len(values)), generator.integers(2**60, size=len(values))
    pq.write_table(pa.table({"id": ids, "claims": claims, "x": values}), target)


def list_rescaled_columns(cluster, fit):
    words = ("refit", fit.job_id, "--commit", "--max-rate-change", "10%")
    return cluster.run_json(*words, exit_code=None)["changes"]["new_blocks"].get("rescaled_columns")


def test_600_files_of_two_products_are_not_rescaled(tmp_path):
    generator = np.random.default_rng(0)

    def write_month(month):
        for branch in range(300):
            for product, maximum in ("bicycles", 1000), ("trucks", 400_000):
                path = f"month={month}/branch={branch}/{product}.parquet"
                write_file(tmp_path, path, generator, generator.uniform(0, maximum, 50))

    write_month(1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ x")
        write_month(2)
        assert not list_rescaled_columns(cluster, fit)


def test_first_day_of_a_year_is_not_rescaled_after_a_partial_year(tmp_path):
    generator = np.random.default_rng(0)
    write_file(tmp_path, "history.parquet", generator, generator.integers(32, 366, 100_000))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ x")
        write_file(tmp_path, "january-1.parquet", generator, [1] * 1500)
        assert not list_rescaled_columns(cluster, fit)
