"""`fewround workers` and each worker's health check, for workers that start in the wrong way."""

import json
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import ExitStack
from urllib.parse import quote

import pytest

from fewround.cluster.formats import format_toml
from fewround.cluster.ports import reserve_ports
from fewround.coordinator.connections import rejected_workers
from fewround.coordinator.connections.worker_socket import Credentials
from fewround.coordinator.errors import ApiError
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import CONNECT_PATH
from tests.coordinator.processes import TABLE, send_request
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import COMMAND, run_cluster, run_command, wait_until


@pytest.fixture
def cluster(tmp_path):
    write_blocks(TABLE, tmp_path / "data", replicas=2)
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2) as running:
        yield running


def read_health(port, path):
    """Return the status, or the code of the error."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=60) as response:
            return json.load(response)["status"]
    except urllib.error.HTTPError as error:
        assert error.code == 503
        return json.load(error)["error"]["code"]
    except OSError:
        return None


def test_a_second_worker_with_one_name_is_listed_and_is_not_ready(cluster, tmp_path):
    path = tmp_path / "worker.toml"
    settings = cluster.create_worker_settings("w0", state_directory=str(tmp_path / "second"))
    path.write_bytes(format_toml(settings))
    with ExitStack() as stack:
        (port,) = stack.enter_context(reserve_ports(1))
        command = [*COMMAND, "worker", "--config", path, "--health-address", f"127.0.0.1:{port}"]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: read_health(port, "/readyz") == "rejected")
        assert read_health(port, "/healthz") == "alive"
        document = cluster.run_json("workers")
        (rejected,) = document["rejected_workers"]
        assert (rejected["name"], rejected["cause"]) == ("w0", "duplicate_name")
        states = [(x["name"], x["state"], x["address"]) for x in document["workers"]]
        assert states == [(name, "ready", "127.0.0.1") for name in cluster.worker_names]
        assert "named 'w0' is connected from 127.0.0.1" in cluster.run_command("workers").stdout
        assert "rejected: 1 " in cluster.run_command("status").stdout

        cluster.kill("w0")
        wait_until(lambda: read_health(port, "/readyz") == "ready")
        assert cluster.client.list_workers()["rejected_workers"] == []
        cluster.pause("coordinator-1")
        assert [read_health(port, "/readyz") for _ in range(2)] == ["no_leader"] * 2
        cluster.resume("coordinator-1")
        wait_until(lambda: read_health(port, "/readyz") == "ready")
        cluster.kill("coordinator-1")
        wait_until(lambda: read_health(port, "/readyz") == "not_connected")
        assert read_health(port, "/healthz") == "alive"


def test_a_terminated_worker_does_not_finalize_its_interpreter(cluster, tmp_path):
    """The exit handler stands for a thread in native code, which finalization would crash."""
    script = "import atexit, os; atexit.register(os.abort); import fewround.__main__ as main"
    path = tmp_path / "worker.toml"
    path.write_bytes(format_toml(cluster.create_worker_settings("w0")))
    cluster.kill("w0")
    with ExitStack() as stack:
        (port,) = stack.enter_context(reserve_ports(1))
        words = "worker", "--config", path, "--health-address", f"127.0.0.1:{port}"
        command = [sys.executable, "-c", f"{script}; main.run_process()", *words]
        stack.callback((process := stack.enter_context(subprocess.Popen(command))).kill)
        wait_until(lambda: read_health(port, "/readyz") == "ready")
        process.terminate()
        assert process.wait(60) == 0


def test_each_cause_of_a_rejection_and_a_missing_worker_are_printed(cluster):
    cluster.kill("w1")
    token, hostile = cluster.local.topology.worker_token, "\x1b[2J\n" + "x" * 300
    for name, protocol, sent_token in [
        ("old", "0.4.0", token),
        ("a:b", PROTOCOL_VERSION, token),
        (token, PROTOCOL_VERSION, "wrong"),
        (hostile, PROTOCOL_VERSION, "wrong"),
    ]:
        path = f"{CONNECT_PATH}?name={quote(name)}&instance=1&protocol={quote(protocol)}"
        assert send_request(cluster, path, token=sent_token)[0] >= 400
    document = cluster.client.list_workers()
    assert {x["name"]: x["cause"] for x in document["rejected_workers"]} == {
        "old": "incompatible_protocol",
        "a:b": "invalid_name",
        "[token]": "invalid_token",
        hostile[:255]: "invalid_token",
    }
    text = cluster.run_command("workers").stdout
    assert "4 rejected workers" in text and "\x1b" not in text
    assert text.splitlines()[2].split()[:4] == ["w1", "missing", "-", "-"]


def test_rejections_expire_and_those_without_a_token_displace_no_other(monkeypatch):
    workers, clock = rejected_workers.RejectedWorkers(), [1000.0]
    monkeypatch.setattr(rejected_workers.time, "time", lambda: clock[0])

    def reject_worker(name, code):
        workers.record_rejection(Credentials(b"", "", name, "1", "address"), ApiError(code, ""))

    reject_worker("duplicate", "conflict")
    for index in range(1500):
        reject_worker(str(index), "unauthorized")
    assert len(workers.list_workers()) == 1001
    for clock[0] in (1020.0, 1040.0):
        reject_worker("duplicate", "conflict")
    assert [(x.name, x.first_rejected_at) for x in workers.list_workers()] == [("duplicate", 1000)]


def test_an_unusable_health_address_ends_the_worker(tmp_path):
    path = tmp_path / "worker.toml"
    directories = {"data_directory": str(tmp_path), "state_directory": str(tmp_path / "state")}
    with socket.create_server(("127.0.0.1", 0)) as occupied:
        address = f"127.0.0.1:{occupied.getsockname()[1]}"
        connection = {"coordinators": [f"http://{address}"], "token": "a"}
        path.write_bytes(format_toml(connection | directories))
        words = "worker", "--config", path, "--health-address"
        assert "HOST:PORT" in run_command(*words, "7421", exit_code=2).stderr
        assert "address already in use" in run_command(*words, address, exit_code=1).stderr
