"""A small seeded portfolio, and the comparison of a result with the pooled fit."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.oracle import fit_dense

FORMULA = "claims ~ C(region) + C(band) + log(age)"
FIT = ["fit", "claims", "--formula", FORMULA, "--exposure", "exposure"]


def create_table(row_count=12_000, seed=0):
    generator = np.random.default_rng(seed)
    region, band = generator.integers(0, 4, row_count), generator.integers(8, 12, row_count)
    age, exposure = generator.integers(18, 90, row_count), generator.integers(1, 9, row_count) / 8
    mean = exposure * np.exp(0.1 * region + 0.05 * band - 0.4 * np.log(age))
    return pa.table(
        {
            "claims": generator.poisson(mean),
            "region": np.array(["east", "north", "south", "west"])[region],
            "band": band,
            "age": age,
            "exposure": exposure,
        }
    )


def write_table(table, path, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path, **options)
    return path


def write_blocks(table, data_root, dataset="claims", block_count=6, worker_count=3, replicas=1):
    """Write contiguous blocks, each on `replicas` consecutive workers named w0, w1 and so on."""
    bounds = np.linspace(0, len(table), block_count + 1).astype(int)
    for index in range(block_count):
        for replica in range(replicas):
            directory = data_root / f"w{(index + replica) % worker_count}" / dataset
            write_table(table[bounds[index] : bounds[index + 1]], directory / f"{index}.parquet")


def assert_matches_pooled_fit(document, table, formula=FORMULA, **model):
    expected = fit_dense(table, formula, **({"exposure": "exposure"} | model))
    assert document["status"] == "complete"
    assert document["row_count"] == len(table)
    assert expected.measure_drift(document["coefficients"]) <= 0.01
    errors = {entry["name"]: entry["standard_error"] for entry in document["coefficients"]}
    assert [errors[name] for name in expected.names] == pytest.approx(
        expected.standard_errors, rel=0.01
    )
    assert abs(document["deviance"] - expected.deviance) <= 1e-5 * expected.deviance + 0.02
