"""Known issues: copies and shards of Delta tables."""

import shutil
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Schema, convert_to_deltalake, write_deltalake

from fewround import CommitRefusedError, RefusalError
from tests.end_to_end.portfolio import FORMULA, create_table
from tests.support.cluster import run_cluster, wait_until

WORKERS = ("w0", "w1", "w2", "w3")
ROW_COUNT = 1000  # of one batch


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("open-delta-copies")
    for worker in WORKERS:
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def create_batch(batch):
    policy_ids = pa.array(range(batch * ROW_COUNT, (batch + 1) * ROW_COUNT))
    rows = create_table(ROW_COUNT, batch).append_column("policy_id", policy_ids)
    return rows.append_column("batch", pa.repeat(batch, ROW_COUNT))


def append_batches(directory, *batches):
    for batch in batches:
        write_deltalake(directory, create_batch(batch), mode="append")


def write_plain_file(batch, *directories):
    for directory in directories:
        directory.mkdir(exist_ok=True)
        pq.write_table(create_batch(batch), directory / f"{batch}.parquet")


def copy_table(source, *targets, **options):
    for target in targets:
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target, **options)


def create_dataset(cluster, dataset, worker_count, **options):
    """Return the directory of `dataset` on each worker."""
    cluster.client.create_dataset(dataset, worker_count=worker_count, **options)
    return [cluster.data_root / worker / dataset for worker in WORKERS]


def commit_batches(cluster, dataset, batch_count):
    cluster.client.commit_dataset(dataset, expect_rows=batch_count * ROW_COUNT)


def count_fitted_rows(cluster, dataset):
    return cluster.client.fit(dataset, FORMULA, exposure="exposure").document["row_count"]


def count_ready_workers(cluster):
    return sum(worker["state"] == "ready" for worker in cluster.client.get_status()["workers"])


@pytest.mark.xfail(strict=False, reason="The table that removed the file is no recorded holder")
def test_update_counts_once_beside_a_copy_without_a_log(cluster):
    first, second, *_ = create_dataset(cluster, "promoted", 2)
    append_batches(first, 1)
    copy_table(first, second)
    append_batches(first, 2)
    commit_batches(cluster, "promoted", 2)
    copy_table(first, second)
    copy_table(second, first, ignore=shutil.ignore_patterns("_delta_log"))
    DeltaTable(second).update({"exposure": "exposure / 2"}, predicate="batch = 2")
    with suppress(CommitRefusedError):
        cluster.client.commit_dataset("promoted")
    copy_table(second, first)
    with suppress(RefusalError):
        assert count_fitted_rows(cluster, "promoted") == 2 * ROW_COUNT


@pytest.mark.xfail(strict=False, reason="A table with a subset of the files counts as a replica")
def test_converted_subset_accepts_an_append(cluster):
    first, second, third, _ = create_dataset(cluster, "subset", 3)
    write_plain_file(1, first, second)
    write_plain_file(2, second, third)
    commit_batches(cluster, "subset", 2)
    for directory in (first, second, third):
        convert_to_deltalake(directory)
    commit_batches(cluster, "subset", 2)
    append_batches(first, 3)
    commit_batches(cluster, "subset", 3)


@pytest.mark.xfail(strict=False, reason="A lagging replica with a newer table id refuses fits")
def test_fit_completes_beside_a_separately_converted_replica(cluster):
    primary, replica, *_ = create_dataset(cluster, "converted", 2)
    write_plain_file(1, primary, replica)
    commit_batches(cluster, "converted", 1)
    for directory in (primary, replica):
        convert_to_deltalake(directory)
    commit_batches(cluster, "converted", 1)
    append_batches(primary, 2)
    commit_batches(cluster, "converted", 2)
    assert count_fitted_rows(cluster, "converted") == 2 * ROW_COUNT


