"""Delta tables whose copies differ at a commit."""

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
    root = tmp_path_factory.mktemp("delta-copies")
    for worker in WORKERS:
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def create_batch(batch):
    policy_ids = pa.array(range(batch * ROW_COUNT, (batch + 1) * ROW_COUNT))
    rows = create_table(ROW_COUNT, batch).append_column("policy_id", policy_ids)
    return rows.append_column("batch", pa.repeat(batch, ROW_COUNT))


def write_batches(directory, *batches, mode="append"):
    rows = pa.concat_tables(map(create_batch, batches))
    write_deltalake(directory, rows, mode=mode, partition_by=["batch"])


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


def declare_dataset(cluster, dataset, worker_count, **options):
    """Return the directory of `dataset` on each worker."""
    cluster.client.create_dataset(dataset, worker_count=worker_count, **options)
    return [cluster.data_root / worker / dataset for worker in WORKERS]


def commit_batches(cluster, dataset, batch_count):
    cluster.client.commit_dataset(dataset, expect_rows=batch_count * ROW_COUNT)


def create_dataset(cluster, dataset, worker_count, replica_count):
    """Commit batches 1 and 2, and return the directories of the table's copies."""
    directories = [cluster.data_root / worker / dataset for worker in WORKERS[:worker_count]]
    write_batches(directories[0], 1, 2)
    copy_table(*directories)
    cluster.client.create_dataset(dataset, worker_count=worker_count, replica_count=replica_count)
    cluster.client.commit_dataset(dataset)
    return directories


def count_fitted_rows(cluster, dataset, **options):
    fit = cluster.client.fit(dataset, FORMULA, exposure="exposure", **options)
    return fit.document["row_count"]


def count_ready_workers(cluster):
    return sum(worker["state"] == "ready" for worker in cluster.client.get_status()["workers"])


def test_fits_complete_after_a_delete_is_undone_from_a_replica(cluster):
    primary, replica = create_dataset(cluster, "undone", 2, 2)
    DeltaTable(primary).delete("batch = 1")
    with suppress(CommitRefusedError):
        cluster.client.commit_dataset("undone")
    copy_table(replica, primary)
    for batch in (3, 4):
        write_batches(primary, batch)
        copy_table(primary, replica)
        cluster.client.commit_dataset("undone", expect_rows=batch * ROW_COUNT, reinstate=["*"])
    assert count_fitted_rows(cluster, "undone") == 4 * ROW_COUNT


def test_rebuilt_table_is_not_added_to_a_lagging_copy(cluster):
    primary, replica, lagging = create_dataset(cluster, "rebuilt", 3, 2)
    shutil.rmtree(primary)
    rows = pa.concat_tables(map(create_batch, (1, 2)))
    rows = rows.append_column("year", pa.repeat(2026, len(rows)))
    write_deltalake(primary, rows, partition_by=["year"])
    copy_table(primary, replica)
    with pytest.raises(CommitRefusedError, match="copies of a Delta table differ"):
        cluster.client.commit_dataset("rebuilt")
    assert count_fitted_rows(cluster, "rebuilt", snapshot="latest") == 2 * ROW_COUNT
    copy_table(primary, lagging)
    outcome = cluster.client.commit_dataset("rebuilt", expect_rows=2 * ROW_COUNT)
    assert (outcome["status"], count_fitted_rows(cluster, "rebuilt")) == (
        "committed",
        2 * ROW_COUNT,
    )


def test_snapshot_has_the_rows_of_one_version(cluster):
    primary, replica, lagging = create_dataset(cluster, "mixed", 3, 2)
    DeltaTable(primary).delete("batch = 1")
    write_batches(primary, 3)
    copy_table(primary, replica)
    with pytest.raises(CommitRefusedError, match="copies of a Delta table differ"):
        cluster.client.commit_dataset("mixed")
    assert count_fitted_rows(cluster, "mixed", snapshot="latest") == 2 * ROW_COUNT
    copy_table(primary, lagging)
    outcome = cluster.client.commit_dataset("mixed", expect_rows=2 * ROW_COUNT)
    assert (outcome["status"], count_fitted_rows(cluster, "mixed")) == ("committed", 2 * ROW_COUNT)


def test_replica_with_a_later_version_does_not_undo_a_rollback(cluster, tmp_path):
    directories = create_dataset(cluster, "rollback", 3, 1)
    copy_table(directories[0], tmp_path / "backup")
    write_batches(directories[0], 3)
    copy_table(*directories)
    cluster.client.commit_dataset("rollback")
    write_batches(directories[0], 4)
    copy_table(*directories)
    cluster.kill(WORKERS[2])
    try:
        copy_table(tmp_path / "backup", *directories[:2])
        cluster.client.commit_dataset(
            "rollback", expect_rows=2 * ROW_COUNT, reinstate=["*"], remove=["batch=3/*"]
        )
    finally:
        cluster.restart(WORKERS[2])
        wait_until(lambda: count_ready_workers(cluster) == len(WORKERS))
    with suppress(CommitRefusedError):
        cluster.client.commit_dataset("rollback")
    assert count_fitted_rows(cluster, "rollback", snapshot="latest") == 2 * ROW_COUNT


