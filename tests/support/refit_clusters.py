"""A dataset with an old and a new delivery on a real cluster, and its pooled fit."""

import numpy as np
import pandas as pd

from tests.support.cluster import run_cluster
from tests.support.fits import create_policies, fit_statsmodels

TERMS = "C(area) + fuel + age"
OLD, NEW = create_policies(), create_policies(2000, seed=1)
POOLED = pd.concat([OLD, NEW], ignore_index=True)


def write_block(cluster, dataset, name, frame, worker="second"):
    (cluster.data_root / worker / dataset).mkdir(exist_ok=True)
    frame.to_parquet(cluster.data_root / worker / dataset / f"{name}.parquet", index=False)


def create_dataset(cluster, dataset):
    write_block(cluster, dataset, "a", OLD[:5000], "first")
    write_block(cluster, dataset, "b", OLD[5000:])
    cluster.client.create_dataset(dataset, 2)
    cluster.client.commit_dataset(dataset)


def assert_is_pooled_fit(fit, frame=POOLED):
    expected = fit_statsmodels(frame, "poisson", TERMS)
    assert np.abs((fit.params - expected.params) / expected.bse).max() < 0.01
    assert fit.verify() == []


def start_cluster(root, **options):
    for worker in ("first", "second"):
        (root / "data" / worker).mkdir(parents=True)
    return run_cluster(root / "data", root / "state", **options)
