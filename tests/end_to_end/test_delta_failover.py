"""Failover between replicas, conversions to Delta and split Delta tables."""

import json
import shutil
import time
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


def declare_dataset(cluster, dataset, worker_count, **options):
    """Return the directory of `dataset` on `worker_count` workers."""
    cluster.client.create_dataset(dataset, worker_count=worker_count, **options)
    return [cluster.data_root / worker / dataset for worker in WORKERS[:worker_count]]


def count_ready_workers(cluster):
    return sum(worker["state"] == "ready" for worker in cluster.client.get_status()["workers"])


def count_fitted_rows(cluster, dataset, snapshot="latest", **options):
    fit = cluster.client.fit(dataset, FORMULA, exposure="exposure", snapshot=snapshot, **options)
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


def write_batch(path, batch):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(create_batch(batch), path)


def convert_copies(cluster, dataset, directories, should_commit=True):
    for directory in directories:
        write_batch(directory / "1.parquet", 1)
    cluster.client.commit_dataset(dataset)
    for directory in directories:
        convert_to_deltalake(directory)
        time.sleep(0.02)  # orders the tables' creation times
    if should_commit:
        cluster.client.commit_dataset(dataset)


def commit_directory(cluster, dataset, directory):
    """With hashes, the commit does not wait for a silent worker."""
    files = {x.path: x.block_id for x in scan_directory(directory).files}
    cluster.client.commit_dataset(dataset, files=files)


def check_plain_commit(cluster, dataset):
    with suppress(CommitRefusedError):
        cluster.client.commit_dataset(dataset)
    assert count_fitted_rows(cluster, dataset) == 2 * ROW_COUNT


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
    convert_copies(cluster, "converted", directories)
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


@pytest.mark.xfail(strict=True, reason="a silent replica counts as a competing history")
def test_rolling_window_commits_while_a_replica_is_down(cluster):
    primary, replica = declare_dataset(cluster, "window", 2)
    append_batches(primary, 1, 2)
    copy_table(primary, replica)
    cluster.client.commit_dataset("window")
    append_batches(primary, 3, 4)
    copy_table(primary, replica)
    with stop_worker(cluster, WORKERS[1]):
        cluster.client.commit_dataset("window", expect_rows=3 * ROW_COUNT, remove=["batch=1/*"])


@pytest.mark.xfail(strict=True, reason="the other shard's committed delete counts as a new one")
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


@pytest.mark.xfail(strict=True, reason="a table with a subset of the files counts as a replica")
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


@pytest.mark.xfail(strict=True, reason="a tombstoned live file counts as omitted by this commit")
def test_row_count_confirms_a_split_after_a_removal(cluster):
    first, second = declare_dataset(cluster, "removed", 2)
    append_batches(first, 1, 2, 3)
    copy_table(first, second)
    cluster.client.commit_dataset("removed")
    cluster.client.commit_dataset("removed", expect_rows=2 * ROW_COUNT, remove=["batch=1/*"])
    DeltaTable(first).delete("batch = 3")
    DeltaTable(second).delete("batch < 3")
    cluster.client.commit_dataset("removed", expect_rows=2 * ROW_COUNT)


@pytest.mark.parametrize("is_conversion_committed", [False, True])
def test_repeated_load_counts_once_on_a_lagging_replica(cluster, is_conversion_committed):
    dataset = f"lagging-{is_conversion_committed:d}"
    primary, replica = directories = declare_dataset(cluster, dataset, 2)
    convert_copies(cluster, dataset, directories, is_conversion_committed)
    write_deltalake(primary, create_batch(2), mode="append")
    cluster.client.commit_dataset(dataset, expect_rows=2 * ROW_COUNT)
    write_deltalake(replica, create_batch(2, attempt=2), mode="append")
    check_plain_commit(cluster, dataset)


def test_unlisted_first_attempt_stays_uncommitted(cluster):
    directories = declare_dataset(cluster, "listed", 2)
    convert_copies(cluster, "listed", directories)
    for attempt, directory in enumerate(directories):
        write_deltalake(directory, create_batch(2, attempt), mode="append")
    commit_directory(cluster, "listed", directories[1])
    check_plain_commit(cluster, "listed")


