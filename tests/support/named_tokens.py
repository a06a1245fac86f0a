"""A local cluster whose coordinator has named tokens, and reads them from its coordinator.toml."""

import json
import subprocess
from contextlib import contextmanager

from fewround import Client
from fewround.cluster.formats import update_toml
from fewround.files import write_atomically
from tests.support.cluster import COMMAND, is_listening, run_cluster, run_command, wait_until


@contextmanager
def run_cluster_with_tokens(root, tokens):
    """The workers' directories are below `root`/data."""
    with run_cluster(root / "data", root / "state") as cluster:
        set_tokens(cluster, named_tokens=tokens)
        cluster.kill("coordinator-1")
        with (cluster.state_directory / "access.log").open("w") as log_file:
            command = [*COMMAND, "coordinator", "--config", get_token_path(cluster)]
            coordinator = subprocess.Popen(command, stderr=log_file)
        try:
            wait_until(lambda: is_listening(cluster.local.topology.coordinator_urls[0]))
            cluster.client.list_jobs()  # waits until the coordinator serves
            yield cluster
        finally:
            coordinator.terminate()
            coordinator.wait()


def get_token_path(cluster):
    return cluster.state_directory / "coordinator.toml"


def set_tokens(cluster, **lists):
    """Replace lists of coordinator.toml, and write the client configuration of each name."""
    path, settings = get_token_path(cluster), json.loads(cluster.configuration_path.read_text())
    write_atomically(path, update_toml(path.read_text(), lists).encode())
    for named in lists.get("named_tokens", ()):
        content = json.dumps(settings | {"token": named.token}).encode()
        write_atomically(cluster.state_directory / f"{named.name}.json", content)


def create_client(cluster, name):
    return Client(cluster.state_directory / f"{name}.json")


def run_named_command(cluster, name, *words, **options):
    path = cluster.state_directory / f"{name}.json"
    return run_command(*words, configuration_path=path, **options)


def read_log_text(cluster):
    return (cluster.state_directory / "access.log").read_text()


def list_audit_lines(cluster, event, **fields):
    expected = {"audit": True, "event": event, **fields}
    lines = map(json.loads, read_log_text(cluster).splitlines())
    return [line for line in lines if line.items() >= expected.items()]
