"""Lists of files for two replicas with worker-local paths."""

from contextlib import suppress

import numpy as np
import pandas as pd
import pytest
import xxhash

from fewround import CommitRefusedError
from tests.support.cluster import run_cluster, run_command
from tests.support.restoration import run_documented_steps

WORKERS = ("w0", "w1")
ROW_COUNT = 2000


def write_rows(data_root, workers, exposure=1.0):
    """Write 1.parquet on each of `workers`, and return its hash."""
    generator = np.random.default_rng(1)
    columns = {"x": generator.uniform(size=ROW_COUNT), "y": generator.poisson(0.3, ROW_COUNT)}
    for worker in workers:
        path = data_root / worker / "claims/1.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        pd.DataFrame(columns).assign(exposure=exposure).to_parquet(path)
    return xxhash.xxh3_128_hexdigest(path.read_bytes())


@pytest.fixture
def block_id(tmp_path):
    return write_rows(tmp_path / "data", WORKERS)


@pytest.fixture
def local_cluster(tmp_path, block_id):
    options = {"replica_count": 2, "worker_local_paths": True}
    with run_cluster(tmp_path / "data", tmp_path / "state", **options) as cluster:
        yield cluster


@pytest.mark.parametrize("has_trigger", [False, True])
def test_list_of_both_replicas_counts_one_version(local_cluster, has_trigger):
    write_rows(local_cluster.data_root, WORKERS[:1] if has_trigger else WORKERS, exposure=0.8)
    files = {f"{worker}:1.parquet": None for worker in WORKERS}
    with suppress(CommitRefusedError):
        local_cluster.client.commit_dataset("claims", files=files)
    assert local_cluster.client.get_dataset("claims")["row_count"] == ROW_COUNT


@pytest.mark.parametrize("has_trigger", [False, True])
def test_path_list_counts_one_version_after_a_missed_commit(local_cluster, block_id, has_trigger):
    client = local_cluster.client
    if has_trigger:
        local_cluster.kill("w0")
    client.commit_dataset("claims", files={"w1:1.parquet": block_id})
    local_cluster.recover()
    write_rows(local_cluster.data_root, ["w0"], exposure=0.8)
    with suppress(CommitRefusedError):
        client.commit_dataset("claims", files={"1.parquet": None})
    assert client.get_dataset("claims")["row_count"] == ROW_COUNT


@pytest.mark.parametrize("has_trigger", [False, True])
def test_unchanged_list_commits_after_one_holder_splits(local_cluster, block_id, has_trigger):
    for worker in WORKERS[:1] if has_trigger else WORKERS:
        path = local_cluster.data_root / worker / "claims/1.parquet"
        run_command("block", "split", path, "--pieces", 2, "--output-dir", path.parent)
        path.unlink()
    files = {f"{worker}:1.parquet": block_id for worker in WORKERS}
    assert local_cluster.client.commit_dataset("claims", files=files)["row_count"] == ROW_COUNT


def test_documented_steps_restore_a_copy_under_its_id(local_cluster, block_id):
    directory = local_cluster.data_root / "w1/claims"
    (directory / "1.parquet").unlink()
    listing = local_cluster.run_command("dataset", "missing", "claims", "w1").stdout
    assert listing == f"w0\t1.parquet\t{block_id}.parquet\n"
    words = ["dataset", "missing", "claims", "w1", "--holder", "w0"]
    assert "--with-targets" in local_cluster.run_command(*words, exit_code=2).stderr
    run_documented_steps(local_cluster, "w1", directory)
    assert [path.name for path in directory.iterdir()] == [f"{block_id}.parquet"]
    assert local_cluster.client.commit_dataset("claims")["under_replicated_count"] == 0
