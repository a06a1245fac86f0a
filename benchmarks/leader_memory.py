"""The peak memory and longest stall of a leader and its relays, at the stated limits.

Three real coordinators with etcd serve 800 emulated workers. Eight fits of 2,000 parameters run
ahead of a full queue, in which 200 clients wait for a fit each. Meanwhile a worker is paused, the
leader is killed, and urgent small fits are timed. A coordinator whose processes exceed `--cap-gib`
of anonymous memory is killed, and the run fails. Row counts are checked, and estimates are not.
Its times need about 16 idle cores.
"""

import argparse
import contextlib
import json
import os
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil
from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from support import DATASET
from wide_replies import FORMULAS

from fewround import Client
from fewround.limits import MAXIMUM_UNFINISHED_JOB_COUNT

_FILES_PER_WORKER, _FILE_ROW_COUNT, _REAL_ROW_COUNT = 50, 1_000_000, 400_000
_CORES = sorted(os.sched_getaffinity(0))
_MEMORY_POLL_SECONDS = 0.05
_URGENT_GAP_SECONDS = 2.0
_PAUSE_SECONDS = 15.0
_SLOW_SECONDS = 4.0  # of an urgent fit, whose exchanges are then printed
_URGENT_PRIORITY, _LARGE_PRIORITY, _CLIENT_PRIORITY, _QUEUED_PRIORITY = 100, 0, -10, -20


class Exchange(msgspec.Struct):
    seconds: float


class Manifest(msgspec.Struct):
    snapshot_row_count: int
    exchanges: list[Exchange]
    rounds: list[Exchange]


class Document(msgspec.Struct):
    status: str
    row_count: int = 0
    manifest: Manifest | None = None


class MemoryMonitor(threading.Thread):
    def __init__(self, cluster, cap_bytes):
        super().__init__(daemon=True)
        self.cluster, self.cap_bytes = cluster, cap_bytes
        self.peak_bytes = self.current_bytes = self.own_bytes = 0
        self.own_peak_bytes = 0  # the share of the leader's process in `peak_bytes`
        self.has_exceeded_cap = threading.Event()

    def run(self):
        relays = {}
        while not self.has_exceeded_cap.wait(_MEMORY_POLL_SECONDS):
            totals = []
            for process in list(self.cluster.coordinators.values()):
                with contextlib.suppress(psutil.Error):
                    relays[process] = relays.get(process) or process.children()
                    sizes = [item.memory_info() for item in (process, *relays[process])]
                    sizes = [size.rss - size.shared for size in sizes]
                    totals.append((sum(sizes), sizes[0]))
                    if sum(sizes) > self.cap_bytes:
                        process.kill()
                        self.has_exceeded_cap.set()
            self.current_bytes, self.own_bytes = max(totals, default=(0, 0))
            if self.current_bytes > self.peak_bytes:
                self.peak_bytes, self.own_peak_bytes = self.current_bytes, self.own_bytes


class Load:
    def __init__(self, cluster, monitor):
        self.cluster, self.monitor = cluster, monitor
        self.client = self.create_client()
        self.start_time, self.fit_count = time.perf_counter(), 0
        self.urgent_seconds, self.stall_seconds = [], []
        self._lock = threading.Lock()

    def create_client(self):
        return Client(self.cluster.config, on_notice=lambda _: None)

    def submit_fit(self, client, formula, priority):
        """Each has another tolerance, so that no two share a computation."""
        with self._lock:
            self.fit_count += 1
            options = {"tolerance": 0.01 + 1e-7 * self.fit_count}
        model = {"formula": formula, "exposure": "exposure"}
        fields = {"dataset": DATASET, "snapshot": "latest", "priority": priority}
        return client.submit(fields | {"model": model, "options": options})["job_id"]

    def check_result(self, client, job_id):
        content = client.wait(job_id, manifest="compact")
        document = msgspec.json.decode(content, type=Document)
        assert document.status == "complete", content[:1000]
        assert document.manifest.snapshot_row_count == self.cluster.dataset.row_count
        return [round(x.seconds, 1) for x in document.manifest.exchanges + document.manifest.rounds]

    def run_small_fit(self, priority, client=None):
        client, start_time = client or self.create_client(), time.perf_counter()
        exchanges = self.check_result(client, self.submit_fit(client, FORMULAS["60"], priority))
        seconds = time.perf_counter() - start_time
        if priority == _URGENT_PRIORITY and seconds > _SLOW_SECONDS:
            print(f"slow fit of {seconds:.1f} s, with exchanges of {exchanges}", flush=True)
        return seconds

    def time_urgent_fits(self, label, is_finished):
        with self.cluster.measure_stalls() as latencies:
            while not (is_finished() or self.monitor.has_exceeded_cap.is_set()):
                first_index = len(latencies) - 1
                self.urgent_seconds.append(self.run_small_fit(_URGENT_PRIORITY, self.client))
                time.sleep(_URGENT_GAP_SECONDS)
                self.print_state(
                    label, urgent=self.urgent_seconds[-1], stall=max(latencies[first_index:])
                )
        self.stall_seconds += latencies

    def print_state(self, label, **figures):
        figures |= {
            "seconds": time.perf_counter() - self.start_time,
            "leader_gib": self.monitor.own_bytes / 2**30,
            "gib": self.monitor.current_bytes / 2**30,
            "peak_gib": self.monitor.peak_bytes / 2**30,
            "leader_gib_at_peak": self.monitor.own_peak_bytes / 2**30,
        }
        print(label, json.dumps({key: round(x, 2) for key, x in figures.items()}), flush=True)


