"""The evidence by which commits and fits order, date and identify files."""

import json
import os
import random
import time
from contextlib import suppress

import numpy as np
import pandas as pd
import pytest
import xxhash

from fewround import CommitRefusedError
from tests.support.cluster import run_cluster, wait_until


def mark_open(reason, is_strict=False):
    mark = pytest.mark.xfail(strict=is_strict, reason=reason)
    trigger = pytest.param(True, marks=mark, id="trigger")
    return pytest.mark.parametrize("has_trigger", [pytest.param(False, id="control"), trigger])


def write_rows(path, seed, row_count=2000, exposure=1.0):
    generator = np.random.default_rng(seed)
    columns = {"x": generator.uniform(size=row_count), "y": generator.poisson(0.3, row_count)}
    path.parent.mkdir(parents=True, exist_ok=True)
    pd.DataFrame(columns).assign(exposure=exposure).to_parquet(path)
    time.sleep(0.02)  # exceeds the resolution of file times


@pytest.mark.parametrize("has_trigger", [False, True])
def test_renamed_partition_does_not_count_beside_its_correction(tmp_path, has_trigger):
    for index in range(2):
        write_rows(tmp_path / f"data/w{index}/claims/month=2030-01/{index}.parquet", index)
    directory = tmp_path / "data/w0/claims/month=2030-01"
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        directory.rename(f"{directory}_before_fix")
        if not has_trigger:
            directory.mkdir()
        time.sleep(2.5)  # a record is reused only if its file's times are not recent
        cluster.client.get_dataset("claims")
        write_rows(directory / "0.parquet", 0, exposure=0.8)
        with suppress(CommitRefusedError):
            cluster.client.commit_dataset("claims")
        assert cluster.client.get_dataset("claims")["row_count"] == 4000


@pytest.mark.parametrize("has_trigger", [False, True])
def test_list_counts_one_version_of_an_unrecorded_replica(tmp_path, has_trigger):
    data_root, workers = tmp_path / "data", ("w0", "w1")
    for worker in workers:
        write_rows(data_root / worker / "claims/0.parquet", 0)
    options = {"replica_count": 2, "worker_local_paths": True}
    with run_cluster(data_root, tmp_path / "state", **options) as cluster:
        client = cluster.client
        for worker in workers[:1] if has_trigger else workers:
            write_rows(data_root / worker / "claims/1.parquet", 1)
        client.commit_dataset("claims", files={"w0:1.parquet": None}, incremental=True)
        write_rows(data_root / "w1/claims/1.parquet", 1)
        write_rows(data_root / "w0/claims/1.parquet", 1, exposure=0.8)
        files = {f"{worker}:{index}.parquet": None for worker in workers for index in range(2)}
        with suppress(CommitRefusedError):
            client.commit_dataset("claims", files=files)
        assert client.get_dataset("claims")["row_count"] == 4000


