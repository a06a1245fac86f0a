"""A producer fails over between the copies of a Delta table, and the stopped copy returns."""

import shutil
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, convert_to_deltalake, write_deltalake

from fewround import CommitRefusedError
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table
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


def append_batches(directory, *batches, attempt=1):
    for batch in batches:
        write_deltalake(directory, create_batch(batch, attempt), mode="append")


def copy_table(source, *targets):
    for target in targets:
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target)


def declare_dataset(cluster, dataset, worker_count):
    """Return the directory of `dataset` on `worker_count` workers. No row is compared."""
    cluster.client.create_dataset(dataset, worker_count, row_identity="none")
    return [cluster.data_root / worker / dataset for worker in WORKERS[:worker_count]]


def count_ready_workers(cluster):
    return sum(worker["state"] == "ready" for worker in cluster.client.get_status()["workers"])


@contextmanager
def stop_worker(cluster, worker):
    cluster.kill(worker)
    try:
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS) - 1)
        yield
    finally:
        cluster.restart(worker)
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS))


def convert_copies(cluster, dataset, directories, primary):
    for directory in directories:
        directory.mkdir()
        pq.write_table(create_batch(1), directory / "1.parquet")
    cluster.client.commit_dataset(dataset)
    for directory in directories:
        convert_to_deltalake(directory)
    cluster.client.commit_dataset(dataset, tables={"": primary})


def check_batches(cluster, dataset, *batches, is_conflict=False):
    """A plain commit must change nothing, and the snapshot must have each batch once."""
    if is_conflict:
        with pytest.raises(CommitRefusedError) as refusal:
            cluster.client.commit_dataset(dataset)
        assert {item["code"] for item in refusal.value.outcome["obstacles"]} == {"table_conflict"}
    else:
        assert cluster.client.commit_dataset(dataset)["status"] == "unchanged"
    snapshot = "latest" if is_conflict else None
    fit = cluster.client.fit(dataset, FORMULA, exposure="exposure", snapshot=snapshot)
    assert_matches_pooled_fit(fit.document, pa.concat_tables(map(create_batch, batches)))


@pytest.mark.parametrize("has_third_copy", [False, True])
def test_retried_append_counts_once_on_separately_converted_copies(cluster, has_third_copy):
    dataset = f"converted-{has_third_copy:d}"
    primary, replica, *others = directories = declare_dataset(cluster, dataset, 2 + has_third_copy)
    convert_copies(cluster, dataset, directories, "w0")
    append_batches(primary, 2)
    with stop_worker(cluster, "w0"):
        append_batches(replica, 2, attempt=2)
        cluster.client.commit_dataset(dataset, tables={"": "w1"}, table_versions=1)
    copy_table(primary, *others)
    check_batches(cluster, dataset, 1, 2, is_conflict=True)
    cluster.client.commit_dataset(dataset, tables={"": "w1"})
    check_batches(cluster, dataset, 1, 2)


def test_retried_first_load_of_a_shard_counts_once(cluster):
    primary, replica, other = declare_dataset(cluster, "first-load", 3)
    append_batches(other, 1)
    write_deltalake(primary, create_batch(1)[:0])
    copy_table(primary, replica)
    cluster.client.commit_dataset("first-load", tables={"north": "w0", "south": "w2"})
    append_batches(primary, 2)
    with stop_worker(cluster, "w0"):
        append_batches(replica, 2, attempt=2)
        cluster.client.commit_dataset("first-load", table_versions={"north": 1, "south": 0})
    check_batches(cluster, "first-load", 1, 2, is_conflict=True)


def test_fit_completes_after_a_converted_replica_returns(cluster):
    primary, _ = directories = declare_dataset(cluster, "returning", 2)
    convert_copies(cluster, "returning", directories, "w0")
    with stop_worker(cluster, "w1"):
        append_batches(primary, 2)
        cluster.client.commit_dataset("returning", table_versions=1)
    check_batches(cluster, "returning", 1, 2)


def test_rolling_window_commits_while_a_replica_is_down(cluster):
    primary, replica = declare_dataset(cluster, "window", 2)
    append_batches(primary, 1, 2)
    copy_table(primary, replica)
    cluster.client.commit_dataset("window")
    append_batches(primary, 3, 4)
    copy_table(primary, replica)
    with stop_worker(cluster, "w1"):
        DeltaTable(primary).delete("batch = 1")
        version = DeltaTable(primary).version()
        cluster.client.commit_dataset("window", expect_rows=3 * ROW_COUNT, table_versions=version)
    check_batches(cluster, "window", 2, 3, 4)


def test_replica_with_a_later_version_does_not_undo_a_rollback(cluster, tmp_path):
    primary, *replicas = declare_dataset(cluster, "rollback", 3)
    append_batches(primary, 1, 2)
    copy_table(primary, tmp_path / "backup", *replicas)
    cluster.client.commit_dataset("rollback")
    append_batches(primary, 3)
    copy_table(primary, *replicas)
    cluster.client.commit_dataset("rollback")
    append_batches(primary, 4)
    copy_table(primary, *replicas)
    with stop_worker(cluster, "w2"):
        copy_table(tmp_path / "backup", primary, replicas[0])
        cluster.client.commit_dataset("rollback", tables={"": "w0"}, table_versions=1)
    check_batches(cluster, "rollback", 1, 2, is_conflict=True)


def test_returning_replica_adds_no_rows_of_a_replaced_table(cluster):
    primary, replica, other = declare_dataset(cluster, "replaced", 3)
    write_deltalake(primary, create_batch(0)[:0])
    copy_table(primary, replica)
    append_batches(other, 1)
    cluster.client.commit_dataset("replaced", tables={"north": "w0", "south": "w2"})
    append_batches(primary, 2)
    copy_table(primary, replica)
    with stop_worker(cluster, "w1"):
        DeltaTable(primary).update({"exposure": "exposure / 2"})
        cluster.client.commit_dataset("replaced", table_versions={"north": 2, "south": 0})
        shutil.rmtree(primary)
        append_batches(primary, 3, 4)
        versions = {"north": 1, "south": 0}
        cluster.client.commit_dataset("replaced", tables={"north": "w0"}, table_versions=versions)
    check_batches(cluster, "replaced", 1, 3, 4)
