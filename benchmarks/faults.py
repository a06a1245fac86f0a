"""Times loaded fits with two replicas under a fault, alternately with fits without one.

A signal strikes at a random moment within the fault-free median time. The first fit is recomputed
from the rows, and the others are verified and compared with it.

With --nights, it times a registered model's nights while one worker is killed or paused, in the
book of dense_workers.py. With --against, those runs alternate with another checkout's.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from dense_workers import WORKER_OPTIONS
from deployment import check_fits
from jobs.book import Book
from long_link import emulate_link
from nights.faults import CASES as NIGHT_CASES
from nights.faults import FAULT_FREE
from support import (
    DATASET,
    Cluster,
    add_layout_argument,
    create_parser,
    describe_exchanges,
    generate_data,
    prepare_machine,
    run_command,
    run_with_source,
    shuffle_terms,
)

import fewround

IDLE_SECONDS = 10.0  # for the workers' idle work after their first fits


class Series:
    def __init__(self, data_root, state, truth, arguments, is_long):
        self.generator, self.victim_indices = random.Random(0), itertools.count()
        self.cluster = Cluster(Path(state, "cluster.json"), 0.0)
        self.start_nodes = partial(
            run_command,
            *("cluster", "up", data_root, "--state-dir", state, "--replicas=2"),
            f"--coordinators={3 if any('leader' in case for case in arguments.cases) else 1}",
        )
        self.formula, self.is_long = truth["formula"], is_long
        self.seconds, self.fit_count = defaultdict(list), 0
        self.dataset, self.results = DATASET, Path(state, "results")  # for `check_fits`
        self.results.mkdir()

    def run_fit(self, case=None):
        formula = shuffle_terms(self.formula, self.generator)
        document, seconds = self.cluster.fit(formula, exposure="exposure")
        self.fit_count += 1
        (self.results / f"{self.fit_count}.json").write_text(json.dumps(document))
        if case:
            self.seconds[case].append(seconds)
            manifest = document["manifest"]
            entries = manifest["exchanges"] + manifest["rounds"]
            worker_seconds = sum(entry.get("worker_seconds", 0) for entry in entries)
            print(f"{case}: {seconds:.3f} s ({describe_exchanges(document)})", end=", ")
            task_counts = [len(entry["contributions"]) for entry in manifest["rounds"]]
            print(f"workers {worker_seconds:.2f} s, tasks {task_counts}", flush=True)

    def choose_victim(self, role):
        nodes = json.loads(self.cluster.config.read_text())["nodes"]
        if role == "worker":  # in turn, since replicas keep the rows that they have taken over
            pids = [node["pid"] for node in nodes if node["role"] == role]
            return pids[next(self.victim_indices) % len(pids)]
        leader = self.cluster.run_command("status")[0]["leader"]
        return next(node["pid"] for node in nodes if node["name"] == leader)


@contextlib.contextmanager
def send_signal(role, number, series, is_immediate=False):
    pid = series.choose_victim(role)
    delay = series.generator.uniform(0, statistics.median(series.seconds[FAULT_FREE]))
    timer = threading.Timer(0 if is_immediate else delay, os.kill, (pid, number))
    timer.start()
    yield
    timer.join()
    if number == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def slow_worker(series):
    """A busy loop takes half of the worker's core, if the worker has one of its own."""
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as process:
        try:
            os.sched_setaffinity(process.pid, os.sched_getaffinity(series.choose_victim("worker")))
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def lengthen_links(series):
    series.is_long.value = True
    series.run_fit()  # TCP and the coordinator measure the new delay
    yield
    series.is_long.value = False


CASES = {
    "worker-killed": partial(send_signal, "worker", signal.SIGKILL),
    "worker-paused": partial(send_signal, "worker", signal.SIGSTOP),
    "leader-killed": partial(send_signal, "leader", signal.SIGKILL),
    "leader-paused": partial(send_signal, "leader", signal.SIGSTOP),
    "worker-paused-before": partial(send_signal, "worker", signal.SIGSTOP, is_immediate=True),
    "worker-slow": slow_worker,
    "long-link": lengthen_links,
}


def measure_faults(series, arguments):
    series.start_nodes()
    series.run_fit()
    series.run_fit()
    time.sleep(IDLE_SECONDS)
    for _ in range(arguments.repeats):
        series.run_fit(FAULT_FREE)
        for case in arguments.cases:
            with CASES[case](series):
                series.run_fit(case)
            series.start_nodes()
            series.run_fit()  # fills the cache of a restarted worker


def measure_nights(arguments):
    sources = {"other": arguments.against.resolve() / "src"} if arguments.against else {}
    sources["this"] = Path(fewround.__file__).parents[1]
    seconds = {release: defaultdict(list) for release in sources}
    with prepare_machine(arguments) as directory:
        book = Book(directory, "monthly", arguments.rows, seed=arguments.seed)
        book.write_stages("late-claims")
        options = {"root": str(book.root), "formula": book.formula, "worker": WORKER_OPTIONS}
        options |= {"worker_count": arguments.workers, "file_count": arguments.files}
        options["cases"] = arguments.nights or list(NIGHT_CASES)
        for _, release in itertools.product(range(arguments.repeats), sources):
            print(release, flush=True)
            for case, values in run_with_source(sources[release], "nights.faults", options).items():
                seconds[release][case] += values
    for release, seconds_by_case in seconds.items():
        print(release)
        print_summary(seconds_by_case)


def print_summary(seconds_by_case):
    usual = statistics.median(seconds_by_case[FAULT_FREE])
    for case, values in seconds_by_case.items():
        median, worst = statistics.median(values), max(values)
        print(
            f"{case:<23} median {median:.3f} s, worst {worst:.3f} s, {len(values)} runs; "
            f"added {median - usual:.3f} s, worst {worst - usual:.3f} s",
            flush=True,
        )


def parse_arguments():
    parser = create_parser(__doc__, 20_000_000)
    add_layout_argument(parser)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES)[:4])
    parser.add_argument("--files", type=int, default=8, help="of each worker, or of a night")
    parser.add_argument("--nights", nargs="*", choices=NIGHT_CASES, help="all cases by default")
    parser.add_argument("--against", type=Path, help="the root of another checkout, for --nights")
    parser.add_argument("--synth-options", default="{}", help='as JSON, such as {"size_skew": 1}')
    parser.add_argument("--round-trip", type=float, default=0.08, help="seconds, of long-link")
    parser.add_argument("--loss", type=float, default=0.005, help="the share of packets, each way")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.set_defaults(repeats=20)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.nights is not None:
        measure_nights(arguments)
        return
    with (
        prepare_machine(arguments) as directory,
        tempfile.TemporaryDirectory() as state,
        emulate_link(arguments.round_trip, arguments.loss, arguments.mtu)
        if "long-link" in arguments.cases
        else contextlib.nullcontext() as is_long,
    ):
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            layout=arguments.layout,
            workers=arguments.workers,
            replicas=2,
            file_rows=-(-arguments.rows // (arguments.workers * arguments.files)),
            seed=arguments.seed,
            **json.loads(arguments.synth_options),
        )
        series = Series(data_root, state, truth, arguments, is_long)
        try:
            measure_faults(series, arguments)
            check_fits(series.cluster, truth, series)
        finally:
            run_command("cluster", "down", "--state-dir", state)
    print_summary(series.seconds)


if __name__ == "__main__":
    main()
