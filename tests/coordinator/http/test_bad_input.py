"""Wrong tokens, invalid messages and input past the limits, on real processes."""

import json
import resource
from contextlib import asynccontextmanager, suppress

import aiohttp
import psutil
import pyarrow as pa
import pytest

from fewround import limits
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import CONNECT_PATH, Registration
from tests.coordinator.processes import (
    TABLE,
    check_result,
    create_submission,
    read_error_code,
    read_log,
    send_request,
    submit_fit,
)
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import run_cluster, wait_until
from tests.support.stores import run_in_event_loop

MEMORY_ALLOWANCE_BYTES = 2**30
WIDE_TABLE = pa.table(
    {
        "claims": [row % 3 for row in range(120_000)],
        "policy": [str(row) for row in range(120_000)],
        "first": [row % 1500 for row in range(120_000)],
        "second": [row % 1499 for row in range(120_000)],
        "note": ["x" * 1001, "y"] * 60_000,
    }
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Every node has a memory cap, and none may lose its connection or its term."""
    root = tmp_path_factory.mktemp("input")
    write_blocks(TABLE, root / "data")
    write_blocks(WIDE_TABLE, root / "data", "wide")
    with run_cluster(root / "data", root / "state") as running:
        check_result(running, submit_fit(running))
        for node in running.local.list_nodes():
            process = psutil.Process(node.read_pid())
            byte_count = process.memory_info().data + MEMORY_ALLOWANCE_BYTES
            process.rlimit(resource.RLIMIT_DATA, (byte_count, byte_count))
        yield running
        assert check_result(running, submit_fit(running))["manifest"]["epoch"] == 1
        entries = read_log(running, "coordinator-1")
        closed = {entry["worker"] for entry in entries if entry["event"] == "worker_disconnected"}
        assert closed.isdisjoint(running.worker_names)


def format_connect_path(name="extra", protocol=PROTOCOL_VERSION):
    return f"{CONNECT_PATH}?protocol={protocol}&name={name}&instance=1"


@asynccontextmanager
async def connect_worker(cluster, name):
    topology = cluster.local.topology
    headers = {"Authorization": f"Bearer {topology.worker_token}"}
    url = topology.coordinator_urls[0] + format_connect_path(name)
    async with aiohttp.ClientSession(headers=headers) as client, client.ws_connect(url) as socket:
        yield socket


def test_each_token_serves_only_its_own_role(cluster):
    worker_token = cluster.local.topology.worker_token
    assert read_error_code(cluster, format_connect_path()) == "unauthorized"
    assert read_error_code(cluster, format_connect_path(), token=worker_token) is None
    for token in (worker_token, ""):
        for path in ("/v1/jobs", "/v1/status", "/v1/datasets", "/v1/jobs/a/report", "/metrics"):
            assert read_error_code(cluster, path, token=token) == "unauthorized"
        submission = create_submission()
        assert read_error_code(cluster, "/v1/jobs", submission, token=token) == "unauthorized"
    assert [send_request(cluster, path, token="")[0] for path in ("/healthz", "/readyz")] == [
        200
    ] * 2


def test_worker_of_another_protocol_version_is_told_both_versions(cluster):
    token = cluster.local.topology.worker_token
    status_code, content = send_request(cluster, format_connect_path(protocol="0.0"), token=token)
    assert status_code == 426
    assert f"version 0.0, and the coordinator version {PROTOCOL_VERSION}" in content.decode()


def test_second_worker_with_a_name_in_use_logs_the_reason(cluster, tmp_path):
    topology = cluster.local.topology
    path = tmp_path / "worker.toml"
    path.write_text(
        f'coordinators = {topology.coordinator_urls}\ntoken = "{topology.worker_token}"\n'
    )
    options = ["--config", path, "--data-dir", tmp_path, "--state-dir", tmp_path / "state"]
    with cluster.start_command("worker", "--name", "w0", *options) as process:
        try:
            line = next(line for line in process.stderr if "not_connected" in line)
        finally:
            process.terminate()
    assert "Another worker named 'w0' is connected" in line
    check_result(cluster, submit_fit(cluster))


@pytest.mark.parametrize("kind", ["text", "invalid", "nested", "oversized"])
@run_in_event_loop
async def test_invalid_message_closes_only_its_connection(cluster, kind):
    async with connect_worker(cluster, kind) as socket:
        await socket.send_bytes(encode_value(Registration(None, ())))
        with suppress(ConnectionError):
            if kind == "text":
                await socket.send_str("{}")
            elif kind == "oversized":
                await socket.send_bytes(bytes(limits.MAXIMUM_MESSAGE_BYTES + 1))
            else:
                nested = b"\x92\xa9Heartbeat" + b"\x91" * 10**6
                await socket.send_bytes(nested if kind == "nested" else b"\xc1")
        async for _ in socket:
            pass
    expected = {"event": "invalid_message", "worker": kind}.items()
    wait_until(lambda: any(expected <= each.items() for each in read_log(cluster, "coordinator-1")))
    check_result(cluster, submit_fit(cluster))


@pytest.mark.parametrize(
    ("formula", "expected"),
    [
        ("claims ~ " + "first + " * 10**6 + "second", "10000"),
        ("claims ~ C(policy)", "100000 levels"),
        ("claims ~ C(first):C(second)", "2000 parameters"),
        ("claims ~ (" + " + ".join(f"x{n}" for n in range(200)) + ")**6", "2000 parameters"),
        ("claims ~ C(note)", "1000 characters"),
    ],
    ids=["formula", "levels", "parameters", "terms", "label"],
)
def test_model_past_a_limit_is_refused(cluster, formula, expected):
    job_id = submit_fit(cluster, "wide", model={"formula": formula})
    reason = json.loads(cluster.client.wait(job_id))["reason"]
    assert reason["code"] == "limit_exceeded"
    assert expected in reason["message"].replace(",", "")


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/jobs", b"{"),
        ("/v1/jobs", b'{"fit":' + b"[" * 10**6),
        ("/v1/jobs", create_submission("../claims")),
        ("/v1/jobs", create_submission(start="x" * 10**6)),
        ("/v1/jobs", create_submission(options={"tolerence": 0.001})),
        ("/v1/datasets", {"name": "other", "worker_count": 2**64}),
    ],
    ids=["truncated", "nested", "dataset", "job id", "unknown option", "worker count"],
)
def test_invalid_request_is_rejected(cluster, path, body):
    assert read_error_code(cluster, path, body) == "invalid_request"


def test_body_of_nested_lists_is_rejected_within_the_memory_cap(cluster):
    body = b'{"model":[' + b"[[[]]]," * (limits.MAXIMUM_REQUEST_BYTES // 7 - 10) + b"0]}"
    assert read_error_code(cluster, "/v1/jobs", body) == "invalid_request"


@run_in_event_loop
async def test_body_that_contradicts_its_encoding_is_rejected(cluster):
    topology = cluster.local.topology
    headers = {"Authorization": f"Bearer {topology.client_token}", "Content-Encoding": "gzip"}
    url = f"{topology.coordinator_urls[0]}/v1/jobs"
    async with aiohttp.request("POST", url, data=b"not gzip", headers=headers) as response:
        assert (await response.json())["error"]["code"] == "invalid_request"


def test_body_past_the_limit_is_rejected(cluster):
    body = b" " * (limits.MAXIMUM_REQUEST_BYTES + 1)
    assert send_request(cluster, "/v1/runs", body)[0] == 413
    assert send_request(cluster, "/v1/jobs", body)[0] == 400  # its saved fits may be larger
    body = b" " * (limits.MAXIMUM_FIT_REQUEST_BYTES + 1)
    assert send_request(cluster, "/v1/jobs", body)[0] == 413
