"""A real local cluster for tests, with fault injection."""

import json
import os
import signal
import socket
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from fewround import Client
from fewround.addresses import parse_url
from fewround.cluster import processes
from fewround.cluster.local import start_cluster, stop_cluster
from fewround.cluster.state import load_cluster

COMMAND = [sys.executable, "-m", "fewround"]


def create_environment(configuration_path=None):
    environment = {key: value for key, value in os.environ.items() if key != "FEWROUND_CONFIG"}
    return environment | (
        {"FEWROUND_CONFIG": str(configuration_path)} if configuration_path else {}
    )


def run_command(*words, configuration_path=None, exit_code=0, **options):
    """Run `fewround WORDS` and assert its exit code, unless `exit_code` is None."""
    options.setdefault("env", create_environment(configuration_path))
    process = subprocess.run(
        [*COMMAND, *map(str, words)], capture_output=True, text=True, **options
    )
    assert "Traceback" not in process.stderr, process.stderr
    assert exit_code in (None, process.returncode), process.stdout + process.stderr
    return process


def wait_until(condition, timeout=120):
    assert processes.wait_until(condition, timeout), f"condition is false after {timeout} s"


def is_listening(url):
    """A client that has had no contact gives up sooner than a coordinator starts under load."""
    with socket.socket() as connection:
        return connection.connect_ex(parse_url(url)[:2]) == 0


class RunningCluster:
    """Nodes are named coordinator-1, etcd-1 and so on; a worker's name is its subdirectory."""

    def __init__(self, state_directory):
        self.state_directory = Path(state_directory).resolve()
        self.local = load_cluster(self.state_directory)
        self.data_root = Path(self.local.topology.data_root)
        self.configuration_path = self.local.configuration_path
        self.worker_names = self.local.topology.worker_names
        self.client = Client(self.configuration_path)

    def run_command(self, *words, **options):
        return run_command(*words, configuration_path=self.configuration_path, **options)

    def run_json(self, *words, **options):
        return json.loads(self.run_command(*words, "--json", **options).stdout)

    def start_command(self, *words):
        return subprocess.Popen(
            [*COMMAND, *map(str, words)],
            env=create_environment(self.configuration_path),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def create_worker_settings(self, name, **options):
        """Return the configuration with which another process replaces the worker `name`."""
        return {
            "name": name,
            "coordinators": self.local.topology.coordinator_urls,
            "token": self.local.topology.worker_token,
            "data_directory": str(self.data_root / name),
            "state_directory": str(self.get_node(name).state_directory),
        } | options

    def get_node(self, name):
        """Return an object with `state_directory`, `log_path`, `read_pid()` and `is_running()`."""
        return next(node for node in self.local.list_nodes() if node.name == name)

    def get_leader(self):
        return self.client.get_status()["leader"]

    def kill(self, name):
        node = self.get_node(name)
        processes.send_signal(node, signal.SIGKILL)
        wait_until(lambda: not node.is_running())

    def pause(self, name):
        node = self.get_node(name)
        processes.send_signal(node, signal.SIGSTOP)
        wait_until(lambda: processes.is_paused(node))

    def resume(self, name):
        processes.send_signal(self.get_node(name), signal.SIGCONT)

    def restart(self, *names):
        """Kill the nodes if they run, and start them again without waiting for readiness."""
        for name in names:
            self.kill(name)
        processes.start_nodes(self.local, [self.get_node(name) for name in names])

    def recover(self):
        """Resume paused nodes, start stopped ones, and wait until all are ready."""
        for node in self.local.list_nodes():
            processes.send_signal(node, signal.SIGCONT)
        start_cluster(self.data_root, self.state_directory)

    def back_up_store(self, path):
        run_command("store", "backup", path, "--config", self.state_directory / "coordinator.toml")

    def restore_store(self, path, starts_nodes=True):
        for node in self.local.list_nodes("coordinator"):
            self.kill(node.name)
        options = ("--overwrite", "--config", self.state_directory / "coordinator.toml")
        run_command("store", "restore", path, *options)
        if starts_nodes:
            self.recover()


@contextmanager
def run_cluster(data_root, state_directory, **options):
    """Start a cluster with the options of `start_cluster`; every new dataset must commit."""
    try:
        report = start_cluster(data_root, state_directory, **options)
        assert all(outcome["status"] != "refused" for outcome in report.commits.values()), report
        yield RunningCluster(state_directory)
    finally:
        if load_cluster(Path(state_directory)) is not None:
            stop_cluster(state_directory)