def test_fit_omits_the_rows_that_a_committed_restore_removes(cluster):
    primary, replica = create_dataset(cluster, "restored", 2, 2)
    write_batches(primary, 3)
    copy_table(primary, replica)
    cluster.client.commit_dataset("restored")
    DeltaTable(primary).restore(0)
    with suppress(CommitRefusedError, RefusalError):
        cluster.client.commit_dataset("restored", reinstate=["*"])
        assert count_fitted_rows(cluster, "restored") == 2 * ROW_COUNT
    copy_table(primary, replica)
    cluster.client.commit_dataset("restored", expect_rows=2 * ROW_COUNT)
    assert count_fitted_rows(cluster, "restored") == 2 * ROW_COUNT


def test_fits_complete_after_a_commit_accepts_a_diverged_copy(cluster):
    _, replica = create_dataset(cluster, "diverged", 2, 1)
    write_batches(replica, 3, mode="overwrite")
    with pytest.raises(CommitRefusedError, match="copies of a Delta table differ"):
        cluster.client.commit_dataset("diverged")
    cluster.client.commit_dataset("diverged", expect_rows=3 * ROW_COUNT)
    assert count_fitted_rows(cluster, "diverged") == 3 * ROW_COUNT


def test_dropped_column_is_still_compared_in_another_table(cluster):
    first, second = (cluster.data_root / worker / "dropped" for worker in WORKERS[:2])

    def append_period(directory, batch, period):
        rows = create_batch(batch).append_column("period", pa.repeat(period, ROW_COUNT))
        write_deltalake(directory, rows, mode="append", partition_by=["batch"])

    append_period(first, batch=1, period=1)
    append_period(second, batch=2, period=1)
    cluster.client.create_dataset("dropped", worker_count=2)
    options = {"mode": "overwrite", "schema_mode": "overwrite", "partition_by": ["batch"]}
    write_deltalake(first, create_batch(3), predicate="batch = 3", **options)
    cluster.client.commit_dataset("dropped")
    append_period(second, batch=2, period=2)
    cluster.client.commit_dataset("dropped", expect_rows=4 * ROW_COUNT)
    write_batches(first, 1)
    with pytest.raises(CommitRefusedError, match="repeat rows"):
        cluster.client.commit_dataset("dropped")
    DeltaTable(first).restore(1)
    append_period(second, batch=2, period=3)
    cluster.client.commit_dataset("dropped", expect_rows=5 * ROW_COUNT)
    rows = create_batch(2).append_column("period", pa.repeat(3, ROW_COUNT))
    write_deltalake(second, rows[::-1], mode="append")
    with pytest.raises(CommitRefusedError, match="repeat rows"):
        cluster.client.commit_dataset("dropped")


@pytest.mark.parametrize(
    ("dataset", "options", "new_columns"),
    [
        ("first-equal", {}, []),
        ("first-keyed", {"key": ["policy_id"]}, ["year"]),
        ("first-replicated", {"replica_count": 2}, ["year"]),
        ("first-keyless", {}, ["year"]),
    ],
)
def test_first_commit_refuses_a_rebuild_beside_its_original(cluster, dataset, options, new_columns):
    primary, replica = (cluster.data_root / worker / dataset for worker in WORKERS[:2])
    write_batches(replica, 1, 2)
    rows = pa.concat_tables(map(create_batch, (1, 2)))
    for name in new_columns:
        rows = rows.append_column(name, pa.repeat(2026, len(rows)))
    write_deltalake(primary, rows)
    cluster.client.create_dataset(dataset, **{"worker_count": 2, "replica_count": 1, **options})
    with pytest.raises(CommitRefusedError):
        cluster.client.commit_dataset(dataset)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a new shard has the same log")
def test_commit_refuses_a_changed_rebuild_on_a_new_worker(cluster):
    create_dataset(cluster, "new-holder", 1, 1)
    rows = pa.concat_tables(map(create_batch, (1, 2)))
    index = rows.schema.get_field_index("exposure")
    rows = rows.set_column(index, "exposure", pa.array(rows["exposure"].to_numpy() / 2))
    write_deltalake(cluster.data_root / WORKERS[1] / "new-holder", rows, partition_by=["batch"])
    with pytest.raises(CommitRefusedError):
        cluster.client.commit_dataset("new-holder")