def test_retried_append_counts_once_after_a_copy_to_a_third_worker(cluster):
    third, primary, replica = directories = declare_dataset(cluster, "third", 3)
    convert_copies(cluster, "third", directories)
    write_deltalake(primary, create_batch(2), mode="append")
    with stop_worker(cluster, WORKERS[1]):
        write_deltalake(replica, create_batch(2, attempt=2), mode="append")
        commit_directory(cluster, "third", replica)
    shutil.rmtree(third)
    shutil.copytree(primary, third)
    check_plain_commit(cluster, "third")


def test_fit_completes_after_a_converted_replica_returns(cluster):
    primary, _ = directories = declare_dataset(cluster, "returning", 2)
    convert_copies(cluster, "returning", directories)
    with stop_worker(cluster, WORKERS[1]):
        write_deltalake(primary, create_batch(2), mode="append")
        commit_directory(cluster, "returning", primary)
    assert count_fitted_rows(cluster, "returning", snapshot=None) == 2 * ROW_COUNT


@pytest.mark.xfail(strict=False, reason="a file on a new holder counts as a lagging replica")
def test_list_keeps_a_moved_file_beside_the_successor_at_its_old_path(cluster):
    first, second = declare_dataset(cluster, "moved", 2, worker_local_paths=True)
    write_batch(second / "1.parquet", 1)
    write_batch(first / "current.parquet", 2)
    cluster.client.commit_dataset("moved")
    shutil.move(first / "current.parquet", second / "2.parquet")
    write_batch(first / "current.parquet", 3)
    files = dict.fromkeys(["w1:1.parquet", "w1:2.parquet", "w0:current.parquet"])
    cluster.client.commit_dataset("moved", files=files)
    assert count_fitted_rows(cluster, "moved") == 3 * ROW_COUNT


def test_conversion_of_copied_files_keeps_partition_values(cluster):
    (directory,) = declare_dataset(cluster, "lossy", 1)
    paths = [directory / f"start={value}" / "part.parquet" for value in (20240103, 20240105)]
    for batch, path in enumerate(paths):
        write_batch(path, batch)
    cluster.client.commit_dataset("lossy")
    time.sleep(0.02)  # exceeds the resolution of file times
    for path in paths:
        path.touch()
    schema = Schema.from_arrow(pa.schema([("start", pa.float32())]))
    convert_to_deltalake(directory, partition_by=schema, partition_strategy="hive")
    with pytest.raises(CommitRefusedError):
        cluster.client.commit_dataset("lossy")


def test_repeated_first_load_counts_once_on_an_empty_replica(cluster):
    primary, replica, other = declare_dataset(cluster, "empty-replica", 3)
    write_deltalake(other, create_batch(1))
    write_deltalake(primary, create_batch(1)[:0])
    copy_table(primary, replica)
    cluster.client.commit_dataset("empty-replica", expect_rows=ROW_COUNT)
    write_deltalake(primary, create_batch(2), mode="append")
    cluster.client.commit_dataset("empty-replica", expect_rows=2 * ROW_COUNT)
    write_deltalake(replica, create_batch(2, attempt=2), mode="append")
    check_plain_commit(cluster, "empty-replica")


@pytest.mark.xfail(strict=False, reason="a birth time outside the dataset counts as the arrival")
def test_file_that_is_moved_in_after_submission_does_not_refuse_a_fit(cluster, tmp_path):
    (directory,) = declare_dataset(cluster, "staged", 1)
    write_batch(directory / "1.parquet", 1)
    cluster.client.commit_dataset("staged")
    fit = cluster.client.fit("staged", FORMULA, exposure="exposure")
    staged_path = tmp_path / "2.parquet"
    with stop_worker(cluster, WORKERS[0]):
        staged_path.touch()
        job_id = cluster.client.submit_refit(fit)["job_id"]
        time.sleep(3)  # exceeds the margin within which a file counts as present at submission
        write_batch(staged_path, 2)
        staged_path.rename(directory / "2.parquet")
    result = json.loads(cluster.client.wait(job_id))
    assert result["status"] == "complete", result["reason"]
