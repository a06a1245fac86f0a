"""Times restarts, absent workers and removals on real coordinators with 800 emulated workers.

Each step prints one line of JSON. Row counts are checked, and estimates are not. To measure
another release, run this file with that release's interpreter, `-P`, and its `benchmarks` on
`PYTHONPATH`.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from itertools import chain
from pathlib import Path

from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from nights.emulated import (
    DELIVERED_FILE_ROWS,
    load_result,
    run_commands,
    wait_for_idle_coordinators,
)
from support import DATASET

_DEFAULT_STEPS = (
    "idle fit fit refit idle night idle night idle night idle remove:30 idle night idle remove:30 "
    "idle remove:1 idle absent:267 fit fit absent:0 fit fit idle night idle restart fit night night"
)
_STEP_HELP = (
    "idle: wait for the coordinators; fit; refit; night; remove:N: a night that removes the "
    "files of N nights; absent:N: N workers are disconnected from now on; restart; failover. "
    "With -, they are read from standard input"
)
_DISCONNECTION_SECONDS = 6  # a worker learns of `absent_count` at its next heartbeat


class Scenario:
    def __init__(self, cluster, directory, profile_directory):
        self.cluster, self.dataset = cluster, cluster.dataset
        self.previous_path, self.result_path = directory / "old.json", directory / "result.json"
        self.profile_directory = profile_directory
        self.removed_count = 0  # of each worker's own files

    @property
    def row_count(self):
        dataset = self.dataset
        removed = self.removed_count * dataset.worker_count * dataset.initial_file_rows
        return dataset.row_count - removed

    def run_step(self, label, kind, count):
        """Return the step's figures."""
        cluster = self.cluster
        if kind in ("restart", "failover"):
            replace = cluster.restart_coordinators if kind == "restart" else cluster.replace_leader
            return {"seconds": replace(), "leader_cpu": self.get_cpu_seconds()}
        with self.record_profile(label), cluster.measure_stalls() as latencies:
            start_cpu_seconds, start_time = self.get_cpu_seconds(), time.perf_counter()
            getattr(self, f"run_{kind}")(count)
            figures = {
                "seconds": time.perf_counter() - start_time,
                "leader_cpu": self.get_cpu_seconds() - start_cpu_seconds,
            }
        if kind in ("fit", "refit", "night", "remove"):
            manifest = load_result(self.result_path, self.row_count)["manifest"]
            exchanges = manifest["exchanges"] + manifest["rounds"]
            figures["exchanges"] = [round(entry["seconds"], 2) for entry in exchanges]
            self.result_path.replace(self.previous_path)
        return figures | {"stall": max(latencies), "peak_gib": cluster.get_peak_bytes() / 2**30}

    def run_create(self, _):
        options = "--workers", self.dataset.worker_count, "--replicas", 2
        run_commands(self.cluster, [("dataset", "create", DATASET, *options)])

    def run_commit(self, _):
        run_commands(self.cluster, [("dataset", "commit", DATASET)])

    def run_idle(self, _):
        wait_for_idle_coordinators(self.cluster)

    def run_fit(self, _):
        self.run_job("fit", DATASET, "--model", self.cluster.data_root / f"{DATASET}.toml")

    def run_refit(self, _):
        self.run_job("refit", self.previous_path)

    def run_night(self, _):
        self.run_remove(0)

    def run_remove(self, night_count):
        nights = range(self.removed_count, self.removed_count + night_count)
        self.removed_count += night_count
        self.dataset.night.value += 1
        globs = (f"--remove=night-{index:05}/*" for index in nights)
        options = "--commit", "--expect-rows", self.row_count, *globs
        self.run_job("refit", self.previous_path, *options)

    def run_absent(self, worker_count):
        self.dataset.absent_count.value = worker_count
        time.sleep(_DISCONNECTION_SECONDS)

    def run_job(self, *words):
        run_commands(self.cluster, [(*words, "--manifest=compact", "--output", self.result_path)])

    def get_cpu_seconds(self):
        return sum(self.cluster.leader.cpu_times()[:2])

    @contextlib.contextmanager
    def record_profile(self, label):
        if not self.profile_directory:
            yield
            return
        options = "--rate=200", "--format=raw", "--nonblocking", "--gil"
        output = "--output", self.profile_directory / f"{label}.txt"
        command = "py-spy", "record", f"--pid={self.cluster.leader.pid}", *options, *output
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as profiler:
            time.sleep(0.2)
            try:
                yield
            finally:
                profiler.send_signal(signal.SIGINT)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=800)
    parser.add_argument("--files", type=int, default=1_500_000)
    parser.add_argument("--rows", type=float, default=4e10)
    parser.add_argument("--etcd", action="store_true", help="three coordinators, not one")
    parser.add_argument("--steps", default=_DEFAULT_STEPS, help=_STEP_HELP)
    parser.add_argument("--profile-directory", type=Path, help="for py-spy's stacks of each step")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    initial_count = arguments.files // arguments.workers
    file_rows = int(arguments.rows) // (initial_count * arguments.workers)
    dataset = EmulatedDataset(arguments.workers, initial_count, file_rows, DELIVERED_FILE_ROWS)
    with (
        tempfile.TemporaryDirectory() as name,
        EmulatedCluster(Path(name), dataset, arguments.etcd) as cluster,
    ):
        cluster.start_nodes(2)
        scenario = Scenario(cluster, Path(name), arguments.profile_directory)
        lines = sys.stdin if arguments.steps == "-" else [arguments.steps]
        steps = chain.from_iterable(map(str.split, lines))
        for index, step in enumerate(chain(["create", "commit"], steps)):
            kind, _, count = step.partition(":")
            figures = scenario.run_step(f"{index:02}-{kind}", kind, int(count or 0))
            figures = {k: round(v, 3) if isinstance(v, float) else v for k, v in figures.items()}
            print(json.dumps({"step": step, **figures}), flush=True)


if __name__ == "__main__":
    main()