def test_update_counts_once_beside_a_copy_without_a_log(cluster):
    first, second, *_ = declare_dataset(cluster, "promoted", 2)
    append_batches(first, 1)
    copy_table(first, second)
    append_batches(first, 2)
    commit_batches(cluster, "promoted", 2)
    copy_table(first, second)
    copy_table(second, first, ignore=shutil.ignore_patterns("_delta_log"))
    DeltaTable(second).update({"exposure": "exposure / 2"}, predicate="batch = 2")
    with pytest.raises(CommitRefusedError, match="copies of a Delta table differ"):
        cluster.client.commit_dataset("promoted")
    copy_table(second, first)
    commit_batches(cluster, "promoted", 2)
    assert count_fitted_rows(cluster, "promoted") == 2 * ROW_COUNT


@pytest.mark.xfail(strict=True, reason="a table with a subset of the files counts as a replica")
def test_converted_subset_accepts_an_append(cluster):
    first, second, third, _ = declare_dataset(cluster, "subset", 3)
    write_plain_file(1, first, second)
    write_plain_file(2, second, third)
    commit_batches(cluster, "subset", 2)
    for directory in (first, second, third):
        convert_to_deltalake(directory)
    commit_batches(cluster, "subset", 2)
    append_batches(first, 3)
    commit_batches(cluster, "subset", 3)


def test_fit_completes_beside_a_separately_converted_replica(cluster):
    primary, replica, *_ = declare_dataset(cluster, "converted", 2)
    write_plain_file(1, primary, replica)
    commit_batches(cluster, "converted", 1)
    for directory in (primary, replica):
        convert_to_deltalake(directory)
    commit_batches(cluster, "converted", 1)
    append_batches(primary, 2)
    commit_batches(cluster, "converted", 2)
    assert count_fitted_rows(cluster, "converted") == 2 * ROW_COUNT


def test_new_shard_commits_after_another_is_rebuilt(cluster, tmp_path):
    first, second, third, _ = declare_dataset(cluster, "shards", 2)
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


def test_append_commits_after_a_vacuum_of_the_replica(cluster):
    primary, replica, *_ = declare_dataset(cluster, "vacuumed", 2)
    append_batches(primary, 1, 2)
    DeltaTable(primary).delete("batch = 1")
    copy_table(primary, replica)
    DeltaTable(replica).vacuum(0, dry_run=False, enforce_retention_duration=False)
    commit_batches(cluster, "vacuumed", 1)
    append_batches(primary, 3)
    copy_table(primary, replica)
    commit_batches(cluster, "vacuumed", 2)


def test_worker_local_copy_without_a_log_adds_no_removed_file(cluster):
    primary, replica, *_ = declare_dataset(cluster, "local", 2, worker_local_paths=True)
    append_batches(primary, 1)
    copy_table(primary, replica, ignore=shutil.ignore_patterns("_delta_log"))
    commit_batches(cluster, "local", 1)
    append_batches(primary, 2)
    copy_table(primary, replica, ignore=shutil.ignore_patterns("_delta_log"))
    DeltaTable(primary).delete("batch = 2")
    append_batches(primary, 3)
    with pytest.raises(CommitRefusedError, match="copies of a Delta table differ"):
        cluster.client.commit_dataset("local")
    copy_table(primary, replica)
    commit_batches(cluster, "local", 2)
    assert count_fitted_rows(cluster, "local") == 2 * ROW_COUNT


def test_moved_table_commits_after_its_replica_changes_shard(cluster):
    first, second, replica, target = declare_dataset(cluster, "reassigned", 3)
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


def test_conversion_of_decimal_partitions_commits(cluster):
    directory, *_ = declare_dataset(cluster, "respelled", 1)
    directory.mkdir()
    for batch, text in enumerate(("1.10", "2.50")):
        write_plain_file(batch, directory / f"share={text}")
    commit_batches(cluster, "respelled", 2)
    schema = Schema.from_arrow(pa.schema([("share", pa.decimal128(5, 2))]))
    convert_to_deltalake(directory, partition_by=schema, partition_strategy="hive")
    commit_batches(cluster, "respelled", 2)


def test_returning_replica_adds_no_rows_of_a_replaced_table(cluster):
    primary, replica, other, _ = declare_dataset(cluster, "returning", 3)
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


@pytest.mark.parametrize("is_rebuild", [False, True])
def test_new_table_with_another_column_is_compared_on_common_columns(cluster, is_rebuild):
    dataset = f"added-column-{int(is_rebuild)}"
    create_dataset(cluster, dataset, 1, 1)
    rows = pa.concat_tables(map(create_batch, (1, 2) if is_rebuild else (3, 4)))
    rows = rows.append_column("year", pa.repeat(2026, len(rows)))
    write_deltalake(cluster.data_root / WORKERS[1] / dataset, rows)
    if is_rebuild:
        with pytest.raises(CommitRefusedError, match="repeat rows"):
            cluster.client.commit_dataset(dataset)
    outcome = cluster.client.commit_dataset(dataset, allow_repeats=["*"] * is_rebuild)
    assert outcome["row_count"] == 4 * ROW_COUNT
