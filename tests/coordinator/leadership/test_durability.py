"""Crashes, former leaders and old stores, on real processes with each kind of store."""

import http.client
import json
import shutil
import time

import pytest

from tests.coordinator.processes import (
    TABLE,
    check_result,
    create_submission,
    launch_faulty_node,
    read_error_code,
    read_log,
    set_faults,
    submit_fit,
    wait_for_state,
)
from tests.end_to_end.portfolio import create_table, write_blocks, write_table
from tests.support.cluster import run_cluster, run_command, wait_until


@pytest.fixture
def cluster(request, tmp_path):
    write_blocks(TABLE, tmp_path / "data")
    count = {"sqlite": 1, "etcd": 3}[request.param]
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=count) as running:
        yield running
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files


def list_names(cluster, *roles):
    return [node.name for node in cluster.local.list_nodes(*roles)]


def kill_nodes(cluster, *roles):
    for name in list_names(cluster, *roles):
        cluster.kill(name)


@pytest.mark.parametrize("cluster", ["sqlite", "etcd"], indirect=True)
def test_state_survives_a_crash_of_all_nodes_and_an_old_store_is_detected(cluster, tmp_path):
    first_id = submit_fit(cluster)
    expected = cluster.client.wait(first_id)
    cluster.pause("w0")
    second_id = submit_fit(cluster, idempotency_key="second")
    kill_nodes(cluster)
    store_directory = cluster.local.list_nodes()[0].state_directory.parent
    shutil.copytree(store_directory, tmp_path / "old", ignore=shutil.ignore_patterns("*.tmp"))
    cluster.recover()
    assert cluster.client.wait(first_id) == expected
    assert submit_fit(cluster, idempotency_key="second") == second_id
    check_result(cluster, second_id)

    options = ("--config", cluster.state_directory / "coordinator.toml")
    run_command("store", "backup", tmp_path / "backup", *options)
    expected = cluster.client.wait(second_id)
    kill_nodes(cluster, "coordinator", "etcd")
    shutil.rmtree(store_directory)
    (tmp_path / "old").rename(store_directory)
    names = list_names(cluster, "coordinator")
    cluster.restart(*list_names(cluster, "etcd"), *names)
    codes = set()

    def is_detected():
        codes.update(read_error_code(cluster, "/v1/jobs", node=name) for name in names)
        return "store_behind" in codes

    wait_until(is_detected)
    assert None not in codes
    assert "fewround store restore" in cluster.run_command("jobs", exit_code=1).stderr
    kill_nodes(cluster, "coordinator")
    run_command("store", "restore", tmp_path / "backup", "--overwrite", *options)
    cluster.recover()
    assert cluster.client.wait(second_id) == expected
    check_result(cluster, submit_fit(cluster))


@pytest.mark.parametrize("cluster", ["etcd"], indirect=True)
def test_paused_former_leader_can_neither_save_nor_answer(cluster):
    cluster.pause("w0")
    job_id = submit_fit(cluster)
    wait_for_state(cluster, job_id, "delayed")
    former = cluster.get_leader()
    cluster.pause(former)
    cluster.resume("w0")  # its reply waits in the former leader's socket
    expected = cluster.client.wait(job_id)

    topology, connections = cluster.local.topology, []
    for method, path, body in [
        ("GET", f"/v1/jobs/{job_id}", None),
        ("GET", "/v1/status", None),
        ("GET", "/readyz", None),
        ("POST", f"/v1/jobs/{job_id}/cancel", None),
        ("POST", "/v1/jobs", json.dumps(create_submission())),
        ("POST", "/v1/datasets", json.dumps({"name": "other", "worker_count": 1})),
    ]:
        connection = http.client.HTTPConnection("127.0.0.1", topology.coordinator_ports[former])
        connection.request(method, path, body, {"Authorization": f"Bearer {topology.client_token}"})
        connections.append(connection)
    cluster.resume(former)
    assert [connection.getresponse().status for connection in connections] == [503] * 6
    wait_until(
        lambda: "leadership_ended" in [entry["event"] for entry in read_log(cluster, former)]
    )

    for name in set(list_names(cluster, "coordinator")) - {former}:
        cluster.kill(name)
    assert cluster.client.wait(job_id) == expected
    check_result(cluster, job_id)
    assert [job["job_id"] for job in cluster.client.list_jobs()] == [job_id]
    assert cluster.client.list_datasets() == ["claims"]

    kill_nodes(cluster, "coordinator", "etcd")
    shutil.rmtree(cluster.state_directory / "etcd")
    cluster.restart(*list_names(cluster, "etcd"), former)
    wait_until(lambda: read_error_code(cluster, "/v1/jobs", node=former) == "store_behind")


def wait_for_response(cluster, path):
    """Return the first error code other than a transient one, or None for a success."""
    codes = []
    transient = ("unreachable", "not_leader", "starting")
    wait_until(lambda: codes.append(read_error_code(cluster, path)) or codes[-1] not in transient)
    return codes[-1]


