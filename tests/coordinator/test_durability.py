"""Crashes, former leaders and old stores, on real processes with each kind of store."""

import http.client
import json
import shutil

import pytest

from tests.coordinator.processes import (
    TABLE,
    check_result,
    create_submission,
    read_error_code,
    read_log,
    submit_fit,
    wait_for_state,
)
from tests.end_to_end.portfolio import write_blocks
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

    layout, connections = cluster.local.layout, []
    for method, path, body in [
        ("GET", f"/v1/jobs/{job_id}", None),
        ("GET", "/v1/status", None),
        ("GET", "/readyz", None),
        ("POST", f"/v1/jobs/{job_id}/cancel", None),
        ("POST", "/v1/jobs", json.dumps(create_submission())),
        ("POST", "/v1/datasets", json.dumps({"name": "other", "worker_count": 1})),
    ]:
        connection = http.client.HTTPConnection("127.0.0.1", layout.coordinator_ports[former])
        connection.request(method, path, body, {"Authorization": f"Bearer {layout.client_token}"})
        connections.append(connection)
    cluster.resume(former)
    assert [connection.getresponse().status for connection in connections] == [503] * 6
    wait_until(lambda: "term_ended" in [entry["event"] for entry in read_log(cluster, former)])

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
