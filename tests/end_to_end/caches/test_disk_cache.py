"""Workers keep segments on disk. No state of those files changes an answer."""

import os
import shutil

import pyarrow as pa
import pytest

from fewround.worker.segment_builds import MINIMUM_ROW_COUNT
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table, write_table
from tests.support.cluster import run_cluster, wait_until

ROW_COUNT = MINIMUM_ROW_COUNT // 2  # of each file


@pytest.fixture(scope="module")
def table():
    return create_table(2 * ROW_COUNT)


@pytest.fixture
def cluster(tmp_path, table):
    for index in range(2):
        path = tmp_path / f"data/w0/claims/{index}.parquet"
        write_table(table.slice(index * ROW_COUNT, ROW_COUNT), path)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        assert list_segments(cluster)  # the commit has packed them
        fit_model(cluster)
        yield cluster


def get_directory(cluster):
    return cluster.get_node("w0").state_directory / "segments"


def list_segments(cluster):
    return set(get_directory(cluster).glob("[!.]*"))


def fit_model(cluster):
    return cluster.client.fit("claims", FORMULA, exposure="exposure")


@pytest.mark.parametrize("name", ["main", "sparse", "record"])
def test_a_fit_is_right_after_a_power_loss_during_a_build(cluster, table, name):
    cluster.kill("w0")
    old_segments = list_segments(cluster)
    for path in (directory / name for directory in old_segments):
        size = path.stat().st_size
        os.truncate(path, size // 2)
        os.truncate(path, size)  # the size was durable, and the last pages were not
    (unfinished := get_directory(cluster) / ".unfinished").mkdir()
    cluster.recover()
    assert_matches_pooled_fit(fit_model(cluster).document, table, FORMULA)
    wait_until(lambda: (new := list_segments(cluster)) and old_segments.isdisjoint(new))
    assert not unfinished.exists()


def test_a_restarted_worker_uses_its_segments_and_a_recomputation_does_not(cluster, table):
    def list_use_times():
        return [path.stat().st_mtime_ns for path in sorted(segments)]

    segments = list_segments(cluster)
    cluster.kill("w0")
    cluster.recover()
    use_times, fit = list_use_times(), fit_model(cluster)
    assert_matches_pooled_fit(fit.document, table, FORMULA)
    assert list_segments(cluster) == segments
    assert list_use_times() != use_times
    for path in segments:
        (path / "main").write_bytes(b"")
    assert fit.verify(cluster.client.recompute(fit)) == []
    assert list_segments(cluster) == segments  # a use would have removed them as damaged


def test_the_segments_of_rewritten_files_are_deleted(cluster):
    old_segments, rows = list_segments(cluster), create_table(2 * ROW_COUNT, seed=1)
    for index in range(2):
        path = cluster.data_root / f"w0/claims/{index}.parquet"
        write_table(rows.slice(index * ROW_COUNT, ROW_COUNT), path)
    cluster.client.commit_dataset("claims", remove=["*"], expect_rows=len(rows))
    assert_matches_pooled_fit(fit_model(cluster).document, rows, FORMULA)
    wait_until(lambda: old_segments.isdisjoint(list_segments(cluster)))


def test_a_fit_counts_no_removed_file_and_reads_a_night_beside_the_segments(cluster, table):
    night = create_table(10_000, seed=1)
    (cluster.data_root / "w0/claims/1.parquet").unlink()
    write_table(night, cluster.data_root / "w0/claims/2.parquet")
    rows = pa.concat_tables([table.slice(0, ROW_COUNT), night])
    cluster.client.commit_dataset("claims", remove=["1.parquet"], expect_rows=len(rows))
    assert_matches_pooled_fit(fit_model(cluster).document, rows, FORMULA)


def test_a_deleted_dataset_loses_its_segments_without_a_job(cluster):
    shutil.rmtree(cluster.data_root / "w0/claims")
    wait_until(lambda: not list_segments(cluster))
