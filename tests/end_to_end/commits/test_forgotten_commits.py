"""A forgotten commit refuses a submission. An accepted job is pinned to its snapshot."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table, write_table
from tests.support.cluster import run_cluster, wait_until

ROWS = create_table(2000, 1)


@pytest.fixture
def cluster(tmp_path):
    write_table(ROWS, tmp_path / "data/w0/claims/1.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as running:
        running.client.create_dataset("claims", worker_count=1, row_identity="none")
        yield running


def submit_fit(cluster):
    model = {"formula": FORMULA, "family": "poisson", "exposure": "exposure"}
    return cluster.client.submit({"kind": "fit", "dataset": "claims", "model": model})


def test_new_file_refuses_the_submission_also_after_a_restart(cluster):
    write_table(create_table(2000, 2), cluster.data_root / "w0/claims/2.parquet")
    for has_restarted in (False, True):
        if has_restarted:
            cluster.restart("coordinator-1")
        status = submit_fit(cluster)
        assert (status["status"], status["reason"]["code"]) == ("refused", "uncommitted_changes")
        assert json.loads(cluster.client.wait(status["job_id"]))["reason"]["terms"] == ["2.parquet"]
    assert cluster.client.commit_dataset("claims")["row_count"] == 4000
    assert json.loads(cluster.client.wait(submit_fit(cluster)["job_id"]))["row_count"] == 4000


@pytest.mark.parametrize("arrival", ["before", "after"])
def test_file_of_a_stopped_worker_does_not_refuse_the_accepted_job(cluster, arrival):
    path = cluster.data_root / "w0/claims/2.parquet"
    cluster.kill("w0")
    wait_until(
        lambda: all(item["state"] != "ready" for item in cluster.client.get_status()["workers"])
    )
    if arrival == "before":
        write_table(create_table(2000, 2), path)
    job_id = submit_fit(cluster)["job_id"]
    write_table(create_table(2000, 2), path)
    os.utime(path, (1, 1))
    cluster.recover()
    result = json.loads(cluster.client.wait(job_id))
    assert_matches_pooled_fit(result, ROWS)
    assert result["manifest"]["silent_workers"] == ["w0"]
    assert submit_fit(cluster)["status"] == "refused"


def test_restart_during_the_check_hides_no_file_of_a_worker_that_counts_as_checked(cluster):
    directory = cluster.data_root / "w0/claims"
    content = write_table(create_table(40, 2), directory / "2.parquet").read_bytes()
    for index in range(8000):
        (directory / f"2-{index}.parquet").write_bytes(content)
    with ThreadPoolExecutor() as executor:
        submission = executor.submit(submit_fit, cluster)
        time.sleep(0.2)  # the time of the fault
        cluster.kill("w0")
        cluster.recover()
        result = json.loads(cluster.client.wait(submission.result()["job_id"]))
    if result["status"] == "refused":
        assert result["reason"]["code"] == "uncommitted_changes"
    else:
        assert_matches_pooled_fit(result, ROWS)
        assert result["manifest"]["silent_workers"] == ["w0"]
    assert submit_fit(cluster)["reason"]["code"] == "uncommitted_changes"
