"""A local cluster whose workers have no files of their own, and rows for its shared locations."""

import io
import shutil
from contextlib import contextmanager

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import statsmodels.api as sm
import statsmodels.formula.api as smf

from fewround import CommitRefusedError
from tests.support.cluster import run_cluster

FORMULA = "claims ~ age + C(region)"


def create_rows(month, row_count=4000, seed=0):
    random = np.random.default_rng([month, seed])
    age, exposure = random.integers(0, 20, row_count), random.uniform(0.5, 1, row_count)
    return pa.table(
        {
            "policy_id": np.arange(row_count),
            "month": np.full(row_count, month),
            "region": random.choice(["north", "south", "west"], row_count),
            "age": age,
            "exposure": exposure,
            "claims": random.poisson(exposure * np.exp(-1 - 0.03 * age + 0.02 * (month % 12))),
        }
    )


def encode_parquet(table, **options):
    content = io.BytesIO()
    pq.write_table(table, content, **options)
    return content.getvalue()


def check_estimate(estimate, row_count, rows, formula=FORMULA, exposure="exposure"):
    """Assert that `estimate`, by coefficient, is that of statsmodels on the Arrow table `rows`."""
    frame = rows.to_pandas()
    family = sm.families.Poisson()
    expected = smf.glm(formula, frame, family=family, exposure=frame[exposure]).fit(tol=1e-12)
    assert row_count == len(frame)
    assert set(estimate.keys()) == set(expected.params.index)
    assert ((pd.Series(estimate) - expected.params).abs() / expected.bse).max() < 0.01


def check_fit(cluster, dataset, rows, formula=FORMULA, **options):
    fit = cluster.client.fit(dataset, formula, exposure="exposure", **options)
    check_estimate(fit.params, fit.document["row_count"], rows, formula)
    return fit


def get_obstacle(cluster, dataset, **options):
    """Return the code and the message of a commit's only obstacle."""
    with pytest.raises(CommitRefusedError) as refusal:
        cluster.client.commit_dataset(dataset, **{"availability_timeout": 0} | options)
    [obstacle] = refusal.value.outcome["obstacles"]
    return obstacle["code"], obstacle["message"]


def list_copies(cluster, worker, dataset):
    return list((cluster.get_node(worker).state_directory / "shared" / dataset).glob("copies/*"))


def erase_workers(cluster, names=None):
    """Restart workers with empty disks."""
    for name in names or cluster.worker_names:
        cluster.kill(name)
        shutil.rmtree(cluster.get_node(name).state_directory / "shared", ignore_errors=True)
    cluster.recover()


@contextmanager
def run_shared_cluster(directory, allowed_locations, worker_count=3, **options):
    for number in range(worker_count):
        (directory / "data" / f"worker-{number}").mkdir(parents=True)
    arguments = directory / "data", directory / "state"
    with run_cluster(*arguments, allowed_locations=allowed_locations, **options) as cluster:
        yield cluster
