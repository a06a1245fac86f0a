"""Real workers behind relay processes, with TLS: the same answers and the same checks."""

import json
import signal
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import pytest

from fewround import Client
from fewround.cluster.deployment import load_deployment
from fewround.cluster.ports import reserve_ports
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.messages import CONNECT_PATH
from fewround.tls import create_worker_context
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, write_blocks
from tests.support.cluster import wait_until
from tests.support.deployments import MEMBERS, TABLE, WORKERS, RunningDeployment, wait_for_workers

COORDINATOR = "coordinator-1"


@pytest.fixture(scope="module")
def running_deployment(tmp_path_factory):
    root = tmp_path_factory.mktemp("relays")
    write_blocks(TABLE, root / "data", worker_count=2)
    with reserve_ports(9) as ports:
        running = RunningDeployment(root, ports)
        running.settings = (running.files / COORDINATOR / "coordinator.toml").read_text()
        try:
            for name in MEMBERS + WORKERS:
                running.restart(name)
            restart_coordinator(running, None)
            running.client.create_dataset("claims", 2)
            running.client.commit_dataset("claims")
            yield running
        finally:
            for name in list(running.processes):
                running.stop(name)


@pytest.fixture
def deployment(running_deployment):
    restart_coordinator(running_deployment, 2)
    return running_deployment


def restart_coordinator(deployment, relay_count):
    setting = "" if relay_count is None else f"\nrelay_count = {relay_count}\n"
    (deployment.files / COORDINATOR / "coordinator.toml").write_text(deployment.settings + setting)
    deployment.restart(COORDINATOR)
    deployment.client = Client(deployment.files / "cluster.json")
    wait_for_workers(deployment.client)


def list_relays(deployment):
    children = psutil.Process(deployment.processes[COORDINATOR].pid).children()
    return [child for child in children if not is_lease_guard(child)]


def is_lease_guard(process):
    with suppress(psutil.NoSuchProcess):
        return "fewround.store.etcd_lease_guard" in process.cmdline()


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def run_checked_fit(deployment, formula=FORMULA):
    document = deployment.client.fit("claims", formula, exposure="exposure").document
    assert_matches_pooled_fit(document, TABLE, formula)
    return document


def test_small_cluster_has_no_relay_and_relays_change_no_bit(deployment):
    relayed = run_checked_fit(deployment)
    relays = list_relays(deployment)
    assert [len(relay.net_connections("tcp")) for relay in relays] == [1, 1]
    restart_coordinator(deployment, None)
    assert run_checked_fit(deployment)["coefficients"] == relayed["coefficients"]
    for _ in range(40):  # closed connections do not count as a large cluster
        read_rejection(deployment, "wrong")
    assert not list_relays(deployment)
    wait_until(lambda: all(map(has_ended, relays)))  # their coordinator was killed


def count_shared_bytes(relay):
    maps = relay.memory_maps()
    return sum(item.rss for item in maps if "fewround-sums" in item.path)


def test_sums_in_shared_memory_change_no_bit_and_their_space_is_reused(deployment):
    formula = "claims ~ C(region) + C(age)"
    relayed = run_checked_fit(deployment, formula)
    byte_counts = list(map(count_shared_bytes, list_relays(deployment)))
    assert all(byte_counts)
    assert run_checked_fit(deployment, formula)["coefficients"] == relayed["coefficients"]
    assert list(map(count_shared_bytes, list_relays(deployment))) == byte_counts
    restart_coordinator(deployment, None)
    direct = run_checked_fit(deployment, formula)
    assert direct["coefficients"] == relayed["coefficients"]
    sizes = [x["manifest"]["rounds"][-1]["bytes"] for x in (direct, relayed)]
    assert sizes[0] == pytest.approx(sizes[1], abs=64)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_relays_cost_no_answer(deployment, signal_number):
    relays = list_relays(deployment)
    with ThreadPoolExecutor(1) as executor:
        fits = [executor.submit(run_checked_fit, deployment) for _ in range(6)]
        for index, relay in enumerate(relays):
            fits[2 * index].result()
            relay.send_signal(signal_number)
        assert all(fit.result()["row_count"] == len(TABLE) for fit in fits)
    assert len(relays) == 2
    wait_until(lambda: all(map(has_ended, relays)))


def read_rejection(deployment, token, protocol=PROTOCOL_VERSION, name="other"):
    url = load_deployment(deployment.files).coordinator_urls[0] + CONNECT_PATH
    request = urllib.request.Request(
        f"{url}?protocol={protocol}&name={name}&instance=1",
        headers={"Authorization": f"Bearer {token}"},
    )
    context = create_worker_context(deployment.files / "ca.pem")
    with pytest.raises(urllib.error.HTTPError) as raised:
        urllib.request.urlopen(request, context=context, timeout=60)
    with raised.value as response:
        return response.code, json.load(response)["error"]["code"]


def test_relay_rejects_what_the_coordinator_rejects(deployment):
    record = load_deployment(deployment.files)
    token = record.worker_tokens[0]
    assert read_rejection(deployment, "wrong") == (401, "unauthorized")
    assert read_rejection(deployment, record.client_tokens[0]) == (401, "unauthorized")
    assert read_rejection(deployment, token, protocol="0") == (426, "incompatible_protocol")
    assert read_rejection(deployment, token, name="a:b") == (400, "invalid_request")
    assert read_rejection(deployment, token, name=WORKERS[0]) == (409, "conflict")
