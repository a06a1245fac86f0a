"""Real coordinators with TLS, on SQLite or three etcd members, and emulated workers."""

import contextlib
import json
import multiprocessing
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
from emulated_workers import run_workers
from support import generate_data

from fewround import Client
from fewround.cluster.deployment import Server, create_deployment, load_deployment
from fewround.cluster.ports import reserve_ports

REAL_ROW_COUNT = 20_000  # of the dataset whose sums every worker returns
_PROBE_SCRIPT = Path(__file__).with_name("health_probe.py")


class EmulatedCluster(contextlib.ExitStack):
    def __init__(self, root, dataset, uses_etcd=False, relay_count=None, data=None, **data_options):
        """`data` replaces the result of `generate_data`, which `data_options` otherwise set."""
        super().__init__()
        self.dataset, self.directory = dataset, root / "deployment"
        self.config = self.directory / "cluster.json"
        options = {"rows": REAL_ROW_COUNT, "file_rows": REAL_ROW_COUNT} | data_options
        self.data_root, self.truth = data or generate_data(
            root, workers=1, claim_rate=0.5, **options
        )
        self.coordinators = {}  # the processes, by name
        self.worker_processes = []
        self.leader_name = None
        ports = iter(self.enter_context(reserve_ports(9)))
        self._servers = {
            name: Server(name, "127.0.0.1", (next(ports),))
            for name in (f"coordinator-{index}" for index in range(3 if uses_etcd else 1))
        }
        self._members = [
            Server(f"etcd-{index}", "127.0.0.1", (next(ports), next(ports)))
            for index in range(3 if uses_etcd else 0)
        ]
        self.directory.mkdir(mode=0o700, exist_ok=True)
        create_deployment(self.directory, list(self._servers.values()), self._members)
        for name in self._servers if relay_count is not None else ():
            with (self.directory / name / "coordinator.toml").open("a") as file:
                print(f"\nrelay_count = {relay_count}", file=file)

    @property
    def leader(self):
        return self.coordinators[self.leader_name]

    def start_nodes(self, process_count, task_seconds=0.0, separate_count=0):
        """Start the servers, and `process_count` processes that share the workers.

        The last `separate_count` workers each get a process of their own.
        """
        self.callback(self._print_warnings)
        for member in self._members:
            path = self.directory / member.name / "etcd.json"
            path.write_text(json.dumps(json.loads(path.read_text()) | {"data-dir": "data"}))
            self._start_process(member.name, "etcd", "--config-file", path)
        for name in self._servers:
            self.start_coordinator(name)
        deployment = load_deployment(self.directory)
        access = deployment.coordinator_urls, deployment.worker_tokens[0], self.directory / "ca.pem"
        shared_count = self.dataset.worker_count - separate_count
        groups = [range(first, shared_count, process_count) for first in range(process_count)]
        groups += [[index] for index in range(shared_count, self.dataset.worker_count)]
        for first, indices in enumerate(groups):
            directories = self.data_root / "worker-000", self.directory / f"state-{first}"
            arguments = *access, indices, *directories, self.dataset, task_seconds
            process = multiprocessing.Process(target=run_workers, args=arguments)
            process.start()
            self.callback(process.kill)
            self.worker_processes.append(process)
        self.wait_for_workers()

    def start_coordinator(self, name):
        words = "coordinator", "--state-dir", "state", "--config", "coordinator.toml"
        self.coordinators[name] = self._start_process(
            name, sys.executable, "-m", "fewround", *words
        )

    def wait_for_workers(self):
        client = Client(self.config, timeout=300, on_notice=lambda _: None)
        while True:
            status = client.get_status()
            ready_count = sum(worker["state"] == "ready" for worker in status["workers"])
            if ready_count == self.dataset.worker_count:
                self.leader_name = status["leader"]
                return
            time.sleep(0.05)

    def replace_leader(self):
        """Kill the leader, and return the seconds until a standby serves."""
        start_time = time.perf_counter()
        self._kill_coordinator(self.leader_name)
        self.wait_for_workers()
        return time.perf_counter() - start_time

    def restart_coordinators(self):
        """Start all coordinators again at once, and return the seconds until one serves."""
        start_time = time.perf_counter()
        for name in list(self.coordinators):
            self._kill_coordinator(name)
        for name in self._servers:
            self.start_coordinator(name)
        self.wait_for_workers()
        return time.perf_counter() - start_time

    def get_peak_bytes(self):
        """Return the highest resident memory that the leader has had."""
        status = Path(f"/proc/{self.leader.pid}/status").read_text()
        return 1024 * int(status.partition("VmHWM:")[2].split()[0])

    @contextlib.contextmanager
    def measure_stalls(self):
        """Yield a list of the latencies of health checks, which need only the leader's loop."""
        port = self._servers[self.leader_name].ports[0]
        command = sys.executable, _PROBE_SCRIPT, self.directory / "ca.pem", str(port)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as probe:
            latencies = [float(probe.stdout.readline())]

            def read_latencies():
                for line in probe.stdout:
                    latencies.append(float(line))

            (thread := threading.Thread(target=read_latencies)).start()
            try:
                yield latencies
            finally:
                probe.stdin.close()
                thread.join()

    def _kill_coordinator(self, name):
        self.coordinators[name].kill()
        self.coordinators.pop(name).wait()

    def _start_process(self, name, *command):
        with (self.directory / f"{name}.log").open("a") as log:
            process = psutil.Popen(
                command, cwd=self.directory / name, stderr=log, stdin=subprocess.DEVNULL
            )
        self.callback(lambda: process.poll() is None and (process.kill(), process.wait()))
        return process

    def _print_warnings(self):
        for name in self._servers:
            lines = (self.directory / f"{name}.log").read_text().splitlines()
            for line in [line for line in lines if '"level": "info"' not in line][:10]:
                print(f"{name}: {line:.2000}")
