"""Workers with settings of their own, which `cluster up` does not offer, and what they use."""

import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil
from support import DATASET, start_cluster

from fewround import Client
from fewround.cluster.formats import format_toml
from fewround.cluster.processes import stop_nodes
from fewround.cluster.state import load_cluster

QUIET_SECONDS = 2.5  # exceeds the longest delay before a worker's idle work
QUIET_CPU_SHARE = 0.1  # of one core, for each worker
POLL_SECONDS = 0.25
START_TIMEOUT_SECONDS = 120


class Workers:
    """One process for each worker of `data_root`. They share the available cores equally.

    Each takes at most `core_count`, unless that is None.
    """

    def __init__(self, cluster, data_root, directory, core_count, options):
        self._core_count = core_count
        self.cluster, self.processes, self._directory = cluster, [], directory
        self._names = sorted(path.parent.name for path in data_root.glob(f"*/{DATASET}"))
        # The file is the same in each release that a benchmark compares, and its class is not.
        topology = json.loads(cluster.config.with_name("layout.json").read_bytes())
        for name in self._names:
            Path(directory, "data", name).mkdir(parents=True)
            settings = {
                "name": name,
                "coordinators": json.loads(cluster.config.read_bytes())["coordinators"],
                "token": topology["worker_token"],
                "data_directory": str(directory / "data" / name),
                "state_directory": str(directory / "state" / name),
                **options,
            }
            Path(directory, f"{name}.toml").write_bytes(format_toml(settings))

    def start_processes(self):
        """Return when the coordinator can use all of them."""
        self.processes += map(self._start_process, range(len(self._names)))
        self._wait_for_connections()

    def replace_process(self, index):
        """Start a worker that was killed again."""
        self.processes[index].wait()
        self.processes[index] = self._start_process(index)
        self._wait_for_connections()

    def _start_process(self, index):
        cores, name = sorted(os.sched_getaffinity(0)), self._names[index]
        own_cores = cores[index % len(cores) :: len(self._names)]
        core_list = ",".join(map(str, own_cores[: self._core_count]))
        command = ["taskset", "-c", core_list, sys.executable, "-m", "fewround", "worker"]
        command += ["--config", self._directory / f"{name}.toml"]
        with Path(self._directory, f"{name}.log").open("ab") as log:
            return psutil.Popen(command, stdout=log, stderr=log)

    def _wait_for_connections(self):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while self._count_ready_workers() < len(self._names):
            if time.monotonic() > deadline or any(p.poll() is not None for p in self.processes):
                logs = [path.read_text()[-2000:] for path in self._directory.glob("*.log")]
                raise RuntimeError(f"a worker has not connected: {logs}")
            time.sleep(0.02)

    def stop_processes(self):
        for process in self.processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
                process.resume()
        while self.processes:
            self.processes.pop().wait()

    def restart_processes(self):
        self.stop_processes()
        while self._count_ready_workers():
            time.sleep(0.02)
        self.start_processes()

    def link_dataset(self, data_root):
        """The workers see the files only now, so that the commit includes their hashing."""
        for name in self._names:
            Path(self._directory, "data", name, DATASET).symlink_to(data_root / name / DATASET)

    def commit_dataset(self, data_root):
        self.link_dataset(data_root)
        self.cluster.commit_dataset(len(self._names))

    def _count_ready_workers(self):
        workers = Client(self.cluster.config).get_status()["workers"]
        return sum(item["name"] in self._names and item["state"] == "ready" for item in workers)

    def _list_processes(self):
        running = (x for x in self.processes if x.status() != psutil.STATUS_ZOMBIE)
        return [item for process in running for item in (process, *process.children())]

    def measure_cpu_seconds(self):
        """Read each process's CPU-time clock, since /proc rounds to 10 ms."""
        return sum(time.clock_gettime(~item.pid << 3 | 2) for item in self._list_processes())

    def measure_read_bytes(self):
        """Return the bytes that system calls have read from files, cached or not."""
        return sum(process.io_counters().read_chars for process in self._list_processes())

    def measure_memory_bytes(self):
        return sum(process.memory_full_info().pss for process in self._list_processes())

    def measure_peak_bytes(self):
        """Return the sum of the processes' largest resident sizes, with their mapped files."""
        texts = (Path(f"/proc/{item.pid}/status").read_text() for item in self._list_processes())
        return 1024 * sum(int(text.partition("VmHWM:")[2].split()[0]) for text in texts)

    def measure_disk_bytes(self):
        byte_count = 0
        for path in Path(self._directory, "state").rglob("*"):
            with contextlib.suppress(OSError):
                byte_count += path.stat().st_size
        return byte_count

    def wait_for_idle_work(self):
        """Return the core-seconds that the workers use until they have been quiet for a while."""
        busy_seconds, quiet_since = 0.0, time.monotonic()
        cpu_seconds = self.measure_cpu_seconds()
        while time.monotonic() - quiet_since < QUIET_SECONDS:
            time.sleep(POLL_SECONDS)
            increase = self.measure_cpu_seconds() - cpu_seconds
            cpu_seconds += increase
            if increase > QUIET_CPU_SHARE * POLL_SECONDS * len(self.processes):
                busy_seconds, quiet_since = busy_seconds + increase, time.monotonic()
        return busy_seconds


@contextlib.contextmanager
def start_workers(data_root, core_count=None, **options):
    """Yield running `Workers` without a dataset. `options` are those of each one's file."""
    with tempfile.TemporaryDirectory(dir=data_root.parent) as directory:
        Path(directory, "local", "unused").mkdir(parents=True)
        with start_cluster(Path(directory, "local")) as cluster:
            stop_nodes(load_cluster(cluster.config.parent).list_nodes("worker"))
            workers = Workers(cluster, data_root, Path(directory), core_count, options)
            try:
                workers.start_processes()
                yield workers
            finally:
                workers.stop_processes()