@pytest.mark.parametrize("remedy", ["correction", "row_count", "hashes"])
def test_correction_of_only_a_scanned_replica_is_refused(tmp_path, remedy):
    paths = [tmp_path / f"data/w{index}/claims/1.parquet" for index in range(2)]
    write_rows(paths[0], 1)
    write_rows(paths[1].with_name("0.parquet"), 0)
    with run_cluster(tmp_path / "data", tmp_path / "state", worker_local_paths=True) as cluster:
        write_rows(paths[1], 1)
        cluster.client.get_dataset("claims")
        os.truncate(paths[1], 100)
        cluster.client.get_dataset("claims")
        write_rows(paths[1], 1, exposure=0.8)
        for files in (None, {"0.parquet": None, "1.parquet": None}):
            with pytest.raises(CommitRefusedError, match="old bytes still exist: w0:1"):
                cluster.client.commit_dataset("claims", files=files)
        options = {"expect_rows": 6000} if remedy == "row_count" else {}
        if remedy == "correction":
            write_rows(paths[0], 1, exposure=0.8)
        elif remedy == "hashes":
            options["files"] = {
                f"{path.parts[-3]}:{path.name}": xxhash.xxh3_128_hexdigest(path.read_bytes())
                for path in tmp_path.glob("data/*/claims/*")
            }
        outcome = cluster.client.commit_dataset("claims", **options)
        assert outcome["row_count"] == (4000 if remedy == "correction" else 6000)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_uncommitted_files_refuse_a_refit_despite_a_restart_in_the_scan(tmp_path, has_trigger):
    directory = tmp_path / "data/w0/claims"
    write_rows(directory / "1.parquet", 1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client = cluster.client
        fit = client.refit(client.fit("claims", "y ~ x"))
        write_rows(directory / "2.parquet", 2, 40)
        content = (directory / "2.parquet").read_bytes()
        for index in range(8000):
            (directory / f"2-{index}.parquet").write_bytes(content)
        job_id = client.submit_refit(fit)["job_id"]
        wait_until(lambda: (client.get_job(job_id)["progress"] or {}).get("covered_row_count"), 10)
        if has_trigger:
            cluster.kill("w0")
            cluster.recover()
        result = json.loads(client.wait(job_id))
    assert result["status"] == "refused"
    assert result["reason"]["code"] == "uncommitted_changes"


@mark_open("Some subset of a few dozen files has the row count of any omitted files")
def test_row_count_commits_a_backlog_that_arrived_in_path_order(tmp_path, has_trigger):
    directory, row_counts = tmp_path / "data/w0/claims", {}
    generator = random.Random(1)

    def write_part(region, night):
        path = directory / f"region={region}/{night}.parquet"
        row_counts[region, night] = generator.randrange(1000, 3000)
        write_rows(path, [region, night], row_counts[region, night])
        os.utime(path, (1e9 + night, 1e9 + night))

    for index in range(40):
        write_part(*divmod(index, 10))
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        parts = [(region, night) for night in (10, 11) for region in range(4)]
        for part in sorted(parts) if has_trigger else parts:
            write_part(*part)
        expected = sum(count for (_, night), count in row_counts.items() if night <= 10)
        files = {f"region={region}/10.parquet": None for region in range(4)}
        cluster.client.commit_dataset("claims", files=files, incremental=True, expect_rows=expected)


@mark_open("A marker in a directory that no scan has seen counts as that directory's move")
def test_ordered_backlog_commits_after_a_late_marker(tmp_path, has_trigger):
    directory = tmp_path / "data/w0/claims"
    write_rows(directory / "day=1/part.parquet", 1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.kill("w0")
        for night in (2, 3, 4):
            write_rows(directory / f"day={night}/part.parquet", night)
            time.sleep(0.2)
        if has_trigger:
            (directory / "day=2/_READY").touch()
        cluster.recover()
        files = {"day=2/part.parquet": None}
        cluster.client.commit_dataset("claims", files=files, incremental=True)


@mark_open("After a restart, a marker above a removed file counts as its redelivery")
def test_markers_do_not_redeliver_a_removed_file(tmp_path, has_trigger):
    directory = tmp_path / "data/w0/claims"
    for month in (1, 2):
        write_rows(directory / f"year=2030/month={month}/part.parquet", month)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.client.commit_dataset("claims", remove=["*/month=1/*"], expect_rows=2000)
        cluster.kill("w0")
        time.sleep(0.1)
        for path in ("year=2030/_SUCCESS", "_SUCCESS") if has_trigger else ():
            (directory / path).touch()
        cluster.recover()
        cluster.client.fit("claims", "y ~ x")


@mark_open("`created_at` dates the new bytes of a committed path by the path's directory")
def test_overwrite_after_submission_does_not_refuse_a_fit(tmp_path, has_trigger):
    directory = tmp_path / "data/w0/claims"
    write_rows(directory / "1.parquet", 1)
    for worker in ("w0", "w1"):
        write_rows(tmp_path / "data" / worker / "claims/2.parquet", 2)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client = cluster.client
        fit = client.fit("claims", "y ~ x")
        cluster.kill("w0")
        job_id = client.submit_refit(fit)["job_id"]
        time.sleep(3)
        if not has_trigger:
            (directory / "2.parquet").unlink()
        write_rows(directory / "2.parquet", 2, exposure=0.8)
        cluster.recover()
        result = json.loads(client.wait(job_id))
    assert result["status"] == "complete", result["reason"]


@mark_open(
    "After a restart, a directory whose times `rsync -a` has set counts as renamed", is_strict=True
)
def test_directory_times_do_not_redeliver_a_removed_file(tmp_path, has_trigger):
    directory = tmp_path / "data/w0/claims"
    for month in (1, 2):
        write_rows(directory / f"month={month}/part.parquet", month)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.client.commit_dataset("claims", remove=["month=1/*"], expect_rows=2000)
        cluster.kill("w0")
        time.sleep(0.1)
        for path in (directory / "month=1", directory) if has_trigger else ():
            os.utime(path, (1e9, 1e9))
        cluster.recover()
        cluster.client.fit("claims", "y ~ x")


@mark_open("A marker advances the commit time beyond the modification time of a correction")
def test_marker_does_not_make_a_correction_unconfirmed(tmp_path, has_trigger):
    directories = [tmp_path / f"data/w{index}/claims/month=1" for index in range(2)]
    for directory in directories:
        write_rows(directory / "part.parquet", 1)
    write_rows(tmp_path / "correction.parquet", 2, 2100)
    if has_trigger:
        (directories[0] / "_SUCCESS").touch()
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        cluster.kill("w1")
        (tmp_path / "correction.parquet").replace(directories[0] / "part.parquet")
        cluster.client.commit_dataset("claims", expect_rows=2100)


@pytest.mark.parametrize("is_incremental", [False, True])
def test_list_follows_a_rotated_backlog_with_local_paths(tmp_path, is_incremental):
    write_rows(path := tmp_path / "data/w0/claims/current.parquet", 1)
    write_rows(tmp_path / "data/w1/claims/0.parquet", 0)
    with run_cluster(tmp_path / "data", tmp_path / "state", worker_local_paths=True) as cluster:
        for index in (1, 2):
            path.rename(path.with_stem(str(index)))
            write_rows(path, index + 1)
            cluster.client.get_dataset("claims")
        files = dict.fromkeys(f"{index}.parquet" for index in range(3))
        cluster.client.commit_dataset("claims", files=files)
        files = {path.name: None} | ({} if is_incremental else files)
        outcome = cluster.client.commit_dataset("claims", files=files, incremental=is_incremental)
        assert outcome["row_count"] == 8000