def reserve_leader_cores(cluster, core_count):
    """Let the leader alone use `core_count` cores, so that no emulator causes its stalls."""
    own = psutil.Process()
    for process in (own, *own.children(recursive=True)) if core_count else ():
        cores = _CORES[:core_count] if process.pid == cluster.leader.pid else _CORES[core_count:]
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


def print_failure(future):
    if error := future.exception():
        print(f"failed {error!r:.300}", flush=True)


def run_load(load, arguments, executor):
    cluster, client = load.cluster, load.client
    reserve_leader_cores(cluster, arguments.leader_cores)
    load.run_small_fit(_URGENT_PRIORITY)
    load.print_state("idle", urgent=load.run_small_fit(_URGENT_PRIORITY))
    formula, count = FORMULAS[arguments.model], arguments.large_fits
    job_ids = [load.submit_fit(client, formula, _LARGE_PRIORITY) for _ in range(count)]
    large = [executor.submit(load.check_result, load.create_client(), x) for x in job_ids]
    clients = [
        executor.submit(load.run_small_fit, _CLIENT_PRIORITY) for _ in range(arguments.clients)
    ]
    queued = executor.submit(
        lambda own: [
            load.submit_fit(own, FORMULAS["60"], _QUEUED_PRIORITY)
            for _ in range(arguments.jobs - count - arguments.clients - 1)
        ],
        load.create_client(),
    )
    for future in (queued, *large, *clients):
        future.add_done_callback(print_failure)
    load.time_urgent_fits("queueing", queued.done)
    worker, end_time = (
        psutil.Process(cluster.worker_processes[-1].pid),
        time.time() + _PAUSE_SECONDS,
    )
    worker.suspend()
    load.time_urgent_fits("paused", lambda: time.time() > end_time)
    worker.resume()
    load.time_urgent_fits("running", lambda: 4 * sum(x.done() for x in large) >= count)
    if not load.monitor.has_exceeded_cap.is_set():
        replace = cluster.restart_coordinators if arguments.sqlite else cluster.replace_leader
        load.print_state("failover", failover=replace())
        reserve_leader_cores(cluster, arguments.leader_cores)
    count = len(load.urgent_seconds)
    load.time_urgent_fits(
        "resumed", lambda: len(load.urgent_seconds) > count and all(x.done() for x in large)
    )
    if load.monitor.has_exceeded_cap.is_set():
        raise MemoryError(f"a coordinator exceeded {arguments.cap_gib} GiB")
    load.time_urgent_fits("clients", lambda: all(x.done() for x in clients))
    errors = [error for future in (queued, *large, *clients) if (error := future.exception())]
    load.print_state(
        "result",
        longest_stall=max(load.stall_seconds),
        stalls_above_1_s=sum(seconds > 1 for seconds in load.stall_seconds),
        median_urgent=statistics.median(load.urgent_seconds),
        longest_urgent=max(load.urgent_seconds),
        failed_count=len(errors),
    )
    if errors:
        raise errors[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=FORMULAS, default="2000", help="of the large fits")
    parser.add_argument("--large-fits", type=int, default=8)
    parser.add_argument("--workers", type=int, default=800)
    parser.add_argument("--jobs", type=int, default=MAXIMUM_UNFINISHED_JOB_COUNT)
    parser.add_argument("--clients", type=int, default=200)
    parser.add_argument("--relays", type=int, default=4)
    parser.add_argument("--worker-processes", type=int, default=6, help="that emulate workers")
    parser.add_argument("--leader-cores", type=int, default=0, help="that only the leader uses")
    parser.add_argument("--sqlite", action="store_true", help="one coordinator, which restarts")
    parser.add_argument("--cap-gib", type=float, default=3.0)
    arguments = parser.parse_args()
    dataset = EmulatedDataset(arguments.workers, _FILES_PER_WORKER, _FILE_ROW_COUNT, 0)
    data = {"rows": _REAL_ROW_COUNT, "file_rows": _REAL_ROW_COUNT, "territory": True}
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = EmulatedCluster(root, dataset, not arguments.sqlite, arguments.relays, **data)
        stack.enter_context(cluster).start_nodes(arguments.worker_processes, separate_count=1)
        (monitor := MemoryMonitor(cluster, arguments.cap_gib * 2**30)).start()
        load = Load(cluster, monitor)
        load.client.create_dataset(DATASET, arguments.workers, 2)
        load.client.commit_dataset(DATASET)
        executor = ThreadPoolExecutor(arguments.large_fits + arguments.clients + 1)
        stack.callback(executor.shutdown, wait=False)
        run_load(load, arguments, executor)


if __name__ == "__main__":
    main()
