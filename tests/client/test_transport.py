"""The client follows the leader, and never waits without a stated reason."""

import ctypes
import json
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from socketserver import StreamRequestHandler

import pytest

from fewround import Client, ClientError
from fewround.addresses import parse_url
from fewround.cli.init_command import parse_servers
from fewround.client import endpoint, transport
from fewround.cluster.deployment import create_deployment
from fewround.cluster.ports import reserve_ports
from fewround.tls import load_server_context
from tests.support.coordinator_stub import StubHandler, run_stub, write_configuration

SUBMISSION = {"dataset": "claims", "model": {"formula": "y ~ x"}}
JOB = (200, {"job_id": "1", "status": "queued"})


@pytest.fixture
def closed_url():
    with reserve_ports(1) as (port,):
        yield f"http://127.0.0.1:{port}"


def test_request_goes_only_to_the_leader(tmp_path, closed_url):
    with run_stub() as paused, run_stub(is_leader=False) as standby, run_stub() as leader:
        paused.running.clear()
        urls = paused.url, closed_url, standby.url, leader.url
        assert Client(write_configuration(tmp_path, *urls)).get_status() == {}
        assert leader.requests == [("GET", "/v1/status", None)]
    assert paused.requests == standby.requests == []


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_no_probe_is_pending_when_the_process_exits(tmp_path, scheme):
    """A thread in OpenSSL can crash the exit. The handler that is registered first runs last."""
    program = """
import atexit, sys, threading
from fewround import Client
from fewround.client import endpoint
endpoint.CONNECT_TIMEOUT_SECONDS = endpoint.PENDING_INTERVAL_SECONDS = 600
atexit.register(lambda: print(threading.active_count()))
Client(sys.argv[1]).get_status()
"""
    with socket.create_server(("127.0.0.1", 0)) as silent, run_stub() as leader:
        url = f"{scheme}://127.0.0.1:{silent.getsockname()[1]}"
        command = [sys.executable, "-c", program, write_configuration(tmp_path, url, leader.url)]
        leader.running.clear()
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                silent.settimeout(60)
                with silent.accept()[0] as stream:
                    assert stream.recv(1)
                    leader.running.set()
                    assert process.communicate(timeout=60)[0] == "1\n"
            finally:
                process.kill()
    assert process.returncode == 0


def test_submission_to_a_leader_that_pauses_is_repeated_with_the_same_key(tmp_path):
    def pause_and_fail_over(*_):
        first.running.clear()
        second.is_leader = True
        return JOB

    with run_stub(pause_and_fail_over) as first, run_stub(lambda *_: JOB, False) as second:
        client = Client(write_configuration(tmp_path, first.url, second.url))
        assert client.submit(SUBMISSION)["job_id"] == "1"
        assert first.requests == second.requests
        client.submit(SUBMISSION)
    assert len({body["idempotency_key"] for _, _, body in second.requests}) == 2


def test_slow_request_on_a_healthy_leader_outlasts_the_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(endpoint, "PENDING_INTERVAL_SECONDS", 0.1)

    def commit_slowly(*_):
        time.sleep(1)
        return 200, {"status": "committed"}

    with run_stub(commit_slowly) as stub:
        client = Client(write_configuration(tmp_path, stub.url), timeout=0.01)
        assert client.commit_dataset("claims", parent="none") == {"status": "committed"}
    assert len(stub.requests) == 1


def test_search_has_one_pending_probe_for_each_coordinator(tmp_path):
    with run_stub() as slow, run_stub(is_leader=False) as standby, pytest.raises(ClientError):
        slow.running.clear()
        Client(write_configuration(tmp_path, slow.url, standby.url), timeout=0.1).get_status()
    assert slow.probe_count == 1 < standby.probe_count


@pytest.mark.parametrize(("waited_seconds", "expected"), [(0, 0.25), (10, 1), (1000, 2)])
def test_backoff_grows_with_the_wait(waited_seconds, expected):
    started_at = time.monotonic() - waited_seconds
    assert transport.compute_backoff(started_at, 0.25) == pytest.approx(expected, abs=0.2)


def test_requests_share_a_connection_until_it_closes(tmp_path, monkeypatch):
    monkeypatch.setattr(StubHandler, "protocol_version", "HTTP/1.1")

    def report_port(*_):
        return 200, {"port": stub.last_connection.getpeername()[1]}

    with run_stub(report_port) as stub:
        coordinator = endpoint.Endpoint(stub.url, None)

        def send_request():
            return coordinator.send_request("GET", "/", "", b"", lambda: None)

        first = send_request()
        assert send_request() == first
        stub.last_connection.shutdown(socket.SHUT_RDWR)
        second = send_request()
        assert send_request() == second != first
        monkeypatch.setattr(endpoint.os, "getpid", lambda: -1)  # as in a forked process
        assert send_request() != second


