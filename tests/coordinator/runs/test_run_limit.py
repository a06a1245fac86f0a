"""A dataset's unfinished runs are limited, and the limit is checked before any commit."""

import pytest

from fewround import ClientError
from fewround.coordinator.runs.service import MAXIMUM_UNFINISHED_RUN_COUNT
from tests.coordinator.processes import TABLE, create_submission, restart_with_faults, set_faults
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import run_cluster


def test_run_beyond_the_limit_commits_nothing_and_succeeds_later(tmp_path):
    for dataset in ("claims", "other"):
        write_blocks(TABLE, tmp_path / "data", dataset, worker_count=1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client = cluster.client
        for dataset in ("claims", "other"):
            client.create_model(dataset, dataset, **create_submission()["model"])
        restart_with_faults(cluster, "coordinator-1")
        set_faults(cluster, block_at_exchange_count=0)
        runs = [
            client.submit_run("claims", delivery_name=f"night-{index}")
            for index in range(MAXIMUM_UNFINISHED_RUN_COUNT)
        ]
        with pytest.raises(ClientError, match="Nothing was committed") as refusal:
            client.submit_run("claims", delivery_name="late")
        assert refusal.value.code == "too_many_jobs"
        cluster.run_command("run", "claims", "--name", "late", exit_code=75)
        with pytest.raises(ClientError, match="late"):
            client.submit(create_submission(snapshot="late"))
        runs.append(client.submit_run("other", delivery_name="night"))
        cluster.restart("coordinator-1")
        cluster.recover()
        assert {client.wait_for_run(run)["results"][0]["status"] for run in runs} == {"published"}
        cluster.run_command("run", "claims", "--name", "late")
