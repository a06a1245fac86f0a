"""Black-box tests of the promises that a random history does not exercise."""

import contextlib
import http.client
import json
import re
import shutil

import pytest

from tests.history.oracle import MODELS
from tests.history.recorder import CallError

CONNECT_PATH = "/v1/workers/connect?protocol={}&name=visitor&instance=0123456789abcdef"
UPGRADE_HEADERS = {
    "Connection": "Upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
}


def get_token(system, role):
    layout = json.loads((system.cluster.state_directory / "layout.json").read_text())
    return layout[f"{role}_token"]


@contextlib.contextmanager
def open_response(system, path, role=None, body=None, headers=None):
    headers = dict(headers or {})
    if role:
        headers["Authorization"] = f"Bearer {get_token(system, role)}"
    with contextlib.closing(system.workload.client.open_connection(timeout=60)) as connection:
        connection.request("GET" if body is None else "POST", path, body, headers)
        yield connection.getresponse(), connection


def get_http_status(system, path, role=None, body=None, headers=None):
    with open_response(system, path, role, body, headers) as (response, _):
        return response.status


def run_fit(system, **fields):
    """Return the submission and the result's text."""
    workload = system.workload
    submission = workload.create_submission(MODELS[0].specification, delay_timeout=600, **fields)
    status = workload.retry_call(workload.client, "submit_job", submission=submission)
    return submission, workload.retry_call(workload.client, "get_result", job_id=status["job_id"])


@pytest.fixture
def connect_path(system):
    """A worker of protocol version 0 is told the coordinator's version; use that one."""
    arguments = (system, CONNECT_PATH.format(0), "worker", None, UPGRADE_HEADERS)
    with open_response(*arguments) as (response, _):
        error = json.load(response)["error"]
    assert error["code"] == "incompatible_protocol"
    return CONNECT_PATH.format(re.search(r"coordinator version (\S+)\. ", error["message"])[1])


def test_each_token_opens_only_its_own_routes(system, connect_path):
    for path in ("/v1/status", "/v1/jobs", "/v1/datasets", "/metrics"):
        statuses = [get_http_status(system, path, role) for role in (None, "worker", "client")]
        assert statuses == [401, 401, 200], path
    statuses = [
        get_http_status(system, connect_path, role, headers=UPGRADE_HEADERS)
        for role in (None, "client", "worker")
    ]
    assert statuses == [401, 401, http.client.SWITCHING_PROTOCOLS]
    assert [get_http_status(system, path) for path in ("/healthz", "/readyz")] == [200, 200]


@pytest.mark.parametrize(
    "frame",
    [b"\x82\x83\0\0\0\0\xc1\xc1\xc1", b"\x82\xff" + (2**27 + 1).to_bytes(8) + bytes(4)],
    ids=["malformed", "header_above_128_mebibytes"],
)
def test_invalid_worker_message_closes_only_its_connection(system, connect_path, frame):
    epoch = system.workload.client.get_status()["epoch"]
    arguments = (system, connect_path, "worker", None, UPGRADE_HEADERS)
    with open_response(*arguments) as (response, connection):
        assert response.status == http.client.SWITCHING_PROTOCOLS
        connection.sock.sendall(frame)
        response.fp.read()  # returns once the coordinator has closed the connection
    result = json.loads(run_fit(system)[1])
    assert (result["status"], result["manifest"]["epoch"]) == ("complete", epoch)


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/jobs", "{"),
        ("/v1/jobs", '{"dataset": "history", "model": {"formula": "claims ~ 1", "ofset": "age"}}'),
        ("/v1/datasets", '{"name": "../worker-1/history", "worker_count": 1}'),
    ],
)
def test_invalid_request_changes_nothing(system, path, body):
    client = system.workload.client
    listing = client.send_request("GET", path.removeprefix("/v1/"))
    assert get_http_status(system, path, "client", body) == 400
    assert client.send_request("GET", path.removeprefix("/v1/")) == listing


def test_key_of_a_complete_job_rejects_another_request(system):
    submission, text = run_fit(system)
    client = system.workload.client
    repeated = client.submit_job(submission | {"priority": 5, "delay_timeout": 1})
    assert repeated["job_id"] == json.loads(text)["job_id"]
    with pytest.raises(CallError) as caught:
        client.submit_job(submission | {"model": MODELS[1].specification})
    assert caught.value.code == "conflict"


def test_fit_moves_no_rows_and_writes_nothing_to_data_directories(system):
    def list_files():
        return {path: path.stat().st_ctime_ns for path in system.disks.data_root.rglob("*")}

    files = list_files()
    result = json.loads(run_fit(system)[1])
    assert list_files() == files
    assert {path.name for path in files if path.is_file()} == set(system.disks.holders)
    assert 0 < result["manifest"]["diagnostics"]["network_bytes"] < result["row_count"] / 2


def test_coordinator_on_an_old_store_does_not_deny_a_complete_job(system, tmp_path):
    cluster, workload = system.cluster, system.workload
    store_directory = cluster.state_directory / "coordinator"
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(coordinators)
    shutil.copytree(store_directory, tmp_path / "old")
    cluster.start_nodes()
    _, text = run_fit(system)
    job_id = json.loads(text)["job_id"]

    cluster.kill_nodes(coordinators)
    shutil.move(store_directory, tmp_path / "current")
    shutil.move(tmp_path / "old", store_directory)
    with pytest.raises(TimeoutError, match="restore"):
        cluster.start_nodes()
    assert (
        system.recorder.call(workload.client, "get_job", job_id=job_id)["error"] == "store_behind"
    )

    cluster.stop_nodes()
    shutil.rmtree(store_directory)
    shutil.move(tmp_path / "current", store_directory)
    cluster.start_nodes()
    assert workload.retry_call(workload.client, "get_result", job_id=job_id) == text
