"""The rules for commits of plain files, on real workers."""

import os
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash

from fewround.client.errors import CommitRefusedError
from tests.support.cluster import run_cluster

ROW_COUNT = 2000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("commit_rules")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Dataset:
    def __init__(self, cluster, name, **settings):
        self.cluster, self.name = cluster, name
        cluster.client.create_dataset(name, 1, **settings)

    def get_path(self, path, worker="w0"):
        file = self.cluster.data_root / worker / self.name / path
        file.parent.mkdir(parents=True, exist_ok=True)
        return file

    def write_month(self, path, month, worker="w0", seed=0, is_truncated=False):
        """Return the hash of the complete file."""
        file = self.get_path(path, worker)
        columns = {
            "policy_id": month * ROW_COUNT + np.arange(ROW_COUNT),
            "exposure": np.random.default_rng([month, seed]).random(ROW_COUNT),
        }
        pq.write_table(pa.table(columns), file)
        block_id = xxhash.xxh3_128_hexdigest(file.read_bytes())
        if is_truncated:
            os.truncate(file, 1000)
        time.sleep(0.02)  # the next file must have later timestamps
        return block_id

    def assert_commit(self, expected_status="committed", **options):
        try:
            outcome = self.cluster.client.commit_dataset(self.name, **options)
        except CommitRefusedError as error:
            outcome = error.outcome
        assert outcome["status"] == expected_status, (outcome["row_count"], outcome["obstacles"])


@pytest.mark.parametrize(
    ("writer", "path"), [("rsync", ".m2.parquet.Xa81Zq"), ("spark", "m2/_temporary/0/part.parquet")]
)
def test_incremental_list_skips_no_interrupted_copy(cluster, writer, path):
    dataset = Dataset(cluster, writer)
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    dataset.write_month(path, 2, is_truncated=True)
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    dataset.assert_commit("refused", files=files, incremental=True)


@pytest.mark.parametrize("history", ["retried", "later", "confirmed", "empty"])
def test_incremental_list_accepts_temporary_files_that_hide_no_earlier_night(cluster, history):
    dataset = Dataset(cluster, history)
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    if history == "empty":
        dataset.get_path("_tmp").mkdir()
    elif history != "later":
        path = ".m2.parquet.Xa81Zq" if history == "retried" else "_temporary/part"
        dataset.write_month(path, 2, is_truncated=True)
    nights = [{f"m{x}.parquet": dataset.write_month(f"m{x}.parquet", x)} for x in (2, 3)]
    if history == "later":
        dataset.write_month(".m4.parquet.Xa81Zq", 4, is_truncated=True)
    row_count = 2 * ROW_COUNT if history == "confirmed" else None
    dataset.assert_commit(files=nights[0], incremental=True, expect_rows=row_count)
    dataset.assert_commit(files=nights[1], incremental=True)


@pytest.mark.parametrize("month", [1, 2], ids=["correction", "addition"])
def test_incremental_list_skips_no_earlier_copy_that_is_still_running(cluster, month):
    dataset, path = Dataset(cluster, f"running-{month}"), f".m{month}.parquet.Xa81Zq"
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    dataset.write_month(path, month, is_truncated=True)
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    os.truncate(dataset.get_path(path), 2000)
    dataset.assert_commit("refused", files=files, incremental=True)


def test_incremental_list_skips_no_truncated_worker_local_file(cluster):
    dataset = Dataset(cluster, "truncated", worker_local_paths=True)
    dataset.write_month("part-1.parquet", 1)
    dataset.write_month("part-0.parquet", 2, "w1")
    dataset.assert_commit()
    dataset.write_month("part-1.parquet", 3, "w1", is_truncated=True)
    files = {"w0:part-2.parquet": dataset.write_month("part-2.parquet", 4)}
    dataset.assert_commit("refused", files=files, incremental=True)


def test_older_top_level_directory_does_not_pass_its_row_count(cluster):
    dataset = Dataset(cluster, "rollback")
    dataset.write_month("run-2/part.parquet", 1, seed=2)
    dataset.assert_commit()
    dataset.get_path("run-2/part.parquet").unlink()
    dataset.write_month("run-1/part.parquet", 1, seed=1)
    os.utime(dataset.get_path("run-1/part.parquet"), (time.time() - 86400,) * 2)
    dataset.assert_commit("refused", expect_rows=ROW_COUNT)


def test_worker_local_list_keeps_no_version_with_another_hash(cluster):
    dataset = Dataset(cluster, "versions", worker_local_paths=True)
    files = {"m1.parquet": dataset.write_month("m1.parquet", 1)}
    dataset.write_month("m2.parquet", 2, "w1")
    dataset.assert_commit()
    files["m2.parquet"] = dataset.write_month("m2.parquet", 2, seed=1)
    dataset.assert_commit("refused", files=files)


def test_incremental_list_ignores_a_text_file_older_than_its_parent(cluster):
    dataset = Dataset(cluster, "text")
    dataset.get_path("README.txt").write_text("Monthly exports of claims.\n")
    dataset.assert_commit(files={"m1.parquet": dataset.write_month("m1.parquet", 1)})
    files = {"m2.parquet": dataset.write_month("m2.parquet", 2)}
    dataset.assert_commit(files=files, incremental=True)


def test_repeated_key_with_remove_and_reinstate_returns_its_snapshot(cluster):
    dataset = Dataset(cluster, "repetition")
    dataset.write_month("run-1.parquet", 1, seed=1)
    dataset.assert_commit()
    dataset.write_month("run-2.parquet", 1, seed=2)
    dataset.assert_commit(remove=["run-1*"], expect_rows=ROW_COUNT)
    options = {"remove": ["run-2*"], "reinstate": ["*"], "expect_rows": ROW_COUNT}
    dataset.assert_commit(idempotency_key="undo", **options)
    dataset.assert_commit("unchanged", idempotency_key="undo", **options)
