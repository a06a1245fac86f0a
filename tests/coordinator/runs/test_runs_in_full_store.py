"""A run waits for space in the store, and a shorter history frees some."""

import pytest

from tests.coordinator.processes import TABLE, create_submission, restart_with_faults, set_faults
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import run_cluster, wait_until


@pytest.fixture
def cluster(tmp_path):
    write_blocks(TABLE, tmp_path / "data")
    with run_cluster(tmp_path / "data", tmp_path / "state") as running:
        restart_with_faults(running, "coordinator-1")
        yield running


def test_full_store_delays_a_run_and_accepts_a_shorter_history(cluster):
    client, submission = cluster.client, create_submission()
    dataset = submission["dataset"]
    client.create_model("full", dataset, **submission["model"])
    for name in ("1", "2"):
        client.run_models(dataset, delivery_name=name)
    expired_id = client.list_model_results("full")[-1]["job_id"]
    client.commit_dataset(dataset, delivery_name="3")
    cluster.pause("w1")
    run = client.submit_run(dataset, snapshot="3")
    wait_until(lambda: client.get_status()["jobs"])
    set_faults(cluster, is_disk_full=True)
    cluster.resume("w1")
    wait_until(lambda: "is full" in str(client.get_status()["jobs"]))
    client.update_model("full", keep_count=1)
    assert expired_id not in {job["job_id"] for job in client.list_jobs()}
    set_faults(cluster)
    assert client.wait_for_run(run)["results"][0]["status"] == "published"