@pytest.mark.parametrize("cluster", ["sqlite"], indirect=True)
def test_old_store_does_not_serve_a_deleted_job(cluster, tmp_path):
    job_id = submit_fit(cluster)
    cluster.client.wait(job_id)
    cluster.kill("coordinator-1")
    store_directory = cluster.get_node("coordinator-1").state_directory
    shutil.copytree(store_directory, tmp_path / "old")
    cluster.recover()
    cluster.client.delete_job(job_id)
    cluster.client.wait(submit_fit(cluster))
    cluster.kill("coordinator-1")
    shutil.rmtree(store_directory)
    (tmp_path / "old").rename(store_directory)
    cluster.restart("coordinator-1")
    assert wait_for_response(cluster, f"/v1/jobs/{job_id}/result") == "store_behind"


@pytest.mark.parametrize("cluster", ["sqlite"], indirect=True)
def test_coordinator_without_workers_serves_only_its_status(cluster):
    job_id = submit_fit(cluster)
    cluster.client.wait(job_id)
    kill_nodes(cluster)
    cluster.restart("coordinator-1")
    status = cluster.client.get_status()
    assert not status["is_store_confirmed"]
    assert [worker["state"] for worker in status["workers"]] == ["missing"] * 3
    for path in ("", f"/{job_id}", f"/{job_id}/result", f"/{job_id}/tables"):
        assert read_error_code(cluster, f"/v1/jobs{path}") == "starting"
    creation = {"name": "other", "worker_count": 1}
    assert read_error_code(cluster, "/v1/datasets", creation) == "starting"

    store_directory = cluster.get_node("coordinator-1").state_directory
    cluster.kill("coordinator-1")
    for path in store_directory.glob("store.sqlite*"):
        path.unlink()
    cluster.restart("coordinator-1")  # its own revision reveals the empty store
    assert wait_for_response(cluster, "/v1/status") == "store_behind"

    cluster.kill("coordinator-1")
    shutil.rmtree(store_directory)
    cluster.restart("coordinator-1")  # it cannot be told from a new installation
    assert wait_for_response(cluster, "/v1/status") is None
    assert read_error_code(cluster, "/v1/datasets", creation) is None
    for path in (f"/v1/jobs/{job_id}", "/v1/jobs", "/v1/datasets/claims"):
        assert read_error_code(cluster, path) == "starting"
    cluster.restart("w0")
    assert wait_for_response(cluster, "/v1/jobs") == "store_behind"


@pytest.mark.parametrize("cluster", ["sqlite"], indirect=True)
def test_operator_confirms_the_store_for_one_leadership(cluster):
    job_id = submit_fit(cluster)
    expected = cluster.client.wait(job_id)
    kill_nodes(cluster)
    for _ in range(2):
        cluster.restart("coordinator-1")
        assert "fewround store confirm" in cluster.run_command("status").stdout
        assert cluster.run_json("store", "confirm")["is_store_confirmed"]
        assert cluster.client.wait(job_id) == expected
        cluster.kill("coordinator-1")


@pytest.mark.parametrize("cluster", ["sqlite"], indirect=True)
def test_later_revision_overrides_an_operator_confirmation(cluster):
    cluster.client.wait(submit_fit(cluster))
    kill_nodes(cluster)
    shutil.rmtree(cluster.get_node("coordinator-1").state_directory)
    cluster.restart("coordinator-1")
    cluster.client.confirm_store()
    assert cluster.client.list_jobs() == []
    cluster.restart("w0")
    wait_until(lambda: read_error_code(cluster, "/v1/jobs") == "store_behind")
    assert read_error_code(cluster, "/v1/store/confirm", {}) == "store_behind"


@pytest.mark.parametrize("cluster", ["sqlite"], indirect=True)
def test_file_delivered_after_the_submission_does_not_refuse_a_resumed_job(cluster):
    cluster.kill("w0")
    job_id = submit_fit(cluster)
    wait_for_state(cluster, job_id, "delayed")
    cluster.kill("coordinator-1")
    write_table(create_table(100, seed=1), cluster.data_root / "w1/claims/new.parquet")
    cluster.recover()
    check_result(cluster, job_id)


@pytest.mark.parametrize("cluster", ["etcd"], indirect=True)
def test_leader_hands_over_only_to_a_standby_that_hears_workers(cluster):
    former = cluster.client.get_status()
    cluster.pause("w0")  # its connections to the standbys stay open
    cluster.kill("w1")
    cluster.kill("w2")
    time.sleep(10)  # silence, the offer and a standby's probe take 7.5 s
    assert cluster.client.get_status()["epoch"] == former["epoch"]

    job_id = submit_fit(cluster, delay_timeout=60)
    set_faults(cluster, blocked_port=cluster.local.topology.coordinator_ports[former["leader"]])
    for name in cluster.worker_names:
        launch_faulty_node(cluster, name)
    check_result(cluster, job_id)
    assert cluster.get_leader() != former["leader"]