@pytest.mark.xfail(strict=False, reason="A rebuild marks the id of all shards as replaced")
def test_new_shard_commits_after_another_is_rebuilt(cluster, tmp_path):
    first, second, third, _ = create_dataset(cluster, "shards", 2)
    write_deltalake(tmp_path, create_batch(0)[:0])
    copy_table(tmp_path, first, second)
    append_batches(first, 1)
    append_batches(second, 2)
    commit_batches(cluster, "shards", 2)
    shutil.rmtree(first)
    append_batches(first, 3, 4)
    commit_batches(cluster, "shards", 3)
    copy_table(tmp_path, third)
    append_batches(third, 5)
    commit_batches(cluster, "shards", 4)


@pytest.mark.xfail(strict=False, reason="The replica's VACUUM is saved as the primary's version")
def test_append_commits_after_a_vacuum_of_the_replica(cluster):
    primary, replica, *_ = create_dataset(cluster, "vacuumed", 2)
    append_batches(primary, 1, 2)
    DeltaTable(primary).delete("batch = 1")
    copy_table(primary, replica)
    DeltaTable(replica).vacuum(0, dry_run=False, enforce_retention_duration=False)
    commit_batches(cluster, "vacuumed", 1)
    append_batches(primary, 3)
    copy_table(primary, replica)
    commit_batches(cluster, "vacuumed", 2)


@pytest.mark.xfail(strict=False, reason="Removed paths are not compared with worker-local paths")
def test_worker_local_copy_without_a_log_adds_no_removed_file(cluster):
    primary, replica, *_ = create_dataset(cluster, "local", 2, worker_local_paths=True)
    append_batches(primary, 1)
    copy_table(primary, replica, ignore=shutil.ignore_patterns("_delta_log"))
    commit_batches(cluster, "local", 1)
    append_batches(primary, 2)
    copy_table(primary, replica, ignore=shutil.ignore_patterns("_delta_log"))
    DeltaTable(primary).delete("batch = 2")
    append_batches(primary, 3)
    with suppress(CommitRefusedError, RefusalError):
        cluster.client.commit_dataset("local")
        copy_table(primary, replica)
        assert count_fitted_rows(cluster, "local") == 2 * ROW_COUNT


@pytest.mark.xfail(strict=False, reason="A replica's change of shard counts as a rebuild")
def test_moved_table_commits_after_its_replica_changes_shard(cluster):
    first, second, replica, target = create_dataset(cluster, "reassigned", 3)
    append_batches(first, 1)
    append_batches(second, 2)
    for source in (first, second):
        copy_table(source, replica)
        commit_batches(cluster, "reassigned", 2)
    first.rename(target)
    first.mkdir()
    append_batches(target, 3)
    DeltaTable(target).create_checkpoint()
    (target / "_delta_log" / f"{0:020}.json").unlink()
    commit_batches(cluster, "reassigned", 3)


@pytest.mark.xfail(strict=False, reason="A respelled partition value counts as an older version")
def test_conversion_of_decimal_partitions_commits(cluster):
    directory, *_ = create_dataset(cluster, "respelled", 1)
    directory.mkdir()
    for batch, text in enumerate(("1.10", "2.50")):
        write_plain_file(batch, directory / f"share={text}")
    commit_batches(cluster, "respelled", 2)
    schema = Schema.from_arrow(pa.schema([("share", pa.decimal128(5, 2))]))
    convert_to_deltalake(directory, partition_by=schema, partition_strategy="hive")
    commit_batches(cluster, "respelled", 2)


def test_returning_replica_adds_no_rows_of_a_replaced_table(cluster):
    primary, replica, other, _ = create_dataset(cluster, "returning", 3)
    write_deltalake(primary, create_batch(0)[:0])
    copy_table(primary, replica)
    append_batches(other, 1)
    commit_batches(cluster, "returning", 1)
    append_batches(primary, 2)
    copy_table(primary, replica)
    cluster.kill("w1")
    try:
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS) - 1)
        DeltaTable(primary).update({"exposure": "exposure / 2"})
        commit_batches(cluster, "returning", 2)
        shutil.rmtree(primary)
        append_batches(primary, 3, 4)
        commit_batches(cluster, "returning", 3)
    finally:
        cluster.restart("w1")
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS))
    with suppress(CommitRefusedError, RefusalError):
        cluster.client.commit_dataset("returning")
        assert count_fitted_rows(cluster, "returning") == 3 * ROW_COUNT
