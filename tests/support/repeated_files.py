"""A dataset on a cluster with the workers w0 and w1, and tables with and without an identifier."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.client.errors import CommitRefusedError

ROW_COUNT = 2000


class Site:
    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name

    def get_path(self, path, worker="w0"):
        file = self.cluster.data_root / worker / self.name / path
        file.parent.mkdir(parents=True, exist_ok=True)
        return file

    def write_file(self, path, table, worker="w0", **options):
        pq.write_table(table, self.get_path(path, worker), **options)

    def commit_tables(self, tables, **settings):
        for index, table in enumerate(tables):
            self.write_file(f"part-{index}", table, f"w{index % 2}")
        self.cluster.client.create_dataset(self.name, 2, **settings)
        return self.commit()

    def commit(self, **options):
        return self.cluster.client.commit_dataset(self.name, **options)["row_count"]

    def create_delivery(self, name, *paths, worker="w0", options=()):
        """Return the file of a delivery that adds `paths`."""
        directory = self.cluster.data_root / worker / self.name
        output = self.cluster.state_directory / f"{self.name}-{name}.jsonl"
        words = ["--dataset", self.name, "--name", name, "--output", output, *options]
        self.cluster.run_command("delivery", "create", directory, *paths, *words)
        return output

    def expect_refusal(self, code="repeated_rows", **options):
        with pytest.raises(CommitRefusedError) as refusal:
            self.commit(**options)
        (obstacle,) = refusal.value.outcome["obstacles"]
        assert obstacle["code"] == code
        return obstacle


def create_policies(seed, loaded_at=0):
    generator = np.random.default_rng(seed)
    return pa.table(
        {
            "policy_id": seed * ROW_COUNT + np.arange(ROW_COUNT),
            "claims": generator.poisson(0.2, ROW_COUNT),
            "exposure": generator.random(ROW_COUNT).astype(np.float32),
            "area": generator.choice(["A", "B", "é", None], ROW_COUNT).tolist(),
            "loaded_at": np.full(ROW_COUNT, loaded_at, "datetime64[s]"),
        }
    )


def create_cells(seed, row_count=ROW_COUNT):
    """Rows without an identifier: every table has the same 36 distinct rows."""
    generator = np.random.default_rng(seed)
    return pa.table(
        {
            "claims": generator.integers(3, size=row_count),
            "exposure": generator.choice([0.25, 1.0, np.nan], row_count),
            "area": generator.choice(["A", "B", "é", None], row_count).tolist(),
        }
    )
