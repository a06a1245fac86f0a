"""Measure clustered errors of 120,000 rows on seven uneven workers (journal/sandwich.md).

Usage, from the root: python -m experiments.cluster_sketch SEED_COUNT. Each seed has new rows and a
new key. The reference is the formula of `vcovCL` in NumPy.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import pandas as pd

from experiments.cluster_buckets import ROW_COUNT, SHARES, SPLITS
from fewround.model.sketch import SketchKey
from tests.support.panels import fit_panel, get_column, split_panel


def create_rows(seed, cluster_size, risk_shape):
    generator, count = np.random.default_rng(seed), ROW_COUNT // cluster_size
    policies, months = np.divmod(np.arange(ROW_COUNT), cluster_size)
    weights = 1 / np.arange(1, 13)
    regions = generator.choice(12, count, p=weights / weights.sum())[policies]
    ages = generator.integers(18, 90, count)[policies]
    exposures = generator.uniform(0.2, 1, ROW_COUNT)
    risks = generator.gamma(risk_shape, 1 / risk_shape, count)[policies]
    claims = generator.poisson(exposures * 0.15 * np.exp(-0.01 * (ages - 50)) * risks)
    columns = {"policy": policies, "region": regions, "age": ages, "exposure": exposures}
    orders = {"month": months, "adjacent": policies, "random": generator.random(ROW_COUNT)}
    return pd.DataFrame(columns | orders | {"claims": claims})


def fit_rows(rows, order, seed):
    sources = split_panel(rows, order, np.cumsum(SHARES)[:-1])
    for source in sources:
        source.sketch_key = SketchKey(b"%d" % seed)
    return fit_panel(sources, terms="C(region) + age", exposure="exposure", cluster="policy")


def measure_errors(cluster_size, risk_shape, order, seed):
    fit = fit_rows(rows := create_rows(seed, cluster_size, risk_shape), order, seed)
    design = np.c_[np.ones(ROW_COUNT), np.eye(12)[rows.region][:, 1:], rows.age]
    means = rows.exposure.to_numpy() * np.exp(design @ get_column(fit, "estimate"))
    scores = design * (rows.claims.to_numpy() - means)[:, None]
    sums = scores.reshape(-1, cluster_size, 13).sum(axis=1)
    root = sums @ np.linalg.inv(design.T @ (design * means[:, None]))
    return get_column(fit) / np.linalg.norm(root, axis=0) - 1


if __name__ == "__main__":
    with ProcessPoolExecutor(8) as executor:
        for split in SPLITS:
            seeds = range(int(sys.argv[1]))
            errors = np.abs(list(executor.map(partial(measure_errors, *split), seeds)))
            deviation, count = np.sqrt(np.mean(errors**2)), np.sum(errors.max(axis=1) > 0.03)
            print(split, f"{deviation:.2%} {errors.max():.1%} {count}")
