"""Changes that the disks leave ambiguous, and the statements that commit them, on real workers."""

import os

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
    root = tmp_path_factory.mktemp("stated_changes")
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
        return block_id

    def commit_months(self, month_count=None, **options):
        """Return the number of months in the snapshot, or else the first obstacle's code."""
        options["expect_rows"] = month_count and month_count * ROW_COUNT
        try:
            return self.cluster.client.commit_dataset(self.name, **options)["row_count"] / ROW_COUNT
        except CommitRefusedError as error:
            return error.outcome["obstacles"][0]["code"]


def test_reviewed_proposal_commits_a_correction(cluster, tmp_path):
    dataset, words = Dataset(cluster, "proposal"), ["dataset", "commit", "proposal"]
    for month in (1, 2):
        dataset.write_month(f"m{month}.parquet", month)
    assert dataset.commit_months() == 2
    block_id = dataset.write_month("m2.parquet", 2, seed=1)
    assert "--dry-run --output FILE" in cluster.run_command(*words, exit_code=3).stdout
    cluster.run_command(*words, "--dry-run", "--output", tmp_path / "night.jsonl", exit_code=3)
    [change] = cluster.run_json(*words, "--delivery", tmp_path / "night.jsonl")["changes"]
    assert (change["kind"], change["id"]) == ("replaced", block_id)
    assert dataset.commit_months() == 2


@pytest.mark.parametrize(
    ("name", "path"),
    [
        ("rsync", ".m2.parquet.Xa81Zq"),
        ("correction", ".m1.parquet.Xa81Zq"),
        ("delayed", ".~tmp~/m2.parquet"),
        ("spark", "m2/_temporary/0/part.parquet"),
        ("in-place", "m2.parquet"),
    ],
)
def test_incremental_list_beside_an_interrupted_copy_needs_a_row_count(cluster, name, path):
    dataset = Dataset(cluster, name)
    dataset.write_month("m1.parquet", 1)
    assert dataset.commit_months() == 1
    dataset.write_month(path, 2, "w1", is_truncated=True)
    options = {"files": {"m3.parquet": dataset.write_month("m3.parquet", 3)}, "incremental": True}
    assert dataset.commit_months(**options) == "ambiguous_changes"
    assert dataset.commit_months(2, **options) == 2


def test_incremental_list_ignores_a_text_file(cluster):
    dataset = Dataset(cluster, "text")
    dataset.get_path("README.txt").write_text("Monthly exports of claims.\n")
    assert dataset.commit_months(files={"m1.parquet": dataset.write_month("m1.parquet", 1)}) == 1
    files = {"m2.parquet": dataset.write_month("m2.parquet", 2)}
    assert dataset.commit_months(files=files, incremental=True) == 2


def test_backlog_commits_in_its_stated_order_whatever_its_file_times(cluster):
    dataset = Dataset(cluster, "backlog")
    dataset.write_month("m1.parquet", 1)
    assert dataset.commit_months(delivery_name="1") == 1
    ids = {month: dataset.write_month(f"m{month}.parquet", month) for month in (4, 2, 3)}
    os.utime(dataset.get_path("m3.parquet"), (1, 1))

    def commit_night(month):
        chain = {"delivery_name": str(month), "previous": str(month - 1)}
        files = {f"m{month}.parquet": ids[month]}
        return dataset.commit_months(files=files, incremental=True, **chain)

    assert list(map(commit_night, [3, 2, 4, 3, 4, 2])) == [
        "out_of_order",
        2,
        "out_of_order",
        3,
        4,
        2,
    ]


def test_window_accepts_a_month_that_was_written_before_the_expired_one(cluster):
    dataset = Dataset(cluster, "window")
    for month, directory in enumerate(["_source", "m1", "m2"]):
        dataset.write_month(f"{directory}/part.parquet", month)
    assert dataset.commit_months() == 2
    dataset.get_path("m1/part.parquet").unlink()
    dataset.get_path("_source").rename(dataset.get_path("m3"))
    assert dataset.commit_months(2) == "ambiguous_changes"
    assert dataset.commit_months(2, remove=["m1/*"]) == 2


@pytest.mark.parametrize("label", ["nrth", "north_before_fix"])
def test_renamed_partition_has_other_blocks_and_needs_a_removal(cluster, label):
    dataset = Dataset(cluster, label, key=["policy_id", "region"])
    dataset.write_month("region=north/part.parquet", 1)
    assert dataset.commit_months() == 1
    dataset.get_path("region=north").rename(dataset.get_path(f"region={label}"))
    assert dataset.commit_months(1) == "ambiguous_changes"
    dataset.write_month("region=north/part.parquet", 1, seed=1)
    assert dataset.commit_months() == "ambiguous_changes"
    assert dataset.commit_months(1, remove=["region=north/*"]) == "unexpected_row_count"
    dataset.get_path("region=north/part.parquet").unlink()
    assert dataset.commit_months(1, remove=["region=north/*"]) == 1


def test_repeated_key_with_remove_and_reinstate_returns_its_snapshot(cluster):
    dataset = Dataset(cluster, "repetition")
    dataset.write_month("run-1.parquet", 1, seed=1)
    assert dataset.commit_months() == 1
    dataset.write_month("run-2.parquet", 1, seed=2)
    assert dataset.commit_months(1, remove=["run-1*"]) == 1
    for _ in range(2):
        assert (
            dataset.commit_months(1, remove=["run-2*"], reinstate=["*"], idempotency_key="k") == 1
        )
    assert len(cluster.client.get_dataset("repetition")["snapshots"]) == 3


def test_list_with_hashes_counts_one_version_of_a_replica_that_no_commit_has_seen(cluster):
    dataset = Dataset(cluster, "unseen", worker_local_paths=True)
    dataset.write_month("m1.parquet", 1)
    assert dataset.commit_months() == 1
    files = {"w1:m1.parquet": dataset.write_month("m1.parquet", 1, "w1", seed=1)}
    assert dataset.commit_months(1) == "unexpected_row_count"
    assert dataset.commit_months(files=files) == "ambiguous_changes"
    assert dataset.commit_months(files=files, remove=["w0:*"]) == 1
