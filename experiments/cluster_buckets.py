"""Simulate bucket designs for clustered errors under a disclosure limit (journal/sandwich.md).

Usage: cluster_buckets.py SEED_COUNT. Every design has exact products within a worker, and buckets
with the fewest clusters that have 10 rows and the minimum cluster count.
"""

import sys

import numpy as np

SHARES = np.array([0.40, 0.25, 0.15, 0.10, 0.06, 0.03, 0.01])
ROW_COUNT = 120_000
SPLITS = [(6, 0.8, "month"), (6, 0.8, "random"), (12, 0.8, "adjacent"), (2, 100, "random")]


def create_scores(generator, cluster_size, risk_shape, order):
    """Return the scores in coefficients and the row counts, by worker and cluster."""
    count = ROW_COUNT // cluster_size
    weights = 1 / np.arange(1, 13)
    regions = generator.choice(12, count, p=weights / weights.sum())
    ages = generator.integers(18, 90, count)
    design = np.c_[np.ones(count), np.eye(12)[regions][:, 1:], ages]
    clusters, months = np.divmod(np.arange(ROW_COUNT), cluster_size)
    means = generator.uniform(0.2, 1, ROW_COUNT) * 0.15 * np.exp(-0.01 * (ages[clusters] - 50))
    claims = generator.poisson(means * generator.gamma(risk_shape, 1 / risk_shape, count)[clusters])
    keys = {"month": months, "random": generator.random(ROW_COUNT), "adjacent": clusters}[order]
    ranks = np.argsort(np.argsort(keys, kind="stable"))
    cells = np.searchsorted(np.cumsum(SHARES)[:-1] * ROW_COUNT, ranks) * count + clusters
    residuals, row_counts = (
        np.bincount(cells, values, len(SHARES) * count).reshape(-1, count)
        for values in (claims - means, None)
    )
    inverse = np.linalg.inv(design.T @ (design * np.bincount(clusters, means)[:, None]))
    return residuals[:, :, None] * (design @ inverse), row_counts


def find_bucket_starts(row_counts, minimum_cluster_count):
    starts, row_count, cluster_count = [0], 0, 0
    for index, count in enumerate(row_counts.tolist()):
        row_count, cluster_count = row_count + count, cluster_count + (count > 0)
        if row_count >= 10 and cluster_count >= minimum_cluster_count:
            starts.append(index + 1)
            row_count = cluster_count = 0
    return starts[:-1]


def measure_errors(generator, scores, row_counts, minimum_cluster_count):
    """Return the relative errors with the finer direction of each pair, and with both."""
    products, sizes = [], []
    for index, counts in enumerate(row_counts):  # each worker has its own hash function
        order = generator.permutation(len(counts))
        signs = generator.choice([-1.0, 1.0], (len(counts), 1))
        starts = find_bucket_starts(counts[order], minimum_cluster_count)
        buckets = np.add.reduceat(scores[:, order] * signs, starts, axis=1)
        products.append(np.einsum("bj,wbj->wj", buckets[index], buckets))
        products[-1][index] = np.square(scores[index]).sum(axis=0)
        sizes.append(len(starts))
    sizes = np.array(sizes)[:, None]
    exact = np.square(scores.sum(axis=0)).sum(axis=0)
    return [
        np.sqrt(np.einsum("vw,vwj->j", weights, np.array(products)) / exact) - 1
        for weights in (1 + np.sign(sizes - sizes.T), 2 * sizes / (sizes + sizes.T))
    ]


if __name__ == "__main__":
    for split in SPLITS:
        errors = []
        for generator in map(np.random.default_rng, range(int(sys.argv[1]))):
            data = create_scores(generator, *split)
            errors.append([measure_errors(generator, *data, count) for count in (2, 5)])
        for index, count in enumerate((2, 5)):
            for name, values in zip(
                ("finer", "both"), np.moveaxis(errors, 0, 2)[index], strict=True
            ):
                worst = np.abs(values).max(axis=1)
                print(
                    split, count, name, f"{values.std():.2%} {worst.max():.1%}", sum(worst > 0.03)
                )
