"""Delta tables: failover between copies, conversions and split tables."""

import shutil
from contextlib import contextmanager, suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Schema, convert_to_deltalake, write_deltalake

from fewround import CommitRefusedError
from fewround.storage.scanner import scan_directory
from tests.end_to_end.portfolio import FORMULA, create_table
from tests.support.cluster import run_cluster, wait_until

WORKERS = ("w0", "w1", "w2")
ROW_COUNT = 1000  # of one batch


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("delta-failover")
    for worker in WORKERS:
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def create_batch(batch, attempt=1):
    rows = create_table(ROW_COUNT, batch).append_column("batch", pa.repeat(batch, ROW_COUNT))
    return rows.append_column("load_id", pa.repeat(10 * batch + attempt, ROW_COUNT))


def append_batches(directory, *batches):
    for batch in batches:
        write_deltalake(directory, create_batch(batch), mode="append", partition_by=["batch"])


def copy_table(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def declare_dataset(cluster, dataset, worker_count):
    """Return the directory of `dataset` on `worker_count` workers."""
    cluster.client.create_dataset(dataset, worker_count=worker_count)
    return [cluster.data_root / worker / dataset for worker in WORKERS[:worker_count]]


def count_ready_workers(cluster):
    return sum(worker["state"] == "ready" for worker in cluster.client.get_status()["workers"])


def count_fitted_rows(cluster, dataset):
    fit = cluster.client.fit(dataset, FORMULA, exposure="exposure", snapshot="latest")
    return fit.document["row_count"]


@contextmanager
def stop_worker(cluster, worker):
    cluster.kill(worker)
    try:
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS) - 1)
        yield
    finally:
        cluster.restart(worker)
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS))


def retry_append_on_replica(cluster, dataset, primary, replica, *shards):
    """Commit the retry of batch 2 while the primary is down, and commit again after its restart."""
    write_deltalake(primary, create_batch(2), mode="append")
    with stop_worker(cluster, WORKERS[0]):
        write_deltalake(replica, create_batch(2, attempt=2), mode="append")
        # With hashes, the commit does not wait 15 s for the silent worker.
        files = [file for x in (replica, *shards) for file in scan_directory(x).files]
        cluster.client.commit_dataset(dataset, files={x.path: x.block_id for x in files})
    with suppress(CommitRefusedError):
        cluster.client.commit_dataset(dataset)


def test_retried_append_counts_once_on_separately_converted_copies(cluster):
    directories = declare_dataset(cluster, "converted", 2)
    for directory in directories:
        directory.mkdir()
        pq.write_table(create_batch(1), directory / "1.parquet")
    cluster.client.commit_dataset("converted")
    for directory in directories:
        convert_to_deltalake(directory)
    cluster.client.commit_dataset("converted")
    retry_append_on_replica(cluster, "converted", *directories)
    assert count_fitted_rows(cluster, "converted") == 2 * ROW_COUNT


def test_retried_first_load_counts_once(cluster):
    primary, replica, other = declare_dataset(cluster, "first-load", 3)
    write_deltalake(other, create_batch(1))
    write_deltalake(primary, create_batch(1)[:0])
    copy_table(primary, replica)
    cluster.client.commit_dataset("first-load", expect_rows=ROW_COUNT)
    retry_append_on_replica(cluster, "first-load", primary, replica, other)
    assert count_fitted_rows(cluster, "first-load") == 2 * ROW_COUNT


@pytest.mark.parametrize(
    ("dataset", "values", "partition_type", "column_types"),
    [
        (
            "zoned",
            ["2024-01-01 00%3A00%3A00", "2025-01-01 00%3A00%3A00"],
            pa.timestamp("us", "UTC"),
            {"start": "timestamp:America/New_York"},
        ),
        ("rounded", ["20240103", "20240105"], pa.float32(), {}),
    ],
)
def test_conversion_keeps_partition_values(cluster, dataset, values, partition_type, column_types):
    def list_coefficient_names():
        formula = f"{FORMULA.partition('~')[0]} ~ 0 + C(start)"
        fit = cluster.client.fit(dataset, formula, exposure="exposure", snapshot="latest")
        return [coefficient["name"] for coefficient in fit.document["coefficients"]]

    (directory,) = declare_dataset(cluster, dataset, 1)
    for batch, value in enumerate(values):
        (directory / f"start={value}").mkdir(parents=True)
        pq.write_table(create_batch(batch), directory / f"start={value}" / "part.parquet")
    cluster.client.commit_dataset(dataset, column_types=column_types)
    expected_names = list_coefficient_names()
    schema = Schema.from_arrow(pa.schema([("start", partition_type)]))
    convert_to_deltalake(directory, partition_by=schema, partition_strategy="hive")
    with suppress(CommitRefusedError):
        cluster.client.commit_dataset(dataset)
    assert list_coefficient_names() == expected_names


@pytest.mark.xfail(strict=False, reason="a silent replica counts as a competing history")
def test_rolling_window_commits_while_a_replica_is_down(cluster):
    primary, replica = declare_dataset(cluster, "window", 2)
    append_batches(primary, 1, 2)
    copy_table(primary, replica)
    cluster.client.commit_dataset("window")
    append_batches(primary, 3, 4)
    copy_table(primary, replica)
    with stop_worker(cluster, WORKERS[1]):
        cluster.client.commit_dataset("window", expect_rows=3 * ROW_COUNT, remove=["batch=1/*"])


@pytest.mark.xfail(strict=False, reason="the other shard's committed delete counts as a new one")
def test_restore_commits_on_a_split_table(cluster):
    first, second = declare_dataset(cluster, "split", 2)
    append_batches(first, 1, 2, 3)
    copy_table(first, second)
    DeltaTable(first).delete("batch > 1")
    table = DeltaTable(second)
    table.delete("batch = 1")
    cluster.client.commit_dataset("split", expect_rows=3 * ROW_COUNT)
    table.delete("batch = 2")
    cluster.client.commit_dataset("split", expect_rows=2 * ROW_COUNT)
    table.restore(table.version() - 1)
    cluster.client.commit_dataset("split", reinstate=["*"])


def test_fit_completes_after_a_respelled_conversion_of_a_subset(cluster):
    first, second = declare_dataset(cluster, "subset", 2)
    for directory, batch in ((first, 1), (first, 2), (second, 1)):
        (directory / f"share={batch}.10").mkdir(parents=True)
        pq.write_table(create_batch(batch), directory / f"share={batch}.10" / "part.parquet")
    cluster.client.commit_dataset("subset")
    schema = Schema.from_arrow(pa.schema([("share", pa.decimal128(5, 2))]))
    for directory in (first, second):
        convert_to_deltalake(directory, partition_by=schema, partition_strategy="hive")
    cluster.client.commit_dataset("subset", expect_rows=2 * ROW_COUNT)
    cluster.client.fit("subset", FORMULA, exposure="exposure")


@pytest.mark.xfail(strict=False, reason="a tombstoned live file counts as omitted by this commit")
def test_row_count_confirms_a_split_after_a_removal(cluster):
    first, second = declare_dataset(cluster, "removed", 2)
    append_batches(first, 1, 2, 3)
    copy_table(first, second)
    cluster.client.commit_dataset("removed")
    cluster.client.commit_dataset("removed", expect_rows=2 * ROW_COUNT, remove=["batch=1/*"])
    DeltaTable(first).delete("batch = 3")
    DeltaTable(second).delete("batch < 3")
    cluster.client.commit_dataset("removed", expect_rows=2 * ROW_COUNT)
