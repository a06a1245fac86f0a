"""freMTPL2freq, however it is cut into blocks, gives the pooled fit of statsmodels."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.end_to_end.portfolio import write_blocks
from tests.support import fremtpl
from tests.support.cluster import run_cluster

WORKER_COUNT = 8

pytestmark = pytest.mark.skipif(not fremtpl.DATA_PATH.exists(), reason=fremtpl.MISSING_MESSAGE)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("reference")
    for index in range(WORKER_COUNT):
        (root / "data" / f"w{index}").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.mark.parametrize("order", ["file", "shuffled"])
@pytest.mark.parametrize("block_count", [8, 80, 800])
def test_fit_matches_the_reference(cluster, order, block_count):
    reference = json.loads(fremtpl.REFERENCE_PATH.read_text())
    table = pq.read_table(fremtpl.DATA_PATH)
    if order == "shuffled":
        table = table.take(np.random.default_rng(0).permutation(len(table)))
    name = f"{order}-{block_count}"
    write_blocks(table, cluster.data_root, name, block_count, WORKER_COUNT)
    cluster.client.create_dataset(name, WORKER_COUNT)
    cluster.client.commit_dataset(name)

    fit = cluster.run_json("fit", name, "--formula", reference["formula"], "--exposure", "Exposure")
    expected = {entry["name"]: entry for entry in reference["coefficients"]}
    assert sorted(entry["name"] for entry in fit["coefficients"]) == sorted(expected)
    for entry in fit["coefficients"]:
        error = expected[entry["name"]]["standard_error"]
        assert abs(entry["estimate"] - expected[entry["name"]]["estimate"]) <= 0.01 * error
        assert entry["standard_error"] == pytest.approx(error, rel=0.01)
    assert (fit["row_count"], len(fit["manifest"]["blocks"])) == (678_013, block_count)
    for key in ("deviance", "null_deviance"):
        assert abs(fit[key] - reference[key]) <= 1e-5 * reference[key] + 0.02
