"""The unit of a sparse column whose fitted rows have a large placeholder."""

import numpy as np
import pandas as pd

from tests.support.cluster import run_cluster


def create_rows(seed, row_count=20_000):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame({"age": generator.uniform(18, 80, row_count)})
    has_trailer = generator.random(row_count) < 0.03
    rows["trailer_value"] = generator.uniform(200, 900, row_count) * has_trailer
    rows["claims"] = generator.poisson(0.2, row_count)
    return rows


def test_delivery_without_placeholders_is_not_rescaled(tmp_path):
    directory = tmp_path / "data" / "worker" / "motor"
    directory.mkdir(parents=True)
    rows = create_rows(1)
    rows.loc[::400, "trailer_value"] = 99_999_999
    rows.to_parquet(directory / "old.parquet", index=False)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("motor", "claims ~ age + log1p(trailer_value)")
        create_rows(2).to_parquet(directory / "new.parquet", index=False)
        arguments = ("refit", fit.job_id, "--commit", "--max-delivery-ratio", "1.5")
        result = cluster.run_json(*arguments, exit_code=None)
    assert not result["changes"]["new_blocks"].get("rescaled_columns")
