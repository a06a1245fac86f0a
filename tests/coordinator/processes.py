"""Single HTTP requests and fault injection for the tests with real processes."""

import itertools
import json
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from fewround.cluster.processes import LAUNCHER_ENVIRONMENT
from fewround.files import write_atomically
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table
from tests.support.cluster import create_environment, wait_until

TABLE = create_table()
_JOB_NUMBERS = itertools.count(1)


def create_submission(dataset="claims", **fields):
    return {"dataset": dataset, "model": {"formula": FORMULA, "exposure": "exposure"}} | fields


def submit_fit(cluster, dataset="claims", **fields):
    return cluster.client.submit(create_submission(dataset, **fields))["job_id"]


def create_distinct_options():
    """Return options with which a job equals no other, and so shares no result."""
    return {"tolerance": 0.01 - 1e-9 * next(_JOB_NUMBERS)}


def check_result(cluster, job_id):
    document = json.loads(cluster.client.wait(job_id))
    assert_matches_pooled_fit(document, TABLE)
    return document


def wait_for_state(cluster, job_id, state):
    wait_until(lambda: cluster.client.get_job(job_id)["status"] == state)


def get_worker_states(cluster):
    return {worker["name"]: worker["state"] for worker in cluster.client.get_status()["workers"]}


def send_request(
    cluster, path, body=None, *, method=None, token=None, node="coordinator-1", headers=None
):
    """Return the status code and the content, without a retry."""
    topology = cluster.local.topology
    request = urllib.request.Request(
        f"http://127.0.0.1:{topology.coordinator_ports[node]}{path}",
        json.dumps(body).encode() if isinstance(body, dict) else body,
        {
            "Authorization": f"Bearer {topology.client_token if token is None else token}",
            **(headers or {}),
        },
        method=method,
    )
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def read_error_code(cluster, path, body=None, **options):
    try:
        status_code, content = send_request(cluster, path, body, **options)
    except OSError:
        return "unreachable"
    return json.loads(content)["error"]["code"] if status_code >= 400 else None


def read_log(cluster, name):
    return [json.loads(line) for line in cluster.get_node(name).log_path.read_text().splitlines()]


def set_faults(cluster, **faults):
    write_atomically(cluster.state_directory / "faults.json", json.dumps(faults).encode())


def restart_with_faults(cluster, name):
    """Replace a node by one that obeys `set_faults`."""
    set_faults(cluster)
    launch_faulty_node(cluster, name)
    cluster.recover()


@contextmanager
def load_faulty_node(cluster, name):
    """Import a node's code. It replaces the running node when the context exits."""
    script, role = Path(__file__).with_name("faulty_node.py"), cluster.get_node(name).role
    command = [sys.executable, "-P", script, cluster.state_directory, role, name]
    environment, pipe = create_environment() | LAUNCHER_ENVIRONMENT, subprocess.PIPE
    with subprocess.Popen(command, env=environment, stdin=pipe, stdout=pipe, text=True) as process:
        assert "loaded\n" in process.stdout
        yield
        cluster.kill(name)
        process.communicate("start")
    assert process.returncode == 0


def launch_faulty_node(cluster, name):
    cluster.kill(name)
    with load_faulty_node(cluster, name):
        pass
