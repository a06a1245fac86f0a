"""Workers keep decoded columns on disk. No state of those files changes an answer."""

import dataclasses
import os
import shutil
import subprocess
import sys

import pyarrow as pa
import pytest

from fewround.cluster.formats import format_toml
from fewround.storage.disk_cache import DiskCache
from fewround.storage.stored_columns import StoredColumn, get_disk_keys
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table, write_table
from tests.support.cluster import run_cluster, wait_until

ROW_COUNT = 50_000  # of each file
COLUMN_COUNT = 5


@pytest.fixture
def table():
    return create_table(2 * ROW_COUNT)


@pytest.fixture
def cluster(tmp_path, table):
    for index in range(2):
        path = tmp_path / f"data/w0/claims/{index}.parquet"
        write_table(table.slice(index * ROW_COUNT, ROW_COUNT), path)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit_model(cluster)
        wait_until(lambda: len(list_entries(cluster)) >= 2 * COLUMN_COUNT)
        yield cluster


def get_directory(cluster):
    return cluster.get_node("w0").state_directory / "disk-cache"


def list_entries(cluster):
    return sorted(get_directory(cluster).glob("[!.]*"))


def fit_model(cluster):
    return cluster.client.fit("claims", FORMULA, exposure="exposure")


def test_a_fit_is_right_after_a_power_loss_during_a_build(cluster, table):
    cluster.kill("w0")
    for index, path in enumerate(list_entries(cluster)):
        size = path.stat().st_size
        os.truncate(path, (0, size // 2, size // 2, size)[index % 4])
        if index % 4 == 2:  # the size was durable, and the last pages were not
            os.truncate(path, size)
    (get_directory(cluster) / ".fewround-0.tmp").write_bytes(b"partial")
    cluster.recover()
    assert_matches_pooled_fit(fit_model(cluster).document, table, FORMULA)


def test_a_restarted_worker_loads_its_columns_and_a_recomputation_does_not(cluster):
    fit, cache = fit_model(cluster), DiskCache(get_directory(cluster), None)
    cluster.kill("w0")
    for block in fit.document["manifest"]["blocks"]:
        keys = get_disk_keys((block["id"], 0, ROW_COUNT), "exposure")
        stored = cache.load_value(*keys, StoredColumn)
        column = dataclasses.replace(stored.column, dictionary=stored.column.dictionary / 2)
        assert cache.save_value(*keys, StoredColumn(column, decoding_seconds=1.0))
    cluster.recover()
    altered_fit = fit_model(cluster)
    assert altered_fit.verify(cluster.client.recompute(altered_fit))
    assert not fit.verify(cluster.client.recompute(fit))


def test_the_columns_of_a_rewritten_file_are_deleted(cluster, table):
    old_entries, rows = set(list_entries(cluster)), create_table(2 * ROW_COUNT, seed=1)
    for index in range(2):
        path = cluster.data_root / f"w0/claims/{index}.parquet"
        write_table(rows.slice(index * ROW_COUNT, ROW_COUNT), path)
    cluster.client.commit_dataset("claims", remove=["*"], expect_rows=len(rows))
    assert_matches_pooled_fit(fit_model(cluster).document, rows, FORMULA)
    wait_until(lambda: old_entries.isdisjoint(list_entries(cluster)))


def test_merged_columns_are_deleted_with_any_of_their_files(cluster):
    old_entries, directory = set(list_entries(cluster)), cluster.data_root / "w0/claims"
    for index in range(1, 7):
        write_table(create_table(10_000, index), directory / f"small-{index}.parquet")
    cluster.client.commit_dataset("claims")
    fit_model(cluster)
    wait_until(lambda: len(list_entries(cluster)) >= len(old_entries) + COLUMN_COUNT)
    merged_entries = set(list_entries(cluster)) - old_entries
    (directory / "small-4.parquet").unlink()
    cluster.client.commit_dataset("claims", remove=["small-4.parquet"], expect_rows=150_000)
    fit_model(cluster)
    wait_until(lambda: merged_entries.isdisjoint(list_entries(cluster)))
    assert old_entries.issubset(list_entries(cluster))


def test_a_removed_file_loses_its_columns_without_idle_time(cluster):
    entry_count = len(list_entries(cluster))
    (cluster.data_root / "w0/claims/1.parquet").unlink()
    cluster.client.commit_dataset("claims", remove=["1.parquet"], expect_rows=ROW_COUNT)
    wait_until(lambda: fit_model(cluster) and len(list_entries(cluster)) <= entry_count / 2)


def test_a_deleted_dataset_loses_its_columns_without_a_job(cluster):
    shutil.rmtree(cluster.data_root / "w0/claims")
    wait_until(lambda: not list_entries(cluster))


@pytest.fixture
def streaming_cluster(cluster, tmp_path):
    """Its worker has no column cache."""
    cluster.kill("w0")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] != "ready")
    settings = cluster.create_worker_settings("w0", cache_bytes=0, thread_count=2)
    (tmp_path / "worker.toml").write_bytes(format_toml(settings))
    command = [sys.executable, "-m", "fewround", "worker", "--config", tmp_path / "worker.toml"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
            yield cluster
        finally:
            process.terminate()


def test_only_a_large_commit_beyond_the_cache_stores_rows(streaming_cluster, table):
    cluster = streaming_cluster
    entry_counts, tables = [], [table]
    for seed, row_count in enumerate([3 * ROW_COUNT, ROW_COUNT], 1):
        old_entries = set(list_entries(cluster))
        tables.append(create_table(row_count, seed))
        write_table(tables[-1], cluster.data_root / f"w0/claims/new-{seed}.parquet")
        cluster.client.commit_dataset("claims")
        entry_counts.append(len(set(list_entries(cluster)) - old_entries))
    assert entry_counts == [3, 0]  # the statistics, the head and the tail of one batch
    assert_matches_pooled_fit(fit_model(cluster).document, pa.concat_tables(tables), FORMULA)
