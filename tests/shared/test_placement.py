"""The leader moves a shared dataset's files between workers, and reads only what has moved."""

import json

import pyarrow as pa
import pytest

from fewround import ClientError
from fewround.cluster.local import start_cluster
from tests.support.cluster import RunningCluster, wait_until
from tests.support.shared_clusters import (
    FORMULA,
    check_estimate,
    check_fit,
    create_rows,
    encode_parquet,
    list_copies,
    run_shared_cluster,
)

FILE_COUNT = 12


def commit_files(cluster, store, name, **options):
    months = list(map(create_rows, range(FILE_COUNT)))
    for month, rows in enumerate(months):
        store.write_object(f"s3://lake/{name}/{month}.parquet", encode_parquet(rows))
    cluster.client.create_dataset(name, location=f"s3://lake/{name}", **options)
    cluster.client.commit_dataset(name)
    return pa.concat_tables(months)


def count_copies(cluster, name):
    return [len(list_copies(cluster, worker, name)) for worker in cluster.worker_names]


def count_downloads(store):
    return sum(method == "GET" and ".parquet" in path for method, path, _ in store.proxy.requests)


def test_a_worker_that_is_killed_during_a_fit_loses_only_its_share(cluster, store, name):
    rows = commit_files(cluster, store, name)
    assert count_copies(cluster, name) == [4, 4, 4]
    store.proxy.reset()
    cluster.pause("worker-1")
    options = "--exposure", "exposure", "--snapshot", "latest", "--delay-timeout", 0, "--json"
    fit = cluster.start_command("fit", name, "--formula", FORMULA, *options)
    wait_until(lambda: fit.poll() is not None or cluster.client.get_status()["jobs"])
    cluster.kill("worker-1")
    output, errors = fit.communicate()
    assert fit.returncode == 0, errors
    result = cluster.client.get_fit(json.loads(output)["job_id"])
    check_estimate(result.params, result.document["row_count"], rows)
    assert count_downloads(store) == 4
    store.write_object(f"s3://lake/{name}/new.parquet", encode_parquet(create_rows(20)))
    assert not cluster.client.commit_dataset(name)["silent_workers"]
    assert cluster.client.get_dataset(name)["members"] == ["worker-0", "worker-2"]
    cluster.recover()
    wait_until(lambda: sorted(count_copies(cluster, name)) == [4, 4, 5])
    check_fit(cluster, name, pa.concat_tables([rows, create_rows(20)]))
    assert count_downloads(store) == 5


def test_a_paused_worker_is_replaced(cluster, store, name):
    rows = commit_files(cluster, store, name)
    cluster.pause("worker-0")
    try:
        check_fit(cluster, name, rows)
    finally:
        cluster.resume("worker-0")
    wait_until(lambda: count_copies(cluster, name) == [4, 4, 4])


def test_restarts_read_nothing_again(cluster, store, name):
    rows = commit_files(cluster, store, name)
    check_fit(cluster, name, rows)
    store.proxy.reset()
    cluster.restart("coordinator-1", *cluster.worker_names)
    cluster.recover()
    check_fit(cluster, name, rows)
    assert count_downloads(store) == 0


def test_replicas_are_kept_and_a_drained_worker_gives_up_its_files(cluster, store, name):
    rows = commit_files(cluster, store, name, replica_count=2)
    wait_until(lambda: sum(count_copies(cluster, name)) == 2 * FILE_COUNT)
    cluster.run_command("dataset", "alter", name, "--replicas", 1)
    cluster.run_command("worker", "drain", "worker-2")
    try:
        wait_until(lambda: (counts := count_copies(cluster, name))[2] == 0 and sum(counts) == 12)
        check_fit(cluster, name, rows)
    finally:
        cluster.run_command("worker", "drain", "worker-2", "--undo")
    with pytest.raises(ClientError, match="shared storage"):
        cluster.client.find_missing_files(name, "worker-0")


def test_a_damaged_or_deleted_copy_is_read_again(cluster, store, name):
    rows = commit_files(cluster, store, name)
    for worker in cluster.worker_names:
        cluster.kill(worker)
    first, second, *_ = list_copies(cluster, "worker-0", name)
    first.write_bytes(bytes(first.stat().st_size))
    second.unlink()
    cluster.recover()
    check_fit(cluster, name, rows, f"{FORMULA} + policy_id")


def test_a_new_worker_takes_a_share(store, tmp_path, name):
    with run_shared_cluster(tmp_path, ["s3://lake"], worker_count=2) as cluster:
        rows = commit_files(cluster, store, name)
        store.proxy.reset()
        (cluster.data_root / "worker-2").mkdir()
        start_cluster(cluster.data_root, cluster.state_directory)
        cluster = RunningCluster(cluster.state_directory)
        # Its share depends on the cores that each worker has got.
        wait_until(lambda: (counts := count_copies(cluster, name))[2] >= 2 and sum(counts) == 12)
        check_fit(cluster, name, rows)
        wait_until(lambda: count_downloads(store) == count_copies(cluster, name)[2] <= 4)
