"""Jobs, commits and repairs after a worker has missed a correction or a coordinator's start."""

import time

import pyarrow as pa
import pytest

from fewround import CommitRefusedError
from fewround.coordinator.core.worker_registry import BRIEF_SILENCE_SECONDS
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table, write_table
from tests.support.cluster import is_listening, run_cluster, wait_until
from tests.support.restoration import run_documented_steps

COORDINATOR = "coordinator-1"
ROW_COUNT = 4000
MONTHS = [create_table(ROW_COUNT, seed) for seed in range(4)]
SUBMISSION = {"dataset": "claims", "model": {"formula": FORMULA, "exposure": "exposure"}}


def write_month(root, worker, path, index):
    return write_table(MONTHS[index], root / "data" / worker / "claims" / f"{path}.parquet")


def check_result(cluster, job, *indices):
    expected = pa.concat_tables(MONTHS[index] for index in indices)
    assert_matches_pooled_fit(cluster.run_json("show", job["job_id"], "--wait"), expected)


def wait_for_worker(cluster, name):
    """Unlike readiness, this does not require a confirmed store."""
    wait_until(lambda: is_listening(cluster.local.topology.coordinator_urls[0]))
    get_status = cluster.client.get_status
    wait_until(
        lambda: (name, "ready") in [(x["name"], x["state"]) for x in get_status()["workers"]]
    )


def commit_correction(cluster, **options):
    """The parent's row count does not state a correction, but the new file's hash does."""
    with pytest.raises(CommitRefusedError, match=r"--remove does not match|stated count"):
        cluster.client.commit_dataset("claims", expect_rows=2 * ROW_COUNT)
    files = {x["path"]: x["id"] for x in cluster.client.get_dataset("claims")["uncommitted"]}
    cluster.client.commit_dataset("claims", files=files, incremental=True, **options)


def test_replica_that_returns_with_a_removed_file_refuses_nothing(tmp_path):
    for worker in ("w1", "w2"):
        write_month(tmp_path, worker, "m1/run-1", 0)
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        cluster.client.create_dataset("claims", 2, 2, row_identity="none")
        paths = [write_month(tmp_path, worker, "m2/run-1", 1) for worker in ("w1", "w2")]
        cluster.kill("w2")
        cluster.client.commit_dataset("claims", expect_rows=2 * ROW_COUNT)
        paths[0].unlink()
        write_month(tmp_path, "w1", "m2/run-2", 2)
        commit_correction(cluster, remove=["m2/run-1.parquet"])
        cluster.recover()
        check_result(cluster, cluster.client.submit(SUBMISSION), 0, 2)
        outcome = cluster.client.commit_dataset("claims", expect_rows=2 * ROW_COUNT)
        assert outcome["status"] == "unchanged"


def test_repair_of_both_replicas_keeps_a_committed_correction(tmp_path):
    for worker in ("w1", "w2"):
        write_month(tmp_path, worker, "m1", 0)
        write_month(tmp_path, worker, "m2", 1)
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as cluster:
        cluster.client.create_dataset("claims", 2, 2, row_identity="none")
        cluster.kill("w1")
        expected = write_month(tmp_path, "w2", "m2", 2).read_bytes()
        commit_correction(cluster)
        cluster.recover()
        blocked = cluster.client.find_missing_files("claims", "w1")["blocked"]
        assert [file["path"] for file in blocked] == ["m2.parquet"]
        cluster.client.vacuum_dataset("claims", 1)  # w1 had the first snapshot's last copy
        for worker in ("w2", "w1"):
            run_documented_steps(cluster, worker, cluster.data_root / worker / "claims")
            for holder in {"w2", worker}:
                assert (cluster.data_root / holder / "claims/m2.parquet").read_bytes() == expected


def test_resumed_commit_waits_for_its_holder_after_a_slow_cold_start(tmp_path):
    for index in range(3):
        write_month(tmp_path, f"w{index}", f"m{index}/part", index)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        refit = {"kind": "refit", "dataset": "claims", "commit": {"expect_rows": 4 * ROW_COUNT}}
        refit["fit"] = cluster.client.run(SUBMISSION)["job_id"]
        write_month(tmp_path, "w2", "m3/part", 3)
        cluster.pause("w2")
        job = cluster.client.submit(refit)
        for name in (COORDINATOR, *cluster.worker_names):
            cluster.kill(name)
        cluster.restart(COORDINATOR)
        time.sleep(BRIEF_SILENCE_SECONDS + 2)
        cluster.restart("w0", "w1")
        wait_for_worker(cluster, "w0")
        wait_until(lambda: cluster.client.get_status()["is_store_confirmed"])
        time.sleep(1.5)
        cluster.restart("w2")
        check_result(cluster, job, 0, 1, 2, 3)


def test_late_worker_with_a_later_delivery_refuses_no_resumed_job(tmp_path):
    for index in range(3):
        write_month(tmp_path, f"w{index}", f"m{index}/part", index)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.kill("w2")
        jobs = [cluster.client.submit(SUBMISSION) for _ in range(3)]
        get_job = cluster.client.get_job
        wait_until(lambda: all(get_job(job["job_id"])["status"] == "delayed" for job in jobs))
        time.sleep(2)  # a file that arrives within 1 s counts as present at submission
        write_month(tmp_path, "w1", "m3/part", 3)
        time.sleep(2)
        cluster.kill(COORDINATOR)
        cluster.pause("w1")
        cluster.restart(COORDINATOR)
        wait_for_worker(cluster, "w0")
        cluster.client.confirm_store()  # so that the jobs resume before w1 connects
        time.sleep(3)
        cluster.resume("w1")
        wait_for_worker(cluster, "w1")
        cluster.restart("w2")
        for job in jobs:
            check_result(cluster, job, 0, 1, 2)
