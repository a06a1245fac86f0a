"""The processes and state directories of a cluster that `fewround cluster up` started."""

import contextlib
import json
import os
import re
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

from fewround.cluster.launcher import PROCESS_BYTES
from tests.history.clients import run_command
from tests.history.data import REPLICA_COUNT

SMALL_LIMITS_DIRECTORY = Path(__file__).parent / "small_limits"
CACHE_HOOKS_DIRECTORY = Path(__file__).parent / "cache_hooks"


class LocalCluster:
    """`interpreter` selects the release of the nodes that start next.

    `cache_bytes` is the size of each worker's column cache, and selects `cache_hooks`.
    """

    def __init__(
        self,
        data_root,
        state_directory,
        coordinator_count,
        has_small_limits=False,
        cache_bytes=None,
        zone_count=0,
    ):
        self.zone_count = zone_count
        self.data_root, self.state_directory = data_root, state_directory
        self.coordinator_count, self.has_small_limits = coordinator_count, has_small_limits
        self.configuration_path = state_directory / "cluster.json"
        self.store_directory = state_directory / (
            "etcd" if coordinator_count > 1 else "coordinator"
        )
        self.cache_bytes, self.trigger_directory = (
            cache_bytes,
            state_directory.with_name("triggers"),
        )
        self.interpreter = sys.executable
        self.has_wide_replies = False  # it needs `has_small_limits`
        self.processes = {}
        self.roles = {}

    def run_cluster_command(self, *arguments):
        environment = dict(os.environ)
        if self.interpreter != sys.executable:
            environment.pop("PYTHONPATH", None)
        elif self.has_small_limits or self.cache_bytes:
            directory = SMALL_LIMITS_DIRECTORY if self.has_small_limits else CACHE_HOOKS_DIRECTORY
            paths = [str(directory), environment.get("PYTHONPATH")]
            environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        if self.has_wide_replies:
            environment["HISTORY_WIDE_REPLIES"] = "1"
        if self.cache_bytes:
            self.trigger_directory.mkdir(exist_ok=True)
            share_bytes = min(4 * self.cache_bytes, self.cache_bytes + PROCESS_BYTES)
            worker_count = len(list(self.data_root.iterdir()))
            environment["HISTORY_CACHE_BYTES"] = str(share_bytes * worker_count)
            environment["HISTORY_TRIGGER_DIRECTORY"] = str(self.trigger_directory.absolute())
        arguments = ("cluster", *arguments, "--state-dir", self.state_directory)
        return run_command(*arguments, interpreter=self.interpreter, environment=environment)

    def start_nodes(self, is_store_old=False):
        """Start every node that is not running."""
        options = ["--replicas", REPLICA_COUNT, "--coordinators", self.coordinator_count]
        options += ["--zones", self.zone_count] if self.zone_count else []
        process = self.run_cluster_command("up", self.data_root, *options)
        if process.returncode and not (is_store_old and "restore" in process.stderr):
            raise TimeoutError(f"cluster up exited with {process.returncode}: {process.stderr}")
        nodes = json.loads(self.configuration_path.read_text())["nodes"]
        self.processes = {node["name"]: psutil.Process(node["pid"]) for node in nodes}
        self.roles = {node["name"]: node["role"] for node in nodes}

    def stop_nodes(self):
        self.run_cluster_command("down")

    def list_nodes(self, role):
        return [name for name in self.roles if self.roles[name] == role]

    def list_store_nodes(self):
        return self.list_nodes("coordinator") + self.list_nodes("etcd")

    def list_children(self, name):
        """Return the child processes of a worker, or the relays of a coordinator."""
        with contextlib.suppress(psutil.NoSuchProcess):
            return self.processes[name].children()
        return []

    def get_worker_state(self, name):
        return self.state_directory / "worker" / name

    def kill_nodes(self, names):
        """Children must end with their parent by themselves. A worker's are awaited."""
        workers = [name for name in names if self.roles[name] == "worker"]
        children = [child for name in workers for child in self.list_children(name)]
        processes = [self.processes[name] for name in names]
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        deadline = time.monotonic() + 60
        for process in processes + children:
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                    if time.monotonic() > deadline:
                        raise TimeoutError(f"Process {process.pid} outlived the kill of {names}")
                    time.sleep(0.01)

    def count_log_events(self, names):
        """Count each of `names`, and each event of `cache_hooks`."""
        paths = (self.state_directory / "logs").glob("*/*.log")
        text = "".join(path.read_text(errors="replace") for path in paths)
        return Counter(re.findall("|".join([*names, r"(?<=cache_event=)[a-z_]+(?=\n)"]), text))