def test_threads_of_one_client_get_their_own_responses(tmp_path, monkeypatch):
    monkeypatch.setattr(StubHandler, "protocol_version", "HTTP/1.1")
    with run_stub(lambda _, path, __: (200, {"path": path})) as stub, ThreadPoolExecutor(8) as pool:
        job_ids = list(map(str, range(64)))
        replies = pool.map(Client(write_configuration(tmp_path, stub.url)).get_job, job_ids)
        assert [reply["path"] for reply in replies] == [f"/v1/jobs/{x}" for x in job_ids]


def drop_incoming_packets(connection):
    """Attach a socket filter whose only instruction, BPF_RET 0, discards every packet."""
    so_attach_filter = 26
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    description = struct.pack("HP", 1, ctypes.addressof(program))
    connection.setsockopt(socket.SOL_SOCKET, so_attach_filter, description)


@pytest.mark.skipif(sys.platform != "linux", reason="uses a Linux socket filter")
def test_request_on_a_half_open_connection_is_repeated(tmp_path):
    repeated = threading.Event()

    def lose_first_connection(*_):
        if len(stub.requests) == 1:
            drop_incoming_packets(stub.last_connection)
            repeated.wait(60)
        repeated.set()
        return 200, {"attempt": len(stub.requests)}

    with run_stub(lose_first_connection) as stub:
        assert Client(write_configuration(tmp_path, stub.url)).get_status() == {"attempt": 2}


def test_truncated_response_is_requested_again(tmp_path):
    responses = iter([b'HTTP/1.0 200 OK\r\nContent-Length: 99\r\n\r\n{"a"', b"", (200, {"a": 1})])
    with run_stub(lambda *_: next(responses)) as stub:
        client = Client(write_configuration(tmp_path, stub.url))
        assert client.wait("1", manifest="compact") == b'{"a": 1}'


@pytest.mark.parametrize(
    "response",
    [
        b'HTTP/1.1 202 Accepted\r\nDate: x\r\nContent-Length: 10\r\n\r\n{"a": 100}',
        b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n"
        b'4\r\n{"a"\r\n6\r\n: 100}\r\n0\r\n\r\n',
    ],
    ids=["length", "interim-and-chunks"],
)
def test_every_prefix_of_a_response_is_rejected(response):
    lengths = iter(range(len(response) + 1))
    with run_stub(lambda *_: response[: next(lengths)]) as stub:

        def send_request():
            return endpoint.Endpoint(stub.url, None).send_request("GET", "/", "", b"", lambda: None)

        for _ in response:
            with pytest.raises(ConnectionError):
                send_request()
        assert send_request() == (202, b'{"a": 100}')


@pytest.mark.parametrize("response", [b"SSH-2.0-server\r\n", b"HTTP/1.1 200 OK\r\n\r\n{}"])
def test_response_that_is_not_delimited_http_is_rejected(response):
    with run_stub(lambda *_: response) as stub, pytest.raises(ConnectionError, match="complete"):
        endpoint.Endpoint(stub.url, None).send_request("GET", "/", "", b"", lambda: None)


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_large_request_and_response_resume_after_timeouts(tmp_path, monkeypatch, scheme):
    monkeypatch.setattr(endpoint, "PENDING_INTERVAL_SECONDS", 0.01)
    create_deployment(tmp_path, *parse_servers(["127.0.0.1"], None))
    files = tmp_path / "coordinator-1"
    context = load_server_context(files / "certificate.pem", files / "key.pem")
    body = json.dumps(list(range(2_000_000))).encode()
    pending_calls = threading.Semaphore(0)

    def setup_slowly(handler):
        if scheme == "https":
            handler.request = context.wrap_socket(handler.request, server_side=True)
        assert all(pending_calls.acquire(timeout=60) for _ in range(10))
        StreamRequestHandler.setup(handler)

    monkeypatch.setattr(StubHandler, "setup", setup_slowly)
    with run_stub(lambda _method, _path, document: (200, document)) as stub:
        server = endpoint.Endpoint(stub.url.replace("http", scheme), str(tmp_path / "ca.pem"))
        assert server.send_request("POST", "/", "", body, pending_calls.release) == (200, body)


def test_outage_is_reported_and_then_raised_with_each_cause(tmp_path, closed_url):
    notices = []
    with run_stub() as paused, run_stub(is_leader=False) as standby:
        paused.running.clear()
        path = write_configuration(tmp_path, paused.url, closed_url, standby.url)
        with pytest.raises(ClientError) as failure:
            Client(path, timeout=4, on_notice=notices.append).get_status()
    assert failure.value.code == "unreachable"
    assert f"{paused.url}: no response" in str(failure.value)
    assert f"{closed_url}: Connection refused" in str(failure.value)
    assert f"{standby.url}: this coordinator is a standby" in str(failure.value)
    assert len(notices) == 1


