"""The rows of the datasets, and their pooled fits by statsmodels."""

import shutil

import numpy as np
import pandas as pd
import pyarrow as pa
import statsmodels.api as sm
from deltalake import DeltaTable, write_deltalake
from upgrades.nodes import WORKERS

FILE_ROW_COUNT = 20_000
MODELS = {
    "frequency": {
        "formula": "claim_count ~ C(region) + C(month) + vehicle_age",
        "exposure": "exposure",
    },
    "severity": {
        "formula": "I(claim_amount / claim_count) ~ C(region) + vehicle_age",
        "family": "gamma",
        "weights": "claim_count",
        "where": "claim_count > 0",
    },
}


def generate_rows(generator, part_index):
    count = FILE_ROW_COUNT
    region_indices, ages = generator.integers(4, size=count), generator.integers(20, size=count)
    exposures = generator.uniform(0.2, 1, count)
    claim_counts = generator.poisson(exposures * np.exp(-0.5 + 0.1 * region_indices - 0.02 * ages))
    return pd.DataFrame(
        {
            "policy_id": part_index * count + np.arange(count),
            "region": np.array(["east", "north", "south", "west"])[region_indices],
            "vehicle_age": ages,
            "exposure": exposures,
            "claim_count": claim_counts,
            "claim_amount": generator.gamma(2 * claim_counts, 500 + 50 * region_indices),
        }
    )


def measure_drift(document, rows, model_name):
    """Return the largest difference from the pooled fit, in standard errors, after checking it."""
    formula = MODELS[model_name]["formula"]
    if model_name == "frequency":
        model = sm.GLM.from_formula(
            formula, rows, family=sm.families.Poisson(), exposure=rows.exposure
        )
    else:
        rows, family = rows[rows.claim_count > 0], sm.families.Gamma(sm.families.links.Log())
        model = sm.GLM.from_formula(formula, rows, family=family, var_weights=rows.claim_count)
    pooled = model.fit(tol=1e-10)
    coefficients = pd.DataFrame(document["coefficients"]).set_index("name")
    assert set(coefficients.index) == set(pooled.params.index), coefficients
    drift = ((coefficients.estimate - pooled.params) / pooled.bse).abs().max()
    assert drift <= 0.01, f"The drift is {drift} standard errors"
    assert (coefficients.standard_error / pooled.bse - 1).abs().max() <= 0.01, coefficients
    return drift


class Files:
    """Plain files in monthly partitions, with two replicas or with worker-local paths."""

    def __init__(self, data_root, name, has_local_paths):
        self.name, self._data_root, self._has_local_paths = name, data_root, has_local_paths
        self._generator, self._rows = np.random.default_rng(list(name.encode())), {}
        self.create_options = ["--workers", 3]
        self.create_options += ["--worker-local-paths"] if has_local_paths else ["--replicas", 2]

    def get_rows(self):
        return pd.concat(self._rows.values(), ignore_index=True)

    def append_month(self, month):
        for index in range(3):
            self.write_file(month, index)

    def write_file(self, month, index):
        rows = generate_rows(self._generator, index)
        self._rows[month, index] = rows.assign(month=month)
        for path in self._list_paths(month, index):
            path.parent.mkdir(parents=True, exist_ok=True)
            rows.to_parquet(path)

    def remove_file(self, month, index):
        del self._rows[month, index]
        for path in self._list_paths(month, index):
            path.unlink()

    def _list_paths(self, month, index):
        holders = [WORKERS[index]] + ([] if self._has_local_paths else [WORKERS[index - 1]])
        path = f"{self.name}/month={month}/part-{0 if self._has_local_paths else index}.parquet"
        return [self._data_root / holder / path for holder in holders]


class DeltaTables:
    """One table with a replica on a second worker, or two tables that are shards."""

    def __init__(self, data_root, name, is_sharded):
        self.name, self._generator = name, np.random.default_rng(list(name.encode()))
        directories = [data_root / worker / name for worker in WORKERS[:2]]
        self._tables = directories if is_sharded else directories[:1]
        self._replicas = directories[len(self._tables) :]
        self.create_options = ["--workers", 2, "--replicas", 1 + len(self._replicas)]

    def get_rows(self):
        frames = [DeltaTable(path).to_pandas() for path in self._tables]
        return pd.concat(frames, ignore_index=True)

    def list_version_options(self):
        tables = map(DeltaTable, self._tables)
        return [f"--table-version={table.metadata().id}={table.version()}" for table in tables]

    def append_month(self, month):
        for index, path in enumerate(self._tables):
            rows = pa.table(generate_rows(self._generator, index).assign(month=month))
            write_deltalake(path, rows, mode="append", partition_by=["month"])
        self._copy_to_replicas()

    def delete_rows(self, month):
        for path in self._tables:
            DeltaTable(path).delete(f"month = '{month}' AND policy_id % 100 = 0")
        self._copy_to_replicas()

    def _copy_to_replicas(self):
        for replica in self._replicas:
            shutil.copytree(self._tables[0], replica, dirs_exist_ok=True)