def test_only_coordinator_that_stays_paused_times_out(tmp_path):
    with run_stub() as stub, pytest.raises(ClientError, match="no response"):
        stub.running.clear()
        Client(write_configuration(tmp_path, stub.url), timeout=0.5).get_status()


@pytest.mark.parametrize(("status_code", "code"), [(401, "unauthorized"), (503, "store_behind")])
def test_permanent_error_is_not_retried(tmp_path, status_code, code):
    response = (status_code, {"error": {"code": code, "message": "the cause"}})
    with run_stub(lambda *_: response) as stub, pytest.raises(ClientError) as failure:
        Client(write_configuration(tmp_path, stub.url)).get_status()
    assert (failure.value.code, str(failure.value), len(stub.requests)) == (code, "the cause", 1)


def test_proxy_variables_are_ignored(tmp_path, monkeypatch):
    with run_stub() as proxy, run_stub() as leader:
        for name in ("http_proxy", "HTTP_PROXY", "all_proxy"):
            monkeypatch.setenv(name, proxy.url)
        monkeypatch.setenv("no_proxy", "")
        Client(write_configuration(tmp_path, leader.url)).get_status()
    assert (len(proxy.requests), len(leader.requests)) == (0, 1)


def test_names_are_one_path_segment(tmp_path):
    with run_stub(lambda *_: (200, {"silent_workers": []})) as stub:
        Client(write_configuration(tmp_path, stub.url)).retire_worker("a.b", "site 1/é?\r\n")
    assert stub.requests[-1][1] == "/v1/datasets/a.b/workers/site%201%2F%C3%A9%3F%0D%0A"


def test_each_reason_of_a_delay_is_reported_once(tmp_path):
    delayed = (202, {"reason": {"code": "unreachable_blocks", "message": "w1 is missing"}})
    responses = iter([delayed, delayed, (202, {}), (200, {})])
    notices = []
    with run_stub(lambda *_: next(responses)) as stub:
        client = Client(write_configuration(tmp_path, stub.url), on_notice=notices.append)
        client.wait("7", manifest="compact")
    assert notices == ["Job 7 is delayed (unreachable_blocks): w1 is missing"]


@pytest.mark.parametrize(
    "host", ["host.invalid", "192.0.2.1", "127.0.0.1.invalid", "[2001:db8::1]"]
)
def test_clear_text_is_rejected_off_loopback(host):
    with pytest.raises(ValueError, match="requires https"):
        parse_url(f"http://{host}:80")
    assert parse_url(f"https://{host}") == (host.strip("[]"), 443, True)


@pytest.mark.parametrize(
    "settings",
    [
        [],
        {"coordinators": [], "token": "t"},
        {"coordinators": "http://localhost:1", "token": "t"},
        {"coordinators": ["localhost:1"], "token": "t"},
        {"coordinators": ["http://localhost:1"]},
        {"coordinators": ["http://localhost:1"], "token": "t\r\nHeader: value"},
        {"coordinators": ["https://localhost:1"], "token": "t", "ca_file": "absent.pem"},
    ],
)
def test_invalid_configuration_names_the_file(tmp_path, settings):
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps(settings))
    with pytest.raises(ClientError, match=r"cluster\.json") as failure:
        Client(path)
    assert failure.value.code == "invalid_configuration"


def test_leader_whose_probes_outlast_a_search_and_a_connection_timeout_is_found(
    tmp_path, monkeypatch, closed_url
):
    monkeypatch.setattr(transport, "SEARCH_SECONDS", 0.1)
    monkeypatch.setattr(endpoint, "CONNECT_TIMEOUT_SECONDS", 0.3)
    create_deployment(tmp_path, *parse_servers(["127.0.0.1"], None))
    files = tmp_path / "coordinator-1"
    context = load_server_context(files / "certificate.pem", files / "key.pem")

    def setup_slowly(handler):
        time.sleep(0.6)
        handler.request = context.wrap_socket(handler.request, server_side=True)
        StreamRequestHandler.setup(handler)

    monkeypatch.setattr(StubHandler, "setup", setup_slowly)
    with run_stub() as stub:
        urls = stub.url.replace("http", "https"), closed_url
        endpoints = [endpoint.Endpoint(url, str(tmp_path / "ca.pem")) for url in urls]
        client = transport.Transport(endpoints, "token", 60, lambda _: None)
        assert client.send_request("GET", "/v1/status") == (200, b"{}")
